//! Open bugs: what it costs to skip a locked row, or to wait for one.

use interlock_tests::{Group, Mode, expect_open, wait_until};

use crate::transactions::crowds::await_waiters;
use crate::transactions::distant_locks::{move_away, start};

#[test]
fn skip_locked_passes_many_rows_of_a_filtered_scan_in_a_few_round_trips() {
    let (group, far) = start();
    let (term, [holder, buyer]) =
        (group.status(far).term, [group.leader(), far].map(|id| group.session(id)));
    holder.run("INSERT INTO seat SELECT generate_series(2, 200)");
    holder.run("BEGIN; SELECT FROM seat FOR UPDATE");
    move_away(&group, far, &buyer);
    buyer.run("SET statement_timeout = '2s'");
    let search = "SELECT FROM seat WHERE n IS NULL LIMIT 1 FOR UPDATE SKIP LOCKED";
    let error = buyer.try_run(search).err();
    // After an election the buyer's own member may be the manager.
    expect_open("skip-locked-asks-for-each-row", error.is_some() || group.status(far).term != term);
}

#[test]
fn a_query_is_answered_at_nobodys_cost_while_waiters_for_a_row_fill_the_pool() {
    let settings = ["clients.backends_max=18", "clients.loops=1"];
    let group = Group::found_in(Mode::Locking, 2, &settings, &[]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)");
    let (holder, observer, reader) = (group.session(2), group.superuser(2), group.session(1));
    let buyers: Vec<_> = (0..16).map(|_| group.session(1)).collect();
    holder.run("BEGIN; UPDATE seat SET n = n + 1");
    let mut sales = Vec::new();
    for buyer in &buyers {
        buyer.run("BEGIN; SELECT FROM seat");
        sales.push(buyer.send("UPDATE seat SET n = n + 1; COMMIT"));
        await_waiters(&observer, sales.len());
    }
    let is_refused = reader.try_run("TABLE seat").is_err();
    holder.run("COMMIT");
    let is_any_evicted = sales.into_iter().any(|sale| sale.wait().is_err());
    expect_open("waiters-for-a-row-fill-the-pool", is_refused || is_any_evicted);
}

#[test]
fn a_waiter_for_an_advisory_lock_passes_another_of_its_member_to_avoid_a_deadlock() {
    let group = Group::start(2);
    let [ann, bob, carl] = [2, 1, 1].map(|id| group.session(id));
    let observer = group.backdoor(1);
    ann.run("BEGIN; SELECT pg_advisory_xact_lock_shared(2)");
    bob.run("BEGIN; SELECT");
    carl.run("BEGIN; SELECT pg_advisory_xact_lock(3)");
    let first = bob.send("SELECT pg_advisory_xact_lock(2); COMMIT");
    await_waiters(&group.superuser(2), 1);
    let second = carl.send("SELECT pg_advisory_xact_lock_shared(2); COMMIT");
    wait_until("he waits", || !observer.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
    let third = ann.send("SELECT pg_advisory_xact_lock(3); COMMIT");
    let answers = [first, second, third].map(|it| it.wait());
    let has_victim = answers.into_iter().any(|it| it.is_err_and(|error| error.code == "40P01"));
    expect_open("advisory-queue-is-not-reordered", has_victim);
}

/// Bob has the last ticket, so PostgreSQL would give Cy none.
#[test]
fn skip_locked_gives_the_last_of_some_equal_rows_to_one_buyer() {
    const TAKE: &str = "BEGIN; DELETE FROM ticket
        WHERE ctid = (SELECT ctid FROM ticket LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING class";
    let group = Group::in_mode(Mode::Default, 3);
    group.run("CREATE TABLE ticket (class int); INSERT INTO ticket VALUES (1), (1)");
    let [ann, bob, cy] = [1, 2, 3].map(|id| group.session(id));
    assert_eq!([ann.run(TAKE), bob.run(TAKE)], [["1"]; 2]);
    ann.run("COMMIT");
    expect_open("rows-without-a-key-wait-needlessly", !cy.run(TAKE).is_empty());
}
