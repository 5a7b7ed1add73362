//! Founds the groups of tests, which need not survive a power cut, at a fraction of the cost.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::found::{Founding, lay_out};
use crate::data_dir::{DataDir, INCOMING};
use crate::error::{Context, Result};
use crate::postgres::Postgres;
use crate::{Config, files};

/// Like [`found`](super::found()), but flushes nothing, and runs `initdb` only once in this process.
pub fn found_disposable(members: &[Config], founding: &Founding) -> Result<()> {
    /// What `initdb` made, for each `postgres.bin_dir`.
    static BLANKS: Mutex<BTreeMap<Option<PathBuf>, Arc<Image>>> = Mutex::new(BTreeMap::new());
    let build = |postgres: &Postgres, dir: &DataDir| {
        let (bin_dir, path) = (&members[0].postgres.bin_dir, dir.path(INCOMING));
        founding.furnish(&members[0], postgres, || {
            let mut blanks = BLANKS.lock();
            let Some(blank) = blanks.get(bin_dir).cloned() else {
                postgres.initdb()?;
                blanks.insert(bin_dir.clone(), Arc::new(Image::of(&path)?));
                return Ok(());
            };
            drop(blanks);
            files::remove(&path)?;
            blank.write(&path)?;
            dir.make_private(INCOMING)
        })
    };
    lay_out(members, build, |_| Ok(()))
}

/// A small tree in memory: each path below its root, parents first, with the content of a file.
struct Image(Vec<(PathBuf, Option<Vec<u8>>)>);

impl Image {
    fn of(root: &Path) -> Result<Self> {
        let mut entries = Vec::new();
        let mut add = |path: &Path| {
            let content = path.is_file().then(|| fs::read(path)).transpose()?;
            entries.push((path.strip_prefix(root).map_err(io::Error::other)?.into(), content));
            Ok(())
        };
        files::walk(root, &mut add).on("read", root)?;
        entries.reverse();
        Ok(Self(entries))
    }

    /// Private to its owner, and not flushed.
    fn write(&self, root: &Path) -> Result<()> {
        self.0.iter().try_for_each(|(name, content)| {
            let path = root.join(name);
            let Some(content) = content else { return files::make_dir(&path, 0o700) };
            let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
            file.and_then(|mut file| file.write_all(content)).on("write", &path)
        })
    }
}
