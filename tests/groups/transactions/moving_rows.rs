//! A constraint check and an applier meet at each point where one could miss the other.
//!
//! One of the two is stopped inside a function that an index calls, while the other goes on.
//! `crates/extension/src/data/keys/README.md` explains why each interleaving is safe.

use interlock_tests::{Group, Mode, Pending, Session, eventually, wait_until};

/// `pass_gate()` waits while its member's data directory has a file named `gate`. The operator class
/// holds 10 to 19 equal, and so on. It stops at the gate when it compares two that end in 1 and 2.
const GATE: &str = "
    CREATE EXTENSION btree_gist;
    DO $$ BEGIN EXECUTE format(
        'CREATE FUNCTION read_file(text, int8, int8, bool) RETURNS text LANGUAGE internal IMMUTABLE STRICT AS %L',
        (SELECT prosrc FROM pg_proc WHERE oid = 'pg_read_file(text, int8, int8, bool)'::regprocedure)); END $$;
    CREATE FUNCTION pass_gate(file text = 'gate') RETURNS void LANGUAGE plpgsql AS
    'BEGIN WHILE public.read_file(file, 0, 0, true) IS NOT NULL LOOP PERFORM pg_sleep(0.005); END LOOP; END';
    CREATE FUNCTION by_tens(a int, b int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS
    'BEGIN IF a % 10 * (b % 10) = 2 THEN PERFORM public.pass_gate(); END IF; RETURN a / 10 - b / 10; END';
    CREATE OPERATOR CLASS gated_ops FOR TYPE int USING btree AS
        OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >, FUNCTION 1 by_tens(int, int)";

/// Member 2 runs the checks and has the gate. Member 1 runs the writes that race with them.
struct Stage {
    group: Group,
    writer: Session,
    buyer: Session,
    /// A superuser on member 2, who is answered even while the appliers are stopped.
    observer: Session,
}

impl Stage {
    fn new() -> Self {
        let group = Group::found_in(Mode::Optimistic, 3, &["replication.appliers=2"], &[]);
        group.superuser(1).run(GATE);
        let [writer, buyer] = [1, 2].map(|id| group.synchronized(id));
        let observer = group.superuser(2);
        observer.run("SET interlock.consistency = local");
        Self { group, writer, buyer, observer }
    }

    fn close_gate(&self) {
        let gate = format!("{}/gate", self.observer.value("SHOW data_directory"));
        std::fs::write(gate, "").expect("could not close the gate");
    }

    fn open_gate(&self) {
        let gate = format!("{}/gate", self.observer.value("SHOW data_directory"));
        std::fs::remove_file(gate).expect("could not open the gate");
    }

    /// How many backends of member 2 meet a condition.
    fn backends(&self, condition: &str) -> i64 {
        self.observer.number(&format!("SELECT count(*) FROM pg_stat_activity WHERE {condition}"))
    }

    /// Stops `check` at the gate, and has `write` committed and applied meanwhile. Returns the
    /// SQLSTATE with which the buyer's transaction fails.
    fn overtake_check(&self, check: &str, write: &str) -> Option<String> {
        // Once a client has seen a result, a transaction that loses is not run again for it.
        self.buyer.run("BEGIN; SELECT");
        self.close_gate();
        let pending = self.buyer.send(check);
        wait_until("the check is at the gate", || {
            pending.is_answered() || self.backends(AT_GATE) > 0
        });
        assert!(!pending.is_answered(), "{check}\nwas not stopped: {:?}", pending.wait());
        self.writer.run(write);
        self.group.synchronized(2).run("SELECT");
        self.finish(pending)
    }

    /// Begins the buyer's transaction, then commits `write` and stops its applier at the gate.
    fn stop_applier(&self, write: &str) {
        // It lets go only once all that has committed by then is applied, which might include `write`.
        let holds = "application_name = 'interlock deputy'
                     AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'relation')";
        wait_until("the deputy has let go of the new table", || self.backends(holds) == 0);
        self.buyer.run("BEGIN; SELECT");
        self.close_gate();
        self.writer.run(write);
        wait_until("the applier is at the gate", || self.backends(AT_GATE) > 0);
    }

    /// Runs `check` while the applier is stopped, until it ends or waits for an applier.
    fn check_meanwhile(&self, check: &str) -> Pending {
        let pending = self.buyer.send(check);
        wait_until("the check ends or waits", || {
            pending.is_answered() || self.backends("wait_event = 'transactionid'") > 0
        });
        pending
    }

    /// Opens the gate, and returns the SQLSTATE with which the buyer's transaction fails.
    fn finish(&self, check: Pending) -> Option<String> {
        self.open_gate();
        let checked = check.wait();
        // A member that has fallen behind would refuse the commit for that reason.
        self.group.synchronized(2).run("SELECT");
        self.group.wait_online(&[2]);
        let outcome = checked.and_then(|_| self.buyer.try_run("COMMIT"));
        self.buyer.run("ROLLBACK");
        outcome.err().map(|error| error.code)
    }
}

