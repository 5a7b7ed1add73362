//! Has one backend, the deputy, hold the group's strong table locks in this member's PostgreSQL.
//! `extension/src/locks/README.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use interlock_link::{DeputyOrders, DeputyReport, LocalTransaction, TableRequest};
use interlock_locks::Findings;
use interlock_writeset::{Key, codec};
use tokio::task::JoinHandle;

use super::slow_commits::Users;
use crate::apply::monotonic_nanos;
use crate::postgres::Connection;
use crate::state::Shared;
use crate::{Failure, Standing};

/// The deputy looks again after a quarter of the time since its newest request came, within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(20);

/// How long a request waits for this member to catch up with the log, before it is answered all the same.
const CATCH_UP_PATIENCE: Duration = Duration::from_millis(100);

/// How long it waits for the verdicts on this member's write sets. Those of a member that is slow to apply
/// them are in the log by then.
const VERDICTS_PATIENCE: Duration = Duration::from_millis(500);

/// A wait that goes on in the background, and wakes the deputy's task when it is over.
struct Wait {
    is_over: Arc<AtomicBool>,
    began: Instant,
    task: JoinHandle<()>,
}

impl Wait {
    fn begin(shared: &Arc<Shared>, wait: impl Future<Output = ()> + Send + 'static) -> Self {
        let (is_over, locks) = (Arc::new(AtomicBool::new(false)), shared.locks.clone());
        let flag = is_over.clone();
        let task = tokio::spawn(async move {
            wait.await;
            flag.store(true, SeqCst);
            locks.wake_deputy.notify_one();
        });
        Self { is_over, began: Instant::now(), task }
    }

    /// Until all that has been acknowledged anywhere is visible here.
    fn for_barrier(shared: &Arc<Shared>) -> Self {
        let own = shared.clone();
        Self::begin(shared, async move { own.barrier().await })
    }

    fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    fn is_worth_awaiting(&self) -> bool {
        !self.is_over() && self.began.elapsed() < CATCH_UP_PATIENCE
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A request that the deputy has been given.
struct Duty {
    request: TableRequest,
    /// Names the user that stands for its undecided commits. No two requests share one, or each would seem to
    /// wait for the other's jobs.
    number: u32,
    /// For a table that this member has yet to hear of.
    catch_up: Option<Wait>,
    /// For the verdicts on the users whose locks ended with a hand-off.
    verdicts: Option<Wait>,
    /// Those of them whose verdicts may take long.
    slow_commits: Option<Users>,
    /// Its owner has released it. Those who wait for it must see what that one did.
    release: Option<Wait>,
}

pub struct Deputy {
    shared: Arc<Shared>,
    duties: BTreeMap<Key, Duty>,
    last_number: u32,
    newest_came_at: Instant,
    /// Whether PostgreSQL, or the lock manager, may have something that is not among `duties`.
    is_behind: bool,
}

impl Deputy {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            duties: BTreeMap::new(),
            last_number: 0,
            newest_came_at: Instant::now(),
            is_behind: false,
        }
    }

    /// Waits until [`tend`](Self::tend) is due.
    pub async fn due(&self) {
        let pause = (self.newest_came_at.elapsed() / 4).clamp(PAUSE_MIN, PAUSE_MAX);
        tokio::select! {
            () = self.shared.locks.wake_deputy.notified() => {}
            () = tokio::time::sleep(pause), if self.is_behind || !self.duties.is_empty() => {}
        }
    }

    /// Its backend is gone, and so are its locks. They are taken again on the next connection.
    pub fn note_lost(&mut self) {
        self.is_behind = true;
        self.duties.values_mut().for_each(|duty| duty.verdicts = None);
    }

    /// Brings PostgreSQL's locks into line with the lock manager's, and tells that what it finds.
    pub async fn tend(&mut self, connection: &mut Connection) -> Result<(), Failure> {
        let (mut wanted, victims) = self.shared.locks.with(|proxy| {
            (proxy.duties.requests().cloned().collect::<Vec<_>>(), proxy.duties.take_victims())
        });
        // A member that is cut off cannot show a waiter what it has waited for, and must answer `local` reads.
        let serves = matches!(self.shared.standing(), Standing::Online | Standing::Lagging);
        self.is_behind |= !wanted.is_empty();
        let is_replica = self.shared.is_replica();
        if self.duties.is_empty() && !(serves && self.is_behind && !is_replica) {
            return Ok(());
        }
        let has_requests = !wanted.is_empty();
        // No manager tells a replica of the end of the requests that it had as a voter.
        if is_replica {
            wanted.clear();
        }
        self.follow(wanted);
        let seen_at = monotonic_nanos();
        let caught_up: Vec<_> = self.duties.values().map(Duty::has_caught_up).collect();
        let orders = DeputyOrders { victims, ..self.orders() };
        let report = ask(connection, &orders).await?;

        let waiters = report.waiters.iter().map(|it| it.0.pid).filter(|_| !serves);
        for pid in report.entangled.iter().copied().chain(waiters) {
            (self.shared.hooks.preempt)(pid, seen_at, None);
        }
        if !serves {
            self.duties.clear();
            ask(connection, &DeputyOrders { abandons_locks: true, ..DeputyOrders::default() })
                .await?;
        }
        self.is_behind = has_requests;

        let mut findings = Findings { waiters: report.waiters, ..Findings::default() };
        let duties = self.duties.iter_mut().zip(report.requests).zip(caught_up);
        for (((&ticket, duty), found), has_caught_up) in duties {
            if found.has_unknown_table && !has_caught_up {
                duty.catch_up.get_or_insert_with(|| Wait::for_barrier(&self.shared));
            } else if duty.release.is_none() {
                let mut users = found.users;
                // The owner waits only for those who are entered with the answer, so this one is there
                // from the start.
                if duty.awaits_verdicts(&users, &report.hand_offs, &self.shared) {
                    let user = LocalTransaction { pid: connection.pid(), number: duty.number };
                    let jobs = duty.slow_commits.iter().flat_map(Users::jobs);
                    findings.jobs.extend(jobs.map(|job| (user, job)));
                    // In a closed table it also outlasts the users who have come since that answer.
                    let others = users.iter().filter(|_| !duty.request.is_survey);
                    findings.outlasting.extend(others.map(|&other| (user, other)));
                    users.push(user);
                }
                findings.users.insert(ticket, users);
            }
        }
        self.shared.locks.with(|proxy| proxy.report_tables(&findings));
        Ok(())
    }

