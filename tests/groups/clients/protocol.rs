//! What a client sees of the gateway where a plain PostgreSQL has nothing to compare with:
//! conflicts, retries, pre-emption and cancel. `protocol_fuzz` covers the rest.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, Session, State, optimistic_groups, wait_until};
use interlock_wire::frontend::put_function_call;
use nix::sys::signal::{SIGTERM, kill};
use nix::unistd::Pid;

fn group_with_a_row(members: u64) -> Group {
    let group = Group::start_with(members, &["clients.loops=1"]);
    group.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");
    group
}

/// Waits until a backend of the watcher's member waits for this event.
fn wait_for(watcher: &Session, event: &str) {
    let sql = format!("SELECT count(*) FROM pg_stat_activity WHERE wait_event = '{event}'");
    wait_until(&format!("a backend waits for {event}"), || watcher.number(&sql) > 0);
}

/// Commits a change to the row on member 2, and waits until member 1 has applied it.
fn overtake(group: &Group) {
    group.session(2).run("UPDATE t SET n = n + 100");
    group.session(1).run("SELECT 1");
}

#[test]
fn a_loser_is_run_again_only_if_its_client_has_seen_nothing() {
    optimistic_groups();
    let group = group_with_a_row(1);
    let (winner, mut loser) = (group.session(1), Raw::connect(&group.url(1)));
    let update = "UPDATE t SET n = n + 1 RETURNING n";
    let race = |loser: &mut Raw, requests: &[Request]| {
        winner.run("BEGIN; UPDATE t SET n = n + 10");
        loser.send(requests);
        wait_for(&group.session(1), "transactionid");
        // The row is free between hand-off and verdict, so now and then the loser gets in first.
        let won = winner.try_run("COMMIT").is_ok();
        (won, loser.replies_through("Z"))
    };
    let row = || group.session(1).number("SELECT n FROM t");
    let outdone = |loser: &mut Raw, requests: &[Request]| loop {
        if let (true, replies) = race(loser, requests) {
            break replies;
        }
    };

    let replies = outdone(&mut loser, &[query(update)]);
    assert_eq!(replies, format!("T:n, D:{}, C:UPDATE 1, Z:I", row()));

    let whole = [pipeline(&["BEGIN", update, "COMMIT"]), vec![Sync]].concat();
    let replies = outdone(&mut loser, &whole);
    assert_eq!(
        replies,
        format!("1, 2, C:BEGIN, 1, 2, D:{}, C:UPDATE 1, 1, 2, C:COMMIT, Z:I", row())
    );

    // Here the client has seen a row, so the conflict is its to deal with.
    loser.query("BEGIN");
    loser.query("SELECT n FROM t");
    winner.run("UPDATE t SET n = n + 10");
    assert!(loser.query(update).ends_with("E:40001, Z:E"));
    assert_eq!(loser.query("COMMIT"), "C:ROLLBACK, Z:I");

    loser.query("SET interlock.retries = 0");
    let replies = outdone(&mut loser, &[query(update)]);
    assert!(replies.ends_with("E:40001, Z:I"), "{replies}");
}

/// The backend that parsed it is gone by then, and a failed block can parse nothing.
#[test]
fn the_unnamed_statement_is_described_in_a_failed_block_if_it_returns_no_rows() {
    let group = group_with_a_row(1);
    let mut client = Raw::connect(&group.url(1));
    client.exchange(&[parse("begin", "BEGIN"), parse("end", "ROLLBACK"), Sync]);
    for (sql, description) in [
        ("UPDATE t SET n = $1", "t:23, n, Z:E"),
        ("BEGIN", "t:, n, Z:E"),
        ("TABLE t", "E:25P02, Z:E"),
    ] {
        client.exchange(&[parse("", sql), Sync]);
        client.exchange(&[bind("begin"), EXECUTE, parse("bad", "not sql"), Sync]);
        assert_eq!(client.exchange(&[describe(""), Sync]), description, "{sql}");
        client.exchange(&[bind("end"), EXECUTE, Sync]);
    }
}

