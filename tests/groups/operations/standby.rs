//! Replicas in a second site become the group, as planned or after a loss.

use interlock_tests::{Group, Load, MemberId, Output, State, eventually, wait_until};

use crate::faults::voiding::command;

const PAGE: &str = include_str!("../../../docs/standby-site.md");
const SEATS: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
                     INSERT INTO seat VALUES (1, 'ann'); CREATE SEQUENCE ticket";
pub const WORD: [&str; 2] = ["--old-site-is-stopped", "--accept-loss"];

/// Voters from 1 up, and replicas after them.
fn sites(voters: u64, replicas: u64) -> Group {
    let group = Group::start(voters);
    group.run(SEATS);
    (0..replicas).for_each(|_| _ = group.dev().add_replica().unwrap());
    group.wait_online(&group.members());
    group
}

pub fn take_over(group: &Group, on: u64, members: &str) -> Output {
    command(group, on, &[&["site", "take-over", members], &WORD[..]].concat())
}

/// A replica that falls behind for a moment is a reason to refuse, and to repeat the command.
fn switch(group: &Group, on: u64, words: &[&str]) {
    eventually(|| match command(group, on, words) {
        refusal if refusal.stderr.contains("is not online") => Err(refusal),
        output => Ok(output.succeeds()),
    });
}

/// The words of the manual's example for `interlock site VERB`.
fn example(verb: &str) -> Vec<&'static str> {
    let line = PAGE.lines().find(|it| it.starts_with(&format!("    interlock site {verb} ")));
    line.unwrap().split_whitespace().skip(1).collect()
}

#[test]
fn the_manuals_switch_loses_nothing_under_load_and_sends_the_writers_away() {
    let group = sites(3, 3);
    let (writer, reader) = (group.local(1), group.local(4));
    let load = Load::start(&group).lighten();
    load.wait_for_commits_on(&[1, 2, 3], 2);
    switch(&group, 1, &example("switch"));
    load.wait_for_commits_on(&[4, 5, 6], 2);

    wait_until("it is a replica", || group.admin(1).get("/ready/replica").is_ok());
    eventually(|| writer.try_run("SELECT 1").err().ok_or("its session goes on"));
    reader.run("SELECT 1");
    let status = group.status(4);
    assert_eq!((status.voters, status.size), ([4, 5, 6].map(MemberId).into(), 3));
    load.finish(&group);

    // No lock, job or commit waits for the old site any more.
    let report = group.repeatable_read(1);
    report.run("BEGIN; TABLE seat");
    eventually(|| group.session(4).try_run("ALTER TABLE seat ADD IF NOT EXISTS price int"));
}

#[test]
fn a_switch_that_was_cut_short_is_finished_or_undone_by_another() {
    let group = sites(1, 2);
    command(&group, 1, &["site", "switch", "2,7"]).fails_with("there is no member 7");
    group.kill(3);
    command(&group, 1, &["site", "switch", "3"]).fails_with("member 3 is not online");
    assert_eq!(group.status(1).voters, [MemberId(1)]);

    eventually(|| group.admin(1).promote(MemberId(2)));
    for site in [1, 2, 2, 1] {
        switch(&group, site, &["site", "switch", &site.to_string()]);
        assert_eq!(group.status(site).voters, [MemberId(site)]);
        let sale = format!("UPDATE seat SET buyer = '{site}'");
        eventually(|| group.try_session(site)?.try_run(&sale));
    }
    group.assert_identical_on(&[1, 2]);
}

#[test]
fn the_manuals_take_over_keeps_what_any_replica_has_and_says_how_far_that_goes() {
    let group = sites(3, 3);
    group.partition(&[4]);
    let old = group.session(1);
    old.run("INSERT INTO seat VALUES (2, 'bob')");
    let position = group.superuser(6).value("SELECT position FROM interlock.applied");
    [1, 2, 3].into_iter().for_each(|id| group.cut_power(id));
    group.heal();
    [4, 5, 6].into_iter().for_each(|id| group.wait_for_state(id, State::Minority));

    for is_first in [true, false] {
        let printed = command(&group, 4, &example("take-over")).succeeds();
        let wanted = format!("up to position {position}, which was made at 2");
        assert!(printed.contains(&wanted), "{printed}");
        assert_eq!(printed.contains("wipe them"), is_first, "{printed}");
    }
    eventually(|| group.try_session(4)?.try_run("ALTER TABLE seat ADD IF NOT EXISTS price int"));
    assert_eq!(group.session(5).run("SELECT buyer FROM seat ORDER BY id"), ["ann", "bob"]);
    assert_eq!(group.status(4).warning.filter(|it| it.contains("of its")), None);
}

