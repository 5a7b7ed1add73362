//! Judges a relation's file that was emptied while PostgreSQL runs, and has no page left to go by.
//!
//! PostgreSQL empties a file once its relation has left the catalog, or after it has logged a truncation.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::newest_page_seen::is_among;
use crate::error::{Context, Result, failed};
use crate::postgres::{Postgres, wal};
use crate::storage::data_dir::PG;
use crate::storage::files::in_background;

/// Further files go unjudged.
const WAITING_MAX: usize = 4096;

const JUDGE_EVERY: Duration = Duration::from_millis(500);

/// A catalog has 0 for its number, and is found by its path alone.
const IN_USE: &str = "
    SELECT pg_relation_filepath(oid) FROM pg_class
    WHERE relpersistence = 'p' AND relkind IN ('r', 'i', 't', 'm', 'S')
      AND CASE WHEN relfilenode = 0 OR relfilenode::text = ANY ($1) THEN pg_relation_filepath(oid) = ANY ($2) END";

/// Early releases of PostgreSQL 15 may truncate a file before the record of that is flushed.
const FLUSH_WAL: &str = "BEGIN; SET LOCAL synchronous_commit = on; SELECT pg_logical_emit_message(true, '', ''); COMMIT";

/// The files that wait, each with where recovery would have begun before it was emptied.
#[derive(Clone, Default)]
pub struct Emptied(Arc<Mutex<Vec<(PathBuf, u64)>>>);

impl Emptied {
    pub fn push(&self, path: &Path, redo: u64) {
        let mut waiting = self.0.lock();
        if waiting.len() < WAITING_MAX {
            waiting.push((path.to_owned(), redo));
        }
    }

    /// Waits until a tool has emptied a file that PostgreSQL is using.
    pub async fn by_a_tool(&self, postgres: &Postgres) -> PathBuf {
        loop {
            tokio::time::sleep(JUDGE_EVERY).await;
            match self.judge(postgres).await {
                Ok(Some(path)) => return path,
                Ok(None) => {}
                Err(error) => {
                    tracing::debug!("could not judge the files that were emptied: {error}")
                }
            }
        }
    }

    /// Cancel-safe: the files wait until they are judged.
    pub async fn judge(&self, postgres: &Postgres) -> Result<Option<PathBuf>> {
        let waiting = self.0.lock().clone();
        let count = waiting.len();
        let (waiting, database) = (in_use(postgres, waiting).await?, postgres.dir.path(PG));
        let found = match waiting.last() {
            None => None,
            // The WAL from an earlier point may be gone, and those files are not judged.
            Some(&(_, redo)) => {
                let read = move || wal::truncated_since(&database, redo).on("read", &database);
                let truncated = in_background(read).await?;
                let has_no_record = |path| truncated.as_ref().is_some_and(|it| !is_among(path, it));
                waiting
                    .iter()
                    .find(|it| it.1 == redo && has_no_record(&it.0))
                    .map(|it| it.0.clone())
            }
        };
        self.0.lock().drain(..count);
        Ok(found)
    }
}

/// Those whose relations are in the catalog. All truncations of these are then in the WAL's files.
async fn in_use(
    postgres: &Postgres,
    mut files: Vec<(PathBuf, u64)>,
) -> Result<Vec<(PathBuf, u64)>> {
    if files.is_empty() {
        return Ok(files);
    }
    let first_segment = |path: &Path| path.with_extension("").display().to_string();
    let paths: Vec<_> = files.iter().map(|it| first_segment(&it.0)).collect();
    let numbers: Vec<_> = paths.iter().filter_map(|it| it.rsplit('/').next()).collect();
    let client = postgres.connect().await?;
    let rows =
        client.query(IN_USE, &[&numbers, &paths]).await.map_err(failed("read the catalog"))?;
    files.retain(|it| {
        rows.iter().any(|row| row.get::<_, Option<String>>(0) == Some(first_segment(&it.0)))
    });
    if !files.is_empty() {
        client.batch_execute(FLUSH_WAL).await.map_err(failed("flush the WAL"))?;
    }
    Ok(files)
}
