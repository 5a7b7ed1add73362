//! An error that a program catches must not let it commit what READ COMMITTED would not have.

use interlock_tests::{Group, Mode, Session};

const SCHEMA: &str = "
    CREATE TABLE train (id int PRIMARY KEY, sold int, code int UNIQUE, legs int4range,
        EXCLUDE USING gist (legs WITH &&));
    CREATE TABLE booking (train int REFERENCES train);
    CREATE TABLE note (n int)";

/// Bob's transaction begins, and then Ann's commit reaches his member.
struct Stage {
    ann: Session,
    bob: Session,
    beside_bob: Session,
    _group: Group,
}

impl Stage {
    fn new(mode: Mode) -> Self {
        let group = Group::in_mode(mode, 3);
        group.run(SCHEMA);
        let [ann, bob, beside_bob] = [1, 2, 2].map(|id| group.synchronized(id));
        Self { ann, bob, beside_bob, _group: group }
    }

    fn overtake(&self, begin: &str, write: &str) {
        self.bob.run("ROLLBACK");
        self.ann.run("DELETE FROM booking; DELETE FROM train");
        self.ann.run("INSERT INTO train VALUES (1, 0, 1, '[1,2)')");
        self.bob.run(begin);
        self.bob.run("INSERT INTO note SELECT count(*) FROM train");
        self.ann.run(write);
        self.beside_bob.run("SELECT");
    }
}

const SELL: &str = "UPDATE train SET sold = sold + 1";
const ASKING: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

fn ignoring(errors: &str, sql: &str) -> String {
    format!("DO $$ BEGIN {sql}; EXCEPTION WHEN {errors} THEN END $$")
}

#[test]
fn a_constraint_agrees_with_what_the_next_statement_sees() {
    let stage = Stage::new(Mode::Default);
    let bob = &stage.bob;
    for (column, old, new, violation) in
        [("code", "1", "2", "23505"), ("legs", "'[1,2)'", "'[2,3)'", "23P01")]
    {
        let insert = |value| format!("INSERT INTO train (id, {column}) VALUES (3, {value})");
        let add = "INSERT INTO train VALUES (2, 0, 2, '[2,3)')";
        // The next statement sees the duplicate too.
        stage.overtake("BEGIN", add);
        bob.fails(&format!("SAVEPOINT s; {}", insert(new)), violation);
        assert_eq!(bob.number("ROLLBACK TO s; SELECT count(*) FROM train"), 2);
        stage.overtake(ASKING, add);
        bob.fails(&insert(new), violation);
        // Nor does it see the old row beside its own.
        stage.overtake("BEGIN", "DELETE FROM train");
        assert_eq!(bob.run(&format!("{}; SELECT id FROM train; COMMIT", insert(old))), ["3"]);
        // The snapshot knows of this duplicate, in another version.
        stage.overtake("BEGIN", SELL);
        bob.fails(&insert(old), violation);

        stage.overtake("BEGIN", "SELECT");
        bob.run(&format!("DELETE FROM train; {}; UPDATE train SET id = 4", insert(old)));
        bob.fails(&insert(old), violation);
    }
    // The build of a constraint meets the newest rows too, and each finds itself.
    stage.overtake(ASKING, "INSERT INTO train VALUES (2, 0, 2, '[2,3)')");
    bob.run(&format!("{SELL}; ALTER TABLE train ADD EXCLUDE USING btree (id WITH =)"));
}

#[test]
fn a_value_that_an_own_row_keeps_is_never_a_duplicate() {
    let stage = Stage::new(Mode::Optimistic);
    let (ann, bob) = (&stage.ann, &stage.bob);
    // With this, every change of `sold` has all the constraints checked again.
    ann.run("CREATE INDEX ON train (sold)");
    let overtake = |begin, rival: &str| {
        stage.overtake(begin, "SELECT");
        bob.run("INSERT INTO train VALUES (2, 0, 2, '[2,3)')");
        ann.run(&format!("INSERT INTO train VALUES ({rival})"));
        stage.beside_bob.run("SELECT");
    };
    let updates = [
        "UPDATE train SET sold = 1 WHERE id = 2",
        "UPDATE train SET id = 2, sold = 1, code = 2, legs = '[2,3)' WHERE id = 2",
        "INSERT INTO train VALUES (2) ON CONFLICT (id) DO UPDATE SET sold = 1",
    ];
    for rival in ["2, 0, 3, '[3,4)'", "3, 0, 2, '[3,4)'", "3, 0, 3, '[2,4)'"] {
        for (begin, update) in updates.iter().flat_map(|it| [(ASKING, it), ("BEGIN", it)]) {
            overtake(begin, rival);
            bob.fails(update, "40001");
        }
    }
    // One value is kept and has a rival, and the other is new.
    overtake(ASKING, "3, 0, 2, '[3,4)'");
    bob.fails("UPDATE train SET id = 4 WHERE id = 2", "40001");
    // A new value is a duplicate like any other, whatever else is kept.
    for (change, violation) in
        [("id = 3", "23505"), ("code = 3", "23505"), ("legs = '[3,4)'", "23P01")]
    {
        overtake(ASKING, "3, 0, 3, '[3,4)'");
        bob.run(updates[0]);
        bob.fails(&format!("UPDATE train SET {change} WHERE id = 2"), violation);
    }
    overtake(ASKING, "3, 0, 3, '[3,4)'");
    bob.run(updates[0]);
    bob.fails("INSERT INTO train VALUES (3)", "23505");
    overtake(ASKING, "3, 0, 3, '[30,40)'");
    bob.run(&format!("{}; COMMIT", updates[2]));
}

