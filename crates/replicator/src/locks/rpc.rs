//! Serves the socket on which backends request and release locks. See [`LockRpc`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use interlock_link::{LockRefusal, LockReply, LockRequest, LockRpc};
use interlock_locks::Proxy;
use interlock_peer::LocalSocket;
use interlock_writeset::codec;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

use crate::backend_rpc::{accept, read_frame, write_frame};
use crate::state::ReplicatorState;
use crate::{CommitError, Failure, ServiceState};

/// Most requests for locks fit in this.
const LOCK_BUFFER_BYTES: usize = 1 << 10;

/// Serves the connections on which backends ask for locks. See [`LockRpc`].
pub async fn serve(shared: Arc<ReplicatorState>, listener: UnixListener) -> Result<(), Failure> {
    loop {
        let socket = accept(&listener).await;
        let own = shared.clone();
        shared.spawn(async move {
            let mut pid = None;
            let _ = serve_lock_connection(&own, socket, &mut pid).await;
            if let Some(pid) = pid {
                own.locks.backend_exited(pid);
            }
            Ok(())
        });
    }
}

async fn serve_lock_connection(
    shared: &ReplicatorState,
    socket: UnixStream,
    pid: &mut Option<i32>,
) -> io::Result<()> {
    let mut socket = BufReader::with_capacity(LOCK_BUFFER_BYTES, LocalSocket::new(socket)?);
    loop {
        let (number, rpc): (u64, LockRpc) =
            codec::decode(&read_frame(&mut socket).await?).map_err(io::Error::other)?;
        if let LockRpc::Acquire { request, .. } = &rpc {
            *pid = Some(request.owner.pid);
        }
        if let LockRpc::NoteWrite { owner, key } = rpc {
            shared.locks.note_write(owner, number, key);
            continue;
        }
        let answer = tokio::select! {
            biased;
            answer = answer(shared, rpc) => answer,
            // The backend has gone on to another call, or has hung up.
            _ = socket.fill_buf() => continue,
        };
        write_frame(&mut socket, &(number, answer)).await?;
    }
}

/// Answers a request, unless it times out or the member leaves service first. The proxy hears of it
/// when this is first polled.
pub(super) async fn answer(shared: &ReplicatorState, rpc: LockRpc) -> LockReply {
    let locks = &shared.locks;
    let service_state = shared.service_state();
    let timeout = match rpc {
        LockRpc::Acquire { timeout, .. } | LockRpc::AwaitVerdict { timeout, .. } => timeout,
        _ => None,
    };
    let answer = async {
        match rpc {
            // A member that is cut off must assume that the others have taken its locks.
            LockRpc::Registration => {
                let serves = matches!(service_state, ServiceState::Online | ServiceState::Lagging);
                LockReply::Registration(locks.proxy.lock().registration().filter(|_| serves))
            }
            // With no manager in reach, requests would pile up in the proxy.
            LockRpc::Release(release) if service_state != ServiceState::Online => {
                locks.with(|proxy| proxy.release(release));
                LockReply::Released
            }
            _ if service_state != ServiceState::Online => refusal(service_state),
            LockRpc::Acquire { request, with_barrier, .. } => {
                acquire(shared, request, with_barrier).await
            }
            LockRpc::NoteWrite { .. } => unreachable!("it is not answered"),
            LockRpc::Release(release) => locks.release_and_confirm(release).await,
            LockRpc::List => locks.request(Proxy::list).await,
            LockRpc::AwaitVerdict { xid, .. } => {
                LockReply::Decided(!locks.hand_offs.await_verdict(xid).await)
            }
            LockRpc::IsDecided { xid } => LockReply::Decided(locks.hand_offs.is_decided(xid).await),
        }
    };
    let expiry = async { tokio::time::sleep(timeout.unwrap_or_default()).await };
    tokio::select! {
        biased;
        answer = answer => answer,
        service_state = shared.out_of_service() => refusal(service_state),
        () = expiry, if timeout.is_some() => LockReply::Refused(LockRefusal::TimedOut),
    }
}

async fn acquire(shared: &ReplicatorState, request: LockRequest, with_barrier: bool) -> LockReply {
    let is_backend = request.owner.is_backend();
    let answer = shared.locks.request(|proxy, waiter| proxy.acquire(request, waiter));
    if with_barrier {
        shared.barrier().await;
    }
    let mut answer = answer.await;
    if let LockReply::Granted(grant) = &mut answer {
        grant.visible = grant.visible.max(shared.applied.borrow().position);
        if is_backend && grant.has_waited {
            shared.locks.has_waited.store(true, Relaxed);
        }
    }
    answer
}

fn refusal(service_state: ServiceState) -> LockReply {
    let error = CommitError::Refused(service_state);
    let (sqlstate, message) = (error.sqlstate().into(), error.to_string());
    LockReply::Refused(LockRefusal::Failed { sqlstate, message })
}
