//! The alert rules and the Grafana dashboard in `deploy/`, judged by Prometheus's own tool.

use std::collections::BTreeSet;
use std::process::Command;

use interlock_tests::{Group, Machine, State, optimistic_groups, run, scratch_dir, wait_until};
use serde_json::{Value, json};

const RULES: &str = include_str!("../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../deploy/grafana-dashboard.json");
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

/// Each query becomes a recording rule, with Grafana's variables filled in.
#[test]
fn every_query_of_the_dashboard_is_valid_promql() {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let charts = panels.iter().filter(|panel| panel["type"] != "row");
    let rule = |(number, target): (usize, &Value)| {
        let query = target["expr"].as_str().unwrap();
        // One that forgot the group would mix all groups.
        let metrics = query.matches("interlock_").count() + query.matches("up{").count();
        assert_eq!(query.matches(r#"{job="$job""#).count(), metrics, "{query}");
        json!({"record": format!("query_{number}"), "expr": query.replace("$__rate_interval", "1m")})
    };
    let targets = charts.flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules: Vec<_> = targets.enumerate().map(rule).collect();
    let dir = scratch_dir();
    let file = dir.path().join("rules.yml");
    std::fs::write(&file, json!({"groups": [{"name": "all", "rules": rules}]}).to_string())
        .unwrap();
    let said = run(Command::new("promtool").args(["check", "rules"]).arg(file)).succeeds();
    assert!(
        said.contains(&format!("{} rules found", DASHBOARD.matches("\"expr\"").count())),
        "{said}"
    );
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
    group.superuser(1).run("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')");
    wait_until("the slot is listed", || !group.status(1).slots.list.is_empty());
    group.wipe(3);
    group.restart(3);
    group.wait_for_state(3, State::Transferring);
    wait_until("the transfer has begun", || group.status(3).transfer.is_some());
    let mut encrypting = Machine::bare();
    encrypting.init(&[]).succeeds();
    let settings = encrypting.path("interlock.toml");
    std::fs::write(&settings, std::fs::read_to_string(&settings).unwrap() + "[archive]\n").unwrap();
    encrypting.start();
    encrypting.wait_for_state(State::Online);

    let pages = [group.admin(1), group.admin(3), encrypting.admin()];
    let pages = pages.map(|member| member.get("/metrics").unwrap()).concat();
    let samples: Vec<_> = pages.lines().filter(|line| !line.starts_with('#')).collect();
    let samples = samples.join("\n");
    let served = words(&samples, "interlock_");
    let read = &words(RULES, "interlock_") | &words(DASHBOARD, "interlock_");
    let missing: Vec<_> = read.difference(&served).copied().collect();
    assert_eq!(missing, [""; 0]);
    for label in ["{state=", "{stage=\"commit\",le=", "{kind=\"member\"}", "{table=", "{cause="] {
        assert!(samples.contains(label), "{label}");
    }
}
