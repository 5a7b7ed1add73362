//! Identity columns. PostgreSQL draws their values without calling any function, so each such
//! draw is turned into a call of our `nextval` before it runs.

use std::ffi::{c_char, c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, CoercionForm, Node, Oid};

use crate::data::table::serial::NEXTVAL;
use crate::pg::backend::walk;
use crate::pg::catalog::{self, null};
use crate::pg::error::refuse;
use crate::pg::sys::unguarded::CopyFrom;
use crate::pg::tree::{self, Tree};
use crate::pg::utility::Utility;
use crate::pg::{compat, rethrow};

/// Inserting into an identity column takes no right on its sequence. The parser never gives this
/// form to a call of `nextval`, so nobody can forge the mark.
const IDENTITY_MARK: CoercionForm::Type = CoercionForm::COERCE_SQL_SYNTAX;

pub fn is_for_identity(call: Tree) -> bool {
    call.get::<pg_sys::FuncExpr>().is_some_and(|call| call.funcformat == IDENTITY_MARK)
}

fn call_for(draw: &pg_sys::NextValueExpr) -> Tree {
    let call = |function, result, form, argument| {
        tree::make::<pg_sys::FuncExpr>(|it| {
            (it.funcid, it.funcresulttype, it.funcformat) = (function, result, form);
            (it.args, it.location) = (tree::append(null(), argument), -1);
        })
    };
    // SAFETY: a `regclass` is four bytes, passed by value.
    let sequence = Tree::of(unsafe {
        pg_sys::makeConst(pg_sys::REGCLASSOID, -1, Oid::INVALID, 4, draw.seqid.into(), false, true)
    });
    let value = call(NEXTVAL, pg_sys::INT8OID, IDENTITY_MARK, sequence);
    let cast = match draw.typeId {
        pg_sys::INT4OID => pg_sys::F_INT4_INT8,
        pg_sys::INT2OID => pg_sys::F_INT2_INT8,
        _ => return value,
    };
    call(cast.into(), draw.typeId, CoercionForm::COERCE_IMPLICIT_CAST, value)
}

