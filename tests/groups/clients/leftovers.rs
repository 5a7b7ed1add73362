//! A client gets nothing of what others have left in its backend. One event loop lends the backend
//! that was used last, so the clients of each story meet on the same ones.

use std::time::Instant;

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, Stopped, fails_for_its_path, optimistic_groups, wait_until};
use interlock_wire::frontend::{NO_VALUES, Target};

pub fn one_loop(schema: &str) -> Group {
    let group = Group::start_with(1, &["clients.loops=1"]);
    group.run(schema);
    group
}

/// The first row that a statement gives, or else all its replies.
pub fn row(replies: &str) -> String {
    replies.split(", ").find_map(|it| it.strip_prefix("D:")).unwrap_or(replies).to_owned()
}

/// A new client prepares a statement, and runs it on two backends.
fn prepare_and_run(group: &Group, sql: &str) -> [String; 2] {
    let (mut client, other) = (Raw::connect(&group.url(1)), group.session(1));
    client.exchange(&[parse("it", sql), Sync]);
    let first = row(&client.exchange(&[bind("it"), EXECUTE, Sync]));
    other.run("BEGIN; SELECT 1");
    let second = row(&client.exchange(&[bind("it"), EXECUTE, Sync]));
    other.run("ROLLBACK");
    [first, second]
}

#[test]
fn a_new_client_finds_the_table_that_now_comes_first_in_its_path() {
    let group = one_loop(
        "CREATE SCHEMA agency; CREATE TABLE public.fare AS SELECT 10 AS price;
         CREATE FUNCTION public.price() RETURNS int LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT price FROM fare); END';
         ALTER DATABASE interlock SET search_path = agency, public",
    );
    let query = "SELECT price, price() FROM fare";
    assert_eq!(prepare_and_run(&group, query), ["10|10"; 2]);
    group.run("CREATE TABLE agency.fare AS SELECT 20 AS price");
    assert_eq!(prepare_and_run(&group, query), ["20|20"; 2]);
}

