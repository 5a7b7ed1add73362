//! The files of temporary relations, while it is undecided which of them their session will need.

use std::ffi::c_int;

use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, pg_guard};

use super::catalog_copy::Image;
use crate::pg::backend::Local;
use crate::pg::compat::RelationFile;
use crate::pg::error::fail;

/// Files that no catalog may know of, so that nothing else would remove them at the backend's exit.
/// It is `None` until the callback for that is registered.
static PRESERVED: Local<Option<Vec<RelationFile>>> = Local::new(None);

/// Keeps the running transaction's abort from removing any file of `image`.
pub fn preserve(image: &Image) {
    let files = files_of(image);
    // SAFETY: these only edit lists of this backend's.
    unsafe {
        if PRESERVED.with(|preserved| preserved.is_none()) {
            pg_sys::before_shmem_exit(Some(remove_preserved), pg_sys::Datum::null());
        }
        files.iter().for_each(|&file| pg_sys::RelationPreserveStorage(file.locator(), false));
    }
    PRESERVED.set(Some(files));
}

/// Removes the files that only `other` has. The catalogs must hold `current`.
pub fn keep_only(current: &Image, other: &Image) {
    let kept = files_of(current);
    files_of(other).into_iter().filter(|file| !kept.contains(file)).for_each(remove);
    PRESERVED.set(Some(Vec::new()));
}

/// Fails if another session has dropped one of the image's relations, as `DROP OWNED` can.
pub fn check(image: &Image) {
    // SAFETY: it only looks at the disk.
    let exists = |file: &RelationFile| unsafe {
        pg_sys::smgrexists(file.open_temporary(), pg_sys::ForkNumber::MAIN_FORKNUM)
    };
    if !files_of(image).iter().all(exists) {
        let message = "a temporary table of this session was dropped during its commit";
        fail(PgSqlErrorCode::ERRCODE_UNDEFINED_TABLE, message);
    }
}

fn files_of(image: &Image) -> Vec<RelationFile> {
    // SAFETY: plain globals.
    let (database, default) = unsafe { (pg_sys::MyDatabaseId, pg_sys::MyDatabaseTableSpace) };
    let stored = image.classes().filter(|it| it.is_temporary() && it.0.relfilenode != Oid::INVALID);
    let file = |class: pg_sys::FormData_pg_class| RelationFile {
        tablespace: if class.reltablespace == Oid::INVALID { default } else { class.reltablespace },
        database,
        number: class.relfilenode,
    };
    stored.map(|class| file(class.0)).collect()
}

fn remove(file: RelationFile) {
    let mut handle = file.open_temporary();
    // SAFETY: these are the steps of `smgrDoPendingDeletes`, and nothing will use the file again.
    unsafe {
        pg_sys::smgrdounlinkall(&mut handle, 1, false);
        pg_sys::smgrclose(handle);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn remove_preserved(_code: c_int, _argument: pg_sys::Datum) {
    PRESERVED.with(Option::take).into_iter().flatten().for_each(remove);
}
