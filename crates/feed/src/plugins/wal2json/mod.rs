//! The two formats of wal2json, and the options that they share.

mod by_row;
mod by_transaction;

use interlock_changes::history::LogicalMessage;

use super::{Options, Plugin};
use crate::record::{Action, Row, Value};
use crate::table::{Column, Notation, Relation};
use crate::{Error, Result};

/// The flags are named after the options that begin with `include-`.
struct Settings {
    xids: bool,
    timestamp: bool,
    origin: bool,
    lsn: bool,
    schemas: bool,
    types: bool,
    type_oids: bool,
    typmod: bool,
    column_positions: bool,
    not_null: bool,
    default: bool,
    pk: bool,
    transaction: bool,
    quotes_numbers: bool,
    is_pretty: bool,
    writes_in_chunks: bool,
    actions: Vec<Action>,
    added: Vec<Pattern>,
    filtered: Vec<Pattern>,
    added_prefixes: Vec<String>,
    filtered_prefixes: Vec<String>,
}

/// A schema's name and a table's. `None` matches any.
type Pattern = [Option<String>; 2];

pub fn start(options: &mut Options) -> Result<Box<dyn Plugin>> {
    options.ignore(&["filter-origins"]);
    if options.flag("include-domain-data-type", false)? {
        return Err(Error::new("0A000", "cannot use option \"include-domain-data-type\""));
    }
    let settings = Settings {
        xids: options.flag("include-xids", false)?,
        timestamp: options.flag("include-timestamp", false)?,
        origin: options.flag("include-origin", false)?,
        lsn: options.flag("include-lsn", false)?,
        schemas: options.flag("include-schemas", true)?,
        types: options.flag("include-types", true)?,
        type_oids: options.flag("include-type-oids", false)?,
        typmod: options.flag("include-typmod", true)?,
        column_positions: options.flag("include-column-positions", false)?,
        not_null: options.flag("include-not-null", false)?,
        default: options.flag("include-default", false)?,
        pk: options.flag("include-pk", false)?,
        transaction: options.flag("include-transaction", true)?,
        quotes_numbers: options.flag("numeric-data-types-as-string", false)?,
        is_pretty: options.flag("pretty-print", false)?,
        writes_in_chunks: options.flag("write-in-chunks", false)?,
        actions: options.take("actions", parse_actions)?.unwrap_or(Action::ALL.into()),
        added: options.take("add-tables", parse_patterns)?.unwrap_or(vec![[None, None]]),
        filtered: options.take("filter-tables", parse_patterns)?.unwrap_or_default(),
        added_prefixes: options.take("add-msg-prefixes", parse_prefixes)?.unwrap_or_default(),
        filtered_prefixes: options.take("filter-msg-prefixes", parse_prefixes)?.unwrap_or_default(),
    };
    let version = |text: &str| text.parse().ok().filter(|it| [1, 2].contains(it));
    Ok(match options.take("format-version", version)? {
        Some(2) => Box::new(by_row::ByRow(settings)),
        _ => Box::new(by_transaction::ByTransaction::new(settings)),
    })
}

fn parse_actions(list: &str) -> Option<Vec<Action>> {
    let named = |name: &str| Action::ALL.into_iter().find(|it| it.name().to_lowercase() == name);
    list.split_terminator(',').map(str::trim).map(named).collect()
}

fn parse_prefixes(list: &str) -> Option<Vec<String>> {
    let prefixes = list.trim().split_terminator(unescaped(',')).map(str::trim);
    prefixes.map(|it| (!it.is_empty()).then(|| it.to_owned())).collect()
}

/// Reads a list such as `public.seat, audit.*`, in which a backslash makes the next character ordinary.
fn parse_patterns(list: &str) -> Option<Vec<Pattern>> {
    let name = |text: &str| {
        let mut is_escape = unescaped('\\');
        (text != "*").then(|| text.chars().filter(|&it| !is_escape(it)).collect())
    };
    let pattern =
        |text: &str| text.trim().split_once(unescaped('.')).map(|it| [name(it.0), name(it.1)]);
    list.trim().split_terminator(unescaped(',')).map(pattern).collect()
}

