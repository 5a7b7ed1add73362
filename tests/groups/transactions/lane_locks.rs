//! Transactions that take locks while they are in a shared lane.

use std::cell::Cell;

use interlock_tests::{Group, Mode, Pending, Session, eventually, wait_until};

use super::row_locks::blocked;

const READ: &str = "SELECT buyer FROM seat WHERE id = 9";
const HOLD: &str = "SELECT buyer FROM seat WHERE id = 1 FOR UPDATE";
const BOOK: &str = "INSERT INTO booking VALUES (1, 1)";

fn sell(seat: u32, buyer: &str) -> String {
    format!("UPDATE seat SET buyer = buyer || '{buyer}' WHERE id = {seat}")
}

/// Two members, with a client on each.
struct Stage {
    ann: Session,
    bob: Session,
    group: Group,
    rounds: Cell<u32>,
}

impl Stage {
    fn new() -> Self {
        Self::in_mode(Mode::Default)
    }

    fn in_mode(mode: Mode) -> Self {
        let settings = ["clients.loops=1", "clients.shared_lane=true"];
        let group = Group::found_in(mode, 2, &settings, &[]);
        group.run(
            "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
             CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE REFERENCES seat);
             INSERT INTO seat SELECT generate_series(1, 2000), ''",
        );
        Self { ann: group.session(1), bob: group.session(2), group, rounds: Cell::new(0) }
    }

    fn lane_statements(&self) -> u64 {
        [1, 2].map(|id| self.group.status(id).gateway.lane_statements).iter().sum()
    }

    /// Transactions stay away from lanes if they begin like those that have fallen back, or like none before.
    fn new_opening(&self) -> String {
        self.rounds.update(|it| it + 1);
        let opening = format!("{READ} LIMIT {}", self.rounds.get());
        [&self.ann, &self.bob].into_iter().for_each(|it| drop(it.run(&opening)));
        opening
    }

    /// Tells a story that begins with a block of each client. It must always hold. A lane may turn any
    /// statement away, so it is told until lanes have answered this many of its statements.
    fn tell(&self, in_lanes: u64, story: impl Fn(&Session, &Session)) {
        wait_until("it has happened in lanes", || {
            self.group.run("DELETE FROM booking; UPDATE seat SET buyer = '' WHERE id < 10");
            let opening = self.new_opening();
            let before = self.lane_statements();
            for session in [&self.ann, &self.bob] {
                session.run("BEGIN");
                session.run(&opening);
            }
            story(&self.ann, &self.bob);
            [&self.ann, &self.bob].into_iter().for_each(|it| drop(it.run("ROLLBACK")));
            self.lane_statements() >= before + 2 + in_lanes
        });
    }

    /// Gives each client a new block, and the table `ticket` two rows.
    fn begin_with_tickets(&self) {
        self.group.run(
            "CREATE TABLE IF NOT EXISTS ticket (id int PRIMARY KEY, seat int REFERENCES seat);
             DELETE FROM ticket; INSERT INTO ticket VALUES (1), (2)",
        );
        let opening = self.new_opening();
        self.ann.run("BEGIN");
        ["BEGIN", &opening].into_iter().for_each(|it| drop(self.bob.run(it)));
    }

    /// Tells a story, which must always hold, until a rival has made Bob leave his lane in it.
    fn tell_of_rival(&self, story: impl Fn()) {
        let rivals = || self.group.status(2).gateway.lane_fallbacks.get("rival").copied();
        let before = rivals();
        wait_until("he has met his rival in a lane", || {
            story();
            rivals() > before
        });
    }

    /// No lane runs a query string of two statements.
    fn buyer(&self, seat: u32) -> String {
        self.group.session(1).value(&format!("SELECT buyer FROM seat WHERE id = {seat}; COMMIT"))
    }
}

