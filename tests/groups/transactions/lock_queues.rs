//! An applier never queues behind clients, and rolls back only those that are really in its way.

use std::process::Command;

use interlock_tests::{Group, Mode, Pending, Session, State, Stopped, run, wait_until};

const SEATS: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
                     INSERT INTO seat VALUES (1)";

/// Builds a file in C of this directory, and returns the library's path.
pub fn compile(group: &Group, name: &str) -> String {
    compile_with(group, name, &[])
}

/// Like [`compile`], and links it with these libraries.
pub fn compile_with(group: &Group, name: &str, libraries: &[&str]) -> String {
    let source = format!("{}/groups/transactions/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let headers = run(Command::new("pg_config").arg("--includedir-server")).succeeds();
    let library = group.dir().join(format!("{name}.so"));
    let options = ["-shared", "-fPIC", "-I", headers.trim(), &source, "-o"];
    run(Command::new("cc").args(options).arg(&library).args(libraries)).succeeds();
    library.display().to_string()
}

/// Creates the functions of `lock_queues.c`.
fn install_lockers(group: &Group) {
    let library = compile(group, "lock_queues");
    for name in ["lock_table", "extend_slowly", "fill_lock_table"] {
        let create =
            format!("CREATE FUNCTION {name}(regclass) RETURNS void AS '{library}' LANGUAGE c");
        group.superuser(1).run(&create);
    }
}

/// Sends `sql` in a new transaction, and returns once it waits for a lock.
fn enqueue(watcher: &Session, session: &Session, sql: &str) -> Pending {
    let pid = session.number("BEGIN; SELECT pg_backend_pid()");
    let pending = session.send(sql);
    let blockers = format!("SELECT cardinality(pg_blocking_pids({pid}))");
    wait_until("it waits for a lock", || watcher.number(&blockers) > 0);
    pending
}

/// Only the applier's own report names the table. The member's later look does not.
#[test]
fn an_applier_reports_those_who_wait_for_a_row_along_with_its_holder() {
    let group = Group::found_in(Mode::Optimistic, 3, &["clients.backends_max=32"], &[]);
    group.run(SEATS);
    let [holder, watcher, first, second] = [(); 4].map(|()| group.synchronized(2));
    let pid = holder.process_id("BEGIN; UPDATE seat SET buyer = 'bob'; SELECT pg_backend_pid()");
    let waiting = [&first, &second].map(|it| enqueue(&watcher, it, "UPDATE seat SET buyer = 'cy'"));

    let stopped = Stopped::new([pid]);
    group.session(1).run("UPDATE seat SET buyer = 'ann'");
    for pending in waiting {
        let error = pending.wait().unwrap_err();
        assert!(error.code == "40001" && error.detail.contains("seat"), "{error:?}");
    }
    drop(stopped);
    assert_eq!(watcher.value("SELECT buyer FROM seat"), "ann");
}

#[test]
fn an_applier_reports_those_who_wait_for_a_table() {
    let group = Group::start_with(3, &["clients.backends_max=32"]);
    group.run(SEATS);
    install_lockers(&group);
    let [reader, watcher, locker] = [(); 3].map(|()| group.synchronized(2));
    reader.run("BEGIN; SELECT FROM seat");
    let waiting = enqueue(&watcher, &locker, "SELECT lock_table('seat')");

    group.session(1).run("UPDATE seat SET buyer = 'ann'");
    let error = waiting.wait().unwrap_err();
    assert!(error.code == "40001" && error.detail.contains("seat"), "{error:?}");
    reader.run("COMMIT");
}

#[test]
fn a_client_that_is_extending_a_table_is_no_rival() {
    let group = Group::start_with(3, &["clients.backends_max=32"]);
    group.run(SEATS);
    install_lockers(&group);
    let (loader, watcher) = (group.synchronized(2), group.synchronized(2));
    loader.run("BEGIN; INSERT INTO seat VALUES (2)");
    let extending = loader.send("SELECT extend_slowly('seat')");
    let held = "SELECT count(*) FROM pg_locks WHERE locktype = 'extend'";
    wait_until("it holds the lock", || watcher.number(held) == 1);

    group.session(1).run("INSERT INTO seat SELECT generate_series(3, 1000)");
    extending.wait().unwrap();
    loader.run("COMMIT");
    assert_eq!(watcher.number("SELECT count(*) FROM seat"), 1000);
}

/// A stopped process is like one in code that never looks for interrupts.
#[test]
fn a_member_whose_holder_does_not_exit_steps_aside_and_harms_nobody_else() {
    let group = Group::found_in(
        Mode::Optimistic,
        3,
        &["clients.backends_max=32", super::yielding::NO_YIELDING],
        &[],
    );
    group.run(SEATS);
    let (holder, bystander) = (group.synchronized(2), group.synchronized(2));
    bystander.run("BEGIN; INSERT INTO seat VALUES (2)");
    let pid = holder.process_id("BEGIN; SELECT pg_backend_pid() FROM seat FOR UPDATE");
    let stopped = Stopped::new([pid]);

    group.session(1).run("UPDATE seat SET buyer = 'ann'");
    wait_until("it steps aside, and names the holder", || {
        let status = group.status(2);
        let names_holder = status.reason.is_some_and(|it| it.ends_with(&format!("by pid {pid}")));
        status.state == State::Lagging && names_holder
    });
    assert!(group.log(2).contains("now lagging: a backend that holds up a commit does not exit"));
    group.session(3).run("INSERT INTO seat SELECT generate_series(10, 20)");

    drop(stopped);
    group.wait_online(&[2]);
    assert!(holder.try_run("COMMIT").is_err());
    bystander.run("COMMIT");
    assert_eq!(group.log(2).matches("terminating backend").count(), 1);
    group.assert_identical();
}

#[test]
fn a_client_that_fills_the_lock_table_is_ended_and_the_commit_is_applied() {
    let group = Group::start(3);
    group.run(SEATS);
    install_lockers(&group);
    let (hoarder, watcher) = (group.synchronized(2), group.synchronized(2));
    watcher.run("SELECT 1");
    // Whatever another backend holds while the table is filled, it frees later. The applier may get
    // by with that, and the hoarder then takes the rest.
    let mut buyers = 0..;
    wait_until("the hoarder is ended", || {
        // These locks outlast the error, and need no object behind them.
        hoarder.fails("LISTEN pinned; COMMIT; SELECT fill_lock_table('seat')", "53200");
        let buyer = buyers.next().unwrap();
        group.session(1).run(&format!("UPDATE seat SET buyer = {buyer}; NOTIFY sold"));
        assert_eq!(watcher.number("SELECT buyer FROM seat"), buyer);
        hoarder.try_run("SELECT 1").is_err()
    });
    assert!(!group.log(2).contains("could not apply a commit"));
}
