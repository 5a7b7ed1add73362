//! Tells apart the histories in an archive. It does no I/O.
//!
//! After `vouch`, `recover` or a take-over, positions are used a second time. So they can be compared
//! only between stanzas of one timeline.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;

use interlock_peer::TERMS_SKIPPED_AFTER_LOSS;
use interlock_writeset::{Timeline, codec};

use super::{RecordedCommit, time_of};
use crate::error::{Error, Result};

/// How far two members may differ about the time of one commit.
const SKEW_MICROS_MAX: i64 = 1_000_000;

/// The timeline that a stanza's member was on, and a term of it. Each new timeline skips terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub timeline: Timeline,
    pub term: u64,
    /// Some of the timelines that lead to it.
    pub ancestors: BTreeSet<Timeline>,
}

impl History {
    /// Whether it is known to have gone on from `older`, by its own ancestors and those that `all` name.
    /// If not, the two may each have gone on from a third, as when both sites were recovered.
    pub fn follows(&self, older: &Self, all: &[&Self]) -> bool {
        let mut line = BTreeSet::from([self.timeline]);
        let adds_to = |line: &BTreeSet<_>, it: &Self| {
            line.contains(&it.timeline) && !it.ancestors.is_subset(line)
        };
        while let Some(next) = all.iter().find(|it| adds_to(&line, it)) {
            line.extend(&next.ancestors);
        }
        line.contains(&older.timeline) || older.is_first() && !self.is_first()
    }

    /// Whether no commits can have been given up on the way to it.
    pub fn is_first(&self) -> bool {
        self.term < TERMS_SKIPPED_AFTER_LOSS
    }

    /// Adds what its stanza has noted before.
    pub fn after(mut self, noted: Option<Self>) -> Self {
        let earlier =
            noted.into_iter().flat_map(|it| it.ancestors.into_iter().chain([it.timeline]));
        self.ancestors.extend(earlier);
        self.ancestors.remove(&self.timeline);
        self
    }

    pub fn parse(text: &str) -> Option<Self> {
        let timeline = |text| codec::decode(&hex::decode(text).ok()?).ok();
        let mut parts = text.split('-');
        Some(Self {
            timeline: timeline(parts.next()?)?,
            term: parts.next()?.parse().ok()?,
            ancestors: parts.map(timeline).collect::<Option<_>>()?,
        })
    }
}

impl fmt::Display for History {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spell = |timeline| hex::encode(codec::encode(timeline));
        write!(out, "{}-{}", spell(&self.timeline), self.term)?;
        self.ancestors.iter().try_for_each(|it| write!(out, "-{}", spell(it)))
    }
}

/// Sorts stanzas into histories, the newest first. One of format 10 or earlier names none, and goes with
/// the oldest.
pub fn newest_first<T>(mut stanzas: Vec<T>, of: impl Fn(&T) -> Option<History>) -> Vec<Vec<T>> {
    stanzas.sort_by_key(|it| Reverse(of(it).map(|history| history.term)));
    let mut histories: Vec<Vec<T>> = Vec::new();
    for stanza in stanzas {
        let is_its = |others: &&mut Vec<T>| {
            of(&stanza).is_none_or(|it| Some(it.timeline) == of(&others[0]).map(|it| it.timeline))
        };
        match histories.iter_mut().rfind(is_its) {
            Some(others) => others.push(stanza),
            None => histories.push(vec![stanza]),
        }
    }
    histories
}

/// Refuses unless the newest history has gone on from every other. It is given each stanza that names
/// one, the newest first.
pub fn require_one_line(stanzas: &[(&str, History)]) -> Result<()> {
    let all = Vec::from_iter(stanzas.iter().map(|it| &it.1));
    let Some((one, newest)) = stanzas.first() else { return Ok(()) };
    match stanzas.iter().find(|it| !newest.follows(&it.1, &all)) {
        None => Ok(()),
        Some((other, _)) => Err(Error::Refused(format!(
            "cannot tell which stanza has the group's history, since {one} and {other} may each have \
             gone on from an earlier one; name the one that you want with --stanza"
        ))),
    }
}

/// Refuses to take the stanza that reaches furthest in the newest history for the end of the archive, if
/// another has a later commit. It is given each stanza's last commit, by history, the newest first.
pub fn require_one_end(histories: &[Vec<(&str, &RecordedCommit)>]) -> Result<()> {
    let furthest = histories.first().and_then(|it| it.iter().max_by_key(|it| it.1.position));
    let Some(&(stanza, end)) = furthest else { return Ok(()) };
    let is_rival = |age: usize, last: &RecordedCommit| {
        last.time > end.time + SKEW_MICROS_MAX && (age > 0 || last.position < end.position)
    };
    let all = histories.iter().enumerate().flat_map(|(age, it)| it.iter().map(move |it| (age, it)));
    let mut rivals = all.filter(|(age, it)| is_rival(*age, it.1)).map(|(_, it)| *it).peekable();
    if rivals.peek().is_none() {
        return Ok(());
    }
    let line = |(stanza, last): (&str, &RecordedCommit)| {
        format!("\n  {stanza}: ends with position {} at {}", last.position, time_of(last))
    };
    Err(Error::Refused(format!(
        "cannot tell which stanza has the group's history, since commits were given up or a member's \
         clock was wrong{}\nName the one that you want with --stanza.",
        String::from_iter([(stanza, end)].into_iter().chain(rivals).map(line))
    )))
}

