//! What a consumer of the change feed may get, and what not.

use interlock_verify::check::Anomaly::{self, *};
use interlock_verify::workloads::feed::{Commit, Reading};

use crate::story::*;

/// Three commits, ending at 10, 20 and 30. A consumer gets two, confirms one, and then gets the last two.
#[track_caller]
fn tampered_feed_shows(tamper: impl FnOnce(&mut [Reading; 2]), anomalies: &[Anomaly]) {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), write(Y, 0, 0)]);
    story.commit([write(X, 1, 1)]);
    story.commit([write(Y, 1, 1)]);
    let commit = |serial: u64| {
        let receipts = story.tables().receipts.into_iter().filter(|it| it.made.writer == serial);
        Commit { end: serial * 10, receipts: receipts.collect(), ..Commit::default() }
    };
    let mut readings = [(0, [1, 2]), (10, [2, 3])].map(|(confirmed, serials)| Reading {
        confirmed,
        commits: serials.map(commit).into(),
        ..Reading::default()
    });
    tamper(&mut readings);
    story.history.readings = readings.into();
    story.shows(anomalies);
}

#[test]
fn what_was_not_confirmed_may_come_again_and_must() {
    tampered_feed_shows(|_| {}, &[]);
    tampered_feed_shows(|[_, second]| drop(second.commits.remove(0)), &[FeedSkipped]);
}

#[test]
fn a_commit_comes_again_though_its_consumer_started_after_it() {
    tampered_feed_shows(|[_, second]| second.start = 20, &[FeedOutOfOrder]);
}

#[test]
fn a_commit_never_comes() {
    tampered_feed_shows(|[_, second]| drop(second.commits.pop()), &[FeedSkipped]);
}

#[test]
fn half_of_a_commit_comes() {
    tampered_feed_shows(|[first, _]| first.commits[0].receipts.truncate(1), &[FeedWrong]);
}

#[test]
fn a_loser_comes() {
    tampered_feed_shows(|[first, _]| first.commits[0].stamps.push(9), &[FeedWrong]);
}

#[test]
fn two_members_give_one_position_different_contents() {
    tampered_feed_shows(|[_, second]| second.commits[0].changes += 1, &[FeedWrong]);
}

#[test]
fn the_feed_contradicts_real_time() {
    let swap = |[first, second]: &mut [Reading; 2]| {
        first.commits.pop();
        second.commits.reverse();
        (second.commits[0].end, second.commits[1].end) = (20, 30);
    };
    tampered_feed_shows(swap, &[FeedOutOfOrder]);
}
