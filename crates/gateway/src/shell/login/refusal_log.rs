//! Logs refused logins, at a rate that strangers cannot fill a disk with.

use std::net::SocketAddr;

use interlock_wire::Diagnostic;
use parking_lot::Mutex;

use crate::shell::now;

const LINES_PER_MINUTE_MAX: u32 = 300;

/// A minute, and how many logins have been refused in it.
static REFUSED: Mutex<(u64, u32)> = Mutex::new((0, 0));

/// Logs a refusal. One that sends the client on to another member is routine, and is left out.
/// So is a wrong password, which has [a line of its own](super::WrongPasswords).
pub fn write(address: Option<SocketAddr>, error: &Diagnostic) {
    let Some(address) = address.filter(|_| !matches!(&*error.sqlstate, "57P03" | "28P01")) else {
        return;
    };
    let (minute, mut refused) = (now().as_secs() / 60, REFUSED.lock());
    let earlier = if refused.0 == minute { refused.1 } else { 0 };
    *refused = (minute, earlier.saturating_add(1));
    drop(refused);
    if earlier < LINES_PER_MINUTE_MAX {
        // The message quotes what the client sent, so it is escaped.
        tracing::warn!(%address, sqlstate = %error.sqlstate, reason = ?error.message, "refused a login");
    } else if earlier == LINES_PER_MINUTE_MAX {
        tracing::warn!(
            "so many logins are refused that the rest of this minute's are only counted"
        );
    }
}
