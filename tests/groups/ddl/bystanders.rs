//! Work on a whole table fails no other transaction's `COMMIT`. One of the two waits for the other.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use interlock_tests::{Group, Stopped, eventually, wait_until};

use crate::transactions::bulk::SMALL;
use crate::transactions::row_locks::blocked;

fn start() -> Group {
    let group = Group::start(2);
    group.run(
        "CREATE DOMAIN price AS int;
         CREATE TABLE train (id int PRIMARY KEY) PARTITION BY LIST (id);
         CREATE TABLE early PARTITION OF train FOR VALUES IN (1);
         CREATE TABLE late PARTITION OF train FOR VALUES IN (2); INSERT INTO train VALUES (1);
         CREATE TABLE booking (id serial PRIMARY KEY, train int REFERENCES train, paid price);
         CREATE INDEX doubled ON booking ((id * 2));
         CREATE TABLE fare AS SELECT 10 AS cost; CREATE MATERIALIZED VIEW offer AS TABLE fare;
         CREATE UNIQUE INDEX ON offer (cost)",
    );
    group
}

const SALE: &str = "BEGIN; INSERT INTO booking (train, paid) SELECT 1, cost FROM offer";

const MAINTENANCE: &[&str] = &[
    "REFRESH MATERIALIZED VIEW offer",
    "VACUUM (FULL, ANALYZE) fare (cost), train, booking",
    "VACUUM FULL",
    "CREATE INDEX CONCURRENTLY by_train ON booking (train)",
    "CREATE UNIQUE INDEX CONCURRENTLY once ON booking (id, train)",
    "REINDEX INDEX CONCURRENTLY once",
    "DROP INDEX CONCURRENTLY once",
    "ALTER TABLE train DETACH PARTITION late CONCURRENTLY",
    "ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID",
    "ALTER INDEX doubled RENAME TO twice",
];

#[test]
fn maintenance_waits_for_a_sale_on_another_member() {
    let group = start();
    let [owner, seller] = [1, 2].map(|id| group.session(id));
    let is_waiting = "SELECT EXISTS (SELECT FROM interlock.locks WHERE NOT granted)
        OR EXISTS (SELECT FROM pg_locks WHERE NOT granted)";
    for sql in MAINTENANCE {
        seller.run(SALE);
        let work = owner.send(sql);
        wait_until(sql, || work.is_answered() || group.session(2).value(is_waiting) == "t");
        assert!(!work.is_answered(), "{sql} did not wait: {:?}", work.wait());
        seller.try_run("COMMIT").expect(sql);
        work.wait().expect(sql);
    }
    assert_eq!(owner.number("SELECT count(*) FROM booking"), MAINTENANCE.len() as i64);
    group.assert_identical();
}

/// Runs `work` while a client on each member commits one `sale` after another. No `COMMIT` may fail.
fn beside_sales(group: &Group, sale: &str, work: impl FnOnce() + Send) {
    beside_sales_that_may_get(&["40001"], group, sale, work);
}

fn beside_sales_that_may_get(
    codes: &[&str],
    group: &Group,
    sale: &str,
    work: impl FnOnce() + Send,
) {
    let is_done = &AtomicBool::new(false);
    thread::scope(|scope| {
        for seller in [1, 2].map(|id| group.session(id)) {
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let sold = seller.try_run(sale);
                    let sold = sold.inspect_err(|it| assert!(codes.contains(&&*it.code), "{it:?}"));
                    seller.run(if sold.is_ok() { "COMMIT" } else { "ROLLBACK" });
                }
            });
        }
        let outcome = scope.spawn(work).join();
        is_done.store(true, Relaxed);
        outcome.unwrap();
    });
    group.assert_identical();
}

#[test]
fn maintenance_beside_steady_sales_fails_no_commit() {
    let group = start();
    let owner = group.session(1);
    beside_sales(&group, SALE, || MAINTENANCE.iter().for_each(|sql| drop(owner.run(sql))));
}

#[test]
fn a_change_that_locks_a_busy_table_unexpectedly_gets_through_and_fails_no_commit() {
    let group = Group::start(2);
    group.run("CREATE TYPE entry AS (id uuid); CREATE TABLE sale OF entry (PRIMARY KEY (id))");
    let owner = group.session(1);
    beside_sales(&group, "BEGIN; INSERT INTO sale VALUES (gen_random_uuid())", || {
        for number in 0..5 {
            let change = format!("ALTER TYPE entry ADD ATTRIBUTE a{number} int CASCADE");
            eventually(|| owner.try_run(&change).inspect_err(|it| assert_eq!(it.code, "40001")));
        }
    });
}

