//! `interlock eject`: the way back to plain PostgreSQL.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use interlock_member::Owner;
use interlock_member::config::Postgres as PostgresConfig;
use interlock_member::setup::{self, EjectOptions, Ejected};

use crate::ConfigFile;

#[derive(Args)]
pub struct Eject {
    /// A backup, which is changed where it lies [default: the member's own database]
    backup: Option<PathBuf>,
    /// Go ahead, though it may not be whole, or its member's log holds commits that it lacks
    #[arg(long)]
    accept_loss: bool,
    /// Drop the views, defaults and other objects that use Interlock's functions or views
    #[arg(long)]
    cascade: bool,
    /// Where PostgreSQL's programs are, if not in a usual place
    #[arg(long, value_name = "DIR", requires = "backup")]
    bin_dir: Option<PathBuf>,
    #[command(flatten)]
    file: ConfigFile,
}

impl Eject {
    pub fn run(self) -> Result<()> {
        let options = EjectOptions { accept_loss: self.accept_loss, cascade: self.cascade };
        let ejected = match &self.backup {
            Some(backup) => {
                Owner::of(backup).map(Owner::assume).transpose()?;
                let config = PostgresConfig { bin_dir: self.bin_dir, ..PostgresConfig::default() };
                setup::eject_backup(backup, &config, options)?
            }
            None => setup::eject_member(&self.file.load_as_owner()?, options)?,
        };
        let Ejected { directory, bin_dir, database, superuser, position, notes } = ejected;
        notes.iter().for_each(|note| println!("note: {note}"));
        let (directory, bin_dir) = (directory.display(), bin_dir.display());
        println!("{directory} is now a plain PostgreSQL's data directory.");
        println!("It holds the group's commits up to position {position}, and none made later.");
        if self.backup.is_none() {
            println!("If the group goes on, run `interlock member remove` on another member.");
        }
        println!("As the owner of that directory, run:");
        println!("  {bin_dir}/pg_ctl -D {directory} start");
        println!("  psql -U {superuser} {database}");
        Ok(())
    }
}
