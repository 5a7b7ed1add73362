//! Founds a group on a database that exists: another group's backup, or a plain PostgreSQL's.

use std::fs;
use std::path::Path;

use interlock_link::SYSTEM_ROLE;

use super::found::{EXTENSION_SQL, found_with};
use crate::data_dir::INCOMING;
use crate::error::{Error, Result};
use crate::{Config, files};

const SURVEY: &str = include_str!("survey.sql");

const TABLES: &str = "SELECT oid FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'
    AND relnamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema', 'interlock')";

/// Whatever tied the copy to the server it came from.
const TIES: [&str; 4] =
    ["standby.signal", "recovery.signal", "postgresql.auto.conf", "backup_manifest"];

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
        TIES.iter().try_for_each(|name| files::remove(&incoming.join(name)))?;
        files::remove(&incoming.join("pg_replslot"))?;
        files::make_dir(&incoming.join("pg_replslot"), 0o700)?;
        dir.make_private(INCOMING)?;

        let run = |script: &str| postgres.run_script(&config.database, script);
        let findings = run(SURVEY)?;
        let obstacles: Vec<_> = findings.iter().filter_map(|it| it.strip_prefix('!')).collect();
        if !obstacles.is_empty() {
            return Err(refuse(&format!("\n  {}", obstacles.join("\n  "))));
        }
        if run("SELECT 1 FROM pg_extension WHERE extname = 'interlock'")?.is_empty() {
            run(&format!("CREATE ROLE {SYSTEM_ROLE} LOGIN SUPERUSER REPLICATION"))?;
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