const AT_GATE: &str = "wait_event = 'PgSleep'";

/// GiST knows a circle by its bounding box. So a check reads the index page, and then computes the
/// circle of each row that it found there, to compare it exactly. Row 1 is a near miss, and stops
/// the check before it has looked at row 2, which is a hit.
const GATED_CIRCLE: &str = "
    CREATE FUNCTION gated(id int, area circle) RETURNS circle LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN IF id = 1 THEN PERFORM public.pass_gate(); END IF; RETURN area; END'";

const AREAS: &str = "(gated(near, area) WITH &&)";
const LEGS: &str = "(gated(near, area) WITH &&, seat WITH =, legs WITH &&)";

/// Makes the table of zones, with this constraint, and with these legs in the row that will move.
fn zones(constraint: &str, legs: &str) -> String {
    format!(
        "DROP TABLE IF EXISTS zone;
         CREATE TABLE zone (id int PRIMARY KEY, area circle, legs int4range, near int, seat int DEFAULT 7,
                            version int DEFAULT 0, EXCLUDE USING gist {constraint});
         CREATE INDEX ON zone (version);
         INSERT INTO zone VALUES (1, '<(1.9,1.9),1>', '(,)', 1), (2, '<(-1,-1),1>', '{legs}', 2)"
    )
}

const OVERLAP: &str = "INSERT INTO zone VALUES (3, '<(0,0),1>', '[2,4)')";
const MOVE: &str = "UPDATE zone SET version = version + 1 WHERE id = 2";

#[test]
fn an_exclusion_check_finds_a_moving_row() {
    let stage = Stage::new();
    stage.writer.run(GATED_CIRCLE);
    let replace =
        "DELETE FROM zone WHERE id = 2; INSERT INTO zone VALUES (4, '<(-1,-1),1>', '[3,9)')";
    let deferred = format!("{LEGS} DEFERRABLE INITIALLY DEFERRED");
    for constraint in [AREAS, LEGS, &deferred] {
        for write in [MOVE, replace, "UPDATE zone SET id = 4 WHERE id = 2"] {
            stage.writer.run(&zones(constraint, "[1,5)"));
            let outcome = stage.overtake_check(OVERLAP, write);
            assert_eq!(outcome.as_deref(), Some("23P01"), "{constraint}\n{write}");
            stage.buyer.fails(OVERLAP, "23P01");
        }
    }
    // The two ranges are claimed in cells of different sizes.
    let wide = "INSERT INTO zone VALUES (3, '<(0,0),1>', '[2,)')";
    for (legs, check) in [("[0,200)", OVERLAP), ("(,)", OVERLAP), ("[1,5)", wide)] {
        stage.writer.run(&zones(LEGS, legs));
        assert_eq!(stage.overtake_check(check, MOVE).as_deref(), Some("23P01"), "{legs}\n{check}");
    }
    stage.group.assert_identical();
}

#[test]
fn no_statement_gets_past_a_moving_row() {
    let stage = Stage::new();
    stage.writer.run(GATED_CIRCLE);
    let checks = [
        format!("{OVERLAP} ON CONFLICT DO NOTHING"),
        "MERGE INTO zone USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (3, '<(0,0),1>', '[2,4)')".into(),
        format!("{OVERLAP}; DELETE FROM zone WHERE id = 3"),
        format!("{OVERLAP}; UPDATE zone SET area = NULL WHERE id = 3"),
    ];
    for check in checks {
        stage.writer.run(&zones(LEGS, "[1,5)"));
        // PostgreSQL skips no row that the snapshot does not see.
        let code = if check.ends_with("DO NOTHING") { "40001" } else { "23P01" };
        assert_eq!(stage.overtake_check(&check, MOVE).as_deref(), Some(code), "{check}");
    }
}

