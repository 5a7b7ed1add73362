//! PostgreSQL's wire protocol, version 3.0, as functions over byte slices.
//!
//! Nothing here owns a socket or allocates on behalf of a length that a peer merely claims, and no
//! input makes it panic: bytes that break the protocol yield [`Violation`].

#![forbid(unsafe_code)]

pub mod backend;
mod diagnostic;
mod frame;
pub mod frontend;
pub mod proxy;
pub mod scram;
pub mod startup;

pub use diagnostic::{Diagnostic, Severity, diagnostic_field, put_moved_back};
pub use frame::{Fields, Frame, HEADER_BYTES, Violation, put_message};
