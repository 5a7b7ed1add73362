//! One story for each anomaly, next to its innocent twin where it has one.

use interlock_verify::check::Anomaly::*;
use interlock_verify::history::Statement::{Board, CancelTrain, Stamp, TakeSeat, UndoneWrite};
use interlock_verify::history::*;

use crate::story::*;

/// T1 has written X.
fn one_write() -> Story {
    let mut story = Story::default();
    story.commit([write(X, 0, 0)]);
    story
}

#[test]
fn an_acknowledged_write_is_gone() {
    let mut story = Story::default();
    story.vanish([write(X, 0, 0)], Ending::Acknowledged);
    story.commit([read(X, 1, 1)]);
    story.shows(&[LostCommit]);
}

#[test]
fn a_write_in_doubt_may_go_either_way() {
    for ending in [SILENCE, error("08007")] {
        let mut story = Story::default();
        story.vanish([write(X, 0, 0)], ending.clone());
        story.commit([write(Y, 0, 0)]).ending = ending;
        story.shows(&[]);
    }
}

#[test]
fn a_reported_abort_committed() {
    let unsent = Ending::Failed { error: None, commit_sent: false };
    for ending in [error("40001"), error("25006"), error("53000"), Ending::RolledBack, unsent] {
        let mut story = Story::default();
        story.commit([write(X, 0, 0)]).ending = ending;
        story.shows(&[PhantomCommit]);
    }
}

#[test]
fn a_write_that_nobody_sent() {
    let made = Version { cell: X, number: 2, writer: 99 };
    let tamper = |tables: &mut Tables| {
        tables.receipts.push(Receipt { made, previous: 1, drawn: 9 });
        tables.cells = vec![made];
    };
    one_write().tampered_shows(tamper, &[PhantomCommit]);
}

#[test]
fn a_transaction_ran_twice() {
    let made = Version { cell: X, number: 2, writer: 1 };
    let tamper = |tables: &mut Tables| {
        tables.receipts.push(Receipt { made, previous: 1, drawn: 9 });
        tables.cells = vec![made];
    };
    one_write().tampered_shows(tamper, &[DoubleApply]);
}

#[test]
fn half_a_transaction_was_applied() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), write(Y, 0, 0)]);
    let tamper = |tables: &mut Tables| {
        tables.receipts.pop();
        tables.cells.pop();
    };
    story.tampered_shows(tamper, &[PartialCommit]);

    one_write().tampered_shows(|tables| tables.cells[0] = Version::initial(X), &[PartialCommit]);
    one_write().tampered_shows(|tables| tables.cells.clear(), &[PartialCommit]);
    one_write().tampered_shows(|tables| tables.seats.push((1, 99)), &[PartialCommit]);

    let mut story = Story::default();
    story.commit([write(X, 0, 0), run(TakeSeat { seat: 1 })]);
    story.tampered_shows(|tables| tables.seats.clear(), &[PartialCommit]);
}

#[test]
fn two_writers_replaced_one_version() {
    let mut story = one_write();
    story.commit([write(X, 0, 0)]);
    story.shows(&[LostUpdate]);
}

#[test]
fn write_skew_is_snapshot_isolation() {
    let mut story = Story::default();
    story.commit([read(Y, 0, 0), write(X, 0, 0)]);
    story.commit([read(X, 0, 0), write(Y, 0, 0)]);
    story.shows(&[]);
}

#[test]
fn an_aborted_write_was_read() {
    for ending in [error("40001"), SILENCE] {
        let mut story = Story::default();
        story.vanish([write(X, 0, 0)], ending);
        story.vanish([read(X, 1, 1)], Ending::RolledBack);
        story.shows(&[DirtyRead]);
    }
}

#[test]
fn the_tail_of_a_convoy_committed_without_its_head() {
    let mut story = Story::default();
    story.vanish([write(X, 0, 0)], error("40001"));
    story.commit([write(X, 1, 1)]);
    story.shows(&[DirtyRead]);
}

#[test]
fn an_intermediate_version_was_read() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), write(X, 1, 1)]);
    story.commit([read(X, 1, 1)]);
    story.shows(&[DirtyRead]);
}

#[test]
fn two_transactions_read_each_other() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), read(Y, 1, 2)]);
    story.commit([write(Y, 0, 0), read(X, 1, 1)]);
    story.shows(&[DirtyRead]);
}

