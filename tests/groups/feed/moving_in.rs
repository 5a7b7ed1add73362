//! `interlock move-in`, by the commands in docs/moving-in.md.

use std::process::{Child, Command, Stdio};

use interlock_tests::{Group, Output, Plain, Session, executable, interlock, run, wait_until};

/// A program in the background, which ends with this.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Move {
    pub group: Group,
    pub old: Session,
    server: Plain,
}

impl Move {
    pub fn new(members: u64) -> Self {
        Self::with_locale(members, "LC_CTYPE 'C.UTF-8'")
    }

    /// The old database is `shop`, and has this locale.
    fn with_locale(members: u64, locale: &str) -> Self {
        let (group, mut server) = (Group::start(members), Plain::publisher());
        group.superuser(1).run("CREATE ROLE plain SUPERUSER");
        let create = format!("CREATE DATABASE shop TEMPLATE template0 {locale}");
        Session::connect(&server.url).unwrap().run(&create);
        server.url = server.url.strip_suffix("postgres").unwrap().to_owned() + "shop";
        Self { group, old: Session::connect(&server.url).unwrap(), server }
    }

    /// One of the manual's three steps.
    fn step(&self, number: usize) -> Command {
        let page = include_str!("../../../docs/moving-in.md");
        let script =
            page.split("```").filter_map(|it| it.strip_prefix("sh\n")).nth(number - 1).unwrap();
        let mut shell = Command::new("bash");
        shell
            .args(["-eo", "pipefail", "-c", &script.replace("interlock ", "exec \"$0\" ")])
            .arg(executable());
        shell.env("OLD", &self.server.url).env("GROUP", self.group.superuser_url_of_all());
        shell
    }

    pub fn old_url(&self) -> &str {
        &self.server.url
    }

    pub fn prepare(&self) {
        run(&mut self.step(1)).succeeds();
    }

    pub fn follow(&self) -> Running {
        Running(self.step(2).spawn().unwrap())
    }

    pub fn finish(&self) -> Output {
        run(&mut self.step(3))
    }

    /// The command, with these options.
    pub fn with(&self, options: &[&str]) -> Command {
        let mut command = Command::new(executable());
        command.args(["move-in", "--from", &self.server.url]);
        command.args(["--to", &self.group.superuser_url_of_all()]).args(options);
        command
    }

    /// Stops the command, and waits until its slot is free.
    pub fn stop(&self, running: Running) {
        drop(running);
        let sql = "SELECT FROM pg_replication_slots WHERE active";
        wait_until("the slot is free", || self.old.run(sql).is_empty());
    }

    fn pgbench(&self, arguments: &[&str]) -> Command {
        let mut pgbench = Command::new("pgbench");
        pgbench.args(arguments).arg(&self.server.url).stdout(Stdio::null());
        pgbench
    }

    /// Waits until a member has as many rows of a table as the old server has now.
    fn wait_for_rows(&self, member: u64, table: &str) {
        let count = format!("SELECT count(*) FROM {table}");
        self.wait_for(member, &format!("SELECT ({count}) >= {}", self.old.number(&count)));
    }

    pub fn wait_until_following(&self) {
        let sql = "SELECT FROM pg_stat_replication WHERE state IN ('catchup', 'streaming')";
        wait_until("it follows", || !self.old.run(sql).is_empty());
    }

    pub fn wait_for(&self, member: u64, condition: &str) {
        let url = self.group.superuser_url(member);
        wait_until(condition, || {
            Session::connect(&url).and_then(|it| it.try_run(condition)).is_ok_and(|it| it == ["t"])
        });
    }

    #[track_caller]
    pub fn assert_complete(&self) {
        let new = self.group.superuser(1);
        for table in
            self.old.run("SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND oid >= 16384")
        {
            let sql = format!("SELECT count(*), sum(hashtext(t::text)) FROM {table} t");
            assert_eq!(new.value(&sql), self.old.value(&sql), "{table} differs");
        }
        assert_eq!(self.old.number("SELECT count(*) FROM pg_replication_slots"), 0);
        assert_eq!(new.value("SELECT to_regnamespace('interlock_move')"), "NULL");
        self.group.assert_identical();
    }
}

#[test]
fn pgbench_keeps_writing_while_members_and_the_command_itself_die() {
    let moving = Move::new(3);
    run(&mut moving.pgbench(&["--initialize", "--foreign-keys", "--quiet"])).succeeds();
    moving.old.run("ALTER TABLE pgbench_history ADD id bigserial");
    let pgbench =
        Running(moving.pgbench(&["-n", "-c2", "--rate=200", "--time=3600"]).spawn().unwrap());
    moving.prepare();

    let first = moving.follow();
    moving.wait_for(1, "SELECT EXISTS (TABLE pgbench_accounts)");
    drop(first);
    let mut second = moving.follow();
    for member in moving.group.members() {
        moving.group.kill(member);
        moving.wait_for_rows(member % 3 + 1, "pgbench_history");
        moving.group.restart(member);
        moving.group.wait_online(&moving.group.members());
    }
    let mut third = moving.follow();
    assert!(second.0.wait().unwrap().success());
    moving.wait_until_following();

    drop(pgbench);
    wait_until("pgbench has gone", || {
        moving.old.run("SELECT FROM pg_stat_activity WHERE application_name = 'pgbench'").is_empty()
    });
    moving.finish().succeeds();
    assert!(third.0.wait().unwrap().success());
    moving.assert_complete();
    let next = "SELECT nextval('pgbench_history_id_seq')";
    assert_eq!(moving.group.superuser(2).value(next), moving.old.value(next));
}

