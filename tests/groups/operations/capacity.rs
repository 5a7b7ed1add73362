//! The warning that a group could not lose a member and hold its load.

use interlock_tests::{Group, wait_until};

#[test]
fn the_leader_warns_for_as_long_as_the_group_needs_all_its_members() {
    let settings =
        ["clients.loops=1", "clients.backends_max=4", "clients.queue_wait_max_ms=600000"];
    let group = Group::start_with(3, &settings);
    let members = group.members();
    let warns = |&id: &u64| {
        group.status(id).warning.is_some_and(|it| it.contains("could not lose a member"))
    };
    let metric = |&id: &u64| -> f64 {
        let page = group.admin(id).get("/metrics").unwrap();
        let value =
            page.lines().find_map(|it| it.strip_prefix("interlock_utilization_without_one "));
        value.unwrap().parse().unwrap()
    };

    // Far more clients than backends, and each asks again once it has its answer.
    let sessions: Vec<_> = members.repeat(24).into_iter().map(|id| group.session(id)).collect();
    let slow = "SELECT pg_sleep(1)";
    let mut running: Vec<_> = sessions.iter().map(|it| (it, it.send(slow))).collect();
    wait_until("the leader warns", || {
        for (session, pending) in running.iter_mut().filter(|it| it.1.is_answered()) {
            *pending = session.send(slow);
        }
        members.iter().any(|id| warns(id) && metric(id) > 1.0)
    });

    wait_until("it sees that there is room again", || {
        let has_room = |&id: &u64| {
            group.status(id).capacity.utilization_without_one.is_some_and(|it| it < 1.0)
        };
        members.iter().any(has_room) && !members.iter().any(warns)
    });
}
