//! Convoys whose riders take locks. The first tests conduct one by hand, so that each step comes at a known
//! point. The others have the gateway form them from a crowd.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use interlock_tests::{Group, Raw, Session, Stopped, wait_until};

use super::hot_rows::{assert_counted_once, board, crowd, start, unless_lost, wait_for_followers};

const SELL: &str = "UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold";

const SEATS: &str = "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
    INSERT INTO seat SELECT generate_series(1, 3);
    CREATE TABLE ticket (code int PRIMARY KEY, seat int REFERENCES seat);
    CREATE SEQUENCE receipt";

/// Begins a convoy on member 1, whose first rider has sold. What it runs next is a follower's.
fn follower(group: &Group) -> Session {
    let conductor = group.session(1);
    conductor.run("BEGIN");
    board(&conductor).unwrap();
    conductor.run(SELL);
    board(&conductor).unwrap();
    conductor
}

/// A transaction on member 2 that has run `sql`, and stays open.
fn holder(group: &Group, sql: &str) -> Session {
    let holder = group.session(2);
    holder.run(&format!("BEGIN; {sql}"));
    holder
}

fn sold(group: &Group) -> i64 {
    group.session(3).number("SELECT sold FROM train")
}

#[test]
fn a_convoy_holds_the_hot_row_and_commits_its_riders_together() {
    let group = start(SEATS);
    let conductor = follower(&group);
    group.session(2).fails("SELECT FROM train FOR UPDATE NOWAIT", "55P03");
    for seat in 1..=2 {
        assert_eq!(conductor.number(SELL), 1 + seat);
        conductor.run(&format!("INSERT INTO ticket VALUES ({seat}, {seat})"));
        board(&conductor).unwrap();
    }
    assert_eq!(sold(&group), 0);
    conductor.run("COMMIT");
    assert_eq!(
        group.session(3).value("SELECT sold, count(*) FROM train, ticket GROUP BY 1"),
        "3|2"
    );
    group.assert_identical();
}

#[test]
fn a_convoy_does_not_commit_while_another_holds_a_lock_that_it_owes() {
    let group = start(SEATS);
    let lock = "SELECT FROM seat WHERE id = 1 FOR UPDATE";
    let issue = "INSERT INTO ticket VALUES (7, NULL)";
    for (held, owed) in [
        (lock, "UPDATE seat SET buyer = 'rider' WHERE id = 1"),
        (lock, "DELETE FROM seat WHERE id = 1"),
        (lock, "SELECT FROM seat WHERE id = 1 FOR SHARE"),
        (lock, "INSERT INTO ticket VALUES (1, 1)"),
        (lock, "INSERT INTO seat VALUES (1) ON CONFLICT (id) DO UPDATE SET buyer = 'rider'"),
        (issue, issue),
        (issue, "INSERT INTO ticket VALUES (7, NULL) ON CONFLICT DO NOTHING"),
    ] {
        let (holder, conductor) = (holder(&group, held), follower(&group));
        conductor.run(owed);
        board(&conductor).unwrap();
        conductor.fails("COMMIT", "55P03");
        holder.run("ROLLBACK");
    }
    assert_eq!(sold(&group), 0);
}

