//! A sequence's values rise in the order of the calls, through whichever members they come.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::thread;

use interlock_tests::requests::{Request, bind, parse, pipeline};
use interlock_tests::{Group, Mode, Raw, Session, Stopped, eventually, wait_until};

use crate::transactions::row_locks::blocked;
use crate::transactions::snapshots::PATIENT;

const NEXT: &str = "SELECT nextval('number')";

const LEDGER: &str = "CREATE TABLE wallet (id int PRIMARY KEY); INSERT INTO wallet VALUES (1);
    CREATE TABLE entry (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, balance int NOT NULL);
    INSERT INTO entry (balance) VALUES (0)";
const BALANCE: &str = "SELECT balance FROM entry ORDER BY id DESC LIMIT 1";

#[test]
fn all_members_count_as_one_and_no_reading_is_behind() {
    for mode in [Mode::Default, Mode::Optimistic] {
        let group = Group::in_mode(mode, 3);
        group.run("CREATE SEQUENCE number");
        let sessions = [1, 2, 3].map(|id| group.session(id));
        // The optimistic group's reads would not wait for their member to catch up.
        let readers = [1, 2, 3].map(|id| match mode {
            Mode::Optimistic => group.synchronized(id),
            _ => group.session(id),
        });
        let mut last = 0;
        for (turn, count) in [1, 1, 3, 1, 70, 1, 1, 5000].repeat(6).into_iter().enumerate() {
            let draws = format!("SELECT nextval('number') n FROM generate_series(1, {count})");
            let drawn =
                sessions[turn % 3].value(&format!("SELECT min(n), max(n) FROM ({draws}) _"));
            assert_eq!(drawn, format!("{}|{}", last + 1, last + count));
            last += count;
            for read in ["SELECT last_value FROM number", "SELECT last_value FROM pg_sequences"] {
                assert!(readers[(turn + turn / 3) % 3].number(read) >= last, "{mode:?}: {read}");
            }
        }
    }
}

#[test]
fn a_ledger_whose_latest_entry_has_the_highest_id_loses_no_payment() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(LEDGER);
    let pool = [1, 2, 3].map(|id| group.session(id));
    for session in pool.iter().cycle().take(150) {
        session.run("BEGIN; SELECT FROM wallet FOR UPDATE");
        let balance = session.number(BALANCE);
        session.run(&format!("INSERT INTO entry (balance) VALUES ({balance} + 1); COMMIT"));
    }
    assert_eq!(pool[0].number(BALANCE), 150);
}

#[test]
fn a_statement_keeps_no_batch_of_values_while_it_waits_for_a_lock() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(LEDGER);
    // The `setval` keeps the balances out of batches.
    let top_up = "DO $$BEGIN FOR turn IN 1..100 LOOP
             PERFORM pg_advisory_lock(1);
             INSERT INTO entry (balance) VALUES (setval('balance', nextval('balance')));
             PERFORM pg_advisory_unlock(1);
         END LOOP; END$$";
    group.run("CREATE SEQUENCE balance");
    let pool = [1, 2, 3].map(|id| group.session(id));
    pool.each_ref().map(|it| it.send(top_up)).into_iter().for_each(|it| _ = it.wait().unwrap());
    let in_order = "SELECT count(*) FROM (SELECT balance, rank() OVER (ORDER BY id) FROM entry) _
        WHERE rank = balance + 1";
    assert_eq!(pool[0].number(in_order), 301);
}

#[test]
fn only_a_sequence_with_a_cache_is_leased_and_a_setval_ends_the_leases() {
    let group = Group::in_mode(Mode::Default, 3);
    group.run("CREATE SEQUENCE number CACHE 10");
    let [first, second] = [1, 2].map(|id| group.session(id));
    let draws = [&first, &second, &first, &second].map(|it| it.number(NEXT));
    assert_eq!(draws, [1, 11, 2, 12]);
    assert_eq!(first.number("SELECT max(nextval('number')) FROM generate_series(1, 9)"), 21);
    first.run("SELECT setval('number', 100)");
    assert_eq!([&second, &first].map(|it| it.number(NEXT)), [101, 111]);
    first.run("ALTER SEQUENCE number CACHE 1");
    assert_eq!([&first, &second, &first].map(|it| it.number(NEXT)), [121, 122, 123]);
}

