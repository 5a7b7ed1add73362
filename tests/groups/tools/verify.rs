//! `interlock verify` passes a sound group, and catches groups that were made unsound from
//! outside. Each anomaly is also planted on its own in the checker's tests.

use std::process::Command;

use interlock_tests::{
    Evidence, Group, Ordeal, Output, eventually, evidence_dir, interlock, run, wait_until,
};
use interlock_verify::check::Anomaly::{self, *};
use interlock_verify::check::check;
use interlock_verify::history::{Freshness, History, Mode, Statement, Transaction};
use interlock_verify::{Endpoint, Fault, Trial, prepare};

const RATE: u32 = 300;

/// What a seed draws depends on the kinds. They are listed, so that a new one changes no old run.
const FAULTS: &str = "--faults=kill,kill-majority,kill-all,stop,pause,partition,one-way,partial,\
    flap,cut-and-kill,postgres-crash,postgres-hang,slow,wipe,old-disk,amnesia,migrate,storm";

#[test]
fn a_short_run_passes_and_its_history_can_be_checked_again() {
    let dir = evidence_dir();
    let out = dir.path().to_str().unwrap();
    let arguments = [
        "verify",
        "--members=3",
        "--seconds=20",
        "--rate=300",
        "--seed=1",
        "--pause-max=60",
        "--mode=optimistic",
        FAULTS,
    ];
    let printed =
        interlock(&[&arguments[..], &["--workloads=cells", "--out", out]].concat()).succeeds();
    assert!(printed.starts_with("seed 1\n") && printed.contains("longest pause"), "{printed}");

    let path = dir.path().join("history.jsonl");
    let recheck = || interlock(&["verify", "--recheck", path.to_str().unwrap()]);
    recheck().succeeds();

    let mut history = History::load(&path).unwrap();
    history.audits[0].tables.receipts.clear();
    history.save(&path).unwrap();
    recheck().fails_with("the run with seed 1 failed");
}

#[test]
fn the_promises_hold_while_a_member_is_half_alive() {
    let dir = evidence_dir();
    for fault in ["large-packets", "hung-disk"] {
        let options = "--members=3 --seconds=2 --rate=100 --seed=1 --pause-max=60 --workloads=mutexes --mode=optimistic";
        let mut arguments =
            vec!["verify", "--faults", fault, "--out", dir.path().to_str().unwrap()];
        arguments.extend(options.split(' '));
        interlock(&arguments).succeeds();
    }
}

#[test]
fn the_promises_hold_for_the_readers_of_replicas_and_across_a_switch() {
    let dir = evidence_dir();
    for fault in ["replicas", "switch"] {
        let options = "--members=3 --replicas=1 --seconds=2 --rate=100 --seed=1 --pause-max=60 --workloads=mutexes,feed --mode=default";
        let mut arguments =
            vec!["verify", "--faults", fault, "--out", dir.path().to_str().unwrap()];
        arguments.extend(options.split(' '));
        interlock(&arguments).succeeds();

        let history = History::load(&dir.path().join("history.jsonl")).unwrap();
        let mut on_replica = history.transactions.iter().filter(|it| it.member == 4);
        assert!(on_replica.clone().any(Transaction::is_fresh_read));
        assert_eq!(on_replica.any(Transaction::is_acknowledged_write), fault == "switch");
    }
}

#[test]
fn members_come_back_with_their_databases_after_shortages_and_a_clock_that_is_set_back() {
    let dir = evidence_dir();
    for fault in ["full-disk", "out-of-memory", "stall", "clock"] {
        let options = "--members=3 --seconds=2 --rate=100 --seed=1 --pause-max=60 --workloads=cells --mode=default";
        let mut arguments =
            vec!["verify", "--faults", fault, "--out", dir.path().to_str().unwrap()];
        arguments.extend(options.split(' '));
        interlock(&arguments).succeeds();
    }
}

