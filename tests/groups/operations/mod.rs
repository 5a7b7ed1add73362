//! The operator's commands, and what `deploy/` ships.

mod alerts;
mod archive;
mod certificates;
mod comparison;
mod container;
mod eject;
mod haproxy;
mod injected_faults;
mod locales;
mod logs;
mod operator;
mod pg_upgrade;
mod stalls;
mod status_page;
mod upgrades;
mod versions;
