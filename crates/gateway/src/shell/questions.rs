//! What gateways ask one another about their clients. It bypasses the log, and so needs no majority.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use interlock_link::{ClientList, ClientScope};
use interlock_writeset::{MemberId, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::directory::{self, Signal};
use super::{Attachment, Shared};

/// Other members' questions that may be in hand. Further ones wait in the peer's queue.
const ANSWERING_MAX: usize = 256;

/// How soon [`serve`] notices that its attachment has ended.
const END_POLL_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// How many clients the role of this name has. Each member has its own OIDs.
    Count(String),
    List(ClientScope),
    Signal(Signal),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Count(usize),
    List(ClientList),
    /// Whether the client was there.
    Signaled(bool),
}

#[derive(Serialize, Deserialize)]
enum Note {
    Question(u64, Question),
    Reply(u64, Reply),
}

/// This member's questions that await replies. Each login and each backend has one at most.
#[derive(Default)]
pub struct OpenQuestions(Mutex<FxHashMap<u64, mpsc::Sender<Arrival>>>);

/// A reply, with who sent it and when it came.
type Arrival = (MemberId, Reply, Duration);

/// Each member's reply and when it came, or `None` if it did not come in time.
pub type Replies = BTreeMap<MemberId, Option<(Reply, Duration)>>;

/// Puts a question to other members, and waits for no longer than `patience`.
pub async fn ask(
    shared: &Shared,
    attachment: &Attachment,
    members: Vec<MemberId>,
    question: Question,
    patience: Duration,
) -> Replies {
    let mut replies: Replies = members.into_iter().map(|member| (member, None)).collect();
    if replies.is_empty() {
        return replies;
    }
    let (sender, mut inbox) = mpsc::channel(replies.len());
    let number = rand::random();
    {
        let mut open = shared.questions.0.lock();
        open.retain(|_, it| !it.is_closed());
        open.insert(number, sender);
    }
    let note = bytes::Bytes::from(codec::encode(&Note::Question(number, question)));
    replies.keys().for_each(|&to| attachment.replicator.send_gateway_note(to, note.clone()));
    let gather = async {
        while replies.values().any(Option::is_none)
            && let Some((member, reply, at)) = inbox.recv().await
        {
            replies.entry(member).and_modify(|it| *it = Some((reply, at)));
        }
    };
    let _ = timeout(patience, gather).await;
    replies
}

/// Takes the other members' notes for as long as the attachment lasts.
pub async fn serve(shared: Arc<Shared>, attachment: Arc<Attachment>) {
    let (mut notes, mut answering) = (attachment.replicator.gateway_notes(), JoinSet::new());
    while !attachment.ended.load(SeqCst) {
        let Ok(note) = timeout(END_POLL_PERIOD, notes.recv()).await else { continue };
        let Some((member, bytes)) = note else { return };
        match codec::decode(&bytes) {
            Ok(Note::Question(number, question)) => {
                while answering.try_join_next().is_some() {}
                if answering.len() >= ANSWERING_MAX {
                    answering.join_next().await;
                }
                let (shared, attachment) = (shared.clone(), attachment.clone());
                answering.spawn(async move {
                    let reply = Note::Reply(number, answer(&shared, &attachment, question).await);
                    attachment.replicator.send_gateway_note(member, codec::encode(&reply).into());
                });
            }
            Ok(Note::Reply(number, reply)) => {
                if let Some(asker) = shared.questions.0.lock().get(&number) {
                    let _ = asker.try_send((member, reply, super::now()));
                }
            }
            Err(_) => {}
        }
    }
}

async fn answer(shared: &Shared, attachment: &Attachment, question: Question) -> Reply {
    match question {
        Question::Count(role) => Reply::Count(shared.census.count(&attachment.roles, &role).await),
        Question::List(scope) => {
            Reply::List(directory::list_for_another(shared, attachment, scope).await)
        }
        Question::Signal(signal) => Reply::Signaled(directory::deliver(shared, signal).await),
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Note>("gateway-note");
        interlock_golden::current::<crate::balance::Report>("load-report");
    }
}
