//! `interlock move-in`: copies a running PostgreSQL's published tables into a group, and follows their changes.
//!
//! It is an ordinary client of both, and keeps nothing itself. Each of its commits in the group also
//! notes how far it has got. So each change is applied once, whichever process or member dies.

mod checks;
mod compare;
mod connect;
mod copy;
mod definitions;
mod destination;
mod finish;
mod follow;
mod left_behind;
mod replication;
mod statements;
mod stray_writes;
mod truncations;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use interlock_link::explain_locking;

use self::connect::Server;
use self::definitions::Alike;
use self::destination::{Destination, Stage, Work};
use self::finish::Standstill;
use self::follow::Until;

#[derive(Args)]
pub struct MoveIn {
    /// The URL of the old server, for a role with REPLICATION that owns the tables
    #[arg(long, env = "INTERLOCK_MOVE_FROM", hide_env_values = true, value_name = "URL")]
    from: String,
    /// The URL of the group, with all its members, for a superuser
    #[arg(long, env = "INTERLOCK_MOVE_TO", hide_env_values = true, value_name = "URL")]
    to: String,
    /// The publication on the old server that names the tables
    #[arg(long, default_value = "moving")]
    publication: String,
    /// End the move, once writes to the old server have stopped: apply the rest, and set the sequences
    #[arg(long)]
    finish: bool,
    /// Compare the rows while the old server is in use, and not in the pause of --finish
    #[arg(long, conflicts_with = "finish")]
    compare: bool,
    /// Empty the tables that this move has filled in the group, and copy them again
    #[arg(long, conflicts_with = "finish")]
    start_over: bool,
    /// Go on although some data or settings would not arrive, which the command names
    #[arg(long)]
    leave_behind: bool,
    /// Whether the second writer of a row waits and commits, as on PostgreSQL, in place of getting 40001
    /// [default: as the group has it]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    locking: Option<bool>,
    /// Use TLS unless a URL says sslmode=disable, and trust the certificates in this file
    #[arg(long, value_name = "FILE")]
    tls_root: Option<PathBuf>,
}

impl MoveIn {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.move_in())
    }

    async fn move_in(self) -> Result<()> {
        let old = Server::new("the old server", &self.from, self.tls_root.as_deref())?;
        let old = old.narrowed_to_one_host().await?;
        let group = Server::new("the group", &self.to, self.tls_root.as_deref())?;
        let tables = copy::published_tables(&old.connect().await?, &self.publication).await?;
        let has_begun = destination::has_begun(&group.connect().await?).await?;
        ensure!(has_begun || !self.finish, "no move is under way");
        if !has_begun {
            copy::check_ready(&group.connect().await?, &tables).await?;
        }
        let standstill = match self.finish {
            true => Some(Standstill::begin(&old, &tables).await?),
            false => None,
        };
        let mut left = left_behind::list(&old, &group, &tables).await?;
        // In between, the group may lack constraints that the first copy has set aside.
        let mut alike = Alike::new();
        if !has_begun || self.finish {
            let (old, group) = (old.connect().await?, group.connect().await?);
            if has_begun {
                alike = destination::alike(&group).await?;
            }
            left.extend(definitions::differences(&old, &group, &mut alike).await?);
        }
        let left: String = left.iter().flat_map(|it| ["\n  ", it]).collect();
        ensure!(
            left.is_empty() || self.leave_behind,
            "the move would leave behind:{left}\nSee to these, or accept it with --leave-behind."
        );
        if !left.is_empty() && !self.finish {
            println!("The move leaves behind:{left}");
        }
        let mut destination = Destination::take_over(group).await?;
        println!("{}", explain_locking(destination.choose_locking(self.locking).await?));
        let moved = async {
            if !has_begun {
                destination.note_alike(&alike).await?;
            }
            if self.start_over {
                destination.commit(Work::Statements(&[]), Stage::Copying).await?;
            }
            if destination.stage == Stage::Copying {
                copy::all(&old, &tables, &mut destination)
                    .await
                    .context("could not copy the tables")?;
            }
            if self.compare {
                compare::under_load(&old, &self.publication, &tables, &mut destination).await?;
            }
            match standstill {
                Some(it) => it.end(&old, &self.publication, &tables, &mut destination).await,
                None => {
                    follow::changes(&old, &self.publication, &mut destination, Until::Ever).await?;
                    bail!("the old server's changes have ended")
                }
            }
        };
        match moved.await {
            Ok(()) if left.is_empty() => {
                println!("The move is complete. Send the application to the group.");
            }
            Ok(()) => println!("The move has ended, and has left behind:{left}"),
            Err(_) if !self.finish && destination.is_taken_over().await => {
                println!("Another run has taken over.");
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
