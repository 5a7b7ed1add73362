//! A later statement of a block runs in its lane beside its barrier. Here its member cannot apply the
//! last commit until that has been tried.

use std::cell::Cell;
use std::time::{Duration, Instant};

use interlock_tests::requests::{Flush, query};
use interlock_tests::{Group, Mode, Raw, Session, Stopped, wait_until};

const ROWS: &str = "DELETE FROM booking; DELETE FROM seat;
                    INSERT INTO seat VALUES (1, 'a1', 'free'), (2, 'a2', 'free'), (3, 'a3', 'free')";

/// Neither of two members is left out for being behind.
struct Stage {
    ann: Session,
    group: Group,
    rounds: Cell<u32>,
}

impl Stage {
    fn new() -> Self {
        let settings = ["clients.loops=1", "clients.shared_lane=true"];
        let group = Group::found_in(Mode::Default, 2, &settings, &[]);
        group.run(
            "CREATE TABLE seat (id int PRIMARY KEY, label text UNIQUE, buyer text);
             CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE REFERENCES seat);
             CREATE TABLE ticket (id serial PRIMARY KEY);
             CREATE TABLE station (id bigint PRIMARY KEY)",
        );
        let ann = group.session(2);
        ann.run("SET enable_seqscan = off");
        Self { ann, group, rounds: Cell::new(0) }
    }

    /// The statements on member 2 whose results counted, and those that ran again.
    fn runs(&self) -> (u64, u64) {
        let stats = self.group.status(2).gateway;
        (stats.lane_runs_ahead, stats.lane_runs_in_vain)
    }

    /// A text of which nothing has been learned.
    fn anew(&self, sql: &str) -> String {
        self.rounds.update(|it| it + 1);
        format!("{sql} /* {} */", self.rounds.get())
    }

    fn begin_in_lane(&self) {
        wait_until("a block is in a lane", || {
            self.ann.run("ROLLBACK");
            self.group.run(ROWS);
            let opening = self.anew("SELECT FROM seat WHERE id = 3");
            self.ann.run(&opening);
            let before = self.group.status(2).gateway.lane_statements;
            self.ann.run("BEGIN");
            self.ann.run(&opening);
            self.group.status(2).gateway.lane_statements > before
        });
    }

    /// Has `rival` acknowledged on member 1, and then sends `sql` in a block on member 2. Returns its rows or its
    /// error's code, and whether those came before member 2 had applied the rival.
    fn after(&self, rival: &str, sql: &str) -> (String, bool) {
        self.begin_in_lane();
        let (appliers, before) = (Stopped::appliers(&self.group, &[2]), self.runs());
        self.group.session(1).run(rival);
        let statement = self.ann.send(&self.anew(sql));
        wait_until("it has been tried", || statement.is_answered() || self.runs().1 > before.1);
        let is_ahead = statement.is_answered();
        drop(appliers);
        (statement.wait().map_or_else(|error| error.code, |rows| rows.join(",")), is_ahead)
    }
}

const SELL: &str = "UPDATE seat SET buyer = 'bob' WHERE id = 1";

#[test]
fn a_statement_that_no_commit_bears_on_does_not_wait_for_the_appliers() {
    let stage = Stage::new();
    for (sql, expected) in [
        ("SELECT buyer FROM seat WHERE id = 2", "free"),
        ("SELECT buyer FROM seat WHERE label = 'a2'", "free"),
        ("UPDATE seat SET buyer = 'ann' WHERE id = 2 RETURNING buyer", "ann"),
        ("INSERT INTO booking VALUES (1, 2) RETURNING seat", "2"),
    ] {
        // A lane may turn any statement away.
        wait_until("it is answered ahead of the appliers", || {
            let (answer, is_ahead) = stage.after(SELL, sql);
            assert_eq!(answer, expected);
            stage.ann.run("COMMIT");
            is_ahead
        });
    }
}

#[test]
fn a_statement_sees_a_commit_that_was_not_applied_when_it_arrived() {
    let stage = Stage::new();
    let (add, relabel) =
        ("INSERT INTO seat VALUES (4, 'a4', 'bob')", "UPDATE seat SET label = 'b1' WHERE id = 1");
    let book = "INSERT INTO booking VALUES (1, 1)";
    for (rival, sql, expected) in [
        (SELL, "SELECT buyer FROM seat WHERE id = 1", "bob"),
        (SELL, "SELECT buyer FROM seat WHERE label = 'a1'", "bob"),
        (SELL, "SELECT id FROM seat WHERE label = 'a1' AND buyer = 'bob'", "1"),
        (SELL, "SELECT count(*) FROM seat WHERE buyer = 'free'", "2"),
        (
            SELL,
            "SELECT (SELECT buyer FROM seat WHERE id = s.id - 1) FROM seat s WHERE id = 2",
            "bob",
        ),
        (
            SELL,
            "UPDATE seat SET buyer = (SELECT buyer FROM seat WHERE id = 1) WHERE id = 2 RETURNING buyer",
            "bob",
        ),
        (add, "SELECT buyer FROM seat WHERE id = 4", "bob"),
        (add, "SELECT max(id) FROM seat", "4"),
        (add, "SELECT id FROM seat WHERE id IN (3, 4) ORDER BY id", "3,4"),
        (add, "INSERT INTO booking VALUES (1, 4) RETURNING seat", "4"),
        (relabel, "SELECT id FROM seat WHERE label = 'a1'", ""),
        (relabel, "SELECT id FROM seat WHERE label = 'b1'", "1"),
        ("DELETE FROM seat WHERE id = 1", "SELECT id FROM seat WHERE id = 1", ""),
        ("DELETE FROM seat WHERE id = 1", book, "23503"),
        (book, "INSERT INTO booking VALUES (2, 1)", "23505"),
    ] {
        assert_eq!(stage.after(rival, sql), (expected.into(), false), "{sql} after {rival}");
    }
}

