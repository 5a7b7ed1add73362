//! Finds a built-in function or operator that a query got only because its search path lacked an overload's schema.
//!
//! It looks at the analyzed query, and asks PostgreSQL what it would choose for the same arguments. So it does
//! not matter how a value came by its type, or how the query's text was put together.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use pgrx::pg_guard;
use pgrx::pg_sys::{self, Node, NodeTag, Oid};

use crate::data::table::lookups::{self, Lookup};
use crate::data::table::mentions::Kind;
use crate::data::values::is_founding;
use crate::pg::backend::{cells, with_search_path};
use crate::pg::catalog::null;
use crate::pg::tree::{self, Tree, all, c_text, each, word};

/// A use of a function or an operator.
struct Use {
    kind: Kind,
    chosen: Oid,
    /// The types of its arguments, before they were made to fit.
    types: Vec<Oid>,
    /// Where its name is in the text.
    location: c_int,
}

struct Uses<'a> {
    text: &'a [u8],
    found: Vec<Use>,
}

/// The first such name in a query of `function`.
///
/// # Safety
/// `query` was analyzed from `text`.
pub unsafe fn passed_over(
    function: Oid,
    query: *mut pg_sys::Query,
    text: *const c_char,
) -> Option<Lookup> {
    // SAFETY: as the caller promises, and the list outlasts the walk.
    let uses = unsafe {
        let text = if text.is_null() { c"" } else { CStr::from_ptr(text) }.to_bytes();
        let mut uses = Uses { text, found: Vec::new() };
        let context = (&raw mut uses).cast();
        pg_sys::ffi::pg_guard_ffi_boundary(|| collect(query.cast(), context));
        uses
    };
    let is_looked_up = |it: &&Use| {
        let qualified = ["pg_catalog", "\"pg_catalog", "operator"];
        it.is_builtin() && !qualified.iter().any(|word| uses.has_at(it.location, word))
    };
    uses.found.iter().filter(is_looked_up).find_map(|it| it.passed_over(function))
}

impl Use {
    /// The functions of `interlock` and `information_schema` are as old as the built-in ones.
    fn is_builtin(&self) -> bool {
        // SAFETY: any OID may be looked up.
        let schema = || unsafe { pg_sys::get_func_namespace(self.chosen) }.to_u32();
        is_founding(self.chosen)
            && (self.kind == Kind::Operator || schema() == pg_sys::PG_CATALOG_NAMESPACE)
    }

    fn passed_over(&self, function: Oid) -> Option<Lookup> {
        // SAFETY: any OID may be looked up.
        let name = word(unsafe {
            match self.kind {
                Kind::Operator => pg_sys::get_opname(self.chosen),
                _ => pg_sys::get_func_name(self.chosen),
            }
        });
        let mut overloads = lookups::overloads(function, self.kind, name, &self.types).into_iter();
        overloads.find_map(|(overload, schema)| {
            let path = lookups::path_of([schema]);
            let chosen = with_search_path(&CString::new(&*path).ok()?, || self.look_up(name));
            let fault = format!("looks \"{name}\" up by the search path");
            (chosen == overload).then_some(Lookup { function, fault, path })
        })
    }

    /// What PostgreSQL chooses under the present path, if anything.
    fn look_up(&self, name: &str) -> Oid {
        // SAFETY: these only look up a name, and report a failure by their results.
        unsafe {
            let name = tree::append(null(), Tree::of(pg_sys::makeString(c_text(name))));
            let row = match (self.kind, &self.types[..]) {
                (Kind::Operator, &[right]) => pg_sys::left_oper(null(), name, right, true, -1),
                (Kind::Operator, &[left, right]) => {
                    pg_sys::oper(null(), name, left, right, true, -1)
                }
                (_, types) => {
                    let [mut chosen, mut result, mut variadic] = [Oid::INVALID; 3];
                    pg_sys::func_get_detail(
                        name,
                        null(),
                        null(),
                        types.len() as _,
                        types.to_vec().as_mut_ptr(),
                        true,
                        true,
                        false,
                        &mut chosen,
                        &mut result,
                        &mut false,
                        &mut 0,
                        &mut variadic,
                        &mut null(),
                        null(),
                    );
                    return chosen;
                }
            };
            if row.is_null() {
                return Oid::INVALID;
            }
            let chosen = pg_sys::oprid(row);
            pg_sys::ReleaseSysCache(row);
            chosen
        }
    }
}

