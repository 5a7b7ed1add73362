//! The format of `pgoutput`, which subscriptions use: "Logical Replication Message Formats" in
//! PostgreSQL's manual. Values are always text, and a transaction is sent only once it has committed.
//! The protocol allows both, whatever the consumer has asked for.

use std::cell::Cell;
use std::rc::Rc;

use interlock_changes::history::LogicalMessage;
use rustc_hash::FxHashMap;

use super::{Options, Output, Plugin, Truncation};
use crate::command::parse_names;
use crate::record::{Action, Row, Value};
use crate::table::{Column, Publication, Relation, Supplement, Table};
use crate::{Database, Error, Result};

const VERSION_MAX: u32 = 4;

#[derive(Default)]
struct PgOutput {
    publications: Vec<String>,
    sends_messages: bool,
    routes: FxHashMap<u32, Rc<Route>>,
    /// The messages that last described each relation.
    described: FxHashMap<u32, Vec<Vec<u8>>>,
    /// A transaction that publishes nothing is left out.
    has_begun: bool,
}

pub fn start(options: &mut Options) -> Result<Box<dyn Plugin>> {
    // These change nothing here, but a wrong value is an error.
    for name in ["binary", "two_phase"] {
        options.flag(name, false)?;
    }
    options.0.retain(|(name, value)| !(name == "streaming" && is_word(value, "parallel")));
    options.flag("streaming", false)?;
    options.take("origin", |it| {
        ["any", "none"].into_iter().find(|word| word.eq_ignore_ascii_case(it))
    })?;
    let missing = |name| Error::new("22023", format!("option \"{name}\" is missing"));
    let version = |text: &str| text.parse().ok().filter(|it| (1..=VERSION_MAX).contains(it));
    options.take("proto_version", version)?.ok_or_else(|| missing("proto_version"))?;
    let publications = options.take("publication_names", parse_names)?;
    let publications = publications.ok_or_else(|| missing("publication_names"))?;
    let sends_messages = options.flag("messages", false)?;
    Ok(Box::new(PgOutput { publications, sends_messages, ..PgOutput::default() }))
}

fn is_word(value: &Option<String>, word: &str) -> bool {
    value.as_deref().is_some_and(|it| it.eq_ignore_ascii_case(word))
}

/// How the consumer's publications, taken together, publish a table.
struct Route {
    table: Rc<Table>,
    level: u16,
    actions: Vec<Action>,
    /// Those that publish it at that level. Only their filters and lists of columns count.
    deciding: Vec<Publication>,
    /// For each column of the published relation, its place among the table's own.
    sources: Vec<usize>,
    /// The places, among the table's own columns, of those that are sent.
    sent: Vec<usize>,
    /// The messages that describe the published relation, and the table itself if that is another.
    description: Vec<Vec<u8>>,
    partition: Vec<Vec<u8>>,
    is_described: Cell<bool>,
}

impl Route {
    fn of(table: &Rc<Table>, names: &[String]) -> Result<Self> {
        let chosen = || table.publications.iter().filter(|it| names.contains(&it.name));
        let level = chosen().map(|it| it.level).max().unwrap_or(0);
        let deciding: Vec<_> = chosen().filter(|it| it.level == level).cloned().collect();
        let relation = table.at_level(level);
        let mut lists = deciding.iter().map(|publication| {
            let listed = publication.columns.as_ref();
            let is_listed =
                |it: &&Column| listed.map_or(!it.is_generated, |all| all.contains(&it.number));
            relation.columns.iter().filter(is_listed).collect()
        });
        let columns: Vec<&Column> = lists.next().unwrap_or_default();
        if lists.any(|other| other != columns) {
            let Relation { schema, name, .. } = relation;
            let message = format!(
                "cannot use different column lists for table \"{schema}.{name}\" in different publications"
            );
            return Err(Error::new("0A000", message));
        }
        let source = |column: &Column| {
            let found = table.relation.columns.iter().position(|it| it.name == column.name);
            found.expect("a partition has the columns of its ancestors")
        };
        let sent: Vec<_> = columns.iter().copied().map(source).collect();
        let own = table.relation.columns.iter().enumerate().filter(|it| sent.contains(&it.0));
        let own: Vec<_> = own.map(|it| it.1).collect();
        Ok(Self {
            table: table.clone(),
            level,
            actions: chosen().flat_map(|it| it.actions.clone()).collect(),
            sources: relation.columns.iter().map(source).collect(),
            sent,
            description: describe(relation, &columns),
            partition: if level > 0 { describe(&table.relation, &own) } else { Vec::new() },
            is_described: Cell::new(false),
            deciding,
        })
    }

