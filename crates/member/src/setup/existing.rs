//! Founds a group on a database that exists: another group's backup, or a plain PostgreSQL's.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use interlock_link::SYSTEM_ROLE;

use super::found::{EXTENSION_SQL, found_with};
use crate::data_dir::INCOMING;
use crate::error::{Error, Result};
use crate::{Config, files, locales, migrations};

const SURVEY: &str = include_str!("survey.sql");
const REPLACED: &str = include_str!("replaced.sql");

const TABLES: &str = "SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'
    AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'interlock')";

/// Lists what `CREATE` would have refused in a group, as obstacles. It needs the extension.
const REFUSALS: &str = "
    CREATE FUNCTION pg_temp.obstacle(oid) RETURNS text AS 'interlock', 'interlock_obstacle' LANGUAGE c STRICT;\n
    SELECT format('!%s: %s', pg_describe_object(tableoid, oid, 0), obstacle)
    FROM (SELECT tableoid, oid, pg_temp.obstacle(oid) FROM pg_class
          WHERE relkind IN ('i', 'I', 'p') AND oid >= 16384 AND relpersistence = 'p'
          OFFSET 0) _ WHERE obstacle <> ''";

/// The builds that kept no digest let in some of what [`REFUSALS`] lists.
const HAS_DIGEST: &str = "SELECT 1 FROM pg_attribute WHERE (attrelid, attname) = ('interlock.applied'::regclass, 'digest')";

/// Has objects numbered from 15000, as in a new database. The extension knows its own by their being below 16384.
const LOWER_OIDS: &str = "
    CREATE FUNCTION pg_temp.swap_next_oid(oid) RETURNS oid AS 'interlock', 'interlock_swap_next_oid' LANGUAGE c STRICT;\n
    CREATE TABLE pg_temp.former_oid (next oid);\n
    INSERT INTO pg_temp.former_oid SELECT pg_temp.swap_next_oid(15000);\n\n";

const RESTORE_OIDS: &str = "SELECT pg_temp.swap_next_oid(next) FROM pg_temp.former_oid";

/// Whatever tied the copy to the server it came from.
const TIES: [&str; 4] =
    ["standby.signal", "recovery.signal", "postgresql.auto.conf", "backup_manifest"];

const DEFAULT_LEVEL: &str = "default_transaction_isolation";

/// As in PostgreSQL.
const INCLUDE_DEPTH_MAX: u32 = 10;

/// Something that will not work as it did, in a sentence.
pub type Finding = String;

pub fn found_on(config: &Config, source: &Path) -> Result<Vec<Finding>> {
    let refuse = |why: &str| {
        Error::Refused(format!("cannot found a group on \"{}\": {why}", source.display()))
    };
    obstacle_in_files(source).map_or(Ok(()), |why| Err(refuse(why)))?;
    found_with(std::slice::from_ref(config), |postgres, dir| {
        let incoming = dir.path(INCOMING);
        // Made afresh, so that all of it is given to PostgreSQL's user below.
        files::remove(&incoming)?;
        files::copy_tree(source, &incoming)?;
        files::remove(&incoming.join("pg_replslot"))?;
        files::make_dir(&incoming.join("pg_replslot"), 0o700)?;
        dir.make_private(INCOMING)?;
        if is_untouched_backup(&incoming) {
            postgres.verify_backup().map_err(|why| refuse(&format!("it is damaged: {why}")))?;
        }
        TIES.iter().try_for_each(|name| files::remove(&incoming.join(name)))?;

        let run = |script: &str| postgres.run_script(&config.database, script);
        let survey = |script: &str| {
            let findings = run(script)?;
            let obstacles: Vec<_> = findings.iter().filter_map(|it| it.strip_prefix('!')).collect();
            match obstacles.is_empty() {
                true => Ok(findings),
                false => Err(refuse(&format!("\n  {}", obstacles.join("\n  ")))),
            }
        };
        let version = run(migrations::FORMAT_SQL)?.pop();
        let format = version.as_deref().map(migrations::known_format).transpose();
        let format = format.map_err(|why| refuse(&why.to_string()))?;
        let findings = survey(SURVEY)?;
        if run("SHOW wal_segment_size")? != ["16MB"] {
            postgres.reset_wal()?;
        }
        if run("SHOW data_checksums")? == ["off"] {
            postgres.enable_checksums()?;
        }
        if format.is_none() {
            let role = format!("CREATE ROLE {SYSTEM_ROLE} LOGIN SUPERUSER REPLICATION;\n\n");
            run(&[LOWER_OIDS, &role, EXTENSION_SQL, RESTORE_OIDS].concat())?;
            run(&locales::adoption())?;
            survey(REFUSALS)?;
            survey(REPLACED)?;
            // One transaction each, because there may be more tables than room for locks.
            let enlist = |table| format!("SELECT interlock.enlist({table});\n\n");
            run(&run(TABLES)?.iter().map(enlist).collect::<String>())?;
        } else if run(HAS_DIGEST)?.is_empty() {
            survey(REFUSALS)?;
        }
        // The new group's log starts from nothing, and no old void may pass for one of its own.
        run("ALTER TABLE interlock.applied ADD COLUMN IF NOT EXISTS digest int8")?;
        run("UPDATE interlock.applied SET position = 0, digest = 0")?;
        run("UPDATE interlock.voided SET voided_at = -voided_at WHERE voided_at > 0")?;
        Ok(findings)
    })
}

