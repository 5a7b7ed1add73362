//! Writers without locks yield to the holders, even after the leader has stopped serving.

use std::thread::{self, sleep};
use std::time::Duration;

use interlock_tests::{Group, Mode, wait_until};

/// Longer than screening stays on after the last lock.
const SCREENING_LINGERS: Duration = Duration::from_secs(6);

/// Longer than a new lock manager takes to take over, and then waits for the lead.
const QUIET_SPELL: Duration = Duration::from_secs(3);

#[test]
fn the_first_holder_after_a_quiet_spell_wins_while_the_leaders_postgres_is_down() {
    let group = Group::in_mode(Mode::Default, 3);
    group.optimistic(1).run("CREATE TABLE seat (id int PRIMARY KEY, sold int)");
    group.optimistic(1).run("INSERT INTO seat VALUES (1, 0)");
    sleep(SCREENING_LINGERS);
    let leader = group.leader();
    let others = group.others(&[leader]);
    let sell_twice = || {
        sleep(QUIET_SPELL);
        let (ann, bob) = (group.session(others[0]), group.optimistic(others[1]));
        ann.run("BEGIN; UPDATE seat SET sold = 1");
        bob.run("BEGIN; UPDATE seat SET sold = 2");
        bob.fails("COMMIT", "40001");
        ann.run("COMMIT");
        assert_eq!(ann.number("SELECT sold FROM seat"), 1);
    };
    thread::scope(|scope| {
        let sales = scope.spawn(sell_twice);
        wait_until("both sales have ended", || {
            group.kill_postgres(leader);
            sales.is_finished()
        });
    });
}
