//! Cases in which a lane could easily answer otherwise than PostgreSQL.

use std::cell::Cell;

use interlock_tests::{Group, Mode, Session, SqlError, wait_until};

use super::lane_bypasses::{begin, fallbacks, lane_statements, start, tell};
use super::row_locks::blocked;

#[test]
fn a_duplicate_is_found_under_a_partial_index_that_was_built_after_its_rows_update() {
    let group = start(2, &[]);
    let (owner, buyer) = (group.session(1), group.session(2));
    tell(&group, 5, |seat| {
        owner.run(&format!("UPDATE {seat} SET n = id"));
        owner.run(&format!("CREATE UNIQUE INDEX ON {seat} (n) WHERE n > 0"));
        let entered =
            begin(&group, 2, &buyer, "BEGIN", &format!("INSERT INTO {seat} VALUES (6, 6)"));
        buyer.fails(&format!("INSERT INTO {seat} VALUES (7, 1)"), "23505");
        buyer.run("ROLLBACK");
        entered
    });
}

#[test]
fn a_deferred_reference_locks_its_parent_only_at_the_commit() {
    let group = start(2, &[]);
    let (ann, bob) = (group.session(1), group.session(2));
    tell(&group, 1, |train| {
        let booking = format!("booking_{train}");
        ann.run(&format!(
            "CREATE TABLE {booking} (id int PRIMARY KEY, train int REFERENCES {train} INITIALLY DEFERRED)"
        ));
        let (read, lock) =
            (format!("SELECT id FROM {train}"), format!("SELECT id FROM {train} FOR UPDATE"));
        let entered =
            begin(&group, 1, &ann, "BEGIN", &read) & begin(&group, 2, &bob, "BEGIN", &read);
        ann.run(&format!("INSERT INTO {booking} VALUES (1, 1)"));
        bob.run(&format!("INSERT INTO {booking} VALUES (2, 1)"));
        assert_eq!(group.session(1).run(&format!("BEGIN; {lock} SKIP LOCKED; ROLLBACK")), ["1"]);
        ann.run(&lock);
        let waiting = blocked(&group, &bob, &lock);
        ann.run("COMMIT");
        waiting.wait().unwrap();
        bob.run("COMMIT");
        entered
    });
}

#[test]
fn a_block_dates_from_its_begin_in_a_lane_and_after_it() {
    let group = start(1, &[]);
    let (ann, clock) = (group.session(1), group.session(1));
    tell(&group, 1, |seat| {
        let ask = format!("SELECT now() FROM {seat}");
        let mut entered = begin(&group, 1, &ann, "BEGIN", &ask);
        for opening in [&["COMMIT AND CHAIN"][..], &["COMMIT", "BEGIN"]] {
            let before = clock.value("SELECT now()");
            opening.iter().for_each(|it| drop(ann.run(it)));
            let (after, count) = (clock.value("SELECT now()"), lane_statements(&group, 1));
            let now = ann.value(&ask);
            entered &= lane_statements(&group, 1) > count;
            let is_between =
                format!("SELECT '{now}'::timestamptz BETWEEN '{before}' AND '{after}'");
            assert_eq!(clock.value(&is_between), "t");
        }
        let now = ann.value(&ask);
        assert_eq!(ann.value(&format!("SAVEPOINT leaves; {ask}; COMMIT")), now);
        entered
    });
}

#[test]
fn a_locking_query_that_has_waited_picks_the_row_that_postgresql_would() {
    let group = start(2, &[]);
    group.run("CREATE TABLE train (id int PRIMARY KEY)");
    let (clerk, buyer) = (group.session(1), group.session(2));
    // The query comes first, after one of a table that stays as it is, and after one of its own table.
    for earlier in [None, Some("train AS for_"), Some("")] {
        // Seat 1 is freed while it waits for seat 2, which is perhaps sold.
        for (change, picked) in [("id = 1", "2"), ("id < 3", "3")] {
            tell(&group, 3, |seat| {
                clerk.run(&format!("UPDATE {seat} SET n = 1 WHERE id = 1"));
                let first_free =
                    format!("SELECT id FROM {seat} WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE");
                let entered = match earlier {
                    Some(table) => {
                        begin(&group, 2, &buyer, "BEGIN", &format!("SELECT FROM {table}{seat}"))
                    }
                    None => {
                        let entered = begin(&group, 2, &buyer, "BEGIN", &first_free);
                        ["ROLLBACK", "BEGIN"].into_iter().for_each(|it| drop(buyer.run(it)));
                        entered
                    }
                };
                clerk.run(&format!("BEGIN; SELECT FROM {seat} WHERE id = 2 FOR UPDATE"));
                clerk.run(&format!("UPDATE {seat} SET n = 1 - n WHERE {change}"));
                let before = fallbacks(&group, 2);
                let waiting = blocked(&group, &buyer, &first_free);
                let has_waited_in_lane = entered && fallbacks(&group, 2) == before;
                clerk.run("COMMIT");
                assert_eq!(waiting.wait().unwrap(), [picked], "{earlier:?}");
                assert_eq!(clerk.run(&format!("BEGIN; {first_free} SKIP LOCKED; ROLLBACK")), ["1"]);
                buyer.run("COMMIT");
                has_waited_in_lane
            });
        }
    }
}

