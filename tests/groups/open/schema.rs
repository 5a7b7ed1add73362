//! Schema changes, indexes and sequences.

use interlock_tests::{Group, PATIENCE, expect_limit, expect_open, wait_until};

use crate::data::unfit_entries::with_a_constraint_set_aside;
use crate::ddl::lock_scope::{self, reindex_beside_readers_that_overlap};
use crate::ddl::online::cancel;

#[test]
fn an_old_maximum_sets_back_a_sequence_that_nothing_ties_to_its_table() {
    let group = Group::start(1);
    group.run("CREATE TABLE ticket (n int); CREATE SEQUENCE number");
    let (operator, seller) = (group.optimistic(1), group.session(1));
    let sell = || {
        let number = seller.number("SELECT nextval('number')");
        seller.run(&format!("INSERT INTO ticket VALUES ({number})"));
        number
    };
    sell();
    operator.run("BEGIN");
    let highest = operator.number("SELECT max(n) FROM ticket");
    let sold = sell();
    let _ = operator.try_run(&format!("SELECT setval('number', {highest}); COMMIT"));
    expect_limit("old-maximum-sets-back-an-untied-sequence", sell() == sold);
}

#[test]
fn a_concurrent_reindex_rolls_back_the_last_of_readers_that_overlap() {
    let group = lock_scope::start();
    let reader = reindex_beside_readers_that_overlap(&group);
    expect_open("concurrent-reindex-rolls-back-a-reader", reader.try_run("TABLE train").is_err());
}

#[test]
fn a_table_takes_no_rows_once_the_index_of_its_constraint_has_been_set_aside() {
    let (_group, all) = with_a_constraint_set_aside();
    let insert = all[2].try_run("INSERT INTO t VALUES (0, box(point(1, 0)))");
    expect_open("index-is-set-aside", insert.is_err());
}

#[test]
fn a_new_key_loses_to_the_delete_of_another_that_came_before_a_rename() {
    let group = Group::start(1);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    let seller = group.session(1);
    seller.run("BEGIN; SELECT");
    group.run("DELETE FROM seat");
    group.run("ALTER TABLE seat RENAME TO place");
    let insert = seller.try_run("INSERT INTO place VALUES (2)");
    expect_open("rekeyed-table-fails-an-innocent-write", insert.is_err());
}

#[test]
fn a_later_statement_calls_a_new_function_that_hides_an_older_one() {
    let schema = "CREATE FUNCTION fare() RETURNS text RETURN 'old'; CREATE SCHEMA AUTHORIZATION CURRENT_USER";
    let change = "CREATE FUNCTION fare() RETURNS text RETURN 'new'";
    let rows = crate::transactions::reads::run_behind(schema, change, "SELECT fare()").unwrap();
    expect_open("later-statement-misses-a-new-name", rows.last().unwrap() == "old");
}

