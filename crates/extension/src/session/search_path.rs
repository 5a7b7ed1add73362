//! Keeps our schema out of the search path of a role that happens to be named `interlock`.
//!
//! `"$user"` would put the schema first, and so make it the place for that role's new tables.

use pgrx::pg_sys::{self, Oid};

use crate::pg::backend::text;

/// Answers PostgreSQL's question whether a schema may be searched. Ours is left out of a search path
/// that does not name it.
pub fn on_schema_search(schema: Oid, search: &mut pg_sys::ObjectAccessNamespaceSearch) {
    // A qualified name asks with an error in view, and the search path without.
    if search.ereport_on_violation || schema.to_u32() == pg_sys::PG_PUBLIC_NAMESPACE {
        return;
    }
    // SAFETY: PostgreSQL is reading the catalogs itself, and the setting is a C string.
    let (ours, path) = unsafe {
        let ours = pg_sys::get_namespace_oid(c"interlock".as_ptr(), true);
        (ours, text(pg_sys::namespace_search_path))
    };
    let names_ours = |item: &str| item.trim().trim_matches('"').eq_ignore_ascii_case("interlock");
    if schema == ours && !path.split(',').any(names_ours) {
        search.result = false;
    }
}
