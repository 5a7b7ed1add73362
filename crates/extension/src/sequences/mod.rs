//! Our `nextval`, `setval`, `currval` and `lastval`, which never repeat a committed value,
//! whichever member draws it. Each member leases ranges of values through the log. README.md says
//! why that is safe.

pub mod currval;
pub mod identity;
mod leases;
pub mod private;

use std::time::Duration;

use interlock_changes::lease::SequenceLimits;
use interlock_changes::schema::Sequence;
use interlock_link::{Lock, LockMode};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{PgRelation, PgSqlErrorCode};

use self::leases::Reserved;
pub use self::leases::{attach_memory, on_transaction_end, request_memory};
use crate::capture::lock_client;
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::settings::{is_client, refuse_in_background};
use crate::pg::sys;
use crate::pg::tree::Tree;
use crate::schema::claims::snapshots;
use crate::sql_function;

sql_function!("interlock_nextval", nextval);
sql_function!("interlock_setval", setval);
sql_function!("interlock_currval", currval);
sql_function!("interlock_lastval", lastval);

/// How long to wait before trying again a sequence that another transaction has reserved.
const RESERVATION_POLL: Duration = Duration::from_millis(20);

/// The value of a call's argument, if it has that many.
///
/// # Safety
/// PostgreSQL made `call`, for a function that is strict.
unsafe fn argument_at(call: FunctionCallInfo, at: usize) -> Option<usize> {
    // SAFETY: as the caller promises.
    unsafe { (*call).args.as_slice((*call).nargs as _) }.get(at).map(|it| it.value.value())
}

/// The sequence that a call names.
///
/// # Safety
/// As for [`argument_at`].
unsafe fn sequence_argument(call: FunctionCallInfo) -> Oid {
    // SAFETY: as the caller promises.
    Oid::from(unsafe { argument_at(call, 0) }.expect("it takes a sequence") as u32)
}

/// Opens a sequence. Like PostgreSQL, it keeps `ALTER SEQUENCE` out until the transaction ends.
fn open(sequence: Oid) -> PgRelation {
    // SAFETY: any OID may be tried. A `regclass` holds no lock, so it may have been dropped.
    let sequence = unsafe {
        let relation = pg_sys::try_relation_open(sequence, pg_sys::RowExclusiveLock as _);
        if relation.is_null() {
            let message = format!("relation with OID {} does not exist", sequence.to_u32());
            fail(PgSqlErrorCode::ERRCODE_UNDEFINED_TABLE, message);
        }
        PgRelation::from_pg_owned(relation)
    };
    if !sequence.is_sequence() {
        let message = format!("\"{}\" is not a sequence", sequence.name());
        fail(PgSqlErrorCode::ERRCODE_WRONG_OBJECT_TYPE, message);
    }
    sequence
}

/// Opens a sequence and runs `use_it` on it. While another transaction is altering that, it waits
/// without the sequence's lock, which that transaction's worker needs.
fn with_sequence(oid: Oid, use_it: impl Fn(&PgRelation) -> Result<Datum, Reserved>) -> Datum {
    let mut waited = Duration::ZERO;
    loop {
        let sequence = open(oid);
        if let Ok(result) = use_it(&sequence) {
            return result;
        }
        if waited > leases::RETRY_TIME_MAX {
            leases::give_up(&sequence);
        }
        let key = class_of(&sequence).name().key();
        drop(sequence);
        // SAFETY: `open` took this lock.
        unsafe { pg_sys::UnlockRelationOid(oid, pg_sys::RowExclusiveLock as _) };
        lock_client::wait_until_free(&[Lock { key, mode: LockMode::WeakTable }]);
        // A job may have reserved it without that lock, as one does that renames its schema.
        std::thread::sleep(RESERVATION_POLL);
        waited += RESERVATION_POLL;
    }
}

fn class_of(sequence: &PgRelation) -> Class {
    // SAFETY: an open relation has its row.
    Class(unsafe { *sequence.rd_rel })
}