    fn follow(&mut self, wanted: Vec<TableRequest>) {
        // A duty goes no sooner than the call after its release, however quick that barrier is. The deputy lets go before
        // it takes anything on, so a lock that is passed on would otherwise leave a gap.
        self.duties.retain(|ticket, duty| {
            if duty.release.is_some() || wanted.iter().any(|it| it.ticket == *ticket) {
                return duty.release.as_ref().is_none_or(|it| !it.is_over());
            }
            duty.release = (!duty.request.is_survey).then(|| Wait::for_barrier(&self.shared));
            duty.release.is_some()
        });
        for request in wanted {
            // Those who have waited for a table's last owner go before its next.
            let must_wait = self.duties.values().any(|it| it.is_leaving(&request));
            match self.duties.get_mut(&request.ticket) {
                Some(duty) => duty.release = None,
                None if must_wait => {}
                None => {
                    self.last_number = self.last_number.wrapping_add(1);
                    let duty = Duty {
                        request,
                        number: self.last_number,
                        catch_up: None,
                        verdicts: None,
                        slow_commits: None,
                        release: None,
                    };
                    self.duties.insert(duty.request.ticket, duty);
                    self.newest_came_at = Instant::now();
                }
            }
        }
    }

    fn orders(&self) -> DeputyOrders {
        let released = self.duties.iter().filter(|it| it.1.release.is_some());
        DeputyOrders {
            requests: self.duties.values().map(|it| it.request.clone()).collect(),
            released: released.map(|it| *it.0).collect(),
            workers: self.shared.locks.worker_pids(),
            guests: self.shared.locks.guests.passes(),
            victims: Vec::new(),
            abandons_locks: false,
        }
    }
}

impl Duty {
    fn has_caught_up(&self) -> bool {
        self.catch_up.as_ref().is_some_and(|it| !it.is_worth_awaiting())
    }

    /// Whether it is about to let go of one of the tables of another request.
    fn is_leaving(&self, other: &TableRequest) -> bool {
        let is_shared = |&(key, _): &(Key, _)| other.tables.iter().any(|it| it.0 == key);
        // A member's own lock may be passing to its guest or back, and nobody must get in between.
        let is_passed_on = (self.request.owner.pid == 0) != (other.owner.pid == 0)
            && self.request.member == other.member;
        self.release.as_ref().is_some_and(Wait::is_worth_awaiting)
            && !is_passed_on
            && self.request.tables.iter().any(is_shared)
    }

    /// Whether a user's write set may still lack its verdict.
    fn awaits_verdicts(
        &mut self,
        users: &[LocalTransaction],
        last_hand_offs: &[u32],
        shared: &Arc<Shared>,
    ) -> bool {
        if !self.request.is_survey
            && (!users.is_empty() || self.awaits_hand_offs(last_hand_offs, shared))
        {
            return true;
        }
        let find = || shared.locks.slow_commits.users_of(&self.request);
        !self.slow_commits.get_or_insert_with(find).are_decided()
    }

    fn awaits_hand_offs(&mut self, last_hand_offs: &[u32], shared: &Arc<Shared>) -> bool {
        let verdicts = self.verdicts.get_or_insert_with(|| {
            let decided = shared.locks.hand_offs.await_all(last_hand_offs);
            Wait::begin(shared, async {
                if tokio::time::timeout(VERDICTS_PATIENCE, decided).await.is_err() {
                    tracing::info!(
                        "a table lock goes ahead of commits that still await their verdicts here"
                    );
                }
            })
        });
        !verdicts.is_over()
    }
}

async fn ask(connection: &mut Connection, orders: &DeputyOrders) -> Result<DeputyReport, Failure> {
    connection.call("SELECT interlock.hold_tables($1)", &codec::encode(orders)).await?;
    let report = connection.last_report().await?.and_then(|it| codec::decode(&it).ok());
    report.ok_or_else(|| Failure::PostgresLost("the deputy sent no report".into()))
}
