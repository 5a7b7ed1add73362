//! The deputy: the backend that holds the group's strong table locks on this member, and says who is in
//! their way. `README.md` has the argument.
//!
//! It never waits. Each call brings its locks into line with the member's list of requests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use interlock_changes::keys;
use interlock_link::{
    DeputyOrders, DeputyReport, LocalTransaction, RequestReport, TableMode, TableRequest,
};
use interlock_writeset::{Key, Position, codec};
use pgrx::pg_sys::{self, Datum, LOCKMODE, LockInstanceData, Oid};
use rustc_hash::FxHashMap;

use super::lasting;
use super::tables::table_mode;
use crate::data::values::well_formed;
use crate::data::{last_change, position};
use crate::pg::backend::{Local, now};
use crate::pg::lock_queue::{self, awaits_against, holds_against, relation_tag};
use crate::pg::settings::{MEMBER_ID, require_applier};
use crate::pg::{catalog, compat, deputy, link};
use crate::sql_function;

sql_function!("interlock_hold_tables", hold_tables);

// `migrations/8-retired-functions.sql` says why these exist.
sql_function!("interlock_watch", retired);
sql_function!("interlock_take_over_locks", retired);

fn retired(_: pg_sys::FunctionCallInfo) -> Datum {
    crate::pg::error::refuse("cannot call a retired function", "Only members of format 5 used it.")
}

/// What the deputy does for one request.
#[derive(Default)]
struct Duty {
    /// The key and the mode of each relation that it has found. It holds them, unless it surveys.
    tables: FxHashMap<Oid, (Key, LOCKMODE)>,
    is_survey: bool,
    /// The mask of the modes that it neither waits for nor keeps out.
    passed_modes: i32,
    has_unknown_table: bool,
    /// PostgreSQL's lock table had no room for one of its locks.
    lacks_lock: bool,
    /// Those who were in the way at the first look, and still are.
    users: Option<BTreeSet<LocalTransaction>>,
    first_look: Option<Duration>,
}

/// The relations by their keys, as they were once a position was visible.
struct Names {
    as_of: Position,
    relations: FxHashMap<Key, Oid>,
}

static DUTIES: Local<BTreeMap<Key, Duty>> = Local::new(BTreeMap::new());
static NAMES: Local<Option<Names>> = Local::new(None);

/// `interlock.hold_tables(orders)` sends a [`DeputyReport`].
unsafe fn hold_tables(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.hold_tables()");
    // SAFETY: the function is strict, and takes one `bytea`.
    let orders: DeputyOrders =
        well_formed(codec::decode(unsafe { crate::pg::backend::argument(call) }));
    deputy::take_office();
    orders.victims.iter().for_each(|it| compat::fail_lock_wait(it.pid, it.number));
    if orders.abandons_locks {
        deputy::begin_lapse();
    }
    let report = DUTIES.with(|duties| {
        let tickets: BTreeSet<Key> = orders.requests.iter().map(|it| it.ticket).collect();
        duties.extract_if(.., |it, _| !tickets.contains(it)).for_each(|(_, duty)| duty.end());
        last_change::set_any_closed(orders.requests.iter().any(|it| !it.is_survey));
        take_on(duties, &orders.requests);
        if !orders.abandons_locks && duties.values().all(|it| !it.lacks_lock) {
            deputy::end_lapse(position::newest());
        }
        look(duties, &orders)
    });
    link::send_report(&codec::encode(&report));
    Datum::null()
}

/// Begins the new requests. After a schema change, the others' keys may lead to further relations.
fn take_on(duties: &mut BTreeMap<Key, Duty>, requests: &[TableRequest]) {
    if requests.is_empty() {
        return;
    }
    let known = NAMES.with(Option::take).filter(|it| last_change::of_schema() <= it.as_of);
    let is_fresh = known.is_none();
    let names = known
        .unwrap_or_else(|| Names { as_of: position::visible(), relations: relations_by_key() });
    for request in requests {
        if is_fresh || !duties.contains_key(&request.ticket) {
            duties.entry(request.ticket).or_default().extend(request, &names);
        }
    }
    NAMES.set(Some(names));
}

/// The relations that the group can lock, by the keys of their names.
pub fn relations_by_key() -> FxHashMap<Key, Oid> {
    let sql = c"
        SELECT concat(c.oid, ' ', octet_length(nspname::text), ' ', nspname, relname)
          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'S') AND relpersistence <> 't'";
    let parse = |row: &String| {
        let (oid, rest) = row.split_once(' ')?;
        let (length, names) = rest.split_once(' ')?;
        let (schema, name) = names.split_at_checked(length.parse().ok()?)?;
        Some((keys::table(schema, name), oid.parse::<u32>().ok()?.into()))
    };
    catalog::query(sql, &[]).iter().filter_map(parse).collect()
}

