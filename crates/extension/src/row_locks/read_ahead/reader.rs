//! Stands between a node that locks or writes rows and its child, and keeps a queue of the child's next rows.

use std::collections::VecDeque;

use indexmap::IndexSet;
use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock};
use pgrx::pg_sys::{self, ErrorData, PlanState, TupleTableSlot};
use rustc_hash::FxBuildHasher;

use super::plan::Demand;
use super::search::{self, Search};
use super::targets::{Consumer, Targets, Wanted};
use crate::locks::{held, spare};
use crate::pg::rethrow;

/// The queue is full at so many rows, or bytes of them. It is longer than a request, so that a statement that
/// loses can name its rows for the next try.
const QUEUE_ROWS_MAX: usize = 8 << 10;
const QUEUE_BYTES_MAX: usize = 4 << 20;

/// After a request that served one row at most, so many go one by one. That doubles with each such request in a row.
const PAUSE_ROWS_MIN: usize = 1;

struct Row {
    slot: *mut TupleTableSlot,
    /// Only the last of a queue may lack it.
    wanted: Option<Wanted>,
}

enum Input {
    Open,
    /// This is raised when the queue is empty, where it would have been without one.
    Failed(*mut ErrorData),
    Ended,
}

/// Keeps requests in proportion to what the last one has served, for rows that are contended or foreseen wrongly.
#[derive(Default)]
struct Pace {
    /// The rows that the last request has served, if there was one.
    served: Option<usize>,
    futile_requests: u32,
    pause_rows: usize,
}

impl Pace {
    /// For how many rows to ask, now that the next one lacks its locks.
    fn next_request(&mut self) -> usize {
        if let Some(served) = self.served {
            self.futile_requests = if served > 1 { 0 } else { self.futile_requests + 1 };
            if served > 1 {
                self.served = Some(0);
                return 8 * served;
            }
            (self.served, self.pause_rows) = (None, PAUSE_ROWS_MIN << self.futile_requests.min(10));
        }
        if self.pause_rows > 0 {
            self.pause_rows -= 1;
            return 0;
        }
        self.served = Some(0);
        LOCKS_PER_REQUEST_MAX >> self.futile_requests.min(6)
    }
}

pub struct Reader {
    pub child: *mut PlanState,
    /// The child's own function.
    fetch: pg_sys::ExecProcNodeMtd,
    targets: Targets,
    demand: Demand,
    /// Set for `SKIP LOCKED`.
    search: Option<Search>,
    input: Input,
    has_fetched: bool,
    queue: VecDeque<Row>,
    /// The row of the queue that the consumer is working on.
    current: Option<Row>,
    pace: Pace,
}

impl Reader {
    /// Has `replacement` called in place of the child, until [`Self::detach`].
    ///
    /// # Safety
    /// The consumer is part of a started plan.
    pub unsafe fn attach(
        consumer: Consumer,
        demand: Demand,
        replacement: pg_sys::ExecProcNodeMtd,
    ) -> Self {
        // SAFETY: both kinds of node have a child, and look its function up for each row.
        let (child, fetch) = unsafe {
            let child = match consumer {
                Consumer::Select(node) => (*node).ps.lefttree,
                Consumer::Write(node) => (*node).ps.lefttree,
            };
            let fetch = (*child).ExecProcNodeReal;
            pg_sys::ExecSetExecProcNode(child, replacement);
            (child, fetch)
        };
        Self {
            child,
            fetch,
            targets: Targets::new(consumer),
            demand,
            // SAFETY: as the caller promises.
            search: unsafe { Search::of(consumer, demand) },
            input: Input::Open,
            has_fetched: false,
            queue: VecDeque::new(),
            current: None,
            pace: Pace::default(),
        }
    }

    /// # Safety
    /// Its plan has run.
    pub unsafe fn detach(self) {
        // SAFETY: the slots are its own, and the executor may be kept for another run.
        unsafe {
            let rows = self.queue.iter().chain(&self.current);
            rows.for_each(|it| pg_sys::ExecDropSingleTupleTableSlot(it.slot));
            pg_sys::ExecSetExecProcNode(self.child, self.fetch);
        }
    }

