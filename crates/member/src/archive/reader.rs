//! Reads the records of batches out of archived WAL, with `pgbackrest` and `pg_waldump`.

use std::ops::Range;
use std::path::PathBuf;

use interlock_link::BATCH_RECORD_PREFIX;
use interlock_writeset::codec;
use tempfile::TempDir;
use tokio_postgres::types::PgLsn;

use super::outbox::PUSHES_AT_ONCE;
use super::pgbackrest::{BackupInfo, option, outcome};
use super::queue::Segments;
use super::search::{Found, Located, Stop, bisect};
use super::{PgBackRest, RecordedCommit, RecoveryTarget, StanzaInfo, time_of};
use crate::error::{Context, Error, Result};
use crate::postgres::children::reading_program;
use crate::postgres::{Installation, run_to_end};
use crate::storage::files;

/// `archive-get`'s exit code for a segment that the repository lacks.
const EXIT_MISSING: i32 = 1;

/// All that a restore needs to know.
pub struct RestorePlan {
    pub stanza: StanzaInfo,
    pub backup: BackupInfo,
    pub stop: Stop,
}

fn no_commit() -> Error {
    Error::Refused("it has no commit after its first backup".into())
}

fn parse_lsn(text: &str) -> Option<u64> {
    text.parse::<PgLsn>().ok().map(u64::from)
}

/// Reads one stanza's WAL, from the end of its oldest backup.
pub(super) struct WalReader<'a> {
    pgbackrest: &'a PgBackRest,
    pub stanza: &'a StanzaInfo,
    waldump: PathBuf,
    /// Holds a `pg_control`, and the few segments that are being read.
    scratch: TempDir,
    segments: Segments,
    range: Range<u64>,
    start_lsn: u64,
}

impl<'a> WalReader<'a> {
    pub fn open(pgbackrest: &'a PgBackRest, stanza: &'a StanzaInfo) -> Result<Self> {
        stanza.require_readable()?;
        let incomplete = || Error::Refused("it has no complete backup".into());
        let oldest = stanza.backups.first().ok_or_else(incomplete)?;
        let major = stanza.major().ok_or_else(incomplete)?;
        let waldump = Installation::find(&Default::default(), major)?.bin_dir.join("pg_waldump");
        let mut reader = Self {
            pgbackrest,
            stanza,
            waldump,
            scratch: tempfile::tempdir().doing("create a temporary directory")?,
            segments: Segments { timeline: 0, bytes: 0 },
            range: 0..0,
            start_lsn: oldest.end().ok_or_else(incomplete)?,
        };
        let global = reader.scratch.path().join("global");
        files::make_dir(&global, 0o700)?;
        files::replace(&global.join("pg_control"), &stanza.control_file().ok_or_else(incomplete)?)?;
        let bytes = reader.fetch(&oldest.archive.stop)?.ok_or_else(incomplete)?;
        let last = stanza.last_segment().and_then(|name| Segments::parse(name, bytes));
        let (segments, last) = last.ok_or_else(incomplete)?;
        (reader.segments, reader.range) = (segments, reader.start_lsn / bytes..last + 1);
        // The member may have died while it pushed the last few side by side.
        for number in last.saturating_sub(PUSHES_AT_ONCE as u64).max(reader.range.start)..last {
            if reader.fetch(&segments.name(number))?.is_none() {
                reader.range.end = number;
                break;
            }
        }
        Ok(reader)
    }

    fn find(&self, target: RecoveryTarget) -> Result<Found> {
        bisect(self.range.clone(), target, |segment| self.records(segment))
    }

    /// The first commit that a restore can end with. It reads no further, so later damage does no harm.
    pub fn first(&self) -> Result<RecordedCommit> {
        for segment in self.range.clone() {
            let record = self.records(segment)?.into_iter().next();
            if let Some(first) = record.and_then(|mut it| it.record.commits.pop()) {
                return Ok(first);
            }
        }
        Err(no_commit())
    }

    /// The last commit that a restore can end with.
    pub fn last(&self) -> Result<RecordedCommit> {
        let found = self.find(RecoveryTarget::End);
        // Many stanzas may be open at once.
        self.keep_only(&[])?;
        found?.before.and_then(|mut it| it.record.commits.pop()).ok_or_else(no_commit)
    }

    /// Both of those.
    pub fn span(&self) -> Result<(RecordedCommit, RecordedCommit)> {
        Ok((self.first()?, self.last()?))
    }

