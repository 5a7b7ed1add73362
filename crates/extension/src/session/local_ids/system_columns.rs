//! Refuses the uses of `xmin`, `xmax`, `cmin`, `cmax` and `ctid` that cannot be right in a group.
//!
//! Every member stores its own copy of a row, under its own transaction id and at its own address. So does
//! the member that wrote it, once it commits. Catalogs and temporary tables are not copied in that way.
//!
//! A query is examined when it is planned. Clients share plans, and what is allowed depends on the
//! session and the transaction. So the plan only carries what was found, and is judged each time it starts.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, PlanInvalItem};

use super::transaction_ids::{ONLY_COMPARED, is_own_id};
use crate::capture::transaction::in_place;
use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::Class;
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, all, append, each, make};

const CTID: i16 = pg_sys::SelfItemPointerAttributeNumber as i16;
const XMIN: i16 = pg_sys::MinTransactionIdAttributeNumber as i16;

/// The columns that tell of transactions, by their numbers.
const STAMPS: [(i16, &str); 4] = [(XMIN, "xmin"), (-3, "cmin"), (-4, "xmax"), (-5, "cmax")];

/// A finding travels among a plan's dependencies, which are copied and cached with it. Its cache is
/// negative, so that nothing invalidates it: a stamp's column number, or one of these. Its hash is the table.
const READS_CTID: i32 = CTID as i32;
const GIVEN_CTID: i32 = -100;
/// The query uses a stamp, rightly. It names no table.
const RIGHT_USE: i32 = -101;

/// The tables whose addresses this transaction has read, and so may be given back.
static ADDRESSED: Local<Vec<Oid>> = Local::new(Vec::new());

/// Sessions that share a snapshot are on one member, and may share addresses too.
static SHARES_SNAPSHOT: Local<bool> = Local::new(false);

