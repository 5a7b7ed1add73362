//! Observes what a statement really does, through PostgreSQL's object access hook.
//!
//! The parse tree cannot say which objects a cascade drops, or which functions a rewrite calls.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, ObjectAccessType, Oid};

use super::temporary::Persistence;
use crate::data::sandbox;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::settings::{is_applier, is_background, is_client};
use crate::pg::sys;

/// What one statement did while it was [observed](observe).
#[derive(Default)]
pub struct Effects {
    pub persistence: Persistence,
    /// Relations that it created and that still stand.
    pub created: Vec<Oid>,
    /// Tables, views and sequences that it dropped or altered, by the names they had.
    pub former: Vec<(Oid, Name)>,
    /// What it altered or replaced, each by its catalog and its OID.
    pub changed: Vec<(Oid, Oid)>,
    /// Columns that it added to existing relations, each by its number.
    pub new_columns: Vec<(Oid, i16)>,
    pub truncated: Vec<Oid>,
    pub dropped_any: bool,
    /// It evaluated a function that might answer differently on another member.
    pub impure: bool,
    /// A user's function did what no applier would let it.
    pub left_sandbox: bool,
    /// It changed a function that an index may call.
    pub changed_immutable: bool,
    /// The users' functions that it called or inlined.
    pub called: Vec<Oid>,
    /// A new object cannot be looked up until its command ends.
    new_objects: Vec<(Oid, Oid)>,
}

/// One for each statement under way, innermost last.
static OBSERVED: Local<Vec<Effects>> = Local::new(Vec::new());

/// Whether the innermost utility statement is one that answers for the relations that it creates.
static MAY_CREATE: Local<bool> = Local::new(false);

/// Runs a utility statement. It does not inherit the right to create relations from one around it.
pub fn with_right_to_create(may_create: bool, run: impl FnOnce()) {
    MAY_CREATE.during(may_create, run);
}

/// Runs a statement, and returns what it created, changed, dropped and called.
pub fn observe(run: impl FnOnce()) -> Effects {
    struct EndObservation(usize);
    impl Drop for EndObservation {
        fn drop(&mut self) {
            OBSERVED.with(|observed| observed.truncate(self.0));
        }
    }
    // SAFETY: it only marks plans as stale. Calls in one that is ready to run would go unseen.
    unsafe { pg_sys::ResetPlanCache() };
    let _end = EndObservation(OBSERVED.with(|observed| observed.len()));
    OBSERVED.with(|observed| observed.push(Effects::default()));
    let left_sandbox = sandbox::observe(run);
    let mut effects = OBSERVED.with(Vec::pop).expect("pushed above");
    effects.left_sandbox = left_sandbox;
    effects.impure |= left_sandbox;
    // SAFETY: we are in a transaction.
    unsafe { pg_sys::CommandCounterIncrement() };
    for (catalog, object) in std::mem::take(&mut effects.new_objects) {
        effects.persistence.add(Persistence::of(catalog, object));
        if catalog == pg_sys::RelationRelationId && Class::of(object).is_some() {
            effects.created.push(object);
        }
    }
    effects
}

/// Whether a statement is running under [`observe`].
pub fn is_observing() -> bool {
    OBSERVED.with(|observed| !observed.is_empty())
}

/// Stops counting effects towards the running statement, until [`resume`]. An event trigger's are
/// not the statement's own.
pub fn pause() {
    sandbox::pause_observation();
    OBSERVED.with(|observed| observed.push(Effects::default()));
}

/// Ends a [`pause`], and discards what happened during it.
pub fn resume() {
    sandbox::resume_observation();
    OBSERVED.with(Vec::pop);
}

fn note(change: impl FnOnce(&mut Effects)) {
    OBSERVED.with(|observed| observed.last_mut().map(change));
}

/// Adds one event of the object access hook to the running statement's effects. It also refuses
/// large objects, and relations that no recorded statement creates.
pub fn on_object_access(access: ObjectAccessType::Type, catalog: Oid, object: Oid, part: i32) {
    if catalog == sys::LargeObjectRelationId && access == ObjectAccessType::OAT_POST_CREATE {
        refuse("cannot replicate large objects", "Store the data in a bytea column.");
    }
    let is_new_relation =
        access == ObjectAccessType::OAT_POST_CREATE && catalog == pg_sys::RelationRelationId;
    // `EXPLAIN ANALYZE EXECUTE` of a `SELECT INTO` passes no other hook.
    if is_new_relation && !MAY_CREATE.get() && (is_client() || is_background()) {
        refuse(
            "cannot replicate a table that is created by EXPLAIN ANALYZE",
            "Explain the query by itself.",
        );
    }
    if !is_observing() {
        return;
    }
    if is_applier() {
        crate::schema::replay::redefined::on_object_access(access, catalog, object);
    }
    match access {
        ObjectAccessType::OAT_POST_CREATE => {
            // Only a function that is being replaced can be looked up already.
            note_if_immutable(catalog, object);
            if part == 0 {
                note(|effects| effects.new_objects.push((catalog, object)));
            } else if catalog == pg_sys::RelationRelationId {
                note(|effects| effects.new_columns.push((object, part as i16)));
                crate::schema::replay::widened_types::note(object);
            }
        }
        ObjectAccessType::OAT_POST_ALTER | ObjectAccessType::OAT_DROP => {
            // The caches still show the object as it was.
            note_if_immutable(catalog, object);
            let persistence = Persistence::of(catalog, object);
            let relation = (catalog == pg_sys::RelationRelationId).then_some(object);
            let former = catalog::lockable(relation).pop().map(|class| (object, class.name()));
            note(|effects| {
                effects.persistence.add(persistence);
                effects.changed.push((catalog, object));
                effects.former.extend(former);
                effects.dropped_any |= access == ObjectAccessType::OAT_DROP;
            });
        }
        ObjectAccessType::OAT_TRUNCATE => note(|effects| effects.truncated.push(object)),
        ObjectAccessType::OAT_FUNCTION_EXECUTE => {
            let is_repeatable =
                catalog::function(object).is_some_and(|it| sandbox::is_repeatable(&it));
            note(|effects| effects.impure |= !is_repeatable);
        }
        _ => {}
    }
}

/// Notes that a function is about to be called or inlined.
pub fn note_call(function: Oid) {
    crate::schema::claims::snapshots::note_call(function);
    let is_new = |observed: &mut Vec<Effects>| {
        observed.last().is_some_and(|it| !it.called.contains(&function))
    };
    if OBSERVED.with(is_new) && sandbox::is_user_code(function) {
        note(|effects| effects.called.push(function));
    }
}

fn note_if_immutable(catalog: Oid, object: Oid) {
    if catalog == pg_sys::ProcedureRelationId
        && catalog::function(object)
            .is_some_and(|it| it.provolatile as u8 == pg_sys::PROVOLATILE_IMMUTABLE)
    {
        note(|effects| {
            effects.changed_immutable = true;
            effects.changed.push((catalog, object));
        });
    }
}
