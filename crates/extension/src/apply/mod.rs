//! Writes batches of certified changes. Several appliers work side by side, and commit in order.

mod blockers;
mod finder;
mod target;

pub use blockers::open_relation;
use interlock_changes::{Change, Rows};
use interlock_link::{Batch, Changes};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum};
use rustc_hash::FxHashMap;
use target::Target;

use crate::backend::Scratch;
use crate::settings::require_applier;
use crate::values::{mismatch, well_formed};
use crate::{position, schema, sequences, session, sql_function};

sql_function!("interlock_apply", apply);

/// Everything happens in the caller's transaction, so after an error nothing has.
unsafe fn apply(call: pg_sys::FunctionCallInfo) -> Datum {
    require_applier("interlock.apply()");
    // SAFETY: the function is strict, and its one argument is a `bytea` that outlives the call.
    let bytes = unsafe {
        let argument = (*call).args.as_slice(1)[0].value;
        pgrx::varlena_to_byte_slice(pg_sys::pg_detoast_datum_packed(argument.cast_mut_ptr()))
    };
    let batch: Batch = well_formed(codec::decode(bytes));
    // The member may send a batch again if it never heard how the first try ended.
    if position::visible() < batch.upto {
        let mut applier =
            Applier { targets: FxHashMap::default(), snapshot: None, memory: Scratch::new() };
        applier.apply_all(&batch.early);
        position::wait_for(batch.after);
        if position::visible() != batch.after {
            mismatch(format_args!(
                "the batch follows position {}, not {}",
                batch.after,
                position::visible()
            ));
        }
        applier.drop_snapshot();
        applier.apply_all(&batch.late);
        applier.close_tables();
        applier.memory.free();
        position::store(batch.upto);
    }
    Datum::null()
}

struct Applier<'a> {
    targets: FxHashMap<(&'a str, &'a str), Target>,
    snapshot: Option<pg_sys::Snapshot>,
    /// For one row.
    memory: Scratch,
}

impl<'a> Applier<'a> {
    fn apply_all(&mut self, write_sets: &[Changes<'a>]) {
        for change in write_sets.iter().flat_map(|changes| Change::read_all(changes.0)) {
            match well_formed(change) {
                Change::Rows(rows) => self.apply_rows(rows),
                Change::Schema(change) => {
                    self.prepare_for_schema_change();
                    schema::apply(&change);
                }
                Change::Sequence(change) => sequences::apply(&change),
                Change::Notify(notification) => session::notify::apply(&notification),
            }
        }
    }

    fn apply_rows(&mut self, Rows { schema, table, rows }: Rows<'a>) {
        // SAFETY: registering copies the snapshot, and it is kept until the finders are closed.
        unsafe {
            let snapshot = *self
                .snapshot
                .get_or_insert_with(|| pg_sys::RegisterSnapshot(pg_sys::GetLatestSnapshot()));
            let target =
                self.targets.entry((schema, table)).or_insert_with(|| Target::open(schema, table));
            target.apply(rows, snapshot, &self.memory);
        }
    }

    /// Clears the way for DDL, which refuses to touch an open table and must see the rows so far.
    fn prepare_for_schema_change(&mut self) {
        self.close_tables();
        position::expect_schema_change();
        // SAFETY: a transaction is running.
        unsafe { pg_sys::CommandCounterIncrement() };
    }

    fn drop_snapshot(&mut self) {
        if let Some(snapshot) = self.snapshot.take() {
            self.targets.values_mut().for_each(Target::close_finder);
            // SAFETY: it was registered, and nothing uses it any more.
            unsafe { pg_sys::UnregisterSnapshot(snapshot) };
        }
    }

    fn close_tables(&mut self) {
        self.drop_snapshot();
        self.targets.drain().for_each(|(_, target)| target.close());
    }
}