/// The state of a walk over one statement.
#[derive(Default)]
struct Examination {
    /// The queries around the node, the innermost last.
    queries: Vec<*const pg_sys::Query>,
    clause: Clause,
    stamps: Vec<(i16, Oid)>,
    has_right_use: bool,
    addressed: Vec<Oid>,
    /// It has an address that it does not read from a row itself.
    has_given_address: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Clause {
    Condition,
    Returning,
    #[default]
    Other,
}

/// Examines a query that is about to be planned, and returns the findings for [`mark`].
///
/// # Safety
/// `query` is the planner's argument.
pub unsafe fn examine(query: *mut pg_sys::Query) -> *mut pg_sys::List {
    let mut walk = Examination::default();
    if crate::session::is_from_gateway() {
        // SAFETY: as the caller promises.
        unsafe { walk.query(query) };
    }
    let use_of_ctid = if walk.has_given_address { GIVEN_CTID } else { READS_CTID };
    let stamps = walk.stamps.iter().map(|&(column, table)| (i32::from(column), table));
    let addresses = walk.addressed.iter().map(|&table| (use_of_ctid, table));
    let right_use = walk.has_right_use.then_some((RIGHT_USE, Oid::INVALID));
    stamps.chain(addresses).chain(right_use).fold(std::ptr::null_mut(), add_finding)
}

fn add_finding(findings: *mut pg_sys::List, (kind, table): (i32, Oid)) -> *mut pg_sys::List {
    append(
        findings,
        make(|it: &mut PlanInvalItem| (it.cacheId, it.hashValue) = (kind, table.to_u32())),
    )
}

/// Adds to a plan what [`examine`] found in its query.
pub fn mark(plan: &mut pg_sys::PlannedStmt, findings: *mut pg_sys::List) {
    let findings = if findings.is_null() { examine_inlined(plan) } else { findings };
    plan.invalItems = each(findings).fold(plan.invalItems, append);
}

/// Finds the system columns of functions that the planner has inlined. Only their names are left to go by.
fn examine_inlined(plan: &pg_sys::PlannedStmt) -> *mut pg_sys::List {
    let mut findings = std::ptr::null_mut();
    for entry in all::<pg_sys::RangeTblEntry>(plan.rtable) {
        for column in [CTID, XMIN].map(i32::from) {
            let member = column - pg_sys::FirstLowInvalidHeapAttributeNumber;
            // SAFETY: an entry has a set of columns, which may be null.
            if unsafe { pg_sys::bms_is_member(member, entry.selectedCols) } && is_copied(entry) {
                findings = add_finding(findings, (column, entry.relid));
            }
        }
    }
    findings
}

/// Whether the entry is a table of which every member has its own copy.
fn is_copied(entry: &pg_sys::RangeTblEntry) -> bool {
    entry.rtekind == pg_sys::RTEKind::RTE_RELATION
        && Class::of(entry.relid).is_some_and(|it| it.is_shared())
}

/// Refuses a plan that is about to run, if its use of system columns cannot be right.
pub fn before_run(plan: &pg_sys::PlannedStmt) {
    let findings = || all::<PlanInvalItem>(plan.invalItems).filter(|it| it.cacheId < 0);
    for finding in findings().filter(|_| super::are_hidden()) {
        let table = Oid::from(finding.hashValue);
        let name = || Class::of(table).map(|it| it.name().relation).unwrap_or_default();
        if let Some((_, column)) = STAMPS.iter().find(|it| i32::from(it.0) == finding.cacheId) {
            refuse(
                format!(
                    "cannot use {column} of table \"{}\", since it differs between members",
                    name()
                ),
                "Use a version column that each update increments. \
                 To look into one member, set interlock.local_ids.",
            );
        }
        if finding.cacheId == GIVEN_CTID && !may_be_given_addresses(table) {
            refuse(
                format!(
                    "cannot find rows of table \"{}\" by a ctid from outside this transaction",
                    name()
                ),
                "A row has another ctid on each member. Use its primary key, \
                 or read its ctid in the same transaction.",
            );
        }
    }
    for finding in findings().filter(|it| it.cacheId == READS_CTID) {
        let family = crate::pg::catalog::family(Oid::from(finding.hashValue));
        ADDRESSED.with(|tables| {
            family.into_iter().for_each(|it| {
                if !tables.contains(&it) {
                    tables.push(it)
                }
            });
        });
    }
}

fn may_be_given_addresses(table: Oid) -> bool {
    // A trigger has the address of its row without a query.
    // SAFETY: the function takes no arguments, and returns an integer.
    let trigger_depth =
        || unsafe { pgrx::direct_function_call::<i32>(pg_sys::pg_trigger_depth, &[]) };
    ADDRESSED.with(|tables| tables.contains(&table))
        || SHARES_SNAPSHOT.get()
        || trigger_depth() > Some(0)
}

pub(super) fn note_shared_snapshot() {
    SHARES_SNAPSHOT.set(true);
}

pub(super) fn after_transaction(committed: bool) {
    SHARES_SNAPSHOT.set(false);
    // A procedure stays on its member, and may loop over addresses with a commit in each round.
    if !((committed || in_place::is_under_way()) && in_place::is_in_procedure()) {
        ADDRESSED.with(Vec::clear);
    }
}

impl Examination {
    /// # Safety
    /// `query` has been analyzed.
    unsafe fn query(&mut self, query: *mut pg_sys::Query) {
        self.queries.push(query);
        let outer = std::mem::take(&mut self.clause);
        // SAFETY: as the caller promises, and `visit` takes this context.
        unsafe {
            let flags = pg_sys::QTW_IGNORE_JOINALIASES as _;
            pg_sys::query_tree_walker(query, Some(visit), std::ptr::from_mut(self).cast(), flags)
        };
        self.clause = outer;
        self.queries.pop();
    }

    /// # Safety
    /// `node` is part of the innermost query.
    unsafe fn node(&mut self, node: Tree) {
        // SAFETY: as the caller promises, and `visit` takes this context.
        unsafe {
            if node.tag() == NodeTag::T_Query {
                return self.query(node.0.cast());
            }
            let (query, outer) =
                (&**self.queries.last().expect("a query is being walked"), self.clause);
            if node.0 == query.jointree.cast() {
                self.clause = Clause::Condition;
            } else if node.0 == query.returningList.cast() {
                self.clause = Clause::Returning;
            }
            if self.is_right_use_of_stamp(node) {
                self.has_right_use = true;
            } else {
                self.note(node);
                pg_sys::expression_tree_walker(
                    node.0,
                    Some(visit),
                    std::ptr::from_mut(self).cast(),
                );
            }
            self.clause = outer;
        }
    }

