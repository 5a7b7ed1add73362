//! Finds or makes the slot in which a client's prepared statement runs on this backend.

use std::rc::Rc;
use std::time::Duration;

use interlock_link::{DOUBTFUL_NAME_REMARK, UNKNOWN_STATEMENT_SQLSTATE, Waiter};
use interlock_wire::Diagnostic;
use interlock_wire::frontend::{Request, Target};

use super::Conversation;
use super::backend::{SLOT_PREFIX, Slot, SlotKey};
use super::in_place::Wakeup;
use super::replies::{Preparation, Reply};
use super::statements::{Form, Statement};
use crate::{errors, sql};

/// What a client's name for a statement comes to on this backend.
pub enum Resolved {
    Slot(Slot),
    /// The unnamed statement, or one that SQL prepared.
    Same,
    Refused(Diagnostic),
    /// It is being prepared.
    Later,
}

impl Conversation {
    /// Parses the unnamed statement, and asks for its description. The client may ask for that in
    /// a failed block on another backend, where it is too late to parse the statement again.
    pub(super) fn parse_unnamed(&mut self, at: u64, text: &[u8], types: &[u8]) {
        let statement = Rc::new(Statement::new(text, types));
        self.statements.set(at, b"", Some(statement.clone()));
        self.running().has_unnamed = true;
        Request::Parse { name: b"", text, types }.put(&mut self.backend().outgoing.bytes);
        let reply = Reply::Parse { statement, types: Box::default() };
        self.send(Request::Describe(Target::Statement(b"")), reply);
    }

    pub(super) fn parse_named(&mut self, name: &[u8], text: &[u8], types: &[u8], now: Duration) {
        if self.statements.get(name).is_some() {
            // PostgreSQL complains about the text before it complains about the name.
            let slot = self.new_slot();
            self.send(Request::Parse { name: slot.name(), text, types }, Reply::Reload);
            self.backend().unwanted.push(slot);
            self.send_refusal(errors::duplicate_statement(name));
        } else if self.statements.is_full() {
            self.send_refusal(errors::too_many_statements());
        } else {
            let statement = Rc::new(Statement::new(text, types));
            self.statements.set(self.cursor.at, name, Some(statement.clone()));
            self.prepare(statement, now);
        }
    }

    /// The slot stays, for other clients. Closing something that does not exist gets the reply
    /// into its place among the others.
    pub(super) fn close_target(&mut self, mut target: Target) {
        if let Target::Statement(name) = target {
            if self.statements.get(name).is_some() || name.starts_with(SLOT_PREFIX) {
                target = Target::Statement(Slot::NOTHING.name());
            }
            self.statements.set(self.cursor.at, name, None);
        }
        self.send(Request::Close(target), Reply::Close);
    }

    pub(super) fn resolve(&mut self, name: &[u8]) -> Resolved {
        let Some(statement) = self.statements.get(name).cloned() else {
            // What the backend has under these names is not this client's.
            if name.is_empty() || name.starts_with(SLOT_PREFIX) {
                return Resolved::Refused(errors::unknown_statement(name));
            }
            return Resolved::Same;
        };
        if let Some(error) = self.running().mismatch.take() {
            return Resolved::Refused(*error);
        }
        if name.is_empty() {
            return self.resolve_unnamed(statement);
        }
        let Some(form) = statement.form.get() else {
            let slot = self.expected.iter().find_map(|expected| match &expected.reply {
                Reply::Prepare(it) if Rc::ptr_eq(&it.statement, &statement) => Some(it.slot),
                _ => None,
            });
            return Resolved::Slot(slot.expect("a statement without a form is being prepared"));
        };
        // A slot from before a SET will do, if the client's own statement is from before it too.
        let settled = (!form.is_unsettled).then_some((form.digest, self.session.parsing));
        let keys = [Some(self.slot_key(form)), settled];
        let since = form.prepared_at.min(self.running().began);
        if let Some(slot) =
            keys.into_iter().flatten().find_map(|key| self.backend().find(key, since))
        {
            return Resolved::Slot(slot);
        }
        let prepared_at = form.prepared_at;
        self.prepare(statement, prepared_at);
        Resolved::Later
    }

    fn resolve_unnamed(&mut self, statement: Rc<Statement>) -> Resolved {
        if std::mem::replace(&mut self.running().has_unnamed, true) {
            return Resolved::Same;
        }
        let description = statement.description.get();
        let types = description.map_or(&statement.declared, |it| &it.types);
        let parse = Request::Parse { name: b"", text: &statement.text, types };
        if statement.reading.get().is_none() && !(statement.is_query() && description.is_some()) {
            self.send(parse, Reply::Reload);
            return Resolved::Same;
        }
        parse.put(&mut self.backend().outgoing.bytes);
        self.send(Request::Describe(Target::Statement(b"")), Reply::Reread(statement.clone()));
        Resolved::Later
    }

