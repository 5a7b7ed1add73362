//! Refuses a transaction that wrote something permanent which capture did not see.
//!
//! PostgreSQL's statistics count every row that a transaction writes, whatever wrote it, and follow
//! savepoints. Those counts must match the rows that capture was told about.

use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashMap;

use super::with;
use crate::pg::backend::{Local, cells, text};
use crate::pg::catalog;
use crate::pg::compat::{self, Counts};
use crate::pg::error::refuse;

/// `pg_largeobject` and `pg_largeobject_metadata`.
const LARGE_OBJECT_CATALOGS: [u32; 2] = [2613, 2995];

/// The built-in functions that write to a catalog: `pg_import_system_collations`, `pg_replication_origin_create`
/// and `_drop`, and those of PostgreSQL 18 that restore and clear statistics.
const CATALOG_WRITERS: [u32; 7] = [3445, 6003, 6004, 6362, 6363, 6397, 6398];

/// On while a statement runs whose own work is to write to the catalogs.
static MAY_WRITE_CATALOGS: Local<bool> = Local::new(false);

/// For each table, the writes that are accounted for.
pub type WriteCounts = FxHashMap<Oid, Counts>;

/// Accounts for a row that `ON CONFLICT` inserted and took back. PostgreSQL counts an insert and a
/// delete, and fires no trigger.
pub fn note_withdrawn(table: Oid) {
    with(|transaction| {
        let counts = transaction.write_counts.entry(table).or_default();
        counts.inserted += 1;
        counts.deleted += 1;
    });
}

/// Accounts for a row that we add to a table of our own, and that each replay adds for itself.
pub fn note_own_insert(table: Oid) {
    if crate::pg::settings::is_client() {
        with(|transaction| transaction.write_counts.entry(table).or_default().inserted += 1);
    }
}

/// When the books are checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// Triggers of a statement that is still running may not have fired yet.
    SchemaChange,
    Commit {
        excuses_catalogs: bool,
    },
}

impl Occasion {
    /// A statement such as `VACUUM` commits before its writes to the catalogs are accounted for.
    pub fn of_clients_commit() -> Self {
        Self::Commit { excuses_catalogs: MAY_WRITE_CATALOGS.get() }
    }
}

/// Runs DDL, and accounts for what it writes to the catalogs, but for large objects. Any other write to
/// them would be rolled back by a hand-off, or committed here alone, so the commit is refused.
pub fn writing_catalogs<R>(run: impl FnOnce() -> R) -> R {
    if MAY_WRITE_CATALOGS.get() {
        return run();
    }
    let earlier = WriteCounts::from_iter(discrepancies());
    let result = MAY_WRITE_CATALOGS.during(true, run);
    for (table, counts) in discrepancies() {
        if is_catalog(table) && !LARGE_OBJECT_CATALOGS.contains(&table.to_u32()) {
            let own = counts - earlier.get(&table).copied().unwrap_or_default();
            with(|transaction| {
                let known = transaction.write_counts.entry(table).or_default();
                known.inserted += own.inserted;
                known.updated += own.updated;
                known.deleted += own.deleted;
            });
        }
    }
    result
}

/// Refuses a function whose writes the counts could not tell from those of the DDL that calls it.
pub fn before_function(function: Oid) {
    if MAY_WRITE_CATALOGS.get()
        && CATALOG_WRITERS.contains(&function.to_u32())
        && super::is_capturing()
    {
        // SAFETY: it is about to be called, so it exists.
        let name = unsafe { text(pg_sys::get_func_name(function)) };
        refuse(
            format!("cannot replicate {name}(), which changes a system catalog directly"),
            "Leave the call out.",
        );
    }
}

fn is_catalog(table: Oid) -> bool {
    // SAFETY: only compares the number.
    unsafe { pg_sys::IsCatalogRelationOid(table) }
}

pub fn check(occasion: Occasion) {
    for (table, _) in discrepancies() {
        if is_catalog(table) {
            check_catalog(table, occasion);
        } else if is_permanent(table) {
            refuse_uncaptured(table, occasion);
        }
    }
}

/// The writes to permanent tables that are not accounted for, or not yet.
pub fn outstanding() -> WriteCounts {
    discrepancies()
        .into_iter()
        .filter(|&(table, _)| !is_catalog(table) && is_permanent(table))
        .collect()
}

