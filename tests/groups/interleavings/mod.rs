//! Whatever commits on a group could have committed on PostgreSQL at READ COMMITTED. README.md
//! says how this is checked.

mod play;
mod subject;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use interlock_tests::{Group, Mode, Plain, Session};
use parking_lot::Mutex;
use play::{Blocked, Lane, Outcome, Run};
use subject::{Program, Subject, orders};

/// Orders of each pair, unless `INTERLOCK_ORDERS` says otherwise.
const ORDERS: usize = 8;

/// Pairs that are played side by side. Most of a pair's time goes in waiting.
const LANES: usize = 4;

const CONFLICTS_SHOWN_MAX: usize = 30;

/// A slow statement that is taken for blocked overlaps the next one, as none does in the reference.
/// Such a run is played again with far more patience, to show that this is what happened.
const PROBABLY_BLOCKED: Blocked = Blocked::After(Duration::from_millis(500));
const SURELY_BLOCKED: Blocked = Blocked::After(Duration::from_millis(1500));

/// How a client runs its transactions on the group, and at which level PostgreSQL is to do the same.
#[derive(Clone, Copy)]
struct Style {
    setting: &'static str,
    level: &'static str,
}

const READ_COMMITTED: Style = Style { setting: "", level: "read committed" };
const REPEATABLE_READ: Style = Style {
    setting: "SET default_transaction_isolation = 'repeatable read'",
    level: "repeatable read",
};
const OPTIMISTIC: Style =
    Style { setting: "SET interlock.optimistic = on", level: "repeatable read" };

/// Makes the tests of each file, with the percentage of runs that must meet no conflict by default, with
/// locking on, and where a client has one snapshot, if the programs can run so. A group that aborted whatever overlaps would keep the rule too.
macro_rules! subjects {
    ($($name:ident: $off:literal $on:literal $($mixed:literal)?,)*) => {$(
        mod $name {
            use super::*;

            const TEXT: &str = include_str!(concat!("subjects/", stringify!($name), ".txt"));

            #[test]
            fn without_locking() {
                check(TEXT, Mode::Default, [READ_COMMITTED; 2], $off);
            }

            #[test]
            fn with_locking() {
                check(TEXT, Mode::Locking, [READ_COMMITTED; 2], $on);
            }

            $(#[test]
            fn optimistic_beside_the_default() {
                check(TEXT, Mode::Default, [OPTIMISTIC, READ_COMMITTED], $mixed);
            }

            #[test]
            fn with_one_snapshot() {
                check(TEXT, Mode::Default, [REPEATABLE_READ, OPTIMISTIC], $mixed);
            })?
        }
    )*};
}

subjects! {
    advisory_locks: 55 98 25,
    duplicates: 55 98,
    foreign_keys: 30 98 25,
    migrations: 60 60,
    partitions: 40 98 25,
    row_locks: 25 98 25,
    server_code: 15 98,
}

#[derive(Default)]
struct Tally {
    runs: usize,
    without_conflict: usize,
    /// Runs in which a statement was only guessed to be blocked. No other is ever excused.
    guessed: usize,
    /// Runs that prove nothing, because a statement that was only slow was taken for blocked.
    misplayed: usize,
    wrong: Vec<String>,
    /// The stories of the first few runs that met a conflict.
    conflicts: Vec<String>,
}

fn check(text: &str, mode: Mode, styles: [Style; 2], percent_without_conflict_min: usize) {
    let (subject, group, plain) = (Subject::parse(text), Group::in_mode(mode, 3), Plain::start());
    let only = std::env::var("INTERLOCK_PROGRAM").unwrap_or_default();
    let is_chosen = |pair: &[&Program; 2]| pair.iter().any(|it| it.name.contains(&only));
    let pairs = Mutex::new(subject.pairs().filter(is_chosen).collect::<Vec<_>>());
    let tally = Mutex::new(Tally::default());
    thread::scope(|scope| {
        for lane in 0..LANES {
            let (subject, group, plain, pairs, tally) = (&subject, &group, &plain, &pairs, &tally);
            scope.spawn(move || {
                let connect = |client: usize, member| {
                    let session = group.synchronized(member);
                    session.run(styles[client].setting);
                    session
                };
                let mut checker = Checker {
                    subject,
                    apart: Lane::new(2 * lane, |client| connect(client, 1 + client as u64)),
                    together: Lane::new(2 * lane + 1, |client| connect(client, 3)),
                    reference: Lane::new(lane, |client| at_level(plain, styles[client].level)),
                };
                while let Some(pair) = { pairs.lock().pop() } {
                    checker.check(pair, tally);
                }
            });
        }
    });
    let Tally { runs, without_conflict, guessed, misplayed, wrong, conflicts } = tally.into_inner();
    let counts = format!("{runs} runs, {without_conflict} without a conflict");
    println!("{counts}, {} wrong, {guessed} with a guess, {misplayed} misplayed", wrong.len());
    assert!(wrong.is_empty(), "{}", wrong.join("\n\n"));
    let is_enough = 100 * without_conflict >= percent_without_conflict_min * runs;
    assert!(is_enough, "only {counts}. Among the others:\n\n{}", conflicts.join("\n\n"));
    group.assert_identical();
}

