//! Whatever is wrong with a minority, the others sell, locked rows included.
//!
//! Each fault here lasts until the test has seen that, so none of them asserts a speed.

use std::thread;
use std::time::Duration;

use interlock_dev::Process;
use interlock_dev::{Disk, Link, Rig};
use interlock_replicator::Vote;
use interlock_tests::{
    Group, MemberId, Session, SqlError, State, Stopped, eventually, optimistic_groups, wait_until,
};
use nix::sys::signal::Signal;

const TABLES: &str = "
    CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0), (2, 0), (3, 0);
    CREATE TABLE ticket (picture text); ALTER TABLE ticket ALTER picture SET STORAGE EXTERNAL";
const LOCK: &str = "BEGIN; SELECT FROM train WHERE id = 1 FOR UPDATE";
const LARGE_TICKET: &str = "INSERT INTO ticket VALUES (repeat('x', 5000))";

/// A group with the tables on all members, and one of its followers.
fn start(rigs: &[Rig]) -> (Group, u64) {
    let group = Group::start_rigged(3, rigs);
    group.run(TABLES);
    group.assert_identical();
    let follower = group.follower();
    (group, follower)
}

/// Commits `sql` through `member`, however often that takes.
fn insist(group: &Group, member: u64, sql: &str) {
    eventually(|| group.try_session(member)?.try_run(&format!("SET lock_timeout = '5s'; {sql}")));
}

fn sell_locked_row(group: &Group, member: u64) {
    insist(
        group,
        member,
        &format!("{LOCK}; UPDATE train SET sold = sold + 1 WHERE id = 1; COMMIT"),
    );
}

fn fill_backlog(session: &Session) {
    for _ in 0..100 {
        eventually(|| session.try_run("INSERT INTO ticket VALUES (repeat('x', 100000))"));
    }
}

#[test]
fn a_leader_that_loses_large_packets_is_replaced() {
    let (group, follower) = start(&[Rig::Links]);
    let leader = group.leader();
    group.dev().set_link(MemberId(leader), Link::WRONG_MTU).unwrap();
    wait_until("a large sale commits under another leader", || {
        insist(&group, follower, LARGE_TICKET);
        group.leader() != leader
    });
    group.dev().set_link(MemberId(leader), Link::default()).unwrap();
    group.assert_identical();
}

/// Its pauses are too short for an election, and the sales too few for the group to count as busy.
#[test]
fn a_leader_that_is_starved_of_its_processor_is_replaced() {
    let (group, follower) = start(&[]);
    let leader = group.leader();
    let process = group.dev().process(MemberId(leader)).unwrap();
    thread::scope(|scope| {
        let sales = scope.spawn(|| {
            wait_until("another member leads", || {
                insist(&group, follower, "INSERT INTO ticket VALUES ('')");
                group.status(follower).leader_id.is_some_and(|it| it.0 != leader)
            });
        });
        while !sales.is_finished() {
            for (signal, ms) in [(Signal::SIGSTOP, 300), (Signal::SIGCONT, 40)] {
                process.signal(signal);
                thread::sleep(Duration::from_millis(ms));
            }
        }
    });
    insist(&group, follower, "INSERT INTO ticket VALUES ('')");
    group.assert_identical();
}

#[test]
fn a_follower_that_loses_large_packets_loses_its_locks() {
    let (group, sick) = start(&[Rig::Links]);
    let ann = group.session(sick);
    let bob = group.session(sick);
    ann.run(&format!("{LOCK}; {LARGE_TICKET}; UPDATE train SET sold = 100 WHERE id = 1"));
    group.dev().set_link(MemberId(sick), Link::WRONG_MTU).unwrap();
    // The relay takes a moment to hear of the fault, so the first sales may pass.
    let mut ticket = bob.send(LARGE_TICKET);
    let sale = ann.send("COMMIT");
    wait_until("it has stepped aside, and blames its link", || {
        if ticket.is_answered() {
            ticket = bob.send(LARGE_TICKET);
        }
        group.status(sick).reason.is_some_and(|it| it.contains("MTU"))
    });
    let healthy = group.others(&[sick])[0];
    sell_locked_row(&group, healthy);

    group.dev().set_link(MemberId(sick), Link::default()).unwrap();
    let _ = sale.wait();
    group.wait_online(&group.members());
    // A commit that went unanswered may still be on its way. It is not behind this one.
    insist(&group, sick, "INSERT INTO ticket VALUES ('')");
    group.assert_identical();
    let sold = group.synchronized(healthy).number("SELECT sold FROM train WHERE id = 1");
    assert_ne!(sold, 100, "the first holder committed last");
}

