//! Members that serve reads, and neither vote nor take writes.

use std::process::{Command, Stdio};

use interlock_dev::{Link, Rig};
use interlock_tests::{
    Group, Load, Machine, MemberId, Raw, Session, SqlError, State, eventually, run, wait_until,
};

use super::operator::set_up;
use crate::faults::voiding::{FAILS, IS_CURED, command};

const SEATS: &str = "CREATE TABLE seat (id serial PRIMARY KEY, buyer text);
                     INSERT INTO seat (buyer) VALUES ('ann'), ('bob')";

/// A group with seats, and its replica.
fn with_replica(voters: u64) -> (Group, u64) {
    let group = Group::start(voters);
    group.run(SEATS);
    let replica = group.add_replica();
    (group, replica)
}

#[test]
fn a_replica_serves_synchronized_reads_and_never_votes() {
    let (group, replica) = with_replica(1);
    let (writer, reader) = (group.session(1), group.session(replica));
    for sale in 0..20 {
        writer.run(&format!("UPDATE seat SET buyer = '{sale}' WHERE id = 1"));
        assert_eq!(reader.number("SELECT buyer FROM seat WHERE id = 1"), sale);
    }
    group.cut_power(replica);
    writer.run("DELETE FROM seat WHERE id = 2");
    command(&group, 1, &["member", "promote", &replica.to_string()]).fails_with("is not online");
    group.restart(replica);
    assert_eq!(group.session(replica).number("SELECT count(*) FROM seat"), 1);

    let status = group.status(1);
    assert_eq!((status.voters, status.learners), (vec![MemberId(1)], vec![]));
    assert_eq!((status.replicas, status.size), (vec![MemberId(replica)], 1));
    group.assert_identical();
}

#[test]
fn a_replica_refuses_every_write_and_lock_and_its_session_goes_on() {
    let (group, replica) = with_replica(1);
    group.run("CREATE TABLE note (text text); CREATE MATERIALIZED VIEW sold AS TABLE seat");
    for session in [group.session(replica), group.optimistic(replica)] {
        for sql in [
            "INSERT INTO seat VALUES (3)",
            "INSERT INTO note VALUES ('no key')",
            "INSERT INTO seat SELECT generate_series(10, 5000)",
            "UPDATE seat SET buyer = NULL",
            "DELETE FROM seat",
            "TRUNCATE seat",
            "SELECT FROM seat FOR UPDATE",
            "BEGIN; LOCK seat; COMMIT",
            "SELECT nextval('seat_id_seq')",
            "SELECT setval('seat_id_seq', 99)",
            "SELECT pg_advisory_lock(1)",
            "SELECT pg_try_advisory_xact_lock(1)",
            "NOTIFY sold",
            "CREATE TABLE other ()",
            "ALTER TABLE seat ADD price int",
            "CREATE INDEX CONCURRENTLY ON seat (buyer)",
            "REFRESH MATERIALIZED VIEW sold",
        ] {
            session.fails(sql, "25006");
            session.run("ROLLBACK");
        }
        session.run("CREATE TEMP TABLE report AS TABLE seat; UPDATE report SET buyer = 'cy'");
        session.run("BEGIN; LOCK seat IN ACCESS SHARE MODE; TABLE seat; COMMIT");
        session.run("SELECT count(*) FROM pg_locks, pg_stat_activity");
    }
    assert_eq!(group.run("SELECT buyer FROM seat ORDER BY id"), ["ann", "bob"]);
    group.assert_identical();
}

