//! What PostgreSQL keeps for one connection stays with one client, and its roles stay its own.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, Session};

use super::leftovers::{one_loop, row};

/// Only its schema keeps others from `office.phone`.
const OFFICE: &str = "
    CREATE ROLE staff; CREATE ROLE guest;
    CREATE ROLE web LOGIN PASSWORD 'secret' IN ROLE staff, guest;
    CREATE SCHEMA office; GRANT USAGE ON SCHEMA office TO staff;
    CREATE FUNCTION office.phone() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT '555' $$;
    CREATE FUNCTION inlined() RETURNS text LANGUAGE sql AS 'SELECT office.phone()';
    CREATE FUNCTION compiled() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN office.phone(); END';
    CREATE FUNCTION look_up(who text) RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE format('SET LOCAL ROLE %I', who); RETURN office.phone(); END $$;
    CREATE TEXT SEARCH CONFIGURATION office.names (COPY = english)";

/// The statement after which `web` has the rights of `staff` only by `SET ROLE`.
fn disinherit() -> &'static str {
    match interlock_tests::postgres_major() {
        15 => "ALTER ROLE web NOINHERIT",
        _ => "GRANT staff TO web WITH INHERIT FALSE",
    }
}

fn web(group: &Group) -> Session {
    Session::connect(&group.url_as(1, "web", "secret")).unwrap()
}

#[test]
fn a_function_that_changes_its_role_does_not_keep_another_clients_right() {
    let group = one_loop(OFFICE);
    assert_eq!(web(&group).value("SELECT look_up('staff')"), "555");
    web(&group).fails("SELECT look_up('guest')", "42501");
}

#[test]
fn a_shared_plan_does_not_keep_the_right_by_which_it_inlined_a_function() {
    let group = one_loop(OFFICE);
    let [mut guest, mut staff] = [(); 2].map(|()| {
        let mut client = Raw::connect(&group.url_as(1, "web", "secret"));
        client.exchange(&[parse("it", "SELECT inlined()"), Sync]);
        client
    });
    let run_as = |client: &mut Raw, role: &str| {
        client.query(&format!("BEGIN; SET LOCAL ROLE {role}"));
        let answer = row(&client.exchange(&[bind("it"), EXECUTE, Sync]));
        client.query("ROLLBACK");
        answer
    };
    assert_eq!(run_as(&mut staff, "staff"), "555");
    let answer = run_as(&mut guest, "guest");
    assert!(answer.contains("42501"), "{answer}");
}

#[test]
fn a_new_login_lacks_a_right_that_was_revoked() {
    let group = one_loop(OFFICE);
    for revoke in ["REVOKE staff FROM web", disinherit()] {
        group.run("GRANT staff TO web");
        assert_eq!(web(&group).value("SELECT compiled()"), "555");
        group.run(revoke);
        web(&group).fails("SELECT compiled()", "42501");
    }
}

#[test]
fn a_new_client_gets_the_types_that_a_migration_has_left() {
    let group = one_loop(
        "CREATE TABLE ticket (id int PRIMARY KEY, fare numeric(6,0));
         CREATE FUNCTION charge(amount numeric) RETURNS numeric LANGUAGE plpgsql
             AS 'DECLARE due ticket.fare%TYPE := amount; BEGIN RETURN due; END'",
    );
    assert_eq!(group.session(1).value("SELECT charge(12.49)"), "12");
    group.run("ALTER TABLE ticket ALTER fare TYPE numeric(8,2)");
    assert_eq!(group.session(1).value("SELECT charge(12.49)"), "12.49");
}

#[test]
fn a_record_does_not_keep_the_type_that_another_client_gave_it() {
    let group = one_loop(
        "CREATE FUNCTION id_of(query text) RETURNS bigint LANGUAGE plpgsql
             AS 'DECLARE it record; BEGIN EXECUTE query INTO it; RETURN it.id; END'",
    );
    let (north, south) = (group.session(1), group.session(1));
    for _ in 0..2 {
        assert_eq!(north.value("SELECT id_of('SELECT 1::int AS id')"), "1");
        assert_eq!(south.value("SELECT id_of('SELECT 2::bigint AS id')"), "2");
    }
}

#[test]
fn a_session_keeps_its_default_role_after_it_has_set_its_authorization() {
    let group = one_loop(OFFICE);
    web(&group).run("ALTER ROLE web SET role = guest");
    for (set, user) in [("RESET ROLE", "guest"), ("", "web"), ("SET ROLE staff", "staff")] {
        let client = web(&group);
        client.run(&format!("SET SESSION AUTHORIZATION web; {set}"));
        assert_eq!(web(&group).value("SELECT current_user"), "guest");
        assert_eq!(client.value("SELECT current_user"), user);
    }
}

#[test]
fn a_session_keeps_a_setting_that_took_another_roles_right() {
    let group = one_loop(&format!("{OFFICE}; {}", disinherit()));
    for after in ["", "RESET ROLE"] {
        let client = web(&group);
        client.run(&format!(
            "SET ROLE staff; SET default_text_search_config = 'office.names'; {after}"
        ));
        web(&group).fails("SET default_text_search_config = 'office.names'", "42501");
        assert_eq!(client.value("SHOW default_text_search_config"), "office.names");
    }
}

