//! Deletes the files of relations that a crash has left: those of a transaction that did not commit,
//! and those of a drop that was under way. PostgreSQL would keep them for good.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::Postgres;
use crate::error::{Context, Result, failed};
use crate::integrity::inventory;
use crate::storage::data_dir::PG;
use crate::storage::files;

const IN_USE: &str = "
    SELECT 'base/' || oid, ARRAY(SELECT coalesce(pg_relation_filenode(oid), relfilenode) FROM pg_class)
    FROM pg_database WHERE datname = current_database()";

/// The files from before PostgreSQL started. A later one may be of a transaction that is still open.
pub struct OldFiles(Vec<PathBuf>);

impl OldFiles {
    pub async fn list(postgres: &Postgres) -> Result<Self> {
        let database = postgres.dir.path(PG);
        let list = move || inventory::watched(&database).on("read", &database);
        Ok(Self(files::in_background(list).await?.into_keys().collect()))
    }

    /// Call it once PostgreSQL has recovered, and before it has clients.
    pub async fn remove_orphans(self, postgres: &Postgres) -> Result<()> {
        let row = postgres.connect().await?.query_one(IN_USE, &[]).await;
        let row = row.map_err(failed("read the catalog"))?;
        let (dir, used): (&str, _) = (row.get(0), BTreeSet::from_iter(row.get::<_, Vec<u32>>(1)));
        let number = |path: &Path| {
            path.strip_prefix(dir).ok()?.to_str()?.split(['.', '_']).next()?.parse().ok()
        };
        let orphans =
            self.0.into_iter().filter(|it| number(it).is_some_and(|it| !used.contains(&it)));
        let orphans = Vec::from_iter(orphans.map(|it| postgres.dir.path(PG).join(it)));
        files::in_background(move || orphans.iter().try_for_each(|path| files::remove(path))).await
    }
}
