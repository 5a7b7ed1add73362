//! Counts the connections that `dblink` has open, since they pin their session to this backend.
//!
//! The library lists only its named connections, so the calls that succeed are counted instead.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::libraries::file_of;
use crate::pg::backend::Local;
use crate::pg::catalog;
use crate::pg::settings::is_client;

struct Connections {
    named: usize,
    /// There is at most one, which a new one replaces.
    has_unnamed: bool,
}

static OPEN: Local<Connections> = Local::new(Connections { named: 0, has_unnamed: false });

struct Call {
    opens: bool,
    is_named: bool,
}

pub fn has_connection() -> bool {
    OPEN.with(|open| open.named > 0 || open.has_unnamed)
}

/// Whether [`after_call`] must hear of this function.
pub fn needs_hook(function: Oid) -> bool {
    call_of(function).is_some()
}

/// This function has returned without an error.
pub fn after_call(function: Oid) {
    let Some(Call { opens, is_named }) = call_of(function) else { return };
    OPEN.with(|open| match (is_named, opens) {
        (false, _) => open.has_unnamed = opens,
        (true, true) => open.named += 1,
        (true, false) => open.named = open.named.saturating_sub(1),
    });
}

fn call_of(function: Oid) -> Option<Call> {
    if !is_client() || file_of(function)?.rsplit('/').next() != Some("dblink") {
        return None;
    }
    let (cache, symbol) = (SysCacheIdentifier::PROCOID, pg_sys::Anum_pg_proc_prosrc as i16);
    let arguments = catalog::function(function)?.pronargs;
    match &*catalog::text_column(cache, function, symbol)? {
        "dblink_connect" => Some(Call { opens: true, is_named: arguments == 2 }),
        "dblink_disconnect" => Some(Call { opens: false, is_named: arguments == 1 }),
        _ => None,
    }
}
