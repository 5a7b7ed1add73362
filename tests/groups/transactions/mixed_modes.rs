//! Transactions of all modes share the same rows. None that takes locks loses at its end, and none starves.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::thread;

use interlock_tests::{Death, Group, Mode, Session, SqlError, wait_until};

use super::row_locks::blocked;

const SELL: &str = "UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold";
const HOLD: &str = "SELECT FROM train WHERE id = 1 FOR UPDATE";

/// How a client sells. The database's mode says what its second writer does at READ COMMITTED.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Style {
    ReadCommitted,
    RepeatableRead,
    Optimistic,
    /// It locks the row by name first.
    Holder,
    Whole,
    WholeOptimistic,
}

const STYLES: [Style; 6] = [
    Style::ReadCommitted,
    Style::RepeatableRead,
    Style::Optimistic,
    Style::Holder,
    Style::Whole,
    Style::WholeOptimistic,
];

enum Sale {
    /// The count that it left.
    Sold(i64),
    LostAtStatement(SqlError),
    LostAtEnd(SqlError),
}

fn start(mode: Mode, members: u64) -> Group {
    let group = Group::in_mode(mode, members);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    group
}

impl Style {
    fn connect(self, group: &Group, member: u64) -> Session {
        let session = group.session(member);
        if matches!(self, Self::Optimistic | Self::WholeOptimistic) {
            session.run("SET interlock.optimistic = on");
        }
        session
    }

    /// The first statement is a read, so that the gateway cannot run a block again.
    fn sell(self, session: &Session) -> Sale {
        let count = |rows: Vec<String>| rows[0].parse().unwrap();
        let opening = match self {
            Self::Whole | Self::WholeOptimistic => {
                return session
                    .try_run(SELL)
                    .map_or_else(Sale::LostAtEnd, |it| Sale::Sold(count(it)));
            }
            Self::ReadCommitted | Self::Optimistic => "BEGIN; SELECT sold FROM train".into(),
            Self::RepeatableRead => {
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sold FROM train".into()
            }
            Self::Holder => format!("BEGIN; {HOLD}"),
        };
        match session.try_run(&opening).and_then(|_| session.try_run(SELL)) {
            Ok(rows) => {
                session.try_run("COMMIT").map_or_else(Sale::LostAtEnd, |_| Sale::Sold(count(rows)))
            }
            Err(error) => {
                let _ = session.try_run("ROLLBACK");
                Sale::LostAtStatement(error)
            }
        }
    }
}

/// Tells the clients to stop, even if the test has failed.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

