//! How far the comparison has come and what it has found, and what follows from each slice. It does
//! no I/O. Times are Unix seconds, since they outlast restarts and pass between members.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use interlock_link::KeyRange;
use interlock_writeset::{MemberId, Position};
use serde::{Deserialize, Serialize};

use crate::ObjectDifference;

/// After this many tries at one slice, the pass goes on without the rest of its table.
const TRIES_MAX: u32 = 30;

const DIFFERENCES_MAX: usize = 64;
const DIFFERENCES_PER_TABLE_MAX: usize = 8;

/// How many names are kept of the tables that were skipped, and of the objects that differ.
const NAMES_MAX: usize = 16;

/// What a slice is taken from. A pass goes through these in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    #[default]
    Schema,
    Table {
        schema: String,
        name: String,
    },
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Schema => f.write_str("the schema"),
            Self::Table { schema, name } => write!(f, "table {schema}.{name}"),
        }
    }
}

/// What is compared at one position.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    pub subject: Subject,
    pub range: KeyRange,
    /// How many rows came before the range when they were read.
    pub rows_before: u64,
}

/// What the leader should do next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Name the table that follows this subject, to [`Progress::enter`].
    FindTableAfter(Subject),
    /// Compare the pass's next slice, for [`Progress::advance`].
    Compare(Slice),
    /// Compare the slice of the difference with this number again, for [`Progress::recheck`].
    Recheck(usize, Slice),
}

/// How the comparison of a slice ended.
pub enum SliceOutcome {
    Compared(Box<Compared>),
    /// It may work at another try.
    Failed(String),
    /// The table cannot be cut, and is too large for one slice.
    TooLarge,
}

/// A slice that two members or more have read.
#[derive(Default)]
pub struct Compared {
    pub position: Position,
    /// What was read, and what is left of the range that was asked for.
    pub range: KeyRange,
    pub rest: Option<KeyRange>,
    pub rows: u64,
    pub bytes: u64,
    /// The members that did not take part.
    pub absent: Vec<MemberId>,
    pub differences: Vec<ObjectDifference>,
}

/// A slice on which members disagree. It holds no row data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Difference {
    /// Such as `table public.seat`.
    pub object: String,
    /// Such as `rows 1 to 900 in the order of (id integer)`.
    pub range: String,
    /// The members that disagree with the most common version, or all of them if none is.
    pub minority: Vec<MemberId>,
    /// Where it was last seen.
    pub position: Position,
}

impl Difference {
    /// Whether both are about the same rows.
    pub fn is_about(&self, other: &Self) -> bool {
        (&self.object, &self.range) == (&other.object, &other.range)
    }

    /// Whether both say the same, wherever they were seen.
    pub fn is_like(&self, other: &Self) -> bool {
        self.is_about(other) && self.minority == other.minority
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let members: Vec<_> = self.minority.iter().map(MemberId::to_string).collect();
        write!(f, "{} differs on member {}: {}", self.object, members.join(", "), self.range)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Finding {
    difference: Difference,
    /// The keys at both ends, or the names of the objects, and what each member has.
    details: Vec<String>,
    /// What is still to be compared before the difference counts as mended.
    slice: Slice,
    checked_at: u64,
    failures: u32,
}

/// One pass over the schema and all tables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    pub started_at: u64,
    pub ended_at: Option<u64>,
    pub rows: u64,
    pub bytes: u64,
    /// How many tables were not compared to their end, and the first few with the reason.
    pub skipped: u64,
    pub skipped_reasons: Vec<String>,
    /// How many slices each member has missed.
    pub missed: BTreeMap<MemberId, u64>,
}

/// All that members keep of the comparison, and pass on to each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// It grows with each change. Of two copies, the one with the higher number is kept.
    pub serial: u64,
    pub pass: Option<Pass>,
    pub last_pass: Option<Pass>,
    next: Slice,
    is_subject_done: bool,
    /// Tries at `next` that have failed.
    pub failures: u32,
    /// The minority that the last try at `next` found. Only a second try makes it a difference.
    pub suspected: Option<Vec<MemberId>>,
    findings: Vec<Finding>,
    has_just_rechecked: bool,
}

