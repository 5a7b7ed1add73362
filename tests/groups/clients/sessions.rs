//! What outlives a transaction follows its client between pooled backends, and nobody else.

use std::thread;

use interlock_tests::{
    Group, Load, Raw, Session, SqlError, eventually, optimistic_groups, wait_until,
};

const SEAT: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text)";

/// Opens transactions on member 1 until one gets the backend that `session` has just used, and
/// returns them with that one first. While they live, `session` must run elsewhere.
fn take_backend_of(group: &Group, session: &Session) -> Vec<Session> {
    let wanted = session.process_id("SELECT pg_backend_pid()");
    let mut strangers = Vec::new();
    wait_until("a stranger has the backend", || {
        strangers.insert(0, group.session(1));
        strangers[0].process_id("BEGIN; SELECT pg_backend_pid()") == wanted
    });
    strangers
}

fn show(session: &Session, names: &[&str]) -> String {
    let each = names.iter().map(|name| format!("coalesce(current_setting('{name}', true), '')"));
    session.value(&format!("SELECT {}", each.collect::<Vec<_>>().join(", ")))
}

#[test]
fn settings_follow_their_client_however_they_were_made() {
    optimistic_groups();
    let group = Group::start(3);
    group.run(SEAT);
    group.run(
        "CREATE FUNCTION remember() RETURNS void LANGUAGE plpgsql AS $$BEGIN SET app.c = 3; END$$",
    );
    let ann = group.session(1);
    let names = ["work_mem", "TimeZone", "random_page_cost", "app.a", "app.b", "app.c", "app.d"];
    let fresh = show(&ann, &names);

    ann.run("SET work_mem = '13MB'");
    ann.run("SET TIME ZONE 'Asia/Tokyo'; SET random_page_cost = 1.25");
    ann.run("SELECT set_config('app.b', '2', false)");
    ann.run("SELECT remember()");
    // The hand-off rolls all of this back in the backend.
    ann.run("BEGIN; SET app.a = 1; SET LOCAL app.a = 'local'; SET LOCAL work_mem = '1MB'");
    ann.run("SAVEPOINT s; SET app.b = 'undone'; ROLLBACK TO s; INSERT INTO seat VALUES (1)");
    ann.run("COMMIT");
    ann.run("BEGIN; SET app.d = 'undone'; ROLLBACK");
    ann.fails("SET app.d = 'failed'; SELECT 1 / 0", "22012");
    let set = "13MB|Asia/Tokyo|1.25|1|2|3|";
    assert_eq!(show(&ann, &names), set);

    let strangers = take_backend_of(&group, &ann);
    assert_eq!(show(&strangers[0], &names), fresh);
    assert_eq!(show(&ann, &names), set);
    drop(strangers);

    // A transaction that loses keeps none of its settings.
    ann.run("BEGIN; SET app.d = 'lost'; UPDATE seat SET buyer = 'ann'");
    group.session(2).run("UPDATE seat SET buyer = 'bob'");
    ann.fails("COMMIT", "40001");
    assert_eq!(show(&ann, &names), set);

    // What follows COMMIT in the same string already has them.
    let sql = "BEGIN; SET app.d = 4; INSERT INTO seat VALUES (2); COMMIT; SHOW app.d";
    assert_eq!(ann.value(sql), "4");

    ann.run("RESET ALL");
    assert_eq!(show(&ann, &names), fresh);
    ann.run("SET work_mem = '13MB'");
    ann.run("DISCARD ALL");
    assert_eq!(show(&ann, &names), fresh);
}

