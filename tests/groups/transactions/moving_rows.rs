//! A constraint check is stopped halfway through its index scan, while an applier replaces the row
//! that it should find. `crates/extension/src/keys/README.md` explains each interleaving.

use interlock_tests::{Group, Pending, Session, wait_until};

/// Member 2 runs the checks, and member 1 the writes that race with them.
struct Stage {
    group: Group,
    writer: Session,
    buyer: Session,
    /// Locks the table `gate`, and so stops whatever on member 2 calls `pass_gate()`.
    gatekeeper: Session,
    observer: Session,
}

impl Stage {
    fn new() -> Self {
        let group = Group::start(3);
        group.run(
            "CREATE TABLE gate ();
             CREATE FUNCTION pass_gate() RETURNS void LANGUAGE plpgsql
             AS 'BEGIN PERFORM FROM public.gate; END'",
        );
        let [writer, buyer, gatekeeper, observer] = [1, 2, 2, 2].map(|id| group.synchronized(id));
        Self { group, writer, buyer, gatekeeper, observer }
    }

    /// Has the buyer begin a transaction with `sql`, and returns once that is stopped at the gate.
    fn stop_at_gate(&self, sql: &str) -> Pending {
        self.gatekeeper.run("BEGIN; LOCK TABLE gate");
        let pending = self.buyer.send(&format!("BEGIN; {sql}"));
        let waiters = "SELECT FROM pg_locks WHERE relation = 'gate'::regclass AND NOT granted";
        wait_until("the check is at the gate", || {
            pending.is_answered() || !self.observer.run(waiters).is_empty()
        });
        assert!(!pending.is_answered(), "{sql}\nwas not stopped: {:?}", pending.wait());
        pending
    }

    /// Commits `write` and applies it while `check` is stopped. Returns the buyer's SQLSTATE.
    fn race(&self, check: &str, write: &str) -> Option<String> {
        let pending = self.stop_at_gate(check);
        self.writer.run(write);
        self.observer.run("SELECT");
        self.finish(pending)
    }

    fn finish(&self, pending: Pending) -> Option<String> {
        self.gatekeeper.run("ROLLBACK");
        let outcome = pending.wait().and_then(|_| self.buyer.try_run("COMMIT"));
        self.buyer.run("ROLLBACK");
        outcome.err().map(|error| error.code)
    }
}

/// GiST knows a circle by its bounding box. So a check reads the index page, and then computes the
/// circle of each row that it found there, to compare it exactly. Row 1 is a near miss, and stops
/// the check before it has looked at row 2, which is a hit.
const ZONES: &str = "
    CREATE FUNCTION gated(id int, area circle) RETURNS circle LANGUAGE plpgsql IMMUTABLE
    AS 'BEGIN IF id = 1 THEN PERFORM public.pass_gate(); END IF; RETURN area; END';
    CREATE TABLE zone (id int PRIMARY KEY, area circle, version int,
                       EXCLUDE USING gist (gated(id, area) WITH &&));
    CREATE INDEX ON zone (version)";

const RESET_ZONES: &str = "
    TRUNCATE zone; INSERT INTO zone VALUES (1, '<(1.9,1.9),1>', 0);
    INSERT INTO zone VALUES (2, '<(-1,-1),1>', 0)";

const OVERLAP: &str = "INSERT INTO zone VALUES (3, '<(0,0),1>', 0)";
const MOVE: &str = "UPDATE zone SET version = version + 1 WHERE id = 2";

#[test]
fn an_exclusion_check_that_misses_a_moving_row_loses() {
    let stage = Stage::new();
    stage.writer.run(ZONES);
    let replace = "DELETE FROM zone WHERE id = 2; INSERT INTO zone VALUES (4, '<(-1,-1),1>', 0)";
    for write in [MOVE, replace, "UPDATE zone SET id = 4 WHERE id = 2"] {
        stage.writer.run(RESET_ZONES);
        assert_eq!(stage.race(OVERLAP, write).as_deref(), Some("40001"), "{write}");
        stage.buyer.fails(OVERLAP, "23P01");
    }
    stage.group.assert_identical();
}

#[test]
fn a_check_that_missed_a_row_loses_even_if_its_own_row_is_gone_by_the_commit() {
    let stage = Stage::new();
    stage.writer.run(ZONES);
    for undo in ["DELETE FROM zone WHERE id = 3", "UPDATE zone SET area = NULL WHERE id = 3"] {
        stage.writer.run(RESET_ZONES);
        let outcome = stage.race(&format!("{OVERLAP}; {undo}"), MOVE);
        assert_eq!(outcome.as_deref(), Some("40001"), "{undo}");
    }
}