#[test]
fn each_statement_sees_what_was_acknowledged_before_it() {
    let stage = Stage::new();
    stage.tell(3, |ann, bob| {
        ann.run(&sell(1, "ann"));
        bob.run(&sell(9, "bob"));
        bob.run("COMMIT");
        assert_eq!(ann.value(READ), "bob");
        ann.run("COMMIT");
        assert_eq!(stage.buyer(1), "ann");
    });
}

#[test]
fn an_optimistic_session_that_names_read_committed_keeps_no_snapshot() {
    let Stage { ann, bob, group: _group, .. } = Stage::new();
    ann.run("SET interlock.optimistic = on; SET default_transaction_isolation = 'read committed'");
    for sales in 1..100 {
        ann.run("BEGIN");
        ann.run(READ);
        bob.run(&sell(9, "b"));
        assert_eq!(ann.value(READ).len(), sales);
        ann.run("COMMIT");
    }
}

#[test]
fn the_second_writer_waits_and_loses_at_its_statement_only_if_the_first_commits() {
    let stage = Stage::new();
    for (ending, winner, in_lanes) in [("COMMIT", "ann", 1), ("ROLLBACK", "bob", 2)] {
        stage.tell(in_lanes, |ann, bob| {
            ann.run(&sell(1, "ann"));
            let sale = blocked(&stage.group, bob, &sell(1, "bob"));
            ann.run(ending);
            let code = sale.wait().err().map(|it| it.code);
            assert_eq!(code.as_deref(), (winner == "ann").then_some("40001"));
            code.inspect(|_| drop(bob.fails(READ, "25P02")));
            bob.run("COMMIT");
            assert_eq!(stage.buyer(1), winner);
        });
    }
}

#[test]
fn a_row_that_was_committed_since_the_start_is_not_written_in_a_lane_or_after_it() {
    let stage = Stage::new();
    for next in [READ, "SAVEPOINT s"] {
        stage.tell(1, |ann, bob| {
            bob.run(&sell(1, "bob"));
            bob.run("COMMIT");
            ann.run(next);
            ann.fails(&sell(1, "ann"), "40001");
        });
    }
}

#[test]
fn a_transaction_that_falls_back_keeps_its_locks_and_goes_on_with_new_snapshots() {
    let stage = Stage::new();
    stage.tell(2, |ann, bob| {
        ann.run(&sell(1, "ann"));
        ann.run(BOOK);
        let sale = blocked(&stage.group, bob, &sell(1, "bob"));
        ann.run("SAVEPOINT s; SELECT; ROLLBACK TO s");
        stage.group.run(&format!("{}; COMMIT", sell(9, "cy")));
        assert_eq!(ann.run("SELECT buyer FROM seat WHERE id IN (1, 9) ORDER BY id"), ["ann", "cy"]);
        assert!(!sale.is_answered());
        ann.run("COMMIT");
        assert_eq!(sale.wait().unwrap_err().code, "40001");
        assert_eq!(stage.buyer(1), "ann");
    });
}

#[test]
fn a_schema_change_that_gives_a_row_another_key_does_not_hide_its_first_writer() {
    let stage = Stage::new();
    let fallbacks = || stage.group.status(1).gateway.lane_fallbacks.get("schema_change").copied();
    for (read, change, table) in [
        (READ, "ALTER TABLE coach.berth RENAME TO bed", "coach.bed"),
        (READ, "ALTER SCHEMA coach RENAME TO car", "car.berth"),
        (READ, "ALTER TABLE coach.berth ALTER tier TYPE char(6)", "coach.berth"),
        (READ, "ALTER TYPE coach.tier RENAME VALUE 'upper' TO 'top'", "coach.berth"),
        ("TABLE coach.berth", "ALTER TYPE coach.tier RENAME VALUE 'upper' TO 'top'", "coach.berth"),
    ] {
        wait_until("a lane has met the change", || {
            let Stage { ann, bob, .. } = &stage;
            bob.run(
                "DROP SCHEMA IF EXISTS coach, car CASCADE;
                 CREATE SCHEMA coach;
                 CREATE TYPE coach.tier AS ENUM ('upper');
                 CREATE TABLE coach.berth (tier coach.tier PRIMARY KEY, buyer text);
                 INSERT INTO coach.berth VALUES ('upper')",
            );
            let opening = stage.new_opening();
            ["BEGIN", &opening, read].into_iter().for_each(|it| drop(ann.run(it)));
            bob.run("UPDATE coach.berth SET buyer = 'bob'");
            bob.run(change);
            let before = fallbacks();
            ann.fails(&format!("UPDATE {table} SET buyer = 'ann'"), "40001");
            ann.run("ROLLBACK");
            fallbacks() > before
        });
    }
}

