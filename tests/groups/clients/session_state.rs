//! Each kind of session state that `crates/extension/src/session/README.md` lists gives the replies
//! that plain PostgreSQL gives, when a statement is run again and when the backend changes.

use std::collections::HashMap;

use interlock_tests::requests::{EXECUTE, Sync, bind, parse, query};
use interlock_tests::{Group, Plain, Raw, Session, optimistic_groups, wait_until};

/// `sell()` waits while a session is called `gate`, and then updates the only train.
const SCHEMA: &str = "
    CREATE ROLE clerk; GRANT clerk TO CURRENT_USER;
    CREATE TABLE train (sold int); INSERT INTO train VALUES (0); GRANT ALL ON train TO clerk;
    CREATE TABLE drawn (id bigint); CREATE TABLE visit ();
    CREATE SEQUENCE orders; CREATE SEQUENCE tickets START 1000000;
    CREATE SCHEMA north; CREATE VIEW north.line AS SELECT 'north';
    CREATE SCHEMA south; CREATE VIEW south.line AS SELECT 'south';
    CREATE FUNCTION sell() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'gate') LOOP
            PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
        END LOOP;
        UPDATE public.train SET sold = sold + 1;
        RETURN 1; END $$;
    CREATE FUNCTION departure() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        RETURN extract(epoch FROM timestamptz '03/01/2027 09:00'); END $$;
    CREATE DOMAIN north.fare AS numeric; CREATE DOMAIN south.fare AS int; CREATE DOMAIN fare AS text;
    CREATE FUNCTION price() RETURNS text LANGUAGE plpgsql AS $$ DECLARE due fare := 1.5; BEGIN
        RETURN due; END $$;
    CREATE FUNCTION locks() RETURNS bigint LANGUAGE sql AS $$
        SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() $$;
    CREATE PROCEDURE book(lock_key int) LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_lock(lock_key);
        INSERT INTO visit DEFAULT VALUES; COMMIT;
        PERFORM sell(); COMMIT;
        PERFORM pg_advisory_unlock(lock_key); END $$";

const LITERALS: &str = "SELECT extract(epoch FROM timestamptz '03/01/2027 09:00'), departure(),
    extract(epoch FROM timestamptz '2027-03-01 09:00 IST'), extract(epoch FROM interval '-1 2:00'),
    ('{NULL}'::text[])[1] IS NULL, 1 = NULL";

/// What the other clients of the pool do. None of it may reach anybody else.
const STRANGERS: [&str; 3] = [
    "SET TimeZone = 'Pacific/Chatham'; SET DateStyle = 'German'; SET array_nulls = off;
     SET work_mem = '7MB'; SET search_path = south, public; SET app.name = 'stranger'",
    "SELECT departure(), price(), nextval('orders')",
    "CREATE TEMP TABLE staging ON COMMIT DROP AS SELECT 1",
];

