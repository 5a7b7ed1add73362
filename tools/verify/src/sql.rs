//! The workload's SQL: its tables, its statements, and the dump of what a member holds.

use anyhow::Context;

use crate::connection::{Completed, Connection};
use crate::history::{Receipt, Serial, Statement, Step, Tables, Version};
use crate::plan::{CELLS, TRAINS};
use crate::workloads::bookings::{self, Alias, Booking, Extra, Refund};
use crate::workloads::lists::Item;
use crate::workloads::locks::GATES;
use crate::workloads::mutexes::Entry;
use crate::workloads::schema::OBJECTS;

const READ: &str = "SELECT cell, number, writer FROM verify.cells WHERE cell BETWEEN $1 AND $2";

const WRITE: &str = "
    WITH made AS (
        UPDATE verify.cells SET number = number + 1, previous = writer, writer = $2
        WHERE cell = $1 RETURNING cell, number, writer, previous)
    INSERT INTO verify.receipts (cell, number, writer, previous) TABLE made
    RETURNING cell, number - 1, previous";

const WRITE_AND_READ: &str = "
    WITH made AS (
        UPDATE verify.cells SET number = number + 1, previous = writer, writer = $2
        WHERE cell = $1 RETURNING cell, number, writer, previous),
    receipt AS (INSERT INTO verify.receipts (cell, number, writer, previous) TABLE made)
    SELECT cell, number - 1, previous FROM made
    UNION ALL SELECT cell, number, writer FROM verify.cells WHERE cell = $3";

const TAKE_SEAT: &str = "INSERT INTO verify.seats (seat, holder) VALUES ($1, $2)";
const BOARD: &str = "INSERT INTO verify.tickets VALUES ($1, $2)";
const CANCEL_TRAIN: &str = "DELETE FROM verify.trains WHERE train = $1";
const STAMP: &str = "INSERT INTO verify.stamps VALUES ($1)";

/// One SQL statement to send.
pub struct Command {
    pub text: String,
    pub parameters: Vec<u64>,
    /// The step whose result this is, if any.
    pub step: Option<usize>,
}

impl Command {
    pub fn new(text: impl Into<String>, parameters: impl Into<Vec<u64>>) -> Self {
        Self { text: text.into(), parameters: parameters.into(), step: None }
    }

    pub fn plain(text: impl Into<String>) -> Self {
        Self::new(text, [])
    }

    /// A statement about cells, which is sent to the table that holds `cell`.
    fn about_cell(cell: u32, text: &str, parameters: impl Into<Vec<u64>>) -> Self {
        let table = if GATES.contains(&cell) { "verify.gates" } else { "verify.cells" };
        Self::new(text.replace("verify.cells", table), parameters)
    }

    /// The text with its parameters filled in.
    pub fn literal(&self) -> String {
        (1..).zip(&self.parameters).fold(self.text.clone(), |text, (number, value)| {
            text.replace(&format!("${number}"), &value.to_string())
        })
    }
}

pub fn commands(statement: Statement, serial: Serial, step: usize) -> Vec<Command> {
    let mut commands = match statement {
        Statement::Read { first, last } => {
            vec![Command::about_cell(first, READ, [first.into(), last.into()])]
        }
        Statement::Write { cell } | Statement::UndoneWrite { cell } => {
            vec![Command::about_cell(cell, WRITE, [cell.into(), serial])]
        }
        Statement::WriteAndRead { cell, other } => {
            vec![Command::new(WRITE_AND_READ, [cell.into(), serial, other.into()])]
        }
        Statement::TakeSeat { seat } => vec![Command::new(TAKE_SEAT, [seat.into(), serial])],
        Statement::Board { train } => vec![Command::new(BOARD, [train.into(), serial])],
        Statement::CancelTrain { train } => vec![Command::new(CANCEL_TRAIN, [train.into()])],
        Statement::Stamp => vec![Command::new(STAMP, [serial])],
        Statement::Lock { cell, how } => vec![Command::new(how.text(), [cell.into()])],
        Statement::Booking(action) => vec![action.command(serial)],
        Statement::Schema(change) => change.commands(),
        Statement::Enter(mutex) => mutex.commands(serial),
        Statement::List(action) => vec![action.command(serial)],
        Statement::LockCells => vec![Command::plain("LOCK TABLE verify.cells")],
    };
    commands.last_mut().expect("every statement has a command").step = Some(step);
    if let Statement::UndoneWrite { .. } = statement {
        commands.insert(0, Command::plain("SAVEPOINT undo"));
        commands.push(Command::plain("ROLLBACK TO undo"));
    }
    commands
}

