//! Workers that hold a transaction's table locks on this member while its own backend does not: from
//! its hand-off on the origin, and from its gates elsewhere. See `extension/src/schema/claims/lock_transfer.rs`.
//!
//! Appliers and trials pass such a worker, until it becomes the worker of its own job. This is only
//! for progress. If there is none at the trial, a new one queues for the locks.

use std::sync::{Arc, OnceLock, Weak};

use interlock_certifier::{Certifier, FenceChange};
use interlock_writeset::{FenceId, Key, Position, WriteSet, codec};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use super::gates::{FenceEvent, Gate, GateReport};
use crate::ServiceState;
use crate::jobs::{WorkerBackend, WorkerContext};
use crate::state::ReplicatorState;

/// Each takes a backend, and another for its gate. Further transactions go without.
const EARLY_WORKERS_MAX: usize = 8;

/// One that falls behind by this many orders is ended.
const ORDERS_MAX: usize = 64;

enum WorkerOrder {
    CloseGate(Gate),
    /// Keep the gate's locks.
    KeepGate,
    /// Open the gate, and release the tables with these keys.
    Release(Vec<Key>),
    /// Take the locks of this backend, and then drop the sender.
    TakeOver(i32, oneshot::Sender<()>),
    Claim(oneshot::Sender<WorkerBackend>),
}

/// Dropping it rolls the worker back.
struct WorkerHandle {
    orders: mpsc::Sender<WorkerOrder>,
    /// The position by which its transaction's reservation had ended.
    ends_at: Option<Position>,
}

/// This member's early workers, each by the fence of its transaction.
#[derive(Default)]
pub struct EarlyWorkers {
    pub context: OnceLock<Weak<WorkerContext>>,
    open: Mutex<FxHashMap<FenceId, WorkerHandle>>,
}

impl EarlyWorkers {
    /// Has a worker take a backend's locks, and returns once it has them or has failed.
    pub async fn take_over(&self, fence: FenceId, pid: i32) {
        let (done, taken) = oneshot::channel();
        self.order(fence, WorkerOrder::TakeOver(pid, done));
        let _ = taken.await;
    }

    /// Ends this member's gate for a fence, and so releases its locks.
    pub fn open_gate(&self, fence: FenceId) {
        self.order(fence, WorkerOrder::Release(Vec::new()));
    }

    /// The backend that holds the locks of the job with this write set, if there still is one.
    pub async fn claim(&self, write_set: &[u8]) -> Option<WorkerBackend> {
        if self.open.lock().is_empty() {
            return None;
        }
        let fence = codec::decode::<WriteSet>(write_set).ok()?.fence?;
        let (trial, backend) = oneshot::channel();
        self.order(fence, WorkerOrder::Claim(trial));
        backend.await.ok()
    }

    /// Takes in a command of the log. `is_own` if this process proposed it.
    pub fn learn(
        &self,
        shared: &Arc<ReplicatorState>,
        fence: FenceId,
        at: Position,
        is_own: bool,
        event: FenceEvent,
    ) {
        let order = match event {
            FenceEvent::Close { pid, locks, may_wait, .. } => {
                let report = GateReport { shared: shared.clone(), fence, at, has_refused: false };
                WorkerOrder::CloseGate(Gate {
                    report,
                    client: is_own.then_some(pid),
                    locks,
                    may_wait,
                })
            }
            FenceEvent::Changed(FenceChange::Extend(_)) if !is_own => WorkerOrder::KeepGate,
            FenceEvent::Changed(FenceChange::Narrow(keys)) => WorkerOrder::Release(keys),
            _ => return,
        };
        self.order(fence, order);
    }

    /// Ends the workers of the transactions that are over, once their commits are visible. A member
    /// that does not hear the log keeps none.
    pub fn retire(&self, shared: &ReplicatorState, certifier: &Certifier, applied: Position) {
        self.open.lock().retain(|&fence, handle| {
            if certifier.reservations().iter().all(|it| it.fence != Some(fence)) {
                handle.ends_at.get_or_insert(certifier.position());
            }
            handle.ends_at.is_none_or(|end| end > applied)
                && shared.service_state() != ServiceState::Minority
        });
    }

