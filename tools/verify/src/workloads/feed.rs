//! Consumers of the change feed, each with a slot of its own, which go on through whichever member answers.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Buf;
use interlock_dev::DevGroup;
use postgres_protocol::message::frontend::CopyData;
use serde::{Deserialize, Serialize};

use crate::connection::{Connection, Endpoint};
use crate::history::{Member, Receipt, Serial, Version};
use crate::trial::{PATIENCE, wait};

/// A consumer tries the next member if it has heard nothing for this long.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);

/// How a consumer behaves.
#[derive(Clone, Copy)]
struct Habits {
    slot: &'static str,
    /// It confirms one commit in this many.
    confirms_every: usize,
    /// It hangs up on its member after this long.
    stay_max: Duration,
    /// It says where to start, as a subscription does. Otherwise it leaves that to its slot.
    keeps_position: bool,
}

const CONSUMERS: [Habits; 2] = [
    Habits {
        slot: "verify_steady",
        confirms_every: 1,
        stay_max: Duration::MAX,
        keeps_position: true,
    },
    Habits {
        slot: "verify_restless",
        confirms_every: 200,
        stay_max: Duration::from_secs(2),
        keeps_position: false,
    },
];

/// What one consumer got through one connection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub slot: String,
    pub member: Member,
    /// The LSN that it asked to start after, or 0.
    pub start: u64,
    /// The furthest LSN that it had confirmed by then.
    pub confirmed: u64,
    pub commits: Vec<Commit>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// The LSN of its end.
    pub end: u64,
    /// How many rows it changed, in any table.
    pub changes: usize,
    pub receipts: Vec<Receipt>,
    pub stamps: Vec<Serial>,
}

pub(crate) struct Consumers {
    endpoints: Vec<Endpoint>,
    threads: Vec<JoinHandle<Vec<Reading>>>,
    /// Each stops once it has read up to this LSN.
    goal: Arc<AtomicU64>,
}

fn drop_slots(connection: &mut Connection) -> Result<()> {
    let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ~ '^verify_'";
    connection.query(sql).map(drop)
}

impl Consumers {
    /// Nothing may have been written yet.
    pub fn start(group: &DevGroup) -> Result<Self> {
        let as_superuser =
            |id: &interlock_dev::MemberId| Endpoint::new(id.0, &group.superuser_url(*id)?);
        let endpoints: Vec<_> = group.members().iter().map(as_superuser).collect::<Result<_>>()?;
        let mut connection = Connection::open(&endpoints[0], "", PATIENCE)?;
        drop_slots(&mut connection)?;
        let mut all = Self { endpoints, threads: Vec::new(), goal: Arc::new(u64::MAX.into()) };
        for habits @ Habits { slot, .. } in CONSUMERS {
            connection.query(&format!(
                "SELECT pg_create_logical_replication_slot('{slot}', 'test_decoding')"
            ))?;
            let consumer = Consumer { habits, goal: all.goal.clone(), reached: 0, confirmed: 0 };
            let endpoints = all.endpoints.clone();
            all.threads.push(thread::spawn(move || consumer.run(&endpoints)));
        }
        Ok(all)
    }

    /// Lets the consumers read all that has committed by now, and drops their slots.
    pub fn finish(mut self) -> Result<Vec<Reading>> {
        let mut connection = Connection::open(&self.endpoints[0], "", PATIENCE)?;
        self.goal.store(connection.value("SELECT pg_current_wal_lsn() - '0/0'")?.parse()?, SeqCst);
        let is_behind = || !self.threads.iter().all(JoinHandle::is_finished);
        wait(|| is_behind().then(|| "a consumer did not catch up".into()))?;
        let readings =
            self.threads.drain(..).flat_map(|it| it.join().expect("a consumer panicked"));
        let readings = readings.collect();
        wait(|| {
            drop_slots(&mut connection).err().map(|it| format!("could not drop a slot ({it})"))
        })?;
        Ok(readings)
    }
}

