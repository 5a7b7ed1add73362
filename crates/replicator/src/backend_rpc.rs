//! Answers what running statements ask of the member. See [`interlock_link::Ask`].

use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use interlock_link::{Answer, Ask, LockAsk};
use interlock_writeset::codec;
use nix::fcntl::AT_FDCWD;
use nix::sys::stat::{FchmodatFlags, Mode, fchmodat};
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

use crate::sequences::Proposal;
use crate::state::Shared;
use crate::{CommitError, Failure, Fence, Replicator, history, locks};

/// An ask carries at most a small write set.
const ASK_BYTES_MAX: u32 = 16 << 20;

/// How long to wait when out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub fn listen(socket_dir: &Path, name: &str) -> Result<UnixListener, Failure> {
    let path = socket_dir.join(name);
    let _ = fs::remove_file(&path);
    // PostgreSQL may run as another user. The directory is what keeps everyone else out.
    // The directory belongs to PostgreSQL's user, who could put a link in the socket's place.
    let open = |listener| {
        let (mode, flags) = (Mode::from_bits_truncate(0o777), FchmodatFlags::NoFollowSymlink);
        fchmodat(AT_FDCWD, &path, mode, flags).map(|()| listener).map_err(std::io::Error::from)
    };
    UnixListener::bind(&path)
        .and_then(open)
        .map_err(|error| Failure::Disk(format!("could not listen on {}: {error}", path.display())))
}

/// Each of PostgreSQL's backends has one connection.
pub async fn serve(replicator: Replicator, listener: UnixListener) -> Result<(), Failure> {
    loop {
        let socket = accept(&listener).await;
        let mut backend = Backend { replicator: replicator.clone(), fence: None, proposal: None };
        replicator.shared.spawn(async move {
            let _ = backend.converse(socket).await;
            Ok(())
        });
    }
}

struct Backend {
    replicator: Replicator,
    /// The last fence it raised, which may have fallen since.
    fence: Option<Fence>,
    proposal: Option<Proposal>,
}

impl Backend {
    async fn converse(&mut self, mut socket: UnixStream) -> io::Result<()> {
        loop {
            let frame = read_frame(&mut socket).await?;
            let ask = codec::decode(&frame).map_err(io::Error::other)?;
            let answer = tokio::select! {
                answer = self.answer(ask) => answer,
                // A backend says nothing while it waits, so this is its hanging up.
                _ = socket.read_u8() => return Ok(()),
            };
            let answer = answer.unwrap_or_else(|error| Answer::Failed {
                sqlstate: error.sqlstate().into(),
                message: error.to_string(),
            });
            write_frame(&mut socket, &answer).await?;
        }
    }

    async fn answer(&mut self, ask: Ask<'_>) -> Result<Answer, CommitError> {
        Ok(match ask {
            Ask::BeFresh if self.replicator.fresh() => Answer::Done,
            Ask::Synchronize | Ask::BeFresh => match self.replicator.synchronize().await {
                Ok(()) => Answer::Done,
                Err(why) => Answer::Failed { sqlstate: "57P03".into(), message: why.to_string() },
            },
            Ask::Propose(write_set) => {
                let (verdict, proposal) =
                    Proposal::make(&self.replicator.shared, write_set).await?;
                self.proposal = Some(proposal);
                Answer::Verdict(verdict)
            }
            Ask::AwaitProposal => Answer::Verdict(
                self.proposal.take().ok_or(CommitError::Malformed)?.applied().await?,
            ),
            Ask::Commit(write_set) => {
                let write_set = Bytes::copy_from_slice(write_set);
                Answer::Verdict(self.replicator.commit_for_backend(write_set).await?)
            }
            Ask::Fence { fence, keys } => {
                self.fence.take_if(|old| old.id() != fence);
                let shared = &self.replicator.shared;
                let fence = self.fence.get_or_insert_with(|| Fence::new(shared, fence));
                fence.enclose(keys).await?;
                Answer::Done
            }
            Ask::NarrowFence(keys) => {
                if let Some(fence) = &self.fence {
                    fence.release(keys);
                }
                Answer::Done
            }
            Ask::Rival { since, table, claims } => Answer::Rival(
                history::find_rival(&self.replicator.shared, since, table, claims).await?,
            ),
            Ask::RegisteredAfter => {
                let shared = &self.replicator.shared;
                let (registration, last_commit) = *shared.registered.lock();
                let now = shared.locks.registration();
                let after = |it: interlock_writeset::Position| {
                    if now == registration { it.min(last_commit) } else { it }
                };
                Answer::RegisteredAfter(now.map(|it| after(it.0)))
            }
            Ask::RollBack { pids, seen_at_nanos } => {
                let preempt = &self.replicator.shared.hooks.preempt;
                pids.into_iter().for_each(|pid| _ = preempt(pid, seen_at_nanos, None));
                Answer::Done
            }
            Ask::Outcome(name) => Answer::Outcome(self.replicator.outcome(name).await?),
            Ask::Timeline => Answer::Timeline(*self.replicator.shared.timeline.lock()),
            Ask::Sessions(ask) => (self.replicator.shared.hooks.sessions)(ask).await,
            Ask::CancelJob(job, by) => crate::jobs::cancel(&self.replicator.shared, job, by),
            Ask::Status => Answer::Status((self.replicator.shared.hooks.status)()),
            Ask::IsReplica => Answer::IsReplica(self.replicator.is_replica()),
            Ask::Extensions => (self.replicator.shared.hooks.extensions)().await,
        })
    }
}

/// Serves the connections on which backends ask for locks. See [`LockAsk`].
pub async fn serve_locks(shared: Arc<Shared>, listener: UnixListener) -> Result<(), Failure> {
    loop {
        let (socket, own) = (accept(&listener).await, shared.clone());
        shared.spawn(async move {
            let mut pid = None;
            let _ = converse_about_locks(&own, socket, &mut pid).await;
            pid.inspect(|&pid| own.locks.backend_exited(pid));
            Ok(())
        });
    }
}

async fn converse_about_locks(
    shared: &Shared,
    socket: UnixStream,
    pid: &mut Option<i32>,
) -> io::Result<()> {
    let mut socket = BufReader::new(socket);
    loop {
        let (number, ask): (u64, LockAsk) =
            codec::decode(&read_frame(&mut socket).await?).map_err(io::Error::other)?;
        match &ask {
            LockAsk::Acquire { request, .. } => *pid = Some(request.owner.pid),
            LockAsk::Inherit { to, .. } => *pid = Some(to.pid),
            _ => {}
        }
        let answer = tokio::select! {
            biased;
            answer = locks::stopped_waiters::answer(shared, ask) => answer,
            // The backend has gone on to another ask, or has hung up.
            _ = socket.fill_buf() => continue,
        };
        write_frame(&mut socket, &(number, answer)).await?;
    }
}

async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn read_frame(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = socket.read_u32().await?;
    if length > ASK_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut frame = vec![0; length as usize];
    socket.read_exact(&mut frame).await?;
    Ok(frame)
}

async fn write_frame(
    socket: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> io::Result<()> {
    let body = codec::encode(value);
    socket.write_all(&[&(body.len() as u32).to_be_bytes()[..], &body].concat()).await
}
