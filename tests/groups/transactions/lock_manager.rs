//! The group's lock table: its queues, its deadlocks, and what becomes of it when members fail.

use std::thread;

use interlock_tests::{Group, Load, Session, wait_until};

fn lock(key: u32) -> String {
    format!("SELECT pg_advisory_xact_lock({key})")
}

fn wait_for_waiters(observer: &Session, count: i64) {
    let sql = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
    wait_until("they wait", || observer.number(sql) == count);
}

#[test]
fn waiters_are_shown_with_their_blockers_and_served_in_order() {
    let group = Group::start(3);
    let [ann, bob, cyd, observer] = [1, 2, 3, 1].map(|id| group.session(id));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock_shared(1)");
    let bobs = bob.send(&format!("BEGIN; {}", lock(1)));
    wait_for_waiters(&observer, 1);
    let cyds = cyd.send("SELECT pg_advisory_xact_lock_shared(1)");
    wait_for_waiters(&observer, 2);
    assert_eq!(
        observer.run(
            "SELECT member_id, mode, granted, blocking_members FROM interlock.locks ORDER BY 1"
        ),
        ["1|advisory shared|t|{}", "2|advisory exclusive|f|{1}", "3|advisory shared|f|{2}"]
    );
    // An upgrade goes ahead of those who wait for its holder anyway.
    ann.run(&format!("{}; COMMIT", lock(1)));
    bobs.wait().unwrap();
    assert!(!cyds.is_answered());
    bob.run("COMMIT");
    cyds.wait().unwrap();
    assert!(observer.run("TABLE interlock.locks").is_empty());
}

#[test]
fn a_deadlock_across_members_has_one_victim() {
    let group = Group::start(3);
    let [ann, bob, cyd, observer] = [1, 2, 3, 1].map(|id| group.session(id));
    for (key, session) in (1..).zip([&ann, &bob, &cyd]) {
        session.run(&format!("BEGIN; {}", lock(key)));
    }
    let waiting =
        [ann.send(&format!("{}; COMMIT", lock(2))), bob.send(&format!("{}; COMMIT", lock(3)))];
    wait_for_waiters(&observer, 2);
    cyd.fails(&lock(1), "40P01");
    waiting.into_iter().for_each(|it| drop(it.wait().unwrap()));
}

#[test]
fn a_deadlock_through_the_local_locks_of_two_members_is_found() {
    let group = Group::start(3);
    let [ann, amy, bob, ben] = [1, 1, 2, 2].map(|id| group.session(id));
    for (key, session) in (1..).zip([&ann, &amy, &bob, &ben]) {
        session.run(&format!("BEGIN; {}", lock(key)));
    }
    // Ann waits for Amy within her member, as Bob does for Ben.
    let waiting = [(&ann, 2), (&amy, 3), (&bob, 4), (&ben, 1)]
        .map(|(session, key)| session.send(&format!("{}; COMMIT", lock(key))));
    let errors: Vec<_> = waiting.into_iter().filter_map(|it| Some(it.wait().err()?.code)).collect();
    assert_eq!(errors, ["40P01"]);
}

#[test]
fn a_cycle_that_only_the_order_of_a_queue_closes_is_no_deadlock() {
    let group = Group::start(3);
    let [ann, bob, cyd, observer] = [1, 2, 3, 1].map(|id| group.session(id));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock_shared(1)");
    cyd.run(&format!("BEGIN; {}", lock(2)));
    let waiting = [bob.send(&lock(1)), ann.send(&format!("{}; COMMIT", lock(2)))];
    wait_for_waiters(&observer, 2);
    cyd.run("SELECT pg_advisory_xact_lock_shared(1); COMMIT");
    waiting.into_iter().for_each(|it| drop(it.wait().unwrap()));
}

#[test]
fn a_wait_that_is_given_up_leaves_the_queue_and_keeps_earlier_locks() {
    let group = Group::start(3);
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    ann.run(&format!("BEGIN; {}", lock(1)));
    bob.run(&format!("BEGIN; {}; SAVEPOINT s", lock(2)));
    for (setting, code) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        bob.run(&format!("SET LOCAL {setting} = 200"));
        bob.fails("SELECT pg_advisory_lock(1)", code);
        bob.run("ROLLBACK TO s");
        assert_eq!(
            ann.run("SELECT member_id, granted FROM interlock.locks ORDER BY 1"),
            ["1|t", "2|t"]
        );
    }
}

#[test]
fn locks_and_waits_outlive_the_leader() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number int)");
    let leader = group.leader();
    let others = group.others(&[leader]);
    let [ann, bob, observer] = [others[0], others[1], others[1]].map(|id| group.session(id));
    let doomed = group.session(leader);
    doomed.run("SELECT pg_advisory_lock(2)");
    ann.run(&format!("BEGIN; {}; INSERT INTO ticket VALUES (1)", lock(1)));
    let bobs = bob.send("SELECT pg_advisory_lock(1)");
    wait_for_waiters(&observer, 1);

    group.cut_power(leader);
    wait_until("the leader's lock has fallen", || observer.try_run(&lock(2)).is_ok());
    // On a busy machine the others may lose their quorum meanwhile, which ends a wait.
    let bobs = match bobs.is_answered() {
        true => bobs
            .wait()
            .map(|_| panic!("two holders"))
            .unwrap_or_else(|_| bob.send("SELECT pg_advisory_lock(1)")),
        false => bobs,
    };
    wait_for_waiters(&observer, 1);
    ann.run("COMMIT");
    bobs.wait().unwrap();
    assert_eq!(bob.run("TABLE ticket"), ["1"]);
}

/// A transaction that is pre-empted between its hand-off and its rollback submits no write set.
#[test]
fn a_lock_that_only_one_client_uses_is_always_free_for_it() {
    let group = Group::start(3);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train SELECT generate_series(0, 9), 0");
    thread::scope(|scope| {
        for client in 0..9 {
            let session = group.synchronized(1 + client % 3);
            scope.spawn(move || {
                for round in 0..300 {
                    let sale = session.try_run(&format!(
                        "SELECT pg_try_advisory_xact_lock({client});
                         UPDATE train SET sold = sold + 1 WHERE id = {round} % 10"
                    ));
                    match sale {
                        Ok(rows) => assert_eq!(rows, ["t"]),
                        Err(error) => assert_eq!(error.code, "40001"),
                    }
                }
            });
        }
    });
    assert!(group.run("TABLE interlock.locks").is_empty());
}

#[test]
fn a_member_that_lags_gives_up_its_rows_and_keeps_its_advisory_locks() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0)");
    let slow = group.follower();
    let (ann, bob) = (group.synchronized(slow), group.synchronized(group.others(&[slow])[0]));
    ann.run(&format!("BEGIN; {}; SELECT FROM seat FOR UPDATE", lock(1)));
    let load = Load::start(&group);
    group.slow(slow, 1);
    bob.run("BEGIN; SELECT FROM seat FOR UPDATE");
    bob.run("UPDATE seat SET sold = sold + 1; COMMIT");
    assert_eq!(bob.value("SELECT pg_try_advisory_xact_lock(1)"), "f");

    group.slow(slow, 0);
    group.wait_online(&[slow]);
    ann.fails("UPDATE seat SET sold = sold + 1; COMMIT", "40001");
    load.finish(&group);
}
