//! Works around a defect of PostgreSQL that could crash appliers.
//!
//! `ALTER COLUMN ... SET STORAGE` copies the new storage to the column's indexes, even to one whose
//! keys are of another type that must be stored plain, such as `pg_trgm`'s. That type's functions
//! then misread the keys, and crash. But they are called only once the index has inner pages, which
//! differs between members. So a row could pass at its origin and crash the others for good.

use pgrx::PgRelation;
use pgrx::pg_sys::{self, AlterTableType, Oid, SysCacheIdentifier};

use crate::pg::backend::cells;
use crate::pg::error::refuse;
use crate::pg::tree::Tree;
use crate::pg::{catalog, compat};
use crate::schema::subcommands;

/// Gives such keys their storage back, if `tree` has just changed it.
pub fn restore_plain_keys(tree: Tree) {
    let settings = subcommands::of_kind(tree, AlterTableType::AT_SetStorage).len();
    let Some(statement) = tree.get::<pg_sys::AlterTableStmt>().filter(|_| settings > 0) else {
        return;
    };
    let Some(table) = catalog::resolve(Tree::of(statement.relation)) else { return };
    // SAFETY: we are in a transaction, between statements. The list is the statement's own.
    let is_all_it_does = unsafe {
        pg_sys::CommandCounterIncrement();
        cells(statement.cmds).len() == settings
    };
    // SAFETY: an `AlterTableStmt` always names a relation.
    let tables =
        if unsafe { (*statement.relation).inh } { catalog::family(table) } else { vec![table] };
    for oid in tables.into_iter().flat_map(indexes_of) {
        let index = catalog::open(oid, pg_sys::AccessShareLock);
        let keys = misstored_keys(&index);
        if !keys.is_empty() && !is_all_it_does {
            // A rewrite in the same statement may have built the index wrongly already.
            refuse(
                format!(
                    "cannot combine SET STORAGE with other changes, because of index \"{}\"",
                    index.name()
                ),
                "Set the storage in a statement of its own.",
            );
        }
        // PostgreSQL does not read the columns of an open index again when they change.
        drop(index);
        keys.into_iter().for_each(|key| set_plain(oid, key));
    }
}

fn indexes_of(table: Oid) -> Vec<Oid> {
    let table = catalog::open(table, pg_sys::AccessShareLock);
    // SAFETY: the table is open, and the list holds OIDs.
    unsafe {
        cells(pg_sys::RelationGetIndexList(table.as_ptr())).iter().map(|it| it.oid_value).collect()
    }
}

/// Returns the numbers of the index's columns that are not stored plain, though their type must be.
fn misstored_keys(index: &PgRelation) -> Vec<i16> {
    let is_plain = |storage| storage as u8 == pg_sys::TYPSTORAGE_PLAIN;
    // SAFETY: the index is open, and its columns' types exist.
    unsafe {
        compat::attributes(index.rd_att)
            .iter()
            .filter(|key| {
                !is_plain(key.attstorage) && is_plain(pg_sys::get_typstorage(key.atttypid))
            })
            .map(|key| key.attnum)
            .collect()
    }
}

fn set_plain(index: Oid, key: i16) {
    let attributes = catalog::open(pg_sys::AttributeRelationId, pg_sys::RowExclusiveLock);
    // SAFETY: the column exists and its table is locked; we change our own copy of its row.
    unsafe {
        let cache = SysCacheIdentifier::ATTNUM as _;
        let row = pg_sys::SearchSysCacheCopy(cache, index.into(), key.into(), 0.into(), 0.into());
        let form = &mut *pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_attribute>();
        form.attstorage = pg_sys::TYPSTORAGE_PLAIN as _;
        pg_sys::CatalogTupleUpdate(attributes.as_ptr(), &mut (*row).t_self, row);
        pg_sys::CommandCounterIncrement();
    }
}
