//! What is done to a log while its member is not running.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use interlock_consensus::{MEMBERS_MAX, Membership};
use interlock_logstore::{Directory, Disk, Log, LogError, LogLimits};
use interlock_writeset::{FormatVersion, MemberId, codec};

use crate::{Committed, GroupId, Index, PeerError};

/// Holds the survivors of a forced recovery, until the log itself says that they are the group.
const SURVIVORS: &str = "survivors";

/// Writes the log with which each founder of a group starts. They all get the same.
pub fn found(
    log_dir: &Path,
    group: GroupId,
    format: FormatVersion,
    members: &[(MemberId, String)],
) -> Result<(), PeerError> {
    let membership = Membership { format, ..Membership::of_voters(members) };
    if !membership.is_valid() || membership.voters.len() != members.len() {
        let reason =
            format!("a group needs 1 to {MEMBERS_MAX} members, with distinct ids from 1 up");
        return Err(PeerError::Invalid(reason));
    }
    let disk = Arc::new(Directory::lock(log_dir).map_err(LogError::Io)?);
    let (mut log, _) = Log::open(disk, group.0, LogLimits::retaining(u64::MAX), |_| false)?;
    if log.segments().metadata().last() > 0 {
        return Err(PeerError::Invalid(format!("\"{}\" already holds a log", log_dir.display())));
    }
    Ok(log.write([membership.founding_write()])?)
}

/// Visits the entries after `after`, and changes nothing. The last ones may not be committed.
/// Returns false if some of them cannot be read.
pub fn scan_log(
    log_dir: &Path,
    after: Index,
    mut visit: impl FnMut(&Committed),
) -> Result<bool, PeerError> {
    let disk = Directory::lock(log_dir).map_err(LogError::Io)?;
    let mut is_sound = true;
    let is_whole = Log::scan(&disk, after, |entry| match Committed::try_from(entry) {
        Ok(entry) => visit(&entry),
        Err(_) => is_sound = false,
    })?;
    Ok(is_whole && is_sound)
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
    let metadata = Log::inspect(&disk)?;
    let membership = Membership::committed_in(&metadata);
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
    Ok(Recovery { last: metadata.last(), expelled })
}

fn write_survivors(disk: &dyn Disk, survivors: &BTreeSet<MemberId>) -> io::Result<()> {
    let file = disk.create("survivors.new")?;
    file.write_at(&codec::encode(survivors), 0)?;
    file.sync()?;
    disk.rename("survivors.new", SURVIVORS)?;
    disk.sync()
}

/// Reads the order for a forced recovery, if there is one.
pub(crate) fn read_survivors(disk: &dyn Disk) -> io::Result<Option<BTreeSet<MemberId>>> {
    let file = match disk.open(SURVIVORS) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    let mut bytes = vec![0; file.size_bytes()?.min(4096) as usize];
    file.read_at(&mut bytes, 0)?;
    codec::decode(&bytes).map(Some).map_err(io::Error::other)
}

/// Durably removes the order for a forced recovery.
pub(crate) fn remove_survivors(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SURVIVORS)?;
    disk.sync()
}
