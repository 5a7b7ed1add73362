//! Faults strike a schema change that holds its table's lock in the group, while members are trying it.

use std::fs;

use interlock_dev::Process;
use interlock_replicator::Vote;
use interlock_tests::{Group, MemberId, Stopped, eventually, wait_until};
use nix::sys::signal::Signal;

use super::recovery::{POISON, SHORT_LOG, TABLES, leave_one_behind, void_without_member_2};
use super::voiding::{FAILS, wait_stuck};

/// Lasts for as long as its member has the file `gate`, as a large one takes hours.
const REWRITE: &str = "ALTER TABLE fare ALTER id TYPE bigint USING slow(id)";

/// Creates what [`REWRITE`] needs.
pub fn create_gated_fares(group: &Group) {
    group.superuser(1).run(
        &format!("CREATE FUNCTION read(text, int8, int8, bool) RETURNS text IMMUTABLE LANGUAGE internal AS '{}';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'", interlock_tests::read_file_symbol()),
    );
    group.run(
        "CREATE TABLE fare AS SELECT 1 id;
         CREATE FUNCTION slow(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             WHILE public.read('gate', 0, id, true) IS NOT NULL LOOP PERFORM public.nap(id * 0.1); END LOOP;
             RETURN id;
         END $$",
    );
    group.wait_until_acquainted();
}

fn close_gates(group: &Group, members: &[u64]) {
    members.iter().for_each(|&id| fs::write(group.data_dir(id).join("pg/gate"), "").unwrap());
}

fn open_gates(group: &Group, members: &[u64]) {
    members.iter().for_each(|&id| fs::remove_file(group.data_dir(id).join("pg/gate")).unwrap());
}

fn has_job(group: &Group, id: u64) -> bool {
    group.status(id).replication.is_some_and(|it| !it.jobs.is_empty())
}

fn wait_until_ready(group: &Group, id: u64) {
    wait_until(&format!("member {id} is ready"), || {
        let jobs = group.status(id).replication.map(|it| it.jobs).unwrap_or_default();
        jobs.iter().any(|it| it.votes.get(&MemberId(id)) == Some(&Vote::Ready))
    });
}

/// Waits until a backend of this member tries the rewrite.
fn worker(group: &Group, id: u64) -> Process {
    let holder = "SELECT DISTINCT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                  WHERE relation = 'fare'::regclass AND granted AND query LIKE '%replay%'";
    let operator = group.operator(id);
    let pid = eventually(|| operator.run(holder).pop().ok_or("its trial has not begun"));
    Process::with_id(pid.parse().unwrap()).unwrap()
}

#[test]
fn a_job_outlasts_a_cut_between_two_followers() {
    let group = Group::start(3);
    create_gated_fares(&group);
    let leader = group.leader();
    let [origin, deaf] = group.others(&[leader]).try_into().unwrap();
    let term = group.status(leader).term;
    close_gates(&group, &[leader, deaf]);
    let author = group.session(origin);
    let change = author.send(REWRITE);
    wait_until("the job is open", || has_job(&group, deaf));
    group.dev().cut(&[(MemberId(origin), MemberId(deaf))]).unwrap();
    wait_until("the cut has outlasted the wait for an absent origin", || {
        let others = group.status(deaf).replication.unwrap().others;
        others.iter().any(|it| it.member.0 == origin && it.silent_for.as_secs() >= 4)
    });
    open_gates(&group, &[leader, deaf]);
    // A follower that has taken the lead meanwhile is out of the other's reach.
    let outcome = change.wait();
    let has_kept_the_lead = group.leader() == leader && group.status(leader).term == term;
    assert!(outcome.is_ok() || !has_kept_the_lead, "{outcome:?}");
    group.heal();
    group.assert_identical();
}

#[test]
fn sales_go_on_while_a_majority_does_a_job_again_whose_trials_it_has_lost() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket ()");
    create_gated_fares(&group);
    let [seller, changer] = [1, 2].map(|id| group.session(id));
    let sell = || eventually(|| seller.try_run("INSERT INTO ticket DEFAULT VALUES"));
    close_gates(&group, &[1, 3]);
    let _change = changer.send(REWRITE);
    wait_until_ready(&group, 2);
    let workers = [2, 3].map(|id| worker(&group, id));
    close_gates(&group, &[2]);

    // The job's turn does not come there until that sale is applied.
    let stopped = Stopped::appliers(&group, &[2, 3]);
    sell();
    open_gates(&group, &[1]);
    wait_until("the job has committed", || !has_job(&group, 1));
    for worker in workers {
        [Signal::SIGTERM, Signal::SIGCONT].into_iter().for_each(|signal| worker.signal(signal));
        worker.wait_for_exit().unwrap();
    }
    drop(stopped);
    // More than may be answered ahead of the majority.
    (0..1200).for_each(|_| drop(sell()));
    assert!([2, 3].iter().all(|&id| group.status(id).applied < group.status(1).applied));
    open_gates(&group, &[2, 3]);
    group.assert_identical();
    assert_eq!(group.run("SELECT pg_typeof(id) FROM fare"), ["bigint"]);
}

