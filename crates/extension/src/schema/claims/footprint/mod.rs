//! Finds what a statement has read and written in the catalogs, so that it conflicts only with
//! changes to those. README.md, beside this directory, has the argument.

mod attached;
mod callers;
mod namesakes;
pub mod open_names;
mod reads;
mod relied_on;
mod rows;
mod subjects;
mod waiting;

use std::collections::BTreeSet;

use interlock_changes::footprint::{self, Footprint, Subject};
use interlock_changes::keys;
use interlock_changes::schema::{Name, Outline};
use interlock_writeset::{Claim, Position};
use pgrx::pg_sys::{self, Oid};
use rustc_hash::FxHashSet;

pub use self::callers::tables_computed_with;
use self::reads::{Spelling, Visited};
pub use self::rows::Mark;
use self::rows::{Difference, Row};
use self::subjects::{
    Address, CLASS, MEMBERSHIP, NAMESPACE, PROC, ROLE, Subjects, TYPE, referenced,
};
use crate::data::values::is_founding;
use crate::data::values::names::Kind;
use crate::data::values::tombstones::arguments_of;
use crate::pg::catalog;
use crate::pg::tree::{Tree, all};
use crate::schema::record::targets::Targets;
use crate::schema::{claims, subcommands};

const INHERITANCE: Oid = Oid::from_u32(2611);

/// Waits for the open jobs and migrations that change something which the statement spells, or that rely on
/// its `targets`. Returns whether there were any.
pub fn wait_for_related(text: &str, tree: Tree, targets: &[Oid]) -> bool {
    let subjects = Spelling::of(text, tree).candidates().unwrap_or_default();
    let read: Vec<_> = subjects.iter().chain([&Subject::Everything]).map(Subject::key).collect();
    let targets = catalog::lockable(targets.iter().copied());
    let written = targets.iter().map(|it| Subject::from(it.name()));
    let freed = written.clone().filter(|_| frees_its_targets(tree));
    let freed = freed.map(|it| claims::object_names::key_of_early_use(&it));
    let written = written.chain(redefined_by(tree)).map(|it| it.key()).chain(freed);
    waiting::wait_for(read.iter().copied()) | claims::subject_locks::await_related(&read, written)
}

/// Whether the relations that the statement names lose those names.
fn frees_its_targets(tree: Tree) -> bool {
    use pg_sys::ObjectType::*;
    let kind = (tree.get::<pg_sys::DropStmt>().map(|it| it.removeType))
        .or(tree.get::<pg_sys::RenameStmt>().map(|it| it.renameType));
    matches!(kind, Some(OBJECT_TABLE | OBJECT_VIEW | OBJECT_MATVIEW | OBJECT_SEQUENCE))
        || tree.tag() == pg_sys::NodeTag::T_AlterObjectSchemaStmt
}

/// The view that the statement replaces, or the domain that it alters. Either keeps writers out.
fn redefined_by(tree: Tree) -> Vec<Subject> {
    let mut objects: Vec<Address> = Vec::new();
    if let Some(view) = tree.get::<pg_sys::ViewStmt>().filter(|it| it.replace) {
        objects.extend(catalog::resolve(Tree::of(view.view)).map(|it| (CLASS, it)));
    } else if tree.tag() == pg_sys::NodeTag::T_AlterDomainStmt {
        objects.extend(Targets::of(tree).objects());
    }
    let subjects = |it| Subjects::after(&Difference::default()).of_object(it);
    objects.into_iter().flat_map(subjects).collect()
}

/// The subjects whose names are part of an object's whole name. None if it has been dropped.
pub fn parts_of_name(object @ (catalog, oid): Address) -> BTreeSet<Subject> {
    let mut subjects = Subjects::after(&Difference::default());
    let mut parts = subjects.of_object(object);
    let mut types = if parts.is_empty() { Vec::new() } else { arguments_of(catalog, oid) };
    types.extend((catalog == TYPE).then_some(oid));
    // SAFETY: any OID may be looked up.
    let with_element = |it| [it, unsafe { pg_sys::get_element_type(it) }];
    let types = types.into_iter().flat_map(with_element).filter(|&it| !is_founding(it));
    parts.extend(types.flat_map(|it| subjects.of_object((TYPE, it))));
    parts.extend(Vec::from_iter(parts.iter().filter_map(Subject::schema)));
    parts
}

