//! The manual stays short, and its references list exactly what the code has.

use std::collections::BTreeSet;
use std::process::Command;

use interlock_member::Config;
use interlock_tests::{executable, run};
use serde_json::{Value, json};

use super::{files, read, repository};

const WORDS_MAX: usize = 28_000;

/// Settings of the extension that only a member sets. Those for tests begin with `rehearse_`.
const INTERNAL_SETTINGS: [&str; 7] = [
    "applier",
    "database",
    "login_role",
    "member_id",
    "replication_connection",
    "threshold_halvings",
    "write_set_max",
];

type Names = BTreeSet<String>;

/// The word that follows each `marker` in the text.
fn words_after(marker: &str, text: &str) -> Names {
    let is_in_word = |it: &char| it.is_alphanumeric() || "_-".contains(*it);
    let words = text.split(marker).skip(1).map(|it| it.chars().take_while(is_in_word).collect());
    words.filter(|it: &String| !it.is_empty()).collect()
}

fn in_backquotes(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2)
}

/// The names with which a page's list items begin, as in "- `a{label}`, `b` (default): meaning".
fn entries(page: &str) -> Names {
    let text = read(page);
    let heads = text.split("\n- ").skip(1).flat_map(|item| item.split(": ").next());
    let names = heads.flat_map(|head| head.split(',')).flat_map(|it| in_backquotes(it).next());
    names.flat_map(|name| name.split('{').next()).map(str::to_owned).collect()
}

#[track_caller]
fn assert_lists(page: &str, listed: &Names, actual: &Names) {
    assert!(actual.len() > 10, "only these were found in the code: {actual:?}");
    let (missing, stale) = (actual - listed, listed - actual);
    assert!(missing.is_empty() && stale.is_empty(), "{page}: add {missing:?}, remove {stale:?}");
}

/// The keys that one section of the settings takes, as its error for an unknown key lists them.
fn keys_beside_unknown(settings: Value) -> Vec<String> {
    let error = serde_json::from_value::<Config>(settings).unwrap_err().to_string();
    let expected = error.strip_prefix("unknown field `?`").unwrap_or_default();
    in_backquotes(expected).map(str::to_owned).collect()
}

#[test]
fn the_manual_is_short() {
    let pages = files(&repository().join("docs"), "md").into_iter().chain(["README.md".into()]);
    let words: usize = pages.map(|page| read(page).split_whitespace().count()).sum();
    assert!(words < WORDS_MAX, "README.md and docs/ have {words} words; see CONTRIBUTING.md");
}

#[test]
fn the_manual_lists_every_setting() {
    let mut settings = Names::new();
    for name in keys_beside_unknown(json!({ "?": 0 })) {
        let keys = keys_beside_unknown(json!({ &name: { "?": 0 } }));
        settings.extend(keys.iter().map(|key| format!("{name}.{key}")));
        settings.extend(keys.is_empty().then_some(name));
    }
    for file in files(&repository().join("crates/extension/src"), "rs") {
        let mut names = words_after("c\"interlock.", &read(file));
        names
            .retain(|it| !INTERNAL_SETTINGS.contains(&it.as_str()) && !it.starts_with("rehearse_"));
        settings.extend(names.iter().map(|name| format!("interlock.{name}")));
    }
    assert_lists("docs/settings.md", &entries("docs/settings.md"), &settings);
}

/// It reads the code, since a member serves some metrics only in some states.
#[test]
fn the_manual_lists_every_metric() {
    let code = read("crates/member/src/http/metrics.rs").replace(char::is_whitespace, "");
    let calls = ["page.one(\"", "page.each(\"", "page.heading(\""];
    let metrics = calls.iter().flat_map(|call| words_after(call, &code)).collect();
    assert_lists("docs/metrics.md", &entries("docs/metrics.md"), &metrics);
}

#[test]
fn the_manual_says_what_to_do_for_every_alert() {
    let listed = words_after("\n| `Interlock", &read("docs/monitoring.md"));
    let alerts = words_after("- alert: Interlock", &read("deploy/alerts.yml"));
    assert_lists("docs/monitoring.md", &listed, &alerts);
}

#[test]
fn the_manual_lists_every_command() {
    let page = read("docs/tools.md");
    let cells = page.lines().filter_map(|line| line.strip_prefix('|')?.split('|').next());
    let listed = cells.flat_map(in_backquotes).map(str::to_owned).collect();
    let mut commands = words_after("\n  ", &run(Command::new(executable()).arg("-h")).succeeds());
    commands.retain(|it| it != "help" && !it.starts_with('-'));
    assert_lists("docs/tools.md", &listed, &commands);
}
