//! Turns the messages of `pgoutput` into SQL for the group. Values become literals, and take their columns' types.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use interlock_wire::Fields;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio_postgres::Client;

use crate::copy::is_of_scheduler;
use crate::destination::{Destination, Statement, check_inert, truncation};
use crate::truncations;

/// Whether the group's table is partitioned, its primary key, the columns that no update may set, and those
/// that it computes. Then each column of a unique index, and the schema of its equality. Then all columns,
/// and their types, or what a domain is made of.
const LAYOUT: &str = "
    SELECT relkind = 'p',
        ARRAY(SELECT attname::text FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid
              WHERE attrelid = c.oid AND contype = 'p' AND NOT condeferrable AND attnum = ANY (conkey)),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attidentity = 'a'),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> ''), keys, schemas,
        names, types
    FROM pg_class c, LATERAL (
        WITH RECURSIVE typed(name, type) AS (
            SELECT attname::text, atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
            UNION SELECT name, typbasetype FROM typed JOIN pg_type t ON t.oid = type AND typtype = 'd')
        SELECT array_agg(name), array_agg(format_type(type, -1))
        FROM typed JOIN pg_type t ON t.oid = type AND typtype <> 'd') typed(names, types), LATERAL (
        SELECT coalesce(array_agg(attname::text), '{}'), coalesce(array_agg(oprnamespace::regnamespace::text), '{}')
        FROM pg_index, unnest(indkey::int2[], indclass::oid[]) key(number, class), pg_attribute,
            pg_opclass, pg_amop, pg_operator
        WHERE indrelid = c.oid AND indisunique AND (attrelid, attnum) = (c.oid, number) AND pg_opclass.oid = class
          AND (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
          AND pg_operator.oid = amopopr AND oprname = '=') _(keys, schemas)
    WHERE oid = $1::text::regclass";

/// The tables that the old server has described, by their OIDs there. `None` is one that is not moved.
#[derive(Default)]
pub struct Tables(HashMap<u32, Option<Table>>);

struct Table {
    name: String,
    /// With `ONLY`, unless it is partitioned.
    alone: String,
    columns: Vec<Column>,
    /// It has no key that is wholly sent, so a row is found by all its values, and may have twins.
    is_keyless: bool,
    /// See [`truncations::lacks_rows_until`].
    lacks_rows_until: Option<u64>,
}

struct Column {
    name: String,
    type_name: String,
    identifies: bool,
    is_in_key: bool,
    is_fixed: bool,
    /// From version 18 on, a publication can send such a column.
    is_computed: bool,
    /// The type's own, which may be outside the search path.
    equality: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Value<'a> {
    Null,
    Unchanged,
    Text(&'a str),
}

impl Value<'_> {
    fn literal(self) -> String {
        if let Self::Text(text) = self { escape_literal(text) } else { "NULL".into() }
    }
}

fn text<'a>(fields: &mut Fields<'a>) -> Result<&'a str> {
    Ok(str::from_utf8(fields.string()?)?)
}

/// Reads a row, and the letter before it.
fn row<'a>(fields: &mut Fields<'a>) -> Result<Vec<Value<'a>>> {
    let (_letter, count) = (fields.byte()?, fields.u16()?);
    let value = |_| match fields.byte()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        _ => {
            let length = fields.u32()? as usize;
            Ok(Value::Text(str::from_utf8(fields.take(length)?)?))
        }
    };
    (0..count).map(value).collect()
}

fn list(items: impl Iterator<Item = String>, separator: &str) -> String {
    items.collect::<Vec<_>>().join(separator)
}

impl Tables {
    /// Takes in a Relation message.
    pub async fn describe(
        &mut self,
        mut fields: Fields<'_>,
        destination: &mut Destination,
    ) -> Result<()> {
        let oid = fields.u32()?;
        let (schema, table) = (text(&mut fields)?, text(&mut fields)?);
        if is_of_scheduler(schema, table) {
            self.0.insert(oid, None);
            return Ok(());
        }
        let name = [schema, table].map(escape_identifier).join(".");
        let has_whole_rows = fields.byte()? == b'f';
        let layout = destination
            .repeatably(async |group: &Client| Ok(group.query_one(LAYOUT, &[&name]).await?));
        let layout =
            layout.await.with_context(|| format!("the group must have the table {name}"))?;
        destination.repeatably(async |group| check_inert(group, &name).await).await?;
        let (key, fixed): (Vec<&str>, Vec<&str>) = (layout.get(1), layout.get(2));
        let (computed, indexed, schemas): (Vec<&str>, Vec<&str>, Vec<&str>) =
            (layout.get(3), layout.get(4), layout.get(5));
        let types: HashMap<&str, &str> =
            layout.get::<_, Vec<_>>(6).into_iter().zip(layout.get::<_, Vec<_>>(7)).collect();
        let count = fields.u16()?;
        let column = |_| anyhow::Ok((fields.byte()? == 1, text(&mut fields)?, fields.take(8)?));
        let sent: Vec<_> = (0..count).map(column).collect::<Result<_>>()?;
        let has_key = !key.is_empty() && key.iter().all(|it| sent.iter().any(|sent| sent.1 == *it));
        let is_keyless = has_whole_rows && !has_key;
        let column = |&(is_identity, column, _): &(bool, &str, _)| {
            let lacks = || format!("the group must have the column \"{column}\" of {name}");
            let schema = indexed.iter().zip(&schemas).find(|it| *it.0 == column);
            let is_in_key = if has_whole_rows { key.contains(&column) } else { is_identity };
            Ok(Column {
                name: escape_identifier(column),
                type_name: (*types.get(column).with_context(lacks)?).into(),
                identifies: is_keyless || is_in_key,
                is_in_key,
                is_fixed: fixed.contains(&column),
                is_computed: computed.contains(&column),
                equality: schema.map_or("=".into(), |(_, schema)| format!("OPERATOR({schema}.=)")),
            })
        };
        let columns = sent.iter().map(column).collect::<Result<_>>()?;
        let alone = if layout.get(0) { name.clone() } else { format!("ONLY {name}") };
        let lacks_rows_until = truncations::lacks_rows_until(&name, destination).await?;
        self.0.insert(oid, Some(Table { name, alone, columns, is_keyless, lacks_rows_until }));
        Ok(())
    }

