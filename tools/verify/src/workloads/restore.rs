//! Founds a new group on a backup that was taken under load, and asks it about the old group's
//! transactions, as their clients would after a disaster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use interlock_dev::{DevGroup, MemberId};
use serde::{Deserialize, Serialize};

use crate::connection::Connection;
use crate::history::{Micros, Serial, Tables};
use crate::sql;
use crate::trial::{PATIENCE, endpoints};

/// Commits on the new group between two rounds of questions. A transaction id holds a position, so
/// an answer may depend on how far the new log has got.
const COMMITS: usize = 1000;
const COMMIT: &str = "INSERT INTO verify.receipts (cell, number, writer, previous)
    VALUES (0, 0, 0, 0) RETURNING drawn";

/// What a group that was founded on a backup held and said.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub backup_began: Micros,
    /// Before anything was written to it.
    pub tables: Tables,
    /// The values that its sequence gave out afterwards.
    pub drawn: Vec<u64>,
    /// What `interlock.outcome` said of the old group's transactions.
    pub answers: Vec<(Serial, String)>,
}

pub(crate) struct Backup {
    pub began: Micros,
    /// Inside the group's directory, so that it is removed with the group.
    path: PathBuf,
}

impl Backup {
    pub fn take(group: &DevGroup, member: MemberId, now: Micros) -> Result<Self> {
        let path = group.data_dir(member).with_extension("backup");
        if path.exists() {
            std::fs::remove_dir_all(&path)?;
        }
        group.back_up(member, &path).context("could not take a backup")?;
        Ok(Self { began: now, path })
    }

    /// Founds the new group, questions it about the named transactions, and takes it down.
    pub fn restore(&self, group: &DevGroup, names: &[(Serial, String)]) -> Result<Restore> {
        let restored = group.restore(&self.path, &self.path.with_extension("new"))?;
        let examined = self.examine(&restored, names);
        restored.down().and(examined)
    }

    fn examine(&self, restored: &DevGroup, names: &[(Serial, String)]) -> Result<Restore> {
        let mut connection = Connection::open(&endpoints(restored)?[0], "", PATIENCE)?;
        let tables = sql::dump(&mut connection)?;
        let mut restore = Restore { backup_began: self.began, tables, ..Restore::default() };
        for commits in [0, COMMITS] {
            for _ in 0..commits {
                restore.drawn.push(connection.value(COMMIT)?.parse()?);
            }
            for (about, name) in names {
                restore.answers.push((*about, sql::outcome(&mut connection, name)?));
            }
        }
        Ok(restore)
    }
}
