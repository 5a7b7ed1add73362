//! Members compare their data in the background.

use std::thread;

use interlock_member::Pass;
use interlock_tests::{Group, Load, MemberId, eventually, interlock, wait_until};

/// Passes follow each other at once, and a slice is a thousand small rows or so.
const EAGER: [&str; 2] = ["comparison.interval_s=1", "comparison.rate=32kB"];

const SEATS: &str = "CREATE TABLE seat (coach text, id int, buyer text, PRIMARY KEY (coach, id));
    INSERT INTO seat SELECT chr(65 + n / 700), n, 'Mrs Secret' FROM generate_series(0, 2999) n";

fn differences(group: &Group, id: u64) -> Vec<String> {
    group.status(id).comparison.differences.iter().map(ToString::to_string).collect()
}

/// Waits until the member knows of differences that start with exactly these texts.
#[track_caller]
fn wait_for_differences(group: &Group, id: u64, expected: &[&str]) {
    eventually(|| {
        let mut found = differences(group, id);
        found.sort();
        let is_match = found.iter().zip(expected).all(|(found, it)| found.starts_with(it));
        if is_match && found.len() == expected.len() { Ok(()) } else { Err(found) }
    });
}

/// Waits for the end of a pass that began after this call.
#[track_caller]
fn whole_pass(group: &Group, id: u64) -> Pass {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let last = || group.status(id).comparison.last_pass;
    eventually(|| last().filter(|pass| pass.started_at > now).ok_or("no pass has ended"))
}

#[test]
fn a_changed_a_missing_and_an_extra_row_are_each_named_until_they_are_mended() {
    let group = Group::start_with(3, &EAGER);
    group.run(SEATS);
    group.run(
        "CREATE TABLE fare (id int PRIMARY KEY); INSERT INTO fare VALUES (1), (2);
         CREATE TABLE note (body text); INSERT INTO note VALUES ('twin'), ('twin')",
    );
    let (leader, follower) = (group.leader(), group.follower());
    group.tamper(follower, "UPDATE public.seat SET buyer = 'x' WHERE id = 1500");
    group.tamper(leader, "DELETE FROM public.fare WHERE id = 2");
    group.tamper(3, "INSERT INTO public.note VALUES ('twin')");
    let expected = [
        format!("table public.fare differs on member {leader}: any of its rows"),
        "table public.note differs on member 3: any of its rows".into(),
        format!("table public.seat differs on member {follower}: rows "),
    ];
    for id in group.members() {
        wait_for_differences(&group, id, &expected.each_ref().map(String::as_str));
        assert!(group.log(id).contains("the members' data differs"));
    }

    let found = group.admin(1).differences().unwrap();
    let (seat, details) = found.iter().find(|it| it.0.object == "table public.seat").unwrap();
    let numbers: Vec<u64> = seat.range.split(' ').filter_map(|it| it.parse().ok()).collect();
    assert!((2..=1501).contains(&numbers[0]) && (1501..3000).contains(&numbers[1]), "{seat}");
    assert!(details[0].ends_with(&format!(", {})", numbers[0] - 2)), "{details:?}");
    let config = group.dev().config_path(MemberId(1));
    let output = interlock(&["check", "--found", "--config", config.to_str().unwrap()]);
    assert!(output.stdout.contains(&details[0]), "{output:?}");
    output.fails_with("the members differ");
    let status = interlock(&["status", "--config", config.to_str().unwrap()]).succeeds();
    assert!(status.contains(&expected[0]), "{status}");
    assert!(!group.admin(1).get("/status").unwrap().contains("the key"));
    let series = "interlock_data_differences_in_minority{object=\"table public.seat\"} 1";
    assert!(group.admin(follower).get("/metrics").unwrap().contains(series));
    assert!(!group.admin(leader).get("/metrics").unwrap().contains(series));

    group.tamper(follower, "UPDATE public.seat SET buyer = 'Mrs Secret' WHERE id = 1500");
    group.tamper(leader, "INSERT INTO public.fare VALUES (2)");
    wait_for_differences(&group, 1, &[&expected[1]]);
    group.wipe(3);
    group.restart(3);
    group.members().into_iter().for_each(|id| wait_for_differences(&group, id, &[]));
    assert!(group.log(1).contains("the members' data agrees again"));
    assert_eq!(whole_pass(&group, 1).rows, 3004);
}

#[test]
fn a_difference_in_the_schema_outlasts_restarts_and_the_absence_of_its_member() {
    let group = Group::start_with(3, &EAGER);
    group.run("CREATE TABLE fare (id int PRIMARY KEY)");
    group.tamper(2, "UPDATE pg_class SET relrowsecurity = true WHERE relname = 'fare'");
    let expected = ["the schema differs on member 2: 1 of its objects"];
    group.members().into_iter().for_each(|id| wait_for_differences(&group, id, &expected));

    group.members().into_iter().for_each(|id| group.kill(id));
    group.restart(1);
    assert_eq!(differences(&group, 1), expected);
    group.restart(3);
    assert_eq!(whole_pass(&group, 1).missed.into_keys().collect::<Vec<_>>(), [MemberId(2)]);
    assert_eq!(differences(&group, 1), expected);
    group.restart(2);
    group.tamper(2, "UPDATE pg_class SET relrowsecurity = false WHERE relname = 'fare'");
    wait_for_differences(&group, 1, &[]);
}

