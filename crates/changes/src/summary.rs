//! Says in a line what a write set changes, without quoting any of its data.

use std::collections::BTreeMap;

use crate::{Change, Row, stream};

/// Further kinds of change are only counted.
const ITEMS_MAX: usize = 8;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Item<'a> {
    /// With its schema.
    table: Option<(&'a str, &'a str)>,
    what: &'static str,
}

/// Describes the `changes` of a write set, as in `2 inserts in public.seat, 1 notification`.
pub fn summarize(changes: &[u8]) -> String {
    let mut counts = BTreeMap::<Item, u64>::new();
    let mut count = |table, what| *counts.entry(Item { table, what }).or_default() += 1;
    for change in Change::read_all(changes) {
        match change {
            Ok(Change::Rows(rows)) => {
                let table = Some((rows.schema, rows.table));
                stream::read(rows.rows).flatten().filter_map(kind).for_each(|it| count(table, it));
            }
            Ok(Change::Schema(_)) => count(None, "schema change"),
            Ok(Change::Sequence(_)) => count(None, "sequence change"),
            Ok(Change::Notify(_)) => count(None, "notification"),
            Ok(Change::Terminate(_)) => count(None, "termination"),
            _ => count(None, "unknown change"),
        }
    }
    let describe = |(&Item { table, what }, &count): (&Item, &u64)| {
        let place = table.map(|(schema, table)| format!(" in {schema}.{table}"));
        format!("{count} {what}{}{}", if count == 1 { "" } else { "s" }, place.unwrap_or_default())
    };
    let mut items: Vec<_> = counts.iter().take(ITEMS_MAX).map(describe).collect();
    if counts.len() > ITEMS_MAX {
        items.push(format!("and {} more kinds of change", counts.len() - ITEMS_MAX));
    }
    if items.is_empty() { "no change".into() } else { items.join(", ") }
}

fn kind(row: Row) -> Option<&'static str> {
    match row {
        Row::Insert(_) => Some("insert"),
        Row::Update { .. } => Some("update"),
        Row::Delete { .. } => Some("delete"),
        _ => None,
    }
}
