//! Format 2 of wal2json: an object for each change.

use std::rc::Rc;

use interlock_changes::history::LogicalMessage;

use super::{Fields, Settings, default_of, fields, identity, primary_key, quoted, quoted_type};
use crate::plugins::{Output, Plugin, Truncation};
use crate::record::{Action, Row};
use crate::table::{Relation, Table};
use crate::{Database, Result};

pub struct ByRow(pub(super) Settings);

/// How much is said about each column in a list.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Detail {
    Type,
    Value,
    Definition,
}

/// Adds to an object that has a member already.
fn put(object: &mut String, name: &str, value: &str) {
    object.extend([",\"", name, "\":", value]);
}

impl ByRow {
    /// An object with the members that every message has, and without its closing brace.
    fn open(&self, action: &str, out: &mut Output) -> String {
        // A message outside any transaction has none of them.
        let is_lone = action == "M" && out.transaction.has_ended;
        let known = |value: String| if is_lone { "null".into() } else { value };
        let mut object = ["{\"action\":\"", action, "\""].concat();
        if self.0.xids {
            put(&mut object, "xid", &known(out.transaction.xid().to_string()));
        }
        if self.0.timestamp {
            put(&mut object, "timestamp", &known(quoted(&out.timestamp())));
        }
        if self.0.origin {
            put(&mut object, "origin", &known("0".into()));
        }
        object
    }

    fn open_with_lsn(&self, action: &str, out: &mut Output) -> String {
        let mut object = self.open(action, out);
        if self.0.lsn {
            put(&mut object, "lsn", &format!("\"{}\"", out.transaction.current()));
        }
        object
    }

    fn open_change(&self, action: Action, relation: &Relation, out: &mut Output) -> String {
        let mut object = self.open_with_lsn(action.initial(), out);
        if self.0.schemas {
            put(&mut object, "schema", &quoted(&relation.schema));
        }
        put(&mut object, "table", &quoted(&relation.name));
        object
    }

    fn send_boundary(&self, action: &str, out: &mut Output) {
        if self.0.transaction {
            let mut object = self.open(action, out);
            if self.0.lsn {
                put(&mut object, "lsn", &format!("\"{}\"", out.transaction.commit()));
                put(&mut object, "nextlsn", &format!("\"{}\"", out.transaction.end()));
            }
            out.send(object + "}");
        }
    }

    fn put_list(&self, object: &mut String, name: &str, fields: Fields, detail: Detail) {
        let Self(settings) = self;
        put(object, name, "[");
        for (at, (column, value)) in fields.into_iter().enumerate() {
            object.extend([if at == 0 { "" } else { "," }, "{\"name\":", &quoted(&column.name)]);
            if settings.types {
                put(object, "type", &quoted_type(&column.names().modified));
            }
            if settings.type_oids {
                put(object, "typeoid", &column.type_oid.to_string());
            }
            if detail >= Detail::Value {
                put(object, "value", &settings.value(column, value));
            }
            if detail == Detail::Definition && settings.not_null {
                put(object, "optional", &(!column.is_required).to_string());
            }
            if detail == Detail::Definition && settings.column_positions {
                put(object, "position", &column.number.to_string());
            }
            if detail == Detail::Definition && settings.default {
                put(object, "default", &default_of(column));
            }
            object.push('}');
        }
        object.push(']');
    }
}

impl Plugin for ByRow {
    fn begin(&mut self, out: &mut Output) {
        self.send_boundary("B", out);
    }

    fn wants(&mut self, table: &Rc<Table>, action: Action, _: &mut dyn Database) -> Result<bool> {
        Ok(self.0.wants(&table.relation, action))
    }

    fn row(&mut self, table: &Rc<Table>, row: Row, out: &mut Output) -> Result<()> {
        let relation = &table.relation;
        if self.0.wants(relation, row.action) {
            let mut object = self.open_change(row.action, relation, out);
            if let Some(new) = &row.new {
                self.put_list(&mut object, "columns", fields(relation, new), Detail::Definition);
            }
            if let Some(identity) = identity(relation, &row) {
                self.put_list(&mut object, "identity", identity, Detail::Value);
            }
            if self.0.pk {
                self.put_list(&mut object, "pk", primary_key(relation), Detail::Type);
            }
            out.send(object + "}");
        }
        Ok(())
    }

    fn truncate(&mut self, truncation: &Truncation, out: &mut Output) -> Result<()> {
        for table in
            truncation.tables.iter().filter(|it| self.0.wants(&it.relation, Action::Truncate))
        {
            let object = self.open_change(Action::Truncate, &table.relation, out);
            out.send(object + "}");
        }
        Ok(())
    }

    fn message(&mut self, message: LogicalMessage, out: &mut Output) -> Result<()> {
        if let Some(members) = self.0.message(message) {
            let mut object = self.open_with_lsn("M", out);
            members.iter().for_each(|(name, value)| put(&mut object, name, value));
            out.send(object + "}");
        }
        Ok(())
    }

    fn commit(&mut self, out: &mut Output) {
        self.send_boundary("C", out);
    }
}