#[test]
fn every_kind_of_table_and_change_arrives() {
    let moving = Move::new(2);
    moving.old.run(
        r#"CREATE TABLE "it's odd" ("a""b" text PRIMARY KEY, big text, n int GENERATED ALWAYS AS IDENTITY,
             size int GENERATED ALWAYS AS (length("a""b")) STORED, at timestamptz DEFAULT now(), f float8 DEFAULT random());
         ALTER TABLE "it's odd" ALTER big SET STORAGE EXTERNAL;
         CREATE TABLE twins (j json, n numeric, t text); ALTER TABLE twins REPLICA IDENTITY FULL;
         CREATE TABLE trip (day int PRIMARY KEY) PARTITION BY HASH (day);
         CREATE TABLE even PARTITION OF trip FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE odd PARTITION OF trip FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         ALTER TABLE odd REPLICA IDENTITY FULL;
         CREATE TABLE audit (day int REFERENCES trip ON DELETE CASCADE ON UPDATE CASCADE);
         ALTER TABLE audit REPLICA IDENTITY FULL;
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.day); RETURN NEW; END';
         CREATE TRIGGER noted AFTER INSERT ON trip FOR EACH ROW EXECUTE FUNCTION note();
         INSERT INTO trip VALUES (1), (2); INSERT INTO "it's odd" VALUES (E'\\.\n\t', repeat('x', 9000))"#,
    );
    moving.prepare();
    let _running = moving.follow();
    moving.wait_until_following();
    moving.old.run(
        r#"INSERT INTO "it's odd" VALUES (E'\\''; DROP TABLE twins; --é'); UPDATE "it's odd" SET "a""b" = "a""b" || '!';
         UPDATE "it's odd" SET f = f / 3;
         INSERT INTO twins VALUES ('{}', 1.0, NULL), ('{}', 1.00, ''), ('{}', 1.00, NULL), ('{}', 1.00, NULL);
         UPDATE twins SET t = 'one' WHERE ctid = '(0,4)'; DELETE FROM twins WHERE t = '';
         TRUNCATE trip CASCADE; INSERT INTO trip SELECT generate_series(3, 12);
         UPDATE trip SET day = day + 101; DELETE FROM trip WHERE day > 109"#,
    );
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn a_large_commit_is_taken_up_in_its_middle() {
    let moving = Move::new(1);
    moving.old.run("CREATE TABLE stamp (n int); INSERT INTO stamp VALUES (0)");
    moving.prepare();
    let root = moving.group.superuser(1);
    let mut running = moving.follow();
    moving.wait_until_following();
    root.run("ALTER TABLE stamp ADD CONSTRAINT obstacle CHECK (n <> 5000)");
    moving.old.run("INSERT INTO stamp SELECT generate_series(1, 7000)");
    assert!(!running.0.wait().unwrap().success());
    assert!(root.number("SELECT count(*) FROM stamp") > 1);
    root.run("ALTER TABLE stamp DROP CONSTRAINT obstacle");
    moving.old.run("INSERT INTO stamp VALUES (-1)");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn it_refuses_what_would_lose_rows() {
    let moving = Move::new(1);
    moving.old.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    moving.prepare();
    let root = moving.group.superuser(1);
    moving.finish().fails_with("no move is under way");
    root.run("INSERT INTO seat VALUES (7)");
    run(&mut moving.step(2)).fails_with("has rows already");
    assert_eq!(root.run("DELETE FROM seat RETURNING id"), ["7"]);

    let running = moving.follow();
    moving.wait_until_following();
    drop(running);
    moving.old.run("BEGIN; DELETE FROM seat");
    moving.finish().fails_with("could not keep writers off");
    moving.old.run("COMMIT");
    root.run("DELETE FROM seat");
    moving.finish().fails_with("that the group lacks");
}

#[test]
fn it_logs_in_to_the_old_server_by_password_and_tls() {
    let moving = Move::new(1);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, root) = (identity.cert.pem(), moving.group.dir().join("root.pem"));
    std::fs::write(&root, &certificate).unwrap();
    let rules = "host all plain all trust\nhostssl all owner all scram-sha-256";
    for (file, text) in [
        ("server.crt", &*certificate),
        ("server.key", &identity.signing_key.serialize_pem()),
        ("pg_hba.conf", rules),
    ] {
        moving.old.run(&format!(
            "COPY (SELECT string_to_table('{text}', E'\\n')) TO PROGRAM 'umask 077; cat >{file}'"
        ));
    }
    moving.old.run("ALTER SYSTEM SET ssl = on");
    moving.old.run(
        "SELECT pg_reload_conf(); CREATE ROLE owner LOGIN REPLICATION PASSWORD 'secret';
         CREATE TABLE seat (id serial PRIMARY KEY); ALTER TABLE seat OWNER TO owner; INSERT INTO seat DEFAULT VALUES",
    );
    wait_until("it offers TLS", || moving.old.value("SHOW ssl") == "on");
    moving.group.superuser(1).run("CREATE ROLE owner LOGIN REPLICATION");
    moving.prepare();
    let move_in = |password: &str| {
        let old = moving.server.url.replace("plain@", &format!("owner:{password}@"));
        let group = moving.group.superuser_url(1) + "?sslmode=disable";
        let mut command = Command::new(executable());
        command.args(["move-in", "--from", &old, "--to", &group, "--tls-root"]).arg(&root);
        command
    };
    let home = moving.group.dir().join("home");
    std::fs::create_dir_all(home.join(".postgresql")).unwrap();
    let with_variables = |host: &str, parameters: &str, variables: &[(&str, &str)]| {
        let old = moving.server.url.replace("plain@127.0.0.1", &format!("owner:s%65cret@{host}"));
        let (old, group) =
            (format!("{old}?hostaddr=127.0.0.1&{parameters}"), moving.group.superuser_url(1));
        let mut command = Command::new(executable());
        command.args(["move-in", "--finish", "--from", &old, "--to", &group]);
        run(command.env("HOME", &home).envs(variables.iter().copied()))
    };
    let with_url = |host: &str, parameters: &str| with_variables(host, parameters, &[]);
    let other = moving.group.dir().join("other.pem");
    let stranger = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&other, stranger.cert.pem()).unwrap();
    let connected = "no move is under way";
    for (host, mode, root, outcome) in [
        ("127.0.0.1", "verify-full", &root, connected),
        ("localhost", "verify-ca", &root, connected),
        ("localhost", "verify-full", &root, "not valid for name"),
        ("127.0.0.1", "verify-ca", &other, "invalid peer certificate"),
        ("127.0.0.1", "require", &other, "invalid peer certificate"),
    ] {
        with_url(host, &format!("sslmode={mode}&sslrootcert={}", root.display()))
            .fails_with(outcome);
    }
    with_url("127.0.0.1", "sslmode=require").fails_with(connected);
    with_url("127.0.0.1", "sslmode=verify-full").fails_with("needs sslrootcert");
    for (variable, value, outcome) in [
        ("PGCHANNELBINDING", "require", "channel binding"),
        ("PGSSLMINPROTOCOLVERSION", "TLSv1.2", connected),
        ("PGSSLCRL", "revoked.pem", "sslcrl"),
        ("PGREQUIREAUTH", "gss", "require_auth"),
    ] {
        with_variables("127.0.0.1", "sslmode=require", &[(variable, value)]).fails_with(outcome);
    }
    for (trusted, outcome) in [(&other, "invalid peer certificate"), (&root, connected)] {
        std::fs::copy(trusted, home.join(".postgresql/root.crt")).unwrap();
        with_url("127.0.0.1", "sslmode=require").fails_with(outcome);
        with_url("127.0.0.1", "sslmode=verify-full").fails_with(outcome);
        with_url("127.0.0.1", "sslmode=prefer").fails_with(connected);
    }
    run(&mut move_in("wrong")).fails_with("password authentication failed");
    let _running = Running(move_in("secret").spawn().unwrap());
    moving.wait_until_following();
    run(move_in("secret").arg("--finish")).succeeds();
    moving.assert_complete();
}

