//! Tests against real groups, a module for each topic. The harness is in `../src`.

mod command_line;
mod conflicts;
mod failover;
mod old_disks;
mod pgbench;
mod reads;
mod restarts;
mod verify;
