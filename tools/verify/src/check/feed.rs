//! Every consumer of the change feed gets every commit, whole, in one order, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use super::{Anomaly, Findings};
use crate::history::{History, Receipt, Serial, Tables, Transaction};
use crate::workloads::feed::{Commit, Reading};

/// All that any consumer got, by LSN.
type Feed<'a> = BTreeMap<u64, &'a Commit>;

pub fn check(history: &History, tables: &Tables, findings: &mut Findings) {
    if history.readings.is_empty() {
        return;
    }
    let mut feed = Feed::new();
    for commit in history.readings.iter().flat_map(|it| &it.commits) {
        let first = *feed.entry(commit.end).or_insert(commit);
        if first != commit {
            findings.add(Anomaly::FeedWrong, format!("{first:?} also came as {commit:?}"));
        }
    }
    history.readings.iter().for_each(|reading| check_reading(reading, &feed, findings));
    let last_of_each =
        history.readings.iter().map(|it| (&it.slot, it.commits.last().map(|it| &it.end)));
    for (slot, last) in last_of_each.collect::<BTreeMap<_, _>>() {
        if last != feed.keys().next_back() {
            findings.add(Anomaly::FeedSkipped, format!("{slot} got nothing after {last:?}"));
        }
    }
    check_contents(&feed, tables, findings);
    check_order(&feed, history, findings);
}

/// A connection gets an unbroken run of the feed, which begins no later than what its consumer needs.
fn check_reading(reading: &Reading, feed: &Feed, findings: &mut Findings) {
    let Reading { slot, member, start, confirmed, .. } = reading;
    let (mut last, mut needs_after) = (*start, *start.max(confirmed));
    for &Commit { end, .. } in &reading.commits {
        if end <= last {
            let example = format!("member {member} gave {slot} the commit at {end} after {last}");
            findings.add(Anomaly::FeedOutOfOrder, example);
        } else if let Some((due, _)) = feed.range(needs_after + 1..).next().filter(|it| *it.0 < end)
        {
            let example =
                format!("member {member} gave {slot} the commit at {end} without that at {due}");
            findings.add(Anomaly::FeedSkipped, example);
        }
        (last, needs_after) = (end, end);
    }
}

/// Each writer's receipts, and how many stamps it has left.
fn traces(receipts: &[Receipt], stamps: &[Serial]) -> BTreeMap<Serial, (Vec<Receipt>, usize)> {
    let mut traces = BTreeMap::<_, (Vec<_>, _)>::new();
    receipts.iter().for_each(|it| traces.entry(it.made.writer).or_default().0.push(*it));
    stamps.iter().for_each(|it| traces.entry(*it).or_default().1 += 1);
    traces.values_mut().for_each(|it| it.0.sort());
    traces
}

fn check_contents(feed: &Feed, tables: &Tables, findings: &mut Findings) {
    let mut due = traces(&tables.receipts, &tables.stamps);
    for (end, commit) in feed {
        for (writer, got) in traces(&commit.receipts, &commit.stamps) {
            let held = due.remove(&writer);
            if held.as_ref() != Some(&got) {
                let example =
                    format!("the commit at {end} has {got:?} of T{writer}, and not {held:?}");
                findings.add(Anomaly::FeedWrong, example);
            }
        }
    }
    for writer in due.keys() {
        findings.add(Anomaly::FeedSkipped, format!("T{writer} committed, and no consumer got it"));
    }
}

/// The feed's order is that of each cell's versions, and agrees with real time.
fn check_order(feed: &Feed, history: &History, findings: &mut Findings) {
    let by_serial: BTreeMap<_, _> = history.transactions.iter().map(|it| (it.serial, it)).collect();
    let (mut newest, mut last_begun) = (BTreeMap::new(), None::<&Transaction>);
    for commit in feed.values() {
        for made in commit.receipts.iter().map(|it| it.made).collect::<BTreeSet<_>>() {
            if let Some(later) = newest.insert(made.cell, made).filter(|it| it.number > made.number)
            {
                findings.add(Anomaly::FeedOutOfOrder, format!("{made} came after {later}"));
            }
        }
        let writers = traces(&commit.receipts, &commit.stamps).into_keys();
        let writers: Vec<_> = writers.filter_map(|it| by_serial.get(&it).copied()).collect();
        for writer in writers.iter().filter(|it| it.is_acknowledged_change()) {
            if let Some(later) = last_begun.filter(|it| it.began > writer.ended) {
                findings.add(Anomaly::FeedOutOfOrder, format!("{writer} came after {later}"));
            }
        }
        last_begun = writers.into_iter().chain(last_begun).max_by_key(|it| it.began);
    }
}
