//! The record of every statement that a round sent, from which it can be run again.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use interlock_dev::Mode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::connection::{Failure, Protocol};

/// A file of these holds one on each line, as JSON. Any line may be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Ticks of one counter for all sessions, which show what overlapped what.
    pub began: u64,
    /// None if the round was cut short first.
    pub ended: Option<u64>,
    #[serde(flatten)]
    pub statement: Statement,
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub session: usize,
    /// Counts the session's connections, so a new number means that it logged in again.
    pub connection: u64,
    pub role: String,
    /// What the connection asked for.
    #[serde(default = "Mode::of_old_records")]
    pub mode: Mode,
    pub purpose: Purpose,
    pub protocol: Protocol,
    pub sql: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    SchemaChange,
    /// Writes, locks or reads rows.
    Rows,
    /// Settings, temporary objects, maintenance and the like.
    Session,
    Commit,
    /// `BEGIN`, savepoints and `ROLLBACK`.
    Control,
    /// No SQL: the session's member is killed or started.
    Absence,
}

impl Purpose {
    /// Whether such a statement comes from the grammar, and counts toward the budget.
    pub fn is_generated(self) -> bool {
        !matches!(self, Self::Commit | Self::Control | Self::Absence)
    }
}

#[derive(Default)]
pub struct Log {
    clock: AtomicU64,
    entries: Mutex<Vec<Entry>>,
}

impl Log {
    /// Records `statement` before `sending` runs, so that it is there even if it never ends.
    pub(crate) async fn record(
        &self,
        statement: Statement,
        sending: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        let place = {
            let mut entries = self.entries.lock();
            entries.push(Entry { began: self.tick(), ended: None, statement, failure: None });
            entries.len() - 1
        };
        let outcome = sending.await;
        let entry = &mut self.entries.lock()[place];
        entry.ended = Some(self.tick());
        entry.failure = outcome.clone().err();
        outcome
    }

    fn tick(&self) -> u64 {
        self.clock.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns the entries in the order in which they began.
    pub(crate) fn entries(&self) -> Vec<Entry> {
        self.entries.lock().clone()
    }

    /// Returns the same transactions, one after the other, in the order in which they ended.
    pub fn serialized(&self) -> Self {
        let (mut open, mut transactions) = (HashMap::new(), Vec::<Vec<Entry>>::new());
        for entry in self.entries() {
            let Statement { session, connection, purpose, sql, .. } = &entry.statement;
            let owner = (*session, *connection);
            let place = open.get(&owner).copied().unwrap_or_else(|| {
                transactions.push(Vec::new());
                transactions.len() - 1
            });
            if sql.starts_with("BEGIN") {
                open.insert(owner, place);
            } else if *purpose == Purpose::Commit || sql == "ROLLBACK" {
                open.remove(&owner);
            }
            transactions[place].push(entry);
        }
        transactions
            .sort_by_key(|entries| entries.last().and_then(|e| e.ended).unwrap_or(u64::MAX));
        let retimed = |(tick, entry): (u64, Entry)| Entry {
            began: 2 * tick,
            ended: Some(2 * tick + 1),
            ..entry
        };
        let entries = (0..).zip(transactions.concat()).map(retimed).collect();
        Self { clock: 0.into(), entries: Mutex::new(entries) }
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let line = |entry: &Entry| Ok(serde_json::to_string(entry)? + "\n");
        Ok(fs::write(path, self.entries().iter().map(line).collect::<Result<String>>()?)?)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let entries = text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        Ok(Self { clock: 0.into(), entries: Mutex::new(entries) })
    }
}
