//! Tells `setval(s, max(id))`, which repairs a sequence, from a `setval` that may reserve a range.
//!
//! It is a repair if the value is the largest of a column that this very sequence fills, or one more.
//! That ends where the table does, and so sets nothing aside. The planner's hook sees where the value
//! comes from, and leaves the sequence's OID as the call's collation, for which `setval` has no use.

use pgrx::pg_sys::{self, Aggref, Const, FuncExpr, FunctionCallInfo, Oid, Query, TargetEntry};

use crate::pg::catalog;
use crate::pg::tree::{Tree, all, each, word};

/// As sql/20-sequences.sql installs them.
const SETVAL: [Oid; 2] = [Oid::from_u32(9903), Oid::from_u32(9904)];

const MAXIMA: [u32; 4] =
    [pg_sys::F_MAX_INT2, pg_sys::F_MAX_INT4, pg_sys::F_MAX_INT8, pg_sys::F_MAX_NUMERIC];

const SUMS: [u32; 5] =
    [pg_sys::F_INT24PL, pg_sys::F_INT4PL, pg_sys::F_INT48PL, pg_sys::F_INT84PL, pg_sys::F_INT8PL];

const PG_SEQUENCE: Oid = Oid::from_u32(2224);

pub fn is_repair(call: FunctionCallInfo, sequence: Oid) -> bool {
    // SAFETY: PostgreSQL made the call record.
    unsafe { (*call).fncollation == sequence }
}

/// Marks the repairs among the results of a query that is about to be planned.
pub fn mark(query: &Query) {
    for call in all::<TargetEntry>(query.targetList).map(|it| Tree::of(it.expr)) {
        let setval = call.get::<FuncExpr>().filter(|it| SETVAL.contains(&it.funcid));
        let value = setval.and_then(|it| each(it.args).nth(1));
        if let Some(sequence) = value.and_then(|it| repaired_by(query, it, true)) {
            call.edit::<FuncExpr>(|it| it.inputcollid = sequence);
        }
    }
}

/// The sequence that fills the column of which `value` is the maximum.
fn repaired_by(query: &Query, value: Tree, may_add: bool) -> Option<Oid> {
    let value = uncast(value);
    let operand = |list, is_idle: fn(Tree) -> bool| {
        let mut others = each(list).filter(|&it| !is_idle(it));
        others.next().filter(|_| others.next().is_none())
    };
    if let Some(choice) = value.get::<pg_sys::CoalesceExpr>() {
        repaired_by(query, operand(choice.args, is_floor)?, may_add)
    } else if let Some(choice) = value.get::<pg_sys::MinMaxExpr>() {
        repaired_by(query, operand(choice.args, is_floor)?, may_add)
    } else if let Some(sum) = value.get::<pg_sys::OpExpr>() {
        let adds = may_add && SUMS.contains(&sum.opfuncid.to_u32());
        repaired_by(query, operand(sum.args, is_0_or_1).filter(|_| adds)?, false)
    } else if let Some((inner, result)) = subquery(value).or_else(|| origin(query, value)) {
        repaired_by(inner, result, may_add)
    } else {
        let maximum = value.get::<Aggref>().filter(|it| MAXIMA.contains(&it.aggfnoid.to_u32()))?;
        let argument = Tree::of(all::<TargetEntry>(maximum.args).next()?.expr);
        let (table, column) = column_of(query, argument)?;
        sequence_of(table.relid, column)
    }
}

/// The entry of the query's `FROM` of which `value` is a column, and that column's number.
fn column_of(query: &Query, value: Tree) -> Option<(&pg_sys::RangeTblEntry, i16)> {
    let column = uncast(value).get::<pg_sys::Var>().filter(|it| it.varlevelsup == 0)?;
    let entry = each(query.rtable).nth(usize::try_from(column.varno - 1).ok()?)?;
    Some((entry.get()?, column.varattno))
}

/// A `SELECT` and one of its results, unless that has several sources, as in a `UNION`.
fn result_of<'a>(query: Tree, column: i16) -> Option<(&'a Query, Tree)> {
    let query = query
        .get::<Query>()
        .filter(|it| it.commandType == pg_sys::CmdType::CMD_SELECT && it.setOperations.is_null())?;
    let result = all::<TargetEntry>(query.targetList).find(|it| it.resno == column)?;
    Some((query, Tree::of(result.expr)))
}

fn subquery<'a>(value: Tree) -> Option<(&'a Query, Tree)> {
    let link = value.get::<pg_sys::SubLink>()?;
    let is_value = link.subLinkType == pg_sys::SubLinkType::EXPR_SUBLINK;
    result_of(Tree(link.subselect), 1).filter(|_| is_value)
}

/// Where a column is computed that comes from a query in `FROM` or in this query's own `WITH`.
fn origin(query: &Query, value: Tree) -> Option<(&Query, Tree)> {
    let (entry, column) = column_of(query, value)?;
    let is_named = |it: &&pg_sys::CommonTableExpr| {
        entry.ctelevelsup == 0 && word(it.ctename) == word(entry.ctename)
    };
    let named = all(query.cteList).find(is_named).map(|it| Tree(it.ctequery));
    result_of(named.unwrap_or(Tree::of(entry.subquery)), column)
}

/// What a repair may fall back on, as for an empty table: 0, 1, or a sequence's own bound or state.
fn is_floor(value: Tree) -> bool {
    let read = subquery(uncast(value)).and_then(|(inner, result)| column_of(inner, result));
    is_0_or_1(value)
        || read.is_some_and(|(it, _)| {
            it.relid == PG_SEQUENCE || it.relkind as u8 == pg_sys::RELKIND_SEQUENCE
        })
}

/// Looks through PostgreSQL's own casts between whole numbers.
fn uncast(mut value: Tree) -> Tree {
    const CASTS: [u32; 5] = [
        pg_sys::F_INT4_INT2,
        pg_sys::F_INT8_INT2,
        pg_sys::F_INT8_INT4,
        pg_sys::F_INT4_INT8,
        pg_sys::F_INT8_NUMERIC,
    ];
    loop {
        let cast = value.get::<FuncExpr>().filter(|it| CASTS.contains(&it.funcid.to_u32()));
        let relabeled = value.get::<pg_sys::RelabelType>().map(|it| Tree::of(it.arg));
        match cast.and_then(|it| each(it.args).next()).or(relabeled) {
            Some(inner) => value = inner,
            None => return value,
        }
    }
}

fn is_0_or_1(value: Tree) -> bool {
    uncast(value).get::<Const>().is_some_and(|it| it.constbyval && it.constvalue.value() <= 1)
}

/// The sequence that a column owns, or else one that its default uses.
fn sequence_of(table: Oid, column: i16) -> Option<Oid> {
    let sql = c"
        SELECT it FROM (
            SELECT 1, objid FROM pg_depend
            WHERE (classid, refclassid) = ('pg_class'::regclass, 'pg_class'::regclass)
              AND (refobjid, refobjsubid) = ($1[1], $1[2]::int)
            UNION ALL
            SELECT 2, refobjid FROM pg_attrdef d JOIN pg_depend ON objid = d.oid
            WHERE (classid, refclassid) = ('pg_attrdef'::regclass, 'pg_class'::regclass)
              AND (adrelid, adnum) = ($1[1], $1[2]::int)
        ) _(rank, it) JOIN pg_sequence ON seqrelid = it ORDER BY rank";
    let column = u32::try_from(column).ok()?;
    catalog::query_oids(sql, &[table, column.into()]).first().copied()
}