#[test]
fn defaults_and_roles_are_those_of_each_connection() {
    let group = Group::start(3);
    let old = group.session(1);
    let names = ["work_mem", "app.role", "app.database", "app.client"];
    let fresh = show(&old, &names);
    let database = old.value("SELECT current_database()");
    old.run("ALTER ROLE CURRENT_USER SET work_mem = '9MB'");
    group.superuser(2).run(&format!(
        "ALTER ROLE {} SET app.role = 1; ALTER DATABASE {database} SET app.database = 2",
        old.value("SELECT current_user")
    ));

    let with_options =
        |options: &str| Session::connect(&format!("{}?options={options}", group.url(1)));
    let new = with_options("-c%20app.client%3D3").unwrap();
    new.run("SET work_mem = '1MB'; SET app.client = 4");
    new.run("RESET work_mem; RESET app.client");
    assert_eq!(show(&new, &names), "9MB|1|2|3");
    assert_eq!(show(&old, &names), fresh);
    let strangers = take_backend_of(&group, &new);
    assert_eq!(show(&strangers[0], &names), "9MB|1|2|");
    assert_eq!(show(&new, &names), "9MB|1|2|3");
    assert_eq!(show(&old, &names), fresh);
    drop(strangers);

    let refusal = |options| with_options(options).err().map(|error: SqlError| error.code).unwrap();
    assert_eq!(refusal("-c%20work_mem%3Dplenty"), "22023");
    assert_eq!(refusal("-c%20session_replication_role%3Dreplica"), "42501");
    assert_eq!(refusal("-B%201"), "0A000");
    let applier = format!("{}?options=-c%20Interlock.Applier%3Don", group.superuser_url(1));
    assert_eq!(Session::connect(&applier).err().unwrap().code, "0A000");

    // Connections share backends only if they were made under the same defaults.
    let ann = group.session(1);
    ann.run("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER; CREATE TABLE secret (id int)");
    ann.run("SET ROLE clerk");
    let strangers = take_backend_of(&group, &ann);
    strangers[0].run("TABLE secret");
    ann.fails("TABLE secret", "42501");
    ann.run("RESET ROLE");
    ann.run("TABLE secret");
    ann.fails("SELECT interlock.adopt('')", "42501");
    ann.fails("SELECT interlock.open_session('')", "42501");
}

#[test]
fn a_setting_outlasts_the_right_by_which_it_was_made() {
    let group = Group::start(1);
    let admin = group.superuser(1);
    let names = ["deadlock_timeout", "temp_file_limit"];
    admin.run("GRANT SET ON PARAMETER deadlock_timeout, temp_file_limit TO PUBLIC");
    let ann = Session::connect(&format!("{}?options=-c%20temp_file_limit%3D7MB", group.url(1)));
    let ann = ann.unwrap();
    ann.run("SET deadlock_timeout = '3s'");
    admin.run("REVOKE SET ON PARAMETER deadlock_timeout, temp_file_limit FROM PUBLIC");

    let strangers = take_backend_of(&group, &ann);
    assert_eq!(show(&strangers[0], &names), show(&admin, &names));
    assert_eq!(show(&ann, &names), "3s|7MB");
    ann.fails("SET deadlock_timeout = '4s'", "42501");
    ann.fails("RESET deadlock_timeout", "42501");
}

/// Until its library is loaded, anybody can give such a setting a value.
#[test]
fn a_setting_that_no_right_was_checked_for_gains_none_on_another_backend() {
    let group = Group::start(1);
    let ann = group.session(1);
    ann.run("SET auto_explain.log_analyze = on");
    let _strangers = take_backend_of(&group, &ann);
    group.superuser(1).run(
        "CREATE FUNCTION explain_all() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             AS $$ BEGIN LOAD 'auto_explain'; END $$",
    );
    assert_eq!(
        ann.run("SELECT explain_all(); SHOW auto_explain.log_analyze").pop().unwrap(),
        "off"
    );
}

#[test]
fn sequence_memory_follows_its_client() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (id int GENERATED ALWAYS AS IDENTITY); CREATE SEQUENCE s");
    let ann = group.session(1);
    let drawn = ann.value("BEGIN; SELECT nextval('s')");
    ann.run("ROLLBACK");
    let id = ann.value("INSERT INTO ticket DEFAULT VALUES RETURNING id");

    let strangers = take_backend_of(&group, &ann);
    strangers[0].fails("SAVEPOINT s; SELECT lastval()", "55000");
    strangers[0].fails("ROLLBACK TO s; SELECT currval('s')", "55000");
    assert_eq!(ann.value("SELECT currval('s'), lastval()"), format!("{drawn}|{id}"));
    ann.run("DISCARD SEQUENCES");
    ann.fails("SELECT lastval()", "55000");
}

