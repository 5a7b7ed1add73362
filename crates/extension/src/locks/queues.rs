//! Shows PostgreSQL's own lock queues to the group's search for deadlocks, and reorders them for it.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, Datum, LOCKMODE, LockInstanceData};
use pgrx::{FromDatum, IntoDatum};

use crate::pg::lock_queue::{awaits_against, holds_against, is_latch};
use crate::pg::settings::require_applier;
use crate::pg::{compat, deputy};
use crate::sql_function;

sql_function!("interlock_waits", waits);
sql_function!("interlock_let_pass", let_pass);

/// A younger wait for a row is left out. It may be that of a convoy's follower, which ends by itself.
const ROW_WAIT_MS_MIN: i32 = 100;

/// `interlock.waits()` gives three numbers for each edge of the graph of waits: a waiter, one that it
/// waits for, and 1 if only the order of a queue makes it wait, or 2 if that one holds a table for more than reading.
///
/// A crowd may wait for a crowd. So those who want one lock in one mode point to a negative number,
/// and that to all who are in their way.
///
/// Waits for latches are left out. Two jobs that fill one table take those in turn on every member, and so
/// would seem to wait for each other all the time.
unsafe fn waits(_: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.waits()");
    // SAFETY: the copy has as many items as it counts, and lives in the current context.
    let all = unsafe {
        let all = &*pg_sys::GetLockStatusData();
        std::slice::from_raw_parts(all.locks, all.nelements as usize)
    };
    let name = |it: &LockInstanceData| {
        let tag = it.locktag;
        let fields = [tag.locktag_field1, tag.locktag_field2, tag.locktag_field3];
        (tag.locktag_type, fields, tag.locktag_field4)
    };
    let wanted = all.iter().filter(|it| it.waitLockMode != 0 && !is_latch(&it.locktag));
    let mut queues: BTreeMap<_, _> = wanted.map(|it| (name(it), Vec::new())).collect();
    for lock in all.iter().filter(|it| it.pid != deputy::pid()) {
        queues.entry(name(lock)).and_modify(|queue| queue.push(lock));
    }
    // Those who wait for the deputy are in the group's table, and the order of their queue means nothing.
    let deputys = all.iter().filter(|it| it.pid == deputy::pid());
    let closed: BTreeMap<_, _> = deputys.map(|it| (name(it), it)).collect();
    let mut edges = Vec::new();
    for (lock, queue) in &queues {
        for mode in 1..=pg_sys::AccessExclusiveLock as LOCKMODE {
            let is_closed = closed.get(lock).is_some_and(|it| holds_against(it, mode));
            add_edges(queue, mode, is_closed, &mut edges);
        }
    }
    edges.into_flattened().into_datum().expect("an array is never NULL")
}

/// Adds the edges of those who want a lock in this mode. `queue` has all its holders and waiters.
fn add_edges(
    queue: &[&LockInstanceData],
    mode: LOCKMODE,
    is_closed: bool,
    edges: &mut Vec<[i32; 3]>,
) {
    let leaders = |is_chosen: &dyn Fn(&LockInstanceData) -> bool| -> Vec<i32> {
        queue.iter().filter(|it| is_chosen(it)).map(|it| it.leaderPid).collect()
    };
    let waiters = leaders(&|it| it.waitLockMode == mode && !is_fleeting(it));
    if waiters.is_empty() {
        return;
    }
    let holders = leaders(&|it| holds_against(it, mode));
    let is_queued = holders.is_empty() && !is_closed;
    let blockers = if is_queued { leaders(&|it| awaits_against(it, mode)) } else { holders };
    let crowd = -1 - edges.len() as i32;
    let writers: BTreeSet<_> = leaders(&is_writer).into_iter().collect();
    let kind = |blocker, other| if !is_queued && writers.contains(&blocker) { 2 } else { other };
    edges.extend(blockers.iter().map(|&blocker| [crowd, blocker, kind(blocker, 0)]));
    for waiter in waiters {
        if blockers.contains(&waiter) {
            // It does not wait for itself.
            let others = blockers.iter().filter(|&&it| it != waiter);
            edges.extend(others.map(|&blocker| [waiter, blocker, kind(blocker, is_queued.into())]));
        } else {
            edges.push([waiter, crowd, is_queued.into()]);
        }
    }
}

fn is_fleeting(wait: &LockInstanceData) -> bool {
    use pg_sys::LockTagType::{LOCKTAG_SPECULATIVE_TOKEN, LOCKTAG_TRANSACTION, LOCKTAG_TUPLE};
    // SAFETY: these only read the clock.
    let has_lasted = || unsafe {
        let now = pg_sys::GetCurrentTimestamp();
        wait.waitStart != 0
            && pg_sys::TimestampDifferenceExceeds(wait.waitStart, now, ROW_WAIT_MS_MIN)
    };
    [LOCKTAG_TRANSACTION, LOCKTAG_TUPLE, LOCKTAG_SPECULATIVE_TOKEN]
        .contains(&wait.locktag.locktag_type.into())
        && !has_lasted()
}

fn is_writer(lock: &LockInstanceData) -> bool {
    lock.locktag.locktag_type == pg_sys::LockTagType::LOCKTAG_RELATION as u8
        && lock.holdMask >> pg_sys::RowShareLock != 0
}

/// `interlock.let_pass(pid)` grants a backend the lock that it waits for, if no holder is in its way.
unsafe fn let_pass(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.let_pass()");
    // SAFETY: the function is strict, and takes one `int4`.
    let pid = unsafe { i32::from_datum((*call).args.as_slice(1)[0].value, false) };
    compat::grant_ahead_of_queue(pid.expect("STRICT"));
    Datum::null()
}
