//! LISTEN and NOTIFY across the group.

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use interlock_tests::{
    Group, Load, Raw, Session, eventually, force_parallel_mode, optimistic_groups, wait_until,
};

/// All that `listener` hears up to a last notification sent now.
fn heard(listener: &Session) -> Vec<String> {
    wait_until("the last has arrived", || listener.notifications().contains(&"news:end".into()));
    let mut heard = listener.notifications();
    assert_eq!(heard.pop().unwrap(), "news:end");
    heard
}

fn listeners(group: &Group) -> [Session; 3] {
    [1, 2, 3].map(|id| {
        let listener = group.session(id);
        listener.run("LISTEN news");
        listener
    })
}

#[test]
fn every_member_hears_what_committed_and_nothing_else() {
    optimistic_groups();
    let group = Group::start(3);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, buyer text);
         CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql
             AS $$BEGIN PERFORM pg_notify('news', NEW.buyer); RETURN NULL; END$$;
         CREATE TRIGGER tell AFTER INSERT OR UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION tell()",
    );
    let listeners = listeners(&group);
    let (ann, bob) = (&listeners[0], group.synchronized(2));
    ann.run("NOTIFY news; NOTIFY news, 'twice'; NOTIFY news, 'twice'; NOTIFY other");
    ann.run("BEGIN; NOTIFY news, 'rolled back'; ROLLBACK");
    ann.run("BEGIN; SAVEPOINT s; NOTIFY news, 'undone'; ROLLBACK TO s; NOTIFY news, 'kept'; END");
    ann.run("INSERT INTO seat VALUES (1, 'nobody')");
    ann.run("BEGIN; UPDATE seat SET buyer = 'ann'");
    bob.run("UPDATE seat SET buyer = 'bob'");
    ann.fails("COMMIT", "40001");
    ann.fails("SELECT pg_notify('news', repeat('x', 8000))", "22023");
    ann.fails("SELECT pg_notify(NULL, 'x')", "22023");
    ann.run("SELECT pg_notify(repeat('c', 63), repeat('x', 7999))");
    bob.run("NOTIFY news, 'end'");
    for listener in &listeners {
        assert_eq!(
            heard(listener),
            ["news:", "news:twice", "news:kept", "news:nobody", "news:bob"]
        );
    }
}

#[test]
fn under_load_all_hear_each_notification_once_and_in_one_order() {
    let group = Group::start(3);
    let listeners = listeners(&group);
    let load = Load::start(&group);
    thread::scope(|scope| {
        for client in 0..9 {
            let session = group.session(1 + client % 3);
            scope.spawn(move || {
                for round in 0..40 {
                    session.run(&format!("NOTIFY news, '{client}/{round}'; NOTIFY news, 'same'"));
                }
            });
        }
    });
    load.finish(&group);
    group.run("NOTIFY news, 'end'");

    let [first, second, third] = listeners.each_ref().map(heard);
    assert_eq!(first, second);
    assert_eq!(first, third);
    assert_eq!(first.iter().filter(|news| *news == "news:same").count(), 9 * 40);
    for client in 0..9 {
        let prefix = format!("news:{client}/");
        let rounds = first.iter().filter_map(|news| news.strip_prefix(&prefix)?.parse().ok());
        assert_eq!(rounds.collect::<Vec<u32>>(), (0..40).collect::<Vec<_>>());
    }
}

#[test]
fn a_change_of_leader_neither_loses_nor_repeats_a_notification() {
    let group = Group::start(3);
    let leader = group.leader();
    let survivors = group.others(&[leader]);
    let (listeners, load) = (listeners(&group), Load::start_on(&group, &survivors));
    let (listener, is_over) = (&listeners[survivors[0] as usize - 1], &AtomicBool::new(false));
    let acknowledged: Vec<String> = thread::scope(|scope| {
        let senders = [1, 2, 3].map(|id| {
            let session = group.session(id);
            scope.spawn(move || {
                let payloads = (0..).map(|round| format!("{id}/{round}"));
                payloads
                    .take_while(|_| !is_over.load(Relaxed))
                    .take_while(|it| session.try_run(&format!("NOTIFY news, '{it}'")).is_ok())
                    .map(|payload| format!("news:{payload}"))
                    .collect::<Vec<_>>()
            })
        });
        load.wait_for_commits(100);
        group.kill(leader);
        load.wait_for_commits(100);
        is_over.store(true, Relaxed);
        senders.into_iter().flat_map(|sender| sender.join().unwrap()).collect()
    });
    load.finish_on(&group, &survivors);
    group.run("NOTIFY news, 'end'");

    let all = heard(listener);
    assert_eq!(all, heard(&listeners[survivors[1] as usize - 1]));
    let distinct: HashSet<_> = all.iter().collect();
    assert_eq!(distinct.len(), all.len());
    assert!(!acknowledged.is_empty() && acknowledged.iter().all(|it| distinct.contains(it)));
}