#[test]
fn no_draw_is_below_one_that_had_ended_before_it_whatever_befalls_the_manager() {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let group = Group::in_mode(Mode::Default, 3);
    group.run("CREATE SEQUENCE number");
    let (stop, greatest) = (AtomicBool::new(false), AtomicI64::new(0));
    let counts = [0, 1, 2].map(|_| AtomicU64::new(0));
    let draw_on = |members: &[u64]| {
        for count in members.iter().map(|&id| &counts[id as usize - 1]) {
            let wanted = count.load(SeqCst) + 100;
            wait_until("the member has drawn more", || count.load(SeqCst) >= wanted);
        }
    };
    let client = |id: u64, consistency: &str| {
        let (mut drawn, url) = (Vec::new(), group.url(id));
        let connect = || {
            let session = Session::connect(&url)?;
            session.try_run(&format!("SET interlock.consistency = {consistency}"))?;
            Ok::<_, interlock_tests::SqlError>(Some(session))
        };
        while let Some(session) =
            eventually(|| if stop.load(SeqCst) { Ok(None) } else { connect() })
        {
            while let (false, floor) = (stop.load(SeqCst), greatest.load(SeqCst))
                && let Ok(rows) = session.try_run(NEXT)
            {
                let value: i64 = rows[0].parse().unwrap();
                drawn.push((value, floor));
                greatest.fetch_max(value, SeqCst);
                counts[id as usize - 1].fetch_add(1, SeqCst);
            }
        }
        drawn
    };
    let mut drawn: Vec<_> = thread::scope(|scope| {
        let stop = Stop(&stop);
        let both = |id| ["synchronized", "local"].map(|it| scope.spawn(move || client(id, it)));
        let clients: Vec<_> = [1, 2, 3].into_iter().flat_map(both).collect();
        draw_on(&group.members());
        type Act = fn(&Group, u64);
        let faults: [(Act, Act); 3] = [
            (Group::pause, Group::resume),
            (|group, id| group.partition(&[id]), |group, _| group.heal()),
            (Group::kill, Group::restart),
        ];
        for (fault, mend) in faults {
            group.wait_online(&group.members());
            let manager = group.leader();
            fault(&group, manager);
            draw_on(&group.others(&[manager]));
            mend(&group, manager);
            draw_on(&group.members());
        }
        drop(stop);
        clients.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert_eq!(drawn.iter().find(|(value, floor)| value <= floor), None);
    drawn.sort_unstable();
    assert_eq!(drawn.windows(2).find(|it| it[0].0 == it[1].0), None);
}

#[test]
fn a_deposed_manager_gives_an_open_portal_no_value_that_it_had_left() {
    let group = Group::start_rigged(3, &[interlock_dev::Rig::Links]);
    group.run("CREATE SEQUENCE number");
    group.wait_until_acquainted();
    let leader = group.leader();
    let (busy, mut reader) = (group.session(leader), Raw::connect(&group.url(leader)));
    let fetch = || [Request::Execute { portal: b"", rows_max: 1 }, Request::Sync];
    reader.query("BEGIN");
    let draws = "SELECT nextval('number') FROM generate_series(1, 1000)";
    reader.exchange(&[parse("", draws), bind(""), Request::Sync]);
    wait_until("the counter has values left", || {
        busy.run(draws);
        reader.exchange(&fetch());
        busy.number("SELECT last_value - nextval('number') FROM number") > 100
    });
    group.partition(&[leader]);
    let other = group.others(&[leader])[0];
    let between: i64 = eventually(|| group.try_session(other)?.try_run(NEXT))[0].parse().unwrap();
    let replies = reader.exchange(&fetch());
    let value = replies.strip_prefix("D:").and_then(|it| it.split([' ', ',']).next()?.parse().ok());
    assert!(value.map_or(replies.starts_with("E:"), |it: i64| it > between), "{replies}");
}

#[test]
fn a_function_draws_no_value_below_one_that_it_has_read() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE SEQUENCE number; CREATE TABLE entry (id bigint PRIMARY KEY);
         CREATE FUNCTION count_disorder() RETURNS int LANGUAGE plpgsql AS $$
         DECLARE seen bigint; last bigint := 0; news int := 0; wrong int := 0;
         BEGIN
             WHILE news < 100 LOOP
                 SELECT coalesce(max(id), 0) INTO seen FROM entry;
                 wrong := wrong + (nextval('number') < seen)::int;
                 news := news + (seen > last)::int;
                 last := seen;
             END LOOP;
             RETURN wrong;
         END $$",
    );
    let [reader, seller] = [1, 1].map(|id| group.session(id));
    let disorder = reader.send("SELECT count_disorder()");
    while !disorder.is_answered() {
        seller.run("INSERT INTO entry VALUES (nextval('number'))");
    }
    assert_eq!(disorder.wait().unwrap(), ["0"]);
}

