//! Carries out the replication commands.

use interlock_feed::Lsn;
use interlock_feed::command::{Command, SnapshotUse};
use interlock_feed::control::Request;
use interlock_wire::backend::{DATA_ROW, ROW_DESCRIPTION, Status, put_command_complete};
use interlock_wire::{Diagnostic, put_message};
use interlock_writeset::Position;

use super::{Failure, Result, Session};
use crate::errors;

const INTEGER: u32 = 23;
const TEXT: u32 = 25;

impl Session<'_> {
    pub(super) async fn obey(&mut self, command: Command) -> Result<()> {
        if self.sql.status == Status::FailedBlock {
            return Err(Failure::Error(errors::in_failed_block()));
        }
        let tag = command.tag();
        let outcome = match command {
            Command::IdentifySystem => self.identify_system().await,
            Command::CreateSlot { name, plugin, is_temporary, snapshot } => {
                self.create_slot(&name, &plugin, is_temporary, snapshot).await
            }
            Command::AlterSlot { name } => self.control.ask(Request::Find { name }).await,
            Command::DropSlot { name, waits } => {
                let dropped = self.control.ask(Request::Drop { name: name.clone(), waits }).await;
                dropped.map(|()| _ = self.temporary_slots.remove(&name))
            }
            Command::Start { name, from, options } => self.stream(name, from, options).await,
        };
        self.stop_reading().await?;
        outcome.map(|()| put_command_complete(&mut self.client.out, tag))
    }

    /// Gives up the slot that a command has taken, if any.
    pub(super) async fn stop_reading(&mut self) -> Result<()> {
        // If that cannot be logged, the slot's next reader gets some commits again.
        let _ = self.control.send(Request::Stop(self.confirmed)).await;
        self.confirmed = Position(0);
        self.control.ask(Request::Reset).await
    }

    async fn identify_system(&mut self) -> Result<()> {
        let (system, end): (u64, Position) = self.control.ask(Request::Identify).await?;
        let [database] = self.sql.row("SELECT pg_catalog.current_database()").await?;
        self.put_row(&[
            ("systemid", TEXT, Some(&system.to_string())),
            ("timeline", INTEGER, Some("1")),
            ("xlogpos", TEXT, Some(&Lsn::end_of(end).to_string())),
            ("dbname", TEXT, Some(&database)),
        ]);
        Ok(())
    }

    async fn create_slot(
        &mut self,
        name: &str,
        plugin: &str,
        is_temporary: bool,
        snapshot_use: SnapshotUse,
    ) -> Result<()> {
        match (snapshot_use, self.sql.status) {
            (SnapshotUse::Export, Status::InBlock) => Err(misplaced("outside a transaction"))?,
            (SnapshotUse::Use, Status::Idle) => Err(misplaced("inside a transaction"))?,
            _ => {}
        }
        let create = Request::Create {
            name: name.into(),
            plugin: plugin.into(),
            is_temporary,
            pid: self.pid,
        };
        let earliest = self.control.ask(create).await?;
        self.temporary_slots.extend(is_temporary.then(|| name.into()));
        let mut exported = None;
        if snapshot_use == SnapshotUse::Export {
            self.is_exporting = true;
            let sql = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT pg_catalog.pg_export_snapshot()";
            [exported] = self.sql.row(sql).await?.map(Some);
        }
        let snapshot = match snapshot_use {
            SnapshotUse::Nothing => earliest,
            SnapshotUse::Export | SnapshotUse::Use => self.snapshot_position(earliest).await?,
        };
        let start = self.control.ask(Request::Establish { name: name.into(), snapshot }).await?;
        self.put_row(&[
            ("slot_name", TEXT, Some(name)),
            ("consistent_point", TEXT, Some(&Lsn::end_of(start).to_string())),
            ("snapshot_name", TEXT, exported.as_deref()),
            ("output_plugin", TEXT, Some(plugin)),
        ]);
        Ok(())
    }

    /// The position of the open transaction's one snapshot, which must not be before `earliest`.
    async fn snapshot_position(&mut self, earliest: Position) -> Result<Position> {
        let sql =
            "SELECT interlock.position(), pg_catalog.current_setting('transaction_isolation')";
        let [position, level] = self.sql.row(sql).await?;
        let position = position.parse().ok().map(Position);
        let position = position.filter(|&it| it >= earliest && level == "repeatable read");
        position.ok_or_else(|| misplaced("first in a REPEATABLE READ transaction"))
    }

    /// Answers with one row. Each column has a name, a type and a value.
    fn put_row(&mut self, columns: &[(&str, u32, Option<&str>)]) {
        let count = (columns.len() as u16).to_be_bytes();
        let (mut description, mut values) = (Vec::new(), Vec::new());
        for (name, type_oid, value) in columns {
            // It is of no table, has no fixed length and no modifier, and is sent as text.
            let field = [name.as_bytes(), &[0; 7], &type_oid.to_be_bytes(), &[0xff; 6], &[0; 2]];
            description.extend(field.concat());
            values.extend(value.map_or(-1, |it| it.len() as i32).to_be_bytes());
            values.extend(value.unwrap_or_default().bytes());
        }
        put_message(&mut self.client.out, ROW_DESCRIPTION, &[&count, &description]);
        put_message(&mut self.client.out, DATA_ROW, &[&count, &values]);
    }
}

fn misplaced(place: &str) -> Failure {
    let message =
        format!("CREATE_REPLICATION_SLOT with this use of its snapshot must be called {place}");
    Failure::Error(Diagnostic::new("25000", message))
}
