//! Has PostgreSQL's SQL functions for logical replication work on the group's slots and positions.

use std::ffi::c_char;

use interlock_changes::slot::{Holder, Stage};
use interlock_changes::stream;
use interlock_feed::{Lsn, Message, Options, Reader};
use interlock_link::{Ask, ClientPid};
use interlock_writeset::Position;
use pgrx::PgSqlErrorCode::*;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{FromDatum, IntoDatum, pg_guard};

use super::read::Reading;
use super::store::View;
use super::{holders, messages, slot_table, slots, snapshots, taken};
use crate::capture::transaction;
use crate::data::position;
use crate::locks::unlocked;
use crate::pg::error::{fail, refuse};
use crate::pg::result_rows::{ResultRows, Row};
use crate::pg::settings::{self, builtin};
use crate::pg::tree::{c_text, word};
use crate::pg::{compat, link};
use crate::schema::record::refusals::is_system;
use crate::session::local_ids;

type Builtin = unsafe extern "C-unwind" fn(FunctionCallInfo) -> Datum;

const WRAPPERS: &[(u32, Builtin)] = &[
    (pg_sys::F_PG_GET_REPLICATION_SLOTS, list_slots),
    (pg_sys::F_PG_CREATE_LOGICAL_REPLICATION_SLOT, create_slot),
    (pg_sys::F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME, copy_slot),
    (pg_sys::F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL, copy_slot),
    (pg_sys::F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL_NAME, copy_slot),
    (pg_sys::F_PG_DROP_REPLICATION_SLOT, drop_slot),
    (pg_sys::F_PG_REPLICATION_SLOT_ADVANCE, advance_slot),
    (pg_sys::F_PG_LOGICAL_SLOT_GET_CHANGES, changes),
    (pg_sys::F_PG_LOGICAL_SLOT_PEEK_CHANGES, changes),
    (pg_sys::F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES, changes),
    (pg_sys::F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES, changes),
    (pg_sys::F_PG_CURRENT_WAL_LSN, current_lsn),
    (pg_sys::F_PG_CURRENT_WAL_FLUSH_LSN, current_lsn),
    (pg_sys::F_PG_CURRENT_WAL_INSERT_LSN, current_lsn),
    (pg_sys::F_PG_CURRENT_SNAPSHOT, snapshots::current),
    (pg_sys::F_TXID_CURRENT_SNAPSHOT, snapshots::current),
    (pg_sys::F_PG_GET_PUBLICATION_TABLES, publication_tables),
    (messages::FUNCTIONS[0], messages::emit),
    (messages::FUNCTIONS[1], messages::emit),
];

pub fn install() {
    transaction::order::HAS_SLOT.set(slot_table::needs_commits);
    for &(function, wrapper) in WRAPPERS {
        // SAFETY: each wrapper takes and returns the same as its function.
        if let Err(error) = unsafe { compat::replace_builtin(function, wrapper) } {
            pgrx::error!("could not intercept the built-in function {function}: {error}");
        }
    }
    // SAFETY: that setting is an enum.
    unsafe {
        (*builtin(c"wal_level").cast::<pg_sys::config_enum>()).show_hook = Some(show_wal_level)
    };
}

/// Consumers ask for this to learn whether they can have a slot.
unsafe extern "C-unwind" fn show_wal_level() -> *const c_char {
    c"logical".as_ptr()
}

/// The arguments of a call. Each method must be used for one of its own type.
struct Arguments(FunctionCallInfo);

impl Arguments {
    fn get(&self, number: usize) -> Option<Datum> {
        // SAFETY: PostgreSQL made the call record.
        unsafe { pgrx::pg_getarg_datum(self.0, number) }
    }

    fn count(&self) -> usize {
        // SAFETY: PostgreSQL made the call record.
        unsafe { (*self.0).nargs as usize }
    }

