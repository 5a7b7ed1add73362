//! Format 1 of wal2json: one object for a whole transaction.

use std::mem::take;
use std::rc::Rc;

use interlock_changes::history::LogicalMessage;

use super::{Fields, Settings, default_of, fields, identity, primary_key, quoted, quoted_type};
use crate::plugins::{Output, Plugin, Truncation};
use crate::record::{Action, Row};
use crate::table::{Column, Relation, Table};
use crate::{Database, Error, Result};

/// The object is held in memory until it is sent. A transaction with a larger one is an error.
const OBJECT_BYTES_MAX: usize = 256 << 20;

pub struct ByTransaction {
    settings: Settings,
    unsent: String,
    has_changes: bool,
}

impl ByTransaction {
    pub(super) fn new(settings: Settings) -> Self {
        Self { settings, unsent: String::new(), has_changes: false }
    }

    /// White space, which only pretty output has.
    fn white(&self, space: &'static str) -> &'static str {
        if self.settings.is_pretty { space } else { "" }
    }

    fn line(&self, depth: usize) -> String {
        self.white("\n").to_owned() + &self.white("\t").repeat(depth)
    }

    fn member(&self, name: &str, value: &str) -> String {
        ["\"", name, "\":", self.white(" "), value].concat()
    }

    /// An object without its closing brace.
    fn open(&self, depth: usize, members: &[String]) -> String {
        let line = self.line(depth + 1);
        ["{", &line, &members.join(&format!(",{line}"))].concat()
    }

    fn object(&self, depth: usize, members: &[String]) -> String {
        self.open(depth, members) + &self.line(depth) + "}"
    }

    /// The members that each list one thing about all these columns. Their names begin with `kind`.
    fn lists(&self, kind: &str, fields: &Fields) -> Vec<String> {
        let (settings, mut members) = (&self.settings, Vec::new());
        let mut add = |is_wanted, name, item: &dyn Fn(&Column, Option<&str>) -> String| {
            if is_wanted {
                let items: Vec<_> = fields.iter().map(|it| item(it.0, it.1)).collect();
                let list = format!("[{}]", items.join(&format!(",{}", self.white(" "))));
                members.push(self.member(&format!("{kind}{name}"), &list));
            }
        };
        let (is_row, is_pk) = (kind == "column", kind == "pk");
        add(true, "names", &|it, _| quoted(&it.name));
        add(settings.types, "types", &|it, _| {
            quoted_type(if settings.typmod { &it.names().modified } else { &it.names().internal })
        });
        add(!is_pk && settings.type_oids, "typeoids", &|it, _| it.type_oid.to_string());
        add(is_row && settings.column_positions, "positions", &|it, _| it.number.to_string());
        add(is_row && settings.not_null, "optionals", &|it, _| (!it.is_required).to_string());
        add(is_row && settings.default, "defaults", &|it, _| default_of(it));
        add(!is_pk, "values", &|it, value| settings.value(it, value));
        members.extend((is_pk && !settings.types).then(|| self.member("pktypes", "[]")));
        members
    }

    fn change(&self, relation: &Relation, row: &Row) -> String {
        let mut members = vec![self.member("kind", &quoted(&row.action.name().to_lowercase()))];
        if self.settings.schemas {
            members.push(self.member("schema", &quoted(&relation.schema)));
        }
        members.push(self.member("table", &quoted(&relation.name)));
        if let Some(new) = &row.new {
            members.extend(self.lists("column", &fields(relation, new)));
        }
        let key = primary_key(relation);
        if self.settings.pk && !key.is_empty() {
            members.push(self.member("pk", &self.object(3, &self.lists("pk", &key))));
        }
        if let Some(mut old) = identity(relation, row) {
            old.retain(|(_, value)| value.is_some());
            members.push(self.member("oldkeys", &self.object(3, &self.lists("key", &old))));
        }
        self.object(2, &members)
    }

    fn add_change(&mut self, change: &str, out: &mut Output) -> Result<()> {
        let comma = if std::mem::replace(&mut self.has_changes, true) { "," } else { "" };
        self.add(&[self.white("\t\t"), comma, change].concat(), out);
        if self.unsent.len() > OBJECT_BYTES_MAX {
            let message = "cannot send so large a transaction as one object; \
                           use write-in-chunks or format-version 2";
            return Err(Error::new("54000", message));
        }
        Ok(())
    }

    /// Adds a part of the object on a new line, or sends it as a chunk.
    fn add(&mut self, part: &str, out: &mut Output) {
        if self.settings.writes_in_chunks {
            return out.send(part);
        }
        let line_break = if self.unsent.is_empty() { "" } else { self.white("\n") };
        self.unsent.extend([line_break, part]);
    }
}

impl Plugin for ByTransaction {
    fn begin(&mut self, out: &mut Output) {
        let Settings { xids, lsn, timestamp, origin, .. } = self.settings;
        let members = [
            xids.then(|| self.member("xid", &out.transaction.xid().to_string())),
            lsn.then(|| self.member("nextlsn", &format!("\"{}\"", out.transaction.end()))),
            timestamp.then(|| self.member("timestamp", &quoted(&out.timestamp()))),
            origin.then(|| self.member("origin", "0")),
            Some(self.member("change", "[")),
        ];
        self.has_changes = false;
        self.add(&self.open(0, &members.into_iter().flatten().collect::<Vec<_>>()), out);
    }

    fn wants(&mut self, table: &Rc<Table>, action: Action, _: &mut dyn Database) -> Result<bool> {
        Ok(self.settings.wants(&table.relation, action))
    }

    fn row(&mut self, table: &Rc<Table>, row: Row, out: &mut Output) -> Result<()> {
        if !self.settings.wants(&table.relation, row.action) {
            return Ok(());
        }
        self.add_change(&self.change(&table.relation, &row), out)
    }

    fn message(&mut self, message: LogicalMessage, out: &mut Output) -> Result<()> {
        let Some(rest) = self.settings.message(message) else { return Ok(()) };
        let members = [("kind", quoted("message"))].into_iter().chain(rest);
        let change = self.object(2, &Vec::from_iter(members.map(|it| self.member(it.0, &it.1))));
        if message.is_transactional {
            return self.add_change(&change, out);
        }
        let list = ["[", &self.line(2), &change, &self.line(1), "]"].concat();
        out.send(self.object(0, &[self.member("change", &list)]));
        Ok(())
    }

    /// This format has no way to say it.
    fn truncate(&mut self, _: &Truncation, _: &mut Output) -> Result<()> {
        Ok(())
    }

    fn commit(&mut self, out: &mut Output) {
        self.add(&[self.white("\t"), "]", self.white("\n"), "}"].concat(), out);
        if !self.unsent.is_empty() {
            out.send(take(&mut self.unsent));
        }
    }
}
