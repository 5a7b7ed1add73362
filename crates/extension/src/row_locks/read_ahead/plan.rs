//! Finds the nodes of a plan whose input may be fetched ahead, because that can have no effect.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::NodeTag::*;
use pgrx::pg_sys::{self, AggStrategy, LimitState, List, Node, Oid, PlanState, SubLinkType};

use crate::pg::backend::{pointers, walk};

/// How many of a node's rows are sure to be fetched, once its first is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Demand {
    All,
    /// As many as this node still lacks.
    Limit(*mut LimitState),
    /// Only the next.
    One,
    /// The node may even be started again.
    Unknown,
}

impl Demand {
    /// # Safety
    /// The node has been asked for its first row.
    pub unsafe fn rows(self) -> usize {
        match self {
            Self::All => usize::MAX,
            // SAFETY: the `Limit` above it has computed its bounds by then.
            Self::Limit(limit) => match unsafe { &*limit } {
                it if it.noCount => usize::MAX,
                it => (it.offset.saturating_add(it.count) - it.position).max(0) as usize,
            },
            Self::One | Self::Unknown => 1,
        }
    }

    /// The demand on a child, if it is `known` whenever this node runs only once.
    fn then(self, known: Self) -> Self {
        if self == Self::Unknown { self } else { known }
    }
}

/// The nodes of a plan that may have their input fetched ahead.
#[derive(Default)]
pub struct Lockers {
    pub select: Option<(*mut pg_sys::LockRowsState, Demand)>,
    pub write: Option<*mut pg_sys::ModifyTableState>,
}

impl Lockers {
    /// Returns nothing if anything else in the plan can have an effect, wait, or run a user's code.
    ///
    /// # Safety
    /// `root` is that of a started plan, all of whose rows are wanted.
    pub unsafe fn of(root: *mut PlanState) -> Option<Self> {
        let mut lockers = Self::default();
        // SAFETY: as the caller promises.
        unsafe { lockers.visit(root, Demand::All) }.then_some(lockers)
    }

    /// Returns whether only the lockers have any effect from this node down.
    ///
    /// # Safety
    /// `node` is null, or part of a started plan.
    unsafe fn visit(&mut self, node: *mut PlanState, demand: Demand) -> bool {
        // SAFETY: a node's tag says what it is, and the lists are of what their names say.
        unsafe {
            let Some(state) = node.as_ref() else { return true };
            let Some(own) = own_expressions(state.plan) else { return false };
            let mut is_pure = self.visit_children(node, demand);
            for it in pointers::<pg_sys::SubPlanState>(state.initPlan) {
                is_pure &= match (*(*it).subplan).subLinkType {
                    // Its scans visit it.
                    SubLinkType::CTE_SUBLINK => true,
                    SubLinkType::ARRAY_SUBLINK | SubLinkType::EXPR_SUBLINK => {
                        self.visit((*it).planstate, demand.then(Demand::All))
                    }
                    _ => self.visit((*it).planstate, demand.then(Demand::One)),
                };
            }
            for it in pointers::<pg_sys::SubPlanState>(state.subPlan) {
                is_pure &= self.visit((*it).planstate, Demand::Unknown);
            }
            let common = [(*state.plan).targetlist, (*state.plan).qual];
            is_pure && own.iter().chain(&common).all(|list| only_computes(list.cast()))
        }
    }

    /// # Safety
    /// `node` is part of a started plan.
    unsafe fn visit_children(&mut self, node: *mut PlanState, demand: Demand) -> bool {
        let (all, one) = (demand.then(Demand::All), demand.then(Demand::One));
        // SAFETY: a node's tag says what it is.
        unsafe {
            let PlanState { type_, plan, lefttree: mut outer, righttree: inner, .. } = *node;
            let on_outer = match type_ {
                // A second one, or a second parent of the first, could tell in which order rows are locked.
                T_LockRowsState => {
                    return self.select.replace((node.cast(), demand)).is_none()
                        && demand != Demand::Unknown
                        && self.visit(outer, Demand::Unknown);
                }
                // Between two rows it may run a trigger, or wait for a partition.
                T_ModifyTableState => {
                    self.write = Some(node.cast());
                    return is_plain_write(&*plan.cast()) && self.visit(outer, one);
                }
                T_LimitState if demand == Demand::All && !has_ties(&*node.cast()) => {
                    Demand::Limit(node.cast())
                }
                T_SortState | T_HashState => all,
                T_AggState if drains_its_input(&*plan.cast()) => all,
                // It stops at once if its other side is empty.
                T_HashJoinState => return self.visit(outer, one) & self.visit(inner, all),
                T_LimitState | T_MergeJoinState => one,
                T_AppendState => {
                    let it = &*node.cast::<pg_sys::AppendState>();
                    return (0..it.as_nplans as usize)
                        .all(|at| self.visit(*it.appendplans.add(at), one));
                }
                _ if demand == Demand::All => all,
                _ => one,
            };
            match type_ {
                T_SubqueryScanState => outer = (*node.cast::<pg_sys::SubqueryScanState>()).subplan,
                T_CteScanState => outer = (*node.cast::<pg_sys::CteScanState>()).cteplanstate,
                _ => {}
            }
            self.visit(outer, on_outer) & self.visit(inner, Demand::Unknown)
        }
    }
}

fn drains_its_input(aggregate: &pg_sys::Agg) -> bool {
    matches!(aggregate.aggstrategy, AggStrategy::AGG_PLAIN | AggStrategy::AGG_HASHED)
}

fn has_ties(limit: &LimitState) -> bool {
    limit.limitOption == pg_sys::LimitOption::LIMIT_OPTION_WITH_TIES
}

