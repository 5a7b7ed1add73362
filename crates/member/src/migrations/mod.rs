//! Brings our SQL objects in a database up to a later format.
//!
//! It is one transaction, which also writes the format into the extension's version. So a migration
//! that is interrupted leaves nothing behind, and runs again at the next start.

mod additions;
pub mod maintenance;

use interlock_replicator::FORMAT_NEWEST;
use interlock_writeset::FORMAT_ROLLING;
use tokio_postgres::Client;

use crate::error::{Error, Result, failed};
use crate::postgres::Postgres;

/// Makes our objects of format 5.
pub const EXTENSION_SQL: &str = include_str!(concat!(env!("OUT_DIR"), "/extension.sql"));

/// The scripts in `extension/migrations`, in order, each with the format that it leads to.
const SCRIPTS: &[(u32, &str)] = include!(concat!(env!("OUT_DIR"), "/migrations.rs"));

/// Selects the format of a database. The answer is 1 for formats 4 and 5.
pub const FORMAT_SQL: &str = "SELECT extversion FROM pg_extension WHERE extname = 'interlock'";

/// Renames any function that a user has put into our schema under a name that the scripts `$1` take.
const FREE_NAMES: &str = "
    UPDATE pg_proc SET proname = proname || '_renamed_by_upgrade'
    WHERE pronamespace = 'interlock'::regnamespace AND probin IS DISTINCT FROM 'interlock'
      AND strpos($1, format('FUNCTION interlock.%s(', proname)) > 0";

/// What the release of `replicator/src/next_release.rs` adds.
const NEXT_SCRIPT: Option<(u32, &str)> = match cfg!(feature = "next-release") {
    true => Some((
        FORMAT_NEWEST,
        "CREATE VIEW interlock.next_release AS SELECT; GRANT SELECT ON interlock.next_release TO PUBLIC;",
    )),
    false => None,
};

/// Runs the scripts that the database lacks, but for those that the log brings. Nothing may have been
/// applied or served yet.
pub async fn run(client: &Client) -> Result<()> {
    let script = script(client, FORMAT_ROLLING).await?;
    additions::install(client).await?;
<<<<<<< HEAD
    if format == FORMAT {
        return Ok(());
    }
    let migrated = migrate(client, format).await;
    let migrated = migrated.map_err(failed(&format!("bring the database to format {FORMAT}")));
||||||| 0ccf38f7 (Keep the unreleased features in the history)
    if format == FORMAT {
        return Ok(());
    }
    let due = SCRIPTS.iter().filter(|(to, _)| *to > format).map(|(_, script)| *script);
    let note =
        format!("UPDATE pg_extension SET extversion = '{FORMAT}' WHERE extname = 'interlock'");
    let script: Vec<_> = [PROLOGUE].into_iter().chain(due).chain([EPILOGUE, &note]).collect();
    let migrated = client.batch_execute(&script.join("\n")).await;
    let migrated = migrated.map_err(failed(&format!("bring the database to format {FORMAT}")));
=======
>>>>>>> parent of 0ccf38f7 (Keep the unreleased features in the history)
    // It would fail on every member, so it is no reason to give up this database for another's.
    execute(client, &script, FORMAT_ROLLING)
        .await
        .map_err(|error| Error::Refused(error.to_string()))
}

/// Returns the script that brings the database to format `to`, having run it and rolled it back.
pub async fn rehearse(client: &Client, to: u32) -> Result<String> {
    let script = script(client, to).await?;
    let trial = format!("BEGIN; SET LOCAL lock_timeout = '5s'; {script}; ROLLBACK");
    execute(client, &trial, to).await.map(|()| script)
}

/// It is empty if the database has got that far.
async fn script(client: &Client, to: u32) -> Result<String> {
    let version = client.query_one(FORMAT_SQL, &[]).await.map_err(failed("read the format"))?;
    let lacking = known_format(version.get(0))? + 1..=to;
    if lacking.is_empty() {
        return Ok(String::new());
    }
    let all = SCRIPTS.iter().chain(&NEXT_SCRIPT);
    let due = all.filter(|(format, _)| lacking.contains(format)).map(|(_, script)| *script);
    let note = format!("UPDATE pg_extension SET extversion = '{to}' WHERE extname = 'interlock'");
    Ok(Vec::from_iter([PROLOGUE].into_iter().chain(due).chain([EPILOGUE, &note])).join("\n"))
}

async fn execute(client: &Client, script: &str, to: u32) -> Result<()> {
    client
        .batch_execute(script)
        .await
        .map_err(failed(&format!("bring the database to format {to}")))
}

/// It needs nothing that a user could have taken away, such as PL/pgSQL or a right of another role.
async fn migrate(client: &Client, from: u32) -> std::result::Result<(), tokio_postgres::Error> {
    let due = SCRIPTS.iter().filter(|(to, _)| *to > from).map(|(_, script)| *script);
    let due = Vec::from_iter(due).join("\n");
    client.batch_execute(include_str!("prologue.sql")).await?;
    client.execute(FREE_NAMES, &[&due]).await?;
    client.batch_execute(&due).await?;
    for statement in client.query(include_str!("adoption.sql"), &[]).await? {
        client.batch_execute(statement.get(0)).await?;
    }
    client
        .batch_execute(&include_str!("epilogue.sql").replace(":format", &FORMAT.to_string()))
        .await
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
    if version == maintenance::VERSION {
        return Err(Error::Refused("that is a maintenance database, and not the group's".into()));
    }
    version.parse().ok().filter(|&format| format <= FORMAT_NEWEST).ok_or_else(|| {
        Error::Refused(format!(
            "the database is in format {version}, and this build reads none after {FORMAT_NEWEST}; use a \
             newer build"
        ))
    })
}

#[cfg(test)]
mod format_tests {
    use super::*;

    #[test]
    fn the_format_is_as_recorded() {
        let scripts = [(5, EXTENSION_SQL)].into_iter().chain(SCRIPTS.iter().copied());
        let digests =
            scripts.map(|(format, script)| (format, interlock_golden::sql_digest(script)));
        // Formats 6 and 7 ran a `6-table-locks.sql` that also dropped two functions, which
        // `8-retired-functions.sql` brings back.
        let superseded = (6, 0x7ffd_dc05_21eb_e335_u64.to_be_bytes());
        interlock_golden::values("extension-sql", digests.chain([superseded]));
    }

    #[test]
    fn no_script_drops_an_object_or_needs_a_procedural_language() {
        for (_, script) in SCRIPTS {
            let mut words = script.split(|it: char| !it.is_alphanumeric());
            assert_eq!(words.find(|it| ["DROP", "DO", "plpgsql"].contains(it)), None, "{script}");
        }
    }
}