    fn name(&self, number: usize) -> &'static str {
        let null = || fail(ERRCODE_NULL_VALUE_NOT_ALLOWED, "slot name must not be null");
        word(self.get(number).unwrap_or_else(null).cast_mut_ptr())
    }

    fn lsn(&self, number: usize) -> Option<Lsn> {
        self.get(number).map(|it| Lsn(it.value() as u64))
    }

    /// Names and values in turn.
    fn options(&self, number: usize) -> Options {
        // SAFETY: it is a `text[]`.
        let read = |it| unsafe { Vec::<Option<String>>::from_datum(it, false) };
        let texts = self.get(number).and_then(read).unwrap_or_default();
        let (pairs, []) = texts.as_chunks() else {
            fail(ERRCODE_INVALID_PARAMETER_VALUE, "array must have even number of elements")
        };
        Options(
            pairs.iter().cloned().map(|[name, value]| (name.unwrap_or_default(), value)).collect(),
        )
    }

    fn function(&self) -> u32 {
        // SAFETY: a call from SQL says which function it is of.
        unsafe { (*(*self.0).flinfo).fn_oid }.to_u32()
    }
}

fn name_datum(name: &str) -> Option<Datum> {
    // SAFETY: the memory has the size of a name, to which the text is cut.
    unsafe {
        let stored = pg_sys::palloc0(size_of::<pg_sys::NameData>());
        pg_sys::namestrcpy(stored.cast(), c_text(name));
        Some(stored.into())
    }
}

fn lsn_datum(position: Position) -> Option<Datum> {
    Some(Lsn::end_of(position).0.into())
}

/// Checks that the caller may use slots, and brings this member's up to date.
fn before_using_slots() {
    let require_right = || {
        if !super::may_use_slots() {
            let message = "must be superuser or replication role to use replication slots";
            fail(ERRCODE_INSUFFICIENT_PRIVILEGE, message);
        }
    };
    require_right();
    crate::pg::databases::refuse_in_maintenance("a function of replication slots");
    unlocked::before_outside_effect();
    link::ask(&Ask::Synchronize);
    // SAFETY: a transaction is running.
    unsafe { pg_sys::AcceptInvalidationMessages() };
    require_right();
}

/// The member's own connections, and backup tools on its private socket, get PostgreSQL's own answers.
fn serves_client() -> bool {
    settings::is_from_gateway()
}

fn caller() -> Holder {
    holders::new(local_ids::pids::own().map_or(0, ClientPid::get))
}

/// All calls of a transaction hold a slot as one.
fn caller_of(name: &str) -> Holder {
    taken::holder(name).unwrap_or_else(caller)
}

#[pg_guard]
unsafe extern "C-unwind" fn list_slots(call: FunctionCallInfo) -> Datum {
    // SAFETY: PostgreSQL made the call record, and the function returns all its rows at once.
    let (datum, rows) = unsafe { (pg_sys::pg_get_replication_slots(call), ResultRows::of(call)) };
    if !serves_client() {
        return datum;
    }
    // The slots are rows of the group's database. Elsewhere a monitor would take it that there are none.
    crate::pg::databases::refuse_in_maintenance("pg_get_replication_slots");
    for (name, slot) in slots::read_after_calls() {
        let (mut row, confirmed) = (rows.empty_row(), lsn_datum(slot.confirmed));
        row.set("slot_name", name_datum(&name));
        row.set("plugin", name_datum(&slot.plugin));
        row.set("slot_type", "logical".into_datum());
        // SAFETY: a plain global.
        row.set("datoid", unsafe { pg_sys::MyDatabaseId }.into_datum());
        row.set("temporary", slot.is_temporary.into_datum());
        row.set("active", slot.holder.is_some().into_datum());
        row.set("active_pid", slot.holder.map(|it| it.pid).into_datum());
        row.set("restart_lsn", confirmed.filter(|_| slot.needs_commits()));
        row.set("confirmed_flush_lsn", confirmed.filter(|_| slot.stage != Stage::Creating));
        row.set("wal_status", if slot.needs_commits() { "reserved" } else { "lost" }.into_datum());
        row.set("two_phase", false.into_datum());
        rows.put(&row);
    }
    datum
}