/// A server that has run on a backup renames its label, and leaves a manifest that no longer fits.
fn is_untouched_backup(dir: &Path) -> bool {
    let has = |name| dir.join(name).exists();
    has("backup_manifest") && (has("backup_label") || !has("backup_label.old"))
}

fn obstacle_in_files(source: &Path) -> Option<&'static str> {
    let has_entries = |name| fs::read_dir(source.join(name)).is_ok_and(|it| it.count() > 0);
    if !source.join("PG_VERSION").is_file() {
        Some("it is neither a backup nor a PostgreSQL data directory")
    } else if source.join("postmaster.pid").exists() {
        Some("its server is running or has crashed; shut it down, or use pg_basebackup")
    } else if has_entries("pg_tblspc") {
        Some("it has tablespaces, which a state transfer cannot carry")
    } else if has_entries("pg_twophase") {
        Some("it has prepared transactions; commit them or roll them back")
    } else if is_serializable(source) {
        Some(
            "its settings make SERIALIZABLE the default, which a group cannot give; guard against \
             write skew with locks or constraints, and take out default_transaction_isolation",
        )
    } else {
        None
    }
}

/// Whether the server's own settings, which a group leaves behind, asked for SERIALIZABLE.
fn is_serializable(source: &Path) -> bool {
    let options = fs::read_to_string(source.join("postmaster.opts")).unwrap_or_default();
    let option = |name: &str| {
        options.rsplit('"').find_map(|word| {
            let (named, value) = word.trim_start_matches("--").split_once('=')?;
            let named = named.strip_prefix("-c").unwrap_or(named).replace('-', "_");
            named.eq_ignore_ascii_case(name).then_some(value)
        })
    };
    let main = source.join(option("config_file").unwrap_or("postgresql.conf"));
    let level = (option(DEFAULT_LEVEL).map(str::to_owned))
        .or_else(|| default_level(&source.join("postgresql.auto.conf"), 0))
        .or_else(|| default_level(&main, 0));
    level.is_some_and(|it| it.eq_ignore_ascii_case("serializable"))
}

/// The last value that a settings file gives it, with the files that it includes.
fn default_level(file: &Path, depth: u32) -> Option<String> {
    let text = fs::read(file).ok().filter(|_| depth <= INCLUDE_DEPTH_MAX)?;
    String::from_utf8_lossy(&text).lines().rev().find_map(|line| {
        let (name, value) = line.split('#').next()?.trim().split_once(['=', ' ', '\t'])?;
        let value = value.trim_matches(['=', ' ', '\t', '\'']);
        let included = file.with_file_name("").join(value);
        match name.to_ascii_lowercase().as_str() {
            DEFAULT_LEVEL => Some(value.to_owned()),
            "include" | "include_if_exists" => default_level(&included, depth + 1),
            "include_dir" => {
                let files = fs::read_dir(included).ok()?.flatten().map(|it| it.path());
                let files = files.filter(|it| it.extension().is_some_and(|it| it == "conf"));
                let files: BTreeSet<_> = files.collect();
                files.iter().rev().find_map(|it| default_level(it, depth + 1))
            }
            _ => None,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serializable_is_found_however_the_command_line_spells_it() {
        let source = tempfile::tempdir().unwrap();
        fs::write(source.path().join("own.conf"), "default_transaction_isolation = serializable")
            .unwrap();
        for (options, expected) in [
            (r#""-c" "default_transaction_isolation=serializable""#, true),
            (r#""-cdefault_transaction_isolation=serializable""#, true),
            (r#""--default-transaction-isolation=SERIALIZABLE""#, true),
            (r#""--config-file=other.conf" "--config-file=own.conf""#, true),
            (r#""--config-file=own.conf" "-cdefault_transaction_isolation=read committed""#, false),
        ] {
            fs::write(source.path().join("postmaster.opts"), format!("postgres {options}"))
                .unwrap();
            assert_eq!(is_serializable(source.path()), expected, "{options}");
        }
    }
}
