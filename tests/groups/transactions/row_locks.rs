//! `SELECT ... FOR` holds across the group.

use std::thread;

use interlock_tests::{Group, Pending, Session, wait_until};

/// Sends a statement, and returns once it waits for a lock of the group's.
#[track_caller]
pub fn blocked(group: &Group, session: &Session, sql: &str) -> Pending {
    let observer = group.session(1);
    let waiters = || observer.number("SELECT count(*) FROM interlock.locks WHERE NOT granted");
    let (before, pending) = (waiters(), session.send(sql));
    wait_until("the statement waits", || pending.is_answered() || waiters() > before);
    assert!(!pending.is_answered(), "{sql}\ndid not wait: {:?}", pending.wait());
    pending
}

fn with_jobs() -> (Group, Session, Session) {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE job (id int PRIMARY KEY, n int DEFAULT 0);
         CREATE TABLE keyless (LIKE job);
         CREATE TABLE parted (LIKE job INCLUDING ALL) PARTITION BY LIST (id);
         CREATE TABLE part_1 PARTITION OF parted FOR VALUES IN (1);
         CREATE TABLE part_2 PARTITION OF parted DEFAULT;
         CREATE TABLE done (job int REFERENCES job);
         INSERT INTO job VALUES (1), (2), (3);
         INSERT INTO keyless TABLE job; INSERT INTO parted TABLE job",
    );
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    // A retry by the gateway would hide what the lock does.
    bob.run("SET interlock.retries = 0");
    (group, ann, bob)
}

#[test]
fn a_locked_row_is_skipped_refused_or_waited_for_on_another_member() {
    let (group, ann, bob) = with_jobs();
    for from in ["job j", "keyless j", "parted j", "job j JOIN parted USING (id)"] {
        let next = format!("SELECT id FROM {from} ORDER BY id LIMIT 1 FOR UPDATE OF j");
        assert_eq!(ann.value(&format!("BEGIN; {next}")), "1");
        assert_eq!(bob.value(&format!("{next} SKIP LOCKED")), "2", "{from}");
        bob.fails(&format!("{next} NOWAIT"), "55P03");
        bob.fails(&format!("SET LOCAL lock_timeout = 20; {next}"), "55P03");
        bob.fails(&format!("SET LOCAL statement_timeout = 20; {next}"), "57014");
        let waiting = blocked(&group, &bob, &next);
        ann.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap(), ["1"]);
    }

    let is_free = |mode: &str| {
        bob.run(&format!("BEGIN; SELECT id FROM job WHERE id = 1 FOR {mode} SKIP LOCKED; ROLLBACK"))
            == ["1"]
    };
    ann.run("BEGIN; SELECT FROM job FOR SHARE; SAVEPOINT s");
    assert!(is_free("SHARE") && !is_free("NO KEY UPDATE"));
    ann.run("DECLARE jobs CURSOR FOR SELECT FROM job ORDER BY id FOR NO KEY UPDATE; FETCH jobs");
    assert!(!is_free("SHARE"));
    ann.run("ROLLBACK TO s");
    assert!(is_free("SHARE") && !is_free("UPDATE"));
}

#[test]
fn skipping_many_locked_rows_locks_only_those_that_are_returned() {
    let (group, ann, bob) = with_jobs();
    let cyd = group.synchronized(3);
    for table in ["job", "keyless", "parted"] {
        ann.run(&format!("INSERT INTO {table} SELECT generate_series(4, 400)"));
        ann.run(&format!("BEGIN; SELECT FROM {table} WHERE id % 100 > 0 FOR UPDATE"));
        let free = format!("SELECT id FROM {table} ORDER BY id FOR UPDATE SKIP LOCKED");
        let takes = [
            (format!("{free} LIMIT 2"), 2),
            (format!("WITH next AS ({free} LIMIT 3) SELECT id FROM next"), 3),
            (format!("SELECT ({free} LIMIT 1)"), 1),
            (free.clone(), 4),
            (format!("SELECT id FROM ({free}) free LIMIT 2"), 2),
            (format!("SELECT id FROM ({free} LIMIT 3) free GROUP BY id ORDER BY id"), 3),
            (
                format!("SELECT id FROM {table} WHERE id % 100 = 0 ORDER BY id LIMIT 3 FOR UPDATE"),
                3,
            ),
            (format!("SELECT id FROM {table} WHERE id % 100 = 0 ORDER BY id FOR UPDATE NOWAIT"), 4),
        ];
        let all = ["100", "200", "300", "400"];
        for (take, count) in takes {
            assert_eq!(bob.run(&format!("BEGIN; {take}")), all[..count], "{take}");
            assert_eq!(cyd.run(&format!("BEGIN; {free}; ROLLBACK")), all[count..], "{take}");
            bob.run("ROLLBACK");
        }
        ann.run("ROLLBACK");
    }
}

#[test]
fn a_cte_that_writes_gets_every_free_row_although_its_query_wants_only_one() {
    let (_group, ann, bob) = with_jobs();
    ann.run("INSERT INTO job SELECT generate_series(4, 40)");
    ann.run("BEGIN; SELECT FROM job WHERE id = 1 FOR UPDATE");
    bob.run(
        "WITH free AS (SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED),
              noted AS (INSERT INTO done TABLE free RETURNING job)
         SELECT EXISTS (TABLE noted)",
    );
    assert_eq!(bob.number("SELECT count(*) FROM done"), 39);
}

