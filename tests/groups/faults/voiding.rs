//! A commit that no member can apply is voided, and one that a client may have seen only by order.

use interlock_dev::MemberId;
use interlock_tests::{
    Group, Load, Machine, Output, Pending, Session, State, Stopped, eventually, interlock,
    wait_until,
};

pub const FAILS: &str = "postgres.settings.interlock.rehearse_error_on=poison";
const CRASHES: &str = "postgres.settings.interlock.rehearse_crash_on=poison";
pub const IS_CURED: &str = "postgres.settings.interlock.rehearse_error_on=nothing";
const TABLES: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
                      CREATE TABLE poison (n int); INSERT INTO seat VALUES (1, 'ann')";
const POISONED: &str = "DELETE FROM seat WHERE id = 1; INSERT INTO poison VALUES (1)";
const VOIDED: &str =
    "SELECT summary, by_operator FROM interlock.voided WHERE part = 0 ORDER BY position";
const SUMMARY: &str = "1 insert in public.poison, 1 delete in public.seat";
const BULK: &str =
    "CREATE TABLE bulk (filler text); ALTER TABLE bulk ALTER filler SET STORAGE EXTERNAL";
/// It is too small to be a job.
const FILLER: &str = "INSERT INTO bulk VALUES (repeat('x', 900000))";
const TRANSFER: &str = "receiving the database";

fn start(members: u64, settings: &[&str]) -> Group {
    let group = Group::start_with(members, settings);
    group.run(TABLES);
    group.members().into_iter().for_each(|id| drop(group.session(id).run("SELECT FROM seat")));
    group
}

/// Takes effect when the member next starts.
fn set(group: &Group, id: u64, setting: &str) {
    group.dev().set(MemberId(id), &setting.parse().unwrap()).unwrap();
}

fn restart_with(group: &Group, id: u64, setting: &str) {
    group.stop(id);
    set(group, id, setting);
    group.restart(id);
    group.wait_online(&group.members());
    wait_until("it votes again", || !group.status(id).suspect);
}

/// Returns the transaction's id, and its commit, which is in the log of member `id`.
fn commit_poison(group: &Group, id: u64, client: &Session) -> (String, Pending) {
    let name = client.value(&format!("BEGIN; {POISONED}; SELECT interlock.transaction_id()"));
    let certified = || group.status(id).replication.unwrap().tally.commits;
    let (before, commit) = (certified(), client.send("COMMIT"));
    wait_until("it is certified", || certified() > before || commit.is_answered());
    (name, commit)
}

fn outcome(session: &Session, name: &str) -> String {
    eventually(|| session.try_run(&format!("SELECT interlock.outcome('{name}')"))).concat()
}

pub fn command(group: &Group, id: u64, arguments: &[&str]) -> Output {
    let config = group.dev().config_path(MemberId(id)).display().to_string();
    interlock(&[arguments, &["--config", &config]].concat())
}

/// Waits until all of `members` have reported, and returns the position that they are stuck at.
pub fn wait_stuck(group: &Group, members: &[u64]) -> String {
    members.iter().for_each(|&id| group.wait_for_state(id, State::Stuck));
    let stuck = || group.status(members[0]).replication?.stuck;
    let is_full = |it: &interlock_member::StuckCommit| it.reported.len() == members.len();
    eventually(|| stuck().filter(is_full).ok_or("not all have reported")).position.to_string()
}

/// Waits until the others no longer take a member that was killed for one that is running.
pub fn wait_for_silence(group: &Group, hearers: &[u64], of: u64) {
    for &id in hearers {
        wait_until("it is missed", || {
            let others = group.status(id).replication.map(|it| it.others).unwrap_or_default();
            others.iter().all(|it| it.member.0 != of || it.silent_for.as_secs() >= 2)
        });
    }
}

fn assert_voided(group: &Group, expected: &[&str]) {
    group.wait_online(&group.members());
    for id in group.members() {
        assert_eq!(eventually(|| group.superuser(id).try_run(VOIDED)), expected, "member {id}");
        assert_eq!(group.session(id).run("SELECT * FROM seat WHERE id = 1"), ["1|ann"]);
        assert_eq!(group.session(id).number("SELECT count(*) FROM poison"), 0);
    }
}

