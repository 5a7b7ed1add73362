//! Tests against real groups, a module for each topic. The harness is in `../src`.

mod advisory_locks;
mod applications;
mod bench;
mod command_line;
mod conflicts;
mod failover;
mod haproxy;
mod logins;
mod membership;
mod notifications;
mod old_disks;
mod operator;
mod pgbench;
mod pools;
mod protocol;
mod protocol_fuzz;
mod reads;
mod restarts;
mod sessions;
mod state_transfer;
mod status_page;
mod supervision;
mod verify;
