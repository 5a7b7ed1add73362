//! Whose rights and search path a table's index functions and partition keys run with, when we
//! call them and not PostgreSQL.
//!
//! A client's session never gains a right for that. Its rows are computed again as the role that
//! wrote them. PostgreSQL calls no index function for an update that needs no entry, so that role
//! may be one which has never run them, and must not meet what the session has prepared.

use std::ffi::{CStr, CString};
use std::rc::Rc;

use pgrx::pg_sys::{self, Oid, Relation};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Table;
use crate::backend::{Local, with_search_path};
use crate::schema::tree::word;
use crate::schema::{as_role, catalog};
use crate::session::compiled;
use crate::settings::is_client;
use crate::{compat, sandbox};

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
        let path = match is_borrowed {
            true => borrowed_path(table, owner),
            false => table.search_path(compat::is_on_search_path),
        };
        Self { role, given_path, path, is_apart: is_borrowed }
    }
}

/// The path of a `SECURITY DEFINER` function or a cascade, which may rely on its order. It may also
/// be the caller's, so schemas that the caller could have filled are left out.
fn borrowed_path(table: &Table, table_owner: Oid) -> CString {
    // SAFETY: a plain global, and look-ups of roles and of schemas that have just been found.
    let is_trusted = |schema: Oid, owner: Oid| unsafe {
        let (role, caller) = (current_role(), pg_sys::GetOuterUserId());
        let may_create = pg_sys::pg_namespace_aclcheck(schema, caller, pg_sys::ACL_CREATE as _)
            == pg_sys::AclResult::ACLCHECK_OK;
        pg_sys::has_privs_of_role(caller, role)
            || !may_create && (owner == table_owner || pg_sys::has_privs_of_role(owner, role))
    };
    let mut names = Vec::new();
    for schema in compat::search_path() {
        let cache = pg_sys::SysCacheIdentifier::NAMESPACEOID;
        let Some(row) = catalog::row::<pg_sys::FormData_pg_namespace>(cache, schema) else {
            continue;
        };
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
        writer.is_apart |= last.is_some_and(|it| it.is_apart || it.role != writer.role);
        WRITERS.with(|all| all.insert(oid, Rc::new(writer)));
    }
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
        let quoted = quoted([&*self.schema, "public"].into_iter().filter(|it| is_wanted(it)));
        CString::new(format!("pg_catalog, {quoted}pg_temp")).expect("names hold no NUL")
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
        let run = || with_search_path(&writer.path, || sandbox::read_only(run));
        restricted(writer.role, || match writer.is_apart {
            true => compiled::apart((writer.role, &writer.path), run),
            false => run(),
        })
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