impl Uses<'_> {
    fn from(&self, location: c_int) -> &[u8] {
        usize::try_from(location).ok().and_then(|at| self.text.get(at..)).unwrap_or_default()
    }

    fn has_at(&self, location: c_int, word: &str) -> bool {
        self.from(location)
            .get(..word.len())
            .is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    }

    /// The type that the parser had for an argument when it chose what to call.
    fn type_of(&self, argument: Tree) -> Oid {
        let argument =
            argument.get::<pg_sys::NamedArgExpr>().map_or(argument, |it| Tree::of(it.arg));
        // SAFETY: it is an analyzed expression.
        let argument = Tree(unsafe { pg_sys::strip_implicit_coercions(argument.0) });
        match argument.get::<pg_sys::Const>() {
            Some(constant) if self.is_bare_string(constant.location) => pg_sys::UNKNOWNOID,
            // SAFETY: as above.
            _ => unsafe { pg_sys::exprType(argument.0) },
        }
    }

    /// Whether a string without a cast is here. It has since been given the type that was wanted.
    fn is_bare_string(&self, location: c_int) -> bool {
        let Some(inside) = self.from(location).strip_prefix(b"'") else { return false };
        let mut outside = inside.split(|&it| it == b'\'').skip(1).step_by(2);
        !outside
            .find(|it| !it.is_empty())
            .is_some_and(|it| it.trim_ascii_start().starts_with(b"::"))
    }

    fn add(
        &mut self,
        kind: Kind,
        chosen: Oid,
        arguments: impl IntoIterator<Item = Tree>,
        location: c_int,
    ) -> &mut Use {
        let types = arguments.into_iter().map(|it| self.type_of(it)).collect();
        self.found.push(Use { kind, chosen, types, location });
        self.found.last_mut().expect("it was just added")
    }

    /// # Safety
    /// `node` is part of an analyzed query.
    unsafe fn note(&mut self, node: *mut Node) {
        // SAFETY: the node is cast as its tag says. The three kinds of operator share a layout.
        unsafe {
            match (*node).type_ {
                NodeTag::T_OpExpr | NodeTag::T_DistinctExpr | NodeTag::T_NullIfExpr => {
                    let it = &*node.cast::<pg_sys::OpExpr>();
                    self.add(Kind::Operator, it.opno, each(it.args), it.location);
                }
                NodeTag::T_ScalarArrayOpExpr => {
                    let it = &*node.cast::<pg_sys::ScalarArrayOpExpr>();
                    let right =
                        &mut self.add(Kind::Operator, it.opno, each(it.args), it.location).types[1];
                    if *right != pg_sys::UNKNOWNOID {
                        *right = pg_sys::get_base_element_type(*right);
                    }
                }
                NodeTag::T_RowCompareExpr => {
                    let it = &*node.cast::<pg_sys::RowCompareExpr>();
                    for (operator, (left, right)) in
                        cells(it.opnos).iter().zip(each(it.largs).zip(each(it.rargs)))
                    {
                        self.add(Kind::Operator, operator.oid_value, [left, right], -1);
                    }
                }
                NodeTag::T_FuncExpr => {
                    let it = &*node.cast::<pg_sys::FuncExpr>();
                    if it.funcformat == pg_sys::CoercionForm::COERCE_EXPLICIT_CALL {
                        self.add(Kind::Call, it.funcid, each(it.args), it.location);
                    }
                }
                NodeTag::T_Aggref => {
                    let it = &*node.cast::<pg_sys::Aggref>();
                    let arguments = all::<pg_sys::TargetEntry>(it.args).map(|it| Tree::of(it.expr));
                    self.add(
                        Kind::Call,
                        it.aggfnoid,
                        each(it.aggdirectargs).chain(arguments),
                        it.location,
                    );
                }
                NodeTag::T_WindowFunc => {
                    let it = &*node.cast::<pg_sys::WindowFunc>();
                    self.add(Kind::Call, it.winfnoid, each(it.args), it.location);
                }
                _ => {}
            }
        }
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn collect(node: *mut Node, uses: *mut c_void) -> bool {
    // SAFETY: `node` is part of an analyzed query, and the context is that of `passed_over`.
    unsafe {
        match Tree(node).tag() {
            NodeTag::T_Invalid => false,
            NodeTag::T_Query => pg_sys::query_tree_walker(node.cast(), Some(collect), uses, 0),
            _ => {
                (*uses.cast::<Uses>()).note(node);
                pg_sys::expression_tree_walker(node, Some(collect), uses)
            }
        }
    }
}