/// Each runs on a new connection. A statement that starts with `!` is one that cannot be run again
/// unseen, so its client gets `40001` and sends it again.
const SCRIPTS: &[&[&str]] = &[
    // Settings of each type, and custom ones.
    &[
        "SET enable_sort = off",
        "SET work_mem = '13MB'",
        "SET random_page_cost = 1.2345",
        "SET bytea_output = escape",
        "SET app.name = 'ann'",
        "SELECT set_config('app.name', current_setting('app.name') || '!', false), sell()",
        "SELECT set_config('work_mem', '1MB', true), sell()",
        "SELECT current_setting(name) FROM unnest('{enable_sort, work_mem, random_page_cost,
            bytea_output, app.name}'::text[]) name",
        "RESET ALL",
        "SHOW work_mem",
    ],
    &["SET temp_buffers = '64MB'", "SELECT sell()", "SHOW temp_buffers"],
    &["SET default_transaction_read_only = on", "INSERT INTO drawn VALUES (0)"],
    // Settings that are read when a statement is parsed, analyzed or planned.
    &[LITERALS, "SELECT departure(), sell()", LITERALS],
    &[
        "SET TimeZone = 'Asia/Tokyo'",
        "SET DateStyle = 'SQL, DMY'",
        "SET IntervalStyle = sql_standard",
        "SET timezone_abbreviations = India",
        "SET array_nulls = off",
        "SET transform_null_equals = on",
        "SET standard_conforming_strings = off",
        "SET escape_string_warning = off",
        "SET client_encoding = LATIN1",
        LITERALS,
        "SELECT length('a\\nb'), length('é'), date '2027-03-01', departure(), sell()",
        LITERALS,
    ],
    &[
        "SET search_path = north, public",
        "SET plan_cache_mode = force_generic_plan",
        "SELECT *, set_config('search_path', 'south, public', false), sell() FROM line",
        "TABLE line",
        "SET search_path = north",
        "TABLE line",
    ],
    &["SET search_path = south, public", "SELECT price(), sell()"],
    &["SET search_path = north, public", "SELECT price(), sell()", "SELECT price()"],
    // The role.
    &[
        "SELECT current_user = session_user, set_config('role', 'clerk', false), sell()",
        "SELECT current_user, sell()",
        "TABLE drawn",
        "RESET ROLE",
        "SELECT current_user = session_user",
    ],
    // Sequences.
    &[
        "SELECT lastval()",
        "DELETE FROM drawn",
        "INSERT INTO drawn VALUES (nextval('orders'))",
        "SELECT lastval() = id, currval('orders') = id, nextval('tickets') > 0, nextval('orders') > 0,
            sell() FROM drawn",
        "SELECT currval('orders') > id, lastval() = currval('orders') FROM drawn",
        "DISCARD SEQUENCES",
        "SELECT currval('orders')",
    ],
    &[
        "DO $$ BEGIN
            BEGIN RAISE NOTICE '%', lastval(); EXCEPTION WHEN object_not_in_prerequisite_state THEN END;
            PERFORM nextval('orders'), sell(); END $$",
    ],
    &[
        "BEGIN",
        "CREATE TABLE fresh (id serial)",
        "INSERT INTO fresh DEFAULT VALUES",
        "COMMIT",
        "SELECT currval('fresh_id_seq'), lastval(), sell()",
        "DO $$ BEGIN DROP TABLE fresh; CREATE TABLE fresh (id int GENERATED ALWAYS AS IDENTITY (START 7));
            INSERT INTO fresh DEFAULT VALUES; COMMIT; INSERT INTO fresh DEFAULT VALUES; END $$",
        "SELECT currval('fresh_id_seq'), lastval()",
        "DROP TABLE fresh",
    ],
    // The seed.
    &["!SELECT setseed(0.5), random(), sell()", "SELECT random()", "SELECT random()"],
    // Prepared statements and cursors.
    &["PREPARE sale AS SELECT sell()", "!EXECUTE sale", "DEALLOCATE sale", "SELECT sell()"],
    &[
        "DECLARE seats CURSOR WITH HOLD FOR SELECT generate_series(1, 3)",
        "FETCH seats",
        "!SELECT sell()",
        "FETCH ALL seats",
    ],
    &[
        "DO $$ BEGIN EXECUTE 'DECLARE seats CURSOR WITH HOLD FOR SELECT 1'; PERFORM sell(); END $$",
        "FETCH ALL seats",
    ],
    // Advisory locks.
    &["SELECT pg_advisory_xact_lock(1), sell()", "SELECT locks()"],
    &["SELECT pg_advisory_lock(1), sell()", "SELECT pg_advisory_unlock(1)", "SELECT locks()"],
    &["!CALL book(1)", "SELECT locks()"],
    &[
        "SELECT pg_advisory_lock(1)",
        "!CALL book(1)",
        "SELECT locks()",
        "SELECT pg_advisory_unlock(1)",
        "SELECT locks()",
    ],
    &[
        "SELECT pg_advisory_lock(1), 1 / (random() * 0)",
        "SELECT locks()",
        "SELECT pg_advisory_unlock_all()",
    ],
    // Notifications.
    &[
        "DO $$ BEGIN LISTEN sold; NOTIFY sold; PERFORM sell(); END $$",
        "!SELECT pg_notify('sold', ''), sell()",
        "SELECT pg_listening_channels()",
    ],
    // Temporary objects.
    &[
        "DO $$ BEGIN CREATE TEMP TABLE basket AS SELECT 1 AS n; PERFORM sell(); END $$",
        "!UPDATE basket SET n = n + sell()",
        "TABLE basket",
    ],
    // Timestamps, which belong to the last attempt.
    &["SELECT sell(), now() <= statement_timestamp(), statement_timestamp() <= clock_timestamp()"],
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Simple,
    Unnamed,
    /// Each text is prepared once.
    Named,
}

struct Client {
    raw: Raw,
    protocol: Protocol,
    names: HashMap<String, String>,
    notifications: usize,
}

impl Client {
    fn connect(url: &str, protocol: Protocol) -> Self {
        let defaults = [("TimeZone", "UTC"), ("DateStyle", "ISO, MDY")];
        let raw = Raw::try_connect(url, &defaults).unwrap();
        Self { raw, protocol, names: HashMap::new(), notifications: 0 }
    }

