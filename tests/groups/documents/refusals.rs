//! `docs/refusals.md` lists exactly the messages that the server's code sends with SQLSTATE `0A000`.

use std::collections::BTreeSet;

use super::{files, read, repository};

/// What comes just before a refusal's message: the SQLSTATE as an argument, in any crate...
const CODES: [&str; 2] = ["\"0A000\",", "ERRCODE_FEATURE_NOT_SUPPORTED,"];
/// ...or, in the extension, a call of one of the two functions that supply it.
const CALLS: [&str; 2] = ["refuse(", "reject("];

/// The text of the string literal that `source` starts with, with `...` for each placeholder.
fn literal(source: &str) -> Option<String> {
    let source = source.trim_start().trim_start_matches("format!(").trim_start();
    let mut rest = source.trim_start_matches('c').strip_prefix('"')?.chars().peekable();
    let mut text = String::new();
    loop {
        match rest.next()? {
            '"' => return Some(text),
            '{' => text += rest.find(|&it| it == '}').map(|_| "...")?,
            '\\' => match rest.next()? {
                '\n' => while rest.next_if(|it| it.is_whitespace()).is_some() {},
                escaped => text.push(escaped),
            },
            plain => text.push(plain),
        }
    }
}

/// The message of the refusal whose marker lies between these two parts of a file, if it is one.
fn message(before: &str, after: &str) -> Option<String> {
    let is_longer_name = before.ends_with(|it: char| it.is_alphanumeric() || it == '_');
    let has_other_code = after.trim_start().starts_with("ERRCODE_");
    if before.ends_with("fn ") || is_longer_name || has_other_code {
        return None;
    }
    let found = match after.trim_start().starts_with("message") {
        true => before.rsplit_once("let message =").and_then(|(_, value)| literal(value)),
        false => literal(after),
    };
    assert!(found.is_some(), "write this refusal's message as a literal: {after:.200}");
    found
}

fn in_the_code() -> BTreeSet<String> {
    let mut messages = BTreeSet::new();
    for file in files(&repository().join("crates"), "rs") {
        let is_extension = file.starts_with(repository().join("crates/extension"));
        let source = read(&file);
        let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
        for marker in CODES.iter().chain(CALLS.iter().filter(|_| is_extension)) {
            let found = source.match_indices(marker).map(|(at, _)| at);
            messages.extend(
                found.filter_map(|at| message(&source[..at], &source[at + marker.len()..])),
            );
        }
    }
    messages
}

/// The first cell of each row of the document's tables.
fn in_the_document() -> BTreeSet<String> {
    let text = read("docs/refusals.md");
    let cells = text.lines().filter_map(|line| line.strip_prefix("| `")?.split_once("` |"));
    cells.map(|(message, _)| message.to_owned()).collect()
}

#[test]
fn every_refusal_is_listed() {
    let missing = &in_the_code() - &in_the_document();
    assert!(missing.is_empty(), "add a row to docs/refusals.md for each of {missing:#?}");
}

#[test]
fn every_listed_refusal_exists() {
    let stale = &in_the_document() - &in_the_code();
    assert!(stale.is_empty(), "delete from docs/refusals.md the row of each of {stale:#?}");
}
