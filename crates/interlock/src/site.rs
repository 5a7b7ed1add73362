//! `interlock site`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use interlock_member::archive::Timestamp;
use interlock_member::{Branch, SKIPPED_VALUES_DEFAULT, SwitchStep, TakenOver};
use interlock_writeset::MemberId;

use crate::ConfigFile;

#[derive(Subcommand)]
pub enum SiteCommand {
    /// Make these members the voters, and all others replicas. Nothing is lost
    Switch(Site),
    /// Make these replicas the whole group, when the voters are gone for good
    TakeOver {
        #[command(flatten)]
        site: Site,
        /// Your word that no other member runs, or will start again
        #[arg(long)]
        old_site_is_stopped: bool,
        /// Go ahead, though acknowledged commits may be lost
        #[arg(long)]
        accept_loss: bool,
        /// Move each sequence on by so many values, which the old site may have handed out
        #[arg(long, value_name = "COUNT", default_value_t = SKIPPED_VALUES_DEFAULT)]
        skip_values: u64,
    },
}

#[derive(Args)]
pub struct Site {
    /// All members of the site that is to take writes
    #[arg(value_name = "ID,ID", value_delimiter = ',', required = true)]
    members: Vec<u64>,
    #[command(flatten)]
    file: ConfigFile,
}

impl SiteCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Switch(site) => site.switch(),
            Self::TakeOver { site, old_site_is_stopped, accept_loss, skip_values } => {
                ensure!(
                    old_site_is_stopped && accept_loss,
                    "an old site that is only cut off goes on taking writes, and both sites could \
                     then sell the same seat. Acknowledged commits that have not reached this site \
                     are lost. Make sure that the other members stay down, and repeat this with \
                     --old-site-is-stopped --accept-loss"
                );
                site.take_over(skip_values)
            }
        }
    }
}

impl Site {
    fn members(&self) -> BTreeSet<MemberId> {
        self.members.iter().copied().map(MemberId).collect()
    }

    fn are_the_voters(&self) -> Result<bool> {
        Ok(self.members().iter().eq(&self.file.client()?.status()?.voters))
    }

    fn switch(&self) -> Result<()> {
        interlock_member::switch(&self.file.client()?, &self.members(), |step| match step {
            SwitchStep::Votes(id) => println!("Member {id} votes."),
            SwitchStep::IsReplica(id) => println!("Member {id} is a replica."),
        })?;
        ensure!(self.are_the_voters()?, "something else has changed the voters meanwhile");
        println!("The switch is complete.");
        Ok(())
    }

    fn take_over(&self, skip_values: u64) -> Result<()> {
        println!("Making sure that no other member answers, and then electing a leader.");
        let TakenOver { is_repeated, branch } =
            self.file.client()?.take_over(&self.members(), skip_values)?;
        if is_repeated {
            println!("These members were the voters already, so nothing is lost now.");
        } else {
            println!("These members are the group, and take writes.");
        }
        if let Some(Branch { position, proposed_at }) = branch {
            let time = proposed_at.and_then(|it| Timestamp::from_microsecond(it).ok());
            let time = time.map(|it| format!(", which was made at {it:.3}")).unwrap_or_default();
            if is_repeated {
                println!("Their last take-over kept commits up to position {position}{time}.");
                return Ok(());
            }
            println!("They have the old site's commits up to position {position}{time}.");
            println!("Any later ones are lost. The other members are expelled: wipe them.");
            println!(
                "Sequences have skipped up to {skip_values} values. Consumers of the feed must copy anew."
            );
        }
        Ok(())
    }
}