    fn send(&mut self, sql: &str) {
        match self.protocol {
            Protocol::Simple => self.raw.send(&[query(sql)]),
            Protocol::Unnamed => self.raw.send(&[parse("", sql), bind(""), EXECUTE, Sync]),
            Protocol::Named => {
                if !self.names.contains_key(sql) {
                    let name = format!("s{}", self.names.len());
                    self.raw.send(&[parse(&name, sql), Sync]);
                    self.replies();
                    self.names.insert(sql.into(), name);
                }
                self.raw.send(&[bind(&self.names[sql]), EXECUTE, Sync]);
            }
        }
    }

    /// Notifications are only counted, since they may come at any time.
    fn replies(&mut self) -> String {
        let all = self.raw.replies_through("Z");
        let (heard, rest): (Vec<_>, Vec<_>) = all.split(", ").partition(|&it| it == "A");
        self.notifications += heard.len();
        rest.join(", ")
    }

    fn run(&mut self, sql: &str) -> String {
        self.send(sql);
        self.replies()
    }
}

fn start() -> Group {
    let group = Group::start_with(3, &["clients.loops=1"]);
    group.run(SCHEMA);
    group
}

/// Runs every script on both sides. `run` gets the statement, and whether it had a `!`.
fn compare_with_postgresql(group: &Group, mut run: impl FnMut(&mut Client, &str, bool) -> String) {
    let plain = Plain::start();
    Session::connect(&plain.url).unwrap().run(SCHEMA);
    for protocol in [Protocol::Simple, Protocol::Unnamed, Protocol::Named] {
        for script in SCRIPTS {
            let [mut ours, mut theirs] =
                [&group.url(1), &plain.url].map(|url| Client::connect(url, protocol));
            for line in *script {
                let sql = line.trim_start_matches('!');
                let replies = run(&mut ours, sql, line.starts_with('!'));
                assert_eq!(replies, theirs.run(sql), "{protocol:?}: {sql}\nof {script:#?}");
            }
            wait_until("all notifications have come", || {
                ours.run("");
                ours.notifications >= theirs.notifications
            });
            assert_eq!(ours.notifications, theirs.notifications);
        }
    }
}

#[test]
fn a_statement_that_is_run_again_starts_from_the_state_that_its_client_left() {
    let group = start();
    let (keeper, rival, observer) = (group.session(1), group.session(1), group.superuser(1));
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let losses = || observer.number("SELECT coalesce(sum(count), 0) FROM interlock.aborts");
    compare_with_postgresql(&group, |client, sql, is_told| {
        if !is_told && (!sql.contains("sell()") || sql.starts_with("PREPARE")) {
            return client.run(sql);
        }
        let before = losses();
        keeper.run("BEGIN; SET LOCAL application_name = gate");
        client.send(sql);
        wait_until("it is at the gate", || observer.number(waiting) == 1);
        rival.run("UPDATE train SET sold = sold + 1");
        keeper.run("ROLLBACK");
        let replies = client.replies();
        wait_until("the loss has been counted", || losses() > before);
        assert_eq!(replies.contains("E:40001"), is_told, "{sql}\ngave {replies}");
        if is_told { client.run(sql) } else { replies }
    });
}

#[test]
fn a_session_keeps_its_state_and_gets_no_other_when_its_backend_changes() {
    let group = start();
    let mut strangers = [(); 2].map(|()| group.session(1));
    // The pool lends the backend that came back last. So one stranger takes the client's, and the
    // client gets the one that the other stranger has used.
    let mut swap = || {
        strangers.reverse();
        for sql in STRANGERS {
            strangers[0].run(sql);
        }
        strangers[0].run("BEGIN; SELECT 1");
        strangers[1].run("ROLLBACK");
    };
    let ann = group.session(1);
    let mut backends = [(); 2].map(|()| {
        swap();
        ann.process_id("SELECT pg_backend_pid()")
    });
    assert_ne!(std::mem::take(&mut backends[0]), backends[1]);
    compare_with_postgresql(&group, |client, sql, _| {
        swap();
        client.run(sql)
    });
}

