//! Places, fences and closed tables on a member whose pool is full. Their waiters may be what fills it, so
//! nobody holds one while it queues for a backend.

use interlock_tests::{Group, Mode, Session, optimistic_groups, wait_until};

use super::crowds::await_waiters;
use super::row_locks::blocked;

const BACKENDS: usize = 4;
const SELL: &str = "UPDATE train SET sold = sold + 1 WHERE id = 100";
const LOOK: &str = "BEGIN; SELECT FROM train";

fn start() -> Group {
    let limit = format!("clients.backends_max={BACKENDS}");
    let group = Group::start_with(2, &[&limit, "clients.loops=1"]);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int);
         INSERT INTO train SELECT generate_series(1, 100), 0",
    );
    group
}

/// Has `session`, a client of member 1, run `sql`, which queues for a backend throughout `meanwhile`.
fn queued_for_a_backend(group: &Group, session: &Session, sql: &str, meanwhile: impl FnOnce()) {
    let (holder, observer) = (group.session(2), group.superuser(2));
    let fillers = [1; BACKENDS].map(|id| group.session(id));
    holder.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    let waits = fillers.each_ref().map(|it| it.send("SELECT pg_advisory_xact_lock_shared(1)"));
    await_waiters(&observer, BACKENDS);
    let pending = session.send(sql);
    wait_until("it queues for a backend", || group.status(1).gateway.pool.queued == 1);
    meanwhile();
    holder.run("COMMIT");
    waits.into_iter().for_each(|it| drop(it.wait().unwrap()));
    pending.wait().unwrap();
}

/// After two such losses, her next `LOOK` takes a place at the row.
fn lose_to_a_holder(group: &Group, ann: &Session, bob: &Session) {
    ann.run(LOOK);
    // This ends her place, if she has one.
    bob.run(&format!("BEGIN; SELECT FROM train WHERE id = 100 FOR UPDATE NOWAIT; {SELL}"));
    let sale = blocked(group, ann, SELL);
    bob.run("COMMIT");
    assert_eq!(sale.wait().unwrap_err().code, "40001");
    ann.run("ROLLBACK");
}

fn has_lock(observer: &Session, condition: &str) -> bool {
    !observer.run(&format!("SELECT FROM interlock.locks WHERE {condition}")).is_empty()
}

#[test]
fn a_place_is_taken_only_with_a_backend() {
    let group = start();
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    // A place expires, so it may be gone by the time that it is looked for.
    wait_until("she has had a place", || {
        (0..2).for_each(|_| lose_to_a_holder(&group, &ann, &bob));
        queued_for_a_backend(&group, &ann, LOOK, || assert!(!has_lock(&bob, "mode = 'place'")));
        let has_place = has_lock(&bob, "mode = 'place'");
        ann.run("ROLLBACK");
        has_place
    });
}

#[test]
fn a_waiter_for_a_place_gives_its_backend_up_to_a_full_pool_and_loses_nothing() {
    let group = start();
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    // Her patience doubles with each, until it is far longer than the pool's.
    (0..8).for_each(|_| lose_to_a_holder(&group, &ann, &bob));
    let fillers = [1; BACKENDS - 1].map(|id| group.session(id));
    let (reader, observer) = (group.session(1), group.superuser(2));
    bob.run(&format!("BEGIN; {SELL}; SELECT pg_advisory_xact_lock(1)"));
    let look = ann.send(LOOK);
    wait_until("she waits for a place", || has_lock(&observer, "mode = 'place' AND NOT granted"));
    let waits = fillers.each_ref().map(|it| it.send("SELECT pg_advisory_xact_lock_shared(1)"));
    await_waiters(&observer, BACKENDS);

    assert_eq!(reader.number("SELECT count(*) FROM train"), 100);
    look.wait().unwrap();
    bob.run("COMMIT");
    waits.into_iter().for_each(|it| drop(it.wait().unwrap()));
    ann.run("COMMIT");
    assert_eq!(group.status(1).gateway.retries, 0);
}

