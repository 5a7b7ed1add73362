//! What a member does about a minor release of PostgreSQL that is installed on its machine.
//!
//! A running server loads libraries such as PL/pgSQL's from the installed files, and those of another release may not
//! fit it. So members restart by themselves, one at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_link::Release;
use interlock_writeset::{MemberId, Position};
use tokio::time::sleep;

use crate::member::Member;
use crate::storage::files::in_background;
use crate::{Listing, State, Status, stop_hazard};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Shorter than any state transfer.
const RECIPIENT_LOOK_EVERY: Duration = Duration::from_millis(100);

/// Lets the installation finish, and the others learn that this member is due.
const SETTLED_AFTER: Duration = Duration::from_secs(3);

/// How long a member that is not online is waited for, if the group can spare this one as well.
const ABSENCE_WAIT_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub struct Releases {
    /// The one that was last started.
    pub running: Option<Release>,
    installed: Option<Release>,
    /// A member with a later one, which has copied the database from here and is not yet online.
    pub updated_recipient: Option<MemberId>,
}

impl Releases {
    /// An earlier release would not be allowed to start.
    pub fn is_restart_due(self) -> bool {
        self.running.is_some() && self.installed > self.running
    }

    pub fn warning(self) -> Option<String> {
        let (running, installed) = self.running.zip(self.installed).filter(|it| it.0 != it.1)?;
        let remedy = match installed > running {
            true => "it restarts as soon as the group can spare it".into(),
            false => format!("install {running} or later again"),
        };
        Some(format!("it runs PostgreSQL {running}, but {installed} is installed; {remedy}"))
    }
}

/// Returns when the member should restart.
pub async fn await_turn(member: &Member) {
    let (mut examined, mut waiting_since) = (None, Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let stamp = member.postgres.installation_stamp();
        if stamp != examined {
            let postgres = member.postgres.clone();
            let installed = in_background(move || postgres.installed_release()).await.ok();
            member.releases.lock().installed = installed;
            (examined, waiting_since) = (installed.and(stamp), Instant::now());
        }
        // One whose PostgreSQL is down starts the installed release anyway.
        if !member.releases.lock().is_restart_due() || !member.status().is_restart_due {
            waiting_since = Instant::now();
        } else if waiting_since.elapsed() >= SETTLED_AFTER {
            let (id, group) = (member.config.id, member.group().await);
            if others(id, &group).flatten().any(|it| it.is_restart_due && it.id < id) {
                waiting_since = Instant::now();
            } else if others(id, &group).all(|it| it.is_some_and(is_back))
                || waiting_since.elapsed() >= ABSENCE_WAIT_MAX && stop_hazard(id, &group).is_none()
            {
                return;
            }
        }
    }
}

/// A member that is out of service cannot refuse a schema change, and each that runs on an earlier release costs it
/// another copy. So its donor refuses them for it, until it is online or falls silent. No commit fails for a replica's sake.
pub async fn watch_recipients(member: Arc<Member>) {
    let mut recipients = BTreeSet::new();
    loop {
        sleep(RECIPIENT_LOOK_EVERY).await;
        recipients.extend(member.donations.recipient());
        if recipients.is_empty() {
            continue;
        }
        let (group, own) = (member.group().await, member.releases.lock().running);
        let is_updated_and_behind = |it: &Status| {
            let release = it.postgres_release.as_deref().and_then(Release::parse);
            it.state != State::Online && release > own
        };
        recipients.retain(|&id| {
            let mut voters = group.iter().filter(|it| !it.is_replica_in(&group));
            voters.any(|it| it.id == id && it.status.as_ref().is_some_and(is_updated_and_behind))
        });
        member.releases.lock().updated_recipient = recipients.first().copied();
        sleep(LOOK_EVERY).await;
    }
}

fn others(id: MemberId, group: &[Listing]) -> impl Iterator<Item = Option<&Status>> {
    group.iter().filter(move |it| it.id != id).map(|it| it.status.as_ref())
}

fn is_back(status: &Status) -> bool {
    status.state == State::Online && !status.suspect
}

/// Whether another member's database has the commit at this position, or is about to. Only a majority can say no.
pub async fn is_kept_elsewhere(member: &Member, position: Position) -> bool {
    loop {
        let (id, voters, group) = (member.config.id, member.status().voters, member.group().await);
        let heard = || others(id, &group).flatten();
        if heard().any(|it| it.applied >= position || it.takes_writes()) {
            return true;
        }
        // One whose PostgreSQL is down cannot say how far its database has got.
        let knows = |it: &&Status| voters.contains(&it.id) && it.replication.is_some();
        if 2 * (heard().filter(knows).count() + usize::from(voters.contains(&id))) > voters.len() {
            return false;
        }
        sleep(LOOK_EVERY).await;
    }
}
