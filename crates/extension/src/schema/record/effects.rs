//! What a statement really did, as PostgreSQL's object access hook tells it.
//!
//! The parse tree cannot say what a cascade reaches or which functions a rewrite calls.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, ObjectAccessType, Oid};
use rustc_hash::FxHashSet;

use super::temporary::Persistence;
use crate::data::findings::{FINDINGS, Findings, is_watching};
use crate::data::sandbox;
use crate::data::values::tombstones::Dying;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::settings::{is_applier, is_background, is_client};

const LARGE_OBJECT_CATALOG: Oid = Oid::from_u32(2613);

#[derive(Default)]
pub struct Effects {
    /// The owners whose rights were lent by functions that it has replaced, altered or dropped.
    pub definers: Vec<Oid>,
    pub places: Persistence,
    /// Relations that it created and that still stand.
    pub created: Vec<Oid>,
    /// Tables, views and sequences that it dropped or altered, by the names they had.
    pub former: Vec<(Oid, Name)>,
    /// What it altered or replaced, each by its catalog and its OID.
    pub changed: Vec<(Oid, Oid)>,
    /// Columns that it added to existing relations, each by its number.
    pub new_columns: Vec<(Oid, i16)>,
    pub truncated: Vec<Oid>,
    /// Tables and views that it dropped, or dropped a column of.
    pub discarded: FxHashSet<Oid>,
    /// The tables and composite types that it took a column from.
    pub narrowed: FxHashSet<Oid>,
    pub dropped_any: bool,
    /// The permanent objects that it dropped, if values can refer to such.
    pub dropped: Vec<Dying>,
    /// It evaluated a function that might answer differently on another member.
    pub impure: bool,
    /// A user's function did what no applier would let it.
    pub left_sandbox: bool,
    /// A user's function computed with an OID. Members that vote may agree with it by chance, and one
    /// that is away cannot abort the statement.
    pub exposed_oid: bool,
    /// It changed a function that an index may call.
    pub changed_immutable: bool,
    /// The users' functions that it called or inlined.
    pub called: Vec<Oid>,
    /// A new object cannot be looked up until its command ends.
    new_objects: Vec<(Oid, Oid)>,
}

/// One for each statement under way, innermost last.
static WATCHES: Local<Vec<Effects>> = Local::new(Vec::new());

/// Whether the innermost utility statement is one that answers for the relations that it creates.
static MAY_CREATE: Local<bool> = Local::new(false);

/// Runs a utility statement. It does not inherit the right to create relations from one around it.
pub fn with_right_to_create(may_create: bool, run: impl FnOnce()) {
    MAY_CREATE.during(may_create, run);
}

pub fn watch(run: impl FnOnce()) -> Effects {
    struct Unwatch(usize);
    impl Drop for Unwatch {
        fn drop(&mut self) {
            WATCHES.with(|watches| watches.truncate(self.0));
            FINDINGS.with(|all| all.truncate(self.0));
        }
    }
    // SAFETY: it only marks plans as stale. Calls in one that is ready to run would go unseen.
    unsafe { pg_sys::ResetPlanCache() };
    let _unwatch = Unwatch(WATCHES.with(|watches| watches.len()));
    begin_watch();
    sandbox::outside(run);
    let mut effects = end_watch().expect("it was begun above");
    // SAFETY: we are in a transaction.
    unsafe { pg_sys::CommandCounterIncrement() };
    for (catalog, object) in std::mem::take(&mut effects.new_objects) {
        effects.places.add(Persistence::of(catalog, object));
        if catalog == pg_sys::RelationRelationId && Class::of(object).is_some() {
            effects.created.push(object);
        }
    }
    effects
}

fn begin_watch() {
    WATCHES.with(|watches| watches.push(Effects::default()));
    FINDINGS.with(|all| all.push(Findings::default()));
}

fn end_watch() -> Option<Effects> {
    let effects = WATCHES.with(Vec::pop)?;
    let Findings { left_sandbox, exposed_oid } = FINDINGS.with(Vec::pop)?;
    Some(Effects { impure: effects.impure || left_sandbox, left_sandbox, exposed_oid, ..effects })
}

/// What happens until [`look_back`] is not the statement's own doing.
pub fn look_away() {
    begin_watch();
}

pub fn look_back() {
    end_watch();
}

fn note(change: impl FnOnce(&mut Effects)) {
    WATCHES.with(|watches| watches.last_mut().map(change));
}

pub fn on_object_access(access: ObjectAccessType::Type, catalog: Oid, object: Oid, part: i32) {
    if catalog == LARGE_OBJECT_CATALOG && access == ObjectAccessType::OAT_POST_CREATE {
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
    if !is_watching() {
        return;
    }
    if is_applier() {
        crate::schema::replay::redefined::on_object_access(access, catalog, object);
    }
    use ObjectAccessType::{OAT_DROP, OAT_POST_ALTER, OAT_POST_CREATE};
    if catalog == pg_sys::ProcedureRelationId
        && matches!(access, OAT_POST_CREATE | OAT_POST_ALTER | OAT_DROP)
    {
        // The caches still show it as it was.
        let definer = catalog::function(object).filter(|it| it.prosecdef).map(|it| it.proowner);
        note(|effects| effects.definers.extend(definer));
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
            let places = Persistence::of(catalog, object);
            let relation = (catalog == pg_sys::RelationRelationId).then_some(object);
            let class = catalog::lockable(relation).pop();
            let former = class.as_ref().map(|class| (object, class.name()));
            let is_table = class.is_some_and(|it| !it.is(pg_sys::RELKIND_SEQUENCE));
            let discarded = (is_table && access == ObjectAccessType::OAT_DROP).then_some(object);
            discarded.filter(|_| is_client()).into_iter().for_each(crate::locks::lineage::note);
            let is_dying = access == ObjectAccessType::OAT_DROP && part == 0 && places.permanent;
            let dying = is_dying.then(|| Dying::of(catalog, object)).flatten();
            note(|effects| {
                effects.dropped.extend(dying);
                effects.places.add(places);
                effects.changed.push((catalog, object));
                effects.former.extend(former);
                effects.discarded.extend(discarded);
                effects
                    .narrowed
                    .extend(relation.filter(|_| access == ObjectAccessType::OAT_DROP && part > 0));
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
    let is_new = |watches: &mut Vec<Effects>| {
        watches.last().is_some_and(|it| !it.called.contains(&function))
    };
    if WATCHES.with(is_new) && sandbox::is_user_code(function) {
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