/// Nothing commits meanwhile, so only a pulse can show that the member is behind.
#[test]
fn a_member_whose_disk_hangs_loses_a_lock_that_others_want() {
    let (group, sick) = start(&[Rig::Disks]);
    let ann = group.session(sick);
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(7); UPDATE train SET sold = 100 WHERE id = 2");
    group.dev().set_disk(MemberId(sick), Disk::HUNG).unwrap();
    insist(&group, group.others(&[sick])[0], "SELECT pg_advisory_xact_lock(7)");

    group.dev().set_disk(MemberId(sick), Disk::default()).unwrap();
    group.wait_online(&[sick]);
    assert!(ann.try_run("COMMIT").is_err(), "it committed without its lock");
    group.assert_identical();
}

#[test]
fn a_member_whose_disk_hangs_loses_its_fences() {
    let (group, sick) = start(&[Rig::Disks]);
    let healthy = group.others(&[sick])[0];
    let ann = group.session(sick);
    let pid = ann.process_id("BEGIN; ALTER TABLE ticket ADD note text; SELECT pg_backend_pid()");
    wait_until("the fence stands", || group.status(healthy).replication.unwrap().fences == 1);
    let stopped = Stopped::new([pid]);
    group.dev().set_disk(MemberId(sick), Disk::HUNG).unwrap();
    insist(&group, healthy, "SET interlock.retries = 0; INSERT INTO ticket VALUES ('sold')");

    drop(stopped);
    group.dev().set_disk(MemberId(sick), Disk::default()).unwrap();
    group.assert_identical();
}

#[test]
fn a_member_that_is_too_far_behind_to_read_of_a_new_manager_keeps_its_advisory_locks() {
    let (group, slow) = start(&[]);
    let leader = group.leader();
    let (ann, bob) = (group.session(slow), group.session(group.others(&[leader, slow])[0]));
    ann.run("SELECT pg_advisory_lock(1)");
    let appliers = Stopped::appliers(&group, &[slow]);
    fill_backlog(&bob);
    group.stop(leader);
    assert_eq!(eventually(|| bob.try_run("SELECT pg_try_advisory_xact_lock(1)")), ["f"]);
    drop(appliers);
}

#[test]
fn a_slow_leader_does_not_keep_the_lock_of_a_sale_that_has_committed() {
    let (group, other) = start(&[]);
    let slow = group.leader();
    let ann = group.session(slow);
    ann.run(&format!("{LOCK}; UPDATE train SET sold = 1 WHERE id = 1"));
    let appliers = Stopped::appliers(&group, &[slow]);
    let _sale = ann.send("COMMIT");
    let bob = group.synchronized(other);
    wait_until("it has committed", || {
        bob.try_run("SELECT max(sold) FROM train").is_ok_and(|it| it == ["1"])
    });
    wait_until("it has handed over", || {
        let _ = bob.try_run("INSERT INTO ticket VALUES ('')");
        group.leader() != slow
    });
    sell_locked_row(&group, other);
    drop(appliers);
    group.assert_identical();
}

/// Its lock is why nothing commits, so the leader must measure its distance without commits.
#[test]
fn a_far_follower_that_holds_a_wanted_row_steps_aside_although_nothing_commits() {
    let (group, far) = start(&[Rig::Links]);
    let near = group.others(&[far])[0];
    let queue_up = || -> Result<_, SqlError> {
        let (ann, bob) = (group.try_session(far)?, group.try_session(near)?);
        ann.try_run(LOCK)?;
        Ok((bob.send(&format!("{LOCK}; ROLLBACK")), ann, bob))
    };
    let mut queue = Some(eventually(queue_up));
    group.dev().set_link(MemberId(far), Link { delay_ms: 60, ..Link::default() }).unwrap();
    wait_until("it has stepped aside", || {
        // A member that falls silent for a moment loses its locks, and is then in nobody's way.
        queue.take_if(|(sale, ..)| sale.is_answered());
        if queue.is_none() {
            queue = queue_up().ok();
        }
        group.status(far).state == State::Lagging
    });
    drop(queue);
    sell_locked_row(&group, near);
    group.dev().set_link(MemberId(far), Link::default()).unwrap();
    group.assert_identical();
}

