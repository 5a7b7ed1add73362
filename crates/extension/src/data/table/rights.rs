//! Whose rights and search path a table's index functions and partition keys run with, when we
//! call them and not PostgreSQL.
//!
//! A client's session never gains a right for that. Its rows are computed again as the role that
//! wrote them. PostgreSQL calls no index function for an update that needs no entry, so that role
//! may be one which has never run them, and must not meet what the session has prepared.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::rc::Rc;

use interlock_changes::net::Place;
use pgrx::pg_sys::{self, CommandId, Oid, Relation, TransactionId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lookups::{keys_may_follow_path, keys_may_follow_role};
use super::{Table, Version, author_path, place_of, two_paths};
use crate::data::sandbox;
use crate::pg::backend::{Local, with_search_path};
use crate::pg::error::refuse;
use crate::pg::settings::is_client;
use crate::pg::tree::word;
use crate::pg::{catalog, compat};
use crate::schema::as_role;
use crate::session::compiled;

/// The last writer of each table with users' functions that the running transaction has written.
static WRITERS: Local<FxHashMap<Oid, Rc<Writer>>> =
    Local::new(FxHashMap::with_hasher(FxBuildHasher));

struct Writer {
    role: Oid,
    /// The path that it wrote with.
    given_path: CString,
    /// The path to compute its rows with.
    path: CString,
    /// Its rights are not the session's, or some of the rows are another role's. Functions are then
    /// compiled anew, since the session may have had them compiled with types of its own.
    is_apart: bool,
    /// The schemas of each path that the table has been written with, the last one last.
    given_schemas: Vec<Vec<Oid>>,
    /// Those schemas that its keys may come from: it has not been compared with a path without them.
    needs: Vec<Oid>,
    /// Those of the writers before it.
    earlier_needs: Vec<Oid>,
    is_borrowed: bool,
    /// All of its path, if the commit may be unable to use some of that.
    whole_path: Option<CString>,
    /// As much of that as may see a row whose keys PostgreSQL does not compute, though an applier may.
    idle_path: Option<CString>,
    /// The rows, its own and earlier writers', that have yet to be compared under such a path.
    uncompared: RefCell<Vec<Batch>>,
    /// Its role, and as much of its path as that role's rows may meet at the commit.
    actor: Rc<Actor>,
    /// Who ran each command that has written the table.
    actors: RefCell<FxHashMap<CommandId, Rc<Actor>>>,
}

/// A role and a path to compute keys with, apart from what the session has prepared.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Actor {
    role: u32,
    path: CString,
}

impl Actor {
    pub fn run<R>(&self, run: impl FnOnce() -> R) -> R {
        let role = Oid::from(self.role);
        let run = || with_search_path(&self.path, || sandbox::read_only(run));
        restricted(role, || compiled::apart((role, &self.path), run))
    }
}

/// Rows that are to be compared under these paths, which no other row may meet.
#[derive(Clone)]
struct Batch {
    paths: Paths,
    /// Each with the transaction or savepoint that wrote it.
    rows: Vec<(Place, TransactionId)>,
}

/// Rows are compared so many at a time, since PL/pgSQL keeps some kilobytes until the transaction
/// ends whenever the path changes.
const UNCOMPARED_MAX: usize = 4096;

/// The commit computes a table's rows under each path that it was written with. One more is refused.
const PATHS_MAX: usize = 256;

/// The path that entries are computed with, and those of the session that may find other things.
#[derive(Clone, PartialEq)]
pub struct Paths {
    role: Oid,
    all: Vec<CString>,
    /// As for a [`Writer`].
    is_apart: bool,
}

impl Paths {
    /// `None` if there is only one.
    fn new(role: Oid, mut all: Vec<CString>, is_apart: bool) -> Option<Self> {
        let plain =
            |it: &CString| it.to_string_lossy().trim_start_matches("pg_catalog, ").to_owned();
        all.sort_by_key(plain);
        all.dedup_by_key(|it| plain(it));
        (all.len() > 1).then_some(Self { role, all, is_apart })
    }

    pub fn under_each<R>(&self, run: impl Fn() -> R) -> impl Iterator<Item = R> {
        self.all.iter().map(move |path| {
            let run = || with_search_path(path, || sandbox::read_only(&run));
            restricted(self.role, || match self.is_apart {
                true => compiled::apart((self.role, path), run),
                false => run(),
            })
        })
    }
}