/// Whether the transaction has added, changed or removed, since `mark`, any row of the catalogs that the
/// other members have too.
pub fn alters_replicated(mark: Mark) -> bool {
    let Difference { added, removed, .. } = Edit::since(mark).difference;
    // A temporary child may inherit from any table, which it marks as having had children.
    let is_of_temporary_child = |row: &Row| {
        row.catalog == INHERITANCE
            && catalog::Class::of(row.oid(1)).is_none_or(|it| it.is_temporary())
    };
    let parents: Vec<Oid> =
        added.iter().filter(|it| is_of_temporary_child(it)).map(|it| it.oid(2)).collect();
    let is_local = |row: &Row| {
        is_of_temporary_child(row) || row.catalog == CLASS && parents.contains(&row.oid(1))
    };
    !added.iter().chain(&removed).all(is_local)
}

/// What the earlier statements of a transaction have claimed, so that a later one need not walk it
/// again. If another transaction changes what such an object is made of, this one loses anyway. If
/// this one does, that statement claims the new ingredients.
#[derive(Default)]
pub struct Covered {
    locked: Visited,
    read: Visited,
    extended: Visited,
}

/// What a statement has done to the catalogs, and what it needs of them.
pub struct Trace {
    pub outline: Outline,
    footprint: Footprint,
    /// The position whose catalogs it saw.
    seen: Position,
    /// What the transaction will have claimed once it has this statement's claims.
    pub covered: Covered,
    creates_role: bool,
    pub revokes_role: bool,
    /// The roles that its session is, or is a member of.
    pub own_roles: BTreeSet<Subject>,
    /// It changed or dropped something that was there before, or created a function. So a name may
    /// no longer mean what it did.
    pub changes_meanings: bool,
    /// The relations that it gave a partition or a child.
    pub new_parents: Vec<Oid>,
    /// The subjects of those objects, other than relations, whose users hold locks.
    pub redefined: BTreeSet<Subject>,
    /// The subjects of the objects that have lost their names, if values can refer to such.
    pub freed: BTreeSet<Subject>,
}

impl Trace {
    /// For the statement that has run since `mark`, and that a replay will know as `text`. `called`
    /// are the users' functions that a replay may call. It saw the catalogs as of `seen`.
    /// Its claims leave out what is `covered`.
    pub fn since(
        mark: Mark,
        seen: Position,
        mut covered: Covered,
        text: &str,
        tree: Tree,
        called: &[Oid],
    ) -> Self {
        let mut edit = Edit::since(mark);
        if edit.has_unrecorded_reach() {
            covered = Covered::default();
        }
        let mut spelling = Spelling::of(text, tree);
        called.iter().for_each(|&function| spelling.add_function(function));

        let mut footprint = Footprint::default();
        edit.add_writes(&mut footprint, tree, &spelling);
        // PostgreSQL's own locks say which relations must hold still, even if no row of theirs changed.
        let locked = catalog::locked_at_least(pg_sys::ShareUpdateExclusiveLock);
        let locked = locked.into_iter().filter(|&it| !is_founding(it)).map(|it| (CLASS, it));
        let locked = locked.filter(|&it| covered.locked.insert(it, seen));
        let locked: Vec<Address> = locked.filter(|it| catalog::Class::of(it.1).is_some()).collect();
        footprint.written.extend(edit.subjects_of(locked.iter().copied()));

        let candidates = spelling.candidates();
        let called = called.iter().map(|&function| (PROC, function));
        let named = if candidates.is_some() { spelling.objects() } else { Vec::new() };
        let read = covered.read.insert_closure(called.chain(named).chain(locked), seen);
        footprint.read = edit.subjects_of(read);
        let extended = covered.extended.insert_closure(edit.dependencies(), seen);
        footprint.extended.extend(edit.subjects_of(extended));
        footprint.read.extend(edit.default_privileges());
        footprint.surveyed.extend(listed_by(tree));
        if candidates.is_none() || edit.subjects.lost_any {
            footprint.surveyed.insert(Subject::Everything);
        }
        footprint.read.extend(candidates.into_iter().flatten());

        let freed = edit.freed();
        let redefined = edit.redefined(&freed);
        let Difference { added, removed, .. } = &edit.difference;
        let changes_meanings = !removed.is_empty()
            || added.iter().any(|row| row.catalog == PROC)
            || footprint.written.contains(&Subject::Everything);
        let new_parents =
            added.iter().filter(|row| row.catalog == INHERITANCE).map(|row| row.oid(2)).collect();
        let is_new =
            |row: &Row| removed.iter().all(|it| (it.catalog, it.oid(1)) != (ROLE, row.oid(1)));
        let creates_role = added.iter().any(|row| row.catalog == ROLE && is_new(row));
        let changed = footprint.written.iter().take(waiting::LOCKS_MAX).map(Subject::key).collect();
        // SAFETY: plain globals.
        let users = unsafe { [pg_sys::GetUserId(), pg_sys::GetSessionUserId()] };
        let own_roles =
            edit.subjects_of(Visited::default().insert_closure(users.map(|it| (ROLE, it)), seen));
        let namesakes = namesakes::of(&edit.difference);
        let attached = attached::of(&edit.difference);
        let relied_on = relied_on::of(&edit.difference);
        Self {
            outline: Outline { changed, namesakes, attached, relied_on, ..edit.outline() },
            footprint,
            seen,
            covered,
            creates_role,
            revokes_role: revokes_role(tree),
            own_roles,
            changes_meanings,
            new_parents,
            redefined,
            freed,
        }
    }

