//! This member's commands, from their proposal until their replies. Their total size is bounded.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::command::{CommandId, CommandReply, LogCommand};
use crate::locks::KeptLocks;
use crate::state::{ReplicatorState, has_leader};
use crate::{CommitError, ServiceState};

/// This member's commands that are proposed and not yet answered. Further ones wait for room,
/// and a larger one goes alone.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;

/// What a command counts for beyond its own bytes, which bounds their number too.
const COMMAND_OVERHEAD_BYTES: usize = 1 << 10;

/// The next [`CommandId`], for the whole process. A replicator reads the commands of its predecessors again, and
/// must not take them for its own.
static NEXT_COMMAND_ID: AtomicU64 = AtomicU64::new(0);

/// The commands that this process has proposed, and that have not been applied yet.
pub struct InFlight {
    /// One permit for each byte that may still be proposed.
    room: Arc<Semaphore>,
    commands: Mutex<FxHashMap<CommandId, PendingCommand>>,
}

impl Default for InFlight {
    fn default() -> Self {
        Self { room: Arc::new(Semaphore::new(IN_FLIGHT_BYTES_MAX)), commands: Mutex::default() }
    }
}

/// A command that is on its way. It keeps its room until it is seen in the log, even if nobody
/// waits for it any more, because the proposer holds on to it for as long.
struct PendingCommand {
    waiter: Option<oneshot::Sender<CommandReply>>,
    /// None for the end of a job, which is no command of its own.
    room: Option<OwnedSemaphorePermit>,
    /// A write set's locks, which are kept for as long.
    locks: Option<KeptLocks>,
}

/// Draws an id that this process has not used.
pub fn next_command_id() -> CommandId {
    CommandId(NEXT_COMMAND_ID.fetch_add(1, Relaxed))
}

impl ReplicatorState {
    /// Proposes a command, and waits until it is applied here.
    pub async fn submit(&self, command: LogCommand<'_>) -> Result<CommandReply, CommitError> {
        let (bytes, reply) = self.register(next_command_id(), command, None).await?;
        self.peer.propose(bytes);
        reply.await.map_err(|_| CommitError::Unknown)
    }

    /// Encodes a command, waits until there is room for it, and enters it as in flight. The caller
    /// must then propose the bytes. The receiver gets its reply, or fails if that can no longer be
    /// learned.
    pub async fn register(
        &self,
        command_id: CommandId,
        command: LogCommand<'_>,
        locks: Option<KeptLocks>,
    ) -> Result<(Bytes, oneshot::Receiver<CommandReply>), CommitError> {
        let bytes = command.encode(command_id);
        let room = self.admit(bytes.len()).await.map_err(CommitError::Refused)?;
        let (waiter, reply) = oneshot::channel();
        {
            // Checked under the lock, so that `abandon_in_flight` either finds this command or is seen here.
            let mut in_flight = self.in_flight.commands.lock();
            match self.service_state() {
                ServiceState::Online => {}
                service_state => return Err(CommitError::Refused(service_state)),
            }
            in_flight.insert(
                command_id,
                PendingCommand { waiter: Some(waiter), room: Some(room), locks },
            );
        }
        Ok((bytes, reply))
    }

    /// Waits for an answer that the log will address to `command_id`. As with [`register`](Self::register),
    /// the receiver fails if that can no longer be learned.
    /// `locks` are kept until the answer comes, whether or not anybody still waits for it.
    pub fn expect_answer(
        &self,
        command_id: CommandId,
        locks: Option<KeptLocks>,
    ) -> oneshot::Receiver<CommandReply> {
        let (waiter, reply) = oneshot::channel();
        let mut in_flight = self.in_flight.commands.lock();
        let waiter = (self.service_state() == ServiceState::Online).then_some(waiter);
        in_flight.insert(command_id, PendingCommand { waiter, room: None, locks });
        reply
    }

    /// Waits for room, and for a leader: a command that was never proposed can be refused
    /// cleanly if this turns out to be a minority side.
    async fn admit(&self, bytes: usize) -> Result<OwnedSemaphorePermit, ServiceState> {
        let cost = (bytes + COMMAND_OVERHEAD_BYTES).min(IN_FLIGHT_BYTES_MAX) as u32;
        if self.has_leader.load(Relaxed)
            && let Ok(room) = self.in_flight.room.clone().try_acquire_many_owned(cost)
        {
            return Ok(room);
        }
        let ready = async {
            let room = self.in_flight.room.clone().acquire_many_owned(cost).await.ok()?;
            self.peer.status().wait_for(has_leader).await.ok()?;
            Some(room)
        };
        tokio::select! {
            biased;
            service_state = self.out_of_service() => Err(service_state),
            room = ready => room.ok_or(ServiceState::Stopped),
        }
    }

    /// Gives each of these commands its reply, and frees its room and its locks.
    pub fn answer(&self, replies: impl ExactSizeIterator<Item = (CommandId, CommandReply)>) {
        if replies.len() == 0 {
            return;
        }
        let found: Vec<_> = {
            let mut in_flight = self.in_flight.commands.lock();
            replies
                .filter_map(|(command_id, reply)| Some((in_flight.remove(&command_id)?, reply)))
                .collect()
        };
        for (command, reply) in found {
            // The waiter would release them too, but from a thread that must wake this one to send.
            if let (Some(locks), Some(_), CommandReply::Verdict(verdict)) =
                (command.locks, &command.room, &reply)
            {
                locks.release(*verdict);
            }
            if let Some(waiter) = command.waiter {
                let _ = waiter.send(reply);
            }
        }
    }

    /// Tells everyone who waits for a verdict that it is unknown.
    pub fn abandon_in_flight(&self) {
        self.in_flight.commands.lock().values_mut().for_each(|command| command.waiter = None);
    }

    /// How many commands have been proposed and not yet answered.
    pub fn in_flight_count(&self) -> usize {
        self.in_flight.commands.lock().values().filter(|command| command.room.is_some()).count()
    }

    /// Proposes a command that nobody waits for. It takes no room, since each such command only
    /// follows up on one that did.
    pub fn propose_unanswered(&self, command: LogCommand) {
        self.peer.propose(command.encode(next_command_id()));
    }
}