    /// Whether its consumer will lock no further row.
    ///
    /// # Safety
    /// Its plan is running.
    pub unsafe fn is_over(&self) -> bool {
        matches!(self.input, Input::Ended) && self.queue.is_empty()
            // SAFETY: it has been asked for a row.
            || self.has_fetched && unsafe { self.demand.rows() == 0 }
    }

    /// The locks of the current row, and those that are sure to be asked for next unless the statement fails.
    pub fn next_locks(&self) -> impl Iterator<Item = Lock> {
        let rows = self.current.iter().chain(&self.queue);
        rows.flat_map(|it| &it.wanted).flat_map(|it| &it.locks).copied()
    }

    /// The consumer's next row, or null.
    ///
    /// # Safety
    /// The consumer is asking for it.
    pub unsafe fn next(&mut self, may_read_ahead: bool) -> *mut TupleTableSlot {
        self.has_fetched = true;
        // SAFETY: as the caller promises, so it has done with the last.
        unsafe {
            self.current.take().inspect(|it| pg_sys::ExecDropSingleTupleTableSlot(it.slot));
            if self.queue.is_empty() {
                match self.input {
                    Input::Open if may_read_ahead => spare::give_back(),
                    Input::Open => return self.fetch_now(),
                    Input::Failed(error) => rethrow::throw(error),
                    Input::Ended => {
                        spare::give_back();
                        return std::ptr::null_mut();
                    }
                }
                let first = self.fetch_now();
                let is_worth_it = !first.is_null() && self.rows_to_fetch() > 1;
                match is_worth_it.then(|| self.targets.wanted(first)).flatten() {
                    Some(wanted) => self.fill(first, wanted),
                    None => return first,
                }
            }
            match self.search {
                Some(_) => self.search_from_first(),
                None => self.provide_for_first(),
            }
            self.current.insert(self.queue.pop_front().expect("it is not empty")).slot
        }
    }

    /// # Safety
    /// As for [`Self::next`].
    unsafe fn rows_to_fetch(&self) -> usize {
        // SAFETY: as the caller promises.
        let sure = unsafe { self.demand.rows() };
        self.search.map_or(sure, |it| it.rows_to_fetch(sure))
    }

    /// The child's next row, in the child's slot, or null.
    ///
    /// # Safety
    /// As for [`Self::next`].
    unsafe fn fetch_now(&mut self) -> *mut TupleTableSlot {
        let (child, fetch) = (self.child, self.fetch.expect("every node has a function"));
        // SAFETY: as the caller promises.
        unsafe { self.note_end(rethrow::call(|| fetch(child))) }
    }

    /// Like [`Self::fetch_now`], for a row that is not due yet. Neither is its error.
    ///
    /// # Safety
    /// As for [`Self::next`], and the child only scans, and computes with built-in functions.
    unsafe fn fetch_ahead(&mut self) -> *mut TupleTableSlot {
        let (child, fetch) = (self.child, self.fetch.expect("every node has a function"));
        // SAFETY: as the caller promises.
        unsafe {
            match rethrow::catch_data_error(|| fetch(child)) {
                Ok(slot) => self.note_end(slot),
                Err(error) => {
                    self.input = Input::Failed(error);
                    std::ptr::null_mut()
                }
            }
        }
    }

    /// # Safety
    /// The child has returned `slot`.
    unsafe fn note_end(&mut self, slot: *mut TupleTableSlot) -> *mut TupleTableSlot {
        // SAFETY: as the caller promises.
        let flags = unsafe { slot.as_ref() }.map(|it| u32::from(it.tts_flags));
        if flags.is_some_and(|it| it & pg_sys::TTS_FLAG_EMPTY == 0) {
            return slot;
        }
        self.input = Input::Ended;
        std::ptr::null_mut()
    }

