//! Compares each table's rows on the two sides. Nobody may write meanwhile.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join;
use tokio_postgres::Client;

use crate::copy::Table;
use crate::destination::Destination;

/// How many rows there are, and a sum of their hashes, which does not depend on their order.
async fn digest(client: &Client, columns: &str, rows: &str) -> Result<(i64, Option<String>)> {
    let hash = format!("encode(sha256(convert_to(ROW({columns})::text, 'UTF8')), 'hex')");
    let sql =
        format!("SELECT count(*), sum(('x' || left({hash}, 16))::bit(64)::int8)::text FROM {rows}");
    let row = client.query_one(&sql, &[]).await?;
    Ok((row.get(0), row.get(1)))
}

pub async fn rows(old: &Client, tables: &[Table], destination: &mut Destination) -> Result<()> {
    let mut differences = String::new();
    for Table { name, alone, columns, filter } in tables {
        let published = format!("{alone} WHERE {filter}");
        let moved = destination.at_length(async |group| {
            // The group may have partitioned a table that the old server has not.
            let sql = "SELECT FROM pg_class WHERE oid = $1::text::regclass AND relkind = 'p'";
            let only = if group.execute(sql, &[name]).await? == 0 { "ONLY" } else { "" };
            digest(group, columns, &format!("{only} {name}")).await
        });
        let both = try_join(digest(old, columns, &published), moved).await;
        let (there, here) = both.with_context(|| format!("could not compare {name}"))?;
        if there.0 != here.0 {
            differences +=
                &format!("\n  {name} has {} rows there, and {} in the group", there.0, here.0);
        } else if there != here {
            differences += &format!("\n  {name} has other values in the group");
        }
    }
    ensure!(
        differences.is_empty(),
        "the group does not have what the old server has:{differences}\n\
         Keep the application on the old server, and run the command with --start-over."
    );
    Ok(())
}