    fn order(&self, fence: FenceId, order: WorkerOrder) {
        let Some(context) = self.context.get().and_then(Weak::upgrade) else { return };
        let mut open = self.open.lock();
        let may_begin = matches!(order, WorkerOrder::CloseGate(_) | WorkerOrder::TakeOver(..))
            && open.len() < EARLY_WORKERS_MAX
            && context.shared.service_state() == ServiceState::Online;
        if may_begin && !open.contains_key(&fence) {
            let (orders, received) = mpsc::channel(ORDERS_MAX);
            open.insert(fence, WorkerHandle { orders, ends_at: None });
            let worker = EarlyWorker { context: context.clone(), fence, holder: None, gate: None };
            context.shared.spawn(async move {
                worker.run(received).await;
                Ok(())
            });
        }
        if open.get(&fence).is_some_and(|it| it.orders.try_send(order).is_err()) {
            open.remove(&fence);
        }
    }
}

struct EarlyWorker {
    context: Arc<WorkerContext>,
    fence: FenceId,
    /// Has the locks of the transaction's earlier statements.
    holder: Option<WorkerBackend>,
    /// Has or wants those of its present statement.
    gate: Option<WorkerBackend>,
}

impl EarlyWorker {
    async fn run(mut self, mut orders: mpsc::Receiver<WorkerOrder>) {
        let mut closing: Option<Gate> = None;
        loop {
            let keep_gate = async {
                if let Some(gate) = closing.take() {
                    gate.keep(&self.context, &mut self.gate).await;
                }
            };
            let watch_holder = async {
                if let Some(holder) = &mut self.holder {
                    holder.lost().await;
                    self.holder = None;
                }
            };
            let idle = async {
                tokio::join!(keep_gate, watch_holder);
                std::future::pending().await
            };
            let order = tokio::select! {
                biased;
                never = idle => never,
                order = orders.recv() => order,
            };
            // A gate that is still queued has not been waited for, and is of no more use.
            let gate = self.gate.take().filter(WorkerBackend::is_idle);
            match order {
                Some(WorkerOrder::CloseGate(gate)) => closing = Some(gate),
                Some(WorkerOrder::KeepGate) => self.keep(gate).await,
                Some(WorkerOrder::Release(keys)) if keys.is_empty() => {}
                Some(WorkerOrder::Release(keys)) => {
                    self.call("SELECT interlock.release_locks($1)", &codec::encode(&keys)).await;
                }
                Some(WorkerOrder::TakeOver(pid, _done)) => self.take_over(pid).await,
                Some(WorkerOrder::Claim(trial)) => {
                    return self.holder.map_or((), |holder| drop(trial.send(holder)));
                }
                None => return,
            }
        }
    }

    async fn keep(&mut self, gate: Option<WorkerBackend>) {
        let Some(mut gate) = gate else { return };
        if self.holder.is_some() {
            return self.take_over(gate.connection().pid()).await;
        }
        self.holder.insert(gate).work_for(&self.context.shared, self.fence.key());
    }

    async fn take_over(&mut self, pid: i32) {
        if self.holder.is_none() {
            let Ok(backend) = WorkerBackend::begin(&self.context, Position::FUTURE).await else {
                return;
            };
            self.holder.insert(backend).work_for(&self.context.shared, self.fence.key());
        }
        self.call("SELECT interlock.take_over_locks($1)", &codec::encode(&pid)).await;
    }

    /// Has the holder run a statement that waits for nobody. If that fails, its locks are given up.
    async fn call(&mut self, query: &str, argument: &[u8]) {
        if let Some(holder) = &mut self.holder
            && !holder.call(query, argument).await.unwrap_or(false)
        {
            self.holder = None;
        }
    }
}
