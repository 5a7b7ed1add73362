//! A statement that is canceled leaves its backend fit for the next.

use interlock_tests::requests::query;
use interlock_tests::{Group, Raw, wait_until};

use super::lock_queues::compile;

#[test]
fn a_rewrite_of_a_catalog_that_is_canceled_at_its_swap_damages_nothing() {
    let group = Group::start(1);
    let (operator, library) = (group.superuser(1), compile(&group, "cancels"));
    operator.run(&format!(
        "CREATE FUNCTION cancel_at_the_swap() RETURNS void AS '{library}' LANGUAGE c"
    ));
    // A session with a temporary table keeps its backend.
    operator.run("CREATE TEMPORARY TABLE pin ()");
    let (vacuum, cluster) = ("VACUUM FULL pg_class", "CLUSTER pg_class USING pg_class_oid_index");
    let cases = [(vacuum, "error"), (cluster, "error"), (vacuum, "log"), (cluster, "fatal")];
    for (done, (rewrite, logged)) in cases.into_iter().enumerate() {
        operator.run(&format!("SET log_min_messages = {logged}"));
        operator.run("SELECT cancel_at_the_swap()");
        operator.fails(rewrite, "57014");
        operator.run(&format!("CREATE TABLE booking_{done} (id int PRIMARY KEY)"));
        let tables = "SELECT count(*) FROM pg_class WHERE relname ~ '^booking_.$'";
        assert_eq!(operator.number(tables), done as i64 + 1);
    }
}

/// Every applier writes `interlock.applied`, which the vacuum rewrites like the catalogs.
#[test]
fn a_sale_does_not_cancel_a_vacuum_that_is_rewriting_a_system_table() {
    let group = Group::start(2);
    let (operator, library) = (group.superuser(1), compile(&group, "cancels"));
    operator.run(&format!(
        "CREATE FUNCTION wait_at_the_swap(regclass) RETURNS void AS '{library}' LANGUAGE c"
    ));
    group.run("CREATE TABLE booking (id int)");
    let (seller, gate) = (group.optimistic(2), group.data_dir(1).join("pg/gate"));
    std::fs::write(&gate, "").unwrap();
    operator.run("CREATE TEMPORARY TABLE pin ()");
    operator.run("SELECT wait_at_the_swap('interlock.applied')");
    let vacuum = operator.send("VACUUM FULL interlock.applied");
    wait_until("it has the table", || group.log(1).contains("waiting at the swap"));

    let sale = seller.send("INSERT INTO booking VALUES (1)");
    wait_until("the member has looked who is in its applier's way", || {
        group.status(1).replication.is_some_and(|it| !it.slow_appliers.is_empty())
    });
    std::fs::remove_file(gate).unwrap();
    vacuum.wait().and(sale.wait()).unwrap();
    assert_eq!(group.log(1).matches("waiting at the swap").count(), 1, "it was run again");
    group.assert_identical();
}

#[test]
fn a_rebuild_of_a_catalog_does_not_keep_it_locked_while_it_waits() {
    let group = Group::start(1);
    let (operator, migration) = (group.superuser(1), group.session(1));
    let by_schema = "REINDEX SCHEMA pg_catalog";
    for rebuild in ["VACUUM FULL pg_class", "REINDEX TABLE pg_class", by_schema, "VACUUM FULL"] {
        migration.run("BEGIN; CREATE TABLE booking ()");
        let code = operator.try_run(rebuild).expect_err(rebuild).code;
        // An applier may have wanted the catalog first.
        assert!(["55P03", "40001"].contains(&&*code), "{rebuild}: {code}");
        migration.run("ROLLBACK");
        assert_eq!(operator.value("SHOW lock_timeout"), "0");
    }
}

#[test]
fn a_concurrent_reindex_of_the_database_waits_as_long_as_its_client_allows() {
    let group = Group::start(1);
    let operator = group.superuser(1);
    operator.run(
        "CREATE FUNCTION patiently(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT current_setting('lock_timeout') <> '5s'; RETURN id; END $$;
         CREATE TABLE booking AS SELECT 1 AS id;
         CREATE INDEX ON booking (patiently(id))",
    );
    operator.run("REINDEX DATABASE CONCURRENTLY interlock");
}

/// The `ROLLBACK TO` keeps the string from being run again unseen.
#[test]
fn a_string_that_is_preempted_just_before_its_ending_leaves_no_block_open() {
    let group = Group::start(2);
    let library = compile(&group, "cancels");
    group.superuser(1).run(&format!(
        "CREATE FUNCTION linger_at_the_end() RETURNS void AS '{library}' LANGUAGE c"
    ));
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    let (mut ann, rival) = (Raw::connect(&group.url(1)), group.optimistic(2));
    ann.query("SET interlock.optimistic = on");
    for (rest, answer) in [
        ("COMMIT", "E:40001, Z:I"),
        ("COMMIT; UPDATE train SET sold = 100", "E:40001, Z:I"),
        ("ROLLBACK", "C:ROLLBACK, Z:I"),
        ("TABLE train; COMMIT", "E:40001, Z:E"),
    ] {
        ann.send(&[query(&format!(
            "BEGIN; UPDATE train SET sold = 100; SAVEPOINT s; ROLLBACK TO s; SELECT linger_at_the_end(); {rest}"
        ))]);
        wait_until("it lingers", || group.data_dir(1).join("pg/lingering").exists());
        rival.run("UPDATE train SET sold = sold + 1");
        let replies = ann.replies_through("Z");
        assert!(replies.ends_with(&format!("C:SELECT 1, {answer}")), "{rest}: {replies}");
    }
    assert_eq!(group.run("SELECT sold FROM train"), ["4"]);
}
