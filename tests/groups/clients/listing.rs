//! `interlock.clients` lists the clients of all members, and functions cancel and end them.

use interlock_member::State;
use interlock_tests::requests::query;

use interlock_tests::{Group, Raw, Session, Stopped, block_on, eventually, wait_until};

const TERMINATED: &str = "E:57P01, closed";

fn named(url: &str, name: &str) -> Raw {
    Raw::try_connect(url, &[("application_name", name)]).unwrap()
}

/// Waits until the client with this name has these values in `columns`.
#[track_caller]
fn expect(observer: &Session, name: &str, columns: &str, values: &str) {
    let sql = format!("SELECT {columns} FROM interlock.clients WHERE application_name = '{name}'");
    eventually(|| match observer.run(&sql) {
        rows if rows == [values] => Ok(()),
        rows => Err(rows),
    });
}

fn signal(function: &str, name: &str) -> String {
    format!(
        "SELECT interlock.{function}(member_id, id) FROM interlock.clients WHERE application_name = '{name}'"
    )
}

#[test]
fn a_client_of_another_member_is_shown_in_each_state() {
    let group = Group::start(3);
    let (observer, mut client) = (group.session(1), named(&group.url(2), "till"));
    let port = client.socket().local_addr().unwrap().port();
    let who = "member_id, role, database = current_database(), address, port, ssl, is_me";
    expect(&observer, "till", who, &format!("2|app|t|127.0.0.1|{port}|f|f"));
    let doing = "state, query, pid IS NOT NULL, xact_start IS NOT NULL";
    expect(&observer, "till", doing, "idle||f|f");
    let steps = [
        ("SELECT 1", "idle|SELECT 1|f|f"),
        ("BEGIN", "idle in transaction|BEGIN|f|t"),
        ("SELECT 2", "idle in transaction|SELECT 2|t|t"),
        ("SELECT 1/0", "idle in transaction (aborted)|SELECT 1/0|t|t"),
        ("ROLLBACK", "idle|ROLLBACK|f|f"),
    ];
    for (sql, shown) in steps {
        client.query(sql);
        expect(&observer, "till", doing, shown);
    }
    client.query("BEGIN");
    client.query("SET application_name = 'kiosk'");
    let ordered =
        "client_start < xact_start, xact_start < query_start, query_start <= state_change,
        now() - client_start BETWEEN '0' AND '1 hour'";
    expect(&observer, "kiosk", ordered, "t|t|t|t");
    client.query(&format!("SELECT '{}'", "é".repeat(5000)));
    expect(&observer, "kiosk", "octet_length(query)", "1024");

    let prepared = group.session(3);
    prepared.run("SET application_name = 'driver'");
    let statement = block_on(prepared.client().prepare("SELECT $1::int")).unwrap();
    prepared.run("SELECT 3");
    block_on(prepared.client().query(&statement, &[&7])).unwrap();
    expect(&observer, "driver", "state, query", "idle|SELECT $1::int");

    assert_eq!(observer.value("SELECT member_id FROM interlock.clients WHERE is_me"), "1");
    drop(client);
    wait_until("it is gone", || observer.run(&signal("cancel_client", "kiosk")).is_empty());
    assert!(observer.notices().is_empty());
}

#[test]
fn it_says_what_a_client_waits_for() {
    let group = Group::start_with(3, &["clients.loops=1", "clients.backends_max=4"]);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    let (observer, holder) = (group.operator(1), group.session(3));
    let mut client = named(&group.url(2), "till");
    let waits = "state, waiting_for";

    holder.run("BEGIN; SELECT * FROM seat FOR UPDATE");
    client.send(&[query("SELECT * FROM seat FOR UPDATE")]);
    expect(&observer, "till", waits, "active|lock");
    assert_eq!(observer.value(&signal("cancel_client", "till")), "t");
    assert!(client.replies_through("Z").ends_with("E:57014, Z:I"));
    holder.run("ROLLBACK");

    let sleepers: Vec<_> = (0..4).map(|_| group.session(2)).collect();
    let _asleep: Vec<_> = sleepers.iter().map(|it| it.send("SELECT pg_sleep(1000)")).collect();
    let count = "SELECT count(*) FROM interlock.clients WHERE wait_event = 'Timeout:PgSleep'";
    wait_until("the pool is full", || observer.number(count) == 4);
    client.send(&[query("SELECT 1")]);
    expect(&observer, "till", waits, "active|backend");
    drop(sleepers);
    client.replies_through("Z");

    // Every member is stalled from here on.
    let _stopped = Stopped::appliers(&group, &[1, 2, 3]);
    client.send(&[query("INSERT INTO seat VALUES (2)")]);
    expect(&observer, "till", waits, "active|verdict");
}