#[test]
fn with_locking_on_a_lane_serves_and_the_second_writer_commits_too() {
    let settings = ["clients.loops=1", "clients.shared_lane=true"];
    let group = Group::found_in(Mode::Locking, 2, &settings, &[]);
    let (ann, bob) = (group.session(1), group.session(2));
    // The queries that watch for its wait may fall back too, for another reason.
    let rivals = || group.status(2).gateway.lane_fallbacks.get("rival").copied();
    for (ending, expected) in [("COMMIT", ["11", "1"]), ("ROLLBACK", ["10", "0"])] {
        tell(&group, 2, |seat| {
            let sale = format!("UPDATE {seat} SET n = n + 1");
            let entered = begin(&group, 2, &bob, "BEGIN", &format!("SELECT FROM {seat}"))
                & begin(&group, 1, &ann, "BEGIN", &sale);
            let before = (rivals(), lane_statements(&group, 2));
            // Its subquery must not see what is committed during its wait.
            let second = format!(
                "UPDATE {seat} SET n = n + 10 + (SELECT n FROM {seat} WHERE id = 2) WHERE id = 1"
            );
            let waiting = blocked(&group, &bob, &second);
            ann.run(ending);
            waiting.wait().unwrap();
            bob.run("COMMIT");
            assert_eq!(ann.run(&format!("SELECT n FROM {seat} ORDER BY id; COMMIT")), expected);
            let has_waited_in_lane = match ending {
                "COMMIT" => rivals() > before.0,
                _ => lane_statements(&group, 2) > before.1,
            };
            entered && has_waited_in_lane
        });
    }
    // The rival has committed since the start, but before the statement.
    tell(&group, 1, |seat| {
        let sale = format!("UPDATE {seat} SET n = n + 1 RETURNING n");
        let entered = begin(&group, 2, &bob, "BEGIN", &format!("SELECT FROM {seat}"));
        ann.run(&sale);
        assert_eq!(bob.value(&sale), "2");
        bob.run("COMMIT");
        entered
    });
}

#[test]
fn a_lone_statement_that_leaves_its_lane_commits() {
    let settings = ["clients.loops=1", "clients.shared_lane=true"];
    let group = Group::found_in(Mode::Locking, 2, &settings, &[]);
    let (ann, bob) = (group.session(1), group.session(2));
    let rivals = || group.status(2).gateway.lane_fallbacks.get("rival").copied();
    tell(&group, 1, |seat| {
        let sale = format!("UPDATE {seat} SET n = n + 1");
        bob.run(&sale);
        ann.run(&format!("BEGIN; {sale}"));
        let before = rivals();
        let waiting = blocked(&group, &bob, &sale);
        ann.run("COMMIT");
        waiting.wait().unwrap();
        assert_eq!(ann.number(&format!("SELECT n FROM {seat}")), 3);
        rivals() > before
    });
}

#[test]
fn an_optimistic_loser_is_told_at_its_next_statement() {
    let group = start(1, &[]);
    let (loser, winner) = (group.optimistic(1), group.session(1));
    for (own, rival) in [
        ("UPDATE seat SET n = 1", "UPDATE seat SET n = 2"),
        ("DELETE FROM seat", "DELETE FROM seat"),
        ("INSERT INTO seat VALUES (2, 1)", "INSERT INTO seat VALUES (2, 2)"),
        ("INSERT INTO seat VALUES (2, 1)", "INSERT INTO seat VALUES (3, 1)"),
    ] {
        tell(&group, 1, |seat| {
            winner.run(&format!("CREATE UNIQUE INDEX ON {seat} (n)"));
            let entered = begin(&group, 1, &loser, "BEGIN", &own.replace("seat", seat));
            let before = fallbacks(&group, 1);
            // It loses nothing to a commit of another row.
            winner.run(&format!("INSERT INTO {seat} VALUES (9, 9)"));
            loser.run("SELECT 1");
            // In a backend it would hold the rival up.
            let has_stayed = entered && fallbacks(&group, 1) == before;
            if has_stayed {
                winner.run(&format!("DELETE FROM {seat} WHERE id = 9"));
                winner.run(&rival.replace("seat", seat));
                loser.fails("SELECT 1", "40001");
            }
            loser.run("ROLLBACK");
            has_stayed
        });
    }
}