/// It is still changing the other tables when a sale rolls it back, and has not yet asked the group for any.
#[test]
fn a_slow_change_that_locks_a_busy_table_unexpectedly_gets_through() {
    let group = Group::start(2);
    group.run("CREATE TYPE entry AS (id uuid); CREATE TABLE sale OF entry (PRIMARY KEY (id))");
    let others = (0..400).map(|it| format!("CREATE TABLE other{it} OF entry;"));
    group.run(&others.collect::<String>());
    let owner = group.session(1);
    beside_sales(&group, "BEGIN; INSERT INTO sale VALUES (gen_random_uuid())", || {
        eventually(|| owner.try_run("ALTER TYPE entry ADD ATTRIBUTE note text CASCADE"));
    });
}

#[test]
fn vacuum_full_holds_one_table_at_a_time() {
    let group = start();
    let [owner, reader, writer] = [1, 2, 2].map(|id| group.session(id));
    let files =
        "SELECT pg_relation_filenode(it) FROM unnest('{fare,early,booking}'::regclass[]) it";
    let before = owner.run(files);
    reader.run("BEGIN; TABLE booking");
    let vacuum = blocked(&group, &owner, "VACUUM FULL fare, booking, train");
    writer.run("UPDATE fare SET cost = 11; INSERT INTO train VALUES (2)");
    reader.run("COMMIT");
    vacuum.wait().unwrap();
    assert!(owner.run(files).iter().all(|file| !before.contains(file)));
    owner.fails("VACUUM FULL fare, missing", "42P01");
    owner.fails("BEGIN; VACUUM FULL fare", "25001");
}

#[test]
fn a_schema_change_waits_for_the_verdict_on_a_large_transaction() {
    let group = Group::start(2);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, note text)");
    let [owner, loader] = [1, 2].map(|id| group.session(id));
    for (first, last) in [(1, 3000), (3001, 60_000)] {
        loader.run(&format!("BEGIN; INSERT INTO seat SELECT generate_series({first}, {last})"));
        let change = blocked(&group, &owner, &format!("ALTER TABLE seat ADD c{first} int"));
        loader.run("COMMIT");
        change.wait().unwrap();
    }
    group.assert_identical();
}

#[test]
fn a_load_that_reserves_its_whole_table_fails_no_commit() {
    let group = Group::start(1);
    // Each row has a claim for each column. Together they are too many to be reserved one by one.
    let columns: Vec<_> = (0..64).map(|it| format!("c{it} int UNIQUE")).collect();
    group.run(&format!(
        "CREATE TABLE seat (id int PRIMARY KEY, {});
         CREATE TABLE till (id int PRIMARY KEY, sales int); INSERT INTO till VALUES (1, 0)",
        columns.join(", ")
    ));
    let [loader, during, after, newcomer, rival, observer] = [1; 6].map(|id| group.session(id));
    during.run("BEGIN; INSERT INTO seat VALUES (-1); UPDATE till SET sales = sales + 1");
    after.run("BEGIN; INSERT INTO seat VALUES (-2)");
    loader.run("BEGIN");
    for first in (0..66_000).step_by(11_000) {
        let (values, last) = (["n"; 65].join(", "), first + 10_999);
        loader.run(&format!(
            "INSERT INTO seat SELECT {values} FROM generate_series({first}, {last}) n"
        ));
    }
    let load = loader.send("COMMIT");
    let has_job = || observer.number("SELECT count(*) FROM interlock.jobs") > 0;
    wait_until("the load is prepared", || load.is_answered() || has_job());

    let commit = during.send("COMMIT");
    let update = rival.send("BEGIN; TABLE till FOR UPDATE; UPDATE till SET sales = sales + 1; END");
    newcomer.fails("BEGIN; INSERT INTO seat VALUES (65999)", "23505");
    for pending in [load, commit, update] {
        pending.wait().unwrap();
    }
    after.run("COMMIT");
    assert_eq!(observer.number("SELECT count(*) FROM seat"), 66_002);
    assert_eq!(observer.number("SELECT sales FROM till"), 2);
}

