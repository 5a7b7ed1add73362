//! Reads the stored feed from a position on, a bounded step at a time, and has a plugin write it out.

use std::collections::VecDeque;
use std::rc::Rc;

use interlock_changes::stream;
use interlock_writeset::{Position, codec};
use rustc_hash::FxHashMap;

use crate::plugins::{self, Options, Output, Plugin, Transaction, Truncation};
use crate::record::{Batch, Record, Row, Value};
use crate::table::{Table, TypeNames};
use crate::{Error, Result};

/// Decoded tables that are kept. Past this many, all are decoded anew.
const KNOWN_TABLES_MAX: usize = 4096;

/// What a reader needs of PostgreSQL.
pub trait Database {
    /// The first batch that ends after this position, and the id of its pieces.
    fn batch_after(&mut self, position: Position) -> Option<(Position, i64, Vec<u8>)>;
    /// Where the last batch ends.
    fn end(&mut self) -> Position;
    fn piece(&mut self, id: i64, number: u32) -> Vec<u8>;
    fn type_names(&mut self, oid: u32, modifier: i32) -> TypeNames;
    /// A name as SQL would have to spell it.
    fn quote(&mut self, name: &str) -> String;
    fn timestamp(&mut self, time: i64) -> String;
    /// An amount in the consumer's locale. It is given in the currency's smallest unit.
    fn money(&mut self, amount: i64) -> String;
    /// The OID of the publication that has this name now.
    fn publication(&mut self, name: &str) -> Option<u32>;
    /// Whether that publication has this table now. Both are given by their OIDs.
    fn publishes(&mut self, publication: u32, table: u32) -> bool;
    /// Runs the [filter](crate::table::Publication::filter) of a publication of `table`.
    fn passes(&mut self, table: &Table, filter: &str, row: &[Value]) -> bool;
}

pub struct Reader {
    plugin: Box<dyn Plugin>,
    /// Every commit up to here has been written out.
    position: Position,
    /// No commit after this is read.
    end: Position,
    /// What is left of the batch that is being read.
    steps: VecDeque<Step>,
    tables: Vec<Rc<Table>>,
    known_tables: FxHashMap<Vec<u8>, Rc<Table>>,
    transaction: Transaction,
}

enum Step {
    Begin(Transaction),
    Piece(i64, u32),
    Records(Vec<u8>),
    Commit,
    Reach(Position),
}

