//! Watches the members themselves, which is possible only for groups of `interlock dev`.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use interlock_dev::{DevGroup, MemberId, MemberStatus, map_in_parallel};
use serde::Serialize;

use crate::stage::Stage;

/// Groups that are asked at once.
const THREADS: usize = 4;

#[derive(Serialize)]
pub struct Observation {
    pub second: f64,
    /// With several groups, the lag is the worst among the members of that number.
    pub members: Vec<MemberFigures>,
}

#[derive(Serialize)]
pub struct MemberFigures {
    pub id: MemberId,
    pub lag: Option<u64>,
    /// What the certifier remembers, in claims and outcomes.
    pub history: Option<u64>,
    pub member_bytes: u64,
    pub postgres_bytes: u64,
}

/// Looks once a second until `is_over`, and notes each change of state or of leader.
pub fn observe(
    groups: &[DevGroup],
    stage: &Stage,
    is_over: &AtomicBool,
) -> Result<Vec<Observation>> {
    let mut observations = Vec::new();
    let mut known: Vec<MemberStatus> = Vec::new();
    while let (Some(first), false) = (groups.first(), is_over.load(Ordering::Relaxed)) {
        let statuses = map_in_parallel(groups, THREADS, DevGroup::status);
        let statuses = statuses.into_iter().collect::<Result<Vec<_>>>()?.concat();
        if groups.len() == 1 {
            note_changes(stage, &mut known, &statuses);
        }
        let figures = |id| {
            let namesakes = || statuses.iter().filter(move |member| member.id == id);
            let (member_bytes, postgres_bytes) = first.private_bytes(id);
            MemberFigures {
                id,
                lag: namesakes().filter_map(|member| member.lag).max(),
                history: namesakes().filter_map(history).max(),
                member_bytes,
                postgres_bytes,
            }
        };
        let second = stage.now();
        let members = first.members().into_iter().map(figures).collect();
        observations.push(Observation { second, members });
        stage.sleep_until(second as u64 + 1);
    }
    Ok(observations)
}

fn history(member: &MemberStatus) -> Option<u64> {
    Some(member.answer.as_ref()?.replication.as_ref()?.tally.history)
}

fn note_changes(stage: &Stage, known: &mut Vec<MemberStatus>, now: &[MemberStatus]) {
    if known.is_empty() {
        return known.extend_from_slice(now);
    }
    // Silence is no news: whoever silenced the member has said so.
    for (before, after) in known.iter_mut().zip(now).filter(|(_, after)| after.answer.is_some()) {
        if after.state != before.state {
            stage.note(format!("member {} is {}", after.id, after.state));
        }
        if after.leader && !before.leader {
            stage.note(format!("member {} leads", after.id));
        }
        before.clone_from(after);
    }
}
