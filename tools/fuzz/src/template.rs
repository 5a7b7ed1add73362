//! Parses one alternative of a rule. The README describes the notation.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};

pub type Template = Vec<Part>;

#[derive(Clone, Debug, PartialEq)]
pub enum Part {
    Text(String),
    /// `{a|b}`
    Choice(Vec<Template>),
    /// `{1..9}`
    Number(RangeInclusive<i64>),
    /// `{rule}`
    Rule(String),
    /// `{rule:$c}`
    RuleFor {
        rule: String,
        variable: String,
    },
    /// `{$t}` or `{$t.attribute}`
    Variable(Path),
    /// `{$t=table keyed}`, or `{?t=table keyed}` to print nothing.
    Pick {
        variable: String,
        filter: Filter,
        is_printed: bool,
    },
    /// `{?n:=text}`
    Let {
        variable: String,
        text: Template,
    },
    /// `{each $c=column in $t: text}`
    Each {
        variable: String,
        filter: Filter,
        body: Template,
    },
    /// `{fewer_than 9 table}`
    FewerThan {
        count: usize,
        filter: Filter,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Path {
    pub variable: String,
    pub attribute: Option<String>,
}

pub type Filter = Vec<Condition>;

/// What an object of the catalog must satisfy to be picked.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Tagged(String),
    NotTagged(String),
    /// `mine`: the session's role may alter it.
    Mine,
    /// `in $t`: it is a part of that object.
    In(Path),
    /// `like $c`: it has the same type.
    Like(String),
    /// `not $c`: it is another object.
    Not(String),
}

pub fn parse(text: &str) -> Result<Template> {
    let (mut parts, mut rest) = (Vec::new(), text);
    while let Some(open) = rest.find('{') {
        let close = top_level(&rest[open + 1..]).find(|&(_, letter)| letter == '}');
        let close = open + 1 + close.with_context(|| format!("unclosed brace in: {text}"))?.0;
        parts.push(Part::Text(rest[..open].into()));
        parts.extend(parse_braces(&rest[open + 1..close])?);
        rest = &rest[close + 1..];
    }
    parts.push(Part::Text(rest.into()));
    parts.retain(|part| *part != Part::Text(String::new()));
    Ok(parts)
}

/// The letters of `text` that are outside any pair of braces, with their offsets.
fn top_level(text: &str) -> impl Iterator<Item = (usize, char)> {
    let mut depth = 0;
    text.char_indices().filter(move |&(_, letter)| {
        let is_outside = depth == 0 && letter != '{';
        depth += i32::from(letter == '{') - i32::from(letter == '}');
        is_outside
    })
}

fn parse_braces(inside: &str) -> Result<Template> {
    if let Some(part) = parse_directive(inside)? {
        return Ok(vec![part]);
    }
    // A double bar between spaces is SQL's concatenation.
    let is_operator = |at: usize| {
        inside.match_indices(" || ").any(|(start, bars)| (start..start + bars.len()).contains(&at))
    };
    let is_separator = |&(at, letter): &(usize, char)| letter == '|' && !is_operator(at);
    let (mut options, mut start) = (Vec::new(), 0);
    for (at, _) in top_level(inside).filter(is_separator) {
        options.push(parse(&inside[start..at])?);
        start = at + 1;
    }
    let last = parse(&inside[start..])?;
    if options.is_empty() {
        // The braces are SQL's own, as in an array or in JSON.
        return Ok([vec![Part::Text("{".into())], last, vec![Part::Text("}".into())]].concat());
    }
    options.push(last);
    Ok(vec![Part::Choice(options)])
}

fn parse_directive(inside: &str) -> Result<Option<Part>> {
    let part = if let Some(rest) = inside.strip_prefix("each $") {
        let (variable, rest) = rest.split_once('=').context("`each` needs a filter")?;
        let (filter, body) = rest.split_once(": ").context("`each` needs a body")?;
        Part::Each { variable: variable.into(), filter: parse_filter(filter)?, body: parse(body)? }
    } else if let Some(rest) = inside.strip_prefix("fewer_than ") {
        let (count, filter) = rest.split_once(' ').context("`fewer_than` needs a filter")?;
        Part::FewerThan { count: count.parse()?, filter: parse_filter(filter)? }
    } else if let Some(rest) = inside.strip_prefix(['$', '?']) {
        match rest.split_once('=') {
            Some((variable, text)) if variable.ends_with(':') => {
                Part::Let { variable: variable.trim_end_matches(':').into(), text: parse(text)? }
            }
            Some((variable, filter)) => Part::Pick {
                variable: variable.into(),
                filter: parse_filter(filter)?,
                is_printed: inside.starts_with('$'),
            },
            None => Part::Variable(parse_path(inside)?),
        }
    } else if let Some((low, high)) = inside.split_once("..")
        && let (Ok(low), Ok(high)) = (low.parse(), high.parse())
    {
        Part::Number(low..=high)
    } else if let Some((rule, variable)) = inside.split_once(":$")
        && is_name(rule)
        && is_name(variable)
    {
        Part::RuleFor { rule: rule.into(), variable: variable.into() }
    } else if is_name(inside) {
        Part::Rule(inside.into())
    } else {
        return Ok(None);
    };
    Ok(Some(part))
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|letter| letter.is_ascii_lowercase() || letter == '_')
}

fn parse_path(text: &str) -> Result<Path> {
    let mut names = text.strip_prefix('$').unwrap_or_default().split('.');
    match (names.next(), names.next()) {
        (Some(variable), attribute) if is_name(variable) && attribute.is_none_or(is_name) => {
            Ok(Path { variable: variable.into(), attribute: attribute.map(Into::into) })
        }
        _ => bail!("\"{text}\" is not a variable"),
    }
}

fn parse_filter(text: &str) -> Result<Filter> {
    let (mut filter, mut words) = (Vec::new(), text.split_whitespace());
    while let Some(word) = words.next() {
        let mut operand = || parse_path(words.next().unwrap_or_default());
        filter.push(match word {
            "mine" => Condition::Mine,
            "in" => Condition::In(operand()?),
            "like" => Condition::Like(operand()?.variable),
            "not" => Condition::Not(operand()?.variable),
            _ => match word.strip_prefix('!') {
                Some(tag) => Condition::NotTagged(tag.into()),
                None => Condition::Tagged(word.into()),
            },
        });
    }
    Ok(filter)
}
