//! Which major version of PostgreSQL each member runs, as the log knows it.
//!
//! Rows mean the same to every version, but a statement may not: versions accept different syntax,
//! check different rights and make up different names. So a job that holds one names the version that
//! it ran on, and is refused unless all members run that. A member announces an upgrade, and applies
//! the log up to there, before it changes its version. No such job is then left for it to replay.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use interlock_writeset::{JobSpec, MemberId};
use serde::{Deserialize, Serialize};

use crate::command::LogCommand;
use crate::state::ReplicatorState;
use crate::{CommitError, Failure, JobError, Replicator, ServiceState};

/// The pause after an announcement that did not get through.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What one member has announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostgresVersion {
    pub runs: u32,
    /// Differs from `runs` while the member is being upgraded.
    pub intends: u32,
}

/// The last announcement of each member. It is a function of the log alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostgresVersions(pub BTreeMap<MemberId, PostgresVersion>);

impl PostgresVersions {
    /// Whether the members run, or are about to run, more than one version.
    pub fn are_mixed(&self) -> bool {
        self.0.values().next().is_some_and(|first| !self.are_all(first.runs))
    }

    fn are_all(&self, major: u32) -> bool {
        self.0.values().all(|it| it.runs == major && it.intends == major)
    }

    /// The error for a job that some member's version could not be trusted to replay.
    pub(crate) fn refusal(&self, job: &JobSpec) -> Option<JobError> {
        job.postgres_major.filter(|&major| !self.are_all(major))?;
        let message = format!(
            "cannot commit {} while members run different major versions of PostgreSQL",
            job.label
        );
        let detail = format!("The versions are {self}. Finish the upgrade first.");
        Some(JobError::new("55000", &message, Some(&detail)))
    }
}

impl fmt::Display for PostgresVersions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(id, it): (&MemberId, &PostgresVersion)| match it.runs == it.intends {
            true => format!("{} on member {id}", it.runs),
            false => format!("{} going to {} on member {id}", it.runs, it.intends),
        };
        f.write_str(&self.0.iter().map(describe).collect::<Vec<_>>().join(", "))
    }
}

/// Logs this member's version whenever the log has another for it. That also takes back the
/// announcement of an upgrade that was given up, and corrects the log after a state transfer.
pub async fn keep_announced(shared: Arc<ReplicatorState>) -> Result<(), Failure> {
    let mut logged = shared.postgres_versions.subscribe();
    let mut wanted = shared.own_postgres_version.subscribe();
    let mut states = shared.service_states.subscribe();
    loop {
        let _ = states.wait_for(|&state| state == ServiceState::Online).await;
        let own = *wanted.borrow_and_update();
        if logged.borrow_and_update().0.get(&shared.config.member) == Some(&own) {
            tokio::select! {
                _ = logged.changed() => {}
                _ = wanted.changed() => {}
            }
        } else if shared.submit(LogCommand::PostgresVersion(own)).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

impl Replicator {
    /// Announces that this member is about to run `major`. Returns once its PostgreSQL has flushed
    /// the last schema change that can commit before all members run one version again.
    pub async fn announce_upgrade(&self, major: u32) -> Result<(), CommitError> {
        let shared = &self.shared;
        let own = PostgresVersion { runs: shared.config.postgres_major, intends: major };
        shared.own_postgres_version.send_replace(own);
        shared.submit(LogCommand::PostgresVersion(own)).await?;
        if own.runs != major {
            let mut jobs = shared.jobs.subscribe();
            let _ =
                jobs.wait_for(|all| all.iter().all(|it| it.spec.postgres_major.is_none())).await;
            self.checkpoint().await.map_err(|_| CommitError::Unknown)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_is_refused_unless_all_members_run_its_version_and_mean_to_stay() {
        let group = |versions: &[(u32, u32)]| {
            let announced =
                versions.iter().map(|&(runs, intends)| PostgresVersion { runs, intends });
            PostgresVersions((1..).map(MemberId).zip(announced).collect())
        };
        let refuses = |versions: &[(u32, u32)], postgres_major| {
            group(versions).refusal(&JobSpec { postgres_major, ..JobSpec::default() }).is_some()
        };
        assert!(!refuses(&[], Some(15)) && !refuses(&[(15, 15), (15, 15)], Some(15)));
        assert!(
            refuses(&[(15, 15), (15, 18)], Some(15)) && refuses(&[(18, 18), (15, 18)], Some(18))
        );
        assert!(refuses(&[(18, 18), (18, 18)], Some(15)), "its origin has yet to announce itself");
        assert!(!refuses(&[(15, 15), (18, 18)], None));
        assert!(group(&[(15, 18)]).are_mixed() && !group(&[(18, 18), (18, 18)]).are_mixed());
    }
}