#[pg_guard]
unsafe extern "C-unwind" fn create_slot(call: FunctionCallInfo) -> Datum {
    let arguments = Arguments(call);
    before_using_slots();
    refuse_if_temporary(arguments.get(2).is_some_and(|it| it.value() != 0));
    if transaction::has_changes() {
        let message =
            "cannot create logical replication slot in transaction that has performed writes";
        fail(ERRCODE_ACTIVE_SQL_TRANSACTION, message);
    }
    slots::create(arguments.name(0), arguments.name(1), false, caller());
    let start = slots::establish(arguments.name(0), position::visible());
    // SAFETY: the function returns such a row.
    unsafe { slot_and_position(&arguments, 0, start) }
}

#[pg_guard]
unsafe extern "C-unwind" fn copy_slot(call: FunctionCallInfo) -> Datum {
    let arguments = Arguments(call);
    before_using_slots();
    let source = arguments.name(0);
    refuse_if_temporary(match arguments.count() {
        2 => slots::find(source).is_some_and(|it| it.is_temporary),
        _ => arguments.get(2).is_some_and(|it| it.value() != 0),
    });
    let plugin = (arguments.count() > 3).then(|| arguments.name(3));
    let confirmed = slots::copy(source, arguments.name(1), plugin);
    // SAFETY: the function returns such a row.
    unsafe { slot_and_position(&arguments, 1, confirmed) }
}

fn refuse_if_temporary(is_temporary: bool) {
    if is_temporary {
        refuse(
            "cannot create a temporary replication slot by SQL",
            "Use a replication connection.",
        );
    }
}

/// The slot's name is the argument with that number.
///
/// # Safety
/// The function that is being called returns a row of a name and an LSN.
unsafe fn slot_and_position(arguments: &Arguments, name: usize, position: Position) -> Datum {
    let mut values = [arguments.get(name), lsn_datum(position)].map(|it| it.expect("it is strict"));
    let mut layout = std::ptr::null_mut();
    // SAFETY: as the caller promises.
    unsafe {
        pg_sys::get_call_result_type(arguments.0, std::ptr::null_mut(), &mut layout);
        let row = pg_sys::heap_form_tuple(layout, values.as_mut_ptr(), [false; 2].as_mut_ptr());
        pg_sys::HeapTupleHeaderGetDatum((*row).t_data)
    }
}

