//! A case: the statements that every target gets, and how they are sent.

use std::fmt;
use std::ops::Range;

use interlock_dev::Mode;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

/// The role of each of a case's sessions. Sessions are dealt out among the members.
pub const ROLES: [&str; 4] = ["app", "clerk", "partner", "app"];

/// Begins a statement of the grammar that another session sends.
const OTHER: &str = "other: ";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Case {
    /// That of each session.
    pub(super) modes: [Mode; ROLES.len()],
    /// They run one after the other. Whatever one leaves open is rolled back.
    pub(super) transactions: Vec<Vec<Batch>>,
}

/// Statements that are sent together: as one query string, or as a pipeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub session: usize,
    pub statements: Vec<String>,
    /// None for a simple query.
    pub extended: Option<Extended>,
}

/// The choices that a driver makes in the extended protocol.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extended {
    pub is_named: bool,
    /// It learns the types of a new statement's parameters in a round trip of its own.
    pub describes_first: bool,
    pub describes_portal: bool,
    /// It leaves the types of integers to the server, too.
    pub infers_types: bool,
    pub binary_parameters: bool,
    pub binary_results: bool,
    /// How many rows it fetches before the rest. 0 fetches all at once.
    pub rows_max: i32,
    pub between: Between,
}

/// What separates the statements of a pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Between {
    Nothing,
    /// A Flush, and a wait for the answer.
    Flush,
    /// A Sync, with no wait.
    Sync,
}

impl Extended {
    /// Draws a driver.
    pub fn draw(random: &mut impl Rng) -> Self {
        let separators = [Between::Nothing, Between::Nothing, Between::Flush, Between::Sync];
        Self {
            is_named: random.random(),
            describes_first: random.random(),
            describes_portal: random.random(),
            infers_types: random.random(),
            binary_parameters: random.random(),
            binary_results: random.random(),
            rows_max: *[0, 0, 0, 0, 1, 2].choose(random).expect("it is not empty"),
            between: *separators.choose(random).expect("it is not empty"),
        }
    }
}

impl Batch {
    pub fn simple(session: usize, sql: &str) -> Self {
        Self { session, statements: vec![sql.into()], extended: None }
    }

    /// Cuts a transaction into batches. Most often each statement is one.
    pub fn cut(
        statements: Vec<String>,
        session: usize,
        extended: Option<Extended>,
        random: &mut impl Rng,
    ) -> Vec<Self> {
        let joined_share = *[0.0, 0.0, 0.0, 0.5, 1.0].choose(random).expect("it is not empty");
        let other = (session + random.random_range(1..ROLES.len())) % ROLES.len();
        let mut batches = Vec::<Self>::new();
        for sql in statements {
            let (session, sql) = sql.strip_prefix(OTHER).map_or((session, &*sql), |it| (other, it));
            match batches.last_mut() {
                Some(last) if last.session == session && random.random_bool(joined_share) => {
                    last.statements.push(sql.into());
                }
                _ => batches.push(Self { extended, ..Self::simple(session, sql) }),
            }
        }
        batches
    }
}

impl Case {
    pub fn statement_count(&self) -> usize {
        self.transactions.iter().flatten().map(|batch| batch.statements.len()).sum()
    }

    /// Removes ever shorter runs of statements, for as long as the case `still_fails` without them.
    pub(super) fn shrink(mut self, mut still_fails: impl FnMut(&Self) -> bool) -> Self {
        let mut length = self.statement_count().div_ceil(2);
        loop {
            let before = self.statement_count();
            // From the end, because later statements need the earlier ones.
            for start in (0..before).step_by(length.max(1)).rev() {
                let smaller = self.without(start..start + length);
                if still_fails(&smaller) {
                    self = smaller;
                }
            }
            if length <= 1 && self.statement_count() == before {
                return self;
            }
            length = length.div_ceil(2);
        }
    }

    fn without(&self, unwanted: Range<usize>) -> Self {
        let (mut smaller, mut places) = (self.clone(), 0..);
        for batches in &mut smaller.transactions {
            for batch in batches.iter_mut() {
                batch
                    .statements
                    .retain(|_| places.next().is_some_and(|at| !unwanted.contains(&at)));
            }
            batches.retain(|batch| !batch.statements.is_empty());
        }
        smaller.transactions.retain(|batches| !batches.is_empty());
        smaller
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut previous = String::new();
        for Batch { session, statements, extended } in self.transactions.iter().flatten() {
            let how = extended.map_or("simple queries".into(), |it| format!("{it:?}"));
            let (role, mode) = (ROLES[*session], self.modes[*session]);
            let heading = format!("-- session {session}, {role}, {mode:?}, {how}");
            if heading != previous {
                writeln!(f, "{heading}")?;
            }
            previous = heading;
            writeln!(f, "{};", statements.join(r" \; "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_case_shrinks_to_the_statements_that_it_needs() {
        let transactions = (0..50).map(|n| vec![Batch::simple(0, &format!("<{n}>"))]).collect();
        let case = Case { modes: [Mode::Default; 4], transactions };
        let fails = |case: &Case| ["<7>", "<31>"].iter().all(|it| case.to_string().contains(it));
        let least = case.shrink(fails);
        assert!(fails(&least));
        assert_eq!(least.statement_count(), 2);
    }
}