#[test]
fn a_unique_value_and_a_parent_are_waited_for() {
    let stage = Stage::new();
    for (rival, code) in
        [("INSERT INTO booking VALUES (2, 1)", "23505"), ("DELETE FROM seat WHERE id = 1", "23503")]
    {
        stage.tell(1, |ann, bob| {
            ann.run(BOOK);
            let rival = blocked(&stage.group, bob, rival);
            ann.run("COMMIT");
            assert_eq!(rival.wait().unwrap_err().code, code);
        });
    }
}

#[test]
fn a_query_that_has_waited_for_its_row_sees_the_holders_work_and_may_write_it() {
    let stage = Stage::new();
    stage.tell(6, |ann, bob| {
        for sql in ["ROLLBACK", "BEGIN", "SELECT seat FROM booking WHERE id = 7"] {
            bob.run(sql);
        }
        ann.run(HOLD);
        ann.run(&sell(1, "ann"));
        let query = blocked(&stage.group, bob, HOLD);
        ann.run("COMMIT");
        assert_eq!(query.wait().unwrap(), ["ann"]);
        for sql in [&sell(1, "bob"), READ, "SAVEPOINT s", &sell(1, "!"), "COMMIT"] {
            bob.run(sql);
        }
        assert_eq!(stage.buyer(1), "annbob!");
    });
}

const CANCEL: &str = "DELETE FROM ticket WHERE id = 1";

#[test]
fn a_write_that_falls_back_after_its_wait_keeps_the_locks_that_a_backend_would() {
    let take = "UPDATE ticket SET seat = 1 WHERE id = 1";
    let retake = "UPDATE ticket SET seat = 2 WHERE id = 1";
    let stories = [
        (take, READ, "UPDATE ticket SET seat = 2 WHERE id = 1 AND seat IS NULL", true),
        (take, READ, retake, true),
        (CANCEL, READ, CANCEL, false),
        // Both of his statements need the parent, and a share of the table.
        (CANCEL, "UPDATE ticket SET seat = 2 WHERE id = 2", retake, true),
    ];
    compare_locks_with_a_backends(Mode::Locking, &stories);
}

#[test]
fn a_query_that_falls_back_after_its_wait_keeps_no_deleted_row() {
    let query = "SELECT seat FROM ticket WHERE id = 1 FOR UPDATE";
    compare_locks_with_a_backends(Mode::Default, &[(CANCEL, READ, query, false)]);
}