/// Runs a client of each style on each of these members for as long as `story` takes. That is given a
/// way to wait until every client has sold so many more. Returns each style's losses at its end.
fn crowd(
    group: &Group,
    members: &[u64],
    story: impl FnOnce(&dyn Fn(i64)),
) -> Vec<(Style, SqlError)> {
    let clients =
        members.iter().flat_map(|&id| STYLES.map(|style| (style, style.connect(group, id))));
    let clients: Vec<_> =
        clients.map(|(style, session)| (style, session, AtomicI64::new(0))).collect();
    let goes_on = &AtomicBool::new(true);
    let sales: Vec<_> = thread::scope(|scope| {
        let stop = Stop(goes_on);
        let threads: Vec<_> = (clients.iter())
            .map(|(style, session, sold)| {
                scope.spawn(move || {
                    let sales =
                        std::iter::from_fn(|| goes_on.load(Relaxed).then(|| style.sell(session)));
                    let count = |sale: &Sale| {
                        _ = sold.fetch_add(matches!(sale, Sale::Sold(_)).into(), Relaxed)
                    };
                    sales.inspect(count).map(|sale| (*style, sale)).collect::<Vec<_>>()
                })
            })
            .collect();
        story(&|more| {
            let goals: Vec<_> = clients.iter().map(|it| it.2.load(Relaxed) + more).collect();
            for ((style, _, sold), goal) in clients.iter().zip(goals) {
                wait_until(&format!("{style:?} has sold"), || sold.load(Relaxed) >= goal);
            }
        });
        drop(stop);
        threads.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    let (mut counts, mut losses) = (Vec::new(), Vec::new());
    for (style, sale) in sales {
        match sale {
            Sale::Sold(count) => counts.push(count),
            Sale::LostAtStatement(error) => {
                assert!(["40001", "25006", "57P03"].contains(&&*error.code), "{error:?}")
            }
            Sale::LostAtEnd(error) => losses.push((style, error)),
        }
    }
    let unknown = losses.iter().filter(|it| it.1.code == "08007").count();
    let sold = group.session(members[0]).number("SELECT sold FROM train") as usize;
    counts.sort_unstable();
    assert!(counts.is_sorted_by(|one, next| one < next), "a seat was sold twice");
    assert!(
        (counts.len()..=counts.len() + unknown).contains(&sold),
        "{} were told of {sold}",
        counts.len()
    );
    group.assert_identical_on(members);
    losses
}

/// Only a block that has asked to be optimistic may hear of a rival at its end.
#[track_caller]
fn assert_no_rival_failed_a_commit(losses: &[(Style, SqlError)]) {
    let is_by_rival = |it: &&(Style, SqlError)| it.1.message.ends_with("concurrent update");
    let failed: Vec<_> =
        losses.iter().filter(is_by_rival).filter(|it| it.0 != Style::Optimistic).collect();
    assert!(failed.is_empty(), "{} of them, such as {:?}", failed.len(), failed[0]);
}

#[test]
fn all_modes_share_a_row() {
    for mode in [Mode::Default, Mode::Locking] {
        let group = start(mode, 3);
        assert_no_rival_failed_a_commit(&crowd(&group, &[1, 2, 3], |each_sells| each_sells(15)));
    }
}

fn all_modes_outlast(death: Death, mode: Mode) {
    let group = start(mode, 5);
    let leader = group.leader();
    let losses = crowd(&group, &group.others(&[leader])[..3], |each_sells| {
        each_sells(3);
        death(&group, leader);
        each_sells(5);
    });
    assert_no_rival_failed_a_commit(&losses);
}

#[test]
fn all_modes_share_a_row_while_the_leader_is_killed() {
    all_modes_outlast(Group::kill, Mode::Default);
    all_modes_outlast(Group::kill, Mode::Locking);
}

/// The lock manager ends with its member's PostgreSQL, and that member still leads.
#[test]
fn all_modes_share_a_row_while_the_lock_manager_is_killed() {
    all_modes_outlast(Group::kill_postgres, Mode::Default);
    all_modes_outlast(Group::kill_postgres, Mode::Locking);
}

#[test]
fn a_writer_that_has_yielded_to_an_idle_holder_waits_for_it() {
    let group = start(Mode::Default, 3);
    let holder = group.session(1);
    let yielded = || group.status(1).replication.expect("it is running").tally.yielded;
    for style in [Style::Optimistic, Style::Whole, Style::WholeOptimistic] {
        let (writer, before) = (style.connect(&group, 2), yielded());
        holder.run(&format!("BEGIN; {HOLD}"));
        if style == Style::Optimistic {
            assert!(matches!(style.sell(&writer), Sale::LostAtEnd(it) if it.code == "40001"));
        }
        thread::scope(|scope| {
            let sale = scope.spawn(|| style.sell(&writer));
            let waiters = "SELECT FROM interlock.locks WHERE NOT granted AND mode = 'update'";
            wait_until("it has joined the queue", || holder.run(waiters).len() == 1);
            holder.run("ROLLBACK");
            assert!(matches!(sale.join().unwrap(), Sale::Sold(_)), "{style:?}");
        });
        let yields = u64::from(style != Style::Whole);
        wait_until("an optimistic one has yielded once", || yielded() == before + yields);
    }
}

#[test]
fn an_idle_optimistic_writer_holds_up_nobody_on_another_member() {
    let group = start(Mode::Default, 3);
    let (idler, neighbor) = (Style::Optimistic.connect(&group, 1), group.session(1));
    idler.run(&format!("BEGIN; {SELL}"));
    let waiting = neighbor.send(&format!("BEGIN; {SELL}"));
    let (operator, waiters) = (group.operator(1), "SELECT FROM pg_locks WHERE NOT granted");
    wait_until("the neighbor waits", || !operator.run(waiters).is_empty());
    assert!(matches!(Style::ReadCommitted.sell(&group.session(2)), Sale::Sold(1)));
    idler.fails("COMMIT", "40001");
    waiting.wait().err().inspect(|error| assert_eq!(error.code, "40001"));
}

/// Holders on `member`, which take no turns, pass the row's lock around. A client on another must sell
/// all the same, taking so many connections in turn.
fn sells_among_holders(group: &Group, member: u64, style: Style, connections: usize) {
    let goes_on = &AtomicBool::new(true);
    thread::scope(|scope| {
        let _stop = Stop(goes_on);
        for _ in 0..4 {
            let holder = group.session(member);
            scope.spawn(move || {
                while goes_on.load(Relaxed) {
                    // The gateway cannot foresee a row from a first statement that never comes twice.
                    let opening = format!("BEGIN; SELECT 1 AS a{}", rand::random::<u32>());
                    let steps = [&opening, HOLD, SELL, "SELECT pg_sleep(0.01)", "COMMIT"];
                    if steps.iter().any(|sql| holder.try_run(sql).is_err()) {
                        let _ = holder.try_run("ROLLBACK");
                    }
                }
            });
        }
        let elsewhere = group.others(&[member])[0];
        let observer = group.session(elsewhere);
        let waiters = "SELECT FROM interlock.locks WHERE NOT granted";
        wait_until("the holders queue", || observer.run(waiters).len() >= 2);
        let writers: Vec<_> = (0..connections).map(|_| style.connect(group, elsewhere)).collect();
        let mut tries = writers.iter().cycle().map(|writer| style.sell(writer));
        for _ in 0..5 {
            let mut errors = Vec::new();
            let has_sold = tries.by_ref().take(20).any(|sale| match sale {
                Sale::Sold(_) => true,
                Sale::LostAtStatement(error) | Sale::LostAtEnd(error) => {
                    errors.push(error);
                    false
                }
            });
            assert!(has_sold, "{style:?} starves: {:?}", errors.last());
            assert!(
                errors.is_empty() || !matches!(style, Style::Whole | Style::WholeOptimistic),
                "{errors:?}"
            );
        }
    });
}

#[test]
fn nobody_starves_at_a_lock_that_is_never_free() {
    let group = start(Mode::Default, 3);
    STYLES.into_iter().for_each(|style| sells_among_holders(&group, 1, style, 1));
}

#[test]
fn nor_does_a_client_that_tries_again_through_other_connections() {
    sells_among_holders(&start(Mode::Default, 3), 1, Style::Optimistic, 4);
}

#[test]
fn nobody_starves_behind_holders_on_a_slow_member() {
    let group = start(Mode::Default, 3);
    let slow = group.follower();
    group.slow(slow, 20);
    STYLES.into_iter().for_each(|style| sells_among_holders(&group, slow, style, 1));
}

/// Ann loses twice, so her third try gets a place at the row. She never asks for it.
#[test]
fn a_place_hides_its_row_from_nobody() {
    let group = start(Mode::Default, 3);
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    let has_place = || !bob.run("SELECT FROM interlock.locks WHERE mode = 'place'").is_empty();
    for policy in ["SKIP LOCKED", "NOWAIT"] {
        wait_until("she has a place", || {
            ann.run("BEGIN; SELECT FROM train");
            has_place() || {
                bob.run(&format!("BEGIN; {SELL}"));
                let sale = blocked(&group, &ann, SELL);
                bob.run("COMMIT");
                assert_eq!(sale.wait().unwrap_err().code, "40001");
                ann.run("ROLLBACK");
                false
            }
        });
        assert_eq!(bob.run(&format!("SELECT id FROM train FOR UPDATE {policy}")), ["1"]);
        ann.run("ROLLBACK");
    }
}
