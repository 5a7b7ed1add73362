//! A statement is run again only if it cannot have acted outside the database.

use interlock_tests::{Group, Session};

use super::row_locks::blocked;

/// Has Bob lose a sale that starts with `first`, and returns the code that he is told.
fn lose_after(group: &Group, bob: &Session, first: &str) -> Option<String> {
    group.synchronized(2).run("SELECT");
    let ann = group.synchronized(1);
    ann.run("SELECT pg_advisory_lock(1)");
    let sale = format!("{first}; UPDATE seat SET sold = sold + 1; SELECT pg_advisory_xact_lock(1)");
    let waiting = blocked(group, bob, &sale);
    ann.run("UPDATE seat SET sold = sold + 1");
    ann.run("SELECT pg_advisory_unlock(1)");
    waiting.wait().err().map(|error| error.code)
}

fn box_office(extensions: &str) -> (Group, Session) {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0)");
    let bob = group.superuser(2);
    bob.run(extensions);
    (group, bob)
}

#[test]
fn a_statement_that_has_acted_through_a_function_in_c_is_not_run_again() {
    let (group, bob) = box_office(
        r#"CREATE EXTENSION adminpack; CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp""#,
    );
    let told = lose_after(&group, &bob, "SELECT pg_file_write('payments', '5', true) FROM seat");
    assert_eq!(bob.value("SELECT pg_read_file('payments')"), "5");
    assert_eq!(told.as_deref(), Some("40001"));

    let harmless = "SELECT gen_random_bytes(1), uuid_generate_v4() FROM seat; DO $$BEGIN END$$";
    assert_eq!(lose_after(&group, &bob, harmless), None);
}