fn current_role() -> Oid {
    // SAFETY: a plain global.
    unsafe { pg_sys::GetUserId() }
}

fn current_path<'a>() -> &'a CStr {
    // SAFETY: the setting is a C string, which its users copy before they change it.
    unsafe { CStr::from_ptr(pg_sys::namespace_search_path) }
}

impl Writer {
    fn current(table: &Table, owner: Oid) -> Self {
        let (role, given_path) = (current_role(), current_path().to_owned());
        // SAFETY: a plain global.
        let is_borrowed = role != unsafe { pg_sys::GetOuterUserId() };
        let schemas = compat::search_path();
        let path = match is_borrowed {
            true => path_of(table, &schemas, |it, its_owner| may_borrow(it, its_owner, owner)),
            false => table.search_path(compat::is_on_search_path),
        };
        let whole = path_of(table, &schemas, |_, _| true);
        let own = if is_borrowed { &path } else { &whole };
        let actor = Rc::new(Actor { role: role.to_u32(), path: own.clone() });
        let (whole_path, idle_path) = match is_borrowed {
            true if whole != path => (Some(whole), authors_part(table, owner, &schemas)),
            false if whole != shared_part(table, owner, &schemas) => {
                (Some(whole.clone()), Some(whole))
            }
            _ => (None, None),
        };
        let needs = further_schemas(table, &schemas, |it, its_owner| match is_borrowed {
            true => may_borrow(it, its_owner, owner),
            false => whole_path.is_none(),
        });
        Self {
            role,
            given_path,
            path,
            is_apart: is_borrowed,
            given_schemas: vec![schemas],
            needs,
            earlier_needs: Vec::new(),
            is_borrowed,
            whole_path,
            idle_path,
            uncompared: RefCell::default(),
            actor,
            actors: RefCell::default(),
        }
    }

    /// Those that such a row must be compared under, if the commit may not have all its schemas.
    fn paths_of_row(&self, gets_entries: bool) -> Option<Paths> {
        let wider = if gets_entries { &self.whole_path } else { &self.idle_path };
        // That one comes first, since the session keeps the function as the first call compiles it.
        let all = vec![wider.clone()?, self.path.clone()];
        Some(Paths { role: self.role, all, is_apart: self.is_borrowed })
    }

    /// Compares the uncompared rows. They stay so after an error, which the client may catch.
    ///
    /// # Safety
    /// `relation` is the table, and is open.
    unsafe fn compare_rows(&self, relation: Relation) {
        let batches = self.uncompared.borrow().clone();
        for Batch { paths, mut rows } in batches {
            // SAFETY: as the caller promises. No row that this transaction has kept is pruned, and
            // none moves without a cut.
            unsafe {
                rows.retain(|&(_, xid)| pg_sys::TransactionIdIsCurrentTransactionId(xid));
                let paths = Some(paths).filter(|_| !rows.is_empty());
                let places = || rows.iter().map(|&(place, _)| place);
                two_paths::check_places(&Table::of(relation), relation, paths, places);
            }
        }
        self.uncompared.take();
    }

    /// Takes over the rows of `last`, and of those before it.
    fn follow(&mut self, last: &Self, table: &Table) {
        self.is_apart |= last.is_apart || last.role != self.role;
        let own = self.given_schemas.remove(0);
        self.given_schemas.extend(last.given_schemas.iter().filter(|it| **it != own).cloned());
        if self.given_schemas.len() == PATHS_MAX && !keys_may_follow_path(table) {
            self.given_schemas.clear();
        } else if self.given_schemas.len() == PATHS_MAX {
            refuse(
                format!(
                    "cannot write a table whose index calls a user's function under more than \
                     {PATHS_MAX} search paths in one transaction"
                ),
                "Use several transactions.",
            );
        }
        self.given_schemas.push(own);
        self.earlier_needs = [&last.earlier_needs[..], &last.needs].concat();
        self.earlier_needs.sort_unstable_by_key(|it| it.to_u32());
        self.earlier_needs.dedup();
        self.uncompared.swap(&last.uncompared);
        self.actors.swap(&last.actors);
    }

