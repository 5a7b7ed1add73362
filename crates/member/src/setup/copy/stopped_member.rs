//! A member's data directory as a copy. Its settings and its latest commits lie
//! beside its database.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use interlock_peer::reaches_receipt;
use interlock_replicator::last_logged_commit;
use interlock_writeset::Position;

use super::Proof;
use super::wholeness::{Doubt, doubt_of_settings, was_shut_down};
use crate::error::Result;
use crate::setup::source_settings::SourceSettings;
use crate::storage::data_dir::{CERTIFIER, EJECTED, ETC, LOG, PG, RECEIPT, group_of, is_sealed};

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

    pub fn is_ejected(&self) -> bool {
        self.root.join(EJECTED).exists()
    }

    pub fn settings(&self) -> SourceSettings {
        SourceSettings::of_member(&self.root.join(settings_file()))
    }

    pub fn doubt_of_settings(&self, format: Option<u32>) -> Option<Doubt> {
        doubt_of_settings(&self.root, &settings_file(), true, format)
    }

    pub fn examine_files(&self) -> Result<(Proof, Vec<Doubt>)> {
        let doubt = match (is_sealed(&self.root)?, was_shut_down(&self.database())) {
            (true, _) => return Ok((Proof::Seal, Vec::new())),
            (_, true) => {
                "its files' sizes or times are not as its member left them, or that distrusted them"
            }
            (_, false) => "it was not shut down, and only its member can check it",
        };
        Ok((Proof::None, vec![doubt.into()]))
    }

    /// Whether the log has commits after the position that the database has `applied`, and why that may
    /// not be all.
    pub fn examine_log(&self, applied: Position) -> (bool, Vec<Doubt>) {
        let log = self.root.join(LOG);
        let unreadable = |error: &dyn Display| Some(format!("its log could not be read ({error})"));
        let why = match last_logged_commit(&self.root.join(CERTIFIER), &log, self.group) {
            Ok(last) if last > applied => return (true, Vec::new()),
            Ok(_) => match reaches_receipt(&log, &self.root.join(RECEIPT)) {
                Ok(Some(true)) => None,
                Ok(Some(false)) => {
                    Some("its log ends before the place that its receipt names".into())
                }
                Ok(None) => Some("it has no receipt to say where its log ends".into()),
                Err(error) => unreadable(&error),
            },
            Err(failure) => unreadable(&failure),
        };
        let doubt = |why| format!("it may lack commits that its member had not applied: {why}");
        (false, Vec::from_iter(why.map(doubt)))
    }
}

fn settings_file() -> String {
    format!("{ETC}/postgresql.conf")
}
