//! A write set without locks yields to the holders of locks, so that none of them loses at its commit.

use interlock_tests::{Death, Group, Load, Mode, Session, Stopped, wait_until};

/// For a test that needs a writer to overtake the holder of a lock.
pub const NO_YIELDING: &str = "postgres.settings.interlock.yield_to_locks=off";

fn start(members: u64) -> Group {
    let group = Group::in_mode(Mode::Optimistic, members);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, sold int);
         CREATE TABLE booking (id int PRIMARY KEY, seat int REFERENCES seat);
         INSERT INTO seat SELECT generate_series(1, 3), 0",
    );
    group
}

/// Runs `sql` in a block, and says whether that has yielded at its commit.
#[track_caller]
fn yields(writer: &Session, sql: &str) -> bool {
    writer.run(&format!("BEGIN; {sql}"));
    let error = writer.try_run("COMMIT").err();
    error
        .inspect(|it| assert!(it.code == "40001" && it.detail.contains("holds a lock"), "{it:?}"))
        .is_some()
}

#[test]
fn a_writer_yields_to_the_locks_that_it_would_wait_for_on_postgresql() {
    const WRITES: [&str; 4] = [
        "INSERT INTO booking VALUES (#, #)",
        "UPDATE seat SET sold = sold + 1 WHERE id = #",
        "UPDATE seat SET id = -id WHERE id = #",
        "DELETE FROM seat WHERE id = #",
    ];
    let group = start(3);
    group.run("INSERT INTO seat SELECT generate_series(100, 120), 0");
    let (holder, mut seats) = (group.synchronized(1), (100..).map(|it| it.to_string()));
    let outcomes = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"].map(|mode| {
        let outcome = |write: &str| {
            let seat = seats.next().unwrap();
            holder.run(&format!("BEGIN; SELECT FROM seat WHERE id = {seat} FOR {mode}"));
            let has_yielded = yields(&group.synchronized(2), &write.replace('#', &seat));
            holder.run("UPDATE seat SET sold = sold + 1 WHERE id = 1; COMMIT");
            if has_yielded { "X" } else { "." }
        };
        WRITES.map(outcome).concat()
    });
    assert_eq!(outcomes, ["..XX", ".XXX", ".XXX", "XXXX"]);
    group.assert_identical();
}

#[test]
fn a_writer_passes_its_own_locks_and_those_that_were_given_up() {
    let group = start(3);
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; SAVEPOINT s; SELECT FROM seat WHERE id = 1 FOR UPDATE; ROLLBACK TO s");
    ann.run("SELECT FROM seat WHERE id = 3 FOR SHARE");
    assert!(!yields(
        &bob,
        "SELECT FROM seat WHERE id = 2 FOR UPDATE; UPDATE seat SET sold = 1 WHERE id < 3"
    ));
    assert!(yields(
        &bob,
        "SELECT FROM seat WHERE id = 3 FOR SHARE; UPDATE seat SET sold = 1 WHERE id = 3"
    ));
    ann.run("UPDATE seat SET sold = 2 WHERE id = 3; COMMIT");
    assert_eq!(bob.run("SELECT sold FROM seat ORDER BY id"), ["1", "1", "2"]);
}

#[test]
fn a_lock_on_its_own_new_row_takes_no_writer_past_the_holder_of_that_key() {
    let group = start(3);
    let holder = group.synchronized(1);
    holder.run("SET interlock.optimistic = off");
    for (mode, id) in ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"].into_iter().zip(10..) {
        let (writer, insert) = (group.synchronized(2), format!("INSERT INTO seat VALUES ({id})"));
        holder.run(&format!("BEGIN; {insert}"));
        assert!(yields(&writer, &format!("{insert}; SELECT FROM seat WHERE id = {id} FOR {mode}")));
        holder.run("COMMIT");
    }
}

