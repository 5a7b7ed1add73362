//! Holds back the result of a statement in a lane until it has its row locks, and decides what a rival
//! means for it. `../../lane/README.md` has the argument.

use std::time::Duration;

use interlock_link::lane::{Done, Locking, Needs, Reason, Waiter};
use interlock_link::{Consistency, Lock, LockMode, LockRefusal, RowStrength, Writes};
use interlock_wire::Diagnostic;
use interlock_writeset::{HeldLocks, Key, Position, codec};

use super::results::Results;
use super::{Asked, State};
use crate::conversation::{Conversation, Need, Transaction};
use crate::lane::Answer;
use crate::stats::Fallback;
use crate::{Cause, errors};

/// What a transaction in a lane has locked.
#[derive(Default)]
pub struct Locks {
    pub mode: Locking,
    /// Tells it from the client's other transactions, once it has asked for any.
    pub id: Option<u64>,
    pub held: Option<HeldLocks>,
    /// The [`Done::exported`] of its start, if that has moved.
    pub moved_start: Option<Box<[u8]>>,
    granted: Vec<Lock>,
    /// So many of the first of those belong to statements that have been answered.
    used: usize,
    /// What the running statement came to before it waited, if that does not count.
    pub first_run: Option<Answer>,
}

impl Locks {
    pub fn new(mode: Locking) -> Self {
        Self { mode, ..Self::default() }
    }

    /// Whether this is a second run that wants other rows than the first, or returns another number of them.
    pub fn differs_from_first_run(&self, second: &Done) -> bool {
        let count = |it: &Done| Results::read(it.messages).map(|it| it.row_count);
        let first = self.first_run.as_ref().and_then(Answer::done);
        first.is_some_and(|it| it.needs.locks != second.needs.locks || count(it) != count(second))
    }

    /// For [`Continuation::waiter`](interlock_link::lane::Continuation::waiter).
    pub fn waiter(&self) -> Option<Waiter<'_>> {
        self.first_run.as_ref().and_then(Answer::done).map(Waiter::of)
    }

    /// The running statement's last run counts, and so do its locks.
    pub fn end_statement(&mut self) {
        (self.first_run, self.used) = (None, self.granted.len());
    }

    /// For [`Continuation::spare_locks`](interlock_link::lane::Continuation::spare_locks).
    pub fn spare(&self) -> Box<[u8]> {
        codec::encode(&self.granted[self.used..]).into()
    }

    pub fn writes(&self) -> Writes {
        match self.mode {
            Locking::Optimistic => Writes::Unlocked,
            Locking::StepByStep => Writes::Locked,
        }
    }
}

/// A statement that has run, and whose client has yet to hear of that.
pub struct HeldBack {
    asked: Asked,
    answer: Answer,
    /// Until the shell has taken it.
    question: Option<LockQuestion>,
}

/// What the shell is to get for such a statement.
pub struct LockQuestion {
    /// The [`Locks::id`] of its transaction.
    pub transaction: u64,
    /// Those that the transaction lacks, and all that the statement needs.
    pub missing: Vec<(Key, Lock)>,
    pub needed: Vec<(Key, Lock)>,
    pub lock_timeout: Option<Duration>,
    pub statement_timeout: Option<Duration>,
    pub log_after: Option<Duration>,
    /// The transaction's start, after which a commit is a rival.
    pub start: Position,
    pub has_passed_barrier: bool,
    /// Whether its run has drawn from a sequence.
    pub has_drawn: bool,
}

pub struct Locked {
    pub held: HeldLocks,
    pub has_waited: bool,
    /// See [`interlock_link::Grant::released`].
    pub released: Position,
    pub rival: Option<Key>,
}

fn limit_of(millis: u32) -> Option<Duration> {
    (millis > 0).then(|| Duration::from_millis(millis.into()))
}

fn is_lock_timeout_shorter(needs: &Needs) -> bool {
    let Needs { lock_timeout_ms, statement_timeout_ms, .. } = *needs;
    lock_timeout_ms > 0 && (statement_timeout_ms == 0 || lock_timeout_ms < statement_timeout_ms)
}

