//! When each table last lost a primary key that it now hashes otherwise.
//!
//! A row's key is a hash of its table's name and its primary key's columns and values. A schema change
//! can alter any of those, and the claims from before it then meet none from after. A row that is still
//! there tells by its `xmin` who wrote it. This stands in for the rows that are gone.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use interlock_writeset::{Key, Position};

/// One table's record, in shared memory. A *keying* is a hash of all that goes into its rows' keys,
/// but for their values.
#[repr(C)]
pub struct Removals {
    last: AtomicU64,
    keying: AtomicU64,
    /// The last removal before the keying became this one.
    former: AtomicU64,
}

impl Removals {
    /// Only one process may call this at a time.
    pub fn record(&self, keying: Key, position: Position) {
        if self.keying.load(SeqCst) != keying.bits() {
            self.former.store(self.last.load(SeqCst), SeqCst);
            self.keying.store(keying.bits(), SeqCst);
        }
        self.last.store(position.0, SeqCst);
    }

    pub fn last(&self) -> Position {
        Position(self.last.load(SeqCst))
    }

    /// No removal after this position was under another keying.
    pub fn last_not_under(&self, keying: Key) -> Position {
        let last = self.last.load(SeqCst);
        let is_same = self.keying.load(SeqCst) == keying.bits();
        Position(if is_same { self.former.load(SeqCst) } else { last })
    }
}
