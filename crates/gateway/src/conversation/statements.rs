//! A client's prepared statements, which belong to no backend.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use interlock_link::{Reading, may_have_literal, may_read_the_clock};
use interlock_wire::frontend::NO_TYPES;
use interlock_wire::{Fields, Violation};
use interlock_writeset::codec;
use ring::digest;
use serde::{Deserialize, Serialize};

use crate::sql::{self, Head, Housekeeping, Kind};

/// The text of one client's statements. Past it, Parse fails with 54000.
const STATEMENT_BYTES_MAX: usize = 64 << 20;

/// What a statement counts for beyond its text, which bounds their number too.
const STATEMENT_OVERHEAD_BYTES: usize = 256;

/// Stands for something of any length. Equal digests mean equal things.
pub type Digest = [u8; 16];

pub fn digest_of(parts: &[&[u8]]) -> Digest {
    let mut context = digest::Context::new(&digest::SHA256);
    parts.iter().for_each(|part| context.update(part));
    *context.finish().as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
}

pub struct Statement {
    pub text: Box<[u8]>,
    /// The parameter types as the client declared them.
    pub declared: Box<[u8]>,
    pub kind: Kind,
    pub housekeeping: Option<Housekeeping>,
    /// Whether running it may remove prepared statements.
    pub deallocates: bool,
    /// Whether it calls `set_config`, of which the backend tells only at its next ReadyForQuery.
    pub sets_config: bool,
    /// Whether a lane may try it, once that has been asked.
    pub can_be_shared: OnceCell<bool>,
    /// Set for a named statement once PostgreSQL has described it.
    pub form: OnceCell<Form>,
    /// Set for the unnamed statement once PostgreSQL has described it.
    pub description: OnceCell<Description>,
    /// How the unnamed statement was read, if that can matter.
    pub reading: OnceCell<Reading>,
}

/// What PostgreSQL made of a statement when the client prepared it. The client relies on this for
/// as long as it keeps the statement, whichever backend runs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Form {
    /// The parameter types, all resolved.
    pub types: Box<[u8]>,
    /// The names and types of the result's columns.
    pub shape: Digest,
    /// How the text was read, if that can matter.
    pub reading: Option<Reading>,
    /// When the client prepared it.
    pub prepared_at: Duration,
    /// Of the text, its reading, the types and the shape. Statements that agree on it are interchangeable.
    pub digest: Digest,
    /// Whether the text has a literal, whose value may depend on the session's settings.
    pub has_literal: bool,
    /// Its client parsed it in a transaction that had changed a setting.
    pub is_unsettled: bool,
    pub returns_rows: bool,
}

/// What the client of an unnamed statement relies on, whenever that is parsed again.
#[derive(Serialize, Deserialize)]
pub struct Description {
    /// The parameter types, all resolved.
    pub types: Box<[u8]>,
    /// The names and types of the result's columns, if it returns rows.
    shape: Option<Digest>,
}

impl Description {
    /// `columns` is the body of a RowDescription, or empty.
    pub fn of(types: Box<[u8]>, columns: &[u8]) -> Self {
        Self { types, shape: shape_of(columns).ok() }
    }

    pub fn of_command() -> Self {
        Self { types: NO_TYPES.into(), shape: None }
    }
}

impl Statement {
    pub fn new(text: &[u8], declared: &[u8]) -> Self {
        let kind = Head::of(text).alone();
        Self {
            text: text.into(),
            declared: declared.into(),
            kind,
            housekeeping: Housekeeping::alone(text).filter(|_| declared == NO_TYPES),
            deallocates: sql::deallocates(text),
            sets_config: sql::mentions(text, &["set_config"]),
            can_be_shared: OnceCell::new(),
            form: OnceCell::new(),
            description: OnceCell::new(),
            reading: OnceCell::new(),
        }
    }

    /// `columns` is the body of a RowDescription, or empty. `unique` keeps a statement that has
    /// the time of its parsing built in from being shared.
    pub fn describe(
        &self,
        types: &[u8],
        columns: &[u8],
        unique: u64,
        reading: Option<Reading>,
    ) -> Form {
        let shape = shape_of(columns).unwrap_or_else(|_| digest_of(&[]));
        let salt = if may_read_the_clock(&self.text) { unique } else { 0 };
        let reading = reading.and_then(|it| self.what_matters_of(it));
        let read = codec::encode(&reading);
        let digest = digest_of(&[&salt.to_le_bytes(), &shape, &read, &self.text, b"\0", types]);
        Form {
            types: types.into(),
            shape,
            reading,
            is_unsettled: false,
            prepared_at: Duration::ZERO,
            digest,
            has_literal: may_have_literal(&self.text) || !self.text.is_ascii(),
            returns_rows: !columns.is_empty(),
        }
    }

    /// The parameter types, resolved if PostgreSQL has described it.
    pub fn types(&self) -> &[u8] {
        let resolved = self.form.get().map(|it| &it.types);
        resolved.or(self.description.get().map(|it| &it.types)).unwrap_or(&self.declared)
    }

    /// PostgreSQL holds only queries and CALL to their first result type, not FETCH or EXECUTE.
    pub fn is_query(&self) -> bool {
        matches!(self.kind, Kind::Select | Kind::Modify) || sql::is_call(&self.text)
    }

    pub fn has_other_columns_than(&self, columns: &[u8]) -> bool {
        self.is_query()
            && self.description.get().is_some_and(|it| it.shape != shape_of(columns).ok())
    }

