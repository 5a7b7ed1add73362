//! The bugs that are still open, a module for each family. Every test here is expected to fail: it
//! ends in `expect_open`, which fails it once its bug no longer shows. The README lists them.
//! A test that ends in `expect_limit` shows a limit of the design instead, which `docs/limits.md` states.

mod commits;
mod disks;
mod feed;
mod gateway;
mod hangs;
mod local_numbers;
mod migrations;
mod modes;
mod read_committed;
mod recovery;
mod row_waits;
mod rows;
mod schema;
mod small_disks;
mod unnoticed;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// The texts of a directory's files, by their names without an extension.
fn texts(dir: &Path) -> impl Iterator<Item = (String, String)> + use<> {
    fs::read_dir(dir).unwrap().map(|entry| {
        let path = entry.unwrap().path();
        (path.file_stem().unwrap().to_str().unwrap().to_owned(), fs::read_to_string(path).unwrap())
    })
}

/// The first argument of each such call in these tests.
fn names_given_to(call: &str, root: &Path) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for (_, text) in texts(&root.join("tests/groups/open")).filter(|it| it.0 != "mod") {
        names.extend(text.split(call).skip(1).map(|it| it.split('"').nth(1).unwrap().to_owned()));
    }
    names
}

#[test]
fn the_known_issues_are_the_open_bugs_and_the_tests_that_are_expected_to_fail() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let entries = texts(&root.join("journal/bugs"));
    let open: BTreeSet<_> =
        entries.filter(|(_, text)| text.contains("**State:** open")).map(|it| it.0).collect();

    assert_eq!(names_given_to("expect_open(", &root), open);

    let readme = fs::read_to_string(root.join("README.md")).unwrap();
    let section = readme.split("\n## ").find(|it| it.starts_with("Known issues")).unwrap();
    let links = section.split("(journal/bugs/").skip(1);
    let listed: BTreeSet<_> = links.map(|it| it.split(".md").next().unwrap().to_owned()).collect();
    assert_eq!(listed, open);
}

#[test]
fn the_manual_states_every_limit_that_a_test_shows() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let page = fs::read_to_string(root.join("docs/limits.md")).unwrap();
    let shown = names_given_to("expect_limit(", &root);
    assert!(!shown.is_empty());
    for limit in shown {
        let entry = format!("journal/bugs/{limit}.md");
        assert!(page.contains(&entry), "docs/limits.md lacks {limit}");
        assert!(fs::read_to_string(root.join(entry)).unwrap().contains("**State:** a limit"));
    }
}
