//! The promises hold while members die, forget, come and go.

mod clocks;
mod cold_data;
pub mod crash_starts;
pub mod damaged_databases;
mod donors;
mod failing_disks;
mod failover;
mod forks;
pub mod forming;
mod head_starts;
mod lost_writes;
mod membership;
mod memory;
mod old_disks;
mod open_jobs;
mod recovery;
mod restarts;
mod room_for_sales;
mod screening;
pub mod slow_members;
pub mod small_disks;
pub mod state_transfer;
mod stubborn_holders;
mod supervision;
pub mod voiding;
