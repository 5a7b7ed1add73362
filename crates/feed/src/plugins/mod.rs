//! The output formats. Each writes what PostgreSQL's output plugin of the same name would.

mod options;
mod pgoutput;
mod test_decoding;
mod wal2json;

use std::rc::Rc;

use interlock_changes::history::LogicalMessage;
use interlock_changes::stream;
use interlock_writeset::Position;
use interlock_writeset::codec::as_bytes;
pub use options::Options;
use serde::{Deserialize, Serialize};

use crate::record::{Action, Row};
use crate::table::Table;
use crate::{Database, Error, Lsn, Result, full_xid};

type Start = fn(&mut Options) -> Result<Box<dyn Plugin>>;

fn find(name: &str) -> Result<Start> {
    match name {
        "pgoutput" => Ok(pgoutput::start),
        "test_decoding" => Ok(test_decoding::start),
        "wal2json" => Ok(wal2json::start),
        _ => {
            let known = "pgoutput, test_decoding or wal2json";
            Err(Error::new("0A000", format!("cannot use output plugin \"{name}\", only {known}")))
        }
    }
}

/// Fails unless there is such a plugin.
pub fn check_plugin(name: &str) -> Result<()> {
    find(name).map(drop)
}

pub fn start(name: &str, mut options: Options) -> Result<Box<dyn Plugin>> {
    let plugin = find(name)?(&mut options)?;
    options.end().map(|()| plugin)
}

pub trait Plugin {
    fn begin(&mut self, out: &mut Output);
    fn row(&mut self, table: &Rc<Table>, row: Row, out: &mut Output) -> Result<()>;
    fn truncate(&mut self, truncation: &Truncation, out: &mut Output) -> Result<()>;
    fn message(&mut self, message: LogicalMessage, out: &mut Output) -> Result<()>;
    fn commit(&mut self, out: &mut Output);

    /// Whether the consumer may be sent such a change, whatever its values are.
    fn wants(&mut self, _: &Rc<Table>, _: Action, _: &mut dyn Database) -> Result<bool> {
        Ok(true)
    }

    /// What the consumer gets of a row, which then goes to [`Self::row`] with its amounts in the consumer's locale.
    fn select<'a>(
        &mut self,
        _: &Rc<Table>,
        row: Row<'a>,
        _: &mut dyn Database,
    ) -> Result<Option<Row<'a>>> {
        Ok(Some(row))
    }

    fn is_binary(&self) -> bool {
        false
    }

    fn check(&self, _: &mut dyn Database) -> Result<()> {
        Ok(())
    }
}

/// One `TRUNCATE`.
pub struct Truncation<'a> {
    pub tables: Vec<&'a Rc<Table>>,
    pub cascades: bool,
    pub restarts_identity: bool,
}

/// What a consumer gets at a time.
#[derive(Serialize, Deserialize)]
pub struct Message<'a> {
    pub lsn: Lsn,
    pub xid: u32,
    #[serde(serialize_with = "as_bytes")]
    pub data: &'a [u8],
}

/// The commit that is being written out.
#[derive(Default)]
pub struct Transaction {
    pub position: Position,
    /// It also has the addresses of this many positions before its own.
    pub spare_positions: u32,
    pub time: i64,
    /// How many of its changes have been dealt with.
    pub changes: u64,
    pub has_ended: bool,
}

impl Transaction {
    /// An id that is the same on every member, and wraps around as PostgreSQL's do.
    pub fn xid(&self) -> u32 {
        full_xid(self.position) as u32
    }

    pub fn commit(&self) -> Lsn {
        Lsn::commit_of(self.position)
    }

    pub fn end(&self) -> Lsn {
        Lsn::end_of(self.position)
    }

    pub fn current(&self) -> Lsn {
        if self.has_ended {
            self.end()
        } else {
            Lsn::change_of(self.position, self.spare_positions, self.changes)
        }
    }
}

pub struct Output<'a> {
    pub database: &'a mut dyn Database,
    pub transaction: &'a mut Transaction,
    pub messages: &'a mut Vec<u8>,
}

impl Output<'_> {
    fn send(&mut self, data: impl AsRef<[u8]>) {
        let (lsn, xid) = (self.transaction.current(), self.transaction.xid());
        stream::write(&Message { lsn, xid, data: data.as_ref() }, self.messages);
    }

    fn timestamp(&mut self) -> String {
        self.database.timestamp(self.transaction.time)
    }
}