#[test]
fn a_kept_value_is_told_from_a_new_one_under_any_kind_of_constraint() {
    let stage = Stage::new(Mode::Optimistic);
    let (ann, bob) = (&stage.ann, &stage.bob);
    for (constraint, violation) in [
        ("CREATE UNIQUE INDEX ON ticket (seat) WHERE state >= 0", "23505"),
        ("CREATE UNIQUE INDEX ON ticket ((seat + state / 10)) INCLUDE (state)", "23505"),
        ("ALTER TABLE ticket ADD UNIQUE (seat) DEFERRABLE", "23505"),
        ("ALTER TABLE ticket ADD EXCLUDE USING hash (seat WITH =)", "23P01"),
    ] {
        ann.run("DROP TABLE IF EXISTS ticket; CREATE TABLE ticket (id int, seat int, state int)");
        // Each update checks a constraint before this one, and one after it.
        let other = "CREATE UNIQUE INDEX ON ticket (id); CREATE INDEX ON ticket (state)";
        ann.run(&format!("{other}; {constraint}; {other}"));
        for (rival, change, code) in [(5, "state = 1", "40001"), (6, "seat = 6", violation)] {
            ann.run("DELETE FROM ticket");
            bob.run(&format!("{ASKING}; INSERT INTO ticket VALUES (1, 5, 0)"));
            ann.run(&format!("INSERT INTO ticket VALUES (2, {rival}, 0)"));
            stage.beside_bob.run("SELECT");
            bob.fails(&format!("UPDATE ticket SET {change} WHERE id = 1"), code);
            bob.run("ROLLBACK");
        }
    }
}

#[test]
fn a_caught_conflict_fails_the_commit_unless_repeatable_read_was_asked_for() {
    let stage = Stage::new(Mode::Default);
    let bob = &stage.bob;
    let catch_and_commit = |begin: &str| {
        stage.overtake(begin, SELL);
        // The statement itself tells, and a savepoint does not take that back.
        let in_block = bob.try_run(&format!("SAVEPOINT s; {}", ignoring("others", SELL)));
        let in_block = in_block.err().map(|error| error.code);
        let commit = bob.try_run("ROLLBACK TO s; COMMIT");
        assert_eq!(commit.err().map(|error| error.code), in_block, "{begin}");

        stage.overtake(begin, SELL);
        // An earlier error must not end the watch for later ones.
        bob.fails("SAVEPOINT s; SELECT 1 / 0", "22012");
        bob.run("ROLLBACK TO s");
        bob.fails(SELL, "40001");
        bob.run("ROLLBACK TO s; RELEASE s");
        assert_eq!(bob.try_run("COMMIT").err().map(|error| error.code), in_block, "{begin}");
        in_block.is_none()
    };
    assert!(!catch_and_commit("BEGIN"));
    assert!(catch_and_commit(ASKING));
    assert!(!catch_and_commit("BEGIN"));
    bob.run("SET default_transaction_isolation = 'repeatable read'");
    assert!(catch_and_commit("BEGIN"));
    assert!(!catch_and_commit("BEGIN ISOLATION LEVEL READ COMMITTED"));
    bob.run("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED");
    assert!(!catch_and_commit("BEGIN"));
    // A pool reads the level, perhaps on another connection, and sets it again.
    for setting in ["TRANSACTION ISOLATION LEVEL", "default_transaction_isolation"] {
        let level = stage.beside_bob.value(&format!("SHOW {setting}"));
        bob.run(&format!("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}"));
        assert!(!catch_and_commit("BEGIN"));
        assert!(!catch_and_commit(&format!("BEGIN ISOLATION LEVEL {level}")));
    }
    assert_eq!(bob.value(&format!("{ASKING}; SHOW transaction_isolation")), "repeatable read");

    // These errors are no conflicts.
    stage.overtake("BEGIN", SELL);
    bob.run(&ignoring("others", "RAISE serialization_failure"));
    bob.run(&ignoring("others", "INSERT INTO train VALUES (1)"));
    bob.run(&ignoring("others", "INSERT INTO booking VALUES (7)"));
    bob.run("COMMIT");

    stage.overtake("BEGIN", "INSERT INTO booking VALUES (1)");
    bob.run(&ignoring("foreign_key_violation", "DELETE FROM train"));
    bob.run("COMMIT");
    assert_eq!(bob.number("SELECT count(*) FROM train"), 1);
}

