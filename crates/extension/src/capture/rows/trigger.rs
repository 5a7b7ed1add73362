//! The internal trigger that reports each written row.

use std::ptr::{null, null_mut};

use interlock_changes::net::Write;
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{PgBox, PgSqlErrorCode};

use super::{Action, Event};
use crate::capture::transaction;
use crate::data::table::place_of;
use crate::pg::backend::{Local, triggers};
use crate::pg::error::fail;
use crate::sql_function;

sql_function!("interlock_capture", capture);

type Slot = *mut pg_sys::TupleTableSlot;

/// Is shown each captured version of a row, after the one that it replaces.
pub static CHECK_NEW_VERSION: Local<unsafe fn(pg_sys::Relation, Option<Slot>, Slot)> =
    Local::new(|_, _, _| ());

/// Is shown each captured version that is deleted.
pub static CHECK_DELETED_VERSION: Local<unsafe fn(pg_sys::Relation, Slot)> = Local::new(|_, _| ());

unsafe fn capture(call: pg_sys::FunctionCallInfo) -> Datum {
    // SAFETY: the context is checked to be a trigger's, whose slots hold the rows of its event.
    unsafe {
        let data = (*call).context.cast::<pg_sys::TriggerData>();
        if !pgrx::called_as_trigger(call) || !(*(*data).tg_trigger).tgisinternal {
            let code = PgSqlErrorCode::ERRCODE_E_R_I_E_TRIGGER_PROTOCOL_VIOLATED;
            fail(code, "only Interlock's own triggers may call interlock.capture()");
        }
        let place = |slot: Slot| Some(place_of((*slot).tts_tid));
        let first = place((*data).tg_trigslot);
        let write = match (*data).tg_event & pg_sys::TRIGGER_EVENT_OPMASK {
            pg_sys::TRIGGER_EVENT_INSERT => Write { old: None, new: first },
            pg_sys::TRIGGER_EVENT_UPDATE => Write { old: first, new: place((*data).tg_newslot) },
            _ => Write { old: first, new: None },
        };
        if write.old.is_none() && transaction::is_capturing() {
            if (*(*(*data).tg_relation).rd_rel).relispartition {
                super::routing::check_copied_row((*data).tg_relation);
            }
            transaction::overtaken::note_insert((*data).tg_relation);
        }
        transaction::note(Event::new((*(*data).tg_relation).rd_id, Action::Wrote(write)));
        if write.new.is_some() && transaction::is_capturing() {
            let old = write.old.map(|_| (*data).tg_trigslot);
            let new = if old.is_some() { (*data).tg_newslot } else { (*data).tg_trigslot };
            CHECK_NEW_VERSION.get()((*data).tg_relation, old, new);
        } else if transaction::is_capturing() {
            CHECK_DELETED_VERSION.get()((*data).tg_relation, (*data).tg_trigslot);
        }
    }
    Datum::null()
}

sql_function!("interlock_enlist", enlist);

/// For the tables of a database that was made without Interlock.
unsafe fn enlist(call: pg_sys::FunctionCallInfo) -> Datum {
    if crate::pg::settings::is_client() {
        crate::pg::settings::require_applier("interlock.enlist()");
    }
    // SAFETY: the function is declared strict, with one argument of type oid.
    attach(Oid::from(unsafe { pgrx::pg_getarg_datum_raw(call, 0) }.value() as u32));
    Datum::null()
}

/// Puts the capture trigger on a table, unless it has one or holds no replicated rows (it is
/// temporary, or partitioned, or a view). Appliers must do so too, for their own member's clients.
pub fn attach(table: Oid) {
    // SAFETY: the table is open while it is read, and the statement lives through its use.
    unsafe {
        let schema = pg_sys::get_namespace_oid(c"interlock".as_ptr(), false);
        let function = pg_sys::GetSysCacheOid(
            pg_sys::SysCacheIdentifier::PROCNAMEARGSNSP as _,
            pg_sys::Anum_pg_proc_oid as _,
            c"capture".as_ptr().into(),
            pg_sys::buildoidvector(null(), 0).into(),
            schema.into(),
            Datum::null(),
        );
        let relation = pg_sys::relation_open(table, pg_sys::AccessShareLock as _);
        let class = &*(*relation).rd_rel;
        let triggers = triggers((*relation).trigdesc);
        let is_wanted = class.relkind as u8 == pg_sys::RELKIND_RELATION
            && class.relpersistence as u8 != pg_sys::RELPERSISTENCE_TEMP
            && !triggers.iter().any(|trigger| trigger.tgfoid == function && trigger.tgisinternal);
        pg_sys::relation_close(relation, pg_sys::NoLock as _);
        if !is_wanted {
            return;
        }

        let mut statement =
            PgBox::<pg_sys::CreateTrigStmt>::alloc_node(pg_sys::NodeTag::T_CreateTrigStmt);
        statement.trigname = c"interlock_capture".as_ptr().cast_mut();
        statement.row = true;
        statement.timing = pg_sys::TRIGGER_TYPE_AFTER as _;
        statement.events = (pg_sys::TRIGGER_TYPE_INSERT
            | pg_sys::TRIGGER_TYPE_UPDATE
            | pg_sys::TRIGGER_TYPE_DELETE) as _;
        let (none, is_internal, in_partition) = (Oid::INVALID, true, false);
        pg_sys::CreateTriggerFiringOn(
            statement.as_ptr(),
            null(),
            table,
            none,
            none,
            none,
            function,
            none,
            null_mut(),
            is_internal,
            in_partition,
            pg_sys::TRIGGER_FIRES_ALWAYS as _,
        );
        pg_sys::CommandCounterIncrement();
    }
}
