//! Schema changes, roles and extensions: replicated correctly, or refused.

pub mod announcements;
mod autovacuum;
mod bystanders;
mod commits;
mod discards;
mod extensions;
mod fences;
mod fuzzed;
mod jobs;
mod late_locks;
pub mod local_state;
pub mod lock_scope;
mod migrations;
mod nesting;
mod objects;
pub mod online;
mod rivals;
mod roles;
mod sabotage;
mod schema;
mod schema_fuzz;
mod schema_races;
mod settings;
mod table_locks;
mod type_oids;
mod user_code;
mod waiting_utilities;
