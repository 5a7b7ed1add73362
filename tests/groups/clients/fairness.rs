//! One role, or a stranger, cannot keep the others from being served.

use std::io::Write;
use std::net::TcpStream;

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, Session, wait_until};

const STUBBORN: &str = "DO $$ BEGIN LOOP
    BEGIN PERFORM pg_sleep(1000); EXCEPTION WHEN query_canceled THEN END; END LOOP; END $$";

const SALE: &str = "INSERT INTO booking DEFAULT VALUES";

/// One loop with sixteen backends, of which one role may have fifteen.
fn group_with_partner(settings: &[&str]) -> Group {
    let settings = [&["clients.loops=1", "clients.backends_max=16"], settings].concat();
    let group = Group::start_with(1, &settings);
    group.run("CREATE TABLE booking (id serial PRIMARY KEY)");
    group.superuser(1).run("CREATE ROLE partner LOGIN PASSWORD 'secret'");
    group
}

fn partners(group: &Group, count: usize) -> Vec<Raw> {
    let url = group.url_as(1, "partner", "secret");
    (0..count).map(|_| Raw::connect(&url)).collect()
}

fn count_backends(operator: &Session, condition: &str) -> i64 {
    let count = format!("SELECT count(*) FROM pg_stat_activity WHERE {condition}");
    operator.number(&format!("SET interlock.local_ids = on; {count}"))
}

#[test]
fn a_role_gets_its_share_back_from_statements_that_ignore_cancels() {
    let group = group_with_partner(&[]);
    let (operator, mut hogs) = (group.superuser(1), partners(&group, 40));
    let sellers: Vec<_> = (0..6).map(|_| group.session(1)).collect();
    hogs.iter_mut().for_each(|hog| hog.send(&[query(STUBBORN)]));
    let sleeping = "usename = 'partner' AND wait_event = 'PgSleep'";
    wait_until("the hogs have their share", || count_backends(&operator, sleeping) == 15);

    // One backend is left, and the sellers need six at once.
    let long = |seller: &Session| seller.send("SELECT pg_sleep(1000), 'selling'");
    let _running: Vec<_> = sellers.iter().map(long).collect();
    let selling = "wait_event = 'PgSleep' AND query LIKE '%selling%'";
    wait_until("the sellers have their share", || count_backends(&operator, selling) == 6);
    assert!(count_backends(&operator, sleeping) <= 10);
}

#[test]
fn a_backend_whose_client_has_gone_is_terminated_if_it_ignores_cancels() {
    let group = group_with_partner(&[]);
    let (operator, mut hogs) = (group.superuser(1), partners(&group, 3));
    hogs.iter_mut().for_each(|hog| hog.send(&[query(STUBBORN)]));
    let sleeping = "usename = 'partner' AND wait_event = 'PgSleep'";
    wait_until("they run", || count_backends(&operator, sleeping) == 3);
    drop(hogs);
    wait_until("they have exited", || count_backends(&operator, sleeping) == 0);
    wait_until("they no longer count", || {
        let pool = group.status(1).gateway.pool;
        pool.backends == pool.idle
    });
}

#[test]
fn one_roles_crowd_leaves_sales_and_logins_of_others_alone() {
    let group = group_with_partner(&[]);
    let mut crowd = partners(&group, 560);
    crowd.iter_mut().for_each(|it| it.send(&[query("SELECT pg_sleep(1000)")]));
    wait_until("some are shed", || group.status(1).gateway.aborts.values().sum::<u64>() > 0);
    for _ in 0..20 {
        assert_eq!(Raw::connect(&group.url(1)).query(SALE), "C:INSERT 0 1, Z:I");
    }
    assert!(group.status(1).gateway.pool.queued > 400, "the sales waited for the crowd");
}

