//! `interlock upgrade`.

use anyhow::Result;
use clap::{Args, Subcommand};
use interlock_member::FormatRaise;
use interlock_member::setup::{self, PostgresUpgrade, TransferMode};

use crate::ConfigFile;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Start using the newest format that all members support. No member can go back afterwards
    Finalize(ConfigFile),
    /// Take the stopped member on this machine to a newer major version of PostgreSQL
    Postgres(PostgresArgs),
}

#[derive(Args)]
pub struct PostgresArgs {
    /// The new major version. After an interruption, the old one gives the upgrade up
    #[arg(long, value_name = "MAJOR")]
    to: u32,
    /// Only look for obstacles. The member may be running
    #[arg(long)]
    check: bool,
    /// Have pg_upgrade clone the files, instead of linking them
    #[arg(long)]
    clone: bool,
    /// Have pg_upgrade copy the files, instead of linking them
    #[arg(long, conflicts_with = "clone")]
    copy: bool,
    #[command(flatten)]
    file: ConfigFile,
}

impl PostgresArgs {
    fn run(self) -> Result<()> {
        let mode = match (self.clone, self.copy) {
            (true, _) => TransferMode::Clone,
            (_, true) => TransferMode::Copy,
            _ => TransferMode::Link,
        };
        let config = &self.file.load_as_owner()?;
        let request =
            PostgresUpgrade { config, config_file: &self.file.config, major: self.to, mode };
        if self.check {
            setup::check_postgres_upgrade(request)?;
            println!("Nothing was found that would stop an upgrade to PostgreSQL {}.", self.to);
        } else {
            println!("This member has PostgreSQL {}. Start it.", setup::upgrade_postgres(request)?);
            println!("Schema changes are refused until all members run the same version.");
        }
        Ok(())
    }
}

impl UpgradeCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Finalize(file) => finalize(&file),
            Self::Postgres(args) => args.run(),
        }
    }
}

fn finalize(file: &ConfigFile) -> Result<()> {
    match file.client()?.finalize_upgrade()? {
        FormatRaise { from, to } if from == to => {
            println!("The group uses format {to} already. There is nothing to finalize.");
        }
        FormatRaise { from, to } => {
            println!("The group has gone from format {from} to format {to}.")
        }
    }
    Ok(())
}
