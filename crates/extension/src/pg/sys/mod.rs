//! The functions, variables, structs and constants of PostgreSQL that pgrx's `pg_sys` lacks.
//!
//! `build.rs` generates them from the server's headers, so the compiler checks every use against the
//! version that we build for. As in `pg_sys`, an error that a function raises becomes a panic, which
//! runs our destructors. The catalogs' OIDs and column numbers are all here, even those that `pg_sys`
//! has too, with the types `Oid` and `i16`.

#![allow(nonstandard_style, dead_code, unsafe_op_in_unsafe_fn)]
#![allow(clippy::all, clippy::undocumented_unsafe_blocks)]

use pgrx::pg_sys::*;

include!(concat!(env!("OUT_DIR"), "/guarded.rs"));

/// Functions as C calls them: an error jumps over the caller's frames, and runs no destructor.
///
/// They are for a caller that owns nothing, for an error that must keep all its fields (see
/// [`rethrow`](super::rethrow)), for a signal handler, and for passing to PostgreSQL as a pointer.
pub mod unguarded {
    use pgrx::pg_sys::*;

    include!(concat!(env!("OUT_DIR"), "/unguarded.rs"));
}
