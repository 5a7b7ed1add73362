//! Gets values of sequences for a lane's statements, which are put aside meanwhile.
//!
//! One request serves all that wait for a sequence when it is made. So every value is drawn after its
//! statement has arrived, and none is drawn in advance.

use std::os::fd::RawFd;
use std::rc::Rc;
use std::time::Duration;

use interlock_link::lane::Reason;
use interlock_link::{Drawn, LockAnswer, LockAsk};
use interlock_writeset::{Position, codec};
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::attempt::{Attempts, Stop, stop};
use super::log::{self, Action};
use super::snapshots::Snapshot;
use super::{Pending, admission, transactions};
use crate::data::last_change::RelationSet;
use crate::locks;
use crate::pg::backend::Local;
use crate::sequences::currval;
use crate::sequences::supplied::{self, Value};

/// How often those who wait are checked for `statement_timeout`.
const TIMEOUT_CHECK_PERIOD: Duration = Duration::from_millis(20);

/// That of the running statement.
static LENT: Local<Supply> = Local::new(Supply {
    values: Vec::new(),
    used: 0,
    has_failed: false,
    basis: None,
    relations: RelationSet::EMPTY,
    reopenings: 0,
});

#[derive(Clone, Copy)]
pub struct Wish {
    pub sequence: Oid,
    pub count: u64,
}

/// The values that have been drawn for one statement.
#[derive(Default)]
pub struct Supply {
    /// Those that its last run has used come first.
    values: Vec<Value>,
    used: usize,
    /// The counter would give no more. An ordinary backend knows what to do about that.
    has_failed: bool,
    /// That of the run which first asked for a value. Later runs keep it, so no value is older than their snapshot.
    pub basis: Option<Basis>,
    /// Those of the statement's plan.
    relations: RelationSet,
    /// As in the basis that its last run had.
    reopenings: u64,
}

/// How things stood when a statement began.
#[derive(Clone)]
pub struct Basis {
    pub snapshot: Rc<Snapshot>,
    /// [`reopenings`](crate::data::last_change::reopenings) from before it had that.
    pub reopenings: u64,
}

impl Supply {
    /// Has `nextval` take from these values while a statement runs.
    pub fn lend<R>(&mut self, reopenings: u64, run: impl FnOnce() -> R) -> R {
        (self.used, self.reopenings) = (0, reopenings);
        LENT.with(|lent| std::mem::swap(lent, self));
        let result = supplied::SUPPLIER.during(Some(next_value), run);
        LENT.with(|lent| std::mem::swap(lent, self));
        result
    }

    /// Whether a table lock would cost the statement a value that it drew now. One outlasts its owner's commit for a moment.
    fn would_waste(&self, sequence: Oid) -> bool {
        transactions::is_closed((sequence, pg_sys::RowExclusiveLock))
            || self.relations.with(sequence).is_reopened_since(self.reopenings)
    }

    /// The sequence of each value that the statement has used.
    pub fn used(&self) -> impl Iterator<Item = Oid> {
        self.values[..self.used].iter().map(|it| it.sequence.into())
    }

    /// What `currval` is to answer in the statement's session, if that has changed.
    pub fn memory(&self) -> Option<Vec<u8>> {
        (self.used > 0).then(|| codec::encode(&currval::saved()))
    }

    /// The values, for the backend that runs the statement instead.
    pub fn export(&self) -> Vec<u8> {
        if self.values.is_empty() { Vec::new() } else { codec::encode(&self.values) }
    }
}

/// Takes on the session's memory of sequences, if the running statement can add to it.
pub fn restore_memory(memory: &[u8]) {
    if LENT.with(|it| !it.values.is_empty()) {
        currval::restore(codec::decode(memory).unwrap_or_default());
    }
}

/// The running statement's plan names these relations, and has locked the tables among them.
pub fn note_relations(relations: impl Iterator<Item = Oid>) {
    LENT.with(|it| it.relations = relations.fold(it.relations, RelationSet::with));
}

/// Stops the running statement unless it has a value of this sequence left.
pub fn require_value(sequence: Oid) -> Result<usize, Stop> {
    LENT.with(|it| {
        match it.values[it.used..].iter().position(|it| it.sequence == sequence.to_u32()) {
            Some(at) => Ok(it.used + at),
            None if it.has_failed => Err(Reason::Error.into()),
            None if it.would_waste(sequence) => Err(Reason::SchemaChange.into()),
            None => Err(Stop::NeedsValues(Wish { sequence, count: 1 })),
        }
    })
}

