//! Takes the locks of a bulk query in batches, behind its writes. `README.md` has the argument.
//!
//! A lock is owed only while nothing but that query and its foreign keys run, so nobody can act on the write
//! before it has its lock. A rival may commit in between. So once it has the locks, the query asks the member's
//! certifier about their claims, and fails where its `COMMIT` would have.

use std::rc::Rc;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, SubTransactionId};

use super::{Unused, first_writer, held};
use crate::capture::transaction;
use crate::data::position;
use crate::data::table::Table;
use crate::pg::backend::Local;
use crate::pg::{catalog, isolation};

/// What the operations of one subtransaction in one table have gone ahead without.
#[derive(Clone)]
struct Debt {
    table: Rc<Table>,
    subtransaction: SubTransactionId,
    locks: Vec<Lock>,
    /// Each with the position from which it will be certified.
    claims: Vec<(Position, Claim)>,
    /// The snapshot of another query, which was taken while these were owed.
    read_at: Option<Position>,
}

/// Those of the running subtransaction, and of the ones within it, come last.
static DEBTS: Local<Vec<Debt>> = Local::new(Vec::new());

/// How many locks they hold in all.
static COUNT: Local<usize> = Local::new(0);

/// Operations on rows since a query last began or ended, other than one behind a foreign key.
static STREAK: Local<usize> = Local::new(0);

pub fn note_operation() {
    STREAK.with(|streak| *streak += 1);
}

/// Whether the running query has done so many operations by itself, and calls nothing that can act outside,
/// or catch the error of a wait for its locks.
pub fn may_follow(operations: usize) -> bool {
    // SAFETY: a running query has its plan.
    let plan = || unsafe { super::running::query().as_ref().map(|it| &*it.plannedstmt) };
    STREAK.get() >= operations
        && !super::has_reached_out()
        && !plan().is_some_and(super::running::calls_users_function)
}

/// Notes the locks that an operation has gone ahead without, and takes them if that fills a batch.
pub fn add(table: &Rc<Table>, locks: &[Lock], claims: Vec<(Position, Claim)>) {
    if COUNT.get() + locks.len() > LOCKS_PER_REQUEST_MAX {
        settle();
    }
    COUNT.set(COUNT.get() + locks.len());
    let subtransaction = running_subtransaction();
    DEBTS.with(|debts| {
        let is_ours = |it: &Debt| (it.table.key, it.subtransaction) == (table.key, subtransaction);
        if let Some(debt) = debts.iter_mut().rfind(|it| is_ours(it)) {
            debt.locks.extend(locks);
            debt.claims.extend(claims);
        } else {
            debts.push(Debt {
                table: table.clone(),
                subtransaction,
                locks: locks.into(),
                claims,
                read_at: None,
            });
        }
    });
}

/// Waits for the locks that are owed, and raises `40001` if a rival has got in before them. Those of outer
/// subtransactions also stay owed, since a rollback of this one would release them.
pub fn settle() {
    for at in 0..DEBTS.with(|debts| debts.len()) {
        let Debt { table, mut locks, claims, read_at, .. } = DEBTS.with(|debts| debts[at].clone());
        held::acquire(table.key, &mut locks, true);
        held::keep_all();
        if read_at.is_some_and(|at| at < held::last_release()) {
            super::note_unheard(Unused::Last);
            transaction::raise_missed_holder();
        }
        first_writer::check_granted(&table, claims);
        first_writer::check();
    }
    roll_back_to(running_subtransaction());
}

/// A query is about to read, or has done so. If it is within another, that one must not owe any lock meanwhile.
///
/// # Safety
/// The executor has started `query`.
pub unsafe fn at_edge_of(query: &pg_sys::QueryDesc, has_run: bool) {
    // SAFETY: as the caller promises. PostgreSQL runs the queries behind a foreign key in this way, and no others.
    let is_for_foreign_key = unsafe {
        pg_sys::InNoForceRLSOperation()
            && (*query.estate).es_top_eflags & pg_sys::EXEC_FLAG_SKIP_TRIGGERS as i32 != 0
            && (*query.dest).mydest != pg_sys::CommandDest::DestSQLFunction
    };
    if !is_for_foreign_key && !catalog::is_querying() {
        // SAFETY: as the caller promises.
        end_streak(|| (!has_run).then(|| unsafe { position::of_snapshot(query.snapshot) }));
    }
}

/// Likewise before a utility statement.
pub fn before_utility() {
    end_streak(|| Some(position::of_statement()));
}

/// A snapshot that was taken before the locks may miss what their last holder did through another connection. At
/// REPEATABLE READ it would on PostgreSQL too.
fn end_streak(snapshot: impl FnOnce() -> Option<Position>) {
    STREAK.set(0);
    if COUNT.get() > 0 {
        let read_at = snapshot().filter(|_| isolation::is_read_committed());
        DEBTS.with(|debts| debts.iter_mut().for_each(|it| it.read_at = it.read_at.or(read_at)));
        settle();
    }
}

/// Forgets the debts that end with this subtransaction, or with the transaction if it is 0.
pub fn roll_back_to(subtransaction: SubTransactionId) {
    DEBTS.with(|debts| {
        debts.retain(|it| it.subtransaction < subtransaction);
        COUNT.set(debts.iter().map(|it| it.locks.len()).sum());
    });
}

fn running_subtransaction() -> SubTransactionId {
    // SAFETY: it only reads the state of the running transaction.
    unsafe { pg_sys::GetCurrentSubTransactionId() }
}