#[test]
fn a_transaction_in_a_lane_is_named_as_the_blocker_of_a_migration_from_any_member() {
    let group = start(2, &[]);
    group.run("CREATE TABLE train (id int PRIMARY KEY)");
    let (kiosk, bystander, owner) = (group.session(1), group.session(1), group.session(2));
    let [holder, migration] = [&kiosk, &owner].map(|it| it.number("SELECT pg_backend_pid()"));
    tell(&group, 1, |seat| {
        let sale = format!("UPDATE {seat} SET n = 1");
        let entered = begin(&group, 1, &kiosk, "BEGIN", &sale)
            & begin(&group, 1, &bystander, "BEGIN", &format!("SELECT FROM train AS for_{seat}"));
        let change = blocked(&group, &owner, &format!("ALTER TABLE {seat} ADD class int"));
        let blockers = format!(
            "SELECT pid, query, xact_start <= query_start FROM pg_stat_activity
              WHERE pid IN (SELECT unnest(pg_blocking_pids({migration})))"
        );
        for observer in [group.superuser(1), group.superuser(2)] {
            wait_until("the holder is named", || {
                observer.run(&blockers) == [format!("{holder}|{sale}|t")]
            });
        }
        kiosk.run("COMMIT");
        change.wait().unwrap();
        bystander.run("ROLLBACK");
        entered
    });
}

#[test]
fn a_holder_leaves_its_lane_while_a_bulk_statement_waits_for_its_row() {
    let group = start(1, &["replication.threshold_halvings=8"]);
    let (holder, loader) = (group.session(1), group.session(1));
    tell(&group, 40, |seat| {
        loader.run(&format!("CREATE TABLE booking_{seat} (id int PRIMARY KEY REFERENCES {seat})"));
        let hold = format!("SELECT FROM {seat} WHERE id = 40 FOR UPDATE");
        let entered = begin(&group, 1, &holder, "BEGIN", &hold);
        loader.run("BEGIN READ WRITE");
        let load = format!("INSERT INTO booking_{seat} SELECT generate_series(1, 40)");
        let load = blocked(&group, &loader, &load);
        holder.run("SAVEPOINT leaves");
        holder.run("ROLLBACK");
        load.wait().unwrap();
        loader.run("COMMIT");
        entered
    });
}

/// No lane admits this. The error of a `SAVEPOINT` would be put off.
const LEAVE: &str = "SELECT pg_sleep(0)";

/// Has a holder in a lane keep the key of row 40, whose new version that lane has not noted. Returns whether a lane took it.
fn hold_unnoted(group: &Group, holder: &Session, seat: &str) -> bool {
    let hold = format!("SELECT FROM {seat} WHERE id = 40 FOR KEY SHARE");
    let entered = begin(group, 1, holder, "BEGIN", &hold);
    group.run(&format!("UPDATE {seat} SET n = 1 WHERE id = 40; COMMIT"));
    entered
}

/// The holder leaves its lane while a bulk delete has gone past its lock. Returns what the delete got.
pub fn delete_past_a_holder_that_leaves_its_lane() -> Result<Vec<String>, SqlError> {
    let group = start(1, &["replication.threshold_halvings=8"]);
    let (holder, loader, outcome) = (group.session(1), group.session(1), Cell::new(None));
    tell(&group, 40, |seat| {
        let entered = hold_unnoted(&group, &holder, seat);
        loader.run(&format!("BEGIN; SELECT FROM {seat} LIMIT 0"));
        let delete =
            blocked(&group, &loader, &format!("DELETE FROM {seat} WHERE n = 1 OR random() >= 0"));
        holder.run(LEAVE);
        holder.run("ROLLBACK");
        outcome.set(Some(delete.wait()));
        loader.run("ROLLBACK");
        entered
    });
    outcome.take().unwrap()
}

#[test]
fn a_holder_that_leaves_its_lane_is_in_no_deadlock_with_a_bulk_statement_that_has_passed_it() {
    let error = delete_past_a_holder_that_leaves_its_lane().err();
    assert!(error.as_ref().is_none_or(|it| it.code == "40001"), "{error:?}");
}

#[test]
fn a_holder_that_leaves_its_lane_does_not_time_out_behind_a_follower_that_has_passed_it() {
    let group = start(1, &[super::hot_rows::CONDUCTED]);
    let (holder, conductor, observer) = (group.session(1), group.session(1), group.superuser(1));
    holder.run("SET lock_timeout = 500");
    let has_outwaited = "SELECT count(*) FROM pg_locks
        WHERE locktype = 'transactionid' AND waitstart < clock_timestamp() - interval '1 s'";
    tell(&group, 40, |seat| {
        if !hold_unnoted(&group, &holder, seat) {
            holder.run("ROLLBACK");
            return false;
        }
        conductor.run("BEGIN");
        (0..2).for_each(|_| super::hot_rows::board(&conductor).unwrap());
        // Another row's note can pass for this one's.
        let has_passed = conductor.try_run(&format!("DELETE FROM {seat} WHERE id = 40")).is_ok();
        let leaves = holder.send(LEAVE);
        wait_until("its time is up", || {
            leaves.is_answered() || observer.number(has_outwaited) == 1
        });
        conductor.run("ROLLBACK");
        leaves.wait().unwrap();
        holder.run("ROLLBACK");
        has_passed
    });
}
