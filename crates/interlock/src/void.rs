//! `interlock void`.

use anyhow::{Context, Result, bail};
use clap::Args;
use interlock_member::StuckCommit;
use interlock_writeset::{MemberId, Position};

use crate::ConfigFile;

#[derive(Args)]
pub struct Void {
    /// The position of the commit, as `interlock status` shows it
    position: Option<u64>,
    // It lets sales pass a commit that no member can apply. It is off because a client may have
    // been told of that commit. Give it when the cause cannot be mended and the absent members
    // cannot come back. The time gained was not measured. See `journal/voiding.md`.
    /// Go ahead, though an acknowledged commit may be lost
    #[arg(long, requires = "position")]
    accept_loss: bool,
    #[command(flatten)]
    file: ConfigFile,
}

impl Void {
    pub fn run(self) -> Result<()> {
        let client = self.file.client()?;
        let stuck = client.status()?.replication.and_then(|stats| stats.stuck);
        let stuck = stuck.context("this member is not stuck at any commit")?;
        if self.position.is_some_and(|position| Position(position) != stuck.position) {
            bail!("this member is stuck at position {}, and not there", stuck.position);
        }
        println!("{}", what_may_be_lost(&stuck));
        if !self.accept_loss {
            bail!(
                "nothing is voided yet; to go ahead, run: interlock void {} --accept-loss",
                stuck.position
            );
        }
        let count = client.void(stuck.position)?;
        println!(
            "Commits voided: {count}. Their write sets are saved in the table interlock.voided."
        );
        Ok(())
    }
}

fn what_may_be_lost(stuck: &StuckCommit) -> String {
    let list = |members: &[MemberId]| match members {
        [] => "none".to_owned(),
        _ => members.iter().map(MemberId::to_string).collect::<Vec<_>>().join(", "),
    };
    let mut lines = vec![
        format!("The commit at position {} holds: {}", stuck.position, stuck.summary),
        format!("Applying it failed: {}", stuck.error),
        format!("Members that cannot apply it: {}", list(&stuck.reported)),
        format!("Members that have not said so: {}", list(&stuck.awaited)),
    ];
    lines.push(match stuck.dependents {
        0 if stuck.is_provable => {
            "It may have been acknowledged to its client, by a member that has \
            not said so. If you can bring those back without restarting them, no order is needed."
                .into()
        }
        0 => "It may have been acknowledged to its client, by a member that has not said so or by \
            one that has restarted or left since. Voiding it would lose that commit."
            .into(),
        count => format!(
            "Some member did apply it, and it may have been acknowledged to its client. Later \
             commits that saw it, and would be lost with it: {count}"
        ),
    });
    lines.push("A member that has applied it will fetch the whole database again.".into());
    lines.join("\n")
}
