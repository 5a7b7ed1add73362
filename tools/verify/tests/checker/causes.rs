//! Stories of errors with and without a cause.

use interlock_verify::check::{Anomaly, check};
use interlock_verify::history::*;

use crate::story::*;

const MS: Micros = 1000;
const NOW: Micros = 100_000 * MS;
const CODES: [&str; 4] = ["40001", "25006", "53000", "57P03"];

/// T1 writes Y on member 1. Just afterwards T2 wants to write X there, and gets this error.
fn failure(code: &str) -> Story {
    let mut story = Story::default();
    lasts(story.commit([write(Y, 0, NOBODY)]), NOW - 2 * MS, MS);
    let loser = story.vanish([Step::unanswered(Statement::Write { cell: X })], error(code));
    (loser.member, loser.mode, loser.freshness) = (1, Mode::Default, Freshness::ByDefault);
    lasts(loser, NOW, MS);
    story
}

fn lasts(transaction: &mut Transaction, began: Micros, length: Micros) {
    (transaction.began, transaction.ended) = (began, began + length);
}

fn is_explained(story: Story) -> bool {
    !check(&story.finish(|_| {})).anomalies().contains(&Anomaly::UnexplainedError)
}

fn strike(story: &mut Story, began: Micros) {
    let (fault, cut_off, lifted) = (String::new(), Vec::new(), began + MS);
    let episode = Episode { fault, began, in_force: began, lifted, recovered: lifted, cut_off };
    story.history.episodes.push(episode);
}

#[test]
fn a_fault_explains_only_the_errors_of_its_time() {
    for code in CODES {
        assert!(!is_explained(failure(code)), "{code}");
        for (began, explains) in [(NOW, true), (NOW - 6000 * MS, false), (NOW + 2 * MS, false)] {
            let mut story = failure(code);
            strike(&mut story, began);
            assert_eq!(is_explained(story), explains, "{code} {began}");
        }
    }
}

#[test]
fn a_rival_explains_a_conflict_and_no_refusal() {
    for (code, rival, began, explains) in [
        ("40001", Statement::Write { cell: X }, NOW, true),
        ("40001", Statement::LockCells, NOW, true),
        ("40001", Statement::Write { cell: X }, NOW - 100 * MS, false),
        ("40001", Statement::Write { cell: X }, NOW + 2 * MS, false),
        ("40001", Statement::Write { cell: Y }, NOW, false),
        ("40001", Statement::Read { first: X, last: X }, NOW, false),
        ("25006", Statement::Write { cell: X }, NOW, false),
    ] {
        let mut story = failure(code);
        lasts(story.vanish([Step::unanswered(rival)], Ending::RolledBack), began, MS);
        assert_eq!(is_explained(story), explains, "{code} {rival:?} {began}");
    }
}

#[test]
fn a_question_explains_a_conflict() {
    let mut story = failure("40001");
    story.ask(2, "aborted");
    assert!(is_explained(story));
}

#[test]
fn a_slow_read_explains_a_refusal_and_only_a_stall_explains_a_conflict() {
    for (code, length, explains) in
        [("25006", 10, false), ("25006", 50, true), ("40001", 50, false), ("40001", 500, true)]
    {
        let mut story = failure(code);
        lasts(story.vanish([read(X, 0, NOBODY)], Ending::RolledBack), NOW - 900 * MS, length * MS);
        assert_eq!(is_explained(story), explains, "{code} {length}");
    }
}

#[test]
fn a_member_may_refuse_after_a_fault_until_it_has_served_again() {
    let mut story = failure("25006");
    story.history.transactions[0].member = 2;
    strike(&mut story, NOW - 30_000 * MS);
    assert!(is_explained(story));
}
