//! Tables that the old server truncates between a snapshot and their reading. They look empty to that snapshot.
//!
//! The first copy then lacks rows, and the changes up to the `TRUNCATE` may miss them. Nothing is lost by that, since it
//! removes them all. A comparison leaves such a table to the finish.

use anyhow::Result;
use postgres_protocol::escape::escape_literal;
use tokio_postgres::Client;

use crate::connect::Server;
use crate::copy::Table;
use crate::destination::{Destination, Statement};
use crate::follow::end_of_commits;

/// Whether a table that `reader` has read, and so has locked, has another file than in its snapshot.
/// That is also so after a `VACUUM FULL`.
pub async fn may_hide_rows(reader: &Client, table: &Table) -> Result<bool> {
    let sql = "SELECT FROM pg_class WHERE relfilenode <> pg_relation_filenode(oid)
               AND oid = ANY ($1::text::regclass || ARRAY(SELECT relid FROM pg_partition_tree($1::text::regclass)))";
    Ok(reader.execute(sql, &[&table.name]).await? > 0)
}

/// Statements that note that this table has been truncated by now.
pub async fn note(old: &Server, table: &Table) -> Result<[Statement; 2]> {
    let (name, lsn) = (escape_literal(&table.name), end_of_commits(old).await?.cast_signed());
    let create = "CREATE TABLE IF NOT EXISTS interlock_move.truncations (name text, lsn int8)";
    let insert = format!("INSERT INTO interlock_move.truncations VALUES ({name}, {lsn})");
    Ok([create.into(), insert].map(Statement::new))
}

/// The address up to which the old server's commits may change rows of this table that the copy has not seen.
pub async fn lacks_rows_until(table: &str, destination: &mut Destination) -> Result<Option<u64>> {
    let is_noted = "SELECT WHERE to_regclass('interlock_move.truncations') IS NOT NULL";
    let sql = "SELECT max(lsn) FROM interlock_move.truncations WHERE to_regclass(name) = $1::text::regclass";
    let ask = async |group: &Client| match group.execute(is_noted, &[]).await? {
        0 => Ok(None),
        _ => Ok(group.query_one(sql, &[&table]).await?.get::<_, Option<i64>>(0)),
    };
    Ok(destination.repeatably(ask).await?.map(i64::cast_unsigned))
}