/// The recipient needs the log from where the job began, and must be able to finish it.
#[test]
fn a_stuck_member_gives_its_database_while_a_large_job_is_open() {
    let group = Group::start_with(3, &[SHORT_LOG, FAILS]);
    group.run(TABLES);
    create_gated_fares(&group);
    leave_one_behind(&group);
    close_gates(&group, &[2]);
    let [changer, client] = [1, 1].map(|id| group.session(id));
    let _change = changer.send(&format!(
        "{REWRITE}, ADD note text;
         INSERT INTO fare SELECT n, repeat('x', 1000) FROM generate_series(1, 1500) n"
    ));
    wait_until_ready(&group, 1);
    let _commit = client.send(POISON);
    wait_stuck(&group, &[1, 2]);
    group.kill(2);
    group.restart(3);
    void_without_member_2(&group);
    wait_until("the job has ended", || !has_job(&group, 1) && !has_job(&group, 3));
    group.assert_identical_on(&[1, 3]);
    assert!([1, 1501].contains(&group.session(3).number("SELECT count(*) FROM fare")));
    assert_eq!(group.log(3).matches(" MB from member 1").count(), 1);
}

/// The appliers stand still while a check takes its locks.
#[test]
fn a_check_does_not_wait_at_its_mark_for_a_schema_change() {
    let group = Group::start(3);
    create_gated_fares(&group);
    close_gates(&group, &[2, 3]);
    let changer = group.session(1);
    let change = changer.send(REWRITE);
    wait_until_ready(&group, 1);
    [2, 3].into_iter().for_each(|id| _ = worker(&group, id));
    assert_ne!(group.operate(3, &["check"]).code, Some(0));
    open_gates(&group, &[2, 3]);
    change.wait().unwrap();
}

/// PostgreSQL sees that deadlock without a wait, so the worker is never found waiting.
#[test]
fn a_missed_job_gets_past_a_reader_that_waits_to_write() {
    let group = Group::start(3);
    group.run("CREATE TABLE fare (id int); CREATE TABLE other ()");
    let leader = group.leader();
    let away = group.others(&[leader])[0];
    let (changer, reader) = (group.session(leader), group.session(away));
    let watcher = group.operator(away);
    reader.run("BEGIN; TABLE fare");
    changer.run("BEGIN; CREATE INDEX ON fare (id)");
    let _write = reader.send("INSERT INTO fare VALUES (1)");
    wait_until("it waits", || !watcher.run("SELECT FROM pg_locks WHERE NOT granted").is_empty());
    group.pause(away);
    // This has the member evicted, so that it never hears of the stronger lock.
    group.session(leader).run("BEGIN; LOCK other; COMMIT");
    changer.run("ALTER TABLE fare ADD note text; COMMIT");
    group.resume(away);
    group.assert_identical();
    assert!(!group.log(away).contains("could not apply a commit"));
}

