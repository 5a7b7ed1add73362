//! The end of a client's transaction: its write set goes to the member, and it rolls back.

use interlock_link::{HAND_OFF_SQLSTATE, HandOff, Report, Resume, Session};
use interlock_writeset::{WriteSet, codec};

use super::{cut, visible_position, with};
use crate::{error, link};

/// Completes the write set, and says whether there is anything in it to certify.
pub fn is_needed() -> bool {
    cut();
    with(|it| !(it.changes.is_empty() && it.claims.is_empty() && it.late_claims.is_empty()))
}

pub fn send(session: Option<Session>) {
    let it = with(std::mem::take);
    let write_set = codec::encode(&WriteSet {
        snapshot: visible_position(),
        claims: it.claims,
        late_claims: it.late_claims.iter().map(|&(position, claim, _)| (position, claim)).collect(),
        name: it.name,
        fence: it.fence,
        alone: it.alone,
        changes: &it.changes,
    });
    let tables = it.tables.iter().map(|(length, table)| (*length, &**table)).collect();
    let resume = Resume::default();
    link::report(&Report::HandOff(HandOff { write_set: &write_set, tables, resume, session }));
}

/// # Safety
/// As for [`error::jump`].
pub unsafe fn roll_back() {
    // SAFETY: as the caller promises.
    unsafe { error::jump(error::sqlstate(HAND_OFF_SQLSTATE), c"transaction was handed off") }
}
