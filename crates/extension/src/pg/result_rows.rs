//! Reads and edits the rows that one of PostgreSQL's functions has returned, by the names of their columns.

use pgrx::pg_sys::{self, Datum, FunctionCallInfo, TupleDesc};

use crate::pg::tree::word;

/// One row. Its values live in the memory that was current when it was read.
pub struct Row {
    layout: TupleDesc,
    values: Vec<Datum>,
    nulls: Vec<bool>,
}

impl Row {
    /// # Safety
    /// `layout` outlives the row.
    unsafe fn empty(layout: TupleDesc) -> Self {
        // SAFETY: as the caller promises.
        let count = unsafe { (*layout).natts } as usize;
        Self { layout, values: vec![Datum::null(); count], nulls: vec![true; count] }
    }

    /// # Safety
    /// `tuple` has this layout, and both outlive the row.
    unsafe fn of_tuple(layout: TupleDesc, tuple: pg_sys::HeapTuple) -> Self {
        // SAFETY: as the caller promises, and both arrays have an entry for each column.
        unsafe {
            let mut row = Self::empty(layout);
            pg_sys::heap_deform_tuple(
                tuple,
                layout,
                row.values.as_mut_ptr(),
                row.nulls.as_mut_ptr(),
            );
            row
        }
    }

    /// # Safety
    /// `datum` is a composite value of this layout, neither compressed nor external, and both outlive the row.
    pub unsafe fn of_datum(layout: TupleDesc, datum: Datum) -> Self {
        // SAFETY: as the caller promises.
        unsafe {
            let t_len = pgrx::varsize_any(datum.cast_mut_ptr()) as u32;
            let mut tuple =
                pg_sys::HeapTupleData { t_len, t_data: datum.cast_mut_ptr(), ..Default::default() };
            Self::of_tuple(layout, &raw mut tuple)
        }
    }

    pub fn into_datum(mut self) -> Datum {
        // SAFETY: both arrays have an entry for each column.
        unsafe {
            let tuple = pg_sys::heap_form_tuple(
                self.layout,
                self.values.as_mut_ptr(),
                self.nulls.as_mut_ptr(),
            );
            pg_sys::HeapTupleHeaderGetDatum((*tuple).t_data)
        }
    }

    pub fn integer(&self, column: &str) -> Option<i32> {
        let at = self.index_of(column);
        (!self.nulls[at]).then(|| self.values[at].value() as i32)
    }

    /// `value` must be of the column's type.
    pub fn set(&mut self, column: &str, value: Option<Datum>) {
        let at = self.index_of(column);
        (self.values[at], self.nulls[at]) = (value.unwrap_or(Datum::null()), value.is_none());
    }

    fn index_of(&self, column: &str) -> usize {
        // SAFETY: the layout outlives the row, and is not freed here.
        let layout = unsafe { pgrx::PgTupleDesc::from_pg_unchecked(self.layout) };
        let layout = std::mem::ManuallyDrop::new(layout);
        let at = layout.iter().position(|it| word(it.attname.data.as_ptr()) == column);
        at.unwrap_or_else(|| panic!("the result has no column {column}"))
    }
}

/// The result of a function that has materialized its rows.
pub struct ResultRows {
    store: *mut pg_sys::Tuplestorestate,
    layout: TupleDesc,
}

impl ResultRows {
    /// # Safety
    /// The function of this call has just materialized its result.
    pub unsafe fn of(call: FunctionCallInfo) -> Self {
        // SAFETY: as the caller promises.
        let result = unsafe { &*(*call).resultinfo.cast::<pg_sys::ReturnSetInfo>() };
        Self { store: result.setResult, layout: result.setDesc }
    }

    /// Begins a result without rows.
    ///
    /// # Safety
    /// The call is of a function that returns rows.
    pub unsafe fn begin(call: FunctionCallInfo) -> Self {
        // SAFETY: as the caller promises.
        unsafe {
            pg_sys::InitMaterializedSRF(call, 0);
            Self::of(call)
        }
    }

    /// Removes all the rows, and returns them.
    pub fn take_all(&self) -> Vec<Row> {
        let mut rows = Vec::new();
        // SAFETY: the store holds minimal tuples of this layout, and each is copied before the next.
        unsafe {
            let slot = pg_sys::MakeSingleTupleTableSlot(
                self.layout,
                &raw const pg_sys::TTSOpsMinimalTuple,
            );
            while pg_sys::tuplestore_gettupleslot(self.store, true, false, slot) {
                // A slot of this kind has no heap tuple, so this makes a new one.
                let tuple = pg_sys::ExecFetchSlotHeapTuple(slot, false, std::ptr::null_mut());
                rows.push(Row::of_tuple(self.layout, tuple));
            }
            pg_sys::ExecDropSingleTupleTableSlot(slot);
            pg_sys::tuplestore_clear(self.store);
        }
        rows
    }

    /// A row of nulls, which is not in the result yet.
    pub fn empty_row(&self) -> Row {
        // SAFETY: the layout lasts as long as the call.
        unsafe { Row::empty(self.layout) }
    }

    pub fn put(&self, row: &Row) {
        let (values, nulls) = (row.values.as_ptr().cast_mut(), row.nulls.as_ptr().cast_mut());
        // SAFETY: both arrays have an entry for each column, and the store only copies them.
        unsafe { pg_sys::tuplestore_putvalues(self.store, self.layout, values, nulls) };
    }
}
