//! Whether an index's keys can depend on the search path, or on the role, at all.

use std::ffi::c_void;

use pgrx::pg_sys::{self, Node, NodeTag, Oid, SysCacheIdentifier};
use pgrx::{FromDatum, pg_guard};

use super::Table;
use super::index::written_trees;
use crate::schema::catalog;
use crate::values::is_founding;

/// Bodies are followed so far, since they may call one another in a circle.
const DEPTH_MAX: usize = 8;

/// Its OID in `pg_language`.
const C_LANGUAGE: u32 = 13;

#[derive(Clone, Copy)]
struct Search {
    depth: usize,
    /// A function with a path of its own can still ask who runs it.
    is_for_role: bool,
}

/// Whether one of the indexes of this locked table may look a name up by its caller's path.
/// A domain's constraints do not count, since they change no value.
pub(super) fn keys_may_follow_path(table: &Table) -> bool {
    any_looks_up(table, Search { depth: 0, is_for_role: false })
}

/// Whether one of them may compute something else for another role.
pub(super) fn keys_may_follow_role(table: &Table) -> bool {
    any_looks_up(table, Search { depth: 0, is_for_role: true })
}

fn any_looks_up(table: &Table, search: Search) -> bool {
    table.indexes.iter().filter(|it| it.runs_user_code).any(|it| {
        let index = catalog::open(it.oid, pg_sys::AccessShareLock);
        // SAFETY: the index is open while its trees are copied.
        unsafe { written_trees(index.as_ptr()).iter().any(|&tree| looks_up_at(search, tree)) }
    })
}

unsafe fn looks_up_at(mut search: Search, tree: *mut Node) -> bool {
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
        if !search.is_for_role && settings.iter().flatten().any(is_fixed_path) {
            return false;
        }
        let Some(body) = column(pg_sys::Anum_pg_proc_prosqlbody) else {
            let is_in_c = row.prolang.to_u32() == C_LANGUAGE;
            return !(is_in_c && is_immutable);
        };
        let body = pg_sys::stringToNode(pg_sys::text_to_cstring(body.cast_mut_ptr()));
        looks_up_at(Search { depth: search.depth + 1, ..search }, body.cast())
    }
}