/// Whether each row goes to a table that the plan names, for an operation that it names too.
///
/// # Safety
/// `write` is part of a plan.
unsafe fn is_plain_write(write: &pg_sys::ModifyTable) -> bool {
    // SAFETY: as the caller promises.
    let are_checks_pure = unsafe {
        only_computes(write.onConflictWhere) && only_computes(write.withCheckOptionLists.cast())
    };
    are_checks_pure && write.operation != pg_sys::CmdType::CMD_MERGE && !write.partColsUpdated
}

/// A node's expressions beside its target list and its condition, if it is of a kind that we know.
///
/// # Safety
/// `plan` is a node of a plan.
unsafe fn own_expressions(plan: *mut pg_sys::Plan) -> Option<[*mut List; 2]> {
    macro_rules! of {
        ($kind:ident) => {
            (*plan.cast::<pg_sys::$kind>())
        };
    }
    let none = std::ptr::null_mut();
    // SAFETY: a node's tag says what it is.
    Some(unsafe {
        match (*plan).type_ {
            T_SeqScan | T_SubqueryScan | T_CteScan | T_Append | T_Sort | T_IncrementalSort => {
                [none; 2]
            }
            T_Agg | T_Unique | T_Material | T_LockRows | T_ProjectSet | T_Hash => [none; 2],
            // The scan of the heap has their conditions too.
            T_BitmapIndexScan | T_BitmapAnd | T_BitmapOr => [none; 2],
            T_BitmapHeapScan => [of!(BitmapHeapScan).bitmapqualorig, none],
            T_IndexScan => [of!(IndexScan).indexqualorig, of!(IndexScan).indexorderbyorig],
            T_IndexOnlyScan => [of!(IndexOnlyScan).indexqual, of!(IndexOnlyScan).indexorderby],
            T_ValuesScan => [of!(ValuesScan).values_lists, none],
            T_FunctionScan => [of!(FunctionScan).functions, none],
            T_Memoize => [of!(Memoize).param_exprs, none],
            T_Result => [of!(Result).resconstantqual.cast(), none],
            T_Limit => [of!(Limit).limitOffset.cast(), of!(Limit).limitCount.cast()],
            T_NestLoop => [of!(Join).joinqual, none],
            T_HashJoin => [of!(Join).joinqual, of!(HashJoin).hashclauses],
            T_MergeJoin => [of!(Join).joinqual, of!(MergeJoin).mergeclauses],
            T_ModifyTable => [of!(ModifyTable).returningLists, of!(ModifyTable).onConflictSet],
            _ => return None,
        }
    })
}

/// Whether an expression does no more than compute a value, or raise an error about one.
///
/// # Safety
/// `expression` is null, an expression, or a list of those.
pub unsafe fn only_computes(expression: *mut Node) -> bool {
    // SAFETY: as the caller promises.
    !unsafe { walk(is_impure, expression) }
}

#[pg_guard]
unsafe extern "C-unwind" fn is_impure(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is null or part of an expression, and its tag says what it is.
    unsafe {
        let Some(&Node { type_ }) = node.as_ref() else { return false };
        let is_pure = match type_ {
            T_Var | T_Const | T_Param | T_CaseTestExpr | T_SQLValueFunction => return false,
            T_List | T_TargetEntry | T_RangeTblFunction | T_SubPlan | T_RelabelType => true,
            T_BoolExpr | T_NullTest | T_BooleanTest | T_CaseExpr | T_CoalesceExpr => true,
            T_ArrayExpr | T_RowExpr | T_FieldSelect | T_ArrayCoerceExpr => true,
            T_WithCheckOption => true,
            T_FuncExpr | T_OpExpr | T_DistinctExpr | T_NullIfExpr | T_ScalarArrayOpExpr
            | T_CoerceViaIO | T_MinMaxExpr | T_RowCompareExpr | T_SubscriptingRef | T_Aggref => {
                // The arguments come first, since only a node of a known kind may be asked for its type.
                return pg_sys::expression_tree_walker(node, Some(is_impure), context)
                    || pg_sys::check_functions_in_node(node, Some(is_impure_function), context)
                    || pg_sys::expression_tree_walker(node, Some(is_of_users_type), context);
            }
            _ => false,
        };
        !is_pure || pg_sys::expression_tree_walker(node, Some(is_impure), context)
    }
}

/// A built-in function that is safe in a parallel worker runs no query, and reads no state of the backend.
#[pg_guard]
unsafe extern "C-unwind" fn is_impure_function(function: Oid, _context: *mut c_void) -> bool {
    let is_random = function.to_u32() == pg_sys::F_GEN_RANDOM_UUID;
    let is_pure = |it: pg_sys::FormData_pg_proc| {
        it.prolang == crate::pg::sys::INTERNALlanguageId
            && it.proparallel as u8 == pg_sys::PROPARALLEL_SAFE
            && (it.provolatile as u8 != pg_sys::PROVOLATILE_VOLATILE || is_random)
    };
    function.to_u32() >= pg_sys::FirstNormalObjectId
        || !crate::pg::catalog::function(function).is_some_and(is_pure)
}

/// Whether an argument has a type whose own functions a built-in one could call.
#[pg_guard]
unsafe extern "C-unwind" fn is_of_users_type(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is null or has passed `is_impure`. All that do are expressions, but for these four.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => false,
            Some(T_List | T_TargetEntry | T_RangeTblFunction | T_WithCheckOption) => {
                pg_sys::expression_tree_walker(node, Some(is_of_users_type), context)
            }
            Some(_) => match pg_sys::exprType(node) {
                pg_sys::RECORDOID | pg_sys::RECORDARRAYOID => true,
                it => it.to_u32() >= pg_sys::FirstNormalObjectId && !pg_sys::type_is_enum(it),
            },
        }
    }
}
