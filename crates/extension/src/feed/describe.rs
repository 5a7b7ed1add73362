//! Describes a table as it is now, with the publications that it is in.

use std::ffi::CString;

use interlock_feed::table::{Table, TypeNames};
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::backend::with_search_path;
use crate::pg::catalog;
use crate::pg::tree::word;

pub fn table(oid: Oid) -> Table {
    let sql = CString::new(include_str!("describe.sql")).expect("it holds no NUL");
    let json = catalog::with_settings(&super::read::FILTER_SETTINGS, || {
        super::rows::with_portable_output(|| catalog::query(&sql, &[oid]))
    });
    let mut table: Table = serde_json::from_str(&json[0]).expect("the query gives that shape");
    let relations = table.ancestors.iter_mut().chain([&mut table.relation]);
    for column in relations.flat_map(|it| &mut it.columns).filter(|it| !it.has_builtin_type()) {
        column.type_names = Some(type_names(column.type_oid.into(), column.type_modifier));
    }
    table
}

/// A type's names, as a session with the usual search path sees them.
pub fn type_names(oid: Oid, modifier: i32) -> TypeNames {
    let schema_and_name = |oid| {
        let row: pg_sys::FormData_pg_type =
            catalog::row(SysCacheIdentifier::TYPEOID, oid).expect("a column has this type");
        // SAFETY: any OID may be looked up.
        let schema = word(unsafe { pg_sys::get_namespace_name(row.typnamespace) });
        (schema.to_owned(), word(row.typname.data.as_ptr()).to_owned())
    };
    // SAFETY: the type exists.
    with_search_path(c"public", || unsafe {
        TypeNames {
            internal: schema_and_name(oid).1,
            plain: word(pg_sys::format_type_be(oid)).into(),
            modified: word(pg_sys::format_type_with_typemod(oid, modifier)).into(),
            base: schema_and_name(pg_sys::getBaseType(oid)),
        }
    })
}