    /// The schemas and roles that it has changed.
    pub fn written_globals(&self) -> impl Iterator<Item = &Subject> {
        self.footprint.written.iter().filter(|it| matches!(it, Subject::Global(_)))
    }

    /// Its claims, each with the position to check it from.
    pub fn claims(&self) -> Vec<(Position, Claim)> {
        let mut claims = self.footprint.claims(self.seen);
        // Such jobs take turns, and neither loses.
        let order = (Position::FUTURE_RESERVED, Claim::exclusive(keys::ROLE_ORDER));
        claims.extend(self.creates_role.then_some(order));
        claims
    }
}

/// Prepares the replay of a statement. PostgreSQL steps around uncommitted relations when it makes
/// up a name, and those differ between members. So this waits for the transactions that hold such
/// names, which has the member roll them back.
pub fn before_replay(outline: &Outline) -> Mark {
    waiting::announce(&outline.changed);
    for Name { schema, relation: name } in &outline.made_up {
        let is_numbered = footprint::steps_around_others(name);
        let underscores = name.len() - name.trim_start_matches('_').len();
        let stem = &name[..underscores + footprint::stem(name).len()];
        let mut subjects = Subjects::after(&Difference::default());
        for (row, holder) in rows::uncommitted_relations(if is_numbered { stem } else { name }) {
            let is_in_the_way = row.name == *name
                || is_numbered && footprint::stem(&row.name) == footprint::stem(name);
            if is_in_the_way && subjects.names(&row).iter().any(|it| it.schema == *schema) {
                let (table, row) = (catalog::null(), catalog::null());
                // SAFETY: it is another transaction's id, and the wait concerns no row.
                unsafe {
                    pg_sys::XactLockTableWait(holder, table, row, pg_sys::XLTW_Oper::XLTW_None)
                };
            }
        }
    }
    Mark::now()
}

/// Fails a replay that has not taken the names that its origin did, or depends on other objects.
pub fn verify(mark: Mark, outline: &Outline) {
    namesakes::align(&outline.namesakes, || Edit::since(mark).difference);
    attached::align(&outline.attached, || Edit::since(mark).difference);
    relied_on::align(&outline.relied_on, || Edit::since(mark).difference);
    if Edit::since(mark).outline().digest != outline.digest {
        claims::lose_to_schema_change();
    }
}

/// The rows of the catalogs that one statement has written.
struct Edit {
    difference: Difference,
    subjects: Subjects,
}

impl Edit {
    fn since(mark: Mark) -> Self {
        // SAFETY: a transaction is running.
        unsafe { pg_sys::CommandCounterIncrement() };
        let mut difference = mark.difference();
        let mut subjects = Subjects::after(&difference);
        for rows in [&mut difference.added, &mut difference.removed] {
            rows.retain(|row| !subjects.of_row(row).is_empty());
        }
        Self { difference, subjects }
    }

    fn subjects_of(&mut self, objects: impl IntoIterator<Item = Address>) -> BTreeSet<Subject> {
        objects.into_iter().flat_map(|it| self.subjects.of_object(it)).collect()
    }

    /// Whether it may have changed the ingredients or the subjects of objects, and left no
    /// dependency to say so: by a role's membership, or by a schema's name.
    fn has_unrecorded_reach(&self) -> bool {
        self.difference.added.iter().any(|row| row.catalog == MEMBERSHIP)
            || self.difference.removed.iter().any(|row| row.catalog == NAMESPACE)
    }

    /// The objects that something has come to depend on.
    fn dependencies(&self) -> Vec<Address> {
        self.difference.added.iter().filter_map(referenced).collect()
    }

    /// The names that it took, and those that it freed.
    fn names(&mut self) -> [BTreeSet<Name>; 2] {
        let mut names = |rows: &[Row]| -> BTreeSet<Name> {
            rows.iter().flat_map(|row| self.subjects.names(row)).collect()
        };
        let (now, before) = (names(&self.difference.added), names(&self.difference.removed));
        [&now - &before, &before - &now]
    }