#[test]
fn postgresqls_rules_say_who_sees_and_ends_whom() {
    let group = Group::start(3);
    let admin = group.superuser(1);
    admin.run("CREATE ROLE ann LOGIN PASSWORD 'a'; CREATE ROLE bob LOGIN PASSWORD 'b'");
    let mut ann = named(&group.url_as(2, "ann", "a"), "ann");
    let mut root = named(&group.superuser_url(3), "root");
    ann.query("SELECT 'secret'");
    let bob = Session::connect(&group.url_as(1, "bob", "b")).unwrap();
    let columns = "role, query, address, state, client_start IS NULL";
    let (hidden, shown) =
        ("ann|<insufficient privilege>|NULL|NULL|t", "ann|SELECT 'secret'|127.0.0.1|idle|f");
    expect(&bob, "ann", columns, hidden);
    for function in ["cancel_client", "terminate_client"] {
        bob.fails(&signal(function, "ann"), "42501");
    }
    for role in ["pg_read_all_stats", "ann"] {
        admin.run(&format!("GRANT {role} TO bob"));
        expect(&bob, "ann", columns, shown);
        admin.run(&format!("REVOKE {role} FROM bob"));
        expect(&bob, "ann", columns, hidden);
    }

    // A session stays with its role when another takes the name.
    admin.run("ALTER ROLE ann RENAME TO anne; CREATE ROLE ann; GRANT ann TO bob");
    expect(&bob, "ann", "role, query", "anne|<insufficient privilege>");
    bob.fails(&signal("terminate_client", "ann"), "42501");

    admin.run("GRANT pg_signal_backend TO bob");
    bob.fails(&signal("terminate_client", "root"), "42501");
    assert_eq!(bob.value(&signal("terminate_client", "ann")), "t");
    assert_eq!(ann.replies_through("closed"), TERMINATED);
    assert!(group.log(2).contains("event=terminated role=ann"));
    assert_eq!(bob.value("SELECT interlock.terminate_client(2, 1)"), "f");
    bob.fails("SELECT interlock.terminate_client(9, 1)", "42704");
    assert_eq!(admin.value(&signal("terminate_client", "root")), "t");
    assert_eq!(root.replies_through("closed"), TERMINATED);
}

#[test]
fn many_clients_are_ended_at_once_and_their_work_is_rolled_back() {
    let group = Group::start(3);
    group.run("CREATE TABLE sale (id serial PRIMARY KEY)");
    let mut crowd: Vec<_> = (0..300).map(|n| named(&group.url(n % 3 + 1), "crowd")).collect();
    crowd[..3].iter_mut().for_each(|it| drop(it.query("BEGIN; INSERT INTO sale DEFAULT VALUES")));
    crowd[1].send(&[query("SELECT pg_sleep(1000)")]);
    let (operator, bystander) = (group.session(1), group.session(2));
    let end = "SELECT interlock.terminate_clients(member_id, array_agg(id)) FROM interlock.clients
        WHERE application_name = 'crowd' GROUP BY member_id";
    assert_eq!(operator.run(end), ["100"; 3]);
    crowd.iter_mut().for_each(|it| assert!(it.replies_through("closed").ends_with(TERMINATED)));
    assert_eq!(bystander.number("SELECT count(*) FROM sale"), 0);
}

#[test]
fn it_answers_without_members_that_are_frozen_cut_off_or_dead_and_names_them() {
    let group = Group::start(3);
    let mut clients = [1, 2, 3].map(|id| named(&group.url(id), "till"));
    let listed = "SELECT member_id FROM interlock.clients WHERE application_name = 'till'";
    let expect_missing = |at, missing: &[u64]| {
        eventually(|| {
            let operator = group.operator(at);
            let present = group.others(missing).iter().map(u64::to_string).collect::<Vec<_>>();
            let (rows, warnings) = (operator.run(listed), operator.notices());
            let is_named = |id| warnings.iter().any(|it| it.contains(&format!("member {id} are")));
            let is_right = rows == present && missing.iter().all(is_named);
            is_right.then_some(()).ok_or((rows, warnings))
        });
    };
    group.pause(3);
    expect_missing(1, &[3]);
    group.operator(1).fails("SELECT interlock.terminate_client(3, 1)", "55000");
    group.resume(3);
    expect_missing(1, &[]);

    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    expect_missing(3, &[1, 2]);
    assert_eq!(group.operator(3).value(&signal("terminate_client", "till")), "t");
    assert_eq!(clients[2].replies_through("closed"), TERMINATED);

    // No majority is left, and the last member's own clients are still listed.
    group.kill(2);
    group.wait_for_state(1, State::Minority);
    expect_missing(1, &[2, 3]);
}
