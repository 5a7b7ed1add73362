//! What is done to a log while its member is not running.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use interlock_consensus::{MEMBERS_MAX, Membership, RecoveryOrder};
use interlock_logstore::{Directory, Disk, Limits, Log, LogError};
use interlock_writeset::{MemberId, codec};

use crate::{GroupId, Index, PeerError};

/// Holds the survivors of a forced recovery, until the log itself shows it carried out.
const SURVIVORS: &str = "survivors";

/// Holds the `ctime` of that file, which no copy of it has.
const STAMP: &str = "survivors.stamp";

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
    let order = RecoveryOrder::new(survivors.clone(), &membership);
    write_file(&disk, SURVIVORS, &codec::encode(&order)).map_err(LogError::Io)?;
    stamp_of(log_dir).and_then(|it| write_file(&disk, STAMP, &it)).map_err(LogError::Io)?;
    let expelled = membership.addresses.into_keys().filter(|id| !survivors.contains(id)).collect();
    Ok(Recovery { last: outline.last(), expelled })
}

fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create("survivors.new")?;
    file.write_at(bytes, 0)?;
    file.sync()?;
    disk.rename("survivors.new", name)?;
    disk.sync()
}

fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other?,
    };
    let mut bytes = vec![0; file.size_bytes()?.min(4096) as usize];
    file.read_at(&mut bytes, 0)?;
    Ok(Some(bytes))
}

fn stamp_of(log_dir: &Path) -> io::Result<Vec<u8>> {
    let file = std::fs::metadata(log_dir.join(SURVIVORS))?;
    Ok(codec::encode(&(file.ctime(), file.ctime_nsec())))
}

/// The order for a forced recovery that was given in this very directory. One that came with a copy
/// is dropped: the original may have been carried out, and the group have grown since.
pub(crate) fn read_order(disk: &dyn Disk, log_dir: &Path) -> io::Result<Option<RecoveryOrder>> {
    let Some(bytes) = read_file(disk, SURVIVORS)? else { return Ok(None) };
    if read_file(disk, STAMP)? != Some(stamp_of(log_dir)?) {
        tracing::warn!(
            "ignoring an order for a forced recovery that may have come with a copy of this \
             directory; if it is still needed, run `interlock recover` again"
        );
        return remove_order(disk).map(|()| None);
    }
    codec::decode(&bytes).map(Some).map_err(io::Error::other)
}

/// The stamp may stay, since it fits no other file.
pub(crate) fn remove_order(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SURVIVORS)?;
    disk.sync()
}
