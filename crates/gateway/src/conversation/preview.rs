//! Looks ahead at a transaction that waits for a backend, and so has no snapshot yet.

use interlock_wire::frontend::Request;

use super::{Conversation, Phase, Transaction};
use crate::hot::Fingerprints;
use crate::sql::{Head, Kind};

/// Messages that are looked at. A longer pipeline is judged by its start.
pub(super) const MESSAGES_MAX: usize = 128;

impl Conversation {
    /// The messages from the cursor on that have arrived, each with its length.
    pub(super) fn ahead(&self) -> impl Iterator<Item = (Request<'_>, usize)> {
        self.messages_in(self.input.from(self.cursor.at)).take(MESSAGES_MAX)
    }

    pub(super) fn messages_in<'a>(
        &self,
        mut unread: &'a [u8],
    ) -> impl Iterator<Item = (Request<'a>, usize)> + use<'a> {
        let bytes_max = self.message_bytes_max;
        let next = move || {
            let (request, length) = Request::first(unread, bytes_max).ok()??;
            unread = &unread[length..];
            Some((request, length))
        };
        std::iter::from_fn(next)
    }

    /// The fingerprints of the waiting transaction, whose session logged in as `role`.
    /// Empty if the client only prepares statements, outside any transaction block.
    pub fn fingerprints(&self, role: u32) -> Fingerprints {
        let (mut fingerprints, mut parsed) = (Fingerprints::default(), Vec::new());
        let (mut binds, mut modifies) = (0, false);
        let mut add = |fingerprints: &mut Fingerprints, text, values| {
            modifies |= matches!(Head::of(text).kind, Kind::Modify);
            fingerprints.add(role, text, values);
        };
        for (request, _) in self.ahead() {
            match request {
                Request::Query { text } => {
                    add(&mut fingerprints, text.get(self.cursor.skip..).unwrap_or_default(), b"");
                    break;
                }
                Request::Parse { name, text, .. } => parsed.push((name, text)),
                Request::Bind { statement: name, values, .. } => {
                    let known = self.statements.get(name);
                    let known = known.filter(|it| !matches!(it.kind, Kind::Control(_)));
                    let text = parsed.iter().rfind(|it| it.0 == name).map(|it| it.1);
                    if let Some(text) = text.or(known.map(|it| &*it.text)) {
                        add(&mut fingerprints, text, values);
                    }
                    binds += 1;
                }
                Request::Sync => break,
                _ => {}
            }
        }
        // Within a block, Parse takes the snapshot.
        if fingerprints.is_empty()
            && matches!(self.transaction, Transaction::Deferred)
            && self.postponed.is_none()
        {
            parsed.iter().for_each(|(_, text)| fingerprints.add(role, text, b""));
        }
        if !modifies {
            fingerprints.add_outline((binds, matches!(self.transaction, Transaction::None)));
        }
        fingerprints
    }

    pub fn has_handed_off(&self) -> bool {
        matches!(self.phase, Phase::Certifying(_))
    }
}