    /// Queues the row that the child has just returned, and those that the consumer is sure to come to after it.
    /// The queue ends early with a row whose locks are not known.
    ///
    /// # Safety
    /// As for [`Self::fetch_ahead`].
    unsafe fn fill(&mut self, first: *mut TupleTableSlot, wanted: Wanted) {
        let (mut fetched, mut wanted, mut bytes) = (first, Some(wanted), 0);
        // SAFETY: as the caller promises. The copy is in a slot of the same kind, for which the consumer's
        // expressions were compiled.
        unsafe {
            let most = self.rows_to_fetch().min(QUEUE_ROWS_MAX);
            loop {
                let layout = (*fetched).tts_tupleDescriptor;
                pg_sys::slot_getallattrs(fetched);
                bytes += size_of::<TupleTableSlot>()
                    + (size_of::<pg_sys::Datum>() + 1) * (*layout).natts as usize
                    + pg_sys::heap_compute_data_size(
                        layout,
                        (*fetched).tts_values,
                        (*fetched).tts_isnull,
                    );
                let slot = pg_sys::MakeSingleTupleTableSlot(layout, (*fetched).tts_ops);
                pg_sys::ExecMaterializeSlot(pg_sys::ExecCopySlot(slot, fetched));
                let room = wanted.as_ref().map_or(0, |it| it.room.min(most));
                self.queue.push_back(Row { slot, wanted });
                if self.queue.len() >= room || bytes >= QUEUE_BYTES_MAX {
                    return;
                }
                fetched = self.fetch_ahead();
                if fetched.is_null() {
                    return;
                }
                wanted = self.targets.wanted(fetched);
            }
        }
    }

    /// Leaves the transaction with spare locks for the first row of the queue and its successors, or with none.
    ///
    /// # Safety
    /// As for [`Self::next`].
    unsafe fn provide_for_first(&mut self) {
        // SAFETY: the query's snapshot sees the rows of the queue.
        let is_free = |wanted: &&Wanted| unsafe { wanted.is_free_here() };
        let Some(first) = self.queue[0].wanted.as_ref().filter(is_free) else {
            return spare::give_back();
        };
        let is_served = || first.locks.iter().all(|&it| spare::has(it) || held::covers(it));
        if !is_served() {
            spare::give_back();
            let rows = self.queue.iter().take(self.pace.next_request());
            let rows = rows.map_while(|it| it.wanted.as_ref().filter(is_free));
            let (locks, count) = request_for(rows.take_while(|it| it.table == first.table));
            if count > 1 && !locks.is_empty() {
                spare::acquire(first.table, &locks);
            }
            if !is_served() {
                return spare::give_back();
            }
        }
        self.pace.served.iter_mut().for_each(|it| *it += 1);
    }

    /// Likewise for `SKIP LOCKED`, which also finds out what it may skip.
    ///
    /// # Safety
    /// As for [`Self::next`].
    unsafe fn search_from_first(&mut self) {
        let is_settled = || self.queue[0].wanted.as_ref().is_some_and(search::is_settled);
        if !is_settled() {
            spare::give_back();
            let rows = self.queue.iter().take(self.pace.next_request());
            // SAFETY: as the caller promises.
            unsafe { search::ask(rows.map_while(|it| it.wanted.as_ref()), self.demand.rows()) };
            if !is_settled() {
                return spare::give_back();
            }
        }
        self.pace.served.iter_mut().for_each(|it| *it += 1);
    }
}

/// The locks that the first of these rows lack, as far as one request holds them, and how many rows those are.
fn request_for<'a>(rows: impl Iterator<Item = &'a Wanted>) -> (Vec<Lock>, usize) {
    let (mut locks, mut count) = (IndexSet::<Lock, FxBuildHasher>::default(), 0);
    for row in rows {
        if locks.len() + row.locks.len() > LOCKS_PER_REQUEST_MAX {
            break;
        }
        if !row.is_passed_over(|lock| locks.contains(&lock) || held::covers(lock)) {
            locks.extend(row.locks.iter().filter(|&&it| !held::covers(it)));
        }
        count += 1;
    }
    (locks.into_iter().collect(), count)
}