fn at_level(plain: &Plain, level: &str) -> Session {
    let session = Session::connect(&plain.url).expect("could not connect to PostgreSQL");
    session
        .run(&format!("SET default_transaction_isolation = '{level}'; SET deadlock_timeout = 20"));
    session
}

struct Checker<'a> {
    subject: &'a Subject,
    /// The clients are on two members, or on one.
    apart: Lane,
    together: Lane,
    reference: Lane,
}

impl Checker<'_> {
    fn check(&mut self, pair: [&Program; 2], tally: &Mutex<Tally>) {
        let Self { subject, apart, together, reference } = self;
        let asked = std::env::var("INTERLOCK_ORDERS").ok();
        let asked = asked.map(|it| it.parse().expect("INTERLOCK_ORDERS is not a number"));
        let all = orders(pair);
        // PostgreSQL plays further orders only while there is an outcome to explain.
        let (mut known, mut untried) = (BTreeSet::<Outcome>::new(), all.iter());
        let reference = RefCell::new(reference);
        let on_postgres = |order| reference.borrow_mut().play(subject, pair, order, Blocked::Ask);
        let mut is_possible = |outcome: &Outcome| {
            while !known.contains(outcome) {
                let Some(order) = untried.next() else { return Err(known.clone()) };
                known.insert(on_postgres(order).outcome);
            }
            Ok(())
        };
        let mut reported = BTreeSet::new();
        // In the first two orders, one program ends before the other begins. A program that meets
        // itself need not be both first and second.
        let is_mirrored = |order: &[usize]| std::ptr::eq(pair[0], pair[1]) && order[0] == 1;
        let chosen = all.iter().skip(2).filter(|it| !is_mirrored(it)).take(asked.unwrap_or(ORDERS));
        let mut can_deadlock = None;
        for (order, is_apart) in chosen.flat_map(|order| [(order, true), (order, false)]) {
            let lane = if is_apart { &mut *apart } else { &mut *together };
            let run = lane.play(subject, pair, order, PROBABLY_BLOCKED);
            // A deadlock counts as a conflict unless these programs can have one on PostgreSQL.
            let search = || all.iter().any(|order| on_postgres(order).deadlocks > 0);
            let has_conflict =
                run.conflicts > 0 || run.deadlocks > 0 && !*can_deadlock.get_or_insert_with(search);
            {
                let mut tally = tally.lock();
                tally.runs += 1;
                tally.guessed += usize::from(run.guesses.iter().any(|it| !it.is_empty()));
                tally.without_conflict += usize::from(!has_conflict);
                if has_conflict && tally.conflicts.len() < CONFLICTS_SHOWN_MAX {
                    tally.conflicts.push(describe(pair, is_apart, &run, []));
                }
            }
            if is_possible(&run.outcome).is_ok() || reported.contains(&run.outcome) {
                continue;
            }
            let again = lane.play(subject, pair, order, SURELY_BLOCKED);
            let judged = if run.was_impatient_beside(&again) {
                println!("Misplayed: {}", describe(pair, is_apart, &run, []));
                tally.lock().misplayed += 1;
                again
            } else {
                run
            };
            if let Err(known) = is_possible(&judged.outcome) {
                tally.lock().wrong.push(describe(pair, is_apart, &judged, &known));
                reported.insert(judged.outcome);
            }
        }
    }
}

fn describe<'a>(
    [first, second]: [&Program; 2],
    is_apart: bool,
    run: &Run,
    known: impl IntoIterator<Item = &'a Outcome>,
) -> String {
    let place = if is_apart { "two members" } else { "one member" };
    let known = known.into_iter().map(|it| format!("\n  PostgreSQL: {it:?}")).collect::<String>();
    let (story, outcome) = (run.story.join("\n    "), &run.outcome);
    let text = format!("{} and {}, on {place}:\n    {story}", first.name, second.name);
    format!("{text}\n  The group:  {outcome:?}{known}").replace(['\\', '"'], "")
}
