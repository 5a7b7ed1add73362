//! Reads `pg_constraint`.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::tree::word;
use super::{catalog, sys};

/// `pg_constraint`.
pub const CONSTRAINTS: Oid = Oid::from_u32(2606);

/// What we use of a row of `pg_constraint`.
pub struct Constraint {
    pub oid: Oid,
    name: pg_sys::NameData,
    pub kind: u8,
    pub is_deferred: bool,
    pub is_valid: bool,
    pub table: Oid,
    pub index: Oid,
    pub referenced: Oid,
}

impl Constraint {
    pub fn of(constraint: Oid) -> Option<Self> {
        let row: sys::FormData_pg_constraint =
            catalog::row(SysCacheIdentifier::CONSTROID, constraint)?;
        Some(Self {
            oid: row.oid,
            name: row.conname,
            kind: row.contype as u8,
            is_deferred: row.condeferred,
            is_valid: row.convalidated,
            table: row.conrelid,
            index: row.conindid,
            referenced: row.confrelid,
        })
    }

    pub fn name(&self) -> &str {
        word(self.name.data.as_ptr())
    }
}
