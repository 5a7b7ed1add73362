//! A group survives a fixed budget of `interlock fuzz`. Its oracle passes plain PostgreSQL, and
//! reports each kind of damage that is done to a database from outside.

use interlock_dev::Modes;
use interlock_fuzz::{Comparison, Kind, Log, Round, Summary, Target, Verdict, inspect, replay};
use interlock_tests::{Group, Plain, Session, interlock, scratch_dir};

/// Gives `plain` the role and the database that a group has, and returns a superuser's URL.
fn like_a_group(plain: &Plain) -> String {
    let session = Session::connect(&plain.url).unwrap();
    session.run("CREATE ROLE app LOGIN CREATEROLE");
    session.run("CREATE DATABASE interlock OWNER app");
    format!("{}/interlock", plain.url.rsplit_once('/').unwrap().0)
}

#[track_caller]
fn assert_reports(verdict: &Verdict, kind: Kind, words: &str) {
    let mut findings = verdict.findings.iter();
    let is_reported = findings.any(|found| found.kind == kind && found.detail.contains(words));
    assert!(is_reported, "no {kind:?} about {words} among {:#?}", verdict.findings);
}

#[track_caller]
fn survives(budget: &str) {
    let out = scratch_dir().keep();
    // What a failure leaves in `out` stays, so that it can be replayed.
    let mut arguments = vec!["fuzz", "--out", out.to_str().unwrap()];
    arguments.extend(budget.split(' '));
    interlock(&arguments).succeeds();
    std::fs::remove_dir(out).unwrap();
}

#[test]
fn a_group_survives_six_thousand_random_statements() {
    survives("--mode=optimistic --seed=1 --rounds=2 --statements=3000");
}

#[test]
fn a_group_survives_random_statements_in_a_mixture_of_modes() {
    survives("--seed=1 --statements=2000");
}

#[test]
fn a_group_survives_random_statements_in_each_mode_that_takes_locks() {
    for mode in ["default", "repeatable-read", "locking"] {
        survives(&format!("--mode={mode} --seed=1 --statements=1000"));
    }
}

#[test]
fn two_groups_with_different_settings_answer_as_plain_postgresql_does() {
    // One member has no elections, which may leave gaps in a sequence.
    survives("--compare --seed=1 --statements=2000 --members=1 --versus=clients.loops=2");
}

#[test]
fn what_applications_send_is_answered_as_by_plain_postgresql() {
    survives("--compare --profile=application --seed=1 --statements=2000 --members=1");
}

#[test]
fn a_comparison_finds_a_wrong_answer_and_shrinks_its_case() {
    let (group, dir) = (Group::in_mode(interlock_tests::Mode::Default, 1), scratch_dir());
    let (_server, plain) = Target::start_plain(dir.path()).unwrap();
    let groups = vec![Target::group(group.dev()).unwrap()];
    let mut comparison = Comparison::new(plain, groups, Modes::Mixed).unwrap();
    let case = |last: &str| {
        let create = "CREATE TABLE shop.t (day date)";
        let transactions = [create, "SELECT 1", "INSERT INTO shop.t VALUES ('1/2/2030')", last]
            .map(|sql| serde_json::json!([{"session": 1, "statements": [sql]}]));
        let modes = ["default"; 4];
        serde_json::from_value(serde_json::json!({"modes": modes, "transactions": transactions}))
            .unwrap()
    };
    assert!(comparison.replay(case("TABLE shop.t")).unwrap().is_none());

    group.run("ALTER ROLE clerk SET DateStyle = 'ISO, DMY'");
    for (last, needed, place) in [("TABLE shop.t", 3, "TABLE shop.t"), ("SELECT 2", 2, "all_rows")]
    {
        let mismatch = comparison.replay(case(last)).unwrap().expect("the dates differ");
        let least = comparison.shrink(mismatch);
        let said = least.difference.to_string();
        assert!([place, "2030-01-02", "2030-02-01"].iter().all(|it| said.contains(it)), "{least}");
        assert_eq!(least.case.statement_count(), needed, "{least}");
    }
}

