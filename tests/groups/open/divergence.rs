//! Open bugs: divergence.

use interlock_tests::{Group, expect_open, wait_until};

#[test]
fn a_range_is_reserved_through_another_member_than_drew_its_first_value() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let draw = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
    let mut first = 0;
    wait_until("the loader's value is overtaken", || {
        loader.run(draw);
        let sold = seller.number(draw);
        first = loader.number("SELECT nextval('number')");
        first < sold
    });
    let reserved =
        group.synchronized(3).try_run(&format!("SELECT setval('number', {first} + 1000)"));
    expect_open("range-reserved-through-two-connections", reserved.is_ok());
}

#[test]
fn what_a_transaction_drew_from_a_sequence_that_it_renamed_is_drawn_again_after_its_rollback() {
    let group = Group::start(1);
    group.run("CREATE SEQUENCE number");
    let session = group.session(1);
    session.run("BEGIN; ALTER SEQUENCE number RENAME TO ticket");
    let drawn = session.number("SELECT nextval('ticket')");
    session.run("ROLLBACK");
    let again = session.number("SELECT nextval('number')");
    expect_open("renamed-sequence-is-drawn-again", again == drawn);
}

#[test]
fn a_library_that_draws_while_it_is_loaded_moves_one_members_sequence() {
    let group = Group::start(2);
    let library = crate::transactions::lock_queues::compile(&group, "early_draw");
    group.run("CREATE SEQUENCE numbers");
    let loader = group.superuser(1);
    let drawn = loader.try_run(&format!("SELECT FROM numbers; LOAD '{library}'")).is_ok();
    let again = group.synchronized(2).number("SELECT nextval('numbers')");
    expect_open("library-draws-while-it-loads", drawn && again == 1);
}
