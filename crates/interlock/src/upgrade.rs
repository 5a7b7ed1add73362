//! `interlock upgrade`.

use anyhow::Result;
use clap::Subcommand;
use interlock_member::{FormatRaise, Listing};

use crate::ConfigFile;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Start using the newest format that all members support. No member can go back afterwards
    Finalize(ConfigFile),
}

impl UpgradeCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Finalize(file) => finalize(&file),
        }
    }
}

fn finalize(file: &ConfigFile) -> Result<()> {
    let FormatRaise { from, to } = file.client()?.finalize_upgrade()?;
    match from == to {
        true => println!("The group uses format {to} already. There is nothing to finalize."),
        false => println!("The group has gone from format {from} to format {to}."),
    }
    Ok(())
}

/// A line for `interlock status`, while an upgrade is unfinished.
pub fn note(group: &[Listing]) -> Option<String> {
    match FormatRaise::allowed_by(group) {
        Ok(FormatRaise { from, to }) => (to > from).then(|| {
            format!("note: all members support format {to}; run `interlock upgrade finalize`")
        }),
        Err(obstacle) => Some(format!("note: {obstacle}")),
    }
}