#[test]
fn most_statements_succeed_on_plain_postgresql_and_their_log_rebuilds_the_schema() {
    let (first, second) = (Plain::start(), Plain::start());
    let urls = [like_a_group(&first), like_a_group(&second)];
    let round = Round { seed: 1, statements: 1000, sessions: 1, modes: Modes::Mixed };
    let outcome = round.run(&Target::plain(&urls[0]).unwrap()).unwrap();
    assert!(outcome.verdict.findings.is_empty(), "{:#?}", outcome.verdict.findings);
    let mut summary = Summary::default();
    summary.add(&outcome);
    assert!(summary.success_share() > 0.5, "{summary}");

    let dir = scratch_dir();
    outcome.log.save(&dir.path().join("log")).unwrap();
    let log = Log::load(&dir.path().join("log")).unwrap().serialized();
    replay(&Target::plain(&urls[1]).unwrap(), &log).unwrap();
    let tables = "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1";
    let [made, remade] = urls.map(|url| Session::connect(&url).unwrap().run(tables));
    assert!(!made.is_empty());
    assert_eq!(made, remade);
}

#[test]
fn the_oracle_finds_a_violation_of_each_kind_of_constraint() {
    let plain = Plain::start();
    let url = like_a_group(&plain);
    let (superuser, target) = (Session::connect(&url).unwrap(), Target::plain(&url).unwrap());
    superuser.run(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE DOMAIN pence AS int; CREATE DOMAIN fare AS pence;
         CREATE TABLE seat (id int PRIMARY KEY);
         CREATE TABLE booking (
             seat int REFERENCES seat, buyer name COLLATE caseless UNIQUE, legs int4range,
             code int UNIQUE NULLS NOT DISTINCT, fare fare, paid int, twice int DEFAULT 1 + 1,
             EXCLUDE USING gist (legs WITH &&));
         CREATE TABLE day (n int) PARTITION BY LIST (n);
         CREATE TABLE monday PARTITION OF day FOR VALUES IN (1);
         INSERT INTO booking VALUES (NULL, 'ann', '[1,5)', NULL, -1, NULL, 3);
         INSERT INTO day VALUES (1);
         ALTER DOMAIN pence ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID;
         ALTER TABLE booking ADD CONSTRAINT is_paid CHECK (num_nulls(paid) = 0) NOT VALID",
    );
    let verdict = inspect(&target).unwrap();
    assert!(verdict.findings.is_empty() && verdict.not_checked == 0, "{verdict:#?}");

    let indexes =
        "UPDATE pg_index SET indisready = NOT indisready WHERE indrelid = 'booking'::regclass";
    superuser.run(&format!(
        "SET session_replication_role = replica; {indexes};
         INSERT INTO booking VALUES (7, 'Ann', '[4,9)', NULL, 1, 1); {indexes};
         UPDATE pg_constraint SET convalidated = true WHERE NOT convalidated;
         UPDATE pg_attribute SET attnotnull = true WHERE (attrelid, attname) = ('booking'::regclass, 'paid');
         UPDATE pg_attribute SET attgenerated = 's' WHERE (attrelid, attname) = ('booking'::regclass, 'twice');
         UPDATE pg_class SET relispartition = false WHERE relname = 'monday';
         INSERT INTO monday VALUES (2);
         UPDATE pg_class SET relispartition = true WHERE relname = 'monday'"
    ));
    let verdict = inspect(&target).unwrap();
    for constraint in [
        "unique public.booking_buyer_key",
        "unique public.booking_code_key",
        "exclusion public.booking_legs_excl",
        "foreign key booking_seat_fkey",
        "check is_paid",
        "not-null columns of public.booking",
        "domain check positive",
        "generated column public.booking.twice",
        "bounds of public.monday",
    ] {
        assert_reports(&verdict, Kind::ConstraintViolated, constraint);
    }
    assert_reports(&verdict, Kind::Corrupt, "lacks matching index tuple");
    assert_reports(&verdict, Kind::Corrupt, "booking_legs_excl finds 2 rows of 4");
}

