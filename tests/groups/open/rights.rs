//! Open bugs: rights.

use interlock_tests::{Group, expect_open};

#[test]
fn no_applier_calls_a_users_function_after_the_verdict() {
    let group = Group::start(1);
    // An applier that calls it fails, and sets the index aside.
    group.run(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT session_user <> 'interlock_system'; RETURN n; END $$;
         CREATE TABLE note (about regclass); CREATE INDEX i ON note (key(about::int))",
    );
    group.run("INSERT INTO note VALUES ('note')");
    let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass";
    expect_open("applier-calls-a-users-function", group.synchronized(1).value(is_valid) == "f");
}
