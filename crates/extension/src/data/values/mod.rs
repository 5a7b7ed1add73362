//! Column values in a form that means the same on every member.
//!
//! Most types travel as the bytes PostgreSQL stores, since all members run one major version on
//! one architecture. What holds an OID assigned after the group was founded cannot: it travels by
//! name, and whatever contains it is taken apart.

pub mod common_oids;
mod containers;
pub mod dropped;
pub mod names;
pub mod oid_watch;
mod oids;
mod portable;
pub mod tombstones;

use std::rc::Rc;

use crate::pg::allocation::append;
use crate::pg::backend::Local;
use crate::pg::error::fail;
use crate::pg::sys::datum_image_eq;
use crate::pg::sys::unguarded::datumIsEqual;
pub use containers::Container;
use interlock_changes::{Field, stream};
use interlock_writeset::codec::Malformed;
pub use oids::exposes_oids;
use pgrx::pg_sys::{self, Datum, Oid};
use pgrx::{PgSqlErrorCode, varlena};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Why a value is being encoded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To be stored on other members. What cannot arrive intact is refused.
    Store,
    /// To be compared with an encoding made elsewhere. This fails only for an unknown type.
    Compare,
    /// To be compared on this member, where dropped objects can still be told apart.
    CompareHere,
    /// To be shown in the change feed. An object that other members cannot name reads back as 0.
    Show,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Variance {
    Nothing,
    Hashes,
    HashesAndOrder,
}

/// How the values of one type travel.
pub struct Type {
    /// The type itself, or what is beneath it if it is a domain. Constraints were checked where
    /// the value was written, and are not checked again.
    pub base: Oid,
    length: i16,
    by_value: bool,
    alignment: std::ffi::c_char,
    form: Form,
    /// Nobody has said that its bytes hold no OIDs.
    is_unknown: bool,
    pub container: Option<Container>,
    /// How many arrays and ranges lie within each other, down to a composite or a plain value.
    nesting: usize,
    /// Whether a schema change that locks no table can change the encoding or what it refers to.
    /// Enums do not count: renaming a label moves the schema epoch.
    pub follows_catalog: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Stored,
    Label,
    Object(names::Kind),
    Privilege,
    Parts,
}

/// Only composites can change their structure, and their fields are looked up at each use.
static TYPES: Local<FxHashMap<Oid, Rc<Type>>> = Local::new(FxHashMap::with_hasher(FxBuildHasher));

/// How many containers enclose the value that is being written.
static WRITE_DEPTH: Local<usize> = Local::new(0);

/// Whether a deep value fits on the stack depends on what a backend has cached, so the origin's
/// success would say nothing about an applier's. Within this limit it always fits.
fn check_nesting(depth: usize) {
    if depth > 100 {
        crate::pg::error::refuse(
            "cannot replicate a type that is nested more than 100 deep",
            "Flatten it.",
        );
    }
}

pub fn forget_types() {
    TYPES.with(FxHashMap::clear);
}

/// Whether an OID is from before the group's data directory was copied to its members.
pub fn is_founding(oid: Oid) -> bool {
    oid.to_u32() < pg_sys::FirstNormalObjectId
}

impl Type {
    pub fn of(oid: Oid) -> Rc<Self> {
        TYPES.with(|types| types.get(&oid).cloned()).unwrap_or_else(|| {
            let described = Rc::new(Self::describe(oid));
            TYPES.with(|types| types.insert(oid, described.clone()));
            described
        })
    }

    /// A new type is about to get this OID.
    pub fn forget(oid: Oid) {
        TYPES.with(|types| types.remove(&oid));
    }

    pub fn forget_all() {
        TYPES.with(FxHashMap::clear);
    }

    fn describe(oid: Oid) -> Self {
        // SAFETY: it only raises an error. Types nest as deep as their author likes.
        unsafe { pg_sys::check_stack_depth() };
        // SAFETY: catalog look-ups, and entries of the type cache are never freed.
        let entry = unsafe { &*pg_sys::lookup_type_cache(pg_sys::getBaseType(oid), 0) };
        let base = entry.type_id;
        let container = Container::of(entry);
        let form = match (&container, names::Kind::of(base)) {
            (Some(container), _) if !container.travels_as_stored(base) => Form::Parts,
            (_, Some(kind)) => Form::Object(kind),
            _ if base == pg_sys::ACLITEMOID => Form::Privilege,
            _ if entry.typtype as u8 == pg_sys::TYPTYPE_ENUM => Form::Label,
            _ => Form::Stored,
        };
        let follows_catalog = matches!(form, Form::Object(_) | Form::Privilege)
            || container.as_ref().is_some_and(Container::follows_catalog);
        let (length, by_value, alignment) = (entry.typlen, entry.typbyval, entry.typalign);
        let is_unknown = form == Form::Stored && !portable::is_vouched_for(base);
        let nesting = container.as_ref().and_then(Container::inner).map_or(0, |it| it.nesting + 1);
        check_nesting(nesting);
        Self {
            base,
            length,
            by_value,
            alignment,
            form,
            is_unknown,
            container,
            nesting,
            follows_catalog,
        }
    }

