//! How large a value may be in an index that stores the union of several.
//!
//! Which rows are united depends on where they lie, and that differs between members. So a value
//! passes only if it would fit beside any other that passes, column by column.

use std::rc::Rc;

use pgrx::pg_sys::{self, Relation};

use crate::data::values::Type;
use crate::pg::backend::text;
use crate::pg::compat;

/// A BRIN summary holds a least and a greatest value, and must fit a page.
const SUMMARY_BYTES_MAX: usize = 4000;

/// So does an inner key of GiST or SP-GiST, and two of those must fit a page.
const TREE_KEY_BYTES_MAX: usize = 1900;

/// Types of GiST keys whose union has a fixed size, however long the values are.
const SIGNATURES: [&str; 5] = ["gtsvector", "gtrgm", "ghstore", "intbig_gkey", "gidx"];

/// Types of which SP-GiST keeps only the bounding box, though its operator classes declare no other key.
const SHAPES: [&str; 2] = ["geometry", "geography"];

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
        let varying = (0..types.len()).filter(|&it| types[it].varies_in_length());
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
