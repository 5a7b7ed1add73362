//! Holds all attempts of a unit together to the session's `statement_timeout`, and its time in line for a convoy to that and `lock_timeout`.
//!
//! A backend starts that timer anew for each attempt. The gateway cannot tell how long each statement of a
//! batch has taken, so a unit has the timeout once for each, which is the most that it could take on PostgreSQL.
//! If it raises its timeout, the longest counts. In a session without one, an attempt is timed from where it sets one.

use std::time::Duration;

use interlock_link::Queued;
use interlock_wire::frontend::Request;
use interlock_writeset::{Key, codec};

use super::transaction::Transaction;
use super::{Conversation, Need, Phase};
use crate::sql::{self, Kind};
use crate::{Cause, errors};

/// A stay in line for a convoy.
pub struct Line {
    /// The keys of the convoy's rows, encoded.
    rows: Vec<u8>,
    since: Duration,
    /// When its `lock_timeout` is up.
    deadline: Duration,
}

impl Line {
    pub(super) fn until(&self, now: Duration) -> Queued<'_> {
        Queued { rows: &self.rows, time: now.saturating_sub(self.since) }
    }
}

impl Conversation {
    /// The unit that has just boarded waits for a convoy to these rows. Returns when it is to leave the line.
    pub fn get_in_line(&mut self, rows: &[Key]) -> Option<Duration> {
        let (unit, since) = (self.unit.as_mut()?, self.now);
        let lock_timeout = Duration::from_millis(self.session.lock_timeout_ms.into());
        let lock_deadline = (!lock_timeout.is_zero()).then_some(since + lock_timeout);
        unit.line = lock_deadline
            .map(|deadline| Box::new(Line { rows: codec::encode(&rows), since, deadline }));
        unit.began.get_or_insert(since);
        self.statement_deadline().into_iter().chain(lock_deadline).min()
    }

    /// When a unit that has left its line is to give up waiting for a turn, and ask for its rows.
    pub fn lock_deadline(&self) -> Option<Duration> {
        Some(self.unit.as_ref()?.line.as_ref()?.deadline)
    }

    /// When the unit has run out of time, if it is being run again or has left a convoy.
    pub fn rerun_deadline(&mut self) -> Option<Duration> {
        let is_rerun = matches!(self.phase, Phase::Serving) && self.has_run_before();
        is_rerun.then(|| self.statement_deadline())?
    }

    fn statement_deadline(&mut self) -> Option<Duration> {
        let timeout = Duration::from_millis(self.session.statement_timeout_ms.into());
        let has_set_one =
            matches!(&self.transaction, Transaction::Running(it) if it.reported.has_set_timeout);
        let is_timed = (!timeout.is_zero() || has_set_one)
            && !matches!(&self.transaction, Transaction::Running(it) if it.reported.is_checking);
        let unit = self.unit.as_ref().filter(|_| is_timed)?;
        let (began, timeout) = (unit.began?, timeout.max(unit.raised_timeout));
        let count = unit.timed_statements.or_else(|| self.count_timed_statements())?;
        self.unit.as_mut()?.timed_statements = Some(count);
        began.checked_add(timeout.checked_mul(count).filter(|_| count > 0)?)
    }

    /// The unit's next statement has so many milliseconds, or with 0 no limit.
    pub(super) fn note_raised_timeout(&mut self, ms: u32) {
        let raised = if ms == 0 { Duration::MAX } else { Duration::from_millis(ms.into()) };
        let Some(unit) = &mut self.unit else { return };
        unit.raised_timeout = unit.raised_timeout.max(raised);
        if self.session.statement_timeout_ms == 0
            && let Transaction::Running(running) = &mut self.transaction
            && !std::mem::replace(&mut running.reported.has_set_timeout, true)
            && let Some(began) = &mut unit.began
        {
            *began += self.now.saturating_sub(running.began.max(*began));
        }
    }

    /// Fails the statement whose time is up.
    pub fn time_out(&mut self) {
        self.show();
        match self.need {
            Need::Barrier | Need::Backend | Need::Lane => {
                self.refuse(None, |_| errors::timed_out())
            }
            _ if self.is_running() => self.roll_back(Cause::LocalConflict, errors::timed_out()),
            _ => {}
        }
    }

    /// At least as many as the unit has, once it has arrived whole.
    fn count_timed_statements(&self) -> Option<u32> {
        let mut unread = self.input.from(self.unit.as_ref()?.start.at);
        let (mut count, mut bound, mut parsed) = (0, Kind::Other, None);
        loop {
            let (request, length) = Request::first(unread, self.message_bytes_max).ok()??;
            unread = &unread[length..];
            match request {
                Request::Query { text } => return Some(count + sql::most_statements(text)),
                Request::Parse { name, text, .. } => parsed = Some((name, text)),
                Request::Bind { statement, .. } => {
                    let known = || self.statements.get(statement).map(|it| &*it.text);
                    let text = parsed.filter(|it| it.0 == statement).map(|it| it.1).or_else(known);
                    bound = text.map_or(Kind::Other, |it| sql::Head::of(it).alone());
                }
                Request::Execute { .. } => {
                    let kind = std::mem::replace(&mut bound, Kind::Other);
                    count += u32::from(!matches!(kind, Kind::Control(_)));
                }
                Request::FunctionCall { .. } => return Some(count + 1),
                Request::Sync | Request::Flush => return Some(count),
                _ => {}
            }
        }
    }
}
