//! Finds what the old server has, and the group would not have after the move.

use std::collections::BTreeSet;

use anyhow::Result;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::connect::Server;
use crate::copy::Table;

/// Given the names of the tables that are moved. The schema `interlock` is another group's own.
const DATA: &str = "
    WITH relation AS (
        SELECT c.*, format('%I.%I', nspname, relname) AS name
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'interlock') AND relpersistence <> 't'),
    moved AS (
        SELECT oid FROM relation WHERE name = ANY ($1)
        UNION SELECT relid FROM relation, pg_partition_tree(oid) WHERE name = ANY ($1) AND relkind = 'p')
    SELECT CASE WHEN relkind = 'm' THEN 'the rows of the materialized view '
                WHEN name = 'cron.job' THEN 'the scheduled jobs in '
                WHEN relpersistence = 'u' THEN 'the rows of the unlogged table '
                ELSE 'the rows of the table ' END || name
    FROM relation WHERE relkind = 'm' AND relispopulated
        OR relkind = 'r' AND (relpersistence = 'u' OR oid NOT IN (TABLE moved))
    UNION ALL SELECT count(*) || ' large objects' FROM pg_largeobject_metadata HAVING count(*) > 0
    ORDER BY 1";

const COLUMNS: &str = "
    SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''";

/// The settings that change what a statement means, and those that an application keeps in its database.
const SETTINGS: &str = "
    SELECT unnest('{timezone, timezone_abbreviations, datestyle, intervalstyle, lc_monetary, lc_numeric, lc_time,
        default_text_search_config, search_path, standard_conforming_strings, array_nulls, transform_null_equals,
        bytea_output, xmlbinary, xmloption, default_transaction_isolation, statement_timeout, lock_timeout}'::text[])
    UNION SELECT name FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
    WHERE setrole = 0 AND setdatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND name LIKE '%.%' AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings)";

/// Those that an application keeps in the server's files. Usually only a superuser may list them.
const FILE_SETTINGS: &str = "
    SELECT DISTINCT name FROM pg_file_settings
    WHERE name LIKE '%.%' AND name NOT LIKE 'interlock.%' AND lower(name) NOT IN (SELECT lower(name) FROM pg_settings)";

/// The database's order of text, and its classes of characters. The columns differ between versions.
const LOCALE: &str = "
    SELECT CASE provider WHEN 'i' THEN 'ICU ' || locale || coalesce(' ' || rules, '') WHEN 'b' THEN locale ELSE datcollate END,
           CASE provider WHEN 'i' THEN 'ICU ' || locale WHEN 'b' THEN locale ELSE datctype END
    FROM (SELECT datcollate::text, datctype::text, it->>'datlocprovider' AS provider, it->>'daticurules' AS rules,
                 coalesce(it->>'datlocale', it->>'daticulocale') AS locale
          FROM pg_database d, to_jsonb(d) it WHERE datname = current_database()) _";

/// A phrase for each thing.
pub async fn list(old: &Server, group: &Server, tables: &[Table]) -> Result<Vec<String>> {
    let mut list = data(&old.connect().await?, tables).await?;
    let (old, group) = (old.connect_unchanged().await?, group.connect_unchanged().await?);
    list.extend(locale(&old, &group).await?);
    list.extend(settings(&old, &group).await?);
    Ok(list)
}

async fn data(old: &Client, tables: &[Table]) -> Result<Vec<String>> {
    let names = Vec::from_iter(tables.iter().map(|it| &it.name));
    let mut list = Vec::from_iter(old.query(DATA, &[&names]).await?.iter().map(|it| it.get(0)));
    let all_columns = old.prepare(COLUMNS).await?;
    for Table { name, columns, filter, .. } in tables {
        if filter != "true" {
            list.push(format!("the rows of {name} that the publication filters out"));
        }
        if old.query_one(&all_columns, &[name]).await?.get::<_, &str>(0) != columns {
            list.push(format!("the columns of {name} that the publication does not list"));
        }
    }
    Ok(list)
}

/// One spelling for the names of a locale.
fn spelling(locale: &str) -> String {
    locale.to_lowercase().replace("utf-8", "utf8").replace("posix", "c")
}

/// Likewise, where only order and formats matter. In those, C.UTF-8 is C.
fn conventions(locale: &str) -> String {
    Some(spelling(locale)).filter(|it| it != "c.utf8").unwrap_or("c".into())
}

async fn locale(old: &Client, group: &Client) -> Result<Vec<String>> {
    let (old, group) = (old.query_one(LOCALE, &[]).await?, group.query_one(LOCALE, &[]).await?);
    let differs = |column: usize, what: &str, meaning: fn(&str) -> String| {
        let (there, here): (&str, &str) = (old.get(column), group.get(column));
        (meaning(there) != meaning(here)).then(|| {
            format!(
                "the {what} {there}, for which the group has {here} (see interlock init --locale)"
            )
        })
    };
    let both = [differs(0, "collation", conventions), differs(1, "character classes of", spelling)];
    Ok(both.into_iter().flatten().collect())
}

/// The same for values of a setting that mean the same.
fn meaning(name: &str, value: &str) -> String {
    match (name, value.trim_start_matches("Etc/")) {
        ("timezone", "UTC" | "GMT" | "UCT" | "Universal" | "Zulu") => "UTC".into(),
        ("lc_monetary" | "lc_numeric" | "lc_time", _) => conventions(value),
        ("default_text_search_config", _) => value.trim_start_matches("pg_catalog.").into(),
        ("search_path", _) => value.replace(", ", ","),
        _ => value.into(),
    }
}

async fn settings(old: &Client, group: &Client) -> Result<Vec<String>> {
    let database = group.query_one("SELECT current_database()::text", &[]).await?;
    let (database, mut list) = (escape_identifier(database.get(0)), Vec::new());
    let mut rows = old.query(SETTINGS, &[]).await?;
    match old.query(FILE_SETTINGS, &[]).await {
        Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {}
        in_files => rows.extend(in_files?),
    }
    for name in BTreeSet::<&str>::from_iter(rows.iter().map(|it| it.get(0))) {
        let sql = "SELECT coalesce(current_setting($1, true), '')";
        let there: String = old.query_one(sql, &[&name]).await?.get(0);
        let here: String = group.query_one(sql, &[&name]).await?.get(0);
        if meaning(name, &there) != meaning(name, &here) {
            // In quotes, a path would be one schema's name.
            let is_path = name == "search_path" && there != "\"\"";
            let value = if is_path { there } else { escape_literal(&there) };
            list.push(format!(
                "the setting {name} (in the group, run ALTER DATABASE {database} SET {name} = {value})"
            ));
        }
    }
    Ok(list)
}