    /// Whether the commit may look names up in this schema.
    fn trusts(&self, schema: Oid, owner: Oid, table_owner: Oid) -> bool {
        !self.is_apart
            || self.is_borrowed && self.needs.contains(&schema)
            || [self.role, table_owner].into_iter().all(caller_has_rights_of)
            || is_out_of_reach(schema, owner, self.role, table_owner)
    }

    fn run<R>(&self, run: impl FnOnce() -> R) -> R {
        let run = || with_search_path(&self.path, || sandbox::read_only(run));
        restricted(self.role, || match self.is_apart {
            true => compiled::apart((self.role, &self.path), run),
            false => run(),
        })
    }
}

/// Whether a `SECURITY DEFINER` function or a cascade keeps a schema of its path. That path may be
/// the caller's, so schemas that the caller could have filled are left out.
fn may_borrow(schema: Oid, owner: Oid, table_owner: Oid) -> bool {
    let role = current_role();
    caller_has_rights_of(role) || is_out_of_reach(schema, owner, role, table_owner)
}

/// What the commit can use of a session's own path, whichever role writes the table after it.
fn shared_part(table: &Table, table_owner: Oid, schemas: &[Oid]) -> CString {
    let superuser = Oid::from_u32(pg_sys::BOOTSTRAP_SUPERUSERID);
    path_of(table, schemas, |schema, owner| {
        caller_has_rights_of(superuser) || is_out_of_reach(schema, owner, superuser, table_owner)
    })
}

/// A borrowed path with those of the schemas left out by which an index was built, if there are any.
/// Older rows may have their keys from there. As with `public`, the index's author has trusted whoever
/// can fill them, but they hide no built-in name. An imported index may have been built by any of them.
/// A caller could have PostgreSQL itself use those, by repeating the update until it needs an entry.
fn authors_part(table: &Table, table_owner: Oid, schemas: &[Oid]) -> Option<CString> {
    let indexes = table.indexes.iter().filter(|it| it.runs_user_code);
    let built_by = |index| author_path::of(index).unwrap_or_else(|| schemas.to_vec());
    let authors: Vec<_> = indexes.flat_map(|it| built_by(it.oid)).collect();
    let mut schemas = schemas.to_vec();
    schemas.retain(|it| it.to_u32() != pg_sys::PG_CATALOG_NAMESPACE);
    let is_safe = |schema, owner| is_out_of_reach(schema, owner, current_role(), table_owner);
    let wider = path_of(table, &schemas, |it, owner| is_safe(it, owner) || authors.contains(&it));
    (wider != path_of(table, &schemas, is_safe)).then_some(wider)
}

fn caller_has_rights_of(role: Oid) -> bool {
    // SAFETY: a plain global, and a look-up of roles.
    unsafe { pg_sys::has_privs_of_role(pg_sys::GetOuterUserId(), role) }
}

/// Whether only the table's owner, or someone with the rights of `role`, has filled this schema.
fn is_out_of_reach(schema: Oid, owner: Oid, role: Oid, table_owner: Oid) -> bool {
    // SAFETY: it only looks up roles.
    !caller_can_fill(schema)
        && (owner == table_owner || unsafe { pg_sys::has_privs_of_role(owner, role) })
}

fn caller_can_fill(schema: Oid) -> bool {
    // SAFETY: a plain global, and a look-up of a schema that has just been found.
    unsafe {
        let (caller, create) = (pg_sys::GetOuterUserId(), pg_sys::ACL_CREATE as _);
        pg_sys::pg_namespace_aclcheck(schema, caller, create) == pg_sys::AclResult::ACLCHECK_OK
    }
}

fn schema_row(schema: Oid) -> Option<pg_sys::FormData_pg_namespace> {
    catalog::row(pg_sys::SysCacheIdentifier::NAMESPACEOID, schema)
}

/// The schemas that [`path_of`] has only if it trusts them, as far as they are wanted.
fn further_schemas(
    table: &Table,
    schemas: &[Oid],
    is_wanted: impl Fn(Oid, Oid) -> bool,
) -> Vec<Oid> {
    let is_further = |row: &pg_sys::FormData_pg_namespace| {
        !["pg_catalog", &*table.schema, "public"].contains(&word(row.nspname.data.as_ptr()))
    };
    let rows = schemas.iter().copied().filter_map(schema_row).filter(is_further);
    rows.filter(|it| is_wanted(it.oid, it.nspowner)).map(|it| it.oid).collect()
}

