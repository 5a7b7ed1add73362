//! Equal rows of a table without a key are locked one by one, like a pool of identical tickets.

use std::thread;

use interlock_tests::{Group, Mode, Session, wait_until};

use super::row_locks::blocked;

const FREE: &str = "SELECT ctid FROM ticket WHERE owner IS NULL";

fn take(owner: usize) -> String {
    format!(
        "UPDATE ticket SET owner = {owner}
         WHERE ctid = ({FREE} LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING owner"
    )
}

/// Runs `story` with locking off and on, with a session on each of these members.
fn with_tickets<const N: usize>(members: [u64; N], story: impl Fn(&Group, [Session; N])) {
    let group = Group::start(3);
    for (locking, owner) in [("off", "int"), ("on", "int"), ("on", "int UNIQUE")] {
        group
            .superuser(1)
            .run(&format!("ALTER DATABASE interlock SET interlock.locking = {locking}"));
        group.run(&format!(
            "DROP TABLE IF EXISTS ticket; CREATE TABLE ticket (train int, owner {owner});
             INSERT INTO ticket SELECT 1 FROM generate_series(1, 4)"
        ));
        let sessions = members.map(|id| group.synchronized(id));
        sessions.iter().for_each(|session| drop(session.run("SET interlock.retries = 0")));
        story(&group, sessions);
        group.assert_identical();
    }
}

/// Runs `story` with locking on, for a table without a key and one whose key is null.
fn with_tokens(story: impl Fn(&Group, &Session, &Session)) {
    let group = Group::start(3);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    for (code, bobs_member) in [("int", 2), ("int UNIQUE", 1)] {
        group.run(&format!(
            "DROP TABLE IF EXISTS token; CREATE TABLE token (n int, code {code});
             INSERT INTO token VALUES (1), (1)"
        ));
        let [ann, bob] = [1, bobs_member].map(|id| group.synchronized(id));
        [&ann, &bob].iter().for_each(|session| drop(session.run("SET interlock.retries = 0")));
        story(&group, &ann, &bob);
        group.assert_identical();
    }
}

#[test]
fn key_share_does_not_skip_a_row_that_is_only_being_updated() {
    with_tokens(|group, ann, bob| {
        for (n, policy) in [("1", "SKIP LOCKED"), ("2", "NOWAIT")] {
            ann.run("BEGIN; UPDATE token SET n = n + 1");
            assert_eq!(
                bob.run(&format!("BEGIN; SELECT n FROM token FOR KEY SHARE {policy}")),
                [n; 2]
            );
            // Nobody can delete the new versions under his lock.
            let commit = blocked(group, ann, "COMMIT");
            bob.run("COMMIT");
            commit.wait().unwrap();
        }
    });
}

#[test]
fn key_share_meets_whoever_removes_a_row_that_it_has_updated() {
    with_tokens(|group, ann, bob| {
        let query = "SELECT n FROM token FOR KEY SHARE SKIP LOCKED";
        for removal in ["SELECT FROM token FOR UPDATE", "DELETE FROM token"] {
            ann.run(&format!("BEGIN; UPDATE token SET n = 2; UPDATE token SET n = 3; {removal}"));
            assert!(bob.run(query).is_empty(), "{removal}");
            ann.run("ROLLBACK");
        }
        ann.run("BEGIN; UPDATE token SET n = 2");
        assert_eq!(bob.run(&format!("BEGIN; {query}")), ["1"; 2]);
        let delete = blocked(group, ann, "DELETE FROM token");
        bob.run("COMMIT");
        delete.wait().unwrap();
        ann.run("COMMIT");
    });
}

#[test]
fn key_share_that_has_waited_for_an_update_holds_the_new_version_and_commits() {
    with_tokens(|group, ann, bob| {
        ann.run("BEGIN; UPDATE token SET n = 2");
        bob.run("BEGIN");
        let waiting = blocked(group, bob, "SELECT n FROM token FOR KEY SHARE");
        ann.run("COMMIT");
        assert_eq!(waiting.wait().unwrap(), ["1"; 2]);
        let delete = blocked(group, ann, "DELETE FROM token");
        bob.run("COMMIT");
        delete.wait().unwrap();
    });
}

#[test]
fn key_share_that_skips_gets_the_values_of_its_snapshot() {
    with_tokens(|group, ann, bob| {
        group.run("CREATE TABLE IF NOT EXISTS gate AS SELECT 1 AS n");
        ann.run("BEGIN; SELECT FROM gate FOR UPDATE; UPDATE token SET n = 2");
        bob.run("BEGIN");
        let query =
            "SELECT n FROM token WHERE n = (TABLE gate FOR SHARE) FOR KEY SHARE SKIP LOCKED";
        let waiting = blocked(group, bob, query);
        ann.run("COMMIT");
        assert_eq!(waiting.wait().unwrap(), ["1"; 2]);
        assert!(ann.run("SELECT n FROM token FOR UPDATE SKIP LOCKED").is_empty());
        bob.run("COMMIT");
    });
}

#[test]
fn key_share_that_has_waited_commits_after_its_table_is_filled_anew() {
    with_tokens(|group, ann, bob| {
        ann.run("BEGIN; UPDATE token SET n = 2");
        bob.run("BEGIN");
        let waiting = blocked(group, bob, "SELECT FROM token FOR KEY SHARE");
        ann.run("COMMIT");
        waiting.wait().unwrap();
        bob.run("TRUNCATE token; INSERT INTO token VALUES (3); SELECT FROM token FOR KEY SHARE");
        bob.run("COMMIT");
    });
}

/// The clients keep a reference themselves, so it is only the row's lock that keeps them apart.
#[test]
fn key_share_neither_skips_nor_outlasts_a_row_of_a_very_large_update() {
    let group = Group::start(3);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run("CREATE TABLE token AS SELECT generate_series(1, 8300) AS n, 0 AS uses");
    group.run("CREATE TABLE booking (token int)");
    let [ann, bob] = [group.leader(), group.follower()].map(|id| group.synchronized(id));
    let update = "UPDATE token SET uses = uses + 1";
    for (updates, n) in [
        (update.to_owned(), 1),
        (format!("{update} WHERE n <= 8000; {update} WHERE n > 8000"), 8300),
    ] {
        let query = format!("SELECT n FROM token WHERE n = {n} FOR KEY SHARE SKIP LOCKED");
        ann.run("BEGIN");
        updates.split("; ").for_each(|it| drop(ann.run(it)));
        assert_eq!(bob.run(&format!("BEGIN; {query}")).len(), 1, "{updates}");
        bob.run("ROLLBACK");

        ann.run(&format!("DELETE FROM token WHERE n = {n}; DELETE FROM booking WHERE token = {n}"));
        bob.run(&format!("INSERT INTO booking {query}"));
        let error = ann.try_run("COMMIT").err().map(|it| it.code);
        let is_booked = !bob.run(&format!("SELECT FROM booking WHERE token = {n}")).is_empty();
        assert_eq!(error.as_deref(), is_booked.then_some("40001"), "{updates}");
    }
}

#[test]
fn as_many_buyers_get_a_ticket_as_there_are_tickets_and_all_commit() {
    with_tickets([1, 2, 2, 3, 1], |_, [buyers @ .., late]| {
        for (owner, buyer) in buyers.iter().enumerate() {
            assert_eq!(buyer.run(&format!("BEGIN; {}", take(owner))), [owner.to_string()]);
        }
        assert!(late.run(&take(9)).is_empty());
        buyers[1].run("ROLLBACK");
        assert_eq!(late.run(&take(9)), ["9"]);
        thread::scope(|scope| {
            for at in [0, 2, 3] {
                let buyer = &buyers[at];
                scope.spawn(move || buyer.run("COMMIT"));
            }
        });
        assert_eq!(late.run("SELECT owner FROM ticket ORDER BY 1"), ["0", "2", "3", "9"]);
    });
}

#[test]
fn skipping_gets_exactly_the_tickets_that_are_not_held_however_those_were_locked() {
    with_tickets([1, 2, 2], |group, [ann, bob, cyd]| {
        let all = format!("{FREE} FOR UPDATE");
        ann.run(&format!("BEGIN; {FREE} LIMIT 2 FOR UPDATE"));
        assert_eq!(bob.run(&format!("BEGIN; {all} SKIP LOCKED")).len(), 2);
        assert!(cyd.run(&format!("{all} SKIP LOCKED")).is_empty());

        // Now the free numbers are the first two, and so are the rows that are free on this member.
        ann.run(&format!("ROLLBACK; BEGIN; {FREE} LIMIT 1 FOR UPDATE"));
        let mine = cyd.run(&format!("BEGIN; {all} SKIP LOCKED"));
        assert!(mine.len() == 1 && !bob.run(&format!("{all} SKIP LOCKED")).contains(&mine[0]));
        cyd.run("ROLLBACK");

        ann.run("ROLLBACK");
        let waiting = blocked(group, &ann, &all);
        bob.run("ROLLBACK");
        assert_eq!(waiting.wait().unwrap().len(), 4);
    });
}

#[test]
fn a_crowd_sells_every_ticket_once() {
    with_tickets([1, 2, 3, 1, 2, 3], |group, buyers| {
        group.run("INSERT INTO ticket SELECT 1 FROM generate_series(5, 100)");
        let buy = |at: usize| {
            let mut bought = 0;
            loop {
                match buyers[at].try_run(&take(1000 * at + bought)) {
                    Ok(rows) if rows.is_empty() => return bought,
                    Ok(_) => bought += 1,
                    Err(error) => assert_eq!(error.code, "40001"),
                }
            }
        };
        let sold: usize = thread::scope(|scope| {
            let threads = [0, 1, 2, 3, 4, 5].map(|at| scope.spawn(move || buy(at)));
            threads.map(|thread| thread.join().unwrap()).iter().sum()
        });
        assert_eq!(
            (sold, buyers[0].number("SELECT count(DISTINCT owner) FROM ticket")),
            (100, 100)
        );
    });
}

/// The index's function rolls a subtransaction back while the buyer's claims are being made.
#[test]
fn a_buyer_loses_if_the_last_ticket_went_before_its_member_knew() {
    let group = Group::start_with(3, &["replication.staleness_max_ms=600000"]);
    group.run(
        "CREATE TABLE ticket (owner int); INSERT INTO ticket VALUES (NULL), (NULL);
         CREATE FUNCTION number(word text) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN word::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
         CREATE TABLE note (word text); CREATE INDEX ON note (number(word))",
    );
    let (ann, bob, watcher) = (group.synchronized(1), group.synchronized(2), group.operator(1));
    bob.run(&format!("BEGIN; {}", take(1)));
    ann.run(&format!("BEGIN; {}; INSERT INTO note VALUES ('x')", take(2)));
    group.slow(1, 1);
    let other = group.session(3);
    (0..30).for_each(|_| drop(other.run("INSERT INTO note VALUES ('1')")));
    bob.run("COMMIT");
    bob.run("UPDATE ticket SET owner = 3 WHERE owner IS NULL");

    let sale = ann.send("COMMIT");
    // By the time that it has let go of its row, its claims are made.
    let held = "SELECT pid FROM pg_locks WHERE relation = 'ticket'::regclass";
    wait_until("the buyer has handed off", || watcher.run(held).is_empty());
    group.slow(1, 0);
    assert_eq!(sale.wait().unwrap_err().code, "40001");
    group.assert_identical();
}

#[test]
fn the_last_free_ticket_is_found_behind_more_held_ones_than_fit_a_request() {
    let group = Group::start(2);
    group.run("CREATE TABLE ticket AS SELECT 1 AS train FROM generate_series(1, 1101)");
    let [holder, buyer] = [1, 2].map(|id| group.session(id));
    holder.run("BEGIN; SELECT FROM ticket LIMIT 1100 FOR UPDATE");
    assert_eq!(buyer.run("TABLE ticket FOR UPDATE SKIP LOCKED"), ["1"]);
}

/// The second time, another removes an equal row between the insert and the update.
#[test]
fn a_new_row_that_is_given_its_key_claims_it_from_its_lock() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE TABLE token (n int, code int UNIQUE)");
    let [ann, bob] = [1, 2].map(|id| group.synchronized(id));
    ann.run("SET interlock.retries = 0");
    for has_rival in [false, true] {
        ann.run("BEGIN; INSERT INTO token VALUES (1, NULL)");
        if has_rival {
            bob.run("DELETE FROM token");
        }
        ann.run("UPDATE token SET code = 7 WHERE code IS NULL");
        ann.run("COMMIT");
        assert_eq!(bob.number("SELECT count(*) FROM token WHERE code = 7"), 1);
    }
    group.assert_identical();
}