#[test]
fn it_stops_at_a_trigger_that_would_fire_and_at_a_column_that_it_cannot_set() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE ticket (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY); CREATE TABLE audit (id int);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END';
         CREATE TRIGGER noted AFTER INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION note();
         ALTER TABLE ticket ENABLE ALWAYS TRIGGER noted; INSERT INTO ticket DEFAULT VALUES",
    );
    moving.prepare();
    let root = moving.group.superuser(1);
    run(&mut moving.step(2)).fails_with("would fire again");
    root.run("ALTER TABLE ticket DISABLE TRIGGER noted");
    let mut running = moving.follow();
    moving.wait_until_following();
    moving.old.run("UPDATE ticket SET id = DEFAULT");
    assert!(!running.0.wait().unwrap().success());
    root.run("ALTER TABLE ticket ALTER id SET GENERATED BY DEFAULT");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn a_restart_after_a_commit_that_fills_a_step_skips_nothing() {
    let moving = Move::new(1);
    moving.old.run("CREATE TABLE booking (id int PRIMARY KEY)");
    moving.prepare();
    let running = moving.follow();
    moving.wait_until_following();
    moving.old.run("INSERT INTO booking SELECT generate_series(1, 2000)");
    let end = moving.old.value("SELECT pg_current_wal_lsn()");
    let sql = format!("SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'");
    wait_until("the commit is confirmed", || !moving.old.run(&sql).is_empty());
    moving.stop(running);
    moving.old.run("INSERT INTO booking SELECT generate_series(3001, 3010)");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn a_lost_slot_stops_the_move_until_it_starts_over() {
    let moving = Move::new(1);
    moving.old.run("CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (1)");
    moving.prepare();
    let running = moving.follow();
    moving.wait_until_following();
    moving.stop(running);
    let slot = moving.old.value("SELECT slot_name FROM pg_replication_slots");
    moving.old.run(&format!("SELECT pg_drop_replication_slot('{slot}')"));
    moving.old.run("INSERT INTO booking VALUES (2)");
    run(&mut moving.step(2)).fails_with("--start-over");
    moving.old.run(&format!("SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')"));
    moving.finish().fails_with("has lost changes");

    let _running = Running(moving.with(&["--start-over"]).spawn().unwrap());
    moving.wait_until_following();
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn it_is_not_complete_while_the_two_sides_differ() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE seat (id int PRIMARY KEY, buyer text); INSERT INTO seat VALUES (1, 'ann');
         CREATE TABLE fee (id int PRIMARY KEY); INSERT INTO fee VALUES (1)",
    );
    moving.prepare();
    moving.old.run("ALTER PUBLICATION moving SET (publish = 'insert')");
    moving.finish().fails_with("must publish insert, update, delete and truncate");
    let all = "ALTER PUBLICATION moving SET (publish = 'insert, update, delete, truncate')";
    moving.old.run(all);
    let running = moving.follow();
    moving.wait_until_following();
    moving.stop(running);
    moving.old.run("ALTER PUBLICATION moving SET (publish = 'insert')");
    moving.old.run("UPDATE seat SET buyer = 'bob'; DELETE FROM fee");
    moving.old.run(all);
    let failed = moving.finish();
    assert!(failed.stderr.contains("fee has 0 rows there, and 1 in"), "{}", failed.stderr);
    failed.fails_with("seat has other values");

    let _running = Running(moving.with(&["--start-over"]).spawn().unwrap());
    moving.wait_for(1, "SELECT buyer = 'bob' FROM seat");
    moving.wait_until_following();
    assert!(moving.finish().succeeds().contains("The move is complete"));
    moving.assert_complete();
}

