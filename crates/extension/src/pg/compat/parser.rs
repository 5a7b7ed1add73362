//! The lexer, and walks over a tree.

use std::ffi::{c_char, c_int, c_void};

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self};

use crate::pg::tree::Tree;

pub type Mutator = unsafe extern "C-unwind" fn(*mut pg_sys::Node, *mut c_void) -> *mut pg_sys::Node;

/// Copies an expression or a query, with `mutator` applied to each child.
pub fn mutate_children(
    node: *mut pg_sys::Node,
    mutator: Mutator,
    context: *mut c_void,
) -> *mut pg_sys::Node {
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
            query_tree_mutator(node.cast(), Some(mutator), context, 0).cast()
        } else {
            expression_tree_mutator(node, Some(mutator), context)
        }
    }
}

/// The nodes directly within an expression or a list.
pub fn children(node: Tree) -> Vec<Tree> {
    unsafe extern "C-unwind" fn collect(child: *mut pg_sys::Node, all: *mut c_void) -> bool {
        // SAFETY: the context is the vector below.
        unsafe { (*all.cast::<Vec<Tree>>()).push(Tree(child)) };
        false
    }
    let mut all = Vec::new();
    // SAFETY: the walker passes that context on.
    unsafe { pg_sys::expression_tree_walker(node.0, Some(collect), (&raw mut all).cast()) };
    all
}

/// What the lexer makes of a piece of text.
pub enum Token {
    Name(String),
    Keyword(String),
    /// A string or a number.
    Constant(String),
    Operator(String),
    Punctuation(String),
}

impl Token {
    pub fn is_word(&self) -> bool {
        matches!(self, Self::Name(_) | Self::Keyword(_))
    }

    /// Its text, unless it is a constant.
    pub fn syntax(&self) -> &str {
        match self {
            Self::Constant(_) => "",
            Self::Name(it) | Self::Keyword(it) | Self::Operator(it) | Self::Punctuation(it) => it,
        }
    }
}

/// Has PostgreSQL's lexer list the identifiers, strings and numbers in `source`.
pub fn tokens(source: *const c_char) -> Vec<String> {
    let text = |token| match token {
        Token::Name(text) | Token::Constant(text) => Some(text),
        _ => None,
    };
    lex(source).into_iter().filter_map(text).collect()
}

/// As [`tokens`], with the keywords too.
pub fn words(source: *const c_char) -> Vec<String> {
    let text = |token| match token {
        Token::Name(text) | Token::Constant(text) | Token::Keyword(text) => Some(text),
        _ => None,
    };
    lex(source).into_iter().filter_map(text).collect()
}

/// All the tokens in `source`.
pub fn lex(source: *const c_char) -> Vec<Token> {
    // `scanner.h` promises these numbers in a comment. They, the function and its state are in no header
    // that PostgreSQL installs from 16 on, so they alone are declared by hand.
    const IDENT: c_int = 258;
    const FCONST: c_int = 260;
    const SCONST: c_int = 261;
    const OP: c_int = 265;
    const ICONST: c_int = 266;
    const TYPECAST: c_int = 268;
    const LESS_EQUALS: c_int = 272;
    const GREATER_EQUALS: c_int = 273;
    const NOT_EQUALS: c_int = 274;
    // `gram.y` numbers the keywords right after those.
    const FIRST_KEYWORD: c_int = 275;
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
    struct State(pg_sys::core_yy_extra_type, [usize; 16]);

    let (mut state, mut tokens) = (State::default(), Vec::new());
    // SAFETY: `source` is a C string, the state outlives the scanner, and a token's number says
    // which member of the union it has filled.
    unsafe {
        let (keywords, numbers) =
            (&raw const pg_sys::ScanKeywords, &raw const pg_sys::ScanKeywordTokens);
        let scanner =
            pg_sys::scanner_init(source, (&raw mut state).cast(), keywords, numbers.cast());
        loop {
            let (mut value, mut at) = (pg_sys::core_YYSTYPE::default(), 0);
            let text = |it| crate::pg::backend::text(it).to_owned();
            tokens.push(match pg_guard_ffi_boundary(|| base_yylex(&mut value, &mut at, scanner)) {
                0 => break,
                IDENT => Token::Name(text(value.str_)),
                FCONST | SCONST => Token::Constant(text(value.str_)),
                ICONST => Token::Constant(value.ival.to_string()),
                FIRST_KEYWORD.. => Token::Keyword(text(value.keyword.cast_mut())),
                OP => Token::Operator(text(value.str_)),
                LESS_EQUALS => Token::Operator("<=".into()),
                GREATER_EQUALS => Token::Operator(">=".into()),
                NOT_EQUALS => Token::Operator("<>".into()),
                TYPECAST => Token::Punctuation("::".into()),
                other => match u8::try_from(other).map(char::from) {
                    Ok(sign) if "+-*/%^<>=".contains(sign) => Token::Operator(sign.into()),
                    sign => Token::Punctuation(sign.map(String::from).unwrap_or_default()),
                },
            });
        }
        pg_sys::scanner_finish(scanner);
    }
    tokens
}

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

/// The expressions of a `GROUP BY`, if this entry of a range table stands for them, as one does from 18 on.
pub fn grouped_expressions(
    #[cfg_attr(pg_before = "18", expect(unused_variables))] entry: &pg_sys::RangeTblEntry,
) -> *mut pg_sys::List {
    cfg_select! {
        pg_before = "18" => std::ptr::null_mut(),
        _ => entry.groupexprs,
    }
}

/// Stops the server from starting if its lexer does not number its tokens as [`lex`] expects.
pub fn check_lexer() {
    // The parser's look-ahead comes into play after `NOT` and after a Unicode escape. In a string,
    // that would be refused without `standard_conforming_strings`.
    let found = lex(c"abort a <> 1.5 NOT IN U&\"!0041\" UESCAPE '!' zone <= 7 >= || ::".as_ptr());
    let expected = ["abort", "a", "<>", "", "not", "in", "A", "zone", "<=", "", ">=", "||", "::"];
    if !found.iter().map(Token::syntax).eq(expected) {
        pgrx::error!("this PostgreSQL's lexer is not the one that Interlock was written for");
    }
}