#[test]
fn a_new_client_is_not_told_of_a_change_from_before_its_time() {
    let group = one_loop("CREATE TABLE sale AS SELECT 'Ann' AS name");
    assert_eq!(prepare_and_run(&group, "TABLE sale"), ["Ann"; 2]);
    group.run(r#"ALTER TABLE sale ALTER name TYPE text COLLATE "C""#);
    assert_eq!(prepare_and_run(&group, "TABLE sale"), ["Ann"; 2]);
}

#[test]
fn now_does_not_date_from_another_client() {
    let group = one_loop(
        "CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql
             AS $$ BEGIN RETURN 'now'::timestamptz; END $$",
    );
    for time in ["lower('[now,)'::tstzrange)", "stamp()"] {
        let query = format!("SELECT (extract(epoch FROM {time}) * 1e6)::bigint");
        prepare_and_run(&group, &query);
        let between = group.session(1).number("SELECT (extract(epoch FROM now()) * 1e6)::bigint");
        let later = prepare_and_run(&group, &query).map(|it| it.parse::<i64>().unwrap());
        assert!(later.iter().all(|&it| it > between), "{time}: {later:?} is before {between}");
    }
}

/// What a client gets from a statement that another has prepared after it, and has run behind `first`.
fn after_another(group: &Group, first: &str, sql: &str) -> String {
    let [mut client, mut other] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    client.exchange(&[parse("it", sql), Sync]);
    // Like JDBC, it has prepared its COMMIT too.
    other.exchange(&[parse("it", sql), parse("end", "COMMIT"), Sync]);
    other.query(first);
    let replies = other.exchange(&[bind("it"), EXECUTE, bind("end"), EXECUTE, Sync]);
    assert!(!replies.contains("E:"), "{sql}: {replies}");
    row(&client.exchange(&[bind("it"), EXECUTE, Sync]))
}

#[test]
fn a_constant_is_not_computed_by_another_clients_settings() {
    let group = one_loop(
        r"CREATE FUNCTION departure() RETURNS date STABLE LANGUAGE sql
              AS $$ SELECT date '01/02/2000' $$;
          CREATE FUNCTION folder() RETURNS text STABLE LANGUAGE sql AS $$ SELECT 'a\\b' $$;
          CREATE FUNCTION arrival() RETURNS date LANGUAGE plpgsql
              AS $$ BEGIN RETURN date '01/02/2000'; END $$;
          CREATE FUNCTION european() RETURNS date SET DateStyle = DMY LANGUAGE plpgsql
              AS 'BEGIN RETURN arrival(); END'",
    );
    let cases = [
        ("extra_float_digits = -3", "(0.1::float8 + 0.2)::text", "0.30000000000000004"),
        ("bytea_output = escape", "'a'::bytea::text", r"\x61"),
        ("quote_all_identifiers = on", "quote_ident('a')", "a"),
        ("DateStyle = DMY", "departure()", "2000-01-02"),
        ("standard_conforming_strings = off", "folder()", r"a\\b"),
        ("standard_conforming_strings = off", r"'a\\b'", r"a\\b"),
    ];
    for (setting, value, expected) in cases {
        for set in ["SET", "BEGIN; SET LOCAL"] {
            group.run(&format!(
                "CREATE OR REPLACE FUNCTION wrapped() RETURNS text LANGUAGE plpgsql
                 AS $$ BEGIN RETURN {value}; END $$"
            ));
            // A statement with a backslash is refused under that setting.
            for value in ["wrapped()", value].into_iter().filter(|it| !it.contains('\\')) {
                let (first, sql) = (format!("{set} {setting}"), format!("SELECT {value}"));
                assert_eq!(after_another(&group, &first, &sql), expected, "{first}; {sql}");
            }
        }
    }
    assert_eq!(after_another(&group, "SELECT european()", "SELECT arrival()"), "2000-01-02");
}

#[test]
fn now_is_not_when_another_client_prepared_or_ran_the_same_statement() {
    let group = one_loop(
        "CREATE FUNCTION stamp() RETURNS timestamptz STABLE LANGUAGE sql
             AS $$ SELECT 'now'::timestamptz $$;
         CREATE DOMAIN past AS timestamptz CHECK (VALUE <= stamp())",
    );
    let clock = || group.session(1).number("SELECT (extract(epoch FROM now()) * 1e6)::bigint");
    let times = [
        "lower('[now,)'::tstzrange)",
        "$$now$$::timestamptz",
        "stamp()",
        "'now()'::timestamptz",
        r"E'\x6eow'::timestamptz",
        r"U&'\006eow'::timestamptz",
        "'n'\n'ow'::timestamptz",
        r#"lower('[n"o"w,)'::tstzrange)"#,
    ];
    for time in times {
        let query = format!("SELECT (extract(epoch FROM {time}) * 1e6)::bigint");
        let [mut client, mut other] = [(); 2].map(|()| Raw::connect(&group.url(1)));
        client.exchange(&[parse("it", &query), Sync]);
        let start = clock();
        other.exchange(&[parse("it", &query), bind("it"), EXECUTE, Sync]);
        let others = start..clock();
        let own: i64 = row(&client.exchange(&[bind("it"), EXECUTE, Sync])).parse().unwrap();
        assert!(!others.contains(&own), "{time}: {own} is in {others:?}");
    }
    for _ in 0..2 {
        group.session(1).run("SELECT now()::past");
    }
}

#[test]
fn a_tenant_does_not_get_a_plan_with_another_tenant_folded_in() {
    let group = one_loop(
        "CREATE TABLE booking (agency int, passenger text);
         INSERT INTO booking VALUES (1, 'ann'), (2, 'bob');
         CREATE FUNCTION agency() RETURNS int IMMUTABLE LANGUAGE sql
             AS $$ SELECT current_setting('app.agency')::int $$;
         CREATE POLICY own ON booking USING (agency = agency());
         ALTER TABLE booking ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
         CREATE FUNCTION passenger() RETURNS text LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT passenger FROM booking); END'",
    );
    for set in ["SET", "BEGIN; SET LOCAL"] {
        let mut tenants = [(1, "ann|ann"), (2, "bob|bob")].map(|(agency, own)| {
            let mut client = Raw::connect(&group.url(1));
            client.exchange(&[parse("it", "SELECT passenger, passenger() FROM booking"), Sync]);
            (client, agency, own)
        });
        for (client, agency, own) in &mut tenants {
            client.query(&format!("{set} app.agency = {agency}"));
            assert_eq!(row(&client.exchange(&[bind("it"), EXECUTE, Sync])), *own, "{set}");
            client.query("COMMIT");
        }
    }
}