    pub fn travels_as_stored(&self) -> bool {
        self.form == Form::Stored
    }

    /// Whether it is `oid` or a `reg*` type.
    pub fn is_oid(&self) -> bool {
        self.base == pg_sys::OIDOID || matches!(self.form, Form::Object(_))
    }

    /// Whether a value may hold the name of a database object. That is not cached, because a
    /// composite can gain such a field.
    pub fn names_objects(&self) -> bool {
        self.follows_catalog && self.variance() == Variance::HashesAndOrder
    }

    /// Whether it and all its parts are known to mean the same on every member.
    pub fn is_portable(&self) -> bool {
        !self.is_unknown && self.part_types().iter().all(|it| it.is_portable())
    }

    /// The types of its elements, bounds or fields.
    pub fn part_types(&self) -> Vec<Rc<Self>> {
        self.container.as_ref().map(|it| it.part_types(self.base)).unwrap_or_default()
    }

    /// What differs between members because its values hold OIDs.
    pub fn variance(&self) -> Variance {
        // SAFETY: it only raises an error. Types nest as deep and as wide as their author likes.
        unsafe { pg_sys::check_stack_depth() };
        pgrx::check_for_interrupts!();
        match (&self.container, self.form) {
            (Some(container), _) => container
                .part_types(self.base)
                .iter()
                .map(|it| it.variance())
                .max()
                .unwrap_or(Variance::Nothing),
            (None, Form::Stored) => Variance::Nothing,
            (None, Form::Label) => Variance::Hashes,
            (None, _) => Variance::HashesAndOrder,
        }
    }

    /// Appends a [`Field`]. Allocates in the current memory context.
    ///
    /// # Safety
    /// `value` is of this type.
    pub unsafe fn write(
        &self,
        column: u16,
        value: Option<Datum>,
        purpose: Purpose,
        out: &mut Vec<u8>,
    ) {
        let Some(value) = value else { return append(&Field::Null { column }, out) };
        if self.is_unknown {
            portable::refuse_value(self.base);
        }
        let mut field = |bytes: &[u8]| append(&Field::Value { column, bytes }, out);
        // SAFETY: the form says what kind of datum this type has.
        unsafe {
            match self.form {
                Form::Stored if self.by_value => {
                    let bits = value.value() as u64 & u64::MAX >> (64 - 8 * self.length);
                    field(&bits.to_le_bytes()[..8 - bits.leading_zeros() as usize / 8]);
                }
                Form::Stored => field(self.stored_bytes(value)),
                Form::Label => field(names::label(value)),
                Form::Object(kind) => field(&kind.name(Oid::from(value.value() as u32), purpose)),
                Form::Privilege => {
                    field(&names::write_privilege(self.stored_bytes(value), purpose))
                }
                Form::Parts => {
                    let depth = WRITE_DEPTH.get() + 1;
                    check_nesting(depth);
                    field(&WRITE_DEPTH.during(depth, || self.parts().write(value, purpose)));
                }
            }
        }
    }

    /// Makes a datum, in the current memory context, from the bytes of a [`Field`].
    pub fn read(&self, bytes: &[u8]) -> Datum {
        match self.form {
            Form::Stored if self.by_value => Datum::from(
                bytes.iter().rev().fold(0u64, |bits, &byte| bits << 8 | u64::from(byte)),
            ),
            Form::Stored => self.allocate(bytes),
            Form::Label => names::read_label(self.base, bytes),
            Form::Object(kind) => kind.resolve(bytes).into(),
            Form::Privilege => self.allocate(&names::read_privilege(bytes)),
            Form::Parts => self.parts().read(self.base, bytes),
        }
    }

