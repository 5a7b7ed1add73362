//! Writes shell completions and manual pages from the definition of the command line.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{CommandFactory, Subcommand};
use clap_complete::Shell;

use crate::Cli;

#[derive(Subcommand)]
pub enum Generate {
    /// Print the script that completes this program's arguments in a shell
    Completions { shell: Shell },
    /// Write a manual page for each command into a directory
    Man { directory: PathBuf },
}

impl Generate {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Completions { shell } => {
                // The generator panics if it cannot write, as it could not to a closed pipe.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "interlock", &mut script);
                Ok(std::io::stdout().write_all(&script)?)
            }
            Self::Man { directory } => std::fs::create_dir_all(&directory)
                .and_then(|()| clap_mangen::generate_to(Cli::command(), &directory))
                .with_context(|| format!("could not write to \"{}\"", directory.display())),
        }
    }
}