#[test]
fn a_job_outlasts_a_cut_between_two_followers() {
    let (group, origin) = start(&[]);
    group.lose_table_locks();
    let leader = group.leader();
    let deaf = group.others(&[leader, origin])[0];
    let (author, reader) = (group.session(origin), group.session(leader));
    reader.run("BEGIN; SELECT FROM ticket");
    let change = author.send("ALTER TABLE ticket ADD note text");
    wait_until("the job is open", || !group.status(deaf).replication.unwrap().jobs.is_empty());
    group.dev().cut(&[(MemberId(origin), MemberId(deaf))]).unwrap();
    wait_until("the cut has outlasted the wait for an absent origin", || {
        let others = group.status(deaf).replication.unwrap().others;
        others.iter().any(|it| it.member.0 == origin && it.silent_for.as_secs() >= 4)
    });
    // A follower that has taken the lead meanwhile is out of the other's reach.
    let is_still_between_followers = group.leader() == leader;
    reader.run("COMMIT");
    assert!(change.wait().is_ok() || !is_still_between_followers, "the job was aborted");
    group.heal();
    group.assert_identical();
}

#[test]
fn a_member_that_cannot_keep_up_takes_a_database_instead_of_filling_its_disk() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run(TABLES);
    let (seller, slow) = (group.session(group.leader()), group.follower());
    eventually(|| seller.try_run("INSERT INTO ticket VALUES ('')"));
    group.slow(slow, 1);
    let mut megabytes = 0;
    wait_until("it gives up its backlog", || {
        for _ in 0..10 * usize::from(megabytes < 80) {
            eventually(|| {
                seller.try_run("UPDATE ticket SET picture = repeat(random()::text, 5500)")
            });
        }
        megabytes += 1;
        group.log(slow).contains("its log has outgrown")
    });
    group.slow(slow, 0);
    group.assert_identical();
}

/// Has a backend of `member` hold a row, and be like one in code that never looks for interrupts.
pub fn hold_stubbornly(group: &Group, member: u64) -> (Session, Stopped) {
    let holder = group.synchronized(member);
    let sql =
        format!("BEGIN; UPDATE train SET sold = 1 WHERE id = {member} RETURNING pg_backend_pid()");
    let stopped = Stopped::new([holder.process_id(&sql)]);
    (holder, stopped)
}

#[test]
fn a_sale_that_is_under_way_outlasts_a_stubborn_backend_that_makes_its_member_step_aside() {
    optimistic_groups();
    let group = Group::start_with(
        3,
        &["replication.staleness_max_ms=2500", "replication.hang_max_ms=600000"],
    );
    group.run(TABLES);
    group.assert_identical();
    let sick = group.follower();
    let bystander = group.synchronized(sick);
    bystander.run("SET interlock.optimistic = off");
    bystander.run("BEGIN; INSERT INTO ticket VALUES ('out')");
    let (_holder, stopped) = hold_stubbornly(&group, sick);
    insist(&group, group.others(&[sick])[0], "UPDATE train SET sold = 2");
    let sale = bystander.send("INSERT INTO ticket SELECT min(sold) FROM train; COMMIT");
    wait_until("it steps aside", || {
        group.log(sick).contains("now lagging: a backend that holds up")
    });
    drop(stopped);
    sale.wait().unwrap();
    assert_eq!(bystander.run("SELECT picture FROM ticket ORDER BY 1"), ["2", "out"]);
}

#[test]
fn sales_go_on_while_stubborn_backends_hold_up_a_majority() {
    optimistic_groups();
    let (group, _) = start(&[]);
    let holders = [2, 3].map(|member| hold_stubbornly(&group, member));
    let seller = group.session(1);
    seller.run("UPDATE train SET sold = 2");
    // More than may be answered ahead of the majority.
    for _ in 0..1200 {
        eventually(|| seller.try_run("INSERT INTO ticket VALUES ('')"));
    }
    [2, 3].into_iter().for_each(|member| group.wait_for_state(member, State::Lagging));
    drop(holders);
    group.assert_identical();
}

