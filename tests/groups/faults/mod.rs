//! The promises hold while members die, forget, come and go.

mod clocks;
mod crash_starts;
mod damaged_databases;
mod failing_disks;
mod failover;
mod forks;
mod forming;
mod membership;
mod memory;
mod old_disks;
mod recovery;
mod restarts;
mod screening;
mod slow_members;
mod small_disks;
pub mod state_transfer;
mod supervision;
pub mod voiding;
