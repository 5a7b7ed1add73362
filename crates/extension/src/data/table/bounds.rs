//! How large a value may be in an index that stores the union of several.
//!
//! Which rows are united depends on where they lie, and that differs between members. So a value
//! passes only if it would fit beside any other that passes, column by column.

use std::rc::Rc;

use pgrx::pg_sys::{self, Relation};

use crate::data::values::{Container, Type};
use crate::pg::backend::text;
use crate::pg::compat;

/// A BRIN summary holds a least and a greatest value, and must fit a page.
const SUMMARY_BYTES_MAX: usize = 4000;

/// So does an inner key of GiST or SP-GiST, and two of those must fit a page.
const TREE_KEY_BYTES_MAX: usize = 1900;

/// Types of GiST keys whose union has a fixed size, however long the values are.
const SIGNATURES: [&str; 5] = ["gtsvector", "gtrgm", "ghstore", "intbig_gkey", "gidx"];

<<<<<<< HEAD
/// Types of which SP-GiST keeps only the bounding box, though its operator classes declare no other key.
const SHAPES: [&str; 2] = ["geometry", "geography"];
||||||| 0ccf38f7 (Keep the unreleased features in the history)
=======
/// Operator families that keep a signature or a bounding box, although their keys' types do not say so.
const SUMMARIZING_FAMILIES: [&str; 9] = [
    "gist__ltree_ops",
    "spgist_geometry_ops_2d",
    "spgist_geometry_ops_3d",
    "spgist_geometry_ops_nd",
    "spgist_geography_ops_nd",
    "brin_geometry_inclusion_ops_2d",
    "brin_geometry_inclusion_ops_3d",
    "brin_geometry_inclusion_ops_4d",
    "brin_geography_inclusion_ops",
];
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)

#[derive(Default)]
pub struct Bounds {
    pub columns: Vec<usize>,
    /// For each of those.
    pub bytes_max: usize,
}

impl Bounds {
    /// # Safety
    /// The index is open, takes values of these types, and has that many keys.
    pub unsafe fn of(index: Relation, types: &[Rc<Type>], keys: usize) -> Self {
        // SAFETY: as the caller promises.
        let (method, stored) =
            unsafe { ((*(*index).rd_rel).relam, compat::attributes((*index).rd_att)) };
        let grows = |&it: &usize| {
            let key = stored[it].atttypid;
            let is_box = method == pg_sys::SPGIST_AM_OID && it < keys && is_one_of(key, &SHAPES);
            stored[it].attlen == -1 && !has_fixed_union(key, &types[it]) && !is_box
        };
        // SAFETY: as the caller promises. Each key has a family.
        let families = unsafe { std::slice::from_raw_parts((*index).rd_opfamily, keys) };
        let varying = (0..types.len()).filter(|&it| {
            types[it].varies_in_length()
                && !families.get(it).is_some_and(|&family| keeps_summary(family, &types[it]))
        });
        let (columns, bytes): (Vec<_>, _) = match method {
            pg_sys::BRIN_AM_OID => (varying.filter(grows).collect(), SUMMARY_BYTES_MAX),
            pg_sys::GIST_AM_OID => {
                (varying.filter(|&it| it < keys).filter(grows).collect(), TREE_KEY_BYTES_MAX)
            }
            // A radix tree cuts text into pieces, but not the columns that it includes.
            pg_sys::SPGIST_AM_OID if types.len() > 1 || stored[0].atttypid != pg_sys::TEXTOID => {
                (varying.filter(grows).collect(), TREE_KEY_BYTES_MAX)
            }
            _ => return Self::default(),
        };
        Self { bytes_max: bytes / columns.len().max(1), columns }
    }
}

/// Whether the family's key for a value of this type is small, however long the value is. Only a
/// superuser can make a family.
fn keeps_summary(family: pg_sys::Oid, of_type: &Type) -> bool {
    let cache = pg_sys::SysCacheIdentifier::OPFAMILYOID;
    let family = crate::pg::catalog::row::<pg_sys::FormData_pg_opfamily>(cache, family);
    let Some(family) = family else { return false };
    let name = pg_sys::name_data_to_str(&family.opfname);
    match &of_type.container {
        // GiST keeps the one range that covers all of them.
        Some(Container::Multirange { range, .. }) => {
            let Some(Container::Range { bound, .. }) = &range.container else { return false };
            (family.opfmethod, name) == (pg_sys::GIST_AM_OID, "multirange_ops")
                && !bound.varies_in_length()
        }
        _ => SUMMARIZING_FAMILIES.contains(&name),
    }
}

fn has_fixed_union(key: pg_sys::Oid, of_type: &Type) -> bool {
    // SAFETY: any OID may be looked up.
    let is_array = unsafe { pg_sys::get_element_type(of_type.base) } != pg_sys::InvalidOid;
    is_one_of(key, &SIGNATURES)
        || key == pg_sys::ANYRANGEOID && has_fixed_bounds(of_type)
        // The key of a single path holds two paths beside its signature.
        || is_array && is_one_of(key, &["ltree_gist"])
}

/// Whether it is a multirange whose bounds are all of one size. GiST keeps only the first and the last.
fn has_fixed_bounds(of_type: &Type) -> bool {
    // SAFETY: any OID may be looked up, and one that is not found gives 0.
    unsafe {
        pg_sys::get_typlen(pg_sys::get_range_subtype(pg_sys::get_multirange_range(of_type.base)))
            > 0
    }
}

fn is_one_of(stored: pg_sys::Oid, names: &[&str]) -> bool {
    let cache = pg_sys::SysCacheIdentifier::TYPEOID;
    crate::pg::catalog::row::<pg_sys::FormData_pg_type>(cache, stored).is_some_and(|it| {
        // SAFETY: a name is a C string. Only a superuser can make a base type.
        it.typtype as u8 == pg_sys::TYPTYPE_BASE
            && names.contains(&unsafe { text(it.typname.data.as_ptr()) })
    })
}