/// The holder has worked through another connection, and its lock is free again by the hand-off.
#[test]
fn a_follower_that_has_missed_a_refund_does_not_commit_another() {
    let group = start(&format!("{SEATS}; CREATE TABLE refund (seat int)"));
    let holder = holder(&group, "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let conductor = follower(&group);
    let refund = "INSERT INTO refund SELECT 1 WHERE NOT EXISTS (SELECT FROM refund WHERE seat = 1)";
    conductor.run("SELECT FROM seat WHERE id = 1 FOR UPDATE");
    conductor.run(refund);
    group.session(2).run(refund);
    holder.run("ROLLBACK");
    board(&conductor).unwrap();
    conductor.fails("COMMIT", "40001");
    assert_eq!(group.session(3).number("SELECT count(*) FROM refund"), 1);
}

#[test]
fn a_follower_has_its_locks_before_it_draws_or_reads_the_clock() {
    let group = start(SEATS);
    let _holder = holder(&group, "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let book = "UPDATE seat SET buyer = 'rider' WHERE id = 1";
    for reading in ["SELECT nextval('receipt')", "SELECT clock_timestamp()"] {
        let conductor = follower(&group);
        conductor.run(book);
        conductor.fails(reading, "55P03");
        conductor.run("ROLLBACK");
    }
    // An earlier rider's debt counts only for one that needs the same lock.
    let conductor = follower(&group);
    conductor.run(book);
    board(&conductor).unwrap();
    conductor.run("SELECT nextval('receipt')");
    conductor.run(book);
    conductor.fails("SELECT nextval('receipt')", "55P03");
}

#[test]
fn a_follower_is_told_of_no_holder() {
    let group = start(SEATS);
    let _holder = holder(&group, "DELETE FROM seat WHERE id = 1");
    let first_free = "SELECT id FROM seat ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
    for meets_holder in [
        first_free,
        "SELECT FROM seat WHERE id = 1 FOR UPDATE NOWAIT",
        "INSERT INTO seat VALUES (1) ON CONFLICT DO NOTHING",
    ] {
        let conductor = follower(&group);
        conductor.fails(meets_holder, "55P03");
        conductor.run("ROLLBACK");
    }
    group.run(
        "CREATE FUNCTION is_free(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
             PERFORM FROM seat WHERE id = $1 FOR UPDATE NOWAIT; RETURN true;
         EXCEPTION WHEN lock_not_available THEN RETURN false; END $$",
    );
    let conductor = follower(&group);
    assert_eq!(conductor.value("SELECT is_free(2)"), "t");
    board(&conductor).unwrap();
    conductor.run("SELECT is_free(1)");
    assert_eq!(conductor.try_run("SELECT is_free(3)").unwrap_err().code, "40000");
    conductor.run("ROLLBACK");
    let conductor = follower(&group);
    conductor.run("SELECT is_free(1)");
    board(&conductor).unwrap_err();
    conductor.run("ROLLBACK");

    let conductor = follower(&group);
    let error = conductor.try_run("SELECT pg_try_advisory_xact_lock(1)").unwrap_err();
    assert!(error.message.contains("in a convoy"), "{error:?}");
}

/// On PostgreSQL the rider would wait at the coach, and have nothing that lies behind it.
#[test]
fn a_holder_finds_free_what_a_follower_has_reached_only_by_passing_it() {
    let group = start(&format!(
        "{SEATS}; CREATE TABLE coach (id int PRIMARY KEY); INSERT INTO coach VALUES (1)"
    ));
    let coach = "SELECT FROM coach FOR UPDATE";
    let follower_past_coach = || {
        let conductor = follower(&group);
        conductor.run(coach);
        conductor
    };
    let (clerk, observer) = (group.session(1), group.superuser(1));
    for (seat, policy) in [(1, "NOWAIT"), (2, "SKIP LOCKED")] {
        let conductor = follower_past_coach();
        conductor.run(&format!("UPDATE seat SET buyer = 'rider' WHERE id = {seat}"));
        let coach_holder = holder(&group, coach);
        clerk.run("BEGIN");
        let taken =
            clerk.send(&format!("SELECT id FROM seat WHERE id = {seat} FOR UPDATE {policy}"));
        let waits = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'";
        wait_until("it has met the convoy", || taken.is_answered() || observer.number(waits) == 1);
        conductor.fails("COMMIT", "55P03");
        assert_eq!(taken.wait().unwrap(), [seat.to_string()]);
        [&clerk, &coach_holder].iter().for_each(|it| drop(it.run("ROLLBACK")));
    }
    let _holder = holder(&group, coach);
    follower_past_coach().fails("SELECT FROM seat WHERE id = 3 FOR UPDATE NOWAIT", "55P03");
}

#[test]
fn a_duplicate_that_a_follower_has_skipped_stays_until_the_commit() {
    let group = start(SEATS);
    let (conductor, other) = (follower(&group), group.session(2));
    conductor.run("INSERT INTO seat VALUES (1), (4) ON CONFLICT DO NOTHING");
    other.run("SET lock_timeout = 10");
    other.fails("DELETE FROM seat WHERE id = 1", "55P03");
    other.run("INSERT INTO seat VALUES (5)");
    board(&conductor).unwrap();
    conductor.run("COMMIT");
    assert_eq!(group.session(3).number("SELECT count(*) FROM seat"), 5);
}

#[test]
fn a_convoy_keeps_its_locks_and_its_debts_when_the_leader_changes() {
    let group = start(SEATS);
    let conductor = follower(&group);
    conductor.run("INSERT INTO ticket VALUES (1, 1)");
    board(&conductor).unwrap();
    move_lead(&group);
    group.session(2).fails("SELECT FROM train FOR UPDATE NOWAIT", "55P03");
    conductor.run("COMMIT");
    assert_eq!(group.session(3).value("SELECT sold, code FROM train, ticket"), "1|1");
}

fn move_lead(group: &Group) {
    let former = group.leader();
    wait_until("another leads", || {
        let _ = group.admin(former).hand_over(None);
        group.leader() != former
    });
}

/// Has a crowd send the statements that `sql` makes from a client's number, and checks the counts that they return.
fn sell_in_crowd(group: &Group, sql: impl Fn(u64) -> String + Sync, meanwhile: impl FnOnce()) {
    let client = |number, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let sell = || unless_lost(session.try_run(&sql(number)));
        let sales = std::iter::from_fn(|| goes_on().then(sell)).flatten();
        sales.map(|rows| rows[0].parse().unwrap()).collect()
    };
    assert_counted_once(group, crowd(client, meanwhile));
}

#[test]
fn whole_sales_ride_in_each_mode_that_takes_locks() {
    for setting in [
        "interlock.locking = off",
        "interlock.locking = on",
        "default_transaction_isolation = 'repeatable read'",
    ] {
        let group = start(&format!(
            "CREATE TABLE sale (id serial PRIMARY KEY, train int REFERENCES train, number int UNIQUE);
             CREATE FUNCTION sell(OUT number int) LANGUAGE plpgsql AS $$ BEGIN
                 {SELL} INTO number; INSERT INTO sale VALUES (DEFAULT, 1, number); END $$;
             ALTER DATABASE interlock SET {setting}"
        ));
        sell_in_crowd(&group, |_| "SELECT sell()".into(), || wait_for_followers(&group, 50));
        let ids =
            "SELECT array_agg(id ORDER BY number) = array_agg(id ORDER BY id), count(*) FROM sale";
        assert_eq!(group.session(1).value(ids), format!("t|{}", sold(&group)), "{setting}");
    }
}

#[test]
fn a_block_rides_if_its_only_statement_comes_with_its_commit() {
    let group = start("ALTER DATABASE interlock SET interlock.locking = on");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let mut raw = Raw::connect(&group.url(member));
        let mut sell = || {
            assert_eq!(raw.query("BEGIN"), "C:BEGIN, Z:T");
            let replies = raw.query(&format!("{SELL}; COMMIT"));
            let count = replies.strip_prefix("T:sold, D:");
            let count = count.and_then(|it| it.strip_suffix(", C:UPDATE 1, C:COMMIT, Z:I"));
            count.unwrap_or_else(|| panic!("{replies}")).parse().unwrap()
        };
        std::iter::from_fn(|| goes_on().then(&mut sell)).collect()
    };
    assert_counted_once(&group, crowd(client, || wait_for_followers(&group, 50)));
}

