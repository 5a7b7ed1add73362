//! Saves the state machine, so that the log before it can be trimmed.
//!
//! A checkpoint is written only once PostgreSQL has flushed everything before it. So whatever
//! PostgreSQL forgets in a crash lies after the checkpoint, and is still in the log.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use interlock_peer::Index;
use interlock_writeset::{Position, codec};
use tokio::sync::{mpsc, oneshot};

use crate::apply::Task;
use crate::format::{StateMachine5, StateMachine6};
use crate::postgres::Connection;
use crate::state::Shared;
use crate::state_machine::StateMachine;
use crate::{FORMAT_NEWEST, Failure};

const FILE_NAME: &str = "checkpoint";

/// It is followed by one byte, the format.
const MAGIC: &[u8] = b"ILCERT\0";

/// Format 5 wrote this for that byte.
const FORMAT_5: u32 = 3;

/// How often to look whether enough log has been read for another checkpoint.
const POLL: Duration = Duration::from_millis(500);

/// A restart certifies at most this much log again. Each checkpoint writes the whole history, so
/// it should not come much more often.
const SPACING_BYTES_MAX: u64 = 256 << 20;

/// The file is flushed in pieces of this size, so that no flush of the log queues behind it all.
const FLUSH_BYTES: usize = 2 << 20;

/// Log that is read at one go for [`rebuild`], on a thread that has other work too.
const REBUILD_READ_BYTES: usize = 128 << 10;

pub type Request = oneshot::Sender<(Index, Vec<u8>)>;

/// Takes checkpoints as the log grows, and when asked.
pub async fn keep(
    shared: Arc<Shared>,
    mut requests: mpsc::Receiver<Request>,
) -> Result<(), Failure> {
    let mut read_at_last = 0;
    loop {
        let request = tokio::time::timeout(POLL, requests.recv()).await.ok().flatten();
        let read = shared.tally.lock().log_bytes;
        // A full log takes nothing more, and so would never reach the spacing.
        let may_free_room = read > read_at_last
            && shared.peer.status().borrow().is_full
            && shared.peer.room().is_log_to_blame;
        if request.is_none() && !may_free_room && read - read_at_last < spacing_bytes(&shared) {
            continue;
        }
        read_at_last = read;
        let taken = take(&shared).await?;
        shared.peer.release(taken.0);
        if let Some(request) = request {
            let _ = request.send(taken);
        }
    }
}

/// How much log is read between two checkpoints. The log cannot be trimmed past the last, so this is
/// well under its retention.
fn spacing_bytes(shared: &Shared) -> u64 {
    let bytes = (shared.peer.log_figures().retention_bytes / 4).clamp(1, SPACING_BYTES_MAX);
    // Every member reads the same log, and should not stop to save it at the same moment.
    bytes / 16 * (16 - shared.config.member.0 % 5)
}

async fn take(shared: &Arc<Shared>) -> Result<(Index, Vec<u8>), Failure> {
    let Some(machine) = shared.machine().await else { return Err(shared.failed().await) };
    shared.applied_through(machine.index).await;
    let mut connection = Connection::open(&shared.config).await?;
    let durable = connection.position("SELECT interlock.flush()").await?;
    assert!(durable >= machine.stored, "flushed {durable}, but had applied {}", machine.stored);

    let dir = shared.config.dir.clone();
    // Whoever stops the replicator may replace the directory next, so it waits for this write.
    let running = shared.running();
    let save = tokio::task::spawn_blocking(move || {
        let _running = running;
        let bytes = encode(&machine);
        install_checkpoint(&dir, &bytes).map(|()| (machine.log_needed_after(), bytes))
    });
    let saved = save.await.map_err(|_| Failure::Stopped)?;
    saved.map_err(|error| Failure::Disk(format!("could not write a checkpoint: {error}")))
}

/// The latest checkpoint that PostgreSQL is not behind, for a member whose state machine has run ahead of
/// a commit that it cannot apply. It is worked out anew from the last one, and is not stored.
pub async fn rebuild(shared: &Shared) -> Result<(Index, Vec<u8>), Failure> {
    let mut machine = load(&shared.config.dir, shared.config.group).await?;
    let mut connection = Connection::open(&shared.config).await?;
    let durable = connection.position("SELECT interlock.flush()").await?;
    let readable = shared.peer.log_figures().readable;
    // A state machine cannot step back, so a copy finds out how far to go.
    let last = read_on(shared, &mut machine.clone(), readable, durable).await?;
    read_on(shared, &mut machine, last, durable).await?;
    assert!(durable >= machine.stored, "flushed {durable}, but had applied {}", machine.stored);
    Ok((machine.log_needed_after(), encode(&machine)))
}