    fn relation(&self) -> &Relation {
        self.table.at_level(self.level)
    }

    /// Applies the row filters. An update that takes a row into them or out of them becomes an insert or a delete.
    fn filter<'a>(&self, row: Row<'a>, database: &mut dyn Database) -> Option<Row<'a>> {
        let publishing = self.deciding.iter().filter(|it| it.actions.contains(&row.action));
        let filters: Option<Vec<_>> = publishing.map(|it| it.filter.as_deref()).collect();
        let Some(filters) = filters.filter(|all| !all.is_empty()) else { return Some(row) };
        let mut passes = |values: &Vec<Value>| {
            let values: Vec<_> = self.sources.iter().map(|&at| values[at]).collect();
            filters.iter().any(|filter| database.passes(&self.table, filter, &values))
        };
        let (Some(old), Some(new)) = (&row.old, &row.new) else {
            return row.old.as_ref().or(row.new.as_ref()).is_some_and(passes).then_some(row);
        };
        let whole = new.iter().zip(old).map(|values| match values {
            (Value::Unchanged, &old @ Value::Text(_)) => old,
            (&new, _) => new,
        });
        let whole = whole.collect();
        match (passes(old), passes(&whole)) {
            (true, true) => Some(row),
            (true, false) => Some(Row { action: Action::Delete, new: None, ..row }),
            (false, true) => {
                Some(Row { action: Action::Insert, old: None, new: Some(whole), ..row })
            }
            (false, false) => None,
        }
    }

    fn put_values(&self, message: &mut Vec<u8>, kind: u8, values: &[Value]) {
        message.push(kind);
        message.extend((self.sent.len() as u16).to_be_bytes());
        for &at in &self.sent {
            match values[at] {
                Value::Null => message.push(b'n'),
                Value::Unchanged => message.push(b'u'),
                Value::Text(text) => {
                    message.push(b't');
                    message.extend((text.len() as u32).to_be_bytes());
                    message.extend(text.as_bytes());
                }
            }
        }
    }
}

/// The Type messages that a relation needs, and its Relation message.
fn describe(relation: &Relation, columns: &[&Column]) -> Vec<Vec<u8>> {
    let named = |kind: &[u8], oid: u32, schema: &str, name: &str| {
        let schema = if schema == "pg_catalog" { "" } else { schema };
        [kind, &oid.to_be_bytes(), schema.as_bytes(), b"\0", name.as_bytes(), b"\0"].concat()
    };
    let mut message = named(b"R", relation.oid, &relation.schema, &relation.name);
    message.push(relation.identity);
    message.extend((columns.len() as u16).to_be_bytes());
    for column in columns {
        message.push(column.is_identity.into());
        message.extend(column.name.bytes().chain([0]));
        message.extend(column.type_oid.to_be_bytes());
        message.extend(column.type_modifier.to_be_bytes());
    }
    let types = columns.iter().filter(|it| !it.has_builtin_type());
    let types = types.map(|it| named(b"Y", it.type_oid, &it.names().base.0, &it.names().base.1));
    types.chain([message]).collect()
}

impl PgOutput {
    /// The names that the consumer's publications had when this table's rows were recorded. It fails where
    /// rows would otherwise be skipped only because a name has come or gone.
    fn names_at(&self, table: &Table, database: &mut dyn Database) -> Result<Vec<String>> {
        let Some(Supplement { publications: then, .. }) = &table.supplement else {
            return self.check(database).map(|()| self.publications.clone());
        };
        let (mut names, mut younger) = (Vec::new(), None);
        for name in &self.publications {
            if then.iter().any(|it| it.1 == *name) {
                names.push(name.clone());
            } else {
                let oid = database.publication(name).ok_or_else(|| missing(name))?;
                match then.iter().find(|it| it.0 == oid) {
                    Some((_, former)) => names.push(former.clone()),
                    None if database.publishes(oid, table.relation.oid) => younger = Some(name),
                    None => {}
                }
            }
        }
        match younger.filter(|_| names.is_empty()) {
            Some(name) => Err(Error::new(
                "42704",
                format!(
                    "publication \"{name}\" did not exist yet when the slot's next change was made"
                ),
            )),
            None => Ok(names),
        }
    }

