//! The extension's modules import only from the layers below their own, as its README says.

use std::collections::BTreeSet;
use std::path::Path;

use super::{files, read, repository};

/// From the top down. Modules of one layer may import each other.
const LAYERS: [&[&str]; 14] = [
    &["lib", "hooks"],
    &["lane"],
    &["apply"],
    &["feed"],
    &["commit"],
    &["session"],
    &["row_locks"],
    &["indexes"],
    &["schema", "sequences", "write_set"],
    &["locks"],
    &["capture"],
    &["data"],
    &["tuning"],
    // An exported macro is named from the crate's root.
    &["pg", "sql_function"],
];

fn layer_of(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

fn first_word(text: &str) -> &str {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap()
}

/// The first segment of a path, or of each path in a group such as `{a::{b, c}, d}`.
fn first_segments(path: &str) -> Vec<&str> {
    if !path.starts_with('{') {
        return vec![first_word(path)];
    }
    let (mut depth, mut segments) = (0, Vec::new());
    for (at, character) in path.char_indices() {
        match character {
            '{' => depth += 1,
            '}' if depth == 1 => break,
            '}' => depth -= 1,
            _ => {}
        }
        let rest = path[at + character.len_utf8()..].trim_start();
        let begins_path = at == 0 || depth == 1 && character == ',';
        if begins_path && !rest.starts_with('}') {
            segments.push(first_word(rest));
        }
    }
    segments
}

/// What a file names at the crate's root that is not in its own layer or below. `file` is its path
/// within `src`.
fn upward_imports(file: &Path, source: &str) -> Vec<String> {
    let module = first_word(file.to_str().unwrap());
    let own = layer_of(module).unwrap_or_else(|| panic!("{module} belongs to no layer"));
    let depth = file.components().count() - usize::from(file.ends_with("mod.rs"));
    let lines = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    let code = Vec::from_iter(lines).join("\n").replace(&"super::".repeat(depth), "crate::");
    let named = code.split("crate::").skip(1).flat_map(first_segments);
    let upward = named.filter(|name| layer_of(name).is_none_or(|layer| layer < own));
    upward.map(str::to_owned).collect()
}

#[test]
fn no_import_of_the_extension_runs_upward() {
    let root = repository().join("crates/extension/src");
    let (files, mut found) = (files(&root, "rs"), BTreeSet::new());
    for path in &files {
        let file = path.strip_prefix(&root).unwrap();
        let names = upward_imports(file, &read(path));
        found.extend(names.iter().map(|name| format!("{} uses {name}", file.display())));
    }
    assert!(files.len() > 100, "only {} files were found", files.len());

    assert!(
        found.is_empty(),
        "these imports run upward: {found:#?}\nMove what they use down, or have the caller pass it in."
    );
}

#[test]
fn every_form_of_an_upward_import_is_found() {
    let upward = |file, source| upward_imports(Path::new(file), source);
    assert_eq!(upward("data/a.rs", "use crate::capture::rows;"), ["capture"]);
    assert_eq!(upward("data/a.rs", "fn f() { crate::locks::end() }"), ["locks"]);
    assert_eq!(upward("data/a.rs", "use crate::{\n pg::{a, b},\n hooks::c,\n};"), ["hooks"]);
    assert_eq!(upward("data/a.rs", "use super::super::schema;"), ["schema"]);
    assert_eq!(upward("data/mod.rs", "use super::{pg, apply};"), ["apply"]);
    assert_eq!(upward("data/a.rs", "use crate::imported_by_lib;"), ["imported_by_lib"]);
    assert!(upward("data/a.rs", "use super::b; use crate::pg;\n/// [crate::hooks]").is_empty());
}
