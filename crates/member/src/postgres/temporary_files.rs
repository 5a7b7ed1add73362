//! Empties the temporary files that a PostgreSQL has left when it was ended at once.
//!
//! It removes them as it starts. But they may have filled the disk, and then it cannot start. To remove
//! them here would give their directory a new time, which `inventory.rs` takes for a tool's work.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use super::Server;
use crate::error::{Context, Result};
use crate::storage::data_dir::{DataDir, PG};
use crate::storage::files;

/// Whether this file of a database is of use to one life of PostgreSQL only: what a query has
/// spilled, a large transaction's spool, a temporary table, or the memory of a parallel query.
pub fn is_temporary(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    path.starts_with("pg_dynshmem")
        || path.starts_with("base/pgsql_tmp")
        || path.starts_with("base") && matches!(name, [b't', b'0'..=b'9', ..])
}

/// Ends what is left of PostgreSQL, and empties those files.
pub async fn empty(dir: &DataDir) -> Result<()> {
    let (presence, database) = (Server::clear_leftovers(dir).await?, dir.path(PG));
    files::in_background(move || {
        let _presence = presence;
        empty_within(&database)
    })
    .await
}

fn empty_within(database: &Path) -> Result<()> {
    let mut empty = |path: &Path, name: &Path| {
        if !is_temporary(name) || !fs::symlink_metadata(path)?.is_file() {
            return Ok(());
        }
        // This process may be root's, so it follows no link of either kind.
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().write(true).custom_flags(flags).open(path)?;
        if file.metadata()?.nlink() == 1 { file.set_len(0) } else { Ok(()) }
    };
    // The dot follows a `pg` that is a link itself.
    files::walk_anchored(&database.join("."), &mut empty).on("clear", database)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_postgres_would_remove_is_emptied() {
        let database = tempfile::tempdir().unwrap();
        let kept = ["base/5/16384", "base/5/PG_VERSION", "pgsql_tmp_interlock_flushed", "t1"];
        let gone = ["base/pgsql_tmp/pgsql_tmp7.0.fileset/0.0", "base/5/t3_9", "pg_dynshmem/mmap.1"];
        for path in kept.iter().chain(&gone).map(|name| database.path().join(name)) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, "x")).unwrap();
        }
        empty_within(database.path()).unwrap();
        let is_whole = |name: &&str| fs::read(database.path().join(name)).unwrap() == b"x";
        assert!(kept.iter().all(is_whole) && !gone.iter().any(is_whole));
    }
}
