//! Notices when a user's function computes a key from an OID.
//!
//! A key is computed where its row is written. If it held that member's OIDs, other members would
//! look for the row elsewhere, and equal rows from two members would both be admitted. A function's
//! body has no parse tree until it runs. So its queries are examined as they are planned, while a key
//! is being computed. So is PL/pgSQL's `RETURN` of a variable, which converts it without a query.
//!
//! PL/pgSQL keeps its plans, and has mostly made them before. So a plan that needs a look is marked,
//! and thrown away before the first key. That is one which exposes an OID, or which calls an SQL
//! function, since that may be inlined or keep plans of its own.

use std::ffi::{c_char, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, PLpgSQL_plugin, SysCacheIdentifier};

use super::oids::node_exposes_oids;
use super::{Type, Variance, exposes_oids, is_founding};
use crate::data::{findings, sandbox};
use crate::pg::backend::{Local, walk};
use crate::pg::catalog;
use crate::pg::settings::is_client;

/// A marked plan claims to depend on a function whose OID has this hash.
const MARK: (SysCacheIdentifier::Type, u32) = (SysCacheIdentifier::PROCOID, 1);

static IS_WATCHING: Local<bool> = Local::new(false);

/// Whether the key that is being computed may depend on an OID.
static IS_EXPOSED: Local<bool> = Local::new(false);

/// Whether the query that is being examined uses a catalog. Elsewhere an `oid` is just a number.
static IS_OF_CATALOG: Local<bool> = Local::new(false);

// SAFETY: it holds only optional function pointers.
static mut PLUGIN: PLpgSQL_plugin = unsafe { std::mem::zeroed() };

/// Whether a plan that needs a look has been made since the marked ones were last thrown away.
static HAS_UNCHECKED_PLANS: Local<bool> = Local::new(false);

/// Has the marked plans made again when they are next used.
fn discard_unchecked_plans() {
    if HAS_UNCHECKED_PLANS.with(std::mem::take) {
        // SAFETY: this is what a change to a function does, and may happen at any time.
        unsafe { pg_sys::CallSyscacheCallbacks(MARK.0 as _, MARK.1) };
    }
}

/// Computes a key, and says whether it may depend on an OID. A function's queries are examined only
/// when they are planned, so that answer holds for as long as the caller keeps the key's executor.
pub fn watch<R>(compute: impl FnOnce() -> R) -> (R, bool) {
    struct RestorePlugin(*mut *mut c_void, *mut c_void);
    impl Drop for RestorePlugin {
        fn drop(&mut self) {
            // SAFETY: the variable lives as long as the process.
            unsafe { *self.0 = self.1 };
        }
    }
    if !is_client() {
        return (compute(), false);
    }
    discard_unchecked_plans();
    // SAFETY: the name is copied, and the variable is null or points to a plugin. Ours is a copy of
    // that one, which so hears of all but statements.
    let _restore = unsafe {
        let variable = pg_sys::find_rendezvous_variable(c"PLpgSQL_plugin".as_ptr());
        let other = (*variable).cast::<PLpgSQL_plugin>().as_ref().copied().unwrap_or_default();
        PLUGIN = PLpgSQL_plugin { stmt_beg: Some(before_statement), stmt_end: None, ..other };
        RestorePlugin(variable, variable.replace((&raw mut PLUGIN).cast()))
    };
    IS_EXPOSED.during(false, || (IS_WATCHING.during(true, compute), IS_EXPOSED.get()))
}

/// Notes a `RETURN` that converts a variable which holds a `reg*` value.
#[pg_guard]
unsafe extern "C-unwind" fn before_statement(
    function: *mut pg_sys::PLpgSQL_execstate,
    statement: *mut pg_sys::PLpgSQL_stmt,
) {
    use pg_sys::PLpgSQL_stmt_type::{PLPGSQL_STMT_RETURN, PLPGSQL_STMT_RETURN_NEXT};
    // SAFETY: both kinds of statement have one layout, and name one of the function's variables or
    // none. PL/pgSQL has put its own functions into the plugin.
    unsafe {
        if ![PLPGSQL_STMT_RETURN, PLPGSQL_STMT_RETURN_NEXT].contains(&(*statement).cmd_type) {
            return;
        }
        let variable = (*statement.cast::<pg_sys::PLpgSQL_stmt_return>()).retvarno;
        let (Ok(variable), Some(evaluate)) = (usize::try_from(variable), PLUGIN.eval_datum) else {
            return;
        };
        let (variable, mut of_type) = (*(*function).datums.add(variable), Oid::INVALID);
        let (mut modifier, mut value, mut is_null) = (0, pg_sys::Datum::null(), false);
        pg_sys::ffi::pg_guard_ffi_boundary(|| {
            evaluate(function, variable, &mut of_type, &mut modifier, &mut value, &mut is_null)
        });
        // An anonymous record comes from a query, whose columns have been examined.
        if ![(*function).fn_rettype, pg_sys::RECORDOID, pg_sys::RECORDARRAYOID].contains(&of_type)
            && Type::of(of_type).variance() == Variance::HashesAndOrder
        {
            IS_EXPOSED.set(true);
        }
    }
}

/// Whether a function must not be inlined now, so that its body passes through the planner's hook.
pub fn forbids_inlining(function: Oid) -> bool {
    IS_WATCHING.get() && is_users_sql(function)
}

