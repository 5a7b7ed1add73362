//! The checker finds each anomaly when it is planted, by its right name, and nothing else.

mod causes;
mod feed;
mod lists;
mod modes;
mod planted;
mod sound;
mod story;
mod workloads;
