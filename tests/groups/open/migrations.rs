//! Migrations beside other clients.

use interlock_tests::{Group, Mode, Pending, expect_open, wait_until};

fn await_answer_or_wait(group: &Group, pending: &Pending) {
    let observer = group.session(2);
    let waiters = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
    wait_until("it ends or waits", || pending.is_answered() || observer.number(waiters) > 0);
}

#[test]
fn a_sale_rolls_back_no_change_of_an_index() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TABLE quiet (); CREATE TABLE booking (legs int[]);
         CREATE INDEX legs ON booking USING gin (legs)",
    );
    let (migration, seller) = (group.session(1), group.session(2));
    migration.run("BEGIN; ALTER INDEX legs SET (fastupdate = off)");
    await_answer_or_wait(&group, &seller.send("INSERT INTO booking VALUES ('{1}')"));
    group.synchronized(1).run("TABLE quiet");
    expect_open("sale-rolls-back-a-change-of-an-index", migration.try_run("COMMIT").is_err());
}
