//! Finds or makes the slot in which a client's prepared statement runs on this backend.

use std::rc::Rc;

use interlock_wire::Diagnostic;
use interlock_wire::frontend::{Request, Target};

use super::Conversation;
use super::backend::{SLOT_PREFIX, SlotKey, StatementSlot};
use super::replies::{Preparation, ReplyKind};
use super::statements::{PreparedStatement, Signature};
use crate::errors;

/// What a client's name for a statement comes to on this backend.
pub enum Resolved {
    Slot(StatementSlot),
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
        let statement = Rc::new(PreparedStatement::new(text, types));
        self.statements.set(at, b"", Some(statement.clone()));
        self.running().parsing.has_unnamed = true;
        Request::Parse { name: b"", text, types }.put(&mut self.backend().outgoing.bytes);
        let reply = ReplyKind::Parse { statement, types: Box::default() };
        self.send(Request::Describe(Target::Statement(b"")), reply);
    }

    /// Handles the Parse of a named statement.
    pub(super) fn parse_named(&mut self, at: u64, name: &[u8], text: &[u8], types: &[u8]) {
        if self.statements.get(name).is_some() {
            // PostgreSQL complains about the text before it complains about the name.
            let slot = self.new_slot();
            self.send(Request::Parse { name: slot.name(), text, types }, ReplyKind::Reload);
            self.backend().unwanted.push(slot);
            self.send_refusal(errors::duplicate_statement(name));
        } else if self.statements.is_full() {
            self.send_refusal(errors::too_many_statements());
        } else {
            let statement = Rc::new(PreparedStatement::new(text, types));
            self.statements.set(at, name, Some(statement.clone()));
            self.prepare(statement);
        }
    }

    /// Handles a Close. A statement's slot stays, for other clients. The backend is told to close
    /// something that does not exist instead, which puts the reply in its place among the others.
    pub(super) fn close_target(&mut self, mut target: Target) {
        if let Target::Statement(name) = target {
            if self.statements.get(name).is_some() || name.starts_with(SLOT_PREFIX) {
                target = Target::Statement(StatementSlot::NOTHING.name());
            }
            self.statements.remove(self.cursor.at, name);
        }
        self.send(Request::Close(target), ReplyKind::Close);
    }

    /// Finds the client's statement on this backend, and starts to prepare it there if it is
    /// missing.
    pub(super) fn resolve(&mut self, name: &[u8]) -> Resolved {
        let Some(statement) = self.statements.get(name).cloned() else {
            // What the backend has under these names is not this client's.
            if name.is_empty() || name.starts_with(SLOT_PREFIX) {
                return Resolved::Refused(errors::unknown_statement(name));
            }
            return Resolved::Same;
        };
        if name.is_empty() {
            if !std::mem::replace(&mut self.running().parsing.has_unnamed, true) {
                let (text, types) = (&*statement.text, &*statement.declared);
                self.send(Request::Parse { name, text, types }, ReplyKind::Reload);
            }
            return Resolved::Same;
        }
        let Some(signature) = statement.signature.get() else {
            let slot = self.expected.iter().find_map(|expected| match &expected.reply {
                ReplyKind::Prepare(it) if Rc::ptr_eq(&it.statement, &statement) => Some(it.slot),
                _ => None,
            });
            return Resolved::Slot(
                slot.expect("a statement without a signature is being prepared"),
            );
        };
        if std::mem::take(&mut self.running().parsing.shape_changed) {
            return Resolved::Refused(errors::result_type_changed());
        }
        // A slot from before a SET will do, as the client's own statement would have.
        let keys = [self.slot_key(signature), (signature.digest, self.session.parsing)];
        if let Some(slot) = keys.into_iter().find_map(|key| self.backend().find(key)) {
            return Resolved::Slot(slot);
        }
        self.prepare(statement);
        Resolved::Later
    }

    /// The key under which a statement is kept if it is parsed now.
    pub(super) fn slot_key(&mut self, signature: &Signature) -> SlotKey {
        let unsettled =
            self.running().parsing.unreported_settings.filter(|_| signature.has_literal);
        (signature.digest, unsettled.unwrap_or(self.session.parsing))
    }

    /// Returns an unused slot. It first closes those that are no longer wanted, which bounds their
    /// number.
    pub(super) fn new_slot(&mut self) -> StatementSlot {
        while let Some(slot) = self.backend().unwanted.pop() {
            self.send(Request::Close(Target::Statement(slot.name())), ReplyKind::Evict(slot));
        }
        self.backend().new_slot()
    }

    /// Parses a statement in a new slot, and asks what it has become. A client's own Parse always
    /// comes here, even if an equal text is at hand, because the schema may have changed.
    fn prepare(&mut self, statement: Rc<PreparedStatement>) {
        let slot = self.new_slot();
        let types =
            statement.signature.get().map_or(&statement.declared, |signature| &signature.types);
        let parse = Request::Parse { name: slot.name(), text: &statement.text, types };
        parse.put(&mut self.backend().outgoing.bytes);
        let preparation = Box::new(Preparation { statement, slot, types: Vec::new() });
        self.send(
            Request::Describe(Target::Statement(slot.name())),
            ReplyKind::Prepare(preparation),
        );
    }
}
