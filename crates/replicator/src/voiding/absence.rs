//! Keeps a member that cannot report from being waited for.
//!
//! One that has no database may be unable to propose, so it tells the others, and they log its
//! absence. The leader logs that of one that is long out of touch. If such a member still runs, it
//! reads of its absence before any later commit, and starts anew.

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

/// A member that has spoken this recently is running.
const HEARD_LATELY: Duration = Duration::from_secs(2);

/// A member that was only cut off must read its whole backlog before it applies any, once it has been
/// called absent. So a brief cut is waited out. Tests may halve this a few times.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const HALVINGS_MAX: u32 = 3;

const LOOK_EVERY: Duration = Duration::from_secs(1);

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

/// Silence is counted in looks, so that a pause of this member's own makes nobody absent.
pub async fn log_silences(shared: Arc<Shared>) -> Result<(), Failure> {
    let (me, mut silences) = (shared.config.member, BTreeMap::new());
    let silence_max = SILENCE_MAX / (1 << shared.config.thresholds.halvings.min(HALVINGS_MAX));
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let (changed_at, _) = *shared.voiding.last_change.lock();
        let members = shared.voiding.members.lock().clone();
        let (present, silent): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|&it| it == me || is_in_touch(&shared, it));
        silences.retain(|member, _| silent.contains(member));
        // A majority keeps its say, or one member's damaged copy could void a sound commit.
        let group = shared.peer.status().borrow().clone();
        let voters = present.iter().filter(|it| group.voters.contains(it)).count();
        if 2 * voters <= group.voters.len() || shared.standing() != Standing::Online {
            continue;
        }
        let leads = group.leader == Some(me);
        for member in silent {
            let silence = silences.entry(member).or_insert(Duration::ZERO);
            *silence += LOOK_EVERY;
            if leads && *silence >= silence_max {
                shared.announce(Command::Void(VoidCommand::Absent { member, changed_at }));
            }
        }
    }
}

/// Whether `member` is running, is heard here, and hears this one.
pub fn is_in_touch(shared: &Shared, member: MemberId) -> bool {
    let monitor = shared.monitor.lock();
    let others = monitor.others(shared.now());
    others.iter().any(|it| it.member == member && it.silent_for < HEARD_LATELY)
        && monitor.is_heard_by(member, HEARD_LATELY)
}
