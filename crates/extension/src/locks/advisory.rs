//! Advisory locks that hold across the group.
//!
//! A lock is first taken in PostgreSQL, which keeps counting, savepoints, `pg_locks` and the queue
//! within this member as they always were. Then it is taken in the group's lock table.

use std::collections::BTreeMap;

use interlock_changes::keys;
use interlock_link::{LockAsk, LockMode, Report, Sharing, WaitPolicy};
use interlock_writeset::Claim;
use pgrx::pg_getarg;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, LOCKMODE, LOCKTAG, LockAcquireResult};

use crate::capture::transaction;
use crate::locks::{self, last_holders};
use crate::pg::backend::Local;
use crate::pg::error::refuse;
use crate::pg::lifetime::PerClient;
use crate::pg::settings::is_client;
use crate::sql_function;

#[derive(Clone, Copy)]
struct Lock {
    tag: LOCKTAG,
    mode: LOCKMODE,
}

/// A lock that is held for the session.
struct Hold {
    /// The request that got it from the group.
    request: u64,
    lock: Lock,
    count: u64,
    /// What that was before the statement in [`LOCKING_STATEMENT`].
    count_before: u64,
}

/// When the client's message began whose running statement has taken a lock.
static LOCKING_STATEMENT: PerClient<Option<pg_sys::TimestampTz>> = PerClient::new(None);

/// What that was when the client's last statement ended.
static LAST_STATEMENT: PerClient<Option<pg_sys::TimestampTz>> = PerClient::new(None);

/// Whether the transaction has reached its commit.
static IS_COMMITTING: Local<bool> = Local::new(false);

static SESSION_LOCKS: Local<BTreeMap<Claim, Hold>> = Local::new(BTreeMap::new());

/// The locks that the group has granted the transaction, each with the subtransaction that asked.
static TRANSACTION_LOCKS: Local<BTreeMap<Claim, pg_sys::SubTransactionId>> =
    Local::new(BTreeMap::new());

const EXCLUSIVE: LOCKMODE = pg_sys::ExclusiveLock as _;
const SHARED: LOCKMODE = pg_sys::ShareLock as _;

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    Session,
    Transaction,
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Wait,
    Try,
}

macro_rules! functions {
    ($($symbol:literal $name:ident: $mode:ident, |$lock:ident| $body:expr;)*) => {$(
        sql_function!($symbol, $name);
        unsafe fn $name(call: FunctionCallInfo) -> Datum {
            // SAFETY: PostgreSQL made the call record.
            let $lock = unsafe { Lock::named_by(call, $mode) };
            $body.into()
        }
    )*};
}

use Manner::{Try, Wait};
use Scope::{Session, Transaction};
functions! {
    "interlock_advisory_lock" lock: EXCLUSIVE, |it| it.take(Session, Wait);
    "interlock_advisory_lock_shared" lock_shared: SHARED, |it| it.take(Session, Wait);
    "interlock_try_advisory_lock" try_lock: EXCLUSIVE, |it| it.take(Session, Try);
    "interlock_try_advisory_lock_shared" try_lock_shared: SHARED, |it| it.take(Session, Try);
    "interlock_advisory_xact_lock" xact: EXCLUSIVE, |it| it.take(Transaction, Wait);
    "interlock_advisory_xact_lock_shared" xact_shared: SHARED, |it| it.take(Transaction, Wait);
    "interlock_try_advisory_xact_lock" try_xact: EXCLUSIVE, |it| it.take(Transaction, Try);
    "interlock_try_advisory_xact_lock_shared" try_xact_shared: SHARED, |it| it.take(Transaction, Try);
    "interlock_advisory_unlock" unlock: EXCLUSIVE, |it| it.unlock();
    "interlock_advisory_unlock_shared" unlock_shared: SHARED, |it| it.unlock();
}

sql_function!("interlock_advisory_unlock_all", unlock_all);
fn unlock_all(_: FunctionCallInfo) -> Datum {
    locks::owed::flush();
    claim_held();
    locks::check_not_lost(true);
    // SAFETY: as PostgreSQL's function of this name does.
    unsafe { pg_sys::LockReleaseSession(pg_sys::USER_LOCKMETHOD as _) };
    release_all();
    Datum::null()
}

