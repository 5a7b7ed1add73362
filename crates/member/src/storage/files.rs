//! File operations that survive a power cut, and walks over a tree.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use crate::error::{Context, Error, Result};

const FLUSHES_AT_ONCE: usize = 16;

/// A map by path. Hashing a path costs far less than putting it in order among others.
pub type PathMap<T> = rustc_hash::FxHashMap<std::path::PathBuf, T>;

/// Makes a directory if it is missing, and gives it exactly this mode whatever the umask.
pub fn make_dir(path: &Path, mode: u32) -> Result<()> {
    fs::create_dir_all(path).on("create the directory", path)?;
    fs::set_permissions(path, Permissions::from_mode(mode)).on("set the mode of", path)
}

/// Replaces a file in one step, so that a process that has the old one mapped is unharmed. It follows
/// no link, which another user may have left in the directory.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let holds_them = |mut file: &File| {
        let mut present = Vec::new();
        file.read_to_end(&mut present).is_ok() && present == bytes
    };
    let present =
        File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path);
    // Besides saving a flush, this lets a member start on a disk that is nearly full.
    if let Some(file) = present.ok().filter(|it| holds_them(it)) {
        return file.set_permissions(Permissions::from_mode(0o644)).on("write", path);
    }
    let draft = path.with_extension("new");
    remove(&draft)?;
    let write = || {
        let mut file = File::create_new(&draft)?;
        file.set_permissions(Permissions::from_mode(0o644))?;
        file.write_all(bytes)?;
        file.sync_all()
    };
    write().on("write", path)?;
    rename(&draft, path)
}

/// Renames within one directory, durably.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).on("rename", from)?;
    sync(to.parent().unwrap_or(to))
}

pub fn sync(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).on("flush", path)
}

/// Removes a file or a tree, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    let removed = match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    };
    removed.on("remove", path)
}

/// Visits everything under `root`, children before their directory. Follows no links.
pub fn walk(root: &Path, visit: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    if fs::symlink_metadata(root)?.is_dir() {
        for entry in fs::read_dir(root)? {
            walk(&entry?.path(), visit)?;
        }
    }
    visit(root)
}

/// Like [`walk`], for changing a tree that another user may be changing too. `visit` gets a path that
/// leads through an open directory, so that no link can be slipped into it, and the name within `root`.
pub fn walk_anchored(
    root: &Path,
    visit: &mut impl FnMut(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    fn descend(
        path: &Path,
        name: &Path,
        visit: &mut impl FnMut(&Path, &Path) -> io::Result<()>,
    ) -> io::Result<()> {
        if fs::symlink_metadata(path)?.is_dir() {
            let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
            let dir = File::options().read(true).custom_flags(flags).open(path)?;
            for entry in fs::read_dir(format!("/proc/self/fd/{}", dir.as_raw_fd()))? {
                let entry = entry?;
                descend(&entry.path(), &name.join(entry.file_name()), visit)?;
            }
        }
        visit(path, name)
    }
    descend(root, Path::new(""), visit)
}

/// Opens a file of a tree for reading. If the tree is another user's than root, a link in it leads
/// only to files of that user, who could otherwise have root read any for it.
pub fn open_within(root: &Path, name: &Path) -> io::Result<File> {
    let (root, owner) = (fs::canonicalize(root)?, fs::metadata(root)?.uid());
    let path = root.join(name);
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path)?;
    if ![0, file.metadata()?.uid()].contains(&owner)
        && fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))? != path
    {
        return Err(io::Error::other("a link leads from there to another user's file"));
    }
    Ok(file)
}

/// Copies a tree, following links as [`open_within`] does, so that a `pg_wal` kept elsewhere comes
/// along. Not flushed.
pub fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    fn descend(root: &Path, dir: &Path, to: &Path) -> Result<()> {
        let from = root.join(dir);
        make_dir(to, 0o700)?;
        for entry in fs::read_dir(&from).on("read", &from)? {
            let entry = entry.on("read", &from)?;
            let (name, target) = (dir.join(entry.file_name()), to.join(entry.file_name()));
            let copy = || {
                let mut source = open_within(root, &name)?;
                let mut options = File::options();
                options.write(true).create(true).truncate(true).mode(0o600);
                io::copy(&mut source, &mut options.open(&target)?)
            };
            if entry.path().is_dir() {
                descend(root, &name, &target)?;
            } else {
                copy().on("copy", &entry.path())?;
            }
        }
        Ok(())
    }
    descend(&fs::canonicalize(from).on("read", from)?, Path::new(""), to)
}

