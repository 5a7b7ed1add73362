//! Shows the lock manager's screen the write sets that this member appends as the leader.
//! See `crates/locks/README.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use interlock_locks::{EntryId, Screen, Unlocked};
use interlock_peer::{Index, Peer, Proposal, Stamper, Term};
use interlock_writeset::{WriteSet, codec};
use parking_lot::{Mutex, MutexGuard};

use crate::command::Command;
use crate::jobs::JobCommand;

/// How long a write set that was not screened waits before it is submitted again: this at first, and
/// twice as long each further time, up to the second.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(32);

/// This member's screen. It stamps no more once this is dropped.
pub struct SharedScreen(Arc<ScreenStamper>);

#[derive(Default)]
struct ScreenStamper(Mutex<Screen>);

impl SharedScreen {
    pub fn install(peer: &Peer) -> Self {
        let stamper = Arc::<ScreenStamper>::default();
        peer.set_stamper(stamper.clone());
        Self(stamper)
    }

    pub fn lock(&self) -> MutexGuard<'_, Screen> {
        self.0.0.lock()
    }

    pub fn clear(&self) {
        // The old one is freed after the lock.
        let _old = std::mem::take(&mut *self.lock());
    }
}

impl Drop for SharedScreen {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Stamper for ScreenStamper {
    fn is_active(&self) -> bool {
        self.0.lock().is_stamping()
    }

    fn stamp(&self, term: Term, index: Index, proposal: &Proposal) -> Option<Bytes> {
        let commands = (0..).zip(&proposal.commands);
        let sets = commands.filter_map(|(number, bytes)| unlocked(number, bytes)).collect();
        let stamp = self.0.lock().stamp(EntryId { term, index }, proposal.member, sets)?;
        Some(codec::encode(&stamp).into())
    }
}

fn unlocked(command: u32, bytes: &[u8]) -> Option<Unlocked> {
    let (_, decoded) = Command::decode(bytes).ok()?;
    let write_set = match decoded {
        Command::UnlockedWrite(write_set) => write_set,
        Command::UnlockedJob(.., JobCommand::Prepare(prepare)) => prepare.write_set,
        Command::UnlockedJob(_, owner, JobCommand::Reserve(claims) | JobCommand::List(claims)) => {
            return Some(Unlocked { command, owner, claims });
        }
        _ => return None,
    };
    let set: WriteSet = codec::decode(write_set).ok()?;
    let claims = set.all_claims().map(|(_, claim)| claim).collect();
    Some(Unlocked { command, owner: set.locks.map(|held| held.owner), claims })
}

/// The waits of one write set for a leader that screens.
pub struct Backoff(Duration);

impl Backoff {
    pub const FIRST: Self = Self(PAUSE_MIN);

    pub async fn wait(&mut self) {
        tokio::time::sleep(self.0).await;
        self.0 = PAUSE_MAX.min(2 * self.0);
    }
}
