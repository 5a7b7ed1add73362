//! Stories for what differs between the modes: a snapshot for each statement, promise 2, fresh
//! reads by default, commits that no rival fails, and the order of a sequence.

use interlock_verify::check::Anomaly::*;
use interlock_verify::history::*;
use interlock_verify::workloads::locks::Lock;

use crate::story::*;

const Z: u32 = 2;
const READ_COMMITTED: [Mode; 2] = [Mode::Default, Mode::Locking];

fn at(sent: Micros, answered: Micros, step: Step) -> Step {
    Step { time: Some(RoundTrip { sent, answered }), ..step }
}

/// One statement that reads both X and Y.
fn read_both(x: (u64, Serial), y: (u64, Serial)) -> Step {
    let seen = [read(X, x.0, x.1), read(Y, y.0, y.1)].into_iter().flat_map(|it| it.seen.unwrap());
    Step { seen: Some(seen.collect()), ..Step::unanswered(Statement::Read { first: X, last: Y }) }
}

/// Makes a transaction overlap all others.
fn throughout(transaction: &mut Transaction, mode: Mode) -> &mut Transaction {
    (transaction.mode, transaction.began, transaction.ended) = (mode, 0, 100);
    transaction
}

#[test]
fn every_statement_at_read_committed_has_one_snapshot_which_is_no_older_than_the_last() {
    for (steps, anomalies) in [
        (vec![read(X, 0, NOBODY), read(Y, 1, 1)], &[][..]),
        (vec![read(Z, 0, NOBODY), read_both((1, 1), (1, 1))], &[]),
        (vec![read(Z, 0, NOBODY), read_both((1, 1), (0, NOBODY))], &[FracturedRead]),
        (vec![read(Y, 1, 1), read(X, 0, NOBODY)], &[FracturedRead]),
    ] {
        for mode in READ_COMMITTED {
            let mut story = Story::default();
            story.commit([write(X, 0, NOBODY), write(Y, 0, NOBODY)]);
            throughout(story.commit(steps.clone()), mode);
            story.shows(anomalies);
        }
    }
}

#[test]
fn a_client_that_asks_for_nothing_sees_what_was_acknowledged_before_its_snapshot() {
    for (mode, freshness, sent, anomalies) in [
        (Mode::Default, Freshness::ByDefault, 50, &[StaleByDefault][..]),
        (Mode::Locking, Freshness::ByDefault, 50, &[StaleByDefault]),
        (Mode::Default, Freshness::Synchronized, 50, &[StaleSynchronizedRead]),
        (Mode::Default, Freshness::ByDefault, 12, &[]),
        (Mode::Default, Freshness::Opening, 50, &[]),
        (Mode::Default, Freshness::Client, 50, &[]),
        (Mode::RepeatableRead, Freshness::ByDefault, 50, &[]),
    ] {
        let mut story = Story::default();
        story.commit([write(X, 0, NOBODY)]);
        let steps = [at(0, 1, read(Y, 0, NOBODY)), at(sent, 60, read(X, 0, NOBODY))];
        throughout(story.commit(steps), mode).freshness = freshness;
        story.shows(anomalies);
    }
    for (freshness, anomaly) in
        [(Freshness::ByDefault, StaleByDefault), (Freshness::Opening, StaleSynchronizedRead)]
    {
        let mut story = Story::default();
        story.commit([write(X, 0, NOBODY)]);
        story.commit([read(X, 0, NOBODY)]).freshness = freshness;
        story.shows(&[anomaly]);
    }
}

#[test]
fn only_with_locking_does_the_second_writer_of_a_row_commit() {
    let lock = |how| run(Statement::Lock { cell: Z, how });
    let early = || at(0, 1, read(Z, 0, NOBODY));
    for (steps, anomalies) in [
        (vec![write(X, 1, 1)], &[][..]),
        // It had seen the row, or another that the first writer changed, or had begun by the clock.
        (vec![read(X, 0, NOBODY), write(X, 1, 1)], &[SecondWriterWon]),
        (vec![read(Y, 0, NOBODY), write(X, 1, 1)], &[SecondWriterWon]),
        (vec![early(), write(X, 1, 1)], &[SecondWriterWon]),
        (vec![at(0, 1, run(Statement::Board { train: 1 })), write(X, 1, 1)], &[SecondWriterWon]),
        // A lock by name moves its start, but not past what it has used.
        (vec![early(), lock(Lock::ForUpdate), write(X, 1, 1)], &[]),
        (vec![early(), lock(Lock::IdleUpdate), write(X, 1, 1)], &[SecondWriterWon]),
        (vec![read(X, 0, NOBODY), lock(Lock::ForUpdate), write(X, 1, 1)], &[SecondWriterWon]),
    ] {
        for mode in READ_COMMITTED {
            let mut story = Story::default();
            story.commit([write(X, 0, NOBODY), write(Y, 0, NOBODY)]);
            throughout(story.commit(steps.clone()), mode);
            story.shows(if mode == Mode::Locking { &[] } else { anomalies });
        }
    }
}

