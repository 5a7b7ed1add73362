//! No lock and no check stops at a size. Each story is told to a plain PostgreSQL too.

use interlock_tests::{Group, Mode, wait_until};

use super::commits::{Stage, on_both_with};
use super::row_locks::blocked;

/// A bulk statement has 32 rows. A transaction's locks are folded from 512 on. With 16,384 keys a fold
/// becomes coarse, and with as many claims a job reserves its table.
pub const SMALL: &[&str] = &["replication.threshold_halvings=8"];

/// Rows that pass the first of those thresholds, the second, and all.
const BULK: u32 = 40;
const FOLDED: u32 = 1_100;
pub const COARSE: u32 = 24_000;

const GATE: &str = "pg_advisory_xact_lock_shared(1)";

fn seats(count: u32) -> String {
    format!("CREATE TABLE seat (id int PRIMARY KEY, buyer text); {}", load(1, count))
}

fn load(first: u32, count: u32) -> String {
    format!("INSERT INTO seat SELECT generate_series({first}, {})", first + count - 1)
}

#[test]
fn a_large_statement_overwrites_no_sale() {
    on_both_with(SMALL, &seats(BULK), |stage @ Stage { bob, is_group, .. }| {
        let allot = format!(
            "WITH free AS MATERIALIZED (SELECT id FROM seat, {GATE} WHERE buyer IS NULL ORDER BY id)
             UPDATE seat SET buyer = 'agency' FROM free WHERE seat.id = free.id"
        );
        stage.interrupt(&allot, || {
            bob.run(&format!("UPDATE seat SET buyer = 'kiosk' WHERE id = {BULK}"))
        });
        let buyer = bob.value(&format!("SELECT buyer FROM seat WHERE id = {BULK}"));
        assert_eq!(buyer, if *is_group { "kiosk" } else { "agency" });
    });
}

#[test]
fn a_sale_overwrites_no_row_of_a_load_that_reserves_its_table() {
    on_both_with(SMALL, &seats(0), |stage @ Stage { ann, bob, is_group, .. }| {
        let seat = COARSE / 2;
        bob.run(&load(seat, 1));
        bob.run(&format!(
            "CREATE FUNCTION sell() RETURNS void LANGUAGE plpgsql AS $$
             BEGIN IF (SELECT buyer FROM seat WHERE id = {seat}) IS NULL THEN
                 UPDATE seat SET buyer = 'kiosk' WHERE id = {seat};
             END IF; END $$"
        ));
        let upsert = format!("{} ON CONFLICT (id) DO UPDATE SET buyer = 'agency'", load(1, COARSE));
        ann.run(&format!("BEGIN; LOCK seat IN EXCLUSIVE MODE; {upsert}"));
        let selling = stage.blocked(bob, "SELECT sell()");
        ann.run("COMMIT");
        let _ = selling.wait().inspect_err(|it| assert_eq!(it.code, "40001"));
        let buyer = bob.value(&format!("SELECT buyer FROM seat WHERE id = {seat}"));
        assert_eq!(buyer, if *is_group { "agency" } else { "kiosk" });
    });
}

#[test]
fn a_sale_overwrites_no_row_of_such_a_load_that_came_between_its_read_and_its_write() {
    on_both_with(SMALL, &seats(0), |stage @ Stage { bob, is_group, .. }| {
        bob.run(&load(COARSE, 1));
        let sale = format!(
            "DO $$ BEGIN IF (SELECT buyer FROM seat WHERE id = {COARSE}) IS NULL THEN
                 PERFORM {GATE}; UPDATE seat SET buyer = 'kiosk' WHERE id = {COARSE};
             END IF; END $$"
        );
        let upsert = format!("{} ON CONFLICT (id) DO UPDATE SET buyer = 'agency'", load(1, COARSE));
        stage.interrupt(&sale, || {
            bob.run(&format!("BEGIN; LOCK seat IN EXCLUSIVE MODE; {upsert}; COMMIT"))
        });
        let buyer = bob.value(&format!("SELECT buyer FROM seat WHERE id = {COARSE}"));
        assert_eq!(buyer, if *is_group { "agency" } else { "kiosk" });
    });
}

#[test]
fn a_transaction_with_very_many_locks_overwrites_no_sale() {
    on_both_with(SMALL, &seats(FOLDED), |Stage { ann, bob, is_group, .. }| {
        ann.run(&format!(
            "BEGIN; SELECT FROM seat WHERE id > 1 FOR SHARE; {}",
            load(FOLDED + 1, BULK)
        ));
        bob.run("UPDATE seat SET buyer = 'kiosk' WHERE id = 1");
        let error = ann.try_run("UPDATE seat SET buyer = 'agency' WHERE id = 1").err();
        assert_eq!(error.map(|it| it.code).as_deref(), is_group.then_some("40001"));
        ann.run("COMMIT");
    });
}

