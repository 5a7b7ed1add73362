//! The group's lock manager. `README.md` has the design and the argument.
//!
//! One member, named by the log, runs the [`Manager`], which has the table of locks and finds
//! deadlocks. Every member runs a [`Proxy`], which asks on behalf of its backends and remembers what
//! they hold. Neither does any I/O: notes, the log and ticks go in, and notes and answers come out.

#![forbid(unsafe_code)]

mod absences;
mod channel;
mod components;
mod conditional;
mod deadlock;
mod everywhere;
mod folds;
mod lookout;
mod lost;
mod manager;
mod modes;
mod protocol;
mod proxy;
mod releases;
mod reports;
mod screen;
mod screener;
pub mod sequences;
mod table;

use std::time::Duration;

pub use everywhere::{Duties, Findings};
pub use lookout::Lookout;
pub use lost::{Loss, Losses};
pub use manager::{Health, Manager};
pub use modes::{claims_of, conflicts};
pub use protocol::{LocalWait, Note};
pub use proxy::{AwaitedWrite, Proxy, Surroundings};
pub use screen::{EntryId, Screen, Unlocked};
pub use screener::Log;

/// How often [`Manager::tick`] and [`Proxy::tick`] must be called. Time is counted in ticks, so a
/// member that was frozen does not blame others for it.
pub const TICK: Duration = Duration::from_millis(50);