#[test]
fn under_load_commits_that_all_fail_to_apply_are_voided_and_no_other_is_lost() {
    let group = start(3, &[FAILS, "replication.appliers=4"]);
    let load = Load::start(&group);
    let mut names = Vec::new();
    for id in [1, 2, 3, 1, 2, 3] {
        load.wait_for_commits_on(&[1, 2, 3], 20);
        let client = group.session(id);
        let name = client.value(&format!("BEGIN; {POISONED}; SELECT interlock.transaction_id()"));
        let error = client.fails("COMMIT", "58000");
        assert!(error.detail.contains("rehearsing a failure"), "{error:?}");
        assert_eq!(outcome(&client, &name), "aborted");
        names.push(name);
    }
    assert!(group.members().into_iter().all(|id| group.status(id).failures == 0));
    let saved = "SELECT transaction_id FROM interlock.voided
                 WHERE write_set LIKE '%poison%' ORDER BY position";
    assert_eq!(group.superuser(2).run(saved), names);
    group.session(2).fails(saved, "42501");

    // One reads the voids again, and one gets them with the database.
    group.kill_postgres(1);
    load.wait_for_commits_on(&[1], 20);
    group.wipe(3);
    group.restart(3);
    load.wait_for_commits_on(&[1, 2, 3], 20);
    load.finish(&group);
    assert_voided(&group, &[format!("{SUMMARY}|f").as_str(); 6]);
    assert_eq!(outcome(&group.session(3), &names[0]), "aborted");
    assert!(!group.log(1).contains(TRANSFER));
}

#[test]
fn a_question_that_was_logged_before_the_void_gets_the_answer_after_it() {
    let group = start(3, &[FAILS]);
    let (client, asker) = (group.session(1), group.local(1));
    let stopped = Stopped::appliers(&group, &[3]);
    let (name, commit) = commit_poison(&group, 1, &client);
    let in_flight = || group.status(1).replication.unwrap().in_flight;
    let question = asker.send(&format!("SELECT interlock.outcome('{name}')"));
    wait_until("it is asked", || in_flight() == 2 || question.is_answered());
    drop(stopped);
    // On a very busy machine the member may have stopped serving first.
    match question.wait() {
        Ok(answer) => assert_eq!(answer, ["aborted"]),
        Err(error) => assert!(["25006", "08007"].contains(&&*error.code), "{error:?}"),
    }
    assert!(["58000", "08007"].contains(&&*commit.wait().unwrap_err().code));
    assert_voided(&group, &[&format!("{SUMMARY}|f")]);
}

#[test]
fn a_member_that_was_only_cut_off_completes_the_proof_when_it_is_back() {
    let group = start(3, &[FAILS]);
    group.partition(&[3]);
    wait_until("the others have a leader", || {
        group.status(1).leader_id.is_some_and(|it| it.0 != 3)
    });
    let client = group.session(1);
    let (_, commit) = commit_poison(&group, 1, &client);
    wait_stuck(&group, &[1, 2]);
    group.heal();
    assert!(commit.wait().is_err());
    assert_voided(&group, &[&format!("{SUMMARY}|f")]);
}

#[test]
fn while_a_member_is_missing_the_others_can_be_read_and_wait_for_an_order() {
    let group = start(5, &[FAILS]);
    group.stop(4);
    group.stop(5);
    group.wipe(5);
    let client = group.session(1);
    let (name, commit) = commit_poison(&group, 1, &client);
    let position = wait_stuck(&group, &[1, 2, 3]);
    assert_eq!(commit.wait().unwrap_err().code, "08007");

    // Neither a member that restarts, nor one that needs a donor, gets past it.
    group.restart(5);
    group.kill_postgres(2);
    wait_until("it has restarted", || group.status(2).failures == 1);
    wait_stuck(&group, &[1, 2, 3, 5]);
    for id in [1, 2] {
        let reader = group.local(id);
        assert_eq!(reader.value("SELECT buyer FROM seat"), "ann");
        assert_eq!(reader.value("SELECT state FROM interlock.this_member"), "stuck");
        reader.fails("INSERT INTO seat VALUES (2)", "25006");
    }
    let backup = group.dir().join("backup").display().to_string();
    assert!(command(&group, 2, &["backup", &backup]).succeeds().contains(&position));
    assert_eq!(group.status(1).failures, 0);

    let warning = command(&group, 1, &["void"]);
    assert!(warning.stdout.contains(SUMMARY) && warning.stdout.contains("acknowledged"));
    warning.fails_with("--accept-loss");
    command(&group, 1, &["void", "1", "--accept-loss"]).fails_with("not there");
    command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    assert_eq!(outcome(&group.session(2), &name), "unknown");
    group.run("INSERT INTO seat VALUES (2, 'bob')");

    group.restart(4);
    assert_voided(&group, &[&format!("{SUMMARY}|t")]);
    group.assert_identical();
    assert!(!group.log(4).contains(TRANSFER));
}

