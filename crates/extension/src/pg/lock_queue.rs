//! Reads PostgreSQL's lock queues, to find everybody who is ahead of an applier.

use pgrx::pg_sys::{self, Datum, LOCKMODE, LOCKTAG, LockInstanceData, LockTagType, Oid};
use pgrx::{FromDatum, IntoDatum};

use crate::pg::deputy;
use crate::pg::settings::require_applier;
use crate::sql_function;

sql_function!("interlock_rivals", rivals);

/// Whether a lock guards one physical step, such as adding a page to a file. Its holder waits for no transaction.
pub fn is_latch(tag: &LOCKTAG) -> bool {
    use LockTagType::{LOCKTAG_DATABASE_FROZEN_IDS, LOCKTAG_PAGE, LOCKTAG_RELATION_EXTEND};
    [LOCKTAG_RELATION_EXTEND, LOCKTAG_DATABASE_FROZEN_IDS, LOCKTAG_PAGE]
        .contains(&tag.locktag_type.into())
}

/// Whether a lock is held for one step, and not until a transaction ends. Its holder is no rival, and
/// rolling that back would free it no sooner.
fn is_brief(tag: &LOCKTAG) -> bool {
    is_latch(tag) || tag.locktag_type == LockTagType::LOCKTAG_SPECULATIVE_TOKEN as u8
}

/// A rebuild of a catalog that has itself waited this long for a lock is a rival like any other.
const REBUILDER_WAIT_MICROS_MAX: i64 = 1_000_000;

/// The tag of the lock on a table or an index.
pub fn relation_tag(relation: Oid) -> LOCKTAG {
    LOCKTAG {
        // SAFETY: a plain global.
        locktag_field1: unsafe { pg_sys::MyDatabaseId }.to_u32(),
        locktag_field2: relation.to_u32(),
        locktag_type: LockTagType::LOCKTAG_RELATION as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
        ..LOCKTAG::default()
    }
}

/// The tag of the lock that orders those who wait for one version of a row.
pub fn tuple_tag(relation: Oid, tid: pg_sys::ItemPointerData) -> LOCKTAG {
    let (block, offset) = pgrx::itemptr::item_pointer_get_both(tid);
    LOCKTAG {
        locktag_field3: block,
        locktag_field4: offset,
        locktag_type: LockTagType::LOCKTAG_TUPLE as _,
        ..relation_tag(relation)
    }
}

/// Whether any other backend holds this lock. It looks at no other lock, so it is cheap.
pub fn is_held(tag: &LOCKTAG) -> bool {
    let mut count = 0;
    // SAFETY: the tag is whole, and the list that is returned is freed with the current context.
    unsafe { pg_sys::GetLockConflicts(tag, pg_sys::AccessExclusiveLock as _, &mut count) };
    count > 0
}

/// Every backend's locks and requests, as of one moment.
fn all_locks() -> &'static [LockInstanceData] {
    // SAFETY: the copy has as many items as it counts, and lives in the current context.
    unsafe {
        let all = &*pg_sys::GetLockStatusData();
        std::slice::from_raw_parts(all.locks, all.nelements as usize)
    }
}

/// Those of [`all_locks`] that are on users' relations.
pub fn on_users_relations() -> Vec<LockInstanceData> {
    let is_chosen = |it: &&LockInstanceData| {
        it.locktag.locktag_field2 >= pg_sys::FirstNormalObjectId
            && is_same(&it.locktag, &relation_tag(it.locktag.locktag_field2.into()))
    };
    all_locks().iter().filter(is_chosen).copied().collect()
}

/// Whether another process waits for any lock that this one holds, such as that on its transaction.
pub fn is_waited_for(pid: i32) -> bool {
    let all = all_locks();
    let is_in_the_way_of = |waiter: &LockInstanceData| {
        let mut held = all.iter().filter(|it| it.leaderPid == pid);
        held.any(|it| {
            is_same(&it.locktag, &waiter.locktag) && holds_against(it, waiter.waitLockMode)
        })
    };
    all.iter().filter(|it| it.waitLockMode != 0 && it.leaderPid != pid).any(is_in_the_way_of)
}

/// The other processes that hold this lock in a mode that conflicts with `mode`.
pub fn holders(tag: &LOCKTAG, mode: LOCKMODE) -> Vec<i32> {
    let me = std::process::id().cast_signed();
    let queue = all_locks().iter().filter(|it| is_same(&it.locktag, tag) && it.pid != me);
    queue.filter(|it| holds_against(it, mode)).map(|it| it.pid).collect()
}

/// The other backends that would get this lock before an applier's request in `mode` that is made now.
pub fn ahead_of_request(tag: &LOCKTAG, mode: LOCKMODE) -> Vec<i32> {
    let me = std::process::id().cast_signed();
    let queue = all_locks().iter().filter(|it| is_same(&it.locktag, tag)).copied();
    ahead_in(&queue.collect::<Vec<_>>(), me, mode, |_| true)
}

