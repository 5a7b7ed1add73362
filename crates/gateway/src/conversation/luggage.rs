//! A session on its way to the member that owns a hot row.

use std::rc::Rc;

use interlock_link::Session;
use serde::{Deserialize, Serialize};

use super::statements::{Form, Statement};
use super::{Conversation, Parameters, Phase, Skip, Transaction};

/// All that a conversation is, between two transactions.
#[derive(Serialize, Deserialize)]
pub struct Luggage {
    session: Session,
    parameters: Vec<u8>,
    statements: Vec<Packed>,
    has_begun: bool,
    unread: Vec<u8>,
    unwritten: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    name: Box<[u8]>,
    text: Box<[u8]>,
    declared: Box<[u8]>,
    form: Option<Form>,
}

impl Conversation {
    /// `None` unless the transaction that needs a backend has done nothing but a plain BEGIN.
    pub fn pack(&self) -> Option<Luggage> {
        let is_untouched = self.unit.as_ref().is_some_and(|unit| unit.start == self.cursor)
            && (self.cursor.skip, self.skip) == (0, Skip::Nothing)
            && self.begin.is_none()
            && self.postponed.is_none()
            && self.parameters == self.parameters_told;
        let pack = |(name, statement): (&[u8], &Statement)| Packed {
            name: name.into(),
            text: statement.text.clone(),
            declared: statement.declared.clone(),
            form: statement.form.get().cloned(),
        };
        is_untouched.then(|| Luggage {
            session: Session::clone(&self.session),
            parameters: self.parameters.0.to_vec(),
            statements: self.statements.iter().map(pack).collect(),
            has_begun: matches!(self.transaction, Transaction::Deferred),
            unread: self.input.from(self.cursor.at).to_vec(),
            unwritten: self.output.unwritten().to_vec(),
        })
    }

    /// The session goes on elsewhere, and this conversation has nothing more to say.
    pub fn moved(&mut self) {
        (self.output, self.phase) = (Default::default(), Phase::Closed);
    }

    /// Like any new conversation it starts with a barrier, so its reads do not go backward.
    pub fn unpack(luggage: Luggage, message_bytes_max: usize, unique: u64) -> Self {
        let (session, parameters) =
            (Rc::new(luggage.session), Parameters(luggage.parameters.into()));
        let mut guest = Self::new(Vec::new(), session, parameters, message_bytes_max, unique);
        guest.output = Default::default();
        guest.output.bytes = luggage.unwritten;
        guest.show();
        for Packed { name, text, declared, form } in luggage.statements {
            let mut statement = Statement::new(&text, &declared);
            statement.form = form.map(Into::into).unwrap_or_default();
            guest.statements.set(0, &name, Some(Rc::new(statement)));
        }
        guest.statements.settle_before(1);
        if luggage.has_begun {
            guest.transaction = Transaction::Deferred;
        }
        guest.input.append(&luggage.unread);
        guest
    }
}
