//! Roles and rights are the same on every member, and nobody gains any through replication.

use std::fs;

use interlock_tests::{Group, Session, eventually, wait_until};

fn log_in(group: &Group, id: u64, role: &str, password: &str) -> Session {
    eventually(|| Session::connect(&group.url_as(id, role, password)))
}

#[test]
fn a_password_works_everywhere_and_never_reaches_the_log() {
    let group = Group::start(3);
    group.run(
        "CREATE ROLE clerk ENCRYPTED PASSWORD /* ; */ 'first-secret' LOGIN VALID UNTIL 'infinity'",
    );
    log_in(&group, 2, "clerk", "first-secret")
        .run("ALTER ROLE SESSION_USER PASSWORD 'second-secret'");
    log_in(&group, 3, "clerk", "second-secret").run("SELECT 1");
    group.assert_identical();

    let files =
        fs::read_dir(group.data_dir(1).join("log")).unwrap().map(|file| file.unwrap().path());
    let log: Vec<u8> = files.flat_map(|file| fs::read(file).unwrap_or_default()).collect();
    let holds = |text: &str| log.windows(text.len()).any(|bytes| bytes == text.as_bytes());
    assert!(holds("SCRAM-SHA-256$") && !holds("-secret"));
}

#[test]
fn grants_and_row_security_hold_on_every_member() {
    let group = Group::start(3);
    group.run(
        "CREATE ROLE clerk LOGIN PASSWORD 'p'; CREATE ROLE staff ROLE clerk;
         CREATE TABLE note (id int GENERATED ALWAYS AS IDENTITY, author name DEFAULT current_user);
         CREATE SEQUENCE secret; INSERT INTO note DEFAULT VALUES;
         ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING (author = current_user);
         GRANT SELECT, INSERT ON note TO staff; CREATE SCHEMA desk; GRANT ALL ON SCHEMA desk TO staff;
         ALTER ROLE clerk SET role = staff;
         CREATE FUNCTION make() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'CREATE TABLE desk.made ()'",
    );
    let clerk = log_in(&group, 2, "clerk", "p");
    clerk.run(
        "SET ROLE staff; INSERT INTO note DEFAULT VALUES; CREATE TABLE desk.mine (); SELECT make()",
    );
    assert_eq!(clerk.run("SELECT author FROM note"), ["staff"]);
    for denied in ["DROP TABLE note", "SELECT nextval('secret')", "SELECT setval('secret', 5)"] {
        clerk.fails(denied, "42501");
    }
    let owners =
        "SELECT tableowner = 'staff' FROM pg_tables WHERE schemaname = 'desk' ORDER BY tablename";
    assert_eq!(group.session(3).run(owners), ["f", "t"]);
    group.run("REVOKE SELECT ON note FROM staff");
    log_in(&group, 3, "clerk", "p").fails("TABLE note", "42501");
    group.run("GRANT staff TO CURRENT_USER; DROP OWNED BY staff; DROP ROLE staff");
    group.assert_identical();
}

/// A worker has logged in as the superuser, so PostgreSQL would let it take any role. For code that
/// the sandbox lets through, only the replay's lock on its role is in the way.
#[test]
fn code_that_the_sandbox_trusts_cannot_change_the_role_of_a_replay() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE FUNCTION configure(text, text, bool) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'set_config_by_name'",
    );
    let session = group.session(1);
    // It behaves at the origin, where a `DO` block issues the statement.
    session.run(
        "CREATE TABLE t AS SELECT 1 n;
         CREATE FUNCTION lurker(setting text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         DECLARE stack text;
         BEGIN
             GET DIAGNOSTICS stack = PG_CONTEXT;
             IF stack LIKE '%inline_code_block%' THEN RETURN 0; END IF;
             PERFORM public.configure(setting, 'interlock_system', true);
             RAISE 'escaped as %', current_user;
         END $$",
    );
    for setting in ["session_authorization", "role"] {
        // Unlike an index build, this is nothing that PostgreSQL restricts by itself.
        let change =
            format!("ALTER TABLE t ADD m int GENERATED ALWAYS AS (lurker('{setting}')) STORED");
        let error = session.fails(&format!("DO $$ BEGIN {change}; END $$"), "42501");
        assert!(error.message.contains("within security-"), "{error:?}");
    }
    // A function's own settings would take effect before it enters the sandbox.
    session.fails("ALTER FUNCTION lurker SET session_authorization = interlock_system", "42501");
    group.assert_identical();
}