#[test]
fn no_rider_passes_a_holder_of_the_hot_row_and_each_keeps_its_timeout() {
    let group = start("ALTER DATABASE interlock SET interlock.locking = on");
    sell_in_crowd(
        &group,
        |_| SELL.into(),
        || {
            wait_for_followers(&group, 20);
            let holder = holder(&group, "SELECT FROM train FOR UPDATE");
            let before = holder.number("SELECT sold FROM train");
            for (timeout, code) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
                let hasty = group.session(1);
                hasty.run(&format!("SET {timeout} = '1s'"));
                hasty.fails(SELL, code);
            }
            assert_eq!(sold(&group), before);
            holder.run("COMMIT");
            wait_for_followers(&group, 20);
        },
    );
}

#[test]
fn a_rider_finds_a_row_that_is_being_reloaded() {
    let group = start("ALTER DATABASE interlock SET interlock.locking = on");
    let reload = "BEGIN; LOCK TABLE train;
        WITH old AS (DELETE FROM train RETURNING *) INSERT INTO train TABLE old; COMMIT";
    sell_in_crowd(
        &group,
        |_| SELL.into(),
        || {
            for member in 1..=3 {
                wait_for_followers(&group, 10);
                group.session(member).run(reload);
            }
        },
    );
}

#[test]
fn a_rider_whose_other_row_is_held_waits_by_itself() {
    let group = start(
        "CREATE TABLE till (id int PRIMARY KEY, sales int);
         INSERT INTO till SELECT generate_series(0, 99), 0;
         CREATE FUNCTION sell(int) RETURNS int LANGUAGE sql AS
         'UPDATE till SET sales = sales + 1 WHERE id = $1;
          UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold';
         ALTER DATABASE interlock SET interlock.locking = on",
    );
    sell_in_crowd(
        &group,
        |number| format!("SELECT sell({number})"),
        || {
            for till in 0..3 {
                wait_for_followers(&group, 20);
                let look = format!("SELECT sales FROM till WHERE id = {till}");
                let holder = holder(&group, &format!("{look} FOR UPDATE"));
                let before = holder.number(&look);
                wait_for_followers(&group, 20);
                assert_eq!(group.session(3).number(&look), before);
                holder.run("COMMIT");
            }
        },
    );
    assert_eq!(group.session(1).number("SELECT sum(sales) FROM till"), sold(&group));
}

