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

/// The member is put back to where its worker had not come to the index yet.
#[test]
fn a_late_build_adds_a_row_that_its_writers_path_had_left_out_of_the_index() {
    let group = Group::start(1);
    group.run(
        "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
         CREATE FUNCTION is_free(state extensions.citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN state <> 'sold'::extensions.citext; END $$;
         CREATE TABLE booking (seat int, state extensions.citext);
         CREATE TABLE other (n int PRIMARY KEY);
         CREATE INDEX free ON booking (seat) WHERE is_free(state);
         CREATE FUNCTION sell() RETURNS void SECURITY DEFINER SET search_path = public, extensions
             LANGUAGE sql AS $$ INSERT INTO booking VALUES (1, 'SOLD') $$",
    );
    let reader = group.superuser(1);
    reader.run("SELECT sell()");
    let of_index = "WHERE indexrelid = 'free'::regclass";
    let unbuilt = format!("UPDATE pg_index SET indisvalid = false, indcheckxmin = true {of_index}");
    group.backdoor(1).run(&unbuilt);
    group.run("REINDEX TABLE other");
    let is_valid = format!("SELECT indisvalid FROM pg_index {of_index}");
    wait_until("the member has built it", || reader.run(&is_valid) == ["t"]);
    reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
    let free = reader.run("SELECT seat FROM booking WHERE is_free(state)");
    expect_open("late-build-goes-by-the-authors-path", !free.is_empty());
}
