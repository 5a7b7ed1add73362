//! Chooses among an archive's stanzas: which to list the commits of, and which to restore.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::process::Command;

use interlock_writeset::Position;

use super::histories::{Cut, newest_first, require_one_cut, require_one_end, require_one_line};
use super::pgbackrest::outcome;
use super::reader::{RestorePlan, WalReader};
use super::{Archive, PgBackRest, RecordedCommit, RecoveryTarget, StanzaInfo, Timestamp, time_of};
use crate::error::{Context, Error, Result};

/// What can be restored from one stanza.
pub struct Coverage {
    pub stanza: String,
    pub backups: usize,
    /// The first and the last commit that a restore can end with, or why there are none.
    pub commits: Result<(RecordedCommit, RecordedCommit)>,
}

/// A stanza that can be restored.
struct Usable<'a> {
    reader: WalReader<'a>,
    first: RecordedCommit,
    /// Unknown if damage lies on the way there.
    last: Option<RecordedCommit>,
}

/// One group's stanzas.
struct Survey<'a> {
    /// The newest first.
    histories: Vec<Vec<Usable<'a>>>,
    unusable: Vec<(String, Error)>,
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
    /// Of two commits with one position it takes the newer history's, as a restore does.
    pub fn commits(
        &self,
        since: Timestamp,
        until: Timestamp,
        mut each: impl FnMut(&RecordedCommit) -> std::io::Result<()>,
    ) -> Result<()> {
        let pgbackrest = PgBackRest::find(&self.pgbackrest_config)?;
        let stanzas = self.stanzas_of_one_group(&pgbackrest)?;
        let survey = Survey::of(&pgbackrest, &stanzas, false);
        for (stanza, error) in &survey.unusable {
            tracing::warn!(%stanza, %error, "passing over a stanza");
        }
        survey.require_one_end()?;
        let mut next = RecoveryTarget::Time(since);
        for (age, history) in survey.histories.iter().enumerate().rev() {
            let newer = survey.histories[..age].iter().flatten();
            let superseded_from = newer.map(|it| it.first.position).min();
            for Usable { reader, last, .. } in history {
                if let Some(position) = superseded_from
                    .filter(|&it| last.as_ref().is_none_or(|last| it <= last.position))
                {
                    let stanza = &reader.stanza.name;
                    tracing::warn!(%stanza, %position, "a newer history takes this stanza's place");
                }
                reader.visit(next, |commit| {
                    let is_wanted = time_of(commit) <= until
                        && superseded_from.is_none_or(|it| commit.position < it);
                    if is_wanted && next.omits(commit) {
                        each(commit).doing("list the commits")?;
                        next = RecoveryTarget::Position(commit.position.next());
                    }
                    Ok(is_wanted)
                })?;
            }
        }
        Ok(())
    }

    /// The ways to the target in the newest history. The first gets furthest, and has the
    /// newest backup among its equals.
    pub(crate) fn plans(&self, target: RecoveryTarget, database: &str) -> Result<Vec<RestorePlan>> {
        let pgbackrest = PgBackRest::find(&self.pgbackrest_config)?;
        let stanzas = self.stanzas_of_one_group(&pgbackrest)?;
        let mut survey = Survey::of(&pgbackrest, &stanzas, target == RecoveryTarget::End);
        let group = group_of(&stanzas[0]).unwrap_or_default();
        let mut unlisted = pgbackrest.stanzas_with_wal()?;
        unlisted.retain(|name| name.starts_with(group) && name.starts_with(&self.stanza_prefix));
        unlisted.retain(|name| stanzas.iter().all(|it| it.name != *name));
        let lack = |name| (name, Error::Refused("it has no list of backups".into()));
        survey.unusable.extend(unlisted.into_iter().map(lack));
        if target == RecoveryTarget::End || survey.histories.len() > 1 {
            survey.require_one_end()?;
        }
        let mut plans = survey.plans(target)?;
        if let RecoveryTarget::Time(_) = target {
            let ends = plans.iter().filter_map(|plan| {
                Some((&*plan.stanza.name, plan.stop.first_omitted.as_ref()?.position))
            });
            require_agreement(&Vec::from_iter(ends))?;
        }
        if let RecoveryTarget::Position(_) = target {
            require_one_cut(&Vec::from_iter(plans.iter().filter_map(cut_of)))?;
            // One that does not reach the target may have the group's history.
            if plans.len() < survey.histories[0].len() {
                survey.require_one_end()?;
            }
        }
        plans.sort_by_key(|it| Reverse((it.stop.last_kept.position, it.backup.timestamp.stop)));
        let best = &plans[0];
        let ends = survey.histories[0].iter().filter_map(|it| it.last.as_ref());
        match (target, ends.max_by_key(|it| it.position)) {
            (RecoveryTarget::End, _) => {
                survey.require_none_later(&pgbackrest, &best.stop.last_kept)?
            }
            // A newer history that has no backup yet may have used that position again.
            (RecoveryTarget::Position(_), Some(end)) => {
                survey.require_none_later(&pgbackrest, end)?
            }
            _ => {}
        }
        require_database(&pgbackrest, best, database)?;
        Ok(plans)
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

impl<'a> Survey<'a> {
    /// With `needs_ends`, a stanza is usable only if its last commit can be found.
    fn of(pgbackrest: &'a PgBackRest, stanzas: &'a [StanzaInfo], needs_ends: bool) -> Self {
        let (mut usable, mut unusable) = (Vec::new(), Vec::new());
        let open = |stanza| {
            let reader = WalReader::open(pgbackrest, stanza)?;
            let (first, last) = (reader.first()?, reader.last());
            Ok(Usable { reader, first, last: if needs_ends { Some(last?) } else { last.ok() } })
        };
        for stanza in stanzas {
            match open(stanza) {
                Ok(it) => usable.push(it),
                Err(error) => unusable.push((stanza.name.clone(), error)),
            }
        }
        let mut histories = newest_first(usable, |it| it.reader.stanza.history());
        histories.iter_mut().for_each(|history| history.sort_by_key(|it| it.first.position));
        Self { histories, unusable }
    }

    /// Refuses unless one history has gone on from all others, and is the newest by its times.
    fn require_one_end(&self) -> Result<()> {
        let stanzas = self.histories.iter().flatten().map(|it| it.reader.stanza);
        let mut named = Vec::from_iter(stanzas.filter_map(|it| Some((&*it.name, it.history()?))));
        named.sort_by_key(|it| Reverse(it.1.term));
        require_one_line(&named)?;
        let ends = self.histories.iter().map(|history| {
            Vec::from_iter(
                history.iter().filter_map(|it| Some((&*it.reader.stanza.name, it.last.as_ref()?))),
            )
        });
        require_one_end(&Vec::from_iter(ends))
    }

    /// Refuses if a stanza that cannot be restored has taken WAL after the commit `last`.
    fn require_none_later(&self, pgbackrest: &PgBackRest, last: &RecordedCommit) -> Result<()> {
        for (stanza, error) in &self.unusable {
            if pgbackrest.last_push(stanza)? >= Some(time_of(last).as_second()) {
                return Err(Error::Refused(format!(
                    "the stanza {stanza} may have commits after position {}, and cannot be restored: \
                     {error}\nTo go without them, name another with --stanza.",
                    last.position
                )));
            }
            tracing::warn!(%stanza, %error, "an earlier stanza cannot be restored");
        }
        Ok(())
    }

    /// Returns at least one. Nothing shows where the histories parted, so an older one must be asked for.
    fn plans(&self, target: RecoveryTarget) -> Result<Vec<RestorePlan>> {
        let reason = |stanza: &str, why: &Error| format!("\n  {stanza}: {why}");
        let mut reasons = String::from_iter(self.unusable.iter().map(|it| reason(&it.0, &it.1)));
        for (age, history) in self.histories.iter().enumerate() {
            let mut plans = Vec::new();
            for Usable { reader, .. } in history {
                match reader.plans(target) {
                    Ok(more) => plans.extend(more),
                    Err(error) if target == RecoveryTarget::End => return Err(error),
                    Err(error) => reasons += &reason(&reader.stanza.name, &error),
                }
            }
            // A stanza that names no timeline may date from before the one that it is sorted with.
            let mut named = history.iter().filter_map(|it| it.reader.stanza.history());
            let may_be_older = named.any(|it| !it.is_first())
                && plans.iter().all(|it| it.stanza.history().is_none());
            if let Some(plan) = plans.first().filter(|_| age > 0 || may_be_older) {
                return Err(Error::Refused(format!(
                    "only a history that the group may have left reaches that target, with commits \
                     that were given up; to restore it, give --stanza {}",
                    plan.stanza.name
                )));
            }
            if !plans.is_empty() {
                return Ok(plans);
            }
        }
        Err(Error::Refused(format!(
            "no stanza reaches that target{reasons}\nA running member archives its newest \
             commits within archive.flush_every. Give no target to restore all that is there."
        )))
    }
}

fn cut_of(RestorePlan { stanza, stop, .. }: &RestorePlan) -> Option<Cut<'_>> {
    let timeline = stanza.history().map(|it| it.timeline);
    let between = [&stop.last_kept, stop.first_omitted.as_ref()?];
    Some(Cut { stanza: &stanza.name, timeline, between })
}

fn require_database(pgbackrest: &PgBackRest, plan: &RestorePlan, database: &str) -> Result<()> {
    let mut info = pgbackrest.reading("info", Some(&plan.stanza.name));
    let described = read_info(info.arg(format!("--set={}", plan.backup.label)))?;
    let databases = described.iter().flat_map(|it| &it.backups).flat_map(|it| &it.databases);
    let names: Vec<_> = databases.map(|it| &*it.name).collect();
    // Old versions of pgBackRest may list none.
    if names.is_empty() || names.contains(&database) {
        return Ok(());
    }
    let names = names.join(", ");
    Err(Error::Refused(format!("the backup has no database \"{database}\", only {names}")))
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

/// The id of the group that made a stanza, unless something else made it.
fn group_of(stanza: &StanzaInfo) -> Option<&str> {
    let (group, _) = stanza.name.split_once('-')?;
    (group.len() == 32 && u128::from_str_radix(group, 16).is_ok()).then_some(group)
}

fn read_info(command: &mut Command) -> Result<Vec<StanzaInfo>> {
    StanzaInfo::parse(&outcome(&command.output().doing("run pgbackrest")?)?)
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
