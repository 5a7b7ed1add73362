//! The format of `test_decoding`: a line of text for each change.

use std::rc::Rc;

use interlock_changes::history::LogicalMessage;
use rustc_hash::FxHashMap;

use super::{Options, Output, Plugin, Truncation};
use crate::record::{Action, Row, Value};
use crate::table::{Notation, Table};
use crate::{Database, Result};

struct TestDecoding {
    includes_xids: bool,
    includes_timestamp: bool,
    is_binary: bool,
    labels: FxHashMap<u32, Labels>,
}

/// What stands for a table, and before each of its values.
struct Labels {
    table: Rc<Table>,
    name: String,
    columns: Vec<(String, Notation)>,
}

pub fn start(options: &mut Options) -> Result<Box<dyn Plugin>> {
    options.ignore(&["skip-empty-xacts", "only-local", "include-rewrites", "stream-changes"]);
    Ok(Box::new(TestDecoding {
        includes_xids: options.flag("include-xids", true)?,
        includes_timestamp: options.flag("include-timestamp", false)?,
        is_binary: options.flag("force-binary", false)?,
        labels: FxHashMap::default(),
    }))
}

impl TestDecoding {
    fn boundary(&self, word: &str, out: &Output) -> String {
        if self.includes_xids { format!("{word} {}", out.transaction.xid()) } else { word.into() }
    }

    fn labels(&mut self, table: &Rc<Table>, database: &mut dyn Database) -> &Labels {
        let oid = table.relation.oid;
        if self.labels.get(&oid).is_none_or(|it| !Rc::ptr_eq(&it.table, table)) {
            self.labels.insert(oid, Labels::of(table, database));
        }
        &self.labels[&oid]
    }
}

impl Plugin for TestDecoding {
    fn begin(&mut self, out: &mut Output) {
        out.send(self.boundary("BEGIN", out));
    }

    fn row(&mut self, table: &Rc<Table>, row: Row, out: &mut Output) -> Result<()> {
        let labels = self.labels(table, out.database);
        let mut line = format!("table {}: {}:", labels.name, row.action.name());
        match (&row.old, row.action) {
            (Some(old), Action::Update) => {
                line += " old-key:";
                labels.put(&mut line, old, false);
                line += " new-tuple:";
            }
            (Some(old), _) => labels.put(&mut line, old, false),
            (None, Action::Delete) => line += " (no-tuple-data)",
            (None, _) => {}
        }
        row.new.iter().for_each(|new| labels.put(&mut line, new, true));
        out.send(line);
        Ok(())
    }

    fn truncate(&mut self, truncation: &Truncation, out: &mut Output) -> Result<()> {
        let names = truncation.tables.iter().map(|it| self.labels(it, out.database).name.clone());
        let names = names.collect::<Vec<_>>().join(", ");
        let flags = match (truncation.restarts_identity, truncation.cascades) {
            (false, false) => "(no-flags)",
            (true, false) => "restart_seqs",
            (false, true) => "cascade",
            (true, true) => "restart_seqs cascade",
        };
        out.send(format!("table {names}: TRUNCATE: {flags}"));
        Ok(())
    }

    fn message(&mut self, message: LogicalMessage, out: &mut Output) -> Result<()> {
        let LogicalMessage { is_transactional, prefix, content } = message;
        let (flag, size) = (u8::from(is_transactional), content.len());
        let head = format!("message: transactional: {flag} prefix: {prefix}, sz: {size} content:");
        out.send([head.as_bytes(), content].concat());
        Ok(())
    }

    fn commit(&mut self, out: &mut Output) {
        let mut line = self.boundary("COMMIT", out);
        if self.includes_timestamp {
            line += &format!(" (at {})", out.timestamp());
        }
        out.send(line);
    }

    fn is_binary(&self) -> bool {
        self.is_binary
    }
}

impl Labels {
    fn of(table: &Rc<Table>, database: &mut dyn Database) -> Self {
        let relation = &table.relation;
        let name = [&relation.schema, &relation.name].map(|it| database.quote(it)).join(".");
        let columns = relation.columns.iter().map(|it| {
            (format!(" {}[{}]:", database.quote(&it.name), it.names().plain), it.notation())
        });
        Self { table: table.clone(), name, columns: columns.collect() }
    }

    fn put(&self, line: &mut String, values: &[Value], has_nulls: bool) {
        let columns = self.columns.iter().zip(values);
        for ((label, notation), value) in columns.filter(|it| has_nulls || *it.1 != Value::Null) {
            *line += label;
            match (*value, notation) {
                (Value::Null, _) => *line += "null",
                (Value::Unchanged, _) => *line += "unchanged-toast-datum",
                (Value::Text(text), Notation::Number) => *line += text,
                (Value::Text("t"), Notation::Boolean) => *line += "true",
                (Value::Text(_), Notation::Boolean) => *line += "false",
                (Value::Text(text), Notation::Bits) => line.extend(["B'", text, "'"]),
                (Value::Text(text), _) => line.extend(["'", &text.replace('\'', "''"), "'"]),
            }
        }
    }
}
