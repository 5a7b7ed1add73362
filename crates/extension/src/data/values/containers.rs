//! Values made of other values. They are taken apart to be sent and to be hashed.

use std::mem::zeroed;
use std::ptr::null_mut;
use std::rc::Rc;
use std::slice::from_raw_parts;

use interlock_changes::{Field, stream};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, Oid, TypeCacheEntry};

use super::{Purpose, Type, fields, is_founding, mismatch, well_formed};
use crate::data::table::Tuple;
use crate::pg::compat;
use crate::pg::sys;

pub enum Container {
    /// The element type as declared, which may be a domain, is written into each array.
    Array {
        declared: Oid,
        element: Rc<Type>,
    },
    Composite,
    Range {
        entry: *mut TypeCacheEntry,
        bound: Rc<Type>,
    },
    Multirange {
        entry: *mut TypeCacheEntry,
        range: Rc<Type>,
    },
}

pub struct Part {
    /// Only a composite numbers its parts.
    pub column: u16,
    pub of_type: Rc<Type>,
    /// `None` if it is the container's.
    pub collation: Option<Oid>,
    pub value: Option<Datum>,
}

impl Container {
    pub fn of(entry: &TypeCacheEntry) -> Option<Self> {
        let base = entry.type_id;
        // SAFETY: each flag fills in the field that is read after it.
        unsafe {
            match entry.typtype as u8 {
                pg_sys::TYPTYPE_RANGE => {
                    let entry = pg_sys::lookup_type_cache(base, pg_sys::TYPECACHE_RANGE_INFO as _);
                    Some(Self::Range { entry, bound: Type::of((*(*entry).rngelemtype).type_id) })
                }
                pg_sys::TYPTYPE_MULTIRANGE => {
                    let flags = pg_sys::TYPECACHE_MULTIRANGE_INFO as _;
                    let entry = (*pg_sys::lookup_type_cache(base, flags)).rngtype;
                    Some(Self::Multirange { entry, range: Type::of((*entry).type_id) })
                }
                pg_sys::TYPTYPE_COMPOSITE => Some(Self::Composite),
                _ if base == pg_sys::RECORDOID => Some(Self::Composite),
                _ => {
                    let declared = pg_sys::get_element_type(base);
                    (declared != Oid::INVALID)
                        .then(|| Self::Array { declared, element: Type::of(declared) })
                }
            }
        }
    }

    /// Each container holds the OID of its own type, or of its element's.
    pub fn travels_as_stored(&self, base: Oid) -> bool {
        is_founding(base) && self.inner().is_some_and(Type::travels_as_stored)
    }

    pub fn follows_catalog(&self) -> bool {
        self.inner().is_none_or(|inner| inner.follows_catalog)
    }

    pub fn part_types(&self, base: Oid) -> Vec<Rc<Type>> {
        match self {
            Self::Array { element: inner, .. }
            | Self::Range { bound: inner, .. }
            | Self::Multirange { range: inner, .. } => vec![inner.clone()],
            Self::Composite => {
                // SAFETY: the layout is a copy, in the current memory context.
                let declared =
                    unsafe { compat::attributes(pg_sys::lookup_rowtype_tupdesc_copy(base, -1)) };
                declared
                    .iter()
                    .filter(|it| !it.attisdropped)
                    .map(|it| Type::of(it.atttypid))
                    .collect()
            }
        }
    }

    pub fn inner(&self) -> Option<&Type> {
        match self {
            Self::Array { element: inner, .. }
            | Self::Range { bound: inner, .. }
            | Self::Multirange { range: inner, .. } => Some(inner),
            Self::Composite => None,
        }
    }