/// A story has Ann's statement, Bob's two, of which the second waits for her commit, and whether he then holds any lock.
fn compare_locks_with_a_backends(mode: Mode, stories: &[(&str, &str, &str, bool)]) {
    let stage = Stage::in_mode(mode);
    let (Stage { ann, bob, group, .. }, observer) = (&stage, stage.group.superuser(1));
    let his_locks = "SELECT DISTINCT key || ' ' || mode FROM interlock.locks
                      WHERE member_id = 2 AND mode <> 'turn' ORDER BY 1";
    let settled_locks = || {
        // His own query comes behind his releases.
        bob.run("TABLE interlock.locks");
        observer.run(his_locks)
    };
    for &(hers, his_first, his_second, holds_any) in stories {
        let meet = |leaves_lane_first: bool| {
            wait_until("his last locks have gone", || observer.run(his_locks).is_empty());
            stage.begin_with_tickets();
            if leaves_lane_first {
                bob.run("SAVEPOINT leaves");
            }
            bob.run(his_first);
            ann.run(hers);
            let second = blocked(group, bob, his_second);
            ann.run("COMMIT");
            second.wait().unwrap();
        };
        meet(true);
        let in_backend = settled_locks();
        assert_eq!(!in_backend.is_empty(), holds_any, "{his_second}: {in_backend:?}");
        bob.run("COMMIT");
        stage.tell_of_rival(|| {
            meet(false);
            let what = format!("he holds only {in_backend:?} after {his_second}");
            wait_until(&what, || observer.run(his_locks) == in_backend);
            bob.run("SAVEPOINT later; DELETE FROM ticket WHERE id = 2; ROLLBACK TO later");
            assert_eq!(settled_locks(), in_backend, "{his_second}");
            bob.run("COMMIT");
        });
    }
}

#[test]
fn a_statement_that_falls_back_after_its_wait_is_not_overtaken() {
    let stage = Stage::in_mode(Mode::Locking);
    let (Stage { ann, bob, group, .. }, cy) = (&stage, stage.group.session(1));
    let shift = |by| format!("UPDATE ticket SET seat = seat * 10 + {by} WHERE id = 1");
    stage.tell_of_rival(|| {
        stage.begin_with_tickets();
        cy.run("BEGIN; SELECT");
        ann.run("UPDATE ticket SET seat = 1 WHERE id = 1");
        let his = blocked(group, bob, &shift(2));
        let last = blocked(group, &cy, &format!("{} RETURNING seat", shift(3)));
        ann.run("COMMIT");
        his.wait().unwrap();
        bob.run("COMMIT");
        assert_eq!(last.wait().unwrap(), ["123"]);
        cy.run("ROLLBACK");
    });
}

#[test]
fn one_of_two_that_wait_for_each_other_is_told_of_the_deadlock() {
    let stage = Stage::new();
    stage.tell(3, |ann, bob| {
        ann.run(&sell(1, "ann"));
        bob.run(&sell(2, "bob"));
        let sales = [blocked(&stage.group, ann, &sell(2, "ann")), bob.send(&sell(1, "bob"))];
        let errors = sales.into_iter().filter_map(|it| it.wait().err());
        assert_eq!(errors.map(|it| it.code).collect::<Vec<_>>(), ["40P01"]);
    });
}

#[test]
fn a_wait_ends_with_a_timeout_or_a_cancel_and_frees_the_waiters_rows() {
    let mut stage = Stage::new();
    for (setting, code) in [
        ("lock_timeout = '1s'", "55P03"),
        ("statement_timeout = '3s'", "57014"),
        ("lock_timeout = 0", "57014"),
    ] {
        stage.bob = stage.group.session(2);
        let pid = stage.bob.number(&format!("SET {setting}; SELECT pg_backend_pid()"));
        stage.tell(3, |ann, bob| {
            ann.run(&sell(1, "ann"));
            bob.run(&sell(2, "bob"));
            let sale = bob.send(&sell(1, "bob"));
            if setting.ends_with('0') {
                let (observer, blockers) =
                    (stage.group.session(1), format!("SELECT pg_blocking_pids({pid}) <> '{{}}'"));
                wait_until("he waits", || observer.value(&blockers) == "t");
                observer.run(&format!("SELECT pg_cancel_backend({pid})"));
            }
            assert_eq!(sale.wait().unwrap_err().code, code);
            ann.run(&sell(2, "ann"));
        });
    }
}

#[test]
fn a_writer_without_locks_yields_to_a_holder_in_a_lane() {
    let stage = Stage::new();
    stage.tell(1, |ann, _| {
        let (optimistic, lone) = (stage.group.optimistic(2), stage.group.session(2));
        ann.run(&sell(1, "ann"));
        optimistic.run(&format!("BEGIN; {}", sell(1, "cy")));
        optimistic.fails("COMMIT", "40001");
        let sale = blocked(&stage.group, &lone, &sell(1, "di"));
        ann.run("COMMIT");
        sale.wait().unwrap();
        assert_eq!(stage.buyer(1), "anndi");
    });
}