#[test]
fn nothing_takes_over_without_the_operators_word_or_within_reach_of_another_member() {
    let group = sites(1, 2);
    for half in WORD {
        command(&group, 2, &["site", "take-over", "2,3", half]).fails_with("sell the same seat");
    }
    take_over(&group, 1, "2,3").fails_with("run this on one of the members");
    take_over(&group, 2, "2,9").fails_with("there is no member 9");
    take_over(&group, 2, "1,2").fails_with("site switch");

    // Only the other replica reaches the voter.
    group.dev().cut(&[(MemberId(1), MemberId(2))]).unwrap();
    group.wait_for_state(2, State::Minority);
    let refusal = take_over(&group, 2, "2,3");
    assert!(refusal.stderr.contains("member 1"), "{refusal:?}");

    group.kill(1);
    take_over(&group, 2, "2").fails_with("member 2 reaches member 3");
    group.kill(3);
    take_over(&group, 2, "2,3").fails_with("member 3 does not answer");
    assert_eq!(group.status(2).voters, [MemberId(1)]);
}

#[test]
fn an_old_site_that_was_only_cut_off_stops_for_good_on_contact_and_can_join_as_a_replica() {
    let group = sites(1, 1);
    group.partition(&[1]);
    group.wait_for_state(2, State::Minority);
    group.run("INSERT INTO seat VALUES (2, 'lost')");
    take_over(&group, 2, "2").succeeds();
    eventually(|| group.try_session(2)?.try_run("INSERT INTO seat VALUES (2, 'bob')"));

    let salvage = group.local(1);
    group.heal();
    let has_stopped = || group.status(1).reason.is_some_and(|it| it.contains("gone on without"));
    wait_until("the old site has stopped", has_stopped);
    salvage.fails("DELETE FROM seat", "25006");
    assert_eq!(salvage.value("SELECT buyer FROM seat WHERE id = 2"), "lost");

    group.stop(2);
    group.stop(1);
    group.restart(1);
    wait_until("it remembers that", has_stopped);
    group.wipe(1);
    group.restart(2);
    group.wait_online(&[2]);
    let address = group.dev().config(MemberId(1)).unwrap().peers.address();
    group.admin(2).add_replica(MemberId(1), &address).unwrap();
    group.restart(1);
    assert_eq!(group.session(1).value("SELECT buyer FROM seat WHERE id = 2"), "bob");
}

