//! The check that this machine's locales and time zones are still those that the
//! database was written under.
//!
//! The check comes before anything is applied or served, at each start of PostgreSQL. So it covers an
//! upgrade of the machine, a state transfer and a restored backup alike.

use interlock_link::LOCALES_IN_USE_SQL;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::{State, migrations};

/// The locales that behave otherwise than was noted. One without a note is in no key yet.
const CHANGED: &str = "
    SELECT DISTINCT format('%s (%s here, %s in the database)', name, here.fingerprint, noted.fingerprint)
    FROM here JOIN interlock.locales noted USING (name) WHERE noted.fingerprint <> here.fingerprint";

/// Makes the notes equal to what is in use. It writes nothing if they are.
const NOTE: &str = "
    , dropped AS (DELETE FROM interlock.locales
                  WHERE (name, fingerprint) NOT IN (SELECT name, fingerprint FROM here))
    INSERT INTO interlock.locales SELECT name, fingerprint FROM here EXCEPT TABLE interlock.locales";

/// Updates PostgreSQL's own notes, about which it would warn every client.
const NOTE_VERSIONS: &str = "
    , collations AS (UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
                     WHERE oid <> 100 AND oid IN (SELECT collation_oid FROM here WHERE is_stale))
    UPDATE pg_database SET datcollversion = pg_database_collation_actual_version(oid)
    WHERE datcollversion IS NOT NULL";

/// An invalid index is left alone: `REINDEX` would make it valid on this member only.
const REBUILDS: &str = "
    SELECT format('REINDEX INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indisvalid AND relkind = 'i' AND relpersistence = 'p' AND oid >= 16384
      AND relnamespace <> 'pg_toast'::regnamespace";

/// The stored settings that name one of the machine's files. PostgreSQL only warns of one that it cannot apply.
const STORED_SETTINGS: &str = "
    SELECT DISTINCT setting
    FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
    WHERE (datname = current_database() OR setdatabase = 0)
      AND setting ~* '^(lc_monetary|lc_numeric|lc_time|timezone|timezone_abbreviations)='";

/// Returns an error unless this machine has the locales that the database was written under. If the
/// operator has allowed it, rebuilds the indexes under this machine's instead. It migrates the
/// database first, since that may lack our notes.
pub async fn check(member: &Member) -> Result<()> {
    let client = member.postgres.connect().await.map_err(explain_missing)?;
    migrations::run(&client).await.map_err(explain_missing)?;
    match check_stored_settings(&client).await {
        // So that a setting which no machine can have may be taken out.
        Err(error) if member.config.postgres.reindex_for_locales => tracing::warn!("{error}"),
        checked => checked?,
    }
    let changed = query(&client, &with_locales(CHANGED)).await?;
    if !changed.is_empty() {
        let changed = changed.join(", and in ");
        if !member.config.postgres.reindex_for_locales {
            return Err(Error::Refused(format!(
                "this machine differs from the one that wrote the database in {changed}: install \
                 the same C library, locales, ICU and time zone data, or read about \
                 postgres.reindex_for_locales"
            )));
        }
        tracing::warn!(%changed, "rebuilding all indexes, because the locales have changed");
        member.enter(State::Starting, "rebuilding all indexes for this machine's locales");
        for rebuild in query(&client, REBUILDS).await? {
            client.batch_execute(&rebuild).await.map_err(failed(&format!("run {rebuild}")))?;
        }
        query(&client, &with_locales(NOTE_VERSIONS)).await?;
    }
    query(&client, &with_locales(NOTE)).await.map(drop)
}

async fn check_stored_settings(client: &Client) -> Result<()> {
    for setting in query(client, STORED_SETTINGS).await? {
        let (name, value) = setting.split_once('=').expect("it was selected by that");
        let applied = client.execute("SELECT set_config($1, $2, true)", &[&name, &value]).await;
        applied.map_err(|error| match error.code() {
            Some(&SqlState::INVALID_PARAMETER_VALUE) => Error::Refused(format!(
                "this machine lacks the locale or time zone of {setting:?}, which the database or a role \
                 has set; install it, as with locale-gen, and the member will go on"
            )),
            _ => failed("check the locales")(error),
        })?;
    }
    Ok(())
}

/// The statement for a database that was written without our notes. PostgreSQL's own then decide,
/// and only then: any role can create a collation with a version of its choosing.
pub fn adoption() -> String {
    with_locales(
        "INSERT INTO interlock.locales SELECT DISTINCT name, 'another version' FROM here WHERE is_stale;",
    )
}

fn with_locales(statement: &str) -> String {
    format!("WITH here AS ({}) {statement}", LOCALES_IN_USE_SQL.to_string_lossy())
}

async fn query(client: &Client, sql: &str) -> Result<Vec<String>> {
    let rows = client.query(sql, &[]).await.map_err(failed("check the locales"));
    Ok(rows.map_err(explain_missing)?.iter().map(|row| row.get(0)).collect())
}

/// Adds advice to PostgreSQL's complaint about a locale that this machine lacks.
fn explain_missing(error: Error) -> Error {
    let text = error.to_string();
    let signs = ["setlocale()", "could not create locale", "could not load locale", "ICU is not"];
    match text.lines().find(|line| signs.iter().any(|sign| line.contains(sign))) {
        Some(complaint) => Error::Refused(format!(
            "this machine lacks a locale that the database uses; install it, as with locale-gen, \
             and the member will go on ({})",
            complaint.trim_start_matches("DETAIL: ")
        )),
        None => error,
    }
}
