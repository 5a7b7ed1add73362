//! A member's data directory as the source of a new group. Its settings and its latest commits lie
//! beside its database.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use interlock_peer::reaches_receipt;
use interlock_replicator::last_logged_commit;
use interlock_writeset::Position;

use super::existing::refusal;
use super::source_settings::SourceSettings;
use super::wholeness::Doubt;
use crate::error::Result;
use crate::storage::data_dir::{CERTIFIER, ETC, LOG, PG, RECEIPT, group_of, is_sealed};

pub struct StoppedMember {
    root: PathBuf,
    group: u128,
}

impl StoppedMember {
    /// `source` may be the data directory, or the database in it.
    pub fn at(source: &Path) -> Option<Self> {
        let source = source.canonicalize().ok()?;
        let around = source.parent().filter(|_| source.ends_with(PG));
        let member = |root: &Path| Some(Self { group: group_of(root)?, root: root.to_owned() });
        member(&source).or_else(|| member(around?))
    }

    pub fn database(&self) -> PathBuf {
        self.root.join(PG)
    }

    pub fn settings(&self) -> SourceSettings {
        SourceSettings::of_member(&self.settings_file())
    }

    fn settings_file(&self) -> PathBuf {
        self.root.join(ETC).join("postgresql.conf")
    }

    /// Fails if the log has commits after the position that the database has `applied`.
    pub fn doubts(&self, applied: Position) -> Result<Vec<Doubt>> {
        let mut doubts = Vec::new();
        if !is_sealed(&self.root)? {
            doubts.push(
                "its files' sizes or times are not as its member left them, or that distrusted them".into(),
            );
        }
        let lack = self.doubt_of_log(applied)?;
        doubts.extend(
            lack.map(|why| format!("it may lack commits that its member had not applied: {why}")),
        );
        if !self.settings_file().exists() {
            doubts.push(format!(
                "it has no {ETC}/postgresql.conf, which holds settings such as the time zone"
            ));
        }
        Ok(doubts)
    }

    fn doubt_of_log(&self, applied: Position) -> Result<Option<Doubt>> {
        let log = self.root.join(LOG);
        let unreadable = |error: &dyn Display| format!("its log could not be read ({error})");
        match last_logged_commit(&self.root.join(CERTIFIER), &log, self.group) {
            Ok(last) if last > applied => Err(refusal(
                &self.database(),
                "its member's log has commits that it has not applied; to keep them, run `interlock \
                 recover` on that member, start it, and take a backup; to go without them, rename `log` \
                 in a copy of the data directory, and create the file `accept-copy` beside it",
            )),
            Ok(_) => Ok(match reaches_receipt(&log, &self.root.join(RECEIPT)) {
                Ok(Some(true)) => None,
                Ok(Some(false)) => {
                    Some("its log ends before the place that its receipt names".into())
                }
                Ok(None) => Some("it has no receipt to say where its log ends".into()),
                Err(error) => Some(unreadable(&error)),
            }),
            Err(failure) => Ok(Some(unreadable(&failure))),
        }
    }
}
