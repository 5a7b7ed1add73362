//! Temporary objects. They pin the backend, and a hand-off rolls back changes to them.
//!
//! So a transaction that changes them commits in place. [`Changes`] keeps their files through the
//! rollback, and after the verdict makes their catalog rows and their tuples those of a local
//! transaction. No statement is run again, and every object keeps its OID. `../README.md` has the argument.

mod catalog_copy;
mod files;
mod references;
mod tuples;
mod values;

use pgrx::pg_sys::{self, Oid};

use self::catalog_copy::{Image, Object};
use self::references::References;
use self::tuples::Writers;
pub use self::values::note_created;
use crate::pg::backend::{Local, note_temporary_access};
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::pg::lifetime::PerTransaction;
use crate::pg::tree::Tree;
use crate::pg::utility::Utility;

/// Whether the last commit left any object, and whether the committing transaction leaves any.
static COMMITTED: Local<bool> = Local::new(false);
static PENDING: Local<Option<bool>> = Local::new(None);

/// The tables that the running transaction has created `ON COMMIT DELETE ROWS`. PostgreSQL keeps
/// that in no catalog, and forgets it at a rollback.
static EMPTIED_ON_COMMIT: PerTransaction<Vec<Oid>> =
    PerTransaction::cleared_by(Vec::new(), Vec::clear);

pub fn any() -> bool {
    COMMITTED.get()
}

/// Removes PostgreSQL's check of `temp_buffers`, which turns down a change once the backend has
/// used a temporary table, even for another client. The number is read only at that first use.
pub fn allow_any_buffer_count() {
    let setting = crate::pg::settings::builtin(c"temp_buffers").cast::<pg_sys::config_int>();
    // SAFETY: the setting is of this kind, and its check leaves nothing for an assign hook.
    unsafe { (*setting).check_hook = None };
}

fn is_touched() -> bool {
    // SAFETY: a plain global.
    unsafe { pg_sys::MyXactFlags & pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32 != 0 }
}

/// Wraps `CREATE TABLE` and `CREATE TABLE AS`.
pub fn around_creation(utility: &Utility, run: impl FnOnce()) {
    let tree = Tree(utility.node());
    // SAFETY: `CREATE TABLE AS` always says into what.
    let into = tree.get::<pg_sys::CreateTableAsStmt>().map(|it| unsafe { &*it.into });
    let target = tree.get::<pg_sys::CreateStmt>().map(|it| (it.relation, it.oncommit));
    let Some((name, pg_sys::OnCommitAction::ONCOMMIT_DELETE_ROWS)) =
        target.or(into.map(|it| (it.rel, it.onCommit)))
    else {
        return run();
    };
    // SAFETY: the statement names its table, and outlives this call.
    let find =
        || Schemas::own().map(|it| unsafe { pg_sys::get_relname_relid((*name).relname, it.main) });
    let before = find();
    run();
    let created = find().filter(|&it| Some(it) != before);
    EMPTIED_ON_COMMIT.with(|tables| tables.extend(created));
}

pub fn before_local_commit() {
    if is_touched() {
        PENDING.set(Some(any_after_commit()));
    }
}

pub fn after_transaction(committed: bool) {
    if let Some(any) = PENDING.with(Option::take).filter(|_| committed) {
        COMMITTED.set(any);
    }
}

/// Whether a commit might leave the temporary objects otherwise than a rollback would. That is not
/// so for the usual staging table, created `ON COMMIT DROP` or `ON COMMIT DELETE ROWS`.
pub fn have_changed() -> bool {
    is_touched()
        && (any_after_commit() || any())
        && (has_written_catalogs() || written_tables().into_iter().any(has_pages))
}

/// Carries out the `ON COMMIT` actions a little early, and says whether any object is left.
fn any_after_commit() -> bool {
    Schemas::own().is_some_and(|schemas| {
        // SAFETY: deferred triggers have fired and cursors are closed, which is all that the actions
        // need. Doing them twice is harmless.
        unsafe {
            pg_sys::PreCommit_on_commit_actions();
            pg_sys::CommandCounterIncrement();
        }
        !Object::schema(schemas.main).dependents().is_empty()
    })
}

