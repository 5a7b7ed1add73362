//! An operator sees who blocks whom, through any member and in the log.

use interlock_tests::{Group, Session, eventually, wait_until};

const SCHEMA: &str = "
    CREATE SCHEMA \"Rail\"; CREATE TABLE \"Rail\".seat (id int PRIMARY KEY, buyer text);
    INSERT INTO \"Rail\".seat VALUES (1)";
const TABLE: &str = "\"Rail\".seat";
const ANN: &str = "UPDATE \"Rail\".seat SET buyer = 'ann' WHERE id = 1";
const BOB: &str = "UPDATE \"Rail\".seat SET buyer = 'bob' WHERE id = 1";
const LOCK: &str = "LOCK TABLE \"Rail\".seat";

fn pid_of(session: &Session) -> i64 {
    session.number("SELECT pg_backend_pid()")
}

/// Waits until `sql` gives just this row. A member that is slow to answer is left out of the views.
fn await_row(session: &Session, sql: &str, expected: &str) {
    eventually(|| match session.run(sql) {
        rows if rows == [expected] => Ok(()),
        rows => Err(format!("{rows:?} is not {expected}")),
    });
}

#[test]
fn every_member_shows_who_blocks_whom_with_the_table_the_queries_and_their_ages() {
    let group = Group::start_with(3, &["clients.shared_lane=false"]);
    group.run(SCHEMA);
    let view = "SELECT member_id, pid, table_name, query, blocking_member_id, blocking_pid, blocking_state,
        blocking_query, query_age > '0' AND blocking_transaction_age > '0' FROM interlock.lock_waits";
    let advisory = "SELECT pg_advisory_xact_lock(1)";
    let cases =
        [(ANN, BOB, TABLE), (ANN, LOCK, TABLE), (LOCK, BOB, TABLE), (advisory, advisory, "NULL")];
    for (held, wanted, table) in cases {
        for member in [1, 2] {
            let (holder, waiter) = (group.session(1), group.session(member));
            let (holding, waiting) = (pid_of(&holder), pid_of(&waiter));
            holder.run("BEGIN");
            holder.run(held);
            waiter.run("BEGIN");
            let pending = waiter.send(wanted);
            let row = format!(
                "{member}|{waiting}|{table}|{wanted}|1|{holding}|idle in transaction|{held}|t"
            );
            group.members().into_iter().for_each(|id| await_row(&group.session(id), view, &row));
            holder.run("ROLLBACK");
            pending.wait().unwrap();
            waiter.run("ROLLBACK");
        }
    }
    wait_until("nobody waits", || group.run(view).is_empty());
}

#[test]
fn a_role_sees_the_queries_of_another_members_clients_only_as_it_would_on_postgres() {
    let group = Group::start_with(2, &["clients.shared_lane=false"]);
    group.run(SCHEMA);
    group.superuser(1).run("CREATE ROLE guest LOGIN PASSWORD 'secret'");
    let (holder, waiter) = (group.session(1), group.session(1));
    let (holding, waiting) = (pid_of(&holder), pid_of(&waiter));
    holder.run("BEGIN");
    holder.run(ANN);
    let _pending = waiter.send(BOB);
    let guest = Session::connect(&group.url_as(2, "guest", "secret")).unwrap();
    let view = "SELECT pid, query, blocking_pid, blocking_query, blocking_transaction_age IS NULL
                FROM interlock.lock_waits";
    let hidden = "<insufficient privilege>";
    await_row(&guest, view, &format!("{waiting}|{hidden}|{holding}|{hidden}|t"));
    group.superuser(1).run("GRANT pg_read_all_stats TO guest");
    await_row(&guest, view, &format!("{waiting}|{BOB}|{holding}|{ANN}|f"));
}

/// Has a waiter wait until that is logged, and returns the line.
fn logged_wait(group: &Group, holder: &Session, member: u64, waiter: &Session) -> String {
    let pid = pid_of(waiter);
    let lines = |what: &str| {
        let (log, text) = (group.log(member), format!("process {pid} {what}"));
        Vec::from_iter(log.lines().filter(|line| line.contains(&text)).map(str::to_owned))
    };
    let before = [lines("still waiting").len(), lines("acquired").len()];
    holder.run("BEGIN");
    holder.run(ANN);
    waiter.run("BEGIN");
    let pending = waiter.send(BOB);
    wait_until("the wait is logged", || lines("still waiting").len() > before[0]);
    holder.run("ROLLBACK");
    pending.wait().unwrap();
    waiter.run("ROLLBACK");
    wait_until("its end is logged", || lines("acquired").len() > before[1]);
    lines("still waiting").swap_remove(before[0])
}

#[test]
fn log_lock_waits_names_the_table_and_the_holder() {
    for lane in [false, true] {
        let group = Group::start_with(2, &[&format!("clients.shared_lane={lane}")]);
        group.run(SCHEMA);
        let holder = group.session(1);
        let blocker = format!("blocked by process {} on member 1", pid_of(&holder));
        for member in [1, 2] {
            let waiter = group.superuser(member);
            waiter.run("SET log_lock_waits = on; SET deadlock_timeout = '100ms'");
            // A line lacks what a member was slow to tell.
            eventually(|| {
                let line = logged_wait(&group, &holder, member, &waiter);
                let has_statements = lane || line.contains("'ann'") && line.contains("'bob'");
                let is_whole = line.contains(".seat") && line.contains(&blocker) && has_statements;
                if is_whole { Ok(()) } else { Err(line) }
            });
        }
    }
}

#[test]
fn a_wait_within_one_members_postgres_is_logged_with_its_clients_too() {
    let group =
        Group::start_with(1, &["clients.shared_lane=false", "postgres.settings.log_lock_waits=on"]);
    let (holder, waiter) = (group.session(1), group.session(1));
    let wait = format!("process {} still waiting for lock \"ExclusiveLock\"", pid_of(&waiter));
    let blocker = format!("blocked by process {} on member 1", pid_of(&holder));
    let lock = "SELECT pg_advisory_xact_lock(1)";
    let count = || group.log(1).matches(" INFO process ").count();
    // A line lacks what PostgreSQL was slow to tell.
    wait_until("a line names both", || {
        let before = count();
        holder.run(&format!("BEGIN; {lock}"));
        let pending = waiter.send(lock);
        wait_until("the wait is logged", || count() > before);
        holder.run("ROLLBACK");
        pending.wait().unwrap();
        group.log(1).lines().any(|line| line.contains(&wait) && line.contains(&blocker))
    });
}
