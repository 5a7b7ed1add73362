//! The search for a serial order of the transactions on the lists.

use interlock_verify::check::Anomaly::{self, *};
use interlock_verify::history::{Ending, Serial, Statement, Step};
use interlock_verify::workloads::lists::{Action, Item, Scan};

use crate::story::{Story, error, run};

/// The lists that it measures, each with the length that it finds, and the item that it appends.
type Run<'a> = (&'a [(u32, u64)], Option<(u32, u64)>);

fn steps((measures, append): Run) -> Vec<Step> {
    let by = Scan::Count;
    let measure = |&(list, length)| Step {
        length: Some(length),
        ..run(Statement::List(Action::Measure { list, by }))
    };
    let append =
        append.map(|(list, _)| [Statement::List(Action::Append { list, by }), Statement::Stamp]);
    measures.iter().map(measure).chain(append.into_iter().flatten().map(run)).collect()
}

#[track_caller]
fn shows(committed: &[Run], failed: &[Run], anomalies: &[Anomaly]) {
    let (mut story, mut items) = (Story::default(), Vec::new());
    for &it in committed {
        let writer = story.vanish(steps(it), Ending::Acknowledged).serial;
        items.extend(it.1.map(|(list, number)| Item { list, number, writer }));
    }
    failed.iter().for_each(|&it| _ = story.vanish(steps(it), error("40001")));
    let stamps: Vec<Serial> = items.iter().map(|it| it.writer).collect();
    story.tampered_shows(|tables| (tables.items, tables.stamps) = (items, stamps), anomalies);
}

#[test]
fn transactions_that_could_have_run_one_at_a_time_pass() {
    shows(
        &[(&[(1, 0)], Some((0, 1))), (&[(0, 1)], Some((1, 1))), (&[(0, 1), (1, 0)], None)],
        &[],
        &[],
    );
    // The loser of a write skew has only read.
    shows(&[(&[(1, 0)], Some((0, 1)))], &[(&[(0, 0)], Some((1, 1)))], &[]);
}

#[test]
fn write_skew_is_a_cycle() {
    shows(&[(&[(1, 0)], Some((0, 1))), (&[(0, 0)], Some((1, 1)))], &[], &[NotSerializable]);
}

#[test]
fn two_appends_to_one_length_are_a_cycle() {
    shows(&[(&[], Some((0, 1))), (&[], Some((0, 1)))], &[], &[NotSerializable]);
}

#[test]
fn a_reader_can_close_a_cycle_even_if_it_fails() {
    let writers: &[Run] = &[(&[(1, 0)], Some((0, 1))), (&[], Some((1, 1)))];
    shows(writers, &[], &[]);
    shows(writers, &[(&[(0, 0), (1, 1)], None)], &[NotSerializable]);
}

#[test]
fn a_length_that_no_commit_made_is_a_dirty_read() {
    shows(&[(&[(0, 1)], None)], &[], &[DirtyRead]);
}

#[test]
fn an_append_without_its_item_is_a_partial_commit() {
    let mut story = Story::default();
    story.commit(steps((&[], Some((0, 1)))));
    story.tampered_shows(|tables| tables.stamps = vec![1], &[PartialCommit]);
}