#[test]
fn a_tenant_does_not_get_a_domain_with_another_tenant_folded_in() {
    let group = one_loop(
        "CREATE FUNCTION agency() RETURNS int IMMUTABLE LANGUAGE sql
             AS $$ SELECT current_setting('app.agency')::int $$;
         CREATE DOMAIN own AS int CHECK (VALUE = agency())",
    );
    for set in ["SET", "SET LOCAL"] {
        for (agency, other) in [(1, 2), (2, 1)] {
            let tenant = group.session(1);
            let cast = |it| format!("BEGIN; {set} app.agency = {agency}; SELECT {it}::own; COMMIT");
            tenant.run(&cast(agency));
            assert_eq!(tenant.try_run(&cast(other)).unwrap_err().code, "23514", "{set}");
        }
    }
}

#[test]
fn a_client_does_not_get_keys_that_were_read_under_another_clients_path() {
    let group = one_loop(
        "CREATE FUNCTION base() RETURNS int IMMUTABLE RETURN 10;
         CREATE SCHEMA agency; CREATE FUNCTION agency.base() RETURNS int IMMUTABLE RETURN 1000;
         CREATE FUNCTION place(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n + base()';
         CREATE FUNCTION placed(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n + base()';
         CREATE OPERATOR @@@ (RIGHTARG = int, FUNCTION = placed)",
    );
    for (function, key) in [("place", "place(n)"), ("placed", "(@@@ n)")] {
        let keyed = format!("CREATE TABLE seat (n int); CREATE UNIQUE INDEX ON seat ({key})");
        fails_for_its_path(&group.session(1), &keyed);
        group.run(&format!(
            "CREATE OR REPLACE FUNCTION {function}(n int) RETURNS int IMMUTABLE LANGUAGE sql
                 AS 'SELECT n + abs(10)'"
        ));
    }
    group.run("CREATE FUNCTION agency.abs(int) RETURNS int IMMUTABLE RETURN 1000");
    let agencys = [
        "SET search_path = agency, pg_catalog, public; LOOK",
        "BEGIN; SET LOCAL search_path = agency, pg_catalog, public; LOOK; COMMIT",
        "BEGIN; SAVEPOINT s; SET search_path = agency, pg_catalog, public; LOOK; ROLLBACK TO s; COMMIT",
    ];
    for (sql, key) in agencys.into_iter().zip(["place(n)", "(@@@ n)", "place(n)"]) {
        group.run(&format!(
            "CREATE TABLE seat (n int); CREATE UNIQUE INDEX ON seat ({key});
             CREATE TABLE sale (n int) PARTITION BY LIST ({key});
             CREATE TABLE sale_11 PARTITION OF sale FOR VALUES IN (11); INSERT INTO seat VALUES (1)"
        ));
        group.session(1).run(&sql.replace("LOOK", "SELECT FROM seat, sale, sale_11"));
        let clerk = group.session(1);
        clerk.fails("INSERT INTO seat VALUES (1)", "23505");
        clerk.run("INSERT INTO sale VALUES (1); INSERT INTO sale_11 VALUES (1)");
        group.run("DROP TABLE seat, sale");
    }
}

#[test]
fn a_client_does_not_get_keys_that_were_read_in_another_clients_time_zone() {
    let group = one_loop(
        "CREATE FUNCTION slot(hour int) RETURNS numeric IMMUTABLE LANGUAGE sql
             AS $$ SELECT hour * 3600 + extract(epoch FROM '2030-01-01'::timestamptz - '2000-01-01Z') $$",
    );
    for look in [
        "SET TimeZone = 'Asia/Tokyo'; SELECT FROM seat",
        "BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'; SELECT FROM seat; COMMIT",
        "SET TimeZone = 'Asia/Tokyo' | SELECT FROM seat",
    ] {
        group.run("CREATE TABLE seat AS SELECT 1 n; CREATE UNIQUE INDEX ON seat (slot(n))");
        let tourist = group.session(1);
        for sql in look.split('|') {
            tourist.run(sql);
        }
        group.session(1).fails("INSERT INTO seat VALUES (1)", "23505");
        group.run("DROP TABLE seat");
    }
}

#[test]
fn a_client_does_not_get_a_function_that_has_been_replaced_or_rolled_back() {
    let define = |limit| {
        format!(
            "CREATE OR REPLACE FUNCTION fits(n int) RETURNS bool IMMUTABLE RETURN n < {limit};
             CREATE OR REPLACE FUNCTION place(n int) RETURNS int IMMUTABLE RETURN n + {limit}"
        )
    };
    let group = one_loop(&format!("{}; CREATE DOMAIN few AS int CHECK (fits(VALUE))", define(100)));
    group.session(1).run("SELECT 50::few");
    group.run(&define(10));
    group.session(1).fails("SELECT 50::few", "23514");

    group.run(
        "CREATE TABLE seat (n int); CREATE UNIQUE INDEX ON seat (place(n));
         INSERT INTO seat VALUES (1)",
    );
    group.session(1).run(&format!("BEGIN; {}; SELECT 50::few; TABLE seat; ROLLBACK", define(100)));
    group.session(1).fails("SELECT 50::few", "23514");
    group.session(1).fails("INSERT INTO seat VALUES (1)", "23505");
}

#[test]
fn a_custom_setting_is_null_until_this_client_has_set_it() {
    let group = one_loop("CREATE TABLE sale (seat int)");
    group.superuser(1).run(
        "CREATE FUNCTION with_tenant() RETURNS int SET app.tenant = 7 LANGUAGE sql AS 'SELECT 1'",
    );
    let read = "SELECT current_setting('app.tenant', true)";
    for sql in [
        "SELECT set_config('app.tenant', '7', true)",
        "BEGIN; SET LOCAL app.tenant = 7; INSERT INTO sale VALUES (1); COMMIT",
        "SET app.tenant = 7; RESET app.tenant",
        "BEGIN; SET app.tenant = 7; ROLLBACK",
        "DO $$ BEGIN SET app.tenant = 7; ROLLBACK; INSERT INTO sale VALUES (1); COMMIT; END $$",
        "SELECT with_tenant()",
        "INSERT INTO sale VALUES (with_tenant())",
    ] {
        let (setter, stranger) = (group.session(1), group.session(1));
        setter.run(sql);
        for _ in 0..2 {
            assert_eq!(stranger.value(read), "NULL", "{sql}");
            assert_eq!(setter.value(read), "", "{sql}");
        }
        assert_eq!(group.session(1).value(read), "NULL", "{sql}");
        assert_eq!(stranger.value("SHOW interlock.retries"), "20");
    }
}

#[test]
fn a_transaction_that_names_a_custom_setting_is_run_again_as_it_first_was() {
    optimistic_groups();
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)");
    let (watcher, mut client) = (group.synchronized(1), Raw::connect(&group.url(1)));
    client.send(&[query(
        "SELECT current_setting('app.tenant', true) IS NULL; SET LOCAL app.tenant = 7;
         UPDATE seat SET n = n + 1; SELECT pg_sleep(600) FROM seat WHERE n = 1",
    )]);
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the first attempt holds the seat", || watcher.number(sleepers) == 1);
    group.session(2).run("UPDATE seat SET n = 10");
    let replies = client.replies_through("Z");
    assert!(row(&replies) == "t" && replies.contains("C:UPDATE 1"), "{replies}");
    assert_eq!(watcher.number("SELECT n FROM seat"), 11);
    assert_eq!(row(&client.query("SELECT current_setting('app.tenant') = ''")), "t");
}

#[test]
fn a_prepared_statement_never_changes_its_text() {
    let group = one_loop("CREATE TABLE station (name text)");
    for (text, setting) in
        [("Zürich", "client_encoding = LATIN1"), ("c:\\new", "standard_conforming_strings = off")]
    {
        for name in ["add", ""] {
            let mut client = Raw::connect(&group.url(1));
            let (insert, set) =
                (format!("INSERT INTO station VALUES ('{text}')"), format!("SET {setting}"));
            client.exchange(&[parse("set", &set), parse("plain", "SELECT 1"), Sync]);
            client.exchange(&[parse(name, &insert), bind(name), EXECUTE, Sync]);
            client.exchange(&[bind("set"), EXECUTE, Sync]);
            assert_eq!(client.exchange(&[bind(name), EXECUTE, Sync]), "E:0A000, Z:I");
            assert_eq!(row(&client.exchange(&[bind("plain"), EXECUTE, Sync])), "1");
            assert_eq!(group.run("DELETE FROM station RETURNING name"), [text]);
        }
    }
}

#[test]
fn deallocating_an_unknown_name_fails_however_it_is_sent() {
    let group = one_loop("SELECT");
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("a", "SELECT 1"), parse("b", "SELECT 2"), Sync]);
    assert_eq!(client.query("DEALLOCATE a; DEALLOCATE c"), "C:DEALLOCATE, E:26000, Z:I");
    let deallocate = [pipeline(&["DEALLOCATE b"]), vec![Sync]].concat();
    assert_eq!(client.exchange(&deallocate), "1, 2, C:DEALLOCATE, Z:I");
    assert_eq!(client.exchange(&deallocate), "1, 2, E:26000, Z:I");
}

