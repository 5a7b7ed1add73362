//! Founds a group on a database that exists: another group's backup, or a plain PostgreSQL's.

use std::fs;
use std::path::Path;

use interlock_link::{SYSTEM_ROLE, served_databases};

use super::found::{EXTENSION_SQL, found_with};
use crate::data_dir::{DataDir, INCOMING};
use crate::error::{Error, Result};
use crate::postgres::{Postgres, major_of_database};
use crate::{Config, files};

const SURVEY: &str = include_str!("survey.sql");
const SET_LOGGED: &str = include_str!("set_logged.sql");
const DROP_DATABASES: &str = include_str!("drop_databases.sql");

/// The options of an empty database that every machine can open, whatever the old cluster's defaults.
const BLANK: &str = "TEMPLATE template0 ENCODING UTF8 LOCALE_PROVIDER libc LOCALE 'C'";

/// The tables to replicate, which are all but PostgreSQL's and those of our extension.
pub(super) const TABLES: &str =
    "SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'
    AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    AND oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass
                    AND refclassid = 'pg_extension'::regclass AND refobjid = 16000)";

/// Whatever tied the copy to the server it came from.
const TIES: [&str; 4] =
    ["standby.signal", "recovery.signal", "postgresql.auto.conf", "backup_manifest"];

/// Something that will not work as it did, in a sentence.
pub type Finding = String;

/// Founds a group of one member on a copy of the data directory `source`. Returns what in it will
/// not work as it did.
pub fn found_on(config: &Config, source: &Path) -> Result<Vec<Finding>> {
    let name = source.display().to_string();
    obstacle_in_files(source).map_or(Ok(()), |why| Err(refusal(&name, why)))?;
    found_on_copy(config, major_of_database(source), &name, |_, dir| {
        files::copy_tree(source, &dir.path(INCOMING))
    })
}

fn refusal(source: &str, why: &str) -> Error {
    Error::Refused(format!("cannot found a group on \"{source}\": {why}"))
}

/// Founds a group of one member on the database of this version that `copy` puts in `incoming`.
pub(super) fn found_on_copy(
    config: &Config,
    major: Option<u32>,
    source: &str,
    copy: impl FnOnce(&Postgres, &DataDir) -> Result<()>,
) -> Result<Vec<Finding>> {
    let refuse = |why: &str| refusal(source, why);
    let mut config = config.clone();
    config.postgres.version = major;
    found_with(std::slice::from_ref(&config), |postgres, dir| {
        copy(postgres, dir)?;
        let incoming = dir.path(INCOMING);
        TIES.iter().try_for_each(|name| files::remove(&incoming.join(name)))?;
        files::remove(&incoming.join("pg_replslot"))?;
        files::make_dir(&incoming.join("pg_replslot"), 0o700)?;
        dir.account().give_all(&incoming)?;

        let run = |script: &str| postgres.run_script(&config.database, script);
        let findings = run(SURVEY)?;
        let obstacles: Vec<_> = findings.iter().filter_map(|it| it.strip_prefix('!')).collect();
        if !obstacles.is_empty() {
            return Err(refuse(&format!("\n  {}", obstacles.join("\n  "))));
        }
        if run("SELECT 1 FROM pg_extension WHERE extname = 'interlock'")?.is_empty() {
            for listing in [SET_LOGGED, DROP_DATABASES] {
                run(&run(listing)?.iter().map(|it| format!("{it};\n\n")).collect::<String>())?;
            }
            run(&format!("CREATE ROLE {SYSTEM_ROLE} LOGIN SUPERUSER REPLICATION"))?;
            for name in served_databases(&config.database).skip(1) {
                let is_template = name == "template1";
                run(&format!("CREATE DATABASE {name} IS_TEMPLATE {is_template} {BLANK}"))?;
                postgres.run_script(name, EXTENSION_SQL)?;
            }
            run(EXTENSION_SQL)?;
            // One transaction each, because there may be more tables than room for locks.
            let enlist = |table| format!("SELECT interlock.enlist({table});\n\n");
            run(&run(TABLES)?.iter().map(enlist).collect::<String>())?;
        }
        // The new group's log starts from nothing.
        run("UPDATE interlock.applied SET position = 0")?;
        Ok(findings)
    })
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
    } else {
        None
    }
}
