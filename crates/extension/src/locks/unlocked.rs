//! Knows whether the running transaction has written without locks. Its write set then yields to
//! their holders. See `crates/locks/README.md`.

use crate::pg::backend::Local;
use crate::pg::settings::YIELD_TO_LOCKS;

static HAS_WRITTEN: Local<bool> = Local::new(false);

/// A row is about to be written, or held for a foreign key, with no lock in the group.
pub fn note_write() {
    HAS_WRITTEN.set(true);
}

pub fn must_yield() -> bool {
    HAS_WRITTEN.get() && YIELD_TO_LOCKS.get()
}

pub fn end() {
    HAS_WRITTEN.set(false);
}
