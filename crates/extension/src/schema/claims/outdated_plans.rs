//! Fails a writer whose plan is older than a migration that its snapshot sees.
//!
//! On one server a writer waits for the migration's lock, and then looks up its table's name, makes its
//! plan and checks its rights. So it does here, unless the group has lost that lock. Then it is not kept
//! waiting, and loses to a strong lock that came with a schema change, between its plan and its snapshot.

use std::collections::BTreeMap;
use std::ffi::c_int;

use interlock_changes::keys;
use interlock_writeset::{Claim, Position};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, Datum, Oid, TimestampTz};

use super::{renames, table_locks};
use crate::capture::transaction::{self, statement};
use crate::data::invalidations::{LAST_HEARD, NEWS, news_count, note_news};
use crate::data::last_change;
use crate::data::table::LockKeys;
use crate::pg::backend::pointers;
use crate::pg::catalog::{self, Class};
use crate::pg::lifetime::PerTransaction;
use crate::schema::claims;

/// The start of the last message in which news came while a query was being planned.
static PLANNED_AMID_NEWS: PerTransaction<Option<TimestampTz>> = PerTransaction::new(None);

/// The tables that it has named to write or to lock rows, by OID and mode.
static NAMED: PerTransaction<BTreeMap<(u32, u32), Known>> = PerTransaction::new(BTreeMap::new());

/// For such a table and mode, the start of the last message that planned its use, and a position whose
/// schema changes had been heard of before the first such plan.
static PLANNED: PerTransaction<BTreeMap<(u32, u32), (TimestampTz, Position)>> =
    PerTransaction::new(BTreeMap::new());

/// What had been heard when the planner began.
#[derive(Clone, Copy)]
pub struct PlanStart {
    news_count: u64,
    /// None if the schema has not changed since the transaction began.
    heard: Option<Position>,
}

/// The positions up to which a statement knew of every schema change.
#[derive(Clone, Copy)]
struct Known {
    /// When it looked up its names. News that it heard while it was parsed may have come too late for that.
    when_parsed: Position,
    when_planned: Position,
}

/// News of relations and schemas comes through `invalidations::note_news`.
pub fn watch() {
    #[pg_guard]
    unsafe extern "C-unwind" fn on_news(_argument: Datum, _cache: c_int, _hash: u32) {
        note_news();
    }
    for cache in [pg_sys::SysCacheIdentifier::PROCOID, pg_sys::SysCacheIdentifier::TYPEOID] {
        // SAFETY: it only adds to a static table, which every backend inherits.
        unsafe { pg_sys::CacheRegisterSyscacheCallback(cache as _, Some(on_news), Datum::null()) };
    }
}

/// Dates the plan, so that later news, perhaps of no concern to it, casts no doubt on earlier changes.
pub fn before_planning() -> PlanStart {
    let has_changed = transaction::is_capturing() && last_change::of_schema() > renames::known();
    let (count, when_parsed) = (news_count(), LAST_HEARD.get());
    let unless_late = |announced| if news_count() == count { announced } else { when_parsed };
    let heard = has_changed.then(renames::hear).map(unless_late);
    PlanStart { news_count: news_count(), heard }
}

/// The planner may list a table's partitions, and then wait for one that is being redefined.
///
/// # Safety
/// The planner has just made `plan`.
pub unsafe fn after_planning(plan: &pg_sys::PlannedStmt, plan_start: PlanStart) {
    if news_count() != plan_start.news_count {
        PLANNED_AMID_NEWS.set(NEWS.get().1);
    }
    let Some(heard) = plan_start.heard else { return };
    // SAFETY: the first only reads a global, and the plan is whole.
    let (now, named) = unsafe { (pg_sys::GetCurrentStatementStartTimestamp(), named_by(plan)) };
    PLANNED.with(|all| {
        for (table, mode) in named {
            let planned = all.entry((table.to_u32(), mode)).or_insert((now, heard));
            if planned.0 != now {
                *planned = (now, heard);
            }
        }
    });
}

/// The tables that a plan names to write or to lock rows, each with its mode.
///
/// # Safety
/// `plan` is whole.
unsafe fn named_by(plan: &pg_sys::PlannedStmt) -> impl Iterator<Item = (Oid, u32)> {
    // SAFETY: the list is of such entries. Only that of a relation has a mode.
    let entries = unsafe { pointers::<pg_sys::RangeTblEntry>(plan.rtable).map(|it| &*it) };
    let is_named = |it: &&pg_sys::RangeTblEntry| {
        crate::pg::compat::has_rights_check(it) && it.rellockmode >= pg_sys::RowShareLock as c_int
    };
    entries.filter(is_named).map(|it| (it.relid, it.rellockmode as u32))
}

/// # Safety
/// `plan` is about to be started, and was ready when [`news_count`] was `news_before`.
pub unsafe fn before_start(plan: &pg_sys::PlannedStmt, news_before: u64) {
    // SAFETY: as the caller promises.
    unsafe { named_by(plan) }.for_each(|(table, mode)| note(table, mode, news_before));
}