#[test]
fn a_unique_index_holds_although_its_function_reads_a_table() {
    let group = Group::start(1);
    let owner = group.session(1);
    owner.run(
        "CREATE TABLE coach AS SELECT 100 first_seat; CREATE TABLE booking (seat int);
         CREATE FUNCTION key_of(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN $1 + (TABLE public.coach); END';
         CREATE UNIQUE INDEX ON booking (key_of(seat))",
    );
    let sale = "INSERT INTO booking VALUES (1)";
    owner.run(sale);
    owner.fails(sale, "23505");
    owner.run("UPDATE coach SET first_seat = 200");
    expect_limit("falsely-immutable-function-breaks-its-index", owner.try_run(sale).is_ok());
}

#[test]
fn an_overload_on_nobodys_path_stops_no_index_function() {
    let group = Group::start(1);
    let owner = group.session(1);
    owner.run(
        "CREATE SCHEMA unused; CREATE FUNCTION unused.lower(varchar) RETURNS text IMMUTABLE RETURN '';
         CREATE FUNCTION key_of(varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN lower($1); END';
         CREATE TABLE booking (seat varchar)",
    );
    let migration = "CREATE INDEX ON booking (key_of(seat)); INSERT INTO booking VALUES ('A')";
    let is_refused = owner.try_run(migration).is_err_and(|it| it.code == "0A000");
    owner.run("ALTER FUNCTION key_of SET search_path = pg_catalog");
    owner.run(migration);
    expect_open("unused-overload-stops-an-index", is_refused);
}

/// No build can end before the gate opens, whether the client's backend or the worker has the table.
#[test]
fn a_concurrent_build_that_is_canceled_does_not_go_on() {
    let group = Group::start(1);
    let (builder, watcher) = (group.session(1), group.superuser(1));
    watcher.run(
        "CREATE FUNCTION drawn(oid) RETURNS int8 IMMUTABLE LANGUAGE internal
             AS 'pg_sequence_last_value';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
    );
    builder.run(
        "CREATE SEQUENCE gate; CREATE TABLE ticket AS SELECT 1 id;
         CREATE FUNCTION stalls(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
         SET search_path = public AS $$
         DECLARE gate regclass := 'public.gate'::varchar::name;
         BEGIN
             WHILE drawn(gate) IS NULL LOOP PERFORM nap(0.01 * id); END LOOP;
             RETURN id;
         END $$",
    );
    let build = builder.send("CREATE INDEX CONCURRENTLY ON ticket (stalls(id))");
    let stalled = "SELECT FROM pg_stat_activity client, pg_stat_activity filler
                   WHERE client.query ^@ 'CREATE INDEX' AND client.wait_event IN ('PgSleep', 'relation')
                     AND filler.wait_event = 'PgSleep'";
    wait_until("it stalls", || !watcher.run(stalled).is_empty());
    cancel(&builder);
    assert_eq!(build.wait().unwrap_err().code, "57014");
    watcher.run("SELECT setval('gate', 1)");
    let validity = "SELECT indisvalid FROM pg_index WHERE indrelid = 'ticket'::regclass";
    let finished = interlock_dev::wait_until(PATIENCE, || Ok(watcher.run(validity) == ["t"]));
    expect_open("canceled-build-goes-on", finished.is_ok());
}

#[test]
fn a_migration_with_one_snapshot_gets_through_although_each_try_has_a_new_connection() {
    let group = Group::start(1);
    group.run("CREATE TABLE sale (price int)");
    let loses = |_| {
        let migration = group.repeatable_read(1);
        migration.run("BEGIN; SELECT count(*) FROM sale");
        group.run("INSERT INTO sale VALUES (1)");
        let rest = "ALTER TABLE sale ADD CHECK (price > 0); UPDATE sale SET price = 2; COMMIT";
        migration.try_run(rest).is_err_and(|it| it.code == "40001")
    };
    expect_open("migration-starves-on-new-connections", (0..4).all(loses));
}

#[test]
fn a_temporary_table_of_a_new_type_fails_no_commit() {
    let group = Group::start(1);
    let owner = group.session(1);
    owner.run("BEGIN; CREATE TYPE class AS ENUM ('first')");
    let is_created = owner.try_run("CREATE TEMP TABLE cart (class class)").is_ok();
    expect_open(
        "temporary-object-fails-its-migration",
        is_created && owner.try_run("COMMIT").is_err(),
    );
}

#[test]
fn a_function_resets_a_counter_to_its_argument_for_a_statement_that_reads_a_busy_table() {
    let group = Group::in_mode(interlock_tests::Mode::Default, 1);
    group.run(
        "CREATE TABLE orders AS SELECT 1 id; CREATE SEQUENCE line START 9;
         CREATE FUNCTION bill(first int) RETURNS int LANGUAGE plpgsql
             AS $$BEGIN PERFORM setval('line', first, false); RETURN nextval('line'); END$$",
    );
    let job = group.repeatable_read(1);
    job.run("BEGIN; TABLE orders");
    group.run("INSERT INTO orders VALUES (2)");
    let bill = job.try_run("SELECT bill(1) FROM orders WHERE id = 1");
    expect_open("reset-of-a-counter-starves", bill.is_err_and(|it| it.code == "40001"));
}
