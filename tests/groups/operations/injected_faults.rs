//! Whatever fault was injected into a member shows in its status, until it is lifted.

use interlock_dev::{Disk, Link, Rig};
use interlock_tests::{Group, MemberId, interlock};

fn kinds(group: &Group, id: u64) -> Vec<String> {
    let mut kinds: Vec<_> =
        group.status(id).injected_faults.into_iter().map(|it| it.kind).collect();
    kinds.sort();
    kinds
}

#[test]
fn calls_and_rigs_show_until_they_are_lifted() {
    let group = Group::start_rigged(3, &[Rig::Disks, Rig::Links]);
    let dev = group.dev();
    assert_eq!(kinds(&group, 1), [""; 0]);
    group.slow(1, 98765);
    dev.set_disk(MemberId(1), Disk { flush_delay_ms: 3, failure: None }).unwrap();
    dev.set_link(MemberId(1), Link { delay_ms: 2, bytes_per_s: None }).unwrap();
    group.partition(&[3]);
    assert_eq!(kinds(&group, 1), ["apply_cap", "disk", "link", "partition"]);
    assert_eq!(kinds(&group, 3), ["partition"]);

    let cap = "it applies at most 98765 transactions a second";
    let http = dev.status_of(MemberId(1)).unwrap().http;
    let dir = group.dir().to_str().unwrap();
    for shown in [
        interlock(&["status", "--http", &http]).succeeds(),
        interlock(&["dev", "status", "--dir", dir]).succeeds(),
        group.local(1).value("SELECT injected_faults::text FROM interlock.this_member"),
    ] {
        assert!(shown.contains(cap) && shown.contains("traffic from member 3"), "{shown}");
    }
    let metrics = group.admin(1).get("/metrics").unwrap();
    assert!(metrics.contains("interlock_injected_fault{kind=\"apply_cap\"} 1"), "{metrics}");

    group.kill(1);
    group.restart(1);
    assert_eq!(kinds(&group, 1), ["disk", "link", "partition"]);
    dev.set_disk(MemberId(1), Disk::default()).unwrap();
    dev.set_link(MemberId(1), Link::default()).unwrap();
    group.heal();
    assert_eq!(kinds(&group, 1), [""; 0]);
}

#[test]
fn settings_that_make_appliers_fail_show() {
    let settings =
        ["error", "crash"].map(|it| format!("postgres.settings.interlock.rehearse_{it}_on=t"));
    let group = Group::start_with(1, &[&settings[0], &settings[1]]);
    assert_eq!(kinds(&group, 1), ["apply_crash", "apply_error"]);
}
