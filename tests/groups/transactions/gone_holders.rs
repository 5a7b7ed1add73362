//! A whole transaction or a load sees what a holder did through another connection, though that holder has
//! rolled back by its commit and has left no claim.

use interlock_tests::{Group, Mode, Pending, Plain, Session, wait_until};

/// `sell` takes the gate by an update, and reads the next number under it. It then counts its run,
/// and goes on once `signal` has a row. `undoes` rolls the update back, and keeps the number.
const SCHEMA: &str = "
    CREATE TABLE gate (id int PRIMARY KEY, n int); INSERT INTO gate VALUES (1, 0), (2, 0);
    CREATE TABLE ticket (number int); CREATE TABLE filler (id int PRIMARY KEY, pad text);
    CREATE TABLE signal (); CREATE SEQUENCE runs;
    CREATE FUNCTION sell(fillers int, undoes bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE mine int;
    BEGIN
        BEGIN
            UPDATE gate SET n = n + 1 WHERE id = 1;
            SELECT coalesce(max(number), 0) + 1 INTO mine FROM ticket;
            IF undoes THEN RAISE 'undo'; END IF;
        EXCEPTION WHEN raise_exception THEN END;
        PERFORM nextval('runs');
        WHILE NOT EXISTS (TABLE signal) LOOP PERFORM pg_sleep(0.01); END LOOP;
        INSERT INTO ticket VALUES (mine);
        INSERT INTO filler SELECT generate_series(1, fillers), repeat('x', 100);
    END $$";

/// Calls `sell` while another holds this gate and takes a number. `meanwhile` comes between that
/// holder's rollback and the seller's commit. Returns a session to look at the result.
fn sell_beside_holder(group: &Group, gate: u32, arguments: &str, meanwhile: impl Fn()) -> Session {
    group.run(SCHEMA);
    let others = group.others(&[group.leader()]);
    let [seller, holder, aide] = [0, 1, 1].map(|at| group.session(others[at]));
    holder.run(&format!("BEGIN; SELECT FROM gate WHERE id = {gate} FOR UPDATE"));
    let sale = seller.send(&format!("SELECT sell({arguments})"));
    let has_read_or_waits =
        "SELECT is_called OR EXISTS (SELECT FROM interlock.locks WHERE NOT granted) FROM runs";
    wait_until("the seller is at the gate", || aide.value(has_read_or_waits) == "t");
    aide.run("INSERT INTO ticket SELECT coalesce(max(number), 0) + 1 FROM ticket");
    holder.run("ROLLBACK");
    meanwhile();
    aide.run("INSERT INTO signal DEFAULT VALUES");
    sale.wait().unwrap();
    aide
}

/// On PostgreSQL the function would wait for the holder, and take the number 2.
#[track_caller]
fn assert_sells_once(arguments: &str, meanwhile: fn(&Group)) {
    let group = Group::in_mode(Mode::Default, 3);
    let aide = sell_beside_holder(&group, 1, arguments, || meanwhile(&group));
    assert_eq!(aide.run("SELECT number FROM ticket ORDER BY 1"), ["1", "2"]);
}

/// The first is a job with one command, and the second sends its claims in fragments.
#[test]
fn a_large_whole_transaction_yields_to_a_holder_that_has_rolled_back() {
    assert_sells_once("3000", |_| {});
    assert_sells_once("50000", |_| {});
}

#[test]
fn a_whole_transaction_yields_to_a_holder_that_only_a_former_manager_knew() {
    assert_sells_once("0", |group| {
        let former = group.leader();
        wait_until("another leads", || {
            let _ = group.admin(former).hand_over(None);
            group.leader() != former
        });
    });
}

#[test]
fn a_whole_transaction_yields_though_it_has_undone_its_write() {
    assert_sells_once("0, true", |_| {});
}

#[test]
fn a_large_whole_transaction_runs_once_beside_the_holder_of_another_row() {
    let group = Group::in_mode(Mode::Default, 3);
    let term = || group.status(group.leader()).term;
    let before = term();
    let aide = sell_beside_holder(&group, 2, "3000", || {});
    // A new manager cannot tell whose holder that was.
    assert!(aide.number("SELECT last_value FROM runs") == 1 || term() != before);
}

/// The mutex is the value 0 in `seat`, which a load inserts last.
const SEATS: &str = "CREATE TABLE seat (id int PRIMARY KEY); CREATE TABLE ticket (number int)";
const HOLD: &str = "BEGIN; INSERT INTO seat VALUES (0)";
const SELL: &str = "INSERT INTO ticket SELECT coalesce(max(number), 0) + 1 FROM ticket";
const PAST_THE_LIMIT: &str = "BEGIN; INSERT INTO seat SELECT generate_series(-133000, 0)";

/// Tells a story with a loader, a holder and the holder's second connection to a plain PostgreSQL and
/// to a group. It gets the name of the view of locks, and must sell the numbers 1 and 2.
fn assert_two_sales_on_both(story: impl Fn(&[Session; 3], &str)) {
    let tell = |sessions: [Session; 3], locks| {
        story(&sessions, locks);
        assert_eq!(sessions[2].run("SELECT number FROM ticket ORDER BY 1"), ["1", "2"], "{locks}");
    };
    let plain = Plain::start();
    let sessions = [(); 3].map(|()| Session::connect(&plain.url).unwrap());
    for session in &sessions {
        session.run("SET default_transaction_isolation = 'read committed'");
    }
    sessions[0].run(SEATS);
    tell(sessions, "pg_locks");

    let group = Group::in_mode(Mode::Default, 3);
    group.run(SEATS);
    tell([1, 2, 2].map(|id| group.session(id)), "interlock.locks");
}

/// Sends a statement, and returns once it has been answered or waits for a lock.
fn send_and_watch(session: &Session, sql: &str, observer: &Session, locks: &str) -> Pending {
    let (pending, waiters) =
        (session.send(sql), format!("SELECT 1 FROM {locks} WHERE NOT granted"));
    wait_until("it ends or waits", || pending.is_answered() || !observer.run(&waiters).is_empty());
    pending
}

/// `load` begins a transaction, comes to the held value, and then sells. If it loses, it only sells again.
fn assert_load_sells_after_holder(load: &str) {
    assert_two_sales_on_both(|[loader, holder, aide], locks| {
        holder.run(HOLD);
        let loading = send_and_watch(loader, load, aide, locks);
        aide.run(SELL);
        holder.run("ROLLBACK");
        if let Err(error) = loading.wait().and(loader.try_run("COMMIT")) {
            assert_eq!(error.code, "40001");
            loader.run(SELL);
        }
    });
}

#[test]
fn a_load_that_reads_after_it_has_stopped_locking_misses_no_holder() {
    assert_load_sells_after_holder(&format!("{PAST_THE_LIMIT}; {SELL}"));
}

#[test]
fn a_load_that_reads_while_it_owes_locks_misses_no_holder() {
    assert_load_sells_after_holder(&format!(
        "BEGIN; DO $$ BEGIN INSERT INTO seat SELECT generate_series(-8300, 0); {SELL}; END $$"
    ));
}

#[test]
fn a_load_that_has_stopped_locking_misses_no_holder_that_came_after_its_write() {
    assert_two_sales_on_both(|[loader, holder, aide], locks| {
        loader.run(&format!("{PAST_THE_LIMIT}; {SELL}"));
        let holding = send_and_watch(holder, HOLD, aide, locks);
        let has_passed = holding.is_answered();
        if !has_passed {
            loader.run("ROLLBACK");
        }
        holding.wait().unwrap();
        aide.run(SELL);
        holder.run("ROLLBACK");
        if has_passed {
            loader.fails("COMMIT", "40001");
        }
        loader.run(SELL);
    });
}

#[test]
fn a_load_that_reads_nothing_commits_after_a_holder_of_its_row() {
    assert_two_sales_on_both(|[loader, holder, aide], locks| {
        holder.run(HOLD);
        let load = format!("{PAST_THE_LIMIT}; INSERT INTO ticket VALUES (2) RETURNING number");
        let loading = send_and_watch(loader, &load, aide, locks);
        aide.run(SELL);
        holder.run("ROLLBACK");
        loading.wait().unwrap();
        loader.run("COMMIT");
    });
}

#[test]
fn a_load_that_reads_commits_beside_sales_and_holders_of_other_rows() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(SEATS);
    let term = || group.status(group.leader()).term;
    let (before, [loader, seller]) = (term(), [1, 2].map(|id| group.session(id)));
    loader.run(&format!("{PAST_THE_LIMIT}; SELECT count(*) FROM seat"));
    seller.run("INSERT INTO seat VALUES (1)");
    seller.run("BEGIN; INSERT INTO seat VALUES (2)");
    seller.run("ROLLBACK");
    // A new manager cannot tell whose holder that was.
    assert!(loader.try_run("COMMIT").is_ok() || term() != before);
}
