//! `interlock certificate`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use interlock_member::setup::{CERTIFICATE_DAYS, Renewal, Signer};
use interlock_member::{Config, secret};

use crate::ConfigFile;

#[derive(Args)]
pub struct Signing {
    /// The authority's key, or - for standard input [default: authority.key beside the settings]
    #[arg(long, value_name = "FILE")]
    authority_key: Option<PathBuf>,
    /// How long the certificates are valid
    #[arg(long, default_value_t = CERTIFICATE_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    days: u16,
    /// Another name or address by which clients reach the members, such as a load balancer's
    /// [default: those in this member's certificate]
    #[arg(long = "alias", value_name = "NAME")]
    aliases: Vec<String>,
}

impl Signing {
    pub fn signer(&self, config: &Config) -> Result<Signer> {
        let key = match &self.authority_key {
            Some(path) if path == Path::new("-") => {
                Some(std::io::read_to_string(std::io::stdin())?)
            }
            path => path.as_deref().map(secret::read).transpose()?,
        };
        Ok(self.with_aliases(Signer::present(config, key, self.days)?))
    }

    fn with_aliases(&self, mut signer: Signer) -> Signer {
        if !self.aliases.is_empty() {
            signer.aliases.clone_from(&self.aliases);
        }
        signer
    }
}

#[derive(Subcommand)]
pub enum CertificateCommand {
    /// Write a renewal for every member, which `renew` installs on that member's machine
    Issue {
        /// The directory to write them to. They hold keys
        target: PathBuf,
        // It renews without the old key, and without a restart. It is off because clients must then
        // be given the new authority too. Give it when the key is lost or has leaked. There is no
        // gain to measure. See `journal/certificates.md`.
        /// Sign with a new authority, because the old one's key is lost or has leaked
        #[arg(long, conflicts_with = "authority_key")]
        new_authority: bool,
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        file: ConfigFile,
    },
    /// Install a renewal. A member that is running takes it up, and drops no connection
    Renew {
        /// The file that `issue` wrote for this member
        renewal: PathBuf,
        /// Install it even if it lacks an alias that the member's certificate has
        #[arg(long)]
        drop_aliases: bool,
        #[command(flatten)]
        file: ConfigFile,
    },
}

impl CertificateCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Issue { target, new_authority, signing, file } => {
                let config = file.load()?;
                let signer = match new_authority {
                    true => {
                        signing.with_aliases(Signer::successor(&config, &target, signing.days)?)
                    }
                    false => signing.signer(&config)?,
                };
                for path in signer.issue(&config, &target)? {
                    println!("{}", path.display());
                }
                println!(
                    "Copy each to its machine, and run there: interlock certificate renew FILE"
                );
                if new_authority {
                    println!("The new authority is in {}. Keep its key safe.", target.display());
                    println!("Give its certificate to clients first, beside the old one.");
                    println!("Restart no member until all are renewed.");
                }
                Ok(())
            }
            Self::Renew { renewal, drop_aliases, file } => renew(&file, &renewal, drop_aliases),
        }
    }
}

fn renew(file: &ConfigFile, renewal: &Path, may_drop_aliases: bool) -> Result<()> {
    let (contents, config) = (Renewal::load(renewal)?, file.load_as_owner()?);
    let client = file.client()?;
    contents.install(&config, may_drop_aliases)?;
    if client.status().is_ok() {
        client.reload_certificates().context("the certificates are installed, but not in use")?;
        println!("The member uses its new certificates.");
    } else {
        println!("The member does not answer. It will use its new certificates when it starts.");
    }
    println!("Delete every copy of {}.", renewal.display());
    Ok(())
}
