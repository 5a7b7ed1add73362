//! Tells `setval(s, max(id))`, which repairs a sequence, from a `setval` that may reserve a range.
//!
//! It is a repair if the value is the largest of a column that this very sequence fills, or one more.
//! That ends where the table does, and so sets nothing aside. The planner's hook sees where the value
//! comes from, and leaves the sequence's OID as the call's collation, for which `setval` has no use.

use pgrx::pg_sys::{self, Aggref, Const, FuncExpr, FunctionCallInfo, Oid, Query, TargetEntry};

use crate::schema::catalog;
use crate::schema::tree::{Tree, all, each};

/// As sql/20-sequences.sql installs them.
const SETVAL: [Oid; 2] = [Oid::from_u32(9903), Oid::from_u32(9904)];

const MAXIMA: [u32; 4] =
    [pg_sys::F_MAX_INT2, pg_sys::F_MAX_INT4, pg_sys::F_MAX_INT8, pg_sys::F_MAX_NUMERIC];

const SUMS: [u32; 3] = [pg_sys::F_INT24PL, pg_sys::F_INT4PL, pg_sys::F_INT84PL];

pub fn is_repair(call: FunctionCallInfo, sequence: Oid) -> bool {
    // SAFETY: PostgreSQL made the call record.
    unsafe { (*call).fncollation == sequence }
}

/// Marks the repairs among the results of a query that is about to be planned.
pub fn mark(query: &Query) {
    if !(query.hasAggs || query.hasSubLinks) {
        return;
    }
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
    // The one operand that is neither 0 nor 1.
    let operand = |list| match each(list).filter(|&it| !is_0_or_1(it)).collect::<Vec<_>>()[..] {
        [only] => Some(only),
        _ => None,
    };
    if let Some(choice) = value.get::<pg_sys::CoalesceExpr>() {
        repaired_by(query, operand(choice.args)?, may_add)
    } else if let Some(choice) = value.get::<pg_sys::MinMaxExpr>() {
        repaired_by(query, operand(choice.args)?, may_add)
    } else if let Some(sum) = value.get::<pg_sys::OpExpr>() {
        let adds = may_add && SUMS.contains(&sum.opfuncid.to_u32());
        repaired_by(query, operand(sum.args).filter(|_| adds)?, false)
    } else if let Some(link) = value.get::<pg_sys::SubLink>() {
        let is_value = link.subLinkType == pg_sys::SubLinkType::EXPR_SUBLINK;
        let inner = Tree(link.subselect).get::<Query>().filter(|_| is_value)?;
        repaired_by(inner, Tree::of(all::<TargetEntry>(inner.targetList).next()?.expr), may_add)
    } else {
        let maximum = value.get::<Aggref>().filter(|it| MAXIMA.contains(&it.aggfnoid.to_u32()))?;
        let argument = uncast(Tree::of(all::<TargetEntry>(maximum.args).next()?.expr));
        let column = argument.get::<pg_sys::Var>().filter(|it| it.varlevelsup == 0)?;
        let table = each(query.rtable).nth(usize::try_from(column.varno - 1).ok()?)?;
        sequence_of(table.get::<pg_sys::RangeTblEntry>()?.relid, column.varattno)
    }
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
