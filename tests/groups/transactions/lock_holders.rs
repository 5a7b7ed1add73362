//! A holder that has lost its lock cannot act on it, and the next holder sees what the last one did.

use interlock_tests::requests::*;
use interlock_tests::{Group, Load, Raw, Session, State, eventually, wait_until};

use super::row_locks::blocked;
use super::snapshots::{PATIENT, set_locking};

const ROW: &str = "SELECT FROM series FOR UPDATE";
const NEXT: &str = "INSERT INTO ticket SELECT count(*) FROM ticket";

fn start() -> Group {
    with_tables(Group::start(3))
}

fn with_tables(group: Group) -> Group {
    group.run("CREATE TABLE series (id int PRIMARY KEY); INSERT INTO series VALUES (1)");
    group.run("CREATE TABLE ticket (number int); CREATE TABLE office (id int PRIMARY KEY, n int)");
    group.run("INSERT INTO office VALUES (1, 0)");
    group
}

#[track_caller]
fn assert_sold_once(group: &Group) {
    assert_eq!(group.run("SELECT count(*) - count(DISTINCT number) FROM ticket"), ["0"]);
}

#[test]
fn a_lock_protects_what_is_written_through_another_connection_however_its_holder_ends() {
    let group = start();
    let (keeper, [ann, bob]) = (group.optimistic(1), [1, 2].map(|id| group.synchronized(id)));
    let rival = group.synchronized(3);
    for lock in [ROW, "LOCK series IN EXCLUSIVE MODE"] {
        for loses_its_commit in [false, true] {
            bob.run("BEGIN; TABLE ticket");
            keeper.run(&format!("BEGIN; {lock}"));
            ann.run(NEXT);
            if loses_its_commit {
                keeper.run("UPDATE office SET n = n + 1");
                rival.run("UPDATE office SET n = n + 1");
                keeper.fails("COMMIT", "40001");
            }
            keeper.run("ROLLBACK");
            bob.run(&format!("{lock}; {NEXT}; COMMIT"));
        }
    }
    // A waiter that has read nothing goes on, with a newer snapshot.
    keeper.run(&format!("BEGIN; {ROW}"));
    let waiting = blocked(&group, &bob, &format!("BEGIN; {ROW}"));
    ann.run(NEXT);
    keeper.run("ROLLBACK");
    waiting.wait().unwrap();
    bob.run(&format!("{NEXT}; COMMIT"));
    assert_sold_once(&group);
}

/// The holder renews its lease for as long as it can.
#[test]
fn no_statement_of_a_busy_holder_succeeds_once_another_has_its_row() {
    let group = start();
    for (is_optimistic, is_on_leader) in [(true, false), (true, true), (false, false)] {
        group.wait_online(&group.members());
        let id = if is_on_leader { group.leader() } else { group.follower() };
        let holder = if is_optimistic { group.optimistic(id) } else { group.session(id) };
        let next = group.session(group.others(&[id])[0]);
        let lock = |session: &Session| {
            eventually(|| session.try_run(&format!("ROLLBACK; BEGIN; {ROW}")));
        };
        lock(&holder);
        std::thread::scope(|scope| {
            let taken_over = scope.spawn(|| (group.partition(&[id]), lock(&next)));
            loop {
                let is_late = taken_over.is_finished();
                if holder.try_run("SELECT").is_err() {
                    break;
                }
                assert!(!is_late);
            }
        });
        group.heal();
    }
}

/// Ecto keeps two migrations apart in this way.
#[test]
fn a_table_lock_that_lets_writers_pass_protects_what_is_written_through_another_connection() {
    let group = start();
    let [keeper, ann, bob] = [1, 1, 2].map(|id| group.synchronized(id));
    let lock = "LOCK series IN SHARE UPDATE EXCLUSIVE MODE";
    keeper.run(&format!("BEGIN; {lock}"));
    bob.fails(&format!("BEGIN; {lock} NOWAIT"), "55P03");
    bob.run("ROLLBACK; INSERT INTO series VALUES (2)");
    let waiting = blocked(&group, &bob, &format!("BEGIN; SELECT; {lock}"));
    ann.run(NEXT);
    keeper.run("COMMIT");
    waiting.wait().unwrap();
    bob.run(&format!("{NEXT}; COMMIT"));
    for end in ["COMMIT", "UPDATE office SET n = 1; COMMIT"] {
        bob.run("BEGIN; TABLE ticket");
        keeper.run(&format!("BEGIN; {lock}"));
        ann.run(NEXT);
        keeper.run(end);
        bob.run(&format!("{lock}; {NEXT}; COMMIT"));
    }
    assert_sold_once(&group);
}

