//! `REINDEX CONCURRENTLY`: builds a spare copy of an index, and then gives its file to the index.
//!
//! PostgreSQL's own keeps the copy instead, which has a new OID. But it goes through a table's
//! indexes in the order of their OIDs, so later statements would come out differently on this member.

use pgrx::pg_sys::{self, ObjectType, Oid, ReindexObjectType, SysCacheIdentifier};

use super::steps;
use crate::data::table::stage::{self, Stage};
use crate::pg::catalog::{self, Class, null, resolve};
use crate::pg::compat;
use crate::pg::tree::{Tree, c_text, word};
use crate::schema::claims::{self, fences, holders};
use crate::schema::online::{index, worker};

/// How often the exchange of the files waits for the table's users, in the hope that no new ones
/// have come by then. After that it rolls new readers back.
const PATIENT_TRIES: usize = 3;

/// The indexes that a statement asks for, if the user may rebuild them. `None` leaves the statement
/// to PostgreSQL, which then raises an error, or rebuilds a temporary index in place.
pub fn indexes_for(request: &pg_sys::ReindexStmt) -> Option<Vec<Oid>> {
    use ReindexObjectType::*;
    // SAFETY: catalog look-ups, and errors. The name is the statement's own.
    let tables = unsafe {
        match request.kind {
            REINDEX_OBJECT_INDEX | REINDEX_OBJECT_TABLE => {
                let target = resolve(Tree::of(request.relation)).and_then(Class::of)?;
                let is_index = target.is(pg_sys::RELKIND_INDEX)
                    || target.is(pg_sys::RELKIND_PARTITIONED_INDEX);
                let is_ours = !target.is_temporary() && !pg_sys::IsCatalogRelationOid(target.0.oid);
                let kinds = [b'r', b'p', b'm', b't'];
                let is_table = kinds.into_iter().any(|kind| target.is(kind));
                let is_index_wanted = request.kind == REINDEX_OBJECT_INDEX;
                if !is_ours || !if is_index_wanted { is_index } else { is_table } {
                    return None;
                }
                let kind =
                    if is_index { ObjectType::OBJECT_INDEX } else { ObjectType::OBJECT_TABLE };
                let verdict = compat::check_maintenance(target.0.oid);
                pg_sys::aclcheck_error(verdict, kind, c_text(&target.name().relation));
                let mut family = catalog::family(target.0.oid);
                if is_index {
                    family
                        .retain(|&it| Class::of(it).is_some_and(|it| it.is(pg_sys::RELKIND_INDEX)));
                    return Some(family);
                }
                family
            }
            REINDEX_OBJECT_SCHEMA => {
                let schema = pg_sys::get_namespace_oid(request.name, false);
                let is_owner = compat::owns_schema(schema);
                require_owner(is_owner, ObjectType::OBJECT_SCHEMA, word(request.name));
                catalog::query_oids(
                    c"SELECT oid FROM pg_class WHERE relnamespace = $1[1]",
                    &[schema],
                )
            }
            REINDEX_OBJECT_DATABASE => {
                let name = word(pg_sys::get_database_name(pg_sys::MyDatabaseId));
                if !request.name.is_null() && name != word(request.name) {
                    return None;
                }
                let is_owner = compat::owns_database();
                require_owner(is_owner, ObjectType::OBJECT_DATABASE, name);
                catalog::query_oids(c"SELECT oid FROM pg_class WHERE relkind <> 't'", &[])
            }
            _ => return None,
        }
    };
    Some(indexes_of(tables))
}

fn require_owner(is_owner: bool, kind: ObjectType::Type, name: &str) {
    if !is_owner && !compat::maintains_all() {
        // SAFETY: it only raises an error.
        unsafe {
            pg_sys::aclcheck_error(pg_sys::AclResult::ACLCHECK_NOT_OWNER, kind, c_text(name))
        };
    }
}

/// The indexes of these tables and of their TOAST tables, but for those that PostgreSQL skips.
fn indexes_of(mut tables: Vec<Oid>) -> Vec<Oid> {
    tables.retain(|&it| !crate::data::values::is_founding(it));
    let sql =
        c"SELECT indexrelid FROM pg_class t JOIN pg_index ON indrelid IN (t.oid, t.reltoastrelid)
                WHERE t.oid = ANY ($1) AND relkind <> 'p' AND relpersistence = 'p' ORDER BY 1";
    let mut indexes = catalog::query_oids(sql, &tables);
    indexes.retain(|&index| {
        let (Some(flags), Some(class)) = (stage::flags(index), Class::of(index)) else {
            return false;
        };
        let is_possible = flags.indisvalid && !flags.indisexclusion;
        if !is_possible {
            pgrx::warning!("cannot reindex index \"{}\" concurrently, skipping", class.name());
        }
        is_possible
    });
    indexes
}

