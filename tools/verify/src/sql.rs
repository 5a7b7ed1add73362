//! The workload's SQL: its tables, its statements, and the dump of what a member holds.

use anyhow::Context;

use crate::connection::{Completed, Connection};
use crate::history::{Receipt, Serial, Statement, Tables, Version};
use crate::plan::{CELLS, TRAINS};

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

/// One SQL statement to send.
pub struct Command {
    pub text: &'static str,
    pub parameters: Vec<u64>,
    /// The step whose result this is, if any.
    pub step: Option<usize>,
}

impl Command {
    pub fn plain(text: &'static str) -> Self {
        Self { text, parameters: Vec::new(), step: None }
    }

    /// The text with its parameters filled in.
    pub fn literal(&self) -> String {
        (1..).zip(&self.parameters).fold(self.text.to_owned(), |text, (number, value)| {
            text.replace(&format!("${number}"), &value.to_string())
        })
    }
}

pub fn commands(statement: Statement, serial: Serial, step: usize) -> Vec<Command> {
    let (text, parameters) = match statement {
        Statement::Read { first, last } => (READ, vec![first.into(), last.into()]),
        Statement::Write { cell } | Statement::UndoneWrite { cell } => {
            (WRITE, vec![cell.into(), serial])
        }
        Statement::WriteAndRead { cell, other } => {
            (WRITE_AND_READ, vec![cell.into(), serial, other.into()])
        }
        Statement::TakeSeat { seat } => {
            ("INSERT INTO verify.seats (seat, holder) VALUES ($1, $2)", vec![seat.into(), serial])
        }
        Statement::Board { train } => {
            ("INSERT INTO verify.tickets VALUES ($1, $2)", vec![train.into(), serial])
        }
        Statement::CancelTrain { train } => {
            ("DELETE FROM verify.trains WHERE train = $1", vec![train.into()])
        }
        Statement::Stamp => ("INSERT INTO verify.stamps VALUES ($1)", vec![serial]),
    };
    let command = Command { text, parameters, step: Some(step) };
    if let Statement::UndoneWrite { .. } = statement {
        vec![Command::plain("SAVEPOINT undo"), command, Command::plain("ROLLBACK TO undo")]
    } else {
        vec![command]
    }
}

pub fn create_tables(connection: &mut Connection) -> anyhow::Result<()> {
    connection.query(include_str!("schema.sql"))?;
    connection.query(&format!(
        "INSERT INTO verify.cells SELECT generate_series(0, {CELLS} - 1);
         INSERT INTO verify.trains SELECT generate_series(0, {TRAINS} - 1)"
    ))?;
    Ok(())
}

pub fn versions(result: &Completed) -> anyhow::Result<Vec<Version>> {
    sorted(result, |[cell, number, writer]| Version { cell: cell as u32, number, writer })
}

/// Reads every table, in one snapshot.
pub fn dump(connection: &mut Connection) -> anyhow::Result<Tables> {
    let results = connection.query(
        "SELECT cell, number, writer FROM verify.cells;
         SELECT cell, number, writer, previous, drawn FROM verify.receipts;
         SELECT seat, holder FROM verify.seats;
         SELECT train FROM verify.trains;
         SELECT train, holder FROM verify.tickets;
         SELECT writer FROM verify.stamps",
    )?;
    let [cells, receipts, seats, trains, tickets, stamps] =
        results.as_array().context("six queries did not give six results")?;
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