/// Has a crowd call `request` with numbers of which every fourth repeats the one before. Returns the numbers for
/// which it returned true.
fn send_requests(group: &Group, may_fail_with: &str) -> Vec<i64> {
    let (sent, repeats) = (AtomicU64::new(0), AtomicU64::new(0));
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let request = || {
            let count = sent.fetch_add(1, Relaxed) as i64;
            let number = count - i64::from(count % 4 == 3);
            match session.try_run(&format!("SELECT request({number})")) {
                Ok(rows) if rows == ["t"] => return Some(number),
                Err(error) if error.code == "40001" => return None,
                Err(error) => assert_eq!(error.code, may_fail_with, "{error:?}"),
                Ok(_) => {}
            }
            // Whoever is told of a repeat can see the original.
            assert_eq!(
                session.number(&format!("SELECT count(*) FROM refund WHERE request = {number}")),
                1
            );
            repeats.fetch_add(1, Relaxed);
            None
        };
        std::iter::from_fn(|| goes_on().then(request)).flatten().collect()
    };
    let mut granted = crowd(client, || {
        wait_for_followers(group, 30);
        wait_until("requests were repeated", || repeats.load(Relaxed) >= 30);
    });
    granted.sort_unstable();
    let stored = group.session(1).run("SELECT request FROM refund ORDER BY 1");
    assert_eq!(Vec::from_iter(granted.iter().map(i64::to_string)), stored);
    assert!(granted.is_sorted_by(|one, next| one < next), "a request was granted twice");
    granted
}

