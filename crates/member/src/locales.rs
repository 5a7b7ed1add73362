//! The locale of a new database, and the check that this machine's locales are still those that the
//! database was written under.
//!
//! The check comes before anything is applied or served, at each start of PostgreSQL. So it covers an
//! upgrade of the machine, a state transfer and a restored backup alike.

use interlock_link::LOCALES_IN_USE_SQL;
use tokio_postgres::Client;

use crate::State;
use crate::error::{Error, Result, failed};
use crate::member::Member;

/// The locale of a new database. The options are named as `initdb`'s.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::Args)]
#[group(id = "locale_options")]
pub struct Locale {
    /// The C library's locale for sorting and for character classes, such as en_US.UTF-8
    #[arg(long, value_name = "LOCALE")]
    locale: Option<String>,
    /// The C library's locale for sorting alone [default: C]
    #[arg(long, value_name = "LOCALE")]
    lc_collate: Option<String>,
    /// The C library's locale for character classes alone [default: C.UTF-8]
    #[arg(long, value_name = "LOCALE")]
    lc_ctype: Option<String>,
    /// Sort and fold text by this locale of ICU, such as en-US
    #[arg(long, value_name = "LOCALE")]
    icu_locale: Option<String>,
    /// Sort and fold text by PostgreSQL's own locale, such as C.UTF-8 (from version 17)
    #[arg(long, value_name = "LOCALE", conflicts_with = "icu_locale")]
    builtin_locale: Option<String>,
    /// Follows from the other options, and is checked against them
    #[arg(long, value_name = "PROVIDER", value_parser = ["libc", "icu", "builtin"])]
    locale_provider: Option<String>,
}

impl Locale {
    /// The arguments that ask `initdb` for it.
    pub(crate) fn initdb_arguments(&self) -> Vec<String> {
        let implied = (self.icu_locale.as_ref().map(|_| "icu"))
            .or(self.builtin_locale.as_ref().map(|_| "builtin"));
        let provider = self.locale_provider.as_deref().or(implied).unwrap_or("libc");
        // As in initdb from version 16, --locale stands in for the provider's own option.
        let general = |of| self.locale.as_deref().filter(|_| provider == of);
        let own = self.icu_locale.as_ref().or(self.builtin_locale.as_ref());
        let libc = general("libc").or(own.and(self.locale.as_deref()));
        [
            ("locale-provider", Some(provider)),
            // Byte order is the one collation that no upgrade of a member's C library can change.
            ("lc-collate", self.lc_collate.as_deref().or(libc).or(Some("C"))),
            ("lc-ctype", self.lc_ctype.as_deref().or(libc).or(Some("C.UTF-8"))),
            ("icu-locale", self.icu_locale.as_deref().or(general("icu"))),
            ("builtin-locale", self.builtin_locale.as_deref().or(general("builtin"))),
        ]
        .into_iter()
        .filter_map(|(option, value)| Some(format!("--{option}={}", value?)))
        .collect()
    }
}

/// The locales that behave otherwise than was noted. Where we have no note, as in a database that
/// was adopted, PostgreSQL's note of the version decides.
const CHANGED: &str = "
    SELECT DISTINCT format('%s (%s here, %s in the database)', name, here.fingerprint,
                           coalesce(noted.fingerprint, 'another version'))
    FROM here LEFT JOIN interlock.locales noted USING (name)
    WHERE coalesce(noted.fingerprint <> here.fingerprint, is_stale)";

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

/// Returns an error unless this machine has the locales that the database was written under. If the
/// operator has allowed it, rebuilds the indexes under this machine's instead.
pub async fn check(member: &Member) -> Result<()> {
    let client = member.postgres.connect().await.map_err(explain_missing)?;
    let changed = query(&client, &with_locales(CHANGED)).await?;
    if !changed.is_empty() {
        let changed = changed.join(", and in ");
        if !member.config.postgres.reindex_for_locales {
            return Err(Error::Refused(format!(
                "this machine differs from the one that wrote the database in {changed}: install \
                 the same versions of the C library, its locales and ICU, or read about \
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

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    fn arguments(given: &str) -> String {
        let command = Locale::augment_args(Command::new("init").no_binary_name(true));
        let matches = command.get_matches_from(given.split_whitespace());
        Locale::from_arg_matches(&matches).unwrap().initdb_arguments().join(" ")
    }

    #[test]
    fn each_option_falls_back_as_in_initdb() {
        for (given, provider, rest) in [
            ("", "libc", "C --lc-ctype=C.UTF-8"),
            ("--locale=de --lc-collate=C", "libc", "C --lc-ctype=de"),
            ("--icu-locale=sv", "icu", "C --lc-ctype=C.UTF-8 --icu-locale=sv"),
            ("--icu-locale=sv --locale=de", "icu", "de --lc-ctype=de --icu-locale=sv"),
            ("--locale-provider=icu --locale=sv", "icu", "C --lc-ctype=C.UTF-8 --icu-locale=sv"),
        ] {
            assert_eq!(
                arguments(given),
                format!("--locale-provider={provider} --lc-collate={rest}")
            );
        }
    }
}
