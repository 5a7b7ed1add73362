//! Decides from the settings, the plan and the catalog what may run in a lane. [`super::functions`] lists the functions.

use std::time::Duration;

use interlock_link::lane::Locking;
use pgrx::pg_sys::{self, CmdType, Oid};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::log;
use crate::capture::rows::is_replicated;
use crate::data::table::{Coverage, Index, LockKeys, Table};
use crate::pg::backend::{Local, now, pointers};
use crate::pg::settings::YIELD_TO_LOCKS;
use crate::pg::{barriers, catalog, compat, isolation};
use crate::tuning::executors;

/// A statement in a lane runs for less than this, so longer limits and thresholds need no timer.
const DURATION_MS_MAX: i32 = 50;

static FITS_SETTINGS: Local<bool> = Local::new(false);
static HAS_TRANSACTION_TIMEOUT: Local<bool> = Local::new(false);

/// The version of the catalog, and what was found about tables as of that.
static TABLES: Local<(u64, FxHashMap<Oid, Fitness>)> =
    Local::new((0, FxHashMap::with_hasher(FxBuildHasher)));

/// What a lane can do with a relation.
#[derive(Clone, Copy, Default)]
struct Fitness {
    is_readable: bool,
    takes_versions: bool,
    /// It has a primary key by which an existing row can be claimed.
    has_keys: bool,
    /// The [events](event_of) at which it runs a rule, or a trigger other than a foreign key's or ours.
    reactions: u32,
}

/// Looks at the settings again. No transaction is running.
pub(super) fn review_settings() {
    // SAFETY: plain globals, and a setting that is an integer where it exists.
    unsafe {
        if let Some(timeout) = compat::find_guc(c"transaction_timeout") {
            // It would end the lane.
            let ms = (*timeout.cast::<pg_sys::config_int>()).variable.replace(0);
            HAS_TRANSACTION_TIMEOUT.with(|it| *it |= ms > 0);
        }
        let thresholds = [pg_sys::log_min_duration_statement, pg_sys::log_min_duration_sample];
        let logs_statements = pg_sys::log_statement > pg_sys::LogStmtLevel::LOGSTMT_DDL as i32
            || pg_sys::log_duration
            || pg_sys::log_xact_sample_rate > 0.0
            || thresholds.iter().any(|ms| (0..DURATION_MS_MAX).contains(ms));
        let times_out = (1..DURATION_MS_MAX).contains(&{ pg_sys::StatementTimeout })
            || HAS_TRANSACTION_TIMEOUT.get();
        let converts = pg_sys::pg_get_client_encoding() != pg_sys::GetDatabaseEncoding();
        FITS_SETTINGS.set(!(logs_statements || times_out || converts || pg_sys::ExitOnAnyError));
        // Such a scan cannot find a transaction's own rows, and its executor cannot be kept.
        pg_sys::enable_bitmapscan = false;
    }
}

/// The gateway chooses `locking` without knowing which level the session has named.
pub(super) fn admits_session(locking: Locking) -> bool {
    let has_that_mode = match locking {
        // The gateway has every optimistic write set yield.
        Locking::Optimistic => isolation::is_optimistic() && YIELD_TO_LOCKS.get(),
        Locking::StepByStep => isolation::is_read_committed(),
    };
    FITS_SETTINGS.get() && has_that_mode && !isolation::is_serializable()
}

/// Whether a statement that arrived at this time has used up its `statement_timeout`.
pub(super) fn is_overdue(arrived_at: Duration) -> bool {
    // SAFETY: a plain global.
    let ms = unsafe { pg_sys::StatementTimeout };
    ms > 0 && now() - arrived_at >= Duration::from_millis(ms as u64)
}

/// Whether the values of this type name nothing in the catalog, and need no extension's code.
pub(super) fn is_plain_type(oid: Oid) -> bool {
    use pg_sys::*;
    let numbers = [BOOLOID, INT2OID, INT4OID, INT8OID, FLOAT4OID, FLOAT8OID, NUMERICOID];
    let strings = [TEXTOID, VARCHAROID, BPCHAROID, BYTEAOID, UUIDOID, JSONOID, JSONBOID];
    let others = [DATEOID, TIMESTAMPOID, TIMESTAMPTZOID, TIMEOID, TIMETZOID, INTERVALOID, INETOID];
    // SAFETY: look-ups of a type that is in use.
    unsafe {
        let base = getBaseType(oid);
        let element = Some(get_element_type(base)).filter(|&it| it != Oid::INVALID);
        [numbers, strings, others].as_flattened().contains(&base)
            || type_is_enum(base)
            || element.is_some_and(is_plain_type)
    }
}

/// The tables and views that a plan names, each as often as it does.
pub(super) fn relations_of(
    planned: &pg_sys::PlannedStmt,
) -> impl Iterator<Item = &pg_sys::RangeTblEntry> {
    // SAFETY: that is what the list holds, and the entries last as long as their plan.
    let entries = unsafe { pointers::<pg_sys::RangeTblEntry>(planned.rtable).map(|it| &*it) };
    entries.filter(|it| it.relid != Oid::INVALID)
}

