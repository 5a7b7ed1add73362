//! A backend in the default mode holds a row, and never looks for interrupts. One that is stopped stands for it.
//!
//! Its lock keeps rivals away, so it is in the way of no commit until its member loses its locks.

use interlock_tests::{Group, Session, State, Stopped, eventually, wait_until};

use crate::transactions::row_locks::blocked;

/// There is a train for each member.
fn start(settings: &[&str]) -> Group {
    let group = Group::start_with(3, settings);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); CREATE TABLE ticket ();
         INSERT INTO train VALUES (1, 0), (2, 0), (3, 0)",
    );
    group
}

fn sell(train: u64, seats: u32) -> String {
    format!("UPDATE train SET sold = sold + {seats} WHERE id = {train}")
}

fn hold(group: &Group, member: u64) -> (Session, Stopped) {
    let holder = group.session(member);
    let pid = holder.process_id(&format!("BEGIN; {} RETURNING pg_backend_pid()", sell(member, 1)));
    (holder, Stopped::new([pid]))
}

/// Cuts `sick` off until another member has sold ten seats on its train.
fn sell_behind_the_back_of(group: &Group, sick: u64) {
    let (other, sale) = (group.others(&[sick])[0], "UPDATE train SET sold = 10 WHERE id =");
    group.partition(&[sick]);
    eventually(|| group.try_session(other)?.try_run(&format!("{sale} {sick}")));
    group.heal();
}

#[test]
fn holders_on_all_members_hold_up_only_those_who_want_their_rows() {
    let group = start(&[]);
    let (holders, stopped): (Vec<_>, Vec<_>) = (1..=3).map(|id| hold(&group, id)).unzip();
    let rivals = [2, 3, 1].map(|id| group.session(id));
    let sales: Vec<_> =
        (1..).zip(&rivals).map(|(train, it)| blocked(&group, it, &sell(train, 10))).collect();
    for id in group.members() {
        let sale = "INSERT INTO ticket DEFAULT VALUES; SELECT count(*) FROM ticket";
        assert_eq!(group.session(id).number(sale), id as i64);
    }
    drop(stopped);
    holders.iter().for_each(|holder| drop(holder.run("COMMIT")));
    sales.into_iter().for_each(|sale| drop(sale.wait().unwrap()));
    assert_eq!(group.run("SELECT sold FROM train"), ["11"; 3]);
    group.assert_identical();
}

#[test]
fn a_member_gets_rid_of_a_holder_whose_lock_it_has_lost() {
    let group = start(&["replication.hang_max_ms=2000"]);
    let sick = group.follower();
    let (holder, _stopped) = hold(&group, sick);
    sell_behind_the_back_of(&group, sick);
    wait_until("it restarts", || group.log(sick).contains("hangs, and holds up the commits"));
    assert!(holder.try_run("COMMIT").is_err(), "it committed without its lock");
    group.assert_identical();
    assert_eq!(group.run("SELECT sum(sold) FROM train"), ["10"]);
}

#[test]
fn sales_go_on_while_holders_that_have_lost_their_locks_hold_up_a_majority() {
    let group = start(&[]);
    let holders = [2, 3].map(|id| hold(&group, id));
    [2, 3].into_iter().for_each(|id| sell_behind_the_back_of(&group, id));
    let seller = group.session(1);
    // More than may be answered ahead of the majority.
    for _ in 0..1200 {
        eventually(|| seller.try_run("INSERT INTO ticket DEFAULT VALUES"));
    }
    [2, 3].into_iter().for_each(|id| group.wait_for_state(id, State::Lagging));
    drop(holders);
    group.assert_identical();
    assert_eq!(group.run("SELECT sold FROM train ORDER BY id"), ["0", "10", "10"]);
}

#[test]
fn a_waiter_that_is_stopped_keeps_nobody_from_the_row_that_it_waits_for() {
    for (ending, sold) in [("ROLLBACK", "110"), ("COMMIT", "11")] {
        let group = start(&[]);
        let [holder, buyer, waiter] = [1, 2, 3].map(|id| group.session(id));
        holder.run(&format!("BEGIN; {}", sell(1, 1)));
        let pid = waiter.process_id(&format!("BEGIN; {} RETURNING pg_backend_pid()", sell(3, 1)));
        let stalled = blocked(&group, &waiter, &sell(1, 100));
        let stopped = Stopped::new([pid]);
        let stat = || std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        wait_until("it has stopped", || stat().contains(") T "));
        holder.run(ending);

        buyer.run("BEGIN; SELECT FROM train WHERE id = 1 FOR UPDATE");
        buyer.fails("SELECT FROM train WHERE id = 3 FOR UPDATE NOWAIT", "55P03");
        buyer.run("ROLLBACK");
        if ending == "COMMIT" {
            buyer.run(&sell(1, 10));
        }
        drop(stopped);
        assert_eq!(
            stalled.wait().err().map(|it| it.code),
            (ending == "COMMIT").then(|| "40001".into())
        );
        if ending == "ROLLBACK" {
            buyer.fails("SELECT FROM train WHERE id = 1 FOR UPDATE NOWAIT", "55P03");
            waiter.run("COMMIT");
            buyer.run(&sell(1, 10));
        }
        assert_eq!(buyer.value("SELECT sold FROM train WHERE id = 1"), sold);
    }
}