#[test]
fn a_load_that_reserves_its_whole_table_fails_no_commit_over_one_of_its_own_rows() {
    let group = Group::start_with(2, SMALL);
    let columns: Vec<_> = (0..64).map(|it| format!("c{it} int UNIQUE")).collect();
    group.run(&format!("CREATE TABLE seat (id int PRIMARY KEY, {})", columns.join(", ")));
    group.run("CREATE TABLE till ()");
    let [before, during, observer] = [2, 1, 1].map(|id| group.session(id));
    let values = ["n"; 65].join(", ");
    let load =
        |last| format!("BEGIN; INSERT INTO seat SELECT {values} FROM generate_series(1, {last}) n");
    for (loader, takes_locks) in [(group.session(1), true), (group.optimistic(1), false)] {
        before.run("BEGIN; INSERT INTO seat VALUES (3001)");
        if takes_locks {
            loader.run(&load(3000));
            let duplicate = blocked(&group, &loader, "INSERT INTO seat VALUES (3001)");
            before.run("COMMIT");
            assert_eq!(duplicate.wait().unwrap_err().code, "23505");
            loader.run("ROLLBACK");
        } else {
            loader.run(&load(3001));
            loader.fails("COMMIT", "40001");
            before.run("COMMIT");
        }

        during.run("BEGIN; INSERT INTO seat VALUES (0); SAVEPOINT s");
        loader.run(&load(3000));
        // The load stays open, since the trial on member 2 cannot begin before this commit is applied there.
        let appliers = Stopped::appliers(&group, &[2]);
        observer.run("INSERT INTO till DEFAULT VALUES");
        let commit = loader.send("COMMIT");
        let ready = "SELECT count(*) FROM interlock.jobs WHERE state = 'ready'";
        wait_until("the load has listed all its rows", || observer.number(ready) > 0);
        let duplicate = blocked(&group, &during, "INSERT INTO seat VALUES (1000)");
        drop(appliers);
        commit.wait().unwrap();
        assert_eq!(duplicate.wait().unwrap_err().code, "23505");
        during.run("ROLLBACK TO s; COMMIT");
        assert_eq!(observer.number("SELECT count(*) FROM seat WHERE id IN (0, 1000, 3001)"), 3);
        observer.run("TRUNCATE seat");
    }
}

const SEATS: &str =
    "CREATE TABLE seat (id int PRIMARY KEY, n int); CREATE TABLE sale (id serial PRIMARY KEY);
    INSERT INTO seat SELECT generate_series(0, 300), 0";

#[test]
fn a_batch_that_keeps_losing_gets_through_and_fails_no_commit() {
    let group = Group::start(2);
    group.run(SEATS);
    let sale = "BEGIN; UPDATE seat SET n = n + 1 WHERE id = (SELECT 100 + (random() * 200)::int)";
    // It counts as a batch only once it has written many rows.
    let update = "UPDATE seat SET n = 0 WHERE id < 100; UPDATE seat SET n = 0";
    // A `LOCK` in a table that is open is in a true deadlock with those who wait for the batch's rows.
    for (last, codes) in
        [("SELECT", &["40001"][..]), ("LOCK seat; TABLE seat", &["40001", "40P01"])]
    {
        beside_sales_that_may_get(codes, &group, sale, || {
            for batch in [group.session(1), group.optimistic(1)] {
                wait_until("the batch has got through", || {
                    batch.run("BEGIN; SELECT pg_sleep(0.2)");
                    let done = batch.try_run(&format!("{update}; {last}"));
                    done.inspect_err(|_| drop(batch.run("ROLLBACK"))).is_ok()
                        && batch.try_run("COMMIT").is_ok()
                });
            }
        });
    }
}

