//! Draws a case while it runs on plain PostgreSQL, whose catalog the grammar reads.

use anyhow::Result;
use clap::ValueEnum;
use interlock_dev::Modes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::case::{Batch, Case, Extended, ROLES};
use super::transcript::{Recorder, Transcript};
use crate::Target;
use crate::catalog::{self, Object};
use crate::generator::Generator;
use crate::grammar::Grammar;
use crate::target::OWNER;

/// Statements in a case. More would seldom meet, as generated keys leave the grammar's range.
pub const CASE_STATEMENTS: usize = 500;

/// The rules that a case begins with, and how often each is drawn.
const OPENING: [(&str, usize); 3] = [("create_table", 2), ("create_any_table", 1), ("filling", 30)];

/// How often a transaction changes the schema.
const MIGRATION_SHARE: f64 = 0.07;

/// How often an earlier transaction is sent again, so that its named statements meet other rows,
/// settings and schemas.
const REPEAT_SHARE: f64 = 0.2;

/// How often several sessions write side by side.
const OVERLAP_SHARE: f64 = 0.15;

/// What a case is like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// Every feature that has one right answer, in every form of the protocol
    Broad,
    /// What programs mostly send: plain tables, parameters, and statements by key that succeed
    Application,
}

struct Drawing {
    profile: Profile,
    grammar: Grammar,
    catalog: Vec<Object>,
    random: StdRng,
    /// Decides which table is favoured.
    focus: u64,
}

/// Returns the case that `seed` decides, and what plain PostgreSQL answered.
pub fn draw(
    plain: &Target,
    modes: Modes,
    profile: Profile,
    seed: u64,
) -> Result<(Case, Transcript)> {
    let mut drawing = Drawing::new(profile, seed);
    let modes = ROLES.map(|_| modes.draw(&mut drawing.random));
    let mut case = Case { modes, transactions: Vec::new() };
    let mut recorder = Recorder::after(&case, plain)?;
    let mut reader = plain.members[0].dial(OWNER, "")?;
    let mut opening = OPENING.iter().flat_map(|&(rule, times)| std::iter::repeat_n(rule, times));
    let mut repeatable = Vec::<Vec<Batch>>::new();
    while case.statement_count() < CASE_STATEMENTS {
        drawing.focus = case.transactions.len() as u64 / 16;
        let random = &mut drawing.random;
        let (rule, session) = match opening.next() {
            Some(rule) => (rule, 0),
            None if random.random_bool(MIGRATION_SHARE) => ("migration", 0),
            None if random.random_bool(OVERLAP_SHARE) => ("overlapping", 0),
            None => ("transaction", random.random_range(1..ROLES.len())),
        };
        let mut batches = match repeatable.choose(random) {
            Some(earlier) if random.random_bool(REPEAT_SHARE) => earlier.clone(),
            _ if rule == "overlapping" => drawing.overlap(),
            _ => drawing.batches(rule, session),
        };
        if rule == "migration" {
            // On a group, a schema change may leave gaps in sequences.
            batches.push(Batch::simple(session, "ROLLBACK"));
            batches.push(Batch::simple(session, "CALL shop.align_sequences()"));
        }
        if !recorder.run_and_judge(&batches) {
            // It has drawn from sequences, which no rollback undoes.
            drop(recorder);
            recorder = Recorder::after(&case, plain)?;
            continue;
        }
        match rule {
            "transaction" => repeatable.push(batches.clone()),
            "filling" | "overlapping" => {}
            _ => {
                let rows = reader.query(catalog::QUERY)?.into_iter().flat_map(|it| it.rows);
                drawing.catalog =
                    rows.map(|row| serde_json::from_str(&row[0])).collect::<Result<_, _>>()?;
            }
        }
        case.transactions.push(batches);
    }
    Ok((case, recorder.finish()?))
}

impl Drawing {
    fn new(profile: Profile, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut grammar = match profile {
            Profile::Broad => Grammar::compared(),
            Profile::Application => Grammar::of_applications(),
        };
        grammar.skew(&mut random);
        Self { profile, grammar, catalog: Vec::new(), random, focus: 0 }
    }

    fn batches(&mut self, rule: &str, session: usize) -> Vec<Batch> {
        let Self { profile, grammar, catalog, random, focus } = self;
        let statements =
            Generator { grammar, catalog, random, role: ROLES[session], focus: *focus }
                .statements(rule);
        let extended = match profile {
            Profile::Broad => random.random_ratio(3, 4).then(|| Extended::draw(random)),
            Profile::Application => Some(Extended {
                rows_max: 0,
                describes_first: random.random_ratio(1, 8),
                ..Extended::draw(random)
            }),
        };
        Batch::cut(statements, session, extended, random)
    }

    /// Draws two or three transactions that write side by side. None commits before all have
    /// written, so PostgreSQL shows any conflict between them as a wait for a lock.
    fn overlap(&mut self) -> Vec<Batch> {
        let sessions = self.random.random_range(1..3)..ROLES.len();
        let writes = sessions.clone().map(|it| self.batches("overlapping", it)).collect();
        let mut ends: Vec<_> = sessions.map(|it| self.batches("overlapping_end", it)).collect();
        ends.push(self.batches("unrelated_change", 0));
        [writes, ends].into_iter().flat_map(|it| interleave(it, &mut self.random)).collect()
    }
}

/// Shuffles lists together, and keeps the order within each.
fn interleave<T>(lists: Vec<Vec<T>>, random: &mut impl Rng) -> Vec<T> {
    let turns = lists.iter().enumerate().flat_map(|(at, list)| std::iter::repeat_n(at, list.len()));
    let mut turns: Vec<_> = turns.collect();
    turns.shuffle(random);
    let mut lists: Vec<_> = lists.into_iter().map(Vec::into_iter).collect();
    turns.into_iter().filter_map(|at| lists[at].next()).collect()
}