#[test]
fn half_a_transaction_was_read() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), write(Y, 0, 0)]);
    story.commit([read(X, 1, 1), read(Y, 0, 0)]);
    story.shows(&[FracturedRead]);
}

#[test]
fn a_snapshot_did_not_hold_still() {
    let undone = Step { statement: UndoneWrite { cell: X }, ..read(X, 1, 1) };
    let no_row = Step { seen: Some(Vec::new()), ..read(X, 1, 1) };
    for steps in [
        [read(X, 0, 0), read(X, 1, 1)],
        [write(X, 1, 1), read(X, 1, 1)],
        [undone, read(X, 2, 2)],
        [read(Y, 0, 0), no_row],
    ] {
        let mut story = one_write();
        story.commit(steps);
        story.shows(&[FracturedRead]);
    }
}

#[test]
fn two_readers_saw_two_commits_in_opposite_orders() {
    let mut story = one_write();
    story.commit([write(Y, 0, 0)]);
    story.commit([read(X, 1, 1), read(Y, 0, 0)]);
    story.commit([read(X, 0, 0), read(Y, 1, 2)]);
    story.shows(&[LongFork]);
}

#[test]
fn a_client_went_back_in_time() {
    for (connection, freshness, anomalies) in [
        (0, Freshness::Connection, &[BackwardRead][..]),
        (1, Freshness::Client, &[ContradictionAfterFailover]),
        (1, Freshness::Connection, &[]),
    ] {
        let mut story = one_write();
        story.commit([read(X, 1, 1)]);
        story.vanish([Step { seen: None, ..read(X, 0, 0) }], error("53000")).client = 2;
        let last = story.commit([read(X, 0, 0)]);
        (last.client, last.connection, last.freshness) = (2, connection, freshness);
        story.shows(anomalies);
    }
}

/// The receipt of T1 shows that it ran after T2, which its client sent later.
#[test]
fn only_a_transaction_that_met_silence_may_run_after_its_client_has_gone_on() {
    for (ending, read_first, anomalies) in [
        (SILENCE, false, &[][..]),
        (error("08007"), false, &[ContradictionAfterFailover]),
        (SILENCE, true, &[ContradictionAfterFailover]),
    ] {
        let mut story = Story::default();
        let steps = read_first.then(|| read(Y, 0, 0)).into_iter().chain([write(X, 1, 2)]);
        story.commit(steps.collect::<Vec<_>>()).ending = ending;
        let next = story.commit([write(X, 0, 0)]);
        (next.client, next.connection) = (1, 1);
        let mut history =
            story.finish(|tables| tables.cells[0] = Version { cell: X, number: 2, writer: 1 });
        history.transactions[0].steps.last_mut().unwrap().seen = None;
        assert_eq!(interlock_verify::check::check(&history).anomalies(), anomalies);
    }
}

#[test]
fn a_client_missed_its_own_commit() {
    let mut story = one_write();
    story.commit([read(X, 0, 0)]).client = 1;
    story.shows(&[BackwardRead]);
}

#[test]
fn a_member_hid_a_commit_that_it_had_acknowledged() {
    let mut story = one_write();
    story.commit([read(X, 0, 0)]).member = 1;
    story.shows(&[CommitHiddenOnItsMember]);
}

#[test]
fn only_a_synchronized_read_that_began_later_must_be_fresh() {
    for (freshness, began, anomalies) in [
        (Freshness::Synchronized, 16, &[StaleSynchronizedRead][..]),
        (Freshness::Synchronized, 14, &[]),
        (Freshness::Client, 16, &[]),
    ] {
        let mut story = one_write();
        let reader = story.commit([read(X, 0, 0)]);
        (reader.freshness, reader.began) = (freshness, began);
        story.shows(anomalies);
    }
}

#[test]
fn a_later_commit_was_visible_before_an_earlier_one() {
    let mut story = one_write();
    story.commit([write(Y, 0, 0)]);
    story.commit([read(X, 0, 0), read(Y, 1, 2)]);
    story.shows(&[CommitsOutOfOrder]);
}