/// Stops a query before which a backend [might pass a barrier](crate::session::copies) that the gateway has not.
pub fn refuse_stale_copy(planned: &pg_sys::PlannedStmt) {
    let has_fixed_snapshot = || {
        isolation::is_optimistic()
            && log::with(|log| log::uses_among(log.earlier_entries()).next().is_some())
    };
    let first = relations_of(planned).next().map(|it| it.relid);
    if planned.commandType != CmdType::CMD_SELECT
        && relations_of(planned).any(|it| Some(it.relid) != first)
        && !barriers::is_synchronized()
        && !has_fixed_snapshot()
    {
        super::refuse();
    }
}

/// # Safety
/// The plan's relations are locked.
pub(super) unsafe fn admits_plan(planned: &pg_sys::PlannedStmt) -> bool {
    // SAFETY: as the caller promises. The plan of a write has that at its root.
    unsafe {
        let is_plain = match planned.commandType {
            CmdType::CMD_SELECT | CmdType::CMD_UPDATE | CmdType::CMD_DELETE => true,
            CmdType::CMD_INSERT => {
                let insert = &*planned.planTree.cast::<pg_sys::ModifyTable>();
                insert.onConflictAction == pg_sys::OnConflictAction::ONCONFLICT_NONE
            }
            _ => false,
        };
        let fits = |entry: &pg_sys::RangeTblEntry| {
            let table = fitness_of(entry.relid);
            match entry.rellockmode as u32 {
                pg_sys::AccessShareLock => table.is_readable,
                pg_sys::RowShareLock => {
                    table.has_keys && planned.commandType == CmdType::CMD_SELECT
                }
                _ if table.reactions & event_of(planned.commandType) != 0 => false,
                // In any other mode, a row without a key is locked at the commit.
                _ if planned.commandType == CmdType::CMD_INSERT && isolation::is_optimistic() => {
                    table.takes_versions
                }
                _ => table.takes_versions && table.has_keys,
            }
        };
        is_plain
            && !planned.hasModifyingCTE
            && !compat::reads_system_columns(planned)
            && relations_of(planned).all(fits)
    }
}

/// As in a trigger's type.
fn event_of(command: CmdType::Type) -> u32 {
    match command {
        CmdType::CMD_INSERT => pg_sys::TRIGGER_TYPE_INSERT,
        CmdType::CMD_DELETE => pg_sys::TRIGGER_TYPE_DELETE,
        _ => pg_sys::TRIGGER_TYPE_UPDATE,
    }
}

fn fitness_of(relation: Oid) -> Fitness {
    let version = executors::catalog_version();
    let known = TABLES.with(|(as_of, tables)| {
        if std::mem::replace(as_of, version) != version {
            tables.clear();
        }
        tables.get(&relation).copied()
    });
    known.unwrap_or_else(|| {
        // SAFETY: it is open, and the plan has locked it.
        let fitness = unsafe { examine(catalog::open(relation, pg_sys::NoLock).as_ptr()) };
        TABLES.with(|(_, tables)| tables.insert(relation, fitness));
        fitness
    })
}

unsafe fn examine(relation: pg_sys::Relation) -> Fitness {
    let is_plain = |it: &Index| {
        it.is_btree
            && it.is_valid
            && !it.runs_user_code
            && it.is_computed == it.sends_entries
            && it.types.iter().all(|it| is_plain_type(it.base))
            && it.coverage == Coverage::Complete
            && (it.constraint.is_none() || it.is_immediate && it.has_exact_keys())
    };
    // SAFETY: the caller passes an open relation.
    unsafe {
        let (class, columns) = (&*(*relation).rd_rel, compat::attributes((*relation).rd_att));
        if class.relkind as u8 == pg_sys::RELKIND_VIEW {
            return Fitness {
                is_readable: LockKeys::of(class.oid).is_some(),
                ..Fitness::default()
            };
        }
        let is_readable = is_replicated(relation)
            && !(class.relispartition || class.relhassubclass || class.relrowsecurity)
            && !(*relation).trigdesc.is_null()
            && columns.iter().all(|it| it.attisdropped || is_plain_type(it.atttypid));
        if !is_readable {
            return Fitness::default();
        }
        let table = Table::of(relation);
        let has_keys = table.identity.is_some() && table.row_index().is_some();
        let described = &*(*relation).trigdesc;
        let triggers = std::slice::from_raw_parts(described.triggers, described.numtriggers as _);
        let of_rules = if (*relation).rd_rules.is_null() { 0 } else { u32::MAX };
        let of_users = triggers.iter().filter(|it| !it.tgisinternal);
        let reactions = of_users.fold(of_rules, |all, it| all | it.tgtype as u32);
        Fitness {
            is_readable,
            takes_versions: table.indexes.iter().all(is_plain),
            has_keys,
            reactions,
        }
    }
}
