//! Takes a transaction's strong table locks on every member. `README.md` has the argument.

use std::time::{Duration, Instant};

use interlock_link::{
    Answer, Ask, Grant, LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockRefusal, LockScope, TableMode,
    TablePurpose, WaitPolicy,
};
use interlock_writeset::{Key, Position};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, Oid, RowMarkType, SubTransactionId};

use super::held;
use crate::capture::transaction::replay_lock::settled_position;
use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::Class;
use crate::pg::error::fail;
use crate::pg::{commit_timer, deputy, isolation, link};

/// How long a lock's first try may keep newcomers waiting for the sake of a transaction that has not
/// ended, or of a slow member. Each further try takes twice as long, so that the lock does not starve.
const FIRST_PATIENCE: Duration = Duration::from_millis(200);

/// One of PostgreSQL's locks on a table.
#[derive(Clone, Copy)]
pub struct TableLock {
    pub table: Oid,
    /// That of the name by which the other members know the table.
    pub key: Key,
    pub mode: u32,
    /// It is `EXCLUSIVE`, but passes those who hold only `SHARE UPDATE EXCLUSIVE`.
    pub is_for_rows: bool,
    /// It is for whichever table has that name when it is granted.
    follows_name: bool,
}

impl TableLock {
    pub fn on(table: &Class, mode: u32) -> Self {
        Self { follows_name: true, ..Self::known_as(table.0.oid, table.name().key(), mode) }
    }

    /// For a table that the transaction may itself have dropped, or given another name.
    pub fn known_as(table: Oid, key: Key, mode: u32) -> Self {
        Self { table, key, mode, is_for_rows: false, follows_name: false }
    }

    pub fn for_rows(self) -> Self {
        Self { is_for_rows: true, ..self }
    }

    /// Whether another transaction has taken the name from its table.
    fn is_stale(&self) -> bool {
        self.follows_name && Class::of(self.table).is_none_or(|it| it.name().key() != self.key)
    }

    fn in_group(self, kind: fn(TableMode) -> LockMode) -> Lock {
        // A draw claims the key that stands for `ROW SHARE` in a table. So only `EXCLUSIVE` waits for a
        // drawer that has been handed off. Nobody takes `ROW SHARE` on a sequence, so it stops no other.
        let stops_draws = (pg_sys::ShareLock..pg_sys::ExclusiveLock).contains(&self.mode)
            && Class::of(self.table).is_some_and(|it| it.is(pg_sys::RELKIND_SEQUENCE));
        let mode = if stops_draws { pg_sys::ExclusiveLock } else { self.mode };
        let mode = if self.is_for_rows { TableMode::AllRows } else { table_mode(mode) };
        Lock { key: self.key, mode: kind(mode) }
    }

    fn covers(self, other: Self) -> bool {
        let least = other.mode.max(pg_sys::ShareRowExclusiveLock);
        self.table == other.table
            && (self.mode == other.mode || self.mode >= least)
            && (other.is_for_rows || !self.is_for_rows)
    }
}

/// Why a lock is taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A statement will probably take it. It lasts as long as the [`Guesses`] that were begun before.
    Guess,
    /// A schema change has taken it. Should the group lose it, the job's workers still have it.
    Change,
    /// Only the group has it, so the transaction must not commit once it is lost.
    Guard,
}

/// Which of a table's users must have left before its lock counts as taken.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Awaited {
    All,
    Writers,
}

impl Awaited {
    /// The locks that just those users are in the way of.
    fn in_the_way_of(self, locks: &[TableLock]) -> Vec<TableLock> {
        let mode = |it: TableLock| if self == Self::All { it.mode } else { pg_sys::ShareLock };
        locks.iter().map(|&it| TableLock { mode: mode(it), ..it }).collect()
    }
}

/// A lock that every member holds for the transaction.
struct Everywhere {
    lock: TableLock,
    purpose: Purpose,
    request: u64,
    savepoint: SubTransactionId,
}

static EVERYWHERE: Local<Vec<Everywhere>> = Local::new(Vec::new());

/// `mode` is one of PostgreSQL's, which count from 1.
pub fn table_mode(mode: u32) -> TableMode {
    TableMode::ALL[mode as usize - 1]
}