#[test]
fn an_advisory_lock_that_was_released_fails_no_commit_beside_a_job() {
    const HOLDS: &str = "SELECT pg_advisory_xact_lock(1)";
    const RELEASES: &str = "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)";
    let group = Group::in_mode(interlock_tests::Mode::Default, 1);
    create_gated_fares(&group);
    group.run("CREATE TABLE sale (id serial PRIMARY KEY)");
    let (author, seller, operator) = (group.session(1), group.session(1), group.operator(1));
    for (level, by_job, by_sale) in [
        ("READ COMMITTED", RELEASES, RELEASES),
        ("READ COMMITTED", HOLDS, RELEASES),
        ("REPEATABLE READ", HOLDS, RELEASES),
    ] {
        seller.run(&format!("BEGIN; {by_sale}; INSERT INTO sale DEFAULT VALUES"));
        author.run(&format!("BEGIN ISOLATION LEVEL {level}; {by_job}"));
        author.run("ALTER TABLE fare ALTER id TYPE int USING slow(id)");
        close_gates(&group, &[1]);
        let change = author.send("COMMIT");
        wait_until("the job is open", || has_job(&group, 1));
        let sale = seller.send("COMMIT");
        let is_open = "SELECT FROM pg_locks WHERE relation = 'sale'::regclass";
        let may_wait = level == "REPEATABLE READ";
        wait_until("the sale ends or is handed off", || {
            sale.is_answered() || may_wait && operator.run(is_open).is_empty()
        });
        group.run("INSERT INTO sale DEFAULT VALUES");
        open_gates(&group, &[1]);
        sale.wait().unwrap();
        change.wait().unwrap();
    }
}

#[test]
fn a_writer_waits_for_a_listed_row_that_the_trial_has_yet_to_write() {
    let group = Group::start_with(1, crate::transactions::bulk::SMALL);
    create_gated_fares(&group);
    // Each row has a claim for each column. Together they are too many to be reserved one by one.
    let columns: Vec<_> = (0..64).map(|it| format!("c{it} int UNIQUE")).collect();
    group.run(&format!("CREATE TABLE seat (id int PRIMARY KEY, {})", columns.join(", ")));
    let (loader, writer, operator) = (group.optimistic(1), group.session(1), group.operator(1));
    writer.run("BEGIN; INSERT INTO seat VALUES (0); SAVEPOINT s");
    let values = ["n"; 65].join(", ");
    loader.run(&format!(
        "BEGIN; {REWRITE}; INSERT INTO seat SELECT {values} FROM generate_series(1, 3000) n"
    ));
    close_gates(&group, &[1]);
    let load = loader.send("COMMIT");
    let sleepers = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the trial is at the gate", || !operator.run(sleepers).is_empty());

    let values =
        || operator.number("SELECT count(*) FROM interlock.locks WHERE mode = 'unique value'");
    let (before, duplicate) = (values(), writer.send("INSERT INTO seat VALUES (2900)"));
    wait_until("the writer has asked for its row", || duplicate.is_answered() || values() > before);
    open_gates(&group, &[1]);
    load.wait().unwrap();
    assert_eq!(duplicate.wait().unwrap_err().code, "23505");
    writer.run("ROLLBACK TO s; COMMIT");
    assert_eq!(writer.number("SELECT count(*) FROM seat"), 3001);
}

#[test]
fn a_missed_job_gets_past_readers_that_come_back_at_once() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    let group = Group::start(3);
    group.run("CREATE TABLE fare (id int); CREATE TABLE other ()");
    let leader = group.leader();
    let away = group.others(&[leader])[0];
    let (changer, watcher) = (group.session(leader), group.backdoor(away));
    let readers = [(); 4].map(|()| group.session(away));
    for reader in &readers {
        reader.run("SET interlock.consistency = local");
        reader.run("BEGIN; TABLE fare");
    }
    changer.run("BEGIN; CREATE INDEX ON fare (id)");
    let is_over = std::sync::Arc::new(AtomicBool::new(false));
    let readers = readers.map(|reader| {
        let is_over = is_over.clone();
        std::thread::spawn(move || {
            for sql in
                ["INSERT INTO fare VALUES (1)", "ROLLBACK", "BEGIN; TABLE fare"].iter().cycle()
            {
                if is_over.load(Relaxed) {
                    return;
                }
                let _ = reader.try_run(sql);
            }
        })
    });
    wait_until("they wait", || watcher.run("SELECT FROM pg_locks WHERE NOT granted").len() == 4);
    group.pause(away);
    group.session(leader).run("BEGIN; LOCK other; COMMIT");
    changer.run("ALTER TABLE fare ADD note text; COMMIT");
    group.resume(away);
    let has_failed = || group.log(away).contains("could not apply a commit");
    let column =
        "SELECT FROM pg_attribute WHERE (attrelid, attname) = ('public.fare'::regclass, 'note')";
    wait_until("it is through", || {
        has_failed() || watcher.try_run(column).is_ok_and(|it| !it.is_empty())
    });
    is_over.store(true, Relaxed);
    assert!(!has_failed());
    readers.into_iter().for_each(|it| it.join().unwrap());
    group.assert_identical();
}