#[test]
fn it_compares_while_the_old_server_is_written() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE fare (price int PRIMARY KEY); INSERT INTO fare VALUES (7);
         CREATE TABLE sale (id bigserial)",
    );
    moving.prepare();
    let is_compared = "SELECT compared IS NOT NULL FROM interlock_move.progress";
    let sell = "DO $$ BEGIN LOOP INSERT INTO sale DEFAULT VALUES; COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$";
    let seller = Session::connect(&moving.server.url).unwrap();
    let pid = seller.number("SELECT pg_backend_pid()");
    let selling = std::thread::spawn(move || seller.try_run(sell).is_err());
    let compare = |options: &[&str]| {
        let running = Running(moving.with(options).spawn().unwrap());
        moving.wait_for(1, is_compared);
        moving.wait_for_rows(1, "sale");
        moving.stop(running);
    };
    compare(&["--compare"]);

    let new = moving.group.superuser(1);
    new.run("UPDATE fare SET price = 8");
    run(&mut moving.with(&["--compare"])).fails_with("fare has other values");
    assert_eq!(new.value(is_compared), "f");
    compare(&["--compare", "--start-over"]);

    moving.old.run(&format!("SELECT pg_terminate_backend({pid}, 60000)"));
    assert!(selling.join().unwrap());
    // A finish that read the rows would notice this, which passes for the command's own write.
    new.run("SET interlock_move.is_mover = on; UPDATE fare SET price = 8");
    moving.finish().succeeds();
    new.run("UPDATE fare SET price = 7");
    moving.assert_complete();
}

#[test]
fn a_table_that_is_published_after_the_comparison_is_compared_at_the_finish() {
    let moving = Move::new(1);
    moving.old.run("CREATE TABLE seat (id int); CREATE TABLE booking AS SELECT 1 AS id");
    moving.prepare();
    moving.old.run("DROP PUBLICATION moving; CREATE PUBLICATION moving FOR TABLE seat");
    let running = Running(moving.with(&["--compare", "--leave-behind"]).spawn().unwrap());
    moving.wait_for(1, "SELECT compared IS NOT NULL FROM interlock_move.progress");
    moving.stop(running);
    moving.old.run("ALTER PUBLICATION moving ADD TABLE booking");
    moving.finish().fails_with("booking has 1 rows there, and 0 in the group");
}