#[test]
fn a_negative_hash_finds_the_row_that_was_just_added_under_a_wider_key() {
    let stage = Stage::new();
    let name = stage
        .group
        .session(1)
        .value("SELECT min(n) FROM generate_series(1, 64) n WHERE hashtext(n::text) < 0");
    let add = format!("INSERT INTO station VALUES (hashtext('{name}'))");
    let find = format!("SELECT count(*) FROM station WHERE id = hashtext('{name}')");
    assert_eq!(stage.after(&add, &find), ("1".into(), false));
}

#[test]
fn a_seat_that_was_sold_before_the_statement_is_neither_locked_nor_lost_to() {
    let stage = Stage::new();
    let sale = "UPDATE seat SET buyer = 'ann' WHERE id = 1 AND buyer = 'free' RETURNING id";
    assert_eq!(stage.after(SELL, sale), (String::new(), false));
    let held =
        stage.group.session(1).value("SELECT buyer FROM seat WHERE id = 1 FOR UPDATE NOWAIT");
    assert_eq!(held, "bob");
    stage.ann.run("COMMIT");
}

#[test]
fn a_statement_that_is_behind_does_not_wait_for_a_row_that_it_no_longer_wants() {
    let stage = Stage::new();
    let holder = stage.group.session(1);
    stage.begin_in_lane();
    let (appliers, before) = (Stopped::appliers(&stage.group, &[2]), stage.runs());
    holder.run(SELL);
    holder.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let sale = stage
        .ann
        .send("UPDATE seat SET buyer = 'ann' WHERE id = 1 AND buyer = 'free' RETURNING id");
    wait_until("it has been tried", || stage.runs().1 > before.1);
    drop(appliers);
    assert_eq!(sale.wait().unwrap(), [""; 0]);
}

#[test]
fn a_block_does_not_keep_a_table_that_only_a_stale_run_has_used() {
    let stage = Stage::new();
    stage.group.run(
        "CREATE TABLE fare (id int PRIMARY KEY); INSERT INTO fare VALUES (1);
                     CREATE TABLE receipt (seat int PRIMARY KEY, fare int REFERENCES fare)",
    );
    let charge =
        "INSERT INTO receipt SELECT id, 1 FROM seat WHERE id = 1 AND buyer = 'free' RETURNING seat";
    assert_eq!(stage.after(SELL, charge), (String::new(), false));
    stage.group.session(1).run("BEGIN; LOCK TABLE fare; COMMIT");
    stage.ann.run("COMMIT");
}

#[test]
fn no_value_of_a_sequence_is_drawn_for_a_run_that_does_not_count() {
    let stage = Stage::new();
    let issue = "INSERT INTO ticket SELECT FROM seat WHERE id = 1 RETURNING id";
    for expected in ["1", "2"] {
        assert_eq!(stage.after(SELL, issue), (expected.into(), false));
    }
}

#[test]
fn a_first_statement_that_waits_for_a_row_goes_on_although_its_member_has_grown_stale() {
    const PAST_STALENESS_MAX: Duration = Duration::from_millis(1200);
    let stage = Stage::new();
    let (holder, other) = (stage.group.session(1), stage.group.session(1));
    let mut waiter = Raw::connect(&stage.group.url(2));
    waiter.query("SET interlock.consistency = auto");
    stage.group.run(ROWS);
    wait_until("it has waited in a lane", || {
        let sale = stage.anew("UPDATE seat SET buyer = 'ann' WHERE id = 1");
        waiter.query(&sale);
        let before = stage.group.status(2).gateway.lane_statements;
        holder.run("BEGIN; SELECT FROM seat WHERE id = 1 FOR UPDATE");
        waiter.send(&[query(&sale)]);
        wait_until("it waits", || {
            other.number("SELECT count(*) FROM interlock.locks WHERE NOT granted") > 0
        });

        let appliers = Stopped::appliers(&stage.group, &[2]);
        other.run("UPDATE seat SET buyer = 'bob' WHERE id = 2");
        let committed_at = Instant::now();
        wait_until("the waiter has been looked at on a stale member", || {
            waiter.send(&[Flush]);
            committed_at.elapsed() > PAST_STALENESS_MAX
        });
        drop(appliers);
        holder.run("ROLLBACK");
        assert_eq!(waiter.replies_through("Z"), "C:UPDATE 1, Z:I");
        stage.group.status(2).gateway.lane_statements > before
    });
}
