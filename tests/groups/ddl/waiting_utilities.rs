//! A utility statement that has waited for a table lock sees what its holder committed.

use interlock_tests::requests::query;
use interlock_tests::{Group, Mode, Raw, wait_until};

#[test]
fn an_export_that_has_waited_for_a_table_lock_sees_its_holders_rows() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE TABLE booking (seat int); CREATE VIEW sold AS TABLE booking");
    let watcher = group.backdoor(1);
    let mut exporter = Raw::connect(&group.url(1));
    let exports = [
        ("COPY booking TO STDOUT", "COPY"),
        ("COPY (TABLE booking) TO STDOUT", "COPY"),
        ("EXECUTE all_sold", "SELECT"),
        ("CREATE TEMP TABLE kept ON COMMIT DROP AS TABLE sold", "SELECT"),
        ("DECLARE it CURSOR FOR TABLE sold; FETCH ALL it", "FETCH"),
    ];
    exporter.send(&[query("PREPARE all_sold AS TABLE booking")]);
    exporter.replies_through("Z");
    let cases = exports.into_iter().flat_map(|it| [(it, 1), (it, 2)]);
    for (((export, tag), member), rows) in cases.zip(1..) {
        let holder = group.session(member);
        holder.run("BEGIN; LOCK booking; INSERT INTO booking VALUES (1)");
        exporter.send(&[query(export)]);
        let waiter = format!(
            "SELECT FROM pg_stat_activity WHERE query = '{export}' AND wait_event_type = 'Lock'"
        );
        wait_until("it waits", || !watcher.run(&waiter).is_empty());
        holder.run("COMMIT");
        let replies = exporter.replies_through("Z");
        assert!(replies.contains(&format!("C:{tag} {rows}")), "{export}: {replies}");
    }
}
