//! Keeps a member that cannot report from being waited for: one that has no database, or has long been silent.
//!
//! The first may be unable to propose, so it tells the others, and they log its absence. The second
//! may still be running, and then stops when it reads of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlock_peer::transfer::View;
use interlock_peer::{Index, Peer};
use interlock_writeset::{MemberId, codec};

use super::VoidCommand;
use crate::command::Command;
use crate::state::Shared;
use crate::{Failure, Standing};

const ABSENCE_CHANNEL: u8 = 12;

const LOOK: Duration = Duration::from_secs(1);

/// Says that this member ran no PostgreSQL when `view` was taken. So every `Start` of its own that
/// was committed by then belongs to a life that is over. The note may be lost: repeat it.
pub fn tell_absence(peer: &Peer, view: &View) {
    for &other in &view.others {
        peer.tell(Some(other), ABSENCE_CHANNEL, codec::encode(&view.commit).into());
    }
}

pub async fn log_absences(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut notes = shared.peer.listen(ABSENCE_CHANNEL);
    let mut logged = BTreeMap::new();
    while let Some((member, note)) = notes.recv().await {
        let (changed_at, read_by) = *shared.voiding.last_change.lock();
        if !shared.voiding.members.lock().contains(&member) {
            if logged.remove(&member).is_some() {
                tracing::info!("member {member} is not waited for until it has a database");
            }
            continue;
        }
        if codec::decode(&note).is_ok_and(|commit: Index| commit >= read_by)
            && shared.standing() == Standing::Online
            && logged.insert(member, changed_at) != Some(changed_at)
        {
            shared.announce(Command::Void(VoidCommand::Absent { member, changed_at }));
        }
    }
    Ok(())
}

/// Logs the absence of each member that nobody has heard for `silence_max`. It counts looks and not
/// time, so that a pause of this machine counts as one.
pub async fn log_silences(shared: Arc<Shared>) -> Result<(), Failure> {
    let mut silences = BTreeMap::<MemberId, Duration>::new();
    loop {
        tokio::time::sleep(LOOK).await;
        let (changed_at, _) = *shared.voiding.last_change.lock();
        let members = shared.voiding.members.lock().clone();
        let is_silent = |member: &MemberId| {
            *member != shared.config.member
                && shared.standing() == Standing::Online
                && shared.monitor.lock().standing_of(shared.now(), *member).is_none()
        };
        for (member, silence) in &silences {
            if *silence >= shared.config.silence_max && !members.contains(member) {
                tracing::info!("member {member} has long been silent, and is not waited for");
            }
        }
        let longer = |member| (member, silences.get(&member).map_or(LOOK, |it| *it + LOOK));
        silences = members.into_iter().filter(is_silent).map(longer).collect();
        // One at a time, since the first would make the others stale.
        if let Some((&member, _)) = silences.iter().find(|it| *it.1 >= shared.config.silence_max) {
            shared.announce(Command::Void(VoidCommand::Absent { member, changed_at }));
        }
    }
}