/// Raises `42501` unless the user has one of these rights on the sequence.
fn require(sequence: &PgRelation, any_of: u32) {
    // SAFETY: the sequence is open.
    let verdict =
        unsafe { pg_sys::pg_class_aclcheck(sequence.oid(), pg_sys::GetUserId(), any_of as _) };
    if verdict != pg_sys::AclResult::ACLCHECK_OK {
        let message = format!("permission denied for sequence {}", sequence.name());
        fail(PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}

/// Whether other transactions, on any member, draw from this same state.
fn is_shared(sequence: &PgRelation, function: &std::ffi::CStr) -> bool {
    refuse_in_background("a change to a sequence");
    let is_shared = is_client() && !sequence.rd_islocaltemp && !private::is_private(sequence);
    if is_shared {
        // SAFETY: both only raise an error or return.
        unsafe {
            pg_sys::PreventCommandIfReadOnly(function.as_ptr());
            pg_sys::PreventCommandIfParallelMode(function.as_ptr());
        }
    }
    is_shared
}

/// Our `nextval(regclass)`.
///
/// # Safety
/// As for [`argument_at`].
unsafe fn nextval(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    let oid = unsafe { sequence_argument(call) };
    // SAFETY: the call's expression, if it has one, outlasts the call.
    let expression = unsafe { (*call).flinfo.as_ref().map(|it| Tree::from_raw(it.fn_expr)) };
    let is_for_identity = expression.is_some_and(identity::is_for_identity);
    with_sequence(oid, |sequence| try_nextval(sequence, is_for_identity))
}

fn try_nextval(sequence: &PgRelation, is_for_identity: bool) -> Result<Datum, Reserved> {
    if !is_for_identity {
        require(sequence, pg_sys::ACL_USAGE | pg_sys::ACL_UPDATE);
    }
    let leased = is_shared(sequence, c"nextval()").then(|| {
        snapshots::check_sequence(&class_of(sequence));
        leases::draw(sequence)
    });
    let leased = leased.transpose()?.flatten();
    let value = leased.unwrap_or_else(|| {
        private::note_changed(&[sequence.oid()]);
        crate::pg::compat::next_value(sequence.oid())
    });
    currval::note_drawn(sequence.oid(), value);
    Ok(value.into())
}

/// Our `setval(regclass, bigint [, boolean])`.
///
/// # Safety
/// As for [`argument_at`].
unsafe fn setval(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    unsafe {
        let value = argument_at(call, 1).expect("it takes a value") as i64;
        let is_called = argument_at(call, 2).is_none_or(|flag| flag != 0);
        with_sequence(sequence_argument(call), |sequence| try_setval(sequence, value, is_called))
    }
}

fn try_setval(sequence: &PgRelation, value: i64, is_called: bool) -> Result<Datum, Reserved> {
    require(sequence, pg_sys::ACL_UPDATE);
    let is_shared = is_shared(sequence, c"setval()");
    let SequenceLimits { min, max, .. } = limits(sequence);
    if !(min..=max).contains(&value) {
        let name = sequence.name();
        fail(
            PgSqlErrorCode::ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
            format!(
                "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
            ),
        );
    }
    if is_shared {
        crate::capture::transaction::before_immediate_effect();
    }
    if !(is_shared && leases::set(sequence, value, is_called)?) {
        private::note_changed(&[sequence.oid()]);
        store(sequence, value, is_called);
    }
    if is_called {
        currval::set_current(sequence.oid(), value);
    }
    Ok(value.into())
}

/// Our `currval(regclass)`.
///
/// # Safety
/// As for [`argument_at`].
unsafe fn currval(call: FunctionCallInfo) -> Datum {
    // SAFETY: as the caller promises.
    let sequence = open(unsafe { sequence_argument(call) });
    require(&sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    currval::current(sequence.oid()).map(Datum::from).unwrap_or_else(|| {
        fail(
            PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!(
                "currval of sequence \"{}\" is not yet defined in this session",
                sequence.name()
            ),
        )
    })
}

/// Our `lastval()`.
fn lastval(_: FunctionCallInfo) -> Datum {
    let Some((sequence, value)) = currval::last().filter(|&(it, _)| Class::of(it).is_some()) else {
        let code = PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE;
        fail(code, "lastval is not yet defined in this session")
    };
    require(&open(sequence), pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    value.into()
}

fn limits(sequence: &PgRelation) -> SequenceLimits {
    let row: sys::FormData_pg_sequence =
        catalog::row(sequence.oid()).expect("the sequence is open");
    SequenceLimits {
        increment: row.seqincrement,
        min: row.seqmin,
        max: row.seqmax,
        cycle: row.seqcycle,
    }
}

/// `last_value` and `is_called`, as the sequence's one page has them.
fn stored(sequence: &PgRelation) -> (i64, bool) {
    // SAFETY: a sequence has one page with one tuple, which we read under the page's lock.
    unsafe {
        let buffer = pg_sys::ReadBuffer(sequence.as_ptr(), 0);
        pg_sys::LockBuffer(buffer, pg_sys::BUFFER_LOCK_SHARE as _);
        let page = pg_sys::BufferGetPage(buffer);
        let tuple = pg_sys::PageGetItem(page, pg_sys::PageGetItemId(page, 1));
        let header = (*tuple.cast::<pg_sys::HeapTupleHeaderData>()).t_hoff;
        let state = tuple.add(header.into()).cast::<sys::FormData_pg_sequence_data>().read();
        pg_sys::UnlockReleaseBuffer(buffer);
        (state.last_value, state.is_called)
    }
}

/// PostgreSQL's own `setval`.
fn store(sequence: &PgRelation, last_value: i64, is_called: bool) {
    let arguments = [sequence.oid().into(), last_value.into(), is_called.into()].map(Some);
    // SAFETY: the arguments are of the types that it takes.
    unsafe { pgrx::direct_function_call_as_datum(pg_sys::setval3_oid, &arguments) };
}

/// Applies a certified change. The page is written in place, so doing it again does no harm. But no
/// rollback would undo that, so a job, which may yet abort, writes to a file of its own.
pub fn apply(change: &Sequence, is_job: bool) {
    let sequence = catalog::open_named(&change.name, pg_sys::RowExclusiveLock);
    if is_job && !private::is_private(&sequence) {
        crate::pg::compat::copy_to_new_file(sequence.oid());
        // SAFETY: a transaction is running.
        unsafe { pg_sys::CommandCounterIncrement() };
    }
    store(&sequence, change.last_value, change.is_called);
    if change.revokes_leases {
        leases::revoke(sequence.oid());
    }
}