/// Each of these faults begins with a burst of schema changes, so some are caught in their vote.
#[test]
fn constraints_locks_schema_changes_and_a_restore_hold_under_faults() {
    let dir = evidence_dir();
    let faults = "--faults=kill,kill-all,pause,partition,postgres-crash,stutter";
    let arguments = [
        "verify",
        "--members=3",
        "--seconds=15",
        "--rate=500",
        "--seed=1",
        "--pause-max=60",
        "--mode=optimistic",
        faults,
    ];
    interlock(&[&arguments[..], &["--out", dir.path().to_str().unwrap()]].concat()).succeeds();

    let history = History::load(&dir.path().join("history.jsonl")).unwrap();
    let committed = history.transactions.iter().filter(|it| it.is_acknowledged_change());
    let statements: Vec<_> = committed.flat_map(Transaction::statements).collect();
    assert!(statements.iter().any(|it| matches!(it, Statement::Booking(_))));
    assert!(statements.iter().any(|it| matches!(it, Statement::Lock { .. })));
    assert!(statements.iter().any(|it| matches!(it, Statement::Schema(_))));
    assert!(statements.iter().any(|it| matches!(it, Statement::Enter(_))));
    assert!(history.restore.is_some_and(|restore| !restore.answers.is_empty()));
}

#[test]
fn with_locking_no_increment_is_lost_and_no_two_holders_commit_under_faults() {
    let dir = evidence_dir();
    let faults = "--faults=kill,kill-all,pause,partition,postgres-crash,stutter";
    let arguments = [
        "verify",
        "--members=3",
        "--seconds=15",
        "--rate=300",
        "--seed=1",
        "--pause-max=60",
        faults,
    ];
    let rest = ["--locking", "--out", dir.path().to_str().unwrap()];
    interlock(&[&arguments[..], &rest].concat()).succeeds();

    let history = History::load(&dir.path().join("history.jsonl")).unwrap();
    for is_read_committed in [false, true] {
        let has_entered = |it: &Transaction| {
            it.mode.is_read_committed() == is_read_committed
                && it.is_acknowledged_change()
                && it.statements().any(|it| matches!(it, Statement::Enter(_)))
        };
        assert!(history.transactions.iter().any(has_entered), "{is_read_committed}");
    }
}

#[test]
fn promises_hold_when_members_crash_without_a_reboot() {
    let dir = evidence_dir();
    let faults = "--faults=crash,crash-and-roll-back";
    let arguments = [
        "verify",
        "--members=3",
        "--seconds=15",
        "--rate=300",
        "--seed=1",
        "--pause-max=60",
        "--mode=optimistic",
        faults,
    ];
    interlock(&[&arguments[..], &["--out", dir.path().to_str().unwrap()]].concat()).succeeds();
}

/// Runs `interlock verify` on three members, and returns its output and its history.
fn verify(dir: &Evidence, options: &str) -> (Output, History) {
    let mut arguments = vec!["verify", "--members=3", "--rate=300", "--seed=1", "--pause-max=60"];
    arguments.extend(options.split(' ').chain(["--out", dir.path().to_str().unwrap()]));
    let output = interlock(&arguments);
    let history = History::load(&dir.path().join("history.jsonl"));
    let history = history.unwrap_or_else(|error| panic!("{error:#}\n{}", output.stderr));
    (output, history)
}

#[track_caller]
fn holds_in(modes: &[Mode], options: &str) {
    let dir = evidence_dir();
    let (output, history) = verify(&dir, options);
    output.succeeds();
    let committed = history.transactions.iter().filter(|it| it.is_acknowledged_write());
    for mode in modes {
        assert!(committed.clone().any(|it| it.mode == *mode), "no commit in mode {mode:?}");
    }
    assert!(committed.clone().all(|it| modes.contains(&it.mode)));
    assert!(committed.clone().any(|it| it.freshness == Freshness::ByDefault));
}

const BRIEF_FAULTS: &str =
    "--seconds=12 --faults=kill,kill-all,pause,partition,postgres-crash,stutter";
const ALL_MODES: [Mode; 4] = [Mode::Default, Mode::RepeatableRead, Mode::Optimistic, Mode::Locking];

