//! Finds expressions whose result depends on the number of an object, which each member chooses.

use std::ffi::c_void;

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag};

use super::{Type, Variance};
use crate::data::sandbox::is_user_code;
use crate::pg::backend::{pointers, text, walk};
use crate::pg::catalog;

/// Immutable built-in functions that may be given `reg*` values, since they only move or count them,
/// or tell whether two are the same.
const BLIND_TO_OIDS: [&str; 11] = [
    "aclitemeq",
    "array_append",
    "array_cat",
    "array_eq",
    "array_length",
    "array_ne",
    "arraycontains",
    "cardinality",
    "record_eq",
    "record_ne",
    "unnest",
];

/// Whether an expression may turn a `reg*` value into a number or back, or order such values, or use
/// the hash or the bytes of anything that holds an OID.
/// What its functions do within their bodies is left to [`oid_watch`](super::oid_watch).
///
/// # Safety
/// `expression` is null, an analyzed expression or query, or a list of them.
pub unsafe fn exposes_oids(expression: *mut Node) -> bool {
    // SAFETY: as the caller promises.
    unsafe { walk(visit, expression) }
}

#[pg_guard]
unsafe extern "C-unwind" fn visit(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is part of an expression, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => return false,
            Some(NodeTag::T_Query) => {
                return pg_sys::query_tree_walker(node.cast(), Some(visit), context, 0);
            }
            Some(NodeTag::T_OpExpr) => {
                if let Some(objects) = compared_objects(&*node.cast()) {
                    return objects.into_iter().any(|it| walk(visit, it));
                }
            }
            Some(_) => {}
        }
        node_exposes_oids(node) || pg_sys::expression_tree_walker(node, Some(visit), context)
    }
}

/// Like [`exposes_oids`], for what one node does with its operands.
///
/// # Safety
/// `node` is null, or part of an analyzed expression.
pub unsafe fn node_exposes_oids(node: *mut Node) -> bool {
    // SAFETY: as the caller promises, and its tag says what it is.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            Some(NodeTag::T_OpExpr) => {
                let operation = &*node.cast::<pg_sys::OpExpr>();
                call_exposes(pg_sys::get_opcode(operation.opno), operation.args)
            }
            Some(NodeTag::T_ScalarArrayOpExpr) => {
                let operation = &*node.cast::<pg_sys::ScalarArrayOpExpr>();
                call_exposes(pg_sys::get_opcode(operation.opno), operation.args)
            }
            Some(NodeTag::T_RelabelType) => variance(node) != variance(unlabeled(node)),
            Some(NodeTag::T_FuncExpr) => {
                let call = &*node.cast::<pg_sys::FuncExpr>();
                let is_cast = call.funcformat != pg_sys::CoercionForm::COERCE_EXPLICIT_CALL;
                call_exposes(call.funcid, call.args) || is_cast && names_objects(node)
            }
            Some(NodeTag::T_MinMaxExpr) => names_objects(node),
            Some(NodeTag::T_WindowFunc) => {
                pointers((*node.cast::<pg_sys::WindowFunc>()).args).any(|it| names_objects(it))
            }
            // A query's column may be sorted or aggregated, and PL/pgSQL converts it as it likes.
            Some(NodeTag::T_TargetEntry) => {
                names_objects((*node.cast::<pg_sys::TargetEntry>()).expr.cast())
            }
            _ => false,
        }
    }
}

