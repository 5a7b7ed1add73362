//! Claims the tables that a transaction has locked only to parse, to plan or to bind.
//!
//! PostgreSQL keeps those locks like any other, so a migration waits for them. An insert that a rule
//! `DO INSTEAD NOTHING` has discarded may be what tells the migration that its transaction is still open.
//!
//! Some locks pass no hook, as those of a Bind or a Describe of a cached statement. So the backend looks at
//! its own locks once in each message that uses rows, and at the hand-off.

use std::collections::BTreeMap;
use std::ffi::{c_char, c_void};

use interlock_writeset::{Claim, Position};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, List, Node, Oid, RangeTblEntry, TimestampTz};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::table_locks;
use crate::capture::transaction::{self, snapshot, statement};
use crate::data::position;
use crate::data::table::LockKeys;
use crate::pg::catalog::{self, Class, null};
use crate::pg::compat;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::{self, Tree};

/// The tables that were named after the last statement that used rows, by OID, and since when.
static RECENT: PerTransaction<BTreeMap<u32, Position>> = PerTransaction::new(BTreeMap::new());

/// Those that were named before such a statement, but not by it. What it read may depend on their locks.
static RELIED_ON: PerTransaction<BTreeMap<u32, Position>> = PerTransaction::new(BTreeMap::new());

/// The modes in which each relation has been found locked, or is known to be pruned.
static FOUND: PerTransaction<FxHashMap<Oid, u8>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(FxBuildHasher), |all| {
        all.clear();
        all.shrink_to(KEPT_RELATIONS_MAX);
    });

/// [`FOUND`] keeps room for so many between transactions.
const KEPT_RELATIONS_MAX: usize = 64;

/// The locks that are yet to be found were taken after this position.
static LOOKED_AT: PerTransaction<Option<Position>> = PerTransaction::new(None);

/// The start of the last message in which rows were used.
static LOOKED_IN: PerTransaction<Option<TimestampTz>> = PerTransaction::new(None);

/// The text of the last plan that had children and no values for parameters, and those children.
static GENERIC: PerTransaction<(*const c_char, Vec<(Oid, u32)>)> =
    PerTransaction::cleared_by((std::ptr::null(), Vec::new()), |it| it.1 = Vec::new());

fn is_users(relation: Oid) -> bool {
    relation.to_u32() >= pg_sys::FirstNormalObjectId
}

fn is_watched() -> bool {
    transaction::is_capturing() && !catalog::is_querying()
}

fn note(tables: impl IntoIterator<Item = Oid>) {
    for table in tables.into_iter().filter(|&it| is_users(it)) {
        RECENT.with(|all| _ = all.entry(table.to_u32()).or_insert_with(position::announced));
    }
}

/// Whether a plan has this table only as the child of another, and so may prune it.
pub fn is_child(entry: &RangeTblEntry) -> bool {
    entry.relkind as u8 == pg_sys::RELKIND_RELATION
        && !compat::has_rights_check(entry)
        && !entry.inh
}

/// A generic plan locks the children that it then prunes. They need no claim, since PostgreSQL might
/// as well have made a custom plan.
pub fn note_pruned(child: Oid, mode: u32) {
    FOUND.with(|all| *all.entry(child).or_default() |= 1 << mode);
}

/// The planner has made `plan` from `source`. PostgreSQL may make a generic plan only to learn its cost,
/// and then makes a custom one at once.
pub fn after_planning(plan: &pg_sys::PlannedStmt, source: *const c_char, is_custom: bool) {
    let entries = tree::all::<RangeTblEntry>(plan.rtable).filter(|it| !is_custom && is_child(it));
    let children = entries.map(|it| (it.relid, it.rellockmode as u32)).collect();
    let (last_source, last_children) = GENERIC.with(|it| std::mem::replace(it, (source, children)));
    if is_custom && last_source == source {
        last_children.into_iter().for_each(|(child, mode)| note_pruned(child, mode));
    }
}