/// Bob's statement fails for being late for its second lock, but he has sold under the first.
#[test]
fn what_a_failing_statement_did_through_dblink_is_seen_by_the_next_holder() {
    let group = start();
    group.superuser(1).run("CREATE EXTENSION dblink");
    let [keeper, ann, cyd] = [1, 1, 3].map(|id| group.synchronized(id));
    let bob = group.repeatable_read(2);
    let sell = format!("dblink_exec('{}', '{NEXT}')", group.url(1));
    let (first, second) = ("pg_advisory_xact_lock(1)", "pg_advisory_xact_lock(2)");
    for (lock, sale) in [
        (format!("SELECT {first}"), format!("SELECT {first}; SELECT {sell}; SELECT {second}")),
        (ROW.into(), format!("{ROW}; SELECT {sell}; SELECT {second}")),
    ] {
        bob.run("BEGIN; TABLE ticket");
        keeper.run(&format!("BEGIN; SELECT {second}"));
        ann.run(NEXT);
        keeper.run("ROLLBACK");
        cyd.run("BEGIN; TABLE ticket");
        let sold = ann.number("SELECT count(*) FROM ticket");
        bob.fails(&sale, "40001");
        assert_eq!(ann.number("SELECT count(*) FROM ticket"), sold + 1, "{sale}");
        cyd.run(&format!("{lock}; {NEXT}; COMMIT"));
        [&bob, &cyd].iter().for_each(|it| drop(it.run("ROLLBACK")));
    }
    assert_sold_once(&group);
}

/// A client that was told of its lock may have worked under it, so it must not be the one to fail
/// quietly for being late.
#[test]
fn a_late_holder_at_repeatable_read_catches_up_or_never_hears_of_its_lock() {
    let group = start();
    let [keeper, ann, bob] = [1, 1, 2].map(|id| group.synchronized(id));
    let (begin, lock) =
        ("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_advisory_xact_lock(1)");
    let wait_for_a_sale = || {
        keeper.run(&format!("BEGIN; {lock}"));
        let waiting = blocked(&group, &bob, lock);
        ann.run(NEXT);
        keeper.run("ROLLBACK");
        waiting.wait()
    };
    bob.run("SET interlock.retries = 0");
    bob.run(begin);
    wait_for_a_sale().unwrap();
    bob.run(&format!("{NEXT}; COMMIT"));
    bob.run(&format!("{begin}; SELECT"));
    assert_eq!(wait_for_a_sale().unwrap_err().code, "40001");
    assert_sold_once(&group);
}

/// Its statements pass no barrier, and its member is behind.
#[test]
fn a_function_that_finds_a_row_free_sees_what_its_last_holder_did() {
    let group = with_tables(Group::start_with(3, &[PATIENT]));
    set_locking(&group, "on");
    let ([keeper, ann, bob], gate) = ([1, 1, 2].map(|id| group.session(id)), group.superuser(2));
    let activity = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    group.run("CREATE TABLE junk ()");
    // Otherwise a barrier would bring him what the lock must.
    bob.run("TABLE junk; SET interlock.consistency = local");
    group.slow(2, 20);
    // A lock that is local to his member holds him up, and brings him no commit.
    gate.run("BEGIN; LOCK pg_seclabel");
    keeper.run(&format!("BEGIN; {ROW}"));
    let wait = "PERFORM FROM pg_seclabel";
    let sale = bob.send(&format!("DO 'BEGIN {wait}; PERFORM FROM series FOR UPDATE; {NEXT}; END'"));
    let observer = group.session(2);
    wait_until("he is at the gate", || observer.number(activity) > 0);
    (0..6).for_each(|_| drop(ann.run("INSERT INTO junk DEFAULT VALUES")));
    ann.run(NEXT);
    keeper.run("ROLLBACK");
    gate.run("ROLLBACK");
    sale.wait().unwrap();
    assert_sold_once(&group);
}

/// Cuts member `id` off until another has got `lock`, and lets it come back.
fn evict(group: &Group, id: u64, lock: &str) -> Session {
    let bob = group.synchronized(group.others(&[id])[0]);
    group.behind_the_back_of(id, || {
        wait_until("the lock has fallen", || {
            bob.try_run(&format!("ROLLBACK; BEGIN; {lock}")).is_ok()
        });
    });
    group.wait_online(&[id]);
    bob
}

#[test]
fn a_holder_learns_at_its_next_statement_that_its_lock_is_gone() {
    let group = start();
    let id = group.follower();
    let locks = [ROW, "SELECT pg_advisory_xact_lock(1)"];
    let holders = locks.map(|lock| {
        let holder = group.synchronized(id);
        holder.run(&format!("BEGIN; {lock}"));
        holder
    });
    let _bob = evict(&group, id, &locks.join(";"));
    holders.iter().for_each(|holder| drop(holder.fails("SELECT 1", "40001")));
}

#[test]
fn a_holder_that_sends_no_statement_learns_that_its_lock_is_gone() {
    const PG_BACKEND_PID: u32 = 2026;
    let group = start();
    let id = group.follower();
    let call = Request::FunctionCall { function: PG_BACKEND_PID, arguments: &[0; 6] };
    let pings = [
        (vec![query("-- ping")], "E:57P01, closed"),
        (vec![parse("", ""), bind(""), EXECUTE, Sync], "E:57P01, closed"),
        (vec![call], "E:40001, Z:E"),
        (vec![Request::Execute { portal: b"c", rows_max: 1 }, Sync], "E:40001, Z:E"),
    ];
    let mut holders = pings.each_ref().map(|(ping, _)| {
        let mut holder = Raw::connect(&group.url(id));
        holder.query("BEGIN; SELECT pg_advisory_xact_lock_shared(1)");
        holder.query("DECLARE c CURSOR FOR SELECT generate_series(1, 9)");
        assert!(holder.exchange(ping).ends_with("Z:T"));
        holder
    });
    let _bob = evict(&group, id, "SELECT pg_advisory_xact_lock(1)");
    let replies = pings.iter().zip(&mut holders).map(|((ping, _), holder)| holder.exchange(ping));
    let replies: Vec<_> = replies.map(|it| it.replace("1, 2, ", "")).collect();
    assert_eq!(replies, pings.map(|(_, expected)| expected));
}

