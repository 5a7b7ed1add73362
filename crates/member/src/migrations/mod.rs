//! Brings our SQL objects in a database up to this build's format.
//!
//! It is one transaction, which also writes the format into the extension's version. So a migration
//! that is interrupted leaves nothing behind, and runs again at the next start.

mod additions;

use interlock_writeset::FORMAT;
use tokio_postgres::Client;

use crate::error::{Error, Result, failed};
use crate::postgres::Postgres;

/// The scripts in `extension/migrations`, in order, each with the format that it leads to.
const SCRIPTS: &[(u32, &str)] = include!(concat!(env!("OUT_DIR"), "/migrations.rs"));

/// Selects the format of a database. The answer is 1 for formats 4 and 5.
pub const FORMAT_SQL: &str = "SELECT extversion FROM pg_extension WHERE extname = 'interlock'";

const PROLOGUE: &str =
    concat!(include_str!("prologue.sql"), include_str!("../../../extension/sql/00-existing.sql"));

const EPILOGUE: &str =
    concat!(include_str!("../../../extension/sql/98-existing.sql"), include_str!("epilogue.sql"));

/// Runs the scripts that the database lacks. Nothing may have been applied or served yet.
pub async fn run(client: &Client) -> Result<()> {
    let version = client.query_one(FORMAT_SQL, &[]).await.map_err(failed("read the format"))?;
    let format = known_format(version.get(0))?;
    additions::install(client).await?;
    if format == FORMAT {
        return Ok(());
    }
    let due = SCRIPTS.iter().filter(|(to, _)| *to > format).map(|(_, script)| *script);
    let note =
        format!("UPDATE pg_extension SET extversion = '{FORMAT}' WHERE extname = 'interlock'");
    let script: Vec<_> = [PROLOGUE].into_iter().chain(due).chain([EPILOGUE, &note]).collect();
    let migrated = client.batch_execute(&script.join("\n")).await;
    let migrated = migrated.map_err(failed(&format!("bring the database to format {FORMAT}")));
    // It would fail on every member, so it is no reason to give up this database for another's.
    migrated.map_err(|error| Error::Refused(error.to_string()))
}

/// Warns of the keys that format 5 allowed, and that no migration can mend for the user.
pub async fn report_keys_to_mend(postgres: &Postgres) {
    let listed = async {
        let sql = "SELECT interlock.keys_to_mend()";
        let row = postgres.connect().await?.query_one(sql, &[]).await;
        row.map(|it| it.get::<_, Vec<String>>(0)).map_err(failed("list the keys to mend"))
    };
    for advice in listed.await.unwrap_or_else(|error| vec![error.to_string()]) {
        // Any role may choose the names in it.
        tracing::warn!("{}", advice.replace(char::is_control, " "));
    }
}

/// Reads the answer to [`FORMAT_SQL`], and refuses that of a newer build.
pub fn known_format(version: &str) -> Result<u32> {
    version.parse().ok().filter(|&format| format <= FORMAT).ok_or_else(|| {
        Error::Refused(format!(
            "the database is in format {version}, and this build reads none after {FORMAT}; use a \
             newer build"
        ))
    })
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        let first = include_str!(concat!(env!("OUT_DIR"), "/extension.sql"));
        let scripts = [(5, first)].into_iter().chain(SCRIPTS.iter().copied());
        let digests =
            scripts.map(|(format, script)| (format, interlock_golden::sql_digest(script)));
        interlock_golden::values("extension-sql", digests);
    }
}
