//! Turns a statement's literals into bind parameters, as a driver would have sent them.

use std::error::Error;
use std::fmt::Write;

use bytes::BytesMut;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

/// The statements that take parameters.
const COMMANDS: [&str; 8] =
    ["SELECT", "INSERT", "UPDATE", "DELETE", "MERGE", "WITH", "CALL", "EXPLAIN"];

/// Within their parentheses a literal is a type's modifier, or has no type that could be inferred.
const LITERALS_ONLY: [&str; 8] = [
    "char",
    "character",
    "varchar",
    "varying",
    "numeric",
    "timestamp",
    "timestamptz",
    "jsonb_build_object",
];

#[derive(Debug, PartialEq, Eq)]
pub struct Parameter {
    text: String,
    is_integer: bool,
    /// Whether to use the binary format, if its type is one whose format is known here.
    prefers_binary: bool,
}

/// Returns `sql` with `$1`, `$2`, ... for its integers and strings, and their values.
pub fn extract(sql: &str, prefers_binary: bool) -> (String, Vec<Parameter>) {
    if !COMMANDS.iter().any(|command| sql.starts_with(command)) || sql.contains('$') {
        return (sql.into(), Vec::new());
    }
    let (mut text, mut parameters) = (String::new(), Vec::new());
    let (mut rest, mut previous, mut callers) = (sql, "", Vec::new());
    while !rest.is_empty() {
        let token;
        (token, rest) = rest.split_at(token_length(rest));
        match token {
            "(" => callers.push(previous),
            ")" => drop(callers.pop()),
            _ => {}
        }
        let is_integer = token.parse::<i32>().is_ok() && previous != "BY";
        // After a word, as in `interval '1 day'`, a string is part of the syntax.
        let string = token.strip_prefix('\'').and_then(|it| it.strip_suffix('\''));
        let string = string.filter(|_| !previous.ends_with(char::is_alphanumeric));
        match string.or(is_integer.then_some(token)) {
            Some(value) if !callers.last().is_some_and(|it| LITERALS_ONLY.contains(it)) => {
                let value = value.replace("''", "'");
                parameters.push(Parameter { text: value, is_integer, prefers_binary });
                write!(text, "${}", parameters.len()).expect("a string takes any text");
            }
            _ => text.push_str(token),
        }
        if !token.trim().is_empty() {
            previous = token;
        }
    }
    (text, parameters)
}

/// The length of the quoted text, the word or number, or the one sign that `sql` starts with.
fn token_length(sql: &str) -> usize {
    let is_in_word = |letter: char| letter.is_alphanumeric() || matches!(letter, '_' | '.');
    match sql.chars().next() {
        Some(quote @ ('\'' | '"')) => match sql[1..].find(quote).map(|at| at + 2) {
            Some(end) if sql[end..].starts_with(quote) => end + token_length(&sql[end..]),
            end => end.unwrap_or(sql.len()),
        },
        Some(first) if is_in_word(first) => sql.find(|it| !is_in_word(it)).unwrap_or(sql.len()),
        first => first.map_or(0, char::len_utf8),
    }
}

impl Parameter {
    /// The type that PostgreSQL would have given the literal. It infers one for `unknown`.
    pub fn declared_type(&self) -> Type {
        if self.is_integer { Type::INT4 } else { Type::UNKNOWN }
    }

    /// Returns the value as it is sent for a parameter of the type `resolved`.
    pub fn encode(&self, resolved: &Type) -> (Format, Vec<u8>) {
        match self.binary(resolved) {
            Some(bytes) => (Format::Binary, bytes),
            None => (Format::Text, self.text.clone().into()),
        }
    }

    fn binary(&self, resolved: &Type) -> Option<Vec<u8>> {
        let bytes = match *resolved {
            Type::INT2 => self.text.parse::<i16>().ok()?.to_be_bytes().into(),
            Type::INT4 => self.text.parse::<i32>().ok()?.to_be_bytes().into(),
            Type::INT8 => self.text.parse::<i64>().ok()?.to_be_bytes().into(),
            Type::FLOAT8 => self.text.parse::<f64>().ok()?.to_be_bytes().into(),
            Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::JSON => self.text.as_bytes().into(),
            Type::JSONB => [b"\x01", self.text.as_bytes()].concat(),
            _ => return None,
        };
        self.prefers_binary.then_some(bytes)
    }
}

impl ToSql for Parameter {
    fn to_sql(
        &self,
        resolved: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend(self.encode(resolved).1);
        Ok(IsNull::No)
    }

    fn encode_format(&self, resolved: &Type) -> Format {
        self.encode(resolved).0
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_literals_that_a_parameter_can_replace_are_extracted() {
        let cases: [(&str, &str, &[&str]); 4] = [
            ("CALL p_1(7, 'it''s é')", "CALL p_1($1, $2)", &["7", "it's é"]),
            (
                "SELECT 1.5, 1e3, (2)::numeric(12, 2), date '2030-01-01', \"3\" ORDER BY 1 LIMIT 4",
                "SELECT 1.5, 1e3, ($1)::numeric(12, 2), date '2030-01-01', \"3\" ORDER BY 1 LIMIT $2",
                &["2", "4"],
            ),
            ("UPDATE t SET s = '' WHERE n = -1", "UPDATE t SET s = $1 WHERE n = -$2", &["", "1"]),
            ("SET work_mem = 64", "SET work_mem = 64", &[]),
        ];
        for (sql, expected, values) in cases {
            let (text, parameters) = extract(sql, false);
            assert_eq!(text, expected);
            assert_eq!(Vec::from_iter(parameters.iter().map(|it| &*it.text)), values);
        }
    }
}
