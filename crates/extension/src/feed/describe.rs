//! Describes a table as it is now, with the publications that it is in.

use std::ffi::CString;

use interlock_feed::money::{Shape, Step};
use interlock_feed::table::{Supplement, Table, TypeNames};
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::backend::with_search_path;
use crate::pg::catalog;
use crate::pg::tree::word;
use crate::schema::replay::origin_format;

/// Older builds cannot read a table's supplement.
const FORMAT_SUPPLEMENTED: u32 = 11;

pub fn table(oid: Oid) -> Table {
    let sql = CString::new(include_str!("describe.sql")).expect("it holds no NUL");
    let supplement = (origin_format::of_database() >= FORMAT_SUPPLEMENTED).then(|| supplement(oid));
    let has_money = supplement.as_ref().is_some_and(|it| !it.money.is_empty());
    let json = catalog::with_settings(super::read::filter_settings(has_money), || {
        super::rows::with_portable_output(|| catalog::query(&sql, &[oid]))
    });
    let mut table: Table = serde_json::from_str(&json[0]).expect("the query gives that shape");
    let relations = table.ancestors.iter_mut().chain([&mut table.relation]);
    for column in relations.flat_map(|it| &mut it.columns).filter(|it| !it.has_builtin_type()) {
        column.type_names = Some(type_names(column.type_oid.into(), column.type_modifier));
    }
    Table { supplement, ..table }
}

fn supplement(table: Oid) -> Supplement {
    let sql = c"SELECT coalesce(json_agg(json_build_array(oid::int8, pubname) ORDER BY oid), '[]')
                FROM pg_publication";
    let publications = serde_json::from_str(&catalog::query(sql, &[])[0]);
    let shapes = (0..).zip(column_types(table).into_iter().map(|it| Shape(steps_into(it))));
    Supplement {
        publications: publications.expect("the query gives that shape"),
        money: shapes.filter(|it| it.1.has_money()).collect(),
    }
}

fn column_types(relation: Oid) -> Vec<Oid> {
    let sql = c"SELECT atttypid FROM pg_attribute
                WHERE attrelid = $1[1] AND attnum > 0 AND NOT attisdropped ORDER BY attnum";
    catalog::query_oids(sql, &[relation])
}

fn steps_into(type_oid: Oid) -> Vec<Step> {
    // SAFETY: any type may be looked up, and each function returns no OID for a type of another kind.
    let (step, inner) = unsafe {
        let base = pg_sys::getBaseType(type_oid);
        let found = |oid| Some(oid).filter(|&it| it != Oid::INVALID);
        if base == pg_sys::MONEYOID {
            return vec![Step::Money];
        } else if let Some(element) = found(pg_sys::get_element_type(base)) {
            (Step::Array, vec![element])
        } else if let Some(bound) = found(pg_sys::get_range_subtype(base)) {
            (Step::Range, vec![bound])
        } else if let Some(range) = found(pg_sys::get_multirange_range(base)) {
            (Step::Multirange, vec![pg_sys::get_range_subtype(range)])
        } else {
            let fields =
                found(pg_sys::get_typ_typrelid(base)).map(column_types).unwrap_or_default();
            (Step::Record(fields.len() as u16), fields)
        }
    };
    let inner: Vec<_> = inner.into_iter().flat_map(steps_into).collect();
    if inner.contains(&Step::Money) { [vec![step], inner].concat() } else { vec![Step::Other] }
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
