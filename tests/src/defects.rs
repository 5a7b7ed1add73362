//! Tests of bugs: those that are expected to fail, and those that are programs of their own.

use std::path::Path;
use std::process::Command;

use crate::{executable, run};

/// Ends a test that is expected to fail. `bug` names a file in `journal/bugs`, and `shows` says
/// whether the test has just met it.
///
/// Only this one outcome is expected. A set-up that goes wrong panics, as in any other test.
#[track_caller]
pub fn expect_open(bug: &str, shows: bool) {
    let entry = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../journal/bugs/{bug}.md"));
    assert!(entry.exists(), "journal/bugs/{bug}.md is missing");
    assert!(
        shows,
        "the bug {bug} did not show. If it is mended, make this an ordinary test, and take the \
         bug off the README's known issues."
    );
}

/// Ends a test that shows a limit of the design, as [`expect_open`] ends one of a bug.
#[track_caller]
pub fn expect_limit(limit: &str, shows: bool) {
    assert!(
        shows,
        "the limit {limit} did not show. If it has gone, take it out of docs/limits.md."
    );
}

/// Runs a script of `tests/scripts`, which starts a group of its own. It exits 1 if it meets its
/// bug and 0 if not. Anything else means that it could not do its work, which fails the test.
#[track_caller]
pub fn script_shows_bug(name: &str) -> bool {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("scripts").join(name);
    // Debian's Python is the one that sees Debian's packages.
    let mut python = Command::new("/usr/bin/python3");
    let output = run(python.arg("-B").arg(script).env("INTERLOCK", executable()));
    println!("{}{}", output.stdout, output.stderr);
    assert!(matches!(output.code, Some(0 | 1)), "{name} could not do its work");
    output.code == Some(1)
}