impl Reader {
    /// Starts with the first commit after `position`.
    pub fn new(plugin: &str, options: Options, position: Position) -> Result<Self> {
        let plugin = plugins::start(plugin, options)?;
        let (steps, tables, known_tables, transaction) = Default::default();
        Ok(Self {
            plugin,
            position,
            end: Position(u64::MAX),
            steps,
            tables,
            known_tables,
            transaction,
        })
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn end_at(&mut self, end: Position) {
        self.end = end;
    }

    /// Whether only a part of some commit has been written out.
    pub fn is_in_commit(&self) -> bool {
        self.transaction.position > self.position
    }

    pub fn is_binary(&self) -> bool {
        self.plugin.is_binary()
    }

    /// Fails if what the consumer has asked for does not exist, unless commits are left that may have had it.
    pub fn check(&self, database: &mut dyn Database) -> Result<()> {
        let has_caught_up = self.steps.is_empty() && database.end() <= self.position;
        if has_caught_up { self.plugin.check(database) } else { Ok(()) }
    }

    /// Appends the next few [`Message`](crate::Message)s to a stream, if there are any. Returns false at
    /// the end of the feed. After an error the reader must be dropped.
    pub fn step(&mut self, database: &mut dyn Database, messages: &mut Vec<u8>) -> Result<bool> {
        let Some(step) = self.steps.pop_front() else { return self.load(database) };
        let mut out = Output { database, transaction: &mut self.transaction, messages };
        match step {
            Step::Begin(transaction) => {
                *out.transaction = transaction;
                if let Some(first @ &mut Step::Piece(id, number)) = self.steps.front_mut() {
                    *first = Step::Records(out.database.piece(id, number));
                }
                let Some(Step::Records(first)) = self.steps.front() else {
                    unreachable!("each commit has records");
                };
                match stream::read(first).next() {
                    Some(Ok(Record::SparePositions(count))) => {
                        out.transaction.spare_positions = count
                    }
                    // It comes with no bounds, and has the address that confirms it.
                    Some(Ok(Record::Message(it))) => {
                        out.transaction.has_ended = !it.is_transactional
                    }
                    _ => {}
                }
                if !out.transaction.has_ended {
                    self.plugin.begin(&mut out);
                }
            }
            Step::Piece(id, number) => {
                let records = out.database.piece(id, number);
                write_records(&records, &self.tables, &mut *self.plugin, &mut out)?;
            }
            Step::Records(records) => {
                write_records(&records, &self.tables, &mut *self.plugin, &mut out)?;
            }
            Step::Commit => {
                if !std::mem::replace(&mut out.transaction.has_ended, true) {
                    self.plugin.commit(&mut out);
                }
                self.position = self.transaction.position;
            }
            Step::Reach(position) => self.position = position,
        }
        Ok(true)
    }

    fn load(&mut self, database: &mut dyn Database) -> Result<bool> {
        let next = database.batch_after(self.position).filter(|_| self.position < self.end);
        let Some((end, id, bytes)) = next else { return Ok(false) };
        let Batch { time, tables, commits } = codec::decode(&bytes)?;
        self.tables = tables.iter().map(|it| self.table(it.0, database)).collect::<Result<_>>()?;
        for commit in
            commits.iter().filter(|it| self.position < it.position && it.position <= self.end)
        {
            let position = commit.position;
            self.steps.push_back(Step::Begin(Transaction { position, time, ..<_>::default() }));
            self.steps.extend(commit.pieces.iter().map(|&number| Step::Piece(id, number)));
            self.steps.extend([Step::Records(commit.rest.0.to_vec()), Step::Commit]);
        }
        self.steps.push_back(Step::Reach(end.min(self.end)));
        Ok(true)
    }

    fn table(&mut self, encoded: &[u8], database: &mut dyn Database) -> Result<Rc<Table>> {
        if let Some(known) = self.known_tables.get(encoded) {
            return Ok(known.clone());
        }
        let mut table = Table::decode(encoded)?;
        let relations = table.ancestors.iter_mut().chain([&mut table.relation]);
        for column in relations.flat_map(|it| &mut it.columns) {
            let (oid, modifier) = (column.type_oid, column.type_modifier);
            column.type_names.get_or_insert_with(|| database.type_names(oid, modifier));
        }
        if self.known_tables.len() == KNOWN_TABLES_MAX {
            self.known_tables.clear();
        }
        Ok(self.known_tables.entry(encoded.to_vec()).or_insert(table.into()).clone())
    }
}

fn write_records(
    records: &[u8],
    tables: &[Rc<Table>],
    plugin: &mut dyn Plugin,
    out: &mut Output,
) -> Result<()> {
    for record in stream::read(records) {
        match record? {
            Record::Row(row) => write_row(&tables[row.table as usize], row, plugin, out)?,
            Record::Truncation { tables: numbers, cascades, restarts_identity } => {
                let tables = numbers.iter().map(|&it| &tables[it as usize]).collect();
                plugin.truncate(&Truncation { tables, cascades, restarts_identity }, out)?;
            }
            Record::Message(message) => plugin.message(message, out)?,
            Record::SparePositions(_) => continue,
            Record::UnreadableRow { table, action, .. }
                if !plugin.wants(&tables[table as usize], action, out.database)? => {}
            Record::Unreadable(why) | Record::UnreadableRow { why, .. } => {
                let end = out.transaction.end();
                let message = format!("cannot send the transaction that ends at {end}: {why}");
                return Err(Error::new("54000", message));
            }
        }
        out.transaction.changes += 1;
    }
    Ok(())
}

fn write_row(table: &Rc<Table>, row: Row, plugin: &mut dyn Plugin, out: &mut Output) -> Result<()> {
    let Some(row) = plugin.select(table, row, out.database)? else { return Ok(()) };
    let mut amounts = Vec::new();
    for (side, values) in row.old.iter().chain(&row.new).enumerate() {
        for (at, shape) in table.money() {
            if let Value::Text(text) = values[usize::from(*at)] {
                let text = shape.rewrite(text, &mut |amount| out.database.money(amount));
                let damaged = || Error::new("XX001", "could not read an amount in the change feed");
                amounts.push((side, usize::from(*at), text.ok_or_else(damaged)?));
            }
        }
    }
    let mut row: Row = row;
    for (side, at, text) in &amounts {
        let values = row.old.iter_mut().chain(&mut row.new).nth(*side).expect("it was just read");
        values[*at] = Value::Text(text);
    }
    plugin.row(table, row, out)
}
