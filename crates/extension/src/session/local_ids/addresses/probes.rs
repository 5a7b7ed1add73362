//! Puts probes into a query that mentions a `ctid`: calls that see a value as it passes, and return it.
//!
//! An address that the statement does not itself read from a row is checked, wherever it comes from.
//! One that it hands to a function, or writes, is recorded.

use std::ffi::c_void;

use pgrx::IntoDatum;
use pgrx::pg_sys::{self, CoercionForm, FuncExpr, Node, NodeTag, Oid, Query};

use super::origins::{Scope, result_of};
use crate::pg::backend::Local;
use crate::pg::catalog::Class;
use crate::pg::compat;
use crate::pg::tree::{Tree, append, each, make};

/// A probe is a call of this built-in function, with arguments that SQL cannot give it. So no catalog changes.
/// The function is strict and stable, which lets a scan go by its result, and never runs in a parallel worker.
pub const CARRIER: u32 = pg_sys::F_PG_TRIGGER_DEPTH;

static STATEMENTS: Local<i32> = Local::new(0);

#[derive(Clone, Copy)]
pub enum Probe {
    /// Refuses an address that the transaction was not given.
    Check,
    /// Records an address that is written to a table.
    Give,
    /// Records an address that is passed to a function.
    Lend,
}

/// What a value is used for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    /// It may reach a comparison elsewhere in the statement.
    Unknown,
    /// It is a whole side of an equality of texts, or an argument of a user's predicate. Text may be an address here.
    Matched,
    /// It is any other part of a condition on a `ctid`.
    Computed,
}

#[derive(Clone)]
struct Rewrite<'a> {
    statement: i32,
    /// The replicated tables whose `ctid` the statement mentions.
    addressed: &'a [Oid],
    scope: Scope<'a>,
    /// Those that an address here may be compared with.
    tables: Vec<Oid>,
    used: Use,
}

/// Adds the probes. Returns the result's columns that may hold addresses, from 0, each with its table.
pub fn add(query: &mut Query, addressed: &[Oid]) -> Vec<(usize, Oid)> {
    let scope = Scope::default().within(query);
    let origins = result_of(query).map(|it| replicated(scope.origins(Tree::of(it.expr))));
    let columns = origins.enumerate().flat_map(|(at, all)| all.into_iter().map(move |it| (at, it)));
    let columns = columns.collect();
    STATEMENTS.set(STATEMENTS.get().wrapping_add(1));
    let (statement, scope) = (STATEMENTS.get(), Scope::default());
    let rewrite = Rewrite { statement, addressed, scope, tables: Vec::new(), used: Use::Unknown };
    *query = *rewrite.node(Tree::of(query)).get().expect("a query stays one");
    columns
}

pub fn is_probe(call: &FuncExpr) -> bool {
    call.funcid.to_u32() == CARRIER && call.funcformat == CoercionForm::COERCE_IMPLICIT_CAST
}