#[pg_guard]
unsafe extern "C-unwind" fn draws(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: the node is part of a rewritten query.
    unsafe {
        match Tree(node).tag() {
            pg_sys::NodeTag::T_NextValueExpr => true,
            pg_sys::NodeTag::T_Query => {
                pg_sys::query_tree_walker(node.cast(), Some(draws), context, 0)
            }
            _ => pg_sys::expression_tree_walker(node, Some(draws), context),
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn with_calls(node: *mut Node, _context: *mut c_void) -> *mut Node {
    match Tree(node).get() {
        Some(draw) => call_for(draw).0,
        None => compat::mutate_children(node, with_calls, std::ptr::null_mut()),
    }
}

/// The query to plan in place of `query`.
///
/// # Safety
/// `query` is one that the planner was given.
pub unsafe fn redirect(query: *mut pg_sys::Query) -> *mut pg_sys::Query {
    // SAFETY: as the caller promises.
    unsafe {
        let only_reads = (*query).commandType == pg_sys::CmdType::CMD_SELECT
            && !(*query).hasModifyingCTE
            // A rule can put the new row's expressions into any query.
            && (*query).querySource == pg_sys::QuerySource::QSRC_ORIGINAL;
        if only_reads || !walk(draws, query.cast()) {
            return query;
        }
        walk(with_calls, query.cast()).cast()
    }
}

/// `COPY` evaluates defaults without the planner. When it leaves out an identity column we drive
/// it ourselves, to get at the defaults before the first row.
pub fn copy(utility: &Utility) {
    let copy = Tree(utility.node()).get::<pg_sys::CopyStmt>().expect("chosen by its tag");
    // From 16 on, a marker in the data can ask for the default of a column that is listed.
    let has_marker =
        tree::all::<pg_sys::DefElem>(copy.options).any(|it| tree::word(it.defname) == "default");
    if !copy.is_from || copy.attlist.is_null() && !has_marker {
        return utility.run();
    }
    // SAFETY: these are the steps of `DoCopy`, with its checks, on its statement.
    unsafe {
        let table = pg_sys::table_openrv(copy.relation, pg_sys::RowExclusiveLock as _);
        let table = pgrx::PgRelation::from_pg_owned(table);
        let listed = pg_sys::CopyGetAttnums(table.rd_att, table.as_ptr(), copy.attlist);
        let is_drawn = |column: &pg_sys::FormData_pg_attribute| {
            column.attidentity != 0
                && (has_marker || !pg_sys::list_member_int(listed, column.attnum.into()))
        };
        let draws = table.tuple_desc().iter().any(is_drawn);
        if !draws || has_row_security(table.oid()) {
            drop(table);
            return utility.run();
        }
        if !copy.filename.is_null() || !copy.whereClause.is_null() {
            refuse(
                "cannot generate identity values in COPY with WHERE or from a file",
                "Use COPY FROM STDIN without WHERE, or supply the column.",
            );
        }
        let parser = pg_sys::make_parsestate(catalog::null());
        (*parser).p_sourcetext = utility.source;
        compat::require_insert_rights(parser, &table, listed);
        if !table.rd_islocaltemp {
            pg_sys::PreventCommandIfReadOnly(c"COPY FROM".as_ptr());
        }
        let (columns, options) = (copy.attlist, copy.options);
        let state = pg_sys::BeginCopyFrom(
            parser,
            table.as_ptr(),
            null(),
            null(),
            false,
            None,
            columns,
            options,
        );
        redirect_defaults(state);
        let rows = rethrow::call(|| CopyFrom(state));
        pg_sys::EndCopyFrom(state);
        if let Some(completion) = utility.completion.as_mut() {
            (completion.commandTag, completion.nprocessed) =
                (pg_sys::CommandTag::CMDTAG_COPY, rows);
        }
        pg_sys::CommandCounterIncrement();
    }
}

/// # Safety
/// `copy` has just begun.
unsafe fn redirect_defaults(copy: pg_sys::CopyFromState) {
    // SAFETY: as the caller promises.
    unsafe {
        for default in compat::copy_defaults(copy) {
            if let Some(draw) = Tree::of((**default).expr).get() {
                *default = pg_sys::ExecInitExpr(call_for(draw).0.cast(), null());
            }
        }
    }
}

/// `BeginCopyFrom`, for other libraries.
#[allow(clippy::too_many_arguments, reason = "it stands in for that function")]
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_copy(
    parser: *mut pg_sys::ParseState,
    table: pg_sys::Relation,
    filter: *mut Node,
    file: *const c_char,
    is_program: bool,
    source: pg_sys::copy_data_source_cb,
    columns: *mut pg_sys::List,
    options: *mut pg_sys::List,
) -> pg_sys::CopyFromState {
    // SAFETY: these are the arguments that were meant for it.
    unsafe {
        let copy = pg_sys::BeginCopyFrom(
            parser, table, filter, file, is_program, source, columns, options,
        );
        redirect_defaults(copy);
        copy
    }
}

/// `build_column_default`, for other libraries.
#[pg_guard]
pub unsafe extern "C-unwind" fn column_default(
    table: pg_sys::Relation,
    column: c_int,
) -> *mut Node {
    // SAFETY: these are the arguments that were meant for it.
    let default = unsafe { pg_sys::build_column_default(table, column) };
    Tree(default).get().map_or(default, |draw| call_for(draw).0)
}

/// PostgreSQL refuses `COPY FROM` then, and may do so itself.
fn has_row_security(table: Oid) -> bool {
    // SAFETY: the table is open.
    let state = unsafe { pg_sys::check_enable_rls(table, Oid::INVALID, true) };
    state == pg_sys::CheckEnableRlsResult::RLS_ENABLED as i32
}
