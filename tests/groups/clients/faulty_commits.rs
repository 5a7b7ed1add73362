//! knex takes any answer to its `COMMIT` for success, so that must outlast a fault of its member.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use interlock_tests::requests::*;
use interlock_tests::{
    Group, Raw, Session, SqlError, State, Stopped, eventually, optimistic_groups, wait_until,
};
use interlock_wire::frontend::{Request, Target};

use super::applications::node;
use super::losers::{TAKE_SEAT, box_office, lose_the_seat};

/// A block that lacks only its `COMMIT`. A busy machine can evict a member at any time.
fn sale(group: &Group, member: u64, sql: &str) -> Session {
    eventually(|| {
        let knex = group.try_session(member)?;
        knex.run("BEGIN;");
        knex.try_run(sql).map(|_| knex)
    })
}

fn await_loss_of_locks(group: &Group, member: u64) {
    let observer = group.superuser(group.others(&[member])[0]);
    let count = || observer.try_run("SELECT count(*) FROM interlock.locks");
    wait_until("its locks are gone", || count().is_ok_and(|it| it == ["0"]));
}

/// The `story` must end in a commit. A busy machine can move the lock manager at any time, and a new one cannot tell
/// what a member has missed. That is another story, which proves nothing of this one. Any other failure is final.
/// So is a second move, which is so rare that the story itself would be its cause.
fn commits_under_one_manager(story: impl Fn(&Group, u64, u64) -> Result<(), String>) {
    let stage = || {
        let group = box_office();
        let leader = group.leader();
        let manager = || {
            let evictions =
                |id| group.log(id).matches(&format!("evicting member {leader}")).count();
            (group.status(leader).term, [1, 2, 3].map(evictions))
        };
        let before = manager();
        story(&group, group.others(&[leader])[0], leader).inspect_err(|failure| {
            assert_ne!(manager(), before, "{failure}");
            println!("the lock manager has moved: {failure}");
        })
    };
    stage().or_else(|_| stage()).expect("the lock manager has moved in two groups of two");
}

/// Even under a new lock manager, no other error is right.
fn commit_or_conflict(answer: Result<Vec<String>, SqlError>) -> Result<(), String> {
    answer.map(drop).map_err(|error| {
        assert_eq!(error.code, "40001", "{error:?}");
        format!("{error:?}")
    })
}

fn run_on(group: &Group, member: u64, sql: &str) -> Vec<String> {
    eventually(|| group.try_session(member)?.try_run(sql))
}

#[test]
fn a_sale_that_knex_or_lucid_confirms_after_a_pause_of_its_member_is_stored() {
    commits_under_one_manager(|group, member, _| {
        let mut program = node("hesitate.js");
        program.arg(group.url(member)).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut program = program.spawn().unwrap();
        let mut lines = BufReader::new(program.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "ready");
        group.pause(member);
        await_loss_of_locks(group, member);
        writeln!(program.stdin.take().unwrap()).unwrap();
        group.resume(member);
        assert_eq!(lines.next().unwrap(), "confirmed");
        program.wait().unwrap();
        let stored = run_on(group, member, "SELECT buyer FROM seat WHERE id > 1 ORDER BY id");
        (stored == ["knex", "lucid"]).then_some(()).ok_or(format!("only {stored:?} is stored"))
    });
}

#[test]
fn a_commit_of_knex_outlasts_a_cut_whenever_it_is_sent() {
    commits_under_one_manager(|group, member, leader| {
        let [in_flight, meanwhile, afterwards] =
            [TAKE_SEAT, "INSERT INTO seat VALUES (2, 'bob')", "INSERT INTO seat VALUES (3, 'cy')"]
                .map(|sql| sale(group, member, sql));
        group.partition(&[member]);
        let in_flight = in_flight.send("COMMIT;");
        group.wait_for_state(member, State::Minority);
        let meanwhile = meanwhile.send("COMMIT;");
        await_loss_of_locks(group, member);
        run_on(group, leader, "SELECT");
        group.heal();
        let answers = [in_flight.wait(), meanwhile.wait(), afterwards.try_run("COMMIT;")];
        let stored = run_on(group, leader, "SELECT buyer FROM seat");
        assert_eq!(
            ["ann", "bob", "cy"].map(|it| stored.contains(&it.into())),
            answers.each_ref().map(Result::is_ok)
        );
        await_loss_of_locks(group, member);
        group.assert_identical();
        answers.into_iter().try_for_each(commit_or_conflict)
    });
}

