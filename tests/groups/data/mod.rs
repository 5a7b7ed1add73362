//! Every member ends up with the same rows and values, as one PostgreSQL would have them.

mod appliers;
mod backlogs;
mod busy_rows;
mod compatibility;
mod early_refusals;
mod executors;
mod large;
mod local_ids;
mod malformed;
pub mod rows;
mod sequences;
mod sequences_order;
mod sequences_ranges;
mod sequences_set;
pub mod unfit_entries;
mod values;
