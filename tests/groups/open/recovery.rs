//! Open bugs: recovery.

use interlock_tests::{Group, State, expect_open, wait_until};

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