/// Whether a call is about one of the group's slots. Physical ones are each member's own.
fn is_for_group(arguments: &Arguments) -> bool {
    serves_client() && {
        before_using_slots();
        slots::find(arguments.name(0)).is_some()
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn drop_slot(call: FunctionCallInfo) -> Datum {
    if !is_for_group(&Arguments(call)) {
        // SAFETY: PostgreSQL made the call record.
        return unsafe { pg_sys::pg_drop_replication_slot(call) };
    }
    slots::drop(Arguments(call).name(0), false);
    Datum::null()
}

#[pg_guard]
unsafe extern "C-unwind" fn advance_slot(call: FunctionCallInfo) -> Datum {
    let arguments = Arguments(call);
    if !is_for_group(&arguments) {
        // SAFETY: PostgreSQL made the call record.
        return unsafe { pg_sys::pg_replication_slot_advance(call) };
    }
    let (name, wanted) = (arguments.name(0), arguments.lsn(1).unwrap_or_default());
    let holder = caller_of(name);
    let confirmed = slots::take(name, holder).confirmed.max(taken::reached(name));
    let reached = wanted.position().min(View::newest().end().unwrap_or_default()).max(confirmed);
    match reached > confirmed {
        true => taken::note(name, holder, reached, false),
        false => slots::release(name),
    }
    if wanted.position() < confirmed {
        let least = Lsn::end_of(confirmed);
        let message = format!("cannot advance replication slot to {wanted}, minimum is {least}");
        fail(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }
    // SAFETY: the function returns such a row.
    unsafe { slot_and_position(&arguments, 0, reached) }
}

#[pg_guard]
unsafe extern "C-unwind" fn changes(call: FunctionCallInfo) -> Datum {
    let arguments = Arguments(call);
    let (consumes, takes_binary) = match arguments.function() {
        pg_sys::F_PG_LOGICAL_SLOT_GET_CHANGES => (true, false),
        pg_sys::F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES => (true, true),
        pg_sys::F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES => (false, true),
        _ => (false, false),
    };
    before_using_slots();
    // SAFETY: PostgreSQL made the call record, for a function that returns rows.
    let rows = unsafe { ResultRows::begin(call) };
    let (name, options) = (arguments.name(0), arguments.options(3));
    let holder = caller_of(name);
    let mut reading = Reading::start(name.into(), taken::reached(name), options, holder, None);
    let start = reading.reader.position();
    if reading.reader.is_binary() && !takes_binary {
        slots::release(name);
        refuse(
            "cannot return this plugin's output as text",
            "Use the function for binary changes.",
        );
    }
    let end = View::newest().end().unwrap_or_default();
    reading.reader.end_at(arguments.lsn(1).map_or(end, |it| it.position().min(end)));
    let count_max = arguments.get(2).map(|it| i64::from(it.value() as i32)).filter(|&it| it != 0);
    let (mut row, mut count) = (rows.empty_row(), 0);
    let read = reading.read(&mut Vec::new(), |reader: &Reader, messages| {
        for Message { lsn, xid, data } in stream::read(&std::mem::take(messages)).flatten() {
            row.set("lsn", Some(lsn.0.into()));
            row.set("xid", Some(xid.into()));
            // A `text` is stored as a `bytea` is.
            row.set("data", data.into_datum());
            rows.put(&row);
            count += 1;
        }
        reader.is_in_commit() || count_max.is_none_or(|max| count < max)
    });
    match reading.reader.position() {
        end if consumes && end > start && read.is_ok() => taken::note(name, holder, end, count > 0),
        _ => slots::release(name),
    }
    super::or_fail(read);
    Datum::null()
}

/// While the group has a slot, clients get the end of the feed, which is what they compare its positions with.
#[pg_guard]
unsafe extern "C-unwind" fn current_lsn(call: FunctionCallInfo) -> Datum {
    let (original, name): (unsafe fn(FunctionCallInfo) -> Datum, _) =
        match Arguments(call).function() {
            pg_sys::F_PG_CURRENT_WAL_LSN => (pg_sys::pg_current_wal_lsn, "pg_current_wal_lsn"),
            pg_sys::F_PG_CURRENT_WAL_FLUSH_LSN => {
                (pg_sys::pg_current_wal_flush_lsn, "pg_current_wal_flush_lsn")
            }
            _ => (pg_sys::pg_current_wal_insert_lsn, "pg_current_wal_insert_lsn"),
        };
    // SAFETY: PostgreSQL made the call record, for one of these functions.
    unsafe {
        local_ids::transaction_ids::before_call(call, name);
        if local_ids::are_hidden() {
            crate::pg::databases::refuse_in_maintenance(name);
        }
        if local_ids::are_hidden()
            && let view = View::newest()
            && !slot_table::read(&view).is_empty()
        {
            return Lsn::end_of(view.end().unwrap_or_else(position::visible)).0.into();
        }
        original(call)
    }
}

/// Leaves our own tables out of a publication of all tables.
#[pg_guard]
unsafe extern "C-unwind" fn publication_tables(call: FunctionCallInfo) -> Datum {
    let is_system = is_system();
    loop {
        // SAFETY: PostgreSQL made the call record. The function keeps a context until it has ended,
        // and until then returns a row of that context's layout.
        unsafe {
            let datum = pg_sys::pg_get_publication_tables(call);
            let context = (*(*call).flinfo).fn_extra.cast::<pg_sys::FuncCallContext>().as_ref();
            let table = context.and_then(|it| Row::of_datum(it.tuple_desc, datum).integer("relid"));
            if !table.is_some_and(|it| is_system(it.cast_unsigned().into())) {
                return datum;
            }
        }
    }
}