#[test]
fn it_names_what_it_would_leave_behind_before_it_starts() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE ticket (id int PRIMARY KEY, pdf oid, note text); CREATE TABLE unlisted (id int);
         INSERT INTO ticket VALUES (1, lo_from_bytea(0, 'pdf')), (-1, NULL)",
    );
    moving.prepare();
    moving.old.run(
        "DROP PUBLICATION moving; CREATE PUBLICATION moving FOR TABLE ticket (id, pdf) WHERE (id > 0)",
    );
    let refused = run(&mut moving.step(2));
    for thing in ["1 large objects", "public.unlisted", "filters out", "does not list"] {
        assert!(refused.stderr.contains(thing), "{thing}: {}", refused.stderr);
    }
    refused.fails_with("--leave-behind");
    assert_eq!(moving.old.number("SELECT count(*) FROM pg_replication_slots"), 0);

    let _running = Running(moving.with(&["--leave-behind"]).spawn().unwrap());
    moving.wait_until_following();
    moving.finish().fails_with("1 large objects");
    let said = run(&mut moving.with(&["--finish", "--leave-behind"])).succeeds();
    assert!(said.contains("1 large objects") && !said.contains("complete"), "{said}");
    assert_eq!(moving.group.superuser(1).run("SELECT id FROM ticket"), ["1"]);
}

#[test]
fn its_advice_gives_the_group_the_old_servers_settings() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE TABLE trip (id int); ALTER DATABASE shop SET timezone = 'Europe/Berlin';
         ALTER DATABASE shop SET datestyle = 'ISO, DMY'; ALTER DATABASE shop SET shop.currency = 'EUR';
         ALTER DATABASE shop SET search_path = shop, public;
         ALTER DATABASE shop SET default_transaction_isolation = 'repeatable read'",
    );
    for sql in ["SET shop.tax = 0", "ALTER SYSTEM SET shop.tax = 19", "SELECT pg_reload_conf()"] {
        moving.old.run(sql);
    }
    wait_until("the old server has read its files", || {
        let session = Session::connect(&moving.server.url).unwrap();
        session.value("SELECT current_setting('shop.tax', true) IS NOT NULL") == "t"
    });
    moving.prepare();
    let refused = run(&mut moving.step(2));
    for advice in refused.stderr.lines().filter_map(|it| it.split_once("in the group, run ")) {
        moving.group.superuser(1).run(advice.1.strip_suffix(')').unwrap());
    }
    refused.fails_with("the setting timezone");
    let _running = moving.follow();
    moving.wait_until_following();
    moving.finish().succeeds();
    let question =
        "SELECT concat_ws(' ', '01/02/2027 08:00'::timestamptz, current_setting('shop.currency'), current_setting('shop.tax'),
                                     current_setting('search_path'), current_setting('transaction_isolation'))";
    let old = Session::connect(&moving.server.url).unwrap();
    assert_eq!(moving.group.superuser(1).value(question), old.value(question));
}

#[test]
fn it_refuses_a_database_that_sorts_otherwise() {
    let moving = Move::with_locale(1, "LOCALE_PROVIDER icu ICU_LOCALE 'de-DE'");
    moving.old.run("CREATE TABLE station (name text)");
    moving.prepare();
    run(&mut moving.step(2)).fails_with("the collation ICU de-DE");
}

/// The old server needs no pg_cron for this: tables of the same names stand in for its own.
#[test]
fn scheduled_jobs_do_not_reach_the_group_while_it_follows() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE SCHEMA cron; CREATE TABLE cron.job (jobid int PRIMARY KEY); INSERT INTO cron.job VALUES (1);
         CREATE TABLE fee (id int PRIMARY KEY)",
    );
    moving.prepare();
    run(&mut moving.step(2)).fails_with("the scheduled jobs in cron.job");
    let _running = Running(moving.with(&["--leave-behind"]).spawn().unwrap());
    moving.wait_until_following();
    moving
        .old
        .run("TRUNCATE cron.job, fee; INSERT INTO cron.job VALUES (2); INSERT INTO fee VALUES (1)");
    moving.wait_for_rows(1, "fee");
    assert_eq!(moving.group.superuser(1).number("SELECT count(*) FROM cron.job"), 0);
}

