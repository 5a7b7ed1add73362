//! No link in a page is dead, in the repository or in the package, and neither is a page that a
//! comment names.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use interlock_tests::run;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use super::{files, read, repository};

/// The anchors that GitHub gives to a page's headings.
fn anchors(page: &str) -> BTreeSet<String> {
    let (mut found, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new_ext(page, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = heading.to_lowercase().replace(' ', "-");
                anchor.retain(|it| it.is_alphanumeric() || "-_".contains(it));
                found.insert(anchor);
            }
            _ => {}
        }
    }
    found
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    target.exists() && (anchor.is_empty() || anchors(&read(target)).contains(anchor))
}

/// The dead links of all pages under `dir`, each with its page. Links to the web are not followed.
fn dead_links(dir: &Path) -> Vec<String> {
    let mut dead = Vec::new();
    for page in files(dir, "md") {
        for event in Parser::new_ext(&read(&page), Options::ENABLE_TABLES) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains("://")
                && !leads_somewhere(&page, &dest_url)
            {
                dead.push(format!("{}: {dest_url}", page.strip_prefix(dir).unwrap().display()));
            }
        }
    }
    dead
}

#[test]
fn no_link_in_the_repository_is_dead() {
    let dead = dead_links(repository());
    assert!(dead.is_empty(), "{dead:#?}");
}

#[test]
fn no_link_in_the_package_is_dead() {
    let copy = tempfile::tempdir().unwrap();
    run(Command::new(repository().join("scripts/copy-manual")).arg(copy.path())).succeeds();
    let dead = dead_links(copy.path());
    assert!(dead.is_empty(), "{dead:#?}");
    assert!(read(copy.path().join("README.md")).contains("](docs/operations.md)"));
    assert!(read(copy.path().join("docs/monitoring.md")).contains("](../examples/alerts.yml)"));
}

#[test]
fn a_missing_page_picture_or_heading_is_found() {
    let dir = tempfile::tempdir().unwrap();
    let page = "# A group's `size`\n\n[1](#a-groups-size) [2](a.md#a-groups-size) `[3](code.md)`\n\
                [4](b.md) ![5](c.svg) [6](#size) [7](a.md#size)";
    std::fs::write(dir.path().join("a.md"), page).unwrap();
    assert_eq!(
        dead_links(dir.path()),
        ["a.md: b.md", "a.md: c.svg", "a.md: #size", "a.md: a.md#size"]
    );
}

/// A comment may give a page's path from its own directory, or from any above that.
#[test]
fn every_page_that_a_comment_names_exists() {
    let code = ["rs", "py", "sql", "toml", "yml"].map(|extension| files(repository(), extension));
    let scripts = files(&repository().join("scripts"), "");
    let (mut named, mut dead) = (0, Vec::<(PathBuf, String)>::new());
    for file in code.into_iter().flatten().chain(scripts).chain([repository().join("Makefile")]) {
        let text = read(&file);
        let comments = text.lines().map(str::trim_start);
        let comments = comments.filter(|it| ["//", "#", "--"].iter().any(|at| it.starts_with(at)));
        let is_in_path = |it: char| it.is_alphanumeric() || "./-_#".contains(it);
        let words = comments.flat_map(|line| line.split(|it| !is_in_path(it)));
        for link in words.map(|it| it.trim_end_matches('.')).filter(|it| it.contains(".md")) {
            named += 1;
            let mut places = file.ancestors().take_while(|&it| it != repository());
            if !places.any(|place| leads_somewhere(place, link)) {
                dead.push((file.clone(), link.to_owned()));
            }
        }
    }
    assert!(named > 50, "only {named} names of pages were found");
    assert!(dead.is_empty(), "{dead:#?}");
}
