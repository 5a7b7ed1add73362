//! The two things in pg_cron that go around capture: its launcher, and `cron.unschedule()`.
//!
//! The member takes the launcher's place; see `crates/member/src/cron/`. The rest of pg_cron is
//! ordinary SQL on ordinary tables.

use std::ffi::CStr;
use std::mem::offset_of;

use interlock_changes::net::{Place, Write};
use interlock_changes::schema::Name;
use pgrx::pg_sys::FmgrHookEventType::{self, FHET_END, FHET_START};
use pgrx::pg_sys::{self, Oid};

use super::rows::{Action, Event};
use super::transaction;
use crate::data::table::place_of;
use crate::pg::backend::Local;
use crate::pg::{catalog, sys};

static IS_PRELOADED: Local<bool> = Local::new(false);

/// The command in which the current call of `cron.unschedule()` began.
static FIRST_COMMAND: Local<pg_sys::CommandId> = Local::new(0);

/// Has the postmaster forget pg_cron's launcher before it is ever started. Every member's would run
/// every job, and none could commit. Call it once all libraries are loaded.
pub fn stop_launcher() {
    // SAFETY: the postmaster has one thread, and each node of this list lies in a
    // `RegisteredBgWorker`. Before PostgreSQL 18 the list ends in null, and since then at its head.
    unsafe {
        let head = &raw mut sys::BackgroundWorkerList.head;
        let mut node = (*head).next;
        while !node.is_null() && node != head {
            let offset = offset_of!(sys::RegisteredBgWorker, rw_lnode);
            let worker = node.byte_sub(offset).cast::<sys::RegisteredBgWorker>();
            if CStr::from_ptr((*worker).rw_worker.bgw_library_name.as_ptr()) == c"pg_cron" {
                (*worker).rw_terminate = true;
                IS_PRELOADED.set(true);
            }
            node = (*node).next;
        }
    }
}

/// Whether this is a C function with the name of pg_cron's `unschedule`.
pub fn is_unschedule(function: Oid) -> bool {
    IS_PRELOADED.get()
        && catalog::function(function).is_some_and(|it| {
            it.prolang == catalog::C_LANGUAGE
                && pg_sys::name_data_to_str(&it.proname) == "unschedule"
        })
}

/// Captures the row that `cron.unschedule()` deletes. It calls the heap directly, so no trigger fires.
pub fn on_call(event: FmgrHookEventType::Type, function: Oid) {
    // After an error the catalogs cannot be read.
    if ![FHET_START, FHET_END].contains(&event) || !is_unschedule(function) {
        return;
    }
    if event == FHET_START {
        // SAFETY: a function runs only in a transaction. Whatever that wrote before now belongs to
        // an earlier command.
        FIRST_COMMAND.set(unsafe {
            pg_sys::CommandCounterIncrement();
            pg_sys::GetCurrentCommandId(false)
        });
    } else if let Some(jobs) =
        catalog::find(&Name { schema: "cron".into(), relation: "job".into() })
    {
        for place in deleted_since(jobs, FIRST_COMMAND.get()) {
            let write = Write { old: Some(place), new: None };
            transaction::note(Event::new(jobs, Action::Wrote(write)));
        }
    }
}

/// The rows of `table` that this transaction has deleted in `command` or later.
fn deleted_since(table: Oid, command: pg_sys::CommandId) -> Vec<Place> {
    let mut deleted = Vec::new();
    // SAFETY: the snapshot is static, and each row's page is pinned while it is visited. A row that
    // we have deleted is changed by nobody else.
    unsafe {
        let table = catalog::open(table, pg_sys::AccessShareLock);
        let all = &raw mut pg_sys::SnapshotAnyData;
        let scan = pg_sys::table_beginscan(table.as_ptr(), all, 0, catalog::null());
        let forward = pg_sys::ScanDirection::ForwardScanDirection;
        while let Some(row) = pg_sys::heap_getnext(scan, forward).as_ref() {
            let header = row.t_data;
            let flags = u32::from((*header).t_infomask);
            let writer = match flags & pg_sys::HEAP_XMAX_IS_MULTI {
                _ if flags & (pg_sys::HEAP_XMAX_INVALID | pg_sys::HEAP_XMAX_LOCK_ONLY) != 0 => None,
                0 => Some((*header).t_choice.t_heap.t_xmax),
                _ => Some(pg_sys::HeapTupleGetUpdateXid(header)),
            };
            if writer.is_some_and(|it| pg_sys::TransactionIdIsCurrentTransactionId(it))
                && pg_sys::HeapTupleHeaderGetCmax(header) >= command
            {
                deleted.push(place_of(row.t_self));
            }
        }
        pg_sys::heap_endscan(scan);
    }
    deleted
}
