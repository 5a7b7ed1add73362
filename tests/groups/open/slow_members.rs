//! Open bugs: slow members.

use interlock_tests::{Group, MemberId, State, eventually, expect_open, wait_until};

/// Whoever leads has a quorum, and one member reaches it only by way of the other two.
#[test]
fn all_members_serve_although_cuts_leave_none_in_touch_with_all() {
    let group = Group::start(4);
    group.run("CREATE TABLE booking (seat int)");
    group.assert_identical();
    group.dev().cut(&[(MemberId(1), MemberId(2)), (MemberId(3), MemberId(4))]).unwrap();
    let warns = |id| group.status(id).warning.is_some_and(|it| it.contains("its link to member"));
    wait_until("a cut has lasted", || (1..=4).any(warns));
    let term = group.status(group.leader()).term;
    let applied = eventually(|| {
        let leader = group.leader();
        let sale =
            group.try_session(leader).and_then(|it| it.try_run("INSERT INTO booking VALUES (1)"));
        sale.map(|_| group.status(leader).applied)
    });
    let is_out = eventually(|| match [1, 2, 3, 4].map(|id| group.status(id)) {
        all if all.iter().any(|it| it.state != State::Online) => Ok(true),
        all if all.iter().all(|it| it.term == term && it.applied >= applied) => Ok(false),
        _ => Err("a member is online, and lacks the sale"),
    });
    expect_open("several-cuts-leave-a-member-out", is_out);
}
