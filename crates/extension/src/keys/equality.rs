//! Turns values into bytes that are identical, on every member, whenever the values are equal.
//! Values that differ may get the same bytes too, which costs only a needless abort.

use std::rc::Rc;

use pgrx::pg_sys::{self, Datum, Oid};

use crate::values::{Purpose, Type};

/// The B-tree support function that says whether equal values are always stored alike.
const EQUAL_IMAGE_SUPPORT: i16 = 4;

pub struct Equality {
    of_type: Rc<Type>,
    collation: Oid,
    method: Method,
}

#[derive(Clone, Copy)]
enum Method {
    /// Equal values are identical, so their encoding serves. It holds no local OID.
    Encoding,
    /// Part by part, each by the equality of its own type.
    Parts,
    /// A hash function of 64 bits that takes a seed.
    WideHash(Oid),
    Hash(Oid),
    /// Nothing is known, so all values count as equal.
    Unknown,
}

impl Equality {
    /// For the operator that an index compares a column with. It need not be an equality at all.
    pub fn of_operator(operator: Oid, of_type: Rc<Type>, collation: Oid) -> Self {
        let (mut left, mut right) = (Oid::INVALID, Oid::INVALID);
        // SAFETY: catalog look-ups, and entries of the type cache are never freed.
        let method = unsafe {
            if (*pg_sys::lookup_type_cache(of_type.base, pg_sys::TYPECACHE_EQ_OPR as _)).eq_opr
                == operator
            {
                return Self::of_type(of_type, collation);
            }
            let hashes = of_type.travels_as_stored()
                && of_type.container.is_none()
                && pg_sys::get_op_hash_functions(operator, &mut left, &mut right);
            if hashes && left == right { Method::Hash(left) } else { Method::Unknown }
        };
        Self { of_type, collation, method }
    }

    fn of_type(of_type: Rc<Type>, collation: Oid) -> Self {
        let flags = pg_sys::TYPECACHE_EQ_OPR
            | pg_sys::TYPECACHE_BTREE_OPFAMILY
            | pg_sys::TYPECACHE_HASH_PROC
            | pg_sys::TYPECACHE_HASH_EXTENDED_PROC;
        // SAFETY: entries of the type cache are never freed.
        let entry = unsafe { &*pg_sys::lookup_type_cache(of_type.base, flags as _) };
        let method = if of_type.container.is_some() {
            Method::Parts
        } else if !of_type.travels_as_stored() || equal_means_identical(entry, collation) {
            Method::Encoding
        } else if entry.hash_extended_proc != Oid::INVALID {
            Method::WideHash(entry.hash_extended_proc)
        } else if entry.hash_proc != Oid::INVALID {
            Method::Hash(entry.hash_proc)
        } else {
            Method::Unknown
        };
        Self { of_type, collation, method }
    }

    /// # Safety
    /// `value` is of the type that this was made for.
    pub unsafe fn feed(&self, value: Option<Datum>, out: &mut Vec<u8>) {
        out.push(value.is_some().into());
        let Some(value) = value else { return };
        // SAFETY: each function was looked up for this type.
        unsafe {
            match (self.method, &self.of_type.container) {
                (Method::Encoding, _) => self.of_type.write(0, Some(value), Purpose::Compare, out),
                (Method::WideHash(function), _) => {
                    let hash = pg_sys::OidFunctionCall2Coll(
                        function,
                        self.collation,
                        value,
                        Datum::null(),
                    );
                    out.extend((hash.value() as u64).to_le_bytes());
                }
                (Method::Hash(function), _) => {
                    let hash = pg_sys::OidFunctionCall1Coll(function, self.collation, value);
                    out.extend((hash.value() as u32).to_le_bytes());
                }
                (Method::Parts, Some(container)) => {
                    let (outline, parts) = container.split(value);
                    out.extend(outline.iter().flat_map(|number| number.to_le_bytes()));
                    for part in parts {
                        out.extend(part.column.to_le_bytes());
                        Self::of_type(part.of_type, part.collation.unwrap_or(self.collation))
                            .feed(part.value, out);
                    }
                }
                (Method::Parts | Method::Unknown, _) => {}
            }
        }
    }
}

fn equal_means_identical(entry: &pg_sys::TypeCacheEntry, collation: Oid) -> bool {
    let input = entry.btree_opintype;
    // PostgreSQL says yes for these too, although 'a' = 'a ' and '1 day' = '24 hours'. It took
    // that back for intervals only in 15.5.
    if [pg_sys::BPCHAROID, pg_sys::INTERVALOID, Oid::INVALID].contains(&input) {
        return false;
    }
    // SAFETY: the support function takes the OID of a type and returns a boolean.
    unsafe {
        let function =
            pg_sys::get_opfamily_proc(entry.btree_opf, input, input, EQUAL_IMAGE_SUPPORT);
        function != Oid::INVALID
            && pg_sys::OidFunctionCall1Coll(function, collation, input.into()).value() != 0
    }
}