#[test]
fn a_repeated_request_is_not_refunded_twice() {
    let group = start(
        "CREATE TABLE refund (request int); CREATE INDEX ON refund (request);
         CREATE FUNCTION request(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
             PERFORM FROM train WHERE id = 1 FOR UPDATE;
             IF EXISTS (SELECT FROM refund WHERE request = $1) THEN RETURN false; END IF;
             UPDATE train SET sold = sold - 1 WHERE id = 1;
             INSERT INTO refund VALUES ($1);
             RETURN true;
         END $$",
    );
    assert_eq!(send_requests(&group, "none").len() as i64, -sold(&group));
}

#[test]
fn a_unique_violation_fails_only_its_own_rider() {
    let group = start(
        "CREATE TABLE refund (request int PRIMARY KEY);
         CREATE FUNCTION request(int) RETURNS bool LANGUAGE sql AS
         'UPDATE train SET sold = sold - 1 WHERE id = 1; INSERT INTO refund VALUES ($1) RETURNING true'",
    );
    assert_eq!(send_requests(&group, "23505").len() as i64, -sold(&group));
}

const ROUTES: &str = "CREATE TABLE route (id int PRIMARY KEY); INSERT INTO route VALUES (1);
    ALTER TABLE train ADD route int DEFAULT 1 REFERENCES route INITIALLY DEFERRED";

#[test]
fn a_follower_locks_no_parent_of_a_key_that_it_leaves_unchanged() {
    let group = start(ROUTES);
    let conductor = follower(&group);
    for _ in 0..2 {
        conductor.run(SELL);
        board(&conductor).unwrap();
    }
    let _holder = holder(&group, "SELECT FROM route FOR UPDATE NOWAIT");
    conductor.run("COMMIT");
    assert_eq!(sold(&group), 3);
}

#[test]
fn a_follower_checks_each_key_that_it_has_written_itself() {
    let group = start(ROUTES);
    for write in ["UPDATE train SET route = 2", "INSERT INTO train VALUES (2, 0, 2)"] {
        let conductor = follower(&group);
        conductor.run(write);
        conductor.run("UPDATE train SET sold = sold + 1");
        assert_eq!(board(&conductor).unwrap_err().code, "23503", "{write}");
        conductor.run("ROLLBACK");
    }
}

#[test]
fn a_wait_for_a_row_that_a_convoy_only_owes_does_not_time_out() {
    let group = start(SEATS);
    let (clerk, observer) = (group.session(1), group.superuser(1));
    clerk.run("SET lock_timeout = 50");
    let has_outwaited = "SELECT count(*) FROM pg_locks
        WHERE locktype = 'transactionid' AND waitstart < clock_timestamp() - interval '200 ms'";
    for take in [
        "SELECT id FROM seat WHERE id = 1 FOR UPDATE NOWAIT",
        "SELECT id FROM seat WHERE id = 1 FOR UPDATE",
        "UPDATE seat SET buyer = 'clerk' WHERE id = 1 RETURNING id",
    ] {
        let conductor = follower(&group);
        conductor.run("UPDATE seat SET buyer = 'rider' WHERE id = 1");
        clerk.run("BEGIN");
        let taken = clerk.send(take);
        wait_until("its time is up", || taken.is_answered() || observer.number(has_outwaited) == 1);
        conductor.run("ROLLBACK");
        assert_eq!(taken.wait().unwrap(), ["1"], "{take}");
        assert_eq!(clerk.value("SHOW lock_timeout"), "50ms");
        clerk.run("ROLLBACK");
    }
}

#[test]
fn a_follower_stops_at_a_row_that_is_held_in_a_lane() {
    use super::lane_bypasses::{begin, start, tell};

    let group = start(1, &[super::hot_rows::CONDUCTED]);
    let (holder, conductor) = (group.session(1), group.session(1));
    tell(&group, 1, |coach| {
        let hold = format!("SELECT FROM {coach} WHERE id = 1 FOR UPDATE");
        let entered = begin(&group, 1, &holder, "BEGIN", &hold);
        conductor.run("BEGIN");
        (0..2).for_each(|_| board(&conductor).unwrap());
        conductor.fails(&hold, "55P03");
        conductor.run("ROLLBACK");
        holder.run("ROLLBACK");
        entered
    });
}

#[test]
fn a_convoy_rolls_back_without_the_locks_that_it_owes() {
    let group = start(SEATS);
    let _holder = holder(&group, "SELECT FROM seat WHERE id = 1 FOR UPDATE");
    let conductor = follower(&group);
    conductor.run("UPDATE seat SET buyer = 'rider' WHERE id = 1");
    conductor.run("ROLLBACK");
    assert_eq!(group.session(3).number("SELECT sold FROM train FOR UPDATE"), 0);
}

/// Each rider's claims are made when it ends, and so before the locks that it owes.
#[test]
fn a_reference_at_repeatable_read_is_certified_from_before_its_owed_lock() {
    let group = start(&format!(
        "{SEATS}; ALTER DATABASE interlock SET default_transaction_isolation = 'repeatable read'"
    ));
    let refer = |seat| {
        let conductor = follower(&group);
        conductor.run(&format!("INSERT INTO ticket VALUES ({seat}, {seat})"));
        board(&conductor).unwrap();
        conductor
    };
    group.run("CREATE TABLE note ()");
    let conductor = refer(1);
    group.session(1).run("INSERT INTO note DEFAULT VALUES");
    conductor.run("COMMIT");

    // The parent goes while its lock is owed, and the convoy's member has yet to apply that.
    let (conductor, deleter) = (refer(2), group.session(2));
    let appliers = Stopped::appliers(&group, &[1]);
    deleter.run("DELETE FROM seat WHERE id = 2");
    let commit = conductor.send("COMMIT");
    drop(appliers);
    assert_eq!(commit.wait().unwrap_err().code, "40001");
    assert_eq!(group.session(3).run("SELECT seat FROM ticket"), ["1"]);
    group.assert_identical();
}

#[test]
fn a_convoy_that_runs_in_vain_skips_no_number_and_one_that_commits_repeats_none() {
    let group = start(SEATS);
    let draw = |conductor: &Session| conductor.number("SELECT nextval('receipt')");
    let drawing = |first| {
        let conductor = follower(&group);
        for expected in first..first + 5 {
            assert_eq!(draw(&conductor), expected);
            board(&conductor).unwrap();
        }
        conductor
    };
    let conductor = drawing(1);
    conductor.fails("SELECT 1 / 0", "22012");
    conductor.run("ROLLBACK");

    let (holder, conductor) = (holder(&group, "SELECT FROM seat FOR UPDATE"), drawing(1));
    conductor.run("UPDATE seat SET buyer = 'rider' WHERE id = 1");
    conductor.fails("COMMIT", "55P03");
    holder.run("ROLLBACK");

    drawing(1).run("COMMIT");
    let conductor = drawing(6);
    let other = draw(&group.session(2));
    conductor.run("ROLLBACK");
    assert_eq!(draw(&conductor), other + 1);
}

#[test]
fn a_session_that_keeps_its_backend_takes_turns_with_convoys() {
    let group = start(SEATS);
    let mut sales = Vec::new();
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let sales = std::iter::from_fn(|| goes_on().then(|| unless_lost(session.try_run(SELL))));
        sales.flatten().map(|rows| rows[0].parse().unwrap()).collect()
    };
    let mut counts = crowd(client, || {
        let listener = group.session(1);
        listener.run("LISTEN sold");
        wait_for_followers(&group, 20);
        // Without turns it won one try in twenty.
        wait_until("it has won ten tries in a row", || {
            (0..10).all(|_| {
                let rows = unless_lost(listener.try_run(SELL));
                rows.inspect(|rows| sales.push(rows[0].parse().unwrap())).is_some()
            })
        });
    });
    counts.append(&mut sales);
    assert_counted_once(&group, counts);
}
