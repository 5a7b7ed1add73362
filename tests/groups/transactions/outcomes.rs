//! `interlock.outcome()` says `aborted` only of an id whose whole history it has.

use interlock_tests::{Death, Group, Machine, MemberId, Session, State, copy, interlock};

use crate::faults::state_transfer::wait_for_reason;

const BOOKINGS: &str = "CREATE TABLE booking (id int PRIMARY KEY)";

fn book(session: &Session, booking: u32, ending: &str) -> String {
    let sql = format!("BEGIN; INSERT INTO booking VALUES ({booking})");
    let id = session.value(&format!("{sql}; SELECT interlock.transaction_id()"));
    session.run(ending);
    id
}

/// First moves the log past the position in `id`, so that this cannot be what gives it away.
fn outcome(session: &Session, id: &str) -> String {
    let born: i64 = id.split_once('-').unwrap().0.parse().unwrap();
    while session.number("SELECT interlock.position()") <= born {
        session.run("NOTIFY onward");
    }
    session.value(&format!("SELECT interlock.outcome('{id}')"))
}

fn config_of(group: &Group, id: u64) -> String {
    group.dev().config_path(MemberId(id)).display().to_string()
}

#[test]
fn the_status_of_a_local_id_does_not_deny_a_commit() {
    let group = Group::start(1);
    group.run(BOOKINGS);
    let session = group.session(1);
    let sale = "INSERT INTO booking VALUES (1) RETURNING txid_current()";
    session.fails(sale, "0A000");
    let id = group.session(1).with_local_ids().value(sale);
    session.run("CREATE FUNCTION fate(int8) RETURNS text LANGUAGE sql RETURN txid_status($1)");
    for call in ["txid_status(ID)", "pg_xact_status('ID')", "* FROM txid_status(ID)", "fate(ID)"] {
        session.fails(&format!("SELECT {}", call.replace("ID", &id)), "0A000");
    }
}

#[test]
fn an_id_from_before_a_restore_or_with_a_wrong_digit_is_unknown() {
    let group = Group::start(1);
    group.run(BOOKINGS);
    let old = group.session(1);
    let id = book(&old, 1, "COMMIT");
    for at in [0, id.len() - 17, id.len() - 1] {
        let mut damaged = id.clone();
        damaged.replace_range(at..=at, if &id[at..=at] == "1" { "2" } else { "1" });
        assert_eq!(outcome(&old, &damaged), "unknown");
    }

    let mut machine = Machine::bare();
    let backup = machine.path("backup").display().to_string();
    interlock(&["backup", &backup, "--config", &config_of(&group, 1)]).succeeds();
    machine.init(&["--from", &backup]).succeeds();
    machine.start();
    let new = machine.session(group.url(1).split([':', '@']).nth(2).unwrap());
    assert_eq!(outcome(&new, &id), "unknown");
    assert_eq!(outcome(&old, &id), "committed");

    let id = book(&new, 2, "COMMIT");
    assert_eq!(outcome(&old, &id), "unknown");
    assert_eq!(outcome(&new, &id), "committed");
    assert_eq!(outcome(&new, &book(&new, 3, "ROLLBACK")), "aborted");
}

#[test]
fn a_commit_that_a_forced_recovery_lost_is_not_called_aborted() {
    let group = Group::start(3);
    group.run(BOOKINGS);
    let kept = book(&group.session(1), 1, "COMMIT");
    group.stop(1);
    let session = group.session(2);
    let lost = [2, 3].map(|booking| book(&session, booking, "COMMIT"));
    [2, 3].into_iter().for_each(|id| group.kill(id));

    let config = config_of(&group, 1);
    interlock(&["recover", "--survivors", "1", "--accept-loss", "--config", &config]).succeeds();
    group.restart(1);
    group.wait_for_state(1, State::Online);
    let session = group.session(1);
    assert_eq!(session.run("TABLE booking"), ["1"]);
    assert_eq!(outcome(&session, &kept), "committed");
    assert_eq!(lost.map(|id| outcome(&session, &id)), ["unknown"; 2]);
    assert_eq!(outcome(&session, &book(&session, 4, "ROLLBACK")), "aborted");
}

/// The outcome of a transaction that was rolled back, once all databases are copies and one is accepted.
fn outcome_after_accepting_a_copy(die: Death) -> String {
    let group = Group::start(3);
    group.run(BOOKINGS);
    group.assert_identical();
    let id = book(&group.session(1), 1, "ROLLBACK");
    group.members().into_iter().for_each(|id| die(&group, id));
    for id in group.members() {
        let [database, moved] = ["pg", "moved"].map(|it| group.data_dir(id).join(it));
        std::fs::rename(&database, &moved).unwrap();
        copy(&moved, &database);
        group.restart(id);
    }
    wait_for_reason(&group, 1, "interlock accept-copy");
    group.operate(1, &["accept-copy"]).succeeds();
    group.assert_identical();
    outcome(&group.session(1), &id)
}

#[test]
fn an_accepted_copy_leaves_outcomes_known_if_the_logs_have_their_witnesses() {
    assert_eq!(outcome_after_accepting_a_copy(Group::kill), "aborted");
}

#[test]
fn an_accepted_copy_leaves_outcomes_unknown_if_the_logs_may_be_old_ones() {
    assert_eq!(outcome_after_accepting_a_copy(Group::cut_power), "unknown");
}

#[test]
fn a_block_that_is_told_of_a_commit_sees_it() {
    let group = Group::start(3);
    group.run(BOOKINGS);
    let asker = group.session(1);
    asker.run("BEGIN; SELECT 1");
    let id = book(&group.session(2), 1, "COMMIT");
    assert_eq!(asker.value(&format!("SELECT interlock.outcome('{id}')")), "committed");
    assert_eq!(asker.number("SELECT count(*) FROM booking"), 1);
}
