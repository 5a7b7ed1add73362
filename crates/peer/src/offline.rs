//! What is done to a log while its member is not running.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use interlock_consensus::{MEMBERS_MAX, Membership};
use interlock_logstore::{Directory, Disk, Limits, Log, LogError};
use interlock_writeset::{MemberId, codec};

use crate::{GroupId, Index, PeerError};

/// Holds the survivors of a forced recovery, until the log itself says that they are the group.
const SURVIVORS: &str = "survivors";

/// Writes the log with which each founder of a group starts. They all get the same.
pub fn found(
    log_dir: &Path,
    group: GroupId,
    members: &[(MemberId, String)],
) -> Result<(), PeerError> {
    let membership = Membership::of_voters(members);
    if !membership.is_valid() || membership.voters.len() != members.len() {
        let reason =
            format!("a group needs 1 to {MEMBERS_MAX} members, with distinct ids from 1 up");
        return Err(PeerError::Invalid(reason));
    }
    let disk = Arc::new(Directory::lock(log_dir).map_err(LogError::Io)?);
    let (mut log, _) = Log::open(disk, group.0, Limits::retaining(u64::MAX), |_| false)?;
    if log.shelf().outline().last() > 0 {
        return Err(PeerError::Invalid(format!("\"{}\" already holds a log", log_dir.display())));
    }
    Ok(log.write([membership.founding_write()])?)
}

/// What a forced recovery gives up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The end of this member's log. Whatever the lost members committed beyond the longest log
    /// among the survivors is gone.
    pub last: Index,
    /// They will not be heard again, unless they are wiped and added anew.
    pub expelled: Vec<MemberId>,
}

/// Declares all members but `survivors` gone for good. It is enough to do this to one survivor:
/// once it is started and all the survivors are up, they go on from the longest log among them.
pub fn force_recover(log_dir: &Path, survivors: &[MemberId]) -> Result<Recovery, PeerError> {
    let disk = Directory::lock(log_dir).map_err(LogError::Io)?;
    let outline = Log::inspect(&disk)?;
    let membership = Membership::committed_in(&outline);
    let survivors: BTreeSet<MemberId> = survivors.iter().copied().collect();
    let invalid = |reason: String| Err(PeerError::Invalid(reason));
    if let Some(unknown) = survivors.iter().find(|id| !membership.addresses.contains_key(id)) {
        return invalid(format!("member {unknown} is not in the group that this log knows"));
    }
    if survivors.is_empty() || membership.voters.is_subset(&survivors) {
        return invalid("the survivors must be some of the members, but not all voters".into());
    }
    write_survivors(&disk, &survivors).map_err(LogError::Io)?;
    let expelled = membership.addresses.into_keys().filter(|id| !survivors.contains(id)).collect();
    Ok(Recovery { last: outline.last(), expelled })
}

fn write_survivors(disk: &dyn Disk, survivors: &BTreeSet<MemberId>) -> io::Result<()> {
    let file = disk.create("survivors.new")?;
    file.write_at(&codec::encode(survivors), 0)?;
    file.sync()?;
    disk.rename("survivors.new", SURVIVORS)?;
    disk.sync()
}

pub(crate) fn read_survivors(disk: &dyn Disk) -> io::Result<Option<BTreeSet<MemberId>>> {
    let file = match disk.open(SURVIVORS) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    let mut bytes = vec![0; file.size_bytes()?.min(4096) as usize];
    file.read_at(&mut bytes, 0)?;
    codec::decode(&bytes).map(Some).map_err(io::Error::other)
}

pub(crate) fn remove_survivors(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SURVIVORS)?;
    disk.sync()
}
