//! Keeps a member that has no database from being waited for. It serves nobody, and cannot report.
//!
//! It may be unable to propose, so it tells the others, and they log its absence.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlock_peer::transfer::View;
use interlock_peer::{Index, Peer};
use interlock_writeset::codec;

use super::VoidCommand;
use crate::command::Command;
use crate::state::Shared;
use crate::{Failure, Standing};

const ABSENCE_CHANNEL: u8 = 12;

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