/// A unique check locks the first page that could hold its value, and walks the later ones one at a
/// time. Here old versions of a row fill many, and the new one lands on a page that it has left.
#[test]
fn a_unique_check_finds_a_moving_row() {
    let stage = Stage::new();
    // A page holds one row, or three entries.
    stage.writer.run(
        "CREATE TABLE seat (id int PRIMARY KEY, code int, version int, wide text, wider text)
         WITH (autovacuum_enabled = false);
         ALTER TABLE seat ALTER wide SET STORAGE PLAIN, ALTER wider SET STORAGE PLAIN,
             ALTER wide SET DEFAULT repeat('x', 2200), ALTER wider SET DEFAULT repeat('x', 2200);
         CREATE UNIQUE INDEX ON seat (code gated_ops) INCLUDE (wide)",
    );
    let (reader, update) = (stage.group.synchronized(2), "UPDATE seat SET version = version + 1");
    reader.run("BEGIN; SELECT");
    stage.writer.run("INSERT INTO seat VALUES (1, 10, 0)");
    for version in 0..24 {
        stage.writer.run(update);
        // Entries of one value are in the order of their rows, and this leaves a gap among those.
        let filler = if version == 8 { "INSERT INTO seat VALUES (9, 90)" } else { "SELECT" };
        stage.buyer.run(&format!("BEGIN; {filler}; ROLLBACK"));
    }
    stage.writer.run("UPDATE seat SET code = 11");
    stage.buyer.run("SELECT");
    stage.buyer.run("VACUUM seat");

    // It is narrow, or it would fill the gap itself.
    let duplicate = "INSERT INTO seat VALUES (2, 12, 0, '', '')";
    assert_eq!(stage.overtake_check(duplicate, update).as_deref(), Some("23505"));
    stage.buyer.fails(duplicate, "23505");
}

/// The rollback takes the insert's claim back, so the check itself must be right.
#[test]
fn a_check_within_a_savepoint_does_not_miss_a_moving_row() {
    let stage = Stage::new();
    stage.writer.run(GATED_CIRCLE);
    let probe = format!("SAVEPOINT s; {OVERLAP}; ROLLBACK TO s; INSERT INTO zone VALUES (5)");
    let replace =
        "DELETE FROM zone WHERE id = 2; INSERT INTO zone VALUES (4, '<(-1,-1),1>', '[3,9)')";
    let free = "DELETE FROM zone WHERE id = 2";
    for (write, expected) in [(MOVE, Some("23P01")), (replace, Some("23P01")), (free, None)] {
        stage.writer.run(&zones(LEGS, "[1,5)"));
        assert_eq!(stage.overtake_check(&probe, write).as_deref(), expected, "{write}");
    }
    // A B-tree's check starts again too, and ends.
    stage.buyer.run("BEGIN; SELECT");
    stage.writer.run("DELETE FROM zone WHERE id = 1; UPDATE zone SET version = 1");
    stage.group.synchronized(2).run("SELECT");
    stage.buyer.run("SAVEPOINT s; INSERT INTO zone VALUES (1); ROLLBACK TO s");
    stage.buyer.fails("INSERT INTO zone VALUES (5)", "23505");
}

/// So it must for a transaction that only tests whether a value is free, and rolls back.
#[test]
fn a_check_that_is_never_certified_does_not_miss_a_moving_row() {
    let stage = Stage::new();
    stage.writer.run(GATED_CIRCLE);
    stage.writer.run(&zones(LEGS, "[1,5)"));
    let probe = format!("{OVERLAP}; ROLLBACK");
    assert_eq!(stage.overtake_check(&probe, MOVE).as_deref(), Some("23P01"));
}

/// An applier fills indexes in the order of their creation. So a row whose `stop` is 2 halts it after
/// the heap and `before` have the new version, and before the other constraints do.
const STOPPING: &str = "
    DROP TABLE IF EXISTS booking;
    CREATE TABLE booking (id int PRIMARY KEY, before int UNIQUE, after int, legs int4range, stop int);
    CREATE INDEX ON booking (stop gated_ops) WHERE stop > 0;
    ALTER TABLE booking ADD UNIQUE (after), ADD EXCLUDE USING gist (legs WITH &&);
    INSERT INTO booking VALUES (1, 1, 1, '[1,2)', 0), (9, NULL, NULL, NULL, 1)";

