//! A statement is run again only if it cannot have acted outside the database.

use interlock_tests::{Group, Mode, Session, postgres_major, wait_until};

use super::lock_queues::{compile, compile_with};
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
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (1, 0)");
    let bob = group.superuser(2);
    bob.run(extensions);
    (group, bob)
}

#[test]
fn a_statement_that_has_acted_through_a_function_in_c_is_not_run_again() {
    let (group, bob) = box_office(r#"CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp""#);
    bob.run(&match postgres_major() {
        ..17 => "CREATE EXTENSION adminpack".to_owned(),
        _ => format!("CREATE FUNCTION pg_file_write(text, text, bool) RETURNS void AS '{}', 'append_to_file' LANGUAGE c", compile(&group, "outside_effects")),
    });
    let told = lose_after(&group, &bob, "SELECT pg_file_write('payments', '5', true) FROM seat");
    assert_eq!(bob.value("SELECT pg_read_file('payments')"), "5");
    assert_eq!(told.as_deref(), Some("40001"));

    let harmless = "SELECT gen_random_bytes(1), uuid_generate_v4() FROM seat; DO $$BEGIN END$$";
    assert_eq!(lose_after(&group, &bob, harmless), None);
}

/// PostgreSQL looks such functions up without telling any hook.
const WRAPPINGS: [&str; 2] = ["SECURITY DEFINER", "SET search_path = public"];

#[test]
fn a_statement_whose_trigger_has_acted_with_other_rights_or_settings_is_not_run_again() {
    let (group, bob) = box_office("CREATE TABLE sale ()");
    let library = compile(&group, "outside_effects");
    for (earlier, wrapping) in WRAPPINGS.into_iter().enumerate() {
        bob.run(&format!(
            "CREATE OR REPLACE FUNCTION pay() RETURNS trigger AS '{library}' LANGUAGE c {wrapping};
             CREATE OR REPLACE TRIGGER pay BEFORE INSERT ON sale EXECUTE FUNCTION pay()"
        ));
        let told = lose_after(&group, &bob, "INSERT INTO sale SELECT FROM seat");
        assert_eq!(bob.value("SELECT pg_read_file('payments')"), "5".repeat(earlier + 1));
        assert_eq!(told.as_deref(), Some("40001"), "{wrapping}");
    }
}

#[test]
fn a_library_that_could_change_a_sequence_is_refused_only_when_it_does() {
    let group = Group::start(1);
    let superuser = group.superuser(1);
    superuser.run("CREATE SEQUENCE numbers");
    let built = compile(&group, "outside_effects");
    for (copy, wrapping) in WRAPPINGS.into_iter().chain([""]).enumerate() {
        // A library that a backend has met before is not looked at again.
        let library = format!("{}/copy{copy}.so", group.dir().display());
        std::fs::copy(&built, &library).unwrap();
        superuser.run(&format!(
            "CREATE OR REPLACE FUNCTION draw(regclass, int) RETURNS int8 AS '{library}' LANGUAGE c {wrapping}"
        ));
        for way in 1..=8 {
            superuser.fails(&format!("SELECT draw('numbers', {way})"), "0A000");
        }
        assert_eq!(superuser.value("SELECT draw('numbers', 0)"), "9");
    }
    assert_eq!(superuser.value("SELECT is_called FROM numbers"), "f");
}

#[test]
fn a_library_is_refused_a_draw_in_a_hook_or_for_another_library() {
    let group = Group::start(1);
    let hidden = compile(&group, "hidden_draws");
    let helped = compile_with(&group, "helped_draws", &[&hidden]);
    let superuser = group.superuser(1);
    superuser.run(&format!(
        "CREATE SEQUENCE numbers;
         CREATE FUNCTION helped() RETURNS int8 AS '{helped}' LANGUAGE c"
    ));
    superuser.fails("SELECT helped()", "0A000");

    // A file that the backend has not met.
    let copy = format!("{}/copy.so", group.dir().display());
    std::fs::copy(&hidden, &copy).unwrap();
    superuser.fails(&format!("LOAD '{copy}'; SELECT 'audited'"), "0A000");
    assert_eq!(superuser.value("SELECT is_called FROM numbers"), "f");

    let preload = format!("postgres.settings.shared_preload_libraries={hidden}");
    let preloading = Group::start_with(1, &[&preload]);
    preloading.run("CREATE SEQUENCE numbers");
    preloading.session(1).fails("SELECT 'audited'", "0A000");
}

#[test]
fn a_statement_leaves_its_lane_if_a_librarys_hook_draws_or_notifies() {
    let builder = Group::start(1);
    let hidden = compile(&builder, "hidden_draws");
    let preload = format!("postgres.settings.shared_preload_libraries={hidden}");
    let group = Group::start_with(1, &[&preload, "clients.force_lanes=true"]);
    group.run("CREATE SEQUENCE numbers");
    let (session, listener) = (group.session(1), group.session(1));
    listener.run("LISTEN audit");
    let stops = || group.status(1).gateway.lane_fallbacks.get("error").copied().unwrap_or(0);
    wait_until("a lane has tried both", || {
        let (before, heard) = (stops(), listener.notifications().len());
        session.fails("SELECT 'audited'", "0A000");
        session.run("SELECT 'announced'");
        wait_until("the listener has heard", || listener.notifications().len() > heard);
        stops() == before + 2
    });
}

#[test]
fn a_library_that_was_loaded_to_create_a_function_is_refused_a_draw_in_its_hook() {
    for (symbol, is_found) in [("first_default", true), ("missing", false)] {
        let group = Group::start(1);
        let library = compile(&group, "hidden_draws");
        let superuser = group.superuser(1);
        superuser.run("CREATE SEQUENCE numbers; PREPARE audit AS SELECT 'audited'");
        // The transaction keeps the session on the backend that has loaded it.
        let created = superuser.try_run(&format!(
            "BEGIN; SAVEPOINT p; CREATE FUNCTION {symbol}() RETURNS int8 AS '{library}' LANGUAGE c"
        ));
        assert_eq!(created.is_ok(), is_found);
        superuser.fails("ROLLBACK TO p; EXECUTE audit", "0A000");
    }
}

#[test]
fn a_library_is_refused_a_draw_while_it_is_being_loaded() {
    let group = Group::start(2);
    let library = compile(&group, "early_draw");
    group.run("CREATE SEQUENCE numbers");
    let create = format!("CREATE FUNCTION f() RETURNS void AS '{library}', '_PG_init' LANGUAGE c");
    // After the error the library stays in memory, and PostgreSQL starts it again.
    let loader = group.superuser(1);
    for load in [format!("LOAD '{library}'"), create] {
        loader.fails(&format!("SELECT FROM numbers; {load}"), "0A000");
    }
    let drawn = [1, 2].map(|id| group.synchronized(id).number("SELECT nextval('numbers')"));
    assert_eq!(drawn, [1, 2]);
    group.assert_identical();
}

#[test]
fn a_library_that_fills_an_identity_column_repeats_no_number() {
    let group = Group::start(3);
    let library = compile(&group, "hidden_draws");
    group.run("CREATE TABLE ticket (id int8 GENERATED ALWAYS AS IDENTITY, n int)");
    group.superuser(1).run(&format!(
        "CREATE FUNCTION first_default(regclass, bool) RETURNS int8 AS '{library}' LANGUAGE c"
    ));
    let mut drawn = Vec::new();
    for by_copy in [false, true] {
        let draw = format!("SELECT first_default('ticket', {by_copy})");
        drawn.extend([1, 2, 3].map(|id| group.synchronized(id).number(&draw)));
    }
    assert!(
        drawn.iter().all(|it| drawn.iter().filter(|&other| other == it).count() == 1),
        "{drawn:?}"
    );
    group.assert_identical();
}

#[test]
fn a_statement_that_has_set_a_sequence_is_not_run_again() {
    let (group, bob) = box_office("CREATE SEQUENCE numbers");
    assert_eq!(lose_after(&group, &bob, "SELECT nextval('numbers') FROM seat"), None);
    let told = lose_after(&group, &bob, "SELECT setval('numbers', 1000) FROM seat");
    assert_eq!(told.as_deref(), Some("40001"));
    assert_eq!(bob.number("SELECT nextval('numbers')"), 1001);
}
