//! Upgrades of Interlock itself: which release this is, and raising the group's format version.

use std::convert::Infallible;
use std::time::Duration;

use interlock_link::served_databases;
use interlock_replicator::{FORMATS, Replicator, upgrade_sql};
use interlock_writeset::FormatVersion;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::{MemberListing, Status};

/// The name of this release.
#[cfg(not(feature = "next-release"))]
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
#[cfg(feature = "next-release")]
pub const RELEASE: &str = concat!(env!("CARGO_PKG_VERSION"), "+next");

/// How long an upgrade's SQL waits for a client that is reading one of our views.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(5);

/// How often to look for a raise while one is possible, and how long to wait after a failure.
const POLL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// The group's format version before and after `interlock upgrade finalize`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRaise {
    pub from: FormatVersion,
    pub to: FormatVersion,
}

impl FormatRaise {
    /// The raise that these members' releases allow, which is none if `from` equals `to`. The error
    /// says who is in the way. This only advises the operator: the leader decides.
    pub fn allowed_by(group: &[MemberListing]) -> Result<Self, String> {
        let statuses = || group.iter().filter_map(|listing| listing.status.as_ref());
        let newest = |status: &Status| status.supported_formats.newest;
        let from = statuses().map(|status| status.format).max().unwrap_or_default();
        let to = statuses().map(newest).min().unwrap_or(from).max(from);
        let Some(wanted) = statuses().map(newest).max().filter(|&wanted| wanted > from) else {
            return Ok(Self { from, to });
        };
        let obstacle = |MemberListing { id, status, .. }: &MemberListing| match status {
            None => Some(format!("member {id} does not answer")),
            Some(it) if newest(it) <= from => Some(format!("member {id} runs {}", it.version)),
            Some(_) => None,
        };
        let obstacles: Vec<_> = group.iter().filter_map(obstacle).collect();
        match obstacles.is_empty() {
            true => Ok(Self { from, to }),
            false => Err(format!(
                "format {wanted} needs every member to run a release that supports it, but {}",
                obstacles.join(", and ")
            )),
        }
    }
}

/// Raises the group to the newest format that all its members support, and returns once this member
/// has applied that.
pub async fn finalize(member: &Member) -> Result<FormatRaise> {
    let replicator = member.replicator()?;
    let catch_up =
        async || replicator.synchronize().await.map_err(failed("catch up with the group"));
    let raise = FormatRaise::allowed_by(&member.group().await).map_err(|obstacle| {
        Error::Refused(format!("cannot finalize: {obstacle}. Start, upgrade or remove those first"))
    })?;
    catch_up().await?;
    if raise.to > raise.from {
        // Once the SQL is in the log, its failure would stop every member.
        let trial = run_sql(member, &member.config.database, raise.to, "ROLLBACK").await;
        trial.map_err(|error| Error::Failed(format!("{error}; nothing was finalized")))?;
        member.peer()?.raise_format(raise.to).await.map_err(|error| {
            Error::Failed(format!("{error}. It may yet take effect; run this command again"))
        })?;
        catch_up().await?;
    }
    Ok(raise)
}

/// Follows each raise in the maintenance databases, which the log is not applied to.
pub async fn keep_maintenance_databases(member: &Member, replicator: &Replicator) -> Infallible {
    let mut reached = FormatVersion::FIRST;
    while reached < FORMATS.newest {
        let format = replicator.format();
        let upgrade = async {
            for database in served_databases(&member.config.database).skip(1) {
                run_sql(member, database, format, "COMMIT").await?;
            }
            Ok::<_, Error>(format)
        };
        if format > reached {
            match upgrade.await {
                Ok(format) => reached = format,
                Err(error) => {
                    tracing::warn!(%error, "could not upgrade a maintenance database");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
        sleep(POLL).await;
    }
    std::future::pending().await
}

/// Brings one of this member's databases up to format `to`, in a transaction that ends with `end`.
async fn run_sql(member: &Member, database: &str, to: FormatVersion, end: &str) -> Result<()> {
    let client = member.postgres.connect_to(database).await?;
    let transaction = async {
        let begin = format!(
            "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = {}",
            LOCK_WAIT_MAX.as_millis()
        );
        client.batch_execute(&begin).await?;
        let from: i32 = client.query_one(DATABASE_FORMAT_SQL, &[]).await?.get(0);
        client.batch_execute(&upgrade_sql(FormatVersion(from as u16), to)).await?;
        client.batch_execute(end).await
    };
    transaction.await.map_err(failed(&format!("run the SQL of format {to} in \"{database}\"")))
}

/// Selects the format that a database is in, or nothing from a plain PostgreSQL.
pub const DATABASE_FORMAT_SQL: &str =
    "SELECT extversion::int FROM pg_extension WHERE extname = 'interlock'";
