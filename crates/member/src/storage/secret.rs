//! Files that only their owner may read.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use crate::error::{Context, Error, Result};

/// Shorter tokens could be guessed over loopback.
const TOKEN_CHARS_MIN: usize = 16;

/// 128 random bits as text, fit for a token or a password.
pub fn draw() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Writes a new file that is private from its first moment.
pub fn write(path: &Path, text: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let mut file = file.on("create", path)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).on("write", path)
}

pub fn read(path: &Path) -> Result<String> {
    if fs::metadata(path).on("read", path)?.permissions().mode() & 0o007 != 0 {
        let path = path.display();
        return Err(Error::Refused(format!(
            "cannot use the secret in \"{path}\", because everyone has access to it; \
             run: chmod 600 {path}"
        )));
    }
    fs::read_to_string(path).on("read", path)
}

pub(crate) fn read_token(path: &Path) -> Result<String> {
    let token = read(path)?.trim().to_owned();
    if token.len() < TOKEN_CHARS_MIN {
        return Err(Error::Refused(format!(
            "the token in \"{}\" must have at least {TOKEN_CHARS_MIN} characters",
            path.display()
        )));
    }
    Ok(token)
}
