//! Makes logins cheap for the driver, and no cheaper for the group.
//!
//! In SCRAM only the client stretches the password. A real stampede does that on thousands of
//! machines. One process that does it 14,000 times has no time left to offer any load.

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac};

use crate::railway::Railway;

/// Stores the same password, stretched once or as PostgreSQL would. Only for groups of
/// `interlock dev`, whose passwords are too random to need stretching.
pub async fn set_stretching(railway: &Railway, is_stretched: bool) -> Result<()> {
    let password = railway.members[0].get_password().context("the URL has no password")?;
    let stored = match is_stretched {
        true => String::from_utf8_lossy(password).replace('\'', "''"),
        false => verifier(password, rand::random()),
    };
    let sql = format!("ALTER ROLE CURRENT_USER PASSWORD '{stored}'");
    Ok(railway.connect(0, true).await?.batch_execute(&sql).await?)
}

/// RFC 5802, with one iteration.
fn verifier(password: &[u8], salt: [u8; 16]) -> String {
    let sign = |key: &[u8], data: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data);
    let salted = sign(password, &[&salt[..], &1u32.to_be_bytes()].concat());
    let stored = digest::digest(&digest::SHA256, sign(salted.as_ref(), b"Client Key").as_ref());
    let server = sign(salted.as_ref(), b"Server Key");
    let [salt, stored, server] =
        [&salt, stored.as_ref(), server.as_ref()].map(|bytes| BASE64.encode(bytes));
    format!("SCRAM-SHA-256$1:{salt}${stored}:{server}")
}
