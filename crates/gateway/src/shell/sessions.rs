//! Ties a session to the role that it logged in as, and ends it when an operator says so.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use interlock_link::{Answer, RoleEvent, SessionAsk};
use parking_lot::Mutex;

use super::event_loop::Command;
use super::process::Process;
use super::{Gateway, now};
use crate::terminations::Terminations;

/// What all loops know about terminated sessions.
#[derive(Default)]
pub struct SharedTerminations {
    record: Mutex<Terminations>,
    /// A copy of the record's count, which spares sessions the lock.
    count: AtomicU64,
}

impl SharedTerminations {
    /// A login reads this before it looks its role up. Any later termination may concern it.
    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }
}

/// What an operator can know one session by.
#[derive(Default)]
pub struct Presence {
    /// The OID of the role that it logged in as, or 0.
    role: Cell<u32>,
    /// The count of terminations that it is known to have survived.
    seen: Cell<u64>,
    last_backend: Cell<Option<BackendUse>>,
    is_terminated: Cell<bool>,
}

/// One lease of a backend.
struct BackendUse {
    process: Weak<Process>,
    number: u64,
}

impl BackendUse {
    fn is_latest_of(&self, pid: i32) -> bool {
        let process = self.process.upgrade();
        process.is_some_and(|it| it.pid.get() == Some(pid) && it.leases.get() == self.number)
    }
}

/// Whom a termination may concern.
#[derive(Clone, Copy)]
pub enum Terminated {
    Role(u32),
    Backend(i32),
}

impl Presence {
    pub fn log_in(&self, role: u32, seen: u64) {
        self.role.set(role);
        self.seen.set(seen);
    }

    pub fn terminate(&self) {
        self.is_terminated.set(true);
    }

    /// Makes `process` this session's own backend, until either of them is next in a lease.
    pub fn lease(&self, process: &Rc<Process>) {
        let number = process.leases.get() + 1;
        process.leases.set(number);
        self.last_backend.set(Some(BackendUse { process: Rc::downgrade(process), number }));
    }

    /// Takes note of a termination, and returns whether the session must be woken to look at it.
    pub fn hear_of(&self, terminated: Terminated) -> bool {
        match terminated {
            Terminated::Role(role) => self.role.get() == role,
            Terminated::Backend(pid) => {
                let last = self.last_backend.take();
                let is_own = last.as_ref().is_some_and(|it| it.is_latest_of(pid));
                self.last_backend.set(last);
                self.is_terminated.set(self.is_terminated.get() || is_own);
                is_own
            }
        }
    }

    /// Whether the session must end. `token` is as for [`Terminations::ends`].
    pub fn is_terminated(&self, all: &SharedTerminations, token: Option<u64>) -> bool {
        if all.count() != self.seen.get() {
            let record = all.record.lock();
            if record.ends(self.role.get(), self.seen.replace(record.count()), token) {
                self.is_terminated.set(true);
            }
        }
        // A convoy has no role, and is never ended in this way.
        self.is_terminated.get() && self.role.get() != 0
    }
}

impl Gateway {
    /// Answers what a backend asks or says about sessions.
    pub fn answer(&self, ask: SessionAsk) -> Answer {
        // Without one there are no sessions.
        let Some(attachment) = self.shared.attachment.read().clone() else { return Answer::Done };
        let terminations = &attachment.terminations;
        match ask {
            SessionAsk::AlteredRoles => {
                return Answer::Roles(terminations.record.lock().altered(now()));
            }
            SessionAsk::MayCommit(pid) if self.shared.doubted.lock().contains(&pid) => {
                let message = "cannot write until this member has checked the login again".into();
                return Answer::Failed { sqlstate: "25006".into(), message };
            }
            SessionAsk::MayCommit(_) => {}
            SessionAsk::BackendTerminated(pid) => self.tell_loops(Terminated::Backend(pid)),
            SessionAsk::Committed(events) => {
                for event in events {
                    let mut record = terminations.record.lock();
                    record.record(event, now());
                    terminations.count.store(record.count(), SeqCst);
                    drop(record);
                    if let RoleEvent::Terminated { role, .. } = event {
                        self.tell_loops(Terminated::Role(role));
                    }
                }
            }
        }
        Answer::Done
    }

    fn tell_loops(&self, terminated: Terminated) {
        for handle in &self.shared.loops {
            if handle.commands.try_send(Command::Terminate(terminated)).is_err() {
                handle.rouse.notify_one();
            }
        }
    }
}
