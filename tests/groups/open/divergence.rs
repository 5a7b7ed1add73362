//! Open bugs: divergence.

use interlock_replicator::Vote;
use interlock_tests::{Group, MemberId, Session, Stopped, eventually, expect_open, wait_until};

use crate::transactions::snapshots::PATIENT;

#[test]
fn what_a_block_drew_from_a_voided_lease_is_drawn_again_after_its_rollback() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE SEQUENCE number");
    let (operator, seller) = (group.synchronized(1), group.session(2));
    let mut last = 0;
    wait_until("its lease has values left", || {
        last = seller.number("SELECT max(nextval('number')) FROM generate_series(1, 5)");
        last < seller.number("SELECT last_value FROM number")
    });
    let appliers = Stopped::appliers(&group, &[2]);
    operator.run(&format!("SELECT setval('number', {last})"));
    let drawn = seller.number("BEGIN; SELECT nextval('number')");
    drop(appliers);
    seller.run("ROLLBACK");
    let again = operator.number("SELECT nextval('number')");
    expect_open("rolled-back-draw-from-a-voided-lease", again == drawn);
}

#[test]
fn a_maximum_from_an_old_snapshot_sets_a_sequence_back_below_numbers_that_were_drawn_apart() {
    let group = Group::start(1);
    group.run("CREATE SEQUENCE number; CREATE TABLE ticket (n int)");
    let (operator, seller) = (group.synchronized(1), group.synchronized(1));
    let sell = || {
        let number = seller.number("SELECT nextval('number')");
        seller.run(&format!("INSERT INTO ticket VALUES ({number})"));
        number
    };
    sell();
    operator.run("BEGIN; SELECT 1");
    let sold = sell();
    let maximum = operator.number("SELECT max(n) FROM ticket");
    let set = operator.try_run(&format!("SELECT setval('number', {maximum}); COMMIT"));
    expect_open("old-snapshot-misses-numbers-drawn-apart", set.is_ok() && sell() == sold);
}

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

/// Member 1 has filled the index when the row is written, member 2 is held at it, and 3 is away.
#[test]
fn a_row_that_is_left_out_of_an_index_during_its_build_is_added_by_one_member() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION drawn(oid) RETURNS int8 IMMUTABLE LANGUAGE internal
             AS 'pg_sequence_last_value';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
    );
    group.run(
        "CREATE SEQUENCE gate; CREATE SCHEMA extensions; CREATE ROLE kiosk LOGIN PASSWORD 'k'",
    );
    let gate = group.synchronized(2).value("SELECT 'gate'::regclass::oid");
    group.run(&format!(
        "CREATE EXTENSION citext SCHEMA extensions;
         CREATE FUNCTION is_free(seat int, state extensions.citext) RETURNS bool IMMUTABLE
         LANGUAGE plpgsql AS $$ DECLARE gate oid := {gate}; BEGIN
             WHILE setting('interlock.member_id') = '2' AND drawn(gate) IS NULL
             LOOP PERFORM nap(0.001 * seat); END LOOP;
             RETURN state <> 'sold'::extensions.citext;
         END $$;
         CREATE TABLE booking AS SELECT 9 seat, 'free'::extensions.citext state;
         CREATE FUNCTION sell() RETURNS void SECURITY DEFINER SET search_path = public, extensions
             LANGUAGE sql AS $$ INSERT INTO booking VALUES (1, 'SOLD') $$"
    ));
    let [author, keeper] = [1; 2].map(|id| group.synchronized(id));
    let kiosk = eventually(|| Session::connect(&group.url_as(1, "kiosk", "k")));
    let watcher = group.operator(2);
    group.behind_the_back_of(3, || {
        eventually(|| keeper.try_run("UPDATE booking SET seat = 8"));
        let build =
            author.send("CREATE INDEX CONCURRENTLY ON booking (seat) WHERE is_free(seat, state)");
        let sleepers = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("member 2 is held", || !watcher.run(sleepers).is_empty());
        let jobs = || group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
        wait_until("member 1 is ready", || {
            jobs().iter().any(|it| it.votes.get(&MemberId(1)) == Some(&Vote::Ready))
        });
        eventually(|| kiosk.try_run("SELECT sell()"));
        eventually(|| keeper.try_run("SELECT setval('gate', 1)"));
        build.wait().unwrap();
    });
    let [first, third] = [1, 3].map(|id| {
        let reader = group.synchronized(id);
        reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
        eventually(|| reader.try_run("SELECT seat FROM booking WHERE is_free(seat, state)"))
    });
    expect_open("row-written-during-a-concurrent-build", first != third);
}