/// Those in `queue` whom the backend `pid` must let go first, if it wants this mode. Where the deputy has
/// the lock, that and all who wait are passed. It leaves out a rebuild of a catalog, which is waited for.
fn ahead_in(
    queue: &[LockInstanceData],
    pid: i32,
    mode: LOCKMODE,
    is_earlier: impl Fn(i32) -> bool,
) -> Vec<i32> {
    let passes = queue.iter().any(|it| it.pid == deputy::pid());
    let others = queue.iter().filter(|it| it.leaderPid != pid && it.pid != deputy::pid());
    let is_ahead = |it: &&LockInstanceData| {
        holds_against(it, mode) || !passes && is_earlier(it.pid) && awaits_against(it, mode)
    };
    let mut ahead: Vec<_> = others.filter(is_ahead).map(leader).collect();
    if !ahead.is_empty() && is_on_catalog(&queue[0].locktag) {
        let rebuilders = holders(&rebuild_tag(), pg_sys::AccessExclusiveLock as _);
        ahead.retain(|&it| !rebuilders.contains(&it) || has_waited_long(it));
    }
    ahead
}

/// `interlock.rivals(pid)` is like `pg_blocking_pids`, but leaves out the holders of brief locks, and those who rebuild a catalog.
/// It learns the kind of lock and its holders in one look, so it cannot mix up two waits.
/// If only the deputy is in that backend's way, it gets its lock.
unsafe fn rivals(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.rivals()");
    let mut rivals = Vec::new();
    // SAFETY: the function is strict, and takes one `int4`. Each blocked process names a range of
    // the locks and a range of the waiters.
    unsafe {
        let pid = i32::from_datum((*call).args.as_slice(1)[0].value, false).expect("STRICT");
        deputy::let_pass(pid, |_| true);
        let found = &*pg_sys::GetBlockerStatusData(pid);
        for blocked in std::slice::from_raw_parts(found.procs, found.nprocs as usize) {
            let queue = found.locks.add(blocked.first_lock as usize);
            let queue = std::slice::from_raw_parts(queue, blocked.num_locks as usize);
            let earlier = found.waiter_pids.add(blocked.first_waiter as usize);
            let earlier = std::slice::from_raw_parts(earlier, blocked.num_waiters as usize);
            rivals.extend(rivals_in(queue, blocked.pid, earlier));
        }
    }
    rivals.into_datum().expect("an array is never NULL")
}

/// Those in `queue` whom the process `blocked` waits for. `earlier` began to wait before it.
fn rivals_in(queue: &[LockInstanceData], blocked: i32, earlier: &[i32]) -> Vec<i32> {
    let request = queue.iter().find(|it| it.pid == blocked);
    let Some(request) = request.filter(|it| !is_brief(&it.locktag)) else { return Vec::new() };
    ahead_in(queue, request.leaderPid, request.waitLockMode, |it| earlier.contains(&it))
}

/// Whether it is on one of PostgreSQL's own relations, or on one that the group was founded with.
fn is_on_catalog(tag: &LOCKTAG) -> bool {
    u32::from(tag.locktag_type) == LockTagType::LOCKTAG_RELATION
        && tag.locktag_field2 < pg_sys::FirstNormalObjectId
}

/// A backend shares this lock while it runs a statement that rebuilds catalogs. It changes no data, and lets
/// go of each when that is done. So an applier waits for it, as any backend of PostgreSQL would.
pub fn rebuild_tag() -> LOCKTAG {
    LOCKTAG {
        locktag_type: LockTagType::LOCKTAG_OBJECT as _,
        ..relation_tag(pg_sys::RelationRelationId)
    }
}

fn has_waited_long(pid: i32) -> bool {
    // SAFETY: any number may be looked up, and process records are in shared memory.
    unsafe {
        pg_sys::BackendPidGetProc(pid).as_ref().is_some_and(|it| {
            let (since, now) = (it.waitStart.value as i64, pg_sys::GetCurrentTimestamp());
            !it.waitLock.is_null() && since != 0 && now - since > REBUILDER_WAIT_MICROS_MAX
        })
    }
}

/// A parallel worker is rolled back through the backend that started it.
fn leader(lock: &LockInstanceData) -> i32 {
    lock.leaderPid
}

pub fn holds_against(lock: &LockInstanceData, mode: LOCKMODE) -> bool {
    let modes = 1..=pg_sys::AccessExclusiveLock as LOCKMODE;
    modes.filter(|held| lock.holdMask & (1 << held) != 0).any(|held| conflict(held, mode))
}

pub fn awaits_against(lock: &LockInstanceData, mode: LOCKMODE) -> bool {
    conflict(lock.waitLockMode, mode)
}

fn conflict(one: LOCKMODE, other: LOCKMODE) -> bool {
    // SAFETY: both come from PostgreSQL, whose table of conflicts also has a row for "no lock".
    unsafe { pg_sys::DoLockModesConflict(one, other) }
}

fn is_same(a: &LOCKTAG, b: &LOCKTAG) -> bool {
    a.locktag_type == b.locktag_type
        && a.locktag_field1 == b.locktag_field1
        && a.locktag_field2 == b.locktag_field2
        && a.locktag_field3 == b.locktag_field3
        && a.locktag_field4 == b.locktag_field4
}