/// Flushes a tree. Flushes that wait side by side share a commit of the file system's journal,
/// which for PostgreSQL's thousand small files is several times faster than one after another.
pub fn sync_tree(root: &Path) -> Result<()> {
    let mut paths = Vec::new();
    let mut list = |path: &Path| {
        paths.push(path.to_owned());
        Ok(())
    };
    walk(root, &mut list).on("read", root)?;
    std::thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(FLUSHES_AT_ONCE));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(|it| sync(it)))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("flushing does not panic"))
    })
}

/// Reads `len` bytes, or fewer if the file ends first.
pub fn read_up_to(mut file: &File, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(len);
    file.seek(SeekFrom::Start(offset))?;
    file.take(len as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Runs slow file work off the thread that answers HTTP and watches PostgreSQL.
pub async fn in_background<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Error::Failed(error.to_string()))?
}

/// Runs `work`, which may block between its waits, on a thread of its own. If the result is dropped,
/// the work ends at its next wait.
pub async fn on_own_thread(work: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
    let (_wanted, abandoned) = tokio::sync::oneshot::channel::<()>();
    let runtime = tokio::runtime::Handle::current();
    let run = async move {
        tokio::select! {
            biased;
            _ = abandoned => Ok(()),
            ended = work => ended,
        }
    };
    in_background(move || runtime.block_on(run)).await
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_walk_is_not_led_out_of_its_tree() {
        let top = tempfile::tempdir().unwrap();
        let [tree, inner, outside] =
            ["tree", "tree/inner", "outside"].map(|it| top.path().join(it));
        for dir in [&inner, &outside] {
            fs::create_dir_all(dir).unwrap();
            fs::write(dir.join("file"), "").unwrap();
        }
        let mut remove_file = |path: &Path, name: &Path| {
            if name == Path::new("inner/file") {
                fs::rename(&inner, top.path().join("moved"))?;
                symlink(&outside, &inner)?;
                fs::remove_file(path)?;
            }
            Ok(())
        };
        walk_anchored(&tree, &mut remove_file).unwrap();
        assert!(outside.join("file").exists() && !top.path().join("moved/file").exists());
    }

    #[test]
    fn a_link_in_a_users_tree_leads_only_to_that_users_files() {
        let top = tempfile::tempdir().unwrap();
        let [tree, wal, copy] = ["tree", "wal", "copy"].map(|it| top.path().join(it));
        for dir in [&tree, &wal] {
            fs::create_dir(dir).unwrap();
        }
        fs::write(wal.join("segment"), "own").unwrap();
        symlink(&wal, tree.join("pg_wal")).unwrap();
        let user = nix::unistd::geteuid().is_root().then_some(12_345);
        for path in [&tree, &wal.join("segment")] {
            std::os::unix::fs::chown(path, user, user).unwrap();
        }
        fs::write(tree.join("left by root"), "").unwrap();
        copy_tree(&tree, &copy).unwrap();
        assert_eq!(fs::read_to_string(copy.join("pg_wal/segment")).unwrap(), "own");
        // Only root can make a file that is another user's.
        fs::write(wal.join("secret"), "root's").unwrap();
        assert_eq!(copy_tree(&tree, &copy).is_err(), user.is_some());
    }

    #[test]
    fn replacing_a_file_follows_no_link() {
        let dir = tempfile::tempdir().unwrap();
        let [target, path, draft] =
            ["target", "file.json", "file.new"].map(|it| dir.path().join(it));
        fs::write(&target, "private").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o600)).unwrap();
        for (link, bytes) in [(&draft, "other"), (&path, "private")] {
            remove(&path).unwrap();
            symlink(&target, link).unwrap();
            replace(&path, bytes.as_bytes()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), bytes);
            assert_eq!(fs::read_to_string(&target).unwrap(), "private");
            assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
}
