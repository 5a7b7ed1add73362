//! The file in which a backend has left a large transaction, and how its claims are to be held.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use interlock_certifier::BULK_CLAIMS_MAX;
use interlock_changes::keys;
use interlock_link::Thresholds;
use interlock_writeset::{Claim, ClaimRun, Extent, Key, Position, Spool, consolidate};
use rustc_hash::{FxHashMap, FxHashSet};

use super::JobError;
use crate::history::Evidence;

/// Claims that one job reserves one by one, and that its origin holds in memory at a time.
pub const EXACT_CLAIMS_MAX: u64 = BULK_CLAIMS_MAX as u64 / 4;

/// A file that nobody has opened by then belongs to a write set that was dropped.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

/// The file has no name any more, so it goes with the last copy of this.
#[derive(Clone)]
pub struct SpoolReader {
    file: Arc<Unlinked>,
    pub contents: Arc<Spool>,
}

/// Closing a file that has no name frees its blocks, which can take long and hold up the file system.
/// So another thread empties a large one, a little at a time.
struct Unlinked(File);

impl Drop for Unlinked {
    fn drop(&mut self) {
        const STEP_BYTES: u64 = 8 << 20;
        let steps = self.0.metadata().map_or(0, |it| it.len() / STEP_BYTES);
        if let Some(Ok(file)) = (steps > 0).then(|| self.0.try_clone()) {
            let shrink = move || {
                for step in (0..steps).rev() {
                    let _ = file.set_len(step * STEP_BYTES);
                    std::thread::sleep(Duration::from_millis(10));
                }
            };
            let _ = std::thread::Builder::new().name("spool".into()).spawn(shrink);
        }
    }
}

impl SpoolReader {
    pub fn open(dir: &Path, contents: Spool) -> io::Result<Self> {
        let path = dir.join(contents.file_name());
        // The file is emptied in the end, and PostgreSQL's user could have put a link in its place.
        let no_link = nix::libc::O_NOFOLLOW;
        let file = File::options().read(true).write(true).custom_flags(no_link).open(&path)?;
        fs::remove_file(&path)?;
        Ok(Self { file: Unlinked(file).into(), contents: contents.into() })
    }

    /// Runs `read` on a thread that may block.
    pub async fn with<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, JobError> {
        let spool = self.clone();
        let done = tokio::task::spawn_blocking(move || read(&spool)).await;
        done.unwrap_or_else(|error| Err(error.into())).map_err(|error| JobError::unreadable(&error))
    }

    pub fn read(&self, extent: Extent) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; extent.bytes as usize];
        self.file.0.read_exact_at(&mut bytes, extent.offset).map(|()| bytes)
    }

    /// The claims of some runs, in the order of their keys and one for each.
    pub fn claims<'a>(
        &self,
        runs: impl IntoIterator<Item = &'a ClaimRun>,
    ) -> io::Result<Vec<Claim>> {
        let mut claims = Vec::new();
        for run in runs {
            claims.extend(
                self.read(run.extent)?.as_chunks().0.iter().copied().map(Claim::from_bytes),
            );
        }
        consolidate(&mut claims);
        Ok(claims)
    }

    /// Checks all its claims against what has been committed since the snapshot.
    pub fn validate(&self, evidence: &Evidence, snapshot: Position) -> Result<(), JobError> {
        // Whoever claims a row claims its table too. Mostly nobody has, and no row need be compared.
        let tables = by_table(&self.contents.claims);
        let keys_of = |&table| keys::of_row_claimants(table).map(|key| (key, table));
        let table_of: FxHashMap<Key, Key> = tables.keys().flat_map(keys_of).collect();
        let mut written = FxHashSet::default();
        let note_table = |claim: Claim, _| -> Option<()> {
            written.extend(table_of.get(&claim.key()).copied());
            None
        };
        evidence.search(snapshot, |_| false, note_table).map_err(|_| JobError::too_old())?;

        for (&table, runs) in tables.iter().filter(|(table, _)| written.contains(table)) {
            // A claim that was checked from an earlier position than its own could lose in spite of its lock.
            let mut runs = runs.clone();
            runs.sort_by_key(|run| run.since);
            for runs in runs.chunk_by(|one, other| one.since == other.since).flat_map(in_portions) {
                let own =
                    self.claims(runs.iter().copied()).map_err(|it| JobError::unreadable(&it))?;
                let is_rival = |claim: Claim, _| {
                    let own = own[own.binary_search_by_key(&claim.key(), |it| it.key()).ok()?];
                    own.conflicts_with(claim).then_some(())
                };
                let since = runs[0].since.unwrap_or(snapshot);
                let rival = evidence.search(since, |other| other == table, is_rival);
                if rival.map_err(|_| JobError::too_old())?.is_some() {
                    return Err(JobError::conflict(&runs[0].table_name));
                }
            }
        }
        Ok(())
    }
}

