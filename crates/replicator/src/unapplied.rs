//! Counts the commits that a stopped member has in its log, and not in its database.

use std::path::Path;

use interlock_writeset::Position;

use crate::apply::Task;
use crate::state_machine::Step;
use crate::{Failure, checkpoint};

/// How many commits after `applied` the log holds, or would hold if all of it were committed.
pub async fn count_unapplied(
    checkpoint_dir: &Path,
    log_dir: &Path,
    group: u128,
    applied: Position,
) -> Result<u64, Failure> {
    let mut machine = checkpoint::load(checkpoint_dir, group).await?;
    let mut is_sound = machine.stored <= applied;
    let mut count = 0;
    let mut note = |step: Step| {
        if let Some(Task::Apply(work)) = step.effect.task
            && step.position > applied
        {
            count += u64::from(!work.changes.is_empty() || work.job.is_some());
        }
    };
    let scanned = interlock_peer::inspect_entries(log_dir, machine.index, |entry| {
        is_sound &= machine.read(entry, &mut note).is_ok();
    });
    scanned.map_err(|error| Failure::Damaged(error.to_string()))?;
    match is_sound {
        true => Ok(count),
        false => Err(Failure::Damaged("the log does not continue the database".into())),
    }
}