#[test]
fn drivers_and_load_balancers_can_tell_a_replica_from_a_voter() {
    let (group, replica) = with_replica(1);
    let asked = "SELECT interlock.status()->>'id'";
    for (wish, id) in
        [("read-write", 1), ("primary", 1), ("read-only", replica), ("standby", replica)]
    {
        let url = format!("{}?target_session_attrs={wish}", group.superuser_url_of_all());
        let output = run(Command::new("psql").args(["-XAtc", asked, &url]));
        assert_eq!(output.stdout.trim(), id.to_string(), "{wish}");
    }
    for (id, answers) in [(1, ["off", "off", "f"]), (replica, ["on", "on", "t"])] {
        let questions = [
            "SHOW transaction_read_only",
            "SHOW default_transaction_read_only",
            "SELECT pg_is_in_recovery()",
        ];
        assert_eq!(questions.map(|it| group.session(id).value(it)), answers);
    }
    let mut driver = Raw::connect(&group.url(replica));
    for sql in ["SET application_name = 'report'", "DISCARD ALL"] {
        driver.query(sql);
        for name in ["in_hot_standby", "default_transaction_read_only"] {
            assert_eq!(driver.parameters[name], "on", "{name} after {sql}");
        }
    }
    for (id, wanted) in [(1, [true, true, false]), (replica, [false, true, true])] {
        let paths = ["/ready", "/ready/read", "/ready/replica"];
        let found = || paths.map(|it| group.admin(id).get(it).is_ok());
        wait_until("it answers as its role has it", || found() == wanted);
    }
}

#[test]
fn table_locks_and_schema_changes_wait_for_no_reader_on_a_replica() {
    let (group, replica) = with_replica(1);
    let report = group.repeatable_read(replica);
    report.run("BEGIN; TABLE seat");
    group.run("BEGIN; LOCK seat NOWAIT; COMMIT");
    group.run("ALTER TABLE seat ADD price int DEFAULT 7");
    assert_eq!(group.session(replica).number("SELECT sum(price) FROM seat"), 14);
    assert!(report.try_run("TABLE seat").is_err(), "the report has given way");
}

#[test]
fn the_group_does_not_wait_for_replicas_that_outnumber_it_and_apply_next_to_nothing() {
    let (group, replica) = with_replica(1);
    let slow = [replica, group.add_replica()];
    slow.iter().for_each(|&id| group.slow(id, 1));
    // Far more than answers may run ahead of a majority.
    group.run(
        "DO $$ BEGIN FOR sale IN 1..1500 LOOP
             UPDATE seat SET buyer = sale WHERE id = 1; COMMIT;
         END LOOP; END $$",
    );
    group.run("CREATE INDEX ON seat (buyer)");
    group.wait_for_state(replica, State::Lagging);
    slow.iter().for_each(|&id| group.slow(id, 0));
    group.wait_online(&slow);
    group.assert_identical();
}

#[test]
fn a_job_that_fails_only_on_a_replica_commits() {
    let (group, replica) = with_replica(1);
    group.backdoor(replica).run("UPDATE seat SET buyer = 'ann'");
    group.run("ALTER TABLE seat ADD UNIQUE (buyer)");
    eventually(|| {
        let buyers = group.try_session(replica)?.try_run("SELECT buyer FROM seat ORDER BY id")?;
        assert_eq!(buyers, ["ann", "bob"], "it has taken a voter's database");
        Ok::<_, SqlError>(())
    });
}

#[test]
fn a_commit_that_no_voter_can_apply_is_voided_without_a_replica_that_is_down() {
    let group = Group::start_with(1, &[FAILS]);
    group.run("CREATE TABLE poison (n int)");
    let replica = group.add_replica();
    group.kill(replica);
    group.session(1).fails("INSERT INTO poison VALUES (1)", "58000");
    group.restart(replica);
    group.wait_online(&[replica]);
    group.assert_identical();
}

