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
pub mod lost_pages;
pub mod position;
mod removals;
pub mod sandbox;
pub mod table;
pub mod values;
