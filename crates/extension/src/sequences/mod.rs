//! Sequences that never repeat a committed value, whichever member draws it.
//! README.md has the argument.

pub mod bypass;
pub mod currval;
mod draws;
pub mod identity;
mod leases;
pub mod private;
mod ranges;
pub mod repairs;

use std::time::Duration;

use interlock_changes::lease::Limits;
use interlock_changes::schema::Sequence;
use interlock_link::{Answer, Ask, Lock, LockMode};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid, SysCacheIdentifier};
use pgrx::{PgRelation, PgSqlErrorCode};

pub use self::draws::{claim as claim_draws, confirm as confirm_draws};
use self::leases::Reserved;
pub use self::leases::{attach_memory, request_memory};
pub use self::ranges::{before_query, before_rows_are_told, check_restarts};
use crate::capture::convoy;
use crate::locks;
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::settings::{is_client, refuse_in_background};
use crate::pg::sys;
use crate::pg::tree::Tree;
use crate::pg::{isolation, link};
use crate::sql_function;

sql_function!("interlock_nextval", nextval);
sql_function!("interlock_setval", setval);
sql_function!("interlock_currval", currval);
sql_function!("interlock_lastval", lastval);

/// How often a draw asks again while a job has reserved its sequence.
const RESERVATION_POLL: Duration = Duration::from_millis(10);

pub fn on_transaction_end() {
    draws::on_transaction_end();
    ranges::on_transaction_end();
}

fn arguments<'a>(call: FunctionCallInfo) -> &'a [pg_sys::NullableDatum] {
    // SAFETY: PostgreSQL made the call record. The functions are strict.
    unsafe { (*call).args.as_slice((*call).nargs as _) }
}

fn oid_argument(call: FunctionCallInfo) -> Oid {
    Oid::from(arguments(call)[0].value.value() as u32)
}

fn sequence_argument(call: FunctionCallInfo) -> PgRelation {
    open(oid_argument(call))
}

/// Like PostgreSQL, keeps `ALTER SEQUENCE` out until the transaction ends.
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

fn class_of(sequence: &PgRelation) -> Class {
    // SAFETY: an open relation has its row.
    Class(unsafe { *sequence.rd_rel })
}

