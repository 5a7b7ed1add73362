//! Notes what each utility statement does to its session: `SET`, `PREPARE`, `LISTEN` and the like.

use std::ffi::CStr;

use interlock_link::{Report, UNKNOWN_NAME_REMARK};
use pgrx::{PgSqlErrorCode, pg_sys};

use super::{
    SETTINGS_TOUCHED, advisory, before_query, consistency, notify, pins, temporary, terminate,
};
use crate::capture::transaction::statement;
use crate::pg::backend::text;
use crate::pg::error::fail;
use crate::pg::link;
use crate::pg::settings::is_client;
use crate::pg::utility::Utility;
use crate::sequences::currval;

/// Runs a utility statement by calling `run`, and notes what it does to the session.
pub fn around_utility(utility: &Utility, run: impl FnOnce()) {
    use pg_sys::NodeTag::*;
    terminate::before_utility(utility);
    if !is_client() {
        return run();
    }
    super::hba::before_utility(utility);
    let node = utility.tree().as_ptr::<pg_sys::Node>();
    // SAFETY: the tag says which statement the node is.
    unsafe {
        match utility.tag() {
            T_VariableSetStmt => {
                let set = &*node.cast::<pg_sys::VariableSetStmt>();
                if !set.is_local {
                    SETTINGS_TOUCHED.set(true);
                }
                if !set.name.is_null() && text(set.name).eq_ignore_ascii_case("seed") {
                    pins::seeded();
                }
                if !set.name.is_null() && text(set.name) == "TRANSACTION SNAPSHOT" {
                    crate::capture::transaction::snapshot::note_imported();
                }
                run();
                consistency::after_set();
            }
            T_TransactionStmt => {
                run();
                use pg_sys::TransactionStmtKind::{TRANS_STMT_COMMIT, TRANS_STMT_ROLLBACK};
                let kind = (*node.cast::<pg_sys::TransactionStmt>()).kind;
                if matches!(kind, TRANS_STMT_COMMIT | TRANS_STMT_ROLLBACK) && utility.is_top_level()
                {
                    consistency::expect_another(statement::rest_at(utility).is_some());
                }
            }
            T_CopyStmt => {
                before_query();
                consistency::around_copy((*node.cast::<pg_sys::CopyStmt>()).is_from, run);
            }
            T_DiscardStmt => {
                run();
                discarded((*node.cast::<pg_sys::DiscardStmt>()).target);
            }
            T_PrepareStmt => {
                run();
                pins::prepared(CStr::from_ptr((*node.cast::<pg_sys::PrepareStmt>()).name));
            }
            T_DeallocateStmt => {
                let name = (*node.cast::<pg_sys::DeallocateStmt>()).name;
                let source = CStr::from_ptr(utility.source).to_bytes();
                let is_unknown = source.ends_with(UNKNOWN_NAME_REMARK.as_bytes());
                deallocate((!name.is_null()).then(|| CStr::from_ptr(name)), is_unknown, run);
            }
            T_DeclareCursorStmt => {
                run();
                let cursor = &*node.cast::<pg_sys::DeclareCursorStmt>();
                if cursor.options & pg_sys::CURSOR_OPT_HOLD as i32 != 0 {
                    pins::declared(CStr::from_ptr(cursor.portalname));
                }
            }
            T_ListenStmt => {
                run();
                pins::listen(text((*node.cast::<pg_sys::ListenStmt>()).conditionname));
            }
            T_UnlistenStmt => {
                run();
                let channel = (*node.cast::<pg_sys::UnlistenStmt>()).conditionname;
                pins::unlisten((!channel.is_null()).then(|| text(channel)));
            }
            T_NotifyStmt => {
                let notify = &*node.cast::<pg_sys::NotifyStmt>();
                let payload = if notify.payload.is_null() { "" } else { text(notify.payload) };
                notify::record(text(notify.conditionname), payload);
            }
            T_CreateStmt | T_CreateTableAsStmt => temporary::around_creation(utility, run),
            _ => run(),
        }
    }
}

/// Follows up a `DISCARD`.
fn discarded(target: pg_sys::DiscardMode::Type) {
    if target == pg_sys::DiscardMode::DISCARD_ALL {
        SETTINGS_TOUCHED.set(true);
        pins::unlisten(None);
        advisory::release_all();
        link::tell_gateway(&Report::Deallocate(None));
    }
    if matches!(target, pg_sys::DiscardMode::DISCARD_ALL | pg_sys::DiscardMode::DISCARD_SEQUENCES) {
        currval::discard();
    }
    crate::pg::backend::note_temporary_access();
    consistency::after_set();
}

/// Runs a `DEALLOCATE`. Statements that the client prepared through the protocol have other names
/// on this backend, or are not on it at all. Only the gateway can forget those, or say that it has
/// none by that name.
fn deallocate(name: Option<&CStr>, is_unknown: bool, run: impl FnOnce()) {
    match name {
        Some(name) if pins::is_prepared(name) || !link::IS_POOLED.get() => run(),
        Some(name) if is_unknown => fail(
            PgSqlErrorCode::ERRCODE_INVALID_SQL_STATEMENT_NAME,
            format!("prepared statement \"{}\" does not exist", name.to_string_lossy()),
        ),
        Some(name) => link::tell_gateway(&Report::Deallocate(Some(&name.to_string_lossy()))),
        None => {
            run();
            link::tell_gateway(&Report::Deallocate(None));
        }
    }
}