    /// Leaves out what cannot change the meaning of this text.
    pub fn what_matters_of(&self, reading: Reading) -> Option<Reading> {
        let (is_ascii, has_backslash) = (self.text.is_ascii(), self.text.contains(&b'\\'));
        (!is_ascii || has_backslash).then_some(Reading {
            client_encoding: if is_ascii { 0 } else { reading.client_encoding },
            standard_conforming_strings: has_backslash && reading.standard_conforming_strings,
        })
    }

    pub fn bytes(&self) -> usize {
        self.text.len() + self.declared.len() + STATEMENT_OVERHEAD_BYTES
    }
}

/// Leaves out which table a column came from, as PostgreSQL does when it compares results.
pub fn shape_of(columns: &[u8]) -> Result<Digest, Violation> {
    let (mut fields, mut parts) = (Fields(columns), Vec::new());
    for _ in 0..fields.u16()? {
        let (name, column) = (fields.string()?, fields.take(18)?);
        parts.extend([name, b"\0", &column[6..16]]);
    }
    Ok(digest_of(&parts))
}

/// Statements by name; the unnamed one has the empty name.
///
/// A change takes effect when its message is sent, since later messages of a pipeline depend on
/// it. So it is undone if that message fails, is skipped, or is to be sent again.
#[derive(Default)]
pub struct Statements {
    /// The client chooses these keys, so their hash must be one that it cannot predict.
    by_name: HashMap<Box<[u8]>, Rc<Statement>>,
    bytes: usize,
    changes: VecDeque<Change>,
    /// One of them has had a name that psycopg 3 gives.
    pub are_of_psycopg: bool,
    /// The names that SQL has prepared. Those statements are in the session's pinned backend.
    pub of_sql: HashSet<Vec<u8>>,
}

struct Change {
    at: u64,
    name: Box<[u8]>,
    before: Option<Rc<Statement>>,
}

impl Statements {
    pub fn get(&self, name: &[u8]) -> Option<&Rc<Statement>> {
        self.by_name.get(name)
    }

    /// What the message at `at` finds under this name, whatever later ones have done to it.
    pub fn get_at(&self, at: u64, name: &[u8]) -> Option<&Rc<Statement>> {
        let next = self.changes.iter().find(|it| it.at > at && *it.name == *name);
        next.map_or(self.by_name.get(name), |it| it.before.as_ref())
    }

    /// The parameter types of a statement that is known to return no rows, which is all that there
    /// is to say about it.
    pub fn types_if_rowless(&self, name: &[u8]) -> Option<Box<[u8]>> {
        let statement = self.get(name)?;
        match statement.form.get() {
            Some(form) => (!form.returns_rows).then(|| form.types.clone()),
            None => statement
                .description
                .get()
                .filter(|it| it.shape.is_none())
                .map(|it| it.types.clone()),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= STATEMENT_BYTES_MAX
    }

    /// Defines or removes a statement for the message at `at`.
    pub fn set(&mut self, at: u64, name: &[u8], statement: Option<Rc<Statement>>) {
        let defines = statement.is_some();
        self.are_of_psycopg |= name.starts_with(b"_pg3_");
        let before = self.replace(name, statement);
        if defines || before.is_some() {
            self.changes.push_back(Change { at, name: name.into(), before });
        }
    }

    /// Undoes what the messages from `at` on did.
    pub fn undo_from(&mut self, at: u64) {
        while let Some(change) = self.changes.pop_back_if(|change| change.at >= at) {
            self.replace(&change.name, change.before);
        }
    }

    /// Says that the messages before `at` will never be undone.
    pub fn settle_before(&mut self, at: u64) {
        while self.changes.pop_front_if(|change| change.at < at).is_some() {}
    }

    /// Removes one statement or all named ones, as of the message at `at`. Those that later
    /// messages defined stay.
    pub fn deallocate(&mut self, at: u64, name: Option<&[u8]>) {
        match name {
            Some(name) => _ = self.of_sql.remove(name),
            None => self.of_sql.clear(),
        }
        let is_meant = |it: &[u8]| !it.is_empty() && name.is_none_or(|name| it == name);
        let mut names: HashSet<Box<[u8]>> = match name {
            Some(name) => [name.into()].into(),
            None => self.by_name.keys().cloned().collect(),
        };
        // Only the first later change of a name has replaced what that message found.
        let mut changed = HashSet::new();
        for change in self.changes.iter_mut().filter(|it| it.at > at && is_meant(&it.name)) {
            if changed.insert(&*change.name) {
                change.before = None;
                names.remove(&change.name);
            }
        }
        for name in names.iter().filter(|it| is_meant(it)) {
            self.replace(name, None);
        }
    }

    pub fn forget_unnamed(&mut self) {
        self.replace(b"", None);
    }

    pub fn shrink(&mut self) {
        self.changes.shrink_to(4);
    }

    fn replace(&mut self, name: &[u8], new: Option<Rc<Statement>>) -> Option<Rc<Statement>> {
        self.bytes += new.as_ref().map_or(0, |statement| statement.bytes());
        let old = match new {
            Some(statement) => self.by_name.insert(name.into(), statement),
            None => self.by_name.remove(name),
        };
        self.bytes -= old.as_ref().map_or(0, |statement| statement.bytes());
        old
    }
}
