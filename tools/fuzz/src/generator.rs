//! Expands a rule of the grammar into SQL about the objects that exist.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::catalog::Object;
use crate::grammar::Grammar;
use crate::template::{Condition, Filter, Part, Path, Template};

/// How many alternatives of a rule are tried, if each needs an object that does not exist.
const ATTEMPTS_MAX: usize = 6;

/// Ends the recursion of rules, and of composite types within each other.
const DEPTH_MAX: usize = 16;

/// How often a table is the one in focus, rather than any that fits.
const FOCUS_SHARE: f64 = 0.6;

/// Separates the statements of one alternative, which are sent one by one.
const SEPARATOR: &str = ";;";

pub struct Generator<'a> {
    pub grammar: &'a Grammar,
    pub catalog: &'a [Object],
    pub random: &'a mut StdRng,
    /// The role that the session logged in as.
    pub role: &'a str,
    /// Sessions with the same focus favour the same table, and so collide.
    pub focus: u64,
}

#[derive(Clone)]
enum Value<'a> {
    Object(&'a Object),
    Text(Rc<str>),
}

/// The variables in force, the latest last. What a rule binds is forgotten when it ends.
#[derive(Clone, Default)]
struct Scope<'a> {
    variables: Vec<(&'a str, Value<'a>)>,
    depth: usize,
}

impl<'a> Generator<'a> {
    /// Draws statements from `rule`. There are none if the objects that it needs are missing.
    pub fn statements(&mut self, rule: &str) -> Vec<String> {
        let text = self.rule(rule, &Scope::default()).unwrap_or_default();
        text.split(SEPARATOR).map(str::trim).filter(|sql| !sql.is_empty()).map(Into::into).collect()
    }

    fn rule(&mut self, name: &str, outer: &Scope<'a>) -> Option<String> {
        let alternatives = self.grammar.rule(name).filter(|_| outer.depth < DEPTH_MAX)?;
        // Deep down, trying again would take time that grows exponentially.
        let attempts = if outer.depth < DEPTH_MAX / 2 { ATTEMPTS_MAX } else { 1 };
        (0..attempts).find_map(|_| {
            let chosen = alternatives.choose_weighted(self.random, |each| each.weight).ok()?;
            self.expand(&chosen.template, &mut Scope { depth: outer.depth + 1, ..outer.clone() })
        })
    }

    fn expand(&mut self, template: &'a Template, scope: &mut Scope<'a>) -> Option<String> {
        template.iter().map(|part| self.expand_part(part, scope)).collect()
    }

    fn expand_part(&mut self, part: &'a Part, scope: &mut Scope<'a>) -> Option<String> {
        match part {
            Part::Text(text) => Some(text.clone()),
            Part::Number(range) => Some(self.random.random_range(range.clone()).to_string()),
            Part::Choice(options) => {
                let chosen = options.choose(self.random)?;
                self.expand(chosen, scope)
            }
            Part::Rule(name) => self.rule(name, scope),
            Part::RuleFor { rule, variable } => {
                let object = scope.object(variable)?;
                let mut names = object.tags.iter().map(|tag| format!("{rule}.{tag}"));
                let name = names.find(|name| self.grammar.rule(name).is_some())?;
                self.rule(&name, &scope.with("it", object))
            }
            Part::Variable(path) => scope.text(path).map(Into::into),
            Part::Pick { variable, filter, is_printed } => {
                let object = self.pick(filter, scope)?;
                scope.variables.push((variable, Value::Object(object)));
                Some(if *is_printed { object.name.clone() } else { String::new() })
            }
            Part::Let { variable, text } => {
                let text = self.expand(text, scope)?;
                scope.variables.push((variable, Value::Text(text.into())));
                Some(String::new())
            }
            Part::Each { variable, filter, body } => {
                let objects = self.matching(filter, scope).into_iter();
                let items = objects.map(|each| self.expand(body, &mut scope.with(variable, each)));
                let items: Vec<_> = items.collect::<Option<_>>()?;
                (!items.is_empty()).then(|| items.join(", "))
            }
            Part::FewerThan { count, filter } => {
                (self.matching(filter, scope).len() < *count).then(String::new)
            }
        }
    }

