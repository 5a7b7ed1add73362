//! Keeps `interlock.voided`. A voided commit is applied as a row there, so the table both saves the
//! write set and proves that this copy of the data does not hold its changes.

use std::ffi::CString;

use interlock_changes::Voided;
use interlock_changes::schema::Name;
use interlock_writeset::Position;
use pgrx::{IntoDatum, PgSqlErrorCode, pg_sys};

use crate::pg::catalog;
use crate::pg::error::fail;

pub fn record(voided: &Voided) {
    let name = Name { schema: "interlock".into(), relation: "voided".into() };
    let table = catalog::open_named(&name, pg_sys::RowExclusiveLock);
    let values = [
        voided.position.0.cast_signed().into_datum(),
        voided.voided_at.0.cast_signed().into_datum(),
        voided.name.map(|name| name.to_string()).into_datum(),
        voided.is_forced.into_datum(),
        voided.summary.into_datum(),
        voided.error.into_datum(),
        voided.part.cast_signed().into_datum(),
        voided.write_set.into_datum(),
    ];
    catalog::insert(&table, values);
}

/// Fails unless this member left out all the commits that were voided at position `at`.
pub fn confirm(at: Position, commits: u64) {
    let sql = format!(
        "SELECT count(*) >= {commits} FROM interlock.voided WHERE voided_at = {at} AND part = 0"
    );
    if catalog::query(&CString::new(sql).expect("numbers hold no NUL"), &[]) != ["t"] {
        fail(PgSqlErrorCode::ERRCODE_DATA_CORRUPTED, "this member has applied a voided commit");
    }
}