#[test]
fn the_promises_hold_under_faults_in_the_default_mode() {
    holds_in(&[Mode::Default], &format!("--mode=default {BRIEF_FAULTS}"));
}

#[test]
fn the_promises_hold_under_faults_at_repeatable_read() {
    holds_in(&[Mode::RepeatableRead], &format!("--mode=repeatable-read {BRIEF_FAULTS}"));
}

#[test]
fn the_promises_hold_under_faults_in_a_mixture_of_modes() {
    holds_in(&ALL_MODES, BRIEF_FAULTS);
}

/// Without faults, nothing excuses a sale's COMMIT that fails.
#[test]
fn no_rival_fails_a_commit_in_a_mixture_of_modes() {
    holds_in(&ALL_MODES, "--seconds=8 --no-faults --workloads=bookings,locks,mutexes,schema");
}

#[test]
fn serializable_transactions_make_no_cycle_under_faults() {
    let dir = evidence_dir();
    let (output, history) =
        verify(&dir, "--seconds=4 --faults=kill,partition --workloads=serializable");
    output.succeeds();
    assert!(history.audits.iter().all(|it| !it.tables.items.is_empty()));
}

/// Clients that ask for nothing get neither locks nor synchronized snapshots from this group.
#[test]
fn it_catches_a_group_whose_defaults_were_changed() {
    let dir = evidence_dir();
    let (output, history) = verify(
        &dir,
        "--mode=default --seconds=5 --faults=slow --workloads=cells \
         --set=postgres.settings.interlock.optimistic=on \
         --set=postgres.settings.interlock.consistency=auto",
    );
    output.fails_with("the run with seed 1 failed");
    assert_finds(&history, &[StaleByDefault, RivalFailedCommit]);
}

#[test]
fn it_catches_a_sequence_that_leases_ranges() {
    let group = Group::start(3);
    let trial = Trial::on(group.dev(), 1, RATE).unwrap();
    eventually(|| group.session(1).try_run("ALTER SEQUENCE verify.receipts_drawn_seq CACHE 1000"));
    let receipts = |id| group.session(id).number("SELECT count(*) FROM verify.receipts");
    let before = receipts(1);
    wait_until("the clients have been busy", || receipts(1) > before + 500);
    assert_finds(&trial.finish(), &[SequenceOutOfOrder]);
}

/// A machine that is too busy explains these too, so the record is made to look like one of a fast machine.
#[test]
fn it_catches_conflicts_that_have_no_rival() {
    let group = Group::start(1);
    let trial = Trial::on(group.dev(), 1, RATE).unwrap();
    let session = group.session(1);
    let sabotage = "CREATE SEQUENCE raised;
         CREATE FUNCTION lose() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN PERFORM nextval('raised'); RAISE serialization_failure; END $$;
         CREATE TRIGGER lose BEFORE INSERT ON verify.stamps EXECUTE FUNCTION lose()";
    eventually(|| session.try_run(sabotage));
    wait_until("stamps have failed", || session.number("SELECT last_value FROM raised") > 10);
    let mut history = trial.finish();
    history.transactions.retain(|it| it.error().is_none_or(|error| error.code == "40001"));
    history.transactions.iter_mut().for_each(|it| it.ended = it.began + 1);
    assert_finds(&history, &[UnexplainedError]);
}

#[track_caller]
fn assert_finds(history: &History, expected: &[Anomaly]) {
    let findings = check(history);
    for anomaly in expected {
        assert!(findings.anomalies().contains(anomaly), "no {anomaly} among:\n{findings}");
    }
}

#[test]
fn it_catches_a_split_brain() {
    let halves = [Group::start(1), Group::start(1)];
    let endpoint = |(id, half): (u64, &Group)| Endpoint::new(id, &half.url(1)).unwrap();
    let endpoints: Vec<_> = (1..).zip(&halves).map(endpoint).collect();
    endpoints.iter().for_each(|endpoint| prepare(endpoint).unwrap());

    let mut trial = Trial::start(endpoints, 1, RATE).unwrap();
    trial.forbid_writes("member 2 is cut off", &[2], || {
        let writes = || halves[1].session(1).number("SELECT count(*) FROM verify.receipts");
        let before = writes();
        wait_until("the minority has written", || writes() > before + 300);
    });
    assert_finds(&trial.finish(), &[LostCommit, LostUpdate, UnequalMembers, MinorityWrite]);
}