    /// What must follow a query string, so that the backend asks before it lets a DEALLOCATE succeed.
    pub(super) fn remark_for(&self, text: &[u8]) -> &'static str {
        let is_doubtful =
            |name: Vec<u8>| self.statements.get(&name).is_none() || self.is_executing();
        if sql::deallocated_names(text).any(is_doubtful) { DOUBTFUL_NAME_REMARK } else { "" }
    }

    /// Tells the backend whether the client has this statement, as of the message at `at`. If a Bind of
    /// it is on its way, the answer is the slot that the backend must drop. No other is sent meanwhile.
    pub(super) fn answer_if_prepared(&mut self, at: u64, name: &str, socket: &str) {
        let answer = match self.bind_on_its_way(at, name.as_bytes()) {
            Some((_, slot)) => String::from_utf8_lossy(slot.name()).into(),
            None if self.statements.get_at(at, name.as_bytes()).is_some() => {
                Waiter::COMMITTED.into()
            }
            None => UNKNOWN_STATEMENT_SQLSTATE.into(),
        };
        self.wakeup = Some(Wakeup { socket: socket.into(), sqlstate: answer, is_verdict: false });
        self.stall();
    }

    /// The message at `at` has deallocated this statement, and dropped any slot that it was told to.
    pub(super) fn expect_bind_to_fail(&mut self, at: u64, name: &[u8]) {
        if let Some((index, _)) = self.bind_on_its_way(at, name) {
            self.expected[index].reply = Reply::Refusal(Box::new(errors::unknown_statement(name)));
            self.backend().discard_slots();
        }
    }

    /// The first unanswered Bind of what the message at `at` knows by this name, and its slot.
    fn bind_on_its_way(&self, at: u64, name: &[u8]) -> Option<(usize, Slot)> {
        let statement = self.statements.get_at(at, name)?;
        self.expected.iter().enumerate().find_map(|(index, expected)| match &expected.reply {
            Reply::Bind { source: Some(it), .. }
                if expected.at > at && Rc::ptr_eq(&it.statement, statement) =>
            {
                Some((index, it.slot))
            }
            _ => None,
        })
    }

    /// Whether an equal statement is on its way to this slot. It would fail too if the slot were dropped.
    pub(super) fn is_bound_for_another(&self, slot: Slot, name: &[u8]) -> bool {
        let is_own = |it| self.statements.get(name).is_some_and(|own| Rc::ptr_eq(own, it));
        self.expected.iter().any(|expected| {
            matches!(&expected.reply, Reply::Bind { source: Some(it), .. }
                if it.slot == slot && !is_own(&it.statement))
        })
    }

    /// Whether a statement has yet to end, which may deallocate others.
    pub(super) fn is_executing(&self) -> bool {
        self.expected.iter().any(|it| matches!(it.reply, Reply::Execute))
    }

    /// Where a statement belongs if it is parsed now.
    pub(super) fn slot_key(&mut self, form: &Form) -> SlotKey {
        // What set the settings of its first Parse may be on its way again, unanswered.
        let of_transaction = self.client ^ self.running().began.as_nanos() as u64;
        let unsettled = self.running().unsettled.or(form.is_unsettled.then_some(of_transaction));
        let unsettled = unsettled.filter(|_| form.has_literal);
        (form.digest, unsettled.unwrap_or(self.session.parsing))
    }

    /// First closes the slots that are no longer wanted, which bounds their number.
    pub(super) fn new_slot(&mut self) -> Slot {
        while let Some(slot) = self.backend().unwanted.pop() {
            self.send(Request::Close(Target::Statement(slot.name())), Reply::Evict(slot));
        }
        self.backend().new_slot()
    }

    /// Parses a statement in a new slot, and asks what it has become. A client's own Parse always
    /// comes here, even if an equal text is at hand, because the schema may have changed.
    fn prepare(&mut self, statement: Rc<Statement>, prepared_at: Duration) {
        let slot = self.new_slot();
        let types = statement.form.get().map_or(&statement.declared, |form| &form.types);
        let parse = Request::Parse { name: slot.name(), text: &statement.text, types };
        parse.put(&mut self.backend().outgoing.bytes);
        let preparation = Box::new(Preparation { statement, slot, types: Vec::new(), prepared_at });
        self.send(Request::Describe(Target::Statement(slot.name())), Reply::Prepare(preparation));
    }
}
