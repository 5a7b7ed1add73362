//! How far each listener has read the queue of notifications, which PostgreSQL keeps to `async.c`.
//! From 17 on, pages have 64 bits and do not wrap around, and backends count from zero.

use pgrx::pg_sys;

/// `NotifyQueueLock`.
const LOCK: usize = 27;

type Page = cfg_select! {
    pg_before = "17" => i32,
    _ => i64,
};

/// How many page numbers there are, after which they wrap around.
const PAGES: Page = if cfg!(pg_before = "17") { 32 * 0x10000 } else { Page::MAX };

#[repr(C)]
#[derive(Clone, Copy)]
struct QueuePosition {
    page: Page,
    offset: i32,
}

#[repr(C)]
struct QueueBackendStatus {
    pid: i32,
    database: pg_sys::Oid,
    next_listener: i32,
    position: QueuePosition,
}

#[repr(C)]
struct AsyncQueueControl {
    head: QueuePosition,
    tail: QueuePosition,
    stop_page: Page,
    first_listener: i32,
    last_warning: pg_sys::TimestampTz,
    backends: [QueueBackendStatus; 0],
}

/// The processes for which more than so many bytes of notifications are waiting.
pub fn listeners_behind(bytes: u64) -> Vec<i32> {
    // SAFETY: PostgreSQL raises an error unless its structure has this size. Others' entries may be
    // read under the exclusive lock.
    unsafe {
        let count = pg_sys::MaxBackends as usize + usize::from(cfg!(pg_before = "17"));
        let size = size_of::<AsyncQueueControl>() + count * size_of::<QueueBackendStatus>();
        let queue: *const AsyncQueueControl =
            pg_sys::ShmemInitStruct(c"Async Queue Control".as_ptr(), size, &mut false).cast();
        let lock = &raw mut (*pg_sys::MainLWLockArray.add(LOCK)).lock;
        pg_sys::LWLockAcquire(lock, pg_sys::LWLockMode::LW_EXCLUSIVE);
        let backends = std::slice::from_raw_parts((&raw const (*queue).backends).cast(), count);
        let is_behind = |it: &&QueueBackendStatus| {
            let pages = ((*queue).head.page - it.position.page).rem_euclid(PAGES);
            it.pid > 0 && pages as u64 * u64::from(pg_sys::BLCKSZ) > bytes
        };
        let pids = backends.iter().filter(is_behind).map(|it| it.pid).collect();
        pg_sys::LWLockRelease(lock);
        pids
    }
}
