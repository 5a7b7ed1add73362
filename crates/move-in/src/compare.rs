//! Compares each table's rows on the two sides.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join;
use postgres_protocol::escape::escape_literal;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::connect::Server;
use crate::copy::Table;
use crate::destination::{Destination, Statement, Work};
use crate::follow::{self, Until};
use crate::replication::begin_at_new_slot;
use crate::{stray_writes, truncations};

/// How many rows there are, and a sum of their hashes, which does not depend on their order.
async fn digest(client: &Client, columns: &str, rows: &str) -> Result<[Option<String>; 2]> {
    let hash = format!("encode(sha256(convert_to(ROW({columns})::text, 'UTF8')), 'hex')");
    let sql = format!(
        "SET LOCAL timezone = UTC; SELECT count(*), sum(('x' || left({hash}, 16))::bit(64)::int8) FROM {rows}"
    );
    let digest = client.simple_query(&sql).await?.into_iter().find_map(|it| match it {
        SimpleQueryMessage::Row(row) => Some([0, 1].map(|at| row.get(at).map(Into::into))),
        _ => None,
    });
    digest.context("an aggregate gave no row")
}

/// Compares while the old server is written: the group stays at one of its snapshots meanwhile.
pub async fn under_load(
    old: &Server,
    publication: &str,
    tables: &[Table],
    destination: &mut Destination,
) -> Result<()> {
    note("NULL", destination).await?;
    stray_writes::watch(tables, destination).await?;
    let reader = old.connect().await?;
    let slot = format!("interlock_compare_{:x} TEMPORARY", rand::random::<u64>());
    let lsn = begin_at_new_slot(old, &slot, &reader).await?;
    let sources = sources(&reader, tables).await?;
    follow::changes(old, publication, destination, Until::Exactly(lsn)).await?;
    println!("Comparing the rows.");
    let (mut compared, mut differences) = (Vec::new(), String::new());
    for (table, source) in tables.iter().zip(sources) {
        match difference(&reader, table, destination).await? {
            None => compared.push(escape_literal(&source)),
            Some(_) if truncations::may_hide_rows(&reader, table).await? => {
                println!("{} was truncated meanwhile, and is left to --finish.", table.name);
            }
            Some(difference) => differences += &difference,
        }
    }
    refuse(&differences)?;
    note(&format!("ARRAY[{}]::text[]", compared.join(", ")), destination).await?;
    println!(
        "The rows agree, and --finish will compare only the tables that are changed in other ways."
    );
    Ok(())
}

/// For each table, what is moved of it, and the versions of its definition and of the publications. A change to
/// any of those can change rows that are not sent, so an earlier comparison then says nothing.
async fn sources(old: &Client, tables: &[Table]) -> Result<Vec<String>> {
    let sql = "
        SELECT concat(source, ' ', md5(concat(
            (SELECT string_agg(concat_ws(' ', c.oid, c.xmin, a.xmin), ',' ORDER BY c.oid, attnum)
             FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
             WHERE c.oid = ANY (name::regclass || ARRAY(SELECT relid FROM pg_partition_tree(name::regclass)))),
            ARRAY(SELECT xmin FROM pg_publication ORDER BY oid),
            ARRAY(SELECT objid FROM pg_depend WHERE refclassid = 'pg_publication'::regclass ORDER BY 1))))
        FROM unnest($1::text[], $2::text[]) WITH ORDINALITY _(name, source, number) ORDER BY number";
    let moved = |it: &Table| format!("SELECT {} FROM {} WHERE {}", it.columns, it.alone, it.filter);
    let (names, moved): (Vec<_>, Vec<_>) = tables.iter().map(|it| (&it.name, moved(it))).unzip();
    Ok(old.query(sql, &[&names, &moved]).await?.iter().map(|it| it.get(0)).collect())
}

async fn note(compared: &str, destination: &mut Destination) -> Result<()> {
    let sql = format!("UPDATE interlock_move.progress SET compared = {compared}");
    destination.commit(Work::Statements(&[Statement::new(sql)]), destination.stage).await
}

/// Compares the tables for which [`under_load`] does not speak.
pub async fn the_rest(old: &Client, tables: &[Table], destination: &mut Destination) -> Result<()> {
    let sql = "SELECT coalesce(compared, '{}') FROM interlock_move.progress";
    let compared: Vec<String> =
        destination.repeatably(async |group| Ok(group.query_one(sql, &[]).await?.get(0))).await?;
    let untouched = stray_writes::untouched(tables, destination).await?;
    let sources = tables.iter().zip(sources(old, tables).await?);
    let rest =
        sources.filter(|(it, source)| !(compared.contains(source) && untouched.contains(&it.name)));
    rows(old, rest.map(|it| it.0), destination).await
}

/// The group must have exactly the commits that `old` sees.
pub async fn rows(
    old: &Client,
    tables: impl Iterator<Item = &Table>,
    destination: &mut Destination,
) -> Result<()> {
    let mut differences = String::new();
    for table in tables {
        differences.extend(difference(old, table, destination).await?);
    }
    refuse(&differences)
}

/// A line that says how a table differs, if it does.
async fn difference(
    old: &Client,
    Table { name, alone, columns, generated, filter }: &Table,
    destination: &mut Destination,
) -> Result<Option<String>> {
    // The group may have partitioned a table that the old server has not, or lack a generated column.
    let sql = "SELECT CASE relkind WHEN 'p' THEN '' ELSE 'ONLY' END,
                   (SELECT coalesce(string_agg(', ' || quote_ident(attname), '' ORDER BY attnum), '')
                    FROM pg_attribute WHERE attrelid = oid AND attname::text = ANY ($2))
               FROM pg_class WHERE oid = $1::text::regclass";
    let layout =
        destination.repeatably(async |group| Ok(group.query_one(sql, &[name, generated]).await?));
    let layout = layout.await.with_context(|| format!("could not compare {name}"))?;
    let (only, generated): (&str, &str) = (layout.get(0), layout.get(1));
    let (columns, published) =
        (&format!("{columns}{generated}"), format!("{alone} WHERE {filter}"));
    let moved = destination
        .at_length(async |group| digest(group, columns, &format!("{only} {name}")).await);
    let both = try_join(digest(old, columns, &published), moved).await;
    let (there, here) = both.with_context(|| format!("could not compare {name}"))?;
    Ok((there != here).then(|| match (there, here) {
        ([Some(there), _], [Some(here), _]) if there != here => {
            format!("\n  {name} has {there} rows there, and {here} in the group")
        }
        _ => format!("\n  {name} has other values in the group"),
    }))
}

fn refuse(differences: &str) -> Result<()> {
    ensure!(
        differences.is_empty(),
        "the group does not have what the old server has:{differences}\n\
         Keep the application on the old server, and run the command with --start-over."
    );
    Ok(())
}
