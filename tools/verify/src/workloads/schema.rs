//! Schema changes beside the sales. Every column, index and table has a number that is used once,
//! and only the client that created it drops it. So the final catalog shows each change's fate.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::history::{Ending, Serial, Shape, Statement, Transaction};
use crate::plan::{Plan, WARM, any_shape};
use crate::sql::Command;

const CHANGES_PER_TRANSACTION_MAX: u64 = 3;
/// Objects that one client keeps at a time, apart from those whose fate it never learned.
const OWNED_MAX: usize = 3;
/// A table has room for 1,600 columns, dropped ones included, and nine clients share it.
const COLUMNS_PER_CLIENT_MAX: u32 = 150;

/// The numbers of all objects. An index counts only if it is valid.
pub(crate) const OBJECTS: &str = "
    SELECT substr(name, 2) FROM (
        SELECT attname FROM pg_attribute WHERE attrelid = 'verify.cells'::regclass
        UNION ALL SELECT relname FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
        WHERE relnamespace = 'verify'::regnamespace AND indisvalid IS NOT FALSE) AS objects (name)
    WHERE name ~ '^o[0-9]+$'";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub kind: ObjectKind,
    /// Its name is this after an `o`.
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectKind {
    /// Of the cells, like the index.
    Column,
    Index,
    /// A partition of `verify.annexes`, which gets one row as it is created: its number.
    Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Create(Object),
    Drop(Object),
}

impl Change {
    pub fn object(self) -> Object {
        let (Self::Create(object) | Self::Drop(object)) = self;
        object
    }

    pub(crate) fn commands(self) -> Vec<Command> {
        let Object { kind, number: n } = self.object();
        let texts = match (self, kind) {
            (Self::Create(_), ObjectKind::Column) => {
                vec![format!("ALTER TABLE verify.cells ADD o{n} bigint NOT NULL DEFAULT {n}")]
            }
            (Self::Create(_), ObjectKind::Index) => {
                vec![format!("CREATE INDEX o{n} ON verify.cells (writer)")]
            }
            (Self::Create(_), ObjectKind::Table) => vec![
                format!("CREATE TABLE verify.o{n} PARTITION OF verify.annexes FOR VALUES IN ({n})"),
                format!("INSERT INTO verify.annexes VALUES ({n})"),
            ],
            (Self::Drop(_), ObjectKind::Column) => {
                vec![format!("ALTER TABLE verify.cells DROP o{n}")]
            }
            (Self::Drop(_), ObjectKind::Index) => vec![format!("DROP INDEX verify.o{n}")],
            (Self::Drop(_), ObjectKind::Table) => vec![format!("DROP TABLE verify.o{n}")],
        };
        texts.into_iter().map(Command::plain).collect()
    }
}

/// What one client knows of its own objects.
#[derive(Default)]
pub(crate) struct Migrations {
    /// Known to exist. An object whose creation or drop is in doubt is never touched again.
    owned: Vec<Object>,
    columns_tried: u32,
}

impl Migrations {
    /// Draws a transaction: a few changes, alone, with a stamp, or with a write of a cell.
    pub fn plan(&mut self, rng: &mut impl Rng, serial: Serial) -> Plan {
        let shape = any_shape(rng);
        // Only a block can begin with LOCK TABLE, without which a second lock could deadlock.
        let is_long = shape != Shape::Implicit && rng.random();
        let count = if is_long { rng.random_range(1..=CHANGES_PER_TRANSACTION_MAX) } else { 1 };
        let mut droppable = self.owned.clone();
        let mut statements = Vec::new();
        for step in 0..count {
            let change = if rng.random_range(0..OWNED_MAX) < droppable.len() {
                Change::Drop(droppable.remove(0))
            } else {
                let number = serial * CHANGES_PER_TRANSACTION_MAX + step;
                Change::Create(Object { kind: self.any_kind(rng), number })
            };
            statements.push(Statement::Schema(change));
        }
        let at = rng.random_range(0..=statements.len());
        match rng.random_range(0..3) {
            0 => {}
            1 if is_long => {
                statements.insert(at, Statement::Write { cell: rng.random_range(WARM) })
            }
            _ => statements.insert(at, Statement::Stamp),
        }
        if is_long {
            statements.insert(0, Statement::LockCells);
        }
        Plan::of(shape, statements, rng)
    }

    /// Notes what the client was told about a transaction.
    pub fn learn(&mut self, transaction: &Transaction) {
        let is_acknowledged = transaction.ending == Ending::Acknowledged;
        for change in transaction.schema_changes() {
            match change {
                Change::Create(object) if is_acknowledged => self.owned.push(object),
                Change::Drop(object) if is_acknowledged || transaction.is_in_doubt() => {
                    self.owned.retain(|&owned| owned != object);
                }
                _ => {}
            }
        }
    }

    fn any_kind(&mut self, rng: &mut impl Rng) -> ObjectKind {
        let kinds = [ObjectKind::Column, ObjectKind::Index, ObjectKind::Table];
        let kinds = &kinds[usize::from(self.columns_tried >= COLUMNS_PER_CLIENT_MAX)..];
        let kind = *kinds.choose(rng).expect("there are kinds");
        self.columns_tried += u32::from(kind == ObjectKind::Column);
        kind
    }
}
