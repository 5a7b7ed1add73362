//! Replaces the former OIDs within a value: those that it names, and those of its enums.

use pgrx::pg_sys::{self, Datum, Oid, TupleDesc};

use super::numbers::{Numbers, oid_in};
use crate::data::table::Tuple;
use crate::data::values::{Container, Type};
use crate::pg::compat;

/// A new value in the current memory context, unless it is right as it is.
///
/// # Safety
/// `value` is of the type that now has this number.
pub unsafe fn renumber(numbers: &Numbers, of_type: Oid, value: Datum) -> Option<Datum> {
    // SAFETY: as the caller promises.
    unsafe {
        let of_type = Type::of(existing(of_type)?);
        match &of_type.container {
            Some(Container::Composite) => renumber_composite(numbers, value),
            Some(array @ Container::Array { declared, element }) => {
                let mut has_changed = (*pg_sys::pg_detoast_datum(value.cast_mut_ptr())
                    .cast::<pg_sys::ArrayType>())
                .elemtype
                    != *declared;
                let (outline, parts) = array.split(value);
                let mut anew = |it| {
                    renumber(numbers, *declared, it).inspect(|_| has_changed = true).unwrap_or(it)
                };
                let parts: Vec<_> = parts.iter().map(|it| it.value.map(&mut anew)).collect();
                has_changed.then(|| element.array(*declared, outline, &parts))
            }
            _ if of_type.is_oid() || pg_sys::type_is_enum(of_type.base) => {
                Some(numbers.now(oid_in(value))).filter(|&it| it != oid_in(value)).map(Datum::from)
            }
            _ => None,
        }
    }
}

/// # Safety
/// `value` is a composite, which names its own type.
unsafe fn renumber_composite(numbers: &Numbers, value: Datum) -> Option<Datum> {
    // SAFETY: as the caller promises, and the layout is our own copy.
    unsafe {
        let header: pg_sys::HeapTupleHeader = pg_sys::pg_detoast_datum(value.cast_mut_ptr()).cast();
        let named = (*header).t_choice.t_datum;
        let of_type = existing(named.datum_typeid)?;
        let layout = pg_sys::lookup_rowtype_tupdesc_copy(of_type, named.datum_typmod);
        let has_new_layout = renumber_layout(numbers, layout);
        if has_new_layout {
            (*layout).tdtypmod = -1;
            pg_sys::BlessTupleDesc(layout);
        }
        let (mut row, t_len) = (Tuple::default(), pgrx::varlena::varsize(header.cast()) as u32);
        row.deform(
            &mut pg_sys::HeapTupleData { t_len, t_data: header, ..Default::default() },
            layout,
        );
        let has_changed = renumber_row(numbers, layout, &mut row) || has_new_layout;
        has_changed.then(|| pg_sys::HeapTupleHeaderGetDatum((*row.form(layout)).t_data))
    }
}

fn existing(of_type: Oid) -> Option<Oid> {
    // SAFETY: any OID may be looked up.
    (unsafe { pg_sys::get_typtype(of_type) } != 0).then_some(of_type)
}

/// Returns whether any column's type has a new number.
///
/// # Safety
/// The layout is the caller's to change.
pub unsafe fn renumber_layout(numbers: &Numbers, layout: TupleDesc) -> bool {
    let mut has_changed = false;
    // SAFETY: as the caller promises.
    for column in unsafe { &mut *compat::attributes_at(layout) } {
        has_changed |= numbers.type_now(column.atttypid) != column.atttypid;
        column.atttypid = numbers.type_now(column.atttypid);
    }
    numbers.has_changed_layout.update(|it| it || has_changed);
    has_changed
}

/// Returns whether any value has changed.
///
/// # Safety
/// The row has this layout, which has been renumbered.
pub unsafe fn renumber_row(numbers: &Numbers, layout: TupleDesc, row: &mut Tuple) -> bool {
    let mut has_changed = false;
    // SAFETY: as the caller promises. A dropped column has no type.
    unsafe {
        for (at, column) in compat::attributes(layout).iter().enumerate() {
            if let Some(value) = row.get(at).and_then(|it| renumber(numbers, column.atttypid, it)) {
                row.set(at, Some(value));
                has_changed = true;
            }
        }
    }
    has_changed
}