/// Takes locks in the group, before or after the transaction takes them on this member. Those from
/// `SHARE` mode up are then held on every member, and all that their earlier holders did is visible.
/// Returns whether it had to wait.
pub fn lock(locks: &[TableLock], purpose: Purpose, may_wait: bool) -> bool {
    let (mut strong, weak): (Vec<_>, Vec<_>) =
        follow_names(locks).into_iter().partition(|it| it.mode >= pg_sys::ShareLock);
    strong.retain(|&it| {
        !is_held(it, |held| held.purpose != Purpose::Guess || purpose == held.purpose)
    });
    let has_waited = !strong.is_empty()
        && super::while_awaiting_table(|| {
            commit_timer::limit(|| lock_everywhere(&strong, purpose, Awaited::All, may_wait))
        });
    take(&weak, held_mode, may_wait) || has_waited
}

/// The locks on the tables that have these names now. The deputies lock by name, so one who went by an old OID would
/// not borrow its lock, and would wait for itself.
fn follow_names(locks: &[TableLock]) -> Vec<TableLock> {
    if !locks.iter().any(TableLock::is_stale) {
        return locks.to_vec();
    }
    let tables = super::deputy::relations_by_key();
    let follow = |&lock: &TableLock| match lock.is_stale() {
        true => Some(TableLock { table: *tables.get(&lock.key)?, ..lock }),
        false => Some(lock),
    };
    locks.iter().filter_map(follow).collect()
}

fn is_held(lock: TableLock, counts: impl Fn(&Everywhere) -> bool) -> bool {
    EVERYWHERE.with(|all| all.iter().any(|it| it.lock.covers(lock) && counts(it)))
}

/// Whether every member holds this lock for the transaction, or a stronger one.
pub fn has(lock: TableLock) -> bool {
    is_held(lock, |_| true)
}

/// Like [`has`], if its table still has the name that it had.
pub fn has_by_name(lock: TableLock) -> bool {
    has(lock) && !lock.is_stale()
}

fn lock_everywhere(
    locks: &[TableLock],
    purpose: Purpose,
    awaited: Awaited,
    may_wait: bool,
) -> bool {
    let (began, mut patience, mut has_waited) = (Instant::now(), FIRST_PATIENCE, false);
    // After a right guess nobody is in the way.
    let mut is_clear = locks.iter().copied().all(has);
    let mut locks = locks.to_vec();
    loop {
        has_waited |=
            !std::mem::take(&mut is_clear) && await_users(&awaited.in_the_way_of(&locks), may_wait);
        settled_position();
        locks = follow_names(&locks);
        let mark = held::mark();
        has_waited |= queue(&locks, may_wait);
        if hold(&locks, purpose, awaited, patience, mark) {
            return has_waited;
        }
        if super::timeout().is_some_and(|timeout| began.elapsed() >= timeout) {
            super::raise_refusal(LockRefusal::TimedOut);
        }
        patience *= 2;
    }
}

/// Like [`lock`] for a guess at strong locks, but gives up if their users stay for more than a moment.
pub fn try_guess(locks: &[TableLock]) -> bool {
    let mark = held::mark();
    queue(locks, true);
    hold(locks, Purpose::Guess, Awaited::All, FIRST_PATIENCE, mark)
}

/// Like [`lock`] for a guess at strong locks, but leaves in those who stay and only read. No newcomer joins them.
pub fn guess_past_readers(locks: &[TableLock]) {
    super::while_awaiting_table(|| lock_everywhere(locks, Purpose::Guess, Awaited::Writers, true));
}

/// Has every member hold the locks. If that takes too long, or a name has gone to another table meanwhile, it gives
/// back all that came after `mark`.
fn hold(
    locks: &[TableLock],
    purpose: Purpose,
    awaited: Awaited,
    patience: Duration,
    mark: held::Mark,
) -> bool {
    let names_stand = |_: &Vec<u64>| {
        // Earlier holders may have worked through other connections.
        link::ask(&Ask::Synchronize);
        settled_position();
        !locks.iter().any(TableLock::is_stale)
    };
    let Some(requests) = close(locks, awaited, patience).filter(names_stand) else {
        held::release_since(mark);
        super::release_after(mark.last_ask);
        return false;
    };
    // SAFETY: a transaction is running.
    let savepoint = unsafe { pg_sys::GetCurrentSubTransactionId() };
    for (locks, request) in locks.chunks(LOCKS_PER_REQUEST_MAX).zip(requests) {
        let held = locks.iter().map(|&lock| Everywhere { lock, purpose, request, savepoint });
        EVERYWHERE.with(|all| all.extend(held));
    }
    let tables = held_tables();
    deputy::borrow(|table| tables.contains(&table));
    true
}