#[test]
fn a_commit_of_knex_outlasts_its_members_lag() {
    commits_under_one_manager(|group, member, leader| {
        let knex = sale(group, member, TAKE_SEAT);
        let with_history =
            sale(group, member, "INSERT INTO seat VALUES (2); INSERT INTO booking VALUES (2)");
        let appliers = Stopped::appliers(group, &[member]);
        let seller = group.session(leader);
        wait_until("it lags", || {
            (0..20).for_each(|_| _ = seller.try_run("INSERT INTO booking VALUES (1)"));
            group.state(member) == Some(State::Lagging)
        });
        await_loss_of_locks(group, member);
        let commit = knex.send("COMMIT;");
        let other = with_history.send("COMMIT;");
        drop(appliers);
        let (other, answer) = (other.wait(), commit.wait());
        assert_eq!(
            run_on(group, leader, "SELECT buyer FROM seat WHERE id = 1") == ["ann"],
            answer.is_ok()
        );
        let second = run_on(group, leader, "SELECT FROM seat WHERE id = 2");
        assert_eq!(second.len() == 1, other.is_ok());
        await_loss_of_locks(group, member);
        commit_or_conflict(answer).and(commit_or_conflict(other))
    });
}

#[test]
fn a_commit_of_knex_fails_if_another_has_used_its_lock_meanwhile() {
    let group = box_office();
    group.run("INSERT INTO seat SELECT generate_series(2, 5)");
    let (member, leader) = (group.follower(), group.leader());
    let lock = |id| format!("SELECT FROM seat WHERE id = {id} FOR UPDATE");
    let sales: Vec<_> = (1..=5)
        .map(|id| sale(&group, member, &format!("{}; INSERT INTO seat VALUES (-{id})", lock(id))))
        .collect();
    group.partition(&[member]);
    await_loss_of_locks(&group, member);

    run_on(&group, leader, "UPDATE seat SET buyer = 'bob' WHERE id = 1");
    run_on(&group, leader, &format!("{}; INSERT INTO booking VALUES (2)", lock(2)));
    for (lock, ending) in [(lock(3), "COMMIT"), (lock(4), "ROLLBACK")] {
        eventually(|| {
            let keeper = sale(&group, leader, &lock);
            run_on(&group, leader, "INSERT INTO booking VALUES (3)");
            keeper.try_run(ending)
        });
    }
    let _holder = sale(&group, leader, &lock(5));
    run_on(&group, leader, "INSERT INTO booking VALUES (5)");
    group.heal();
    let codes: Vec<_> =
        sales.iter().map(|it| it.try_run("COMMIT;").map_err(|it| it.code)).collect();
    assert_eq!(codes, vec![Err("40001".to_owned()); sales.len()]);
    assert!(run_on(&group, leader, "SELECT id FROM seat WHERE id < 0").is_empty());
}

#[test]
fn a_commit_of_knex_fails_if_its_table_has_been_locked_meanwhile() {
    let group = box_office();
    let (member, leader) = (group.follower(), group.leader());
    let work = "INSERT INTO booking VALUES (1)";
    for (work, ending) in [(work, "ROLLBACK"), ("SELECT", "ROLLBACK"), (work, "SELECT")] {
        let knex = sale(&group, member, TAKE_SEAT);
        group.partition(&[member]);
        await_loss_of_locks(&group, member);
        let _keeper = eventually(|| {
            let keeper = sale(&group, leader, "LOCK seat IN SHARE MODE");
            run_on(&group, leader, work);
            keeper.try_run(ending).map(|_| keeper)
        });
        group.heal();
        knex.fails("COMMIT;", "40001");
    }
}

/// With knex's semicolons, a `COMMIT` waits until its member is back.
#[test]
fn a_writer_that_was_cut_off_does_not_pass_a_table_lock_that_was_rolled_back() {
    let group = box_office();
    group.run("CREATE TABLE note (seat int)");
    let (member, leader) = (group.follower(), group.leader());
    let optimistic = |sql| format!("SET LOCAL interlock.optimistic = on; {sql}");
    let [in_flight, afterwards, without_key, innocent] = [
        optimistic("INSERT INTO seat VALUES (2)"),
        optimistic(TAKE_SEAT),
        "INSERT INTO booking VALUES (1)".to_owned(),
        optimistic("INSERT INTO note VALUES (1)"),
    ]
    .map(|sql| sale(&group, member, &sql));
    group.partition(&[member]);
    let in_flight = in_flight.send("COMMIT;");
    run_on(&group, leader, "BEGIN; LOCK seat, booking IN SHARE MODE; TABLE seat; ROLLBACK");
    await_loss_of_locks(&group, member);
    group.heal();
    assert_eq!(in_flight.wait().unwrap_err().code, "40001");
    afterwards.fails("COMMIT;", "40001");
    without_key.fails("COMMIT;", "40001");
    innocent.run("COMMIT;");
    sale(&group, member, &optimistic(TAKE_SEAT)).run("COMMIT;");
}

