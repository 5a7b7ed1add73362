//! Keeps a migration from overwriting another's commit with a stale copy of a table.
//!
//! A transaction that has used a table, which another has written since its start, may empty it by
//! `TRUNCATE` or `DROP`, as on PostgreSQL. But **no statement of it may then insert into that table,** not even no rows.
//!
//! Claims cannot decide this. They name a row by its table and key, and the transaction is free to change
//! both, before or after the insert. So this looks at no key, and knows a table by all that can lead to it.

use interlock_changes::schema::Name;
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, SubTransactionId};
use rustc_hash::FxHashMap;

use super::{first_writer, lineage};
use crate::pg::backend::Local;
use crate::pg::{compat, isolation, tree};

#[derive(Default)]
struct State {
    /// Only the first time counts. After that it can have seen only its own rows.
    emptied: FxHashMap<Oid, SubTransactionId>,
    /// Those of them that may have held rows which it has missed.
    overtaken: Vec<Oid>,
    /// The tables that it has inserted into since, each with how many were overtaken by then.
    filled: FxHashMap<(Oid, usize), SubTransactionId>,
}

static STATE: Local<Option<State>> = Local::new(None);

fn with_state<R>(use_it: impl FnOnce(&mut State) -> R) -> R {
    STATE.with(|state| use_it(state.get_or_insert_default()))
}

fn subtransaction() -> SubTransactionId {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::GetCurrentSubTransactionId() }
}

/// Runs a statement that may empty, rename or attach tables.
pub fn around_schema_change(run: impl FnOnce()) {
    lineage::used_families().into_iter().for_each(lineage::note);
    run();
    with_state(|it| Vec::from_iter(it.filled.keys().copied())).into_iter().for_each(check);
}

/// The running statement has truncated or dropped this table. If the transaction has used it, that was
/// as of `used_at`.
pub fn note_emptied(table: Oid, used_at: Option<Position>) {
    // One with one snapshot has already lost if it is overtaken.
    if !isolation::is_read_committed() || with_state(|it| it.emptied.contains_key(&table)) {
        return;
    }
    // A trigger of this very statement may have been the first to use it.
    lineage::note(table);
    let is_overtaken = used_at.is_some_and(|seen| lineage::last_change(table) > seen);
    with_state(|it| {
        it.emptied.insert(table, subtransaction());
        it.overtaken.extend(is_overtaken.then_some(table));
    });
}

/// Checks the tables that a query may insert into. If it finds no row to insert, its copy was empty.
pub fn check_plan(plan: &pg_sys::PlannedStmt) {
    if STATE.with(|state| state.as_ref().is_some_and(|it| !it.overtaken.is_empty())) {
        let inserts = |entry: &&pg_sys::RangeTblEntry| {
            compat::required_rights(plan, entry) & pg_sys::ACL_INSERT as pg_sys::AclMode != 0
        };
        tree::all(plan.rtable).filter(inserts).for_each(|entry| check_insert(entry.relid));
    }
}

/// Raises `40001` if a new row of this table would refill one that was overtaken.
pub fn check_insert(table: Oid) {
    let news = |state: &State| {
        let fill = (table, state.overtaken.len());
        (fill.1 > 0 && !state.filled.contains_key(&fill)).then_some(fill)
    };
    if let Some(fill) = STATE.with(|state| state.as_ref().and_then(news)) {
        check(fill);
        with_state(|it| it.filled.insert(fill, subtransaction()));
    }
}

fn check((filled, overtaken): (Oid, usize)) {
    let lineage = lineage::present(filled);
    let is_shared =
        |(oid, name): &(Oid, Name)| lineage.iter().any(|it| it.0 == *oid || it.1 == *name);
    let overtaken = with_state(|it| it.overtaken[..overtaken].to_vec());
    let refilled = overtaken.into_iter().flat_map(lineage::first).find(is_shared);
    if let Some((_, name)) = refilled {
        first_writer::lose_with_hint(
            format!(
                "This transaction has used, emptied and refilled table \"{}\", which another has \
                 written since it began.",
                name.relation
            ),
            "Retry the transaction. If the table is busy, lock it before reading it.",
        );
    }
}

/// Forgets what was done since this subtransaction began, or everything if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    STATE.with(|state| match state {
        Some(State { emptied, overtaken, filled }) if subtransaction > 0 => {
            emptied.retain(|_, it| *it < subtransaction);
            overtaken.retain(|it| emptied.contains_key(it));
            filled.retain(|_, it| *it < subtransaction);
        }
        _ => *state = None,
    });
}
