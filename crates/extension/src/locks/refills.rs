//! Keeps a migration from overwriting another's commit with a stale copy of a table.
//!
//! A transaction that has used a table, which another has written since its [start], may empty it by
//! `TRUNCATE` or `DROP`, as on PostgreSQL. But **no row that it inserts afterwards may end up in that table.**
//!
//! Claims cannot decide this. They name a row by its table and key, and the transaction is free to change
//! both, before or after the insert. So this looks at no key, and knows a table by all that can lead to it.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Oid, SubTransactionId};
use rustc_hash::FxHashMap;

use super::first_writer;
use crate::capture::transaction::{snapshot, start};
use crate::data::last_change;
use crate::pg::backend::Local;
use crate::pg::catalog::Class;
use crate::pg::{compat, isolation};

/// A table and all its ancestors, with their names.
type Lineage = Vec<(Oid, Name)>;

#[derive(Default)]
struct State {
    /// Of each table that the transaction has used, from before its schema changes could move that.
    lineages: FxHashMap<Oid, Lineage>,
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

fn lineage_of(table: Oid) -> Lineage {
    let (mut lineage, mut unvisited) = (Lineage::new(), vec![table]);
    while let Some(next) = unvisited.pop() {
        if let Some(class) = Class::of(next).filter(|_| lineage.iter().all(|it| it.0 != next)) {
            lineage.push((next, class.name()));
            unvisited.extend(compat::parents_of(next));
        }
    }
    lineage
}

/// Runs a statement that may empty, rename or attach tables.
pub fn around_schema_change(run: impl FnOnce()) {
    if !isolation::first_writer_wins() {
        return run();
    }
    for table in snapshot::used() {
        if !with_state(|it| it.lineages.contains_key(&table)) {
            let lineage = lineage_of(table);
            with_state(|it| it.lineages.insert(table, lineage));
        }
    }
    run();
    with_state(|it| Vec::from_iter(it.filled.keys().copied())).into_iter().for_each(check);
}

/// The running statement has truncated or dropped this table.
pub fn note_emptied(table: Oid) {
    if !isolation::first_writer_wins() || with_state(|it| it.emptied.contains_key(&table)) {
        return;
    }
    let is_overtaken =
        snapshot::has_planned(table) && last_change::of_rows(table) > start::position();
    with_state(|it| {
        it.emptied.insert(table, subtransaction());
        it.overtaken.extend(is_overtaken.then_some(table));
        // A trigger of this very statement may have been the first to use it.
        it.lineages.entry(table).or_insert_with(|| lineage_of(table));
    });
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
    let lineage = lineage_of(filled);
    let is_shared =
        |(oid, name): &&(Oid, Name)| lineage.iter().any(|it| it.0 == *oid || it.1 == *name);
    let refilled = with_state(|it| {
        it.overtaken[..overtaken]
            .iter()
            .flat_map(|table| &it.lineages[table])
            .find(is_shared)
            .cloned()
    });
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
        Some(State { emptied, overtaken, filled, .. }) if subtransaction > 0 => {
            emptied.retain(|_, it| *it < subtransaction);
            overtaken.retain(|it| emptied.contains_key(it));
            filled.retain(|_, it| *it < subtransaction);
        }
        _ => *state = None,
    });
}
