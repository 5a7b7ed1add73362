//! Ties a session to the role that it logged in as, and ends it when an operator says so.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use interlock_link::{Answer, RoleEvent, SessionAsk};
use parking_lot::Mutex;

use super::directory::{self, Signal};
use super::event_loop::Command;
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
    is_terminated: Cell<bool>,
}

impl Presence {
    pub fn log_in(&self, role: u32, seen: u64) {
        self.role.set(role);
        self.seen.set(seen);
    }

    pub fn terminate(&self) {
        self.is_terminated.set(true);
    }

    pub fn is_of(&self, role: u32) -> bool {
        self.role.get() == role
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
    pub async fn answer(self, ask: SessionAsk) -> Answer {
        // Without one there are no sessions.
        let attachment = self.shared.attachment.read().clone();
        let Some(attachment) = attachment else { return Answer::Done };
        let (shared, terminations) = (&*self.shared, &attachment.terminations);
        match ask {
            SessionAsk::AlteredRoles => {
                return Answer::Roles(terminations.record.lock().altered(now()));
            }
            SessionAsk::MayCommit(pid) if shared.doubted.lock().contains(&pid) => {
                let message = "cannot write until this member has checked the login again".into();
                return Answer::Failed { sqlstate: "25006".into(), message };
            }
            SessionAsk::MayCommit(_) => {}
            SessionAsk::KeepsSlot(token) => {
                return Answer::KeepsSlot(shared.kept_slots.contains(token));
            }
            SessionAsk::HolderOf(pid) => return Answer::Holder(directory::holder_of(shared, pid)),
            SessionAsk::List(scope) => {
                return Answer::Clients(directory::list(shared, &attachment, scope).await);
            }
            SessionAsk::Signal(member, pid, kind) => {
                let signal = Signal { pid, kind, secret: None };
                return Answer::Signaled(
                    directory::signal(shared, &attachment, member, signal).await,
                );
            }
            SessionAsk::Committed(events) => {
                for event in events {
                    let mut record = terminations.record.lock();
                    record.record(event, now());
                    terminations.count.store(record.count(), SeqCst);
                    drop(record);
                    if let RoleEvent::Terminated { role, .. } = event {
                        self.wake_sessions_of(role);
                    }
                }
            }
        }
        Answer::Done
    }

    fn wake_sessions_of(&self, role: u32) {
        for handle in &self.shared.loops {
            if handle.commands.try_send(Command::WakeRole(role)).is_err() {
                handle.rouse.notify_one();
            }
        }
    }
}