#[test]
fn a_large_transaction_that_moves_a_recent_row_breaks_no_exclusion_constraint() {
    // By default it is also the second writer of the row that it moves. With locking only the constraint stops it.
    [Mode::Default, Mode::Locking].into_iter().for_each(move_a_recent_row);
}

fn move_a_recent_row(mode: Mode) {
    let tables = "
        CREATE EXTENSION btree_gist;
        CREATE TABLE booking (id int PRIMARY KEY, seat int, legs int4range, days daterange,
            EXCLUDE USING gist (seat WITH =, legs WITH &&, days WITH &&))";
    let group = Group::start_with(2, SMALL);
    group.run(tables);
    let kiosk = group.superuser(2);
    if mode == Mode::Locking {
        super::snapshots::set_locking(&group, "on");
    }
    let agency = group.session(1);
    let days = |month| format!("'[2027-{month}-01,2027-{month}-02)'");
    agency.run(&format!(
        "BEGIN; INSERT INTO booking SELECT n, n, '[3,4)', {} FROM generate_series(1, {BULK}) n",
        days(1)
    ));
    // Only the claims are left to keep these two apart.
    kiosk.run("SET interlock.optimistic = on; SET interlock.yield_to_locks = off");
    kiosk.run(&format!("INSERT INTO booking VALUES (-1, {BULK}, '[0,20)', {})", days(1)));
    kiosk.run(&format!("INSERT INTO booking VALUES (-2, 0, '[5,6)', {})", days(2)));
    agency.fails(&format!("UPDATE booking SET seat = {BULK} WHERE seat = 0; COMMIT"), "40001");
}

#[test]
fn a_bulk_update_and_an_optimistic_row_lock_wait_for_each_other() {
    let group = Group::start_with(2, SMALL);
    group.run(&seats(BULK));
    let (bulk, holder) = (group.session(1), group.optimistic(2));
    let (lock, update) = (
        &format!("BEGIN; SELECT FROM seat WHERE id = {BULK} FOR UPDATE"),
        "BEGIN; UPDATE seat SET buyer = 'agency'",
    );
    for [(first, its), (second, other)] in
        [[(&bulk, update), (&holder, lock)], [(&holder, lock), (&bulk, update)]]
    {
        first.run(its);
        let waiting = blocked(&group, second, other);
        first.run("ROLLBACK");
        waiting.wait().unwrap();
        second.run("COMMIT");
    }
}

#[test]
fn a_long_upsert_waits_for_the_deleter_of_its_last_row() {
    let group = Group::found_in(Mode::Locking, 2, SMALL, &[]);
    group.run(&seats(0));
    let [loader, deleter] = [1, 2].map(|id| group.session(id));
    for on_conflict in ["ON CONFLICT DO NOTHING", ""] {
        deleter.run(&format!("DELETE FROM seat; {}", load(BULK, 1)));
        deleter.run("BEGIN; DELETE FROM seat");
        let loading = blocked(&group, &loader, &format!("BEGIN; {} {on_conflict}", load(1, BULK)));
        deleter.run("COMMIT");
        let is_done = loading.wait().inspect_err(|it| assert_eq!(it.code, "40001")).is_ok();
        loader.run("COMMIT");
        assert_eq!(
            deleter.number("SELECT count(*) FROM seat"),
            if is_done { BULK.into() } else { 0 }
        );
    }
}

#[test]
fn a_load_of_any_size_and_a_rival_for_any_of_its_rows_wait_for_each_other() {
    on_both_with(SMALL, &seats(0), |stage| {
        let mut first = 1;
        for (count, wanted) in
            [(FOLDED, 1), (FOLDED, FOLDED), (COARSE, COARSE / 2), (COARSE, COARSE)]
        {
            assert_eq!(
                stage.meet(&load(first, count), &load(first + wanted - 1, 1)).unwrap(),
                "23505"
            );
            first += count;
        }
        for count in [FOLDED, COARSE] {
            assert_eq!(
                stage.meet(&load(first + count - 1, 1), &load(first, count)),
                stage.late("23505")
            );
            first += count;
        }
    });
}

#[test]
fn a_load_that_reserves_its_table_and_an_earlier_writer_of_another_row_both_commit() {
    on_both_with(SMALL, &seats(0), |Stage { ann, bob, observer, .. }| {
        bob.run(&format!("BEGIN; {}", load(0, 1)));
        ann.run(&format!("BEGIN; {}; TABLE seat LIMIT 1", load(1, COARSE)));
        ann.run("COMMIT");
        bob.run("COMMIT");
        assert_eq!(observer.number("SELECT count(*) FROM seat"), i64::from(COARSE) + 1);
    });
}

