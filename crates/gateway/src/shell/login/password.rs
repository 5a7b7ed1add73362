//! The SCRAM exchange.

use std::net::{IpAddr, SocketAddr};

use interlock_wire::backend::Authentication;
use interlock_wire::scram::{self, Channel, Exchange};
use interlock_wire::{Fields, Frame, HEADER_BYTES, Violation};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Challenges, Failure, Stream, refuse};
use crate::shell::roles::{Account, Role};
use crate::shell::{Shared, now};

/// Several times what an honest SCRAM message takes.
const SASL_BYTES_MAX: usize = 1024;

/// Logs a wrong password, with the client's address.
pub(super) async fn authenticate<'a>(
    shared: &Shared,
    stream: &mut Stream,
    (channel, address): (Channel<'_>, SocketAddr),
    user: &str,
    account: &'a Account,
    out: &mut Vec<u8>,
) -> Result<&'a Role, Failure> {
    let turns = (&shared.challenges, address.ip().to_canonical());
    let outcome = exchange(stream, turns, channel, user, account, out).await;
    if matches!(&outcome, Err(Failure::Refused(error)) if &*error.sqlstate == "28P01") {
        let line = shared.wrong_passwords.lock().line(user, Some(address), now());
        line.inspect(|line| tracing::warn!("{line}"));
    }
    outcome
}

async fn exchange<'a>(
    stream: &mut Stream,
    (challenges, host): (&Challenges, IpAddr),
    channel: Channel<'_>,
    user: &str,
    account: &'a Account,
    out: &mut Vec<u8>,
) -> Result<&'a Role, Failure> {
    let failed = |failure| match failure {
        scram::Failure::Malformed | scram::Failure::Mechanism => {
            refuse("08P01", failure.to_string())
        }
        scram::Failure::Downgraded | scram::Failure::OtherChannel => {
            refuse("28000", failure.to_string())
        }
        scram::Failure::WrongPassword => {
            refuse("28P01", format!("password authentication failed for user \"{user}\""))
        }
    };
    let first = ask(stream, Authentication::Sasl { mechanisms: channel.mechanisms() }, out).await?;
    let mut fields = Fields(&first);
    let mechanism = fields.string()?;
    if fields.u32()? as usize != fields.0.len() {
        return Err(Violation::Format.into());
    }
    let (exchange, challenge) =
        Exchange::begin(account.verifier.clone(), channel, mechanism, fields.0, rand::random())
            .map_err(failed)?;
    let prove = async {
        let proof = ask(stream, Authentication::SaslContinue(&challenge), out).await?;
        exchange.finish(&proof).map_err(failed)
    };
    let signature = challenges.in_turn(host, prove).await?;
    let role = account.role.as_ref().ok_or_else(|| failed(scram::Failure::WrongPassword))?;
    Authentication::SaslFinal(&signature).put(out);
    Authentication::Ok.put(out);
    Ok(role)
}

/// Lets the member's own connection in as any role that exists.
pub(super) fn waive<'a>(
    user: &str,
    account: &'a Account,
    out: &mut Vec<u8>,
) -> Result<&'a Role, Failure> {
    Authentication::Ok.put(out);
    let role = account.role.as_ref().or(account.without_password.as_ref());
    role.ok_or_else(|| refuse("28000", format!("role \"{user}\" does not exist")))
}

/// Sends a step of the exchange after what is in `out`, and returns the body of the answer.
async fn ask(
    stream: &mut Stream,
    step: Authentication<'_>,
    out: &mut Vec<u8>,
) -> Result<Vec<u8>, Failure> {
    step.put(out);
    stream.write_all(&std::mem::take(out)).await?;
    stream.flush().await?;
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    if header[0] != b'p' {
        return Err(Violation::Type(header[0]).into());
    }
    Frame::first(&header, SASL_BYTES_MAX)?;
    let mut body = vec![0; Fields(&header[1..]).u32()? as usize - 4];
    stream.read_exact(&mut body).await?;
    Ok(body)
}