/// Whether a function's result may depend on the OIDs in its arguments.
///
/// # Safety
/// `arguments` is a list of analyzed expressions.
unsafe fn call_exposes(function: pg_sys::Oid, arguments: *mut pg_sys::List) -> bool {
    // The body of a user's function is examined when it runs.
    let Some(row) = catalog::function(function).filter(|_| !is_user_code(function)) else {
        return false;
    };
    // SAFETY: a name is a C string.
    let name = unsafe { text(row.proname.data.as_ptr()) };
    // A function that is not immutable goes by an object's name, as do those of text search.
    let is_blind =
        row.provolatile as u8 != pg_sys::PROVOLATILE_IMMUTABLE || BLIND_TO_OIDS.contains(&name);
    // SAFETY: as the caller promises.
    unsafe {
        pointers::<Node>(arguments).any(|argument| {
            let of_type = pg_sys::exprType(argument);
            // The binary form of an array or a composite holds the OIDs of its parts' types.
            if name.ends_with("send") {
                return name != "enum_send" && !Type::of(of_type).travels_as_stored();
            }
            let uses_bytes = name.starts_with("hash") || name.contains("image");
            match variance(argument) {
                Variance::Nothing => false,
                Variance::Hashes => uses_bytes,
                Variance::HashesAndOrder => {
                    !is_blind
                        && ![pg_sys::REGCONFIGOID, pg_sys::REGDICTIONARYOID].contains(&of_type)
                }
            }
        })
    }
}

/// # Safety
/// `node` is an analyzed expression.
unsafe fn names_objects(node: *mut Node) -> bool {
    // SAFETY: as the caller promises.
    unsafe { variance(node) == Variance::HashesAndOrder }
}

/// The operands of an `=` or `<>` between two `reg*` values, which PostgreSQL compares as OIDs.
///
/// # Safety
/// The operation is part of an analyzed expression.
unsafe fn compared_objects(operation: &pg_sys::OpExpr) -> Option<Vec<*mut Node>> {
    // SAFETY: as the caller promises.
    unsafe {
        let function = pg_sys::get_opcode(operation.opno).to_u32();
        let operands: Vec<_> = pointers(operation.args).map(|it| unlabeled(it)).collect();
        let are_objects = || operands.iter().all(|&it| variance(it) == Variance::HashesAndOrder);
        ([pg_sys::F_OIDEQ, pg_sys::F_OIDNE].contains(&function) && are_objects())
            .then_some(operands)
    }
}

/// # Safety
/// `node` is an analyzed expression.
unsafe fn unlabeled(node: *mut Node) -> *mut Node {
    // SAFETY: the tag says what the node is.
    unsafe {
        match (*node).type_ {
            NodeTag::T_RelabelType => (*node.cast::<pg_sys::RelabelType>()).arg.cast(),
            _ => node,
        }
    }
}

/// # Safety
/// `node` is an analyzed expression.
unsafe fn variance(node: *mut Node) -> Variance {
    // SAFETY: as the caller promises.
    match unsafe { pg_sys::exprType(node) } {
        // The fields of an anonymous record can only be guessed from what went into it.
        pg_sys::RECORDOID | pg_sys::RECORDARRAYOID => {
            let mut found = Variance::Nothing;
            let context = (&raw mut found).cast();
            // SAFETY: as above, and the context is what the function expects.
            unsafe { pg_sys::ffi::pg_guard_ffi_boundary(|| add_variance(node, context)) };
            found
        }
        of_type => Type::of(of_type).variance(),
    }
}

/// Raises the [`Variance`] in `context` to that of all values in an expression.
#[pg_guard]
unsafe extern "C-unwind" fn add_variance(node: *mut Node, context: *mut c_void) -> bool {
    // SAFETY: `node` is part of an expression, and its tag says what it is.
    unsafe {
        let of_type = match node.as_ref().map(|it| it.type_) {
            None => return false,
            Some(NodeTag::T_Var | NodeTag::T_Const | NodeTag::T_FuncExpr | NodeTag::T_Param) => {
                pg_sys::exprType(node)
            }
            Some(_) => pg_sys::RECORDOID,
        };
        if ![pg_sys::RECORDOID, pg_sys::RECORDARRAYOID].contains(&of_type) {
            let found = context.cast::<Variance>();
            *found = (*found).max(Type::of(of_type).variance());
        }
        pg_sys::expression_tree_walker(node, Some(add_variance), context)
    }
}
