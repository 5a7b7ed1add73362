//! Fails a transaction that would set a sequence back on the strength of rows which are out of date.
//!
//! It has taken a table's greatest number from a snapshot that lacks acknowledged sales. Their numbers
//! would be sold again.

use interlock_changes::sequence::State;
use interlock_link::Ask;
use interlock_writeset::Claim;
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use super::{class_of, names, page};
use crate::capture::transaction;
use crate::data::table::LockKeys;
use crate::locks::lineage;
use crate::pg::backend::pointers;
use crate::pg::catalog::{self, Class};
use crate::pg::link;
use crate::pg::running;
use crate::pg::tree::{Tree, all};
use crate::schema::claims::{discards, snapshots, table_locks};

/// The sequence is about to move between these states, or has done so in a file of the transaction's own.
pub(super) fn check(sequence: &PgRelation, from: State, to: State, is_literal: bool) {
    if !is_at_stake(&class_of(sequence)) || !page::limits(sequence).is_beyond(from, to) {
        return;
    }
    link::ask(&Ask::Synchronize);
    let keys = LockKeys::named(&names::committed(sequence).1);
    // A job may well reset a counter of its own, while the tables that it has read are being written.
    let has_another_drawn = |since| {
        let drawers = vec![Claim::exclusive(keys.drawers())];
        transaction::known_rival(since, keys.writers, drawers).is_some()
    };
    for table in catalog::replicated(lineage::used_families()) {
        if let Some(seen) = discards::read_at(table.0.oid)
            && lineage::last_change(table.0.oid) > seen
            && (!is_literal && tables_of_statement().contains(&table.0.oid)
                || has_another_drawn(seen)
                || tables_numbered_by(sequence).contains(&table.0.oid))
        {
            snapshots::lose_to_change_of(&table.name().relation);
        }
    }
}

fn is_at_stake(sequence: &Class) -> bool {
    let may_be_behind = |table: &Class| discards::read_at(table.0.oid).is_some();
    transaction::is_capturing()
        && sequence.is(pg_sys::RELKIND_SEQUENCE)
        && sequence.is_replicated()
        && !table_locks::has_created(sequence.0.oid)
        && catalog::replicated(lineage::used_families()).iter().any(may_be_behind)
}

/// Whether the value of this call of `setval` is written out, and so owes nothing to the running statement's tables.
pub(super) fn sets_literal(call: pg_sys::FunctionCallInfo) -> bool {
    // SAFETY: PostgreSQL made the call record, and the query is null or running.
    unsafe {
        let expression =
            (*call).flinfo.as_ref().and_then(|it| Tree(it.fn_expr).get::<pg_sys::FuncExpr>());
        let value = expression.and_then(|it| pointers::<pg_sys::Node>(it.args).nth(1));
        // The planner makes constants of a function's variables too.
        let query = running::query();
        let has_variables = query != running::outermost_query() && !(*query).params.is_null();
        value.is_some_and(|it| (*it).type_ == pg_sys::NodeTag::T_Const) && !has_variables
    }
}

/// The tables that the running statement reads, and so may have worked the value out from. A trigger's
/// statement stands apart from the one that has fired it.
fn tables_of_statement() -> Vec<Oid> {
    let caller = (!running::is_in_trigger()).then(running::outermost_query);
    // SAFETY: each is null or running, and so has its plan.
    let plan_of =
        |query: *mut pg_sys::QueryDesc| unsafe { query.as_ref().map(|it| &*it.plannedstmt) };
    let plans = caller.into_iter().chain([running::query()]).filter_map(plan_of);
    let read = plans.flat_map(|plan| {
        all::<pg_sys::RangeTblEntry>(plan.rtable).filter(move |it| {
            crate::pg::compat::required_rights(plan, it) & pg_sys::ACL_SELECT as pg_sys::AclMode
                != 0
        })
    });
    read.flat_map(|it| catalog::family(it.relid)).collect()
}

/// The table that owns the sequence, those whose defaults draw from it, and their partitions.
fn tables_numbered_by(sequence: &PgRelation) -> Vec<Oid> {
    let sql = c"
        SELECT refobjid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid = $1[1] AND refclassid = classid
        UNION SELECT adrelid FROM pg_depend JOIN pg_attrdef ON oid = objid
        WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = $1[1]";
    catalog::query_oids(sql, &[sequence.oid()]).into_iter().flat_map(catalog::family).collect()
}

/// Runs a utility statement, which may be an `ALTER SEQUENCE ... RESTART`.
pub fn around_statement(tree: Tree, run: impl FnOnce()) {
    let name = tree.get::<pg_sys::AlterSeqStmt>().map(|it| Tree::of(it.sequence));
    let Some(class) = name.and_then(catalog::resolve).and_then(Class::of).filter(is_at_stake)
    else {
        return run();
    };
    let open = || catalog::open(class.0.oid, pg_sys::AccessShareLock);
    let from = page::read(&open());
    run();
    // SAFETY: a transaction is running.
    unsafe { pg_sys::CommandCounterIncrement() };
    let sequence = open();
    let to = page::read(&sequence);
    check(&sequence, from, to, to.0 == page::start(&sequence));
}
