//! Turns values into bytes that are identical, on every member, whenever an index holds the values
//! equal. Values that differ may get the same bytes too, which costs only a needless abort.
//!
//! The bytes follow from the very function that the index compares with, and never from the
//! value's type. No function that a user wrote is called.

use std::ffi::CStr;
use std::rc::Rc;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::varlena_to_byte_slice;

use super::comparison::{Characters, Sameness};
use crate::data::values::{Container, Purpose, Type};
use crate::pg::allocation;
use crate::pg::sys::unguarded::str_tolower;

/// How one column of an index, or one part of a value, is compared.
pub struct Equality {
    of_type: Rc<Type>,
    collation: Oid,
    sameness: Sameness,
    /// The collation holds some strings equal that are not identical.
    is_nondeterministic: bool,
}

impl Equality {
    /// For values that `function` compares. It need not test for equality at all.
    pub fn new(function: Oid, of_type: Rc<Type>, collation: Oid) -> Self {
        // Only an older build can have let names into a key. They may change, so they are left out.
        let sameness =
            if of_type.names_objects() { Sameness::Unknown } else { Sameness::of(function) };
        Self::with_sameness(sameness, of_type, collation)
    }

    fn with_sameness(sameness: Sameness, of_type: Rc<Type>, collation: Oid) -> Self {
        // SAFETY: a catalog look-up.
        let is_nondeterministic = collation != Oid::INVALID
            && unsafe { !pg_sys::get_collation_isdeterministic(collation) };
        Self { of_type, collation, sameness, is_nondeterministic }
    }

    /// Whether values that differ get different bytes, but by chance.
    pub fn is_known(&self) -> bool {
        match (self.sameness, &self.of_type.container) {
            (Sameness::OrderedParts | Sameness::EqualParts, Some(container)) => {
                self.of_type.part_types().iter().all(|part| {
                    let sameness = self.sameness_of_part(container, part);
                    Self::with_sameness(sameness, part.clone(), Oid::INVALID).is_known()
                })
            }
            (Sameness::OrderedParts | Sameness::EqualParts | Sameness::Unknown, _) => false,
            // These two fold values together, or leave out the signs of numbers.
            (
                Sameness::Hash(pg_sys::F_INTERVAL_HASH_EXTENDED | pg_sys::F_JSONB_HASH_EXTENDED),
                _,
            ) => false,
            _ => true,
        }
    }

    /// Appends the bytes for a value. Allocates in the current memory context.
    ///
    /// # Safety
    /// `value` is of the type that this was made for.
    pub unsafe fn feed(&self, value: Option<Datum>, out: &mut Vec<u8>) {
        out.push(value.is_some().into());
        let Some(value) = value else { return };
        // SAFETY: the index passes such values to a function that reads them in the same way.
        unsafe {
            match self.sameness {
                Sameness::Identical => self.of_type.write(0, Some(value), Purpose::Compare, out),
                Sameness::Text(characters) => self.feed_text(select(characters, value), out),
                Sameness::Hash(function) => self.feed_hash(function, value, out),
                Sameness::Printed => {
                    let (mut output, mut is_varlena) = (Oid::INVALID, false);
                    pg_sys::getTypeOutputInfo(self.of_type.base, &mut output, &mut is_varlena);
                    let printed = CStr::from_ptr(pg_sys::OidOutputFunctionCall(output, value));
                    allocation::extend(out, printed.to_bytes_with_nul());
                }
                Sameness::OrderedParts | Sameness::EqualParts => self.feed_parts(value, out),
                Sameness::Unknown => {}
            }
        }
    }

    fn feed_text(&self, text: &[u8], out: &mut Vec<u8>) {
        if !self.is_nondeterministic {
            allocation::extend(out, text);
            return out.push(0);
        }
        // SAFETY: the function takes a `text`, and hashes its sort key under the collation.
        unsafe {
            let text = pg_sys::cstring_to_text_with_len(text.as_ptr().cast(), text.len() as _);
            self.feed_hash(pg_sys::F_HASHTEXTEXTENDED, text.into(), out);
        }
    }

