//! PostgreSQL steps around the names that uncommitted transactions have taken when it makes one up
//! for an index or a sequence. Those differ between members, so they must be out of sight.
//!
//! Every transaction with a tentative schema change shares one lock. An applier takes it
//! exclusively, which costs those transactions nothing: they would lose on the DDL key anyway.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use pgrx::pg_sys::{self, Oid};
use pgrx::{PgAtomic, PgSharedMemoryInitialization, PgSqlErrorCode};

use super::catalog::{Class, resolve};
use super::tree::Tree;
use super::{alter_table, precedence, roles};
use crate::error::fail;

/// Tentative statements begun on this member.
// SAFETY: the name is ours alone.
static BEGUN: PgAtomic<AtomicU64> = unsafe { PgAtomic::new(c"interlock_namings") };

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { BEGUN.on_shmem_request() };
}

pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { BEGUN.on_shmem_startup(AtomicU64::new(0)) };
}

fn lock(mode: u32, may_wait: bool) -> bool {
    let tag = tag();
    // SAFETY: a lock needs no object behind its tag.
    let result = unsafe { pg_sys::LockAcquire(&tag, mode as _, false, !may_wait) };
    result != pg_sys::LockAcquireResult::LOCKACQUIRE_NOT_AVAIL
}

fn unlock(mode: u32) {
    // SAFETY: we hold the lock.
    unsafe { pg_sys::LockRelease(&tag(), mode as _, false) };
}

fn tag() -> pg_sys::LOCKTAG {
    pg_sys::LOCKTAG {
        locktag_field2: pg_sys::NamespaceRelationId.to_u32(),
        locktag_type: pg_sys::LockTagType::LOCKTAG_OBJECT as _,
        locktag_lockmethodid: pg_sys::DEFAULT_LOCKMETHOD as _,
        ..Default::default()
    }
}

/// Whether the statement only adds indexes or constraints to one table, under names that it gives.
pub fn only_adds_named(tree: Tree) -> bool {
    let index =
        tree.get::<pg_sys::IndexStmt>().filter(|it| !it.idxname.is_null() && !it.concurrent);
    let alter = tree.get::<pg_sys::AlterTableStmt>();
    let alter = alter.filter(|_| alter_table::only_adds_named_constraints(tree));
    let table = index.map(|it| it.relation).or(alter.map(|it| it.relation));
    let table = table.map(Tree::of).and_then(resolve).and_then(Class::of);
    table.is_some_and(|table| table.is(pg_sys::RELKIND_RELATION))
}

pub fn before_replay(tree: Tree) {
    if !only_adds_named(tree) && !roles::only_sets_login(tree) {
        lock(pg_sys::ExclusiveLock, true);
    }
}

/// A statement that is running tentatively.
pub struct Naming {
    /// Its number among those begun, if no other transaction here had a schema change then.
    alone_as: Option<u64>,
}

impl Naming {
    /// Holds the shared lock until the transaction ends.
    pub fn begin() -> Self {
        precedence::take();
        lock(pg_sys::ShareLock, true);
        let number = BEGUN.get().fetch_add(1, SeqCst) + 1;
        let is_alone = lock(pg_sys::ExclusiveLock, false);
        if is_alone {
            unlock(pg_sys::ExclusiveLock);
        }
        Self { alone_as: is_alone.then_some(number) }
    }

    /// A name that was stepped around ends in a number. The appliers would not come up with it.
    pub fn end(&self, made_up: &[Oid]) {
        if self.alone_as == Some(BEGUN.get().load(SeqCst)) {
            return;
        }
        let is_numbered = |it: Class| {
            (it.is(pg_sys::RELKIND_INDEX)
                || it.is(pg_sys::RELKIND_PARTITIONED_INDEX)
                || it.is(pg_sys::RELKIND_SEQUENCE))
                && !it.is_temporary()
                && it.name().relation.ends_with(|c: char| c.is_ascii_digit())
        };
        if made_up.iter().copied().filter_map(Class::of).any(is_numbered) {
            fail(
                PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
                "could not serialize access due to concurrent schema change",
            );
        }
    }

    /// The statement changed nothing that is replicated.
    pub fn withdraw(self) {
        unlock(pg_sys::ShareLock);
    }
}
