//! Changes out of a group and into one: the change feed, and moving in.

mod failover;
mod finishing;
mod formats;
mod histories;
mod manual;
mod messages;
mod money;
pub mod moving_in;
mod moving_old_rows;
mod polling;
mod protocol;
mod publications;
mod random;
mod slots;
mod snapshots;
mod subscriptions;

use interlock_tests::requests::{CopyData, CopyDone, query};
use interlock_tests::{Group, Raw, Session, wait_until};
use interlock_wire::{Fields, diagnostic_field};

const BOOKING: &str = "CREATE TABLE booking (id int PRIMARY KEY, buyer text)";

fn create_slot(session: &Session, name: &str, plugin: &str) {
    session.run(&format!("SELECT pg_create_logical_replication_slot('{name}', '{plugin}')"));
}

/// Takes the changes of the slot `warehouse`, without the bounds of their transactions.
fn take_changes(session: &Session) -> Vec<String> {
    session.run("SELECT data FROM pg_logical_slot_get_changes('warehouse', NULL, NULL) WHERE data ~ '^table'")
}

fn insert_of(id: u32) -> String {
    format!("table public.booking: INSERT: id[integer]:{id} buyer[text]:null")
}

fn wait_for_slot(session: &Session, condition: &str) {
    let sql = format!("SELECT FROM pg_replication_slots WHERE {condition}");
    wait_until(&format!("a slot has {condition}"), || !session.run(&sql).is_empty());
}

/// A replication connection that reads the slot `warehouse` as text.
struct Consumer(Raw);

impl Consumer {
    fn connect(group: &Group, member: u64) -> Self {
        Self(
            Raw::try_connect(&group.superuser_url(member), &[("replication", "database")]).unwrap(),
        )
    }

    fn start(group: &Group, member: u64) -> Self {
        Self::connect(group, member).start_at(0)
    }

    #[track_caller]
    fn start_at(mut self, lsn: u64) -> Self {
        let (high, low) = (lsn >> 32, lsn as u32);
        let start = format!("START_REPLICATION SLOT warehouse LOGICAL {high:X}/{low:X}");
        // On a slow host, the last consumer may not have been missed yet.
        let mut reply = String::new();
        wait_until("the slot is free", || {
            self.0.send(&[query(&start)]);
            reply = self.0.reply();
            reply != "E:55006" || self.0.reply() != "Z:I"
        });
        assert_eq!(reply, "W");
        self
    }

    /// The next line and its LSN, or the SQLSTATE that has ended the stream.
    fn line(&mut self) -> Result<(u64, String), String> {
        let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
        loop {
            match self.0.message().ok_or("closed")? {
                (b'd', body) if body[0] == b'w' => {
                    return Ok((Fields(&body[1..]).u64().unwrap(), text(&body[25..])));
                }
                (b'd', body) if body.ends_with(&[1]) => self.confirm(0),
                (b'E', body) => return Err(text(diagnostic_field(&body, b'C').unwrap())),
                _ => {}
            }
        }
    }

    /// The next transaction's changes, and where it ends.
    #[track_caller]
    fn transaction(&mut self) -> (Vec<String>, u64) {
        assert!(self.line().unwrap().1.starts_with("BEGIN"));
        let mut changes = Vec::new();
        loop {
            match self.line().unwrap() {
                (end, line) if line.starts_with("COMMIT") => return (changes, end),
                (_, change) => changes.push(change),
            }
        }
    }

    fn confirm(&mut self, lsn: u64) {
        let fields = [lsn, lsn, lsn, 0].map(u64::to_be_bytes);
        self.0.send(&[CopyData(&[b"r", fields.as_flattened(), b"\0"].concat())]);
    }

    #[track_caller]
    fn stop(&mut self) {
        let replies = self.0.exchange(&[CopyDone]);
        assert!(replies.ends_with("c, C:COPY 0, C:START_REPLICATION, Z:I"), "{replies}");
    }

    /// Reads to the end of the stream, and returns what has ended it.
    fn ending(&mut self) -> String {
        std::iter::repeat_with(|| self.line()).find_map(Result::err).unwrap()
    }
}
