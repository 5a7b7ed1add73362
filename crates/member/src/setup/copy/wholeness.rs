//! What the files of a database show about whether it is whole.

use std::fs;
use std::path::Path;

use super::Proof;
use crate::postgres::manifest::MANIFEST;
use crate::postgres::settings;
use crate::postgres::wal::CONTROL_FILE;
use crate::setup::backup::UNFINISHED;
use crate::setup::source_settings::{AUTO_CONF, SourceSettings};

/// From this format on, every backup of a group has its settings.
const FORMAT_WITH_SETTINGS: u32 = 7;

/// Why a copy may not be whole, as a clause.
pub type Doubt = String;

pub fn was_shut_down(dir: &Path) -> bool {
    // As in `pg_control.h`: the place of `state`, and its values for a primary and a standby.
    let (at, states) = (16, [1_u32, 2].map(u32::to_ne_bytes));
    let control = fs::read(dir.join(CONTROL_FILE)).unwrap_or_default();
    states.iter().any(|state| control.get(at..at + 4) == Some(state))
}

/// What no operator's word can make up for. One that `is_at_rest` may have crashed.
pub fn obstacle_in_files(source: &Path, is_at_rest: bool) -> Option<&'static str> {
    let has_entries = |name| fs::read_dir(source.join(name)).is_ok_and(|it| it.count() > 0);
    // From this a recovery would make links to the source server's own files.
    let has_tablespace_map =
        fs::metadata(source.join("tablespace_map")).is_ok_and(|it| it.len() > 0);
    let settings = SourceSettings::of_server(source);
    let has_archive = settings.get("restore_command").is_some_and(|it| !it.is_empty());
    if source.join(UNFINISHED).exists() {
        Some("it is a backup that was not finished")
    } else if !source.join("PG_VERSION").is_file() {
        Some("it is neither a backup nor a PostgreSQL data directory")
    } else if source.join("postmaster.pid").exists() && !is_at_rest {
        Some("its server is running or has crashed; shut it down, or use pg_basebackup")
    } else if source.join("recovery.signal").exists()
        || source.join("standby.signal").exists() && has_archive
    {
        Some(
            "it has yet to recover from an archive, and lacks the commits that are there; start \
             PostgreSQL on it, promote it once it has recovered, and shut it down",
        )
    } else if has_entries("pg_tblspc") || has_tablespace_map {
        Some("it has tablespaces, which a state transfer cannot carry")
    } else if !was_shut_down(source) && !source.join("backup_label").exists() && !is_at_rest {
        Some(
            "it was not shut down cleanly and has no backup_label, so it may be torn; shut its server \
             down in the fast mode, or take a new backup",
        )
    } else if has_entries("pg_twophase") {
        Some("it has prepared transactions; commit them or roll them back")
    } else {
        None
    }
}

/// Of a database that lies in no member's data directory. A manifest has yet to be compared.
pub fn examine_files(dir: &Path) -> (Proof, Vec<Doubt>) {
    let has = |name| dir.join(name).exists();
    // A server that has run on a backup renames its label, and leaves a manifest that no longer fits.
    if has(MANIFEST) && (has("backup_label") || !has("backup_label.old")) {
        // `pg_verifybackup` passes over this file.
        let manifest = fs::read_to_string(dir.join(MANIFEST));
        let is_listed = manifest.map_or(true, |it| it.contains(&format!("\"{AUTO_CONF}\"")));
        return (
            Proof::Manifest,
            Vec::from_iter(doubt_of_settings(dir, AUTO_CONF, is_listed, None)),
        );
    }
    (Proof::None, Vec::from_iter(has("backup_label").then(|| format!("it has no {MANIFEST}"))))
}

/// What its `format` adds to the `earlier` doubts. Only a group's has one.
pub fn doubt_of_database(
    dir: &Path,
    proof: Proof,
    format: Option<u32>,
    earlier: &[Doubt],
) -> Option<Doubt> {
    match proof {
        _ if !earlier.is_empty() => None,
        Proof::Manifest => {
            doubt_of_settings(dir, AUTO_CONF, format >= Some(FORMAT_WITH_SETTINGS), format)
        }
        Proof::Seal | Proof::None => format.is_some().then(|| {
            "it is neither an unused backup nor in a data directory with its member.toml, so its files \
             cannot be checked, and it may lack its member's settings and any commits that were only in the log"
                .into()
        }),
    }
}

/// Of the file `name` in `dir`, which holds the settings of a database in this `format`.
pub fn doubt_of_settings(
    dir: &Path,
    name: &str,
    is_expected: bool,
    format: Option<u32>,
) -> Option<Doubt> {
    let lack = match fs::read(dir.join(name)) {
        Ok(text) if settings::is_cut_short(&String::from_utf8_lossy(&text), format) => {
            "only a part of"
        }
        Err(_) if is_expected => "no",
        _ => return None,
    };
    Some(format!("it has {lack} {name}, which holds settings such as the time zone"))
}
