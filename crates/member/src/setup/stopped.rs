//! Lets a command run PostgreSQL on the database of a member that is stopped.

use crate::data_dir::{DataDir, PG};
use crate::error::{IoContext, Result};
use crate::files;
use crate::postgres::{PlainCluster, Server};

/// A member's database, in a data directory that this process has reserved.
pub struct StoppedMember<'a> {
    dir: &'a DataDir,
    cluster: &'a PlainCluster,
}

impl<'a> StoppedMember<'a> {
    pub fn new(dir: &'a DataDir, cluster: &'a PlainCluster) -> Self {
        Self { dir, cluster }
    }

    /// Whether the database is a copy that the member would not use.
    pub fn may_be_torn(&self) -> Result<bool> {
        block_on(Server::clear_leftovers(self.dir))??;
        Ok(self.dir.database_is_a_copy()? && !self.dir.database_is_sealed()?)
    }

    /// Runs `work`, whose writes to the files then count as the member's own. A database that was a
    /// copy remains one.
    pub fn work<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        block_on(Server::clear_leftovers(self.dir))??;
        let is_own = !self.dir.database_is_a_copy()?;
        let is_whole = is_own || self.dir.database_is_sealed()?;
        files::remove(&self.cluster.path.join("postmaster.pid"))?;
        self.dir.make_private(PG)?;
        if is_own {
            self.dir.accept_database()?;
        }
        let result = work();
        if is_whole {
            self.dir.seal_database()?;
        }
        result
    }
}

/// Runs a future to its end, in a command that has no runtime.
pub fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(runtime.doing("start a runtime")?.block_on(future))
}
