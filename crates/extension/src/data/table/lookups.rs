//! Whether an index's keys can depend on the search path, or on the role, at all.

use std::ffi::c_void;

use pgrx::pg_sys::{self, Node, NodeTag, Oid, SysCacheIdentifier};
use pgrx::{FromDatum, pg_guard};

use super::index::written_trees;
use super::{Table, author_path};
use crate::data::values::is_founding;
use crate::pg::catalog;

/// Bodies are followed so far, since they may call one another in a circle.
const DEPTH_MAX: usize = 8;

/// The OIDs of `internal` and `c` in `pg_language`.
const COMPILED_LANGUAGES: [u32; 2] = [12, 13];

#[derive(Clone, Copy)]
struct Search {
    depth: usize,
    aim: Aim,
}

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    /// Keys that depend on the caller's path.
    Path,
    /// Those that depend on the role too. A function with a path of its own can still ask who runs it.
    Role,
    /// Any look-up by the caller's path. A domain's constraints change no value, but they run code.
    Code,
}

/// Whether the keys of one of the indexes of this locked table may depend on the caller's path.
pub fn keys_may_follow_path(table: &Table) -> bool {
    any_looks_up(table, Aim::Path)
}

/// Whether one of them may compute something else for another role.
pub fn keys_may_follow_role(table: &Table) -> bool {
    any_looks_up(table, Aim::Role)
}

/// Whether a build of this index may look a name up by the builder's path. Its table must be locked.
pub fn build_may_follow_path(index: Oid) -> bool {
    author_path::matters_for(index) && index_looks_up(index, Aim::Code)
}

fn any_looks_up(table: &Table, aim: Aim) -> bool {
    table.indexes.iter().any(|it| it.runs_user_code && index_looks_up(it.oid, aim))
}

fn index_looks_up(index: Oid, aim: Aim) -> bool {
    let search = Search { depth: 0, aim };
    let index = catalog::open(index, pg_sys::AccessShareLock);
    // SAFETY: the index is open while its trees are copied.
    unsafe { written_trees(index.as_ptr()).iter().any(|&tree| tree_looks_up(tree, search)) }
}

unsafe fn tree_looks_up(tree: *mut Node, mut search: Search) -> bool {
    // SAFETY: `tree` is an expression or a function's body, and the search outlasts the walk.
    search.depth > DEPTH_MAX || unsafe { looks_up(tree, (&raw mut search).cast()) }
}

#[pg_guard]
unsafe extern "C-unwind" fn looks_up(node: *mut Node, search: *mut c_void) -> bool {
    // SAFETY: `node` is part of such a tree, and is cast as its tag says.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_SQLValueFunction) => true,
            Some(NodeTag::T_CoerceToDomain) if (*search.cast::<Search>()).aim == Aim::Code => true,
            Some(NodeTag::T_Query) => {
                let query = node.cast::<pg_sys::Query>();
                (*query).commandType != pg_sys::CmdType::CMD_SELECT
                    || !(*query).rtable.is_null()
                    || pg_sys::query_tree_walker(query, Some(looks_up), search, 0)
            }
            Some(_) => {
                pg_sys::check_functions_in_node(node, Some(function_looks_up), search)
                    || pg_sys::expression_tree_walker(node, Some(looks_up), search)
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn function_looks_up(function: Oid, search: *mut c_void) -> bool {
    let cache = SysCacheIdentifier::PROCOID;
    let Some(row) = catalog::function(function) else { return true };
    let is_immutable = row.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE;
    if is_founding(function) {
        return !is_immutable;
    }
    if row.pronargdefaults > 0 || row.prokind as u8 != pg_sys::PROKIND_FUNCTION {
        return true;
    }
    // SAFETY: the function exists, and each column of our copy of its row is read as its type.
    unsafe {
        let copy = catalog::copy_of_row(cache, function);
        let column = |number: u32| {
            let mut is_null = false;
            let value = pg_sys::SysCacheGetAttr(cache as _, copy, number as _, &mut is_null);
            (!is_null).then_some(value)
        };
        let settings = column(pg_sys::Anum_pg_proc_proconfig);
        let settings = settings.and_then(|it| Vec::<String>::from_datum(it, false));
        let is_fixed_path = |it: &String| it.starts_with("search_path=") && !it.contains("$user");
        let search = *search.cast::<Search>();
        if search.aim != Aim::Role && settings.iter().flatten().any(is_fixed_path) {
            return false;
        }
        let Some(body) = column(pg_sys::Anum_pg_proc_prosqlbody) else {
            return !(COMPILED_LANGUAGES.contains(&row.prolang.to_u32()) && is_immutable);
        };
        let body = pg_sys::stringToNode(pg_sys::text_to_cstring(body.cast_mut_ptr()));
        // The cast of the result is not part of the stored body.
        search.aim == Aim::Code && !is_founding(row.prorettype)
            || tree_looks_up(body.cast(), Search { depth: search.depth + 1, ..search })
    }
}
