//! The table `interlock.slots`, which appliers keep as the log says.

use std::collections::BTreeMap;
use std::sync::Once;

use interlock_changes::slot::{Slot, Stage};
use interlock_writeset::codec;
use pgrx::pg_sys::{self, Datum, ItemPointerData, Oid};
use pgrx::{FromDatum, IntoDatum, PgRelation, pg_guard};

use super::store::View;
use super::{open_own, record};
use crate::data::table::Tuple;
use crate::data::values::well_formed;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Memo};

static TABLE: Local<Oid> = Local::new(Oid::INVALID);
static NEEDS_COMMITS: Memo<bool> = Memo::new();

pub(super) fn read(view: &View) -> BTreeMap<String, Slot> {
    let rows = scan(&open_own("slots", pg_sys::AccessShareLock), view);
    rows.into_iter().map(|(_, name, slot)| (name, slot)).collect()
}

fn scan(table: &PgRelation, view: &View) -> Vec<(ItemPointerData, String, Slot)> {
    TABLE.set(table.oid());
    let (mut rows, mut tuple) = (Vec::new(), Tuple::default());
    // SAFETY: the table is open during the scan, and its columns are a `text` and a `bytea`.
    unsafe {
        let scan = pg_sys::systable_beginscan(
            table.as_ptr(),
            Oid::INVALID,
            false,
            view.0,
            0,
            catalog::null(),
        );
        while let Some(row) = pg_sys::systable_getnext(scan).as_mut() {
            tuple.deform(row, table.rd_att);
            let name = tuple.get(0).and_then(|it| String::from_datum(it, false));
            let slot = tuple.get(1).and_then(|it| <&[u8]>::from_datum(it, false));
            let (name, slot) = name.zip(slot).expect("NOT NULL");
            rows.push((row.t_self, name, well_formed(codec::decode(slot))));
        }
        pg_sys::systable_endscan(scan);
    }
    rows
}

/// Whether any slot needs commits to be recorded. It reads the table only when that may have changed.
pub fn needs_commits() -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn relation_changed(_argument: Datum, relation: Oid) {
        // The first look takes its snapshot before it knows the table.
        if [Oid::INVALID, TABLE.get()].contains(&relation) || TABLE.get() == Oid::INVALID {
            NEEDS_COMMITS.clear();
        }
    }
    static WATCH: Once = Once::new();
    // SAFETY: the function lasts as long as the process.
    WATCH.call_once(|| unsafe {
        pg_sys::CacheRegisterRelcacheCallback(Some(relation_changed), Datum::null());
    });
    NEEDS_COMMITS.get(Oid::INVALID, || {
        let slots = read(&View::newest());
        // A client's transaction would claim each table that it still holds.
        // SAFETY: that has just taken this lock.
        unsafe { pg_sys::UnlockRelationOid(TABLE.get(), pg_sys::AccessShareLock as _) };
        slots.values().any(Slot::needs_commits)
    })
}

/// Whether such a change to one slot may change the answer of [`needs_commits`].
pub(super) fn affects_recording(old: Option<&Slot>, new: Option<&Slot>) -> bool {
    old.is_some_and(Slot::needs_commits) != new.is_some_and(Slot::needs_commits)
}

/// Applies a certified change: the slot is now this, or gone.
pub fn apply(name: &str, new: Option<&Slot>) {
    let table = open_own("slots", pg_sys::RowExclusiveLock);
    // SAFETY: the table is open, and the change's claim keeps other appliers from this row.
    unsafe {
        pg_sys::CommandCounterIncrement();
        let mut old = scan(&table, &View::newest()).into_iter().find(|row| row.1 == name);
        if affects_recording(old.as_ref().map(|row| &row.2), new) {
            pg_sys::CacheInvalidateRelcache(table.as_ptr());
        }
        old.iter_mut().for_each(|row| pg_sys::simple_heap_delete(table.as_ptr(), &mut row.0));
    }
    if let Some(new) = new {
        catalog::insert(&table, [name.into_datum(), codec::encode(new).into_datum()]);
        if new.stage == Stage::Creating {
            record::mark_position();
        }
    }
}

/// A site has taken over. Any consumer may have had commits that it lacks, and their positions are used again.
pub fn lose_all() {
    for (name, slot) in read(&View::newest()) {
        let slot = slot.abandoned().map(|it| Slot { stage: Stage::Lost, ..it });
        apply(&name, slot.as_ref());
    }
}
