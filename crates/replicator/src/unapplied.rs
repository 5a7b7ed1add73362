//! Tells what the log of a stopped member holds that its database does not.

use std::path::Path;

use interlock_writeset::Position;

use crate::apply::ApplyTask;
use crate::state_machine::CommandResult;
use crate::{Failure, checkpoint};

/// Counts the commits after `applied`, to the very end of the log. Other members may have
/// acknowledged entries that this one does not know to be committed.
pub async fn count_unapplied(
    checkpoint_dir: &Path,
    log_dir: &Path,
    group: u128,
    applied: Position,
) -> Result<u64, Failure> {
    let mut machine = checkpoint::load(checkpoint_dir, group).await?;
    let mut is_sound = machine.stored <= applied;
    let mut count = 0;
    let mut note = |result: CommandResult| {
        if let Some(ApplyTask::Apply(work)) = result.effect.task
            && result.position > applied
        {
            count += u64::from(!work.changes.is_empty() || work.job.is_some());
        }
    };
    let scanned = interlock_peer::scan_log(log_dir, machine.index, |entry| {
        is_sound &= machine.read(entry, &mut note).is_ok();
    });
    match scanned.map_err(|error| Failure::Damaged(error.to_string()))? && is_sound {
        true => Ok(count),
        false => Err(Failure::Damaged("the log does not continue the database".into())),
    }
}
