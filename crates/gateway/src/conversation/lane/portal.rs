//! Answers for the unnamed portal once a lane has returned all its rows.

use interlock_wire::backend::put_command_complete;
use interlock_wire::frontend::{Request, Target};

use crate::conversation::Conversation;
use crate::conversation::requests::{Message, Step};
use crate::errors;

pub struct SpentPortal {
    /// Its RowDescription.
    columns: Box<[u8]>,
    /// What a further Execute says.
    tag: &'static str,
}

impl SpentPortal {
    pub fn new(columns: &[u8], first_tag: &[u8]) -> Self {
        let tag = match first_tag {
            [b'I', ..] => "INSERT 0 0",
            [b'U', ..] => "UPDATE 0",
            [b'D', ..] => "DELETE 0",
            _ => "SELECT 0",
        };
        Self { columns: columns.into(), tag }
    }

    /// Returns false if the message is not for this portal.
    pub fn answer(&self, request: Request, out: &mut Vec<u8>) -> bool {
        match request {
            Request::Execute { portal: b"", .. } => put_command_complete(out, self.tag),
            Request::Describe(Target::Portal(b"")) => out.extend_from_slice(&self.columns),
            _ => return false,
        }
        true
    }
}

impl Conversation {
    /// Serves a message for the spent portal of a transaction that has fallen back. Its backend has no such portal.
    pub(in crate::conversation) fn use_spent_portal(&mut self, message: Message) -> Option<Step> {
        use Request::{Bind, Close, Describe, Execute, Query};
        let portal = self.running().spent_portal.take()?;
        let step = match message.request {
            Bind { portal: b"", .. } | Close(Target::Portal(b"")) | Query { .. } => return None,
            Execute { portal: b"", .. } | Describe(Target::Portal(b"")) => {
                Some(self.answer_in_turn(&portal, message))
            }
            _ => None,
        };
        self.running().spent_portal = Some(portal);
        step
    }

    fn answer_in_turn(&mut self, portal: &SpentPortal, message: Message) -> Step {
        if !self.expected.is_empty() {
            return self.stall();
        } else if self.running().is_in_failed_block {
            self.send_refusal(errors::in_failed_block());
        } else {
            portal.answer(message.request, &mut self.output.bytes);
        }
        Step::Consumed(message.length)
    }
}