/// Where a stanza puts a target.
pub struct Cut<'a> {
    pub stanza: &'a str,
    pub timeline: Option<Timeline>,
    /// The last commit that a restore keeps, and the first that it leaves out.
    pub between: [&'a RecordedCommit; 2],
}

impl Cut<'_> {
    /// One commit in common shows that all before it are the same too. Within one timeline a wrong
    /// clock may hide that, so both commits' contents will do instead.
    fn agrees_with(&self, other: &Self) -> bool {
        let pairs = || self.between.into_iter().zip(other.between);
        let is_alike = |a: &RecordedCommit, b: &RecordedCommit| {
            (a.position, a.member) == (b.position, b.member)
        };
        pairs().any(|(a, b)| is_alike(a, b) && (a.time - b.time).abs() <= SKEW_MICROS_MAX)
            || self.timeline.is_some_and(|it| Some(it) == other.timeline)
                && pairs().all(|(a, b)| is_alike(a, b) && a.content == b.content)
    }
}

/// Refuses a position that stanzas reach by different commits.
pub fn require_one_cut(cuts: &[Cut]) -> Result<()> {
    if cuts.iter().all(|it| it.agrees_with(&cuts[0])) {
        return Ok(());
    }
    let line = |Cut { stanza, between: [kept, _], .. }: &Cut| {
        format!("\n  {stanza}: has position {} at {}", kept.position, time_of(kept))
    };
    Err(Error::Refused(format!(
        "cannot tell which stanza has the group's history, since they differ about the commits before \
         that position{}\nName the one that you want with --stanza.",
        String::from_iter(cuts.iter().map(line))
    )))
}

#[cfg(test)]
mod tests {
    use interlock_replicator::CommitContent;
    use interlock_writeset::{MemberId, Position};

    use super::*;

    fn history(timeline: u128, term: u64, ancestors: &[u128]) -> History {
        let ancestors = ancestors.iter().copied().map(Timeline::of_group).collect();
        History { timeline: Timeline::of_group(timeline), term, ancestors }
    }

    #[test]
    fn stanzas_are_sorted_by_timeline_and_one_that_names_none_goes_with_the_oldest() {
        let of = |timeline, term| Some(history(timeline, term, &[8, 9]));
        let all = [("a", of(1, 5)), ("b", None), ("c", of(2, 1 << 32)), ("d", of(1, 7))];
        let sorted = newest_first(all.to_vec(), |it| it.1.clone());
        let names = sorted.iter().map(|it| String::from_iter(it.iter().map(|it| it.0)));
        assert_eq!(Vec::from_iter(names), ["c", "dab"]);
        assert_eq!(History::parse(&of(2, 1 << 32).unwrap().to_string()), all[2].1);
    }

    #[test]
    fn of_two_recoveries_from_one_history_neither_follows_the_other_however_far_it_has_skipped() {
        let is_one_line = |all: &[&History]| {
            require_one_line(&Vec::from_iter(all.iter().map(|&it| ("", it.clone())))).is_ok()
        };
        let (old, site) = (history(1, 7, &[]), history(2, (1 << 32) + (9 << 20), &[]));
        let rescue = history(3, (1 << 32) + (15 << 20), &[1]);
        let second = history(4, 3 << 32, &[]).after(Some(rescue.clone()));
        let third = history(5, 5 << 32, &[4]);
        assert!(is_one_line(&[&site, &old]) && is_one_line(&[&third, &second, &rescue, &old]));
        assert!(!is_one_line(&[&rescue, &site, &old]) && !is_one_line(&[&second, &site, &old]));
        assert!(!is_one_line(&[&third, &second, &site]) && !is_one_line(&[&third, &rescue]));
    }

    #[test]
    fn an_end_is_refused_if_another_stanza_has_gone_on_after_it() {
        let commit = |position, seconds: i64| RecordedCommit {
            position: Position(position),
            time: seconds * 1_000_000,
            member: MemberId(1),
            content: CommitContent::Summary(String::new()),
        };
        let (far, early, late) = (commit(400, 50), commit(7, 10), commit(7, 60));
        assert!(require_one_end(&[vec![("a", &far), ("b", &early)]]).is_ok());
        assert!(require_one_end(&[vec![("a", &far), ("b", &late)]]).is_err());
        assert!(require_one_end(&[vec![("b", &late)], vec![("a", &far)]]).is_ok());
        assert!(require_one_end(&[vec![("b", &early)], vec![("a", &far)]]).is_err());
    }

    #[test]
    fn a_position_is_refused_if_stanzas_reach_it_by_different_commits() {
        let agree = |timeline: Option<u128>, sides: [[(i64, &str); 2]; 2]| {
            let commits = sides.map(|side| {
                [0, 1].map(|at| RecordedCommit {
                    position: Position(7 + at as u64),
                    time: side[at].0 * 1_000_000,
                    member: MemberId(1),
                    content: CommitContent::Summary(side[at].1.into()),
                })
            });
            let timeline = timeline.map(Timeline::of_group);
            let cuts =
                commits.each_ref().map(|it| Cut { stanza: "", timeline, between: it.each_ref() });
            require_one_cut(&cuts).is_ok()
        };
        let (own, much_later) = ([(10, "a"), (11, "b")], [(60, "a"), (61, "b")]);
        assert!(agree(None, [own, own]));
        // They part just at the target.
        assert!(agree(None, [own, [(10, "a"), (60, "c")]]));
        assert!(!agree(None, [own, much_later]));
        // Only a clock is wrong.
        assert!(agree(Some(1), [own, much_later]));
        assert!(!agree(Some(1), [own, [(60, "c"), (61, "b")]]));
    }
}