#[test]
fn a_preempted_transaction_fails_at_its_next_statement_for_good() {
    optimistic_groups();
    let group = group_with_a_row(3);
    let mut idle = Raw::connect(&group.url(1));
    let hold = "BEGIN; UPDATE t SET n = -1; SAVEPOINT a";

    idle.query(hold);
    overtake(&group);
    assert_eq!(idle.exchange(&[Sync]), "Z:T");
    assert_eq!(idle.query("SELECT 1"), "E:40001, Z:E");
    assert_eq!(idle.query("ROLLBACK TO a"), "C:ROLLBACK, Z:T");
    assert_eq!(idle.query("SELECT 1"), "E:40001, Z:E");
    assert_eq!(idle.query("UPDATE t SET n = -1"), "E:40001, Z:E");
    assert_eq!(idle.exchange(&[parse("", "SELECT 1"), bind(""), EXECUTE, Sync]), "E:25P02, Z:E");
    assert_eq!(idle.query("ROLLBACK; SELECT n FROM t"), "C:ROLLBACK, T:n, D:100, C:SELECT 1, Z:I");

    idle.query(hold);
    overtake(&group);
    assert_eq!(idle.query("COMMIT"), "E:40001, Z:I");

    // A savepoint keeps the lock through an error.
    idle.query(&format!("{hold}; SELECT 1 / 0"));
    overtake(&group);
    assert_eq!(idle.query("ROLLBACK TO a"), "C:ROLLBACK, Z:T");
    assert_eq!(idle.query("COMMIT"), "E:40001, Z:I");

    // An implicit transaction that has not had its Sync.
    idle.send(&[pipeline(&["UPDATE t SET n = -1"]), vec![Flush]].concat());
    assert_eq!(idle.replies_through("C"), "1, 2, C:UPDATE 1");
    overtake(&group);
    assert_eq!(idle.exchange(&[Sync]), "E:40001, Z:I");
    assert_eq!(group.session(3).value("SELECT n FROM t"), "400");
}

#[test]
fn a_retry_that_is_pipelined_behind_its_rollback_is_told_of_its_own_preemption() {
    optimistic_groups();
    let group = group_with_a_row(3);
    let mut client = Raw::connect(&group.url(1));
    for (recovery, ending, answer) in [
        (&["ROLLBACK"][..], &[][..], "E:40001, Z:I"),
        (&["ROLLBACK"], &["INSERT INTO t VALUES (2, 0)"], "E:40001, Z:I"),
        (&["ROLLBACK", "BEGIN"], &["COMMIT"], "1, 2, E:40001, Z:I"),
        (&["ROLLBACK TO a"], &["COMMIT"], "1, 2, E:40001, Z:I"),
    ] {
        assert!(client.query("BEGIN; SAVEPOINT a; SELECT 1 / 0").ends_with("Z:E"));
        client
            .send(&[pipeline(recovery), pipeline(&["UPDATE t SET n = -1"]), vec![Flush]].concat());
        while client.reply() != "C:UPDATE 1" {}
        overtake(&group);
        assert_eq!(client.exchange(&[pipeline(ending), vec![Sync]].concat()), answer);
    }
    assert_eq!(group.synchronized(3).run("SELECT n FROM t"), ["400"]);
}

/// The timer that a Parse starts runs on, and PostgreSQL serves it when it reads the Flush.
#[test]
fn a_timeout_that_strikes_at_a_flush_is_reported() {
    let group = group_with_a_row(1);
    let mut client = Raw::connect(&group.url(1));
    client.query("SET statement_timeout = '500ms'");
    wait_until("the timeout has struck after the write", || {
        client.send(&[pipeline(&["UPDATE t SET n = n + 1"]), vec![parse("", "SELECT 1")]].concat());
        std::thread::sleep(std::time::Duration::from_secs(1));
        client.send(&[Flush]);
        let replies = client.replies_through("E");
        assert!(replies.ends_with("E:57014"), "{replies}");
        assert_eq!(client.exchange(&[bind(""), EXECUTE, Sync]), "Z:I");
        replies.contains("C:UPDATE 1")
    });
    assert_eq!(group.session(1).value("SELECT n FROM t"), "0");
}