#[test]
fn what_cannot_move_pins_its_backend_until_it_is_gone() {
    let group = Group::start(3);
    group.run(SEAT);
    let ann = group.session(1);
    let cases = [
        ("CREATE TEMP TABLE t AS SELECT 7", "TABLE t", "DROP TABLE t"),
        ("CREATE FUNCTION pg_temp.f() RETURNS int RETURN 7", "SELECT pg_temp.f()", "DISCARD TEMP"),
        ("PREPARE p AS SELECT 7", "EXECUTE p", "DEALLOCATE p"),
        ("BEGIN; PREPARE p AS SELECT 7; ROLLBACK", "EXECUTE p", "DEALLOCATE ALL"),
        ("DECLARE c CURSOR WITH HOLD FOR SELECT 7", "FETCH c", "CLOSE c"),
        ("LISTEN \"7\"", "SELECT pg_listening_channels()", "UNLISTEN *"),
        ("PREPARE p AS SELECT 7; CREATE TEMP TABLE t (); LISTEN x", "EXECUTE p", "DISCARD ALL"),
    ];
    for (row, (pin, check, unpin)) in cases.into_iter().enumerate() {
        ann.run(pin);
        let backend = ann.process_id("SELECT pg_backend_pid()");
        ann.run(&format!("SET app.row = {row}; INSERT INTO seat VALUES ({row})"));
        let strangers = [(); 3].map(|()| group.session(1));
        for stranger in &strangers {
            assert_ne!(stranger.process_id("BEGIN; SELECT pg_backend_pid()"), backend, "{pin}");
        }
        assert_eq!(ann.value(check), "7", "{pin}");
        assert_eq!(ann.value("SHOW app.row"), row.to_string());
        drop(strangers);
        ann.run(unpin);
        take_backend_of(&group, &ann);
    }

    // A seeded generator stays with its client, and ends with it.
    let expected = ann.run("SELECT setseed(0.5); SELECT random(); SELECT random()");
    ann.run("SELECT setseed(0.5)");
    for value in &expected[1..] {
        group.session(1).run("SELECT random()");
        assert_eq!(&ann.value("SELECT random()"), value);
    }
    let backend = ann.process_id("SELECT pg_backend_pid()");
    drop(ann);
    let (bob, alive) = (
        group.session(1).with_local_ids(),
        format!("SELECT 1 FROM pg_stat_activity WHERE pid = {backend}"),
    );
    wait_until("the pinned backend has ended", || bob.run(&alive).is_empty());
}

#[test]
fn staging_tables_can_feed_a_replicated_table() {
    let group = Group::start(3);
    group.run(SEAT);
    let ann = group.session(1);
    ann.run("CREATE TEMP TABLE kept AS SELECT 1 AS id");
    ann.run("CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS");
    assert_eq!(ann.run("TABLE seat; TABLE kept"), ["1"]);

    ann.run("INSERT INTO seat SELECT id FROM kept");
    ann.run("BEGIN; INSERT INTO staged VALUES (2); INSERT INTO seat TABLE staged; COMMIT");
    ann.run("BEGIN; CREATE TEMP TABLE t ON COMMIT DROP AS SELECT 3; INSERT INTO seat TABLE t; END");
    ann.run("BEGIN; CREATE TEMP TABLE t AS SELECT 4; INSERT INTO seat TABLE t; DROP TABLE t; END");
    assert_eq!(ann.run("TABLE staged; TABLE kept"), ["1"]);
    assert_eq!(group.session(2).run("SELECT id FROM seat ORDER BY id"), ["1", "2", "3", "4"]);
    group.assert_identical();
}

