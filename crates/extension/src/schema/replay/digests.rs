//! The values that a statement computes and keeps: partition bounds, defaults, and the rows of a table.
//!
//! No inspection can tell whether they come out alike on every member, since even a built-in cast
//! can expose an OID. So bounds and defaults travel as values, and a replay must arrive at the
//! origin's digests, or it fails.

use interlock_changes::keys;
use interlock_changes::schema::Digest;
use interlock_writeset::Key;
use pgrx::pg_sys::{self, AlterTableType, Oid};

use crate::data::table::{Table, Tuple};
use crate::data::values::Purpose;
use crate::pg::backend::Scratch;
use crate::pg::catalog::{self, Class, null, resolve};
use crate::pg::error::refuse;
use crate::pg::tree::{self, Tree, c_text};
use crate::schema::subcommands;

/// Under these settings, the text of a value loses nothing, and reads back alike in any session.
pub const EXACT_TEXT: [(&str, &str); 3] =
    [("DateStyle", "ISO"), ("extra_float_digits", "3"), ("search_path", "")];

/// Takes a digest of each of these relations that has rows or bounds.
pub fn digests(relations: &[Oid]) -> Vec<Digest> {
    let classes = relations.iter().copied().filter_map(Class::of);
    let is_table =
        |it: &Class| it.is(pg_sys::RELKIND_RELATION) || it.is(pg_sys::RELKIND_PARTITIONED_TABLE);
    let tables = classes.filter(|it| is_table(it) && !it.is_temporary());
    let digests = tables.map(|it| Digest { table: it.name(), column: None, hash: hash_of(it) });
    digests.filter(|it| it.hash != 0).collect()
}

/// Takes a digest of the value that a new column has in the existing rows of a replicated table.
pub fn digest_of_column(table: Oid, column: i16) -> Option<Digest> {
    let table = Class::of(table).filter(|it| it.is_replicated())?;
    Some(Digest { table: table.name(), column: Some(column), hash: hash_of_column(table, column) })
}

fn hash_of_column(table: Class, column: i16) -> u64 {
    let relation = catalog::open(table.0.oid, pg_sys::AccessShareLock);
    let (mut is_null, mut encoded) = (false, Vec::new());
    // SAFETY: the table is open, and is asked only for a column that it has. The value is of it.
    unsafe {
        let columns = &Table::of(relation.as_ptr()).columns;
        // A value of an unknown type may rightly be another number on each member.
        if let Some(Some(of_type)) = columns.get(column as usize - 1)
            && of_type.is_portable()
        {
            let value = pg_sys::getmissingattr(relation.rd_att, column.into(), &mut is_null);
            of_type.write(0, (!is_null).then_some(value), Purpose::Compare, &mut encoded);
        }
    }
    hash(&encoded)
}

/// Fails a replay that has left a table otherwise than the origin did.
pub fn verify(digests: &[Digest]) {
    for Digest { table, column, hash } in digests {
        let hash_here =
            |it| column.map_or_else(|| hash_of(it), |column| hash_of_column(it, column));
        if catalog::find(table).and_then(Class::of).map(hash_here) != Some(*hash) {
            refuse(
                format!(
                    "cannot replicate a change that leaves table \"{table}\" different on each member"
                ),
                "An expression depends on OIDs or on where it runs. Compute the values with UPDATE.",
            );
        }
    }
}

fn hash_of(table: Class) -> u64 {
    let bound = bound_of(table).map_or(0, |text| hash(text.as_bytes()));
    if table.is_replicated() { bound.wrapping_add(hash_of_rows(table.0.oid)) } else { bound }
}

fn hash(bytes: &[u8]) -> u64 {
    keys::within(Key::from_hash(0), bytes).bits()
}

/// The sum makes the rows' physical order irrelevant.
fn hash_of_rows(table: Oid) -> u64 {
    let relation = catalog::open(table, pg_sys::AccessShareLock);
    let (memory, mut tuple, mut encoded) = (Scratch::new(), Tuple::default(), Vec::new());
    let mut sum = 0u64;
    // SAFETY: the table is open and locked while it is scanned, and each row is used before the next.
    unsafe {
        let table = Table::of(relation.as_ptr());
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot());
        let scan = pg_sys::table_beginscan(relation.as_ptr(), snapshot, 0, null());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        while let Some(row) = pg_sys::heap_getnext(scan, forward).as_mut() {
            tuple.deform(row, relation.rd_att);
            encoded.clear();
            memory.run(|| table.write(&tuple, tuple.filled(), Purpose::Compare, &mut encoded));
            sum = sum.wrapping_add(hash(&encoded));
        }
        pg_sys::heap_endscan(scan);
        pg_sys::UnregisterSnapshot(snapshot);
    }
    memory.free();
    sum
}

/// The `FOR VALUES` clause of a partition, with constants only.
fn bound_of(table: Class) -> Option<String> {
    let sql = c"SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid = $1[1]";
    let text = || catalog::with_settings(&EXACT_TEXT, || catalog::query(sql, &[table.0.oid]).pop());
    table.0.relispartition.then(text).flatten()
}

/// The `ATTACH PARTITION` command of a statement.
pub fn attachment(tree: Tree) -> Option<Tree> {
    subcommands::of_kind(tree, AlterTableType::AT_AttachPartition).pop().map(|it| Tree(it.def))
}

/// The bounds of the partition that a statement has just created or attached.
pub fn bound_set_by(tree: Tree, created: &[Oid]) -> Option<String> {
    if let Some(command) = attachment(tree).and_then(Tree::get::<pg_sys::PartitionCmd>) {
        let partition = Class::of(resolve(Tree::of(command.name))?)?;
        return bound_of(partition).filter(|_| !command.bound.is_null());
    }
    tree.get::<pg_sys::CreateStmt>()?;
    created.iter().copied().filter_map(Class::of).filter_map(bound_of).find(|it| !it.is_empty())
}

/// Replaces the expressions in a statement's bounds by what [`bound_set_by`] returned.
pub fn substitute_bound(tree: Tree, bound: &str) {
    let raw = tree::parse(c_text(&format!("CREATE TABLE part PARTITION OF whole {bound}")));
    let model = raw.map(tree::statement_of).and_then(Tree::get::<pg_sys::CreateStmt>);
    let bound = model.expect("PostgreSQL wrote these bounds").partbound;
    tree.edit::<pg_sys::CreateStmt>(|it| it.partbound = bound);
    if let Some(command) = attachment(tree) {
        command.edit::<pg_sys::PartitionCmd>(|it| it.bound = bound);
    }
}