/// A `LOCK` also lets go by itself, if a member or a reader keeps it waiting for a moment.
#[test]
fn a_table_stays_closed_for_a_batch_whose_own_lock_comes_and_goes() {
    const CLOSING_TIME: Duration = Duration::from_secs(2);
    let group = Group::start(2);
    group.run(SEATS);
    let (rival, sellers) = (group.session(1), [1, 2].map(|id| group.session(id)));
    let is_closed = || {
        let refusal = rival.try_run("BEGIN; LOCK seat IN ROW EXCLUSIVE MODE NOWAIT").err();
        rival.run("ROLLBACK");
        refusal.inspect(|it| assert_eq!(it.code, "55P03")).is_some()
    };
    let begin = "BEGIN; UPDATE seat SET n = 0 WHERE id < 100";
    for batch in [group.session(1), group.optimistic(1)] {
        // A member may give up closing a table, and opens it by the clock. Such a round shows nothing.
        wait_until("a round has ended while the table was due to be closed", || {
            for _ in 0..2 {
                batch.run(begin);
                rival.run("UPDATE seat SET n = n + 1 WHERE id = 300");
                batch.fails("UPDATE seat SET n = 0", "40001");
                batch.run("ROLLBACK");
            }
            let began = Instant::now();
            batch.run(begin);
            if !is_closed() {
                batch.run("COMMIT");
                return false;
            }
            let sales = sellers.each_ref().map(|it| it.send("UPDATE seat SET n = 1 WHERE id = 7"));
            let locked = batch.try_run("SAVEPOINT first; LOCK seat; ROLLBACK TO first");
            let has_stayed_closed = is_closed();
            let locked = locked.and_then(|_| batch.try_run("LOCK seat; TABLE seat"));
            let is_in_time = began.elapsed() < CLOSING_TIME;
            let committed = locked.and(batch.try_run("COMMIT"));
            let errors = sales.map(|it| it.wait().err().filter(|it| it.code != "40001"));
            // Once the table is open, the batch and a sale can wait for each other, or the batch can lose.
            let errors = errors.into_iter().chain([committed.err()]).flatten();
            for error in errors {
                assert!(!is_in_time && ["40001", "40P01"].contains(&&*error.code), "{error:?}");
            }
            assert!(has_stayed_closed || !is_in_time);
            is_in_time
        });
    }
    group.assert_identical();
}

#[test]
fn a_commit_that_waits_at_the_fence_of_a_batch_keeps_its_rows_and_tables() {
    change_while_a_commit_is_fenced("ALTER TABLE sale ADD note text");
}

#[test]
fn a_commit_that_waits_at_the_fence_of_a_batch_keeps_its_sequences() {
    change_while_a_commit_is_fenced("ALTER SEQUENCE sale_id_seq INCREMENT 2");
}

fn change_while_a_commit_is_fenced(change: &str) {
    let group = Group::start(2);
    let (batch, rival) = (group.optimistic(1), group.optimistic(2));
    let [seller, owner] = [2, 1].map(|id| group.session(id));
    rival.run(SEATS);
    for _ in 0..2 {
        batch.run("BEGIN; SELECT 1");
        rival.run("UPDATE seat SET n = n + 1 WHERE id = 300");
        owner.run("SELECT");
        batch.fails("UPDATE seat SET n = n + 1", "40001");
        batch.run("ROLLBACK");
    }
    batch.run("BEGIN; UPDATE seat SET n = n + 1");
    seller.run("BEGIN; UPDATE seat SET n = 100 WHERE id = 7; INSERT INTO sale DEFAULT VALUES");
    let commit = seller.send("COMMIT");
    let is_fenced = || group.status(2).replication.is_some_and(|it| it.tally.fenced > 0);
    wait_until("it has met the fence", || commit.is_answered() || is_fenced());
    let change = owner.send(change);
    let is_waiting = "SELECT EXISTS (SELECT FROM interlock.locks WHERE NOT granted)";
    wait_until("the change waits", || change.is_answered() || rival.value(is_waiting) == "t");
    batch.fails("SELECT pg_sleep(0.2); COMMIT", "40001");
    commit.wait().unwrap();
    change.wait().unwrap();
}

#[test]
fn a_lock_that_came_and_went_before_a_write_does_not_fail_its_commit() {
    let group = start();
    group.run("ALTER TABLE train ADD n int");
    let [owner, seller] = [1, 2].map(|id| group.session(id));
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        for write in ["UPDATE train SET n = 1", "INSERT INTO train VALUES (2)"] {
            for first in ["SELECT", "TABLE train", &format!("SAVEPOINT p; {write}; ROLLBACK TO p")]
            {
                for lock in ["CREATE INDEX ON train (n)", "BEGIN; LOCK train IN SHARE MODE; COMMIT"]
                {
                    owner.run("DELETE FROM late");
                    seller.run(&format!("BEGIN ISOLATION LEVEL {level}; {first}"));
                    owner.run(lock);
                    for sql in [write, "COMMIT"] {
                        let error = seller.try_run(sql).err().map(|it| it.message);
                        assert_eq!(error, None, "{level}; {first}; {lock}; {write}; at {sql}");
                    }
                }
            }
        }
    }
    group.assert_identical();
}

