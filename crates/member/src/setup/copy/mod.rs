//! The one check between a copy of a database and the commands that use it.
//!
//! A copy is used only if it can be shown to be whole, or if an operator accepts the loss. A backup shows
//! it by its manifest, and a member's data directory by its seal and its receipt.

mod mark;
mod relations;
mod stopped_member;
mod wholeness;

use std::path::{Path, PathBuf};

use interlock_writeset::Position;

pub(super) use self::mark::{Mark, Proof, UNFINISHED_EJECT};
use self::stopped_member::StoppedMember;
use self::wholeness::Doubt;
pub(super) use self::wholeness::was_shut_down;
use super::Finding;
use super::source_settings::{AUTO_CONF, SourceSettings};
use crate::archive::RestorePlan;
use crate::error::{Error, Result, failed};
use crate::migrations;
use crate::postgres::Postgres;
use crate::postgres::manifest::ACCEPTED;
use crate::storage::data_dir::INCOMING;
use crate::storage::files;

/// What a copy is wanted for. That changes the advice in a refusal, and how an operator overrides it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Found,
    Eject { accept_loss: bool },
}

/// Where a command has PostgreSQL run on a copy. [`CheckedCopy::check`] calls these in their order.
pub trait Workplace {
    /// Gets the files of `database` there.
    fn receive(&self, database: &Path) -> Result<()>;
    fn verify_manifest(&self) -> Result<()>;
    /// PostgreSQL is about to run, after which `proof` no longer fits the files.
    fn begin(&self, proof: Proof) -> Result<()>;
    /// Runs a query in the group's database.
    fn ask(&self, sql: &str) -> Result<Vec<String>>;
}

/// A database that is whole, or whose lacks an operator has accepted. Only this module can make one.
pub struct CheckedCopy {
    /// What refusals call it.
    name: PathBuf,
    /// Only a group's has one.
    format: Option<u32>,
    settings: SourceSettings,
    findings: Vec<Finding>,
}

/// A copy that has not been checked.
pub struct Source {
    pub database: PathBuf,
    member: Option<StoppedMember>,
    /// The file by which an operator accepts whatever it lacks.
    word: PathBuf,
    purpose: Purpose,
}

impl CheckedCopy {
    /// Checks the files first, so that a copy which they condemn is not touched, and then the database.
    pub fn check(source: &Source, place: &impl Workplace) -> Result<Self> {
        let (database, member) = (&source.database, source.member.as_ref());
        let (proof, mut doubts) = match Mark::find(database) {
            _ if source.purpose == Purpose::Found && Mark::is_ejecting(database) => {
                return Err(source.refusal("an `interlock eject` of it has not ended; repeat that"));
            }
            // The last run has checked it, and has begun to take Interlock out.
            _ if database.join(UNFINISHED_EJECT).exists() => {
                return Ok(source.checked(None, Vec::new()));
            }
            Some(mark) => (mark.proof, Vec::new()),
            None => source.check_files(place)?,
        };
        place.begin(proof)?;
        let format = format_of(|sql| place.ask(sql), |why| source.refusal(why))?;
        doubts.extend(match member {
            Some(member) => source.doubts_of_member(member, format, place)?,
            None => Vec::from_iter(wholeness::doubt_of_database(database, proof, format, &doubts)),
        });
        if format.is_none()
            && proof == Proof::None
            && source.purpose == Purpose::Found
            && doubts.is_empty()
        {
            doubts.extend(relations::doubts_of_lengths(database, place)?);
        }
        source.settle(&doubts).map(|findings| source.checked(format, findings))
    }

    /// What pgBackRest has restored into `incoming`. It has checked each file, and recovery each record.
    pub fn of_restore(postgres: &Postgres, database: &str, plan: &RestorePlan) -> Result<Self> {
        let (incoming, lines) = (postgres.dir.path(INCOMING), plan.backup.settings());
        let lack = lines.is_none().then(|| {
            "its backup was not taken by a member, and lacks settings such as the time zone; add them \
             under [postgres.settings] before the first start"
                .to_owned()
        });
        files::replace(&incoming.join(AUTO_CONF), &lines.unwrap_or_default())?;
        let (name, settings) =
            (PathBuf::from(&plan.stanza.name), SourceSettings::of_backup(&incoming));
        files::remove(&incoming.join(AUTO_CONF))?;
        let refuse = |why: &str| Purpose::Found.refusal(&name, why);
        let format = format_of(|sql| postgres.run_script(database, sql), refuse)?;
        Ok(Self { name, format, settings, findings: Vec::from_iter(lack) })
    }

    pub fn name(&self) -> &Path {
        &self.name
    }

    pub fn format(&self) -> Option<u32> {
        self.format
    }

    /// Those that its server or its member ran with.
    pub fn settings(&self) -> &SourceSettings {
        &self.settings
    }

    /// What it lacks, or may lack.
    pub fn findings(&self) -> &[Finding] {
        &self.findings
    }
}

