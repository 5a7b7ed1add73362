//! A copy founds a group only if it can be shown to be whole, or if an operator accepts the loss.
//!
//! A backup shows it by its manifest, and a member's data directory by its seal and its receipt. Only a
//! plain server's own directory is taken without proof, since PostgreSQL leaves none in it.

use std::fs;
use std::path::Path;

use super::Finding;
use super::source_settings::AUTO_CONF;

/// The file by which an operator accepts whatever a copy lacks.
pub const ACCEPTED: &str = "accept-copy";

/// From this format on, every backup of a group has its settings.
const FORMAT_WITH_SETTINGS: u32 = 7;

/// Why a copy may not be whole, as a clause.
pub type Doubt = String;

/// A server that has run on a backup renames its label, and leaves a manifest that no longer fits.
pub fn is_untouched_backup(dir: &Path) -> bool {
    let has = |name| dir.join(name).exists();
    has("backup_manifest") && (has("backup_label") || !has("backup_label.old"))
}

/// Of a database that lies in no member's data directory. If it has a manifest, it has matched that.
/// Only a group's has a `format`.
pub fn doubts_of_database(dir: &Path, format: Option<u32>) -> Vec<Doubt> {
    let has = |name| dir.join(name).exists();
    let doubt = if is_untouched_backup(dir) {
        // `pg_verifybackup` passes over this file.
        let lists_settings = || {
            let manifest = fs::read_to_string(dir.join("backup_manifest"));
            manifest.map_or(true, |it| it.contains(&format!("\"{AUTO_CONF}\"")))
        };
        (!has(AUTO_CONF) && (format >= Some(FORMAT_WITH_SETTINGS) || lists_settings()))
            .then(|| format!("it has no {AUTO_CONF}, which holds settings such as the time zone"))
    } else if has("backup_label") {
        Some("it has no backup_manifest".into())
    } else {
        format.is_some().then(|| {
            "it is neither a backup nor in a data directory with its member.toml, so its files cannot \
             be checked, and it lacks its member's settings and any commits that were only in the log"
                .into()
        })
    };
    Vec::from_iter(doubt)
}

/// Turns the doubts into notes if there is the file `word`, and otherwise into the reason for a refusal.
pub fn settle(doubts: &[Doubt], word: &Path) -> Result<Vec<Finding>, String> {
    if doubts.is_empty() || word.exists() {
        return Ok(doubts.iter().map(|it| format!("it may not be whole, since {it}")).collect());
    }
    Err(format!(
        "it may not be whole, since {}; if you have nothing better and accept the loss, or know that \
         it is whole, create the file \"{}\"",
        doubts.join(", and "),
        word.display()
    ))
}
