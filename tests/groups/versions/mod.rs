//! The major versions of PostgreSQL: which one a member runs, and what the later ones have added.

mod choice;
mod major_upgrade;
mod minor_updates;
mod newer_features;
