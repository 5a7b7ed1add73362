//! Rolls an upgrade of Interlock or of PostgreSQL through the group, a step at a time, between the faults of a run.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use interlock_dev::{DevGroup, MemberId, MemberStatus, wait_until};

use crate::fault::Fault;
use crate::history::Member;
use crate::trial::{PATIENCE, Trial};

/// The share of the run within which the steps are taken. The rest is spent in the new format.
const UPGRADE_SHARE: f64 = 0.7;

enum Step {
    /// Installs an executable, so that a fault which kills the member brings it back on that.
    Install(Member, PathBuf),
    Restart(Member),
    Finalize,
}

/// The steps of an upgrade that have yet to be taken.
pub struct RollingUpgrade {
    steps: VecDeque<Step>,
    step_count: usize,
}

impl RollingUpgrade {
    /// Plans to upgrade each member in turn, and to finalize. The first also goes back once.
    /// Without a `new` executable there is nothing to do.
    pub fn plan(group: &DevGroup, members: &[Member], new: Option<&Path>) -> Self {
        let Some(new) = new else { return Self { steps: VecDeque::new(), step_count: 0 } };
        let old = group.executable(MemberId(members[0]));
        let trial = [(members[0], new.to_owned()), (members[0], old)];
        let turns = trial.into_iter().chain(members.iter().map(|&id| (id, new.to_owned())));
        let steps = turns.flat_map(|(id, file)| [Step::Install(id, file), Step::Restart(id)]);
        let steps: VecDeque<_> = steps.chain([Step::Finalize]).collect();
        Self { step_count: steps.len(), steps }
    }

    /// Takes the steps that are due once `progress` of the run has passed, which goes from 0 to 1.
    /// Says whether it is time to finalize, which is left to [`Self::finalize_during`].
    pub fn advance(&mut self, trial: &mut Trial, group: &DevGroup, progress: f64) -> Result<bool> {
        let due = (self.step_count as f64 * progress / UPGRADE_SHARE).ceil() as usize;
        while self.step_count - self.steps.len() < due {
            match self.steps.front() {
                None => break,
                Some(Step::Finalize) => return Ok(true),
                Some(Step::Install(id, file)) => {
                    println!("          install {} on {id}", file.display());
                    group.install(MemberId(*id), file)?;
                }
                Some(&Step::Restart(id)) => {
                    println!("          restart {id}");
                    trial.endure(group, &Fault::Stop(vec![id]), Duration::ZERO)?;
                }
            }
            self.steps.pop_front();
        }
        Ok(false)
    }

    /// Finalizes while `fault` runs, trying one member after another until it has worked.
    pub fn finalize_during(
        &mut self,
        group: &DevGroup,
        fault: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        self.steps.clear();
        let members = group.members();
        let finalize = |&id: &MemberId| Some(group.admin(id).ok()?.finalize_upgrade().ok()?.to);
        let before = group.admin(members[0])?.status()?.format;
        let (endured, early) = thread::scope(|scope| {
            let early = scope.spawn(|| members.iter().find_map(finalize));
            (fault(), early.join().expect("finalizing does not panic"))
        });
        endured?;
        let mut format = early;
        let finalized = wait_until(PATIENCE, || {
            format = format.or_else(|| members.iter().find_map(finalize));
            Ok(format.is_some())
        });
        finalized.context("could not finalize the upgrade")?;
        let format = format.unwrap_or(before);
        println!("          finalized: from format {before} to format {format}");
        let knows = |it: &MemberStatus| it.answer.as_ref().is_some_and(|it| it.format == format);
        wait_until(PATIENCE, || Ok(group.status()?.iter().all(knows)))
            .context("not every member has learned of the new format")
    }

    /// Takes all steps that are left, in case the run was too short for them.
    pub fn complete(&mut self, trial: &mut Trial, group: &DevGroup) -> Result<()> {
        if self.advance(trial, group, 1.0)? {
            self.finalize_during(group, || Ok(()))?;
        }
        Ok(())
    }
}

/// Takes the members to a newer major version of PostgreSQL, one at a time.
pub struct PostgresUpgrade {
    pub major: u32,
}

impl PostgresUpgrade {
    /// Upgrades members until as many run the new version as are due once `progress` of the run has
    /// passed. A fault that puts back an old disk, or copies an old member's database, undoes an upgrade.
    pub fn advance(&self, trial: &mut Trial, group: &DevGroup, progress: f64) -> Result<()> {
        let members = group.members();
        let due = (members.len() as f64 * progress / UPGRADE_SHARE).ceil() as usize;
        let mut old = Vec::new();
        for &id in &members {
            if group.admin(id)?.status()?.postgres_version != Some(self.major) {
                old.push(id.0);
            }
        }
        for &id in old.iter().take(due.saturating_sub(members.len() - old.len())) {
            let step = Fault::UpgradePostgres(id, self.major);
            println!("          {step}");
            trial.endure(group, &step, Duration::ZERO)?;
        }
        Ok(())
    }

    /// Upgrades all members that are left, and sees that the schema can be changed again.
    pub fn complete(&self, trial: &mut Trial, group: &DevGroup) -> Result<()> {
        self.advance(trial, group, 1.0)?;
        let first = group.members()[0].0;
        wait_until(PATIENCE, || Ok(!has_mixed_versions(group, first)?))
            .context("the group does not know that its upgrade is over")?;
        println!("          all members run PostgreSQL {}", self.major);
        trial.endure(group, &Fault::Migrate(first), Duration::ZERO)
    }
}

/// Whether the group refuses schema changes, because its members run different versions of PostgreSQL.
pub fn has_mixed_versions(group: &DevGroup, member: Member) -> Result<bool> {
    let replication = group.admin(MemberId(member))?.status()?.replication;
    Ok(replication.is_some_and(|it| it.postgres_versions.are_mixed()))
}
