//! Keeps a database from an earlier release of PostgreSQL than one that has run on it.
//!
//! A minor release may store what its predecessors mishandle. So the database names the latest in a
//! file, which travels with a state transfer and a backup.

use std::fs;
use std::os::unix::fs::MetadataExt;

use interlock_link::Release;

use super::Postgres;
use crate::error::{Error, Result, failed};
use crate::storage::data_dir::PG;
use crate::storage::files;

const RELEASE_FILE: &str = "interlock_postgres_release";

/// Whether a type has a version that this server does not know. Releases before 15.20 write its values without.
///
/// A server that knows the option has its name in its program, which `bin_dir` may hold only a
/// wrapper of. To try a type out would take DDL, which fires the database's event triggers.
const HAS_UNKNOWN_VERSIONS: &str = "
    SELECT CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attoptions::text LIKE '%pg\\_attver=%')
        THEN position('pg_attver'::bytea IN pg_read_binary_file('/proc/self/exe')) = 0
        ELSE false
    END";

impl Postgres {
    /// The release that would start now.
    pub fn installed_release(&self) -> Result<Release> {
        let unknown = || Error::Failed("could not learn PostgreSQL's version from it".into());
        self.installation.release().ok_or_else(unknown)
    }

    /// Changes whenever the server's program is replaced, and is cheaper to get than its release.
    pub fn installation_stamp(&self) -> Option<[i64; 2]> {
        let program = fs::metadata(self.installation.bin_dir.join("postgres")).ok()?;
        Some([program.ino().cast_signed(), program.ctime()])
    }

    /// Returns the installed release, unless a later one has run on the database under `name`.
    pub fn check_release(&self, name: &str) -> Result<Release> {
        let (own, noted) =
            (self.installed_release()?, fs::read_to_string(self.dir.path(name).join(RELEASE_FILE)));
        match noted.ok().and_then(|it| Release::parse(&it)) {
            Some(latest) if latest.major == own.major && latest > own => {
                Err(too_old(&format!("PostgreSQL {latest}"), own))
            }
            _ => Ok(own),
        }
    }

    /// The same for the member's own database, on which that release is about to run.
    pub fn claim_for_release(&self) -> Result<Release> {
        let own = self.check_release(PG)?;
        files::replace(&self.dir.path(PG).join(RELEASE_FILE), format!("{own}\n").as_bytes())?;
        Ok(own)
    }

    /// Refuses a database that a later release has written without leaving that file, if it shows what is known to do harm.
    pub async fn check_versioned_types(&self, running: Release) -> Result<()> {
        let found = self.connect().await?.query_one(HAS_UNKNOWN_VERSIONS, &[]).await;
        match found.map_err(failed("check the versions of types"))?.get(0) {
            true => Err(too_old("a release of PostgreSQL that gives types versions", running)),
            false => Ok(()),
        }
    }
}

fn too_old(writer: &str, own: Release) -> Error {
    Error::Refused(format!(
        "the database was written by {writer}, and this machine has only {own}; update PostgreSQL here"
    ))
}
