//! SERIALIZABLE transactions on *lists*. Each reads the lengths of two, and most then append to one.
//! No lock or constraint protects a list, and no two transactions write the same row.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::history::{Serial, Statement};
use crate::plan::{Plan, any_shape};
use crate::sql::Command;

/// The lists that are in use at one time.
const LISTS: u32 = 4;

/// All move on to new lists after this many transactions of any kind, so that none grows long.
const TRANSACTIONS_PER_SET: Serial = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Returns the length of a list.
    Measure { list: u32, by: Scan },
    /// Adds the item whose number is one more than the length.
    Append { list: u32, by: Scan },
}

/// How a list's length is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scan {
    Count,
    LastItem,
    /// No index helps.
    WholeTable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub list: u32,
    pub number: u64,
    pub writer: Serial,
}

impl Action {
    pub(crate) fn command(self, serial: Serial) -> Command {
        match self {
            Self::Measure { list, by } => Command::new(by.query(), [list.into()]),
            Self::Append { list, by } => {
                let text =
                    format!("INSERT INTO verify.items VALUES ($1, ({}) + 1, $2)", by.query());
                Command::new(text, [list.into(), serial])
            }
        }
    }
}

impl Scan {
    fn query(self) -> &'static str {
        match self {
            Self::Count => "SELECT count(*) FROM verify.items WHERE list = $1::int",
            Self::LastItem => {
                "SELECT coalesce(max(number), 0) FROM verify.items WHERE list = $1::int"
            }
            Self::WholeTable => "SELECT count(*) FROM verify.items WHERE list + 0 = $1::int",
        }
    }
}

pub(crate) fn plan(rng: &mut impl Rng, serial: Serial) -> Plan {
    let first = (serial / TRANSACTIONS_PER_SET) as u32 * LISTS;
    let mut draw = || {
        let weight = |scan: &Scan| if *scan == Scan::WholeTable { 1 } else { 10 };
        let by =
            [Scan::Count, Scan::LastItem, Scan::WholeTable].choose_weighted(rng, weight).copied();
        (first + rng.random_range(0..LISTS), by.expect("the weights are positive"))
    };
    let [one, other, (list, by)] = [(); 3].map(|()| draw());
    let measures = [one, other].map(|(list, by)| Statement::List(Action::Measure { list, by }));
    let mut statements = measures.to_vec();
    if rng.random_bool(0.75) {
        statements.extend([Statement::List(Action::Append { list, by }), Statement::Stamp]);
    }
    Plan::of(any_shape(rng), statements, rng)
}
