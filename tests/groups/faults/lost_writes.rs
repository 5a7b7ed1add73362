//! A disk fails to store pages of a table, and the kernel drops them before the next checkpoint.

use interlock_dev::{Disk, DiskFailure, Rig};
use interlock_tests::{
    Group, MemberId, Session, Stopped, eventually, untimed_checkpoints, wait_until,
};

const FIND: &str = "SELECT count(*) FROM public.booking WHERE id = 1";
const FILL: &str = "INSERT INTO public.bulk SELECT repeat('x', 900) FROM generate_series(1, 2000)";
const NOTICED: &str = "the disk has failed to store what PostgreSQL wrote";

/// Member 1 will lose the only page of the table `booking`, once that leaves its buffers.
fn with_a_doomed_page(members: u64) -> Group {
    untimed_checkpoints();
    let settings =
        ["postgres.settings.shared_buffers=4MB", "postgres.settings.bgwriter_lru_maxpages=0"];
    let group = Group::found(members, &settings, &[Rig::Disks]);
    group.run("CREATE TABLE booking (id int, note text) WITH (autovacuum_enabled = off)");
    group.run("CREATE TABLE bulk (filler text) WITH (fillfactor = 10, autovacuum_enabled = off)");
    set_failure(&group, Some(DiskFailure::Pages));
    group.session(1).run("INSERT INTO booking VALUES (1, 'never ' || 'stored')");
    group
}

fn set_failure(group: &Group, failure: Option<DiskFailure>) {
    group.dev().set_disk(MemberId(1), Disk { failure, ..Disk::default() }).unwrap();
}

fn gets_the_page_back(group: &Group) {
    wait_until("it has noticed", || group.log(1).contains(NOTICED));
    set_failure(group, None);
    assert_eq!(eventually(|| group.try_session(1)?.try_run(FIND)), ["1"]);
    group.assert_identical();
}

/// Pushes the page out of the buffers, and leaves no other trace. That fails if its loss is noticed meanwhile.
fn push_out(direct: &Session) {
    let _ = direct.try_run(&format!("BEGIN; {FILL}; {FILL}; ROLLBACK"));
}

#[test]
fn postgresql_answers_nothing_from_a_lost_page_though_its_member_has_not_noticed() {
    for members in [1, 3] {
        let group = with_a_doomed_page(members);
        let direct = group.backdoor(1);
        let paused = Stopped::new([group.status(1).pid.into()]);
        push_out(&direct);
        assert_eq!(direct.try_run(FIND).ok(), None);
        drop(paused);
        gets_the_page_back(&group);
    }
}

#[test]
fn a_member_that_has_lost_a_page_fetches_the_database_before_any_client_asks() {
    let group = with_a_doomed_page(3);
    let copies = || group.log(1).matches("receiving the database").count();
    let before = copies();
    push_out(&group.backdoor(1));
    gets_the_page_back(&group);
    assert!(copies() > before);
}

#[test]
fn a_member_whose_checkpoint_loses_a_page_gives_its_database_only_after_a_recovery() {
    let group = with_a_doomed_page(1);
    let replica = group.dev().add_replica().unwrap().0;
    gets_the_page_back(&group);
    assert_eq!(group.session(replica).run(FIND), ["1"]);
}
