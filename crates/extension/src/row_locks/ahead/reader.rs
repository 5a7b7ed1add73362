//! Stands between a node that locks or writes rows and its child, and keeps a queue of the child's next rows.

use std::collections::VecDeque;

use interlock_link::{LOCKS_PER_REQUEST_MAX, Lock, LockMode, WaitPolicy};
use interlock_writeset::Key;
use pgrx::pg_sys::{self, ErrorData, PlanState, TupleTableSlot};

use super::plan::Demand;
use super::targets::{Consumer, Wanted};
use crate::data::position;
use crate::locks::{held, spare, undecided};
use crate::pg::backend::Local;
use crate::pg::{isolation, rethrow};

/// The queue is full at so many rows or locks, which leaves room in a request for the table's, or at so many bytes.
const QUEUE_MAX: usize = LOCKS_PER_REQUEST_MAX - 1;
const QUEUE_BYTES_MAX: usize = 1 << 20;

/// For some tables, by their keys, how many rows this backend's recent searches have skipped.
static SKIPPED: Local<[usize; 64]> = Local::new([0; 64]);

struct Row {
    slot: *mut TupleTableSlot,
    wanted: Option<Wanted>,
}

enum Input {
    Open,
    /// This is raised when the queue is empty, where it would have been without one.
    Failed(*mut ErrorData),
    Ended,
}

pub struct Reader {
    pub child: *mut PlanState,
    /// The child's own function.
    fetch: pg_sys::ExecProcNodeMtd,
    consumer: Consumer,
    demand: Demand,
    /// All that was acknowledged before the client sent its message is visible.
    is_synchronized: bool,
    input: Input,
    queue: VecDeque<Row>,
    /// The row that the consumer is working on.
    current: Option<Row>,
    /// The table in which it has searched for free rows, and how many it has skipped.
    search: Option<(Key, usize)>,
}

impl Reader {
    /// Has `replacement` called in place of the child, until [`Self::detach`].
    ///
    /// # Safety
    /// The consumer is part of a started plan.
    pub unsafe fn attach(
        consumer: Consumer,
        demand: Demand,
        is_synchronized: bool,
        replacement: pg_sys::ExecProcNodeMtd,
    ) -> Self {
        // SAFETY: both kinds of node have a child.
        let (child, fetch) = unsafe {
            let child = match consumer {
                Consumer::Select(node) => (*node).ps.lefttree,
                Consumer::Write(node) => (*node).ps.lefttree,
            };
            let fetch = (*child).ExecProcNodeReal;
            pg_sys::ExecSetExecProcNode(child, replacement);
            (child, fetch)
        };
        let (input, queue) = (Input::Open, VecDeque::new());
        Self {
            child,
            fetch,
            consumer,
            demand,
            is_synchronized,
            input,
            queue,
            current: None,
            search: None,
        }
    }

    /// # Safety
    /// Its plan has run.
    pub unsafe fn detach(self) {
        if let Some((table, count)) = self.search {
            with_skipped(table, |recent| *recent = count.max(*recent * 7 / 8));
        }
        // SAFETY: the slots are its own, and the executor may be kept for another run.
        unsafe {
            self.queue
                .iter()
                .chain(&self.current)
                .for_each(|it| pg_sys::ExecDropSingleTupleTableSlot(it.slot));
            pg_sys::ExecSetExecProcNode(self.child, self.fetch);
        }
    }

    /// Whether its consumer will lock no further row.
    ///
    /// # Safety
    /// Its plan is running.
    pub unsafe fn is_finished(&self) -> bool {
        match self.current {
            // SAFETY: it has been asked for a row.
            Some(_) => unsafe { self.demand.rows() == 0 },
            None => matches!(self.input, Input::Ended),
        }
    }

    /// The locks that are sure to be asked for after those of the current row, unless the statement fails.
    pub fn next_locks(&self) -> impl Iterator<Item = (Key, Lock)> {
        let sure = self.queue.iter().filter(|_| self.search.is_none());
        sure.map_while(|it| it.wanted.as_ref()).flatten().copied()
    }

    /// The consumer's next row, or null.
    ///
    /// # Safety
    /// The consumer is asking for it.
    pub unsafe fn next(&mut self, may_read_ahead: bool) -> *mut TupleTableSlot {
        // SAFETY: as the caller promises, so it has done with the last.
        unsafe {
            self.current.take().inspect(|it| pg_sys::ExecDropSingleTupleTableSlot(it.slot));
            let sure = if may_read_ahead { self.demand.rows().max(1) } else { 1 };
            if self.consumer.skips() {
                while self.drop_locked_rows(sure) {}
            } else if self.queue.is_empty() {
                if may_read_ahead {
                    spare::give_back();
                }
                self.fill(sure);
            }
            self.current = self.queue.pop_front();
            match (&self.current, &self.input) {
                (Some(row), _) => row.slot,
                (None, &Input::Failed(error)) => rethrow::throw(error),
                (None, _) => std::ptr::null_mut(),
            }
        }
    }

