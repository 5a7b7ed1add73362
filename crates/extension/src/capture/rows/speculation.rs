//! Tells the guard of each row that `ON CONFLICT` inserts and takes back, which no trigger sees.

use pgrx::pg_sys::{self, Relation, TupleTableSlot};

use crate::capture::transaction::guard;
use crate::pg::backend::Local;
use crate::pg::constant;

type Complete = unsafe extern "C-unwind" fn(Relation, *mut TupleTableSlot, u32, bool);

/// The heap's own function.
static HEAP_COMPLETE: Local<Option<Complete>> = Local::new(None);

/// Wraps the heap's `tuple_complete_speculative`, as [`super::locks::install`] does `tuple_lock`.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).tuple_complete_speculative;
        constant::replace(method, Some(complete))
    };
    match replaced {
        Ok(original) => HEAP_COMPLETE.set(original),
        Err(error) => pgrx::error!("could not intercept speculative inserts: {error}"),
    }
}

/// # Safety
/// As for `table_tuple_complete_speculative`.
unsafe extern "C-unwind" fn complete(
    relation: Relation,
    slot: *mut TupleTableSlot,
    token: u32,
    succeeded: bool,
) {
    let original = HEAP_COMPLETE.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        original(relation, slot, token, succeeded);
        if !succeeded {
            pg_sys::panic::pgrx_extern_c_guard(|| guard::note_withdrawn((*relation).rd_id));
        }
    }
}