fn next_value(sequence: &PgRelation) -> i64 {
    // A backend would first have waited for the rows that it has written by now.
    let is_late = log::with(|log| log::has_rows_among(log.new_entries()))
        && !LENT.with(|it| it.used().any(|it| it == sequence.oid()));
    if is_late || supplied::is_cached(sequence) {
        stop(Reason::NotAdmitted);
    }
    let at = require_value(sequence.oid()).unwrap_or_else(|cause| stop(cause));
    let drawn @ Value { value, seen, .. } = LENT.with(|it| {
        it.values[it.used..=at].rotate_right(1);
        it.used += 1;
        it.values[it.used - 1]
    });
    if drawn.is_stale() {
        stop(Reason::SchemaChange);
    }
    if log::note_use(sequence.oid(), pg_sys::RowExclusiveLock) {
        log::push(sequence.oid(), Action::Drew(seen), &[]);
    }
    value
}

/// The request that the counter has yet to answer.
struct Asked {
    number: u64,
    sequence: Oid,
    seen: Position,
    socket: Option<RawFd>,
}

struct Waiter {
    wish: Wish,
    /// The open request includes its values.
    is_asked_for: bool,
    pending: Pending,
}

#[derive(Default)]
pub struct Draws {
    waiters: Vec<Waiter>,
    asked: Option<Asked>,
    /// The counter of this sequence must first be started from its page.
    stale: Option<Oid>,
}

impl Draws {
    pub fn push(&mut self, wish: Wish, pending: Pending) {
        self.waiters.push(Waiter { wish, is_asked_for: false, pending });
    }

    /// Gives up on all who wait.
    pub fn take_all(&mut self) -> impl Iterator<Item = Pending> {
        self.waiters.drain(..).map(|it| it.pending)
    }

    pub fn socket(&self) -> Option<RawFd> {
        self.asked.as_ref()?.socket
    }

    pub fn patience(&self) -> Option<Duration> {
        let patience = self.socket().map_or(Duration::ZERO, |_| TIMEOUT_CHECK_PERIOD);
        (!self.waiters.is_empty()).then_some(patience)
    }

    /// Asks for the sequence that has been waited for longest, unless a request is open.
    pub fn ask(&mut self, attempts: &mut Attempts) {
        let (None, Some(first)) = (&self.asked, self.waiters.first()) else { return };
        let (sequence, mut count) = (first.wish.sequence, 0);
        for waiter in self.waiters.iter_mut().filter(|it| it.wish.sequence == sequence) {
            waiter.is_asked_for = true;
            count += waiter.wish.count;
        }
        let with_page = self.stale.take_if(|it| *it == sequence).is_some();
        let draw = attempts.run(false, || Ok(supplied::request(sequence, count, with_page)));
        let sent = draw.ok().and_then(|it| Some((it.seen, locks::post(&LockAsk::Draw(it)).ok()?)));
        let (seen, (number, socket)) = sent.unwrap_or_default();
        self.asked = Some(Asked { number, sequence, seen, socket: sent.map(|_| socket) });
    }

    /// Shares out the counter's answer, if it has come, and returns the statements that can start again.
    pub fn take_ready(&mut self) -> Vec<Pending> {
        let Some(Asked { number, sequence, seen, socket }) = self.asked else { return Vec::new() };
        let mut drawn = match socket.and_then(|_| locks::poll_answer(number).ok()) {
            Some(None) => {
                let is_overdue =
                    |it: &mut Waiter| admission::is_overdue(it.pending.progress.arrived_at);
                return self.waiters.extract_if(.., is_overdue).map(|it| it.pending).collect();
            }
            Some(Some(LockAnswer::Drawn(drawn))) => drawn,
            _ => Drawn::Nothing,
        };
        self.asked = None;
        let supply = |Waiter { wish, mut pending, .. }| {
            match &mut drawn {
                Drawn::Batch(batch) => {
                    let values = (0..wish.count).map_while(|_| batch.values.pop_front());
                    let Supply { values: ref mut drawn, relations, reopenings, .. } =
                        pending.progress.supply;
                    let (relations, sequence) = (relations.with(sequence), sequence.into());
                    drawn.extend(values.map(|value| Value {
                        sequence,
                        value,
                        seen,
                        reopenings,
                        relations,
                    }));
                }
                Drawn::Stale => self.stale = Some(sequence),
                _ => pending.progress.supply.has_failed = true,
            }
            pending
        };
        self.waiters.extract_if(.., |it| it.is_asked_for).map(supply).collect()
    }
}