impl Lock {
    /// # Safety
    /// The function is strict, and takes one `int8` or two `int4`.
    unsafe fn named_by(call: FunctionCallInfo, mode: LOCKMODE) -> Self {
        // SAFETY: as the caller promises. The tag is laid out as `pg_locks` documents it.
        let tag = unsafe {
            let (high, low) = if (*call).nargs == 1 {
                let key: i64 = pg_getarg(call, 0).unwrap_or_default();
                ((key >> 32) as i32, key as i32)
            } else {
                (pg_getarg(call, 0).unwrap_or_default(), pg_getarg(call, 1).unwrap_or_default())
            };
            LOCKTAG {
                locktag_field1: crate::pg::databases::own().to_u32(),
                locktag_field2: high as u32,
                locktag_field3: low as u32,
                locktag_field4: (*call).nargs as u16,
                locktag_type: pg_sys::LockTagType::LOCKTAG_ADVISORY as u8,
                locktag_lockmethodid: pg_sys::USER_LOCKMETHOD as u8,
            }
        };
        Self { tag, mode }
    }

    fn claim(&self) -> Claim {
        let tag = &self.tag;
        let name = [tag.locktag_field2, tag.locktag_field3, tag.locktag_field4.into()];
        let key = keys::within(keys::ADVISORY, name.map(u32::to_le_bytes).as_flattened());
        if self.mode == SHARED { Claim::shared(key) } else { Claim::exclusive(key) }
    }

    fn take(self, scope: Scope, manner: Manner) -> bool {
        /// Gives the local lock back unless the group grants its part, even on an error.
        struct Tentative(Lock, Scope);
        impl Drop for Tentative {
            fn drop(&mut self) {
                // SAFETY: we hold this lock.
                unsafe { pg_sys::LockRelease(&self.0.tag, self.0.mode, self.1 == Session) };
            }
        }

        if !is_client() {
            /// The lock by which pgBackRest keeps two backups apart.
            const PGBACKREST_KEY: u64 = 12_340_078_987_004_321;
            // The member runs one backup at a time, and a client's lock must not keep it from that.
            let key = u64::from(self.tag.locktag_field2) << 32 | u64::from(self.tag.locktag_field3);
            if key == PGBACKREST_KEY {
                return true;
            }
            refuse("cannot take an advisory lock outside a client's session", "Remove the call.");
        }
        crate::capture::convoy::refuse_at_once();
        locks::owed::flush();
        crate::pg::databases::require_access_to_own();
        let statement = Some(statement_start());
        if LOCKING_STATEMENT.with(|known| std::mem::replace(known, statement)) != statement {
            SESSION_LOCKS.with(|held| held.values_mut().for_each(|it| it.count_before = it.count));
        }
        if !self.take_locally(scope, Try) {
            if manner == Try {
                return false;
            }
            // The holder may want a row at which we have a place.
            // SAFETY: a plain global.
            locks::tell(&LockAsk::LeavePlaces { pid: unsafe { pg_sys::MyProcPid } });
            self.take_locally(scope, Wait);
        }
        let tentative = Tentative(self, scope);
        let policy =
            if manner == Try { WaitPolicy::Skip { granted_max: 1 } } else { WaitPolicy::Block };
        let is_granted = match scope {
            Session => self.take_for_session(policy),
            Transaction => self.take_for_transaction(policy),
        };
        if !is_granted {
            return false;
        }
        std::mem::forget(tentative);
        last_holders::claim_lock(self.claim());
        true
    }

    fn take_locally(&self, scope: Scope, manner: Manner) -> bool {
        // SAFETY: the tag is copied.
        let got =
            unsafe { pg_sys::LockAcquire(&self.tag, self.mode, scope == Session, manner == Try) };
        got != LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
    }

    fn in_group(&self) -> interlock_link::Lock {
        let mode = if self.mode == SHARED {
            LockMode::Advisory(Sharing::Shared)
        } else {
            LockMode::Advisory(Sharing::Exclusive)
        };
        interlock_link::Lock { key: self.claim().key(), mode }
    }

    fn take_for_session(&self, policy: WaitPolicy) -> bool {
        let claim = self.claim();
        if SESSION_LOCKS.with(|held| held.get_mut(&claim).map(|hold| hold.count += 1).is_some()) {
            return true;
        }
        let Some((request, grant)) = locks::acquire_for_session(self.in_group(), policy) else {
            return false;
        };
        SESSION_LOCKS.with(|held| {
            held.insert(claim, Hold { request, lock: *self, count: 1, count_before: 0 })
        });
        crate::pg::link::tell_gateway(&Report::Pinning(true));
        last_holders::lock_granted(claim, true, grant.released);
        true
    }

    fn take_for_transaction(&self, policy: WaitPolicy) -> bool {
        if TRANSACTION_LOCKS.with(|held| held.contains_key(&self.claim())) {
            return true;
        }
        let grant = locks::acquire(&[self.in_group()], policy);
        if grant.granted.is_empty() {
            return false;
        }
        // SAFETY: a transaction is running.
        let subtransaction = unsafe { pg_sys::GetCurrentSubTransactionId() };
        TRANSACTION_LOCKS.with(|held| held.insert(self.claim(), subtransaction));
        last_holders::lock_granted(self.claim(), false, grant.released);
        true
    }