/// The first is a job with one command, and the second sends its claims in fragments.
#[test]
fn a_large_write_set_yields_too() {
    let group = start(3);
    group.run("INSERT INTO seat SELECT generate_series(4, 50000), 0");
    let holder = group.synchronized(1);
    for last in [3000, 50_000] {
        holder.run(&format!("BEGIN; SELECT FROM seat WHERE id = {last} FOR UPDATE"));
        assert!(yields(
            &group.synchronized(2),
            &format!("UPDATE seat SET sold = 9 WHERE id <= {last}")
        ));
        holder.run(&format!("UPDATE seat SET sold = 1 WHERE id = {last}; COMMIT"));
    }
    assert_eq!(holder.number("SELECT sum(sold) FROM seat"), 2);
    assert!(!yields(&group.synchronized(2), "UPDATE seat SET sold = 1"));
    group.assert_identical();
}

#[test]
fn a_row_that_an_open_job_has_reserved_is_granted_after_that_job() {
    let group = start(3);
    group.run("INSERT INTO seat SELECT generate_series(4, 4000), 0");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    // The trial on member 3 cannot begin before this commit is applied there.
    let appliers = Stopped::appliers(&group, &[3]);
    ann.run("UPDATE seat SET sold = 0 WHERE id = 4000");
    let job = ann.send("UPDATE seat SET sold = 1 WHERE id <= 3000");
    wait_until("the job is open", || {
        job.is_answered() || !bob.run("TABLE interlock.jobs").is_empty()
    });

    let free = bob.value(
        "SELECT id, sold FROM seat WHERE id >= 3000 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    );
    assert!(["3001|0", "3000|1"].contains(&&*free), "{free}");
    let holder = bob.send("BEGIN; SELECT sold FROM seat WHERE id = 1 FOR UPDATE");
    wait_until("it has asked", || {
        !group.session(1).run("SELECT FROM interlock.locks WHERE mode = 'FOR UPDATE'").is_empty()
    });
    drop(appliers);
    job.wait().unwrap();
    assert_eq!(holder.wait().unwrap(), ["1"]);
    bob.run("UPDATE seat SET sold = 2 WHERE id = 1; COMMIT");
}

/// Ann holds a seat while `fault` strikes the leader, which is the lock manager too. Bob's sales of
/// that seat are in flight all the while, and so are those of other seats.
fn a_holder_outlasts(fault: Death) {
    let group = start(5);
    let (leader, others) = (group.leader(), group.others(&[group.leader()]));
    let (ann, load) = (group.synchronized(others[0]), Load::start_on(&group, &others));
    ann.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let sell = || {
        let bob = group.try_session(others[1]).ok()?;
        bob.try_run("BEGIN; UPDATE seat SET sold = sold + 1 WHERE id = 1").ok()?;
        Some(bob.try_run("COMMIT").expect_err("it has passed a holder").code)
    };
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            fault(&group, leader);
            load.wait_for_commits_on(&others, 200);
        });
        while !faults.is_finished() {
            sell();
        }
    });
    wait_until("a sale has yielded", || sell().as_deref() == Some("40001"));
    ann.run("UPDATE seat SET sold = sold + 1 WHERE id = 1; COMMIT");
    load.finish_on(&group, &others);
}

#[test]
fn a_holder_outlasts_a_leader_that_dies() {
    for death in [Group::kill, Group::cut_power] {
        a_holder_outlasts(death);
    }
}

#[test]
fn a_holder_outlasts_a_leader_that_hands_over() {
    a_holder_outlasts(|group, _| {
        for _ in 0..5 {
            let _ = group.admin(group.leader()).hand_over(None);
        }
    });
}

#[test]
fn a_holder_outlasts_a_lock_manager_that_dies_while_its_member_leads() {
    a_holder_outlasts(Group::kill_postgres);
}

#[test]
fn an_upsert_that_only_locks_its_row_yields_too() {
    let group = start(3);
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
    assert!(yields(
        &bob,
        "INSERT INTO seat VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = 2 WHERE false"
    ));
    ann.run("UPDATE seat SET sold = 1 WHERE id = 1; COMMIT");
}
