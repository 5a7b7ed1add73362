//! Open bugs: recovery.

use interlock_tests::{Group, State, eventually, expect_open, wait_until};

use crate::faults::state_transfer::{CRAWL, outrun_the_log, set, transfer_under_way};

#[test]
fn a_majority_sells_while_one_of_it_fetches_the_database() {
    let group = Group::start_with(3, &["replication.log_retention=1MB"]);
    group.run("CREATE TABLE bulk (filler text)");
    group.stop(3);
    outrun_the_log(&group, &[1, 2]);
    set(&group, 3, CRAWL);
    group.restart(3);
    let donor = transfer_under_way(&group, 3).donor.0;
    group.kill(3 - donor);

    let mut has_sold = false;
    wait_until("it sells, or waits for the transfer", || {
        let sale =
            group.try_session(donor).and_then(|it| it.try_run("INSERT INTO bulk VALUES ('')"));
        has_sold = sale.is_ok();
        let waits = |id| group.status(id).reason.is_some_and(|it| it.contains("with a database"));
        has_sold || waits(donor) || waits(3)
    });
    assert_ne!(group.state(3), Some(State::Online));
    expect_open("majority-waits-for-a-transfer", !has_sold);
}

#[test]
fn a_member_that_was_away_keeps_its_database_when_an_index_that_it_set_aside_is_needed() {
    let group = Group::start(3);
    // Whether a function fails in a build can depend on the machine, such as on its memory.
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    let (owner, key) = (group.synchronized(1), "((1 / (n - setting('interlock.member_id')::int)))");
    owner.run(&format!(
        "CREATE TABLE part AS SELECT 2 n;
         CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE INDEX ON whole {key}"
    ));
    let fetches = || group.log(2).matches("receiving the database").count();
    let fetches_after = |sql: &str| {
        group.behind_the_back_of(2, || drop(eventually(|| owner.try_run(sql))));
        eventually(|| group.try_session(2)?.try_run("SELECT"));
        fetches()
    };
    let before = fetches_after(&format!("CREATE INDEX ON part {key}"));
    let after = fetches_after("ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (2)");
    expect_open("absent-member-cannot-replay-a-change", after > before);
}
