//! Tables, keys, values and positions, as capture and apply both need them.

pub mod blockers;
pub mod checkpoints;
pub mod digest;
pub mod findings;
pub mod high_water;
pub mod invalidations;
pub mod keys;
pub mod last_change;
pub mod lasting_snapshots;
mod lost_pages;
mod lost_writes;
pub mod position;
pub mod reads;
mod removals;
pub mod sandbox;
pub mod table;
pub mod values;
