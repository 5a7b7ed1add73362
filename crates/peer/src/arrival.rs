//! Finds out which members have stored the generation in which this one started as a suspect.
//!
//! It is cleared only once most have, so that a disk which it has left behind finds no majority. The
//! leader passes the question on, and the answers back, so a link that is down delays nobody.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use interlock_writeset::{MemberId, codec};
use serde::{Deserialize, Serialize};
use tokio::time::MissedTickBehavior;

use crate::shared::Shared;

const CHANNEL: u8 = 0xfe;

const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    suspect: MemberId,
    generation: u64,
    /// None in a question.
    stored_by: Option<MemberId>,
}

/// Answers other suspects, and asks about `own` generation for as long as this member is one.
pub async fn exchange(shared: Arc<Shared>, own: Option<u64>) {
    let (network, id) = (&shared.network, shared.network.id);
    let tell = |to, note: Note| network.tell(to, CHANNEL, &codec::encode(&note).into());
    let (mut notes, mut ticks) = (network.listen(CHANNEL), tokio::time::interval(ASK_EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut informed = BTreeSet::new();
    loop {
        let (from, note) = tokio::select! {
            Some(note) = notes.recv() => note,
            _ = ticks.tick() => {
                if let Some(generation) = own.filter(|_| shared.status.borrow().suspect)
                    && network.linked().iter().any(|member| !informed.contains(member))
                {
                    tell(None, Note { suspect: id, generation, stored_by: None });
                }
                continue;
            }
        };
        let Ok(note @ Note { suspect, generation, stored_by }) = codec::decode(&note) else {
            continue;
        };
        match stored_by {
            None if suspect == id => {}
            None => {
                if from == suspect && shared.status.borrow().leader == Some(id) {
                    tell(None, note);
                }
                if store(&shared, suspect, generation).await {
                    tell(Some(from), Note { stored_by: Some(id), ..note });
                }
            }
            Some(_) if suspect != id => tell(Some(suspect), note),
            Some(member) => {
                if Some(generation) == own && informed.insert(member) {
                    let informed = informed.clone();
                    shared.submit(move |node| node.set_informed(informed));
                }
            }
        }
    }
}

async fn store(shared: &Shared, member: MemberId, generation: u64) -> bool {
    let generations = shared.storage.generations.clone();
    generations.hear(&[(member, generation)].into());
    generations.has_saved(member, generation)
        || matches!(tokio::task::spawn_blocking(move || generations.save()).await, Ok(Ok(())))
}

#[cfg(test)]
mod format_tests {
    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::current::<super::Note>("arrival-note");
    }
}
