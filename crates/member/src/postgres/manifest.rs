//! A backup's manifest, which lists its files with their checksums.

use std::fmt::Write;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::Command;

use super::run_named;
use crate::error::{Context, Result};
use crate::storage::files;

pub const MANIFEST: &str = "backup_manifest";

/// The file by which an operator accepts whatever a copy lacks.
pub const ACCEPTED: &str = "accept-copy";

/// Settings are not used, and so may have been edited, or added as some systems keep them apart. An
/// import adds the signal to a standby's.
const UNCHECKED: [&str; 6] =
    ["postgresql.conf", "pg_hba.conf", "pg_ident.conf", "conf.d", "recovery.signal", ACCEPTED];

/// Has `pg_verifybackup` compare a backup's files with its manifest, and read the WAL that it needs.
pub(super) fn verify(mut pg_verifybackup: Command, backup: &Path) -> Result<()> {
    pg_verifybackup.args(UNCHECKED.iter().flat_map(|name| ["--ignore", name]));
    run_named("pg_verifybackup", pg_verifybackup.arg("--quiet").arg(backup), "").map(drop)
}

/// Writes a new manifest for a backup that has been verified, recovered and shut down, and so needs no WAL.
/// The file `except` is left out.
pub fn renew(backup: &Path, except: &Path) -> Result<()> {
    let manifest = backup.join(MANIFEST);
    for stale in [backup.join("backup_label.old"), manifest.with_extension("new")] {
        files::remove(&stale)?;
    }
    let mut entries = Vec::new();
    let mut list = |path: &Path| {
        let name = path.strip_prefix(backup).unwrap_or(path);
        if path.is_file() && !name.starts_with("pg_wal") && ![&*manifest, except].contains(&path) {
            let (name, (bytes, checksum)) = (serde_json::to_string(name)?, measure(path)?);
            let checksum = hex::encode(checksum.to_ne_bytes());
            entries.push(format!(
                r#"{{ "Path": {name}, "Size": {bytes}, "Checksum-Algorithm": "CRC32C", "Checksum": "{checksum}" }}"#
            ));
        }
        Ok(())
    };
    files::walk(backup, &mut list).on("read", backup)?;
    let mut text = format!(
        "{{ \"PostgreSQL-Backup-Manifest-Version\": 1,\n\"Files\": [\n{} ],\n\"WAL-Ranges\": [],\n",
        entries.join(",\n")
    );
    let checksum = hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()));
    let _ = writeln!(text, "\"Manifest-Checksum\": \"{checksum}\"}}");
    files::replace(&manifest, text.as_bytes())
}

/// A file's length and checksum.
fn measure(path: &Path) -> io::Result<(usize, u32)> {
    let (mut file, mut bytes, mut checksum) =
        (BufReader::with_capacity(1 << 20, File::open(path)?), 0, 0);
    while let part @ [_, ..] = file.fill_buf()? {
        let length = part.len();
        (bytes, checksum) = (bytes + length, crc32c::crc32c_append(checksum, part));
        file.consume(length);
    }
    Ok((bytes, checksum))
}