/// Accepts what DDL writes without capture to the tables that it fills, except for what is `outstanding`.
/// Only an extension's script may write any table.
pub fn settle(outstanding: &WriteCounts, is_script: bool) {
    let mut written = Vec::new();
    compat::written_tables(|table, counts| written.push((table, counts)));
    for (table, counts) in written {
        let counts = counts - outstanding.get(&table).copied().unwrap_or_default();
        let is_settled = with(|it| it.write_counts.get(&table) == Some(&counts));
        if !is_settled && !is_catalog(table) && (is_script || may_be_filled_by_ddl(table)) {
            with(|transaction| transaction.write_counts.insert(table, counts));
        }
    }
}

fn may_be_filled_by_ddl(table: Oid) -> bool {
    if !is_permanent(table) {
        return true;
    }
    let table = catalog::open(table, pg_sys::AccessShareLock);
    table.is_matview() || compat::has_file_of_this_transaction(&table)
}

/// Refuses to commit here alone if any permanent table was written, whoever has accounted for that.
pub fn check_local_commit() {
    let mut written = Vec::new();
    compat::written_tables(|table, it| {
        written.extend((it.inserted != it.deleted || it.updated != 0).then_some(table))
    });
    for table in written {
        if !is_catalog(table) && is_permanent(table) {
            refuse_uncaptured(table, Occasion::Commit { excuses_catalogs: true });
        }
    }
}

fn discrepancies() -> Vec<(Oid, Counts)> {
    let mut found = Vec::new();
    compat::written_tables(|table, counts| {
        let known = with(|it| it.write_counts.get(&table).copied().unwrap_or_default());
        found.extend((known != counts).then(|| (table, counts - known)));
    });
    found
}

fn is_permanent(table: Oid) -> bool {
    // SAFETY: catalog look-ups. A table has no kind once it is dropped.
    unsafe {
        ![0, pg_sys::RELKIND_TOASTVALUE].contains(&(pg_sys::get_rel_relkind(table) as u8))
            && pg_sys::get_rel_persistence(table) as u8 != pg_sys::RELPERSISTENCE_TEMP
    }
}

fn check_catalog(catalog: Oid, occasion: Occasion) {
    if LARGE_OBJECT_CATALOGS.contains(&catalog.to_u32()) {
        refuse("cannot replicate large objects", "Store the data in a bytea column.");
    }
    // What DDL may do is decided where it runs. The schema for temporary tables can be made by
    // any look-up of a name, and is emptied when the backend exits.
    // SAFETY: a plain global.
    let is_exiting = unsafe { pg_sys::proc_exit_inprogress };
    if occasion == (Occasion::Commit { excuses_catalogs: false })
        && catalog != pg_sys::NamespaceRelationId
        && !is_exiting
    {
        refuse_catalog_write(catalog);
    }
}

fn refuse_uncaptured(table: Oid, occasion: Occasion) -> ! {
    // SAFETY: the table was just found to exist.
    let name = unsafe { text(pg_sys::get_rel_name(table)) };
    match occasion {
        Occasion::SchemaChange => refuse(
            format!(
                "cannot change the schema while changes to table \"{name}\" are not yet captured"
            ),
            "Change the schema in a statement of its own, not from one that is writing rows.",
        ),
        Occasion::Commit { .. } => refuse(
            format!("cannot replicate changes to table \"{name}\" that were not captured"),
            "Only ordinary tables of the group's database can be written, and only while Interlock's trigger on them is enabled.",
        ),
    }
}

/// Refuses a query that writes a system catalog. The counts could not tell it from DDL.
///
/// # Safety
/// `planned` is a plan.
pub unsafe fn check_plan(planned: *const pg_sys::PlannedStmt) {
    // SAFETY: result relations are indexes into the range table, counting from 1.
    unsafe {
        for result in cells((*planned).resultRelations) {
            let entry = cells((*planned).rtable)[result.int_value as usize - 1].ptr_value;
            check_target((*entry.cast::<pg_sys::RangeTblEntry>()).relid);
        }
    }
}

/// Interlock's own table counts as a catalog, and `pg_write_all_data` covers it.
pub fn check_target(table: Oid) {
    // SAFETY: catalog look-ups, for a table that is locked.
    let is_ours = || unsafe {
        text(pg_sys::get_namespace_name(pg_sys::get_rel_namespace(table))) == "interlock"
    };
    if is_catalog(table) || crate::data::values::is_founding(table) && is_ours() {
        refuse_catalog_write(table);
    }
}

fn refuse_catalog_write(table: Oid) -> ! {
    // SAFETY: catalogs exist.
    let name = unsafe { text(pg_sys::get_rel_name(table)) };
    refuse(
        format!("cannot replicate a direct change to system catalog \"{name}\""),
        "Use DDL instead.",
    )
}
