//! Which base types are known to mean the same on every member.
//!
//! The bytes of a type written in C are opaque, and may hold OIDs. Its binary form may too, as an
//! array's does. Its text may depend on settings, lose precision, or fail to be read in an applier.
//! So someone who knows the type must vouch for it.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::is_founding;
use crate::pg::backend::text;
use crate::pg::catalog;
use crate::pg::error::refuse;
use crate::pg::settings::{PORTABLE_TYPES, is_client};

/// All of contrib that has base types, then PostGIS and pgvector.
const EXTENSIONS: [&str; 12] = [
    "btree_gist",
    "citext",
    "cube",
    "hstore",
    "intarray",
    "isn",
    "ltree",
    "pg_trgm",
    "seg",
    "postgis",
    "postgis_raster",
    "vector",
];

/// For a type that is no container and no enum.
pub fn is_vouched_for(base: Oid) -> bool {
    if is_founding(base) {
        return true;
    }
    // SAFETY: catalog look-ups. The name is null if the type belongs to no extension.
    let extension = unsafe {
        let extension = pg_sys::getExtensionOfObject(pg_sys::TypeRelationId, base);
        pg_sys::get_extension_name(extension).as_ref().map(|name| text(name))
    };
    let (listed, name) = (PORTABLE_TYPES.get().unwrap_or_default(), qualified_name(base));
    let listed = listed.to_string_lossy();
    let mut vouched = listed.split(',').map(str::trim).chain(EXTENSIONS);
    vouched.any(|it| it == name || Some(it) == extension)
}

/// A member's own connections go ahead: another member's operator has vouched for the type.
#[cold]
pub fn refuse_value(base: Oid) {
    if is_client() {
        refuse(
            format!("cannot replicate a value of type {}", qualified_name(base)),
            "If its values hold no OIDs, list the type or its extension in interlock.portable_types.",
        );
    }
}

fn qualified_name(base: Oid) -> String {
    let row = catalog::row::<pg_sys::FormData_pg_type>(SysCacheIdentifier::TYPEOID, base);
    // SAFETY: both are C strings, since a type keeps its schema from being dropped.
    row.map_or_else(String::new, |it| unsafe {
        let schema = text(pg_sys::get_namespace_name(it.typnamespace));
        format!("{schema}.{}", text(it.typname.data.as_ptr()))
    })
}