#[test]
fn news_of_the_catalog_while_it_is_planned_fails_no_write_after_an_index_build() {
    let group = start();
    group.run(
        "CREATE FUNCTION gate() RETURNS int IMMUTABLE LANGUAGE plpgsql
         AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 1; END'",
    );
    let [seller, builder, keeper] = [1, 2, 2].map(|id| group.session(id));
    let write = "UPDATE booking SET paid = 1 WHERE id = gate()";
    for waits_for_build in [false, true] {
        keeper.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
        seller.run("BEGIN; TABLE booking");
        builder.run("BEGIN; CREATE INDEX ON booking (paid)");
        let early = waits_for_build.then(|| blocked(&group, &seller, write));
        builder.run("COMMIT");
        let update = early.unwrap_or_else(|| seller.send(write));
        let at_gate =
            "SELECT count(*) FROM interlock.locks WHERE NOT granted AND mode ~* 'advisory'";
        wait_until("it is being planned", || update.is_answered() || builder.number(at_gate) > 0);
        group.session(1).run("CREATE TEMPORARY TABLE unrelated ()");
        keeper.run("ROLLBACK");
        update.wait().unwrap();
        seller.run("INSERT INTO booking (paid) VALUES (1); COMMIT");
    }
}

#[test]
fn a_unique_index_that_is_newer_than_the_snapshot_lets_no_duplicate_in() {
    let group = start();
    let (owner, seller) = (group.session(1), group.repeatable_read(2));
    seller.run("BEGIN; SELECT");
    owner.run("INSERT INTO fare VALUES (11)");
    owner.run("CREATE UNIQUE INDEX CONCURRENTLY ON fare (cost)");
    seller.try_run("INSERT INTO fare VALUES (11); COMMIT").unwrap_err();
    assert_eq!(owner.run("TABLE fare ORDER BY 1"), ["10", "11"]);
}

#[test]
fn a_lock_that_comes_too_late_for_the_snapshot_fails_at_a_statement() {
    let group = start();
    let (first, second) = (group.session(1), group.repeatable_read(2));
    second.run("BEGIN; SELECT");
    first.run("BEGIN; LOCK booking; UPDATE fare SET cost = 11; COMMIT");
    second.fails("LOCK booking; TABLE fare", "40001");
}

const DRAW: &str = "SELECT nextval('booking_id_seq')";

#[test]
fn a_weak_lock_by_name_does_not_date_back_the_locks_that_follow_it() {
    let group = start();
    let [owner, seller] = [1, 2].map(|id| group.session(id));
    let (lock, alter) = ("LOCK fare IN ROW EXCLUSIVE MODE", "ALTER SEQUENCE booking_id_seq CYCLE");
    let (both, index) = (["READ COMMITTED", "REPEATABLE READ"], "CREATE INDEX ON booking (paid)");
    for (levels, first, change, then) in [
        (&both[..], lock, alter, DRAW),
        (&both, lock, "CREATE INDEX ON late (id)", "INSERT INTO train VALUES (2)"),
        (&both[..1], "SELECT", index, "LOCK booking IN ROW EXCLUSIVE MODE"),
        (&both[..1], "SELECT", index, "ANALYZE booking"),
    ] {
        for level in levels {
            owner.run("DELETE FROM late");
            seller.run(&format!(
                "BEGIN ISOLATION LEVEL {level}; {first}; INSERT INTO fare VALUES (1)"
            ));
            owner.run(change);
            // With one snapshot, the next statement does not wait for its member to apply that.
            group.synchronized(2).run("TABLE late");
            seller.run(then);
            seller
                .try_run("COMMIT")
                .unwrap_or_else(|it| panic!("{level}; {first}; {then}: {it:?}"));
        }
    }
    group.assert_identical();
}

#[test]
fn whatever_stops_the_draws_from_a_sequence_waits_for_its_drawers_verdict() {
    let group = start();
    group.run("CREATE SCHEMA north; CREATE SEQUENCE north.number");
    let [owner, seller] = [1, 2].map(|id| group.session(id));
    // So many rows make a job, whose verdict comes long after its locks in PostgreSQL have ended.
    for rows in [1, 20_000] {
        for (draw, change) in [
            (DRAW, "ALTER SEQUENCE booking_id_seq CYCLE"),
            (DRAW, "ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID"),
            ("SELECT nextval('north.number')", "ALTER SCHEMA north RENAME TO south"),
        ] {
            seller
                .run(&format!("BEGIN; {draw}; INSERT INTO fare SELECT generate_series(1, {rows})"));
            let pending = blocked(&group, &owner, change);
            seller.try_run("COMMIT").expect(change);
            pending.wait().expect(change);
        }
        owner.run("ALTER SCHEMA south RENAME TO north");
    }
    group.assert_identical();
}
