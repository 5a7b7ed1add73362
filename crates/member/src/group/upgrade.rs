//! Rolling upgrades of Interlock: raises the group's format, once every member's release supports it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use interlock_replicator::FORMAT_NEWEST;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::{Listing, migrations};

/// The name of this release.
pub const RELEASE: &str = match cfg!(feature = "next-release") {
    true => concat!(env!("CARGO_PKG_VERSION"), "+next"),
    false => env!("CARGO_PKG_VERSION"),
};

/// How often to look for a raise, while one is possible.
const POLL: Duration = Duration::from_millis(200);
const FOUNDING_POLL: Duration = Duration::from_millis(20);

/// How long the other founders leave a new group's raise to its leader. A second raise does no harm.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);

/// The group's format before and after `interlock upgrade finalize`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRaise {
    pub from: u32,
    pub to: u32,
}

impl FormatRaise {
    /// The raise that these members' releases allow, which is none if `from` equals `to`. The error
    /// says who is in the way. One that does not answer is, since it may be going back. A replica never
    /// is: it stops at the raise until it is upgraded.
    pub fn allowed_by(group: &[Listing]) -> Result<Self, String> {
        let counted = || group.iter().filter(|listing| !listing.is_replica_in(group));
        let statuses = || counted().filter_map(|listing| listing.status.as_ref());
        let newest = || statuses().map(|status| status.format_newest);
        let wanted = newest().max().unwrap_or_default();
        let from = statuses().filter_map(|status| status.format).max().unwrap_or(wanted);
        let obstacle = |Listing { id, status }: &Listing| match status {
            None => Some(format!("member {id} does not answer")),
            Some(it) if it.format_newest <= from => {
                Some(format!("member {id} runs {}", it.version))
            }
            Some(_) => None,
        };
        let obstacles: Vec<_> = counted().filter_map(obstacle).collect();
        match wanted <= from || obstacles.is_empty() {
            true => Ok(Self { from, to: newest().min().unwrap_or(from).max(from) }),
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
    if replicator.is_replica() {
        return Err(Error::Refused("cannot finalize on a replica; run this on a voter".into()));
    }
    replicator.synchronize().await.map_err(failed("catch up with the group"))?;
    let raise = FormatRaise::allowed_by(&member.group().await).map_err(|obstacle| {
        Error::Refused(format!("cannot finalize: {obstacle}. Start, upgrade or remove those first"))
    })?;
    if raise.to > raise.from {
        raise_to(member, raise.to).await?;
    }
    Ok(raise)
}

async fn raise_to(member: &Member, format: u32) -> Result<()> {
    // Once the script is in the log, its failure would stop every member.
    let script = migrations::rehearse(&member.postgres.connect().await?, format).await;
    let script =
        script.map_err(|error| Error::Failed(format!("{error}; nothing was finalized")))?;
    member.replicator()?.raise_format(format, &script).await.map_err(|error| {
        Error::Failed(format!("{error}. It may yet take effect; run this command again"))
    })?;
    member.dir.raise_format(format)
}

/// Brings a group that this release has founded to the format of its founders' labels. No older
/// release can be among its members, so a majority will do.
pub async fn finish_founding(member: &Member) -> Infallible {
    let began = Instant::now();
    let step = async || {
        let (replicator, label) = (member.replicator()?, member.dir.format()?);
        let leads = member.peer()?.status().borrow().leader == Some(member.config.id);
        let may_raise = member.could_commit() && (leads || began.elapsed() > LEADER_PATIENCE);
        if replicator.format() < label && may_raise && !replicator.is_replica() {
            raise_to(member, label).await?;
        }
        if replicator.format() >= label {
            replicator.synchronize().await.map_err(failed("catch up with the group"))?;
            member.set_founding(false);
        }
        Ok::<_, Error>(())
    };
    while member.is_founding() {
        let _ = step().await;
        tokio::time::sleep(FOUNDING_POLL).await;
    }
    std::future::pending().await
}

/// Labels the data directory with each format that the group goes on to, so that an older release
/// refuses it untouched.
pub async fn follow(member: &Member) -> Infallible {
    let step = || {
        let format = member.replicator()?.format();
        if format > member.dir.format()? {
            member.dir.raise_format(format)?;
        }
        Ok::<_, Error>(format)
    };
    while !step().is_ok_and(|format| format == FORMAT_NEWEST) {
        tokio::time::sleep(POLL).await;
    }
    std::future::pending().await
}
