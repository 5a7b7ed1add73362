//! Gives a procedure's variables and loops the OIDs that its new objects have after its `COMMIT`.
//!
//! The transaction is rolled back, and an applier creates those objects again under other numbers.

mod numbers;
mod values;

use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::pg_sys::{self, Datum, Oid, PLpgSQL_execstate, PLpgSQL_plugin, PortalData};

use self::numbers::{Named, Numbers};
use crate::capture::transaction::caught_conflicts::plugin;
use crate::data::table::Tuple;
use crate::pg::backend::{Local, Scratch};
use crate::pg::catalog;
use crate::pg::tree::c_text;

/// The objects that the committing transaction has created, and the portals of the loops that it has begun.
static PENDING: Local<Option<(Vec<Named>, Vec<String>)>> = Local::new(None);

/// PL/pgSQL is about to run a `COMMIT`.
pub fn before_commit() {
    let created = Named::all();
    PENDING.set((!created.is_empty()).then(|| {
        let mut loops = catalog::query(c"SELECT name FROM pg_cursor()", &[]);
        loops.retain(|it| portal(it).is_some_and(|it| it.portalPinned && !it.autoHeld));
        (created, loops)
    }));
}

/// That has succeeded. Nothing here takes a snapshot, since `SET TRANSACTION` may follow.
pub fn after_commit() {
    let Some((created, loops)) = PENDING.with(Option::take) else { return };
    let memory = Scratch::new();
    // SAFETY: our plugin is being called, and PL/pgSQL has filled it in. Each of its running functions
    // has an entry on the stack of error contexts, whose argument is its state.
    memory.run(|| unsafe {
        let numbers = Numbers::of(&created);
        let plugin = &*(*plugin()).cast::<PLpgSQL_plugin>();
        let address =
            |callback: Option<unsafe extern "C-unwind" fn(_)>| callback.map(|it| it as usize);
        let contexts =
            std::iter::successors(pg_sys::error_context_stack.as_ref(), |it| it.previous.as_ref());
        for context in contexts.filter(|it| address(it.callback) == address(plugin.error_callback))
        {
            renumber_variables(&numbers, plugin, context.arg.cast());
        }
        loops.iter().filter_map(|it| portal(it)).for_each(|it| renumber_rows(&numbers, it));
        if numbers.has_changed_layout.get() {
            // Plans know the types of records' fields.
            pg_sys::ResetPlanCache();
        }
    });
    memory.free();
}

fn portal<'a>(name: &str) -> Option<&'a mut PortalData> {
    // SAFETY: the name is a C string, and a loop's portal outlasts its body.
    unsafe { pg_sys::GetPortalByName(c_text(name)).as_mut() }
}

/// # Safety
/// `function` is running, and is between two statements or at a `CALL`.
unsafe fn renumber_variables(
    numbers: &Numbers,
    plugin: &PLpgSQL_plugin,
    function: *mut PLpgSQL_execstate,
) {
    use pg_sys::PLpgSQL_datum_type::{PLPGSQL_DTYPE_REC, PLPGSQL_DTYPE_VAR};
    let (read, assign) =
        plugin.eval_datum.zip(plugin.assign_value).expect("PL/pgSQL fills these in");
    // SAFETY: as the caller promises. Each value comes with its type, and an assignment copies it.
    unsafe {
        for at in 0..(*function).ndatums as usize {
            let variable = *(*function).datums.add(at);
            if ![PLPGSQL_DTYPE_VAR, PLPGSQL_DTYPE_REC].contains(&(*variable).dtype) {
                continue;
            }
            let (mut of_type, mut modifier, mut value, mut is_null) =
                (Oid::INVALID, 0, Datum::null(), true);
            pg_guard_ffi_boundary(|| {
                read(function, variable, &mut of_type, &mut modifier, &mut value, &mut is_null)
            });
            if !is_null && let Some(value) = values::renumber(numbers, of_type, value) {
                pg_guard_ffi_boundary(|| {
                    assign(function, variable, value, false, of_type, modifier)
                });
            }
        }
    }
}

/// # Safety
/// The commit has stored the portal's rows.
unsafe fn renumber_rows(numbers: &Numbers, portal: &mut PortalData) {
    if portal.holdStore.is_null() || portal.atEnd {
        return;
    }
    let scrolls = portal.cursorOptions & pg_sys::CURSOR_OPT_SCROLL as i32 != 0;
    let (old, layout) = (portal.holdStore, portal.tupDesc);
    let (mut row, memory) = (Tuple::default(), Scratch::new());
    // SAFETY: as the caller promises. The new store is made and positioned as PostgreSQL does the first.
    unsafe {
        values::renumber_layout(numbers, layout);
        let outer = pg_sys::MemoryContextSwitchTo(portal.holdContext);
        let new = pg_sys::tuplestore_begin_heap(scrolls, true, pg_sys::work_mem);
        pg_sys::MemoryContextSwitchTo(outer);
        let slot = pg_sys::MakeSingleTupleTableSlot(layout, &raw const pg_sys::TTSOpsMinimalTuple);
        if scrolls {
            pg_sys::tuplestore_rescan(old);
        }
        while pg_sys::tuplestore_gettupleslot(old, true, false, slot) {
            memory.run(|| {
                row.load(slot);
                values::renumber_row(numbers, layout, &mut row);
                pg_sys::tuplestore_puttuple(new, row.form(layout));
            });
        }
        pg_sys::ExecDropSingleTupleTableSlot(slot);
        if scrolls {
            pg_sys::tuplestore_skiptuples(new, portal.portalPos as i64, true);
        }
        portal.holdStore = new;
        pg_sys::tuplestore_end(old);
    }
    memory.free();
}