#[test]
fn a_table_lock_fails_no_commit_whether_it_comes_before_a_write_or_after() {
    let stage = Stage::new();
    let owner = stage.group.session(2);
    stage.tell(2, |ann, _| {
        owner.run("BEGIN; LOCK seat IN SHARE MODE; LOCK booking; COMMIT");
        ann.run("SELECT seat FROM booking WHERE id = 7");
        ann.run(&sell(1, "ann"));
        let lock = blocked(&stage.group, &owner, "BEGIN; LOCK seat IN SHARE MODE; COMMIT");
        // Meanwhile the lane renews its transaction in PostgreSQL.
        stage.group.run("SELECT pg_sleep(1)");
        assert!(!lock.is_answered());
        ann.run("COMMIT");
        lock.wait().unwrap();
    });
}

#[test]
fn a_deadlock_through_a_table_that_a_lane_holds_is_found() {
    let stage = Stage::new();
    stage.tell(2, |ann, bob| {
        ann.run("SELECT seat FROM booking WHERE id = 7");
        bob.run(&sell(2, "bob"));
        let waits = [blocked(&stage.group, ann, &sell(2, "ann")), bob.send("LOCK booking")];
        let errors = waits.into_iter().filter_map(|it| it.wait().err());
        assert_eq!(errors.map(|it| it.code).collect::<Vec<_>>(), ["40P01"]);
    });
}

#[test]
fn the_rows_of_a_client_that_has_gone_are_freed() {
    let stage = Stage::new();
    stage.tell(2, |ann, _| {
        let leaver = stage.group.session(2);
        for sql in ["BEGIN", &sell(1, "cy")] {
            leaver.run(sql);
        }
        let sale = blocked(&stage.group, ann, &sell(1, "ann"));
        drop(leaver);
        sale.wait().unwrap();
    });
}

#[test]
fn a_holder_leaves_its_lane_past_a_bulk_insert_that_has_written_its_key() {
    let stage = Stage::new();
    stage.group.run("CREATE TABLE sale (id serial PRIMARY KEY, n int); CREATE INDEX ON sale (n)");
    let loader = stage.group.session(1);
    for (ending, rows) in [("ROLLBACK", "5"), ("COMMIT", "6")] {
        stage.tell(1, |ann, _| {
            // A query string of several statements enters no lane.
            let last = loader.value("DELETE FROM sale; COMMIT; SELECT nextval('sale_id_seq')");
            ann.run(&format!("INSERT INTO sale VALUES ({last} + 3)"));
            loader.run("BEGIN READ WRITE");
            let load = "INSERT INTO sale SELECT FROM generate_series(1, 5)";
            let load = blocked(&stage.group, &loader, load);
            ann.run("SAVEPOINT leaves");
            ann.run("UPDATE sale SET n = 1");
            ann.run(ending);
            // If it loses, it is run again with other numbers.
            load.wait().unwrap();
            loader.run("COMMIT");
            assert_eq!(loader.value("SELECT count(DISTINCT id) FROM sale"), rows);
        });
    }
}

#[test]
fn a_lane_does_not_queue_for_a_table_that_a_statement_needs_for_the_first_time() {
    let stage = Stage::new();
    let (locker, observer) = (stage.group.session(1), stage.group.backdoor(1));
    stage.group.run(
        "CREATE TABLE agent (id int PRIMARY KEY); INSERT INTO agent VALUES (2);
         CREATE TABLE fee (id int PRIMARY KEY, agent int REFERENCES agent)",
    );
    // Only its second run checks the foreign key.
    let charge = "INSERT INTO fee SELECT count(*) + 1, nullif(count(*) + 1, 1) FROM fee";
    stage.tell(1, |ann, _| {
        ann.run(charge);
        locker.run("BEGIN; LOCK TABLE agent");
        let second = blocked(&stage.group, ann, charge);
        let queued_lanes = "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
                             WHERE NOT granted AND state LIKE 'fastpath%'";
        assert_eq!(observer.number(queued_lanes), 0);
        locker.run("COMMIT");
        second.wait().unwrap();
    });
}

