//! Gates, by which a statement gets its table locks on every member before it runs.
//!
//! A gate is a backend that queues for those locks in its own PostgreSQL, and does nothing else. So it
//! waits for the table's present users, and later ones wait behind it, just as on one server.
//! See `extension/src/schema/README.md`. This is only for progress: any member may go without.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use interlock_certifier::{FenceChange, Roster};
use interlock_locks::CycleBreak;
use interlock_writeset::{FenceId, MemberId, Position};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::command::{CommandId, CommandReply, GateCommand, LogCommand};
use crate::jobs::{WorkerBackend, WorkerContext};
use crate::postgres::BackendEvent;
use crate::state::ReplicatorState;
use crate::{Failure, JobError};

/// A gate is first checked for a lock wait after the shorter time. The pause then doubles.
const POLL_MIN: Duration = Duration::from_millis(1);
const POLL_MAX: Duration = Duration::from_millis(25);

/// A member that neither gets the locks nor finds anybody in their way is waited for this long.
/// If all of its PostgreSQL is frozen, it steps aside sooner.
const STALL_MAX: Duration = Duration::from_secs(5);

/// How long a gate waits for the verdicts on transactions that have left their backends.
const HAND_OFF_PATIENCE: Duration = Duration::from_secs(1);

/// What a command of the log did to a fence.
pub enum FenceEvent {
    Changed(FenceChange),
    /// `members` are those that are registered.
    Close {
        pid: i32,
        locks: Bytes,
        may_wait: bool,
        members: Vec<MemberId>,
    },
    Closed {
        at: Position,
        member: MemberId,
        has_refused: bool,
    },
}

/// This member's statements that wait for their gates.
#[derive(Default)]
pub struct GateWaits(Vec<GateWait>);

struct GateWait {
    fence: FenceId,
    at: Position,
    command_id: CommandId,
    awaited: Vec<MemberId>,
    is_refused: bool,
}

impl GateWaits {
    /// Takes in a command about a fence. `command_id` is set if this process proposed it.
    pub fn learn(
        &mut self,
        fence: FenceId,
        at: Position,
        command_id: Option<CommandId>,
        event: &FenceEvent,
    ) {
        if let (FenceEvent::Close { members, .. }, Some(command_id)) = (event, command_id) {
            return self.0.push(GateWait {
                fence,
                at,
                command_id,
                awaited: members.clone(),
                is_refused: false,
            });
        }
        for closing in self.0.iter_mut().filter(|it| it.fence == fence) {
            match *event {
                FenceEvent::Closed { at, member, has_refused } if at == closing.at => {
                    closing.awaited.retain(|&it| it != member);
                    closing.is_refused |= has_refused;
                }
                FenceEvent::Changed(_) => closing.awaited.clear(),
                _ => {}
            }
        }
    }

    /// Replies to the statements whose gates have closed or been refused. Members that lag or have
    /// restarted are not waited for.
    pub fn answer(&mut self, shared: &ReplicatorState, roster: &Roster) {
        if self.0.is_empty() {
            return;
        }
        let online = shared.group_view().online;
        let ended = self.0.extract_if(.., |closing| {
            closing.awaited.retain(|&it| online.contains(&it) && roster.has_since(it, closing.at));
            closing.is_refused || closing.awaited.is_empty()
        });
        let refusal = || JobError::new("55P03", "could not obtain lock on relation", None).into();
        let reply = |is_refused| {
            if is_refused { CommandReply::Aborted(refusal()) } else { CommandReply::Done }
        };
        shared.answer(
            Vec::from_iter(ended.map(|it| (it.command_id, reply(it.is_refused)))).into_iter(),
        );
    }
}

/// This member's part in one `Close`.
pub struct Gate {
    pub report: GateReport,
    /// The backend of the statement, if that is on this member.
    pub client: Option<i32>,
    pub locks: Bytes,
    pub may_wait: bool,
}

/// Tells the origin, when it is dropped, not to wait for this member any longer, whether or not its
/// gate has the locks.
pub struct GateReport {
    pub shared: Arc<ReplicatorState>,
    pub fence: FenceId,
    pub at: Position,
    pub has_refused: bool,
}

impl Drop for GateReport {
    fn drop(&mut self) {
        let closed = GateCommand::Closed { at: self.at, has_refused: self.has_refused };
        self.shared.propose_unanswered(LogCommand::Gate(self.fence, closed));
    }
}

impl Gate {
    /// Opens a backend in `slot`, and has it take the locks. Returns only if that fails.
    pub async fn keep(self, context: &Arc<WorkerContext>, slot: &mut Option<WorkerBackend>) {
        let key = self.report.fence.key();
        let mut breaks = context.shared.locks.breaks.subscribe();
        let begun = timeout(STALL_MAX, WorkerBackend::begin(context, Position::FUTURE)).await;
        let Ok(Ok(backend)) = begun else { return };
        let backend = slot.insert(backend);
        backend.be_gate_for(&context.shared, key);
        let gate = backend.connection().pid();
        let stay = async {
            if self.close(context, backend).await.unwrap_or(false) {
                backend.lost().await;
            }
        };
        let admit = async {
            loop {
                if let Ok(CycleBreak::Admit { key: behind, pid }) = breaks.recv().await
                    && behind == key
                {
                    let _ = context.blockers.admit(pid, &[gate], None).await;
                }
            }
        };
        tokio::select! {
            () = stay => {}
            () = admit => {}
        }
        *slot = None;
    }

    /// Says whether the backend has got the locks.
    async fn close(
        mut self,
        context: &WorkerContext,
        backend: &mut WorkerBackend,
    ) -> Result<bool, Failure> {
        let gate = backend.connection().pid();
        let mut pause = POLL_MIN;
        backend.send("SELECT interlock.close_gate($1)", &self.locks).await?;
        let mut deadline = Instant::now() + STALL_MAX;
        loop {
            let look = async {
                tokio::select! {
                    biased;
                    event = backend.next() => return event.map(Err),
                    () = sleep(pause) => {}
                }
                context.blockers.has_users_in_way(gate, self.client).await.map(Ok)
            };
            let Ok(seen) = timeout_at(deadline, look).await else { return Ok(false) };
            match seen? {
                Ok(true) if !self.may_wait => {
                    self.report.has_refused = true;
                    return Ok(false);
                }
                Ok(true) => deadline = Instant::now() + STALL_MAX,
                Err(BackendEvent::Error(_)) => return Ok(false),
                Err(BackendEvent::Ready) => break,
                Ok(false) | Err(_) => {}
            }
            pause = POLL_MAX.min(2 * pause);
        }
        // The last users let go of their locks as they handed off, and must reach the log first.
        let decided = async {
            for xid in context.blockers.hand_offs().await.unwrap_or_default() {
                context.shared.locks.hand_offs.await_verdict(xid).await;
            }
        };
        let _ = timeout(HAND_OFF_PATIENCE, decided).await;
        Ok(true)
    }
}