impl Duty {
    fn extend(&mut self, request: &TableRequest, names: &Names) {
        (self.is_survey, self.has_unknown_table, self.lacks_lock) =
            (request.is_survey, false, false);
        for &(key, mode) in &request.tables {
            let mode = if mode == TableMode::AllRows {
                self.passed_modes = 1 << pg_sys::ShareUpdateExclusiveLock;
                pg_sys::ExclusiveLock
            } else {
                mode as u32 + 1
            };
            let Some(&table) = names.relations.get(&key) else {
                self.has_unknown_table = true;
                continue;
            };
            if self.tables.contains_key(&table) {
                continue;
            }
            if self.is_survey || compat::seize_lock(table, mode, true) {
                self.tables.insert(table, (key, mode as _));
            } else {
                self.lacks_lock = true;
                deputy::begin_lapse();
            }
        }
    }

    fn end(self) {
        for (table, (_, mode)) in self.tables.into_iter().filter(|_| !self.is_survey) {
            last_change::before_reopening(table);
            // SAFETY: it holds this lock for its session.
            unsafe { pg_sys::LockRelease(&relation_tag(table), mode, true) };
        }
    }

    fn mode_on(&self, lock: &LockInstanceData) -> Option<LOCKMODE> {
        self.tables.get(&lock.locktag.locktag_field2.into()).map(|it| it.1)
    }

    fn blocks(&self, waiter: &LockInstanceData) -> bool {
        !self.is_survey && self.mode_on(waiter).is_some_and(|mode| awaits_against(waiter, mode))
    }

    /// Brings the users up to date with the locks that are in the way now.
    fn follow_users(
        &mut self,
        holds: &[&LockInstanceData],
        is_guest: impl Fn(i32) -> bool,
    ) -> &BTreeSet<LocalTransaction> {
        let found: BTreeSet<_> = holds.iter().copied().map(transaction_of).collect();
        let first_look = *self.first_look.get_or_insert_with(now);
        let is_kept_by_lane = |lock: &LockInstanceData| {
            let held =
                (1..=pg_sys::RowExclusiveLock).filter(|mode| lock.holdMask & (1 << mode) != 0);
            let (table, process) = (lock.locktag.locktag_field2.into(), process_of(lock.pid));
            // SAFETY: it looks two modes up in a table.
            held.filter(|&mode| unsafe {
                pg_sys::DoLockModesConflict(self.tables[&table].1, mode as _)
            })
            .any(|mode| {
                process.is_some_and(|it| lasting::is_kept_from(it, (table, mode), first_look))
            })
        };
        let lanes: Vec<_> =
            holds.iter().filter(|it| is_kept_by_lane(it)).map(|it| it.pid).collect();
        let users = self.users.get_or_insert_with(|| found.clone());
        // Whoever gets into a closed table has been a user all along, in a lane.
        if !self.is_survey && !users.is_empty() {
            users.extend(found.iter().filter(|it| is_clients(it.pid) && !is_guest(it.pid)));
        }
        users.retain(|it| found.contains(it) || self.is_survey && lanes.contains(&it.pid));
        users
    }

    fn has_user(&self, pid: i32) -> bool {
        self.users.iter().flatten().any(|it| it.pid == pid)
    }
}

fn transaction_of(lock: &LockInstanceData) -> LocalTransaction {
    LocalTransaction { pid: lock.pid, number: compat::owner_of_lock(lock).1 }
}

/// Finds who is in each request's way, and who waits for the deputy.
fn look(duties: &mut BTreeMap<Key, Duty>, orders: &DeputyOrders) -> DeputyReport {
    let may_have_users = |duty: &Duty| duty.users.as_ref().is_none_or(|it| !it.is_empty());
    let is_needed = duties.values().any(may_have_users) || compat::has_lock_waiters();
    let locks = if is_needed { lock_queue::on_users_relations() } else { Vec::new() };
    let (own, locks): (Vec<_>, Vec<_>) = locks.into_iter().partition(|it| it.pid == deputy::pid());

    let mut report = DeputyReport::default();
    for request in &orders.requests {
        let duty = duties.get_mut(&request.ticket).expect("it has been taken on");
        let is_own = request.member.0 == MEMBER_ID.get() as u64;
        let is_user = |lock: &&LockInstanceData| {
            let held = LockInstanceData { holdMask: lock.holdMask & !duty.passed_modes, ..**lock };
            duty.mode_on(lock).is_some_and(|mode| holds_against(&held, mode))
                && !(is_own && lock.pid == request.owner.pid)
                && !deputy::is_rehearsing(compat::owner_of_lock(lock).0, lock.pid)
                && (is_clients(lock.pid) || orders.workers.contains(&lock.pid))
        };
        let holds: Vec<_> = locks.iter().filter(is_user).collect();
        let users = duty.follow_users(&holds, |pid| orders.guests.contains(&(pid, request.ticket)));
        let (users, has_unknown_table) = (users.iter().copied().collect(), duty.has_unknown_table);
        report.requests.push(RequestReport { users, has_unknown_table });
    }
    for waiter in locks.iter().filter(|it| it.waitLockMode != 0) {
        attend(waiter, (&own, &locks), duties, orders, &mut report);
    }
    report.hand_offs = deputy::last_hand_offs();
    report
}

