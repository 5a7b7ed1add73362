//! Has `pg_logical_emit_message` write to the group's feed.
//!
//! No client's message may reach the WAL. It could forge the record of a batch, which a restore applies as a superuser.

use std::sync::Once;

use interlock_changes::Change;
use interlock_changes::history::{History, LogicalMessage};
use interlock_feed::Lsn;
use interlock_writeset::{WriteSet, codec};
use pgrx::PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
use pgrx::pg_sys::{self, Datum, FunctionCallInfo};
use pgrx::{FromDatum, pg_guard};

use super::slots;
use crate::capture::transaction::order::{self, Need};
use crate::capture::transaction::{self, is_in_ddl};
use crate::data::position;
use crate::locks::unlocked;
use crate::pg::error::{fail, refuse};
use crate::pg::settings::{builtin, is_applier, is_from_gateway};
use crate::write_set::history;

/// Its forms for `text` and for `bytea`. Their names in `fmgroids.h` differ between versions.
pub(super) const FUNCTIONS: [u32; 2] = [3577, 3578];

/// Is told of each function whose call the executor prepares.
pub fn before_function(function: pg_sys::Oid) {
    if !FUNCTIONS.contains(&function.to_u32()) || is_applier() {
        return;
    }
    // SAFETY: it only reads the transaction's state.
    if !is_from_gateway() || unsafe { pg_sys::IsInParallelMode() } {
        refuse("cannot emit a logical decoding message here", "Use a client's own session.");
    }
    stop_compiling();
}

/// Compiled code would call PostgreSQL's own function, even from a constraint that no plan shows.
/// So this process compiles nothing more, whatever its setting `jit` comes to say.
fn stop_compiling() {
    static ONCE: Once = Once::new();
    // SAFETY: that setting is a boolean, and its new variable lasts as long as the process.
    ONCE.call_once(|| unsafe {
        let variable = &mut (*builtin(c"jit").cast::<pg_sys::config_bool>()).variable;
        *variable = Box::into_raw(Box::new(variable.replace(false)));
    });
}

/// Returns the end of the last commit, since a message gets its own address only in the log.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn emit(call: FunctionCallInfo) -> Datum {
    if is_applier() {
        // SAFETY: PostgreSQL made the call record, and a `text` is stored as a `bytea` is.
        return unsafe { pg_sys::pg_logical_emit_message_bytea(call) };
    }
    crate::pg::databases::refuse_in_maintenance("pg_logical_emit_message");
    if is_in_ddl() || !transaction::is_capturing() {
        refuse(
            "cannot emit a logical decoding message within a schema change",
            "Emit it in a statement of its own.",
        );
    }
    // SAFETY: the function is strict, and takes these types.
    let message = unsafe {
        let argument = |number| pgrx::pg_getarg_datum_raw(call, number);
        LogicalMessage {
            is_transactional: argument(0).value() != 0,
            prefix: <&str>::from_datum(argument(1), false).expect("it is strict"),
            content: <&[u8]>::from_datum(argument(2), false).expect("it is strict"),
        }
    };
    if message.is_transactional {
        history::tell_message(message);
    } else {
        commit_alone(message);
    }
    Lsn::end_of(position::visible()).0.into()
}

fn commit_alone(message: LogicalMessage) {
    if message.prefix.len() + message.content.len() > transaction::PIECE_BYTES {
        refuse("cannot emit so large a message outside its transaction", "Make it transactional.");
    }
    crate::pg::link::ask(&interlock_link::Ask::Synchronize);
    if order::need_now() == Need::History {
        unlocked::before_outside_effect();
        let changes = &codec::encode(&Change::History(History::Message(message)));
        let (snapshot, newest) = (position::visible(), position::newest());
        if !slots::commits(&WriteSet { snapshot, newest, changes, ..WriteSet::default() }) {
            fail(ERRCODE_T_R_SERIALIZATION_FAILURE, "could not emit a logical decoding message");
        }
    }
}