/// Reads up to the entry `last`, or to the first that needs more than `durable`. Returns the last
/// that does not.
async fn read_on(
    shared: &Shared,
    machine: &mut StateMachine,
    last: Index,
    durable: Position,
) -> Result<Index, Failure> {
    let unreadable = |error: &dyn std::error::Error| Failure::Log(error.to_string());
    let mut reader = shared.peer.reader(machine.index);
    while machine.index < last {
        let entries = reader.next(REBUILD_READ_BYTES).await.map_err(|error| unreadable(&error))?;
        for entry in entries.iter().take_while(|entry| entry.index <= last) {
            let before = machine.index;
            machine.read(entry, drop)?;
            if machine.stored > durable {
                return Ok(before);
            }
        }
        machine.certifier.take_forgotten();
        tokio::task::yield_now().await;
    }
    Ok(machine.index)
}

/// Makes `bytes`, as another member's [`Replicator::checkpoint`](crate::Replicator::checkpoint)
/// returned them, the checkpoint in `dir`. A crash leaves either the old one or the new.
pub fn install_checkpoint(dir: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let draft = dir.join(FILE_NAME).with_extension("new");
    let mut file = File::create(&draft)?;
    for piece in bytes.chunks(FLUSH_BYTES) {
        file.write_all(piece)?;
        file.sync_data()?;
    }
    fs::rename(&draft, dir.join(FILE_NAME))?;
    File::open(dir)?.sync_all()
}

/// The index after which the checkpoint in `dir` needs the log, or `None` if it cannot be read.
pub fn checkpoint_index(dir: &Path) -> Option<Index> {
    match fs::read(dir.join(FILE_NAME)) {
        Ok(bytes) => Some(decode(&bytes).ok()?.log_needed_after()),
        Err(error) => (error.kind() == io::ErrorKind::NotFound).then_some(0),
    }
}

/// Whether the member that made this checkpoint had shed a job that is open in it.
pub fn checkpoint_sheds(bytes: &[u8]) -> bool {
    decode(bytes).is_ok_and(|it| it.jobs.open().iter().any(|job| job.source.is_shed()))
}

/// The last checkpoint, or the state machine of an empty log if none was ever taken.
pub async fn load(dir: &Path, group: u128) -> Result<StateMachine, Failure> {
    let dir = dir.to_owned();
    let load = tokio::task::spawn_blocking(move || read(&dir, group));
    load.await.map_err(|_| Failure::Stopped)?
}

fn read(dir: &Path, group: u128) -> Result<StateMachine, Failure> {
    let path = dir.join(FILE_NAME);
    match fs::read(&path) {
        Ok(bytes) => decode(&bytes),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(StateMachine::of_group(group)),
        Err(error) => Err(Failure::Disk(format!("could not read {}: {error}", path.display()))),
    }
}

/// How far a database must be to hold every commit in the log of a member that is not running.
pub fn last_logged_commit(dir: &Path, log_dir: &Path, group: u128) -> Result<Position, Failure> {
    let mut machine = read(dir, group)?;
    let (mut last, mut is_whole) = (machine.stored, true);
    let inspected = interlock_peer::inspect_entries(log_dir, machine.index, |entry| {
        let read = machine.read(entry, |step| match step.effect.task {
            Some(Task::Apply(work)) if !work.changes.is_empty() || work.job.is_some() => {
                last = step.position;
            }
            _ => {}
        });
        is_whole &= read.is_ok();
    });
    inspected.map_err(|error| Failure::Log(error.to_string()))?;
    is_whole.then_some(last).ok_or_else(|| Failure::Log("an entry is malformed".into()))
}

fn encode(machine: &StateMachine) -> Vec<u8> {
    let mut bytes = [MAGIC, &[machine.format() as u8]].concat();
    codec::encode_into(machine, &mut bytes);
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8]) -> Result<StateMachine, Failure> {
    let damaged = || Failure::Damaged("the certifier's checkpoint is corrupt".into());
    let (content, checksum) = bytes.split_last_chunk().ok_or_else(damaged)?;
    if crc32c::crc32c(content) != u32::from_le_bytes(*checksum) {
        return Err(damaged());
    }
    let parts = content.strip_prefix(MAGIC).and_then(<[u8]>::split_first);
    match parts.map(|(&format, body)| (format.into(), body)) {
        Some((format, _)) if format > FORMAT_NEWEST => Err(Failure::Format(format)),
        Some((raised_to @ 7.., body)) => {
            Ok(StateMachine { raised_to, ..codec::decode(body).map_err(|_| damaged())? })
        }
        Some((6, body)) => codec::decode(body).map(StateMachine6::into).map_err(|_| damaged()),
        Some((FORMAT_5, body)) => {
            codec::decode(body).map(StateMachine5::into).map_err(|_| damaged())
        }
        _ => Err(Failure::Disk("the certifier's checkpoint was written by another version".into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_checkpoint_comes_back_whole_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        let mut machine = load(dir.path(), 1).await.unwrap();
        machine.stored = machine.certifier.advance();
        let bytes = encode(&machine);
        install_checkpoint(dir.path(), &bytes).unwrap();
        assert_eq!(load(dir.path(), 1).await.unwrap().stored, machine.stored);

        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert!(matches!(decode(&flipped), Err(Failure::Damaged(_))));
            assert!(matches!(decode(&bytes[..at]), Err(Failure::Damaged(_))));
        }
    }
}