#[test]
fn a_waiter_that_has_read_nothing_sees_all_that_the_holder_committed() {
    let (group, ann, bob) = with_jobs();
    for table in ["job", "keyless", "parted"] {
        let lock = format!("BEGIN; SELECT n FROM {table} WHERE id = 1 FOR UPDATE");
        let add = format!("UPDATE {table} SET n = n + 1 WHERE id = 1; COMMIT");
        ann.run(&lock);
        let waiting = blocked(&group, &bob, &lock);
        ann.run(&add);
        assert_eq!(waiting.wait().unwrap(), ["1"], "{table}");
        bob.run(&add);
    }

    // The holder need not change the row that it has locked.
    let lock = "BEGIN; SELECT (SELECT count(*) FROM done) FROM job WHERE id = 2 FOR UPDATE";
    ann.run(lock);
    let waiting = blocked(&group, &bob, lock);
    ann.run("INSERT INTO done VALUES (2); COMMIT");
    assert_eq!(waiting.wait().unwrap(), ["1"]);
    bob.run("INSERT INTO done VALUES (2); COMMIT");

    let next = "BEGIN; SELECT id FROM parted ORDER BY id LIMIT 1 FOR UPDATE";
    ann.run(next);
    let waiting = blocked(&group, &bob, next);
    ann.run("DELETE FROM parted WHERE id = 1; COMMIT");
    assert_eq!(waiting.wait().unwrap(), ["2"]);
}

#[test]
fn a_waiter_that_could_tell_keeps_its_snapshot_and_loses() {
    let (group, ann, bob) = with_jobs();
    let lock = "SELECT n FROM job WHERE id = 1 FOR UPDATE";
    for bobs in [
        format!("BEGIN; SELECT sum(n) FROM job; {lock}"),
        format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {lock}"),
        "BEGIN; SELECT n, random() FROM job WHERE id = 1 FOR UPDATE".to_owned(),
    ] {
        ann.run(&format!("BEGIN; {lock}"));
        let waiting = blocked(&group, &bob, &format!("{bobs}; UPDATE job SET n = 0"));
        ann.run("UPDATE job SET n = n + 1 WHERE id = 1; COMMIT");
        assert_eq!(waiting.wait().unwrap_err().code, "40001", "{bobs}");
        bob.run("ROLLBACK");
    }
}

/// The two locks never meet, so only their claims can keep the second from committing.
#[test]
fn a_lock_that_comes_too_late_for_the_snapshot_fails_the_commit() {
    let (_group, ann, bob) = with_jobs();
    for [first, second] in [["NO KEY UPDATE", "SHARE"], ["SHARE", "NO KEY UPDATE"]] {
        bob.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM job");
        ann.run(&format!("SELECT FROM job FOR {first}"));
        bob.fails(&format!("SELECT FROM job FOR {second}; COMMIT"), "40001");
        bob.run("ROLLBACK");
    }
}

#[test]
fn a_row_stays_taken_while_its_commit_is_pending() {
    let (group, ann, _) = with_jobs();
    let cyd = group.local(1);
    [&ann, &cyd].iter().for_each(|it| drop(it.run("SET interlock.optimistic = on")));
    // A cap lets an idle applier save up. Spending that leaves it a second to wait.
    group.slow(1, 1000);
    ann.run("INSERT INTO keyless VALUES (9)");
    cyd.run("SET interlock.retries = 0; SET lock_timeout = 20");
    ann.run("BEGIN; UPDATE job SET n = 1 WHERE id = 1");
    group.slow(1, 1);
    let commit = ann.send("COMMIT");
    wait_until("the commit is in the log", || {
        group.synchronized(2).number("SELECT sum(n) FROM job") == 1
    });
    let next = cyd.run("BEGIN; SELECT id FROM job WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; ROLLBACK");
    let updated = cyd.try_run("BEGIN; UPDATE job SET n = 2 WHERE id = 1 AND n = 0 RETURNING id");
    assert_eq!(next, ["2"]);
    assert_ne!(updated, Ok(vec!["1".to_owned()]));
    group.slow(1, 0);
    commit.wait().unwrap();
}

/// An optimistic `UPDATE` or check of a foreign key locks its row only on its own member.
#[test]
fn whoever_has_a_row_on_its_member_may_still_lock_it_in_the_group() {
    let (group, ann, _) = with_jobs();
    ann.run("SET interlock.optimistic = on");
    let (cyd, observer) = (group.session(1), group.superuser(1));
    for has_row in ["UPDATE job SET n = 1 WHERE id = 1", "INSERT INTO done VALUES (1)"] {
        ann.run(&format!("BEGIN; {has_row}"));
        let waiting = cyd.send("SELECT id FROM job WHERE id = 1 FOR UPDATE");
        wait_until("it waits here", || {
            observer.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
        });
        ann.run("SELECT FROM job WHERE id = 1 FOR UPDATE; ROLLBACK");
        assert_eq!(waiting.wait().unwrap(), ["1"]);
    }
}

#[test]
fn workers_on_every_member_take_each_job_once_and_never_fail() {
    let (group, ann, _) = with_jobs();
    ann.run("INSERT INTO job SELECT generate_series(4, 200)");
    thread::scope(|scope| {
        for id in [1, 2, 3, 1, 2, 3] {
            let worker = group.synchronized(id);
            scope.spawn(move || {
                worker.run("SET interlock.retries = 0");
                let next = "BEGIN; SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
                while let [job] = &*worker.run(next) {
                    worker.run(&format!("DELETE FROM job WHERE id = {job}; COMMIT"));
                }
            });
        }
    });
    assert_eq!(ann.number("SELECT count(*) FROM job"), 0);
}
