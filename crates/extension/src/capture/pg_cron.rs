//! The two things in pg_cron that go around capture: its launcher, and `cron.unschedule()`.
//!
//! The member takes the launcher's place; see `crates/member/src/cron/`. The rest of pg_cron is
//! ordinary SQL on ordinary tables.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::mem::offset_of;

use interlock_changes::net::{PackedTid, Write};
use interlock_changes::schema::Name;
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};

use super::rows::{Action, Event};
use super::transaction;
use crate::data::table::place_of;
use crate::pg::backend::{Local, as_role};
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::{rethrow, sys};

static IS_PRELOADED: Local<bool> = Local::new(false);

/// pg_cron's own code for each `unschedule` that has been called, by its OID.
static ORIGINALS: Local<BTreeMap<u32, Function>> = Local::new(BTreeMap::new());

type Function = unsafe extern "C-unwind" fn(FunctionCallInfo) -> Datum;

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

/// A hooked call is about to start. One of `cron.unschedule()` is led through [`unschedule`].
pub fn before_call(function: &mut pg_sys::FmgrInfo) {
    if is_unschedule(function.fn_oid)
        && let Some(former) = function.fn_addr.replace(unschedule)
        && !std::ptr::fn_addr_eq(former, unschedule as Function)
    {
        ORIGINALS.with(|all| all.insert(function.fn_oid.to_u32(), former));
    }
}

/// Locks the job's row, and captures its deletion. pg_cron calls the heap directly, so nothing else would.
unsafe extern "C-unwind" fn unschedule(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and a function runs only in a transaction. This frame owns nothing.
    unsafe {
        rethrow::hook(|| {
            let function = (*(*call).flinfo).fn_oid;
            let original = ORIGINALS.with(|all| all[&function.to_u32()]);
            let jobs = catalog::find(&Name { schema: "cron".into(), relation: "job".into() });
            let Some(jobs) = jobs.and_then(Class::of).filter(|_| transaction::is_capturing())
            else {
                return rethrow::call(|| original(call));
            };
            let locked = lock_job(&jobs, function, pgrx::pg_getarg_datum(call, 0));
            // Whatever the transaction wrote before now belongs to an earlier command.
            pg_sys::CommandCounterIncrement();
            let command = pg_sys::GetCurrentCommandId(false);
            let result = rethrow::call(|| original(call));
            let deleted = deleted_since(jobs.0.oid, command);
            // pg_cron searches with a newer snapshot than ours.
            if deleted.len() as u64 > locked {
                let message = "could not serialize access due to concurrent update";
                fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message);
            }
            for place in deleted {
                let write = Write { old: Some(place), new: None };
                transaction::order::note(jobs.0.oid, write);
                transaction::note(Event::new(jobs.0.oid, Action::Wrote(write)));
            }
            result
        })
    }
}

/// Locks the row that a call of `function` names, and counts what it has locked. A job's user may only
/// read the table, so its owner does this. pg_cron checks the user's rights afterwards.
///
/// # Safety
/// `job` is of the type of the function's one argument.
unsafe fn lock_job(jobs: &Class, function: Oid, job: Option<Datum>) -> u64 {
    let Some(job) = job else { return 0 };
    // SAFETY: as the caller promises. The count is read before SPI ends.
    unsafe {
        let (mut declared, mut count) = (catalog::null(), 0);
        pg_sys::get_func_signature(function, &mut declared, &mut count);
        let sql = match *declared {
            pg_sys::INT8OID => c"SELECT FROM cron.job WHERE jobid = $1 FOR UPDATE",
            _ => c"SELECT FROM cron.job WHERE jobname = $1 AND username = $2 FOR UPDATE",
        };
        let user = pg_sys::GetUserNameFromId(pg_sys::GetUserId(), false);
        let mut types = [*declared, pg_sys::TEXTOID];
        let mut values = [job, pg_sys::cstring_to_text(user).into()];
        let (types, values) = (types.as_mut_ptr(), values.as_mut_ptr());
        let lock = || {
            pg_sys::SPI_connect();
            pg_sys::SPI_execute_with_args(
                sql.as_ptr(),
                2,
                types,
                values,
                catalog::null(),
                false,
                0,
            );
            let locked = pg_sys::SPI_processed;
            pg_sys::SPI_finish();
            locked
        };
        let as_owner = || as_role(jobs.0.relowner, pg_sys::SECURITY_RESTRICTED_OPERATION, lock);
        catalog::with_settings(&[("search_path", "pg_catalog, pg_temp")], as_owner)
    }
}

/// The rows of `table` that this transaction has deleted in `command` or later.
fn deleted_since(table: Oid, command: pg_sys::CommandId) -> Vec<PackedTid> {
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
