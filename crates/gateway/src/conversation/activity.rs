//! What `interlock.clients` shows of a conversation.
//!
//! The conversation keeps this up to date in memory that it shares with its loop, so a listing
//! wakes no client. A statement costs a copy of its start, into a buffer that is kept.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use interlock_link::{ClientState, ClientWait};
use interlock_wire::frontend::Request;

use super::requests::ClientMessage;
use super::transaction::Block;
use super::{ClientTransaction, Conversation, Need, Parameters, Phase};
use crate::pool::LeaseActivity;

/// As PostgreSQL's `track_activity_query_size` is by default.
pub const QUERY_BYTES_MAX: usize = 1024;

/// What a client is doing, as of the last time that its task ran.
#[derive(Default)]
pub struct ClientActivity {
    pub state: ClientState,
    pub state_at: Duration,
    pub waits_for: Option<ClientWait>,
    pub transaction_at: Option<Duration>,
    pub query: Vec<u8>,
    pub query_at: Option<Duration>,
    /// The settings that the client has been told of, among them `application_name`.
    pub parameters: Parameters,
    /// The offset of the message that `query` came from. A message that waits is looked at often.
    noted: Option<u64>,
}

impl Conversation {
    /// Begins to keep a record of the client's activity, and returns it.
    pub fn track_activity(&mut self, now: Duration) -> Rc<RefCell<ClientActivity>> {
        let parameters = self.parameters_told.clone();
        let activity = ClientActivity { state_at: now, parameters, ..ClientActivity::default() };
        self.tracked.insert(Rc::new(RefCell::new(activity))).clone()
    }

    /// Records the statement that a message has or names, if any.
    pub(super) fn note_query(&self, message: ClientMessage, now: Duration) {
        let Some(mut activity) = self.tracked.as_ref().map(|it| it.borrow_mut()) else { return };
        let text = match message.request {
            _ if activity.noted == Some(message.at) => return,
            Request::Query { text } | Request::Parse { text, .. } => text,
            Request::Bind { statement, .. } => {
                self.statements.get(statement).map_or(&[][..], |it| &it.text)
            }
            _ => return,
        };
        activity.noted = Some(message.at);
        activity.query.clear();
        activity.query.extend_from_slice(&text[..text.len().min(QUERY_BYTES_MAX)]);
        (activity.state, activity.state_at) = (ClientState::Active, now);
        activity.query_at = Some(now);
        if self.is_between_transactions() || activity.transaction_at.is_none() {
            activity.transaction_at = Some(now);
        }
    }

    /// Records the state in which the client's task goes to sleep. `queue` is what it waits for if
    /// it needs a backend.
    pub fn note_state(&self, queue: ClientWait, now: Duration) {
        let Some(mut activity) = self.tracked.as_ref().map(|it| it.borrow_mut()) else { return };
        let is_answering = !self.expected.is_empty();
        activity.waits_for = match self.need {
            Need::Barrier => Some(ClientWait::Barrier),
            Need::Backend => Some(queue),
            Need::Verdict => Some(ClientWait::Verdict),
            Need::Convoy => Some(ClientWait::Convoy),
            _ if self.is_output_full() => Some(ClientWait::Client),
            _ => (is_answering && self.activity() == LeaseActivity::AwaitingClient)
                .then_some(ClientWait::Client),
        };
        let is_busy = is_answering || !matches!(self.phase, Phase::Serving);
        let state = match &self.transaction {
            _ if is_busy || activity.waits_for.is_some() => ClientState::Active,
            ClientTransaction::None | ClientTransaction::Doomed { block: Block::Outside, .. } => {
                ClientState::Idle
            }
            ClientTransaction::Deferred => ClientState::IdleInTransaction,
            ClientTransaction::Running(it) if !it.errors.is_in_failed_block => {
                ClientState::IdleInTransaction
            }
            _ => ClientState::IdleInFailedTransaction,
        };
        if state != activity.state {
            (activity.state, activity.state_at) = (state, now);
            activity.transaction_at.take_if(|_| state == ClientState::Idle);
        }
    }
}
