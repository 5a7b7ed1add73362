//! The rules that statements are drawn from, read from the files in `grammar/`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::template::{self, Part, Template};

const FILES: [&str; 7] = [
    include_str!("../grammar/values.txt"),
    include_str!("../grammar/expressions.txt"),
    include_str!("../grammar/rows.txt"),
    include_str!("../grammar/tables.txt"),
    include_str!("../grammar/indexes.txt"),
    include_str!("../grammar/objects.txt"),
    include_str!("../grammar/sessions.txt"),
];

/// A rule with fewer alternatives keeps them all in every round.
const SKEWED_ALTERNATIVES_MIN: usize = 6;

#[derive(Clone, Debug)]
pub struct Alternative {
    pub weight: u32,
    pub template: Template,
}

#[derive(Clone, Debug, Default)]
pub struct Grammar {
    rules: BTreeMap<String, Vec<Alternative>>,
}

impl Grammar {
    /// Returns the grammar that is compiled into the program.
    pub fn built_in() -> Self {
        Self::parse(&FILES.join("\n")).expect("the built-in grammar is sound")
    }

    /// Returns the grammar whose statements have one right answer each.
    pub fn compared() -> Self {
        Self::parse(include_str!("../grammar/compared.txt")).expect("the built-in grammar is sound")
    }

    /// Like [`Self::compared`], with some rules replaced by what applications mostly send.
    pub fn of_applications() -> Self {
        let text = include_str!("../grammar/application.txt");
        Self::compared().with_rules(text).expect("the built-in grammar is sound")
    }

    /// Reads rules. Their names start a line and end in a colon. Each alternative is indented by
    /// two spaces, may begin with a weight such as `3*`, and goes on in lines indented further.
    pub fn parse(text: &str) -> Result<Self> {
        Self::default().with_rules(text)
    }

    /// Adds the rules in `text`, each in place of any with its name.
    fn with_rules(mut self, text: &str) -> Result<Self> {
        let lines = text.lines().filter(|line| !line.trim().is_empty());
        let lines: Vec<_> = lines.filter(|line| !line.trim_start().starts_with("# ")).collect();
        let (mut grammar, mut names) = (Self::default(), Vec::new());
        for lines in lines.chunk_by(|_, next| next.starts_with("   ")) {
            let joined = lines.iter().map(|line| line.trim()).collect::<Vec<_>>().join(" ");
            if lines[0].starts_with(' ') {
                let alternative = parse_alternative(&joined).with_context(|| joined.clone())?;
                for name in &names {
                    grammar.rules.entry(String::clone(name)).or_default().push(alternative.clone());
                }
            } else {
                let heading = joined.strip_suffix(':').with_context(|| joined.clone())?;
                names = heading.split(", ").map(String::from).collect();
            }
        }
        self.rules.extend(grammar.rules);
        self.rules.values().flatten().try_for_each(|each| self.check(&each.template))?;
        Ok(self)
    }

    pub fn rule(&self, name: &str) -> Option<&[Alternative]> {
        self.rules.get(name).map(Vec::as_slice)
    }

    /// Turns some alternatives off and favours others, which is called swarm testing. Features
    /// that are rare in the whole grammar then meet each other often in some round.
    pub fn skew(&mut self, random: &mut impl Rng) {
        let long = self.rules.values_mut().filter(|rule| rule.len() >= SKEWED_ALTERNATIVES_MIN);
        for alternative in long.flatten() {
            alternative.weight *= [0, 1, 1, 1, 1, 4].choose(random).expect("it is not empty");
        }
    }

    /// Fails if `template` names a rule that does not exist.
    fn check(&self, template: &Template) -> Result<()> {
        for part in template {
            match part {
                Part::Rule(name) => ensure!(self.rule(name).is_some(), "there is no rule {name}"),
                Part::RuleFor { rule, .. } => {
                    let is_case = |name: &String| name.starts_with(&format!("{rule}."));
                    ensure!(self.rules.keys().any(is_case), "there is no rule {rule}.TAG");
                }
                Part::Choice(options) => options.iter().try_for_each(|each| self.check(each))?,
                Part::Let { text: inner, .. } | Part::Each { body: inner, .. } => {
                    self.check(inner)?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

fn parse_alternative(text: &str) -> Result<Alternative> {
    let weighted =
        text.split_once("* ").and_then(|(number, rest)| Some((number.parse().ok()?, rest)));
    let (weight, text) = weighted.unwrap_or((1, text));
    Ok(Alternative { weight, template: template::parse(text)? })
}