/// Runs `sql` on one member's PostgreSQL as the member itself does, so that it is not replicated.
fn behind_the_back_of(group: &Group, id: u64, sql: &str) {
    let mut psql = Command::new("psql");
    psql.env("PGOPTIONS", "-c interlock.applier=on -c session_replication_role=replica");
    psql.args(["-XU", "interlock_system", "-d", "interlock", "-p", "5432", "-c", sql]);
    psql.arg("-h").arg(group.data_dir(id).join("run"));
    // The member rightly cancels whatever holds up an applier. Any other failure is final.
    let uncancelled = || {
        let output = run(&mut psql);
        if output.stderr.contains("canceling statement") { Err(output) } else { Ok(output) }
    };
    eventually(uncancelled).succeeds();
}

#[test]
fn it_catches_one_member_that_was_changed_behind_its_back() {
    let group = Group::start(3);
    let trial = Trial::on(group.dev(), 1, RATE).unwrap();
    // No client writes this cell, so the member goes on applying, and shows it to readers.
    behind_the_back_of(&group, 2, "UPDATE verify.cells SET number = 1 WHERE cell = 2");
    behind_the_back_of(&group, 2, "DELETE FROM verify.trains WHERE train = 9999");
    let receipts = || group.session(2).number("SELECT count(*) FROM verify.receipts");
    let before = receipts();
    wait_until("the clients have been busy", || receipts() > before + 2000);
    assert_finds(&trial.finish(), &[UnequalMembers, DirtyRead]);
}

#[test]
fn it_catches_a_divergence_that_the_member_healed_by_itself() {
    let group = Group::start(3);
    let mut trial = Trial::on(group.dev(), 1, RATE).unwrap();
    behind_the_back_of(&group, 2, "TRUNCATE verify.cells");
    wait_until("it has noticed", || group.log(2).contains("cannot apply a certified change"));
    trial.await_writes(&[2]).unwrap();
    assert_finds(&trial.finish(), &[MemberBroke]);
}

#[test]
fn it_catches_changes_that_no_client_of_its_own_made() {
    let group = Group::start(1);
    let trial = Trial::on(group.dev(), 1, RATE).unwrap();
    // Cell 3 is written only by one-shot statements, which leave one receipt each.
    let receipts = "(SELECT id FROM verify.receipts WHERE cell = 3 AND number = $)";
    let session = group.session(1);
    let written = || session.number("SELECT number FROM verify.cells WHERE cell = 3");
    wait_until("there are receipts to forge", || written() >= 2);
    session.run(&format!(
        "DELETE FROM verify.receipts WHERE id = {};
         INSERT INTO verify.receipts SELECT gen_random_uuid(), cell, number, writer, previous, drawn
             FROM verify.receipts WHERE id = {};
         INSERT INTO verify.receipts (cell, number, writer, previous) VALUES (2, 1, 1e9, 0)",
        receipts.replace('$', "1"),
        receipts.replace('$', "2"),
    ));
    behind_the_back_of(&group, 1, "INSERT INTO verify.tickets VALUES (1e9, 1)");
    let expected =
        [LostCommit, DoubleApply, RepeatedSequenceValue, PhantomCommit, ForeignKeyViolation];
    assert_finds(&trial.finish(), &expected);
}

/// The random run above does not draw these two.
#[test]
fn a_leader_that_wakes_deposed_serves_no_stale_read_and_a_proposal_sent_twice_counts_once() {
    let group = Group::start(3);
    let mut ordeal = Ordeal::start(&group);
    for _ in 0..2 {
        ordeal.endure(Fault::Oust(group.leader()));
        ordeal.endure(Fault::LoseAnswers(group.follower()));
    }
    ordeal.finish();
}
