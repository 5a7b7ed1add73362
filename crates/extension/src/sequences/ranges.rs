//! Keeps a client from reserving a range, by `nextval` and then `setval`, that others have drawn from.
//!
//! On one server that is safe if clients take turns by any means, even ones that no member can see.
//! Here the first value may be *overtaken*: it comes from a lease below another member's.

use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgRelation, PgSqlErrorCode, pg_sys};

use super::{leases, limits, memory, private, stored};
use crate::backend::text;
use crate::error::raise;

/// Whether the client's statement can tell it a value. A plain `INSERT` or `COPY` cannot.
pub fn is_telling() -> bool {
    // SAFETY: a plain global, and an active portal is valid.
    let portal = unsafe { pg_sys::ActivePortal.as_ref() };
    portal.is_some_and(|it| it.strategy != pg_sys::PortalStrategy::PORTAL_MULTI_QUERY)
}

/// The client learns the session's current value, and may build a range on it.
pub fn note_told(sequence: &PgRelation, value: i64) {
    if sequence.rd_islocaltemp || private::is_private(sequence) {
        return;
    }
    let (mark, _) = stored(sequence);
    if mark != value && !leases::has_newest_lease(sequence) {
        memory::note_overtaken(sequence.oid(), mark);
    }
}

/// Fails a `setval` that goes on from an overtaken value, and does so until the session draws again,
/// since the statement may be sent again with the same number. If anybody has leased in between,
/// clients were not taking turns, and one server would not have kept the range free either.
pub fn check(sequence: &PgRelation, last_value: i64) {
    let Some(first) = memory::current(sequence.oid()) else { return };
    let goes_on = last_value.cmp(&first) == limits(sequence).increment.cmp(&0);
    if !goes_on || !memory::is_overtaken_at(sequence.oid(), stored(sequence).0) || finds_maximum() {
        return;
    }
    leases::void(sequence.oid());
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(format!("Another member may have drawn values that follow {first}."))
            .set_hint("Retry from nextval. If no range is meant, run DISCARD SEQUENCES first."),
    )
}

/// Whether this is the usual `setval(max(id))`, which rests on a table and not on the last draw.
fn finds_maximum() -> bool {
    // SAFETY: a plain global, and an active portal has its text.
    let sql = unsafe { pg_sys::ActivePortal.as_ref().map(|it| text(it.sourceText)) };
    sql.is_some_and(|it| it.to_ascii_lowercase().contains("max("))
}