/// A path of the table's schema, `public`, and those that are trusted, given their OIDs and owners.
fn path_of(table: &Table, schemas: &[Oid], is_trusted: impl Fn(Oid, Oid) -> bool) -> CString {
    let mut names = Vec::new();
    for &schema in schemas {
        let Some(row) = schema_row(schema) else { continue };
        let name = word(row.nspname.data.as_ptr());
        let is_implicit = names.is_empty() && name == "pg_catalog";
        let is_usual = [&*table.schema, "public"].contains(&name);
        if !is_implicit && (is_usual || is_trusted(schema, row.nspowner)) {
            names.push(name.to_owned());
        }
    }
    let path = quoted(names.iter().map(String::as_str));
    CString::new(format!("{path}pg_temp")).expect("names hold no NUL")
}

/// The start of a search path.
fn quoted<'a>(schemas: impl Iterator<Item = &'a str>) -> String {
    schemas.map(|it| format!("\"{}\", ", it.replace('"', "\"\""))).collect()
}

/// A client is about to write a new version of a row.
///
/// # Safety
/// `relation` is open and locked.
pub unsafe fn note_writer(relation: Relation) {
    // SAFETY: as the caller promises.
    let (oid, table) = unsafe { ((*relation).rd_id, Table::of(relation)) };
    if !table.runs_user_code() {
        return;
    }
    let last = WRITERS.with(|all| all.get(&oid).cloned());
    let is_same = |it: &Rc<Writer>| it.role == current_role() && *it.given_path == *current_path();
    if !last.as_ref().is_some_and(is_same) {
        // SAFETY: as the caller promises.
        let mut writer = Writer::current(&table, unsafe { (*(*relation).rd_rel).relowner });
        if let Some(last) = last {
            // After a `SET ROLE`, the session may compile the functions with the new role's types.
            let is_exposed = |it: &Batch| !it.paths.is_apart && it.paths.role != writer.role;
            if !writer.is_borrowed && last.uncompared.borrow().iter().any(is_exposed) {
                // SAFETY: as the caller promises.
                unsafe { last.compare_rows(relation) };
            }
            writer.follow(&last, &table);
        }
        WRITERS.with(|all| all.insert(oid, Rc::new(writer)));
    }
}

/// Whether the running transaction has written any table with users' functions.
pub fn has_writers() -> bool {
    WRITERS.with(|all| !all.is_empty())
}

/// The table's last writer has just stored these rows. `gets_entries` says whether PostgreSQL computes
/// their keys.
///
/// # Safety
/// `relation` is open, and each slot holds a row of it.
pub unsafe fn note_rows(
    relation: Relation,
    slots: &[*mut pg_sys::TupleTableSlot],
    gets_entries: bool,
) {
    // SAFETY: as the caller promises.
    unsafe {
        let writer = WRITERS.with(|all| all.get(&(*relation).rd_id).cloned());
        let (Some(writer), Some(&first)) = (writer, slots.first()) else { return };
        let command = command_of(relation, place_of((*first).tts_tid));
        writer.actors.borrow_mut().insert(command, writer.actor.clone());
        let Some(paths) = writer.paths_of_row(gets_entries) else { return };
        let count: usize = writer.uncompared.borrow().iter().map(|it| it.rows.len()).sum();
        if count >= UNCOMPARED_MAX {
            writer.compare_rows(relation);
        }
        let xid = pg_sys::GetCurrentTransactionId();
        let rows = slots.iter().map(|&slot| (place_of((*slot).tts_tid), xid));
        let mut batches = writer.uncompared.borrow_mut();
        match batches.iter_mut().find(|it| it.paths == paths) {
            Some(batch) => batch.rows.extend(rows),
            None => batches.push(Batch { paths, rows: rows.collect() }),
        }
    }
}

/// # Safety
/// `relation` is open, and the running transaction has written the version at `place`.
unsafe fn command_of(relation: Relation, place: Place) -> CommandId {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place) };
    let command = version.command();
    version.release();
    command
}