#[test]
fn it_does_not_finish_while_the_group_lacks_a_schema_change() {
    let moving = Move::new(1);
    let root = moving.group.superuser(1);
    root.run("CREATE ROLE clerk");
    moving.old.run(
        "CREATE TYPE class AS ENUM ('first'); CREATE TABLE seat (id int PRIMARY KEY, buyer text);
         CREATE FUNCTION fare() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE ROLE clerk",
    );
    moving.prepare();
    let _running = moving.follow();
    moving.wait_until_following();
    let changes = [
        ("CREATE UNIQUE INDEX once ON seat (buyer)", "index public.once"),
        ("ALTER TABLE seat ADD CONSTRAINT positive CHECK (id > 0)", "positive on public.seat"),
        ("ALTER TABLE seat ALTER buyer SET NOT NULL", "public.seat.buyer"),
        (
            "CREATE OR REPLACE FUNCTION fare() RETURNS int LANGUAGE sql AS 'SELECT 2'",
            "public.fare()",
        ),
        ("CREATE SEQUENCE receipt", "sequence public.receipt"),
        ("ALTER TYPE class ADD VALUE 'second'", "type public.class"),
        ("ALTER ROLE clerk SET timezone = 'Europe/Berlin'", "of the role clerk"),
    ];
    for (change, _) in changes {
        moving.old.run(change);
    }
    let refused = moving.finish();
    for (change, name) in changes {
        assert!(refused.stderr.contains(name), "{name}: {}", refused.stderr);
        root.run(change);
    }
    refused.fails_with("would leave behind");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn rows_that_break_a_constraint_which_is_not_valid_arrive() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE DOMAIN code AS text; CREATE TABLE fare (id int PRIMARY KEY, price int, code code);
         CREATE TABLE child () INHERITS (fare); INSERT INTO fare VALUES (1, 0, ''); INSERT INTO child TABLE fare;
         ALTER TABLE fare ADD CONSTRAINT paid CHECK (price > 0) NOT VALID;
         COMMENT ON CONSTRAINT paid ON fare IS 'since May'; ALTER DOMAIN code ADD CHECK (VALUE <> '') NOT VALID",
    );
    moving.prepare();
    let root = moving.group.superuser(1);
    root.run("ALTER TABLE fare ADD CONSTRAINT obstacle CHECK (id <> 1) NOT VALID");
    run(&mut moving.with(&["--leave-behind"])).fails_with("violates check constraint \"obstacle\"");
    root.run("ALTER TABLE fare DROP CONSTRAINT obstacle");
    let _running = moving.follow();
    moving.wait_until_following();
    moving.finish().succeeds();
    let sql = "SELECT concat_ws(' ', conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
               FROM pg_constraint WHERE NOT convalidated ORDER BY 1";
    assert_eq!(root.run(sql), moving.old.run(sql));
    moving.assert_complete();
}

/// `CREATE EXTENSION postgis` fills a table in this way.
#[test]
fn extensions_bring_their_tables_and_their_types_of_keys() {
    let moving = Move::new(1);
    moving.old.run(
        "CREATE SCHEMA extensions; CREATE EXTENSION ltree SCHEMA extensions;
         CREATE TABLE line (path extensions.ltree PRIMARY KEY, stops int); INSERT INTO line VALUES ('a.b', 1), ('c', 1);
         CREATE TABLE reference (id int PRIMARY KEY); INSERT INTO reference VALUES (1), (2)",
    );
    moving.prepare();
    let adopt = "ALTER EXTENSION ltree ADD TABLE reference";
    moving.old.run(adopt);
    moving.group.superuser(1).run(&format!("{adopt}; INSERT INTO reference VALUES (1), (3)"));
    let _running = moving.follow();
    moving.wait_until_following();
    moving.old.run("UPDATE line SET stops = 2; DELETE FROM line WHERE path::text = 'c'");
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn it_finds_the_old_server_among_several_hosts() {
    let (mut moving, standby) = (Move::new(1), Plain::publisher());
    let other = Session::connect(&standby.url).unwrap();
    other.run("CREATE DATABASE shop");
    other.run("ALTER DATABASE shop SET default_transaction_read_only = on");
    moving.old.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    moving.prepare();
    let port = |url: &str| url.rsplit([':', '/']).nth(1).unwrap().to_owned();
    let ports = [port(&standby.url), port(&moving.server.url)].join(",");
    moving.server.url = format!(
        "host=127.0.0.1,127.0.0.1 port = {ports} user=plain dbname='shop' gssencmode=disable \
         application_name='it\\'s a move'"
    );
    let _running = moving.follow();
    moving.wait_until_following();
    moving.finish().succeeds();
    moving.assert_complete();
}

#[test]
fn one_group_moves_into_another() {
    let (old, new) = (Group::start(2), Group::start(1));
    let (writer, root) = (old.superuser(2), new.superuser(1));
    let create = "CREATE TABLE booking (id serial PRIMARY KEY)";
    root.run(create);
    writer.run(create);
    writer.run("CREATE PUBLICATION moving FOR ALL TABLES");
    let book = "INSERT INTO booking DEFAULT VALUES";
    writer.run(book);
    let (from, to) = (old.superuser_url_of_all(), new.superuser_url(1));
    let arguments = ["move-in", "--from", &from, "--to", &to];
    let running = Running(Command::new(executable()).args(arguments).spawn().unwrap());
    wait_until("it has copied", || {
        root.try_run("SELECT lsn IS NOT NULL FROM interlock_move.progress")
            .is_ok_and(|it| it == ["t"])
    });
    drop(running);
    writer.run(book);
    interlock(&[&arguments[..], &["--finish"]].concat()).succeeds();
    let all = "SELECT id FROM booking ORDER BY id";
    assert_eq!(root.run(all), writer.run(all));
    assert!(
        root.number("SELECT nextval('booking_id_seq')")
            > writer.number("SELECT max(id) FROM booking")
    );
    assert_eq!(writer.number("SELECT count(*) FROM pg_replication_slots"), 0);
}

#[test]
fn it_tells_a_changed_expression_from_one_that_a_dump_has_rewritten() {
    let moving = Move::new(1);
    let root = moving.group.superuser(1);
    root.run("CREATE ROLE clerk");
    moving.old.run(
        "CREATE TABLE seat (id serial PRIMARY KEY, class varchar(9) CHECK (class IN ('first', 'second')),
             price int DEFAULT 5 CHECK (price BETWEEN 1 AND 9 AND id > 0));
         CREATE INDEX ON seat (price) WHERE class IN ('first', 'second');
         CREATE VIEW cheap AS SELECT id, 'low' AS kind FROM seat WHERE price < 3 UNION SELECT 0, 'none';
         CREATE POLICY own ON seat USING (id > 0); CREATE ROLE clerk; GRANT SELECT, DELETE ON seat TO clerk",
    );
    moving.prepare();
    let _running = moving.follow();
    moving.wait_until_following();
    let changes = [
        ("ALTER TABLE seat ALTER price SET DEFAULT 6", "public.seat.price"),
        ("CREATE OR REPLACE VIEW cheap AS SELECT id, 'low' AS kind FROM seat", "view public.cheap"),
        ("ALTER POLICY own ON seat USING (id > 1)", "policy own"),
        ("REVOKE DELETE ON seat FROM clerk", "table public.seat,"),
        ("ALTER SEQUENCE seat_id_seq INCREMENT 2", "sequence public.seat_id_seq"),
    ];
    for (change, _) in changes {
        moving.old.run(change);
    }
    let refused = moving.finish();
    for (change, name) in changes {
        assert!(refused.stderr.contains(name), "{name}: {}", refused.stderr);
        root.run(change);
    }
    refused.fails_with("would leave behind");
    moving.finish().succeeds();
    moving.assert_complete();
}

