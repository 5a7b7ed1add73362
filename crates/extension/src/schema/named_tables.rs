//! Claims the tables that a transaction has locked only to parse or to plan.
//!
//! PostgreSQL keeps those locks like any other, so a migration waits for them. An insert that a rule
//! `DO INSTEAD NOTHING` has discarded may be what tells the migration that its transaction is still open.

use std::collections::BTreeMap;
use std::ffi::c_void;

use interlock_writeset::{Claim, Position};
use pgrx::pg_guard;
use pgrx::pg_sys::{self, List, Node, NodeTag, Oid, RangeTblEntry};

use super::catalog::{self, Class, null};
use super::table_locks;
use super::tree::{self, Tree};
use crate::backend::Local;
use crate::table::LockKeys;
use crate::transaction::{self, snapshot};
use crate::{position, session};

/// The tables that were named after the last statement that used rows, by OID, and since when.
static RECENT: Local<BTreeMap<u32, Position>> = Local::new(BTreeMap::new());

/// Those that were named before such a statement, but not by it. What it read may depend on their locks.
static RELIED_ON: Local<BTreeMap<u32, Position>> = Local::new(BTreeMap::new());

/// It has called a function that prints a stored query, and keeps the locks on that query's tables.
static HAS_PRINTED: Local<bool> = Local::new(false);

const PRINTERS: [u32; 9] = [
    pg_sys::F_PG_GET_FUNCTIONDEF,
    pg_sys::F_PG_GET_FUNCTION_SQLBODY,
    pg_sys::F_PG_GET_RULEDEF_OID.to_u32(),
    pg_sys::F_PG_GET_RULEDEF_OID_BOOL,
    pg_sys::F_PG_GET_VIEWDEF_OID.to_u32(),
    pg_sys::F_PG_GET_VIEWDEF_OID_BOOL,
    pg_sys::F_PG_GET_VIEWDEF_OID_INT4,
    pg_sys::F_PG_GET_VIEWDEF_TEXT,
    pg_sys::F_PG_GET_VIEWDEF_TEXT_BOOL,
];

pub fn before_function(function: Oid) {
    if PRINTERS.contains(&function.to_u32()) && is_watched() {
        HAS_PRINTED.set(true);
    }
}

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

/// Whether a utility statement may lock tables that no analyzed query names.
pub fn locks_unseen(statement: Tree) -> bool {
    use NodeTag::{T_CreateFunctionStmt, T_CreatePolicyStmt, T_ExplainStmt, T_RuleStmt};
    let is_like = |it: &pg_sys::CreateStmt| {
        tree::all::<pg_sys::TableLikeClause>(it.tableElts).next().is_some()
    };
    let tags = [T_CreateFunctionStmt, T_CreatePolicyStmt, T_ExplainStmt, T_RuleStmt];
    // SAFETY: such a statement always has a target.
    let has_no_data = |it: &pg_sys::CreateTableAsStmt| unsafe { (*it.into).skipData };
    tags.contains(&statement.tag())
        || statement.get().is_some_and(is_like)
        || statement.get().is_some_and(has_no_data)
}

/// Notes all that is locked now. That asks the lock manager, which is too slow for every statement.
pub fn note_locked() {
    note(catalog::locked_at_least(pg_sys::AccessShareLock));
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
    if RECENT.with(|all| all.is_empty()) || session::IS_PLANNING.get() || !relations().any(is_users)
    {
        return;
    }
    for (table, since) in take_recent(|table| relations().any(|it| it == table)) {
        if crate::isolation::is_read_committed() {
            table_locks::note_first_use(table.into());
        }
        RELIED_ON.with(|all| _ = all.entry(table).or_insert(since));
    }
}

/// The transaction is about to be handed off. One that has used no rows goes by its footprint alone.
pub fn claim() {
    if HAS_PRINTED.get() {
        note_locked();
        RELIED_ON.with(|all| all.extend(RECENT.with(std::mem::take)));
    }
    let mut recent = take_recent(snapshot::has_used);
    let relied_on = RELIED_ON.with(std::mem::take);
    recent.extend(&relied_on);
    recent.retain(|&it, _| !snapshot::has_used(it.into()) && !table_locks::has_created(it.into()));
    if recent.is_empty() || !snapshot::used().into_iter().any(is_users) {
        return;
    }
    let strongly_locked = table_locks::tables();
    for (number, since) in recent {
        let table = Oid::from(number);
        if !strongly_locked.contains(&table)
            && let Some(mode) = table_locks::mode_of_use(table)
            && let Some(keys) = LockKeys::of(table)
        {
            let claim = Claim::shared(keys.shared_by(mode));
            match relied_on.contains_key(&number) {
                true => table_locks::claim_weak(table, mode, claim, &keys.name),
                false => transaction::claim_from(since, claim, &keys.name),
            }
        }
    }
}

pub fn on_transaction_end() {
    HAS_PRINTED.set(false);
    RECENT.with(BTreeMap::clear);
    RELIED_ON.with(BTreeMap::clear);
}
