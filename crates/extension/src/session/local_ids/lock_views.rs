//! Makes `pg_locks`, `pg_blocking_pids` and `interlock.locks` name clients, and not pooled backends.

use std::time::Duration;

use interlock_link::{ClientListing, ClientPid, ClientScope, ClientState, LockListing};
use interlock_writeset::MemberId;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{FromDatum, IntoDatum, pg_getarg, pg_guard};
use rustc_hash::FxHashMap;

use super::Builtin;
use super::holders::{self, Holders, Served};
use crate::pg::backend::now;
use crate::pg::lifetime::PerTransaction;
use crate::pg::result_rows::Row;

pub(super) const WRAPPERS: &[(u32, Builtin)] =
    &[(pg_sys::F_PG_LOCK_STATUS, lock_status), (pg_sys::F_PG_BLOCKING_PIDS, blocking_pids)];

/// A scan of `pg_locks`, which reads all locks at its first call and returns one at each.
struct Scan {
    call_site: *mut pg_sys::FmgrInfo,
    read_at: Duration,
    holders: Holders,
}

static SCANS: PerTransaction<Vec<Scan>> = PerTransaction::cleared_by(Vec::new(), Vec::clear);

#[pg_guard]
unsafe extern "C-unwind" fn lock_status(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record. The function keeps a context from its first call, and
    // returns a row of that context's layout until it says that it has ended.
    unsafe {
        let (call_site, read_at) = ((*call).flinfo, now());
        let is_first = (*call_site).fn_extra.is_null();
        let datum = pg_sys::pg_lock_status(call);
        let context = (*call_site).fn_extra.cast::<pg_sys::FuncCallContext>();
        if is_first || context.is_null() {
            SCANS.with(|scans| scans.retain(|scan| scan.call_site != call_site));
        }
        if context.is_null() {
            return datum;
        }
        if is_first && super::are_hidden() {
            let holders = Holders::here();
            SCANS.with(|scans| scans.push(Scan { call_site, read_at, holders }));
        }
        let mut row = Row::of_datum((*context).tuple_desc, datum);
        let pid = row.integer("pid").map(|process| {
            let served = SCANS.with(|scans| {
                let scan = scans.iter().find(|scan| scan.call_site == call_site);
                scan.map_or(Served::Itself, |scan| scan.holders.since(process, scan.read_at))
            });
            // A null would make `NOT IN` false for everybody.
            served.pid(process).unwrap_or(0)
        });
        row.set("pid", pid.into_datum());
        row.into_datum()
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn blocking_pids(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and the function is strict and takes an integer.
    unsafe {
        if !super::are_hidden() {
            return pg_sys::pg_blocking_pids(call);
        }
        let pid = pg_getarg(call, 0).unwrap_or_default();
        let blockers = match ClientPid::parse(pid) {
            Some(client) => blockers_of_client(client),
            None => Some(local_blockers(pid, Served::Itself)),
        };
        blockers.into_datum().unwrap_or_else(|| pgrx::pg_return_null(call))
    }
}

/// `None` if the client may be waiting within another member's PostgreSQL.
fn blockers_of_client(client: ClientPid) -> Option<Vec<i32>> {
    let lists = holders::ask(ClientScope::Client(client));
    let is_active = |list: &interlock_link::ClientList| {
        list.clients.iter().any(|it| it.state == ClientState::Active)
    };
    let running = lists.iter().enumerate().find_map(|(at, (_, list))| {
        let backend = Holders::of(list).backend_of(client).filter(|_| is_active(list))?;
        Some((at == 0, backend))
    });
    match running {
        // It may wait in a lane.
        None if lists.iter().any(|it| is_active(&it.1)) => Some(group_blockers(client)),
        None => Some(Vec::new()),
        Some((true, backend)) if waits_for_member(backend) => Some(group_blockers(client)),
        Some((true, backend)) => Some(local_blockers(backend, Served::Client(client))),
        Some((false, _)) => Some(group_blockers(client)).filter(|pids| !pids.is_empty()),
    }
}

fn waits_for_member(backend: i32) -> bool {
    // SAFETY: a process's entry is in shared memory for good, and one word of it is read without a lock,
    // as `pg_stat_activity` does.
    unsafe {
        let process = pg_sys::BackendPidGetProc(backend);
        !process.is_null()
            && (&raw const (*process).wait_event_info).read_volatile() == pg_sys::PG_WAIT_EXTENSION
    }
}

/// Those that a process waits for in this PostgreSQL, provided that it serves `served`. As for a
/// prepared transaction, zero stands for a blocker that is no single client.
fn local_blockers(process: i32, served: Served) -> Vec<i32> {
    let read_at = now();
    // SAFETY: PostgreSQL's own function takes an integer, and returns an array of them.
    let blockers = unsafe {
        let array =
            pgrx::direct_function_call_as_datum(pg_sys::pg_blocking_pids, &[process.into_datum()]);
        array.and_then(|array| Vec::<i32>::from_datum(array, false)).unwrap_or_default()
    };
    if blockers.is_empty() {
        return blockers;
    }
    let holders = Holders::here();
    if holders.since(process, read_at) != served {
        return Vec::new();
    }
    blockers.into_iter().map(|it| holders.since(it, read_at).pid(it).unwrap_or(0)).collect()
}

fn group_blockers(client: ClientPid) -> Vec<i32> {
    let wanted = list_group_locks().into_iter().filter(|lock| lock.pid == client.get());
    wanted.flat_map(|lock| lock.blocked_by).map(|(_, pid)| pid).collect()
}

/// The group's lock table, with clients' pids. Zero stands for a party that is no single client.
pub fn list_group_locks() -> Vec<LockListing> {
    let read_at = now();
    let mut locks = crate::locks::list();
    if !super::are_hidden() || locks.is_empty() {
        return locks;
    }
    let lists = holders::ask(ClientScope::Backends);
    let by_member: FxHashMap<_, _> =
        lists.iter().map(|(member, list)| (*member, Holders::of_group_locks(list))).collect();
    let translate = |member: MemberId, process: &mut i32| {
        let holders = by_member.get(&member);
        *process = match holders.map(|it| it.since(process.abs(), read_at)) {
            // A transaction in a lane goes by its client.
            _ if ClientPid::parse(*process).is_some() => *process,
            Some(Served::Client(pid)) => pid.get(),
            _ => 0,
        };
    };
    for lock in &mut locks {
        translate(lock.member, &mut lock.pid);
        lock.blocked_by.iter_mut().for_each(|(member, pid)| translate(*member, pid));
    }
    name_blockers_in_lanes(&mut locks);
    locks
}

/// A lane holds a table for all its transactions, and is no client. So those who have that table take its place.
fn name_blockers_in_lanes(locks: &mut [LockListing]) {
    let mut lists = None;
    for LockListing { lock, table, blocked_by, .. } in locks {
        let Some((table, wanted)) = table.zip(lock.mode.on_table()) else { continue };
        let is_in_the_way = |client: &&ClientListing| {
            client.tables_in_lane.iter().any(|it| it.0 == table && it.1.conflicts_with(wanted))
        };
        let mut named = Vec::<(MemberId, i32)>::new();
        blocked_by.retain(|&(member, pid)| {
            if pid != 0 {
                return true;
            }
            let lists = lists.get_or_insert_with(|| holders::ask(ClientScope::Clients));
            let clients = lists.iter().filter(|it| it.0 == member).flat_map(|it| &it.1.clients);
            let found: Vec<_> =
                clients.filter(is_in_the_way).map(|it| (member, it.pid.get())).collect();
            named.extend(&found);
            found.is_empty()
        });
        blocked_by.extend(named);
        blocked_by.sort_unstable();
        blocked_by.dedup();
    }
}
