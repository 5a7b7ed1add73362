//! Says in a line what a write set changes, without quoting any of its data.

use std::collections::BTreeMap;
use std::fmt;

use crate::schema::Schema;
use crate::{Change, Row, stream};

/// Further kinds of change are only counted.
const ITEMS_MAX: usize = 8;

/// Counts changes, and reads like `1 notification, 2 inserts in public.seat`.
#[derive(Default)]
pub struct Summary(BTreeMap<Item, u64>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Item {
    /// Empty, or the words that name the table.
    place: String,
    what: &'static str,
}

impl Summary {
    /// Counts some whole changes of a write set.
    pub fn add(&mut self, changes: &[u8]) {
        for change in Change::read_all(changes) {
            let what = match change {
                Ok(Change::Rows(rows)) => {
                    let place = format!(" in {}.{}", rows.schema, rows.table);
                    let kinds = stream::read(rows.rows).flatten().filter_map(kind);
                    kinds.for_each(|what| self.count(&place, what));
                    continue;
                }
                Ok(Change::Schema(Schema::Truncate(table))) => {
                    self.count(&format!(" in {table}"), "truncation");
                    continue;
                }
                Ok(Change::Schema(_)) => "schema change",
                Ok(Change::Sequence(_) | Change::LockedSequence(_)) => "sequence change",
                Ok(Change::Notify(_)) => "notification",
                Ok(Change::NotifiedBy(_) | Change::History(_)) => continue,
                Ok(Change::Terminate(_)) => "termination",
                _ => "other change",
            };
            self.count("", what);
        }
    }

    fn count(&mut self, place: &str, what: &'static str) {
        *self.0.entry(Item { place: place.to_owned(), what }).or_default() += 1;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(Item { place, what }, &count): (&Item, &u64)| {
            format!("{count} {what}{}{place}", if count == 1 { "" } else { "s" })
        };
        let mut items: Vec<_> = self.0.iter().take(ITEMS_MAX).map(describe).collect();
        if self.0.len() > ITEMS_MAX {
            items.push(format!("and {} more kinds of change", self.0.len() - ITEMS_MAX));
        }
        f.write_str(&if items.is_empty() { "no change".into() } else { items.join(", ") })
    }
}

fn kind(row: Row) -> Option<&'static str> {
    match row {
        Row::Insert(_) => Some("insert"),
        Row::Update { .. } => Some("update"),
        Row::Delete { .. } => Some("delete"),
        _ => None,
    }
}