#[test]
fn the_second_writer_fails_at_its_statement_even_if_it_never_commits() {
    let mut story = Story::default();
    story.commit([write(X, 0, NOBODY)]);
    let steps = [read(X, 0, NOBODY), write(X, 1, 1)];
    throughout(story.vanish(steps, Ending::RolledBack), Mode::Default);
    story.shows(&[SecondWriterWon]);
}

/// T1, from 10 to 15, has written X and fails at its COMMIT.
fn failed_commit(mode: Mode) -> Story {
    let mut story = Story::default();
    story.vanish([write(X, 0, NOBODY)], error("40001")).mode = mode;
    story
}

#[test]
fn no_rival_fails_the_commit_of_a_transaction_with_locks() {
    for mode in [Mode::Default, Mode::RepeatableRead, Mode::Locking] {
        failed_commit(mode).shows(&[RivalFailedCommit]);
    }
    failed_commit(Mode::Optimistic).shows(&[]);

    let mut at_a_statement = failed_commit(Mode::Default);
    at_a_statement.history.transactions[0].steps[0].seen = None;
    at_a_statement.shows(&[]);

    let mut questioned = failed_commit(Mode::Default);
    questioned.ask(1, "aborted");
    questioned.shows(&[]);
}

#[test]
fn a_fault_excuses_a_failed_commit_while_it_lasts_and_a_lock_of_its_table_never() {
    for (began, anomalies) in [(12, &[][..]), (16, &[RivalFailedCommit])] {
        let mut story = failed_commit(Mode::Default);
        let (fault, cut_off) = (String::new(), Vec::new());
        let episode = Episode { fault, began, in_force: began, lifted: 30, recovered: 40, cut_off };
        story.history.episodes.push(episode);
        story.shows(anomalies);

        let mut story = failed_commit(Mode::Default);
        story.commit([run(Statement::LockCells)]).began = began;
        story.shows(&[RivalFailedCommit]);
    }
}

#[test]
fn a_schema_change_excuses_only_its_own_failed_commit() {
    use interlock_verify::workloads::schema::{Change, Object, ObjectKind};
    let change = |number| {
        run(Statement::Schema(Change::Create(Object { kind: ObjectKind::Column, number })))
    };
    for (loser, anomalies) in [(change(1), &[][..]), (write(X, 0, NOBODY), &[RivalFailedCommit])] {
        let mut story = Story::default();
        story.vanish([loser], error("40001")).mode = Mode::Default;
        story.vanish([change(2)], Ending::RolledBack).began = 12;
        story.shows(anomalies);
    }
}

#[test]
fn a_stall_excuses_a_failed_commit_only_on_the_member_that_stalled() {
    for (member, anomalies) in [(1, &[][..]), (2, &[RivalFailedCommit])] {
        let mut story = failed_commit(Mode::Default);
        for (time, step) in [(0, write(Y, 0, NOBODY)), (2_000_000, write(Y, 1, 2))] {
            let pulse = story.commit([step]);
            (pulse.member, pulse.began, pulse.ended) = (member, time, time + 1);
        }
        story.shows(anomalies);
    }
}

#[test]
fn the_values_of_a_sequence_rise_in_the_order_of_the_calls() {
    let swap_draws =
        |tables: &mut Tables| (tables.receipts[0].drawn, tables.receipts[1].drawn) = (1, 0);
    for (transactions, overlap, anomalies) in [
        (vec![vec![write(X, 0, NOBODY)], vec![write(Y, 0, NOBODY)]], true, &[][..]),
        (vec![vec![write(X, 0, NOBODY)], vec![write(Y, 0, NOBODY)]], false, &[SequenceOutOfOrder]),
        (vec![vec![write(X, 0, NOBODY)], vec![write(X, 1, 1)]], true, &[SequenceOutOfOrder]),
        (vec![vec![write(X, 0, NOBODY), write(Y, 0, NOBODY)]], true, &[SequenceOutOfOrder]),
        (
            vec![vec![at(1, 2, write(X, 0, NOBODY))], vec![at(3, 4, write(Y, 0, NOBODY))]],
            true,
            &[SequenceOutOfOrder],
        ),
    ] {
        let mut story = Story::default();
        story.history.has_one_counter = true;
        for steps in transactions {
            let transaction = story.commit(steps);
            if overlap {
                throughout(transaction, Mode::Optimistic);
            }
        }
        story.tampered_shows(swap_draws, anomalies);
    }
}
