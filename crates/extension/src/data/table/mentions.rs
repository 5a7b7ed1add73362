//! Lists the names in the text of a function, in SQL or PL/pgSQL, that stand for objects.

use crate::pg::compat::{self, Token};
use crate::pg::{catalog, tree};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Call,
    Type,
    Table,
    Collation,
    Operator,
    SearchConfiguration,
    Dictionary,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Mention {
    pub kind: Kind,
    pub schema: Option<String>,
    pub name: String,
}

/// The keywords that PostgreSQL turns into operators, which it looks up like any other.
const SPELLED_OUT: [(&str, &str); 8] = [
    ("between", ">="),
    ("case", "="),
    ("distinct", "="),
    ("ilike", "~~*"),
    ("in", "="),
    ("like", "~~"),
    ("nullif", "="),
    ("similar", "~"),
];

/// The types whose literals name an object, each with the functions that take one before other arguments.
const NAMING_TYPES: [(Kind, &str, &[&str]); 3] = [
    (Kind::Table, "regclass", &[]),
    (Kind::Dictionary, "regdictionary", &["ts_lexize", "unaccent"]),
    (
        Kind::SearchConfiguration,
        "regconfig",
        &[
            "json_to_tsvector",
            "jsonb_to_tsvector",
            "phraseto_tsquery",
            "plainto_tsquery",
            "to_tsquery",
            "to_tsvector",
            "ts_debug",
            "websearch_to_tsquery",
        ],
    ),
];

/// What is known of a place in the text from the tokens before it.
#[derive(Clone, Copy, Default)]
struct Context {
    is_in_query: bool,
    is_in_cast: bool,
    is_in_declarations: bool,
}

/// Each once.
pub fn mentions(body: &str) -> Vec<Mention> {
    let reading = [("client_min_messages", "error"), ("standard_conforming_strings", "on")];
    let tokens = catalog::with_settings(&reading, || compat::lex(tree::c_text(body)));
    let text = |at: usize| tokens.get(at).map_or("", Token::syntax);
    let is_word = |at: usize| tokens.get(at).is_some_and(Token::is_word);
    // As in `WITH recent AS (`.
    let is_subquery =
        |name| (0..tokens.len()).any(|at| [0, 1, 2].map(|it| text(at + it)) == [name, "as", "("]);

    let (mut found, mut place, mut outer) = (Vec::new(), Context::default(), Vec::new());
    for (at, token) in tokens.iter().enumerate() {
        let name = token.syntax();
        let is_qualified = text(at.wrapping_sub(1)) == ".";
        let start = if is_qualified { at.wrapping_sub(2) } else { at };
        let before = |distance| text(start.wrapping_sub(distance));
        let schema = is_qualified.then(|| text(start).to_owned());
        let mut add = |kind, name: &str| {
            found.push(Mention { kind, schema: schema.clone(), name: name.to_owned() });
        };
        match (token, name) {
            (Token::Operator(_), _) => add(Kind::Operator, name),
            (Token::Constant(literal), _) => {
                let (before, after) = ([before(2), before(1)], [text(at + 1), text(at + 2)]);
                found.extend(named_by(literal, before, after));
            }
            (_, "(") => {
                let inner = Context { is_in_cast: before(1) == "cast", ..Context::default() };
                outer.push(std::mem::replace(&mut place, inner));
            }
            (_, ")") => place = outer.pop().unwrap_or_default(),
            (_, ";") => place.is_in_query = false,
            (Token::Keyword(_), "select") | (_, "perform") => place.is_in_query = true,
            (Token::Keyword(_), "declare") => place.is_in_declarations = true,
            (Token::Keyword(_), "begin") => place.is_in_declarations = false,
            _ if !is_word(at) || text(at + 1) == "." => {}
            _ => {
                let is_declared = place.is_in_declarations
                    && is_word(start.wrapping_sub(1))
                    && ([";", "declare"].contains(&before(2)) || before(1) == "constant");
                let is_read = before(1) == "join"
                    || before(1) == "from" && place.is_in_query && before(2) != "distinct";
                let is_literal = matches!(tokens.get(at + 1), Some(Token::Constant(_)));
                if before(1) == "::" || before(1) == "as" && place.is_in_cast || is_declared {
                    add(Kind::Type, name);
                } else if before(1) == "collate" {
                    add(Kind::Collation, name);
                } else if matches!(token, Token::Keyword(_))
                    && let Some((_, operator)) = SPELLED_OUT.iter().find(|it| it.0 == name)
                {
                    add(Kind::Operator, operator);
                } else if text(at + 1) == "(" && !["as", ")", "with"].contains(&before(1)) {
                    add(Kind::Call, name);
                } else if is_read && !is_subquery(name) {
                    add(Kind::Table, name);
                } else if is_literal {
                    add(Kind::Type, name);
                }
            }
        }
    }
    found.sort();
    found.dedup();
    found
}

/// The object that a literal stands for, between these tokens.
fn named_by(literal: &str, before: [&str; 2], after: [&str; 2]) -> Option<Mention> {
    let (kind, ..) = NAMING_TYPES.into_iter().find(|&(_, of_type, functions)| {
        ["::", "as"].contains(&after[0]) && after[1] == of_type
            || before[1] == of_type
            || functions.contains(&before[0]) && (before[1], after[0]) == ("(", ",")
    })?;
    let fold = |part: &str| match part.strip_prefix('"') {
        Some(quoted) => quoted.trim_end_matches('"').to_owned(),
        None => part.to_ascii_lowercase(),
    };
    (!literal.contains('.')).then(|| Mention { kind, schema: None, name: fold(literal) })
}
