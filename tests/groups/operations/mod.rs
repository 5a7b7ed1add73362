//! The operator's commands, and what `deploy/` ships.

mod alerts;
mod archive;
mod backups;
mod capacity;
mod certificates;
mod changes;
mod checkpoints;
mod container;
mod day_two;
mod eject;
mod haproxy;
pub mod import;
mod import_settings;
mod incomplete_copies;
mod locales;
mod lost_sites;
mod needless_losses;
mod operator;
mod replicas;
mod rolling_upgrades;
mod stalls;
mod standby;
mod status_page;
mod upgrades;