#[test]
fn a_replica_shows_no_commit_that_the_voters_void() {
    let group = Group::start_with(3, &[FAILS]);
    group.run("CREATE TABLE poison (n int)");
    let replica = group.dev().add_replica().unwrap();
    group.kill(replica.0);
    group.dev().set(replica, &IS_CURED.parse().unwrap()).unwrap();
    group.restart(replica.0);
    let reader = group.local(replica.0);

    // The void waits for this member's report.
    let (absent, leader) = (group.follower(), group.leader());
    group.partition(&[absent]);
    let certified = || group.status(replica.0).replication.unwrap().tally.commits;
    let (before, writer) = (certified(), eventually(|| group.try_session(leader)));
    let _commit = writer.send("INSERT INTO poison VALUES (1)");
    wait_until("the replica has read it", || certified() > before);
    group.wait_for_state(leader, State::Stuck);
    assert_eq!(reader.run("TABLE poison"), [""; 0]);

    group.heal();
    wait_until("it is voided", || group.status(replica.0).replication.unwrap().tally.voided == 1);
    group.wait_online(&group.members());
    assert_eq!(group.status(replica.0).failures, 0);
    group.assert_identical();
}

#[test]
fn a_voter_keeps_no_extra_wal_for_a_replica_behind_a_narrow_link() {
    let group = Group::found(1, &["postgres.settings.max_wal_size=32MB"], &[Rig::Links]);
    let link = Link { bytes_per_s: Some(100_000), ..Link::default() };
    group.dev().set_link(MemberId(1), link).unwrap();
    group.dev().add_replica().unwrap();
    let voter = group.backdoor(1);
    wait_until("it is copied", || voter.number("SELECT count(*) FROM pg_replication_slots") == 1);
    wait_until("the voter has given up", || {
        let kept = "pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots";
        if voter.value(&format!("SELECT (SELECT {kept} LIMIT 1) < 48e6")) == "t" {
            voter.run("SELECT pg_create_restore_point('filler'), pg_switch_wal()");
        }
        group.log(1).contains("the WAL grows faster than it can be sent")
    });
}

#[test]
fn a_replica_frees_the_slots_of_its_own_dead_consumers_and_loses_none() {
    let (group, replica) = with_replica(1);
    group.stop(replica);
    group.dev().set(MemberId(replica), &"replication.slot_retention=1kB".parse().unwrap()).unwrap();
    group.restart(replica);
    group.wait_online(&[replica]);
    let voter = group.superuser(1);
    voter.run("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
    voter.run("SELECT pg_create_logical_replication_slot('unread', 'test_decoding')");
    voter.run("INSERT INTO seat (buyer) SELECT md5(n::text) FROM generate_series(1, 200) n");
    let mut consumer = Command::new("pg_recvlogical");
    consumer.args(["-d", &group.superuser_url(replica), "-S", "audit", "--start", "-n", "-f", "-"]);
    let mut consumer = consumer.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let held = || voter.number("SELECT count(*) FROM pg_replication_slots WHERE active");
    wait_until("the slot is held", || held() == 1);
    group.kill(replica);
    consumer.wait().unwrap();
    group.restart(replica);
    wait_until("the slot is free", || held() == 0);
    assert_eq!(
        voter.number("SELECT count(*) FROM pg_replication_slots WHERE wal_status = 'lost'"),
        0
    );
}

#[test]
fn the_manuals_example_does_what_it_says() {
    let page = include_str!("../../../docs/replicas.md");
    let blocks = |language| page.split("```").filter_map(move |it| it.strip_prefix(language));
    let group = Group::start(1);
    group.add_replica();
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("exec 2>&1\n{}", blocks("sh\n").collect::<String>())]);
    let printed = run(shell.env("GROUP", group.superuser_url_of_all()));
    assert_eq!(printed.stdout, blocks("text\n").collect::<String>());
}

#[test]
fn a_replica_without_the_voters_serves_only_local_reads() {
    let (group, replica) = with_replica(1);
    let (synchronized, local) = (group.session(replica), group.local(replica));
    group.partition(&[replica]);
    group.run("DELETE FROM seat");
    group.wait_for_state(replica, State::Minority);
    synchronized.fails("TABLE seat", "57P03");
    assert_eq!(local.number("SELECT count(*) FROM seat"), 2);
    group.heal();
    assert_eq!(group.session(replica).number("SELECT count(*) FROM seat"), 0);
}

