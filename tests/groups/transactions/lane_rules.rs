//! Sequences, table locks and statistics, which work in a lane as they do outside one.

use interlock_tests::{Group, Raw, wait_until};

use super::lane::{READ, REPORT, SELL, begin_in_lane, buyer, lane_statements, run, start_with};

fn start(settings: &[&str]) -> (Group, Raw) {
    let group = start_with(&[&["clients.shared_lane=true"], settings].concat());
    let client = Raw::connect(&group.url(1));
    (group, client)
}

#[test]
fn a_lane_draws_without_gaps_even_for_a_statement_that_falls_back() {
    let (group, mut client) = start(&[]);
    group.run(
        "CREATE TABLE sale (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int CHECK (n > 0))",
    );
    let mut drawn = 0;
    // A lane may turn any statement away.
    wait_until("both inserts have run in the lane", || {
        begin_in_lane(&group, &mut client, READ);
        let before = lane_statements(&group);
        for (rows, count) in [("(1)", 1), ("(1), (2), (3)", 3)] {
            drawn += count;
            let insert = format!("INSERT INTO sale (n) VALUES {rows} RETURNING '<' || id || '>'");
            let replies = run(&mut client, &insert);
            assert!(replies.contains(&format!("<{drawn}>")), "{replies}");
            assert!(!replies.contains(&format!("<{}>", drawn + 1)), "{replies}");
        }
        let have_run_in_lane = lane_statements(&group) == before + 2;
        run(&mut client, "COMMIT");
        assert!(run(&mut client, "SELECT '<' || lastval() || '>'").contains(&format!("<{drawn}>")));

        begin_in_lane(&group, &mut client, READ);
        assert!(run(&mut client, "INSERT INTO sale (n) VALUES (1), (0)").contains("23514"));
        run(&mut client, "ROLLBACK");
        drawn += 3;
        assert_eq!(group.run("INSERT INTO sale (n) VALUES (1) RETURNING id"), [drawn.to_string()]);
        have_run_in_lane
    });
}

#[test]
fn a_schema_change_waits_for_a_transaction_in_a_lane_which_may_still_fall_back() {
    let (group, mut client) = start(&[]);
    begin_in_lane(&group, &mut client, READ);
    let observers = [(group.backdoor(1), "pg_locks"), (group.session(1), "interlock.locks")];
    std::thread::scope(|scope| {
        let change = scope.spawn(|| group.run("ALTER TABLE seat DROP buyer"));
        wait_until("the change waits, here or in the group", || {
            observers.iter().any(|(it, view)| {
                it.number(&format!("SELECT count(*) FROM {view} WHERE NOT granted")) > 0
            })
        });
        let replies = run(&mut client, REPORT);
        assert!(replies.contains("<>"), "{replies}");
        assert!(!change.is_finished());
        run(&mut client, "COMMIT");
    });
}

#[test]
fn statistics_count_what_a_lane_runs() {
    let (group, mut client) =
        start(&["postgres.settings.shared_preload_libraries=pg_stat_statements"]);
    let superuser = group.superuser(1);
    superuser.run("CREATE EXTENSION pg_stat_statements");
    let calls = || {
        superuser.number(
            "SELECT coalesce(sum(calls), 0) FROM pg_stat_statements WHERE query ~ '^UPDATE seat'",
        )
    };
    let mut sales = 0;
    wait_until("a sale has run in the lane", || {
        let before = lane_statements(&group);
        run(&mut client, SELL);
        sales += 1;
        lane_statements(&group) > before
    });
    assert_eq!((calls(), buyer(&group)), (sales, "ann".repeat(sales as usize)));
}

#[test]
fn a_deferred_check_is_still_pending_after_a_fallback() {
    let (group, mut client) = start(&[]);
    group.run(
        "CREATE TABLE ticket (id int PRIMARY KEY, seat int REFERENCES seat INITIALLY DEFERRED)",
    );
    group.run("INSERT INTO ticket VALUES (1, 1)");
    let writes = [
        ("INSERT INTO ticket VALUES (2, 2)", "ticket"),
        ("UPDATE ticket SET seat = 2 WHERE id = 1", "ticket"),
        ("DELETE FROM seat WHERE id = 3", "seat"),
    ];
    for (round, (write, table)) in writes.into_iter().enumerate() {
        begin_in_lane(&group, &mut client, &format!("SELECT FROM seat AS before_{round} LIMIT 1"));
        assert!(!run(&mut client, write).contains("E:"), "{write}");
        let replies = run(&mut client, &format!("ALTER TABLE {table} ADD note text"));
        assert!(replies.contains("55006"), "{write}: {replies}");
        run(&mut client, "ROLLBACK");
    }
}
