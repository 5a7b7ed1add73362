//! How `LOCK TABLE` meets the plain queries and writes of other members' transaction blocks, which ask
//! the group for a table only while one is wanted. `README.md` has the argument.

use interlock_changes::keys;
use interlock_link::{
    Ask, LOCKS_PER_REQUEST_MAX, Lock, LockMode, LockScope, PLAIN_LINES, TableMode, WaitPolicy,
};
use interlock_writeset::{Key, Position};
use pgrx::PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE;
use pgrx::pg_sys::{self, Oid};

use super::tables::{self, table_mode};
use super::{held, users};
use crate::capture::convoy;
use crate::capture::transaction::{self, snapshot};
use crate::data::table::LockKeys;
use crate::pg::backend::{Local, pointers};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::{isolation, link};
use crate::schema::claims::outdated_plans;
use crate::session;

/// When the message began in which the transaction first ran a statement other than `BEGIN`.
static FIRST_MESSAGE: Local<Option<pg_sys::TimestampTz>> = Local::new(None);

/// For a `LOCK TABLE` in `SHARE` mode or a stronger one. Has the plain statements that conflict with it
/// ask the group from now on, and waits for those on other members that did not. Nobody queues behind it.
pub fn await_users(tables: &[Class], mode: u32, may_wait: bool) {
    let keys_of =
        |table| LockKeys::named(&Class::name(table)).excluded_by(mode).map(move |key| (key, table));
    let watch = |key| Lock { key, mode: LockMode::Watch };
    let wanted: Vec<_> =
        tables.iter().flat_map(keys_of).filter(|it| !held::covers(watch(it.0))).collect();
    for wanted in wanted.chunks(LOCKS_PER_REQUEST_MAX) {
        let locks: Vec<_> = wanted.iter().map(|it| watch(it.0)).collect();
        // This is no wait for a holder, so `lock_timeout` does not count. A member that is silent is evicted.
        let asked = super::try_request(&locks, LockScope::Transaction, WaitPolicy::Block, None);
        let (number, grant) = asked.unwrap_or_else(|refusal| super::raise_refusal(refusal));
        super::note_grant(&locks, number, &grant);
        held::add(&locks, &grant);
        await_end_of(wanted, may_wait);
    }
}

fn await_end_of(wanted: &[(Key, &Class)], may_wait: bool) {
    let mode = LockMode::TableHolders(TableMode::AccessExclusive);
    let locks: Vec<_> = wanted.iter().map(|it| Lock { key: keys::users(it.0), mode }).collect();
    let policy =
        if may_wait { WaitPolicy::Block } else { WaitPolicy::Skip { granted_max: u32::MAX } };
    let before = super::last_ask();
    let Ok(grant) = super::acquire(&locks, policy) else { return };
    super::release_after(before);
    if let Some((_, (_, table))) = (0..).zip(wanted).find(|(at, _)| !grant.granted.contains(at)) {
        let name = table.name().relation;
        fail(ERRCODE_LOCK_NOT_AVAILABLE, format!("could not obtain lock on relation \"{name}\""));
    }
    // They may have worked through other connections.
    if grant.has_waited {
        link::ask(&Ask::Synchronize);
    }
}

/// Whether the running transaction's plain statements meet `LOCK TABLE`. A `local` one must go on when its
/// member is cut off, and a dump when that is evicted. A convoy's clients hear nothing before its verdict.
pub fn takes_part() -> bool {
    // SAFETY: these only read the transaction's state.
    let (is_block, is_read_only) = unsafe { (pg_sys::IsTransactionBlock(), pg_sys::XactReadOnly) };
    let is_dump = || is_read_only && !isolation::is_read_committed();
    is_block
        && !session::is_local()
        && !is_dump()
        && !convoy::is_running()
        && !catalog::is_querying()
}

/// # Safety
/// The executor has started this plan, and has not yet run it. It knew the schema as of `planned_at`.
pub unsafe fn before_run(planned: &pg_sys::PlannedStmt, planned_at: Option<Position>) {
    // SAFETY: the list is of such entries. Only that of a relation has a mode.
    let used = unsafe {
        let entries = pointers::<pg_sys::RangeTblEntry>(planned.rtable);
        entries.map(|it| ((*it).relid, (*it).rellockmode as u32))
    };
    let modes = pg_sys::AccessShareLock..=pg_sys::RowExclusiveLock;
    if takes_part() && take(used.filter(|it| modes.contains(&it.1))) {
        planned_at.inspect(|&at| outdated_plans::check_after_wait(at, held::last_release()));
        see_last_holders();
    }
}

/// `COPY` uses its table without a plan.
pub fn before_copy(table: Oid, mode: u32) {
    if transaction::is_capturing() && takes_part() && take(std::iter::once((table, mode))) {
        see_last_holders();
    }
}

fn see_last_holders() {
    if held::last_release() > snapshot::position() {
        let _ = snapshot::advance();
    }
}

/// Lists locks that the transaction has on this member, or takes them in the group if they are watched.
/// Returns whether it had to ask.
pub(super) fn take(used: impl Iterator<Item = (Oid, u32)>) -> bool {
    let with_key = |used @ (table, mode): (Oid, u32)| {
        let keys = LockKeys::of(table)?;
        let lock = Lock { key: keys.writers, mode: LockMode::Table(table_mode(mode)) };
        (!held::covers(lock)).then(|| (used, keys.shared_by(mode)))
    };
    let mut only_reads = true;
    let used = used.inspect(|it| only_reads &= it.1 == pg_sys::AccessShareLock);
    let mut new: Vec<_> = used.filter(|&it| !users::is_listed(it)).filter_map(with_key).collect();
    // It must not be found with one table while it waits for another, which PostgreSQL might have taken first.
    let watched: Vec<_> = new.extract_if(.., |it| users::is_watched(it.1)).map(|it| it.0).collect();
    let ask = |it: &[_]| {
        !(it.is_empty() || only_reads && is_amid_reads()) && tables::share(it, PLAIN_LINES)
    };
    let has_asked = ask(&watched);
    new.retain(|&(used, key)| !users::is_listed(used) && !users::list(used, key));
    let late: Vec<_> = new.into_iter().map(|it| it.0).collect();
    ask(&late) || has_asked
}

/// Such a transaction goes on with its snapshot. After a wait it might neither move that nor be run
/// again, and its client expects no `40001`.
fn is_amid_reads() -> bool {
    // SAFETY: it only reads the transaction's state.
    let has_begun = unsafe { pg_sys::IsSubTransaction() }
        || snapshot::used_count() > 0
        || FIRST_MESSAGE.get().is_some_and(|it| it != super::message_start());
    has_begun && !transaction::has_changes() && !held::has_guards()
}

pub(super) fn note_statement() {
    FIRST_MESSAGE.set(FIRST_MESSAGE.get().or(Some(super::message_start())));
}

pub(super) fn end() {
    FIRST_MESSAGE.set(None);
}
