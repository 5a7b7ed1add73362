//! `eject` checks a database where it lies. That takes running PostgreSQL on it, after which its manifest or
//! its seal no longer fits. So a mark stands in for those meanwhile, and a refusal makes them anew.

use std::cell::OnceCell;
use std::path::Path;

use crate::error::Result;
use crate::postgres::{PlainCluster, manifest};
use crate::setup::copy::{Mark, Proof, UNFINISHED_EJECT, Workplace, was_shut_down};
use crate::storage::data_dir::DataDir;
use crate::storage::files;

pub struct InPlace<'a> {
    pub cluster: &'a PlainCluster,
    /// The data directory around it, if it is a member's.
    pub member: Option<&'a DataDir>,
    databases: OnceCell<Vec<String>>,
}

impl<'a> InPlace<'a> {
    pub fn new(cluster: &'a PlainCluster, member: Option<&'a DataDir>) -> Self {
        Self { cluster, member, databases: OnceCell::new() }
    }

    /// Those that had our extension when this run began, starting with the one that the group replicates.
    pub fn databases(&self) -> Result<&[String]> {
        if self.databases.get().is_none() {
            let _ = self.databases.set(self.cluster.databases_with_extension()?);
        }
        Ok(self.databases.get().expect("it was just set"))
    }

    /// Leaves a database that has been refused as good as it was. If it has been changed for good, or
    /// PostgreSQL has failed on it, the mark stays for the next run.
    pub fn give_back(&self) -> Result<()> {
        let path = &self.cluster.path;
        let is_changed =
            path.join(UNFINISHED_EJECT).exists() || self.member.is_some_and(DataDir::is_ejected);
        let Some(mark) = Mark::find(path).filter(|_| !is_changed && was_shut_down(path)) else {
            return Ok(());
        };
        match (mark.proof, self.member) {
            (Proof::Manifest, _) => {
                manifest::renew(path, &mark.path)?;
                self.cluster.account.give(&path.join(manifest::MANIFEST))?;
            }
            (Proof::Seal, Some(dir)) => dir.seal_database()?,
            (Proof::Seal | Proof::None, _) => {}
        }
        files::remove(&mark.path).and_then(|()| files::sync(path))
    }
}

impl Workplace for InPlace<'_> {
    fn receive(&self, database: &Path) -> Result<()> {
        files::make_dir(database, 0o700)?;
        self.cluster.account.give(database)
    }

    fn verify_manifest(&self) -> Result<()> {
        self.cluster.verify_backup()
    }

    fn begin(&self, proof: Proof) -> Result<()> {
        Mark::set(&self.cluster.path, proof)?;
        let Some(dir) = self.member else { return Ok(()) };
        files::remove(&self.cluster.path.join("postmaster.pid"))?;
        // What PostgreSQL writes now counts as the member's own.
        if proof == Proof::Seal { dir.accept_database() } else { Ok(()) }
    }

    fn ask(&self, sql: &str) -> Result<Vec<String>> {
        self.databases()?.first().map_or(Ok(Vec::new()), |name| self.cluster.run(name, sql))
    }
}
