//! Serves the requests that running statements make of the member. See [`interlock_link::BackendRpc`].

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use interlock_link::{BackendReply, BackendRpc};
use interlock_writeset::{FenceId, codec};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use crate::{CommitError, CommitGuards, Failure, Fence, Replicator};

/// A request carries at most a small write set.
const RPC_BYTES_MAX: u32 = 16 << 20;

/// How long to wait when out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Makes a socket for backends in PostgreSQL's socket directory, in place of any old one.
pub fn listen(socket_dir: &Path, name: &str) -> Result<UnixListener, Failure> {
    let path = socket_dir.join(name);
    let _ = fs::remove_file(&path);
    // PostgreSQL may run as another user. The directory is what keeps everyone else out.
    let open =
        |listener| fs::set_permissions(&path, Permissions::from_mode(0o777)).map(|()| listener);
    UnixListener::bind(&path)
        .and_then(open)
        .map_err(|error| Failure::Disk(format!("could not listen on {}: {error}", path.display())))
}

/// Accepts backends' connections, and serves each in a task of its own.
pub async fn serve(replicator: Replicator, listener: UnixListener) -> Result<(), Failure> {
    loop {
        let socket = accept(&listener).await;
        let mut backend = RpcConnection { replicator: replicator.clone(), fence: None };
        replicator.shared.spawn(async move {
            let _ = backend.serve(socket).await;
            Ok(())
        });
    }
}

struct RpcConnection {
    replicator: Replicator,
    /// The last fence it raised, which may have fallen since.
    fence: Option<Fence>,
}

impl RpcConnection {
    async fn serve(&mut self, mut socket: UnixStream) -> io::Result<()> {
        loop {
            let frame = read_frame(&mut socket).await?;
            let rpc = codec::decode(&frame).map_err(io::Error::other)?;
            let answer = tokio::select! {
                answer = self.answer(rpc) => answer,
                // A backend says nothing while it waits, so this is its hanging up.
                _ = socket.read_u8() => return Ok(()),
            };
            let answer = answer.unwrap_or_else(|error| BackendReply::Failed {
                sqlstate: error.sqlstate().into(),
                message: error.to_string(),
            });
            write_frame(&mut socket, &answer).await?;
        }
    }

    fn fence(&mut self, id: FenceId) -> &Fence {
        self.fence.take_if(|old| old.id() != id);
        self.fence.get_or_insert_with(|| Fence::new(&self.replicator.shared, id))
    }

    async fn answer(&mut self, rpc: BackendRpc<'_>) -> Result<BackendReply, CommitError> {
        Ok(match rpc {
            BackendRpc::Synchronize => match self.replicator.synchronize().await {
                Ok(()) => BackendReply::Done,
                Err(why) => {
                    BackendReply::Failed { sqlstate: "57P03".into(), message: why.to_string() }
                }
            },
            BackendRpc::Commit(write_set) => BackendReply::Verdict(
                self.replicator
                    .commit(Bytes::copy_from_slice(write_set), CommitGuards::default())
                    .await?,
            ),
            BackendRpc::Fence { fence, keys } => {
                self.fence(fence).enclose(keys).await?;
                BackendReply::Done
            }
            BackendRpc::CloseGates { fence, gate, timeout } => {
                self.fence(fence).close_gates(gate, timeout).await?;
                BackendReply::Done
            }
            BackendRpc::OpenGate(fence) => {
                self.replicator.shared.early_workers.open_gate(fence);
                BackendReply::Done
            }
            BackendRpc::NarrowFence(keys) => {
                if let Some(fence) = &self.fence {
                    fence.release(keys);
                }
                BackendReply::Done
            }
            BackendRpc::TakeOverLocks { fence, pid } => {
                self.replicator.shared.early_workers.take_over(fence, pid).await;
                BackendReply::Done
            }
            BackendRpc::RollBack { pids, seen_at_nanos } => {
                let preempt = &self.replicator.shared.hooks.preempt;
                pids.into_iter().for_each(|pid| _ = preempt(pid, seen_at_nanos, None));
                BackendReply::Done
            }
            BackendRpc::Outcome(name) => {
                BackendReply::Outcome(self.replicator.outcome(name).await?)
            }
            BackendRpc::Timeline => BackendReply::Timeline(*self.replicator.shared.timeline.lock()),
            BackendRpc::Sessions(rpc) => (self.replicator.shared.hooks.sessions)(rpc),
            BackendRpc::CancelJob(job, by) => crate::jobs::cancel(&self.replicator.shared, job, by),
            BackendRpc::Status => BackendReply::Status((self.replicator.shared.hooks.status)()),
            BackendRpc::Extensions => (self.replicator.shared.hooks.extensions)(()).await,
            BackendRpc::Clients { member, request } => {
                (self.replicator.shared.hooks.clients)((member, request)).await
            }
        })
    }
}

/// Waits for a connection, and pauses after an error.
pub async fn accept(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

/// Reads one frame: a length, and that many bytes.
pub async fn read_frame(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = socket.read_u32().await?;
    if length > RPC_BYTES_MAX {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut frame = vec![0; length as usize];
    socket.read_exact(&mut frame).await?;
    Ok(frame)
}

/// Encodes a value, and writes it as one frame.
pub async fn write_frame(
    socket: &mut (impl AsyncWrite + Unpin),
    value: &impl Serialize,
) -> io::Result<()> {
    let body = codec::encode(value);
    socket.write_all(&[&(body.len() as u32).to_be_bytes()[..], &body].concat()).await
}