/// The tables to reserve as a whole, so that the claims in the others can be reserved one by one.
/// Those with most claims go first.
pub fn escalated_tables(runs: &[ClaimRun], thresholds: Thresholds) -> Vec<Key> {
    let mut tables: Vec<_> = by_table(runs).iter().map(|(&key, runs)| (count(runs), key)).collect();
    tables.sort_unstable();
    let mut claims = 0;
    let overflowing = tables.into_iter().filter(|(count, _)| {
        claims += count;
        claims > thresholds.of(EXACT_CLAIMS_MAX as usize) as u64
    });
    overflowing.map(|(_, key)| key).collect()
}

fn count(runs: &[&ClaimRun]) -> u64 {
    runs.iter().map(|run| run.extent.bytes / size_of::<Claim>() as u64).sum()
}

fn by_table(runs: &[ClaimRun]) -> BTreeMap<Key, Vec<&ClaimRun>> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    runs.iter().for_each(|run| tables.entry(run.table).or_default().push(run));
    tables
}

/// Cuts runs into portions that each fit in memory.
fn in_portions<'a, 'b>(runs: &'a [&'b ClaimRun]) -> impl Iterator<Item = &'a [&'b ClaimRun]> {
    let mut claims = 0;
    runs.split_inclusive(move |run| {
        claims += count(&[run]);
        let is_full = claims >= EXACT_CLAIMS_MAX;
        claims = if is_full { 0 } else { claims };
        is_full
    })
}

/// Removes the files of write sets that were handed off and never submitted.
pub fn sweep_spools(dir: &Path) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        let is_spool = entry.file_name().to_string_lossy().starts_with(Spool::PREFIX);
        if is_spool && age().is_some_and(|age| age > ABANDONED_AFTER) {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(table: u64, claims: u64) -> ClaimRun {
        let (extent, table) = (Extent { offset: 0, bytes: claims * 8 }, Key::from_hash(table << 1));
        ClaimRun { extent, table, table_name: String::new(), since: None }
    }

    #[test]
    fn only_the_tables_that_do_not_fit_are_reserved_as_a_whole() {
        let half = EXACT_CLAIMS_MAX / 2;
        assert_eq!(escalated_tables(&[run(1, half), run(2, half)], Thresholds::default()), []);
        let runs = [run(1, half), run(2, 5), run(3, half - 5), run(1, 1)];
        assert_eq!(escalated_tables(&runs, Thresholds::default()), [runs[0].table]);
    }

    #[test]
    fn a_spool_is_opened_through_no_link() {
        let (dir, spool) = (tempfile::tempdir().unwrap(), Spool::default());
        let [target, link] = ["target", &spool.file_name()].map(|it| dir.path().join(it));
        fs::write(&target, "private").unwrap();
        std::os::unix::fs::symlink(target, link).unwrap();
        assert!(SpoolReader::open(dir.path(), spool).is_err());
    }

    #[test]
    fn every_run_is_in_one_portion() {
        let runs = vec![run(1, EXACT_CLAIMS_MAX / 2); 5];
        let runs: Vec<_> = runs.iter().collect();
        assert!(in_portions(&runs).map(<[_]>::len).eq([2, 2, 1]));
    }
}