fn require(sequence: &PgRelation, any_of: u32) {
    // SAFETY: the sequence is open.
    let verdict = unsafe { pg_sys::pg_class_aclcheck(sequence.oid(), pg_sys::GetUserId(), any_of) };
    if verdict != pg_sys::AclResult::ACLCHECK_OK {
        let message = format!("permission denied for sequence {}", sequence.name());
        fail(PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}

/// Whether other transactions, on any member, draw from this same state.
fn is_shared(sequence: &PgRelation, function: &std::ffi::CStr) -> bool {
    refuse_in_background("a change to a sequence");
    if class_of(sequence).is_temporary() && !sequence.rd_islocaltemp {
        let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
        fail(code, "cannot access temporary tables of other sessions");
    }
    crate::data::sandbox::before_write();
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

fn nextval(call: FunctionCallInfo) -> Datum {
    when_free(call, try_nextval)
}

fn setval(call: FunctionCallInfo) -> Datum {
    when_free(call, try_setval)
}

/// Repeats `attempt` on the call's sequence while a schema change is in its way.
fn when_free(
    call: FunctionCallInfo,
    attempt: fn(FunctionCallInfo, &PgRelation) -> Result<i64, Reserved>,
) -> Datum {
    await_known_change(oid_argument(call));
    let mut polled = Duration::ZERO;
    loop {
        let sequence = sequence_argument(call);
        match attempt(call, &sequence) {
            Ok(value) => return value.into(),
            Err(Reserved) if polled > leases::PATIENCE => leases::give_up(&sequence),
            Err(Reserved) => await_change(&sequence),
        }
        // A job may have reserved it without its lock, as one does that renames its schema.
        std::thread::sleep(RESERVATION_POLL);
        polled += RESERVATION_POLL;
    }
}

/// With locking on, a transaction's first use of a sequence waits for whoever is known to be altering
/// it. A value from this member's lease would need nobody's consent, and then fail the commit.
fn await_known_change(sequence: Oid) {
    let may_wait = is_client() && isolation::is_locking() && !convoy::is_running();
    if !may_wait || catalog::holds_lock(sequence, pg_sys::RowExclusiveLock) {
        return;
    }
    let class = Class::of(sequence).filter(|it| it.is(pg_sys::RELKIND_SEQUENCE));
    let Some(key) = class.filter(Class::is_lockable).map(|it| it.name().key()) else { return };
    if matches!(link::ask(&Ask::IsFenced(key)), Answer::IsFenced(true)) {
        locks::await_free(Lock { key, mode: LockMode::StrongTable });
    }
}

/// With locking on, waits for whoever is altering a sequence on any member. It first gives back the
/// lock that [`open`] has just taken, which that transaction's worker will need.
fn await_change(sequence: &PgRelation) {
    let mode = pg_sys::RowExclusiveLock;
    // SAFETY: `open` took this lock, and the relation stays open.
    unsafe { pg_sys::UnlockRelationOid(sequence.oid(), mode as _) };
    let has_used_it = catalog::holds_lock(sequence.oid(), mode);
    if has_used_it || !isolation::is_locking() || convoy::is_running() {
        leases::give_up(sequence);
    }
    locks::await_free(Lock { key: class_of(sequence).name().key(), mode: LockMode::StrongTable });
}

fn try_nextval(call: FunctionCallInfo, sequence: &PgRelation) -> Result<i64, Reserved> {
    // SAFETY: PostgreSQL made the call record.
    let expression = unsafe { (*call).flinfo.as_ref() }.map(|function| Tree(function.fn_expr));
    if !expression.is_some_and(identity::is_for_identity) {
        require(sequence, pg_sys::ACL_USAGE | pg_sys::ACL_UPDATE);
    }
    let leased = is_shared(sequence, c"nextval()").then(|| {
        crate::capture::transaction::snapshot::note_drawn(sequence.oid());
        leases::draw(sequence)
    });
    let leased = leased.transpose()?.flatten();
    let value = leased.map(|it| it.value).unwrap_or_else(|| {
        private::note_changed(&[sequence.oid()]);
        let value = crate::pg::compat::next_value(sequence.oid());
        private::note_state(sequence);
        value
    });
    currval::remember(sequence.oid(), value, true);
    if leased.is_some_and(|it| !it.is_first) {
        currval::note_leased(sequence.oid(), value, ranges::Moment::now(), ranges::is_telling());
    }
    Ok(value)
}

fn try_setval(call: FunctionCallInfo, sequence: &PgRelation) -> Result<i64, Reserved> {
    let value = arguments(call)[1].value.value() as i64;
    let is_called = arguments(call).get(2).is_none_or(|flag| flag.value.value() != 0);
    require(sequence, pg_sys::ACL_UPDATE);
    let is_shared = is_shared(sequence, c"setval()");
    let Limits { min, max, .. } = limits(sequence);
    if !(min..=max).contains(&value) {
        let name = sequence.name();
        fail(
            PgSqlErrorCode::ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
            format!(
                "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
            ),
        );
    }
    let is_repair = repairs::is_repair(call, sequence.oid());
    if !is_repair {
        ranges::check(sequence, (value, is_called));
        ranges::check_other_sessions(sequence, (value, is_called));
    }
    if is_shared {
        crate::capture::transaction::before_immediate_effect();
    }
    if !(is_shared && leases::set(sequence, (value, is_called), is_repair)?) {
        private::note_changed(&[sequence.oid()]);
        store(sequence, value, is_called);
        private::note_state(sequence);
    }
    if is_called {
        currval::remember(sequence.oid(), value, false);
    }
    Ok(value)
}

fn currval(call: FunctionCallInfo) -> Datum {
    let sequence = sequence_argument(call);
    require(&sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    currval::note_told(|it| it == sequence.oid());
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

fn lastval(_: FunctionCallInfo) -> Datum {
    let Some((sequence, value)) = currval::last().filter(|&(it, _)| Class::of(it).is_some()) else {
        let code = PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE;
        fail(code, "lastval is not yet defined in this session")
    };
    let sequence = open(sequence);
    require(&sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    currval::note_told(|it| it == sequence.oid());
    value.into()
}

fn definition(sequence: &PgRelation) -> sys::FormData_pg_sequence {
    catalog::row(SysCacheIdentifier::SEQRELID, sequence.oid()).expect("the sequence is open")
}

fn limits(sequence: &PgRelation) -> Limits {
    let row = definition(sequence);
    Limits { increment: row.seqincrement, min: row.seqmin, max: row.seqmax, cycle: row.seqcycle }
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
    if change.voids_leases {
        leases::forget(sequence.oid());
        crate::data::last_change::note_set(sequence.oid());
    }
}