    fn route(&mut self, table: &Rc<Table>, database: &mut dyn Database) -> Result<Rc<Route>> {
        let oid = table.relation.oid;
        if self.routes.get(&oid).is_none_or(|it| !Rc::ptr_eq(&it.table, table)) {
            let route = Route::of(table, &self.names_at(table, database)?)?;
            self.routes.insert(oid, route.into());
        }
        Ok(self.routes[&oid].clone())
    }

    fn begin_once(&mut self, out: &mut Output) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let it = &*out.transaction;
            let (commit, time) = (it.commit().0.to_be_bytes(), it.time.to_be_bytes());
            out.send([b"B", &commit[..], &time, &it.xid().to_be_bytes()].concat());
        }
    }

    /// Sends what must come before a change to this table.
    fn introduce(&mut self, route: &Route, out: &mut Output) {
        self.begin_once(out);
        let described = self.described.entry(route.relation().oid).or_default();
        if !route.is_described.replace(true) || *described != route.description {
            described.clone_from(&route.description);
            described.iter().chain(&route.partition).for_each(|message| out.send(message));
        }
    }
}

impl Plugin for PgOutput {
    fn begin(&mut self, _: &mut Output) {
        self.has_begun = false;
    }

    fn wants(
        &mut self,
        table: &Rc<Table>,
        action: Action,
        database: &mut dyn Database,
    ) -> Result<bool> {
        Ok(self.route(table, database)?.actions.contains(&action))
    }

    fn select<'a>(
        &mut self,
        table: &Rc<Table>,
        row: Row<'a>,
        database: &mut dyn Database,
    ) -> Result<Option<Row<'a>>> {
        let route = self.route(table, database)?;
        let is_published =
            route.actions.contains(&row.action) && (row.old.is_some() || row.new.is_some());
        Ok(is_published.then(|| route.filter(row, database)).flatten())
    }

    fn row(&mut self, table: &Rc<Table>, row: Row, out: &mut Output) -> Result<()> {
        let route = self.route(table, out.database)?;
        self.introduce(&route, out);
        let relation = route.relation();
        let mut message = [row.action.initial().as_bytes(), &relation.oid.to_be_bytes()].concat();
        let old_kind = if relation.has_full_identity() { b'O' } else { b'K' };
        row.old.iter().for_each(|old| route.put_values(&mut message, old_kind, old));
        row.new.iter().for_each(|new| route.put_values(&mut message, b'N', new));
        out.send(message);
        Ok(())
    }

    fn truncate(&mut self, truncation: &Truncation, out: &mut Output) -> Result<()> {
        let mut oids = Vec::new();
        for table in &truncation.tables {
            let route = self.route(table, out.database)?;
            if route.level == 0 && route.actions.contains(&Action::Truncate) {
                self.introduce(&route, out);
                oids.push(table.relation.oid.to_be_bytes());
            }
        }
        if !oids.is_empty() {
            let count = (oids.len() as u32).to_be_bytes();
            let flags = u8::from(truncation.cascades) | u8::from(truncation.restarts_identity) << 1;
            out.send([b"T", &count[..], &[flags], oids.as_flattened()].concat());
        }
        Ok(())
    }

    fn message(&mut self, message: LogicalMessage, out: &mut Output) -> Result<()> {
        let LogicalMessage { is_transactional, prefix, content } = message;
        if self.sends_messages {
            if is_transactional {
                self.begin_once(out);
            }
            let (flags, lsn) =
                ([is_transactional.into()], out.transaction.current().0.to_be_bytes());
            let length = (content.len() as u32).to_be_bytes();
            out.send([b"M", &flags[..], &lsn, prefix.as_bytes(), b"\0", &length, content].concat());
        }
        Ok(())
    }

    fn commit(&mut self, out: &mut Output) {
        if self.has_begun {
            let it = &*out.transaction;
            let fields = [it.commit().0, it.end().0, it.time.cast_unsigned()];
            out.send([b"C\0", fields.map(u64::to_be_bytes).as_flattened()].concat());
        }
    }

    fn is_binary(&self) -> bool {
        true
    }

    fn check(&self, database: &mut dyn Database) -> Result<()> {
        let unknown = self.publications.iter().find(|it| database.publication(it).is_none());
        unknown.map_or(Ok(()), |name| Err(missing(name)))
    }
}

fn missing(name: &str) -> Error {
    Error::new("42704", format!("publication \"{name}\" does not exist"))
}
