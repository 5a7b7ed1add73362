//! The alert rules in `deploy/`, judged by Prometheus's own tool.

use std::collections::BTreeSet;
use std::process::Command;

use interlock_tests::{Group, Machine, State, optimistic_groups, run, wait_until};

const RULES: &str = include_str!("../../../deploy/alerts.yml");
const STORIES: &str = include_str!("alerts.yml");

/// The words of `text` that start with `prefix`.
fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with(prefix)).collect()
}

#[test]
fn each_rule_fires_in_its_story_and_in_no_other() {
    assert_eq!(words(RULES, "Interlock"), words(STORIES, "Interlock"));
    let stories = concat!(env!("CARGO_MANIFEST_DIR"), "/groups/operations/alerts.yml");
    run(Command::new("promtool").args(["test", "rules", stories])).succeeds();
}

/// The stories' series are made up, so a metric that was renamed would not show in them.
#[test]
fn members_serve_every_series_that_the_rules_read() {
    optimistic_groups();
    let group = Group::start_with(3, &["replication.transfer_rate=32kB"]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY)");
    let (ann, bob) = (group.session(1), group.session(2));
    ann.run("BEGIN; INSERT INTO seat VALUES (1)");
    bob.run("INSERT INTO seat VALUES (1)");
    ann.fails("COMMIT", "40001");
    group.wipe(3);
    group.restart(3);
    group.wait_for_state(3, State::Transferring);
    wait_until("the transfer has begun", || group.status(3).transfer.is_some());
    let mut encrypting = Machine::bare();
    encrypting.init(&[]).succeeds();
    encrypting.start();
    encrypting.wait_for_state(State::Online);

    let pages = [group.admin(1), group.admin(3), encrypting.admin()];
    let pages = pages.map(|member| member.get("/metrics").unwrap()).concat();
    let samples: Vec<_> = pages.lines().filter(|line| !line.starts_with('#')).collect();
    let samples = samples.join("\n");
    let served = words(&samples, "interlock_");
    let missing: Vec<_> = words(RULES, "interlock_").difference(&served).copied().collect();
    assert_eq!(missing, [""; 0]);
    for label in ["{state=", "{stage=\"commit\",le=", "{kind=\"member\"}", "{table=", "{cause="] {
        assert!(samples.contains(label), "{label}");
    }
}