impl Conversation {
    /// How the transaction that begins at the cursor would lock in a lane.
    pub(super) fn lane_locking(&self) -> Locking {
        match self.session.optimistic {
            true => Locking::Optimistic,
            false => Locking::StepByStep,
        }
    }

    /// Whether a transaction that has run in a lane takes no further snapshot.
    pub(in crate::conversation) fn keeps_lane_snapshot(&self) -> bool {
        self.has_run_in_lane() && self.session.optimistic
    }

    /// The transaction whose locks the shell must keep: it is in a lane, or a backend has yet to take them over.
    pub fn lane_lock_holder(&self) -> Option<u64> {
        match (&self.transaction, self.lane.as_deref()) {
            (Transaction::Running(it), _) => it.lane_locks.filter(|_| it.lane_snapshot.is_some()),
            // It begins anew.
            (_, Some(it)) if matches!(it.state, State::FallingBack(_)) && it.snapshot.is_none() => {
                None
            }
            (_, lane) => lane?.locks.id,
        }
    }

    /// What a statement that has run must get, if anything. Any of a holder's must find its locks standing.
    pub(super) fn lock_question_for(&mut self, asked: &Asked, done: &Done) -> Option<LockQuestion> {
        let has_passed_barrier = self.session.consistency == Some(Consistency::Synchronized);
        if self.has_run_in_lane() && !done.exported.is_empty() {
            self.lane().locks.moved_start = Some(done.exported.into());
        }
        let (locks, needed) = (&mut self.lane().locks, &done.needs.locks);
        (!needed.is_empty() || locks.held.is_some()).then(|| LockQuestion {
            transaction: *locks.id.get_or_insert(asked.number),
            missing: needed.iter().copied().filter(|it| !locks.granted.contains(&it.1)).collect(),
            needed: needed.clone(),
            lock_timeout: limit_of(done.needs.lock_timeout_ms),
            statement_timeout: limit_of(done.needs.statement_timeout_ms),
            log_after: done.needs.log_after,
            start: done.position,
            has_passed_barrier,
            has_drawn: !done.needs.drawn.is_empty(),
        })
    }

    pub(super) fn hold_back(&mut self, asked: Asked, answer: Answer, question: LockQuestion) {
        let lane = self.lane();
        lane.state = State::Locking(Box::new(HeldBack { asked, answer, question: Some(question) }));
        self.need = Need::Lane;
    }

    /// The locks that the lane's last answer waits for. [`Self::lane_locked`] must follow.
    pub(crate) fn take_lock_question(&mut self) -> Option<LockQuestion> {
        match &mut self.lane.as_mut()?.state {
            State::Locking(held_back) => held_back.question.take(),
            _ => None,
        }
    }

    /// The shell has given a [`LockQuestion`] up. If its statement still waits, that goes to the lane again.
    pub(crate) fn drop_held_back_result(&mut self) {
        let Some(lane) = &mut self.lane else { return };
        lane.state = match std::mem::take(&mut lane.state) {
            State::Locking(held_back) => State::Running(held_back.asked),
            state => state,
        };
    }

