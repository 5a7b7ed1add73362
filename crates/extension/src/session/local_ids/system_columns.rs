//! Refuses the uses of `xmin`, `xmax`, `cmin` and `cmax` that cannot be right in a group, and finds those of `ctid`.
//!
//! Every member stores its own copy of a row, under its own transaction id and at its own address. So does
//! the member that wrote it, once it commits. Catalogs and temporary tables are not copied in that way.
//!
//! A query is examined when it is planned. Clients share plans, and what is allowed depends on the
//! session and the transaction. So the plan only carries what was found, and is judged each time it starts.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, PlanInvalItem};

use super::addresses::{Address, addresses_in, is_address_type, probes};
use super::transaction_ids::{ONLY_COMPARED, is_own_id};
use crate::pg::backend::pointers;
use crate::pg::catalog::{self, Class, SQL_LANGUAGE};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::{Tree, all, append, each, make};

pub(super) const CTID: i16 = pg_sys::SelfItemPointerAttributeNumber as i16;
const XMIN: i16 = pg_sys::MinTransactionIdAttributeNumber as i16;

/// The columns that tell of transactions, by their numbers.
const STAMPS: [(i16, &str); 4] = [(XMIN, "xmin"), (-3, "cmin"), (-4, "xmax"), (-5, "cmax")];

/// A finding travels among a plan's dependencies, which are copied and cached with it. Its cache is
/// negative, so that nothing invalidates it, and its hash is the table. The cache is a stamp's column number, or
/// counts down from this one for the columns of the result that hold addresses.
const FIRST_RESULT_COLUMN: i32 = -100;

/// For an address among the statement's constants, it counts down from this one by the offset. The hash is the block.
const FIRST_CONSTANT: i32 = -10_000;

/// An error may leave it set until the transaction ends, which costs only speed.
static FORBIDS_INLINING: PerTransaction<bool> = PerTransaction::new(false);

/// What [`examine`] has found in a query.
#[derive(Clone, Copy)]
pub struct Findings {
    items: *mut pg_sys::List,
    /// A copy of the query, if the planner may put the body of a function in its `FROM`.
    spare: Option<Tree>,
}

/// The state of a walk over one statement.
#[derive(Default)]
struct Examination {
    /// The queries around the node, the innermost last.
    queries: Vec<*const pg_sys::Query>,
    is_in_returning: bool,
    stamps: Vec<(i16, Oid)>,
    addressed: Vec<Oid>,
    constants: Vec<Address>,
    may_inline: bool,
}

/// Examines a query that is about to be planned, and adds probes to it if it mentions a `ctid`.
///
/// # Safety
/// `query` is the planner's argument.
pub unsafe fn examine(query: *mut pg_sys::Query) -> Findings {
    let mut walk = Examination::default();
    if crate::pg::settings::is_from_gateway() {
        // SAFETY: as the caller promises.
        unsafe { walk.query(query) };
    }
    // SAFETY: the planner may change its argument.
    let probed = (!walk.addressed.is_empty()).then(|| unsafe { &mut *query });
    let columns = probed.into_iter().flat_map(|it| probes::add(it, &walk.addressed));
    let columns = columns.map(|(at, table)| (FIRST_RESULT_COLUMN - at as i32, table));
    let stamps = walk.stamps.iter().map(|&(column, table)| (i32::from(column), table));
    let constants = walk.constants.iter().filter(|_| walk.addressed.is_empty());
    let constants = constants.map(|it| (FIRST_CONSTANT - i32::from(it.offset), it.block.into()));
    let items = stamps.chain(columns).chain(constants).fold(std::ptr::null_mut(), add_finding);
    Findings { items, spare: walk.may_inline.then(|| Tree::of(query).copy()) }
}

fn add_finding(findings: *mut pg_sys::List, (kind, table): (i32, Oid)) -> *mut pg_sys::List {
    append(
        findings,
        make(|it: &mut PlanInvalItem| (it.cacheId, it.hashValue) = (kind, table.to_u32())),
    )
}

impl Findings {
    /// Plans the query, and adds the findings to its plan. An error may jump over this frame.
    ///
    /// A function that the planner inlines has not been examined. So if the plan turns out to have a system
    /// column, it is made again without inlining, and the function's body is then a statement of its own.
    ///
    /// # Safety
    /// These are the findings of `query`, and `planner` returns a plan.
    pub unsafe fn plan(
        self,
        query: *mut pg_sys::Query,
        planner: impl Fn(*mut pg_sys::Query) -> *mut pg_sys::PlannedStmt,
    ) -> *mut pg_sys::PlannedStmt {
        use pg_sys::panic::pgrx_extern_c_guard as guarded;
        let mut plan = planner(query);
        // SAFETY: as the caller promises.
        unsafe {
            if let Some(spare) = self.spare.filter(|_| guarded(|| has_system_column(&*plan))) {
                let outer = FORBIDS_INLINING.with(|it| std::mem::replace(it, true));
                plan = planner(spare.0.cast());
                FORBIDS_INLINING.set(outer);
            }
            if !self.items.is_null() {
                (*plan).invalItems = guarded(|| each(self.items).fold((*plan).invalItems, append));
            }
        }
        plan
    }
}