#[test]
fn a_superuser_gets_in_when_no_client_and_no_backend_is_left() {
    let group = Group::start_with(
        1,
        &["clients.loops=1", "clients.backends_max=2", "clients.connections_max=3"],
    );
    wait_until("nobody is connected", || group.status(1).gateway.clients == 0);
    let mut hogs: Vec<_> = (0..3).map(|_| Raw::connect(&group.url(1))).collect();
    hogs[..2].iter_mut().for_each(|hog| hog.send(&[query("SELECT pg_sleep(1000)")]));
    assert_eq!(Raw::try_connect(&group.url(1), &[]).err().as_deref(), Some("E:53300"));

    let operator = Session::connect(&group.superuser_url(1)).unwrap();
    wait_until("both run", || count_backends(&operator, "wait_event = 'PgSleep'") == 2);
    assert_eq!(group.status(1).gateway.aborts.values().sum::<u64>(), 0, "nobody had to make way");
}

#[test]
fn transactions_that_wait_for_a_table_make_way_for_others_and_then_succeed() {
    let group = group_with_partner(&[]);
    group.run("CREATE TABLE fare (price int); INSERT INTO fare VALUES (7)");
    let (locker, seller) = (group.superuser(1), group.session(1));
    let readers: Vec<_> = (0..60).map(|_| group.session(1)).collect();
    locker.run("BEGIN; LOCK TABLE fare");
    let reads: Vec<_> = readers.iter().map(|it| it.send("SELECT price FROM fare")).collect();
    wait_until("all have met the lock", || {
        let gateway = group.status(1).gateway;
        gateway.retries >= 45 && gateway.pool.queued == 0
    });
    seller.run(SALE);
    assert!(reads.iter().all(|read| !read.is_answered()));

    locker.run("ROLLBACK");
    reads.into_iter().for_each(|read| assert_eq!(read.wait().unwrap(), ["7"]));
}

#[test]
fn transactions_that_wait_for_another_members_table_lock_make_way_too() {
    let group = Group::start_with(2, &["clients.loops=1", "clients.backends_max=16"]);
    group.run("CREATE TABLE booking (id serial PRIMARY KEY)");
    group.run("CREATE TABLE fare (price int PRIMARY KEY); INSERT INTO fare VALUES (7)");
    let (locker, seller) = (group.synchronized(2), group.synchronized(1));
    let readers: Vec<_> = (0..60).map(|_| group.synchronized(1)).collect();
    locker.run("BEGIN; LOCK TABLE fare");
    let read = "SELECT price FROM fare FOR KEY SHARE";
    let reads: Vec<_> = readers.iter().map(|it| it.send(read)).collect();
    wait_until("all have met the lock", || {
        let gateway = group.status(1).gateway;
        gateway.retries >= 45 && gateway.pool.queued == 0
    });
    seller.run(SALE);
    assert!(reads.iter().all(|read| !read.is_answered()));

    locker.run("ROLLBACK");
    reads.into_iter().for_each(|read| assert_eq!(read.wait().unwrap(), ["7"]));
}

#[test]
fn a_role_at_its_connection_limit_does_not_cost_others_their_backends() {
    let group = group_with_partner(&[]);
    let seller = group.session(1);
    let before = seller.process_id("SELECT pg_backend_pid()");
    group.superuser(1).run("ALTER ROLE partner CONNECTION LIMIT 1");
    // Each change of its settings needs a new backend, while the old one still counts.
    for megabytes in 5..8 {
        wait_until("it has gone", || group.status(1).gateway.clients == 1);
        let sql = format!("ALTER ROLE partner SET work_mem = '{megabytes}MB'");
        assert_eq!(partners(&group, 1)[0].query(&sql), "C:ALTER ROLE, Z:I");
    }
    let is_left = format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {before}");
    assert_eq!(seller.with_local_ids().number(&is_left), 1);
}

#[test]
fn idle_sockets_on_the_http_port_are_closed_to_make_room() {
    let group = Group::start(1);
    let address = group.dev().status_of(interlock_tests::MemberId(1)).unwrap().http;
    let address = address.trim_start_matches("http://");
    let connect = || TcpStream::connect(address).unwrap();
    // Each has begun a request, so only the want of room can close it before the last is served.
    let mut idle: Vec<_> = (0..600).map(|_| connect()).collect();
    idle.iter_mut().for_each(|socket| drop(socket.write_all(b"GET /ready HT")));
    group.admin(1).get("/ready").unwrap();
    let is_open = |socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(is_open(&idle[500]), "the answer waited until idle sockets had timed out");
}