#[test]
fn a_blocker_is_rolled_back_while_it_runs_copies_or_is_not_read() {
    optimistic_groups();
    let group = group_with_a_row(3);
    let (mut blocker, watcher) = (Raw::connect(&group.url(1)), group.session(1));
    let endless = "SELECT repeat('x', 1000), generate_series(1, 1000000000)";
    for (statement, event) in
        [("SELECT pg_sleep(1000)", "PgSleep"), (endless, "ClientWrite"), ("COPY t FROM STDIN", "")]
    {
        blocker.query("BEGIN; UPDATE t SET n = -1; SAVEPOINT a");
        blocker.send(&[query(statement)]);
        match event {
            "" => assert_eq!(blocker.reply(), "G"),
            event => wait_for(&watcher, event),
        }
        overtake(&group);
        assert!(blocker.replies_through("Z").ends_with("E:40001, Z:E"), "{statement}");
        blocker.send(&[CopyData(b"2\t2\n"), CopyDone]);
        assert_eq!(blocker.query("ROLLBACK"), "C:ROLLBACK, Z:I");
    }
    assert_eq!(watcher.run("SELECT * FROM t"), ["1|300"]);
}

#[test]
fn a_cancel_hits_only_the_client_that_asked() {
    let group = group_with_a_row(1);
    let (mut sleeper, watcher) = (Raw::connect(&group.url(1)), group.session(1));
    sleeper.send(&[query("SELECT pg_sleep(1000)")]);
    wait_for(&watcher, "PgSleep");
    sleeper.canceller(true)();
    wait_for(&watcher, "PgSleep");
    sleeper.canceller(false)();
    assert_eq!(sleeper.replies_through("Z"), "T:pg_sleep, E:57014, Z:I");

    // Both clients take turns on the same few backends, and one is cancelled all the time.
    let (cancel, mut acknowledged) = (sleeper.canceller(false), 0);
    std::thread::scope(|scope| {
        let cancelling = scope.spawn(move || (0..2000).for_each(|_| cancel()));
        while !cancelling.is_finished() {
            sleeper.query("BEGIN");
            let replies = sleeper.query("UPDATE t SET n = n + 1; COMMIT");
            if replies.ends_with("C:COMMIT, Z:I") {
                acknowledged += 1;
            } else {
                assert!(replies.contains("E:57014"), "{replies}");
                while !sleeper.query("ROLLBACK").ends_with("Z:I") {}
            }
            assert_eq!(watcher.number("SELECT n FROM t"), acknowledged);
        }
    });
}

#[test]
fn large_messages_and_long_pipelines_pass_both_ways() {
    let group = group_with_a_row(1);
    let mut client = Raw::connect(&group.url(1));
    let long = "x".repeat(20 << 20);
    assert!(
        client.query(&format!("SELECT '{long}' AS it"))
            == format!("T:it, D:{long}, C:SELECT 1, Z:I")
    );

    // More than any buffer holds, with commits in the middle and one Sync at the end.
    let inserts: Vec<_> = (2..20_002).map(|id| format!("INSERT INTO t VALUES ({id})")).collect();
    let mut bytes = Vec::new();
    for batch in inserts.chunks(4_000) {
        let statements =
            ["BEGIN"].into_iter().chain(batch.iter().map(String::as_str)).chain(["COMMIT"]);
        pipeline(&statements.collect::<Vec<_>>()).iter().for_each(|it| it.put(&mut bytes));
    }
    Sync.put(&mut bytes);
    let mut socket = client.socket().try_clone().unwrap();
    std::thread::spawn(move || std::io::Write::write_all(&mut socket, &bytes));
    let replies = client.replies_through("Z");
    assert_eq!(
        (replies.matches("C:INSERT 0 1").count(), replies.matches("C:COMMIT").count()),
        (20_000, 5)
    );

    // libpq sends a Sync before it knows that the statement is a COPY.
    client.send(&[pipeline(&["COPY t (id) FROM STDIN"]), vec![Sync]].concat());
    assert_eq!(client.replies_through("G"), "1, 2, G");
    for id in 100_000..150_000 {
        client.send(&[CopyData(format!("{id}\n").as_bytes())]);
    }
    assert_eq!(client.exchange(&[CopyDone, Sync]), "C:COPY 50000, Z:I");
    assert!(client.query("COPY t TO STDOUT").ends_with("C:COPY 70001, Z:I"));

    client.write(b"Q\x7f\xff\xff\xff");
    assert_eq!(client.replies_through("Z"), "E:54000, closed");
}