/// The gateway runs Ann's sale again, with a place that would last for 30 s. Only that run comes to `wait`,
/// which waits in her own PostgreSQL for what Cyd has got by `hold`.
fn a_place_ends_at_a_local_wait(hold: &str, wait: &str) {
    let group = start();
    group.run(&format!(
        "CREATE TABLE fare (pence int); INSERT INTO fare VALUES (0);
         CREATE FUNCTION sell(sold_before int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             PERFORM pg_advisory_xact_lock(2);
             IF sold > sold_before FROM train WHERE id = 100 THEN EXECUTE '{wait}'; END IF;
             {SELL};
         END $$"
    ));
    let [ann, bob, cyd, gate] = [1, 2, 1, 2].map(|id| group.session(id));
    let observer = group.superuser(1);
    let await_wait = |mode| {
        let condition = format!("mode = '{mode}' AND NOT granted");
        wait_until("she waits in the group", || has_lock(&observer, &condition));
    };
    (0..8).for_each(|_| lose_to_a_holder(&group, &ann, &bob));
    cyd.run(hold);
    // Her first run may have a place too. It ends at the gate, so that she loses.
    gate.run("BEGIN; SELECT pg_advisory_xact_lock(2)");
    let sale = ann.send("BEGIN; SELECT sell(8)");
    await_wait("advisory exclusive");
    bob.run(&format!("BEGIN; {SELL}"));
    gate.run("ROLLBACK");
    await_wait("update");
    bob.run("COMMIT");
    wait_until("she waits for Cyd", || {
        observer.number("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1
    });

    bob.run(&format!("BEGIN; SET LOCAL statement_timeout = '20s'; {SELL}"));
    bob.run("ROLLBACK");
    assert!(!sale.is_answered());
    cyd.run("ROLLBACK");
    sale.wait().unwrap();
    ann.run("COMMIT");
    assert_eq!(group.synchronized(2).number("SELECT sum(sold) FROM train"), 10);
}

#[test]
fn a_place_ends_at_a_wait_for_an_advisory_lock_of_its_own_member() {
    let lock = "SELECT pg_advisory_xact_lock(1)";
    a_place_ends_at_a_local_wait(&format!("BEGIN; {lock}"), lock);
}

#[test]
fn a_place_ends_at_a_wait_for_a_table() {
    a_place_ends_at_a_local_wait("BEGIN; LOCK fare", "TABLE fare");
}

#[test]
fn a_place_ends_at_a_wait_for_a_writer_without_locks() {
    let write = "UPDATE fare SET pence = 1";
    a_place_ends_at_a_local_wait(&format!("SET interlock.optimistic = on; BEGIN; {write}"), write);
}

const BATCH: &str = "BEGIN; UPDATE train SET sold = 0 WHERE id < 100";

/// Twice, so that its next `BATCH` keeps others from the table.
fn lose_a_batch(group: &Group, office: &Session, kiosk: &Session) {
    for _ in 0..2 {
        office.run(BATCH);
        kiosk.run(SELL);
        // An optimistic batch loses at a statement only to a sale that its member has applied.
        group.synchronized(1).run("SELECT FROM train");
        office.fails(SELL, "40001");
        office.run("ROLLBACK");
    }
}

#[test]
fn a_table_is_closed_for_a_batch_only_once_that_has_a_backend() {
    let group = start();
    let [office, kiosk] = [1, 2].map(|id| group.session(id));
    let is_closed = || {
        let locked = kiosk.try_run("BEGIN; LOCK train IN ROW EXCLUSIVE MODE NOWAIT");
        kiosk.run("ROLLBACK");
        locked.inspect_err(|error| assert_eq!(error.code, "55P03")).is_err()
    };
    wait_until("it has had the table", || {
        lose_a_batch(&group, &office, &kiosk);
        queued_for_a_backend(&group, &office, BATCH, || assert!(!is_closed()));
        let has_table = is_closed();
        office.run("ROLLBACK");
        has_table
    });
}

#[test]
fn a_fence_is_raised_for_a_batch_only_once_that_has_a_backend() {
    optimistic_groups();
    let group = start();
    let (office, kiosk) = (group.synchronized(1), group.synchronized(2));
    let fenced = || group.status(2).replication.expect("it is running").tally.fenced;
    wait_until("it has had a fence", || {
        lose_a_batch(&group, &office, &kiosk);
        let before = fenced();
        queued_for_a_backend(&group, &office, BATCH, || drop(kiosk.run(SELL)));
        assert_eq!(fenced(), before);
        let sale = kiosk.send(SELL);
        wait_until("it has met the fence", || sale.is_answered() || fenced() > before);
        office.run("ROLLBACK");
        sale.wait().unwrap();
        fenced() > before
    });
}

#[test]
fn a_holder_that_leaves_its_lane_gets_a_backend_although_its_waiters_have_filled_the_pool() {
    let settings = ["clients.backends_max=18", "clients.loops=1", "clients.shared_lane=true"];
    let group = Group::found_in(Mode::Default, 2, &settings, &[]);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (100, 0)",
    );
    let (holder, observer) = (group.session(1), group.superuser(2));
    // A role may have 16 backends, and the lane has one.
    let buyers = [1; 15].map(|id| group.session(id));
    for buyer in &buyers {
        buyer.run("SET interlock.retries = 0; SELECT");
    }
    let lane_statements = || group.status(1).gateway.lane_statements;
    wait_until("it has locked the row in a lane", || {
        holder.run("ROLLBACK");
        let before = lane_statements();
        holder.run("BEGIN");
        holder.run(SELL);
        lane_statements() > before
    });
    // No lane runs a query string of several statements.
    let sales = buyers.each_ref().map(|it| it.send(&format!("BEGIN; {SELL}; ROLLBACK")));
    await_waiters(&observer, buyers.len());
    // If it had to queue, a buyer would be evicted for it.
    holder.run("SELECT; SELECT");
    holder.run("ROLLBACK");
    sales.into_iter().for_each(|sale| drop(sale.wait().unwrap()));
}