    fn pick(&mut self, filter: &Filter, scope: &Scope<'a>) -> Option<&'a Object> {
        let candidates = self.matching(filter, scope);
        if candidates.first()?.is("table") && self.random.random_bool(FOCUS_SHARE) {
            return candidates.into_iter().min_by_key(|table| {
                let mut hasher = DefaultHasher::new();
                (self.focus, &table.name).hash(&mut hasher);
                hasher.finish()
            });
        }
        candidates.choose(self.random).copied()
    }

    fn matching(&self, filter: &Filter, scope: &Scope<'a>) -> Vec<&'a Object> {
        let holds = |condition: &Condition, object: &Object| match condition {
            Condition::Tagged(tag) => object.is(tag),
            Condition::NotTagged(tag) => !object.is(tag),
            Condition::Mine => object.owners.iter().any(|role| role == self.role),
            Condition::In(path) => scope.text(path).is_some_and(|name| object.is_in(name)),
            Condition::Like(other) => scope
                .object(other)
                .is_some_and(|it| it.attribute("type") == object.attribute("type")),
            Condition::Not(other) => scope.object(other).is_none_or(|it| !std::ptr::eq(it, object)),
        };
        self.catalog.iter().filter(|object| filter.iter().all(|each| holds(each, object))).collect()
    }
}

impl<'a> Scope<'a> {
    fn with(&self, variable: &'a str, object: &'a Object) -> Self {
        let mut inner = self.clone();
        inner.variables.push((variable, Value::Object(object)));
        inner
    }

    fn get(&self, variable: &str) -> Option<&Value<'a>> {
        self.variables.iter().rev().find(|(name, _)| *name == variable).map(|(_, value)| value)
    }

    fn object(&self, variable: &str) -> Option<&'a Object> {
        match self.get(variable)? {
            Value::Object(object) => Some(object),
            Value::Text(_) => None,
        }
    }

    fn text(&self, path: &Path) -> Option<&str> {
        match (self.get(&path.variable)?, &path.attribute) {
            (Value::Text(text), _) => Some(text),
            (Value::Object(object), None) => Some(&object.name),
            (Value::Object(object), Some(attribute)) => object.attribute(attribute),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;

    use super::*;

    const CATALOG: &str = r#"[
        {"name": "seat", "tags": ["table"], "owners": ["ann"]},
        {"name": "id", "tags": ["column", "int4", "any"], "attributes": {"parent": "seat"}},
        {"name": "who", "tags": ["column", "text", "any"], "attributes": {"parent": "seat"}},
        {"name": "fare", "tags": ["table"]}
    ]"#;

    /// Everything that the rule `start` gave in many draws.
    fn language(grammar: &Grammar, start: &str) -> BTreeSet<String> {
        let catalog: Vec<Object> = serde_json::from_str(CATALOG).unwrap();
        let random = &mut StdRng::seed_from_u64(1);
        let mut generator = Generator { grammar, catalog: &catalog, random, role: "ann", focus: 0 };
        (0..200).flat_map(|_| generator.statements(start)).collect()
    }

    #[test]
    fn each_directive_gives_what_it_should_and_nothing_else() {
        let cases: [(&str, &[&str]); 8] = [
            ("{a|b || c|}{1..2}", &["1", "2", "a1", "a2", "b || c1", "b || c2"]),
            ("'{1,{2..2}}';; next", &["'{1,2}'", "next"]),
            ("{$t=table}", &["fare", "seat"]),
            ("{$t=table mine}({each $c=column in $t: {value:$c}})", &["seat(id=0, who=NULL)"]),
            ("{?c=column !text}{$d=column not $c} of {$c.parent}", &["who of seat"]),
            ("{?n:={1..2}}{$n}{$n}", &["11", "22"]),
            ("{fewer_than 2 table}no\n  {fewer_than 3 table}yes", &["yes"]),
            ("{$v=view}\n  9* one\n    line", &["one line"]),
        ];
        for (text, expected) in cases {
            let values = "value.int4:\n  {$it}=0\nvalue.any:\n  {$it}=NULL";
            let grammar = Grammar::parse(&format!("start:\n  {text}\n{values}")).unwrap();
            assert_eq!(Vec::from_iter(language(&grammar, "start")), expected, "{text}");
        }
    }

    #[test]
    fn a_grammar_that_names_a_missing_rule_is_refused() {
        assert!(Grammar::parse("start:\n  {a|{missing}}").is_err());
    }

    #[test]
    fn a_seed_and_a_catalog_decide_the_statements() {
        let draw = || language(&Grammar::built_in(), "schema_change");
        assert!(draw().len() > 100);
        assert_eq!(draw(), draw());
    }
}