    fn note(&mut self, node: Tree) {
        let is_address = |of_type| [pg_sys::TIDOID, pg_sys::TIDARRAYOID].contains(&of_type);
        if let Some(column) = node.get::<pg_sys::Var>() {
            let may_matter = column.varattno < 0 || is_address(column.vartype);
            let Some(table) = may_matter.then(|| self.table_of(column)).flatten() else { return };
            // An upsert tells its inserts from its updates by the `xmax` that it returns.
            let is_own_write = self.clause == Clause::Returning && column.varattno != XMIN;
            match column.varattno {
                CTID => self.addressed.push(table),
                0.. => self.has_given_address = true,
                stamp if STAMPS.iter().any(|it| it.0 == stamp) && !is_own_write => {
                    self.stamps.push((stamp, table));
                }
                _ => {}
            }
        } else if let Some(constant) = node.get::<pg_sys::Const>() {
            self.has_given_address |= is_address(constant.consttype) && !constant.constisnull;
        } else if let Some(parameter) = node.get::<pg_sys::Param>() {
            self.has_given_address |= is_address(parameter.paramtype)
                && parameter.paramkind == pg_sys::ParamKind::PARAM_EXTERN;
        } else if let Some(cast) = node.get::<pg_sys::CoerceViaIO>() {
            let is_compared_as_text = self.clause == Clause::Condition
                && Tree::of(cast.arg).get::<pg_sys::Var>().is_some_and(|it| it.varattno == CTID);
            self.has_given_address |= is_address(cast.resulttype) || is_compared_as_text;
        }
    }

    /// The table that a column belongs to, if every member has a copy of that.
    fn table_of(&self, column: &pg_sys::Var) -> Option<Oid> {
        let query = *self.queries.iter().rev().nth(column.varlevelsup as usize)?;
        // SAFETY: the queries around a node outlive it.
        let entry =
            each(unsafe { (*query).rtable }).nth(usize::try_from(column.varno - 1).ok()?)?;
        entry.get().filter(|it| is_copied(it)).map(|it: &pg_sys::RangeTblEntry| it.relid)
    }

    /// Whether the node asks for a row's age, which vacuum goes by, or whether this transaction wrote it.
    /// The call in that comparison is marked, so that it may be made in a transaction that writes.
    fn is_right_use_of_stamp(&self, node: Tree) -> bool {
        let is_column =
            |node: Tree| node.get::<pg_sys::Var>().is_some_and(|it| it.vartype == pg_sys::XIDOID);
        if let Some(call) = node.get::<pg_sys::FuncExpr>() {
            return [pg_sys::F_AGE_XID, pg_sys::F_MXID_AGE].contains(&call.funcid.to_u32())
                && each(call.args).all(is_column);
        }
        let Some(operation) =
            node.get::<pg_sys::OpExpr>().filter(|it| it.opresulttype == pg_sys::BOOLOID)
        else {
            return false;
        };
        let mut sides = each(operation.args).map(source_of);
        let (Some(left), Some(right)) = (sides.next(), sides.next()) else { return false };
        let is_id =
            |node: Tree| node.get::<pg_sys::FuncExpr>().is_some_and(|it| is_own_id(it.funcid));
        let call = [(left, right), (right, left)]
            .into_iter()
            .find(|&(column, call)| is_column(column) && is_id(call));
        call.inspect(|(_, call)| call.edit(|it: &mut pg_sys::FuncExpr| it.location = ONLY_COMPARED))
            .is_some()
    }
}

/// What a value is made from by casts, and by arithmetic with constants such as `% 2 ^ 32`.
fn source_of(node: Tree) -> Tree {
    let inner = if let Some(cast) = node.get::<pg_sys::CoerceViaIO>() {
        Some(Tree::of(cast.arg))
    } else if let Some(cast) = node.get::<pg_sys::RelabelType>() {
        Some(Tree::of(cast.arg))
    } else if let Some(call) = node.get::<pg_sys::FuncExpr>() {
        only_variable(call.args).filter(|_| call.funcid.to_u32() < pg_sys::FirstNormalObjectId)
    } else {
        node.get::<pg_sys::OpExpr>().and_then(|operation| only_variable(operation.args))
    };
    inner.map_or(node, source_of)
}

/// The first argument, if the others are constant.
fn only_variable(arguments: *mut pg_sys::List) -> Option<Tree> {
    // SAFETY: the arguments of a call are expressions.
    let is_constant = |node| unsafe {
        !pg_sys::contain_var_clause(node) && !pg_sys::contain_mutable_functions(node)
    };
    // SAFETY: as above.
    each(arguments)
        .next()
        .filter(|_| unsafe { pointers::<Node>(arguments) }.skip(1).all(is_constant))
}

#[pg_guard]
unsafe extern "C-unwind" fn visit(node: *mut Node, context: *mut c_void) -> bool {
    if !node.is_null() {
        // SAFETY: the context is the examination that began this walk, and `node` is in its innermost query.
        unsafe { (*context.cast::<Examination>()).node(Tree(node)) };
    }
    false
}
