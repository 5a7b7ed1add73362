//! What `interlock fuzz` has found, each cut down to its cause.

use interlock_tests::Group;

#[test]
fn setting_a_columns_storage_does_not_make_its_trigram_index_crash_appliers() {
    let group = Group::start(3);
    group.run(
        "CREATE EXTENSION pg_trgm;
         CREATE TABLE station (name text, n int) PARTITION BY LIST (n);
         CREATE TABLE rest PARTITION OF station DEFAULT WITH (autovacuum_enabled = off);
         CREATE INDEX ON station USING gist (name gist_trgm_ops)",
    );
    // PostgreSQL misreads a key only on its way through an inner page, which member 1 then lacks.
    for id in [2, 3] {
        let fill = "INSERT INTO station SELECT md5(i::text) FROM generate_series(1, 2000) i";
        group.session(id).run(&format!("BEGIN; {fill}; ROLLBACK"));
    }
    let session = group.session(1);
    session.fails("ALTER TABLE station ALTER name SET STORAGE MAIN, ADD id serial", "0A000");
    session.run("ALTER TABLE station ALTER name SET STORAGE MAIN");
    session.run("INSERT INTO station VALUES ('York')");
    for id in group.members() {
        assert_eq!(group.synchronized(id).value("SELECT name FROM station"), "York");
        assert_eq!(group.status(id).failures, 0);
    }
}

#[test]
fn reset_all_does_not_depend_on_the_libraries_that_a_member_has_loaded() {
    let group = Group::start(3);
    group.run("CREATE ROLE clerk");
    group.run("DO 'BEGIN END'; ALTER ROLE clerk SET plpgsql.check_asserts = off");
    // Neither the origin's backend nor member 3's worker has loaded PL/pgSQL, but the others' have.
    group.stop(3);
    group.restart(3);
    group.wait_online(&[3]);
    group.session(3).run("ALTER ROLE clerk RESET ALL");
    let stored = "SELECT rolconfig FROM pg_roles WHERE rolname = 'clerk'";
    for id in group.members() {
        assert_eq!(group.synchronized(id).value(stored), "{plpgsql.check_asserts=off}");
    }
    group.session(3).run("DO 'BEGIN END'; ALTER ROLE clerk RESET ALL");
    for id in group.members() {
        assert_eq!(group.synchronized(id).value(stored), "NULL");
    }
}