#[test]
fn synchronized_takes_effect_at_once() {
    optimistic_groups();
    let group = Group::start(3);
    group.run(SEAT);
    let (fast, slow) = (group.leader(), group.follower());
    let (ann, bob) = (group.session(fast), group.session(slow));
    bob.run("TABLE seat");
    group.slow(slow, 10);
    let count = "SELECT count(*) FROM seat";
    let set = "interlock.consistency = 'synchronized'";
    let ways = [
        format!("SET {set}; {count}"),
        format!("BEGIN; SET LOCAL {set}; {count}; COMMIT"),
        format!("DO $$BEGIN SET {set}; END$$; COMMIT; {count}"),
    ];
    for (round, way) in (1..).zip(ways) {
        for seat in 0..3 {
            ann.run(&format!("INSERT INTO seat VALUES ({round}{seat})"));
        }
        assert_eq!(bob.number(&way), 3 * round, "{way}");
        bob.run("RESET interlock.consistency");
    }
    bob.fails("SET interlock.consistancy = 'synchronized'", "42602");
    bob.fails(&format!("BEGIN; {count}; SET {set}; {count}"), "25001");
}

#[test]
fn a_named_transaction_has_one_outcome_for_good() {
    let group = Group::start(3);
    group.run(SEAT);
    let (ann, bob) = (group.session(1), group.session(2));
    let outcome = |name: &str| bob.value(&format!("SELECT interlock.outcome('{name}')"));

    let name = ann.value("BEGIN; SELECT interlock.transaction_id()");
    assert_eq!(ann.value("SELECT interlock.transaction_id()"), name);
    ann.run("INSERT INTO seat VALUES (1); COMMIT");
    assert_eq!(outcome(&name), "committed");
    assert_eq!(outcome(&ann.value("SELECT interlock.transaction_id()")), "committed");

    let name = ann.value("BEGIN; INSERT INTO seat VALUES (2); SELECT interlock.transaction_id()");
    assert_eq!(outcome(&name), "aborted");
    ann.fails("COMMIT", "40001");
    assert_eq!(outcome(&name), "aborted");
    assert_eq!(bob.run("SELECT id FROM seat"), ["1"]);
    bob.fails("SELECT interlock.outcome('nonsense')", "22P02");
}

#[test]
fn under_load_no_client_ever_sees_the_settings_of_another() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE visit (client int, round int, tag text DEFAULT current_setting('app.tag'))",
    );
    let load = Load::start(&group);
    thread::scope(|scope| {
        for client in 0..24 {
            let session = group.session(1 + client % 3);
            scope.spawn(move || {
                session.run(&format!("SET app.tag = '{client}/0'"));
                for round in 0..50 {
                    let next = format!("{client}/{}", round + 1);
                    let (visit, set) = (
                        format!("INSERT INTO visit VALUES ({client}, {round})"),
                        format!("SET app.tag = '{next}'"),
                    );
                    match round % 2 {
                        0 => session.run(&format!("BEGIN; {visit}; {set}; COMMIT")),
                        _ => [session.run(&visit), session.run(&set)].concat(),
                    };
                    assert_eq!(session.value("SHOW app.tag"), next);
                }
            });
        }
    });
    load.finish(&group);
    let right = "SELECT count(*) FROM visit WHERE tag = client || '/' || round";
    assert_eq!(group.session(1).number(right), 24 * 50);
}

#[test]
fn views_show_the_group_and_its_conflicts() {
    optimistic_groups();
    let group = Group::start(3);
    group.run(SEAT);
    let ann = group.session(1);
    ann.run("BEGIN; INSERT INTO seat VALUES (1)");
    group.session(2).run("INSERT INTO seat VALUES (1)");
    ann.fails("COMMIT", "40001");

    assert_eq!(ann.value("SELECT id, state, reason FROM interlock.this_member"), "1|online|NULL");
    assert_eq!(
        ann.value(
            "SELECT num_nulls(paced, history, backends, commits, term) FROM interlock.this_member"
        ),
        "0"
    );
    let members = "SELECT count(*), sum(is_leader::int) FROM interlock.members
                   WHERE is_voter AND state = 'online' AND applied > 0 AND silent_for IS NOT NULL";
    wait_until("all have been heard from", || ann.value(members) == "3|1");
    assert_eq!(ann.value("SELECT count FROM interlock.conflicts WHERE table_name ~ 'seat'"), "1");
    assert_eq!(ann.value("SELECT sum(count) FROM interlock.aborts"), "1");
}

