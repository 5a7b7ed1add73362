//! Has a lane prepare a named statement, apart from its client's transaction, as a spare backend would.

use std::rc::Rc;

use interlock_link::lane::Reply;
use interlock_wire::Frame;
use interlock_wire::backend::PARSE_COMPLETE;
use interlock_wire::frontend::{Request, Target};

use super::State;
use super::execution::Source;
use crate::conversation::buffers::Cursor;
use crate::conversation::statements::{Form, Statement, digest_of};
use crate::conversation::{Conversation, Need};
use crate::lane::{Answer, Parse};
use crate::stats::Fallback;

/// A named Parse, and the Describe of it if one follows.
pub(super) struct NamedParse<'a> {
    name: &'a [u8],
    text: &'a [u8],
    types: &'a [u8],
    describes: bool,
    length: usize,
}

impl Conversation {
    /// The Parse at the start of `unread`, if a lane may try it.
    pub(super) fn parse_for_lane_in<'a>(&self, unread: &'a [u8]) -> Option<NamedParse<'a>> {
        let mut requests = self.messages_in(unread);
        let (Request::Parse { name: name @ [_, ..], text, types }, length) = requests.next()?
        else {
            return None;
        };
        let describe =
            requests.next().filter(|it| it.0 == Request::Describe(Target::Statement(name)));
        let is_ready = match &self.lane {
            Some(lane) => matches!(lane.state, State::Idle),
            None => self.may_enter_lane(),
        };
        let is_fit = is_ready
            && self.statements.get(name).is_none()
            && !self.statements.is_full()
            && Source::Text { text, types }.can_be_shared()
            && self.fits_spare(unread);
        let (describes, length) = (describe.is_some(), length + describe.map_or(0, |it| it.1));
        is_fit.then_some(NamedParse { name, text, types, describes, length })
    }

    /// The Parse that needs a backend, if a lane may try it, and its place for [`Self::lane_parsed`].
    pub fn parse_for_lane(&self) -> Option<(u64, Parse<'_>)> {
        let NamedParse { text, types, .. } =
            self.parse_for_lane_in(self.input.from(self.cursor.at))?;
        let (digest, locking) = (digest_of(&[text, b"\0", types]), self.lane_locking());
        Some((self.cursor.at, Parse { digest, text, types, locking }))
    }

    /// Returns false if the message at the cursor still needs a backend.
    pub fn lane_parsed(&mut self, at: u64, answer: &Answer) -> bool {
        let &Reply::Described(messages) = answer.reply() else { return false };
        // A cancel may have put another message in its place.
        let parse = self.parse_for_lane_in(self.input.from(self.cursor.at));
        let Some(NamedParse { name, text, types, describes, length }) =
            parse.filter(|_| at == self.cursor.at)
        else {
            return false;
        };
        let frame = |bytes| Frame::first(bytes, usize::MAX).ok().flatten().expect("a lane sent it");
        let parameters = frame(messages);
        let columns = frame(&messages[parameters.bytes().len()..]);
        let statement = Statement::new(text, types);
        let form = statement.describe(parameters.body(), columns.body(), 0, None);
        statement.form.get_or_init(|| Form { prepared_at: self.now, ..form });
        self.statements.set(at, name, Some(Rc::new(statement)));
        self.reply(PARSE_COMPLETE);
        if describes {
            self.output.bytes.extend_from_slice(messages);
        }
        (self.cursor, self.need) = (Cursor::start_of(at + length as u64), Need::Nothing);
        true
    }

    /// Has a transaction that is still in its lane fall back, since a backend is to serve its Parse.
    pub fn fall_back_to_parse(&mut self) {
        if self.lane.as_ref().is_some_and(|it| matches!(it.state, State::Idle)) {
            self.fall_back(Fallback::Message);
        }
    }
}
