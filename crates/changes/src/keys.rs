//! The keys that transactions claim. Changing how one is computed changes verdicts, so all
//! members of a group must agree on everything here.

use interlock_writeset::Key;

/// Shared by every write set; exclusive for a schema change that may invalidate rows in flight in
/// any table, such as the update of an extension.
pub const SCHEMA_EPOCH: Key = Key::from_hash(0x9e37_79b9_7f4a_7c14);

/// Checked by a convoy and by a SERIALIZABLE writer, which read the catalogs at large. A schema change after which
/// a name may mean something else aborts those in flight, but does not lose to earlier ones.
pub const CATALOG: Key = Key::from_hash(0x1656_67b1_9e37_79f8);

/// The scope of the keys that only schema changes claim, so that writers cannot starve them.
pub(crate) const DDL: Key = Key::from_hash(0xc2b2_ae3d_27d4_eb4e);

/// The scope of advisory locks. A write set claims each that its transaction held, and shares this.
pub const ADVISORY: Key = Key::from_hash(0x85eb_ca77_c2b2_ae60);

/// Shared by a write set that has rows without their history, since it knew of no slot; exclusive for the step
/// of a new slot after which no such write set may commit.
pub const UNTOLD: Key = Key::from_hash(0x1656_67b1_9e37_79fa);

/// Shared by a job that the change feed records, since its trial notes its tables' publications; exclusive for a
/// change to a publication. Both are reserved, so such jobs take turns, and neither loses.
pub const PUBLICATIONS: Key = Key::from_hash(0x1656_67b1_9e37_79fc);

/// Shared by every writer of a table or sequence; exclusive for a change to its definition.
pub fn table(schema: &str, name: &str) -> Key {
    within(within(Key::from_hash(0), schema.as_bytes()), name.as_bytes())
}

/// Exclusive for a write set of its own that moves the page of the sequence with this key.
pub fn sequence_state(sequence: Key) -> Key {
    within(sequence, b"state")
}

/// Shared by a write set that holds this table in `ROW SHARE` mode, as `SELECT ... FOR` does;
/// exclusive for a lock in `EXCLUSIVE` mode or above.
pub fn row_lockers(table: Key) -> Key {
    within(table, b"row lockers")
}

/// A write set that claims a row of this table shares one of these keys.
pub fn of_row_claimants(table: Key) -> [Key; 2] {
    [table, row_lockers(table)]
}

/// Shared by a write set that only read this table; exclusive for a lock in `ACCESS EXCLUSIVE` mode.
pub fn readers(table: Key) -> Key {
    within(table, b"readers")
}

/// Shared by a SERIALIZABLE writer of this table, as are the keys within it for its rows' leading index columns.
/// One that has read those rows checks the key as if it were exclusive, and a job claims it so.
pub fn all_rows(table: Key) -> Key {
    within(table, b"all rows")
}

/// Exclusive for a change to a type or a function that this table's values depend on; shared by a
/// writer whose snapshot has moved past a schema change, from where it was before.
pub fn values(table: Key) -> Key {
    within(table, b"values")
}

/// Exclusive for a job for whose rows in this table every member must call an index's function.
pub fn computed_entries(table: Key) -> Key {
    within(table, b"computed entries")
}

/// Shared by a writer of this table whose check of a unique index may have missed older rows;
/// exclusive for the step after which no such writer may commit.
pub fn unchecked(table: Key) -> Key {
    within(table, b"unchecked")
}

/// Shared by an update or a delete of this table that the feed records without the old row; exclusive for a change
/// to publications after which that row is needed.
pub fn unidentified(table: Key) -> Key {
    within(table, b"unidentified")
}

/// Shared by a job whose writes to this table's partitions the feed records; exclusive for a new name or schema of it.
pub fn described(table: Key) -> Key {
    within(table, b"described")
}

/// Exclusive for `LOCK TABLE` in `SHARE UPDATE EXCLUSIVE` mode, which lets writers pass, and for stronger locks.
pub fn maintenance(table: Key) -> Key {
    within(table, b"maintenance")
}

/// Shared by a statement that sets a role's password or settings; exclusive for one that may change
/// which roles there are, or who may alter them. The second kind never loses to the first.
pub const ROLES: Key = Key::from_hash(0x27d4_eb2f_1656_67c4);

/// Exclusive for a job that creates a role. PostgreSQL chooses among possible grantors by OID, so
/// roles must get theirs in the same order on every member.
pub const ROLE_ORDER: Key = Key::from_hash(0x85eb_ca77_c2b2_ae62);

/// Exclusive for a statement that sets the password or settings of the role with this name.
pub fn login(role: &str) -> Key {
    within(ROLES, role.as_bytes())
}

/// Exclusive for a schema change that may take a right from the role with this name, or from all if that is
/// `public`. Shared by a write set that has used that role's rights, and may have missed such a change.
pub fn rights(role: &str) -> Key {
    within(within(DDL, b"\0rights"), role.as_bytes())
}

/// Shared by an order to end the sessions of the role with this name; exclusive for its renaming.
pub fn role(name: &str) -> Key {
    within(DDL, name.as_bytes())
}

/// Exclusive for every change to the replication slot with this name.
pub fn slot(name: &str) -> Key {
    within(table("interlock", "slots"), name.as_bytes())
}

/// Shared by a change to a slot; exclusive for a take-over, which changes them all.
pub fn all_slots() -> Key {
    slot("")
}

/// The key of something that `bytes` tell apart from all else in `scope`.
///
/// The hash is one-way. Otherwise a role could work out a row for a table of its own that has the key
/// of somebody else's table, and so abort or lock out that table's writers.
pub fn within(scope: Key, bytes: &[u8]) -> Key {
    let mut key = [0; blake3::KEY_LEN];
    key[..8].copy_from_slice(&scope.bits().to_le_bytes());
    let hash = blake3::keyed_hash(&key, bytes);
    Key::from_hash(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
}

/// The key of one of several equal rows in a table without a key. `set` is the key of them all.
pub fn twin(set: Key, number: usize) -> Key {
    within(set, &(number as u64).to_le_bytes())
}

/// Shared by those who remove a primary key that is among the values with this key. Nobody claims it
/// otherwise: a statement that brings in such a value only asks whether anybody has.
pub fn vacated(values: Key) -> Key {
    within(values, b"vacated")
}

/// Shared by those who update or delete a row with any of the unique values that have this key; exclusive for
/// one who brings in such a value although a row has it.
pub fn removals(values: Key) -> Key {
    within(values, b"removals")
}

/// What a foreign key depends on in a row: that it stays, with the same key. Other updates of
/// the row leave this key alone, so they do not conflict with new children.
pub fn reference(row: Key) -> Key {
    within(row, b"reference")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fixed_keys_differ() {
        let keys = [SCHEMA_EPOCH, CATALOG, DDL, ADVISORY].map(Key::bits);
        assert_eq!(std::collections::BTreeSet::from(keys).len(), keys.len());
    }
}