/// Those of the versions at `places` that another role has written than the table's last writer,
/// if their keys may depend on that.
///
/// # Safety
/// `relation` is the table, and is open. The running transaction has written those versions.
pub unsafe fn rows_of_earlier_roles(
    table: &Table,
    relation: Relation,
    places: impl Iterator<Item = Place>,
) -> BTreeMap<Rc<Actor>, Vec<Place>> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    // SAFETY: as the caller promises.
    let oid = unsafe { (*relation).rd_id };
    let Some(last) = WRITERS.with(|all| all.get(&oid).cloned()) else { return rows };
    let is_earlier = |it: &Rc<Actor>| it.role != last.actor.role;
    let has_earlier = last.actors.borrow().values().any(is_earlier);
    if has_earlier && keys_may_follow_role(table) {
        for place in places {
            // SAFETY: as the caller promises.
            let command = unsafe { command_of(relation, place) };
            if let Some(actor) = last.actors.borrow().get(&command).cloned().filter(is_earlier) {
                rows.entry(actor).or_default().push(place);
            }
        }
    }
    rows
}

/// # Safety
/// `relation` is open.
pub unsafe fn compare_last_rows(relation: Relation) {
    // SAFETY: as the caller promises.
    unsafe {
        if let Some(writer) = WRITERS.with(|all| all.get(&(*relation).rd_id).cloned()) {
            writer.compare_rows(relation);
        }
    }
}

/// A cut has compared the rows of each table that it sends any of. The others may now move.
pub fn forget_uncompared() {
    WRITERS.with(|all| all.values().for_each(|it| drop(it.uncompared.take())));
}

pub fn forget_writers() {
    WRITERS.with(FxHashMap::clear);
}

impl Table {
    fn runs_user_code(&self) -> bool {
        self.has_user_partition_key || self.indexes.iter().any(|index| index.runs_user_code)
    }

    /// The table's schema and `public`, as far as they are wanted.
    fn search_path(&self, is_wanted: impl Fn(&str) -> bool) -> CString {
        let public = Some("public").filter(|it| self.schema != *it);
        let quoted = quoted([&*self.schema].into_iter().chain(public).filter(|it| is_wanted(it)));
        CString::new(format!("pg_catalog, {quoted}pg_temp")).expect("names hold no NUL")
    }

