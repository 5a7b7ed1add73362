//! Collects what users' functions are seen to do while a schema change is watched.
//!
//! The sandbox reports here, and `schema/record/effects.rs` opens one record for each statement under way.

use crate::pg::backend::Local;

#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// A function did what no applier would let it.
    pub left_sandbox: bool,
    /// A function computed with an OID.
    pub exposed_oid: bool,
}

/// One for each statement under way, innermost last.
pub static FINDINGS: Local<Vec<Findings>> = Local::new(Vec::new());

/// Whether any statement is being watched.
pub fn is_watching() -> bool {
    FINDINGS.with(|all| !all.is_empty())
}

pub fn note_left_sandbox() {
    FINDINGS.with(|all| all.last_mut().map(|it| it.left_sandbox = true));
}

pub fn note_exposed_oid() {
    FINDINGS.with(|all| all.last_mut().map(|it| it.exposed_oid = true));
}
