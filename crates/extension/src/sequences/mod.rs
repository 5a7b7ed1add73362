//! `nextval`, `setval`, `currval` and `lastval` for sequences that have one counter in the group.
//! README.md has the argument.

pub mod batches;
pub mod bypass;
mod cache;
mod counter;
pub mod currval;
mod draws;
pub mod going_back;
pub mod identity;
mod names;
pub mod page;
pub mod private;
mod set;
pub mod supplied;

use std::time::Duration;

use interlock_changes::sequence::Limits;
use interlock_link::{Lock, LockMode};
use pgrx::pg_sys::{self, Datum, FunctionCallInfo, Oid};
use pgrx::{PgRelation, PgSqlErrorCode};

pub use self::cache::{attach_memory, request_memory};
pub use self::draws::{claim as claim_draws, note_from as note_draw};
use crate::capture::{convoy, transaction};
use crate::pg::catalog::{self, Class};
use crate::pg::error::{fail, fail_as_postgresql};
use crate::pg::isolation;
use crate::pg::settings::{is_client, refuse_in_background};
use crate::pg::tree::Tree;
use crate::schema::claims::{fences, table_locks};
use crate::{locks, sql_function, write_set};

sql_function!("interlock_nextval", nextval);
sql_function!("interlock_setval", setval);
sql_function!("interlock_currval", currval);
sql_function!("interlock_lastval", lastval);

/// How often a draw asks again while a job has reserved its sequence.
const RESERVATION_POLL: Duration = Duration::from_millis(10);

/// How long a call keeps asking, apart from its waits for locks, before it gives `40001`.
const PATIENCE: Duration = Duration::from_secs(10);

/// A schema change of the sequence is in the way.
struct Reserved;

/// A schema change is about to lock these relations.
pub fn before_change(relations: impl IntoIterator<Item = Oid>) {
    let is_shared = |it: &Class| {
        it.is(pg_sys::RELKIND_SEQUENCE)
            && !fences::encloses(it.name().key())
            && !table_locks::has_created(it.0.oid)
    };
    catalog::replicated(relations)
        .into_iter()
        .filter(is_shared)
        .for_each(|it| counter::close(it.0.oid));
}

pub fn before_commit() {
    batches::give_back();
    // It may have renamed their schemas.
    if transaction::is_job() {
        before_change(draws::sequences());
    }
    private::ship_changed();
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
        for_whole_transaction(|| pg_sys::LockRelationOid(sequence, pg_sys::RowExclusiveLock as _));
        let relation = pg_sys::try_relation_open(sequence, pg_sys::NoLock as _);
        if relation.is_null() {
            let message = format!("relation with OID {} does not exist", sequence.to_u32());
            fail_as_postgresql(PgSqlErrorCode::ERRCODE_UNDEFINED_TABLE, message);
        }
        PgRelation::from_pg_owned(relation)
    };
    if !sequence.is_sequence() {
        let message = format!("\"{}\" is not a sequence", sequence.name());
        fail_as_postgresql(PgSqlErrorCode::ERRCODE_WRONG_OBJECT_TYPE, message);
    }
    sequence
}

/// Takes or gives back a lock that no rollback to a savepoint releases.
fn for_whole_transaction(run: impl FnOnce()) {
    // SAFETY: plain globals. After an error, the abort sets the owner.
    unsafe {
        let current = pg_sys::CurrentResourceOwner;
        pg_sys::CurrentResourceOwner = pg_sys::TopTransactionResourceOwner;
        run();
        pg_sys::CurrentResourceOwner = current;
    }
}

fn class_of(sequence: &PgRelation) -> Class {
    // SAFETY: an open relation has its row.
    Class(unsafe { *sequence.rd_rel })
}

fn require(sequence: &PgRelation, any_of: u32) {
    // SAFETY: the sequence is open.
    let verdict =
        unsafe { pg_sys::pg_class_aclcheck(sequence.oid(), pg_sys::GetUserId(), any_of as _) };
    if verdict != pg_sys::AclResult::ACLCHECK_OK {
        let message = format!("permission denied for sequence {}", sequence.name());
        fail_as_postgresql(PgSqlErrorCode::ERRCODE_INSUFFICIENT_PRIVILEGE, message);
    }
}