/// Member 3 frees a seat and sells it again, and dies. Voiding only the first would sell it twice.
#[test]
fn an_order_also_voids_what_saw_the_commit_and_the_member_that_applied_it_is_replaced() {
    let group = start(3, &[FAILS]);
    restart_with(&group, 3, IS_CURED);
    let (client, stopped) = (group.session(3), Stopped::appliers(&group, &[1, 2]));
    client.run(POISONED);
    let name =
        client.value("INSERT INTO seat VALUES (1, 'bob') RETURNING interlock.transaction_id()");
    group.stop(3);
    wait_for_silence(&group, &[1, 2], 3);
    drop(stopped);

    let position = wait_stuck(&group, &[1, 2]);
    let said = command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    assert!(said.contains("Some member did apply it") && said.contains("voided: 2"), "{said}");
    group.wait_online(&[1, 2]);
    group.restart(3);
    assert_voided(&group, &[&format!("{SUMMARY}|t"), "1 insert in public.seat|t"]);
    assert_eq!(outcome(&group.session(3), &name), "unknown");
    assert!(group.log(3).contains(TRANSFER));
    group.assert_identical();
}

#[test]
fn an_order_can_be_given_while_the_only_member_that_applied_the_commit_is_heard_but_cannot_hear() {
    let group = start(3, &[FAILS]);
    restart_with(&group, 3, IS_CURED);
    let (client, stopped) = (group.session(3), Stopped::appliers(&group, &[1, 2]));
    client.run(POISONED);
    group.dev().cut_one_way(&[1, 2].map(|from| (MemberId(from), MemberId(3)))).unwrap();
    group.wait_for_state(3, State::Minority);
    wait_for_silence(&group, &[3], 1);
    wait_for_silence(&group, &[3], 2);
    drop(stopped);

    let position = wait_stuck(&group, &[1, 2]);
    command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    eventually(|| group.try_session(1)?.try_run("UPDATE seat SET buyer = buyer"));
    group.heal();
    wait_until("it has given up its database", || group.log(3).contains(TRANSFER));
    assert_voided(&group, &[&format!("{SUMMARY}|t")]);
    group.assert_identical();
}

/// The second failing commit has not seen the first, so it takes an order of its own.
#[test]
fn a_commit_that_saw_two_which_are_voided_by_order_is_voided_once() {
    let group = start(3, &[FAILS]);
    restart_with(&group, 3, IS_CURED);
    let [ann, bob] = [3, 3].map(|id| group.session(id));
    bob.run("BEGIN; INSERT INTO poison VALUES (2)");
    let (stopped, origin) = (Stopped::appliers(&group, &[1, 2]), Stopped::appliers(&group, &[3]));
    let (_, anns) = commit_poison(&group, 3, &ann);
    let certified = || group.status(3).replication.unwrap().tally.commits;
    let (before, bobs) = (certified(), bob.send("COMMIT"));
    wait_until("it is certified", || certified() > before);
    drop(origin);
    [anns, bobs].into_iter().for_each(|commit| drop(commit.wait().unwrap()));
    ann.run("INSERT INTO seat VALUES (1, 'bob')");
    group.stop(3);
    wait_for_silence(&group, &[1, 2], 3);
    drop(stopped);

    let first = wait_stuck(&group, &[1, 2]);
    let said = command(&group, 1, &["void", &first, "--accept-loss"]).succeeds();
    assert!(said.contains("voided: 2"), "{said}");
    wait_until("both are stuck at the next", || {
        let stuck = |id| group.status(id).replication?.stuck;
        [1, 2].into_iter().all(|id| stuck(id).is_some_and(|it| it.position.to_string() != first))
    });
    let second = wait_stuck(&group, &[1, 2]);
    let said = command(&group, 1, &["void", &second, "--accept-loss"]).succeeds();
    assert!(said.contains("voided: 1"), "{said}");
    group.wait_online(&[1, 2]);
    group.restart(3);
    let first = format!("{SUMMARY}|t");
    assert_voided(&group, &[&first, "1 insert in public.poison|t", "1 insert in public.seat|t"]);
    group.assert_identical();
}

