//! Every link from one document to a file of the repository, or to a heading in it, leads there.

use std::path::Path;

use super::{files, read, repository};

/// The lines of a document that are not in a fenced or an indented block of code.
fn prose(text: &str) -> impl Iterator<Item = &str> {
    let outside_fences = text.split("```").step_by(2);
    outside_fences.flat_map(str::lines).filter(|line| !line.starts_with("    "))
}

/// The fragment by which a link names a heading.
fn anchor(heading: &str) -> String {
    let text = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    text.chars().filter(|&it| it.is_alphanumeric() || "-_".contains(it)).collect()
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, fragment) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.with_file_name(file) };
    let is_named = |line: &str| line.starts_with('#') && anchor(line) == fragment;
    target.exists() && (fragment.is_empty() || prose(&read(&target)).any(is_named))
}

#[test]
fn no_link_is_broken() {
    let (mut checked, mut broken) = (0, Vec::new());
    for document in files(repository(), "md") {
        let text = read(&document);
        let rests = prose(&text).flat_map(|line| line.split("](").skip(1));
        let links = rests.filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            checked += 1;
            if !leads_somewhere(&document, link) {
                broken.push(format!("{}: {link}", document.display()));
            }
        }
    }
    assert!(checked > 100, "only {checked} links were found");
    assert!(broken.is_empty(), "these links lead nowhere: {broken:#?}");
}
