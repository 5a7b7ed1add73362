//! Chooses whether a transaction takes locks for its writes. One that has arrived whole needs none,
//! since it can be run again unseen if it loses. `../../README.md` has the rules.

use interlock_link::WriteLocks;
use interlock_wire::frontend::Request;

use super::requests::KEPT_BYTES_MAX;
use super::{Conversation, Transaction};
use crate::sql::{self, Control, Head, Kind};
use crate::{Cause, errors};

/// Earlier replies that may still be held back. More would leave too little room for its own.
const HELD_BEFORE_BYTES_MAX: usize = 4 << 10;

impl Conversation {
    /// Whether the transaction that needs a backend will do without locks for its writes.
    pub fn will_skip_locks(&self) -> bool {
        self.write_locks(self.input.from(self.cursor.at)) == WriteLocks::Skipped
    }

    /// For the transaction that begins at the cursor. `unread` is the input from there.
    pub(super) fn write_locks(&self, unread: &[u8]) -> WriteLocks {
        let is_optimistic = self.session.optimistic && self.begin.is_none();
        let is_first_try = || {
            self.unit.as_ref().is_some_and(|unit| {
                unit.start == self.cursor
                    && unit.retries == 0
                    && unit.output_before <= HELD_BEFORE_BYTES_MAX
            })
        };
        if let Some(write_locks) = self.write_locks_from_lane() {
            write_locks
        } else if self.has_yielded {
            WriteLocks::Taken
        } else if !is_optimistic && (self.is_convoy || is_first_try() && self.is_whole(unread)) {
            WriteLocks::Skipped
        } else {
            WriteLocks::ByMode
        }
    }

    /// Whether all of that transaction has arrived, is only queries and writes, and asks for no reply
    /// before its end.
    fn is_whole(&self, unread: &[u8]) -> bool {
        let mut shape =
            Shape { is_open: matches!(self.transaction, Transaction::Deferred), has_ended: false };
        let (mut parsed, mut bytes, mut is_flushed) = (Vec::new(), 0, false);
        for (request, length) in self.messages_in(unread) {
            let is_first = bytes == 0;
            bytes += length;
            let fits = match request {
                _ if bytes as u64 > KEPT_BYTES_MAX => false,
                Request::Sync => return !shape.is_open,
                _ if is_flushed => false,
                // It would be run twice, and a script that fills a table would not get its first numbers.
                Request::Query { text } | Request::Parse { text, .. }
                    if sql::names_setval(text) =>
                {
                    false
                }
                Request::Query { text } if is_first => {
                    let mut kinds = sql::kinds(text.get(self.cursor.skip..).unwrap_or_default());
                    return kinds.all(|kind| shape.add(kind)) && !shape.is_open;
                }
                Request::Parse { name, text, .. } => {
                    parsed.push((name, text));
                    true
                }
                Request::Bind { statement: name, .. } => {
                    let text = parsed.iter().rfind(|it| it.0 == name).map(|it| it.1);
                    let kind = text.map(|text| Head::of(text).alone());
                    kind.or_else(|| Some(self.statements.get(name)?.kind))
                        .is_some_and(|it| shape.add(it))
                }
                Request::Flush => !std::mem::replace(&mut is_flushed, true),
                Request::Describe(_) | Request::Execute { .. } | Request::Close(_) => true,
                _ => false,
            };
            if !fits {
                break;
            }
        }
        false
    }

    /// Whether this error may be one that the locks which were skipped would have prevented.
    pub(super) fn is_error_in_doubt(&self, sqlstate: &[u8]) -> bool {
        self.unit.as_ref().is_some_and(|unit| unit.has_skipped_old_row)
            && !errors::is_of_circumstance(sqlstate)
    }

    /// Replies are due that would end the unit. If its transaction has skipped locks, it is run again
    /// with them instead. Returns whether the replies may be shown.
    pub(super) fn may_end_unit(&mut self) -> bool {
        let must_lock =
            self.is_running() && self.unit.as_ref().is_some_and(|it| it.has_skipped_locks);
        if must_lock {
            self.roll_back(Cause::NeedsLocks, errors::needs_locks());
        }
        !must_lock
    }
}

/// The statements of a transaction, so far.
struct Shape {
    /// It is a block, and no COMMIT has come.
    is_open: bool,
    has_ended: bool,
}

impl Shape {
    /// Returns false if a whole transaction cannot go on so.
    fn add(&mut self, kind: Kind) -> bool {
        match kind {
            _ if self.has_ended => false,
            Kind::Select | Kind::Modify => true,
            Kind::Control(Control::Begin { .. }) => !std::mem::replace(&mut self.is_open, true),
            Kind::Control(Control::Commit { chain: false }) if self.is_open => {
                (self.is_open, self.has_ended) = (false, true);
                true
            }
            _ => false,
        }
    }
}