    /// # Safety
    /// `function` takes `value` and a seed.
    unsafe fn feed_hash(&self, function: u32, value: Datum, out: &mut Vec<u8>) {
        let seed = Datum::null();
        // SAFETY: as the caller promises.
        let hash =
            unsafe { pg_sys::OidFunctionCall2Coll(function.into(), self.collation, value, seed) };
        out.extend((hash.value() as u64).to_le_bytes());
        // That hash leaves out the sign.
        if function == pg_sys::F_HASH_NUMERIC_EXTENDED {
            let float = pg_sys::numeric_float8_no_overflow;
            // SAFETY: the value is a `numeric`.
            let float: Option<f64> = unsafe { pgrx::direct_function_call(float, &[Some(value)]) };
            out.push(float.is_some_and(|it| it < 0.0).into());
        }
    }

    /// # Safety
    /// As for [`Self::feed`].
    unsafe fn feed_parts(&self, value: Datum, out: &mut Vec<u8>) {
        let Some(container) = &self.of_type.container else { return };
        // SAFETY: as the caller promises.
        let (outline, parts) = unsafe { container.split(value) };
        out.extend(outline.iter().flat_map(|number| number.to_le_bytes()));
        // Only a composite numbers its parts. Those of any other container are all compared alike.
        for run in parts.chunk_by(|one, next| one.column == next.column) {
            let (of_type, collation) = (&run[0].of_type, run[0].collation);
            let sameness = self.sameness_of_part(container, of_type);
            let equality =
                Self::with_sameness(sameness, of_type.clone(), collation.unwrap_or(self.collation));
            for part in run {
                out.extend(part.column.to_le_bytes());
                // SAFETY: each part comes with its type.
                unsafe { equality.feed(part.value, out) };
            }
        }
    }

    /// Finds the function for a part where the container's own comparison finds it.
    fn sameness_of_part(&self, container: &Container, part: &Type) -> Sameness {
        // SAFETY: entries of the type cache are never freed, and each flag fills in its field.
        unsafe {
            let cached = |flag: u32| &*pg_sys::lookup_type_cache(part.base, flag as _);
            Sameness::of(match container {
                Container::Multirange { .. } => return Sameness::OrderedParts,
                Container::Range { entry, .. } => (**entry).rng_cmp_proc_finfo.fn_oid,
                _ if self.sameness == Sameness::EqualParts => {
                    pg_sys::get_opcode(cached(pg_sys::TYPECACHE_EQ_OPR).eq_opr)
                }
                _ => cached(pg_sys::TYPECACHE_CMP_PROC).cmp_proc,
            })
        }
    }
}

/// The characters of a string that a comparison looks at. They may be in the current memory context.
///
/// # Safety
/// `value` is a `name` for [`Characters::UpToNul`], and otherwise laid out as a `text`.
unsafe fn select<'a>(characters: Characters, value: Datum) -> &'a [u8] {
    // SAFETY: as the caller promises.
    unsafe {
        let all = || varlena_to_byte_slice(pg_sys::pg_detoast_datum_packed(value.cast_mut_ptr()));
        match characters {
            Characters::All => all(),
            Characters::WithoutTrailingSpaces => {
                let text = all();
                &text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)]
            }
            Characters::UpToNul => CStr::from_ptr(value.cast_mut_ptr()).to_bytes(),
            Characters::InLowerCase => {
                // `citext` lowers by the database's collation, whatever the column's is.
                let (text, collation) = (all(), pg_sys::DEFAULT_COLLATION_OID);
                let lower = || str_tolower(text.as_ptr().cast(), text.len(), collation);
                CStr::from_ptr(pg_guard_ffi_boundary(lower)).to_bytes()
            }
        }
    }
}