#[test]
fn folded_locks_hold_up_no_sale_and_no_other_load() {
    on_both_with(SMALL, &seats(1), |Stage { ann, bob, observer, .. }| {
        ann.run(&format!("BEGIN; {}", load(10, 4 * FOLDED)));
        bob.run(&format!("BEGIN; {}", load(10 + 4 * FOLDED, 4 * FOLDED)));
        observer.run("INSERT INTO seat VALUES (2); UPDATE seat SET buyer = 'kiosk'");
        ann.run("COMMIT");
        bob.run("COMMIT");
    });
}

#[test]
fn a_row_that_another_has_only_locked_does_not_fail_the_commit_of_a_later_bulk_update() {
    let group = Group::found_in(Mode::Locking, 2, SMALL, &[]);
    group.run(&seats(2 * BULK));
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    ann.run(&format!("BEGIN; {}", load(2 * BULK + 1, BULK)));
    bob.run(&format!("SELECT FROM seat WHERE id = {} FOR UPDATE", 2 * BULK));
    let _ = ann
        .try_run("UPDATE seat SET buyer = 'agency'")
        .inspect_err(|it| assert_eq!(it.code, "40001"));
    ann.run("COMMIT");
}

#[test]
fn a_load_passes_a_bulk_update() {
    on_both_with(SMALL, &seats(BULK), |Stage { ann, bob, .. }| {
        ann.run("BEGIN; UPDATE seat SET buyer = 'agency'");
        bob.run(&load(BULK + 1, FOLDED));
        ann.run("COMMIT");
        assert_eq!(
            bob.value("SELECT count(buyer), count(*) FROM seat"),
            format!("{BULK}|{}", BULK + FOLDED)
        );
    });
}

#[test]
fn folded_locks_end_with_their_savepoint() {
    on_both_with(SMALL, &seats(0), |Stage { ann, bob, .. }| {
        ann.run(&format!("BEGIN; SAVEPOINT s; {}; ROLLBACK TO s", load(1, 4 * FOLDED)));
        bob.run(&load(1, BULK));
        ann.run("COMMIT");
    });
}

#[test]
fn folded_locks_outlast_their_manager() {
    let group = Group::start_with(3, SMALL);
    group.run(&seats(0));
    let leader = group.leader();
    let [loader, rival] = [0, 1].map(|at| group.session(group.others(&[leader])[at]));
    loader.run(&format!("BEGIN; {}", load(1, 4 * FOLDED)));
    group.stop(leader);
    let insert = rival.send(&format!("BEGIN; {}", load(1, 1)));
    let observer = group.session(group.others(&[leader])[1]);
    let waiters = || observer.try_run("SELECT FROM interlock.locks WHERE NOT granted");
    wait_until("it waits", || insert.is_answered() || waiters().is_ok_and(|it| !it.is_empty()));
    // A member that is slow to find the new manager loses its locks, and says so.
    if loader.try_run("SELECT").is_ok() {
        assert!(!insert.is_answered() || insert.wait().is_err());
    }
}

#[test]
fn a_function_does_not_catch_its_callers_lock_timeout() {
    let group = Group::start(2);
    group.run(
        "CREATE TABLE fare (pence int); CREATE TABLE ticket (id serial PRIMARY KEY, pence int);
         CREATE FUNCTION fare() RETURNS int LANGUAGE plpgsql
             AS 'BEGIN RETURN (TABLE fare); EXCEPTION WHEN others THEN RAISE division_by_zero; END'",
    );
    let (holder, seller) = (group.session(1), group.session(2));
    holder.run("BEGIN; INSERT INTO ticket VALUES (2)");
    seller.run("SET lock_timeout = 100");
    seller.fails("INSERT INTO ticket (pence) VALUES (100), (100), (fare())", "55P03");
}