    /// The value's outline (dimensions, kinds of bounds) and its parts. Two values are equal
    /// exactly if their outlines are identical and their parts are equal.
    ///
    /// # Safety
    /// `value` is of this container's type. The parts live in the current memory context.
    pub unsafe fn split(&self, value: Datum) -> (Vec<i32>, Vec<Part>) {
        let part = |of_type: &Rc<Type>, collation, value| Part {
            column: 0,
            of_type: of_type.clone(),
            collation,
            value,
        };
        // SAFETY: each arm reads the value with the functions of its own kind, which allocate as
        // many items as they count.
        unsafe {
            pg_sys::check_stack_depth();
            let value = pg_sys::pg_detoast_datum(value.cast_mut_ptr());
            match self {
                Self::Array { declared, element } => {
                    let array = value.cast::<pg_sys::ArrayType>();
                    // The lengths of the dimensions follow the header, and then their lower bounds.
                    let outline = from_raw_parts(array.add(1).cast(), 2 * (*array).ndim as usize);
                    let (mut datums, mut nulls, mut count) = (null_mut(), null_mut(), 0);
                    pg_sys::deconstruct_array(
                        array,
                        *declared,
                        element.length.into(),
                        element.by_value,
                        element.alignment,
                        &mut datums,
                        &mut nulls,
                        &mut count,
                    );
                    let values =
                        (0..count as usize).map(|at| (!*nulls.add(at)).then(|| *datums.add(at)));
                    (outline.to_vec(), values.map(|value| part(element, None, value)).collect())
                }
                Self::Composite => (Vec::new(), split_composite(value.cast())),
                Self::Range { entry, bound } => {
                    let (mut lower, mut upper, mut empty) = (zeroed(), zeroed(), false);
                    pg_sys::range_deserialize(
                        *entry,
                        value.cast(),
                        &mut lower,
                        &mut upper,
                        &mut empty,
                    );
                    let bounds = if empty { &[][..] } else { &[lower, upper] };
                    let collation = Some((**entry).rng_collation);
                    let split = |it: &pg_sys::RangeBound| {
                        (
                            i32::from(it.inclusive),
                            part(bound, collation, (!it.infinite).then_some(it.val)),
                        )
                    };
                    bounds.iter().map(split).unzip()
                }
                Self::Multirange { entry, range } => {
                    let (mut count, mut ranges) = (0, null_mut());
                    sys::multirange_deserialize(*entry, value.cast(), &mut count, &mut ranges);
                    let values = (0..count as usize).map(|at| Some(Datum::from(*ranges.add(at))));
                    (Vec::new(), values.map(|value| part(range, None, value)).collect())
                }
            }
        }
    }

    /// # Safety
    /// As for [`Self::split`].
    pub unsafe fn write(&self, value: Datum, purpose: Purpose) -> Vec<u8> {
        let mut bytes = Vec::new();
        // SAFETY: as the caller promises, and each part comes with its own type.
        unsafe {
            let (outline, parts) = self.split(value);
            stream::write(&Field::Value { column: 0, bytes: &codec::encode(&outline) }, &mut bytes);
            for part in parts {
                part.of_type.write(part.column, part.value, purpose, &mut bytes);
            }
        }
        bytes
    }