/// Each clashes in one constraint with the booking whose values are all `n`.
fn rivals(n: u32) -> [(String, &'static str); 3] {
    [
        ("before", format!("{n}"), "23505"),
        ("after", format!("{n}"), "23505"),
        ("legs", format!("'[{n},{n}]'"), "23P01"),
    ]
    .map(|(column, value, code)| {
        (format!("INSERT INTO booking (id, {column}) VALUES (5, {value})"), code)
    })
}

const BOOK_AND_STOP: &str = "INSERT INTO booking VALUES (2, 2, 2, '[2,3)', 2)";

#[test]
fn a_check_meets_a_row_that_an_applier_has_half_written() {
    let stage = Stage::new();
    let race = |write: &str, check: &str| {
        stage.writer.run(STOPPING);
        stage.stop_applier(write);
        stage.finish(stage.check_meanwhile(check))
    };
    // The old version says who is replacing it, so the check waits, and then finds the new one.
    for (check, violation) in rivals(1) {
        let outcome = race("UPDATE booking SET stop = 2 WHERE id = 1", &check);
        assert_eq!(outcome.as_deref(), Some(violation), "{check}");
    }
    // A new row is found only in an index that has it. In the others, the claims decide.
    for ((check, _), expected) in rivals(2).into_iter().zip(["23505", "40001", "40001"]) {
        assert_eq!(race(BOOK_AND_STOP, &check).as_deref(), Some(expected), "{check}");
        // A row that the snapshot does not see is no reason to skip, or to update.
        for action in ["DO NOTHING", "(before) DO UPDATE SET stop = 0"] {
            let outcome = race(BOOK_AND_STOP, &format!("{check} ON CONFLICT {action}"));
            assert_eq!(outcome.as_deref(), Some("40001"), "{check} {action}");
        }
    }
    // A value that the applier is removing is free once it has.
    for (check, _) in rivals(1) {
        let write =
            "UPDATE booking SET before = 2, after = 2, legs = '[2,3)', stop = 2 WHERE id = 1";
        assert_eq!(race(write, &check), None, "{check}");
    }
    stage.group.assert_identical();
}

#[test]
fn a_check_meets_a_batch_that_is_rolled_back_or_that_runs_ahead() {
    let stage = Stage::new();
    stage.writer.run("CREATE TABLE ballast (v text)");
    for (check, violation) in rivals(3) {
        let book = "INSERT INTO booking VALUES (3, 3, 3, '[3,4)', 0)";
        stage.writer.run(STOPPING);
        // The applier notices that it is cancelled when it comes to the last row.
        stage.stop_applier(&format!("{book}; {BOOK_AND_STOP}; INSERT INTO booking VALUES (4)"));
        let pending = stage.check_meanwhile(&check);
        assert!(!pending.is_answered(), "{check}");
        let cancel = format!("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE {AT_GATE}");
        eventually(|| stage.observer.run(&cancel).pop().ok_or("it is between two naps"));
        // Whether the check wakes before the batch is sent again decides who catches it.
        let outcome = stage.finish(pending);
        assert!(
            [Some("40001"), Some(violation)].contains(&outcome.as_deref()),
            "{check}: {outcome:?}"
        );

        stage.writer.run(STOPPING);
        stage.stop_applier(BOOK_AND_STOP);
        // Only a large batch is begun while another is under way.
        stage.writer.run(&format!("{book}; INSERT INTO ballast VALUES (repeat('x', 300000))"));
        let has_written = "backend_xid IS NOT NULL AND wait_event = 'Extension'";
        wait_until("a later batch waits for its turn", || stage.backends(has_written) > 0);
        let pending = stage.check_meanwhile(&check);
        assert_eq!(stage.finish(pending).as_deref(), Some(violation), "{check}");
    }
    stage.group.assert_identical();
}

#[test]
fn an_insert_whose_duplicate_goes_at_the_last_moment_locks_its_other_values() {
    let stage = Stage::new();
    let Stage { group, writer, buyer, .. } = &stage;
    writer.run(GATED_CIRCLE);
    writer.run(
        "CREATE TABLE ticket (id int PRIMARY KEY, code int, seat int);
         CREATE INDEX ON ticket (radius(gated(id, '<(0,0),1>')));
         ALTER TABLE ticket ADD UNIQUE (code); ALTER TABLE ticket ADD UNIQUE (seat);
         INSERT INTO ticket VALUES (2, 7, 2)",
    );
    let begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT";
    buyer.run(begin);
    stage.close_gate();
    let insert = buyer.send("INSERT INTO ticket VALUES (1, 7, 1)");
    wait_until("it is at the gate", || stage.backends(AT_GATE) > 0);
    writer.run("DELETE FROM ticket");
    group.synchronized(2).run("SELECT");
    stage.open_gate();
    insert.wait().unwrap();
    writer.run(begin);
    let rival = super::row_locks::blocked(group, writer, "INSERT INTO ticket VALUES (3, 8, 1)");
    buyer.run("COMMIT");
    assert_eq!(rival.wait().unwrap_err().code, "23505");
}
