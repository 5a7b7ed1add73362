//! Tells apart the histories in an archive. It does no I/O.
//!
//! After `vouch`, `recover` or a take-over, positions are used a second time. So they can be compared
//! only between stanzas of one timeline.

use std::cmp::Reverse;
use std::fmt;

use interlock_peer::TERMS_SKIPPED_AFTER_LOSS;
use interlock_writeset::{Timeline, codec};

use super::{RecordedCommit, time_of};
use crate::error::{Error, Result};

/// How far two members may differ about the time of one commit.
const SKEW_MICROS_MAX: i64 = 1_000_000;

/// The timeline that a stanza's member was on, and a term of it. Each new timeline skips terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    pub timeline: Timeline,
    pub term: u64,
}

impl History {
    /// If not, the two have each gone on from a third, as when both sites were recovered.
    pub fn may_follow(self, older: Self) -> bool {
        self.term >= older.term + TERMS_SKIPPED_AFTER_LOSS
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (timeline, term) = text.split_once('-')?;
        let timeline = codec::decode(&hex::decode(timeline).ok()?).ok()?;
        Some(Self { timeline, term: term.parse().ok()? })
    }
}

impl fmt::Display for History {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", hex::encode(codec::encode(&self.timeline)), self.term)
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

#[cfg(test)]
mod tests {
    use interlock_replicator::CommitContent;
    use interlock_writeset::{MemberId, Position};

    use super::*;

    #[test]
    fn stanzas_are_sorted_by_timeline_and_one_that_names_none_goes_with_the_oldest() {
        let history = |group, term| Some(History { timeline: Timeline::of_group(group), term });
        let all =
            [("a", history(1, 5)), ("b", None), ("c", history(2, 1 << 32)), ("d", history(1, 7))];
        let sorted = newest_first(all.to_vec(), |it| it.1);
        let names = sorted.iter().map(|it| String::from_iter(it.iter().map(|it| it.0)));
        assert_eq!(Vec::from_iter(names), ["c", "dab"]);
        assert_eq!(History::parse(&all[2].1.unwrap().to_string()), all[2].1);
    }

    #[test]
    fn of_two_recoveries_from_one_history_neither_follows_the_other() {
        let [old, site, rescue] = [7, (1 << 32) + (9 << 20), (1 << 32) + (15 << 20)]
            .map(|term| History { timeline: Timeline::of_group(term.into()), term });
        assert!(site.may_follow(old) && rescue.may_follow(old) && !rescue.may_follow(site));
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
}
