//! What is done to a log while its member is not running.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use interlock_consensus::{
    Change, Committed, MEMBERS_MAX, Membership, RecoveryOrder, SKIPPED_VALUES_DEFAULT, Term,
};
use interlock_logstore::{Directory, Disk, Limits, Log, LogError};
use interlock_writeset::{MemberId, codec};

use crate::{GroupId, Index, PeerError, founding_token};

/// Holds the survivors of a forced recovery, until the log itself shows it carried out.
const SURVIVORS: &str = "survivors";

/// Holds the `ctime` of that file, which no copy of it has.
const STAMP: &str = "survivors.stamp";

/// A snapshot keeps the stamp, but is seldom put back so soon.
const ORDER_AGE_MAX: Duration = Duration::from_secs(3600);

/// Holds the number of forced recoveries that a member had been through which turned this one away.
const EXPELLED: &str = "expelled";

/// Holds the index and the term of a commit of this log's that another history lacks.
const DISPUTED: &str = "disputed";

/// Names the token of a group that was founded short of its size, until its first start.
const FOUNDED: &str = "founded";

/// Refuses a size that no group can have.
pub fn check_size(size: usize) -> Result<(), PeerError> {
    let invalid = || PeerError::Invalid(format!("a group has 1 to {MEMBERS_MAX} members"));
    (1..=MEMBERS_MAX).contains(&size).then_some(()).ok_or_else(invalid)
}

/// Writes the log with which each founder starts, of a group that is meant to have `size` voters.
/// They all get the same.
pub fn found(
    log_dir: &Path,
    group: GroupId,
    members: &[(MemberId, String)],
    size: usize,
) -> Result<(), PeerError> {
    check_size(size)?;
    let membership = Membership::of_voters(members).with(&Change::Resize(size));
    if !membership.is_valid() || membership.voters.len() != members.len() {
        let reason =
            format!("a group needs 1 to {MEMBERS_MAX} members, with distinct ids from 1 up");
        return Err(PeerError::Invalid(reason));
    }
    let disk = Arc::new(Directory::lock(log_dir).map_err(LogError::Io)?);
    let (mut log, _) = Log::open(disk.clone(), group.0, Limits::retaining(u64::MAX), |_| false)?;
    if log.segment_set().outline().last() > 0 {
        return Err(PeerError::Invalid(format!("\"{}\" already holds a log", log_dir.display())));
    }
    if membership.is_forming() {
        write_file(&*disk, FOUNDED, &founding_token::issue()).map_err(LogError::Io)?;
    }
    Ok(log.write([membership.founding_write()])?)
}

/// Whether this is the first start of a new log, or of any copy of it. That stands in for the
/// witness, which the founder does not have yet.
pub(crate) fn take_founding(disk: &dyn Disk) -> io::Result<bool> {
    let Some(token) = read_file(disk, FOUNDED)? else { return Ok(false) };
    let is_first = founding_token::spend(&token);
    disk.remove(FOUNDED)?;
    disk.sync()?;
    Ok(is_first)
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
pub fn force_recover(
    log_dir: &Path,
    survivors: &[MemberId],
    skipped_values: u64,
) -> Result<Recovery, PeerError> {
    let disk = Directory::lock(log_dir).map_err(LogError::Io)?;
    let outline = Log::inspect(&disk)?;
    let membership = Membership::committed_in(&outline);
    let survivors: BTreeSet<MemberId> = survivors.iter().copied().collect();
    let invalid = |reason: String| Err(PeerError::Invalid(reason));
    if let Some(unknown) = survivors.iter().find(|id| !membership.addresses.contains_key(id)) {
        return invalid(format!("member {unknown} is not in the group that this log knows"));
    }
    // Voters that another site has replaced need no order if all are left, but must forget that they were.
    let is_expelled = read_expulsion(&disk).map_err(LogError::Io)? > Some(membership.recoveries);
    if is_expelled && membership.voters.is_subset(&survivors) {
        disk.remove(EXPELLED).and_then(|()| disk.sync()).map_err(LogError::Io)?;
        return Ok(Recovery { last: outline.last(), expelled: Vec::new() });
    }
    if survivors.is_empty() || membership.voters.is_subset(&survivors) {
        return invalid("the survivors must be some of the members, but not all voters".into());
    }
    let mut order = codec::encode(&RecoveryOrder::new(survivors.clone(), &membership));
    if skipped_values != SKIPPED_VALUES_DEFAULT {
        codec::encode_into(&skipped_values, &mut order);
    }
    write_file(&disk, SURVIVORS, &order).map_err(LogError::Io)?;
    stamp_of(log_dir).and_then(|it| write_file(&disk, STAMP, &it)).map_err(LogError::Io)?;
    let expelled = membership.addresses.into_keys().filter(|id| !survivors.contains(id)).collect();
    Ok(Recovery { last: outline.last(), expelled })
}

/// Visits the entries after `after`, and changes nothing. The last may not have been committed, but the
/// log cannot tell: its member may have stopped before it heard.
pub fn inspect_entries(
    log_dir: &Path,
    after: Index,
    mut visit: impl FnMut(&Committed),
) -> Result<(), PeerError> {
    // One that is missing is not to be made.
    let disk = log_dir.canonicalize().and_then(|it| Directory::lock(&it)).map_err(LogError::Io)?;
    let mut result = Ok(());
    Log::inspect_entries(&disk, after, |entry| {
        if result.is_ok() {
            result = Committed::try_from(entry).map(|it| visit(&it));
        }
    })?;
    Ok(result?)
}

/// Whether the log goes as far as its receipt says, or nothing if there is no receipt to read.
pub fn reaches_receipt(log_dir: &Path, receipt: &Path) -> Result<Option<bool>, PeerError> {
    let Ok(receipt) = fs::File::open(receipt) else { return Ok(None) };
    let disk = log_dir.canonicalize().and_then(|it| Directory::lock(&it)).map_err(LogError::Io)?;
    Ok(Log::reaches_receipt(&disk, Box::new(receipt))?)
}

fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    file.write_at(bytes, 0)?;
    file.sync()?;
    disk.rename(&draft, name)?;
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
    let file = fs::metadata(log_dir.join(SURVIVORS))?;
    Ok(codec::encode(&(file.ctime(), file.ctime_nsec())))
}