    /// Takes what came of a [`LockQuestion`]. Returns whether its statement has been answered.
    pub(crate) fn lane_locked(&mut self, outcome: Result<Locked, LockRefusal>) -> bool {
        let state = self.lane.as_mut().map(|it| &mut it.state);
        let state = state.filter(|it| matches!(it, State::Locking(_))).map(std::mem::take);
        let Some(State::Locking(held_back)) = state else { return false };
        let HeldBack { asked, answer, .. } = *held_back;
        let done = answer.done().expect("only a result is held back");
        let needs = &done.needs;
        self.need = Need::Nothing;
        let locked = match outcome {
            Ok(locked) => locked,
            Err(refusal) => {
                self.heed_refusal(refusal, answer);
                return false;
            }
        };
        self.note_grant(&locked, needs);
        let is_replaced = |key| {
            let writes =
                [LockMode::WRITE_NO_KEY, LockMode::WRITE_KEY].map(|mode| Lock { key, mode });
            needs.locks.iter().any(|it| writes.contains(&it.1))
        };
        // With `interlock.locking` the statement has one snapshot, and only a backend can go past a rival.
        let first_writer_wins = !self.session.locking;
        let is_late = first_writer_wins && needs.selects && locked.released > needs.seen;
        if is_late && self.lane().locks.mode == Locking::Optimistic {
            // A backend would inherit the lock, and not know that the snapshot is older than its grant.
            self.fail_in_lane(Some(Cause::LocalConflict), errors::late_holder());
        } else if locked.rival.is_none() && !is_late {
            let outcome = self.complete(asked, done, answer.snapshot.clone());
            return outcome.inspect_err(|&reason| self.fall_back(reason)).is_ok();
        } else if !first_writer_wins {
            self.fall_back_after_wait(answer);
        } else if needs.may_move_start && self.lane().locks.first_run.is_none() {
            self.set_aside(answer);
            self.lane().state = State::Running(asked);
        } else if locked.rival.is_some_and(is_replaced) {
            let is_read_committed = self.lane().locks.mode == Locking::StepByStep;
            let error = errors::second_writer(&needs.table, is_read_committed);
            self.fail_in_lane(Some(Cause::LocalConflict), error);
        } else {
            self.fall_back_after_wait(answer);
        }
        false
    }

    fn note_grant(&mut self, locked: &Locked, needs: &Needs) {
        let locks = &mut self.lane().locks;
        locks.held = Some(locked.held);
        for &(_, lock) in &needs.locks {
            if !locks.granted.contains(&lock) {
                locks.granted.push(lock);
            }
        }
        self.block.has_locked |= self.is_in_lane_block();
        if locked.has_waited {
            let first_from = |weakest| {
                let mut locks = needs.locks.iter().map(|it| it.1);
                locks.find(|it| it.mode.is_on_row_from(weakest)).map(|it| it.key)
            };
            self.contended = first_from(RowStrength::NoKeyUpdate);
            self.queued = first_from(RowStrength::KeyShare);
        }
    }

    fn heed_refusal(&mut self, refusal: LockRefusal, answer: Answer) {
        let error = match refusal {
            LockRefusal::LeaveLane => return self.fall_back_after_wait(answer),
            LockRefusal::Lost => {
                return self.fail_in_lane(Some(Cause::LocalConflict), errors::locks_found_lost());
            }
            // It was overtaken while it waited.
            LockRefusal::Failed { sqlstate, .. } if &*sqlstate == "40001" => {
                let table = answer.done().map_or("", |it| &it.needs.table);
                let is_read_committed = self.lane().locks.mode == Locking::StepByStep;
                let error = errors::second_writer(table, is_read_committed);
                return self.fail_in_lane(Some(Cause::LocalConflict), error);
            }
            LockRefusal::TimedOut => {
                match answer.done().is_some_and(|it| is_lock_timeout_shorter(&it.needs)) {
                    true => errors::lock_timed_out(),
                    false => errors::timed_out(),
                }
            }
            LockRefusal::Deadlock(cycle) => errors::deadlock(cycle),
            LockRefusal::Failed { sqlstate, message } => Diagnostic::new(&sqlstate, message),
        };
        self.fail_in_lane(None, error);
    }

    fn fall_back_after_wait(&mut self, answer: Answer) {
        self.set_aside(answer);
        self.fall_back(Fallback::Refused(Reason::Rival));
    }

    /// The statement is to be run again. If it was the first, its transaction has still begun with this run.
    fn set_aside(&mut self, answer: Answer) {
        let (lane, done) = (self.lane(), answer.done().expect("only a result is held back"));
        (lane.snapshot, lane.buffer.began) = (answer.snapshot.clone(), Some(done.began));
        lane.drawn = done.needs.drawn[..].into();
        lane.locks.first_run.get_or_insert(answer);
    }

    /// Fails the statement at the cursor as a backend would have.
    fn fail_in_lane(&mut self, cause: Option<Cause>, error: Diagnostic) {
        let in_block = self.is_in_lane_block();
        self.lane = None;
        if !self.retry(cause, &error) {
            self.fail(self.cursor.at, error, in_block);
            (self.block.has_failed_by_itself, self.block.is_error_due) = (in_block, false);
        }
    }
}
