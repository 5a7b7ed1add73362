//! The lexer, and walks over a tree.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use pgrx::pg_sys;
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;

use crate::pg::tree::c_text;

/// The nodes of an expression that may call a user's function without naming it: a domain's check, or a
/// type's input and output.
pub const INDIRECT_CALLS: &[pg_sys::NodeTag] = &[
    pg_sys::NodeTag::T_CoerceToDomain,
    pg_sys::NodeTag::T_CoerceViaIO,
    #[cfg(not(pg_before = "16"))]
    pg_sys::NodeTag::T_JsonConstructorExpr,
    #[cfg(not(pg_before = "17"))]
    pg_sys::NodeTag::T_JsonExpr,
];

/// A function that returns a copy of a node, perhaps changed.
pub type Mutator = unsafe extern "C-unwind" fn(*mut pg_sys::Node, *mut c_void) -> *mut pg_sys::Node;

/// Copies an expression or a query, with `mutator` applied to each child.
///
/// # Safety
/// `node` is null, an expression or a query, and `mutator` accepts any part of it.
pub unsafe fn mutate_children(node: *mut pg_sys::Node, mutator: Mutator) -> *mut pg_sys::Node {
    #[cfg(pg_before = "16")]
    use pg_sys::{expression_tree_mutator, query_tree_mutator};
    #[cfg(not(pg_before = "16"))]
    use pg_sys::{
        expression_tree_mutator_impl as expression_tree_mutator,
        query_tree_mutator_impl as query_tree_mutator,
    };
    // SAFETY: PostgreSQL calls the mutator with a node and the context, although 15 does not declare that.
    unsafe {
        #[cfg(pg_before = "16")]
        let mutator = std::mem::transmute::<
            Mutator,
            unsafe extern "C-unwind" fn() -> *mut pg_sys::Node,
        >(mutator);
        if pgrx::is_a(node, pg_sys::NodeTag::T_Query) {
            query_tree_mutator(node.cast(), Some(mutator), null_mut(), 0).cast()
        } else {
            expression_tree_mutator(node, Some(mutator), null_mut())
        }
    }
}

/// Has PostgreSQL's lexer list the identifiers, strings and numbers in `source`.
pub fn tokens(source: &str) -> Vec<String> {
    scan(source, c_int::MAX)
}

/// As [`tokens`], with the keywords too.
pub fn tokens_and_keywords(source: &str) -> Vec<String> {
    // SAFETY: it is a constant. `gram.y` numbers the keywords in order, after all other tokens.
    let first_keyword = unsafe { *(&raw const pg_sys::ScanKeywordTokens).cast::<u16>() };
    scan(source, first_keyword.into())
}

/// Stops the server from starting if its lexer does not work as [`scan`] expects.
pub fn check_lexer() {
    // The parser's look-ahead comes into play after `NOT` and after a Unicode escape.
    let found = tokens_and_keywords("abort, a <> 1.5 NOT IN U&'!0041' UESCAPE '!' zone 7");
    if found != ["abort", "a", "1.5", "not", "in", "A", "zone", "7"] {
        pgrx::error!("this PostgreSQL's lexer is not the one that Interlock was written for");
    }
}

fn scan(source: &str, keywords_from: c_int) -> Vec<String> {
    // These four numbers, the function and its state are in no header that PostgreSQL installs from 16
    // on, although a comment in `scanner.h` promises the numbers. `check_lexer` tests them all.
    const IDENT: c_int = 258;
    const FCONST: c_int = 260;
    const SCONST: c_int = 261;
    const ICONST: c_int = 266;
    unsafe extern "C-unwind" {
        fn base_yylex(
            value: *mut pg_sys::core_YYSTYPE,
            at: *mut c_int,
            scanner: *mut c_void,
        ) -> c_int;
    }
    /// `base_yy_extra_type`, with room for the parser's look-ahead, which starts as zeroes.
    #[repr(C)]
    #[derive(Default)]
    struct LexerState(pg_sys::core_yy_extra_type, [usize; 16]);

    let (mut state, mut tokens) = (LexerState::default(), Vec::new());
    // SAFETY: the state outlives the scanner, and a token's number says
    // which member of the union it has filled.
    unsafe {
        let (keywords, numbers) =
            (&raw const pg_sys::ScanKeywords, &raw const pg_sys::ScanKeywordTokens);
        let scanner =
            pg_sys::scanner_init(c_text(source), (&raw mut state).cast(), keywords, numbers.cast());
        loop {
            let (mut value, mut at) = (pg_sys::core_YYSTYPE::default(), 0);
            match pg_guard_ffi_boundary(|| base_yylex(&mut value, &mut at, scanner)) {
                0 => break,
                IDENT | FCONST | SCONST => {
                    tokens.push(crate::pg::backend::text(value.str_).to_owned())
                }
                ICONST => tokens.push(value.ival.to_string()),
                token if token >= keywords_from => {
                    tokens.push(crate::pg::backend::text(value.keyword).to_owned());
                }
                _ => {}
            }
        }
        pg_sys::scanner_finish(scanner);
    }
    tokens
}
