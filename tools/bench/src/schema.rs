//! Gives the benchmark a schema of its own, and drops nothing that it did not make.

use anyhow::{Context, Result, ensure};
use tokio_postgres::Client;

use crate::railway::execute;

/// The comment by which a later run knows the schema for a benchmark's.
const MARK: &str = "Made by interlock bench, whose next run replaces it.";

/// Drops all that any workload or scenario creates. Without `CASCADE`, anything else in the schema,
/// or that depends on these, is an error.
const DROP_OWN: &str = "
    DROP MATERIALIZED VIEW IF EXISTS takings;
    DROP TABLE IF EXISTS fare, seat, booking, payment, seat_map, pulse, ticket, account, posting,
        quota, payment_now, payment_old, ledger, archive;
    DROP ROUTINE IF EXISTS sell, backfill";

/// A name that no role has. `"$user"` is on every search path, so that role's tables would be
/// created among ours, and ours would hide its own.
pub async fn choose_name(client: &Client) -> Result<String> {
    let mut name = "tollgate".to_owned();
    while client.query_opt("SELECT FROM pg_roles WHERE rolname = $1", &[&name]).await?.is_some() {
        name += "_bench";
    }
    Ok(name)
}

/// Replaces an earlier run's schema with a new one. It must be all of the client's search path.
pub async fn replace(client: &Client, name: &str) -> Result<()> {
    let survey = "SELECT obj_description(n.oid, 'pg_namespace'),
                      EXISTS (SELECT FROM pg_extension WHERE (extname, extnamespace) = ('btree_gist', n.oid))
                  FROM pg_namespace n WHERE nspname = $1";
    if let Some(found) = client.query_opt(survey, &[&name]).await? {
        ensure!(
            found.get::<_, Option<&str>>(0) == Some(MARK),
            "cannot replace schema \"{name}\", which is not marked as a benchmark's; rename it, \
             or drop it if it is"
        );
        let extension = if found.get(1) { "DROP EXTENSION btree_gist" } else { "" };
        let dropped =
            execute(client, &format!("{DROP_OWN}; {extension}; DROP SCHEMA {name}")).await;
        dropped.with_context(|| format!("could not drop the last run's schema \"{name}\""))?;
    }
    let tables = include_str!("schema.sql");
    execute(
        client,
        &format!("CREATE SCHEMA {name}; COMMENT ON SCHEMA {name} IS '{MARK}'; {tables}"),
    )
    .await
}