#[test]
fn a_name_is_deallocated_only_once_in_a_function_a_string_or_a_pipeline() {
    let group = one_loop("SELECT");
    let mut client = Raw::connect(&group.url(1));
    let prepare = [parse("a", "SELECT 1"), Sync];
    let in_function = "DO $$ BEGIN EXECUTE 'DEALLOCATE a'; END $$";
    assert_eq!(client.query(in_function), "E:26000, Z:I");
    for (first, tag) in
        [(in_function, "DO"), ("DEALLOCATE a", "DEALLOCATE"), ("DEALLOCATE ALL", "DEALLOCATE ALL")]
    {
        client.exchange(&prepare);
        let replies = client.query(&format!("{first}; DEALLOCATE a"));
        assert_eq!(replies, format!("C:{tag}, E:26000, Z:I"));
        client.exchange(&prepare);
        let replies = client.exchange(&[pipeline(&[first, "DEALLOCATE a"]), vec![Sync]].concat());
        assert_eq!(replies, format!("1, 2, C:{tag}, 1, 2, E:26000, Z:I"));
    }

    // What comes later in the pipeline makes no difference.
    let deallocate = pipeline(&[in_function]);
    assert_eq!(client.exchange(&[&deallocate[..], &prepare].concat()), "1, 2, E:26000, Z:I");
    client.exchange(&prepare);
    let close = [Request::Close(Target::Statement(b"a")), Sync];
    assert_eq!(client.exchange(&[&deallocate[..], &close].concat()), "1, 2, C:DO, 3, Z:I");
}

