//! More clients than backends.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, wait_until};
use interlock_wire::startup::Startup;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

fn group_with_backends(count: usize) -> Group {
    group_with(&[&format!("clients.backends_max={count}")])
}

fn group_with(settings: &[&str]) -> Group {
    let group = Group::start_with(1, &[&["clients.loops=1"], settings].concat());
    group.run("CREATE TABLE t (id serial PRIMARY KEY)");
    group
}

fn clients(group: &Group, count: usize) -> Vec<Raw> {
    let url = group.url(1);
    (0..count).map(|_| Raw::connect(&url)).collect()
}

fn wait_for_all_backends_taken(group: &Group, count: u64) {
    wait_until("every backend is taken", || {
        let pool = group.status(1).gateway.pool;
        pool.backends - pool.idle == count
    });
}

#[test]
fn sessions_that_sit_on_backends_cannot_keep_others_out() {
    // In a lane, the inserters would sit on none.
    let group = group_with(&["clients.backends_max=4", "clients.shared_lane=false"]);
    let (mut sitters, mut other) = (clients(&group, 4), Raw::connect(&group.url(1)));
    let endless = "SELECT repeat('x', 1000), generate_series(1, 1000000000)";
    for sql in ["INSERT INTO t DEFAULT VALUES", endless, "SELECT pg_sleep(1000)"] {
        for sitter in &mut sitters {
            sitter.query("BEGIN");
            sitter.send(&[query(sql)]);
        }
        wait_for_all_backends_taken(&group, 4);
        assert_eq!(other.query("INSERT INTO t DEFAULT VALUES"), "C:INSERT 0 1, Z:I");
        // Clients that vanish give their backends back, whatever those were doing.
        sitters.clear();
        wait_for_all_backends_taken(&group, 0);
        sitters = clients(&group, 4);
    }
    assert_eq!(other.query("SELECT count(*) FROM t"), "T:count, D:3, C:SELECT 1, Z:I");
}

#[test]
fn only_half_of_the_backends_can_be_kept_between_transactions() {
    let group = group_with_backends(4);
    let mut clients = clients(&group, 3);
    assert_eq!(clients[0].query("PREPARE p AS SELECT 1"), "C:PREPARE, Z:I");
    assert_eq!(clients[1].query("PREPARE p AS SELECT 1"), "C:PREPARE, Z:I");
    clients[2].send(&[query("PREPARE p AS SELECT 1")]);
    assert!(clients[2].replies_through("closed").ends_with("E:53300, closed"));
}

#[test]
fn a_session_that_cannot_keep_its_backend_is_not_told_that_it_has_a_lock_or_listens() {
    let group = group_with_backends(4);
    let mut keepers = clients(&group, 2);
    keepers.iter_mut().for_each(|it| assert_eq!(it.query("LISTEN seats"), "C:LISTEN, Z:I"));
    for sql in [
        "SELECT pg_try_advisory_lock(1)",
        "BEGIN; SELECT pg_advisory_lock(2)",
        "INSERT INTO t SELECT 1 FROM pg_advisory_lock(3)",
        "LISTEN seats",
    ] {
        let mut client = Raw::connect(&group.url(1));
        client.send(&[query(sql)]);
        let replies = client.replies_through("Z").replace("C:BEGIN", "");
        assert!(replies.ends_with("E:53300, closed") && !replies.contains("C:"), "{replies}");
    }
    // A lock that ends with its statement needs no backend afterwards.
    let session = group.session(1);
    session.run("SELECT pg_advisory_lock(4), pg_advisory_unlock(4)");
    assert!(session.run("TABLE t").is_empty());
}

