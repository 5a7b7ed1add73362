//! Names that come to lead elsewhere while their statement runs.

use interlock_tests::{Group, Session, wait_until};

use super::{PARTNER, on_all, partner};

fn wait_for_a_waiter(watcher: &Session) {
    let waiters = "SELECT count(*) FROM pg_stat_activity
                   WHERE wait_event_type = 'Lock' AND usename = 'partner'";
    wait_until("the statement waits", || watcher.number(waiters) > 0);
}

#[test]
fn a_refresh_replaces_the_rows_of_its_own_view_only() {
    let group = Group::start(3);
    group.run(&format!("{PARTNER}; CREATE TABLE booking (id int PRIMARY KEY)"));
    let (refresher, gate) = (partner(&group, 1), partner(&group, 1));
    refresher.run(
        "CREATE MATERIALIZED VIEW own.booking AS
         SELECT 1 AS id FROM pg_advisory_xact_lock_shared(1) WITH NO DATA",
    );
    gate.run("SELECT pg_advisory_lock(1)");
    refresher.run("SET search_path = own, public");
    refresher.run("BEGIN");
    let refresh = refresher.send("REFRESH MATERIALIZED VIEW booking");
    wait_for_a_waiter(&group.superuser(1));
    partner(&group, 1).run("REVOKE USAGE ON SCHEMA own FROM partner");
    gate.run("SELECT pg_advisory_unlock(1)");
    refresh.wait().unwrap();

    group.run("INSERT INTO booking VALUES (7)");
    refresher.run("COMMIT");
    assert_eq!(on_all(&group, "SELECT count(*) FROM public.booking"), ["1"; 3]);
    assert_eq!(on_all(&group, "TABLE own.booking"), ["1"; 3]);
}

#[test]
fn a_concurrent_detach_marks_a_partition_of_its_own_table_only() {
    let tables = |schema| {
        format!(
            "CREATE TABLE {schema}.booking (id int PRIMARY KEY) PARTITION BY RANGE (id);
             CREATE TABLE {schema}.booking_1 PARTITION OF {schema}.booking FOR VALUES FROM (0) TO (9)"
        )
    };
    let group = Group::start(3);
    group.run(&format!("{PARTNER}; {}; INSERT INTO booking VALUES (1)", tables("public")));
    let (detacher, gate, watcher) = (partner(&group, 1), partner(&group, 1), group.superuser(1));
    detacher
        .run(&format!("{}; CREATE TABLE own.child (id int REFERENCES own.booking)", tables("own")));
    detacher.run("SET search_path = own, public");
    gate.run("BEGIN; LOCK own.child IN SHARE ROW EXCLUSIVE MODE");
    let detach = detacher.send("ALTER TABLE booking DETACH PARTITION booking_1 CONCURRENTLY");
    let holders = "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
                   WHERE relation = 'own.booking'::regclass AND query LIKE 'ALTER TABLE booking%'";
    wait_until("it has found its own table", || watcher.number(holders) > 0);
    partner(&group, 1).run("REVOKE USAGE ON SCHEMA own FROM partner");
    gate.run("ROLLBACK");
    detach.wait().unwrap_err();
    assert_eq!(on_all(&group, "SELECT count(*) FROM public.booking"), ["1"; 3]);
}

#[test]
fn a_change_meant_for_a_temporary_table_never_alters_a_permanent_one_here_alone() {
    let group = Group::start(3);
    group.run(PARTNER);
    for (name, change) in [
        ("memo", "CREATE POLICY hidden ON memo USING (false)"),
        ("note", "ALTER TABLE note ADD extra int"),
    ] {
        let (alterer, gate) = (partner(&group, 1), partner(&group, 1));
        alterer.run(&format!(
            "CREATE TEMPORARY TABLE {name} (id int); SET search_path = own, pg_temp"
        ));
        let table = alterer.number(&format!("SELECT '{name}'::regclass::int"));
        // This function takes the table by its number, and keeps the lock.
        gate.run(&format!("BEGIN; SELECT table_to_xmlschema({table}, true, false, '')"));
        let alter = alterer.send(change);
        wait_for_a_waiter(&group.superuser(1));
        partner(&group, 1).run(&format!("CREATE TABLE own.{name} (id int)"));
        gate.run("ROLLBACK");
        assert_eq!(alter.wait().unwrap_err().code, "0A000");
    }
    // A temporary child changes a permanent table's row in the catalog, and is local all the same.
    partner(&group, 1).run("CREATE TEMPORARY TABLE child () INHERITS (own.note); DROP TABLE child");
    group.assert_identical();
}

#[test]
fn a_reindex_meant_for_a_temporary_table_replaces_no_permanent_index_here_alone() {
    let group = Group::start(1);
    group.run(PARTNER);
    let (rebuilder, gate) = (partner(&group, 1), partner(&group, 1));
    rebuilder.run("CREATE TEMPORARY TABLE note (id int PRIMARY KEY)");
    rebuilder.run("SET search_path = own, pg_temp");
    let schema = rebuilder.value("SELECT pg_my_temp_schema()::regnamespace");
    // A superuser can lock another session's table.
    let locker = group.superuser(1);
    locker.run(&format!("BEGIN; LOCK {schema}.note"));
    let rebuild = rebuilder.send("REINDEX TABLE CONCURRENTLY note");
    wait_for_a_waiter(&group.superuser(1));
    gate.run("CREATE TABLE own.note (id int PRIMARY KEY)");
    let number = "SELECT 'own.note_pkey'::regclass::int";
    let before = gate.number(number);
    locker.run("ROLLBACK");
    rebuild.wait().unwrap();
    assert_eq!(gate.number(number), before);
    rebuilder.fails("BEGIN; REINDEX TABLE CONCURRENTLY pg_temp.note", "25001");
    locker.fails("REINDEX TABLE CONCURRENTLY pg_class", "0A000");
    locker.fails("REINDEX INDEX CONCURRENTLY pg_class_oid_index", "0A000");
}

#[test]
fn a_role_named_like_our_schema_creates_its_tables_in_public() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    superuser.run("CREATE ROLE interlock; GRANT CREATE ON SCHEMA public TO interlock");
    superuser.run("SET ROLE interlock; CREATE TABLE booking (); TABLE public.booking");
    superuser.run("SET search_path = interlock; TABLE this_member");
}
