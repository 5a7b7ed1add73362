//! Open bugs: statements that are prepared through the protocol.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw, expect_open, wait_until};

#[test]
fn a_pipeline_cannot_run_a_statement_that_a_function_in_it_has_deallocated() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION forget() RETURNS void LANGUAGE plpgsql
         AS $$ BEGIN EXECUTE 'DEALLOCATE a'; END $$",
    );
    let mut client = Raw::connect(&group.url(1));
    // A barrier would make the last Bind wait for the replies before it.
    client.query("SET interlock.consistency = local");
    let run = [bind("a"), EXECUTE];
    let requests = [&run[..], &pipeline(&["SELECT forget()"]), &run, &[Sync]].concat();
    // The gateway passes the whole pipeline on before it reads a reply, unless it has to yield.
    let has_run = (0..10).any(|_| {
        client.query("ROLLBACK; BEGIN");
        client.exchange(&[parse("a", "SELECT WHERE false"), Sync]);
        let replies = client.exchange(&requests);
        let has_run = replies.ends_with("C:SELECT 1, 2, C:SELECT 0, Z:T");
        assert!(has_run || replies.ends_with("E:26000, Z:E"), "{replies}");
        has_run
    });
    expect_open("pipeline-outruns-a-deallocation", has_run);
}

#[test]
fn a_parse_without_a_sync_evicts_no_waiter_for_a_row() {
    let group = Group::start_with(2, &["clients.backends_max=18", "clients.loops=1"]);
    group.superuser(1).run("ALTER DATABASE interlock SET interlock.locking = on");
    group.run("CREATE TABLE seat (id int PRIMARY KEY, n int); INSERT INTO seat VALUES (1, 0)");
    let (holder, observer) = (group.session(2), group.superuser(2));
    let mut preparer = Raw::connect(&group.url(1));
    let buyers: Vec<_> = (0..16).map(|_| group.session(1)).collect();
    holder.run("BEGIN; UPDATE seat SET n = n + 1");
    let waiters = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
    let mut sales = Vec::new();
    for buyer in &buyers {
        buyer.run("SET interlock.retries = 0");
        buyer.run("BEGIN; SELECT FROM seat");
        sales.push(buyer.send("UPDATE seat SET n = n + 1; COMMIT"));
        wait_until("it waits", || observer.number(waiters) >= sales.len() as i64);
    }
    preparer.send(&[parse("look", "SELECT n FROM seat"), Flush]);
    let reply = preparer.reply();
    preparer.exchange(&[Sync]);
    holder.run("COMMIT");
    let failures = sales.into_iter().filter_map(|sale| sale.wait().err()).count();
    expect_open("parse-without-a-sync-queues", reply != "1" || failures > 0);
}
