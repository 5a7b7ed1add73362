//! The way to the lock manager may be long. That takes time, and changes no answer.

use std::time::{Duration, Instant};

use interlock_dev::{Link, Rig};
use interlock_tests::{Group, MemberId, Session, wait_until};

use super::lane_bypasses::lane_statements;

/// A group, and one of its followers.
pub fn start() -> (Group, u64) {
    let group = Group::start_rigged(3, &[Rig::Links]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)");
    let far = group.follower();
    (group, far)
}

fn delay(group: &Group, member: u64, delay_ms: u32) {
    group.dev().set_link(MemberId(member), Link { delay_ms, ..Link::default() }).unwrap();
}

/// Gives the member of `client` a round trip of 80 ms.
pub fn move_away(group: &Group, far: u64, client: &Session) {
    delay(group, far, 40);
    wait_until("the delay is in force", || {
        let began = Instant::now();
        client.run("SELECT");
        began.elapsed() >= Duration::from_millis(80)
    });
}

#[test]
fn lock_timeout_counts_a_wait_for_a_holder_and_not_the_way_to_the_manager() {
    let (group, far) = start();
    let [client, holder] = [far, far].map(|id| group.session(id));
    move_away(&group, far, &client);
    client.run("SET lock_timeout = 10");
    for statement in [
        "UPDATE seat SET n = 1",
        "SELECT FROM seat FOR UPDATE SKIP LOCKED",
        "SELECT pg_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)",
    ] {
        client.run(&format!("BEGIN; {statement}; ROLLBACK"));
    }
    holder.run("BEGIN; SELECT FROM seat FOR UPDATE");
    client.fails("UPDATE seat SET n = 1", "55P03");
}

#[test]
fn in_a_lane_too_lock_timeout_does_not_count_the_way_to_the_manager() {
    let (group, far) = start();
    let client = group.session(far);
    move_away(&group, far, &client);
    client.run("SET lock_timeout = 10");
    let mut round = 0;
    wait_until("a lane has answered it", || {
        round += 1;
        let sale = format!("UPDATE seat SET n = {round}");
        let is_in_lane = super::lane_bypasses::begin(&group, far, &client, "BEGIN", &sale);
        client.run("ROLLBACK");
        is_in_lane
    });
}

/// The delay grows in steps, so that the member is never silent for long.
#[test]
fn a_row_is_free_everywhere_once_its_holders_rollback_is_answered() {
    let (group, far) = start();
    let [holder, buyer] = [far, group.leader()].map(|id| group.session(id));
    holder.run("BEGIN; SELECT FROM seat FOR UPDATE");
    for delay_ms in (300..=1500).step_by(300) {
        delay(&group, far, delay_ms);
        std::thread::sleep(Duration::from_millis(400));
    }
    holder.run("ROLLBACK");
    let found = buyer.run("SELECT id FROM seat FOR UPDATE SKIP LOCKED");
    // A member that is cut off can tell nobody, and its locks end with its eviction.
    assert!(found == ["1"] || group.log(far).contains("now cut off"));
}

/// A draw takes longer here than a lane is otherwise waited for.
#[test]
fn a_lane_that_is_far_from_the_counter_skips_no_value() {
    let (group, far) = start();
    let client = group.session(far);
    group.run("CREATE SEQUENCE number");
    move_away(&group, far, &client);
    delay(&group, far, 60);
    let (before, mut last) = (lane_statements(&group, far), 0);
    wait_until("a lane has drawn three values", || {
        last += 1;
        assert_eq!(client.number("SELECT nextval('number')"), last);
        lane_statements(&group, far) >= before + 3
    });
}
