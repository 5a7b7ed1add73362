//! `interlock fuzz --compare`: the same random transactions go to plain PostgreSQL and to groups,
//! whose replies and final rows must be the same.
//!
//! A case is drawn while it runs on plain PostgreSQL, whose catalog the grammar reads. Nothing in a
//! case races, so it has one right transcript, and one that fails can be shrunk.

mod case;
mod driver;
mod reply;
mod transcript;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use interlock_dev::{Mode, Modes, set_locking};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub use self::case::Case;
use self::case::{Batch, ROLES};
pub use self::transcript::Difference;
use self::transcript::{Recorder, Transcript};
use crate::generator::Generator;
use crate::grammar::Grammar;
use crate::target::OWNER;
use crate::{Target, catalog};

/// Statements in a case. More would seldom meet, as generated keys leave the grammar's range.
pub const CASE_STATEMENTS: usize = 500;

/// The rules that a case begins with, and how often each is drawn.
const OPENING: [(&str, usize); 3] = [("create_table", 2), ("create_any_table", 1), ("filling", 30)];

/// How often a transaction changes the schema.
const MIGRATION_SHARE: f64 = 0.07;

/// How often an earlier transaction is sent again, so that its named statements meet other rows,
/// settings and schemas.
const REPEAT_SHARE: f64 = 0.2;

/// After this long, a failing case is reported as small as it has become.
const SHRINKING_TIME_MAX: Duration = Duration::from_secs(60);

pub struct Comparison {
    plain: Target,
    groups: Vec<Target>,
    modes: Modes,
    pub tally: Tally,
}

/// A case on which a group and plain PostgreSQL differ.
pub struct Mismatch {
    /// Which of the groups, from 0.
    pub group: usize,
    pub case: Case,
    pub difference: Difference,
}

/// How plain PostgreSQL answered: the number of each command that succeeded, and of each error.
#[derive(Debug, Default)]
pub struct Tally {
    pub commands: BTreeMap<String, u64>,
    pub errors: BTreeMap<String, u64>,
    pub rows: u64,
}

impl Comparison {
    /// Gives the targets the roles that cases need, unless an earlier comparison has.
    pub fn new(plain: Target, groups: Vec<Target>, modes: Modes) -> Result<Self> {
        for target in groups.iter().chain([&plain]) {
            let mut owner = target.members[0].dial(OWNER, "")?;
            if owner.value("SELECT to_regnamespace('fixed')")?.is_empty() {
                owner.query(include_str!("../setup.sql"))?;
            }
            if target.group.is_some() {
                owner.query(&set_locking(modes == Modes::Only(Mode::Locking)))?;
            }
        }
        Ok(Self { plain, groups, modes, tally: Tally::default() })
    }

    /// Draws the case that `seed` decides, and runs it everywhere.
    pub fn run(&mut self, seed: u64) -> Result<Option<Mismatch>> {
        let (case, expected) = self.draw(seed)?;
        self.check(case, &expected)
    }

    /// Runs a case that was saved.
    pub fn replay(&mut self, case: Case) -> Result<Option<Mismatch>> {
        let mut batches = case.transactions.iter().flatten();
        ensure!(batches.all(|it| it.session < ROLES.len()), "a case has {} sessions", ROLES.len());
        let expected = Transcript::of(&case, &self.plain)?;
        self.check(case, &expected)
    }

    /// Removes the statements without which the same statement still gets a wrong answer.
    pub fn shrink(&self, Mismatch { group, case, mut difference }: Mismatch) -> Mismatch {
        let deadline = Instant::now() + SHRINKING_TIME_MAX;
        let differ = |case: &Case| {
            let expected = Transcript::of(case, &self.plain).ok()?;
            expected.difference(&Transcript::of(case, &self.groups[group]).ok()?)
        };
        let case = case.shrink(|smaller| {
            let found = (Instant::now() < deadline).then(|| differ(smaller)).flatten();
            found.filter(|it| it.is_like(&difference)).map(|it| difference = it).is_some()
        });
        Mismatch { group, case, difference }
    }

    fn check(&mut self, mut case: Case, expected: &Transcript) -> Result<Option<Mismatch>> {
        expected.add_to(&mut self.tally);
        for (group, target) in self.groups.iter().enumerate() {
            if let Some(difference) = expected.difference(&Transcript::of(&case, target)?) {
                case.transactions.truncate(difference.transaction + 1);
                return Ok(Some(Mismatch { group, case, difference }));
            }
        }
        Ok(None)
    }

    fn draw(&self, seed: u64) -> Result<(Case, Transcript)> {
        let (random, mut grammar) = (&mut StdRng::seed_from_u64(seed), Grammar::compared());
        grammar.skew(random);
        let modes = ROLES.map(|_| self.modes.draw(random));
        let mut case = Case { modes, transactions: Vec::new() };
        let mut recorder = Recorder::begin(&self.plain, modes)?;
        let mut reader = self.plain.members[0].dial(OWNER, "")?;
        let mut opening =
            OPENING.iter().flat_map(|&(rule, times)| std::iter::repeat_n(rule, times));
        let (mut catalog, mut repeatable) = (Vec::new(), Vec::<Vec<Batch>>::new());
        while case.statement_count() < CASE_STATEMENTS {
            let (rule, session) = match opening.next() {
                Some(rule) => (rule, 0),
                None if random.random_bool(MIGRATION_SHARE) => ("migration", 0),
                None => ("transaction", random.random_range(1..ROLES.len())),
            };
            let mut batches = match repeatable.choose(random) {
                Some(earlier) if random.random_bool(REPEAT_SHARE) => earlier.clone(),
                _ => {
                    let (role, focus) = (ROLES[session], case.transactions.len() as u64 / 16);
                    let mut generator =
                        Generator { grammar: &grammar, catalog: &catalog, random, role, focus };
                    Batch::cut(generator.statements(rule), session, random)
                }
            };
            if rule == "migration" {
                // On a group, a schema change may leave gaps in sequences.
                batches.push(Batch::simple(session, "ROLLBACK"));
                batches.push(Batch::simple(session, "CALL shop.align_sequences()"));
            }
            recorder.run(&batches);
            match rule {
                "transaction" => repeatable.push(batches.clone()),
                "filling" => {}
                _ => {
                    let rows = reader.query(catalog::QUERY)?.into_iter().flat_map(|it| it.rows);
                    catalog =
                        rows.map(|row| serde_json::from_str(&row[0])).collect::<Result<_, _>>()?;
                }
            }
            case.transactions.push(batches);
        }
        Ok((case, recorder.finish()?))
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\nGroup {} differs {}", self.case, self.group + 1, self.difference)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (heading, counts) in [("succeeded", &self.commands), ("failed", &self.errors)] {
            let each: Vec<_> =
                counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
            writeln!(f, "{} {heading}: {}", counts.values().sum::<u64>(), each.join(", "))?;
        }
        write!(f, "{} rows returned", self.rows)
    }
}