#[test]
fn a_pipeline_cannot_run_a_statement_that_it_has_deallocated() {
    let group = one_loop("CREATE TABLE payment (pence int)");
    let mut client = Raw::connect(&group.url(1));
    for (sql, tag) in [("DEALLOCATE a", "DEALLOCATE"), ("DISCARD ALL", "DISCARD ALL")] {
        for again in [&[bind("a"), EXECUTE, Sync][..], &[describe("a"), Sync]] {
            client.exchange(&[parse("a", "INSERT INTO payment VALUES (5)"), Sync]);
            let replies = client.exchange(&[&pipeline(&[sql])[..], again].concat());
            assert_eq!(replies, format!("1, 2, C:{tag}, E:26000, Z:I"));
        }
    }

    // Nor if something else is bound before the DEALLOCATE runs.
    client.exchange(&[parse("a", "INSERT INTO payment VALUES (5)"), Sync]);
    let other = Request::Bind { portal: b"other", statement: b"a", values: NO_VALUES };
    let early = [parse("", "DEALLOCATE a"), bind(""), other, EXECUTE, bind("a"), EXECUTE, Sync];
    assert_eq!(client.exchange(&early), "1, 2, 2, C:DEALLOCATE, E:26000, Z:I");

    // Other statements stay.
    client.exchange(&[parse("a", "SELECT"), parse("b", "DELETE FROM payment"), Sync]);
    let requests = [pipeline(&["DEALLOCATE a"]), vec![bind("b"), EXECUTE, Sync]].concat();
    assert_eq!(client.exchange(&requests), "1, 2, C:DEALLOCATE, 2, C:DELETE 0, Z:I");
}