    /// Shows `visit` the commits from about the first that `from` omits, until it returns false.
    pub fn visit(
        &self,
        from: RecoveryTarget,
        mut visit: impl FnMut(&RecordedCommit) -> Result<bool>,
    ) -> Result<()> {
        for segment in self.find(from)?.segment.unwrap_or(self.range.end)..self.range.end {
            for commit in self.records(segment)?.iter().flat_map(|it| &it.record.commits) {
                if !visit(commit)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The ways to the target. There are two if the WAL ends with a commit that only its rows can restore,
    /// since nothing but a recovery shows whether all of it is there.
    pub fn plans(&self, target: RecoveryTarget) -> Result<Vec<RestorePlan>> {
        let mut found = self.find(target)?;
        if let Some(last) = found.last_if_alone().filter(|_| target == RecoveryTarget::End) {
            let with = self.last_commit_after(last.lsn)?.map(|lsn| Stop::through(last, lsn));
            let without = RecoveryTarget::Position(last.record.commits[0].position);
            let without = self.find(without)?.stop(without);
            return Ok(with.into_iter().chain(without).map(|stop| self.plan(stop)).collect());
        }
        found.add_later_tries(self.range.end, target, |segment| self.records(segment));
        let Some(stop) = found.stop(target) else {
            let describe =
                |it: &RecordedCommit| format!("position {} at {}", it.position, time_of(it));
            let (first, last) = self.span()?;
            let (first, last) = (describe(&first), describe(&last));
            return Err(Error::Refused(format!("it reaches from {first} to {last}")));
        };
        Ok(vec![self.plan(stop)])
    }

    fn plan(&self, stop: Stop) -> RestorePlan {
        let is_before = |it: &&BackupInfo| it.end().is_some_and(|end| end <= stop.lsn);
        let backup = self.stanza.backups.iter().rfind(is_before).unwrap_or(&self.stanza.backups[0]);
        RestorePlan { stanza: self.stanza.clone(), backup: backup.clone(), stop }
    }

    /// Where the WAL's last commit of a transaction of PostgreSQL's begins, if that is after `lsn`.
    fn last_commit_after(&self, lsn: u64) -> Result<Option<u64>> {
        for segment in (lsn / self.segments.bytes..self.range.end).rev() {
            let dump = self.dump(segment, "Transaction")?;
            let commits = dump.lines().filter(|line| line.contains(" desc: COMMIT "));
            if let Some(last) = commits.filter_map(lsn_of_line).max() {
                return Ok(Some(last).filter(|&it| it > lsn));
            }
        }
        Ok(None)
    }

    /// The records that begin in a segment. The last may end in the next.
    fn records(&self, segment: u64) -> Result<Vec<Located>> {
        let bytes = self.segments.bytes;
        let own = self.start_lsn.max(segment * bytes)..(segment + 1) * bytes;
        let dump = self.dump(segment, "LogicalMessage")?;
        let messages = dump.lines().filter_map(parse_line).filter(|(lsn, _)| own.contains(lsn));
        let decode = |(lsn, payload): (u64, &str)| {
            let record =
                hex::decode(payload.replace(' ', "")).ok().and_then(|it| codec::decode(&it).ok());
            let malformed =
                || Error::Failed(format!("the record at {} is malformed", PgLsn::from(lsn)));
            Ok(Located { lsn, record: record.ok_or_else(malformed)? })
        };
        messages.map(decode).collect()
    }

    /// What `pg_waldump` prints of one kind of record, for a segment and the next.
    fn dump(&self, segment: u64, kind: &str) -> Result<String> {
        let Segments { timeline, bytes } = self.segments;
        let wanted = segment..self.range.end.min(segment + 2);
        let names: Vec<_> = wanted.clone().map(|number| self.segments.name(number)).collect();
        self.keep_only(&names)?;
        for name in &names {
            self.fetch(name)?
                .ok_or_else(|| Error::Failed(format!("it lacks the segment {name}")))?;
        }
        let mut command = reading_program(&self.waldump);
        command.arg(format!("--rmgr={kind}")).arg("--path").arg(self.scratch.path());
        let [start, end] = [wanted.start, wanted.end].map(|number| PgLsn::from(number * bytes));
        command.args([
            format!("--start={start}"),
            format!("--end={end}"),
            format!("--timeline={timeline}"),
        ]);
        run_to_end(command.env("LC_ALL", "C"), "")
    }

    /// Deletes all other segments that were fetched.
    fn keep_only(&self, names: &[String]) -> Result<()> {
        let present = std::fs::read_dir(&self.scratch).on("read", self.scratch.path())?.flatten();
        let mut stale = present.filter(|file| {
            file.path().is_file() && !names.iter().any(|name| file.file_name() == **name)
        });
        stale.try_for_each(|file| files::remove(&file.path()))
    }

    /// Copies a segment out of the repository, and returns its size if it was there.
    fn fetch(&self, name: &str) -> Result<Option<u64>> {
        let file = self.scratch.path().join(name);
        if !file.exists() {
            let mut command = self.pgbackrest.reading("archive-get", Some(&self.stanza.name));
            command.arg(option("pg1-path", self.scratch.path()));
            let output = command.arg(name).arg(&file).output().doing("run pgbackrest")?;
            if output.status.code() == Some(EXIT_MISSING) {
                return Ok(None);
            }
            outcome(&output)?;
        }
        Ok(Some(file.metadata().on("read", &file)?.len()))
    }
}

/// The LSN and the payload in a line of `pg_waldump`'s, if it shows the record of a batch.
fn parse_line(line: &str) -> Option<(u64, &str)> {
    let (head, rest) = line.split_once(" non-transactional, prefix \"")?;
    let rest = rest.strip_prefix(BATCH_RECORD_PREFIX)?.strip_prefix("\"; payload (")?;
    Some((lsn_of_line(head)?, rest.split_once("bytes): ")?.1))
}

fn lsn_of_line(line: &str) -> Option<u64> {
    parse_lsn(line.split_once(" lsn: ")?.1.split_once(',')?.0)
}
