//! `interlock archive`, and the arguments that name a place in an archive.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use interlock_member::archive::{
    Archive, Coverage, RecordedCommit, RecoveryTarget, Timestamp, time_of,
};
use interlock_member::setup::Origin;
use interlock_writeset::Position;

#[derive(Subcommand)]
pub enum ArchiveCommand {
    /// Show the times and positions that each stanza can restore
    List(Repository),
    /// List archived commits, with what each changed, to find a mistake
    Commits {
        #[command(flatten)]
        repository: Repository,
        /// A time with its offset, such as '2027-01-05 14:30:00+01'
        #[arg(long, value_name = "TIME")]
        since: Timestamp,
        /// [default: the end of the archive]
        #[arg(long, value_name = "TIME")]
        until: Option<Timestamp>,
    },
}

#[derive(Args)]
pub struct Repository {
    /// The pgbackrest.conf that says where the repository is
    pgbackrest_config: PathBuf,
    /// Use only the stanzas whose names begin so, such as with a group's id
    #[arg(long, value_name = "PREFIX")]
    stanza: Option<String>,
}

impl Repository {
    fn archive(self) -> Archive {
        Archive {
            pgbackrest_config: self.pgbackrest_config,
            stanza_prefix: self.stanza.unwrap_or_default(),
        }
    }
}

impl ArchiveCommand {
    pub fn run(self) -> Result<()> {
        let mut out = BufWriter::new(std::io::stdout());
        let place = |it: &RecordedCommit| format!("{:>12}  {:.6}", it.position.0, time_of(it));
        match self {
            Self::List(repository) => {
                for Coverage { stanza, backups, commits } in repository.archive().coverage()? {
                    writeln!(out, "{stanza}, backups: {backups}")?;
                    match commits {
                        Ok((first, last)) => {
                            writeln!(out, "  from {}\n  to   {}", place(&first), place(&last))?
                        }
                        Err(error) => writeln!(out, "  {error}")?,
                    }
                }
            }
            Self::Commits { repository, since, until } => {
                writeln!(out, "{:>12}  {:<27}  MEMBER  CHANGES", "POSITION", "TIME")?;
                repository.archive().commits(since, until.unwrap_or(Timestamp::MAX), |it| {
                    writeln!(out, "{}  {:>6}  {}", place(it), it.member.0, it.summary())
                })?;
            }
        }
        Ok(out.flush()?)
    }
}

/// The arguments of `init` for a point-in-time recovery.
#[derive(Args)]
pub struct RestoreArgs {
    /// Restore from the repository that this pgbackrest.conf names: all of it, or up to a target
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "owner", "locale"])]
    from_archive: Option<PathBuf>,
    /// Restore the commits before this time, such as '2027-01-05 14:30:00+01'
    #[arg(long, value_name = "TIME", requires = "from_archive")]
    before_time: Option<Timestamp>,
    /// Restore the commits before this position
    #[arg(
        long,
        value_name = "POSITION",
        requires = "from_archive",
        conflicts_with = "before_time"
    )]
    before_position: Option<u64>,
    /// Use only the stanzas whose names begin so, such as with a group's id
    #[arg(long, value_name = "PREFIX", requires = "from_archive")]
    stanza: Option<String>,
}

impl RestoreArgs {
    /// The source that they name, if any. Root then becomes the user who will own the member's
    /// settings, since that is the user who may read the repository.
    pub fn source(self, config_file: &Path) -> Result<Option<Origin>> {
        let Some(pgbackrest_config) = self.from_archive else { return Ok(None) };
        config_file
            .parent()
            .and_then(interlock_member::Owner::of)
            .map(|it| it.assume())
            .transpose()?;
        let position = self.before_position.map(|it| RecoveryTarget::Position(Position(it)));
        let target = position.or(self.before_time.map(RecoveryTarget::Time));
        let archive = Repository { pgbackrest_config, stanza: self.stanza }.archive();
        Ok(Some(Origin::Archive(archive, target.unwrap_or(RecoveryTarget::End))))
    }
}