#[test]
fn a_pipeline_cannot_run_a_statement_that_a_function_in_it_has_deallocated() {
    let group = one_loop(
        "CREATE FUNCTION forget() RETURNS void LANGUAGE plpgsql
         AS $$ BEGIN EXECUTE 'DEALLOCATE a'; END $$",
    );
    let mut client = Raw::connect(&group.url(1));
    // A barrier would make the last Bind wait for the replies before it.
    client.query("SET interlock.consistency = local");
    let (run, run_equal) = ([bind("a"), EXECUTE], [bind("b"), EXECUTE]);
    let close = Request::Close(Target::Statement(b"a"));
    let sql = "SELECT WHERE false";
    client.exchange(&[parse("b", sql), Sync]);
    let cases = [
        (run.to_vec(), "E:26000, Z:E"),
        (vec![describe("a")], "E:26000, Z:E"),
        ([run_equal, run].concat(), "2, C:SELECT 0, E:26000, Z:E"),
        ([&run[..], &[close]].concat(), "E:26000, Z:E"),
        ([&[close, parse("a", sql)], &run[..]].concat(), "3, 1, 2, C:SELECT 0, Z:T"),
    ];
    // The gateway passes the whole pipeline on before it reads a reply, unless it has to yield.
    for (rest, expected) in cases.iter().cycle().take(10 * cases.len()) {
        client.query("ROLLBACK; BEGIN");
        assert_eq!(client.exchange(&[close, parse("a", sql), Sync]), "3, 1, Z:T");
        let requests = [&run[..], &pipeline(&["SELECT forget()"]), rest, &[Sync]].concat();
        let replies = client.exchange(&requests);
        assert_eq!(replies, format!("2, C:SELECT 0, 1, 2, D:, C:SELECT 1, {expected}"));
    }
}

#[test]
fn a_deallocation_spares_what_the_pipeline_prepares_after_it() {
    let group = one_loop("SELECT");
    let mut client = Raw::connect(&group.url(1));
    client.query("SET interlock.consistency = local");
    let close = Request::Close(Target::Statement(b"a"));
    let forget = pipeline(&["DO $$ BEGIN EXECUTE 'DEALLOCATE ALL'; END $$"]);
    let renew = [close, parse("a", "SELECT 7")];
    // The gateway passes the whole pipeline on before it reads a reply, unless it has to yield.
    for _ in 0..10 {
        let requests = [&forget[..], &renew, &pipeline(&["SELECT 1 / 0"]), &[close, Sync]].concat();
        assert_eq!(client.exchange(&requests), "1, 2, C:DO, 3, 1, 1, E:22012, Z:I");
        assert_eq!(client.exchange(&[bind("a"), EXECUTE, Sync]), "2, D:7, C:SELECT 1, Z:I");
    }
}