/// Objects whose text differs after a restore, or between versions.
pub const SCHEMA: &str = "
    CREATE SCHEMA fares; CREATE DOMAIN code AS varchar(9) DEFAULT 'a' CHECK (VALUE IN ('a', 'b'));
    CREATE TYPE stop AS (name text, minute int); CREATE TYPE span AS RANGE (subtype = float8);
    CREATE TABLE fare (id serial PRIMARY KEY, class varchar(9) CHECK (class IN ('first', 'second')), a int, b int,
        half numeric GENERATED ALWAYS AS (a / 2) STORED, CONSTRAINT sane CHECK (a BETWEEN 1 AND 9 AND b > 0),
        CONSTRAINT once UNIQUE (a, b));
    CREATE INDEX by_class ON fare (lower(class) DESC, a) INCLUDE (b) WHERE class IN ('first', 'second');
    CREATE VIEW total AS SELECT id, (a + b) * 2 AS sum, 'it (is)' AS note FROM fare WHERE class IN ('first', 'second');
    CREATE VIEW share AS SELECT a / b AS part FROM fare UNION SELECT 0;
    CREATE POLICY own ON fare USING (class IN ('first', 'second') AND a IN (SELECT sum FROM total));
    CREATE FUNCTION firsts() RETURNS int8 BEGIN ATOMIC SELECT count(a) FROM fare WHERE class IN ('first', 'x'); END;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER noted BEFORE UPDATE ON fare FOR EACH ROW WHEN (new.class IN ('first', 'x')) EXECUTE FUNCTION note();
    CREATE RULE keep AS ON DELETE TO total DO INSTEAD DELETE FROM fare WHERE id = old.id AND class IN ('first', 'x');
    CREATE TABLE trip (day date PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE any_trip PARTITION OF trip DEFAULT;
    CREATE AGGREGATE product (int) (sfunc = int4mul, stype = int, initcond = '1')";

/// Changes to [`SCHEMA`], each with what the command must name.
pub const CHANGES: [(&str, &str); 14] = [
    (
        "CREATE OR REPLACE VIEW total AS SELECT id, a + b * 2 AS sum, 'it (is)' AS note FROM fare WHERE class IN ('first', 'second')",
        "view public.total",
    ),
    (
        "CREATE OR REPLACE VIEW share AS SELECT (a::numeric / b)::int AS part FROM fare UNION SELECT 0",
        "view public.share",
    ),
    ("ALTER TABLE fare ALTER class SET DEFAULT 'first'", "public.fare.class"),
    ("ALTER TABLE fare DROP CONSTRAINT sane, ADD CONSTRAINT sane CHECK (a > 0)", "constraint sane"),
    ("ALTER TABLE fare DROP CONSTRAINT once", "absence of the table constraint once"),
    ("ALTER POLICY own ON fare USING (a > 0)", "policy own"),
    ("ALTER TABLE fare DISABLE TRIGGER noted", "trigger noted"),
    ("CREATE OR REPLACE FUNCTION firsts() RETURNS int8 RETURN 0", "public.firsts()"),
    ("CREATE OR REPLACE RULE keep AS ON DELETE TO total DO INSTEAD NOTHING", "rule keep"),
    ("ALTER DOMAIN code SET DEFAULT 'b'", "type public.code"),
    ("CREATE ROLE auditor", "role auditor"),
    ("ALTER TYPE stop OWNER TO auditor", "type public.stop"),
    ("GRANT USAGE ON SCHEMA fares TO PUBLIC", "schema fares"),
    (
        "CREATE OPERATOR ** (leftarg = int, rightarg = int, function = int4mul)",
        "operator public.**",
    ),
];

/// Each of [`CHANGES`] stops the finish, until the group has it too.
pub fn finish_after_changes(old: &Session, new: &Session, finish: impl Fn() -> Output) {
    CHANGES.iter().for_each(|(change, _)| _ = old.run(change));
    let refused = finish();
    for (change, name) in CHANGES {
        assert!(refused.stderr.contains(name), "{name}: {}", refused.stderr);
        new.run(change);
    }
    refused.fails_with("would leave behind");
    assert!(finish().succeeds().contains("The move is complete"));
}

#[test]
fn no_change_to_the_schema_goes_unnoticed() {
    let moving = Move::new(1);
    moving.old.run(SCHEMA);
    moving.prepare();
    let _running = moving.follow();
    moving.wait_until_following();
    finish_after_changes(&moving.old, &moving.group.superuser(1), || moving.finish());
}

#[test]
fn rows_that_change_unsent_after_the_comparison_are_compared_at_the_finish() {
    let unpublished = [
        "ALTER PUBLICATION moving SET (publish = 'insert')",
        "UPDATE fare SET price = 8",
        "ALTER PUBLICATION moving SET (publish = 'insert, update, delete, truncate')",
    ];
    for changes in [&["ALTER TABLE fare ALTER price TYPE int USING 8"][..], &unpublished] {
        let moving = Move::new(1);
        moving.old.run("CREATE TABLE fare (price int PRIMARY KEY); INSERT INTO fare VALUES (7)");
        moving.prepare();
        let running = Running(moving.with(&["--compare"]).spawn().unwrap());
        moving.wait_for(1, "SELECT compared IS NOT NULL FROM interlock_move.progress");
        moving.stop(running);
        changes.iter().for_each(|it| _ = moving.old.run(it));
        moving.finish().fails_with("fare has other values");
    }
}

#[test]
fn a_writer_that_waits_on_another_member_of_the_old_group_stops_the_finish() {
    let (old, new) = (Group::start(2), Group::start(1));
    let (watcher, root) = (old.superuser(1), new.superuser(1));
    let create = "CREATE TABLE booking (id int PRIMARY KEY)";
    root.run(create);
    watcher.run(create);
    watcher.run("CREATE PUBLICATION moving FOR ALL TABLES");
    let (from, to) = (old.superuser_url(1), new.superuser_url(1));
    let arguments = ["move-in", "--from", &from, "--to", &to];
    let running = Running(Command::new(executable()).args(arguments).spawn().unwrap());
    wait_until("it has copied", || {
        let sql = "SELECT lsn IS NOT NULL FROM interlock_move.progress";
        root.try_run(sql).is_ok_and(|it| it == ["t"])
    });
    drop(running);

    // This holds the finish up at its comparison, when it has locked the old tables.
    root.run("BEGIN; LOCK booking");
    let (writer, observer) = (old.superuser(2), new.superuser(1));
    let has_waiter = |side: &Session| {
        let sql = "SELECT FROM interlock.locks WHERE NOT granted UNION ALL SELECT FROM pg_locks WHERE NOT granted";
        !side.run(sql).is_empty()
    };
    std::thread::scope(|scope| {
        let finish = scope.spawn(|| interlock(&[&arguments[..], &["--finish"]].concat()));
        wait_until("the finish is held up", || has_waiter(&observer));
        let other = old.superuser(2);
        scope.spawn(move || writer.run("INSERT INTO booking VALUES (1)"));
        wait_until("the writer waits", || has_waiter(&other));
        root.run("COMMIT");
        finish.join().unwrap().fails_with("is being written");
    });
    interlock(&[&arguments[..], &["--finish"]].concat()).succeeds();
    assert_eq!(root.run("TABLE booking"), ["1"]);
}

#[test]
fn a_move_takes_the_choice_of_locking_and_says_which_holds() {
    for (options, expected) in [(&[][..], "off"), (&["--locking", "on"], "on")] {
        let moving = Move::new(1);
        moving.old.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat SELECT generate_series(1, 3000)");
        moving.prepare();
        let running = Running(moving.with(options).spawn().unwrap());
        moving.wait_until_following();
        moving.stop(running);
        moving.old.run("DELETE FROM seat WHERE id > 2000");
        let said = moving.finish().succeeds();
        assert!(said.contains(&format!("interlock.locking is {expected}:")), "{said}");
        assert_eq!(moving.group.session(1).value("SHOW interlock.locking"), expected);
        moving.assert_complete();
    }
}
