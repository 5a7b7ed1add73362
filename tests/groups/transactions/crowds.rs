//! Waits within one member, where they meet those of the group's lock table.

use interlock_tests::{Group, Raw, Session, requests, wait_until};

const SEAT: &str = "CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)";

/// Waits until so many wait for a lock, in PostgreSQL's table or in the group's.
pub fn await_waiters(observer: &Session, count: usize) {
    let waiters = "SELECT (SELECT count(*) FROM pg_locks WHERE NOT granted)
                        + (SELECT count(*) FROM interlock.locks WHERE NOT granted)";
    wait_until("they wait", || observer.number(waiters) >= count as i64);
}

#[test]
fn a_cycle_that_only_the_order_of_a_members_queue_closes_is_no_deadlock() {
    let group = Group::start(3);
    group.run(SEAT);
    let ([ann, bob, cyd], observer) = ([1; 3].map(|id| group.session(id)), group.superuser(1));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock_shared(1)");
    let exclusive = bob.send("SELECT pg_advisory_xact_lock(1)");
    await_waiters(&observer, 1);
    cyd.run("BEGIN; SELECT FROM seat FOR UPDATE");
    let shared = cyd.send("SELECT pg_advisory_xact_lock_shared(1); COMMIT");
    await_waiters(&observer, 2);
    let row = ann.send("SELECT FROM seat FOR UPDATE; COMMIT");
    assert_eq!([row, shared, exclusive].map(|it| it.wait().err()), [None, None, None]);
}

#[test]
fn a_deadlock_is_found_behind_a_crowd() {
    const CROWD: usize = 250;
    let group = Group::start_with(1, &["clients.backends_max=384", "clients.loops=1"]);
    group.run(SEAT);
    let (ann, bob, observer) = (group.session(1), group.session(1), group.superuser(1));
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    let mut crowd = Vec::new();
    // One after another, so that none is shed.
    while crowd.len() < CROWD {
        let buyer = group.session(1);
        crowd.push((buyer.send("SELECT pg_advisory_xact_lock(1)"), buyer));
        await_waiters(&observer, crowd.len());
    }
    bob.run("BEGIN; SELECT FROM seat FOR UPDATE");
    let last = bob.send("SELECT pg_advisory_xact_lock(1); COMMIT");
    await_waiters(&observer, CROWD + 1);
    ann.fails("SELECT FROM seat FOR UPDATE", "40P01");
    ann.run("ROLLBACK");
    last.wait().unwrap();
    crowd.into_iter().for_each(|(waiting, _buyer)| drop(waiting.wait().unwrap()));
}

#[test]
fn a_statement_is_prepared_although_waiters_for_a_row_have_filled_the_pool() {
    let group = Group::start_with(2, &["clients.backends_max=18", "clients.loops=1"]);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run(SEAT);
    let (holder, observer) = (group.session(2), group.superuser(2));
    let mut preparer = Raw::connect(&group.url(1));
    let buyers: Vec<_> = (0..16).map(|_| group.session(1)).collect();
    holder.run("BEGIN; UPDATE seat SET n = n + 1");
    let mut sales = Vec::new();
    for buyer in &buyers {
        buyer.run("SET interlock.retries = 0");
        buyer.run("BEGIN; SELECT FROM seat");
        sales.push(buyer.send("UPDATE seat SET n = n + 1; COMMIT"));
        await_waiters(&observer, sales.len());
    }
    // If it had to queue, a buyer would be evicted for it.
    let prepare = [requests::parse("look", "SELECT n FROM seat"), requests::Request::Sync];
    preparer.exchange(&prepare);
    holder.run("COMMIT");
    sales.into_iter().for_each(|sale| drop(sale.wait().unwrap()));
}

#[test]
fn a_parse_without_a_sync_evicts_no_waiter_for_a_row() {
    use requests::{EXECUTE, Flush, Sync, bind, parse};
    let group = Group::start_with(2, &["clients.backends_max=18", "clients.loops=1"]);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run(SEAT);
    let (holder, observer) = (group.session(2), group.superuser(2));
    // There are more of them than spare backends.
    let [mut outside, mut inside] = [(); 2].map(|()| [(); 3].map(|()| Raw::connect(&group.url(1))));
    let buyers: Vec<_> = (0..16).map(|_| group.session(1)).collect();
    holder.run("BEGIN; UPDATE seat SET n = n + 1");
    let mut sales = Vec::new();
    for buyer in &buyers {
        buyer.run("SET interlock.retries = 0");
        buyer.run("BEGIN; SELECT FROM seat");
        sales.push(buyer.send("UPDATE seat SET n = n + 1; COMMIT"));
        await_waiters(&observer, sales.len());
    }
    for preparer in &mut outside {
        preparer.send(&[parse("look", "SELECT n FROM seat"), Flush]);
        assert_eq!(preparer.reply(), "1");
    }
    for preparer in &mut inside {
        preparer.query("BEGIN READ ONLY");
        assert_eq!(preparer.exchange(&[parse("", "SHOW transaction_read_only"), Sync]), "1, Z:T");
    }
    holder.run("COMMIT");
    sales.into_iter().for_each(|sale| drop(sale.wait().unwrap()));

    for preparer in &mut outside {
        assert_eq!(preparer.exchange(&[bind("look"), EXECUTE, Sync]), "2, D:17, C:SELECT 1, Z:I");
    }
    for preparer in &mut inside {
        assert_eq!(preparer.exchange(&[bind(""), EXECUTE, Sync]), "2, D:on, C:SHOW, Z:T");
    }
}

#[test]
fn more_waiters_for_a_row_than_a_lane_has_passes_keep_nobody_out_of_it() {
    const HOLD: &str = "SELECT FROM seat WHERE id = 1 FOR UPDATE";
    let settings = ["clients.loops=1", "clients.backends_max=192", "clients.force_lanes=true"];
    let group = Group::start_with(1, &settings);
    group.run(SEAT);
    let (holder, other, observer) = (group.session(1), group.session(1), group.superuser(1));
    holder.run(&format!("BEGIN; {HOLD}"));
    let mut crowd = Vec::new();
    while crowd.len() < 66 {
        let buyer = group.session(1);
        crowd.push((buyer.send(HOLD), buyer));
        await_waiters(&observer, crowd.len());
    }
    other.run("INSERT INTO seat VALUES (2, 0)");
    holder.run("ROLLBACK");
    crowd.into_iter().for_each(|(waiting, _buyer)| drop(waiting.wait().unwrap()));
}