/// Adds the entries for relations in and below `node` to the list that `context` points to.
#[pg_guard]
unsafe extern "C-unwind" fn gather(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: the node is part of an analyzed query, and `entries_of` has made the context.
    unsafe {
        let Some(query) = Tree(node).get::<pg_sys::Query>() else {
            return pg_sys::expression_tree_walker(node, Some(gather), context);
        };
        let found = context.cast::<*mut List>();
        for entry in tree::each(query.rtable) {
            if entry.get::<RangeTblEntry>().is_some_and(|it| is_users(it.relid)) {
                *found = tree::append(*found, entry);
            }
        }
        let is_nested = query.hasSubLinks
            || !query.cteList.is_null()
            || tree::all::<RangeTblEntry>(query.rtable).any(|it| !it.subquery.is_null());
        is_nested && pg_sys::query_tree_walker(node.cast(), Some(gather), context, 0)
    }
}

/// The entries for the users' relations that a client's query names, at any depth.
///
/// # Safety
/// `query` has been analyzed, and perhaps rewritten.
pub unsafe fn entries_of(query: *mut pg_sys::Query) -> *mut List {
    let mut found: *mut List = null();
    if is_watched() {
        let context = (&raw mut found).cast();
        // SAFETY: as the caller promises. See `backend::walk` for the boundary.
        unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| gather(query.cast(), context)) };
    }
    found
}

/// # Safety
/// `query` has just been analyzed.
pub unsafe fn after_analysis(query: *mut pg_sys::Query) {
    // SAFETY: as the caller promises.
    note(tree::all::<RangeTblEntry>(unsafe { entries_of(query) }).map(|it| it.relid));
}

/// Lists in a plan those of its query's `entries` that the planner has dropped, as for an unused `WITH`.
/// They are locked whenever it is run, and so count as used.
pub fn complete(plan: &mut pg_sys::PlannedStmt, entries: *mut List) {
    for named in tree::all::<RangeTblEntry>(entries) {
        if !tree::all::<RangeTblEntry>(plan.rtable).any(|it| it.relid == named.relid) {
            let entry = tree::make::<RangeTblEntry>(|it| {
                (it.rtekind, it.relid) = (pg_sys::RTEKind::RTE_RELATION, named.relid);
                (it.relkind, it.rellockmode) = (named.relkind, named.rellockmode);
                (it.eref, it.inh) = (named.eref, true);
            });
            plan.rtable = tree::append(plan.rtable, entry);
        }
    }
}

/// The relations that have been locked in a new mode since the last call.
fn newly_locked() -> Vec<Oid> {
    let locked = compat::weakly_locked().into_iter();
    FOUND.with(|all| {
        let is_new = |&(relation, modes): &(Oid, u8)| {
            let found = all.entry(relation).or_default();
            modes & !std::mem::replace(found, *found | modes) != 0
        };
        locked.filter(is_new).map(|it| it.0).collect()
    })
}

/// A utility statement begins. If it is the transaction's first, as `BEGIN` is, no lock is older.
pub fn before_utility() {
    // SAFETY: it only reads the transaction's state. One that has failed has had its end.
    if LOOKED_AT.get().is_none() && unsafe { pg_sys::IsTransactionState() } {
        LOOKED_AT.set(Some(position::announced()));
    }
}

/// A statement begins whose locks [`note_locked`] will date from its end. Older ones must not pass for its own.
pub fn before_locking() {
    if is_watched() && !transaction::is_in_ddl() && LOOKED_IN.get().is_some() {
        for (table, since) in look(std::iter::empty()) {
            RECENT.with(|all| _ = all.entry(table).or_insert(since));
        }
    }
}

/// Notes what a statement has just locked, though no analyzed query names it.
pub fn note_locked() {
    note(newly_locked());
}