fn has_system_column(plan: &pg_sys::PlannedStmt) -> bool {
    all::<pg_sys::RangeTblEntry>(plan.rtable).any(|entry| {
        // SAFETY: an entry has a set of columns, which may be null.
        let lowest = unsafe {
            pg_sys::bms_next_member(compat::selected_columns(plan, entry), TABLEOID_MEMBER)
        };
        (0..-pg_sys::FirstLowInvalidHeapAttributeNumber).contains(&lowest) && is_copied(entry)
    })
}

/// In a set of columns, `tableoid` comes first, and the other system columns next.
const TABLEOID_MEMBER: i32 =
    pg_sys::TableOidAttributeNumber - pg_sys::FirstLowInvalidHeapAttributeNumber;

pub fn forbids_inlining(function: Oid) -> bool {
    FORBIDS_INLINING.get() && may_bring_tables(function)
}

/// Whether inlining this function could add tables to a query.
fn may_bring_tables(function: Oid) -> bool {
    function.to_u32() >= pg_sys::FirstNormalObjectId
        && catalog::function(function).is_some_and(|it| it.proretset && it.prolang == SQL_LANGUAGE)
}

/// Whether the entry is a table of which every member has its own copy.
fn is_copied(entry: &pg_sys::RangeTblEntry) -> bool {
    entry.rtekind == pg_sys::RTEKind::RTE_RELATION
        && Class::of(entry.relid).is_some_and(|it| it.is_shared())
}

/// The columns of a plan's result that may hold addresses, from 0, each with its table.
pub(super) fn address_columns(plan: &pg_sys::PlannedStmt) -> impl Iterator<Item = (usize, Oid)> {
    all::<PlanInvalItem>(plan.invalItems).filter(|it| it.cacheId > FIRST_CONSTANT).filter_map(
        |it| {
            Some((usize::try_from(FIRST_RESULT_COLUMN - it.cacheId).ok()?, Oid::from(it.hashValue)))
        },
    )
}

/// The addresses among the constants of a plan that has no probes.
pub(super) fn constant_addresses(plan: &pg_sys::PlannedStmt) -> impl Iterator<Item = Address> {
    all::<PlanInvalItem>(plan.invalItems).filter_map(|it| {
        Some(Address {
            block: it.hashValue,
            offset: (FIRST_CONSTANT - it.cacheId).try_into().ok()?,
        })
    })
}

/// Refuses a plan that is about to run, if its use of stamps cannot be right.
pub fn before_run(plan: &pg_sys::PlannedStmt) {
    let findings = all::<PlanInvalItem>(plan.invalItems).filter(|it| it.cacheId < 0);
    for finding in findings.filter(|_| super::are_hidden()) {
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
    }
}

impl Examination {
    /// # Safety
    /// `query` has been analyzed.
    unsafe fn query(&mut self, query: *mut pg_sys::Query) {
        self.queries.push(query);
        let outer = std::mem::take(&mut self.is_in_returning);
        // SAFETY: as the caller promises, and `visit` takes this context.
        unsafe {
            let flags = pg_sys::QTW_IGNORE_JOINALIASES as _;
            pg_sys::query_tree_walker(query, Some(visit), std::ptr::from_mut(self).cast(), flags)
        };
        self.is_in_returning = outer;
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
                (&**self.queries.last().expect("a query is being walked"), self.is_in_returning);
            self.is_in_returning |= node.0 == query.returningList.cast();
            if !self.is_right_use_of_stamp(node) {
                self.note(node);
                pg_sys::expression_tree_walker(
                    node.0,
                    Some(visit),
                    std::ptr::from_mut(self).cast(),
                );
            }
            self.is_in_returning = outer;
        }
    }

    fn note(&mut self, node: Tree) {
        if let Some(column) = node.get::<pg_sys::Var>().filter(|it| it.varattno < 0) {
            let Some(table) = self.table_of(column) else { return };
            // An upsert tells its inserts from its updates by the `xmax` that it returns.
            let is_own_write = self.is_in_returning && column.varattno != XMIN;
            match column.varattno {
                CTID if !self.addressed.contains(&table) => self.addressed.push(table),
                stamp if STAMPS.iter().any(|it| it.0 == stamp) && !is_own_write => {
                    self.stamps.push((stamp, table));
                }
                _ => {}
            }
        } else if let Some(call) = node.get::<pg_sys::FuncExpr>() {
            self.may_inline |= call.funcretset && may_bring_tables(call.funcid);
        } else if let Some(it) = node.get::<pg_sys::Const>()
            && !it.constisnull
            && is_address_type(it.consttype)
        {
            // SAFETY: a constant is of its type.
            self.constants.extend(unsafe { addresses_in(it.constvalue, it.consttype) });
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
