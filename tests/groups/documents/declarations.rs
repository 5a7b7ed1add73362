//! The extension declares none of PostgreSQL's symbols by hand, since no compiler could check those.

use super::{files, read, repository};

/// The lexer is in no header that PostgreSQL installs from 16 on.
const EXCEPTION: &str = "pg/compat/parser.rs";

#[test]
fn the_extension_declares_no_symbol_by_hand() {
    let root = repository().join("crates/extension/src");
    let mut found = files(&root, "rs");
    found.retain(|path| {
        read(path).lines().any(|line| line.contains("extern \"C") && line.ends_with("\" {"))
    });
    assert_eq!(found, [root.join(EXCEPTION)], "add the name to crates/extension/build.rs instead");
}