#[test]
fn under_a_caseless_collation_the_oracle_excuses_only_the_indexes_that_ignore_it() {
    let plain = Plain::start();
    let url = like_a_group(&plain);
    let (superuser, target) = (Session::connect(&url).unwrap(), Target::plain(&url).unwrap());
    superuser.run(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE TABLE buyer (said text COLLATE caseless, spelt text COLLATE caseless, named name COLLATE caseless);
         CREATE INDEX ON buyer USING spgist (spelt); CREATE INDEX ON buyer USING hash (named);
         CREATE INDEX hashed ON buyer USING hash (said);
         INSERT INTO buyer VALUES ('ann', 'ann', 'ann'), ('Ann', 'Ann', 'Ann')",
    );
    let verdict = inspect(&target).unwrap();
    assert!(verdict.findings.is_empty() && verdict.not_checked == 0, "{verdict:#?}");

    let toggle =
        "UPDATE pg_index SET indisready = NOT indisready WHERE indexrelid = 'hashed'::regclass";
    superuser.run(&format!("{toggle}; INSERT INTO buyer VALUES ('bob'); {toggle}"));
    assert_reports(&inspect(&target).unwrap(), Kind::Corrupt, "hashed finds");
}

#[test]
fn the_oracle_finds_a_commit_that_leaves_more_than_its_transaction_saw() {
    let (plain, dir) = (Plain::start(), scratch_dir());
    // The cursor's query runs, and writes, only during the commit.
    let statements = [
        ("control", "simple", "BEGIN"),
        ("rows", "simple", "DECLARE late CURSOR WITH HOLD FOR SELECT fixed.scribble(7)"),
        ("commit", "compared", "COMMIT"),
    ];
    let line = |(tick, (purpose, protocol, sql)): (u64, (&str, &str, &str))| {
        let entry = serde_json::json!({
            "began": 2 * tick, "ended": 2 * tick + 1, "session": 0, "connection": 0,
            "role": "app", "purpose": purpose, "protocol": protocol, "sql": sql,
        });
        format!("{entry}\n")
    };
    let path = dir.path().join("log");
    std::fs::write(&path, (0..).zip(statements).map(line).collect::<String>()).unwrap();
    let target = Target::plain(&like_a_group(&plain)).unwrap();
    let outcome = replay(&target, &Log::load(&path).unwrap()).unwrap();
    assert_reports(&outcome.verdict, Kind::CommitDiffers, "1 after: fixed.trail (7,");
}

#[test]
fn the_oracle_finds_a_member_that_differs_or_has_crashed() {
    let group = Group::start(3);
    let target = Target::group(group.dev()).unwrap();
    group.run("CREATE TABLE fare (pence int); INSERT INTO fare VALUES (900), (900)");
    let verdict = inspect(&target).unwrap();
    assert!(verdict.findings.is_empty(), "{verdict:#?}");

    let behind_its_back = format!(
        "host={} port=5432 user=interlock_system dbname=interlock options='-c interlock.applier=on'",
        group.data_dir(3).join("run").display()
    );
    Session::connect(&behind_its_back).unwrap().run(
        "INSERT INTO public.fare VALUES (900); ALTER TABLE public.fare ALTER pence SET STATISTICS 7;
         ALTER ROLE app SET work_mem = '5MB'",
    );
    let verdict = inspect(&target).unwrap();
    assert_reports(&verdict, Kind::RowsDiffer, "2 on member 1, 3 on member 3: public.fare (900)");
    assert_reports(&verdict, Kind::SchemasDiffer, "SET STATISTICS 7");
    assert_reports(&verdict, Kind::SchemasDiffer, "work_mem=5MB");

    let before = group.status(2).postgres_pid;
    group.kill_postgres(2);
    interlock_tests::wait_until("it has restarted", || group.status(2).postgres_pid != before);
    group.wait_online(&[2]);
    assert_reports(&inspect(&target).unwrap(), Kind::Stopped, "member 2");
}