/// Whether this member has held every strong lock of the group from when `position` was visible, as far as
/// it has read the log. No commit that is visible has then got past a lock in its PostgreSQL.
pub fn have_stood_since(position: Position) -> bool {
    !deputy::rehearses()
        && deputy::last_lapse() <= position
        && matches!(link::ask(&Ask::RegisteredAfter), Answer::RegisteredAfter(Some(it)) if it <= position)
}

/// Whether every member keeps writers out of some table for the transaction.
pub fn holds_any() -> bool {
    EVERYWHERE.with(|all| !all.is_empty())
}

pub(super) fn held_tables() -> rustc_hash::FxHashSet<Oid> {
    EVERYWHERE.with(|all| all.iter().map(|it| it.lock.table).collect())
}

/// Waits for those on any member who are in the way of these locks now. Nobody queues behind that.
fn await_users(locks: &[TableLock], may_wait: bool) -> bool {
    let mut has_waited = false;
    for locks in locks.chunks(LOCKS_PER_REQUEST_MAX) {
        let before = super::last_ask();
        // This is no wait for a holder, so `lock_timeout` does not count. A member that is silent is evicted.
        let ended =
            ask(&in_group(locks, survey_mode), WaitPolicy::Block, None).and_then(|(survey, _)| {
                let users = [users_of(survey, locks)];
                super::request_in_time(
                    None,
                    &users,
                    LockScope::Transaction,
                    policy(may_wait),
                    super::timeout(),
                )
            });
        let (_, grant) = ended.unwrap_or_else(|refusal| super::raise_refusal(refusal));
        super::release_after(before);
        if grant.granted.is_empty() {
            fail_to_lock(locks[0]);
        }
        has_waited |= grant.has_waited;
    }
    has_waited
}

/// Has every member keep newcomers out of the tables, and waits for those who were in by then. Returns the
/// numbers of its requests, unless that takes too long or closes a cycle. If the cycle outlasts the closing, the next
/// survey is in it too.
fn close(locks: &[TableLock], awaited: Awaited, patience: Duration) -> Option<Vec<u64>> {
    let deadline = Instant::now() + patience;
    let ask_in_time = |locks: &[Lock], deadline: Instant| {
        let left = deadline.saturating_duration_since(Instant::now());
        match ask(locks, WaitPolicy::Block, Some(left)) {
            Ok(granted) => Some(granted),
            Err(LockRefusal::TimedOut | LockRefusal::Deadlock(_)) => None,
            Err(refusal) => super::raise_refusal(refusal),
        }
    };
    let have_left = |locks: &[TableLock]| {
        let deadline = Instant::now() + patience / 4;
        let (survey, _) = ask_in_time(&in_group(locks, survey_mode), deadline)?;
        let ended = ask_in_time(&[users_of(survey, locks)], deadline);
        super::release_after(survey - 1);
        ended
    };
    let close_some = |locks: &[TableLock]| {
        let (request, _) = ask_in_time(&in_group(locks, held_mode), deadline)?;
        let is_clear = ask_in_time(&[users_of(request, locks)], deadline).is_some()
            || awaited == Awaited::Writers && have_left(&awaited.in_the_way_of(locks)).is_some();
        is_clear.then_some(request)
    };
    locks.chunks(LOCKS_PER_REQUEST_MAX).map(close_some).collect()
}

/// The lock that waits for those whom the members have found in the way of a request.
fn users_of(request: u64, locks: &[TableLock]) -> Lock {
    let strongest = locks.iter().map(|it| it.mode).max().expect("it asked for some");
    Lock {
        key: super::ticket(request),
        mode: LockMode::Table(table_mode(strongest), TablePurpose::AwaitHolders),
    }
}

fn held_mode(strength: TableMode) -> LockMode {
    LockMode::Table(strength, TablePurpose::Hold)
}

fn survey_mode(strength: TableMode) -> LockMode {
    LockMode::Table(strength, TablePurpose::Survey)
}

fn in_group(locks: &[TableLock], kind: fn(TableMode) -> LockMode) -> Vec<Lock> {
    locks.iter().map(|it| it.in_group(kind)).collect()
}

fn ask(
    locks: &[Lock],
    policy: WaitPolicy,
    timeout: Option<Duration>,
) -> Result<(u64, Grant), LockRefusal> {
    let (number, grant) = super::try_request(locks, LockScope::Transaction, policy, timeout)?;
    super::note_grant(locks, number, &grant);
    Ok((number, grant))
}

fn policy(may_wait: bool) -> WaitPolicy {
    if may_wait { WaitPolicy::Block } else { WaitPolicy::Skip { granted_max: u32::MAX } }
}