fn has_written_catalogs() -> bool {
    let mut found = false;
    // SAFETY: only compares the number.
    compat::written_tables(|table, _| found |= unsafe { pg_sys::IsCatalogRelationOid(table) });
    found
}

/// The temporary tables, and their TOAST tables, in which the transaction has written rows.
fn written_tables() -> Vec<Oid> {
    let mut tables = Vec::new();
    compat::written_tables(|table, _| tables.push(table));
    tables.retain(|&table| Class::of(table).is_some_and(|it| it.is_temporary() && is_heap(&it)));
    tables
}

fn is_heap(class: &Class) -> bool {
    class.is(pg_sys::RELKIND_RELATION) || class.is(pg_sys::RELKIND_TOASTVALUE)
}

fn has_pages(table: Oid) -> bool {
    tuples::page_count(&catalog::open(table, pg_sys::AccessShareLock)) > 0
}

/// A session's temporary schema, and the one for its TOAST tables.
#[derive(Clone, Copy)]
struct Schemas {
    main: Oid,
    toast: Oid,
}

impl Schemas {
    fn own() -> Option<Self> {
        let (mut main, mut toast) = (Oid::INVALID, Oid::INVALID);
        // SAFETY: it only fills in the two OIDs.
        unsafe { pg_sys::GetTempNamespaceState(&mut main, &mut toast) };
        (main != Oid::INVALID).then_some(Self { main, toast })
    }
}

/// What a transaction has done to its session's temporary objects.
pub struct Changes {
    /// Unless it has changed only rows.
    definitions: Option<Definitions>,
    writers: Writers,
    /// The tables that may hold a tuple which it wrote or deleted.
    tables: Vec<Oid>,
}

struct Definitions {
    image: Image,
    references: References,
    emptied_on_commit: Vec<Oid>,
}

impl Changes {
    /// Reads them from the committing transaction, if there are any.
    pub fn save() -> Option<Self> {
        let schemas = Schemas::own().filter(|_| have_changed())?;
        let mut tables = written_tables();
        let definitions = has_written_catalogs().then(|| {
            let image = with_snapshot(|| Image::read(schemas));
            // A rewrite fills its new file under another OID, or without counting the rows.
            let heaps = image.classes().filter(is_heap).map(|class| class.0.oid);
            tables.extend(heaps.filter(|&table| {
                compat::has_file_of_this_transaction(&catalog::open(table, pg_sys::AccessShareLock))
            }));
            let references = with_snapshot(|| References::of(&image));
            with_snapshot(|| values::check(&tables, &image));
            let mut emptied_on_commit = EMPTIED_ON_COMMIT.with(std::mem::take);
            emptied_on_commit.retain(|&table| Class::of(table).is_some());
            Definitions { references, image, emptied_on_commit }
        });
        Some(Self { definitions, writers: Writers::current(), tables })
    }

    /// Keeps the coming rollback from removing new files. [`Self::restore`] or [`Self::discard`]
    /// must follow, unless the backend exits.
    pub fn preserve_files(&self) {
        if let Some(definitions) = &self.definitions {
            files::preserve(&definitions.image);
        }
    }

    /// Makes them the changes of the running transaction, which must commit.
    pub fn restore(self) {
        note_temporary_access();
        if let Some(Definitions { image, references, emptied_on_commit }) = self.definitions {
            let former = with_snapshot(|| {
                references.lock_and_check();
                files::check(&image);
                image.restore()
            });
            files::keep_only(&image, &former);
            for table in emptied_on_commit {
                let action = pg_sys::OnCommitAction::ONCOMMIT_DELETE_ROWS;
                // SAFETY: the table exists again, and its first entry went with the rollback.
                unsafe { pg_sys::register_on_commit_action(table, action) };
            }
        }
        self.tables.iter().for_each(|&table| self.writers.take_over(table));
    }

    /// Finishes their rollback. A transaction must be running.
    pub fn discard(self) {
        if let Some(Definitions { image, .. }) = self.definitions {
            files::keep_only(&with_snapshot(|| Image::read(image.schemas)), &image);
        }
    }
}

/// A catalog row can have TOASTed values, which may be used only while a snapshot is active.
fn with_snapshot<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: a transaction is running. After an error, its abort pops the snapshot.
    unsafe {
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        let result = run();
        pg_sys::PopActiveSnapshot();
        result
    }
}
