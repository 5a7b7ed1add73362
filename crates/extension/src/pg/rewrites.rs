//! Marks the file that `CLUSTER` or `VACUUM FULL` is filling.
//!
//! PostgreSQL writes its pages past the buffers, without flushing their WAL first. After a crash the
//! member would take such a page for proof that WAL was lost. The mark is on disk before the first
//! page, and gone before the commit, so it excuses no file that recovery would use.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use interlock_link::REWRITE_MARK_PREFIX;
use pgrx::PgSqlErrorCode::{ERRCODE_DISK_FULL, ERRCODE_IO_ERROR};
use pgrx::pg_sys::panic::pgrx_extern_c_guard;
use pgrx::pg_sys::{self, MultiXactId, Relation, TransactionId};

use crate::pg::backend::Local;
use crate::pg::{compat, constant};

type CopyRows = unsafe extern "C-unwind" fn(
    Relation,
    Relation,
    Relation,
    bool,
    TransactionId,
    *mut TransactionId,
    *mut MultiXactId,
    *mut f64,
    *mut f64,
    *mut f64,
);

/// The heap's own function.
static HEAP_COPY: Local<Option<CopyRows>> = Local::new(None);

/// Wraps the heap's `relation_copy_for_cluster`, as [`crate::capture::rows::locks::install`] does `tuple_lock`.
pub fn install() {
    // SAFETY: the table of methods is static, and the postmaster has one thread.
    let replaced = unsafe {
        let method = &raw const (*pg_sys::GetHeapamTableAmRoutine()).relation_copy_for_cluster;
        constant::replace(method, Some(copy_rows))
    };
    match replaced {
        Ok(original) => HEAP_COPY.set(original),
        Err(error) => pgrx::error!("could not intercept rewrites of tables: {error}"),
    }
}

/// # Safety
/// As for `table_relation_copy_for_cluster`.
unsafe extern "C-unwind" fn copy_rows(
    old: Relation,
    new: Relation,
    index: Relation,
    sorts: bool,
    oldest: TransactionId,
    xid_cutoff: *mut TransactionId,
    multi_cutoff: *mut MultiXactId,
    live: *mut f64,
    vacuumed: *mut f64,
    dead: *mut f64,
) {
    let original = HEAP_COPY.get().expect("it is saved when it is replaced");
    // SAFETY: these are the caller's arguments, and this frame owns nothing.
    unsafe {
        let is_logged = (*(*new).rd_rel).relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT;
        let file = compat::file_number(new);
        if is_logged {
            pgrx_extern_c_guard(|| durably(mark(file)));
        }
        original(old, new, index, sorts, oldest, xid_cutoff, multi_cutoff, live, vacuumed, dead);
        if is_logged {
            pgrx_extern_c_guard(|| {
                pg_sys::XLogFlush(pg_sys::XactLastRecEnd);
                durably(fs::remove_file(format!("{REWRITE_MARK_PREFIX}{file}")));
            });
        }
    }
}

/// A rewrite that fails leaves its mark, and so does a file that is dropped bit by bit. Those whose
/// files have gone since are removed here.
pub fn mark(file: u32) -> io::Result<()> {
    let mut dirs = vec![PathBuf::from("global")];
    for database in fs::read_dir("base")? {
        dirs.push(database?.path());
    }
    for entry in fs::read_dir(".")? {
        let name = entry?.file_name();
        if let Some(marked) = name.to_str().and_then(|it| it.strip_prefix(REWRITE_MARK_PREFIX))
            && dirs.iter().all(|dir| matches!(fs::exists(dir.join(marked)), Ok(false)))
        {
            let _ = fs::remove_file(&name);
        }
    }
    File::create(format!("{REWRITE_MARK_PREFIX}{file}"))?.sync_all()
}

fn durably(change: io::Result<()>) {
    if let Err(error) = change.and_then(|()| File::open(".")?.sync_all()) {
        let is_full = error.kind() == ErrorKind::StorageFull;
        let code = if is_full { ERRCODE_DISK_FULL } else { ERRCODE_IO_ERROR };
        pgrx::ereport!(ERROR, code, format!("could not mark a table's new file: {error}"));
    }
}
