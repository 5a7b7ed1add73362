//! Stories for the checks of bookings, locks, schema changes and restores.

use interlock_verify::check::Anomaly::*;
use interlock_verify::history::Statement::Stamp;
use interlock_verify::history::*;
use interlock_verify::workloads::bookings::{
    Action, Alias, Booking, Extra, IfTaken, Reference, Refund,
};
use interlock_verify::workloads::locks::Lock;
use interlock_verify::workloads::mutexes::{Entry, Mutex};
use interlock_verify::workloads::restore::Restore;
use interlock_verify::workloads::schema::{Change, Object, ObjectKind};

use crate::story::*;

fn booking(holder: Serial, from: u32, to: u32, code: Option<u32>) -> Booking {
    Booking { holder, seat: 0, from, to, code }
}

fn book(Booking { seat, from, to, code, .. }: Booking) -> [Step; 2] {
    let action = Action::Book { seat, from, to, code, if_taken: IfTaken::Fail };
    [run(Statement::Booking(action)), run(Stamp)]
}

/// Each booking was sold by the transaction that holds it.
fn sold(bookings: &[Booking]) -> Story {
    let mut story = Story::default();
    bookings.iter().for_each(|&booking| _ = story.commit(book(booking)));
    story
}

/// Finishes a story in which the transactions with these serials left their stamps.
fn stamped(serials: &[Serial], tamper: impl FnOnce(&mut Tables)) -> impl FnOnce(&mut Tables) {
    move |tables| {
        tables.stamps = serials.to_vec();
        tamper(tables);
    }
}

#[test]
fn two_bookings_overlap_or_share_a_code() {
    let first = booking(1, 0, 3, Some(7));
    for (second, anomalies) in [
        (booking(2, 3, 5, None), &[][..]),
        (Booking { seat: 1, ..booking(2, 0, 3, Some(8)) }, &[]),
        (booking(2, 2, 5, None), &[ExclusionViolation]),
        (booking(2, 3, 5, Some(7)), &[UniqueViolation]),
    ] {
        let tables = stamped(&[1, 2], |tables| tables.bookings = vec![first, second]);
        sold(&[first, second]).tampered_shows(tables, anomalies);
    }
}

#[test]
fn a_double_sale_is_found_although_one_booking_was_released() {
    let both = [booking(1, 0, 3, None), booking(2, 2, 5, None)];
    let mut story = sold(&both);
    let list =
        Step { bookings: both.to_vec(), ..run(Statement::Booking(Action::List { coach: 0 })) };
    story.commit([list, run(Statement::Booking(Action::Release { seat: 0 })), run(Stamp)]);
    let tables = stamped(&[1, 2, 3], |tables| {
        tables.bookings = vec![both[1]];
        tables.refunds = vec![Refund { holder: 1, refunder: 3 }];
    });
    story.tampered_shows(tables, &[ExclusionViolation]);
}

#[test]
fn a_booking_vanishes_or_is_refunded_and_kept() {
    let one = booking(1, 0, 3, None);
    sold(&[one]).tampered_shows(stamped(&[1], |_| {}), &[PartialCommit]);
    let tables = stamped(&[1], |tables| {
        tables.bookings = vec![one];
        tables.refunds = vec![Refund { holder: 1, refunder: 1 }];
    });
    sold(&[one]).tampered_shows(tables, &[DoubleApply]);
}

#[test]
fn an_extra_outlives_its_booking_or_its_code() {
    let one = booking(1, 0, 3, Some(7));
    for (holder, code, anomalies) in [
        (Some(1), Some(7), &[][..]),
        (Some(2), None, &[ForeignKeyViolation]),
        (None, Some(8), &[ForeignKeyViolation]),
    ] {
        let tables = stamped(&[1], |tables| {
            tables.bookings = vec![one];
            tables.extras = vec![Extra { buyer: 1, holder, code }];
        });
        sold(&[one]).tampered_shows(tables, anomalies);
    }
}

#[test]
fn two_spellings_of_one_value_both_commit() {
    let mut story = Story::default();
    for is_respelled in [false, true] {
        story.commit([
            run(Statement::Booking(Action::TakeAlias { key: 5, is_respelled })),
            run(Stamp),
        ]);
    }
    let aliases = [1, 2].map(|holder| Alias { key: 5, holder }).to_vec();
    story.tampered_shows(stamped(&[1, 2], |tables| tables.aliases = aliases), &[UniqueViolation]);
}

#[test]
fn a_booking_is_refused_in_an_empty_coach() {
    let mut story = Story::default();
    story.vanish(book(booking(1, 0, 3, None)), error("23P01"));
    story.shows(&[WrongError]);
}

#[test]
fn a_booking_is_refused_for_one_that_was_sold_later() {
    let (mut story, later) = (Story::default(), booking(2, 0, 3, None));
    story.vanish(book(booking(1, 0, 3, None)), error("23P01"));
    story.commit(book(later));
    story.tampered_shows(stamped(&[2], |tables| tables.bookings = vec![later]), &[WrongError]);
}

#[test]
fn a_key_refuses_although_nobody_took_the_code_or_touched_the_reference() {
    let first = booking(1, 0, 3, Some(1));
    for (action, code, anomalies) in [
        (Action::Recode { seat: 1, code: 1 }, "23505", &[][..]),
        (Action::Recode { seat: 1, code: 2 }, "23505", &[WrongError]),
        (Action::Release { seat: 0 }, "23503", &[WrongError]),
        (Action::AddExtra { seat: 0, reference: Reference::Cascading }, "23503", &[WrongError]),
    ] {
        let mut story = sold(&[first]);
        story.vanish([Step::unanswered(Statement::Booking(action))], error(code)).mode =
            Mode::Locking;
        story.tampered_shows(stamped(&[1], |tables| tables.bookings = vec![first]), anomalies);
    }
}

