//! Reads the records of batches out of archived WAL, with `pgbackrest` and `pg_waldump`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;

use interlock_link::BATCH_RECORD_PREFIX;
use interlock_writeset::{Position, codec};
use tempfile::TempDir;
use tokio_postgres::types::PgLsn;

use super::archiver::PUSHES_AT_ONCE;
use super::pgbackrest::{BackupInfo, option, outcome};
use super::queue::Segments;
use super::search::{Found, Located, Stop, bisect};
use super::{Archive, PgBackRest, RecordedCommit, RecoveryTarget, StanzaInfo, Timestamp, time_of};
use crate::error::{Context, Error, Result};
use crate::postgres::{Installation, run_to_end};
use crate::storage::files;

/// `archive-get`'s exit code for a segment that the repository lacks.
const EXIT_MISSING: i32 = 1;

/// What can be restored from one stanza.
pub struct Coverage {
    pub stanza: String,
    pub backups: usize,
    /// The first and the last commit that a restore can end with, or why there are none.
    pub commits: Result<(RecordedCommit, RecordedCommit)>,
}

/// All that a restore needs to know.
pub struct RestorePlan {
    pub stanza: StanzaInfo,
    pub backup: BackupInfo,
    pub stop: Stop,
}

impl Archive {
    /// Says what each stanza can restore.
    pub fn coverage(&self) -> Result<Vec<Coverage>> {
        let pgbackrest = PgBackRest::find(&self.pgbackrest_config)?;
        let cover = |stanza: &StanzaInfo| Coverage {
            stanza: stanza.name.clone(),
            backups: stanza.backups.len(),
            commits: WalReader::open(&pgbackrest, stanza).and_then(|reader| reader.span()),
        };
        Ok(self.stanzas(&pgbackrest)?.iter().map(cover).collect())
    }

    /// Passes on the commits from `since` to `until`, each once and in order, whichever stanzas have them.
    pub fn commits(
        &self,
        since: Timestamp,
        until: Timestamp,
        mut each: impl FnMut(&RecordedCommit) -> std::io::Result<()>,
    ) -> Result<()> {
        let pgbackrest = PgBackRest::find(&self.pgbackrest_config)?;
        let mut stanzas = self.stanzas_of_one_group(&pgbackrest)?;
        stanzas.sort_by_key(|stanza| stanza.backups.first().map(|it| it.timestamp.stop));
        let mut next = RecoveryTarget::Time(since);
        for stanza in &stanzas {
            let opened = WalReader::open(&pgbackrest, stanza);
            let Ok(reader) = opened.inspect_err(|error| pass_over(stanza, error)) else { continue };
            let Some(first) = reader.find(next)?.segment else { continue };
            for segment in first..reader.range.end {
                for commit in reader.records(segment)?.iter().flat_map(|it| &it.record.commits) {
                    if time_of(commit) > until {
                        return Ok(());
                    }
                    if next.omits(commit) {
                        each(commit).doing("list the commits")?;
                        next = RecoveryTarget::Position(commit.position.next());
                    }
                }
            }
        }
        Ok(())
    }

    /// Chooses the stanza that gets furthest towards the target, and among equals the one with the
    /// newest backup before it.
    pub(crate) fn plan(&self, target: RecoveryTarget, database: &str) -> Result<RestorePlan> {
        let pgbackrest = PgBackRest::find(&self.pgbackrest_config)?;
        let (mut plans, mut reasons) = (Vec::new(), String::new());
        for stanza in self.stanzas_of_one_group(&pgbackrest)? {
            match WalReader::open(&pgbackrest, &stanza).and_then(|reader| reader.plan(target)) {
                Ok(plan) => plans.push(plan),
                Err(error) => reasons += &format!("\n  {}: {error}", stanza.name),
            }
        }
        if let RecoveryTarget::Time(_) = target {
            let ends = plans.iter().filter_map(|plan| {
                Some((&*plan.stanza.name, plan.stop.first_omitted.as_ref()?.position))
            });
            require_agreement(&Vec::from_iter(ends))?;
        }
        let rank = |plan: &RestorePlan| (plan.stop.last_kept.position, plan.backup.timestamp.stop);
        let Some(plan) = plans.into_iter().max_by_key(rank) else {
            return Err(Error::Refused(format!(
                "no stanza reaches that target{reasons}\nA running member archives its newest \
                 commits within archive.flush_every. Give no target to restore all that is there."
            )));
        };
        if target == RecoveryTarget::End && !reasons.is_empty() {
            tracing::warn!(%reasons, "some stanzas cannot be restored");
        }
        let mut info = pgbackrest.reading("info", Some(&plan.stanza.name));
        let described = read_info(info.arg(format!("--set={}", plan.backup.label)))?;
        let databases = described.iter().flat_map(|it| &it.backups).flat_map(|it| &it.databases);
        let names: Vec<_> = databases.map(|it| &*it.name).collect();
        // Old versions of pgBackRest may list none.
        if !names.is_empty() && !names.contains(&database) {
            let names = names.join(", ");
            return Err(Error::Refused(format!(
                "the backup has no database \"{database}\", only {names}"
            )));
        }
        Ok(plan)
    }

    fn stanzas(&self, pgbackrest: &PgBackRest) -> Result<Vec<StanzaInfo>> {
        let mut stanzas = read_info(&mut pgbackrest.reading("info", None))?;
        stanzas.retain(|it| group_of(it).is_some() && it.name.starts_with(&self.stanza_prefix));
        match stanzas.is_empty() {
            true => Err(Error::Refused("the repository has no such stanza of any group".into())),
            false => Ok(stanzas),
        }
    }