    /// For [`Trace::freed`].
    fn freed(&mut self) -> BTreeSet<Subject> {
        // The third column is the schema, for an object that has one.
        fn identity(row: &Row) -> ([Oid; 3], &str) {
            ([row.catalog, row.oid(1), row.oid(3)], &row.name)
        }
        let Difference { added, removed, .. } = &self.difference;
        let has_name = |row: &&Row| Kind::is_kept_in(row.catalog);
        let kept: FxHashSet<_> = added.iter().filter(has_name).map(identity).collect();
        let gone = removed.iter().filter(has_name).filter(|it| !kept.contains(&identity(it)));
        gone.flat_map(|row| self.subjects.of_row(row)).collect()
    }

    /// For [`Trace::redefined`]. A schema or a role counts only if it is among the `freed`.
    fn redefined(&mut self, freed: &BTreeSet<Subject>) -> BTreeSet<Subject> {
        let Difference { added, removed, .. } = &self.difference;
        let rows = removed.iter().chain(added.iter().filter(|it| it.catalog != TYPE));
        let rows = rows.filter(|it| subjects::is_code_or_type(it));
        let mut all: BTreeSet<_> = rows.flat_map(|row| self.subjects.of_row(row)).collect();
        all.extend(freed.iter().filter(|it| matches!(it, Subject::Global(_))).cloned());
        all
    }

    fn add_writes(&mut self, footprint: &mut Footprint, tree: Tree, spelling: &Spelling) {
        let rows = self.difference.added.iter().chain(&self.difference.removed);
        footprint.written.extend(rows.flat_map(|row| self.subjects.of_row(row)));
        let unchanged = self.difference.unchanged.iter();
        footprint.touched.extend(unchanged.flat_map(|row| self.subjects.of_row(row)));
        if !ignores_dependents(tree) {
            footprint.surveyed.clone_from(&footprint.written);
        }
        let [taken, freed] = self.names();
        for Name { schema, relation } in &taken {
            footprint.note_name(schema, relation, !spelling.has(relation));
        }
        freed.iter().for_each(|it| footprint.note_name(&it.schema, &it.relation, false));
    }

    /// Those of the roles that may own what it created. Nothing records what a built-in role owns.
    fn default_privileges(&mut self) -> BTreeSet<Subject> {
        // SAFETY: a plain global.
        let user = Some(unsafe { pg_sys::GetUserId() }).filter(|&it| is_founding(it));
        let owners = self.dependencies().into_iter().filter(|it| it.0 == ROLE).map(|it| it.1);
        owners.chain(user).flat_map(|it| self.subjects.default_privileges(it)).collect()
    }

    fn outline(&mut self) -> Outline {
        let [taken, freed] = self.names();
        let needed = self.subjects_of(self.dependencies());
        let outline = Outline::new(&taken, &freed, &needed);
        let foreign_keys = namesakes::digest_of_foreign_keys(&self.difference);
        Outline { digest: outline.digest.wrapping_add(foreign_keys), ..outline }
    }
}

/// Whether the statement does the same whatever depends on the objects that it changes.
fn ignores_dependents(tree: Tree) -> bool {
    use pg_sys::NodeTag::*;
    matches!(tree.tag(), T_ClusterStmt | T_CommentStmt | T_GrantStmt | T_IndexStmt)
        || subcommands::only_adds_constraints(tree)
        || revokes_role(tree)
}

fn revokes_role(tree: Tree) -> bool {
    tree.get::<pg_sys::GrantRoleStmt>().is_some_and(|it| !it.is_grant)
}

/// The schemas or roles of which the statement acts on all the objects.
fn listed_by(tree: Tree) -> Vec<Subject> {
    let all_in_schema = pg_sys::GrantTargetType::ACL_TARGET_ALL_IN_SCHEMA;
    let grant = tree.get::<pg_sys::GrantStmt>().filter(|it| it.targtype == all_in_schema);
    let schemas = grant.into_iter().flat_map(|it| crate::pg::tree::each(it.objects));
    let roles = (tree.get::<pg_sys::DropOwnedStmt>().map(|it| it.roles))
        .or(tree.get::<pg_sys::ReassignOwnedStmt>().map(|it| it.roles));
    // SAFETY: the statement has just found these roles.
    let name_of = |role| crate::pg::tree::word(unsafe { pg_sys::get_rolespec_name(role) });
    let roles = roles.into_iter().flat_map(all::<pg_sys::RoleSpec>).map(|it| name_of(it));
    schemas.filter_map(Tree::string).chain(roles).map(|it| Subject::Global(it.into())).collect()
}
