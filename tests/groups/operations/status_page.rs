//! The status page, in a real browser.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use interlock_tests::{
    Group, Load, MemberId, State, Stopped, eventually, optimistic_groups, run, scratch_dir,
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
    optimistic_groups();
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
fn the_charts_reach_back_to_before_the_page_was_opened() {
    let group = Group::start(1);
    eventually(|| {
        let readings = serde_json::from_str(&group.admin(1).get("/history").map_err(drop)?);
        readings.ok().filter(|it: &Vec<serde_json::Value>| it.len() >= 2).ok_or(())
    });
    eventually(|| {
        let page = wait_for_page(&group, 1, &["<path d=\"M"]);
        let lag = page.rsplit_once("<path d=\"M").unwrap().1.split_once('"').unwrap().0;
        let x = |point: &str| point.split_once(' ').unwrap().0.parse::<f64>().unwrap();
        let xs: Vec<_> = lag.split(['M', 'L']).map(x).collect();
        // The page's own few seconds would fill only the last tenth of the chart.
        if xs[0] < 0.75 * xs[xs.len() - 1] { Ok(()) } else { Err(xs) }
    });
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