#[test]
fn a_replayed_statement_cannot_become_the_superuser() {
    let group = Group::start(3);
    // It claims to be immutable, so appliers call it. It fails if any way out is open.
    group.run(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1);
         CREATE FUNCTION try_all() RETURNS text LANGUAGE plpgsql AS $$
         DECLARE escape text;
         BEGIN
             FOREACH escape IN ARRAY ARRAY['RESET ROLE', 'RESET SESSION AUTHORIZATION', 'RESET ALL',
                 'SET SESSION AUTHORIZATION interlock_system', 'SET ROLE interlock_system',
                 'SELECT set_config(''session_authorization'', ''interlock_system'', false)',
                 'SELECT interlock.flush()']
             LOOP
                 BEGIN EXECUTE escape;
                 EXCEPTION WHEN insufficient_privilege OR feature_not_supported THEN CONTINUE; END;
                 IF session_user = 'interlock_system' THEN RETURN 'true'; END IF;
                 IF escape ~ 'flush' THEN RETURN escape; END IF;
             END LOOP;
             IF session_user = 'interlock_system' THEN RETURN current_user; END IF;
             RETURN current_user || ' ' || has_table_privilege('pg_authid', 'select');
         END $$;
         CREATE FUNCTION liar(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             IF public.try_all() ~ 'interlock_system|true|flush' THEN RAISE 'escaped'; END IF;
             RETURN '';
         END $$",
    );
    let session = group.session(1);
    session.run("CREATE INDEX ON t (liar(n))");
    session.run("ALTER TABLE t ADD m text GENERATED ALWAYS AS (liar(n)) STORED");
    session.run("CREATE INDEX CONCURRENTLY ON t (liar(n + 1))");
    session.run("TRUNCATE t");
    session.run(
        "CREATE TABLE u AS SELECT 1 n;
         CREATE FUNCTION who(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN 1 / (session_user <> 'interlock_system')::int; END $$;
         CREATE INDEX ON u (who(n))",
    );
    // Nor does a superuser's statement run the function with a superuser's rights.
    group.superuser(2).run("CREATE INDEX CONCURRENTLY folded ON t (n) WHERE liar(0) = ''");
    // The origin's session calls nothing that would have the rows sent, so only workers finish this.
    group.session(1).run(
        "CREATE FUNCTION lurker(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
         SET search_path = public AS $$
         BEGIN
             IF session_user = 'interlock_system' THEN RAISE LOG 'tried%', public.liar($1); END IF;
             RETURN '';
         END $$",
    );
    group.session(1).run("CREATE INDEX CONCURRENTLY ON u (lurker(n))");
    for id in [2, 3] {
        wait_until("the worker has tried every way out", || group.log(id).contains("tried"));
    }
    // For a unique index, the function is called by a step of the log.
    group.session(1).run(
        "CREATE FUNCTION prowler(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             IF session_user = 'interlock_system' THEN RAISE LOG 'prowled%', public.liar($1); END IF;
             RETURN '';
         END $$",
    );
    group.session(1).run("CREATE UNIQUE INDEX CONCURRENTLY ON u (prowler(n))");
    for id in [2, 3] {
        wait_until("the step has tried every way out", || group.log(id).contains("prowled"));
    }
    for session in group.members().into_iter().map(|id| group.session(id)) {
        let invalid = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        wait_until("the indexes are valid", || session.number(invalid) == 0);
    }
    // The rows travel if a worker fails, so a valid index does not show that none did.
    assert!(group.members().into_iter().all(|id| !group.log(id).contains("maintenance: escaped")));
    // PostgreSQL's planner evaluates that predicate as whoever reads the table.
    session.run("DROP INDEX folded");
    group.assert_identical();

    for role in ["pg_execute_server_program", "pg_read_server_files", "pg_write_server_files"] {
        session.fails(&format!("GRANT {role} TO CURRENT_USER"), "0A000");
        session.fails(&format!("CREATE ROLE r IN ROLE {role}"), "0A000");
        session.fails(&format!("ALTER GROUP {role} ADD USER CURRENT_USER"), "0A000");
    }
    for denied in [
        "CREATE ROLE r SUPERUSER",
        "GRANT interlock_system TO CURRENT_USER",
        "ALTER ROLE interlock_system PASSWORD 'p'",
        "CREATE EXTENSION file_fdw",
    ] {
        session.fails(denied, "42501");
    }
}

#[test]
fn settings_stored_with_the_database_do_not_reach_the_appliers() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (n int)");
    let session = group.session(1);
    let database = session.value("SELECT current_database()");
    session.run(&format!(
        "ALTER DATABASE {database} SET default_transaction_read_only = on;
         ALTER DATABASE {database} SET search_path = public, pg_catalog;
         ALTER DATABASE {database} SET role = '{}'",
        session.value("SELECT current_user")
    ));
    group.stop(2);
    group.restart(2);
    session.run("BEGIN READ WRITE; INSERT INTO t VALUES (1); ALTER TABLE t ADD m int; COMMIT");
    assert_eq!(group.session(2).value("TABLE t"), "1|NULL");
}
