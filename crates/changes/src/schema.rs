//! Changes to the schema, and to the state of sequences.

use std::collections::BTreeSet;
use std::fmt;

use interlock_writeset::{Key, MemberId};
use serde::{Deserialize, Serialize};

use crate::footprint::{Subject, looks_made_up, looks_made_up_for_not_null};
use crate::keys;

/// A table, materialized view or sequence.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub schema: String,
    pub relation: String,
}

impl Name {
    pub fn key(&self) -> Key {
        keys::table(&self.schema, &self.relation)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.schema, self.relation)
    }
}

/// A write set that holds one of these is applied in a batch of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Schema {
    /// Run this statement again.
    Statement(Box<Statement>),
    /// Empty this one table, with no trigger and no check of foreign keys.
    Truncate(Name),
    /// Empty this materialized view. If it is populated, its rows follow.
    Refresh { view: Name, populated: bool },
    /// Advice to vacuum or analyze these tables soon, unless this member already has.
    Maintain { tables: Vec<Name>, vacuum: bool, analyze: bool, done_by: Option<MemberId> },
    /// Advice to try again at the indexes that are invalid on this member.
    Reindexed,
    /// Lock this table against readers too, as its author did before the changes that follow.
    Lock(Name),
    /// Take this index one step further, while its table's writers go on. The nonce is as a statement's.
    Index { index: Name, step: IndexStep, nonce: u64 },
    /// Mark this partition as being detached, so that new queries leave it out.
    BeginDetach { parent: Name, partition: Name },
    /// Wait for the transactions that are using these tables. It changes nothing.
    AwaitReaders(Vec<Name>),
    /// Changes nothing. Only older logs have it.
    AwaitWriters(Name),
    /// The statement before has changed what these relations' names or rows mean, without locking them.
    Redefined(Vec<Name>),
    /// Build this index again. A table stands for the index of its TOAST table.
    Rebuild(Name),
}

/// A step in building a unique index concurrently, or in dropping any index so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexStep {
    /// Make a disabled index as it was when it was created: empty, and maintained by writers.
    Restart,
    /// Add the entries of the older rows, without checking uniqueness.
    Fill,
    /// Abort the writers that checked uniqueness before the index was filled.
    Enforce,
    /// Mark it valid. The origin has found no duplicate since `Enforce`.
    Validate,
    /// Mark it valid. Its table has just been emptied, and rows without duplicates follow.
    ValidateEmptied,
    /// Keep new queries from using it.
    Invalidate,
    /// Wait for the transactions that are using its table.
    AwaitReaders,
    /// Keep writers from maintaining it too.
    Disable,
    Drop,
}

/// A statement, with all that its meaning depends on besides the schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    pub text: String,
    pub session_role: String,
    pub role: String,
    pub settings: Settings,
    /// For `now()` and literals such as `'today'`, in PostgreSQL's microseconds.
    pub transaction_start: i64,
    pub statement_start: i64,
    /// Tells what it drops from earlier objects of the same name.
    pub nonce: u64,
    /// Added columns whose default must not be evaluated again, each with the value it gave.
    pub fills: Vec<(String, Option<String>)>,
    /// Constraints that it found to hold, by table and name. They must not be checked again.
    pub validated: Vec<(Name, String)>,
    /// The `FOR VALUES` clause that it evaluated, with constants only.
    pub bound: Option<String>,
    /// A replay must not call users' functions. The tables whose rows it would evaluate have been
    /// emptied, and their rows follow it.
    pub skips_calls: bool,
    /// What a replay must find in the tables that it has rewritten or created.
    pub digests: Vec<Digest>,
    /// The extensions that it created or updated, each with the version that it left.
    pub extensions: Vec<(String, String)>,
    /// The locales and time zones that it depends on, each with its fingerprint at the origin.
    pub locales: Vec<(String, String)>,
    /// What it did to the catalogs. A statement that only sets a role's login has none.
    pub outline: Option<Outline>,
}

/// What a statement did to the catalogs at its origin, as far as a replay needs to know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// A hash of the names that it took and freed, and of what it made anything depend on.
    pub digest: u64,
    /// The names that it took and that PostgreSQL may have made up.
    pub made_up: Vec<Name>,
    /// The keys of the first few subjects that it changed.
    pub changed: Vec<Key>,
    /// If it made up names for several indexes: each, with a hash of its definition.
    pub namesakes: Vec<(Name, Key)>,
    /// If it attached an index that was there before: all that it attached, each with its parent.
    pub attached: Vec<(Name, Name)>,
    /// The foreign keys that it made, by a hash of their names, each with the index that it relies on.
    pub relied_on: Vec<(Key, Name)>,
}

impl Outline {
    pub fn new(taken: &BTreeSet<Name>, freed: &BTreeSet<Name>, needed: &BTreeSet<Subject>) -> Self {
        let taken_keys = taken.iter().map(|it| keys::within(it.key(), b"taken"));
        let freed_keys = freed.iter().map(|it| keys::within(it.key(), b"freed"));
        let all = taken_keys.chain(freed_keys).chain(needed.iter().map(Subject::key));
        Self {
            digest: all.map(Key::bits).fold(0, u64::wrapping_add),
            made_up: taken
                .iter()
                .filter(|it| {
                    looks_made_up(&it.relation) || looks_made_up_for_not_null(&it.relation)
                })
                .cloned()
                .collect(),
            changed: Vec::new(),
            namesakes: Vec::new(),
            attached: Vec::new(),
            relied_on: Vec::new(),
        }
    }
}

/// The settings of the session that ran a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Those that are in force during a replay.
    pub current: Vec<Setting>,
    /// The value for each `FROM CURRENT` in the statement, in order.
    pub copied: Vec<String>,
    /// The libraries that the session had loaded, if the statement stores a setting.
    pub libraries: Vec<String>,
    /// The settings that those libraries define, if the statement is a `RESET ALL` of stored ones.
    pub known: Vec<String>,
    /// What `RESET search_path` would have given.
    pub default_path: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub name: String,
    pub value: String,
    /// The origin knew it as one that needs a right, and so has checked that right.
    pub needs_superuser: bool,
}

/// A hash of a table's rows and partition bounds, which depends on no OID and on no order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub table: Name,
    /// If given, the hash is only of the value that this new column has in the existing rows.
    pub column: Option<i16>,
    pub hash: u64,
}

/// A sequence's new state, as `setval` takes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    pub name: Name,
    pub last_value: i64,
    pub is_called: bool,
    /// Members must give up the values that they have cached. False for a raise of the ceiling.
    pub voids_leases: bool,
}