    /// Those of this table's writers. Another role's rows meet no code that the caller has written.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn paths_of_writers(&self, relation: Relation) -> Option<Paths> {
        self.indexes.iter().find(|index| index.runs_user_code)?;
        // SAFETY: as the caller promises.
        let (oid, table_owner) = unsafe { ((*relation).rd_id, (*(*relation).rd_rel).relowner) };
        let writer = WRITERS.with(|all| all.get(&oid).cloned())?;
        let is_trusted = |schema, owner| writer.trusts(schema, owner, table_owner);
        let lost = further_schemas(self, &writer.earlier_needs, |it, owner| !is_trusted(it, owner));
        if !lost.is_empty() && keys_may_follow_path(self) {
            refuse(
                "cannot replicate rows whose index keys may depend on a schema that the table's \
                 last writer does not trust",
                "Let each role write this table in a transaction of its own.",
            );
        }
        // A borrowed path is used as it was given, as far as that is safe.
        let given = writer.given_schemas.iter().rev().skip(writer.is_borrowed.into());
        let all = given.map(|it| path_of(self, it, is_trusted)).chain([writer.path.clone()]);
        Paths::new(writer.role, all.collect(), writer.is_apart)
    }

    /// The last writer's path and the appliers', who are to compute some of its entries themselves.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn paths_of_appliers(&self, relation: Relation) -> Option<Paths> {
        // SAFETY: as the caller promises.
        let (oid, class) = unsafe { ((*relation).rd_id, &*(*relation).rd_rel) };
        let writer = WRITERS.with(|all| all.get(&oid).cloned())?;
        // SAFETY: it only looks up a name.
        let public = unsafe { pg_sys::get_namespace_oid(c"public".as_ptr(), true) };
        let given = writer.given_schemas.last()?;
        let added = [class.relnamespace, public].into_iter().filter(|it| !given.contains(it));
        if added.filter_map(schema_row).any(|it| writer.is_apart && caller_can_fill(it.oid))
            && ![writer.role, class.relowner].into_iter().all(caller_has_rights_of)
        {
            refuse(
                "cannot replicate another role's rows under an index that exposes OIDs",
                "Put the table's schema and public on that role's search path.",
            );
        }
        Paths::new(writer.role, vec![writer.path.clone(), self.search_path(|_| true)], true)
    }

    /// Those of a client with the owner's rights, for whom PostgreSQL would build this table's indexes.
    /// If members are to build one by these `schemas`, theirs is among them.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn paths_of_builder(
        &self,
        relation: Relation,
        schemas: Option<&[Oid]>,
    ) -> Option<Paths> {
        // SAFETY: as the caller promises.
        let owner = unsafe { (*(*relation).rd_rel).relowner };
        // SAFETY: it only looks up roles.
        unsafe { pg_sys::has_privs_of_role(current_role(), owner) }.then_some(())?;
        let given = [compat::search_path(), author_path::current(owner)];
        let mut all = Vec::from(given.map(|it| path_of(self, &it, |_, _| true)));
        all.push(self.search_path(compat::is_on_search_path));
        all.extend(schemas.map(|it| path_of(self, it, |_, _| true)));
        Paths::new(owner, all, true)
    }

    /// Within [`Self::as_owner`], runs `run` with a path of these schemas instead.
    pub fn by_path<R>(&self, schemas: &[Oid], run: impl FnOnce() -> R) -> R {
        let path = path_of(self, schemas, |_, _| true);
        compiled::apart((current_role(), &path), || with_search_path(&path, run))
    }

    /// Runs `run`, which computes something of rows that this client has written, as their writer.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn as_writer<R>(&self, relation: Relation, run: impl FnOnce() -> R) -> R {
        if !self.runs_user_code() {
            return run();
        }
        // SAFETY: as the caller promises.
        let (oid, owner) = unsafe { ((*relation).rd_id, (*(*relation).rd_rel).relowner) };
        let writer = WRITERS.with(|all| all.get(&oid).cloned());
        let writer = writer.unwrap_or_else(|| Rc::new(Writer::current(self, owner)));
        writer.run(run)
    }

    /// Runs `run` for an operation that is about to be done. PostgreSQL computes nothing of a version
    /// that is replaced, which the role may have no right to read. So if the operation `replaces`
    /// one, nothing that the session has prepared is used.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn before_operation<R>(
        &self,
        relation: Relation,
        replaces: bool,
        run: impl FnOnce() -> R,
    ) -> R {
        // SAFETY: as the caller promises.
        unsafe {
            if !replaces || !self.runs_user_code() {
                return self.as_writer(relation, run);
            }
            let owner = (*(*relation).rd_rel).relowner;
            Writer { is_apart: true, ..Writer::current(self, owner) }.run(run)
        }
    }

    /// Runs `run` the way index expressions must run on every member: with no more rights than
    /// the table's owner has, and with a search path that no session can add to. A client
    /// that lacks the owner's rights keeps its own.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn as_owner<R>(&self, relation: Relation, run: impl FnOnce() -> R) -> R {
        if !self.has_user_partition_key && !self.indexes.iter().any(|index| index.is_computed) {
            return run();
        }
        // SAFETY: as the caller promises.
        let owner = unsafe { (*(*relation).rd_rel).relowner };
        // SAFETY: it only looks up roles.
        if is_client() && unsafe { !pg_sys::has_privs_of_role(current_role(), owner) } {
            // PostgreSQL itself becomes the owner to build an index.
            // SAFETY: as the caller promises.
            return sandbox::confine(|| unsafe { self.as_writer(relation, run) });
        }
        if !self.runs_user_code() {
            return restricted(owner, run);
        }
        // A client may have left `public` out because others can create functions there.
        let path = self.search_path(|it| !is_client() || compat::is_on_search_path(it));
        let run = || with_search_path(&path, || sandbox::read_only(run));
        restricted(owner, || compiled::apart((owner, &path), run))
    }
}

fn restricted<R>(role: Oid, run: impl FnOnce() -> R) -> R {
    as_role(role, pg_sys::SECURITY_RESTRICTED_OPERATION, run)
}
