//! Old copies of a member's data directory. The member must be paused or dead meanwhile.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Result, ensure};

/// A member recognizes a file-by-file copy by these two, or by times that were kept, and then fetches a new database.
const TELLTALES: [&str; 2] = ["member.toml", "pg/PG_VERSION"];

pub fn copy_aside(data_dir: &Path) -> Result<()> {
    restore(&copy_of(data_dir), data_dir, &[])
}

pub fn put_back(data_dir: &Path) -> Result<()> {
    restore(data_dir, &copy_of(data_dir), &[])
}

/// Leaves the telltales alone, so the member goes on from the old database as after a crash.
pub fn roll_back(data_dir: &Path) -> Result<()> {
    restore(data_dir, &copy_of(data_dir), &TELLTALES.map(|name| data_dir.join(name)))?;
    // In a snapshot the seal would fit the files, and none would be newer than the heartbeat.
    let label = fs::read_to_string(data_dir.join(TELLTALES[0]))?;
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_nanos();
    let fit = |line: &str| match line.split(' ').next() {
        Some("seal") => String::new(),
        // On a busy machine `cp` may set a file's owner long after it has written it.
        Some("last_touch") => format!("last_touch = {now}\n"),
        _ => format!("{line}\n"),
    };
    fs::write(data_dir.join(TELLTALES[0]), label.lines().map(fit).collect::<String>())?;
    Ok(fs::write(data_dir.join("heartbeat"), "")?)
}

fn copy_of(data_dir: &Path) -> PathBuf {
    data_dir.with_extension("old")
}

fn restore(target: &Path, source: &Path, spared: &[PathBuf]) -> Result<()> {
    fs::create_dir_all(target)?;
    clear(target, spared)?;
    // Owners and modes matter to PostgreSQL. What was spared is no older than its copy.
    let mut copy = Command::new("cp");
    copy.args(["--archive", "--update", "--no-target-directory"]);
    copy.args((!spared.is_empty()).then_some("--no-preserve=timestamps")).args([source, target]);
    ensure!(copy.status()?.success(), "could not copy {}", source.display());
    Ok(())
}

fn clear(dir: &Path, spared: &[PathBuf]) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let path = entry.path();
        match (entry.file_type()?.is_dir(), spared.iter().any(|file| file.starts_with(&path))) {
            (true, true) => clear(&path, spared)?,
            (true, false) => fs::remove_dir_all(path)?,
            (false, true) => {}
            (false, false) => fs::remove_file(path)?,
        }
    }
    Ok(())
}