impl Progress {
    /// Progress that knows nothing, and replaces every copy with a lower number.
    pub fn afresh(serial: u64) -> Self {
        Self { serial, ..Self::default() }
    }

    /// Returns what is due, if anything. It starts a pass `interval` after the last one started,
    /// and looks at each difference again every `recheck_interval`.
    pub fn due(&mut self, now: u64, interval: u64, recheck_interval: u64) -> Option<Step> {
        let is_rested =
            self.last_pass.as_ref().is_none_or(|it| now.abs_diff(it.started_at) >= interval);
        if self.pass.is_none() && is_rested {
            self.pass = Some(Pass { started_at: now, ..Pass::default() });
            self.enter(Some(Subject::Schema), now);
        }
        // Rechecks take turns with the pass, so that they cannot starve it.
        let may_recheck = !std::mem::take(&mut self.has_just_rechecked) || self.pass.is_none();
        let oldest = self.findings.iter().enumerate().min_by_key(|(_, it)| it.checked_at);
        if let Some((at, finding)) = oldest
            && may_recheck
            && now.abs_diff(finding.checked_at) >= recheck_interval
        {
            self.has_just_rechecked = true;
            return Some(Step::Recheck(at, finding.slice.clone()));
        }
        self.pass.as_ref()?;
        Some(match self.is_subject_done {
            true => Step::FindTableAfter(self.next.subject.clone()),
            false => Step::Compare(self.next.clone()),
        })
    }

    /// Goes on to the next subject, or ends the pass if there is none. One that is known to differ
    /// is left to the rechecks.
    pub fn enter(&mut self, subject: Option<Subject>, now: u64) {
        let Some(subject) = subject else {
            self.last_pass = self.pass.take().map(|pass| Pass { ended_at: Some(now), ..pass });
            return;
        };
        self.is_subject_done = self.findings_in(&subject) > 0;
        self.next = Slice { subject, ..Slice::default() };
        (self.failures, self.suspected) = (0, None);
    }

    /// Takes the outcome of the pass's next slice.
    pub fn advance(&mut self, outcome: SliceOutcome, now: u64) {
        let compared = match outcome {
            SliceOutcome::Compared(compared) => compared,
            SliceOutcome::Failed(reason) => return self.fail(&reason),
            SliceOutcome::TooLarge => return self.skip("it is large, and has no usable key"),
        };
        let minority = minority(&compared.differences);
        if !minority.is_empty() {
            if self.suspected.replace(minority.clone()) != Some(minority) {
                return self.fail("no two tries had the same result");
            }
            self.record(&compared, now);
        }
        (self.failures, self.suspected) = (0, None);
        if let Some(pass) = &mut self.pass {
            pass.rows += compared.rows;
            pass.bytes += compared.bytes;
            compared.absent.iter().for_each(|&id| *pass.missed.entry(id).or_default() += 1);
        }
        self.next.rows_before += compared.rows;
        match compared.rest {
            Some(rest) if self.findings_in(&self.next.subject) < DIFFERENCES_PER_TABLE_MAX => {
                self.next.range = rest;
            }
            _ => self.is_subject_done = true,
        }
    }