#[test]
fn a_loop_that_waits_to_see_a_newer_commit_ends() {
    let stage = Stage::new(Mode::Default);
    let upsert = "UPDATE train SET sold = sold + 1 WHERE id = 2; EXIT WHEN found;
        BEGIN INSERT INTO train VALUES (2, 1); EXIT; EXCEPTION WHEN unique_violation THEN END";
    let insist = format!("BEGIN {SELL}; EXIT; EXCEPTION WHEN others THEN END");
    let clear = "DELETE FROM booking;
        BEGIN DELETE FROM train; EXIT; EXCEPTION WHEN foreign_key_violation THEN END";
    for (write, body, code) in [
        ("INSERT INTO train VALUES (2, 1)", upsert, Some("40001")),
        (SELL, &insist, Some("40001")),
        ("INSERT INTO booking VALUES (1)", clear, Some("40001")),
        ("INSERT INTO train VALUES (3, 1)", upsert, None),
    ] {
        let block = format!("DO $$ BEGIN LOOP {body}; END LOOP; END $$");
        stage.overtake("BEGIN", write);
        let answer = stage.bob.try_run(&format!("{block}; COMMIT"));
        assert_eq!(answer.err().map(|it| it.code).as_deref(), code, "{write}");
        stage.bob.run("ROLLBACK");
        stage.bob.run(&block);
    }
}

#[test]
fn a_foreign_key_never_contradicts_what_the_transaction_reads() {
    let stage = Stage::new(Mode::Default);
    let bob = &stage.bob;
    stage.ann.run(
        "CREATE TABLE line (id int PRIMARY KEY) PARTITION BY HASH (id);
         CREATE TABLE all_lines PARTITION OF line FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         CREATE TABLE stop (line int REFERENCES line);
         CREATE TABLE meal (train int REFERENCES train ON DELETE CASCADE)",
    );
    stage.overtake("BEGIN", "INSERT INTO line VALUES (1)");
    assert_eq!(bob.run("INSERT INTO stop VALUES (1); TABLE line; COMMIT"), ["1"]);
    // It reads no child of the parent that it has deleted.
    for child in ["booking", "meal"] {
        stage.overtake("BEGIN", &format!("INSERT INTO {child} VALUES (1)"));
        bob.run(&format!("ROLLBACK; BEGIN; TABLE {child}"));
        stage.ann.run(&format!("DELETE FROM {child}"));
        stage.beside_bob.run("SELECT");
        assert!(bob.run(&format!("DELETE FROM train; TABLE {child}; COMMIT")).is_empty());
    }
    // A child that one snapshot cannot see still keeps its parent.
    stage.overtake(ASKING, "INSERT INTO meal VALUES (1)");
    bob.fails("DELETE FROM train; COMMIT", "40001");
}

#[test]
fn a_caught_refusal_of_a_member_that_was_cut_off_fails_the_commit() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run("CREATE TABLE payment (n int); CREATE SEQUENCE ticket");
    let cut_off = group.follower();
    for begin in ["BEGIN", ASKING] {
        let session = group.session(cut_off);
        session.run(begin);
        session.run("INSERT INTO payment VALUES (1)");
        group.behind_the_back_of(cut_off, || {
            session.run(&ignoring("others", "PERFORM nextval('ticket')"));
        });
        session.fails("COMMIT", "40001");
    }
    // PostgreSQL gives this one too.
    let session = group.session(cut_off);
    session.run("BEGIN READ ONLY");
    session.run(&ignoring("others", "PERFORM nextval('ticket')"));
    session.run("COMMIT");
}

/// PostgreSQL would have made the write, since the rival has only locked the row.
#[test]
fn at_repeatable_read_a_conflict_that_postgresql_lacks_cannot_be_caught() {
    let stage = Stage::new(Mode::Default);
    stage.overtake(
        ASKING,
        "BEGIN; SELECT FROM train FOR SHARE; INSERT INTO note VALUES (0); COMMIT",
    );
    stage.bob.fails(&ignoring("serialization_failure", SELL), "40001");
}
