//! The operator's commands, and what `deploy/` ships.

mod alerts;
mod archive;
mod capacity;
mod certificates;
mod checkpoints;
mod container;
mod day_two;
mod eject;
mod haproxy;
pub mod import;
mod import_settings;
mod locales;
mod operator;
mod rolling_upgrades;
mod stalls;
mod status_page;
mod upgrades;
