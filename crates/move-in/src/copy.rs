//! The first copy: all published tables, as of the snapshot at which the move's slot begins.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use tokio_postgres::Client;

use crate::connect::Server;
use crate::destination::{Destination, Stage, Statement, Work, check_inert, truncation};
use crate::replication::{begin_at_new_slot, drop_slot};
use crate::{checks, truncations};

/// Rows are committed in chunks of about this size. One is kept in memory until it has committed.
const CHUNK_BYTES: usize = 8 << 20;

/// Whether a table is one of pg_cron's. Were those moved, each job would run on both sides.
pub fn is_of_scheduler(schema: &str, table: &str) -> bool {
    schema == "cron" && ["job", "job_run_details", "interlock_firing"].contains(&table)
}

/// A published table. All its parts are SQL.
pub struct Table {
    pub name: String,
    /// With `ONLY`, unless it is partitioned.
    pub alone: String,
    pub columns: String,
    /// The bare names of those that each side computes for itself.
    pub generated: Vec<String>,
    pub filter: String,
}

pub async fn published_tables(old: &Client, publication: &str) -> Result<Vec<Table>> {
    let sql = "SELECT FROM pg_publication
               WHERE pubname = $1 AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)";
    ensure!(
        old.execute(sql, &[&publication]).await? == 0,
        "the publication \"{publication}\" must publish insert, update, delete and truncate"
    );
    // Before version 15, the view has no lists of columns and no filters.
    let sql = "
        SELECT name, CASE relkind WHEN 'p' THEN name ELSE 'ONLY ' || name END,
            (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
             WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
               AND (to_jsonb(t)->'attnames' ? attname::text) IS NOT FALSE),
            coalesce(to_jsonb(t)->>'rowfilter', 'true'), schemaname::text, tablename::text,
            ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
        FROM pg_publication_tables t, format('%I.%I', schemaname, tablename) name, pg_class c, pg_namespace n
        WHERE (pubname, schemaname, tablename, n.oid) = ($1, nspname, relname, relnamespace) ORDER BY name";
    let mut rows = old.query(sql, &[&publication]).await?;
    rows.retain(|row| !is_of_scheduler(row.get(4), row.get(5)));
    ensure!(
        !rows.is_empty(),
        "the old server has no publication \"{publication}\" with a table in it"
    );
    let tables = rows.iter().map(|row| {
        let (name, columns): (String, Option<_>) = (row.get(0), row.get(2));
        let columns =
            columns.with_context(|| format!("cannot move {name}, which has no column"))?;
        Ok(Table { name, alone: row.get(1), columns, generated: row.get(6), filter: row.get(3) })
    });
    tables.collect()
}

/// Returns the tables that an extension has filled. The old server's rows replace theirs.
pub async fn check_ready<'a>(group: &Client, tables: &'a [Table]) -> Result<Vec<&'a Table>> {
    let is_of_extension = "SELECT FROM pg_depend
        WHERE (classid, objid, deptype) = ('pg_class'::regclass::oid, $1::text::regclass::oid, 'e')";
    let mut filled = Vec::new();
    for table @ Table { name, alone, columns, .. } in tables {
        let rows = group
            .execute(&format!("SELECT FROM (SELECT {columns} FROM {alone} LIMIT 1) _"), &[])
            .await;
        let rows = rows.with_context(|| format!("the group must have the table {name} first"))?;
        if rows > 0 {
            let may = group.execute(is_of_extension, &[name]).await? > 0;
            ensure!(may, "cannot move into {name}, which has rows already");
            filled.push(table);
        }
        check_inert(group, name).await?;
    }
    Ok(filled)
}

/// Copies all tables from the start. The snapshot of any earlier try has gone with its process.
pub async fn all(old: &Server, tables: &[Table], destination: &mut Destination) -> Result<()> {
    let reader = old.connect().await?;
    drop_slot(&reader, &destination.slot).await?;
    // Only what an earlier try has found empty may be emptied again.
    let emptying = async |group: &Client| {
        let sql = "SELECT ARRAY(TABLE interlock_move.tables) || '{interlock_move.tables}'";
        truncation(group, &group.query_one(sql, &[]).await?.get::<_, Vec<_>>(0)).await
    };
    let emptying = destination.repeatably(emptying).await?;
    destination.commit(Work::Statements(&[emptying]), Stage::Copying).await?;
    let filled = destination.repeatably(async |group| check_ready(group, tables).await).await?;
    let note = |it: &Table| {
        let name = postgres_protocol::escape::escape_literal(&it.alone);
        Statement::new(format!("INSERT INTO interlock_move.tables VALUES ({name})"))
    };
    let mut statements = checks::set_aside(&reader, destination).await?;
    statements.extend(filled.iter().map(|it| Statement::new(format!("DELETE FROM {}", it.alone))));
    statements.extend(tables.iter().map(note));
    destination.commit(Work::Statements(&statements), Stage::Copying).await?;

    let lsn = begin_at_new_slot(old, &destination.slot, &reader).await?;
    for table in tables {
        let rows = copy(&reader, table, destination).await.with_context(|| table.name.clone())?;
        if truncations::may_hide_rows(&reader, table).await? {
            let note = truncations::note(old, table).await?;
            destination.commit(Work::Statements(&note), Stage::Copying).await?;
        }
        println!("Copied {rows} rows of {}.", table.name);
    }
    let checks = checks::put_back(destination).await?;
    destination.commit(Work::Statements(&checks), Stage::Following { lsn, changes: 0 }).await
}

async fn copy(reader: &Client, table: &Table, destination: &mut Destination) -> Result<u64> {
    let Table { name, alone, columns, filter, .. } = table;
    let read = format!("COPY (SELECT {columns} FROM {alone} WHERE {filter}) TO STDOUT");
    let write = format!("COPY {name} ({columns}) FROM STDIN");
    // PostgreSQL sends each row as one message.
    let (mut rows, mut chunk, mut count) = (pin!(reader.copy_out(&read).await?), Vec::new(), 0);
    loop {
        let row = rows.try_next().await?;
        chunk.extend_from_slice(row.as_deref().unwrap_or_default());
        if chunk.len() >= CHUNK_BYTES || row.is_none() && !chunk.is_empty() {
            destination.commit(Work::Copy(&write, &chunk), Stage::Copying).await?;
            chunk.clear();
        }
        if row.is_none() {
            return Ok(count);
        }
        count += 1;
    }
}