#[test]
fn a_dblink_connection_stays_with_its_client_until_that_closes_it() {
    let group = one_loop("");
    group.superuser(1).run("CREATE EXTENSION dblink");
    let (ann, bob) = (group.session(1), group.session(1));
    for name in ["'audit', ", ""] {
        let ask = format!("SELECT * FROM dblink({name}'SELECT 7') AS it (n int)");
        ann.run(&format!("SELECT dblink_connect({name}'{}')", group.url(1)));
        assert!(bob.try_run(&ask).is_err_and(|it| it.code == "08003" || it.code == "2F003"));
        assert_eq!(ann.value(&ask), "7");

        ann.run(&format!("SELECT dblink_disconnect({})", name.trim_end_matches(", ")));
        let hers = ann.process_id("SELECT pg_backend_pid()");
        assert_ne!(bob.process_id("SELECT pg_backend_pid()"), hers);
        assert_ne!(ann.process_id("SELECT pg_backend_pid()"), hers, "she is still pinned");
    }
}

#[test]
fn a_connection_limit_follows_its_role_through_a_rename() {
    let group = Group::start(3);
    group.wait_until_acquainted();
    let log_in = |member, role| Session::connect(&group.url_as(member, role, "secret"));
    let create = "CREATE ROLE kiosk LOGIN PASSWORD 'secret' CONNECTION LIMIT 1";
    group.run(create);
    let _first = log_in(1, "kiosk").unwrap();
    group.run(&format!("ALTER ROLE kiosk RENAME TO old; {create}"));
    log_in(2, "kiosk").unwrap();
    // A member is asked only while it is known to be responsive.
    interlock_tests::wait_until("the limit holds", || {
        log_in(3, "old").is_err_and(|it| it.code == "53300")
    });
}

#[test]
fn a_statement_that_was_prepared_under_a_local_setting_is_not_anothers() {
    let group = one_loop("");
    let [mut ann, mut other] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    let begin = "BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'";
    let prepare =
        [parse("it", "SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')::int"), Sync];
    ann.query(begin);
    ann.exchange(&prepare);
    ann.query("COMMIT");
    other.exchange(&prepare);
    ann.query(begin);
    assert_eq!(row(&ann.exchange(&[bind("it"), EXECUTE, Sync])), "0");
}

#[test]
fn a_client_does_not_get_anothers_tolerance_of_wrong_check_digits() {
    let group = one_loop("CREATE EXTENSION isn");
    group.session(1).run("SELECT isn_weak(true)");
    group.session(1).fails("SELECT '4006381333932'::ean13", "22P02");
}

#[test]
fn a_local_role_does_not_use_a_statement_that_another_has_analyzed() {
    let group = one_loop(OFFICE);
    let admin = group.superuser(1);
    let [mut guest, mut staff] = [(); 2].map(|()| Raw::connect(&group.url_as(1, "web", "secret")));
    let run = |client: &mut Raw, setting: &str, requests: &[Request]| {
        client.query(&format!("BEGIN; {setting}"));
        let answer = client.exchange(requests);
        client.query("COMMIT");
        answer
    };
    for (name, as_staff) in [("a", "SET LOCAL ROLE staff"), ("b", "")] {
        let (prepare, call) =
            ([parse(name, "SELECT office.phone()"), Sync], [bind(name), EXECUTE, Sync]);
        let as_guest = "SELECT set_config('role', 'guest', true)";
        admin.run("GRANT USAGE ON SCHEMA office TO guest");
        run(&mut guest, as_guest, &prepare);
        run(&mut staff, as_staff, &prepare);
        assert!(run(&mut guest, as_guest, &call).contains("555"));
        admin.run("REVOKE USAGE ON SCHEMA office FROM guest");
        assert!(run(&mut staff, as_staff, &call).contains("555"));
        assert_eq!(run(&mut guest, as_guest, &call), "E:42501, Z:E");
    }
}

#[test]
fn a_pipelined_statement_reads_its_literal_in_its_own_local_time_zone() {
    const DEPARTURE: &str = "SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')::int";
    let group = one_loop("");
    for zone in
        ["SET LOCAL TIME ZONE 'Asia/Tokyo'", "SELECT set_config('TimeZone', 'Asia/Tokyo', true)"]
    {
        let [mut tokyo, mut london] = [(); 2].map(|()| Raw::connect(&group.url(1)));
        let call = [bind("s"), EXECUTE];
        let mut in_tokyo = |first: &[Request]| {
            let (opening, ending) = (pipeline(&["BEGIN", zone]), pipeline(&["COMMIT"]));
            let answer = tokyo.exchange(&[&opening[..], first, &call, &ending, &[Sync]].concat());
            assert!(answer.contains("D:0,"), "{answer}");
        };
        in_tokyo(&[parse("s", DEPARTURE)]);
        london.exchange(&[parse("s", DEPARTURE), Sync]);
        for _ in 0..2 {
            assert!(!london.exchange(&[bind("s"), EXECUTE, Sync]).contains("D:0,"));
            in_tokyo(&[]);
        }
    }
}