    /// Takes the outcome of a recheck. A difference is mended once its minority agrees with the
    /// others on all of its range, or has left the group.
    pub fn recheck(&mut self, at: usize, outcome: SliceOutcome, now: u64) {
        let finding = &mut self.findings[at];
        finding.checked_at = now;
        let SliceOutcome::Compared(compared) = outcome else {
            finding.failures += 1;
            if finding.failures == TRIES_MAX {
                // A bound may have become unreadable, as when an enum's label is renamed.
                finding.slice.range = KeyRange::default();
            }
            return;
        };
        finding.failures = 0;
        let mut minority = minority(&compared.differences);
        let has_differed = !minority.is_empty();
        minority
            .extend(finding.difference.minority.iter().filter(|it| compared.absent.contains(it)));
        minority.sort();
        // While some are absent, a tie or a smaller majority must not blame those whom all had cleared.
        let was_blamed = |id: &MemberId| finding.difference.minority.contains(id);
        if !compared.absent.is_empty() && minority.iter().any(was_blamed) {
            minority.retain(was_blamed);
        }
        match compared.rest {
            _ if has_differed => {
                finding.difference.minority = minority;
                finding.difference.position = compared.position;
            }
            _ if !minority.is_empty() => {}
            Some(rest) => (finding.slice.range, finding.checked_at) = (rest, 0),
            None => drop(self.findings.remove(at)),
        }
    }

    /// The differences that have not been mended.
    pub fn differences(&self) -> impl Iterator<Item = &Difference> {
        self.findings.iter().map(|it| &it.difference)
    }

    /// Each difference with its details, which include row data.
    pub fn detailed_differences(&self) -> Vec<(Difference, Vec<String>)> {
        self.findings.iter().map(|it| (it.difference.clone(), it.details.clone())).collect()
    }

    /// What the running pass has reached.
    pub fn subject(&self) -> Option<&Subject> {
        self.pass.as_ref().map(|_| &self.next.subject)
    }

    fn findings_in(&self, subject: &Subject) -> usize {
        self.findings.iter().filter(|it| it.slice.subject == *subject).count()
    }

    fn fail(&mut self, reason: &str) {
        self.failures += 1;
        if self.failures >= TRIES_MAX {
            self.skip(reason);
        }
    }

    fn skip(&mut self, reason: &str) {
        (self.is_subject_done, self.failures, self.suspected) = (true, 0, None);
        if let Some(pass) = &mut self.pass {
            pass.skipped += 1;
            pass.skipped_reasons.push(format!("{}: {reason}", self.next.subject));
            pass.skipped_reasons.truncate(NAMES_MAX);
        }
    }

    fn record(&mut self, compared: &Compared, now: u64) {
        let KeyRange { key, after, until } = &compared.range;
        let first = self.next.rows_before + 1;
        let range = match (&self.next.subject, after, until) {
            (Subject::Schema, ..) => format!("{} of its objects", compared.differences.len()),
            (_, None, None) => "any of its rows".into(),
            (_, _, None) => format!("rows {first} to the last in the order of ({key})"),
            _ => format!("rows {first} to {} in the order of ({key})", first + compared.rows - 1),
        };
        let bounds = [("after the key", after), ("up to the key", until)];
        let bounds = bounds.iter().filter_map(|(words, it)| Some((words, &it.as_ref()?.text)));
        let mut details: Vec<_> = bounds.map(|(words, key)| format!("{words} ({key})")).collect();
        details.extend(compared.differences.iter().take(NAMES_MAX).map(ToString::to_string));
        let difference = Difference {
            object: self.next.subject.to_string(),
            range,
            minority: minority(&compared.differences),
            position: compared.position,
        };
        let slice = Slice { range: compared.range.clone(), ..self.next.clone() };
        self.findings.push(Finding { difference, details, slice, checked_at: now, failures: 0 });
        self.findings.truncate(DIFFERENCES_MAX);
    }
}

