//! A client has one process id in the group, and it reaches no other client.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use interlock_tests::requests::query;
use interlock_tests::{Group, MemberId, Raw, Session, eventually, wait_until};

const SLEEP: &str = "INSERT INTO booking SELECT 1 FROM pg_sleep(600)";
const CANCELED: &str = "E:57014, Z:I";
const TERMINATED: &str = "E:57P01, closed";

fn start(members: u64) -> Group {
    let group = Group::start_with(members, &["clients.backends_max=32"]);
    group.run("CREATE TABLE booking (id int)");
    group
}

fn pid_of(session: &Session) -> i64 {
    session.number("SELECT pg_backend_pid()")
}

/// Returns once the client sleeps in its statement.
fn fall_asleep(group: &Group, member: u64, client: &mut Raw) {
    client.send(&[query(SLEEP)]);
    let (operator, pid) = (group.operator(member), client.pid());
    let is_asleep =
        format!("SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event = 'PgSleep'");
    wait_until("it sleeps", || !operator.run(&is_asleep).is_empty());
}

#[test]
fn a_client_keeps_the_pid_of_its_login_on_every_backend() {
    let group = start(3);
    let (mut pids, mut strangers) = (BTreeSet::new(), Vec::new());
    for member in [1, 1, 2, 3] {
        let mut client = Raw::connect(&group.url(member));
        let own = format!("T:pid, D:{}, C:SELECT 1, Z:I", client.pid());
        for _ in 0..3 {
            assert_eq!(client.query("SELECT pg_backend_pid() AS pid"), own);
            let listed = "SELECT pid FROM pg_stat_activity WHERE query LIKE '%find me%' AND state = 'active'";
            assert_eq!(client.query(listed), own);
            // It takes the backend that was used last.
            strangers.push(group.session(member));
            assert!(
                pids.insert(strangers.last().unwrap().number("BEGIN; SELECT pg_backend_pid()"))
            );
        }
        assert!(pids.insert(client.pid().into()));
    }
}

#[test]
fn a_cancel_through_any_member_stops_its_client_and_no_other() {
    let group = start(3);
    let [mut client, mut bystander] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    // The bystander gets the backend that the client has used.
    client.query("SELECT");
    fall_asleep(&group, 1, &mut bystander);
    for member in group.members() {
        let (helper, cancel) =
            (group.session(member), format!("SELECT pg_cancel_backend({})", client.pid()));
        assert_eq!(helper.value(&cancel), "t", "an idle client has nothing to cancel");
        fall_asleep(&group, 1, &mut client);
        assert_eq!(helper.value(&cancel), "t");
        assert_eq!(client.replies_through("Z"), CANCELED);

        let address = group.dev().config(MemberId(member)).unwrap().clients.listen;
        fall_asleep(&group, 1, &mut client);
        bystander.canceller_at(address, true)();
        client.canceller_at(address, false)();
        assert_eq!(client.replies_through("Z"), CANCELED);
    }
    assert!(client.query("SELECT pg_cancel_backend(pg_backend_pid())").ends_with(CANCELED));
    let sleepers = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    assert_eq!(group.session(1).number(sleepers), i64::from(bystander.pid()));
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM booking"), 0);
}

#[test]
fn the_usual_sweep_ends_the_clients_that_it_lists_on_every_member() {
    let group = start(3);
    let connect =
        |member, name| Raw::try_connect(&group.url(member), &[("application_name", name)]).unwrap();
    let (mut listed, mut spared) = (Vec::new(), Vec::new());
    for member in group.members() {
        let [idle, mut open, mut failed, mut busy] = [(); 4].map(|()| connect(member, "old"));
        open.query("BEGIN; INSERT INTO booking VALUES (1)");
        failed.query("BEGIN; SELECT 1 / 0");
        fall_asleep(&group, member, &mut busy);
        listed.extend([idle, open, failed, busy]);
        spared.push(connect(member, "old"));
        spared.last_mut().unwrap().query("SET application_name = 'new'");
    }
    let states = ["idle", "idle in transaction", "idle in transaction (aborted)", "active"];
    let row = |(client, state): (&Raw, _)| {
        let port = client.socket().local_addr().unwrap().port();
        format!("{}|{state}|app|127.0.0.1|{port}", client.pid())
    };
    let expected: BTreeSet<_> = listed.iter().zip(states.iter().cycle()).map(row).collect();
    let (admin, old) = (group.session(2), "FROM pg_stat_activity WHERE application_name = 'old'");
    let list = format!("SELECT pid, state, usename, client_addr, client_port {old}");
    assert_eq!(admin.run(&list).into_iter().collect::<BTreeSet<_>>(), expected);

    assert_eq!(admin.run(&format!("SELECT pg_terminate_backend(pid, 120000) {old}")), ["t"; 12]);
    assert_eq!(admin.run(&list), [""; 0]);
    for mut client in listed {
        assert_eq!(client.replies_through("closed"), TERMINATED);
        assert_eq!(admin.value(&format!("SELECT pg_terminate_backend({})", client.pid())), "f");
    }
    for mut client in spared {
        assert!(client.query("SELECT count(*) FROM booking").contains("D:0"));
        assert!(
            client.query("SELECT pg_terminate_backend(pg_backend_pid())").ends_with(TERMINATED)
        );
    }
}