/// A rewrite lasts for as long as its member has the file `gate`, as a large one takes hours.
#[test]
fn sales_go_on_while_a_majority_does_a_job_again_whose_trials_it_has_lost() {
    let (group, _) = start(&[]);
    group.lose_table_locks();
    super::open_jobs::create_gated_fares(&group);
    let [seller, reader] = [1, 1].map(|id| group.session(id));
    reader.run("BEGIN; TABLE fare");
    let changer = group.session(2);
    let _change = changer.send("ALTER TABLE fare ALTER id TYPE bigint USING slow(id)");
    let jobs = || group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
    wait_until("the job waits for the reader alone", || {
        let votes = [Vote::WaitingForLock, Vote::Ready, Vote::Ready];
        jobs().iter().any(|job| job.votes.values().eq(&votes))
    });
    let holder = "SELECT DISTINCT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
                  WHERE relation = 'fare'::regclass AND query LIKE '%replay%'";
    let workers =
        [2, 3].map(|id| Process::with_id(group.operator(id).number(holder) as i32).unwrap());
    let gates = [2, 3].map(|id| group.data_dir(id).join("pg/gate"));
    gates.iter().for_each(|gate| std::fs::write(gate, "").unwrap());

    // The job's turn does not come there until that sale is applied.
    let stopped = Stopped::appliers(&group, &[2, 3]);
    insist(&group, 1, "INSERT INTO ticket VALUES ('')");
    reader.run("COMMIT");
    wait_until("the job has committed", || jobs().is_empty());
    for worker in workers {
        [Signal::SIGTERM, Signal::SIGCONT].into_iter().for_each(|signal| worker.signal(signal));
        worker.wait_for_exit().unwrap();
    }
    drop(stopped);
    // More than may be answered ahead of the majority.
    for _ in 0..1200 {
        eventually(|| seller.try_run("INSERT INTO ticket VALUES ('')"));
    }
    assert!([2, 3].iter().all(|&id| group.status(id).applied < group.status(1).applied));
    gates.iter().for_each(|gate| std::fs::remove_file(gate).unwrap());
    group.assert_identical();
    assert_eq!(group.run("SELECT pg_typeof(id) FROM fare"), ["bigint"]);
}

#[test]
fn one_member_restarts_its_postgresql_if_stubborn_backends_hold_up_all() {
    optimistic_groups();
    let (group, _) = start(&[]);
    let holders = [1, 2, 3].map(|member| hold_stubbornly(&group, member));
    let (ann, bob) = (group.session(1), group.session(2));
    ann.run("BEGIN; UPDATE train SET sold = 2 WHERE id > 1");
    bob.run("BEGIN; UPDATE train SET sold = 2 WHERE id = 1");
    let _commits = [&ann, &bob].map(|session| session.send("COMMIT"));
    wait_until("member 1 has applied both", || {
        let sold = group.try_session(1).and_then(|it| it.try_run("SELECT sum(sold) FROM train"));
        sold.is_ok_and(|it| it == ["6"])
    });
    insist(&group, 1, "INSERT INTO ticket VALUES ('')");
    drop(holders);
    group.assert_identical();
}

#[test]
fn a_member_whose_postgresql_hangs_loses_a_lock_that_others_want() {
    let (group, sick) = start(&[]);
    let ann = group.session(sick);
    let holder = Stopped::new([ann.process_id("SELECT pg_backend_pid() FROM pg_advisory_lock(7)")]);
    let appliers = Stopped::appliers(&group, &[sick]);
    insist(&group, group.others(&[sick])[0], "SELECT pg_advisory_xact_lock(7)");
    drop((holder, appliers));
    group.assert_identical();
}

#[test]
fn a_member_whose_postmaster_hangs_loses_its_locks_without_a_restart() {
    let (group, sick) = start(&[]);
    let healthy = group.others(&[sick])[0];
    let ann = group.session(sick);
    ann.run("BEGIN; SELECT pg_advisory_xact_lock(7); LOCK train; UPDATE train SET sold = 100");
    let pid = group.status(sick).postgres_pid;
    let postmaster = Stopped::new(pid.map(i64::from));
    insist(&group, healthy, "SELECT pg_advisory_xact_lock(7); UPDATE train SET sold = 1");
    drop(postmaster);
    group.wait_online(&[sick]);
    assert_eq!(group.status(sick).postgres_pid, pid, "only the restart freed the locks");
    assert!(ann.try_run("COMMIT").is_err(), "it committed without its locks");
    group.assert_identical();
}