    fn get(&self, fields: &mut Fields) -> Result<Option<&Table>> {
        let table = self.0.get(&fields.u32()?).context("the old server has not described a table");
        Ok(table?.as_ref())
    }

    /// The statement for a message of this kind in the commit at this address, unless its table is not moved.
    pub async fn statement(
        &self,
        kind: u8,
        commit: u64,
        mut fields: Fields<'_>,
        destination: &mut Destination,
    ) -> Result<Option<Statement>> {
        if kind == b'T' {
            let (count, _options) = (fields.u32()?, fields.byte()?);
            let tables: Result<Vec<_>> = (0..count).map(|_| self.get(&mut fields)).collect();
            let names = Vec::from_iter(tables?.into_iter().flatten().map(|it| it.alone.clone()));
            if names.is_empty() {
                return Ok(None);
            }
            return destination
                .repeatably(async |group| truncation(group, &names).await)
                .await
                .map(Some);
        }
        let Some(table) = self.get(&mut fields)? else { return Ok(None) };
        let first = row(&mut fields)?;
        let sql = match kind {
            b'I' => table.insert(&first),
            b'U' if fields.0.is_empty() => table.update(&first, &first),
            b'U' => table.update(&first, &row(&mut fields)?),
            b'D' => format!("DELETE FROM {} WHERE {}", table.alone, table.condition(&first)),
            _ => bail!("the old server has sent a message of the unknown kind {kind}"),
        };
        let may_miss = table.lacks_rows_until.is_some_and(|it| commit <= it);
        Ok(Some(Statement { sql, finds_in: Some(table.name.clone()), may_miss }))
    }
}

impl Table {
    fn insert(&self, new: &[Value]) -> String {
        let sent = self.columns.iter().zip(new).filter(|it| !it.0.is_computed);
        let names = list(sent.clone().map(|it| it.0.name.clone()), ", ");
        let values = list(sent.map(|it| it.1.literal()), ", ");
        format!("INSERT INTO {} ({names}) OVERRIDING SYSTEM VALUE VALUES ({values})", self.name)
    }

    fn update(&self, old: &[Value], new: &[Value]) -> String {
        let sent = self
            .columns
            .iter()
            .zip(new)
            .filter(|it| *it.1 != Value::Unchanged && !it.0.is_computed);
        let (fixed, settable): (Vec<_>, Vec<_>) = sent.partition(|it| it.0.is_fixed);
        let equal =
            |(column, value): (&Column, &Value)| format!("{} = {}", column.name, value.literal());
        let assignments = list(settable.into_iter().map(equal), ", ");
        // If the old server has drawn a new value for a fixed column, no row is found, and the move stops.
        let condition = list(fixed.into_iter().map(equal).chain([self.condition(old)]), " AND ");
        match assignments.is_empty() {
            true => format!("SELECT FROM {} WHERE {condition}", self.alone),
            false => format!("UPDATE {} SET {assignments} WHERE {condition}", self.alone),
        }
    }

    /// Finds the one row that had these values.
    fn condition(&self, old: &[Value]) -> String {
        let tests = self.columns.iter().zip(old).filter(|it| it.0.identifies);
        let tests = tests.map(|(Column { name, type_name, equality, is_in_key, .. }, value)| {
            let typed = format!("{}::{type_name}", value.literal());
            match value {
                Value::Null => format!("num_nulls({name}) = 1"),
                _ if *is_in_key => format!("{name}::{type_name} {equality} {typed}"),
                // Some types have no equality, and others hold different values equal.
                _ => format!(
                    "(num_nulls({name}), concat({name}) COLLATE \"C\") = (0, concat({typed}))"
                ),
            }
        });
        // The old server may have sent nothing of a key that it computes.
        let (tests, alone) = (list(tests.chain(["true".into()]), " AND "), &self.alone);
        match self.is_keyless {
            true => format!("ctid = (SELECT ctid FROM {alone} WHERE {tests} LIMIT 1) AND {tests}"),
            false => tests,
        }
    }
}
