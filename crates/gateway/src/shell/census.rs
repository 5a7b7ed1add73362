//! Counts a role's clients in the whole group, for its `CONNECTION LIMIT`.
//!
//! A login first takes its place on this member, and then asks the others how many they have. So of
//! two that race for the last place at least one sees the other, and both may fail, as in PostgreSQL.
//! A member that is out of service or does not answer counts for nothing, since its clients are
//! about to need their places elsewhere.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use interlock_writeset::{MemberId, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::{Attachment, Shared};

/// How long a login waits for the other members. It then goes by the answers that it has.
const PATIENCE: Duration = Duration::from_millis(500);

/// A client that has just left one member may reach the next before the first has noticed. So a
/// login that finds no place counts once more, after this long.
const RECOUNT_AFTER: Duration = Duration::from_millis(50);

/// Roles go by name, since each member has its own OIDs.
#[derive(Serialize, Deserialize)]
enum Note<'a> {
    Question { number: u64, role: &'a str },
    Answer { number: u64, clients: usize },
}

#[derive(Default)]
pub struct Census {
    /// This member's clients by their role's OID, with its name at the last login.
    clients: Mutex<FxHashMap<u32, (String, usize)>>,
    /// The open questions, one for each login at most.
    questions: Mutex<FxHashMap<u64, mpsc::Sender<(MemberId, usize)>>>,
}

/// Counts a client against its role's limit until it is dropped.
pub struct RolePlace<'a> {
    census: &'a Census,
    oid: u32,
}

impl<'a> RolePlace<'a> {
    /// `None` if the role has `limit` clients already.
    pub async fn take(
        shared: &'a Shared,
        attachment: &Attachment,
        (oid, name): (u32, &str),
        limit: Option<usize>,
    ) -> Option<Self> {
        let Some(limit) = limit else { return Some(Self::add(&shared.census, oid, name).0) };
        for is_recount in [false, true] {
            if is_recount {
                sleep(RECOUNT_AFTER).await;
            }
            let (place, here) = Self::add(&shared.census, oid, name);
            let room = limit.checked_sub(here)?;
            if count_elsewhere(shared, attachment, name).await <= room {
                return Some(place);
            }
        }
        None
    }

    /// Also returns how many clients the role now has on this member.
    fn add(census: &'a Census, oid: u32, name: &str) -> (Self, usize) {
        let mut clients = census.clients.lock();
        let (last_name, count) = clients.entry(oid).or_default();
        name.clone_into(last_name);
        *count += 1;
        (Self { census, oid }, *count)
    }
}

impl Drop for RolePlace<'_> {
    fn drop(&mut self) {
        let mut clients = self.census.clients.lock();
        match clients.get_mut(&self.oid) {
            Some((_, count @ 2..)) => *count -= 1,
            _ => drop(clients.remove(&self.oid)),
        }
    }
}

async fn count_elsewhere(shared: &Shared, attachment: &Attachment, role: &str) -> usize {
    let mut awaited: BTreeSet<_> = shared.balance.balancer.lock().responsive().collect();
    let (sender, mut answers) = mpsc::channel(awaited.len().max(1));
    let number = rand::random();
    {
        let mut questions = shared.census.questions.lock();
        questions.retain(|_, it| !it.is_closed());
        questions.insert(number, sender);
    }
    for &member in &awaited {
        let question = codec::encode(&Note::Question { number, role });
        attachment.replicator.send_census_note(member, question.into());
    }
    let mut count = 0_usize;
    let gather = async {
        while !awaited.is_empty()
            && let Some((member, clients)) = answers.recv().await
        {
            if awaited.remove(&member) {
                count = count.saturating_add(clients);
            }
        }
    };
    let _ = timeout(PATIENCE, gather).await;
    count
}

/// Takes the other members' notes for as long as the attachment lasts.
pub async fn serve(shared: Arc<Shared>, attachment: Arc<Attachment>) {
    let (census, replicator) = (&shared.census, &attachment.replicator);
    let mut notes = replicator.census_notes();
    while !attachment.ended.load(SeqCst) {
        let Ok(note) = timeout(PATIENCE, notes.recv()).await else { continue };
        let Some((member, bytes)) = note else { return };
        match codec::decode(&bytes) {
            Ok(Note::Question { number, role }) => {
                let all = census.clients.lock();
                let clients = all.values().filter(|it| it.0 == role).map(|it| it.1).sum();
                let answer = codec::encode(&Note::Answer { number, clients });
                replicator.send_census_note(member, answer.into());
            }
            Ok(Note::Answer { number, clients }) => {
                if let Some(login) = census.questions.lock().get(&number) {
                    let _ = login.try_send((member, clients));
                }
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<Note>("census-note");
        interlock_golden::current::<crate::balance::Report>("load-report");
    }
}
