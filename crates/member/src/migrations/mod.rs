//! Brings our SQL objects in a database up to a later format.
//!
//! It is one transaction, which also writes the format into the extension's version. So a migration
//! that is interrupted leaves nothing behind, and runs again at the next start.

mod additions;
pub mod maintenance;

use interlock_link::FIRST_ROLE;
use interlock_replicator::FORMAT_NEWEST;
use interlock_writeset::FORMAT_ROLLING;
use tokio_postgres::Client;

use crate::error::{Error, Result, failed};
use crate::postgres::{Postgres, quote_literal};

/// Makes our objects of format 5.
pub const EXTENSION_SQL: &str = include_str!(concat!(env!("OUT_DIR"), "/extension.sql"));

/// The scripts in `extension/migrations`, in order, each with the format that it leads to.
const SCRIPTS: &[(u32, &str)] = include!(concat!(env!("OUT_DIR"), "/migrations.rs"));

/// Selects the format of a database. The answer is 1 for formats 4 and 5.
pub const FORMAT_SQL: &str = "SELECT extversion FROM pg_extension WHERE extname = 'interlock'";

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
    let from = format_of(client).await?;
    additions::install(client).await?;
    let migrated = async {
        client.batch_execute("BEGIN").await?;
        migrate(client, from, FORMAT_ROLLING).await?;
        client.batch_execute("COMMIT").await
    };
    let action = format!("bring the database to format {FORMAT_ROLLING}");
    // It would fail on every member, so it is no reason to give up this database for another's.
    migrated.await.map_err(failed(&action)).map_err(|error| Error::Refused(error.to_string()))
}

/// Returns the script that brings the database to format `to`, having run it and rolled it back.
pub async fn rehearse(client: &Client, to: u32) -> Result<String> {
    let from = format_of(client).await?;
    let rehearsed = async {
        client.batch_execute("BEGIN; SET LOCAL lock_timeout = '5s'").await?;
        let script = migrate(client, from, to).await?;
        client.batch_execute("ROLLBACK").await.map(|()| script)
    };
    rehearsed.await.map_err(failed(&format!("bring the database to format {to}")))
}

async fn format_of(client: &Client) -> Result<u32> {
    let version = client.query_one(FORMAT_SQL, &[]).await.map_err(failed("read the format"))?;
    known_format(version.get(0))
}

/// Runs in the caller's transaction, and returns all the statements that have changed anything.
///
/// It needs nothing that a user could have taken away, such as PL/pgSQL or a right of another role.
async fn migrate(client: &Client, from: u32, to: u32) -> Result<String, tokio_postgres::Error> {
    if from >= to {
        return Ok(String::new());
    }
    let due = SCRIPTS.iter().chain(&NEXT_SCRIPT).filter(|(it, _)| (from + 1..=to).contains(it));
    let due = Vec::from_iter(due.map(|(_, script)| *script)).join("\n");
    let label = format!(
        "UPDATE pg_catalog.pg_extension SET extversion = '{to}' WHERE extname = 'interlock';"
    );
    if due.is_empty() {
        return client.batch_execute(&label).await.map(|()| label);
    }
    let free_names = include_str!("free_names.sql").replace(":scripts", &quote_literal(&due));
    let making = [include_str!("prologue.sql"), &free_names, &due].join("\n");
    client.batch_execute(&making).await?;

    let adoptions = client.query(include_str!("adoption.sql"), &[&FIRST_ROLE]).await?;
    let adoptions = adoptions.iter().map(|row| format!("{};\n", row.get::<_, &str>(0)));
    let epilogue = include_str!("epilogue.sql").replace(":format", &to.to_string());
    let finishing = String::from_iter(adoptions.chain([epilogue, label]));
    let first_role = client.query_one("SELECT 10::regrole::text", &[]).await?;
    client.batch_execute(&finishing.replace(FIRST_ROLE, first_role.get(0))).await?;
    Ok([making, finishing].join("\n"))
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
        // Release 0.2.0 ran a `10-feed.sql` with the same result, which failed without LZ4.
        let needed_lz4 = (10, 0xeaca_1ad6_3285_3b24_u64.to_be_bytes());
        interlock_golden::values("extension-sql", digests.chain([superseded, needed_lz4]));
    }

    #[test]
    fn scripts_make_only_objects_whose_names_are_freed() {
        let freed = ["FUNCTION", "OR REPLACE FUNCTION", "TABLE", "VIEW", "DOMAIN"];
        for statement in SCRIPTS.iter().flat_map(|(_, script)| script.split("CREATE ").skip(1)) {
            let makes = |kind| statement.starts_with(&format!("{kind} interlock."));
            assert!(freed.iter().any(makes) || statement.starts_with("INDEX "), "{statement}");
        }
    }

    #[test]
    fn no_script_drops_an_object_or_needs_a_procedural_language() {
        for (_, script) in SCRIPTS {
            let mut words = script.split(|it: char| !it.is_alphanumeric());
            assert_eq!(words.find(|it| ["DROP", "DO", "plpgsql"].contains(it)), None, "{script}");
        }
    }
}