#[test]
fn a_site_that_takes_over_repeats_no_value_of_a_sequence_and_refuses_the_old_consumers() {
    let group = sites(1, 2);
    let old = group.superuser(1);
    old.run("CREATE SEQUENCE coach; CREATE TABLE train (coach int2 DEFAULT nextval('coach'))");
    old.run("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
    old.run("SELECT nextval('ticket')");
    old.run(
        "CREATE TABLE receipt (id bigserial, code numeric(7) DEFAULT currval('receipt_id_seq'))",
    );
    [2, 3].into_iter().for_each(|id| _ = group.superuser(id).run("TABLE receipt"));
    group.partition(&[1]);
    let lost = old.number("SELECT max(nextval('ticket')) FROM generate_series(1, 20000)");
    let coach = old.number("INSERT INTO train DEFAULT VALUES RETURNING coach");
    group.cut_power(1);
    group.heal();
    [2, 3].into_iter().for_each(|id| group.wait_for_state(id, State::Minority));
    take_over(&group, 2, "2,3").succeeds();

    // A crash must not make one member skip twice.
    group.kill(3);
    group.restart(3);
    group.wait_online(&[2, 3]);
    group.assert_identical_on(&[2, 3]);
    let new = group.superuser(3);
    assert!(new.number("SELECT nextval('ticket')") > lost);
    assert!(new.number("INSERT INTO train DEFAULT VALUES RETURNING coach") > coach);
    assert_eq!(new.number("INSERT INTO receipt DEFAULT VALUES RETURNING code"), 1_000_001);
    let read = "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)";
    new.fails(read, "55000");
    new.run("SELECT pg_drop_replication_slot('audit')");
    new.run("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
    new.run("INSERT INTO seat VALUES (2, 'bob')");
    assert!(new.run(read).iter().any(|it| it.contains("bob")));
}

#[test]
fn a_member_that_loses_its_vote_draws_none_of_the_values_that_it_had_cached() {
    let group = sites(2, 0);
    group.session(1).run("ALTER SEQUENCE ticket CACHE 100");
    group.session(1).run("SELECT nextval('ticket')");
    switch(&group, 2, &["site", "switch", "2"]);
    wait_until("it is a replica", || group.admin(1).get("/ready/replica").is_ok());
    group.session(1).fails("SELECT nextval('ticket')", "25006");
}

#[test]
fn a_member_that_loses_its_vote_lets_go_of_the_groups_table_locks() {
    let group = sites(2, 0);
    let (holder, watcher) = (group.session(2), group.backdoor(1));
    // Some steps of a concurrent build hold this lock too, for a moment.
    holder.run("BEGIN; LOCK seat IN SHARE MODE");
    let locks = "SELECT FROM pg_locks WHERE relation = 'seat'::regclass AND mode = 'ShareLock'";
    assert_eq!(watcher.run(locks).len(), 1);
    switch(&group, 2, &["site", "switch", "2"]);
    wait_until("it is a replica", || group.admin(1).get("/ready/replica").is_ok());
    holder.run("COMMIT");

    wait_until("it has let go", || watcher.run(locks).is_empty());
    group.session(2).run("CREATE INDEX CONCURRENTLY later ON seat (buyer, id)");
    let valid = "SELECT count(*) FROM pg_index WHERE indrelid = 'seat'::regclass AND indisvalid";
    wait_until("it has every index", || watcher.number(valid) == 2);
}

#[test]
fn a_member_that_was_down_during_a_switch_takes_part_in_a_take_over() {
    let group = sites(3, 1);
    group.cut_power(3);
    switch(&group, 4, &["site", "switch", "4"]);
    eventually(|| group.try_session(4)?.try_run("UPDATE seat SET buyer = 'bob'"));
    for id in [1, 2] {
        eventually(|| group.try_session(id)?.try_run("TABLE seat"));
    }
    group.cut_power(4);
    group.restart(3);
    [1, 2].into_iter().for_each(|id| group.wait_for_state(id, State::Minority));
    let answers =
        |id| group.admin(id).group().into_iter().flatten().filter_map(|it| it.status).count();
    wait_until("they are in touch", || [1, 2, 3].map(answers) == [3; 3]);

    let words = [&["site", "take-over", "1,2,3", "--skip-values=7"], &WORD[..]].concat();
    let printed = command(&group, 3, &words).succeeds();
    assert!(printed.contains("wipe them"), "{printed}");
    let buyer =
        eventually(|| group.try_session(3)?.try_run("UPDATE seat SET id = 1 RETURNING buyer"));
    assert_eq!(buyer, ["bob"]);
    assert_eq!(group.session(3).number("SELECT nextval('ticket')"), 8);
}

#[test]
fn a_member_without_a_quorum_stops_no_other() {
    let group = sites(1, 2);
    group.stop(1);
    [2, 3].into_iter().for_each(|id| group.wait_for_state(id, State::Minority));
    take_over(&group, 2, "2,3").succeeds();
    group.kill(3);
    group.wait_for_state(2, State::Minority);

    group.restart(1);
    wait_until("it is turned away", || group.log(1).contains("left out by a forced recovery"));
    eventually(|| group.try_session(1)?.try_run("INSERT INTO seat VALUES (2, 'lost')"));
    group.restart(3);
    let has_stopped = || group.status(1).reason.is_some_and(|it| it.contains("gone on without"));
    wait_until("the old site has stopped", has_stopped);
}

#[test]
fn an_old_site_is_ejected_with_the_commits_that_its_member_which_met_the_new_one_has_missed() {
    let group = sites(3, 1);
    group.partition(&[1, 2, 3]);
    group.wait_for_state(4, State::Minority);
    group.kill(1);
    eventually(|| {
        group.try_session(2)?.try_run("INSERT INTO seat VALUES (2, 'lost') ON CONFLICT DO NOTHING")
    });
    [2, 3].into_iter().for_each(|id| group.kill(id));
    take_over(&group, 4, "4").succeeds();
    group.wait_online(&[4]);
    group.heal();
    group.restart(1);
    wait_until("it has met the new site", || group.log(1).contains("gone on without"));
    [1, 4].into_iter().for_each(|id| group.stop(id));

    group.operate(1, &["recover", "--survivors", "1,2,3", "--accept-loss"]).succeeds();
    [1, 2, 3].into_iter().for_each(|id| group.restart(id));
    group.assert_identical_on(&[1, 2, 3]);
    group.stop(1);
    group.operate(1, &["eject"]).succeeds();
    let (_plain, session) = super::eject::serve(&group, &group.data_dir(1).join("pg"));
    assert_eq!(session.value("SELECT buyer FROM seat WHERE id = 2"), "lost");
}

#[test]
fn an_old_site_that_has_crashed_and_met_the_new_one_is_ejected_with_its_last_commit() {
    for voters in [1, 3] {
        let group = sites(voters, 1);
        let (old, new) = (Vec::from_iter(1..=voters), voters + 1);
        group.partition(&old);
        group.wait_for_state(new, State::Minority);
        group.session(1).run("INSERT INTO seat VALUES (2, 'lost')");
        old.iter().for_each(|&id| group.kill(id));
        take_over(&group, new, &new.to_string()).succeeds();
        group.wait_online(&[new]);
        group.heal();
        group.restart(1);
        wait_until("it has met the new site", || group.log(1).contains("gone on without"));
        group.stop(1);

        group.stop(new);
        group.operate(1, &["recover", "--survivors", "1", "--accept-loss"]).succeeds();
        group.restart(1);
        group.wait_online(&[1]);
        group.stop(1);
        group.operate(1, &["eject"]).succeeds();
        let (_plain, session) = super::eject::serve(&group, &group.data_dir(1).join("pg"));
        assert_eq!(session.value("SELECT buyer FROM seat WHERE id = 2"), "lost");
    }
}