#[test]
fn a_member_that_is_cut_off_from_the_leader_alone_sells_again() {
    let (group, cut_off) = start(&[]);
    let leader = group.leader();
    let bridge = group.others(&[leader, cut_off])[0];
    group.dev().cut(&[(MemberId(leader), MemberId(cut_off))]).unwrap();
    wait_until("the member that reaches both leads", || group.status(bridge).leader);
    for (member, other) in [(leader, cut_off), (cut_off, leader)] {
        sell_locked_row(&group, member);
        let link = format!("its link to member {other} is down");
        wait_until("it warns", || {
            group.status(member).warning.is_some_and(|it| it.contains(&link))
        });
    }
    group.heal();
    wait_until("the warning ends", || group.status(leader).warning.is_none());
    group.assert_identical();
}

/// Whoever leads has a quorum, and one member reaches it only by way of the other two.
#[test]
fn all_members_serve_although_cuts_leave_none_in_touch_with_all() {
    let group = Group::start(4);
    group.run(TABLES);
    group.assert_identical();
    group.dev().cut(&[(MemberId(1), MemberId(2)), (MemberId(3), MemberId(4))]).unwrap();
    for member in group.members() {
        sell_locked_row(&group, member);
        insist(
            &group,
            member,
            "UPDATE train SET sold = 0; INSERT INTO ticket VALUES (repeat('x', 2000000))",
        );
    }
    group.wait_online(&group.members());
    let warns = |id| group.status(id).warning.is_some_and(|it| it.contains("its link to member"));
    wait_until("all warn", || (1..=4).all(warns));

    // Nothing gets past a partition through a relay.
    group.partition(&[1, 2]);
    wait_until("none has a quorum", || (1..=4).all(|id| group.state(id) == Some(State::Minority)));

    group.heal();
    group.wait_online(&group.members());
    wait_until("all links are direct", || !(1..=4).any(warns));
    group.assert_identical();
}

/// Each member reaches only its neighbors, so one end is three links from any leader.
#[test]
fn all_members_of_a_chain_of_six_serve() {
    let group = Group::start(6);
    group.run(TABLES);
    group.assert_identical();
    let cuts = (1..=6).flat_map(|one| (one + 2..=6).map(move |far| (MemberId(one), MemberId(far))));
    group.dev().cut(&cuts.collect::<Vec<_>>()).unwrap();
    // A move of the lead could let the two ends take turns.
    wait_until("both ends follow one leader through relays", || {
        let [first, last] = [1, 6].map(|id| group.status(id));
        [1, 6].iter().all(|&id| group.log(id).contains("through member"))
            && [&first, &last].iter().all(|it| it.state == State::Online && it.leader_id.is_some())
            && first.term == last.term
    });
    group.members().into_iter().for_each(|member| sell_locked_row(&group, member));
    group.heal();
    group.wait_online(&group.members());
    let warns = |id| group.status(id).warning.is_some_and(|it| it.contains("its link to member"));
    wait_until("all links are direct", || !(1..=6).any(warns));
    group.assert_identical();
}

/// The followers commit without the leader's flush, and the holder's own word takes a while to reach it.
#[test]
fn a_row_is_free_once_its_holder_is_told_of_its_commit_though_the_leaders_disk_is_slow() {
    let group = Group::start_rigged(5, &[Rig::Disks, Rig::Links]);
    group.run(TABLES);
    let leader = group.leader();
    let others = group.others(&[leader]);
    let (ann, bob) = (group.session(others[0]), group.session(others[1]));
    bob.run("SELECT FROM train");
    ann.run(&format!("{LOCK}; UPDATE train SET sold = 1 WHERE id = 1"));
    group.dev().set_link(MemberId(others[0]), Link { delay_ms: 100, ..Link::default() }).unwrap();
    group.dev().set_disk(MemberId(leader), Disk { flush_delay_ms: 600, failure: None }).unwrap();
    bob.run("UPDATE train SET sold = 1 WHERE id = 2");
    ann.run("COMMIT");
    assert_eq!(bob.run("SELECT sold FROM train WHERE id = 1 FOR UPDATE SKIP LOCKED"), ["1"]);
}