#[test]
fn a_member_that_missed_an_order_and_is_stuck_at_a_later_commit_does_not_show_the_voided_one() {
    let group = start(3, &[FAILS]);
    group.run(&format!("CREATE TABLE venom (n int); {BULK}"));
    group.assert_identical();
    group.stop(3);
    let ([ann, bob], loaders) =
        ([1, 1].map(|id| group.session(id)), [(); 14].map(|()| group.local(1)));
    bob.run("BEGIN; INSERT INTO poison VALUES (2); INSERT INTO venom VALUES (2)");
    let stopped = Stopped::appliers(&group, &[1, 2]);
    let _anns = commit_poison(&group, 1, &ann);
    let certified = || group.status(1).replication.unwrap().tally.commits;
    let (before, _bobs) = (certified(), bob.send("COMMIT"));
    wait_until("it is certified", || certified() > before);
    // These put the void further ahead than a replicator reads of its own accord.
    let _bulk = loaders.each_ref().map(|it| it.send(FILLER));
    wait_until("they are sent", || group.status(1).replication.unwrap().in_flight >= 16);
    drop(stopped);
    let first = wait_stuck(&group, &[1, 2]);
    wait_for_silence(&group, &[1, 2], 3);
    command(&group, 1, &["void", &first, "--accept-loss"]).succeeds();

    set(&group, 3, "postgres.settings.interlock.rehearse_error_on=venom");
    group.restart(3);
    group.wait_for_state(3, State::Stuck);
    assert_eq!(group.local(3).run("TABLE seat"), ["1|ann"]);
    assert!(group.log(3).contains("it holds a commit that was voided"));
    let second = wait_stuck(&group, &[1, 2, 3]);
    command(&group, 1, &["void", &second, "--accept-loss"]).succeeds();
    group.assert_identical();
}

/// No member that serves sees the holder's member restart, and that one is stuck before it serves.
#[test]
fn a_fence_falls_although_its_member_restarted_while_all_were_stuck() {
    let group = start(3, &[FAILS]);
    group.run("CREATE TABLE shelf (n int)");
    let (migration, client) = (group.session(3), group.session(1));
    group.stop(2);
    group.wait_online(&[1, 3]);
    migration.run("BEGIN; ALTER TABLE shelf ADD note text");
    let _commit = commit_poison(&group, 1, &client);
    wait_stuck(&group, &[1, 3]);
    group.kill(3);
    group.restart(3);
    let position = wait_stuck(&group, &[3, 1]);
    wait_for_silence(&group, &[3], 2);
    command(&group, 3, &["void", &position, "--accept-loss"]).succeeds();
    group.wait_online(&[1, 3]);
    wait_until("the fence falls", || group.status(1).replication.is_some_and(|it| it.fences == 0));
    group.session(1).run("INSERT INTO shelf VALUES (1)");
}

