//! The files of relations.

use std::ffi::c_int;

#[cfg(pg_before = "16")]
use pg_sys::{
    DropRelFileNodesAllBuffers as DropRelationsAllBuffers, RelFileNode as RelFileLocator,
    RelationSetNewRelfilenode as RelationSetNewRelfilenumber,
};
#[cfg(not(pg_before = "16"))]
use pg_sys::{DropRelationsAllBuffers, RelFileLocator, RelationSetNewRelfilenumber};
use pgrx::PgRelation;
use pgrx::pg_sys::{self, Oid};

use crate::pg::backend::text;

/// Stands in a file's name for the backend that owns it, if it is not temporary.
const NO_BACKEND: c_int = cfg_select! {
    pg_before = "17" => pg_sys::InvalidBackendId,
    _ => pg_sys::INVALID_PROC_NUMBER,
};

/// Where the files of a relation are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RelationFile {
    pub tablespace: Oid,
    pub database: Oid,
    pub number: Oid,
}

impl RelationFile {
    fn of(it: RelFileLocator) -> Self {
        cfg_select! {
            pg_before = "16" => Self { tablespace: it.spcNode, database: it.dbNode, number: it.relNode },
            _ => Self { tablespace: it.spcOid, database: it.dbOid, number: it.relNumber },
        }
    }

    /// The same, as PostgreSQL's functions take it.
    pub fn locator(self) -> RelFileLocator {
        let Self { tablespace, database, number } = self;
        cfg_select! {
            pg_before = "16" => RelFileLocator { spcNode: tablespace, dbNode: database, relNode: number },
            _ => RelFileLocator { spcOid: tablespace, dbOid: database, relNumber: number },
        }
    }

    /// The permanent files that the running transaction will delete if it commits.
    pub fn dropped_at_commit() -> Vec<Self> {
        let mut dropped = std::ptr::null_mut();
        // SAFETY: it returns that many.
        unsafe {
            let count = pg_sys::smgrGetPendingDeletes(true, &mut dropped) as usize;
            (0..count).map(|at| Self::of(*dropped.add(at))).collect()
        }
    }

    /// The path of a permanent relation's first segment, within the data directory.
    pub fn path(self) -> String {
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        // SAFETY: it only formats a C string.
        unsafe {
            let path = pg_sys::GetRelationPath(
                self.database,
                self.tablespace,
                self.number,
                NO_BACKEND,
                fork,
            );
            #[cfg(not(pg_before = "18"))]
            let path = path.str_.as_ptr();
            text(path).to_owned()
        }
    }

    /// Throws away the shared buffers of a permanent relation, without writing them.
    ///
    /// # Safety
    /// The relation has been dropped, and nobody can open it any more.
    pub unsafe fn drop_buffers(self) {
        // SAFETY: as the caller promises.
        unsafe { DropRelationsAllBuffers(&mut pg_sys::smgropen(self.locator(), NO_BACKEND), 1) }
    }

    /// A handle for the files, as those of one of this backend's temporary relations.
    pub fn open_temporary(self) -> pg_sys::SMgrRelation {
        // SAFETY: it only makes a handle.
        unsafe {
            let backend = cfg_select! {
                pg_before = "17" => pg_sys::MyBackendId,
                _ => pg_sys::MyProcNumber,
            };
            pg_sys::smgropen(self.locator(), backend)
        }
    }
}

/// The number of a relation's file.
///
/// # Safety
/// `relation` is open.
pub unsafe fn file_number(relation: pg_sys::Relation) -> u32 {
    // SAFETY: as the caller promises.
    let locator = unsafe {
        cfg_select! {
            pg_before = "16" => (*relation).rd_node,
            _ => (*relation).rd_locator,
        }
    };
    RelationFile::of(locator).number.to_u32()
}

/// Gives a relation, which must be locked exclusively, an empty file.
pub fn set_new_file(relation: &PgRelation) {
    // SAFETY: the relation is open.
    unsafe { RelationSetNewRelfilenumber(relation.as_ptr(), (*relation.rd_rel).relpersistence) }
}

/// Whether the running transaction has created the relation, or given it a new file.
pub fn has_file_of_this_transaction(relation: &PgRelation) -> bool {
    relation.rd_createSubid != 0 || has_replaced_file(relation)
}

/// Whether the running transaction has given the relation a new file in place of an old one.
pub fn has_replaced_file(relation: &PgRelation) -> bool {
    let first_change = cfg_select! {
        pg_before = "16" => relation.rd_firstRelfilenodeSubid,
        _ => relation.rd_firstRelfilelocatorSubid,
    };
    first_change != 0
}

/// Lets go of the handle that a relation has for its files, if it has one.
///
/// # Safety
/// `relation` points to a relation's record.
pub unsafe fn close_files(relation: pg_sys::Relation) {
    // SAFETY: as the caller promises. These are the steps of `RelationCloseSmgr`.
    unsafe {
        let handle = (*relation).rd_smgr;
        if !handle.is_null() {
            #[cfg(not(pg_before = "17"))]
            pg_sys::smgrunpin(handle);
            pg_sys::smgrclose(handle);
            (*relation).rd_smgr = std::ptr::null_mut();
        }
    }
}
