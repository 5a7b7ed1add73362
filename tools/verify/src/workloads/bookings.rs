//! Bookings of a seat for some legs of a journey, under an exclusion constraint, a secondary
//! unique key and foreign keys. All members work on one small coach at a time, so the rows that a
//! constraint must find are the very rows that other members are updating, moving and deleting.

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::history::{Serial, Statement};
use crate::plan::{Plan, any_shape};
use crate::sql::Command;

const SEATS_PER_COACH: u32 = 2;
const CODES_PER_COACH: u32 = 4;
const LEGS: u32 = 6;
/// Transactions between one coach, or alias, and the next. A violation stays in the old ones.
const SERIALS_PER_COACH: Serial = 300;
const SERIALS_PER_ALIAS: Serial = 60;

/// A row of `verify.bookings`. It covers the legs from `from` up to, but without, `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Booking {
    pub holder: Serial,
    pub seat: u32,
    pub from: u32,
    pub to: u32,
    pub code: Option<u32>,
}

/// A row of `verify.extras`, which refers to a booking by its holder or by its code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extra {
    pub buyer: Serial,
    pub holder: Option<Serial>,
    pub code: Option<u32>,
}

/// A row of `verify.refunds`, which is written by the statement that deletes a booking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refund {
    pub holder: Serial,
    pub refunder: Serial,
}

/// A row of `verify.aliases`. Two rows with one key hold values that are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alias {
    pub key: u32,
    pub holder: Serial,
}

/// A statement of this workload. Those that change one booking take the oldest on their seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Returns the bookings of a coach.
    List {
        coach: u32,
    },
    /// Inserts a booking and returns it.
    Book {
        seat: u32,
        from: u32,
        to: u32,
        code: Option<u32>,
        if_taken: IfTaken,
    },
    /// Updates a column that no constraint reads, in all bookings of the seat. If the column has
    /// an index, the new versions get new entries in every index.
    Amend {
        seat: u32,
        is_indexed: bool,
    },
    Move {
        seat: u32,
        to: u32,
    },
    Recode {
        seat: u32,
        code: u32,
    },
    /// Deletes a booking, and leaves a refund.
    Release {
        seat: u32,
    },
    AddExtra {
        seat: u32,
        reference: Reference,
    },
    /// Makes the extras that are tied to a booking of this coach refer to the one on this seat.
    MoveExtras {
        seat: u32,
    },
    /// Inserts a unique value, in one of two spellings. The key decides its type.
    TakeAlias {
        key: u32,
        is_respelled: bool,
    },
}

/// What a buyer does if a constraint refuses the booking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfTaken {
    Fail,
    /// `ON CONFLICT DO NOTHING`.
    Skip,
    /// Tries many times in a loop on the server, and then gives up without an error. A check takes
    /// microseconds, so with round trips alone, hardly any would be under way when a row changes.
    Insist,
}

/// The foreign key that a new extra uses. It uses only one, so that no other can cover for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reference {
    /// To the primary key; deleted with its booking.
    Cascading,
    /// To the primary key; keeps its booking from being deleted.
    Restricting,
    /// To the secondary key, whose changes it follows.
    ByCode,
}

/// The columns of `verify.aliases`, each with two values that its unique index holds equal.
const SPELLINGS: [(&str, [&str; 2]); 9] = [
    ("as_numeric", ["$1::int", "$1::int + 0.00"]),
    ("as_interval", ["$1::int * interval '1 day'", "$1::int * interval '24 hours'"]),
    ("as_jsonb", ["to_jsonb($1::int)", "to_jsonb($1::int + 0.0)"]),
    ("as_array", ["ARRAY[$1::int]", "ARRAY[$1::int + 0.0]"]),
    ("as_range", ["numrange(0, $1::int)", "numrange(0.0, $1::int + 0.0)"]),
    ("as_lowered", ["'k' || $1::int", "'K' || $1::int"]),
    ("as_text", ["'k' || $1::int", "'K' || $1::int"]),
    ("as_name", ["'k' || $1::int", "'K' || $1::int"]),
    ("as_bpchar", ["'k' || $1::int", "'K' || $1::int || '  '"]),
];

/// What a [`Booking`] is read from. A code of 0 stands for none.
pub const COLUMNS: &str = "holder, seat, lower(legs), upper(legs), coalesce(code, 0)";
const OLDEST: &str = "holder = (SELECT min(holder) FROM verify.bookings WHERE seat = $1)";

pub fn coach_of(seat: u32) -> u32 {
    seat / SEATS_PER_COACH
}

/// The column of `verify.aliases` that this key goes into.
pub fn alias_column(key: u32) -> &'static str {
    SPELLINGS[key as usize % SPELLINGS.len()].0
}

impl Booking {
    pub(crate) fn from_row([holder, seat, from, to, code]: [u64; 5]) -> Self {
        let code = (code != 0).then_some(code as u32);
        Self { holder, seat: seat as u32, from: from as u32, to: to as u32, code }
    }
}

