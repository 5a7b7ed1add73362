//! Finds or makes the slot in which a client's prepared statement runs on this backend.

use std::rc::Rc;

use interlock_wire::Diagnostic;
use interlock_wire::frontend::{Request, Target};

use super::Conversation;
use super::backend::{SLOT_PREFIX, Slot, SlotKey};
use super::replies::{Preparation, Reply};
use super::statements::{Form, Statement};
use crate::errors;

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

    pub(super) fn parse_named(&mut self, at: u64, name: &[u8], text: &[u8], types: &[u8]) {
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
            self.statements.set(at, name, Some(statement.clone()));
            self.prepare(statement);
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
        if name.is_empty() {
            if !std::mem::replace(&mut self.running().has_unnamed, true) {
                let (text, types) = (&*statement.text, &*statement.declared);
                self.send(Request::Parse { name, text, types }, Reply::Reload);
            }
            return Resolved::Same;
        }
        let Some(form) = statement.form.get() else {
            let slot = self.expected.iter().find_map(|expected| match &expected.reply {
                Reply::Prepare(it) if Rc::ptr_eq(&it.statement, &statement) => Some(it.slot),
                _ => None,
            });
            return Resolved::Slot(slot.expect("a statement without a form is being prepared"));
        };
        if std::mem::take(&mut self.running().shape_changed) {
            return Resolved::Refused(errors::result_type_changed());
        }
        // A slot from before a SET will do, as the client's own statement would have.
        let keys = [self.slot_key(form), (form.digest, self.session.parsing)];
        if let Some(slot) = keys.into_iter().find_map(|key| self.backend().find(key)) {
            return Resolved::Slot(slot);
        }
        self.prepare(statement);
        Resolved::Later
    }

    /// Where a statement belongs if it is parsed now.
    pub(super) fn slot_key(&mut self, form: &Form) -> SlotKey {
        let unsettled = self.running().unsettled.filter(|_| form.has_literal);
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
    fn prepare(&mut self, statement: Rc<Statement>) {
        let slot = self.new_slot();
        let types = statement.form.get().map_or(&statement.declared, |form| &form.types);
        let parse = Request::Parse { name: slot.name(), text: &statement.text, types };
        parse.put(&mut self.backend().outgoing.bytes);
        let preparation = Box::new(Preparation { statement, slot, types: Vec::new() });
        self.send(Request::Describe(Target::Statement(slot.name())), Reply::Prepare(preparation));
    }
}