impl Rewrite<'_> {
    /// A copy of the node, with probes.
    fn node(&self, node: Tree) -> Tree {
        let innermost = self.scope.queries.last();
        let is_column = node.tag() == NodeTag::T_TargetEntry;
        // The planner matches these with an index, or with the branches of a `UNION`.
        if node.tag() == NodeTag::T_InferenceElem
            || is_column && innermost.is_some_and(|it| !it.setOperations.is_null())
        {
            return node;
        }
        if self.is_from_outside(node) {
            let inner = Self { tables: Vec::new(), ..self.clone() };
            return self.probe(Probe::Check, inner.children(node), self.tables.clone());
        }
        let copy = self.inside(node).children(node);
        if innermost.is_some_and(|it| it.commandType != pg_sys::CmdType::CMD_SELECT) {
            copy.edit(|it: &mut pg_sys::TargetEntry| self.probe_own(Probe::Give, &mut it.expr));
        }
        copy.edit(|call: &mut FuncExpr| self.lend_arguments(call));
        // What a condition computes from an address's text cannot be followed, so the row's own is checked.
        copy.edit(|cast: &mut pg_sys::CoerceViaIO| {
            if self.used == Use::Computed && type_of(Tree::of(cast.arg)) == Some(pg_sys::TIDOID) {
                self.probe_own(Probe::Check, &mut cast.arg);
            }
        });
        copy
    }

    fn children(&self, node: Tree) -> Tree {
        #[pgrx::pg_guard]
        unsafe extern "C-unwind" fn visit(node: *mut Node, context: *mut c_void) -> *mut Node {
            if node.is_null() {
                node
            } else {
                // SAFETY: the context is the rewrite below.
                unsafe { &*context.cast::<Rewrite>() }.node(Tree(node)).0
            }
        }
        Tree(compat::mutate_children(node.0, visit, std::ptr::from_ref(self).cast_mut().cast()))
    }

    /// Whether the node may be an address, and is not made from one that the statement reads.
    fn is_from_outside(&self, node: Tree) -> bool {
        let may_be_address = |of_type| {
            // SAFETY: it is the type of an expression.
            let base = unsafe { pg_sys::getBaseType(of_type) };
            [pg_sys::TIDOID, pg_sys::TIDARRAYOID].contains(&base)
                || self.used == Use::Matched
                    && [pg_sys::TEXTOID, pg_sys::TEXTARRAYOID].contains(&base)
        };
        !self.tables.is_empty()
            && type_of(node).is_some_and(may_be_address)
            && self.scope.origins(node).is_empty()
    }

    /// The state for a node's children.
    fn inside(&self, node: Tree) -> Self {
        let mut inner = self.clone();
        if let Some(link) = node.get::<pg_sys::SubLink>() {
            inner.scope.tested = Tree(link.subselect).get();
        }
        if let Some(query) = node.get() {
            inner.scope = self.scope.within(query);
            (inner.tables, inner.used) = (self.addressed.to_vec(), Use::Unknown);
        } else if type_of(node) == Some(pg_sys::BOOLOID) {
            inner.tables = replicated(self.scope.origins(node));
            inner.used = if is_match(node) { Use::Matched } else { Use::Computed };
        } else if self.used == Use::Matched
            && ![NodeTag::T_List, NodeTag::T_RelabelType].contains(&node.tag())
        {
            inner.used = Use::Computed;
        }
        inner
    }

    fn lend_arguments(&self, call: &mut FuncExpr) {
        let lend = |mut argument: Tree| {
            argument.edit(|it: &mut pg_sys::NamedArgExpr| self.probe_own(Probe::Lend, &mut it.arg));
            self.probe_own(Probe::Lend, &mut argument.0);
            argument
        };
        if is_users(call.funcid) {
            call.args = each(call.args).map(lend).fold(std::ptr::null_mut(), append);
        }
    }

    /// Puts a probe on a value, if it is made from addresses that the statement reads.
    fn probe_own<T>(&self, probe: Probe, value: &mut *mut T) {
        let node = Tree::of(*value);
        let tables = replicated(self.scope.origins(node));
        if !tables.is_empty() && type_of(node).is_some() {
            *value = self.probe(probe, node, tables).0.cast();
        }
    }

    fn probe(&self, probe: Probe, value: Tree, tables: Vec<Oid>) -> Tree {
        let arguments = [value, constant(self.statement), constant(tables), constant(probe as i32)];
        make(|it: &mut FuncExpr| {
            // SAFETY: the value is an expression.
            (it.funcresulttype, it.funccollid) =
                unsafe { (pg_sys::exprType(value.0), pg_sys::exprCollation(value.0)) };
            // `EXPLAIN` shows only the first argument of a call in this form.
            (it.funcid, it.funcformat) = (CARRIER.into(), CoercionForm::COERCE_IMPLICIT_CAST);
            (it.args, it.location) = (arguments.into_iter().fold(std::ptr::null_mut(), append), -1);
        })
    }
}

fn replicated(mut tables: Vec<Oid>) -> Vec<Oid> {
    tables.retain(|&it| Class::of(it).is_some_and(|it| it.is_shared()));
    tables
}

fn is_users(function: Oid) -> bool {
    function.to_u32() >= pg_sys::FirstNormalObjectId
}

fn is_match(condition: Tree) -> bool {
    (condition.get::<pg_sys::OpExpr>().map(|it| it.opfuncid))
        .or(condition.get::<pg_sys::ScalarArrayOpExpr>().map(|it| it.opfuncid))
        .or(condition.get::<FuncExpr>().map(|it| it.funcid))
        .is_some_and(|it| {
            is_users(it) || [pg_sys::F_TEXTEQ, pg_sys::F_TEXTNE].contains(&it.to_u32())
        })
}

/// The type of a node that a probe can stand in for. Any other gets probes on its parts.
fn type_of(node: Tree) -> Option<Oid> {
    use NodeTag::*;
    let is_value = match node.tag() {
        T_Param => node.get::<pg_sys::Param>()?.paramkind != pg_sys::ParamKind::PARAM_MULTIEXPR,
        T_SubLink => {
            node.get::<pg_sys::SubLink>()?.subLinkType != pg_sys::SubLinkType::MULTIEXPR_SUBLINK
        }
        T_Var | T_Const | T_FuncExpr | T_FieldSelect | T_SubscriptingRef => true,
        T_CoerceViaIO | T_ArrayCoerceExpr | T_RelabelType | T_CoerceToDomain => true,
        T_ArrayExpr | T_RowExpr | T_CaseExpr | T_CoalesceExpr | T_MinMaxExpr => true,
        T_OpExpr | T_ScalarArrayOpExpr | T_DistinctExpr | T_RowCompareExpr | T_NullTest => true,
        _ => false,
    };
    // SAFETY: each of those is an expression.
    unsafe {
        (is_value && !pg_sys::expression_returns_set(node.0)).then(|| pg_sys::exprType(node.0))
    }
}

fn constant<T: IntoDatum>(value: T) -> Tree {
    make(|it: &mut pg_sys::Const| {
        let mut length = 0;
        // SAFETY: the type is built in.
        unsafe { pg_sys::get_typlenbyval(T::type_oid(), &mut length, &mut it.constbyval) };
        (it.consttype, it.constlen) = (T::type_oid(), length.into());
        (it.consttypmod, it.location) = (-1, -1);
        it.constvalue = value.into_datum().expect("it is not null");
    })
}
