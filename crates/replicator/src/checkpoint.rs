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
use interlock_writeset::{FormatVersion, UnsupportedFormat, codec};
use tokio::sync::{mpsc, oneshot};

use crate::postgres::SystemConnection;
use crate::state::ReplicatorState;
use crate::state_machine::StateMachine;
use crate::{FORMATS, Failure};

const FILE_NAME: &str = "checkpoint";

/// The format version follows in two bytes, and the last four are a checksum, in every format.
const MAGIC: [u8; 6] = *b"ILCERT";

/// How often to look whether enough log has been read for another checkpoint.
const POLL: Duration = Duration::from_millis(500);

/// The file is flushed in pieces of this size, so that no flush of the log queues behind it all.
const FLUSH_BYTES: usize = 2 << 20;

/// Asks for a checkpoint now. The reply is the index after which it needs the log, and its bytes.
pub type CheckpointRequest = oneshot::Sender<(Index, Vec<u8>)>;

/// Takes checkpoints as the log grows, and when asked. It also takes one after a raise of the
/// format, so that this member no longer needs a release that reads the older one.
pub async fn keep(
    shared: Arc<ReplicatorState>,
    loaded_format: FormatVersion,
    mut requests: mpsc::Receiver<CheckpointRequest>,
) -> Result<(), Failure> {
    // Every member reads the same log, and should not stop to save it at the same moment.
    let every_bytes = shared.config.checkpoint_bytes / 16 * (16 - shared.config.member.0 % 5);
    let mut read_at_last = 0;
    let mut format_at_last = loaded_format;
    loop {
        let request = tokio::time::timeout(POLL, requests.recv()).await.ok().flatten();
        let read = shared.tally.lock().log_bytes;
        let format = shared.format();
        if request.is_none() && read - read_at_last < every_bytes && format == format_at_last {
            continue;
        }
        read_at_last = read;
        format_at_last = format;
        let taken = take(&shared).await?;
        shared.peer.release(taken.0);
        if let Some(request) = request {
            let _ = request.send(taken);
        }
    }
}

async fn take(shared: &Arc<ReplicatorState>) -> Result<(Index, Vec<u8>), Failure> {
    let Some(machine) = shared.state_machine().await else { return Err(shared.failed().await) };
    shared.applied_through(machine.index).await;
    let mut connection = SystemConnection::open(&shared.config).await?;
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

/// Fails if the checkpoint in `dir` is sound, but in a format that this build does not support.
pub fn check_checkpoint_format(dir: &Path) -> Result<(), UnsupportedFormat> {
    let bytes = fs::read(dir.join(FILE_NAME)).unwrap_or_default();
    split(&bytes).map_or(Ok(()), |(format, _)| FORMATS.check(format))
}

/// The last checkpoint, or the state machine of an empty log if none was ever taken.
pub async fn load(dir: &Path, group: u128) -> Result<StateMachine, Failure> {
    let path = dir.join(FILE_NAME);
    let load = tokio::task::spawn_blocking(move || match fs::read(&path) {
        Ok(bytes) => decode(&bytes),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(StateMachine::of_group(group)),
        Err(error) => Err(Failure::Disk(format!("could not read {}: {error}", path.display()))),
    });
    load.await.map_err(|_| Failure::Stopped)?
}

fn encode(machine: &StateMachine) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.extend(machine.format.0.to_le_bytes());
    codec::encode_into(machine, &mut bytes);
    #[cfg(feature = "next-release")]
    crate::next_release::save_count(machine.format, machine.checked, &mut bytes);
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8]) -> Result<StateMachine, Failure> {
    let damaged = || Failure::Damaged("the certifier's checkpoint is corrupt".into());
    let (format, body) = split(bytes).ok_or_else(damaged)?;
    FORMATS.check(format).map_err(Failure::Format)?;
    #[cfg(feature = "next-release")]
    let (body, checked) = crate::next_release::load_count(format, body);
    let machine = codec::decode(body).map_err(|_| damaged())?;
    #[cfg(feature = "next-release")]
    let machine = StateMachine::with_checked(machine, checked);
    Ok(machine)
}

/// The format and the body of a checkpoint, unless it is corrupt.
fn split(bytes: &[u8]) -> Option<(FormatVersion, &[u8])> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (format, body) = content.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let is_sound = crc32c::crc32c(content) == u32::from_le_bytes(*checksum);
    is_sound.then_some((FormatVersion(u16::from_le_bytes(*format)), body))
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