/// Whether other transactions, on any member, draw from this same state.
fn is_shared(sequence: &PgRelation, function: &std::ffi::CStr) -> bool {
    refuse_in_background("a change to a sequence");
    if class_of(sequence).is_temporary() && !sequence.rd_islocaltemp {
        let code = PgSqlErrorCode::ERRCODE_FEATURE_NOT_SUPPORTED;
        fail_as_postgresql(code, "cannot access temporary tables of other sessions");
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
    locks::owed::settle_for_follower();
    when_free(call, try_nextval)
}

fn setval(call: FunctionCallInfo) -> Datum {
    crate::locks::owed::flush();
    when_free(call, try_setval)
}

/// Repeats `attempt` on the call's sequence while a schema change is in its way.
fn when_free(
    call: FunctionCallInfo,
    attempt: fn(FunctionCallInfo, &PgRelation) -> Result<i64, Reserved>,
) -> Datum {
    let mut polled = Duration::ZERO;
    loop {
        let sequence = sequence_argument(call);
        match attempt(call, &sequence) {
            Ok(value) => return value.into(),
            Err(Reserved) if polled > PATIENCE => give_up(&sequence),
            Err(Reserved) => await_change(&sequence),
        }
        // A job may have reserved it without its lock, as one does that renames its schema.
        std::thread::sleep(RESERVATION_POLL);
        pgrx::check_for_interrupts!();
        polled += RESERVATION_POLL;
    }
}

/// Waits for whoever is altering a sequence on any member. It first gives back the
/// lock that [`open`] has just taken, which that transaction's worker will need.
fn await_change(sequence: &PgRelation) {
    let mode = pg_sys::RowExclusiveLock;
    // SAFETY: `open` took this lock, and the relation stays open.
    for_whole_transaction(|| unsafe { pg_sys::UnlockRelationOid(sequence.oid(), mode as _) });
    let has_used_it = catalog::holds_lock(sequence.oid(), mode);
    if convoy::is_running() {
        give_up(sequence);
    }
    // Nobody else can have locked a sequence that it holds. The fence may be its own, which the
    // rollback to a savepoint has only begun to lift.
    if !has_used_it {
        let key = class_of(sequence).name().key();
        locks::await_free(Lock { key, mode: LockMode::TableQueue });
    }
}

fn give_up(sequence: &PgRelation) -> ! {
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message)
}

fn try_nextval(call: FunctionCallInfo, sequence: &PgRelation) -> Result<i64, Reserved> {
    // SAFETY: PostgreSQL made the call record.
    let expression = unsafe { (*call).flinfo.as_ref() }.map(|function| Tree(function.fn_expr));
    if !expression.is_some_and(identity::is_for_identity) {
        require(sequence, pg_sys::ACL_USAGE | pg_sys::ACL_UPDATE);
    }
    let is_shared = is_shared(sequence, c"nextval()");
    let value = if is_shared { draw_shared(sequence)? } else { private::draw(sequence) };
    currval::remember(sequence.oid(), value, true);
    Ok(value)
}

fn draw_shared(sequence: &PgRelation) -> Result<i64, Reserved> {
    if let Some(value) = supplied::pop(sequence).or_else(|| batches::pop(sequence.oid())) {
        return Ok(value);
    }
    if private::is_locked(sequence) {
        private::take(sequence);
        return Ok(private::draw(sequence));
    }
    match page::cache_size(sequence) {
        1 => batches::refill(sequence),
        size => cache::draw(sequence, size),
    }
}

fn try_setval(call: FunctionCallInfo, sequence: &PgRelation) -> Result<i64, Reserved> {
    let value = arguments(call)[1].value.value() as i64;
    let is_called = arguments(call).get(2).is_none_or(|flag| flag.value.value() != 0);
    require(sequence, pg_sys::ACL_UPDATE);
    let is_shared = is_shared(sequence, c"setval()");
    let Limits { min, max, .. } = page::limits(sequence);
    if !(min..=max).contains(&value) {
        let name = sequence.name();
        fail_as_postgresql(
            PgSqlErrorCode::ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE,
            format!(
                "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
            ),
        );
    }
    batches::forget(sequence.oid());
    going_back::check(
        sequence,
        page::read(sequence),
        (value, is_called),
        going_back::sets_literal(call),
    );
    if is_shared {
        write_set::before_immediate_effect();
        // The value may rest on a table lock, or on row locks that were never taken. Only the
        // transaction's verdict shows that nobody came between.
        let lacks_locks = !isolation::takes_write_locks()
            && set::relies_on_row_locks(sequence, (value, is_called));
        if lacks_locks || table_locks::holds_any() || private::is_locked(sequence) {
            private::take(sequence);
        }
    }
    if is_shared && !private::is_private(sequence) {
        set::set(sequence, (value, is_called))?;
    } else {
        private::set(sequence, (value, is_called));
    }
    if is_called {
        currval::remember(sequence.oid(), value, false);
    }
    Ok(value)
}

fn currval(call: FunctionCallInfo) -> Datum {
    let sequence = sequence_argument(call);
    require(&sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    currval::current(sequence.oid()).map(Datum::from).unwrap_or_else(|| {
        fail_as_postgresql(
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
        fail_as_postgresql(code, "lastval is not yet defined in this session")
    };
    let sequence = open(sequence);
    require(&sequence, pg_sys::ACL_SELECT | pg_sys::ACL_USAGE);
    value.into()
}
