//! The status page, in a real browser.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use interlock_tests::{
    Group, Load, MemberId, State, Stopped, eventually, run, scratch_dir, wait_until,
};

/// The page's document after it has asked the group a few times.
fn render(group: &Group, id: u64) -> String {
    let profile = scratch_dir();
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-sync",
    ]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.args(["--virtual-time-budget=3500", "--dump-dom"]);
    let is_root = profile.path().metadata().unwrap().uid() == 0;
    chromium.args(is_root.then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    run(chromium.arg(group.dev().status_of(MemberId(id)).unwrap().http)).succeeds()
}

#[track_caller]
fn wait_for_page(group: &Group, id: u64, expected: &[&str]) -> String {
    eventually(|| {
        let page = render(group, id);
        if expected.iter().all(|text| page.contains(text)) { Ok(page) } else { Err(page) }
    })
}

#[test]
fn the_page_shows_members_charts_and_conflicts_but_no_row() {
    let group = Group::start(3);
    let table = r#""<script>seat""#;
    group.run(&format!("CREATE TABLE {table} (buyer text PRIMARY KEY)"));
    let (ann, bob) = (group.session(1), group.session(2));
    let sale = format!("BEGIN; INSERT INTO {table} VALUES ('Mrs Secret')");
    ann.run(&sale);
    bob.run(&sale);
    ann.run("COMMIT");
    bob.fails("COMMIT", "40001");

    let expected = ["All 3 members take writes", ">leader<", "&lt;script&gt;seat", "<path d=\"M"];
    let page = wait_for_page(&group, 3, &expected);
    assert!(!page.contains("Secret"), "{page}");

    group.kill(1);
    wait_for_page(&group, 3, &["2 of 3 members take writes", ">silent<"]);
}

#[test]
fn the_page_is_not_green_during_a_stall() {
    let group = Group::start(1);
    let (client, _stopped) = (group.session(1), Stopped::appliers(&group, &[1]));
    let _write = client.send("NOTIFY channel");
    let page = wait_for_page(&group, 1, &["Writes are stalled on member 1", ">stalled<"]);
    assert!(!page.contains("data-aspect=\"clear\""), "{page}");
}

#[test]
fn the_page_shows_how_far_a_rejoin_has_come() {
    let group = Group::start_with(3, &["replication.transfer_rate=32kB"]);
    let _load = Load::start(&group);
    let (leader, wiped) = (group.leader(), group.follower());
    group.wipe(wiped);
    group.restart(wiped);
    group.wait_for_state(wiped, State::Transferring);
    wait_for_page(&group, leader, &[">transferring<", "MB from member"]);
}

/// The page is opened only afterwards, and for too short a time to have seen any of it.
#[test]
fn the_page_opens_with_what_has_happened() {
    let group = Group::start_with(3, &["comparison.interval_s=1"]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    let (old, other) = (group.leader(), group.follower());
    group.kill(old);
    wait_until("another member leads", || {
        group.status(other).leader_id.is_some_and(|it| it.0 != old)
    });
    let (leader, term) = (group.leader(), group.status(other).term);
    group.restart(old);
    group.kill_postgres(other);
    group.wait_online(&group.members());
    group.tamper(other, "INSERT INTO public.seat VALUES (424242)");
    group.slow(other, 98765);
    wait_until("the members have 20 samples", || {
        let history = group.admin(other).get("/history").unwrap();
        let history: serde_json::Value = serde_json::from_str(&history).unwrap();
        history[other.to_string()]["samples"].as_array().unwrap().len() >= 20
    });

    let config = group.dev().config(MemberId(leader)).unwrap();
    let election = format!("Member {leader} leads, in term {term}<");
    let expected = [
        &election,
        &format!("Member {other} has stopped: "),
        &format!("Member {old} is online"),
        &format!("The data differs: table public.seat differs on member {other}"),
        "The members differ on table public.seat",
        "Injected fault: it applies at most 98765",
        &config.clients.listen.to_string(),
        &config.peers.listen.to_string(),
        "B</dd>",
    ];
    let page = wait_for_page(&group, old, &expected);
    assert_eq!(page.matches(&election).count(), 1, "{page}");
    let line = page.split("<path d=\"").nth(1).unwrap().split('"').next().unwrap();
    assert!(line.matches('L').count() >= 15, "{line}");
    assert!(!page.contains("424242"), "{page}");
}

#[test]
fn the_page_shows_a_job_and_a_new_member() {
    let group = Group::start(2);
    group.run("CREATE TABLE seat (id int PRIMARY KEY)");
    let (reader, migration) = (group.session(2), group.session(1));
    reader.run("BEGIN; SELECT FROM seat");
    let change = migration.send("ALTER TABLE seat ADD buyer text");
    wait_for_page(&group, 1, &["#2 waiting for lock", "(ALTER TABLE) has begun, from member 1"]);
    reader.run("COMMIT");
    change.wait().unwrap();
    group.dev().add_member().unwrap();
    let expected = ["(ALTER TABLE) has ended", "Member 3 was added", "Member 3 has become a voter"];
    wait_for_page(&group, 1, &expected);
}
