//! Open bugs: divergence.

use interlock_replicator::Vote;
use interlock_tests::{Group, MemberId, Session, eventually, expect_open, wait_until};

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