    /// Fetches rows until the queue has so many, is full, or ends with one whose locks are not known.
    ///
    /// # Safety
    /// As for [`Self::next`].
    unsafe fn fill(&mut self, rows: usize) {
        let (child, fetch) = (self.child, self.fetch.expect("every node has a function"));
        let (mut locks, mut bytes) = (0, 0);
        while matches!(self.input, Input::Open)
            && self.queue.len() < rows.min(QUEUE_MAX)
            && self.queue.back().is_none_or(|it| it.wanted.is_some())
            && locks < QUEUE_MAX
            && bytes < QUEUE_BYTES_MAX
        {
            // SAFETY: ahead of its consumer the child only scans, and computes with built-in functions.
            // The copy is in a slot of the same kind, for which the consumer's expressions were compiled.
            unsafe {
                let fetched = match self.queue.is_empty() {
                    true => Ok(rethrow::call(|| fetch(child))),
                    false => rethrow::catch_data_error(|| fetch(child)),
                };
                let has_row = |it: &&mut TupleTableSlot| {
                    u32::from(it.tts_flags) & pg_sys::TTS_FLAG_EMPTY == 0
                };
                match fetched.map(|it| it.as_mut().filter(has_row)) {
                    Err(error) => self.input = Input::Failed(error),
                    Ok(None) => self.input = Input::Ended,
                    Ok(Some(own)) => {
                        let slot =
                            pg_sys::MakeSingleTupleTableSlot(own.tts_tupleDescriptor, own.tts_ops);
                        pg_sys::ExecMaterializeSlot(pg_sys::ExecCopySlot(slot, own));
                        let wanted = self.consumer.wanted(slot);
                        locks += wanted.as_ref().map_or(0, Vec::len);
                        bytes += pg_sys::heap_compute_data_size(
                            own.tts_tupleDescriptor,
                            (*slot).tts_values,
                            (*slot).tts_isnull,
                        );
                        self.queue.push_back(Row { slot, wanted });
                    }
                }
            }
        }
    }

    /// The first rows of the queue that are to be asked for, each by its place. Those are left out whose
    /// writers have been handed off on this member, since a grant would wait for their commits.
    ///
    /// # Safety
    /// The locks of so many rows have been foreseen.
    unsafe fn candidates(&self, rows: usize) -> Vec<usize> {
        let mut last = None;
        let mut is_taken = |row: &Row| {
            // SAFETY: as the caller promises.
            let writer = unsafe { self.consumer.ended_writer(row.slot) };
            last = writer.filter(|&it| last == writer || undecided::is_undecided(it));
            last.is_some()
        };
        (0..rows).filter(|&at| !is_taken(&self.queue[at])).collect()
    }

    /// Asks for the first `sure` rows that are free, and drops the locked ones before the last of those.
    /// Returns false if the next row, if any, is to be left to the consumer.
    ///
    /// # Safety
    /// As for [`Self::next`].
    unsafe fn drop_locked_rows(&mut self, sure: usize) -> bool {
        let only_lock = |row: &Row| row.wanted.as_ref()?.first().copied();
        // SAFETY: as the caller promises.
        unsafe { self.fill(1) };
        let Some((table, first)) = self.queue.front().and_then(only_lock) else { return false };
        if spare::has(first) {
            return false;
        }
        spare::give_back();
        let skipped = self.search.get_or_insert((table, 0)).1;
        let expected = skipped.max(with_skipped(table, |recent| *recent));
        // SAFETY: as the caller promises.
        unsafe { self.fill(sure.saturating_add(expected + expected.div_ceil(2) + 4 * skipped)) };

        let shared = Lock { key: table, mode: LockMode::TableShared };
        let needs_table =
            isolation::is_locking() && first.mode != LockMode::KeyShare && !held::covers(shared);
        let rows = self.queue.iter().map_while(only_lock).take_while(|it| it.0 == table).count();
        // SAFETY: each of those has a lock.
        let candidates = unsafe { self.candidates(rows) };
        let of_rows = candidates.iter().filter_map(|&at| only_lock(&self.queue[at])).map(|it| it.1);
        let locks: Vec<_> = needs_table.then_some(shared).into_iter().chain(of_rows).collect();
        let before_rows = u32::from(needs_table);
        let granted_max = sure.min(QUEUE_MAX) as u32 + before_rows;
        let policy = match self.is_synchronized {
            true => WaitPolicy::SkipUnseen { granted_max, seen: position::newest() },
            false => WaitPolicy::Skip { granted_max },
        };
        let Some(granted) = held::acquire_spares(&[table], &locks, policy) else { return false };
        if needs_table && granted.first() != Some(&0) {
            spare::give_back();
            return false;
        }
        let is_satisfied = granted.len() == granted_max as usize;
        let free = granted[before_rows as usize..]
            .iter()
            .map(|&at| candidates[(at - before_rows) as usize]);
        let free: Vec<_> = free.collect();
        let tried = free.last().copied().filter(|_| is_satisfied).unwrap_or(rows);
        let (mut places, before) = (0..tried, self.queue.len());
        self.queue.retain(|row| {
            let is_locked = places.next().is_some_and(|at| free.binary_search(&at).is_err());
            if is_locked {
                // SAFETY: the slot is the queue's own.
                unsafe { pg_sys::ExecDropSingleTupleTableSlot(row.slot) };
            }
            !is_locked
        });
        self.search = Some((table, skipped + before - self.queue.len()));
        true
    }
}

fn with_skipped<R>(table: Key, use_it: impl FnOnce(&mut usize) -> R) -> R {
    SKIPPED.with(|all| use_it(&mut all[(table.bits() >> 1) as usize % all.len()]))
}