#[test]
fn a_client_may_call_any_function_but_the_gateways_own() {
    const MD5_OF_BYTEA: u32 = 2321;
    let group = Group::start(1);
    let mut client = Raw::connect(&group.superuser_url(1));
    let mut call = |function| {
        let mut bytes = Vec::new();
        put_function_call(&mut bytes, function, b"");
        client.write(&bytes);
        client.replies_through("Z")
    };
    assert_eq!(
        [16001, 16002, MD5_OF_BYTEA].map(&mut call),
        ["E:42501, Z:I", "E:42501, Z:I", "V, Z:I"]
    );
}

#[test]
fn a_minority_serves_only_those_who_asked_for_local_reads() {
    let group = group_with_a_row(3);
    let mut earlier = Raw::connect(&group.url(1));
    earlier.query("SELECT * FROM t");
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);

    assert_eq!(Raw::try_connect(&group.url(1), &[]).err().unwrap(), "E:57P03");
    assert_eq!(earlier.query("SELECT n FROM t"), "E:57P03, Z:I");
    assert_eq!(earlier.query("UPDATE t SET n = 1"), "E:25006, Z:I");
    assert_eq!(earlier.query("BEGIN; UPDATE t SET n = 1"), "E:25006, Z:E");
    earlier.query("ROLLBACK; SET interlock.consistency = local");
    assert_eq!(earlier.query("SELECT n FROM t"), "T:n, D:0, C:SELECT 1, Z:I");

    let mut local = Raw::try_connect(&group.url(1), &[("interlock.consistency", "local")]).unwrap();
    assert_eq!(local.parameters["default_transaction_read_only"], "on");
    let probe = [pipeline(&["show transaction_read_only"]), vec![Sync]].concat();
    assert!(local.exchange(&probe).contains("D:on"), "this is how JDBC looks for a primary");
    assert_eq!(local.query("UPDATE t SET n = 1"), "E:25006, Z:I");
}

#[test]
fn a_member_that_is_stopped_lets_transactions_finish() {
    let group = group_with_a_row(3);
    let [mut busy, mut idle] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    busy.query("BEGIN; UPDATE t SET n = 7");
    kill(Pid::from_raw(group.status(1).pid as i32), SIGTERM).unwrap();
    assert_eq!(idle.replies_through("Z"), "E:57P01, closed");
    assert_eq!(busy.query("COMMIT"), "C:COMMIT, Z:I");
    assert_eq!(busy.replies_through("Z"), "E:57P01, closed");
    assert_eq!(group.session(2).value("SELECT n FROM t"), "7");
}

/// On plain PostgreSQL 18 that Sync commits nothing, and the next statement gets an internal error.
#[test]
fn a_pipeline_that_ends_in_a_query_and_then_a_sync_commits() {
    let group = group_with_a_row(1);
    let (mut client, other) = (Raw::connect(&group.url(1)), group.session(1));
    for (round, last) in (1..).zip(["", "SELECT 1"]) {
        client.exchange(&[pipeline(&["UPDATE t SET n = n + 1"]), vec![query(last)]].concat());
        assert_eq!(client.exchange(&[Sync]), "Z:I");
        assert_eq!(other.number("SELECT n FROM t"), round);
    }
}