/// A member shows that it has left out a voided commit by a row with the void's position.
#[test]
fn no_void_in_a_backup_can_pass_for_one_of_the_restored_group() {
    let group = start(1, &[FAILS]);
    group.session(1).fails(POISONED, "58000");
    assert_voided(&group, &[&format!("{SUMMARY}|f")]);
    group.run("ALTER ROLE app PASSWORD 'secret'");
    group.superuser(1).run("GRANT SELECT ON interlock.voided TO app");
    let mut machine = Machine::bare();
    let backup = machine.path("backup").display().to_string();
    command(&group, 1, &["backup", &backup]).succeeds();
    machine.init(&["--from", &backup]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    assert_eq!(machine.session("secret").run("SELECT voided_at > 0 FROM interlock.voided"), ["f"]);
}

/// Checks of constraints read the newest rows, so these commits rely on one that their snapshots lack.
#[test]
fn an_order_also_voids_what_passed_a_constraint_thanks_to_the_commit() {
    let group = start(3, &[FAILS]);
    group.run(
        "CREATE TABLE booking (buyer text PRIMARY KEY, seat int UNIQUE);
         CREATE TABLE leg (buyer text PRIMARY KEY, stops int4range, EXCLUDE USING gist (stops WITH &&));
         CREATE TABLE train (id int PRIMARY KEY); CREATE TABLE stop (train int REFERENCES train);
         INSERT INTO booking VALUES ('ann', 1); INSERT INTO leg VALUES ('ann', '[1,5)');
         INSERT INTO train VALUES (1); INSERT INTO stop VALUES (1)",
    );
    restart_with(&group, 3, IS_CURED);
    let writers = [
        "INSERT INTO booking VALUES ('bob', 1)",
        "INSERT INTO leg VALUES ('bob', '[2,3)')",
        "DELETE FROM train",
    ]
    .map(|write| (group.session(3), write));
    // At any other level, a check that disagrees with the snapshot is a conflict, and nothing commits.
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    writers.iter().for_each(|(session, _)| drop(session.run(begin)));
    let (clerk, stopped) = (group.session(3), Stopped::appliers(&group, &[1, 2]));
    clerk.run(&format!("DELETE FROM booking; DELETE FROM leg; DELETE FROM stop; {POISONED}"));
    let outcomes = writers.map(|(session, write)| session.try_run(&format!("{write}; COMMIT")));
    assert!(outcomes.iter().all(Result::is_ok), "not all relied on it: {outcomes:?}");
    group.stop(3);
    wait_for_silence(&group, &[1, 2], 3);
    drop(stopped);

    let position = wait_stuck(&group, &[1, 2]);
    command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    group.wait_online(&[1, 2]);
    let rows = "SELECT array(SELECT buyer FROM booking), array(SELECT buyer FROM leg),
                       array(TABLE train), array(TABLE stop)";
    assert_eq!(group.synchronized(1).value(rows), "{ann}|{ann}|{1}|{1}");
    group.assert_identical_on(&[1, 2]);
}

/// The void lies further ahead than a replicator reads of its own accord.
#[test]
fn a_void_is_honored_after_a_power_cut_even_if_the_commit_would_now_succeed() {
    let group = start(3, &[FAILS]);
    group.run(BULK);
    group.stop(3);
    let (client, loaders) = (group.session(1), [(); 10].map(|()| group.local(1)));
    let stopped = Stopped::appliers(&group, &[1, 2]);
    let _poison = commit_poison(&group, 1, &client);
    let _bulk = loaders.each_ref().map(|it| it.send(FILLER));
    wait_until("it is logged", || group.status(1).replication.unwrap().tally.log_bytes > 9_000_000);
    drop(stopped);
    let position = wait_stuck(&group, &[1, 2]);
    wait_for_silence(&group, &[1], 3);

    let _stopped = Stopped::appliers(&group, &[1, 2]);
    command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    for id in [1, 2] {
        group.cut_power(id);
        set(&group, id, IS_CURED);
    }
    (1..=3).for_each(|id| group.restart(id));
    assert_voided(&group, &[&format!("{SUMMARY}|t")]);
    assert_eq!(group.session(2).number("SELECT count(*) FROM bulk"), 10);
    assert!((1..=3).all(|id| !group.log(id).contains(TRANSFER)));
}

#[test]
fn sales_go_on_without_an_operator_after_a_commit_that_crashes_postgres() {
    let group = start(3, &[CRASHES]);
    assert!(group.session(1).try_run(POISONED).is_err());
    wait_until("all have given it up", || {
        (1..=3).all(|id| group.log(id).contains("voiding the commit"))
    });
    assert_voided(&group, &[&format!("{SUMMARY}|f")]);
    eventually(|| group.try_session(2)?.try_run("UPDATE seat SET buyer = 'bob'"));
    group.assert_identical();
}

#[test]
fn a_commit_that_crashes_postgres_is_voided_again_when_its_client_tries_again() {
    let group = start(1, &[CRASHES]);
    let voided = format!("{SUMMARY}|f");
    for tries in 1..=2 {
        assert!(group.session(1).try_run(POISONED).is_err());
        wait_until("it is given up", || {
            group.log(1).matches("could not apply a commit").count() >= tries
        });
        assert_voided(&group, &vec![voided.as_str(); tries]);
    }
}

/// The commit is acknowledged, lost from the database in a crash, and then crashes every try.
#[test]
fn a_commit_that_crashes_postgres_only_after_it_was_acknowledged_waits_for_an_order() {
    let group = start(1, &["postgres.settings.wal_writer_delay=10s"]);
    let settings = group.data_dir(1).join("etc/postgresql.conf");
    let text = std::fs::read_to_string(&settings).unwrap();
    std::fs::write(settings, text + "\ninterlock.rehearse_crash_on = poison\n").unwrap();
    group.session(1).run(POISONED);
    group.kill_postgres(1);
    wait_until("it has restarted", || group.status(1).failures >= 1);
    // Its WAL may have been written after all.
    let has_it = || group.try_session(1)?.try_run("SELECT n FROM poison");
    wait_until("it is stuck, or has it", || {
        assert!(!group.log(1).contains("voiding the commit"));
        group.state(1) == Some(State::Stuck) || has_it().is_ok_and(|rows| rows == ["1"])
    });
}

#[test]
fn a_commit_that_crashes_postgres_is_found_and_can_be_voided_by_order() {
    let group = start(3, &[CRASHES]);
    group.stop(3);
    assert!(group.session(1).try_run(POISONED).is_err());
    wait_stuck(&group, &[1, 2]);
    group.restart(3);
    let position = wait_stuck(&group, &[1, 2, 3]);
    assert_eq!(group.local(2).value("SELECT buyer FROM seat"), "ann");
    let said = command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    assert!(said.contains("PostgreSQL crashes"), "{said}");
    assert_voided(&group, &[&format!("{SUMMARY}|t")]);
}

/// The member loses its trial between the job's commit in the log and its turn to apply it.
#[test]
fn a_large_schema_change_that_fails_only_at_its_commit_is_voided_and_saved_whole() {
    let group = start(1, &[]);
    group.run("CREATE TABLE other (n int); ALTER TABLE poison ADD pad text");
    group.run("CREATE TABLE gate (id int PRIMARY KEY)");
    group.lose_table_locks();
    let (migrator, reader) = (group.session(1), group.session(1));
    let fillers: Vec<_> = (0..130).map(|_| group.local(1)).collect();
    let name = migrator.value(
        "BEGIN; SELECT interlock.transaction_id();
         INSERT INTO poison SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n;
         ALTER TABLE poison ADD price int; ALTER INDEX gate_pkey SET TABLESPACE pg_default",
    );
    let stats = || group.status(1).replication.unwrap();
    // It gets its lock once the migrator has rolled back, and then keeps the trial waiting. The
    // group's table lock, which would be passed on to the trial, is lost.
    let reading = reader.send("BEGIN; SELECT FROM gate");
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    wait_until("the reader waits", || fillers[0].number(waiting) == 1);
    let _migration = migrator.send("COMMIT");
    reading.wait().unwrap();
    let is_waiting = |vote: &_| serde_json::json!(vote) == "waiting_for_lock";
    wait_until("it has all but ended", || {
        stats().jobs.iter().any(|it| it.votes.values().any(is_waiting))
    });
    group.slow(1, 1);
    let before = stats().tally.commits;
    let _filling: Vec<_> =
        fillers.iter().map(|it| it.send("INSERT INTO other VALUES (1)")).collect();
    wait_until("they are ahead of it", || stats().tally.commits >= before + 130);
    drop(reader);
    wait_until("it has committed", || stats().jobs.is_empty());
    group.kill(1);
    set(&group, 1, FAILS);
    group.restart(1);

    let position = wait_stuck(&group, &[1]);
    command(&group, 1, &["void", &position, "--accept-loss"]).succeeds();
    assert_voided(&group, &["2 schema changes, 20000 inserts in public.poison|t"]);
    assert!(
        group.superuser(1).number("SELECT sum(length(write_set)) FROM interlock.voided")
            > 20_000_000
    );
    assert_eq!(outcome(&group.session(1), &name), "unknown");
    assert_eq!(group.session(1).number("SELECT count(*) FROM other"), 130);
    group.session(1).fails("SELECT price FROM poison", "42703");
}

#[test]
fn a_member_that_alone_cannot_apply_a_commit_fetches_the_database() {
    let group = start(3, &[]);
    restart_with(&group, 3, FAILS);
    group.session(1).run(POISONED);
    wait_until("it has given up on its data", || group.log(3).contains(TRANSFER));
    group.assert_identical();
    assert_eq!(group.session(3).number("SELECT count(*) FROM poison"), 1);
    assert_eq!(group.superuser(3).run(VOIDED), [""; 0]);
}

#[test]
fn nothing_is_voided_if_the_missing_member_turns_out_to_apply_the_commit() {
    let group = start(3, &[FAILS]);
    group.stop(3);
    let client = group.session(1);
    let (name, _commit) = commit_poison(&group, 1, &client);
    wait_stuck(&group, &[1, 2]);
    set(&group, 3, IS_CURED);
    group.restart(3);
    wait_until("they have all got past it", || (1..=2).all(|id| group.log(id).contains(TRANSFER)));
    group.assert_identical();
    assert_eq!(outcome(&group.session(1), &name), "committed");
}

#[test]
fn a_member_that_was_removed_is_not_waited_for() {
    let group = start(3, &[FAILS]);
    let before = group.status(1).applied;
    group.dev().remove_member(MemberId(3)).unwrap();
    wait_until("its departure is logged", || group.status(1).applied > before);
    group.session(1).fails(POISONED, "58000");
}