impl Action {
    pub(crate) fn command(self, serial: Serial) -> Command {
        let seats_of = |coach: u32| {
            let first = u64::from(coach * SEATS_PER_COACH);
            [first, first + u64::from(SEATS_PER_COACH) - 1]
        };
        match self {
            Self::List { coach } => Command::new(
                format!("SELECT {COLUMNS} FROM verify.bookings WHERE seat BETWEEN $1 AND $2"),
                seats_of(coach),
            ),
            Self::Book { seat, from, to, code, if_taken } => Command::new(
                if_taken.insertion(),
                [serial, seat.into(), from.into(), to.into(), code.unwrap_or(0).into()],
            ),
            Self::Amend { seat, is_indexed } => {
                let column = if is_indexed { "indexed" } else { "unindexed" };
                let text = format!("UPDATE verify.bookings SET {column} = $2 WHERE seat = $1");
                Command::new(text, [seat.into(), serial])
            }
            Self::Move { seat, to } => Command::new(
                format!("UPDATE verify.bookings SET seat = $2 WHERE {OLDEST}"),
                [seat.into(), to.into()],
            ),
            Self::Recode { seat, code } => Command::new(
                format!("UPDATE verify.bookings SET code = $2 WHERE {OLDEST}"),
                [seat.into(), code.into()],
            ),
            Self::Release { seat } => Command::new(
                format!(
                    "WITH gone AS (DELETE FROM verify.bookings WHERE {OLDEST} RETURNING holder)
                     INSERT INTO verify.refunds SELECT holder, $2 FROM gone"
                ),
                [seat.into(), serial],
            ),
            Self::AddExtra { seat, reference } => {
                Command::new(reference.insertion(), [seat.into(), serial])
            }
            Self::MoveExtras { seat } => {
                let [first, last] = seats_of(coach_of(seat));
                let text = format!(
                    "UPDATE verify.extras SET cascading = holder FROM verify.bookings
                     WHERE {OLDEST} AND cascading IN
                         (SELECT holder FROM verify.bookings WHERE seat BETWEEN $2 AND $3)"
                );
                Command::new(text, [seat.into(), first, last])
            }
            Self::TakeAlias { key, is_respelled } => {
                let (column, values) = SPELLINGS[key as usize % SPELLINGS.len()];
                let value = values[usize::from(is_respelled)];
                let text = format!(
                    "INSERT INTO verify.aliases (key, holder, {column}) VALUES ($1, $2, {value})"
                );
                Command::new(text, [key.into(), serial])
            }
        }
    }
}

impl IfTaken {
    fn insertion(self) -> String {
        const ROW: &str = "$1, $2, int4range($3, $4), nullif($5, 0)";
        let insert =
            format!("INSERT INTO verify.bookings (holder, seat, legs, code) VALUES ({ROW})");
        match self {
            Self::Fail => format!("{insert} RETURNING {COLUMNS}"),
            Self::Skip => format!("{insert} ON CONFLICT DO NOTHING RETURNING {COLUMNS}"),
            Self::Insist => format!("SELECT {COLUMNS} FROM verify.insist({ROW})"),
        }
    }
}

impl Reference {
    fn insertion(self) -> String {
        let (column, source) = match self {
            Self::Cascading => ("cascading", "holder"),
            Self::Restricting => ("restricting", "holder"),
            Self::ByCode => ("code", "code"),
        };
        format!(
            "INSERT INTO verify.extras (buyer, {column})
             SELECT $2, {source} FROM verify.bookings WHERE {OLDEST}"
        )
    }
}

/// Draws a transaction: one action, and a stamp that shows whether it committed.
pub(crate) fn plan(rng: &mut impl Rng, serial: Serial) -> Plan {
    let coach = (serial / SERIALS_PER_COACH) as u32;
    let action = any_action(rng, coach, serial);
    let mut statements = vec![Statement::Booking(action), Statement::Stamp];
    // These could remove the evidence of a violation, so they record it first.
    if let Action::Move { .. } | Action::Recode { .. } | Action::Release { .. } = action {
        statements.insert(0, Statement::Booking(Action::List { coach }));
    }
    Plan::of(any_shape(rng), statements, rng)
}

fn any_action(rng: &mut impl Rng, coach: u32, serial: Serial) -> Action {
    let [seat, other_seat] =
        [(); 2].map(|()| coach * SEATS_PER_COACH + rng.random_range(0..SEATS_PER_COACH));
    let code = coach * CODES_PER_COACH + rng.random_range(1..=CODES_PER_COACH);
    match rng.random_range(0..100) {
        0..45 => {
            let from = rng.random_range(0..LEGS);
            Action::Book {
                seat,
                from,
                to: rng.random_range(from + 1..=LEGS),
                code: rng.random_bool(0.2).then_some(code),
                if_taken: match rng.random_range(0..6) {
                    0 => IfTaken::Skip,
                    1 | 2 => IfTaken::Insist,
                    _ => IfTaken::Fail,
                },
            }
        }
        45..75 => Action::Amend { seat, is_indexed: rng.random_bool(0.8) },
        75..78 => Action::Move { seat, to: other_seat },
        78..82 => Action::Recode { seat, code },
        82..85 => Action::Release { seat },
        85..88 => Action::AddExtra { seat, reference: Reference::Cascading },
        88 => Action::AddExtra { seat, reference: Reference::Restricting },
        89..91 => Action::AddExtra { seat, reference: Reference::ByCode },
        91..93 => Action::MoveExtras { seat },
        _ => Action::TakeAlias {
            key: (serial / SERIALS_PER_ALIAS) as u32,
            is_respelled: rng.random(),
        },
    }
}