/// Records in `step` what its statement returned.
pub fn record_result(step: &mut Step, result: &Completed) -> anyhow::Result<()> {
    step.seen = Some(match step.statement {
        Statement::Lock { .. } | Statement::Enter(_) => Vec::new(),
        Statement::Booking(_) => {
            step.bookings = sorted(result, Booking::from_row)?;
            Vec::new()
        }
        Statement::List(_) => {
            step.length = sorted(result, |[length]| length)?.pop();
            Vec::new()
        }
        _ => versions(result)?,
    });
    Ok(())
}

pub fn outcome(connection: &mut Connection, name: &str) -> anyhow::Result<String> {
    connection.value(&format!("SELECT interlock.outcome('{name}')"))
}

/// Whether this session began with `interlock.locking` on.
pub fn is_locking(connection: &mut Connection) -> anyhow::Result<bool> {
    Ok(connection.value("SHOW interlock.locking")? == "on")
}

pub fn create_tables(connection: &mut Connection) -> anyhow::Result<()> {
    connection.query(include_str!("schema.sql"))?;
    connection.query(&format!(
        "INSERT INTO verify.cells SELECT generate_series(0, {CELLS} - 1);
         INSERT INTO verify.trains SELECT generate_series(0, {TRAINS} - 1);
         INSERT INTO verify.gates SELECT generate_series({}, {} - 1)",
        GATES.start, GATES.end
    ))?;
    Ok(())
}

fn versions(result: &Completed) -> anyhow::Result<Vec<Version>> {
    sorted(result, |[cell, number, writer]| Version { cell: cell as u32, number, writer })
}

/// Reads every table, in one snapshot.
pub fn dump(connection: &mut Connection) -> anyhow::Result<Tables> {
    let results = connection.query(&format!(
        "SELECT cell, number, writer FROM verify.cells
             UNION ALL SELECT cell, number, writer FROM verify.gates;
         SELECT cell, number, writer, previous, drawn FROM verify.receipts;
         SELECT seat, holder FROM verify.seats;
         SELECT train FROM verify.trains;
         SELECT train, holder FROM verify.tickets;
         SELECT writer FROM verify.stamps;
         SELECT {} FROM verify.bookings;
         SELECT holder, refunder FROM verify.refunds;
         SELECT buyer, coalesce(cascading, restricting, 0), coalesce(code, 0) FROM verify.extras;
         SELECT key, holder FROM verify.aliases;
         {OBJECTS};
         TABLE verify.annexes;
         TABLE verify.entries;
         TABLE verify.items",
        bookings::COLUMNS
    ))?;
    let (first, rest) = results.split_first_chunk().context("too few results")?;
    let [cells, receipts, seats, trains, tickets, stamps] = first;
    let [bookings, refunds, extras, aliases, objects, annexes, entries, items] =
        rest.as_array().context("the queries did not give one result each")?;
    Ok(Tables {
        cells: versions(cells)?,
        receipts: sorted(receipts, |[cell, number, writer, previous, drawn]| {
            let made = Version { cell: cell as u32, number, writer };
            Receipt { made, previous, drawn }
        })?,
        seats: sorted(seats, |[seat, holder]| (seat as u32, holder))?,
        trains: sorted(trains, |[train]| train as u32)?,
        tickets: sorted(tickets, |[train, holder]| (train as u32, holder))?,
        stamps: sorted(stamps, |[writer]| writer)?,
        bookings: sorted(bookings, Booking::from_row)?,
        refunds: sorted(refunds, |[holder, refunder]| Refund { holder, refunder })?,
        extras: sorted(extras, |[buyer, holder, code]| Extra {
            buyer,
            holder: (holder != 0).then_some(holder),
            code: (code != 0).then_some(code as u32),
        })?,
        aliases: sorted(aliases, |[key, holder]| Alias { key: key as u32, holder })?,
        objects: sorted(objects, |[number]| number)?,
        annexes: sorted(annexes, |[number]| number)?,
        entries: sorted(entries, |[mutex, number, holder]| Entry { mutex, number, holder })?,
        items: sorted(items, |[list, number, writer]| Item { list: list as u32, number, writer })?,
    })
}

fn sorted<T: Ord, const COLUMNS: usize>(
    result: &Completed,
    make: impl Fn([u64; COLUMNS]) -> T,
) -> anyhow::Result<Vec<T>> {
    let parse = |row: &Vec<String>| {
        let numbers: Option<Vec<u64>> = row.iter().map(|text| text.parse().ok()).collect();
        let numbers = numbers.and_then(|numbers| numbers.try_into().ok());
        numbers.map(&make).with_context(|| format!("unexpected row {row:?}"))
    };
    let mut rows = result.rows.iter().map(parse).collect::<anyhow::Result<Vec<T>>>()?;
    rows.sort_unstable();
    Ok(rows)
}