#[test]
fn a_timeout_that_comes_too_late_for_its_statement_strikes_no_other() {
    let group = Group::start_with(1, &["clients.loops=1"]);
    let (ann, bob) = (group.session(1), group.session(1));
    ann.run("SET statement_timeout = 1");
    // PostgreSQL checks for no interrupt while it reads a comment, nor afterwards if that is all.
    let comment = format!("/*{}*/", " * ".repeat(1 << 20));
    for _ in 0..10 {
        let _ = ann.try_run(&comment);
        bob.run("SELECT 1");
    }
}

#[test]
fn a_timeout_that_comes_too_late_for_its_statement_does_not_hang_the_next_of_its_block() {
    let group = Group::in_mode(interlock_tests::Mode::Default, 1);
    let ann = group.session(1);
    let comment = format!("/*{}*/", " * ".repeat(1 << 20));
    for _ in 0..10 {
        ann.run("BEGIN; SELECT 1");
        // Each may run out of time by itself, which fails the block.
        for sql in ["SET LOCAL statement_timeout = 1", &comment, "SELECT 1"] {
            let code = ann.try_run(sql).err().map(|it| it.code);
            assert!(matches!(code.as_deref(), None | Some("57014" | "25P02")), "{code:?}");
        }
        eventually(|| ann.try_run("ROLLBACK"));
    }
}

#[test]
fn the_timeouts_and_lost_rights_of_one_client_harm_no_other() {
    let group = Group::start_with(3, &["clients.loops=1"]);
    group.run("CREATE ROLE clerk; GRANT clerk TO CURRENT_USER");
    let (ann, bob, cyd) = (group.session(1), group.session(1), group.session(1));
    ann.run("SET statement_timeout = 1");
    bob.run("SELECT set_config('app.s' || n, '', false) FROM generate_series(1, 2000) n");
    for _ in 0..100 {
        let _ = ann.try_run("SELECT 1");
        bob.run("SELECT 1");
    }
    for _ in 0..5 {
        let mut dee = Raw::connect(&group.url(1));
        dee.query("SET idle_session_timeout = 1");
        assert_eq!(dee.reply(), "E:57P05");
        bob.run("SELECT 1");
    }

    cyd.run("SET ROLE clerk");
    bob.run("DROP ROLE clerk");
    assert!(cyd.try_run("SELECT 1").is_err());
    bob.run("SELECT 1");
}

/// It would take an hour if each transaction handled all the names.
#[test]
fn a_session_can_prepare_tens_of_thousands_of_names() {
    let group = Group::start(1);
    let ann = group.local(1);
    ann.run(
        "DO $$ BEGIN FOR n IN 1..50000 LOOP
           EXECUTE format('PREPARE p%s AS SELECT %1$s', n); COMMIT;
         END LOOP; END $$",
    );
    assert_eq!(ann.number("EXECUTE p7"), 7);
}

#[test]
fn an_open_session_keeps_its_encoding_when_its_role_gets_one() {
    let group = Group::start(1);
    let mut pool = [(); 6].map(|()| Raw::connect(&group.url(1)));
    group.run("ALTER ROLE CURRENT_USER SET client_encoding = 'utf8'");
    for session in &mut pool {
        assert!(session.query("BEGIN; SHOW client_encoding").contains("D:UTF8"));
    }
}

#[test]
fn a_function_with_its_own_consistency_fails_no_later_query() {
    let group = Group::start(1);
    group.run(SEAT);
    group.run(
        "CREATE FUNCTION report() RETURNS SETOF seat LANGUAGE sql
         SET interlock.consistency = auto AS 'TABLE seat'",
    );
    let asked = "BEGIN; SET LOCAL interlock.consistency = synchronized";
    for (session, begin) in [(group.session(1), "BEGIN"), (group.local(1), asked)] {
        for sql in [begin, "SELECT report()", "TABLE seat", "COMMIT"] {
            session.run(sql);
        }
    }
}
