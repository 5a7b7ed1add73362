//! `interlock fuzz --compare`: the same random transactions go to plain PostgreSQL and to groups,
//! whose replies and final rows must be the same.
//!
//! A case is drawn while it runs on plain PostgreSQL, whose catalog the grammar reads. Nothing in a
//! case races, so it has one right transcript, and one that fails can be shrunk.

mod case;
mod drawing;
mod driver;
mod reply;
mod transcript;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use interlock_dev::{Mode, Modes, set_locking};

pub use self::case::Case;
use self::case::ROLES;
pub use self::drawing::{CASE_STATEMENTS, Profile};
pub use self::transcript::Difference;
use self::transcript::Transcript;
use crate::Target;
use crate::target::OWNER;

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
    pub fn run(&mut self, seed: u64, profile: Profile) -> Result<Option<Mismatch>> {
        let (case, expected) = drawing::draw(&self.plain, self.modes, profile, seed)?;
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