#[test]
fn a_crowd_is_shed_before_it_runs_and_a_few_hundred_wait() {
    const SPARED: usize = 512;
    let group = group_with_backends(2);
    let (mut sleepers, mut crowd) = (clients(&group, 2), clients(&group, SPARED + 40));
    sleepers.iter_mut().for_each(|it| it.send(&[query("SELECT pg_sleep(1000)")]));
    wait_for_all_backends_taken(&group, 2);
    crowd.iter_mut().for_each(|it| it.send(&[query("INSERT INTO t DEFAULT VALUES")]));
    wait_until("the excess is shed", || group.status(1).gateway.aborts.values().sum::<u64>() >= 40);

    // A cancel finds a client in the queue too.
    let mut last = crowd.pop().unwrap();
    last.canceller(false)();
    let mut replies = vec![last.replies_through("Z")];
    drop(sleepers);
    replies.extend(crowd.iter_mut().map(|it| it.replies_through("Z")));
    let count = |wanted: &str| replies.iter().filter(|it| *it == wanted).count();
    let done = count("C:INSERT 0 1, Z:I");
    assert_eq!((count("E:53000, Z:I"), done + count("E:57014, Z:I")), (40, SPARED));
    assert_eq!(Vec::from_iter(group.status(1).gateway.refusals), [("crowd".to_owned(), 40)]);
    assert_eq!(group.session(1).number("SELECT count(*) FROM t"), done as i64);
}

#[test]
fn a_queued_transaction_is_dropped_if_its_client_gives_up() {
    let group = group_with(&["clients.backends_max=2", "clients.queue_wait_max_ms=1"]);
    let observer = group.session(1);
    // If a sleeper is evicted before the buyer has left, the sale is made, and another buyer tries.
    wait_until("a sale was dropped", || {
        observer.run("DELETE FROM t");
        let (mut sleepers, mut buyer) = (clients(&group, 2), Raw::connect(&group.url(1)));
        sleepers.iter_mut().for_each(|it| it.send(&[query("SELECT pg_sleep(1000); SELECT")]));
        let sleeping = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("both sleep", || group.backdoor(1).run(sleeping).len() == 2);
        buyer.send(&[query("INSERT INTO t DEFAULT VALUES; SELECT")]);
        wait_until("he queues", || group.status(1).gateway.pool.queued == 1 || has_answer(&buyer));
        buyer.send(&[Request::Terminate]);
        drop(buyer);
        wait_until("he has gone", || group.status(1).gateway.clients == 3);
        drop(sleepers);
        wait_until("they have gone", || group.status(1).gateway.clients == 1);
        observer.run("TABLE t").is_empty()
    });
}

/// How many of forty logins that begin together are refused before they are asked for a password.
fn logins_refused(group: &Group) -> usize {
    let (url, mut packet) = (group.url(1), Vec::new());
    Startup::new(&[("user", "app")]).put(&mut packet);
    let mut callers: Vec<_> = (0..40).map(|_| Raw::dial(&url)).collect();
    callers.iter_mut().for_each(|it| it.write(&packet));
    let replies: Vec<_> = callers.iter_mut().map(Raw::reply).collect();
    assert!(replies.iter().all(|it| it == "R" || it == "E:53000"), "{replies:?}");
    assert!(replies.iter().any(|it| it == "R"), "an operator could not get in");
    replies.iter().filter(|it| *it == "E:53000").count()
}

pub fn has_answer(client: &Raw) -> bool {
    client.socket().set_nonblocking(true).expect("a socket");
    client.socket().peek(&mut [0]).is_ok()
}

#[test]
fn logins_are_slowed_only_while_shed_clients_hang_up() {
    let group = group_with_backends(2);
    let (mut crowd, mut latecomers) = (clients(&group, 520), clients(&group, 40));
    let sleep = [query("SELECT pg_sleep(1000)")];
    crowd.iter_mut().for_each(|it| it.send(&sleep));
    wait_until("some are shed", || group.status(1).gateway.aborts.values().sum::<u64>() > 0);
    assert_eq!(logins_refused(&group), 0);

    // Each latecomer pushes somebody out of the queue, who hangs up on hearing it.
    wait_until("logins are refused", || {
        crowd.retain(|it| !has_answer(it));
        crowd.extend(latecomers.pop().map(|mut latecomer| {
            latecomer.send(&sleep);
            latecomer
        }));
        logins_refused(&group) > 0
    });

    drop(crowd);
    wait_until("none are refused", || logins_refused(&group) == 0);
    assert_eq!(group.session(1).value("SELECT 1"), "1");
}

