//! What a statement really did, as PostgreSQL's object access hook tells it.
//!
//! The parse tree cannot say what a cascade reaches or which functions a rewrite calls.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, ObjectAccessType, Oid};

use super::catalog::{self, Class};
use super::erratic;
use super::temporary::Places;
use super::tree::word;
use crate::backend::Local;
use crate::error::refuse;
use crate::settings::is_client;
use crate::transaction;
use crate::values::is_founding;

const LARGE_OBJECT_CATALOG: Oid = Oid::from_u32(2613);

#[derive(Default)]
pub struct Effects {
    pub places: Places,
    /// Relations that it created and that still stand.
    pub created: Vec<Oid>,
    /// Replicated relations that it dropped or altered, by the names they had.
    pub former: Vec<(Oid, Name)>,
    pub truncated: Vec<Oid>,
    pub dropped_any: bool,
    /// It evaluated a function that might answer differently on another member.
    pub impure: bool,
    /// That was more than formatting, which an index may be trusted with.
    pub erratic: bool,
    /// It was erratic by what it called, and not only by reading a table.
    pub reads_session: bool,
    ran_user_function: bool,
    /// It changed a function that an index may call.
    pub changed_immutable: bool,
    /// A new object cannot be looked up until its command ends.
    new_objects: Vec<(Oid, Oid)>,
}

/// One for each statement under way, innermost last.
static WATCHES: Local<Vec<Effects>> = Local::new(Vec::new());

pub fn watch(run: impl FnOnce()) -> Effects {
    struct Unwatch(usize);
    impl Drop for Unwatch {
        fn drop(&mut self) {
            WATCHES.with(|watches| watches.truncate(self.0));
        }
    }
    // SAFETY: it only marks plans as stale. Calls in one that is ready to run would go unseen.
    unsafe { pg_sys::ResetPlanCache() };
    let _unwatch = Unwatch(WATCHES.with(|watches| watches.len()));
    WATCHES.with(|watches| watches.push(Effects::default()));
    run();
    let mut effects = WATCHES.with(Vec::pop).expect("pushed above");
    // SAFETY: we are in a transaction.
    unsafe { pg_sys::CommandCounterIncrement() };
    for (catalog, object) in std::mem::take(&mut effects.new_objects) {
        effects.places.add(Places::of(catalog, object));
        if catalog == pg_sys::RelationRelationId && Class::of(object).is_some() {
            effects.created.push(object);
        }
    }
    effects
}

pub fn is_watching() -> bool {
    WATCHES.with(|watches| !watches.is_empty())
}

/// What happens until [`look_back`] is not the statement's own doing.
pub fn look_away() {
    WATCHES.with(|watches| watches.push(Effects::default()));
}

pub fn look_back() {
    WATCHES.with(Vec::pop);
}

fn note(change: impl FnOnce(&mut Effects)) {
    WATCHES.with(|watches| watches.last_mut().map(change));
}

pub fn on_object_access(access: ObjectAccessType::Type, catalog: Oid, object: Oid, part: i32) {
    if catalog == LARGE_OBJECT_CATALOG && access == ObjectAccessType::OAT_POST_CREATE {
        refuse("cannot replicate large objects", "Store the data in a bytea column.");
    }
    if !is_watching() {
        let is_new_table =
            access == ObjectAccessType::OAT_POST_CREATE && catalog == pg_sys::RelationRelationId;
        // `EXPLAIN ANALYZE EXECUTE` of a `SELECT INTO` passes no other hook.
        if is_new_table && is_client() && !transaction::is_excused() {
            refuse(
                "cannot replicate a table that is created by EXPLAIN ANALYZE",
                "Explain the query by itself.",
            );
        }
        return;
    }
    match access {
        ObjectAccessType::OAT_POST_CREATE => {
            // Only a function that is being replaced can be looked up already.
            note_if_immutable(catalog, object);
            if part == 0 {
                note(|effects| effects.new_objects.push((catalog, object)));
            }
        }
        ObjectAccessType::OAT_POST_ALTER | ObjectAccessType::OAT_DROP => {
            // The caches still show the object as it was.
            note_if_immutable(catalog, object);
            let places = Places::of(catalog, object);
            let relation = (catalog == pg_sys::RelationRelationId).then_some(object);
            let former = catalog::replicated(relation).pop().map(|class| (object, class.name()));
            note(|effects| {
                effects.places.add(places);
                effects.former.extend(former);
                effects.dropped_any |= access == ObjectAccessType::OAT_DROP;
            });
        }
        ObjectAccessType::OAT_TRUNCATE => note(|effects| effects.truncated.push(object)),
        ObjectAccessType::OAT_FUNCTION_EXECUTE => {
            let impure = !is_repeatable(object);
            let erratic =
                impure && catalog::function(object).is_some_and(|it| erratic::is_erratic(&it));
            note(|effects| {
                effects.impure |= impure;
                effects.erratic |= erratic;
                effects.reads_session |= erratic;
                effects.ran_user_function |= !is_founding(object);
            });
        }
        _ => {}
    }
}

/// A query is starting. If a user's function runs it, the rows it reads are claimed by nobody.
pub fn on_plan(plan: &pg_sys::PlannedStmt) {
    if !plan.relationOids.is_null() {
        note(|effects| {
            effects.impure |= effects.ran_user_function;
            effects.erratic |= effects.ran_user_function;
        });
    }
}

fn note_if_immutable(catalog: Oid, object: Oid) {
    if catalog == pg_sys::ProcedureRelationId
        && catalog::function(object)
            .is_some_and(|it| it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE)
    {
        note(|effects| effects.changed_immutable = true);
    }
}

/// Immutable functions are taken at their word, as indexes take them. PostgreSQL's stable
/// functions of dates and times depend only on the clock and the settings, which travel along.
fn is_repeatable(oid: Oid) -> bool {
    const TIME_TYPES: [Oid; 5] = [
        pg_sys::TIMESTAMPTZOID,
        pg_sys::TIMESTAMPOID,
        pg_sys::DATEOID,
        pg_sys::TIMETZOID,
        pg_sys::INTERVALOID,
    ];
    let Some(function) = catalog::function(oid) else { return false };
    match function.provolatile as u8 {
        pg_sys::PROVOLATILE_IMMUTABLE => true,
        pg_sys::PROVOLATILE_STABLE if oid.to_u32() < pg_sys::FirstNormalObjectId => {
            let (mut arguments, mut count) = (catalog::null(), 0);
            // SAFETY: the function exists, and PostgreSQL returns `count` argument types.
            let arguments = unsafe {
                pg_sys::get_func_signature(oid, &mut arguments, &mut count);
                std::slice::from_raw_parts(arguments, count as _)
            };
            !word(function.proname.data.as_ptr()).starts_with("pg_")
                && arguments.iter().chain([&function.prorettype]).any(|it| TIME_TYPES.contains(it))
        }
        _ => false,
    }
}
