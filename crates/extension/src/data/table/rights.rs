//! Whose rights a table's index functions and partition keys run with, when we call them and not
//! PostgreSQL.
//!
//! A client's session never gains a right for that. Its rows are computed again as the role that
//! wrote them. PostgreSQL calls no index function for an update that needs no entry, so that role
//! may be one which has never run them, and must not meet what the session has prepared.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString};

use interlock_changes::net::PackedTid;
use pgrx::pg_sys::{self, CommandId, Oid, Relation};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lookups::{FIXED_PATH, path_of};
use super::{KeyNames, Table, Version, place_of};
use crate::data::sandbox;
use crate::pg::backend::{as_role, with_search_path};
use crate::pg::compiled;
use crate::pg::lifetime::PerTransaction;
use crate::pg::settings::{is_applier, is_client};

/// Those of each table with users' functions that the running transaction has written.
static WRITERS: PerTransaction<FxHashMap<Oid, Writers>> =
    PerTransaction::cleared_by(FxHashMap::with_hasher(FxBuildHasher), FxHashMap::clear);

struct Writers {
    last: Writer,
    /// Whether any other role has been the last.
    are_several: bool,
    /// The role that wrote each command's first row.
    roles: FxHashMap<CommandId, u32>,
    /// The rows that a command wrote after it had changed its role.
    strays: FxHashMap<(CommandId, PackedTid), u32>,
}

impl Writers {
    fn of(last: Writer) -> Self {
        Self { last, are_several: false, roles: FxHashMap::default(), strays: FxHashMap::default() }
    }

    fn note(&mut self, command: CommandId, places: impl Iterator<Item = PackedTid>) {
        let role = self.last.role;
        if *self.roles.entry(command).or_insert(role) != role {
            self.strays.extend(places.map(|place| ((command, place), role)));
        }
    }

    /// The role that wrote a version, unless it is the last writer's.
    fn earlier_role(&self, command: CommandId, place: PackedTid) -> Option<u32> {
        let role = self.strays.get(&(command, place)).or(self.roles.get(&command));
        role.copied().filter(|&it| it != self.last.role)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    role: u32,
    /// Its rights are not the session's, or some of the rows are another role's. Functions are then
    /// compiled anew, since the session may have had them compiled with types of its own.
    is_apart: bool,
}

impl Writer {
    fn current() -> Self {
        // SAFETY: plain globals.
        let (role, outer) = unsafe { (pg_sys::GetUserId(), pg_sys::GetOuterUserId()) };
        Self { role: role.to_u32(), is_apart: role != outer }
    }

    fn apart(role: u32) -> Self {
        Self { role, is_apart: true }
    }

    /// Runs `run` as this role, while users' functions may only read.
    pub fn run<R>(self, run: impl FnOnce() -> R) -> R {
        self.run_by(FIXED_PATH, run)
    }

