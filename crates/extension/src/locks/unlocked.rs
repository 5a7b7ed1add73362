//! The writes of an optimistic transaction take no locks in the group, and so yield to the holders
//! of locks. See `README.md`.

use interlock_link::{Report, Writes};

use crate::capture::convoy;
use crate::pg::lifetime::PerClient;
use crate::pg::link;
use crate::pg::settings::{YIELD_TO_LOCKS, is_client};

static HAS_WRITTEN: PerClient<bool> = PerClient::new(false);

/// An optimistic transaction is about to write a row, or to lock one on behalf of a write.
pub fn note_write() {
    HAS_WRITTEN.set(true);
}

pub fn writes() -> Writes {
    if HAS_WRITTEN.get() && YIELD_TO_LOCKS.get() { Writes::Unlocked } else { Writes::Locked }
}

pub fn end() {
    HAS_WRITTEN.set(false);
}

/// Something is about to be done that no rollback undoes, so the gateway must not run the transaction again.
pub fn before_outside_effect() {
    if is_client() {
        convoy::refuse_at_once();
        link::tell_gateway(&Report::Unrepeatable);
        link::flush();
    }
}