#[test]
fn a_member_that_was_cut_off_acknowledged_a_write() {
    for (member, in_force, lifted, anomalies) in
        [(1, 9, 16, &[MinorityWrite][..]), (2, 9, 16, &[]), (1, 11, 16, &[]), (1, 9, 14, &[])]
    {
        let mut story = one_write();
        let (fault, cut_off) = ("partition".to_owned(), vec![member]);
        let episode = Episode { fault, began: 0, in_force, lifted, recovered: 20, cut_off };
        story.history.episodes.push(episode);
        story.shows(anomalies);
    }
}

#[test]
fn one_member_differs() {
    let mut story = one_write();
    story.history.audits.push(Audit { members: vec![3], tables: Tables::default() });
    story.shows(&[UnequalMembers]);
}

#[test]
fn an_outcome_lied_changed_or_was_forgotten_at_once() {
    for (about, answers, anomalies) in [
        (1, ["committed", "committed"], &[][..]),
        (2, ["aborted", "aborted"], &[]),
        (1, ["aborted", "committed"], &[WrongOutcome]),
        (2, ["committed", "committed"], &[WrongOutcome]),
        (1, ["committed", "unknown"], &[WrongOutcome]),
    ] {
        let mut story = Story::default();
        story.commit([write(X, 0, 0)]).ending = SILENCE;
        story.vanish([write(Y, 0, 0)], SILENCE);
        answers.iter().for_each(|answer| story.ask(about, answer));
        story.shows(anomalies);
    }
}

#[test]
fn a_seat_was_sold_twice() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), run(TakeSeat { seat: 7 })]);
    story.commit([write(Y, 0, 0), run(TakeSeat { seat: 7 })]);
    story.shows(&[UniqueViolation]);
}

#[test]
fn a_ticket_outlived_its_train() {
    let mut story = Story::default();
    story.commit([write(X, 0, 0), run(Board { train: 1 })]);
    story.commit([write(Y, 0, 0), run(CancelTrain { train: 1 })]);
    story.shows(&[ForeignKeyViolation]);
}

#[test]
fn a_sequence_repeated_itself() {
    let mut story = one_write();
    story.commit([write(Y, 0, 0)]);
    story.tampered_shows(|tables| tables.receipts[1].drawn = 0, &[RepeatedSequenceValue]);
}

#[test]
fn an_error_was_not_in_the_interface_or_had_no_cause() {
    for (statement, code, anomalies) in [
        (TakeSeat { seat: 7 }, "23505", &[][..]),
        (TakeSeat { seat: 8 }, "23505", &[WrongError]),
        (Board { train: 2 }, "23503", &[]),
        (Board { train: 1 }, "23503", &[WrongError]),
        (Board { train: 1 }, "57014", &[WrongError]),
        (Board { train: 1 }, "40P01", &[WrongError]),
    ] {
        let mut story = Story::default();
        story.commit([write(X, 0, 0), run(TakeSeat { seat: 7 })]);
        story.vanish([write(Y, 0, 0), run(statement)], error(code));
        story.shows(anomalies);
    }
}

#[test]
fn a_run_that_proves_nothing_fails() {
    let mut story = one_write();
    story.history.commits_min = 2;
    story.shows(&[NoProgress]);

    let mut story = one_write();
    story.history.stalls.push("member 2 did not come back".to_owned());
    story.shows(&[NoProgress]);

    let unaudited = interlock_verify::check::check(&one_write().history);
    assert_eq!(unaudited.anomalies(), [NoProgress]);
}

#[test]
fn a_stamp_is_there_as_often_as_its_client_was_told() {
    let cases: [(Ending, &[Serial], &[_]); 9] = [
        (Ending::Acknowledged, &[1], &[]),
        (Ending::Acknowledged, &[], &[LostCommit]),
        (Ending::Acknowledged, &[1, 1], &[DoubleApply]),
        (Ending::Acknowledged, &[1, 2], &[PhantomCommit]),
        (error("08007"), &[], &[]),
        (error("08007"), &[1], &[]),
        (SILENCE, &[1, 1], &[DoubleApply]),
        (error("25006"), &[], &[]),
        (error("25006"), &[1], &[PhantomCommit]),
    ];
    for (ending, stamps, anomalies) in cases {
        let mut story = Story::default();
        story.vanish([run(Stamp)], ending);
        story.tampered_shows(|tables| tables.stamps = stamps.to_vec(), anomalies);
    }
}