    fn stanzas_of_one_group(&self, pgbackrest: &PgBackRest) -> Result<Vec<StanzaInfo>> {
        let stanzas = self.stanzas(pgbackrest)?;
        let groups = Vec::from_iter(BTreeSet::from_iter(stanzas.iter().filter_map(group_of)));
        if groups.len() > 1 {
            let groups = groups.join(", ");
            return Err(Error::Refused(format!(
                "the repository holds several groups; name one with --stanza: {groups}"
            )));
        }
        Ok(stanzas)
    }
}

/// Refuses a time that stanzas put at different positions. A member records no time far beyond its own
/// clock's, so one whose clock was behind would bring back commits that came after the target.
fn require_agreement(ends: &[(&str, Position)]) -> Result<()> {
    if ends.windows(2).all(|pair| pair[0].1 == pair[1].1) {
        return Ok(());
    }
    let line = |(stanza, position): &(&str, Position)| format!("\n  {stanza}: position {position}");
    Err(Error::Refused(format!(
        "the stanzas disagree about the first commit at that time, so a member's clock was wrong{}\n\
         Give --before-position, or name a member whose clock was right with --stanza.",
        String::from_iter(ends.iter().map(line))
    )))
}

fn pass_over(stanza: &StanzaInfo, error: &Error) {
    tracing::warn!(stanza = %stanza.name, %error, "passing over a stanza");
}

/// The id of the group that made a stanza, unless something else made it.
fn group_of(stanza: &StanzaInfo) -> Option<&str> {
    let (group, _) = stanza.name.split_once('-')?;
    (group.len() == 32 && u128::from_str_radix(group, 16).is_ok()).then_some(group)
}

fn read_info(command: &mut Command) -> Result<Vec<StanzaInfo>> {
    StanzaInfo::parse(&outcome(&command.output().doing("run pgbackrest")?)?)
}

fn parse_lsn(text: &str) -> Option<u64> {
    text.parse::<PgLsn>().ok().map(u64::from)
}

/// Reads one stanza's WAL, from the end of its oldest backup.
struct WalReader<'a> {
    pgbackrest: &'a PgBackRest,
    stanza: &'a StanzaInfo,
    waldump: PathBuf,
    /// Holds a `pg_control`, and the few segments that are being read.
    scratch: TempDir,
    segments: Segments,
    range: Range<u64>,
    start_lsn: u64,
}

impl<'a> WalReader<'a> {
    fn open(pgbackrest: &'a PgBackRest, stanza: &'a StanzaInfo) -> Result<Self> {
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
            start_lsn: parse_lsn(&oldest.lsn.stop).ok_or_else(incomplete)?,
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

    /// The first and the last commit that a restore can end with.
    fn span(&self) -> Result<(RecordedCommit, RecordedCommit)> {
        let first = self.find(RecoveryTarget::Position(Position(0)))?.from.into_iter().next();
        let first = first.and_then(|mut it| it.record.commits.pop());
        let last = self.find(RecoveryTarget::End)?.stop(RecoveryTarget::End).map(|it| it.last_kept);
        first.zip(last).ok_or(Error::Refused("it has no commit after its first backup".into()))
    }

    fn plan(&self, target: RecoveryTarget) -> Result<RestorePlan> {
        let mut found = self.find(target)?;
        found.add_later_tries(self.range.end, target, |segment| self.records(segment));
        let Some(stop) = found.stop(target) else {
            let describe =
                |it: &RecordedCommit| format!("position {} at {}", it.position, time_of(it));
            let (first, last) = self.span()?;
            let (first, last) = (describe(&first), describe(&last));
            return Err(Error::Refused(format!("it reaches from {first} to {last}")));
        };
        let is_before =
            |it: &&BackupInfo| parse_lsn(&it.lsn.stop).is_some_and(|end| end <= stop.lsn);
        let backup = self.stanza.backups.iter().rfind(is_before).unwrap_or(&self.stanza.backups[0]);
        Ok(RestorePlan { stanza: self.stanza.clone(), backup: backup.clone(), stop })
    }

    /// The records that begin in a segment. The last may end in the next.
    fn records(&self, segment: u64) -> Result<Vec<Located>> {
        let Segments { timeline, bytes } = self.segments;
        let wanted = segment..self.range.end.min(segment + 2);
        let names: Vec<_> = wanted.clone().map(|number| self.segments.name(number)).collect();
        let present = std::fs::read_dir(&self.scratch).on("read", self.scratch.path())?.flatten();
        let mut stale = present.filter(|file| {
            file.path().is_file() && !names.iter().any(|name| file.file_name() == **name)
        });
        stale.try_for_each(|file| files::remove(&file.path()))?;
        for name in &names {
            self.fetch(name)?
                .ok_or_else(|| Error::Failed(format!("it lacks the segment {name}")))?;
        }
        let mut command = Command::new(&self.waldump);
        command.arg("--rmgr=LogicalMessage").arg("--path").arg(self.scratch.path());
        let [start, end] = [wanted.start, wanted.end].map(|number| PgLsn::from(number * bytes));
        command.args([
            format!("--start={start}"),
            format!("--end={end}"),
            format!("--timeline={timeline}"),
        ]);
        let own = self.start_lsn.max(segment * bytes)..(segment + 1) * bytes;
        let dump = run_to_end(command.env("LC_ALL", "C"), "")?;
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
    let (lsn, _) = head.split_once(" lsn: ")?.1.split_once(',')?;
    Some((parse_lsn(lsn)?, rest.split_once("bytes): ")?.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_refused_if_one_stanza_puts_it_elsewhere() {
        let ends = [("a", 594), ("b", 594), ("c", 889)].map(|(name, at)| (name, Position(at)));
        require_agreement(&ends[..2]).unwrap();
        assert!(require_agreement(&ends).unwrap_err().to_string().contains("c: position 889"));
    }
}