#[test]
fn a_notification_is_not_lost_in_a_parallel_worker() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run(
        "CREATE FUNCTION remind() RETURNS int PARALLEL SAFE LANGUAGE plpgsql
         AS $$ BEGIN PERFORM pg_notify('reminder', ''); RETURN 1; END $$",
    );
    session.run(&format!("SET max_parallel_workers_per_gather = 1; {}", force_parallel_mode()));
    session.run("CREATE DOMAIN reminded AS int CHECK (VALUE = remind())");
    session.fails(r#"SELECT n::text FROM json_to_record('{"n": 1}') it (n reminded)"#, "25000");
    // No worker gets a query that names the function.
    let listener = group.session(1);
    listener.run("LISTEN reminder");
    session.run("SELECT remind()");
    wait_until("it is heard", || !listener.notifications().is_empty());
}

#[test]
fn code_in_c_notifies_every_member() {
    assert_code_in_c_notifies("SECURITY INVOKER");
}

#[test]
fn code_in_c_that_runs_with_its_owners_rights_notifies_too() {
    assert_code_in_c_notifies("SECURITY DEFINER");
}

fn assert_code_in_c_notifies(security: &str) {
    let group = Group::start(2);
    group.run(
        "CREATE EXTENSION tcn; CREATE TABLE fare (id int PRIMARY KEY);
         CREATE TRIGGER tell AFTER INSERT ON fare FOR EACH ROW
         EXECUTE FUNCTION triggered_change_notification()",
    );
    group.superuser(1).run(&format!("ALTER FUNCTION triggered_change_notification {security}"));
    let listeners = [1, 2].map(|id| group.session(id));
    listeners.iter().for_each(|it| _ = it.run("LISTEN tcn; LISTEN marker"));
    group.run("BEGIN; SAVEPOINT s; INSERT INTO fare VALUES (1); ROLLBACK TO s; INSERT INTO fare VALUES (2); COMMIT");
    group.run("NOTIFY marker");
    for listener in listeners {
        wait_until("the marker has come", || listener.notifications().contains(&"marker:".into()));
        assert_eq!(listener.notifications(), [r#"tcn:"fare",I,"id"='2'"#, "marker:"]);
    }
}

#[test]
fn a_listener_that_lets_notifications_pile_up_is_ended_and_the_others_miss_none() {
    let group = Group::start_with(1, &["postgres.settings.interlock.listener_lag_max=64"]);
    let [sender, eager, stuck] = [(); 3].map(|()| group.session(1));
    eager.run("LISTEN sold");
    stuck.run("LISTEN sold");
    stuck.run("BEGIN; SELECT 1");
    for count in 1..=20 {
        sender.run("SELECT pg_notify('sold', repeat('x', 7900))");
        wait_until("it has been heard", || eager.notifications().len() == count);
    }
    wait_until("the other is ended", || stuck.client().is_closed());
}

#[test]
fn a_listener_on_a_member_that_stays_cut_off_is_told() {
    let group = Group::start(3);
    let [mut listener, mut former] = [(); 2].map(|()| Raw::connect(&group.url(1)));
    listener.query("PREPARE p AS SELECT");
    listener.query("LISTEN news");
    former.query("LISTEN news; PREPARE p AS SELECT; SET interlock.consistency = local");
    former.query("UNLISTEN news");
    group.partition(&[1]);
    assert_eq!(listener.replies_through("closed"), "E:57P01, closed");
    assert!(former.query("EXECUTE p").ends_with("C:SELECT 1, Z:I"));
    group.heal();
    let listener = eventually(|| {
        let listener = group.try_session(1)?;
        listener.try_run("LISTEN news; NOTIFY news, 'end'").map(|_| listener)
    });
    assert!(heard(&listener).is_empty());
}

#[test]
fn a_listener_whose_member_fetches_the_database_is_told() {
    let group = Group::start(3);
    group.run("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)");
    let mut listener = Raw::connect(&group.url(3));
    listener.query("LISTEN news");
    group.backdoor(3).run("DELETE FROM seat");
    group.run("UPDATE seat SET id = 2; NOTIFY news");
    let told = listener.replies_through("closed");
    assert!(told.contains("E:") && told.ends_with("closed"), "{told}");
    group.wait_online(&[3]);
}

#[test]
fn no_notification_arrives_within_a_block() {
    let group = Group::start(1);
    let (mut listener, observer) = (Raw::connect(&group.url(1)), group.superuser(1));
    listener.query("LISTEN news");
    assert_eq!(listener.query("BEGIN"), "C:BEGIN, Z:T");
    observer.run("NOTIFY news");
    assert_eq!(listener.query("SELECT"), "T:, D:, C:SELECT 1, Z:T");
    let ending = listener.query("COMMIT");
    assert!(ending.starts_with("C:COMMIT, A") && ending.ends_with("Z:I"), "{ending}");
}
