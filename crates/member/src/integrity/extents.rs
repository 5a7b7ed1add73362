//! Notes how far each file reached at the last checkpoint, so that after a crash one that has shrunk shows.
//!
//! PostgreSQL flushes the WAL before it shortens or empties a file. A disk that loses that WAL and keeps
//! the shorter file leaves no page to tell by. A size proves nothing, since a power cut may undo growth.
//! But a page whose LSN lies before a checkpoint has been flushed by it.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use interlock_writeset::codec;
use serde::{Deserialize, Serialize};

use super::newest_page_seen::{UNLOGGED_LSN_MAX, lsn_at};
use crate::error::{Context, Result};
use crate::postgres::wal::{self, Control, PAGE_BYTES};
use crate::storage::data_dir::PG;
use crate::storage::files;

const EXTENTS: &str = "extents";

/// This many pages are tried from the end of a file. Then the steps double.
const TAIL_PAGES: u64 = 16;

#[derive(Serialize, Deserialize)]
struct Extents {
    /// Where the checkpoint began, and the `mtime` of its control file.
    checkpoint: (u64, i64),
    /// The number and the LSN of a late page that it has flushed.
    pages: BTreeMap<PathBuf, (u64, u64)>,
}

/// `control` must have been read before this call, from a PostgreSQL that has recovered.
pub fn note(root: &Path, control: &Control, files: &files::PathMap<Metadata>) -> Result<()> {
    let files = files.iter().filter(|(path, file)| file.len() > 0 && wal::holds_logged_pages(path));
    let pages = files.filter_map(|(path, _)| {
        Some((path.clone(), last_page_before(&root.join(PG).join(path), control.redo).ok()??))
    });
    let extents = Extents { checkpoint: (control.redo, control.mtime), pages: pages.collect() };
    let bytes = codec::encode(&extents);
    let (path, checksum) = (root.join(EXTENTS), crc32c::crc32c(&bytes).to_le_bytes());
    write_in_place(&path, &[&checksum, &bytes[..]].concat()).on("write", &path)?;
    files::sync(root)
}

/// A draft would vanish under a tool that copies the directory. A torn note fails its checksum, and
/// the one before it is of no use after a new checkpoint.
fn write_in_place(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create(true).truncate(true);
    let mut file = options.custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

fn last_page_before(path: &Path, redo: u64) -> io::Result<Option<(u64, u64)>> {
    let file = File::open(path)?;
    let pages = file.metadata()?.len() / PAGE_BYTES;
    let mut back = 0;
    while back < pages {
        back = pages.min(if back < TAIL_PAGES { back + 1 } else { back * 2 });
        let lsn = lsn_at(&file, pages - back)?;
        if let Some(lsn) = lsn.filter(|&lsn| lsn > UNLOGGED_LSN_MAX && lsn < redo) {
            return Ok(Some((pages - back, lsn)));
        }
    }
    Ok(None)
}

/// The files that lack a page which the last checkpoint had flushed. PostgreSQL must be down.
pub fn shrunk(root: &Path, control: &Control) -> io::Result<Vec<PathBuf>> {
    let extents = load(root, control);
    let mut found = Vec::new();
    for (path, (page, lsn)) in extents.into_iter().flat_map(|it| it.pages) {
        let now = match File::open(root.join(PG).join(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            file => lsn_at(&file?, page)?,
        };
        found.extend((now < Some(lsn)).then_some(path));
    }
    Ok(found)
}

/// Whether the last checkpoint has its note. A sound disk lacks it too, if the power failed just then.
pub fn are_noted(root: &Path, control: &Control) -> bool {
    load(root, control).is_some()
}

fn load(root: &Path, control: &Control) -> Option<Extents> {
    let bytes = fs::read(root.join(EXTENTS)).ok()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let is_whole = crc32c::crc32c(bytes).to_le_bytes() == *checksum;
    let extents: Extents = is_whole.then(|| codec::decode(bytes).ok())??;
    (extents.checkpoint == (control.redo, control.mtime)).then_some(extents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_file_is_noted_however_many_there_are() {
        let root = tempfile::tempdir().unwrap();
        let (database, page) = (root.path().join(PG), root.path().join("page"));
        fs::create_dir_all(database.join("base/5")).unwrap();
        fs::write(&page, [1; PAGE_BYTES as usize]).unwrap();
        for number in 0..17_000 {
            fs::hard_link(&page, database.join(format!("base/5/{number}"))).unwrap();
        }
        let control = Control { redo: u64::MAX, ..Control::default() };
        let files = crate::integrity::inventory::watched(&database).unwrap();
        note(root.path(), &control, &files).unwrap();
        fs::write(&page, []).unwrap();
        assert_eq!(shrunk(root.path(), &control).unwrap().len(), 17_000);
    }
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::stored::<Extents>("extents");
    }
}