fn is_users_sql(function: Oid) -> bool {
    const SQL: u32 = 14;
    !is_founding(function)
        && catalog::function(function).is_some_and(|it| it.prolang.to_u32() == SQL)
}

/// Examines a query that is about to be planned, and says whether its plan is to be marked. Only a
/// function's queries matter. An immutable one should use no table, but may look an OID up.
///
/// # Safety
/// These are the planner's arguments.
pub unsafe fn examine(query: *mut pg_sys::Query, source: *const c_char) -> bool {
    // SAFETY: as the caller promises.
    unsafe {
        if source == pg_sys::debug_query_string || !is_client() {
            return false;
        }
        let (is_of_catalog, has_table) =
            (walk(uses_catalog, query.cast()), walk(uses_table, query.cast()));
        let looks_up = has_table
            && (is_of_catalog || (*query).commandType == pg_sys::CmdType::CMD_SELECT)
            && IS_OF_CATALOG.during(is_of_catalog, || walk(returns_oid, query.cast()));
        if !looks_up && has_table {
            return false;
        }
        let exposes = looks_up || exposes_oids(query.cast());
        IS_EXPOSED.with(|it| *it |= exposes && IS_WATCHING.get());
        if exposes && sandbox::is_inside() {
            findings::note_exposed_oid();
        }
        let is_marked = exposes || walk(calls_users_sql, query.cast());
        HAS_UNCHECKED_PLANS.with(|it| *it |= exposes || is_marked && !IS_WATCHING.get());
        is_marked
    }
}

/// # Safety
/// The planner has just made `plan`, in the current memory context.
pub unsafe fn mark(plan: *mut pg_sys::PlannedStmt) {
    // SAFETY: as the caller promises.
    unsafe {
        let item =
            pg_sys::palloc(size_of::<pg_sys::PlanInvalItem>()).cast::<pg_sys::PlanInvalItem>();
        let type_ = NodeTag::T_PlanInvalItem;
        item.write(pg_sys::PlanInvalItem { type_, cacheId: MARK.0 as _, hashValue: MARK.1 });
        (*plan).invalItems = pg_sys::lappend((*plan).invalItems, item.cast());
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn uses_catalog(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is part of an analyzed query, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_RangeTblEntry) => {
                let entry = &*node.cast::<pg_sys::RangeTblEntry>();
                entry.relid != Oid::INVALID && is_founding(entry.relid)
            }
            Some(NodeTag::T_Query) => {
                let flags = pg_sys::QTW_EXAMINE_RTES_BEFORE as _;
                pg_sys::query_tree_walker(node.cast(), Some(uses_catalog), context, flags)
            }
            Some(_) => pg_sys::expression_tree_walker(node, Some(uses_catalog), context),
        }
    }
}

/// Whether a result, or that of a subquery, exposes an OID, or is computed from a system column,
/// or from a catalog's `oid` column or whole row. Conditions do not count, and `EXISTS` is one.
#[pg_guard]
unsafe extern "C-unwind" fn returns_oid(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is part of an analyzed query, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_Var) => {
                let column = &*node.cast::<pg_sys::Var>();
                let may_be_oid = column.vartype == pg_sys::OIDOID || column.varattno == 0;
                column.varattno < 0 || may_be_oid && IS_OF_CATALOG.get()
            }
            Some(NodeTag::T_SubLink)
                if (*node.cast::<pg_sys::SubLink>()).subLinkType
                    == pg_sys::SubLinkType::EXISTS_SUBLINK =>
            {
                false
            }
            Some(NodeTag::T_Query) => {
                let query = &*node.cast::<pg_sys::Query>();
                let parts = [query.targetList, query.cteList, query.rtable];
                parts.into_iter().any(|it| walk(returns_oid, it.cast()))
            }
            Some(NodeTag::T_RangeTblEntry) => {
                let entry = &*node.cast::<pg_sys::RangeTblEntry>();
                let parts = [
                    entry.subquery.cast(),
                    entry.values_lists.cast(),
                    entry.functions.cast(),
                    crate::pg::compat::grouped_expressions(entry).cast(),
                ];
                parts.into_iter().any(|it| walk(returns_oid, it))
            }
            Some(_) => {
                node_exposes_oids(node)
                    || pg_sys::expression_tree_walker(node, Some(returns_oid), context)
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn uses_table(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is part of an analyzed query, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_RangeTblEntry) => {
                (*node.cast::<pg_sys::RangeTblEntry>()).relid != Oid::INVALID
            }
            Some(NodeTag::T_Query) => {
                let flags = pg_sys::QTW_EXAMINE_RTES_BEFORE as _;
                pg_sys::query_tree_walker(node.cast(), Some(uses_table), context, flags)
            }
            Some(_) => pg_sys::expression_tree_walker(node, Some(uses_table), context),
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn calls_users_sql(node: *mut Node, context: *mut c_void) -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn is_one(function: Oid, _context: *mut c_void) -> bool {
        is_users_sql(function)
    }
    // SAFETY: `node` is part of an analyzed query, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(NodeTag::T_Query) => {
                pg_sys::query_tree_walker(node.cast(), Some(calls_users_sql), context, 0)
            }
            Some(_) => {
                pg_sys::check_functions_in_node(node, Some(is_one), context)
                    || pg_sys::expression_tree_walker(node, Some(calls_users_sql), context)
            }
        }
    }
}
