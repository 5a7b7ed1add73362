//! One counter for each sequence, in the memory of the lock manager's member.
//! `crates/extension/src/sequences/README.md` has the design and the argument.
//!
//! That member runs the [`Manager`], and every member a [`Proxy`]. They follow the same roster as the
//! table of locks, and have a channel of their own.

mod counter;
mod manager;
mod protocol;
mod proxy;
#[cfg(test)]
mod tests;

pub use manager::{Manager, Raise};
pub use protocol::Note;
pub use proxy::Proxy;