#[test]
fn a_pass_goes_on_without_a_paused_leader_and_keeps_to_its_budget() {
    let group = Group::start_with(3, &["comparison.interval_s=1", "comparison.rate=8kB"]);
    group.run(SEATS);
    let (leader, other) = (group.leader(), group.follower());
    let pass = || group.status(other).comparison.pass.filter(|pass| pass.rows > 0);
    let begun = eventually(|| pass().ok_or("no pass has read a row"));
    group.pause(leader);
    let last = || group.status(other).comparison.last_pass;
    let ended = eventually(|| last().filter(|it| it.started_at >= begun.started_at).ok_or("none"));
    assert_eq!((ended.started_at, ended.rows), (begun.started_at, 3000));
    assert!(ended.missed[&MemberId(leader)] > 0);
    // One slice is paid for by the new leader's election, and the clock counts whole seconds.
    let seconds = ended.ended_at.unwrap() - ended.started_at;
    assert!(ended.bytes <= (seconds + 4) * 8192, "{ended:?}");
    group.resume(leader);
}

#[test]
fn every_row_is_read_once_whatever_its_key_and_a_large_table_without_one_is_named() {
    let group = Group::start_with(2, &["comparison.interval_s=1", "comparison.rate=4kB"]);
    group.run(
        "CREATE TYPE class AS ENUM ('second', 'first');
         CREATE TABLE by_label (a class, b numeric, c uuid, PRIMARY KEY (a, b, c));
         INSERT INTO by_label SELECT (enum_range(NULL::class))[1 + n % 2], n % 7, md5(n::text)::uuid
             FROM generate_series(1, 400) n;
         CREATE TABLE by_day (day date NOT NULL, at regclass DEFAULT 'by_label');
         CREATE INDEX ON by_day (day);
         INSERT INTO by_day SELECT date '2027-01-01' + n % 3 FROM generate_series(1, 400) n;
         CREATE TABLE by_object (it regclass PRIMARY KEY);
         INSERT INTO by_object VALUES ('by_day'), ('by_label');
         CREATE TABLE heap AS SELECT repeat('x', 1000) FROM generate_series(1, 1000)",
    );
    let pass = whole_pass(&group, 1);
    assert_eq!(pass.rows, 802);
    assert_eq!(pass.skipped_reasons, ["table public.heap: it is large, and has no usable key"]);
    assert_eq!(differences(&group, 1), [""; 0]);
}

#[test]
fn sales_schema_changes_and_a_state_transfer_raise_no_alarm() {
    let group = Group::start_with(3, &["comparison.interval_s=1"]);
    group.run(
        "CREATE TYPE class AS ENUM ('a');
         CREATE TABLE fare (id int PRIMARY KEY, class class DEFAULT 'a', it regclass DEFAULT 'pg_am');
         INSERT INTO fare SELECT generate_series(1, 5000)",
    );
    let _load = Load::start(&group);
    let changes = [
        "ALTER TABLE fare ALTER id TYPE bigint",
        "ALTER TYPE class RENAME VALUE 'a' TO 'b'",
        "CREATE INDEX CONCURRENTLY by_class ON fare (class)",
        "UPDATE fare SET it = 'fare'",
        "ALTER TABLE fare ADD at timestamptz DEFAULT now()",
        "REINDEX TABLE CONCURRENTLY fare",
        "ALTER TABLE fare RENAME TO price",
        "TRUNCATE price; INSERT INTO price SELECT generate_series(1, 5000)",
        "ALTER TABLE price RENAME TO fare",
        "VACUUM FULL fare",
        "ALTER TABLE fare DROP at, ALTER id TYPE int",
        "DROP INDEX CONCURRENTLY by_class",
        "ALTER TYPE class RENAME VALUE 'b' TO 'a'",
    ];
    thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            whole_pass(&group, 1);
            group.wipe(3);
            group.restart(3);
            whole_pass(&group, 1);
            whole_pass(&group, 1);
        });
        for change in changes.iter().cycle().take_while(|_| !watcher.is_finished()) {
            eventually(|| group.session(1).try_run(change));
            // A change that never rested would leave no moment at which to compare.
            let read = group.status(1).comparison.read_bytes;
            let _ = interlock_dev::wait_until(std::time::Duration::from_millis(200), || {
                Ok(group.status(1).comparison.read_bytes > read)
            });
        }
    });
    wait_until("all members have compared a pass", || whole_pass(&group, 1).missed.is_empty());
    for id in group.members() {
        assert!(!group.log(id).contains("the members' data differs"));
    }
}
