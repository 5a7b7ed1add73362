//! Rows on their way out of a client's transaction.
//!
//! While statements run, only the places of the versions they wrote or locked are noted. The
//! values stay in PostgreSQL's pages, where nothing can remove them before the transaction ends,
//! and are read once, at a cut.

mod encode;
pub mod locks;
mod trigger;

pub use encode::{Encoder, capture_all};
use interlock_changes::net::{Place, Write};
use pgrx::pg_sys::Oid;
pub use trigger::attach;

use crate::keys::Strength;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Event {
    pub table: Oid,
    pub action: Action,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Wrote(Write),
    Locked(Place, Strength),
}