#[test]
fn an_execute_behind_a_query_that_has_failed_does_not_crash_the_member() {
    let group = one_loop("CREATE TABLE payment (pence int CHECK (pence > 0))");
    let mut client = Raw::connect(&group.url(1));
    // The next message takes the memory that the failed query's plan was in.
    let litter = format!("SELECT {}", "1, ".repeat(1000));
    let insert = ("INSERT INTO payment VALUES (0)", "E:23514, Z:E");
    for (begin, (failing, error)) in [
        ("BEGIN", insert),
        ("BEGIN; SAVEPOINT s", insert),
        // No rollback follows this error.
        ("BEGIN; SELECT 1 / 0", ("ROLLBACK TO nothing", "E:3B001, Z:E")),
    ] {
        for length in (10..litter.len()).step_by(97) {
            client.query(begin);
            assert_eq!(client.query(failing), error);
            assert_eq!(client.exchange(&[EXECUTE, Sync]), "E:25P02, Z:E");
            client.exchange(&[parse("", &litter[..length]), Sync]);
            assert_eq!(client.exchange(&[EXECUTE, Sync]), "E:25P02, Z:E");
            assert_eq!(client.query("ROLLBACK"), "C:ROLLBACK, Z:I");
        }
    }
}

#[test]
fn a_begin_leaves_a_portal_only_if_its_client_bound_one() {
    let group = one_loop("SELECT");
    let mut client = Raw::connect(&group.url(1));
    let bound = [pipeline(&["BEGIN"]), vec![Sync]].concat();
    let closed = [pipeline(&["BEGIN"]), vec![Request::Close(Target::Portal(b"")), Sync]].concat();
    for (begin, code) in [
        (&[query("BEGIN")][..], "34000"),
        (&[query("BEGIN READ ONLY")], "34000"),
        (&closed, "34000"),
        (&bound, "55000"),
    ] {
        client.exchange(begin);
        assert_eq!(client.exchange(&[EXECUTE, Sync]), format!("E:{code}, Z:E"));
        client.query("ROLLBACK");
    }
    client.query("BEGIN");
    assert_eq!(client.query("SELECT FROM nothing"), "E:42P01, Z:E");
    assert_eq!(client.exchange(&[EXECUTE, Sync]), "E:34000, Z:E");
}

#[test]
fn a_procedure_that_waits_for_the_group_between_its_transactions_can_be_canceled() {
    let group = Group::start_with(3, &["replication.staleness_max_ms=600000"]);
    group.lose_table_locks();
    group.run(
        "CREATE TABLE booking (seat int); CREATE TABLE gate ();
         CREATE FUNCTION pass() RETURNS void STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gate; END';
         CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN
             PERFORM pass(); COMMIT; PERFORM count(*) FROM booking; END $$",
    );
    let (keeper, watcher) = (group.local(1), group.local(1));
    let mut caller = Raw::connect(&group.url(1));
    caller.query("SET interlock.consistency = synchronized");
    keeper.run("BEGIN; LOCK gate");
    caller.send(&[query("CALL report()")]);
    let waits = "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
                 WHERE relation = 'gate'::regclass AND usename = current_user";
    wait_until("the procedure is at the gate", || watcher.number(waits) == 2);
    let _stopped = Stopped::appliers(&group, &[1]);
    group.session(2).run("INSERT INTO booking VALUES (1)");
    keeper.run("ROLLBACK");
    wait_until("its first transaction has ended", || watcher.number(waits) == 0);
    let canceled_at = Instant::now();
    caller.canceller(false)();
    assert_eq!(caller.replies_through("Z"), "E:57014, Z:I");
    assert!(canceled_at.elapsed().as_secs() < 25, "the wait ran into its limit of 30 s");
}