#[test]
fn a_constraint_or_a_trigger_does_not_catch_its_statements_lock_timeout() {
    let group = Group::start(2);
    group.run(
        "CREATE TABLE fare (pence int);
         CREATE FUNCTION is_fair(pence int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
             IF pence = 100 THEN RETURN true; END IF;
             BEGIN RETURN NOT EXISTS (TABLE fare); EXCEPTION WHEN others THEN RAISE division_by_zero; END;
         END $$;
         CREATE TABLE checked (id serial PRIMARY KEY, pence int CHECK (is_fair(pence)));
         CREATE TABLE triggered (id serial PRIMARY KEY, pence int);
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN ASSERT is_fair(NEW.pence); RETURN NEW; END';
         CREATE TRIGGER look BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION look()",
    );
    for table in ["checked", "triggered"] {
        let (holder, seller) = (group.session(1), group.session(2));
        holder.run(&format!("BEGIN; INSERT INTO {table} VALUES (2, 100)"));
        seller.run("SET lock_timeout = 100");
        seller.fails(&format!("INSERT INTO {table} (pence) VALUES (100), (100), (200)"), "55P03");
    }
}

#[test]
fn an_insert_waits_for_a_value_that_a_bulk_statement_gives_up() {
    let tables = "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE)";
    on_both_with(SMALL, tables, |stage @ Stage { ann, bob, .. }| {
        for release in ["DELETE FROM booking", "UPDATE booking SET seat = NULL"] {
            ann.run(
                "TRUNCATE booking; INSERT INTO booking SELECT n, n FROM generate_series(1, 60) n",
            );
            ann.run(&format!("BEGIN; {release}"));
            let sale = stage.blocked(bob, "INSERT INTO booking VALUES (0, 59)");
            ann.run("COMMIT");
            sale.wait().unwrap();
        }
    });
}

#[test]
fn an_insert_waits_for_a_value_that_a_bulk_statement_keeps_for_now() {
    let tables = "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE, note text);
                  INSERT INTO booking SELECT n, n FROM generate_series(1, 60) n";
    on_both_with(SMALL, tables, |stage @ Stage { ann, bob, .. }| {
        ann.run("BEGIN; UPDATE booking SET note = 'old'");
        let sale = stage.blocked(bob, "INSERT INTO booking VALUES (0, 59)");
        ann.run("DELETE FROM booking; COMMIT");
        sale.wait().unwrap();
    });
}

#[test]
fn nothing_that_outlasts_a_rollback_is_done_while_a_lock_is_owed() {
    let tables = "CREATE TABLE ticket (id serial PRIMARY KEY, n int); CREATE SEQUENCE other;
                  CREATE FUNCTION jump() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN setval('other', 50); END $$;
                  CREATE FUNCTION free() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN pg_advisory_unlock(1)::int; END'";
    on_both_with(&[], tables, |Stage { ann, bob, .. }| {
        ann.run("BEGIN; INSERT INTO ticket VALUES (12), (22)");
        bob.run("SELECT pg_advisory_lock(1)");
        for (last, call) in [(10, "jump()"), (20, "free()")] {
            bob.run(&format!("SELECT setval('ticket_id_seq', {last})"));
            bob.run("SET lock_timeout = 100");
            bob.fails(&format!("INSERT INTO ticket (n) VALUES (0), (0), ({call})"), "55P03");
            bob.run("RESET lock_timeout");
        }
        assert_eq!(bob.value("SELECT nextval('other'), pg_advisory_unlock(1)"), "1|t");
    });
}

#[test]
fn a_request_that_skips_waits_for_a_bulk_statement_without_its_row() {
    let group = Group::start_with(2, SMALL);
    let cases = [
        ("PRIMARY KEY", "SKIP LOCKED"),
        ("PRIMARY KEY", "NOWAIT"),
        ("", "SKIP LOCKED"),
        ("", "NOWAIT"),
    ];
    for (key, clause) in cases {
        group.run(&format!("DROP TABLE IF EXISTS seat; CREATE TABLE seat (id int {key})"));
        group.run(&load(1, 2 * BULK));
        let (clerk, worker) = (group.synchronized(1), group.synchronized(2));
        let all_rows = "SELECT count(*) FROM interlock.locks WHERE mode = 'all rows' AND granted";
        // A statement that has not got all rows within a second goes on without them.
        wait_until("the clerk has all rows", || {
            clerk.run("ROLLBACK");
            clerk.run(&format!("BEGIN; DELETE FROM seat WHERE id <= {BULK}"));
            worker.number(all_rows) > 0
        });
        let locked = "SELECT id FROM seat WHERE id = 1 FOR UPDATE SKIP LOCKED";
        assert!(
            worker.run(locked).is_empty(),
            "a row that the clerk has is skipped without a wait"
        );
        let last = format!("SELECT id FROM seat WHERE id = {} FOR UPDATE {clause}", 2 * BULK);
        let poll = blocked(&group, &worker, &last);
        clerk.run("DELETE FROM seat");
        clerk.run("ROLLBACK");
        assert_eq!(poll.wait().unwrap(), [(2 * BULK).to_string()], "{clause}, with {key:?}");
    }
}