impl Drop for Consumers {
    fn drop(&mut self) {
        self.goal.store(0, SeqCst);
    }
}

struct Consumer {
    habits: Habits,
    goal: Arc<AtomicU64>,
    reached: u64,
    confirmed: u64,
}

impl Consumer {
    fn run(mut self, endpoints: &[Endpoint]) -> Vec<Reading> {
        let mut readings = Vec::new();
        for endpoint in endpoints.iter().cycle() {
            if self.is_done() {
                break;
            }
            let mut reading = Reading {
                slot: self.habits.slot.into(),
                member: endpoint.member,
                start: if self.habits.keeps_position { self.reached } else { 0 },
                confirmed: self.confirmed,
                commits: Vec::new(),
            };
            // Any error only sends it to the next member. If none will serve it, it never catches up.
            let _ = self.read(endpoint, &mut reading);
            readings.extend((!reading.commits.is_empty()).then_some(reading));
            thread::sleep(RECONNECT_PAUSE);
        }
        readings
    }

    fn is_done(&self) -> bool {
        self.reached >= self.goal.load(SeqCst)
    }

    fn read(&mut self, endpoint: &Endpoint, reading: &mut Reading) -> Result<()> {
        let mut connection = Connection::open_for_replication(endpoint, SILENCE_MAX)?;
        let (slot, high, low) = (&reading.slot, reading.start >> 32, reading.start as u32);
        connection.push_query(&format!("START_REPLICATION SLOT {slot} LOGICAL {high:X}/{low:X}"));
        let (began, mut commit) = (Instant::now(), Commit::default());
        while !self.is_done() && began.elapsed() < self.habits.stay_max {
            connection.flush()?;
            let (kind, body) = connection.next_raw_message()?;
            match (kind, &body[..]) {
                (b'd', [b'k', rest @ ..]) => self.reached = { rest }.try_get_u64()?,
                (b'd', [b'w', rest @ ..]) => {
                    let (mut head, line) = rest.split_at_checked(24).context("a short message")?;
                    if !line.starts_with(b"COMMIT") {
                        commit.add(str::from_utf8(line)?).context("a malformed change")?;
                        continue;
                    }
                    self.reached = head.get_u64();
                    reading
                        .commits
                        .push(Commit { end: self.reached, ..std::mem::take(&mut commit) });
                    if reading.commits.len().is_multiple_of(self.habits.confirms_every) {
                        self.confirm(&mut connection)?;
                    }
                }
                (b'E', _) => bail!("the stream has failed"),
                _ => {}
            }
        }
        Ok(())
    }

    fn confirm(&mut self, connection: &mut Connection) -> Result<()> {
        self.confirmed = self.confirmed.max(self.reached);
        let fields = [self.reached, self.reached, self.reached, 0].map(u64::to_be_bytes);
        CopyData::new(&[b"r", fields.as_flattened(), b"\0"].concat()[..])?
            .write(connection.output());
        Ok(())
    }
}

impl Commit {
    /// Takes in a line of `test_decoding`, such as `table verify.stamps: INSERT: writer[bigint]:7`.
    fn add(&mut self, line: &str) -> Option<()> {
        let column = |name: &str| -> Option<u64> {
            let field = line.split(' ').find(|it| it.split('[').next() == Some(name))?;
            field.rsplit(':').next()?.parse().ok()
        };
        self.changes += usize::from(line.starts_with("table "));
        if line.starts_with("table verify.stamps: INSERT") {
            self.stamps.push(column("writer")?);
        } else if line.starts_with("table verify.receipts: INSERT") {
            let made = Version {
                cell: column("cell")? as u32,
                number: column("number")?,
                writer: column("writer")?,
            };
            self.receipts.push(Receipt {
                made,
                previous: column("previous")?,
                drawn: column("drawn")?,
            });
        }
        Some(())
    }
}