#[test]
fn a_role_does_not_get_a_function_through_the_plan_of_one_that_may_execute_it() {
    let group = one_loop("SELECT");
    group.superuser(1).run(
        "CREATE ROLE staff; CREATE ROLE guest;
         CREATE ROLE web LOGIN PASSWORD 'web' NOINHERIT IN ROLE staff, guest;
         CREATE FUNCTION code() RETURNS text STABLE LANGUAGE sql AS $$SELECT 'secret'$$;
         CREATE FUNCTION nested() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN code(); END';
         REVOKE EXECUTE ON FUNCTION code FROM PUBLIC; GRANT EXECUTE ON FUNCTION code TO staff",
    );
    for sql in ["SELECT code()", "SELECT nested()"] {
        let [mut guest, mut staff] = [(); 2].map(|()| {
            let mut client = Raw::connect(&group.url_as(1, "web", "web"));
            client.exchange(&[parse("it", sql), Sync]);
            client
        });
        let call = |client: &mut Raw, role| {
            client.query(&format!("BEGIN; SET LOCAL ROLE {role}"));
            let replies = client.exchange(&[bind("it"), EXECUTE, Sync]);
            client.query("ROLLBACK");
            row(&replies)
        };
        for _ in 0..3 {
            assert_eq!(call(&mut staff, "staff"), "secret");
            let answer = call(&mut guest, "guest");
            assert!(answer.contains("E:42501"), "{sql} gave {answer}");
        }
    }
}

/// lib/pq describes each statement in one transaction, and runs it in the next.
#[test]
fn the_unnamed_statement_keeps_its_types_across_a_migration() {
    let group = one_loop("CREATE TABLE booking (seat int, fare int8)");
    let mut client = Raw::connect(&group.url(1));
    let book = "INSERT INTO booking (seat) VALUES (7) RETURNING seat";
    client.exchange(&[parse("", book), describe(""), Sync]);
    assert_eq!(row(&client.exchange(&[bind(""), EXECUTE, Sync])), "7");
    group.run("ALTER TABLE booking ALTER seat TYPE int8");
    for _ in 0..2 {
        assert_eq!(client.exchange(&[bind(""), EXECUTE, Sync]), "E:0A000, Z:I");
    }

    client.exchange(&[parse("", "INSERT INTO booking VALUES (8, $1)"), describe(""), Sync]);
    group.run("ALTER TABLE booking ALTER fare TYPE float8");
    // One format, which is binary, and one value of eight bytes.
    let values = [&[0, 1, 0, 1, 0, 1, 0, 0, 0, 8][..], &4200i64.to_be_bytes(), &[0, 0]].concat();
    client.exchange(&[
        Request::Bind { portal: b"", statement: b"", values: &values },
        EXECUTE,
        Sync,
    ]);
    assert_eq!(row(&client.query("SELECT fare FROM booking WHERE seat = 8")), "4200");
}

#[test]
fn a_prepared_call_keeps_its_columns_across_a_migration() {
    let group = one_loop("CREATE PROCEDURE fare(OUT pence int) LANGUAGE sql AS 'SELECT 4900'");
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("", "CALL fare(NULL)"), describe(""), Sync]);
    assert_eq!(row(&client.exchange(&[bind(""), EXECUTE, Sync])), "4900");
    group.run(
        "DROP PROCEDURE fare; CREATE PROCEDURE fare(OUT pence real) LANGUAGE sql AS 'SELECT 49'",
    );
    assert_eq!(client.exchange(&[bind(""), EXECUTE, Sync]), "E:0A000, Z:I");
}

#[test]
fn a_statement_whose_type_got_another_oid_at_its_commit_asks_to_be_prepared_again() {
    let group = one_loop("SELECT");
    let mut client = Raw::connect(&group.url(1));
    client.query("BEGIN; CREATE TYPE class AS ENUM ('first'); CREATE TABLE seat (class class)");
    client.exchange(&[parse("it", "INSERT INTO seat VALUES ($1)"), Sync]);
    client.query("COMMIT");
    let values = [&[0, 0, 0, 1, 0, 0, 0, 5][..], b"first", &[0, 0]].concat();
    let bind = Request::Bind { portal: b"", statement: b"it", values: &values };
    assert_eq!(client.exchange(&[bind, EXECUTE, Sync]), "E:0A000, Z:I");
}