    pub fn read(&self, base: Oid, bytes: &[u8]) -> Datum {
        let mut parts = fields(bytes);
        let outline = parts.next().and_then(|(_, outline)| outline).unwrap_or_default();
        let mut outline: Vec<i32> = well_formed(codec::decode(outline));
        let Some(inner) = self.inner() else { return join_composite(base, parts) };
        let parts: Vec<_> = parts.map(|(_, bytes)| bytes.map(|bytes| inner.read(bytes))).collect();
        let mut datums: Vec<_> = parts.iter().map(|part| part.unwrap_or(Datum::null())).collect();
        // SAFETY: the parts are of the inner type, and there are as many as each arm reads.
        unsafe {
            match *self {
                Self::Array { declared, .. } => {
                    let rank = outline.len() / 2;
                    let (lengths, lower_bounds) = outline.split_at_mut(rank);
                    if pg_sys::ArrayGetNItems(rank as _, lengths.as_ptr()) as usize != parts.len() {
                        mismatch("an array does not fill its dimensions");
                    }
                    let mut nulls: Vec<_> = parts.iter().map(Option::is_none).collect();
                    pg_sys::construct_md_array(
                        datums.as_mut_ptr(),
                        nulls.as_mut_ptr(),
                        rank as _,
                        lengths.as_mut_ptr(),
                        lower_bounds.as_mut_ptr(),
                        declared,
                        inner.length.into(),
                        inner.by_value,
                        inner.alignment,
                    )
                    .into()
                }
                Self::Range { entry, .. } => {
                    let [mut lower, mut upper] = [0, 1].map(|at| pg_sys::RangeBound {
                        val: datums.get(at).copied().unwrap_or(Datum::null()),
                        infinite: parts.get(at) == Some(&None),
                        inclusive: outline.get(at) == Some(&1),
                        lower: at == 0,
                    });
                    let entry = &mut without_comparison(entry);
                    compat::make_range(entry, &mut lower, &mut upper, parts.len() != 2).into()
                }
                Self::Multirange { entry, .. } => {
                    if parts.contains(&None) {
                        mismatch("a multirange has a null among its ranges");
                    }
                    let (count, ranges) = (datums.len() as _, datums.as_mut_ptr().cast());
                    let entry = &mut without_comparison(entry);
                    sys::make_multirange(base, entry, count, ranges).into()
                }
                Self::Composite => unreachable!("a composite has no one inner type"),
            }
        }
    }
}

/// A copy of a range type's description in which any bound is less than the next. The origin has
/// put them in order, and comparing them again could fail: dropping a field of a composite can
/// reverse a range of it, and the comparison may be a user's function.
///
/// # Safety
/// `entry` describes a range type.
unsafe fn without_comparison(entry: *const TypeCacheEntry) -> TypeCacheEntry {
    extern "C-unwind" fn less(_call: pg_sys::FunctionCallInfo) -> Datum {
        Datum::from(-1)
    }
    // SAFETY: as the caller promises.
    let mut copy = unsafe { entry.read() };
    copy.rng_cmp_proc_finfo.fn_addr = Some(less);
    copy.rng_canonical_finfo.fn_oid = Oid::INVALID;
    copy
}

/// Nulls are left out, so that adding a field changes neither encodings nor hashes.
unsafe fn split_composite(header: pg_sys::HeapTupleHeader) -> Vec<Part> {
    // SAFETY: a composite datum is a tuple that names its own type.
    unsafe {
        let named = (*header).t_choice.t_datum;
        let layout = pg_sys::lookup_rowtype_tupdesc_copy(named.datum_typeid, named.datum_typmod);
        let t_len = pgrx::varlena::varsize(header.cast()) as u32;
        let mut tuple = Tuple::default();
        tuple.deform(&mut pg_sys::HeapTupleData { t_len, t_data: header, ..zeroed() }, layout);
        let live =
            compat::attributes(layout).iter().zip(0..).filter(|(field, _)| !field.attisdropped);
        live.filter_map(|(field, column)| {
            let value = Some(tuple.get(usize::from(column))?);
            let collation = Some(field.attcollation);
            Some(Part { column, of_type: Type::of(field.atttypid), collation, value })
        })
        .collect()
    }
}

fn join_composite<'a>(base: Oid, parts: impl Iterator<Item = (usize, Option<&'a [u8]>)>) -> Datum {
    // SAFETY: each value is read as the type of its field.
    unsafe {
        let layout = pg_sys::lookup_rowtype_tupdesc_copy(base, -1);
        let declared = compat::attributes(layout);
        let mut tuple = Tuple::default();
        tuple.clear(declared.len());
        for (column, bytes) in parts {
            let Some(field) = declared.get(column).filter(|field| !field.attisdropped) else {
                mismatch("a composite has a field that its type lacks")
            };
            tuple.set(column, bytes.map(|bytes| Type::of(field.atttypid).read(bytes)));
        }
        pg_sys::HeapTupleHeaderGetDatum((*tuple.form(layout)).t_data)
    }
}