    /// Whether two values are stored alike. A TOASTed value that an update left alone is, and is
    /// not fetched to find out.
    ///
    /// # Safety
    /// Both are of this type.
    pub unsafe fn is_unchanged(&self, old: Option<Datum>, new: Option<Datum>) -> bool {
        match (old, new) {
            // SAFETY: as the caller promises.
            (Some(old), Some(new)) if !self.by_value => unsafe {
                datumIsEqual(old, new, false, self.length.into())
            },
            _ => old == new,
        }
    }

    /// Whether two values are the same bytes, apart from compression and TOAST.
    ///
    /// # Safety
    /// Both are of this type.
    pub unsafe fn expand_alike(&self, old: Datum, new: Datum) -> bool {
        // SAFETY: as the caller promises.
        self.varies_in_length() && unsafe { datum_image_eq(old, new, false, -1) }
    }

    pub fn varies_in_length(&self) -> bool {
        self.length == -1
    }

    /// The value as an applier gets it, without compression or TOAST pointer, and its size.
    ///
    /// # Safety
    /// `value` is of this type.
    pub unsafe fn expand(&self, value: Datum) -> (Datum, usize) {
        if !self.varies_in_length() {
            return (value, self.length.unsigned_abs().into());
        }
        // SAFETY: as the caller promises.
        unsafe {
            let value = self.with_parts_expanded(value).unwrap_or(value);
            let expanded = pg_sys::pg_detoast_datum_packed(value.cast_mut_ptr());
            (expanded.into(), varlena::varsize_any(expanded))
        }
    }

    /// The value as an applier rebuilds it, if that is larger because a part of it is compressed.
    /// A composite keeps a field as it was in the table that it came from.
    ///
    /// # Safety
    /// `value` is of this type.
    pub unsafe fn with_parts_expanded(&self, value: Datum) -> Option<Datum> {
        // SAFETY: as the caller promises.
        unsafe {
            self.has_compressed_part(value)
                .then(|| self.read(&self.parts().write(value, Purpose::Store)))
        }
    }

    unsafe fn has_compressed_part(&self, value: Datum) -> bool {
        // SAFETY: as the caller promises, and each part comes with its own type.
        let holds_one = |part: &containers::Part| unsafe {
            part.value.filter(|_| part.of_type.varies_in_length()).is_some_and(|value| {
                varlena::varatt_is_4b_c(value.cast_mut_ptr())
                    || part.of_type.has_compressed_part(value)
            })
        };
        // SAFETY: as above.
        self.form == Form::Parts && unsafe { self.parts().split(value) }.1.iter().any(holds_one)
    }

    fn parts(&self) -> &Container {
        self.container.as_ref().expect("only containers travel in parts")
    }

    /// The value without its header, compression or TOAST pointer.
    unsafe fn stored_bytes<'a>(&self, value: Datum) -> &'a [u8] {
        // SAFETY: the type's length says how the value is laid out.
        unsafe {
            match self.length {
                -1 => varlena::varlena_to_byte_slice(pg_sys::pg_detoast_datum_packed(
                    value.cast_mut_ptr(),
                )),
                -2 => std::ffi::CStr::from_ptr(value.cast_mut_ptr()).to_bytes_with_nul(),
                length => std::slice::from_raw_parts(value.cast_mut_ptr(), length as usize),
            }
        }
    }

    fn allocate(&self, bytes: &[u8]) -> Datum {
        if self.length != -1 && usize::try_from(self.length) != Ok(bytes.len()) {
            mismatch("a value has the wrong length for its type");
        }
        let header = if self.length == -1 { pg_sys::VARHDRSZ } else { 0 };
        // SAFETY: the allocation has room for the header and the bytes.
        unsafe {
            let copy = pg_sys::palloc(header + bytes.len()).cast::<u8>();
            copy.add(header).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            if header > 0 {
                varlena::set_varsize_4b(copy.cast(), (header + bytes.len()) as i32);
            }
            Datum::from(copy)
        }
    }
}

/// Raises the error for certified changes that do not fit this member's data. Trying again
/// cannot help, so the member stops.
#[track_caller]
pub fn mismatch(what: impl std::fmt::Display) -> ! {
    fail(PgSqlErrorCode::ERRCODE_DATA_CORRUPTED, format!("cannot apply a certified change: {what}"))
}

#[track_caller]
pub fn well_formed<T>(item: Result<T, Malformed>) -> T {
    item.unwrap_or_else(|error| mismatch(error))
}

/// The columns and values in a stream of [`Field`]s.
pub fn fields(bytes: &[u8]) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
    stream::read(bytes).map(|field| match well_formed(field) {
        Field::Null { column } => (column.into(), None),
        Field::Value { column, bytes } => (column.into(), Some(bytes)),
    })
}