    fn run_by<R>(self, path: &CStr, run: impl FnOnce() -> R) -> R {
        let run = || with_search_path(path, || sandbox::read_only(run));
        restricted(self.role.into(), || match self.is_apart {
            true => compiled::apart(self.role, run),
            false => run(),
        })
    }
}

/// A client is about to write a new version of a row.
///
/// # Safety
/// `relation` is open and locked.
pub unsafe fn note_writer(relation: Relation) {
    // SAFETY: as the caller promises.
    let (oid, table) = unsafe { ((*relation).rd_id, Table::of(relation)) };
    table.refuse_named_keys();
    if table.runs_user_code() {
        let now = Writer::current();
        WRITERS.with(|all| {
            let Writers { last, are_several, .. } = all.entry(oid).or_insert(Writers::of(now));
            *are_several |= last.role != now.role;
            *last = if *last == now { now } else { Writer::apart(now.role) };
        });
    }
}

/// Whether the running transaction has written any table with users' functions.
pub fn has_writers() -> bool {
    WRITERS.with(|all| !all.is_empty())
}

/// The role that has last written a table with users' functions, if another has before it.
pub fn last_of_several_writers(table: Oid) -> Option<u32> {
    WRITERS.with(|all| all.get(&table).filter(|it| it.are_several).map(|it| it.last.role))
}

/// The table's last writer has just stored these rows.
///
/// # Safety
/// `relation` is open, and each slot holds a row of it.
pub unsafe fn note_rows(relation: Relation, slots: &[*mut pg_sys::TupleTableSlot]) {
    // SAFETY: as the caller promises.
    let oid = unsafe { (*relation).rd_id };
    if let Some(&first) = slots.first().filter(|_| WRITERS.with(|all| all.contains_key(&oid))) {
        // SAFETY: as the caller promises.
        let command = unsafe { command_of(relation, place_of((*first).tts_tid)) };
        // SAFETY: likewise.
        let places = slots.iter().map(|&it| place_of(unsafe { (*it).tts_tid }));
        WRITERS.with(|all| all.get_mut(&oid).map(|it| it.note(command, places)));
    }
}

/// # Safety
/// `relation` is open, and the running transaction has written the version at `place`.
unsafe fn command_of(relation: Relation, place: PackedTid) -> CommandId {
    // SAFETY: as the caller promises.
    let version = unsafe { Version::pin(relation, place) };
    let command = version.command();
    version.release();
    command
}

/// Those of the versions at `places` that another role has written than the table's last writer,
/// if a user's function computes their keys.
///
/// # Safety
/// `relation` is the table, and is open. The running transaction has written those versions.
pub unsafe fn rows_of_earlier_writers(
    table: &Table,
    relation: Relation,
    places: impl Iterator<Item = PackedTid>,
) -> BTreeMap<Writer, Vec<PackedTid>> {
    let mut rows = BTreeMap::<_, Vec<_>>::new();
    if !table.key_names.iter().any(KeyNames::calls_user_functions) {
        return rows;
    }
    // SAFETY: as the caller promises.
    let oid = unsafe { (*relation).rd_id };
    let are_several = last_of_several_writers(oid).is_some();
    for place in places.take_while(|_| are_several) {
        // SAFETY: as the caller promises.
        let command = unsafe { command_of(relation, place) };
        if let Some(role) = WRITERS.with(|all| all[&oid].earlier_role(command, place)) {
            rows.entry(Writer::apart(role)).or_default().push(place);
        }
    }
    rows
}

impl Table {
    pub fn runs_user_code(&self) -> bool {
        self.has_user_partition_key || self.indexes.iter().any(|index| index.runs_user_code)
    }

    /// Refuses to write or lock a row under a key that an older build let in.
    fn refuse_named_keys(&self) {
        if let Some(fault) = self.key_names.iter().find_map(KeyNames::grave_fault) {
            fault.refuse();
        }
    }

    /// Runs `run`, which computes something of rows that this client has written, as their writer.
    ///
    /// # Safety
    /// `relation` is this table, and is open.
    pub unsafe fn as_writer<R>(&self, relation: Relation, run: impl FnOnce() -> R) -> R {
        self.refuse_named_keys();
        if !self.runs_user_code() {
            return run();
        }
        // SAFETY: as the caller promises.
        let oid = unsafe { (*relation).rd_id };
        WRITERS.with(|all| all.get(&oid).map(|it| it.last)).unwrap_or_else(Writer::current).run(run)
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
        if !replaces || !self.runs_user_code() {
            // SAFETY: as the caller promises.
            return unsafe { self.as_writer(relation, run) };
        }
        self.refuse_named_keys();
        Writer::apart(Writer::current().role).run(run)
    }

    /// Runs `run` the way index expressions must run on every member: with no more rights than
    /// the table's owner has. A client that lacks the owner's rights keeps its own.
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
        if is_client() && unsafe { !pg_sys::has_privs_of_role(pg_sys::GetUserId(), owner) } {
            // PostgreSQL itself becomes the owner to build an index.
            // SAFETY: as the caller promises.
            return sandbox::confine(|| unsafe { self.as_writer(relation, run) });
        }
        if !self.runs_user_code() {
            return restricted(owner, run);
        }
        // SAFETY: as the caller promises.
        let path = self.path_of_older_log(unsafe { (*(*relation).rd_rel).relnamespace });
        Writer::apart(owner.to_u32()).run_by(path.as_deref().unwrap_or(FIXED_PATH), run)
    }

    /// An applier's path for functions that need one, which only an older log has it call. Members of
    /// format 5 had the table's schema and `public`.
    fn path_of_older_log(&self, schema: Oid) -> Option<CString> {
        let names = self.key_names.iter().take_while(|_| is_applier());
        let needed = Vec::from_iter(names.flat_map(KeyNames::lookups).map(|it| it.path.clone()));
        needed.first()?;
        // SAFETY: it only looks up a name.
        let public = unsafe { pg_sys::get_namespace_oid(c"public".as_ptr(), true) };
        let usual = path_of([schema, public].into_iter().filter(|&it| it != Oid::INVALID));
        CString::new(format!("pg_catalog, {usual}, {}, pg_temp", needed.join(", "))).ok()
    }
}

fn restricted<R>(role: Oid, run: impl FnOnce() -> R) -> R {
    as_role(role, pg_sys::SECURITY_RESTRICTED_OPERATION, run)
}
