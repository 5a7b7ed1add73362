//! A block's start and a statement's timeout count from when the client sent them.

use interlock_tests::Group;

#[test]
fn a_block_dates_from_its_begin() {
    let group = Group::start(1);
    let (ann, clock) = (group.session(1), group.session(1));
    ann.run("CREATE TABLE sale (id int)");
    let openings = [
        ("", "BEGIN"),
        ("", "BEGIN READ ONLY"),
        ("BEGIN READ ONLY", "ROLLBACK AND CHAIN"),
        ("BEGIN; INSERT INTO sale VALUES (1)", "COMMIT AND CHAIN"),
    ];
    for (earlier, opening) in openings {
        ann.run(earlier);
        let before = clock.value("SELECT now()");
        ann.run(opening);
        let after = clock.value("SELECT now()");
        assert_eq!(ann.value(&format!("SELECT now() BETWEEN '{before}' AND '{after}'")), "t");
        ann.run("COMMIT");
        assert_eq!(ann.value(&format!("SELECT now() > '{after}'")), "t");
    }
}

#[test]
fn all_attempts_at_a_batch_share_its_timeouts() {
    assert_eq!(error_of_a_batch_that_always_loses("1s", "SELECT"), "57014");
}

#[test]
fn all_attempts_at_a_batch_share_the_timeouts_that_it_has_raised() {
    let raise = "SELECT set_config('statement_timeout', '2s', true)";
    assert_eq!(error_of_a_batch_that_always_loses("1s", raise), "57014");
}

#[test]
fn all_attempts_at_a_batch_share_a_timeout_that_its_session_lacks() {
    let set = "SET LOCAL statement_timeout = '1s'";
    assert_eq!(error_of_a_batch_that_always_loses("0", set), "57014");
}

/// Each attempt takes at least 0.2 s.
fn error_of_a_batch_that_always_loses(session_timeout: &str, first_statement: &str) -> String {
    let group = Group::start(1);
    let (ann, rival) = (group.session(1), group.session(1));
    ann.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    ann.run(
        "CREATE FUNCTION await_rival(seen int) RETURNS bool LANGUAGE plpgsql AS
         'BEGIN WHILE (SELECT sold FROM train) = seen LOOP PERFORM pg_sleep(0.2); END LOOP;
                PERFORM pg_sleep(0.2); RETURN true; END'",
    );
    ann.run(&format!("SET interlock.retries = 30; SET statement_timeout = '{session_timeout}'"));
    let sale =
        ann.send(&format!("{first_statement}; UPDATE train SET sold = 0 WHERE await_rival(sold)"));
    interlock_tests::wait_until("it ends", || {
        rival.run("UPDATE train SET sold = sold + 1");
        sale.is_answered()
    });
    sale.wait().unwrap_err().code
}

/// One attempt fits into the timeout, and two do not.
#[test]
fn all_attempts_at_a_statement_share_its_timeout() {
    let group = Group::start(1);
    let (ann, rival) = (group.session(1), group.session(1));
    ann.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    ann.run("SET interlock.retries = 3; SET statement_timeout = '3s'");
    let observer = group.superuser(1);
    let sale = ann.send("UPDATE train SET sold = sold + 1 WHERE (SELECT pg_sleep(2)) IS NOT NULL");
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    interlock_tests::wait_until("it sleeps", || {
        sale.is_answered() || observer.number(sleepers) > 0
    });
    let was_first = rival.number("UPDATE train SET sold = sold + 1 RETURNING sold") == 1;
    assert_eq!(sale.wait().err().map(|it| it.code), was_first.then(|| "57014".into()));
}

#[test]
fn a_batch_that_raises_its_timeout_has_that_in_each_attempt() {
    let group = Group::start(1);
    let (ann, rival) = (group.session(1), group.session(1));
    ann.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE FUNCTION relax() RETURNS void LANGUAGE sql AS 'SET LOCAL statement_timeout = 0'",
    );
    ann.run("SET statement_timeout = '3s'");
    rival.run("BEGIN; UPDATE train SET sold = 1");
    let sql = "SELECT relax(); UPDATE train SET sold = sold + 1 RETURNING pg_sleep(6.5)";
    let sale = crate::transactions::row_locks::blocked(&group, &ann, sql);
    rival.run("COMMIT");
    sale.wait().unwrap();
}

#[test]
fn no_attempt_times_the_deferred_checks_of_its_commit() {
    let group = Group::in_mode(interlock_tests::Mode::Default, 1);
    let (ann, rival) = (group.session(1), group.session(1));
    ann.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(21); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER audit AFTER UPDATE ON train INITIALLY DEFERRED
             FOR EACH ROW WHEN (new.sold = 2) EXECUTE FUNCTION audit()",
    );
    ann.run("SET statement_timeout = '20s'");
    rival.run("BEGIN; UPDATE train SET sold = 1");
    let sql = "BEGIN; UPDATE train SET sold = sold + 1; COMMIT";
    let sale = crate::transactions::row_locks::blocked(&group, &ann, sql);
    rival.run("COMMIT");
    sale.wait().unwrap();
}