/// Lets a waiter pass if all who keep it out are waiting for its transaction, and reports it otherwise.
/// `own` are the deputy's locks, and `others` all the rest.
fn attend(
    waiter: &LockInstanceData,
    (own, others): (&[LockInstanceData], &[LockInstanceData]),
    duties: &BTreeMap<Key, Duty>,
    orders: &DeputyOrders,
    report: &mut DeputyReport,
) {
    let (pid, table) = (waiter.leaderPid, Oid::from(waiter.locktag.locktag_field2));
    let duty_of = |request: &TableRequest| &duties[&request.ticket];
    let mut blockers: Vec<_> =
        orders.requests.iter().filter(|it| duty_of(it).blocks(waiter)).collect();
    let Some(key) = blockers.first().map(|it| duty_of(it).tables[&table].0) else { return };
    // The group's table has no conflict with such a mode, and so would have no edge.
    blockers.retain(|it| duty_of(it).passed_modes & (1 << waiter.waitLockMode) == 0);
    blockers.retain(|it| !duty_of(it).has_user(pid) && !orders.guests.contains(&(pid, it.ticket)));
    if blockers.is_empty() || deputy::is_rehearsing(compat::owner_of_lock(waiter).0, waiter.pid) {
        return deputy::let_pass(pid, |it| it == table);
    }
    if !is_clients(pid) {
        // Maintenance gives way to the lock's owner. If it waited here with the table in hand, the owner would deadlock with it.
        // Its wait is no edge, so nobody else may wait behind it either.
        if !orders.workers.contains(&pid)
            && (waiter.holdMask != 0 || lock_queue::is_waited_for(pid))
        {
            deputy::let_pass(pid, |it| it == table);
        }
        return;
    }
    let stands = |request: &&TableRequest| !orders.released.contains(&request.ticket);
    let waits_for_it = |blocker: &TableRequest| {
        let mut standing = orders.requests.iter().filter(stands);
        standing.any(|it| {
            (it.member, it.owner) == (blocker.member, blocker.owner) && duty_of(it).has_user(pid)
        })
    };
    if blockers.into_iter().filter(stands).any(waits_for_it) {
        report.entangled.push(pid);
    }
    // A borrower waits for somebody else, such as autovacuum. Its stand-in would wait for itself.
    if own.iter().any(|it| (it.leaderPid, it.locktag.locktag_field2.into()) == (pid, table)) {
        return cancel_maintenance(waiter, others);
    }
    let mode: TableMode = table_mode(waiter.waitLockMode as u32);
    report.waiters.push((transaction_of(waiter), key, mode));
}

/// Cancels the background processes that keep a borrower waiting, since its table is closed on every member
/// meanwhile. PostgreSQL would cancel neither a vacuum against wraparound nor our builds.
fn cancel_maintenance(waiter: &LockInstanceData, locks: &[LockInstanceData]) {
    let is_in_the_way = |it: &&LockInstanceData| {
        it.locktag.locktag_field2 == waiter.locktag.locktag_field2
            && holds_against(it, waiter.waitLockMode)
            && process_of(it.leaderPid).is_some_and(|it| !is_ordinary_backend(it))
    };
    for holder in locks.iter().filter(is_in_the_way) {
        // SAFETY: this is how PostgreSQL cancels autovacuum.
        unsafe { libc::kill(holder.leaderPid, libc::SIGINT) };
    }
}

fn is_ordinary_backend(process: &pg_sys::PGPROC) -> bool {
    // SAFETY: it is in shared memory. The records of ordinary backends come from this list.
    process.procgloballist == unsafe { &raw mut (*pg_sys::ProcGlobal).freeProcs }
}

fn process_of(pid: i32) -> Option<&'static pg_sys::PGPROC> {
    // SAFETY: any number may be looked up, and process records are in shared memory.
    unsafe { pg_sys::BackendPidGetProc(pid).as_ref() }
}

/// Autovacuum, a check and the worker that finishes indexes give way to a lock's owner or its job. A
/// parallel worker ends before its leader, which has the table too.
fn is_clients(pid: i32) -> bool {
    let system_role = process_of(deputy::pid()).map(|it| it.roleId);
    process_of(pid).is_some_and(|it| {
        is_ordinary_backend(it) && it.roleId != Oid::INVALID && Some(it.roleId) != system_role
    })
}