#[test]
fn a_replica_serves_the_change_feed_and_backups() {
    let (group, replica) = with_replica(1);
    let url = group.superuser_url(replica);
    let receive = |arguments: &[&str]| {
        run(Command::new("pg_recvlogical").args(["-d", &url, "-S", "audit"]).args(arguments))
    };
    receive(&["--create-slot", "-P", "test_decoding"]).succeeds();
    group.run("INSERT INTO seat VALUES (3, 'cy')");
    let end = group.superuser(replica).value("SELECT pg_current_wal_lsn()");
    let output = receive(&["--start", "--no-loop", "--endpos", &end, "--file", "-"]);
    assert!(output.stdout.contains("buyer[text]:'cy'"), "{}", output.stderr);
    let confirmed = "SELECT confirmed_flush_lsn FROM pg_replication_slots";
    wait_until("the slot has moved", || group.superuser(1).value(confirmed) == end);

    let backup = group.dir().join("backup");
    group.dev().back_up(MemberId(replica), &backup).unwrap();
    let restored = group.dev().restore(&backup, &group.dir().join("restored")).unwrap();
    let session = Session::connect(&restored.url(MemberId(1)).unwrap()).unwrap();
    assert_eq!(session.number("SELECT count(*) FROM seat"), 3);
}

#[test]
fn a_replica_becomes_a_voter_under_load_and_keeps_its_sessions() {
    let (group, replica) = with_replica(2);
    let load = Load::start_on(&group, &[1, 2]).lighten();
    let session = group.local(replica);
    command(&group, 1, &["member", "promote", "9"]).fails_with("there is no member 9");
    for _repeated in 0..2 {
        // One that falls behind for a moment is refused.
        eventually(|| match command(&group, 1, &["member", "promote", &replica.to_string()]) {
            refusal if refusal.stderr.contains("is not online") => Err(refusal),
            output => Ok(output.succeeds()),
        });
    }
    wait_until("it takes writes", || group.admin(replica).get("/ready").is_ok());
    assert_eq!(group.status(replica).voters.len(), 3);
    load.finish(&group);

    group.kill(1);
    eventually(|| session.try_run("UPDATE seat SET buyer = 'cy'"));
    eventually(|| session.try_run("CREATE INDEX IF NOT EXISTS by_buyer ON seat (buyer)"));
    group.assert_identical_on(&[2, replica]);
}

#[test]
fn an_operator_adds_and_replaces_a_replica_and_cannot_mistake_it_for_a_voter() {
    let ([voter], password) = set_up();
    let (mut first, mut second) = (Machine::bare(), Machine::bare());
    first.join(&voter, &["add", "2", "--replica"]);
    first.start();
    first.wait_for_state(State::Online);
    first.session(&password).fails("CREATE TABLE seat ()", "25006");
    let table = voter.interlock(&["status"]).succeeds();
    assert!(table.contains("replica") && !table.contains("warning"), "{table}");
    first.interlock(&["can-stop"]).succeeds();

    let file = voter.path("unused.invitation").display().to_string();
    let invite = |words: &[&str], machine: &Machine| {
        let place = ["--address", &machine.peer_address(), "--invitation", &file];
        voter.interlock(&[&["member"], words, &place].concat())
    };
    invite(&["add", "2"], &first).fails_with("member 2 is a replica");
    invite(&["add", "1", "--replica"], &voter).fails_with("member 1 is no replica");
    invite(&["replace", "2", "3"], &second).fails_with("give --replica");

    second.join(&voter, &["replace", "2", "3", "--replica"]);
    second.start();
    second.wait_for_state(State::Online);
    let status = voter.admin().status().unwrap();
    assert_eq!((status.voters, status.replicas), (vec![MemberId(1)], vec![MemberId(3)]));
}
