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
    // The backend's cached description of the index must be mended too, for the same transaction.
    group.synchronized(2).run(
        "ALTER TABLE station ALTER name SET STORAGE EXTENDED; UPDATE station SET name = 'Leeds'",
    );
    for id in group.members() {
        assert_eq!(group.synchronized(id).value("SELECT name FROM station"), "Leeds");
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

#[test]
fn a_compressed_field_of_a_composite_is_sized_as_appliers_will_get_it() {
    let group = Group::start(3);
    let session = group.session(1);
    // lz4 shrinks a long run to half the size that pglz does, which is what an index would use.
    session.run(
        "CREATE TYPE note AS (body text);
         CREATE TABLE source (body text COMPRESSION lz4);
         INSERT INTO source VALUES (repeat('x', 60000));
         CREATE TABLE plain (notes note[]);
         ALTER TABLE plain ALTER notes SET STORAGE PLAIN;
         CREATE TABLE indexed (note note);
         CREATE INDEX ON indexed (note)",
    );
    session.fails("INSERT INTO plain SELECT ARRAY[ROW(body)::note] FROM source", "54000");
    session.run("UPDATE source SET body = repeat('x', 400000)");
    session.fails("INSERT INTO indexed SELECT ROW(body)::note FROM source", "54000");
    session.run("UPDATE source SET body = repeat('x', 3000)");
    session.run("INSERT INTO plain SELECT ARRAY[ROW(body)::note] FROM source");
    session.run("INSERT INTO indexed SELECT ROW(body)::note FROM source");
    group.assert_identical();
}

/// Any error would do, and in practice it is a cancel. This one can be aimed at our own code, whose
/// walks over an expression take more stack than PostgreSQL's.
#[test]
fn an_error_while_an_expression_is_inspected_leaves_the_backend_sound() {
    let group = Group::start(1);
    group.run("CREATE TABLE fare (pence int)");
    let session = group.superuser(1);
    session.run("CREATE TEMP TABLE keeps_the_backend (); SET max_stack_depth = '100kB'");
    for statement in ["CREATE INDEX ON fare ((pence@))", "ALTER TABLE fare ADD tax int DEFAULT 1@"]
    {
        let is_too_deep = |depth| {
            let sql = statement.replace('@', &" + 1".repeat(depth));
            let outcome = session.try_run(&format!("BEGIN; {sql}"));
            session.run("ROLLBACK");
            session.run("INSERT INTO fare VALUES (900)");
            outcome.is_err_and(|error| error.code == "54001")
        };
        assert!((20..2000).step_by(20).any(is_too_deep), "{statement}");
    }
}

/// The origin has the inner types in its cache, and an applier has not.
#[test]
fn a_type_too_deep_for_an_applier_is_refused_at_the_origin() {
    let group = Group::start(1);
    let session = group.session(1);
    let domains = (1..=120).map(|n| format!("CREATE DOMAIN d{n} AS d{}[];", n - 1));
    session.run(&format!("CREATE DOMAIN d0 AS int; {}", domains.collect::<String>()));
    session.run("CREATE TYPE pair AS (a d60, b d120); CREATE TABLE warm (v d60)");
    session.run("INSERT INTO warm VALUES ('{}')");
    session.fails("CREATE TABLE t (p pair); INSERT INTO t VALUES (ROW(NULL, '{}'))", "0A000");
}
