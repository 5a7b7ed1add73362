//! Whatever the fields of a write set hold, an applier makes values of them or raises an error.

use interlock_changes::{Change, Field, Row, Rows, stream};
use interlock_link::{Attempt, Changes, Fragment};
use interlock_tests::{Group, Session, SqlError};
use interlock_writeset::codec;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// A column for each form in which a value travels.
const TABLE: &str = "
    CREATE TYPE class AS ENUM ('a', 'b'); CREATE TYPE classes AS RANGE (subtype = class);
    CREATE TYPE leg AS (class class, stops class[], name text);
    CREATE TABLE t (a class, b class[], c classes, d classes_multirange, e leg, f leg[], g regclass,
                    h aclitem, i int, j uuid, k text)";
const COLUMNS: u16 = 11;

/// Bytes that are often nearly right for one of those columns.
fn value(random: &mut StdRng, depth: u32) -> Vec<u8> {
    match random.random_range(0..if depth == 0 { 2 } else { 8 }) {
        0 => ["a", "b", "t", "10", "00", ""][random.random_range(0..6)].into(),
        1 => (0..random.random_range(0..20)).map(|_| random.random_range(0..128)).collect(),
        _ => {
            let count = random.random_range(0..4);
            let odd = [0, 1, 2, -1, i32::MAX, i32::MIN];
            let outline: Vec<i32> = match random.random() {
                true => vec![count, 1],
                false => (0..random.random_range(0..16))
                    .map(|_| odd[random.random_range(0..6)])
                    .collect(),
            };
            let mut parts = Vec::new();
            stream::write(&Field::Value { column: 0, bytes: &codec::encode(&outline) }, &mut parts);
            for _ in 0..count {
                field(random.random_range(0..4), random, depth - 1, &mut parts);
            }
            parts
        }
    }
}

fn field(column: u16, random: &mut StdRng, depth: u32, out: &mut Vec<u8>) {
    match random.random_ratio(1, 4) {
        true => stream::write(&Field::Null { column }, out),
        false => stream::write(&Field::Value { column, bytes: &value(random, depth) }, out),
    }
}

#[test]
fn no_field_crashes_an_applier() {
    let group = Group::start(1);
    group.run(TABLE);
    let (applier, mut random, mut accepted) = (group.backdoor(1), StdRng::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let (mut fields, mut rows, mut changes) = (Vec::new(), Vec::new(), Vec::new());
        let (column, depth) = (random.random_range(0..=COLUMNS), random.random_range(0..4));
        field(column, &mut random, depth, &mut fields);
        stream::write(&Row::Insert(&fields), &mut rows);
        Change::Rows(Rows { schema: "public", table: "t", continues: false, rows: &rows })
            .write(&mut changes);
        accepted += u32::from(is_accepted(&applier, "t", &changes));
    }
    assert!(accepted > 750, "only {accepted} were accepted");
}

/// Here the values are compared, in indexes and in the search for a row.
#[test]
fn no_sequence_of_rows_crashes_an_applier() {
    let group = Group::start(1);
    group.run(TABLE);
    group.run(
        "CREATE TABLE u (LIKE t); CREATE TABLE v (LIKE t, PRIMARY KEY (c));
         CREATE INDEX ON u (a, b); CREATE INDEX ON u USING gist (c); CREATE INDEX ON u USING gist (d);
         CREATE INDEX ON u USING gin (b); CREATE INDEX ON u USING hash (e); CREATE INDEX ON u (d, f);
         CREATE INDEX ON u USING spgist (c); CREATE INDEX ON u USING brin (c);
         CREATE INDEX computed ON u ((b || a), lower(c)) WHERE i > 0",
    );
    let (applier, mut random, mut accepted) = (group.backdoor(1), StdRng::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let (mut rows, mut changes, mut last) = (Vec::new(), Vec::new(), Vec::new());
        let column = random.random_range(0..=COLUMNS);
        for _ in 0..random.random_range(1..5) {
            let mut fields = Vec::new();
            for _ in 0..random.random_range(0..3) {
                field(column, &mut random, 3, &mut fields);
            }
            let row = match random.random_range(0..8) {
                0 => Row::Update { identity: &last, changed: &fields },
                1 => Row::Delete { identity: &last, has_moved: random.random() },
                2 => Row::Delete { identity: &fields, has_moved: false },
                3 => Row::Entry { index: "computed", values: &fields },
                4 => Row::Held,
                _ => Row::Insert(&fields),
            };
            stream::write(&row, &mut rows);
            last = fields;
        }
        let table = ["t", "u", "u", "v"][random.random_range(0..4)];
        Change::Rows(Rows { schema: "public", table, continues: random.random(), rows: &rows })
            .write(&mut changes);
        accepted += u32::from(is_accepted(&applier, table, &changes));
    }
    assert!(accepted > 400, "only {accepted} were accepted");
}

/// Replays the changes, and reads what they have left. Panics if that ends the connection.
fn is_accepted(applier: &Session, table: &str, changes: &[u8]) -> bool {
    let fragment = codec::encode(&Fragment {
        changes: Changes(changes),
        attempt: Attempt::Trial,
        allows_earlier_release: false,
    });
    let hex: String = fragment.iter().map(|byte| format!("{byte:02x}")).collect();
    let sql = format!(
        "ROLLBACK; BEGIN; SELECT interlock.replay('\\x{hex}'); SELECT length(r::text) FROM {table} r"
    );
    let answer = applier.try_run(&sql);
    assert!(!answer.as_ref().is_err_and(|it| it.code == SqlError::CLOSED), "{sql}");
    answer.is_ok()
}