#[test]
fn a_commit_of_knex_outlasts_a_cut_although_its_backend_needs_the_group() {
    commits_under_one_manager(|group, member, leader| {
        group.run(
            "INSERT INTO seat SELECT generate_series(2, 7);
         CREATE TABLE ticket (id int PRIMARY KEY, seat int REFERENCES seat INITIALLY DEFERRED)",
        );
        let [meanwhile, afterwards, overtaken] = [2, 4, 6].map(|id| {
            [(id, format!("booking VALUES ({id})")), (id + 1, format!("ticket VALUES ({id}, 1)"))]
                .map(|(id, row)| {
                    sale(
                        group,
                        member,
                        &format!("SELECT FROM seat WHERE id = {id} FOR UPDATE; INSERT INTO {row}"),
                    )
                })
        });
        group.partition(&[member]);
        let meanwhile = meanwhile.each_ref().map(|it| it.send("COMMIT;"));
        await_loss_of_locks(group, member);
        run_on(group, leader, "UPDATE seat SET buyer = 'bob' WHERE id = 6");
        run_on(group, leader, "BEGIN; SELECT FROM seat WHERE id = 7 FOR UPDATE; ROLLBACK");
        group.wait_for_state(member, State::Minority);
        group.heal();
        let answers = [meanwhile.map(|it| it.wait()), afterwards.map(|it| it.try_run("COMMIT;"))];
        let confirmed = answers.iter().flatten().flatten().count();
        overtaken.iter().for_each(|it| drop(it.fails("COMMIT;", "40001")));
        let stored =
            run_on(group, leader, "SELECT seat FROM booking UNION ALL SELECT id FROM ticket");
        assert_eq!(stored.len(), confirmed);
        await_loss_of_locks(group, member);
        group.assert_identical();
        (confirmed == 4).then_some(()).ok_or(format!("{answers:?}"))
    });
}

/// The one that stays has waited longer, so its patience would be the first to end.
#[test]
fn a_commit_that_waits_in_its_backend_ends_when_its_client_leaves() {
    commits_under_one_manager(|group, member, leader| {
        let operator = group.backdoor(member);
        let waiters = || {
            operator
                .run("SELECT FROM pg_stat_activity WHERE query = 'COMMIT;' AND state = 'active'")
                .len()
        };
        let stayer = sale(group, member, "INSERT INTO booking VALUES (1)");
        let mut leaver = Raw::connect(&group.url(member));
        leaver.exchange(&[query("BEGIN;")]);
        leaver.exchange(&[query("INSERT INTO booking VALUES (2)")]);
        group.partition(&[member]);
        group.wait_for_state(member, State::Minority);
        let commit = stayer.send("COMMIT;");
        wait_until("one waits", || commit.is_answered() || waiters() == 1);
        leaver.send(&[query("COMMIT;")]);
        wait_until("both wait", || commit.is_answered() || waiters() == 2);
        leaver.send(&[Request::Terminate]);
        drop(leaver);
        wait_until("one has ended", || waiters() < 2);
        group.heal();
        commit_or_conflict(commit.wait())?;
        assert_eq!(run_on(group, leader, "SELECT seat FROM booking"), ["1"]);
        Ok(())
    });
}

#[test]
fn psycopg_that_has_prepared_nothing_is_closed_when_it_loses_at_its_sync() {
    optimistic_groups();
    let group = box_office();
    group.run("CREATE TABLE payment (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)");
    let mut client = Raw::connect(&group.url(1));
    let fetch = |client: &mut Raw, sql| {
        let describe = Request::Describe(Target::Portal(b""));
        client.send(&[parse("", sql), bind(""), describe, EXECUTE, Flush]);
        client.replies_through("C");
    };
    fetch(&mut client, "INSERT INTO payment VALUES (1), (1)");
    assert_eq!(client.exchange(&[Sync]), "E:23505, Z:I");
    fetch(&mut client, TAKE_SEAT);
    lose_the_seat(&group);
    assert_eq!(client.exchange(&[Sync]), "E:40001, E:08006, closed");
}
