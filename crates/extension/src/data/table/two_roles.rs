//! Refuses rows whose index keys depend on which of the table's writers runs a user's function.
//!
//! The commit computes all keys as the table's last writer. Each other role must get the same for its
//! own rows, and is shown no others.

use std::hash::{DefaultHasher, Hash, Hasher};

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, Relation};

use super::rights::rows_of_earlier_writers;
use super::{OpenIndexes, Table, Tuple, Version};
use crate::pg::backend::Scratch;
use crate::pg::error::refuse;

/// # Safety
/// `relation` is the table, and is open. The running transaction has written the versions at `places`.
pub unsafe fn check(table: &Table, relation: Relation, places: impl Iterator<Item = PackedTid>) {
    // SAFETY: as the caller promises.
    unsafe {
        for (writer, places) in rows_of_earlier_writers(table, relation, places) {
            let digest = || digest(table, relation, &places);
            if writer.run(digest) != table.as_writer(relation, digest) {
                refuse(
                    "cannot replicate a row whose index key depends on the role",
                    "Let each role write this table in a transaction of its own.",
                );
            }
        }
    }
}

/// # Safety
/// As for [`check`].
unsafe fn digest(table: &Table, relation: Relation, places: &[PackedTid]) -> u64 {
    let (mut hasher, mut row, memory) = (DefaultHasher::new(), Tuple::default(), Scratch::new());
    let computed =
        table.indexes.iter().enumerate().filter(|(_, it)| it.runs_user_code && !it.is_spare);
    // SAFETY: as the caller promises. Each version is used before it is released.
    unsafe {
        let mut indexes = OpenIndexes::new(relation, pg_sys::AccessShareLock);
        for &place in places {
            let version = Version::read(relation, place, &mut row);
            for (at, index) in computed.clone() {
                memory
                    .run(|| indexes.entry(table, at, &row).map(|it| it.key(index)))
                    .hash(&mut hasher);
            }
            version.release();
        }
        indexes.close();
    }
    memory.free();
    hasher.finish()
}