fn format_of(
    ask: impl Fn(&str) -> Result<Vec<String>>,
    refuse: impl Fn(&str) -> Error,
) -> Result<Option<u32>> {
    let version = ask(migrations::FORMAT_SQL)?.pop();
    version
        .as_deref()
        .map(migrations::known_format)
        .transpose()
        .map_err(|why| refuse(&why.to_string()))
}

impl Source {
    /// `path` may be a member's data directory, or a database.
    pub fn at(path: &Path, purpose: Purpose) -> Self {
        let member = StoppedMember::at(path);
        let database = member.as_ref().map_or_else(|| path.to_owned(), StoppedMember::database);
        let member = member.filter(|it| !it.is_ejected() || Mark::is_ejecting(&database));
        Self { database, member, word: path.join(ACCEPTED), purpose }
    }

    pub fn refusal(&self, why: &str) -> Error {
        self.purpose.refusal(&self.database, why)
    }

    fn check_files(&self, place: &impl Workplace) -> Result<(Proof, Vec<Doubt>)> {
        let database = &self.database;
        // `eject` holds the member's lock, so its server is not running, and its seal shows a crash.
        let is_at_rest = self.member.is_some() && self.purpose != Purpose::Found;
        if let Some(why) = wholeness::obstacle_in_files(database, is_at_rest) {
            return Err(self.refusal(why));
        }
        place.receive(database)?;
        let (proof, doubts) = match &self.member {
            Some(member) => member.examine_files()?,
            None => wholeness::examine_files(database),
        };
        if proof == Proof::Manifest {
            place
                .verify_manifest()
                .map_err(|why| self.refusal(&format!("it is damaged: {why}")))?;
        }
        self.settle(&doubts).map(|_| (proof, doubts))
    }

    fn doubts_of_member(
        &self,
        member: &StoppedMember,
        format: Option<u32>,
        place: &impl Workplace,
    ) -> Result<Vec<Doubt>> {
        let applied =
            place.ask("SELECT position FROM interlock.applied")?.pop().unwrap_or_default();
        let applied = Position(applied.parse().map_err(failed("read the position"))?);
        let (has_unapplied, mut doubts) = member.examine_log(applied);
        doubts.extend(member.doubt_of_settings(format));
        match self.purpose {
            _ if !has_unapplied => {}
            Purpose::Eject { accept_loss: true } => {
                doubts.push("its member's log has commits that it has not applied".into());
            }
            Purpose::Eject { accept_loss: false } => {
                return Err(self.refusal(
                    "its log holds commits that its database lacks. Stop all writes, start the member, \
                     and stop it once it is online; if its group is gone, run `interlock recover` first. \
                     To do without those commits, repeat this with --accept-loss",
                ));
            }
            Purpose::Found => {
                return Err(self.refusal(
                    "its member's log has commits that it has not applied; to keep them, run `interlock \
                     recover` on that member, start it, and take a backup; to go without them, rename \
                     `log` in a copy of the data directory, and create the file `accept-copy` beside it",
                ));
            }
        }
        Ok(doubts)
    }

    /// Turns the doubts into notes if the operator has accepted them, and otherwise into a refusal.
    fn settle(&self, doubts: &[Doubt]) -> Result<Vec<Finding>> {
        let is_accepted =
            self.purpose == Purpose::Eject { accept_loss: true } || self.word.exists();
        if doubts.is_empty() || is_accepted {
            return Ok(doubts
                .iter()
                .map(|it| format!("it may not be whole, since {it}"))
                .collect());
        }
        let (mend, word) = match self.purpose {
            Purpose::Found => ("", format!("create the file \"{}\"", self.word.display())),
            Purpose::Eject { .. } => (
                if self.member.is_some() {
                    "start the member and stop it once it is online, or, "
                } else {
                    ""
                },
                "repeat this with --accept-loss".into(),
            ),
        };
        Err(self.refusal(&format!(
            "it may not be whole, since {}; {mend}if you have nothing better and accept the loss, or know \
             that it is whole, {word}",
            doubts.join(", and ")
        )))
    }

    fn checked(&self, format: Option<u32>, mut findings: Vec<Finding>) -> CheckedCopy {
        let settings = match &self.member {
            Some(member) => member.settings(),
            None if format.is_none() && self.purpose == Purpose::Found => {
                SourceSettings::of_server(&self.database)
            }
            None => SourceSettings::of_backup(&self.database),
        };
        if self.database.join("standby.signal").exists() {
            findings.push("it is a standby's, and holds only what that had received".into());
        }
        CheckedCopy { name: self.database.clone(), format, settings, findings }
    }
}

impl Purpose {
    pub fn refusal(self, source: &Path, why: &str) -> Error {
        let verb = if self == Self::Found { "found a group on" } else { "eject" };
        Error::Refused(format!("cannot {verb} \"{}\": {why}", source.display()))
    }
}
