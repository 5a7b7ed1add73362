//! Members come and go, and restart in turn, while writes go on.

use interlock_tests::{Group, Load, MemberId, wait_until};

fn wait_for_voters(group: &Group) {
    let members = group.dev().members();
    for id in group.members() {
        wait_until("all are voters", || group.status(id).voters == members);
    }
}

#[test]
fn five_members_grow_to_nine_and_shrink_to_five_others() {
    let group = Group::start(5);
    let load = Load::start(&group);
    let added: Vec<u64> = (0..4).map(|_| group.dev().add_member().unwrap().0).collect();
    group.wait_online(&added);
    wait_for_voters(&group);
    load.wait_for_commits(50);

    // One founder stays, so that the load goes on. The leader is among those that go.
    let leader = group.leader();
    let founders = group.others(&[&added[..], &[leader]].concat());
    for &id in [leader].iter().chain(&founders[1..4]) {
        group.dev().remove_member(MemberId(id)).unwrap();
        load.wait_for_commits(20);
    }
    wait_for_voters(&group);

    // Three of these five are a majority again.
    let down = &group.others(&[founders[0]])[..2];
    for die in [Group::cut_power, Group::kill] {
        down.iter().for_each(|&id| die(&group, id));
        load.wait_for_commits_on(&[founders[0]], 20);
        down.iter().for_each(|&id| group.restart(id));
        group.wait_online(down);
        wait_until("both vote again", || down.iter().all(|&id| !group.status(id).suspect));
    }
    load.finish(&group);
}

#[test]
fn a_rolling_restart_leaves_no_commit_in_doubt() {
    let group = Group::start(3);
    let load = Load::start(&group);
    // The second round makes sure that leaders are among those that are stopped.
    for turn in [Some(1), Some(2), Some(3), None, None] {
        let id = turn.unwrap_or_else(|| group.leader());
        load.wait_for_commits_on(&[id], 20);
        group.stop(id);
        load.wait_for_commits_on(&group.others(&[id]), 20);
        group.restart(id);
        group.wait_online(&[id]);
        wait_until("it votes again", || !group.status(id).suspect);
    }
    let report = load.finish(&group);
    assert!(report.unknown.is_empty(), "these commits went unanswered: {:?}", report.unknown);
    for id in group.members() {
        assert!(!group.log(id).contains("ERROR"), "{}", group.log(id));
    }
}