/// Queues behind all who lock these tables in `SHARE UPDATE EXCLUSIVE` mode or above. Returns whether it
/// had to wait.
pub fn queue(locks: &[TableLock], may_wait: bool) -> bool {
    let mut locks = locks.to_vec();
    locks.retain(|it| !it.is_for_rows);
    locks.sort_unstable_by_key(|it| it.key);
    take(&locks, |_| LockMode::TableQueue, may_wait)
}

fn take(locks: &[TableLock], kind: fn(TableMode) -> LockMode, may_wait: bool) -> bool {
    let is_missing = |lock: &TableLock| !held::covers(lock.in_group(kind));
    let missing: Vec<_> = locks.iter().copied().filter(is_missing).collect();
    let mut has_waited = false;
    for locks in missing.chunks(LOCKS_PER_REQUEST_MAX) {
        let wanted = in_group(locks, kind);
        let grant = super::acquire(&wanted, policy(may_wait));
        held::add(&wanted, &grant);
        locks.iter().copied().find(is_missing).inspect(|&it| fail_to_lock(it));
        has_waited |= grant.has_waited;
    }
    has_waited
}

fn fail_to_lock(lock: TableLock) {
    let name = Class::of(lock.table).map(|it| it.name().relation).unwrap_or_default();
    fail(ERRCODE_LOCK_NOT_AVAILABLE, format!("could not obtain lock on relation \"{name}\""));
}

/// Takes on this member what the group has granted to a `NOWAIT`. PostgreSQL would refuse it for the sake
/// of the deputy, which is the transaction's own or about to let go.
pub fn take_from_deputy(locks: &[TableLock]) {
    for lock in locks.iter().filter(|it| deputy::holds(it.table)) {
        // SAFETY: any OID may be locked.
        unsafe { pg_sys::LockRelationOid(lock.table, lock.mode as _) };
    }
}

/// Releases, when it is dropped, the locks that were taken as guesses since it was made.
pub struct Guesses {
    after: u64,
}

impl Guesses {
    pub fn begin() -> Self {
        Self { after: super::last_ask() }
    }
}

impl Drop for Guesses {
    fn drop(&mut self) {
        let is_ours = |it: &Everywhere| it.purpose == Purpose::Guess && it.request > self.after;
        let mut requests = forget(is_ours);
        requests.dedup();
        requests.into_iter().for_each(super::release_request);
    }
}

/// Returns the requests of the locks that it has forgotten.
fn forget(goes: impl Fn(&Everywhere) -> bool) -> Vec<u64> {
    let gone: Vec<_> =
        EVERYWHERE.with(|all| all.extract_if(.., |it| goes(it)).map(|it| it.request).collect());
    if !gone.is_empty() {
        let tables = held_tables();
        deputy::give_back(|table| tables.contains(&table));
    }
    gone
}

/// Forgets the locks that end with this subtransaction, or with the transaction if it is 0.
pub(super) fn roll_back_to(subtransaction: SubTransactionId) {
    forget(|it| it.savepoint >= subtransaction);
    if subtransaction == 0 {
        deputy::give_back_all();
    }
}

pub(super) fn has_guards() -> bool {
    EVERYWHERE.with(|all| all.iter().any(|it| it.purpose == Purpose::Guard))
}

/// Whether a lock on the table with this key keeps out all who could lock its rows.
pub fn has_every_row(table: Key) -> bool {
    let is_enough = |it: &Everywhere| it.lock.key == table && it.lock.mode >= pg_sys::ExclusiveLock;
    EVERYWHERE.with(|all| all.iter().any(is_enough))
}

/// Whether the rows that this plan selects `FOR ...` are locked in the group. With locking off, the
/// check of a foreign key is left to its claims.
///
/// # Safety
/// `planned` is about to be run.
pub unsafe fn locks_selected_rows(planned: &pg_sys::PlannedStmt) -> bool {
    let is_locked = |kind| match kind {
        RowMarkType::ROW_MARK_KEYSHARE => !is_unlocked_check(),
        kind => kind <= RowMarkType::ROW_MARK_SHARE,
    };
    // SAFETY: the list is of row marks.
    unsafe { pointers::<pg_sys::PlanRowMark>(planned.rowMarks).any(|it| is_locked((*it).markType)) }
}

/// Whether `FOR KEY SHARE` is now the check of a foreign key, with locking off.
pub fn is_unlocked_check() -> bool {
    // SAFETY: it only reads a global, which the queries behind a foreign key set.
    !isolation::takes_write_locks() && unsafe { pg_sys::InNoForceRLSOperation() }
}
