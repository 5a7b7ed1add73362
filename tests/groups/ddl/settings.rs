//! A replay runs under its author's settings, and stores the ones that PostgreSQL would.

use interlock_tests::{Group, Mode, postgres_major};

#[test]
fn any_setting_that_the_session_changed_is_in_force_in_a_replay() {
    let group = Group::start(3);
    let client = group.session(1);
    client.run(
        "CREATE TABLE t AS SELECT -1 n;
         CREATE FUNCTION positive(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT n > 0; RETURN n; END $$",
    );
    client.run("SET plpgsql.check_asserts = off; CREATE UNIQUE INDEX ON t (positive(n))");
    group.assert_identical();
}

#[test]
fn a_setting_gains_no_rights_by_travelling() {
    let group = Group::start(3);
    group.superuser(2).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION is_unchanged(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN public.setting('plpgsql.variable_conflict') = 'error'; END $$",
    );
    // Only a superuser may change this setting, but anybody may until its library is loaded.
    // Only the replay calls the function, and so loads it.
    group.synchronized(1).run(
        "SET plpgsql.variable_conflict = use_column; CREATE TABLE t AS SELECT 'interlock.applier' v;
         CREATE UNIQUE INDEX ON t ((1 / (NOT setting(v)::bool OR is_unchanged(v))::int))",
    );
    group.assert_identical();
}

#[test]
fn settings_are_stored_as_postgresql_would_store_them() {
    let group = Group::in_mode(Mode::Default, 3);
    let client = group.session(1);
    let database = client.value("SELECT current_database()");
    // From 16 on, PostgreSQL lets a function set only the default.
    let level = if postgres_major() < 16 {
        "transaction_isolation"
    } else {
        "default_transaction_isolation"
    };
    for statement in [
        "ALTER ROLE CURRENT_USER RESET sepgsql.permissive",
        "ALTER ROLE CURRENT_USER SET transaction_isolation = 'read committed'",
        &format!("ALTER DATABASE {database} SET transaction_isolation = 'repeatable read'"),
        &format!("CREATE FUNCTION f() RETURNS int SET {level} = 'read committed' RETURN 1"),
        "DO $$ BEGIN END $$; ALTER ROLE CURRENT_USER SET plpgsql.check_asserts = off",
        &format!(
            "SET LOCAL lock_timeout = '7s'; SET LOCAL search_path = public, \"A b\";
         CREATE FUNCTION g() RETURNS int SET lock_timeout FROM CURRENT SET search_path FROM CURRENT
             SET {level} FROM CURRENT RETURN 1"
        ),
    ] {
        client.run(statement);
    }
    assert_eq!(
        group.synchronized(2).run("SELECT unnest(proconfig) FROM pg_proc WHERE proname = 'g'"),
        ["lock_timeout=7s", "search_path=public, \"A b\"", &format!("{level}=read committed")]
    );
    group.stop(3);
    group.restart(3);
    group.session(3).run("CREATE TABLE t AS SELECT f()");
    group.assert_identical();
}