/// The running statement has found this table by its name.
pub fn note(table: Oid, mode: u32, news_before: u64) {
    let announced = renames::hear();
    // SAFETY: these only read globals, and an active portal is running.
    let began = Some(unsafe {
        let portal = pg_sys::ActivePortal.as_ref();
        portal.map_or_else(|| pg_sys::GetCurrentStatementStartTimestamp(), |it| it.creation_time)
    });
    let (count, heard_in) = NEWS.get();
    let unless = |is_late| if is_late { renames::known().min(announced) } else { announced };
    let is_late = heard_in > began || count != news_before || PLANNED_AMID_NEWS.get() >= began;
    let key = (table.to_u32(), mode);
    let planned = PLANNED.with(|all| all.get(&key).filter(|it| Some(it.0) == began).map(|it| it.1));
    let when_planned = unless(is_late).max(planned.unwrap_or_default());
    let mut known = Known { when_parsed: unless(heard_in >= began), when_planned };
    super::epoch::before_write(table);
    if NAMED.with(|all| !all.contains_key(&key)) {
        super::epoch::check();
        if last_change::of_schema() > known.when_parsed
            && claims::have_stood_since(known.when_parsed)
        {
            // It has waited wherever it would on one server. Only its new values may be from before that.
            let has_values = mode == pg_sys::RowExclusiveLock && !statement::is_at_commit();
            if has_values && has_outdated_values(table, known.when_parsed) {
                claims::lose_to_schema_change();
            }
            known = Known { when_parsed: announced, when_planned: announced };
        }
        NAMED.with(|all| all.insert(key, known));
        if would_lose(table, mode, known) {
            claims::lose_to_schema_change();
        }
    }
}

/// Whether a type or a function that this table's rows depend on has changed after `position`.
fn has_outdated_values(table: Oid, position: Position) -> bool {
    let has_changed =
        |(since, claim, _)| transaction::known_rival(since, keys::CATALOG, vec![claim]).is_some();
    claims_on_values(table, position).into_iter().any(has_changed)
}

/// Asks now what the commit would tell. A statement that finds no row has nothing to commit, and some
/// clients overlook a failed `COMMIT`.
fn would_lose(table: Oid, mode: u32, known: Known) -> bool {
    let claims = claims_on(table, mode, known);
    claims.chunk_by(|one, other| one.0 == other.0).any(|run| {
        !table_locks::holds_any()
            && transaction::has_rival_after(run[0].0, run.iter().map(|it| it.1).collect())
    })
}

/// The transaction is about to be handed off.
pub fn claim() {
    for ((table, mode), known) in NAMED.with(std::mem::take) {
        let renamed_at = table_locks::renamed_at(table.into());
        for (since, claim, name) in claims_on(table.into(), mode, known) {
            transaction::claim_from(since.max(renamed_at), claim, &name);
        }
    }
}

/// The claims for a table that was named, each with the position to check it from, and a name for errors.
fn claims_on(table: Oid, mode: u32, known: Known) -> Vec<(Position, Claim, String)> {
    let Known { when_parsed, when_planned } = known;
    let is_in_doubt = last_change::of_schema() > when_parsed && catalog::holds_lock(table, mode);
    let Some(class) = is_in_doubt.then(|| Class::of(table)).flatten().filter(Class::is_lockable)
    else {
        return Vec::new();
    };
    let (name, mut claims) = (class.name(), Vec::new());
    let since = if is_hidden(&class, when_parsed) { when_parsed } else { when_planned };
    if last_change::of_schema() > since {
        claims.push((since, Claim::shared(LockKeys::named(&name).shared_by(mode)), name.relation));
    }
    claims.extend(claims_on_values(table, when_parsed));
    claims
}

/// A statement's defaults are built in before it is planned.
fn claims_on_values(table: Oid, since: Position) -> Vec<(Position, Claim, String)> {
    let has_changed = last_change::of_meaning(table) > since;
    let tables = if has_changed { catalog::replicated(catalog::family(table)) } else { Vec::new() };
    let names = tables.iter().map(Class::name);
    names.map(|it| (since, Claim::shared(keys::values(it.key())), it.relation)).collect()
}

/// Whether its name has come to lead to another table after `position`.
pub(super) fn is_hidden(table: &Class, position: Position) -> bool {
    // SAFETY: a look-up on the search path, of a name that ends with a NUL.
    let found = unsafe { pg_sys::RelnameGetRelid(table.0.relname.data.as_ptr()) };
    ![Oid::INVALID, table.0.oid].contains(&found)
        && last_change::of_definition(found).max(last_change::of_meaning(found)) > position
}

/// A savepoint's locks have been released, and its statements undone.
pub fn forget_released() {
    NAMED.with(|all| all.retain(|&(table, mode), _| catalog::holds_lock(table.into(), mode)));
}