#[test]
fn write_skew_is_wrong_only_if_the_rows_were_locked() {
    let lock = |cell| run(Statement::Lock { cell, how: Lock::DeclinedUpsert });
    for (locks, anomalies) in [(0, &[][..]), (1, &[]), (2, &[LockIgnored])] {
        let mut story = Story::default();
        for (at, (read_cell, written)) in [(X, Y), (Y, X)].into_iter().enumerate() {
            let mut steps = vec![read(read_cell, 0, 0), write(written, 0, 0)];
            steps.extend((at < locks).then(|| lock(read_cell)));
            let transaction = story.commit(steps);
            (transaction.began, transaction.ended) = (0, 100);
        }
        story.shows(anomalies);
    }
}

const COLUMN: Object = Object { kind: ObjectKind::Column, number: 3 };
const TABLE: Object = Object { kind: ObjectKind::Table, number: 4 };

fn change(change: Change) -> Step {
    run(Statement::Schema(change))
}

#[test]
fn a_schema_change_commits_whole_and_as_its_client_was_told() {
    let whole = (&[3, 4][..], &[4][..], &[1][..]);
    let nothing = (&[][..], &[][..], &[][..]);
    for (ending, (objects, annexes, stamps), anomalies) in [
        (Ending::Acknowledged, whole, &[][..]),
        (SILENCE, whole, &[]),
        (SILENCE, nothing, &[]),
        (error("40001"), nothing, &[]),
        (Ending::Acknowledged, nothing, &[LostCommit]),
        (error("40001"), whole, &[PhantomCommit]),
        (SILENCE, (&[4], &[4], &[1]), &[PartialCommit]),
        (SILENCE, (&[3, 4], &[], &[1]), &[PartialCommit]),
        (SILENCE, (&[3, 4], &[4], &[]), &[PartialCommit]),
    ] {
        let mut story = Story::default();
        let steps = [change(Change::Create(COLUMN)), run(Stamp), change(Change::Create(TABLE))];
        story.vanish(steps, ending);
        let tables = stamped(stamps, |tables| {
            tables.objects = objects.to_vec();
            tables.annexes = annexes.to_vec();
        });
        story.tampered_shows(tables, anomalies);
    }
}

#[test]
fn a_drop_without_rows_is_judged_by_the_catalog_alone() {
    for (ending, objects, anomalies) in [
        (Ending::Acknowledged, &[][..], &[][..]),
        (Ending::Acknowledged, &[3], &[LostCommit]),
        (error("08007"), &[], &[]),
        (error("40001"), &[], &[PhantomCommit]),
        (error("42703"), &[3], &[WrongError]),
    ] {
        let mut story = Story::default();
        story.commit([change(Change::Create(COLUMN))]);
        story.vanish([change(Change::Drop(COLUMN))], ending);
        story.tampered_shows(|tables| tables.objects = objects.to_vec(), anomalies);
    }
}

#[test]
fn a_restored_group_holds_what_came_before_its_backup_and_does_not_deny_it() {
    for (backup_began, (about, answer), drawn, anomalies) in [
        (16, (1, "committed"), 5, &[][..]),
        (16, (1, "unknown"), 5, &[]),
        (16, (2, "aborted"), 5, &[]),
        (16, (1, "aborted"), 5, &[WrongOutcome]),
        (16, (2, "committed"), 5, &[WrongOutcome]),
        (26, (1, "unknown"), 5, &[LostCommit]),
        (16, (1, "unknown"), 0, &[RepeatedSequenceValue]),
    ] {
        let mut story = Story::default();
        story.commit([write(X, 0, 0)]);
        let (tables, answers) = (story.tables(), vec![(about, answer.to_owned())]);
        story.history.restore = Some(Restore { backup_began, tables, drawn: vec![drawn], answers });
        story.commit([write(X, 1, 1)]);
        story.shows(anomalies);
    }
}

#[test]
fn two_holders_of_a_mutex_make_the_same_entry() {
    for (mutex, entries, anomalies) in [
        (Mutex::Row, &[(1, 1), (2, 2)][..], &[][..]),
        (Mutex::Row, &[(1, 1), (1, 2)], &[TwoHolders]),
        (Mutex::Row, &[(1, 1), (3, 2)], &[DirtyRead]),
        (Mutex::Row, &[(1, 1)], &[PartialCommit]),
        (Mutex::SkippedRow, &[(1, 1)], &[]),
        (Mutex::SkippedRow, &[(1, 1), (2, 3)], &[PartialCommit]),
    ] {
        let mut story = Story::default();
        (0..2).for_each(|_| _ = story.commit([run(Statement::Enter(mutex)), run(Stamp)]));
        let entry = |&(number, holder)| Entry { mutex: mutex as u64, number, holder };
        let tables =
            stamped(&[1, 2], |tables| tables.entries = entries.iter().map(entry).collect());
        story.tampered_shows(tables, anomalies);
    }
}

#[test]
fn read_committed_may_see_newer_versions_but_loses_no_increment_and_never_goes_back() {
    for (steps, anomalies) in [
        (vec![read(X, 0, NOBODY), read(X, 1, 1)], &[][..]),
        (vec![read(X, 0, NOBODY), write(X, 1, 1)], &[]),
        (vec![read(X, 1, 1), read(X, 0, NOBODY)], &[FracturedRead]),
        (vec![read(X, 0, NOBODY), read(X, 1, 9)], &[DirtyRead]),
        (vec![write(X, 0, NOBODY)], &[LostUpdate]),
    ] {
        let mut story = Story::default();
        story.commit([write(X, 0, NOBODY)]);
        story.commit(steps).mode = Mode::Locking;
        story.shows(anomalies);
    }
}
