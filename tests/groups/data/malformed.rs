//! Whatever the fields of a write set hold, an applier makes values of them or raises an error.

use interlock_changes::{Change, Field, Row, Rows, stream};
use interlock_link::{Attempt, Changes, Fragment};
use interlock_tests::{Group, SqlError};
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
        let fragment =
            codec::encode(&Fragment { changes: Changes(&changes), attempt: Attempt::Trial });
        let hex: String = fragment.iter().map(|byte| format!("{byte:02x}")).collect();
        let sql = format!(
            "ROLLBACK; BEGIN; SELECT interlock.replay('\\x{hex}'); SELECT length(t::text) FROM t"
        );
        match applier.try_run(&sql) {
            Ok(_) => accepted += 1,
            Err(error) => assert_ne!(error.code, SqlError::CLOSED, "{sql}"),
        }
    }
    assert!(accepted > 750, "only {accepted} were accepted");
}
