//! The operator's commands, and what `deploy/` ships.

mod alerts;
mod backups;
mod capacity;
mod certificates;
mod changes;
mod checkpoints;
mod haproxy;
pub mod import;
mod import_settings;
mod locales;
mod needless_losses;
mod operator;
mod stalls;
mod status_page;
mod upgrades;