#[test]
fn a_cached_statement_never_has_the_local_settings_of_another_client() {
    let group = start();
    let [mut ann, mut bob] = [(); 2].map(|()| Client::connect(&group.url(1), Protocol::Named));
    let expected = bob.run(LITERALS);
    assert_eq!(ann.run(LITERALS), expected);
    for change in [
        "SET LOCAL TimeZone = 'Asia/Tokyo'",
        "SELECT set_config('array_nulls', 'off', true)",
        "SET DateStyle = 'ISO, DMY'",
    ] {
        // Both the statement and the function are analyzed again, under her setting.
        for sql in ["BEGIN", change, "DISCARD PLANS"] {
            ann.run(sql);
        }
        assert_ne!(ann.run(LITERALS), expected, "{change}");
        ann.run("COMMIT");
        assert_eq!(bob.run(LITERALS), expected, "{change}");
    }
}

#[test]
fn a_function_never_has_the_variable_types_of_another_client() {
    let group = start();
    let [ann, bob] = [(); 2].map(|()| group.session(1));
    let price_in = |schema: &str| {
        ann.run(&format!("BEGIN; SET LOCAL search_path = {schema}, public"));
        let price = ann.value("SELECT price()");
        ann.run("COMMIT");
        price
    };
    for _ in 0..2 {
        assert_eq!(price_in("south"), "2");
        assert_eq!(bob.value("SELECT price()"), "1.5");
        assert_eq!([price_in("south"), price_in("south"), price_in("north")], ["2", "2", "1.5"]);
    }
    // It cannot be compiled under this path, which must not harm the next caller.
    ann.fails("SET LOCAL search_path = ''; SELECT public.price()", "42704");
    assert_eq!(price_in("north"), "1.5");
}

#[test]
fn a_statement_that_loses_at_its_own_commit_keeps_no_lock() {
    optimistic_groups();
    let group = start();
    let (keeper, rival, observer) = (group.session(1), group.synchronized(2), group.superuser(1));
    let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    // No row of this member is in the way, so only the certifier can tell that it has lost.
    rival.run(
        "CREATE TABLE seat (id int PRIMARY KEY);
         CREATE FUNCTION wait() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             WHILE EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'gate') LOOP
                 PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
             END LOOP; END $$",
    );
    for protocol in [Protocol::Simple, Protocol::Unnamed] {
        rival.run("INSERT INTO seat VALUES (1) ON CONFLICT DO NOTHING");
        group.synchronized(1).run("SELECT");
        let mut ann = Client::connect(&group.url(1), protocol);
        keeper.run("BEGIN; SET LOCAL application_name = gate");
        ann.send("DELETE FROM seat WHERE (pg_advisory_lock(1), wait())::text <> ''");
        wait_until("it is at the gate", || observer.number(waiting) == 1);
        rival.run("SELECT FROM seat FOR KEY SHARE");
        keeper.run("ROLLBACK");
        assert!(ann.replies().contains("E:40001"), "{protocol:?}");
        wait_until("the lock is free", || {
            rival.value("SELECT pg_try_advisory_xact_lock(1)") == "t"
        });

        // A statement that commits keeps its lock.
        ann.run("INSERT INTO drawn SELECT 1 FROM pg_advisory_lock(2)");
        assert_eq!(rival.value("SELECT pg_try_advisory_xact_lock(2)"), "f");
        ann.run("SELECT pg_advisory_unlock_all()");
    }
}

#[test]
fn a_procedure_that_commits_can_be_called_with_parameters() {
    let group = start();
    let ann = group.session(1);
    for lock_key in 0..100 {
        interlock_tests::block_on(ann.client().execute("CALL book($1)", &[&lock_key])).unwrap();
    }
    assert_eq!(ann.value("SELECT sold, locks() FROM train"), "100|0");
    assert_eq!(group.status(1).failures, 0);
}

#[test]
fn the_statement_timeout_of_one_client_does_not_end_the_next_however_slow_the_change() {
    let group = start();
    let (ann, bob, operator) = (group.session(1), group.session(1), group.superuser(1));
    let [ann, bob, operator] = [ann, bob, operator].map(Session::with_local_ids);
    let backend =
        ann.value("SELECT pg_backend_pid(), set_config('statement_timeout', '50', false)");
    let backend = backend.split('|').next().unwrap();
    // Her backend must now look up the function that adopts his session, and waits for that.
    operator.run("VACUUM FULL pg_proc");
    operator.run("BEGIN; LOCK pg_proc");
    let asking = bob.send("SELECT pg_backend_pid()");
    let has_waited = format!(
        "SELECT FROM pg_locks WHERE pid = {backend} AND waitstart < clock_timestamp() - interval '0.5 s'"
    );
    wait_until("her timer has expired", || {
        asking.is_answered() || !operator.run(&has_waited).is_empty()
    });
    operator.run("ROLLBACK");
    assert_eq!(asking.wait().unwrap(), [backend]);
}
