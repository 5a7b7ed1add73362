//! Draws what a transaction will do, and how it will travel.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::{Member, Serial, Shape, Statement};

/// Fought over by everyone.
const HOT: Range<u32> = 0..2;
/// One for each member, written only there, so that its writer never conflicts.
pub const PULSES: Range<u32> = 2..18;
/// Few enough that transactions often meet.
pub const WARM: Range<u32> = 18..66;
pub const CELLS: u32 = WARM.end;
/// Used up one after another; after that, boarding only ever fails.
pub const TRAINS: u32 = 10_000;

/// Transactions between one seat, or train, and the next: all who want one want it at once.
const SERIALS_PER_SEAT: Serial = 30;
const SERIALS_PER_TRAIN: Serial = 60;

pub struct Plan {
    pub shape: Shape,
    pub statements: Vec<Statement>,
    /// Asks for a synchronized snapshot by SET LOCAL, which may share a message with the reads.
    pub synchronizes: bool,
    /// Fetches its transaction id, so that its outcome can be asked for.
    pub takes_name: bool,
    /// Has its outcome asked for while it commits.
    pub is_questioned: bool,
    pub finish: Finish,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Finish {
    Commit,
    RollBack,
    /// Sends COMMIT and closes the connection.
    HangUp,
}

impl Plan {
    fn one_shot(statement: Statement) -> Self {
        Self {
            shape: Shape::Implicit,
            statements: vec![statement],
            synchronizes: false,
            takes_name: false,
            is_questioned: false,
            finish: Finish::Commit,
        }
    }

    pub fn pulse(member: Member) -> Self {
        Self::one_shot(Statement::Write {
            cell: PULSES.start + member as u32 % PULSES.len() as u32,
        })
    }

    pub fn stamp() -> Self {
        Self::one_shot(Statement::Stamp)
    }

    pub fn survey() -> Self {
        Self::one_shot(Statement::Read { first: 0, last: CELLS - 1 })
    }

    /// What a replica takes.
    pub fn enquiry(rng: &mut impl Rng) -> Self {
        let reads = (0..rng.random_range(1..=3)).map(|_| read(rng)).collect();
        Self::of(any_shape(rng), reads, rng)
    }

    /// What queues for a hot row, and may share a verdict with its neighbours in the queue.
    pub fn rush(rng: &mut impl Rng, serial: Serial) -> Self {
        let cell = rng.random_range(HOT);
        let mut plan = Self::one_shot(write(rng, cell));
        if rng.random_bool(0.2) {
            plan.statements.push(constrained(rng, serial));
        }
        plan
    }

    pub fn mixed(rng: &mut impl Rng, serial: Serial) -> Self {
        let shape = any_shape(rng);
        let in_block = shape != Shape::Implicit;

        // Rows are locked in one order, so a deadlock can only be the server's doing.
        let mut cells: Vec<u32> = (0..rng.random_range(0..4)).map(|_| any_cell(rng)).collect();
        cells.sort_unstable();
        let mut statements = Vec::new();
        for &cell in &cells {
            if in_block && rng.random_bool(0.1) {
                statements.push(Statement::UndoneWrite { cell });
            }
            statements.push(write(rng, cell));
        }
        if !cells.is_empty() && rng.random_bool(0.3) {
            statements.push(constrained(rng, serial));
        }
        for _ in 0..rng.random_range(usize::from(cells.is_empty())..3) {
            statements.insert(rng.random_range(0..=statements.len()), read(rng));
        }
        Self::of(shape, statements, rng)
    }

    /// Draws how a transaction with these statements begins and ends.
    pub fn of(shape: Shape, statements: Vec<Statement>, rng: &mut impl Rng) -> Self {
        let in_block = shape != Shape::Implicit;
        // An outcome can be checked only against a receipt or a stamp.
        let leaves_trace =
            statements.iter().any(|&it| it == Statement::Stamp || it.written_cell().is_some());
        let takes_name = shape == Shape::Interactive && leaves_trace && rng.random_bool(0.6);
        let finish = match rng.random_range(0..100) {
            0..4 if in_block => Finish::RollBack,
            4..8 if takes_name => Finish::HangUp,
            8 => Finish::HangUp,
            _ => Finish::Commit,
        };
        Self {
            shape,
            statements,
            synchronizes: in_block && rng.random_bool(0.1),
            takes_name,
            is_questioned: takes_name && rng.random_bool(0.1),
            finish,
        }
    }
}

pub fn any_shape(rng: &mut impl Rng) -> Shape {
    let shapes = [Shape::Interactive, Shape::Implicit, Shape::Pipeline, Shape::Script];
    *shapes.choose_weighted(rng, weight).expect("the weights are positive")
}

fn weight(shape: &Shape) -> u32 {
    match shape {
        Shape::Interactive => 4,
        Shape::Implicit => 3,
        Shape::Pipeline => 2,
        Shape::Script => 1,
    }
}

fn any_cell(rng: &mut impl Rng) -> u32 {
    let range = if rng.random_bool(0.15) { HOT } else { WARM };
    rng.random_range(range)
}

fn write(rng: &mut impl Rng, cell: u32) -> Statement {
    let other = rng.random_range(0..CELLS);
    if other != cell && rng.random_bool(0.4) {
        Statement::WriteAndRead { cell, other }
    } else {
        Statement::Write { cell }
    }
}

/// Wide reads are what catches a long fork: two of them must share two cells.
fn read(rng: &mut impl Rng) -> Statement {
    let width = *[1, 4, 4, 12, 12, CELLS].choose(rng).expect("there are widths");
    let first = rng.random_range(0..=CELLS - width);
    Statement::Read { first, last: first + width - 1 }
}

fn constrained(rng: &mut impl Rng, serial: Serial) -> Statement {
    let train = (serial / SERIALS_PER_TRAIN) as u32 % TRAINS;
    match rng.random_range(0..10) {
        0..4 => Statement::TakeSeat { seat: (serial / SERIALS_PER_SEAT) as u32 },
        4..8 => Statement::Board { train },
        _ => Statement::CancelTrain { train },
    }
}