#[test]
fn a_lease_gives_no_value_after_a_setval_that_its_member_has_yet_to_apply() {
    let group = Group::found_in(Mode::Default, 3, &[PATIENT], &[]);
    group.run("CREATE SEQUENCE number CACHE 50");
    let watcher = group.operator(2);
    for (floor, begin) in [
        (1000, "BEGIN ISOLATION LEVEL REPEATABLE READ"),
        (2000, "SET interlock.consistency = auto"),
    ] {
        let [setter, seller] = [1, 2].map(|id| group.session(id));
        [NEXT, begin, "SELECT"].into_iter().for_each(|it| _ = seller.run(it));
        let appliers = Stopped::appliers(&group, &[2]);
        setter.run(&format!("SELECT setval('number', {floor})"));
        let drawn = seller.send(NEXT);
        let waits = "SELECT count(*) FROM pg_stat_activity
            WHERE query ~ '^SELECT nextval' AND wait_event = 'Extension'";
        wait_until("it waits", || drawn.is_answered() || watcher.number(waits) > 0);
        drop(appliers);
        assert_eq!(drawn.wait().unwrap(), [(floor + 1).to_string()]);
    }
}

#[test]
fn a_draw_keeps_its_sequence_from_being_altered_past_the_rollback_to_a_savepoint() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE SEQUENCE number; CREATE TABLE sale (n int)");
    let seller = group.session(1);
    for owner in [1, 2].map(|id| group.session(id)) {
        seller.run(&format!("BEGIN; INSERT INTO sale VALUES (1); SAVEPOINT s; {NEXT}"));
        seller.run("ROLLBACK TO s");
        let change = blocked(&group, &owner, "ALTER SEQUENCE number CYCLE");
        seller.run("COMMIT");
        change.wait().unwrap();
    }
}

#[test]
fn values_that_cannot_be_given_back_do_not_keep_a_failed_commit_from_ending_its_block() {
    let group = Group::start_rigged(3, &[interlock_dev::Rig::Links]);
    group.run("CREATE SEQUENCE number; CREATE TABLE sale (n int)");
    group.wait_until_acquainted();
    let follower = group.follower();
    let mut kiosk = Raw::connect(&group.url(follower));
    let mut send = |sql| kiosk.exchange(&[pipeline(&[sql]), vec![Request::Sync]].concat());
    send("BEGIN");
    send("INSERT INTO sale VALUES (1)");
    send("SELECT nextval('number') FROM generate_series(1, 10)");
    group.partition(&[follower]);
    group.wait_for_state(follower, interlock_tests::State::Minority);
    let replies = send("COMMIT");
    assert!(replies.contains("E:") && replies.ends_with("Z:I"), "{replies}");
}