/// Is given a text's characters in turn, and tells whether each is `wanted` and has no backslash before it.
fn unescaped(wanted: char) -> impl FnMut(char) -> bool {
    let mut escapes_next = false;
    move |character| {
        let is_escaped = escapes_next;
        escapes_next = character == '\\' && !is_escaped;
        character == wanted && !is_escaped
    }
}

/// Some columns of a row, each with its value unless that is null.
type Fields<'a> = Vec<(&'a Column, Option<&'a str>)>;

fn fields<'a>(relation: &'a Relation, values: &[Value<'a>]) -> Fields<'a> {
    let field = |(column, value): (_, &Value<'a>)| match *value {
        Value::Null => Some((column, None)),
        Value::Unchanged => None,
        Value::Text(text) => Some((column, Some(text))),
    };
    relation.columns.iter().zip(values).filter_map(field).collect()
}

/// What identified the row before an update or a delete.
fn identity<'a>(relation: &'a Relation, row: &Row<'a>) -> Option<Fields<'a>> {
    let values = row.old.as_ref().or(row.new.as_ref()).filter(|_| row.action != Action::Insert)?;
    Some(fields(relation, values).into_iter().filter(|it| it.0.is_identity).collect())
}

fn primary_key(relation: &Relation) -> Fields<'_> {
    relation.columns.iter().filter(|it| it.is_primary).map(|it| (it, None)).collect()
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any string has a form in JSON")
}

fn default_of(column: &Column) -> String {
    column.default.as_deref().map_or("null".into(), quoted)
}

/// A name that SQL has put in quotes is a string of JSON already.
fn quoted_type(name: &str) -> String {
    let inner = name.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    quoted(inner.filter(|it| !it.contains('"')).unwrap_or(name))
}

impl Settings {
    /// The members that describe a message, if it is wanted. Its content ends at any NUL.
    fn message(&self, message: LogicalMessage) -> Option<[(&'static str, String); 3]> {
        let is_in = |list: &[String]| list.iter().any(|it| it == message.prefix);
        let is_added = self.added_prefixes.is_empty() || is_in(&self.added_prefixes);
        let content = message.content.split(|&it| it == 0).next()?;
        (is_added && !is_in(&self.filtered_prefixes)).then(|| {
            [
                ("transactional", message.is_transactional.to_string()),
                ("prefix", quoted(message.prefix)),
                ("content", quoted(&String::from_utf8_lossy(content))),
            ]
        })
    }

    fn wants(&self, relation: &Relation, action: Action) -> bool {
        let matches = |[schema, name]: &Pattern| {
            schema.as_ref().is_none_or(|it| *it == relation.schema)
                && name.as_ref().is_none_or(|it| *it == relation.name)
        };
        self.actions.contains(&action)
            && self.added.iter().any(matches)
            && !self.filtered.iter().any(matches)
            && (relation.has_identity() || matches!(action, Action::Insert | Action::Truncate))
    }

    fn value(&self, column: &Column, value: Option<&str>) -> String {
        let Some(text) = value else { return "null".into() };
        match column.notation() {
            Notation::Number if self.quotes_numbers => quoted(text),
            Notation::Number if text.ends_with(|it: char| it.is_ascii_digit()) => text.into(),
            // JSON has no NaN and no infinity.
            Notation::Number => "null".into(),
            Notation::Boolean => (text == "t").to_string(),
            Notation::Bytes => quoted(text.trim_start_matches("\\x")),
            Notation::Bits | Notation::Other => quoted(text),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backslash_makes_any_character_part_of_a_name() {
        let name = |it: &str| Some(it.to_owned());
        let expected = vec![[None, name("a,b")], [name("c.d\\"), name("*")]];
        assert_eq!(parse_patterns(r"*.a\,b , c\.d\\.\*"), Some(expected));
        assert_eq!(parse_patterns("seat"), None);
    }
}