/// The tables whose locks nothing has told of, and since when. Those that are about to be `used` are left out.
fn look(used: impl Iterator<Item = Oid>) -> impl Iterator<Item = (u32, Position)> {
    let now = position::announced();
    let since = LOOKED_AT.with(|it| it.replace(now)).unwrap_or(now);
    let mut tables = newly_locked();
    tables.retain(|&it| LockKeys::of(it).is_some());
    let used: FxHashSet<Oid> = used.take_while(|_| !tables.is_empty()).collect();
    // A backend locks a partition's parents only when it first needs its bounds.
    let is_for_bounds = |table: Oid| {
        Class::of(table).is_some_and(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE))
            && table_locks::mode_of_use(table) == Some(pg_sys::AccessShareLock)
            && (snapshot::has_used(table)
                || catalog::family(table)
                    .iter()
                    .any(|it| used.contains(it) || snapshot::has_used(*it)))
    };
    tables.retain(|&it| !used.contains(&it) && !is_for_bounds(it));
    tables.into_iter().map(move |it| (it.to_u32(), since))
}

/// Takes the recent tables but for those that are `used`, with what their rules and policies have led to.
fn take_recent(is_used: impl Fn(Oid) -> bool) -> BTreeMap<u32, Position> {
    let take = || {
        let mut recent = RECENT.with(std::mem::take);
        recent.retain(|&it, _| !is_used(it.into()));
        recent
    };
    let mut recent = take();
    let mut classes = recent.keys().filter_map(|&it| Class::of(it.into()));
    if classes.any(|it| it.0.relhasrules || it.0.relrowsecurity)
        && let Some(&since) = recent.values().min()
    {
        note_locked();
        take().into_keys().for_each(|it| _ = recent.entry(it).or_insert(since));
    }
    recent
}

/// A statement is about to use the rows of these relations.
pub fn before_use<I: Iterator<Item = Oid>>(relations: impl Fn() -> I) {
    // What the planner calls runs before the statement has waited for its tables.
    if statement::is_planning() || !relations().any(is_users) {
        return;
    }
    let is_used = |table| relations().any(|it| it == table);
    let mut recent = take_recent(is_used);
    // SAFETY: it only reads a global.
    let message = Some(unsafe { pg_sys::GetCurrentStatementStartTimestamp() });
    // The locks of a schema change are noted at its end, when it has waited for them.
    if is_watched() && !transaction::is_in_ddl() && LOOKED_IN.get() != message {
        LOOKED_IN.set(message);
        look(relations()).for_each(|(table, since)| _ = recent.entry(table).or_insert(since));
    }
    for (table, since) in recent {
        table_locks::note_first_use(table.into());
        RELIED_ON.with(|all| _ = all.entry(table).or_insert(since));
    }
}

/// The transaction is about to be handed off. One that has used no rows goes by its footprint alone.
pub fn claim() {
    let now = position::announced();
    let mut recent = take_recent(snapshot::has_used);
    look(std::iter::empty()).for_each(|(table, since)| _ = recent.entry(table).or_insert(since));
    let relied_on = RELIED_ON.with(std::mem::take);
    recent.extend(&relied_on);
    recent.retain(|&it, _| !snapshot::has_used(it.into()) && !table_locks::has_created(it.into()));
    if recent.is_empty() || !snapshot::used().into_iter().any(is_users) {
        return;
    }
    let strongly_locked = table_locks::tables();
    // These dates are guesses, from before the locks. They count only if a rival could have passed those.
    let have_stood = recent.values().copied().min().is_some_and(super::have_stood_since);
    for (number, since) in recent {
        let (table, since) = (Oid::from(number), if have_stood { now } else { since });
        if !strongly_locked.contains(&table)
            && let Some(mode) = table_locks::mode_of_use(table)
            && let Some(keys) = LockKeys::of(table)
        {
            let claim = Claim::shared(keys.shared_by(mode));
            transaction::claim_from(since, claim, &keys.name);
            let sees_all = have_stood && crate::pg::isolation::is_read_committed();
            if relied_on.contains_key(&number) && !sees_all {
                table_locks::claim_weak(table, mode, claim, &keys.name);
            }
        }
    }
}
