//! Asks in one request for the rows that a query is sure to lock or write next. `locks/README.md` says why
//! no query can tell.

mod plan;
mod reader;
mod search;
mod targets;

use interlock_link::Lock;
use pgrx::pg_sys::{self, PlanState, QueryDesc, SubTransactionId, TupleTableSlot};

use self::plan::{Demand, Lockers};
use self::reader::Reader;
use self::targets::Consumer;
use crate::capture::convoy;
use crate::capture::transaction::statement;
use crate::locks::held::Outcome;
use crate::locks::spare;
use crate::pg::backend::Local;
use crate::pg::{isolation, rethrow, running};

/// A query asks so many times by itself, so a sale's plan is not even looked at.
const SINGLE_REQUESTS: usize = 3;

/// The readers of a query. One is taken out while it fetches.
struct Readers {
    query: *mut QueryDesc,
    subtransaction: SubTransactionId,
    select: Option<Reader>,
    write: Option<Reader>,
}

/// One query at a time has any.
static READERS: Local<Option<Readers>> = Local::new(None);

/// Operations that have asked for locks since a query last began to run.
static ANSWERS: Local<usize> = Local::new(0);

/// Those of them that were refused.
static REFUSALS: Local<usize> = Local::new(0);

/// Runs `query` by calling `execute`.
///
/// # Safety
/// `query` is the running one, and the caller owns nothing.
pub unsafe fn around(query: *mut QueryDesc, execute: impl FnOnce()) {
    ANSWERS.set(0);
    REFUSALS.set(0);
    execute();
    if READERS.with(|it| it.as_ref().is_some_and(|it| it.query == query)) {
        // SAFETY: as the caller promises. An error may jump over this frame, which owns nothing either.
        unsafe {
            rethrow::hook(|| {
                spare::give_back();
                let readers = READERS.with(Option::take).into_iter();
                readers.flat_map(|it| [it.select, it.write]).flatten().for_each(|it| it.detach());
            });
        }
    }
}

/// An operation has asked for its locks. After a few of those, the running query reads ahead if it can.
pub(super) fn note_answer(outcome: Outcome) {
    ANSWERS.set(ANSWERS.get() + 1);
    REFUSALS.set(REFUSALS.get() + usize::from(outcome == Outcome::Refused));
    if ANSWERS.get() == SINGLE_REQUESTS && READERS.with(|it| it.is_none()) {
        // SAFETY: that query is running.
        READERS.set(running::exhaustive_query().and_then(|query| unsafe { attach(query) }));
    }
}

/// # Safety
/// `query` is running, and all its rows are wanted.
unsafe fn attach(query: *mut QueryDesc) -> Option<Readers> {
    // SAFETY: as the caller promises. The global is set for the queries behind a foreign key.
    unsafe {
        let plan = &*(*query).plannedstmt;
        // A commit may have to take its locks anew, under other numbers.
        if plan.hasModifyingCTE
            || convoy::is_running()
            || pg_sys::InNoForceRLSOperation()
            || statement::is_at_commit()
        {
            return None;
        }
        let Lockers { select, write, .. } = Lockers::of((*query).planstate)?;
        let write = write.filter(|_| isolation::is_locking());
        let attach = |consumer, demand| Reader::attach(consumer, demand, Some(next));
        Some(Readers {
            query,
            subtransaction: pg_sys::GetCurrentSubTransactionId(),
            select: select.map(|(node, demand)| attach(Consumer::Select(node), demand)),
            write: write.map(|node| attach(Consumer::Write(node), Demand::All)),
        })
    }
}

fn with_readers<R>(use_them: impl FnOnce(&mut Readers) -> R) -> R {
    READERS.with(|it| use_them(it.as_mut().expect("a child has been replaced")))
}

/// Is called in place of a reader's child.
unsafe extern "C-unwind" fn next(child: *mut PlanState) -> *mut TupleTableSlot {
    // SAFETY: only the running query's consumer calls its child, and owns nothing.
    unsafe {
        rethrow::hook(|| {
            let (reader, is_select, may_read_ahead) =
                with_readers(|it| match it.select.take_if(|it| it.child == child) {
                    Some(reader) => (Some(reader), true, true),
                    // A write's input may lock rows, which must not get ahead of the writes before them.
                    None => {
                        (it.write.take(), false, it.select.as_ref().is_none_or(|it| it.is_over()))
                    }
                });
            let mut reader = reader.expect("the child has a reader");
            let row = reader.next(may_read_ahead);
            with_readers(|it| {
                if is_select { &mut it.select } else { &mut it.write }.replace(reader)
            });
            row
        })
    }
}

/// The locks that the running write was sure to ask for next.
pub(super) fn foreseen() -> Vec<Lock> {
    READERS.with(|it| it.iter().flat_map(|it| &it.write).flat_map(Reader::next_locks).collect())
}

/// Forgets a query that has failed with this subtransaction, or with the transaction if it is 0.
pub(super) fn roll_back_to(subtransaction: SubTransactionId) {
    spare::give_back();
    READERS.with(|it| it.take_if(|it| it.subtransaction >= subtransaction));
}
