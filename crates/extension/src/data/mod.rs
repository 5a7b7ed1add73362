//! What capture and apply both need to know about tables, values, claims and log positions.

pub mod blockers;
pub mod digest;
pub mod keys;
pub mod last_change;
pub mod position;
pub mod sandbox;
pub mod slice;
pub mod table;
pub mod values;