    fn unlock(self) -> bool {
        locks::owed::flush();
        let claim = self.claim();
        if SESSION_LOCKS.with(|held| held.contains_key(&claim)) {
            last_holders::claim_lock(claim);
            locks::check_not_lost(true);
        }
        // SAFETY: PostgreSQL warns of a lock that we do not hold.
        let was_held = unsafe { pg_sys::LockRelease(&self.tag, self.mode, true) };
        let ended = SESSION_LOCKS.with(|held| {
            let hold = held.get_mut(&claim)?;
            hold.count -= 1;
            if hold.count == 0 { held.remove(&claim) } else { None }
        });
        if let Some(hold) = ended {
            locks::release_for_session(hold.request);
            locks::confirm_releases();
            crate::pg::link::tell_gateway(&Report::Pinning(any_for_session()));
        }
        was_held
    }
}

fn statement_start() -> pg_sys::TimestampTz {
    // SAFETY: it reads a global.
    unsafe { pg_sys::GetCurrentStatementStartTimestamp() }
}

/// The client's statement has run to its end, so the locks that it took are the client's to release.
pub fn after_statement() {
    LAST_STATEMENT.set(LOCKING_STATEMENT.with(Option::take));
}

/// A commit that no `COMMIT` has asked for belongs to the last statement, and fails with it.
pub fn on_commit_begun() {
    IS_COMMITTING.set(true);
    if let Some(last) = LAST_STATEMENT.with(Option::take) {
        LOCKING_STATEMENT.with(|running| *running = running.or(Some(last)));
    }
}

/// Whether a commit that loses would have to release session locks. The backend must then wait
/// for the verdict.
pub fn depend_on_verdict() -> bool {
    LOCKING_STATEMENT.get() == Some(statement_start())
        && SESSION_LOCKS.with(|held| held.values().any(|hold| hold.count > hold.count_before))
}

pub fn after_transaction() {
    forget_since(0);
    LAST_STATEMENT.set(None);
    IS_COMMITTING.set(transaction::statement::is_committing_in_place());
}

/// Releases the session locks that the failing statement has taken, as if it had failed before it
/// took them. It never reached its own unlock, and its next attempt will lock again.
pub fn undo_statement() {
    // SAFETY: a plain global, which is null during a Sync.
    let is_in_statement = IS_COMMITTING.get() || unsafe { !pg_sys::debug_query_string.is_null() };
    if is_in_statement && LOCKING_STATEMENT.with(Option::take) == Some(statement_start()) {
        for (claim, mut hold) in SESSION_LOCKS.with(std::mem::take) {
            while hold.count > hold.count_before {
                // SAFETY: the session holds it that often.
                unsafe { pg_sys::LockRelease(&hold.lock.tag, hold.lock.mode, true) };
                hold.count -= 1;
            }
            match hold.count {
                0 => locks::release_for_session(hold.request),
                _ => drop(SESSION_LOCKS.with(|held| held.insert(claim, hold))),
            }
        }
    }
}

pub fn any_for_session() -> bool {
    SESSION_LOCKS.with(|held| !held.is_empty())
}

pub fn are_all_of_scheduled_run() -> bool {
    let is_of_run = |Hold { lock: Lock { tag, mode }, .. }: &Hold| {
        ([tag.locktag_field2, tag.locktag_field3], tag.locktag_field4, *mode)
            == (interlock_link::SCHEDULED_RUN_LOCK, 2, SHARED)
    };
    SESSION_LOCKS.with(|held| held.values().all(is_of_run))
}

/// PostgreSQL has released all of the session's locks.
pub fn release_all() {
    for hold in SESSION_LOCKS.with(std::mem::take).into_values() {
        locks::release_for_session(hold.request);
    }
    crate::pg::link::tell_gateway(&Report::Pinning(false));
    locks::confirm_releases();
}

/// The locks that the transaction took since this subtransaction began have ended.
pub fn forget_since(subtransaction: pg_sys::SubTransactionId) {
    TRANSACTION_LOCKS.with(|held| held.retain(|_, asker| *asker < subtransaction));
}

/// Has the transaction claim the session's locks, which may be older than it.
pub fn claim_held() {
    let claims: Vec<_> = SESSION_LOCKS.with(|held| held.keys().copied().collect());
    claims.into_iter().for_each(last_holders::claim_lock);
}
