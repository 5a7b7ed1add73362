//! Wraps those of PostgreSQL's internals that differ between its major versions, or that may.
//!
//! No other module asks which version it is built for. `cfg(pg_before = "17")` holds on 15 and 16.
//! What a wrapper does is the same on all, since the members of a group may run different ones.

mod btree;
mod copy;
mod executor;
mod files;
mod heap;
mod locks;
mod parser;
mod process;
mod relations;
mod rights;
mod settings;
mod snapshots;
mod statistics;

pub use self::btree::*;
pub use self::copy::*;
pub use self::executor::*;
pub use self::files::*;
pub use self::heap::*;
pub use self::locks::*;
pub use self::parser::*;
pub use self::process::*;
pub use self::relations::*;
pub use self::rights::*;
pub use self::settings::*;
pub use self::snapshots::*;
pub use self::statistics::*;