#[test]
fn a_ping_does_not_succeed_in_a_holder_that_was_rolled_back_to_make_way() {
    let group = start();
    let bob = group.synchronized(2);
    let (simple, extended) = (vec![query("-- ping")], vec![parse("", ""), bind(""), EXECUTE, Sync]);
    for ping in [simple, extended] {
        let mut ann = Raw::connect(&group.url(1));
        ann.query("SET interlock.optimistic = on");
        // An earlier transaction's lock does not count.
        ann.query("BEGIN; SELECT pg_advisory_xact_lock(1)");
        for (lock, end) in [("", "I, Z:T"), ("SELECT pg_advisory_xact_lock(1)", "E:57P01, closed")]
        {
            ann.query("ROLLBACK");
            ann.query(&format!("BEGIN; UPDATE office SET n = 1; {lock}"));
            bob.run("UPDATE office SET n = n + 1");
            group.synchronized(1).run("SELECT");
            assert_eq!(ann.exchange(&ping).replace("1, 2, ", ""), end);
        }
    }
}

/// Her statements are waiting when her member wakes up, and it has yet to read of its eviction.
#[test]
fn a_member_that_was_frozen_does_not_vouch_for_its_locks() {
    let group = start();
    let id = group.follower();
    let bob = group.session(group.leader());
    let holders = [1, 2, 3, 4].map(|key| {
        let holder = group.session(id);
        holder.run(&format!("BEGIN; SELECT pg_advisory_lock({key})"));
        (key, holder)
    });
    group.pause(id);
    let take = "SELECT pg_advisory_xact_lock(n) FROM generate_series(1, 4) n";
    wait_until("the locks have fallen", || bob.try_run(take).is_ok());
    let unlocks =
        holders.each_ref().map(|(key, it)| it.send(&format!("SELECT pg_advisory_unlock({key})")));
    group.resume(id);
    unlocks.into_iter().for_each(|unlock| drop(unlock.wait().unwrap_err()));
}

#[test]
fn a_holder_is_told_when_its_member_has_given_up_its_rows() {
    let group = start();
    let id = group.follower();
    let (ann, bob) = (group.synchronized(id), group.synchronized(group.leader()));
    ann.run(&format!("BEGIN; {ROW}"));
    let load = Load::start(&group);
    group.slow(id, 1);
    bob.run(&format!("BEGIN; {ROW}"));
    group.slow(id, 0);
    load.finish(&group);
    group.wait_for_state(id, State::Online);
    ann.fails("SELECT 1", "40001");
}

#[test]
fn a_sequence_is_not_set_under_a_lock_that_was_lost() {
    let group = start();
    set_locking(&group, "on");
    group.run("CREATE SEQUENCE number");
    let id = group.follower();
    let ann = group.session(id);
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    // The lock still stands when this statement begins.
    let wait = "WHILE NOT EXISTS (TABLE ticket) LOOP PERFORM pg_sleep(0.01); END LOOP";
    let setting = ann.send(&format!("DO $$ BEGIN {wait}; PERFORM setval('number', 10); END $$"));
    let (observer, sleeps) =
        (group.session(id), "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    wait_until("it has begun", || !observer.run(sleeps).is_empty());
    let bob = evict(&group, id, "SELECT pg_advisory_xact_lock(1)");
    bob.run(&format!("SELECT setval('number', 1000); {NEXT}; COMMIT"));
    setting.wait().unwrap_err();
    assert_eq!(bob.number("SELECT nextval('number')"), 1001);
}

/// Its first statement ends when an operator lets go of a lock that only their member knows of.
#[test]
fn a_holder_learns_within_a_query_string_that_its_lock_is_gone() {
    let group = start();
    let id = group.follower();
    let (gate, lock) = (group.backdoor(id), "SELECT FROM series FOR SHARE");
    gate.run("BEGIN; LOCK pg_seclabel");
    let holders = [group.synchronized(id), group.repeatable_read(id)];
    let strings = holders.each_ref().map(|holder| {
        holder.run(&format!("BEGIN; {lock}"));
        holder.send("DO 'BEGIN PERFORM pg_relation_size(''pg_seclabel''); END'; SELECT 1")
    });
    wait_until("both wait", || gate.run("SELECT FROM pg_locks WHERE NOT granted").len() == 2);
    let _bob = evict(&group, id, ROW);
    gate.run("ROLLBACK");
    strings.into_iter().for_each(|it| assert_eq!(it.wait().unwrap_err().code, "40001"));
}