#[test]
fn seeing_and_signaling_a_client_take_the_rights_that_postgresql_asks_for() {
    let group = start(2);
    let admin = group.superuser(1);
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'one'");
    for member in [1, 2] {
        let mut ann = Raw::connect(&group.url_as(member, "ann", "one"));
        let (app, other_admin) = (group.synchronized(1), group.superuser(member));
        let signal = |function, pid: i64| format!("SELECT {function}({pid})");
        let seen = format!(
            "SELECT usename, state IS NULL, client_port IS NULL FROM pg_stat_activity WHERE pid = {}",
            ann.pid()
        );
        assert_eq!(app.value(&seen), "ann|t|t");
        assert_eq!(admin.value(&seen), "ann|f|f");
        for function in ["pg_cancel_backend", "pg_terminate_backend"] {
            app.fails(&signal(function, ann.pid().into()), "42501");
            admin.run("GRANT pg_signal_backend TO app");
            app.fails(&signal(function, pid_of(&other_admin)), "42501");
            assert_eq!(app.value(&signal(function, ann.pid().into())), "t");
            admin.run("REVOKE pg_signal_backend FROM app");
        }
        assert_eq!(ann.replies_through("closed"), TERMINATED);
    }

    // A role that takes another's name gets no right over its clients.
    let old = Raw::connect(&group.url_as(2, "ann", "one"));
    group
        .superuser(2)
        .run("ALTER ROLE ann RENAME TO old_ann; CREATE ROLE ann LOGIN PASSWORD 'two'");
    let new = Session::connect(&group.url_as(1, "ann", "two")).unwrap();
    new.fails(&format!("SELECT pg_terminate_backend({})", old.pid()), "42501");
}

#[test]
fn the_views_of_locks_name_the_clients_that_hold_and_wait() {
    let group = start(2);
    for (key, member) in [(1, 1), (2, 2)] {
        let (holder, waiter, watcher) = (group.session(member), group.session(1), group.session(1));
        let (holding, waiting) = (pid_of(&holder), pid_of(&waiter));
        let lock = format!("SELECT pg_advisory_xact_lock({key})");
        holder.run(&format!("BEGIN; {lock}"));
        let pending = waiter.send(&lock);
        let blocked = "SELECT pid, pg_blocking_pids(pid) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) > 0";
        wait_until("it is blocked by the holder", || {
            watcher.run(blocked) == [format!("{waiting}|{{{holding}}}")]
        });
        let held = format!(
            "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND granted AND objid = {key}"
        );
        assert_eq!(group.session(member).number(&held), holding);
        let held = format!(
            "SELECT FROM interlock.locks WHERE granted AND pid = {holding} AND member_id = {member}"
        );
        assert!(!watcher.run(&held).is_empty());

        let end = format!("SELECT pg_terminate_backend(unnest(pg_blocking_pids({waiting})))");
        assert_eq!(watcher.value(&end), "t");
        pending.wait().unwrap();
    }
}

#[test]
fn a_backend_that_changes_hands_lends_no_statement_or_lock_to_its_next_client() {
    let group = Group::start_with(1, &["clients.backends_max=4", "clients.loops=1"]);
    let is_done = AtomicBool::new(false);
    group.run("CREATE TABLE t0 (); CREATE TABLE t1 (); CREATE TABLE t2 ()");
    let clients = [0, 1, 2].map(|n| (n, group.session(1)));
    let own: BTreeSet<_> =
        clients.iter().map(|(n, client)| format!("{}|t{n}", pid_of(client))).collect();
    let watcher = group.session(1);
    let seen = std::thread::scope(|scope| {
        for (n, client) in &clients {
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    client.run(&format!("SELECT FROM t{n} RIGHT JOIN pg_sleep(0.001) ON true"));
                }
            });
        }
        let look = "SELECT pid, substring(query FROM '^SELECT FROM (t.)') FROM pg_stat_activity WHERE query ~ '^SELECT FROM t';
                    SELECT pid, relation::regclass FROM pg_locks WHERE relation::regclass::text ~ '^t.$' AND pid <> 0
                        AND mode = 'AccessShareLock'";
        let (mut seen, mut rows) = (BTreeSet::new(), 0);
        while rows < 500
            && let Ok(found) = watcher.try_run(look)
        {
            rows += found.len();
            seen.extend(found);
        }
        is_done.store(true, Relaxed);
        seen
    });
    assert_eq!(seen, own);
}

#[test]
fn a_notification_has_the_pid_of_its_sender_on_every_member() {
    let group = start(2);
    let mut listeners = [1, 2].map(|member| Raw::connect(&group.url(member)));
    listeners.iter_mut().for_each(|listener| drop(listener.query("LISTEN news")));
    let senders = [1, 2].map(|member| group.session(member));
    for (sender, sql) in senders.iter().zip(["NOTIFY news, 'a'", "SELECT pg_notify('news', 'a')"]) {
        sender.run(&format!("{sql}; NOTIFY news, 'b'"));
    }
    for listener in &mut listeners {
        for sender in &senders {
            for payload in [b"news\0a\0", b"news\0b\0"] {
                let body = [&(pid_of(sender) as u32).to_be_bytes()[..], payload].concat();
                assert_eq!(listener.message(), Some((b'A', body)));
            }
        }
        assert_eq!(listener.query("SELECT"), "T:, D:, C:SELECT 1, Z:I");
    }
}

#[test]
fn a_pid_names_nobody_once_its_member_has_restarted() {
    let group = start(3);
    let (old, admin) = (pid_of(&group.session(2)), group.superuser(1));
    let terminate = format!("SELECT pg_terminate_backend({old})");
    group.kill(2);
    assert_eq!(admin.value(&terminate), "f");
    assert!(admin.notices().contains(&"could not reach the clients of member 2".to_owned()));
    group.restart(2);
    let sessions = [(); 20].map(|()| eventually(|| group.try_session(2)));
    assert_eq!(admin.value(&terminate), "f");
    assert!(sessions.iter().all(|session| pid_of(session) != old));
}
