//! No large part of the extension imports itself in a loop, so that it can be read a piece at a time.

use std::collections::{BTreeMap, BTreeSet};

use super::{files, read, repository};

/// The most files that may all reach one another through their imports.
const LOOP_FILES_MAX: usize = 35;

/// The source of each module, by its path from `crate`.
type Modules = BTreeMap<String, String>;

/// The paths in the tree of a `use`, such as `a::{self, b::c}`.
fn used_paths(tree: &str) -> Vec<String> {
    let (mut prefixes, mut paths) = (Vec::new(), Vec::new());
    for piece in tree.split_inclusive(['{', '}', ',']) {
        let name = piece.trim_end_matches(['{', '}', ',']).split_whitespace().next().unwrap_or("");
        if piece.ends_with('{') {
            prefixes.push(name);
        } else if !name.is_empty() {
            paths.push((prefixes.concat() + name).trim_end_matches("::self").to_owned());
        }
        if piece.ends_with('}') {
            prefixes.pop();
        }
    }
    paths
}

fn parent(path: &str) -> Option<&str> {
    Some(path.rsplit_once("::")?.0)
}

/// Spells from `crate` a path that `module` has written.
fn absolute(module: &str, path: &str) -> String {
    match path.split_once("::") {
        Some(("crate", _)) => path.to_owned(),
        Some(("self", rest)) => absolute(module, rest),
        Some(("super", rest)) => absolute(parent(module).unwrap_or(module), rest),
        _ => format!("{module}::{path}"),
    }
}

/// The modules whose items this one names.
fn imports<'a>(modules: &'a Modules, module: &str) -> BTreeSet<&'a str> {
    let lines = modules[module].lines().filter(|line| !line.trim_start().starts_with("//"));
    let code = String::from_iter(lines.flat_map(|line| [" ", line]));
    let (mut used, mut spelled) = (Vec::new(), Vec::new());
    for statement in code.split(';') {
        let (rest, tree) = statement.split_once(" use ").unwrap_or((statement, ""));
        used.extend(used_paths(tree).iter().map(|path| absolute(module, path)));
        spelled.extend(rest.split(|it: char| !it.is_alphanumeric() && !"_:".contains(it)));
    }
    let resolve = |path: &str| {
        let (first, rest) = path.split_once("::")?;
        let imported = used.iter().find(|it| it.ends_with(&format!("::{first}")));
        Some(imported.map_or_else(|| absolute(module, path), |it| format!("{it}::{rest}")))
    };
    let owner = |item: String| {
        let mut ancestors = std::iter::successors(parent(&item), |it| parent(it));
        Some(ancestors.find_map(|it| modules.get_key_value(it))?.0.as_str())
    };
    let named = spelled.into_iter().filter_map(resolve).chain(used.iter().cloned());
    let owners = named.filter(|path| !modules.contains_key(path)).filter_map(owner);
    // An exported macro is named from the crate's root.
    owners.filter(|&it| it != module && it != "crate").collect()
}

fn largest_loop(modules: &Modules) -> Vec<&str> {
    let names = || modules.keys().map(String::as_str);
    let direct = BTreeMap::from_iter(names().map(|it| (it, imports(modules, it))));
    let reached = BTreeMap::from_iter(names().map(|start| {
        let (mut seen, mut due) = (BTreeSet::new(), vec![start]);
        while let Some(module) = due.pop() {
            due.extend(direct[module].iter().filter(|&&it| seen.insert(it)));
        }
        (start, seen)
    }));
    let loop_of = |start: &str| {
        Vec::from_iter(reached[start].iter().copied().filter(|it| reached[it].contains(start)))
    };
    names().map(loop_of).max_by_key(Vec::len).unwrap()
}

#[test]
fn no_loop_of_the_extensions_imports_is_large() {
    let root = repository().join("crates/extension/src");
    let modules = Modules::from_iter(files(&root, "rs").iter().map(|path| {
        let file = format!("crate/{}", path.strip_prefix(&root).unwrap().display());
        let module = ["/mod.rs", "/lib.rs", ".rs"].iter().find_map(|it| file.strip_suffix(it));
        (module.unwrap().replace('/', "::"), read(path))
    }));
    assert!(imports(&modules, "crate::hooks::transactions").contains("crate::commit"));
    let largest = largest_loop(&modules);
    assert!(largest.len() <= LOOP_FILES_MAX, "these all import one another: {largest:#?}");
}

#[test]
fn a_loop_is_found_through_every_form_of_import() {
    let sources = [
        ("crate::a", "mod b; fn f() { b::g() }"),
        ("crate::a::b", "use super::super::c::{self, d::Item as Other};"),
        ("crate::c", "// crate::a::f()"),
        ("crate::c::d", "use crate::{c, e};\nfn f() { e::g() }"),
        ("crate::e", "fn g() { crate::a::f(); crate::c::f() }"),
    ];
    let modules = Modules::from(sources.map(|(name, source)| (name.into(), source.into())));
    assert_eq!(largest_loop(&modules), ["crate::a", "crate::a::b", "crate::c::d", "crate::e"]);
}