/// Rebuilds one index, in several transactions. After an error the worker drops the spare.
pub fn rebuild(index: Oid) {
    index::start_afresh();
    let table = catalog::table_of(index);
    let mode = pg_sys::ShareUpdateExclusiveLock as _;
    // SAFETY: any OID may be locked. An abort releases the lock too.
    unsafe {
        let mut lock = pg_sys::LockRelId { relId: table, dbId: pg_sys::MyDatabaseId };
        pg_sys::LockRelationIdForSession(&mut lock, mode);
        // It may have been dropped meanwhile, or be on its way out.
        claims::settled_position();
        let is_wanted =
            |it: pg_sys::FormData_pg_index| it.indisvalid || Stage::of(index) == Stage::Settled;
        if stage::flags(index).is_some_and(is_wanted) && Stage::of(index) != Stage::Spare {
            let spare = build_spare(table, index);
            (0..).find(|&tries| try_exchange(table, index, spare, tries >= PATIENT_TRIES));
            index::start_afresh();
        }
        pg_sys::UnlockRelationIdForSession(&mut lock, mode);
    }
}

/// Makes a complete copy of an index, by the steps of PostgreSQL's own concurrent build.
fn build_spare(table: Oid, index: Oid) -> Oid {
    let class = Class::of(index).expect("its table is locked").0;
    // SAFETY: the table is locked for the session. Each step has the snapshot that it needs.
    unsafe {
        let with_snapshot = |run: &mut dyn FnMut()| {
            pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
            run();
            index::start_afresh();
        };
        let mut spare = Oid::INVALID;
        with_snapshot(&mut || {
            let (name, suffix) = (class.relname.data.as_ptr(), c"ccnew".as_ptr());
            let name = pg_sys::ChooseRelationName(name, null(), suffix, class.relnamespace, false);
            let relation = catalog::open(table, pg_sys::ShareUpdateExclusiveLock);
            let (heap, space) = (relation.as_ptr(), class.reltablespace);
            as_owner(table, || {
                spare = pg_sys::index_concurrently_create_copy(heap, index, space, name)
            });
            Stage::Spare.set(spare);
            // The worker waits for this lock, and then watches the spare until it is gone.
            claims::lock_replay(pg_sys::ExclusiveLock);
            worker::wake();
        });
        steps::await_lockers(table, pg_sys::ShareLock);
        with_snapshot(&mut || pg_sys::index_concurrently_build(table, spare));
        steps::await_lockers(table, pg_sys::ShareLock);
        let mut oldest = pg_sys::InvalidTransactionId;
        with_snapshot(&mut || {
            let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetActiveSnapshot());
            pg_sys::validate_index(table, spare, snapshot);
            oldest = (*snapshot).xmin;
            pg_sys::UnregisterSnapshot(snapshot);
        });
        // These may see rows that were deleted before the copy was made.
        crate::data::lasting_snapshots::wait_for_older_than(oldest);
        spare
    }
}

/// Copying an index folds the calls in its expressions.
fn as_owner(table: Oid, run: impl FnOnce()) {
    let owner = Class::of(table).expect("it is locked").0.relowner;
    let restricted =
        || crate::pg::backend::as_role(owner, pg_sys::SECURITY_RESTRICTED_OPERATION, run);
    catalog::with_settings(&[], restricted);
}

/// Gives the spare's file to the index, and drops the spare with the old file. That needs the table
/// to itself for a moment. Returns false if a reader was in the way.
fn try_exchange(table: Oid, index: Oid, spare: Oid, is_forced: bool) -> bool {
    let owner =
        catalog::query_oids(c"SELECT oid FROM pg_class WHERE reltoastrelid = $1[1]", &[table]);
    let tables = [owner, vec![table]].concat();
    index::start_afresh();
    let mode = pg_sys::AccessExclusiveLock;
    tables.iter().for_each(|&it| holders::outlast_holders(it, mode));
    let is_locked = match is_forced {
        true => {
            fences::clear_the_way_of_writers(&tables, mode);
            tables.iter().all(|&it| steps::lock_by_force(it, mode))
        }
        false => {
            fences::try_to_clear_the_way_to(&tables, mode)
                && tables.iter().all(|&it| steps::lock_briefly(it, mode))
        }
    };
    if is_locked {
        exchange_files(index, spare);
        steps::delete(spare);
        if stage::flags(index).is_some_and(|it| !it.indisvalid) {
            index::set_valid(index, true);
        }
    }
    is_locked
}

fn exchange_files(index: Oid, spare: Oid) {
    let classes = catalog::open(pg_sys::RelationRelationId, pg_sys::RowExclusiveLock);
    let rows = [index, spare].map(|it| {
        drop(catalog::open(it, pg_sys::AccessExclusiveLock));
        catalog::copy_of_row(SysCacheIdentifier::RELOID, it)
    });
    // SAFETY: we change our own copies of two rows, and nobody has either index open.
    unsafe {
        let [one, other] =
            rows.map(|row| &mut *pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_class>());
        std::mem::swap(&mut one.relfilenode, &mut other.relfilenode);
        (one.relpages, one.reltuples) = (other.relpages, other.reltuples);
        for row in rows {
            pg_sys::CatalogTupleUpdate(classes.as_ptr(), &mut (*row).t_self, row);
        }
        pg_sys::CommandCounterIncrement();
    }
}