/// Why the order in this directory, if there is one, may have been carried out in another. The group may
/// have grown since.
pub(crate) fn doubt_of_order(
    log_dir: &Path,
    witness: Option<&Path>,
    now: SystemTime,
) -> Option<&'static str> {
    let written = |path: &Path| fs::metadata(path).and_then(|it| it.modified()).ok();
    let stamp = log_dir.join(STAMP);
    let is_stamped = fs::read(&stamp).is_ok_and(|it| stamp_of(log_dir).is_ok_and(|own| it == own));
    let Some(given) = written(&stamp).filter(|_| is_stamped) else {
        return Some("it may have come with a copy of this directory");
    };
    let is_later = |path: &Path| written(path).is_some_and(|time| time > given);
    let files = fs::read_dir(log_dir).into_iter().flatten().flatten();
    if witness.is_some_and(is_later) && !files.map(|it| it.path()).any(|it| is_later(&it)) {
        return Some("this member has since run on another directory");
    }
    now.duration_since(given)
        .is_ok_and(|age| age > ORDER_AGE_MAX)
        .then_some("it is over an hour old")
}

/// How long ago the order in this directory was given, or the most that can be.
pub(crate) fn age_of_order(log_dir: &Path) -> Duration {
    let given = fs::metadata(log_dir.join(STAMP)).and_then(|it| it.modified());
    given.ok().and_then(|it| it.elapsed().ok()).unwrap_or(ORDER_AGE_MAX)
}

/// The order for a forced recovery, and how many values it skips. It is dropped if there is a `doubt` of it.
pub(crate) fn read_order(
    disk: &dyn Disk,
    doubt: Option<&str>,
) -> io::Result<Option<(RecoveryOrder, u64)>> {
    let Some(bytes) = read_file(disk, SURVIVORS)? else { return Ok(None) };
    if let Some(doubt) = doubt {
        tracing::warn!(
            "ignoring an order for a forced recovery, since {doubt}; if it is still needed, run \
             `interlock recover` again"
        );
        return remove_order(disk).map(|()| None);
    }
    let (order, rest) = codec::decode_prefix(&bytes).map_err(io::Error::other)?;
    let skipped_values =
        if rest.is_empty() { Ok(SKIPPED_VALUES_DEFAULT) } else { codec::decode(rest) };
    Ok(Some((order, skipped_values.map_err(io::Error::other)?)))
}

pub(crate) fn note_expulsion(disk: &dyn Disk, recoveries: u64) -> io::Result<()> {
    write_file(disk, EXPELLED, &codec::encode(&recoveries))
}

pub(crate) fn read_expulsion(disk: &dyn Disk) -> io::Result<Option<u64>> {
    let decode = |bytes: Vec<u8>| codec::decode(&bytes).map_err(io::Error::other);
    read_file(disk, EXPELLED)?.map(decode).transpose()
}

pub(crate) fn note_dispute(disk: &dyn Disk, commit: (Index, Term)) -> io::Result<()> {
    write_file(disk, DISPUTED, &codec::encode(&commit))
}

pub(crate) fn read_dispute(disk: &dyn Disk) -> io::Result<Option<(Index, Term)>> {
    let decode = |bytes: Vec<u8>| codec::decode(&bytes).map_err(io::Error::other);
    read_file(disk, DISPUTED)?.map(decode).transpose()
}

/// The stamp may stay, since it fits no other file.
pub(crate) fn remove_order(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(SURVIVORS)?;
    disk.sync()
}