#[test]
fn statements_outlive_the_backend_cache_and_sql_cannot_break_it() {
    let group = group_with_backends(2);
    let (mut ann, mut bob) = (Raw::connect(&group.url(1)), Raw::connect(&group.url(1)));
    let names: Vec<_> = (0..1200).map(|n| n.to_string()).collect();
    for name in &names {
        assert_eq!(ann.exchange(&[parse(name, &format!("SELECT {name}")), Sync]), "1, Z:I");
    }
    let kept = group.session(1).number("SELECT count(*) FROM pg_prepared_statements");
    assert!(kept < 600, "the backend has {kept} statements");
    bob.query("DEALLOCATE ALL");
    for name in &names {
        assert_eq!(
            ann.exchange(&[bind(name), EXECUTE, Sync]),
            format!("2, D:{name}, C:SELECT 1, Z:I")
        );
    }
    assert_eq!(ann.query("DEALLOCATE \"7\""), "C:DEALLOCATE, Z:I");
    assert_eq!(ann.exchange(&[bind("7"), Sync]), "E:26000, Z:I");
    assert_eq!(bob.exchange(&[bind("8"), Sync]), "E:26000, Z:I");
}

#[test]
fn long_messages_that_never_end_cannot_take_all_memory() {
    let group = Group::start_with(1, &["machine.memory=256MB"]);
    let mut hogs = clients(&group, 4);
    let mut unfinished = [&b"Q"[..], &(200u32 << 20).to_be_bytes()].concat();
    unfinished.resize(40 << 20, b' ');
    for hog in &hogs {
        // The write fails once the member has closed the connection.
        let _ = std::io::Write::write_all(&mut hog.socket(), &unfinished);
    }
    wait_until("one that fits is left", || group.status(1).gateway.clients <= 1);
    assert_eq!(group.session(1).value("SELECT 1"), "1");

    hogs.clear();
    wait_until("all have gone", || group.status(1).gateway.clients == 0);
    let (client, long) = (group.session(1), "x".repeat(30 << 20));
    for _ in 0..3 {
        assert_eq!(client.number(&format!("SELECT length('{long}')")), 30 << 20);
    }
}

#[test]
fn long_rows_that_nobody_reads_cannot_take_all_memory() {
    let group = Group::start_with(1, &["machine.memory=256MB"]);
    let mut hogs = clients(&group, 4);
    for hog in &mut hogs {
        hog.send(&[query("SELECT repeat('x', 50000000)")]);
    }
    wait_until("one that fits is left", || group.status(1).gateway.clients <= 1);
    assert_eq!(group.session(1).value("SELECT 1"), "1");
}

#[test]
fn a_copy_that_fails_with_data_unsent_leaves_nothing_for_the_next_client() {
    let group = group_with_backends(2);
    let (mut loader, mut other) = (Raw::connect(&group.url(1)), Raw::connect(&group.url(1)));
    let pid = group.session(1).process_id("SELECT pg_backend_pid()");
    let backend = Pid::from_raw(pid as i32);
    loader.send(&[query("COPY t FROM STDIN")]);
    assert_eq!(loader.reply(), "G");

    // The backend is held still until the gateway has all the data that it will take.
    kill(backend, Signal::SIGSTOP).unwrap();
    let mut data = Vec::new();
    CopyData(b"oops\n").put(&mut data);
    CopyData(&[b'\n'; 8 << 20]).put(&mut data);
    loader.write(&data);
    other.query("SELECT");
    kill(backend, Signal::SIGCONT).unwrap();

    assert_eq!(loader.replies_through("Z"), "E:22P02, Z:I");
    assert_eq!(other.query("INSERT INTO t DEFAULT VALUES"), "C:INSERT 0 1, Z:I");
    assert_eq!(loader.exchange(&[CopyDone, query("SELECT 1 AS n")]), "T:n, D:1, C:SELECT 1, Z:I");
}
