//! A member's data directory as the source of a new group. Its settings and its latest commits lie
//! beside its database.

use std::path::{Path, PathBuf};

use interlock_replicator::last_logged_commit;
use interlock_writeset::Position;

use super::Finding;
use super::source_settings::SourceSettings;
use crate::error::Result;
use crate::storage::data_dir::{CERTIFIER, ETC, LOG, PG, group_of, is_sealed};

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

    pub fn is_sealed(&self) -> Result<bool> {
        is_sealed(&self.root)
    }

    pub fn settings(&self) -> SourceSettings {
        SourceSettings::of_member(&self.root.join(ETC).join("postgresql.conf"))
    }

    /// Fails with the reason if the log has commits after the position that the database has `applied`.
    pub fn compare_log(&self, applied: Position) -> Result<Option<Finding>, &'static str> {
        match last_logged_commit(&self.root.join(CERTIFIER), &self.root.join(LOG), self.group) {
            Ok(last) if last <= applied => Ok(None),
            Ok(_) => Err(
                "its member's log has commits that it has not applied; to keep them, run `interlock \
                 recover` on that member, start it, and take a backup; to go without them, rename `log` \
                 in a copy of the data directory",
            ),
            Err(failure) => Ok(Some(format!(
                "it may lack commits that its member had not applied, since its log could not be read: {failure}"
            ))),
        }
    }
}