/// The members that lack the most common version of some object. A tie puts all in doubt.
fn minority(differences: &[ObjectDifference]) -> Vec<MemberId> {
    let mut members = BTreeSet::new();
    for ObjectDifference { versions, .. } in differences {
        let has_winner = versions[0].1.len() > versions[1].1.len();
        members.extend(versions.iter().skip(has_winner.into()).flat_map(|(_, holders)| holders));
    }
    members.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use interlock_link::KeyBound;

    use super::*;

    fn ids(ids: &[u64]) -> Vec<MemberId> {
        ids.iter().copied().map(MemberId).collect()
    }

    /// A slice on which these groups of members agree among themselves.
    fn compared(groups: &[&[u64]], absent: &[u64], has_rest: bool) -> SliceOutcome {
        let versions = groups.iter().map(|group| (format!("{group:?}"), ids(group))).collect();
        let cut = has_rest.then(|| KeyBound { values: Vec::new(), text: "secret".into() });
        let difference = ObjectDifference { object: "rows".into(), versions };
        SliceOutcome::Compared(Box::new(Compared {
            range: KeyRange { key: "id".into(), after: None, until: cut.clone() },
            rest: has_rest.then(|| KeyRange { key: "id".into(), after: cut, until: None }),
            rows: 10,
            absent: ids(absent),
            differences: if groups.len() > 1 { vec![difference] } else { Vec::new() },
            ..Compared::default()
        }))
    }

    fn at_a_table() -> Progress {
        let mut progress = Progress::default();
        assert_eq!(progress.due(1000, 600, 60), Some(Step::Compare(Slice::default())));
        progress.advance(compared(&[&[1, 2, 3]], &[], false), 1000);
        assert_eq!(progress.due(1000, 600, 60), Some(Step::FindTableAfter(Subject::Schema)));
        progress.enter(Some(Subject::Table { schema: "s".into(), name: "t".into() }), 1000);
        progress
    }

    fn shown(progress: &Progress) -> Vec<String> {
        progress.differences().map(Difference::to_string).collect()
    }

    #[test]
    fn a_difference_must_be_seen_twice_and_is_mended_only_by_its_minority() {
        let mut progress = at_a_table();
        progress.advance(compared(&[&[1, 2], &[3]], &[], true), 1000);
        progress.advance(compared(&[&[1, 2, 3]], &[], true), 1000);
        progress.advance(compared(&[&[1, 2], &[3]], &[], true), 1000);
        assert_eq!(shown(&progress), [""; 0]);
        progress.advance(compared(&[&[1, 2], &[3]], &[], true), 1000);
        let expected = ["table s.t differs on member 3: rows 11 to 20 in the order of (id)"];
        assert_eq!(shown(&progress), expected);

        assert!(matches!(progress.due(1059, 600, 60), Some(Step::Compare(_))));
        assert!(matches!(progress.due(1060, 600, 60), Some(Step::Recheck(0, _))));
        progress.recheck(0, compared(&[&[1, 2]], &[3], false), 1060);
        progress.recheck(0, compared(&[&[2], &[3]], &[1], false), 1060);
        progress.recheck(0, SliceOutcome::Failed("busy".into()), 1120);
        progress.recheck(0, compared(&[&[1, 2, 3]], &[], true), 1180);
        assert_eq!(shown(&progress), expected);
        assert!(matches!(progress.due(1181, 600, 60), Some(Step::Compare(_))));
        assert!(matches!(progress.due(1181, 600, 60), Some(Step::Recheck(0, _))));
        progress.recheck(0, compared(&[&[1, 3]], &[2], false), 1181);
        assert_eq!(shown(&progress), [""; 0]);
    }

    #[test]
    fn a_tie_names_both_sides() {
        let mut progress = at_a_table();
        (0..2).for_each(|_| progress.advance(compared(&[&[1], &[3]], &[2], false), 1000));
        assert_eq!(shown(&progress), ["table s.t differs on member 1, 3: any of its rows"]);
    }

    #[test]
    fn a_pass_ends_without_a_table_that_is_always_busy_and_the_next_waits() {
        let mut progress = at_a_table();
        (0..TRIES_MAX).for_each(|_| progress.advance(SliceOutcome::Failed("busy".into()), 1000));
        assert!(matches!(progress.due(1000, 600, 60), Some(Step::FindTableAfter(_))));
        progress.enter(None, 1100);
        assert_eq!(progress.last_pass.as_ref().unwrap().skipped_reasons, ["table s.t: busy"]);
        assert_eq!(progress.due(1599, 600, 60), None);
        assert_eq!(progress.due(1600, 600, 60), Some(Step::Compare(Slice::default())));
    }
}