#[test]
fn a_value_that_was_drawn_before_its_sequence_was_altered_fails_no_commit() {
    let stage = Stage::new();
    stage.group.run("CREATE TABLE sale (id bigserial PRIMARY KEY)");
    let changes = std::sync::Arc::new(());
    std::thread::scope(|scope| {
        for member in [1, 2, 1, 2] {
            let (seller, changes) =
                (stage.group.session(member), std::sync::Arc::downgrade(&changes));
            scope.spawn(move || {
                while changes.strong_count() > 0 {
                    for sql in ["BEGIN", "INSERT INTO sale DEFAULT VALUES", "COMMIT"] {
                        seller.run(sql);
                    }
                }
            });
        }
        let _changes = changes;
        for _ in 0..15 {
            let before = stage.lane_statements();
            wait_until("lanes are in use", || stage.lane_statements() > before + 8);
            stage.ann.run("ALTER SEQUENCE sale_id_seq INCREMENT 1");
        }
    });
}

/// Has a crowd wait behind the holder of a new row, and newcomers join it while it is served. Returns what the
/// first of those is told. A lane may turn any statement away, and then there may be no answer.
fn join_a_crowd(group: &Group, seat: u32) -> Option<String> {
    const CROWD: i64 = 600;
    let hold = format!("SELECT buyer AS of_{seat} FROM seat WHERE id = {seat} FOR UPDATE");
    let ask = || {
        let session = group.session(1);
        session.run("BEGIN");
        (session.send(&hold), session)
    };
    let (holder, observer) = (group.session(1), group.superuser(1));
    let waiters = || observer.number("SELECT count(*) FROM interlock.locks WHERE NOT granted");
    holder.run(&format!("INSERT INTO seat VALUES ({seat})"));
    holder.run("BEGIN");
    holder.run(&hold);
    let lacks_backends = || group.status(1).gateway.pool.queued > 0;
    let mut crowd = Vec::new();
    // A few at a time, so that a lane that is slow for a moment sends only those to backends.
    for count in (5..=CROWD).step_by(5) {
        crowd.extend((0..5).map(|_| ask()));
        wait_until("they wait", || waiters() >= count || lacks_backends());
        if lacks_backends() {
            return None;
        }
    }
    holder.run("ROLLBACK");

    let mut newcomers = Vec::new();
    let take_answered = |queue: &mut Vec<(Pending, Session)>| {
        queue.iter().position(|it| it.0.is_answered()).map(|at| queue.remove(at))
    };
    // Newcomers keep it a crowd.
    while !crowd.is_empty() {
        let (answer, session) = eventually(|| take_answered(&mut crowd).ok_or("the row passes on"));
        // Only the pool's queue may refuse one of them.
        if let Err(error) = answer.wait() {
            assert!(error.message.contains("backends"), "{error:?}");
        }
        session.run("ROLLBACK");
        newcomers.push(ask());
        if let Some((answer, _)) = take_answered(&mut newcomers) {
            return answer
                .wait()
                .err()
                .filter(|it| it.message.contains("one row"))
                .map(|it| it.code);
        }
    }
    None
}

#[test]
fn a_crowd_behind_one_holder_is_served_and_a_newcomer_to_it_is_refused() {
    let settings = ["clients.loops=1", "clients.shared_lane=true", "clients.force_lanes=true"];
    let group = Group::found_in(Mode::Locking, 1, &settings, &[]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, buyer text)");
    let mut seats = 1..;
    let answer = eventually(|| join_a_crowd(&group, seats.next().unwrap()).ok_or("no answer"));
    assert_eq!(answer, "53000");
}
