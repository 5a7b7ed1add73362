//! `interlock bench` runs, and its audit can fail.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use interlock_dev::Rig;
use interlock_tests::{
    Group, Mode, Output, Plain, Session, executable, interlock, run, scratch_dir, wait_until,
};
use serde_json::Value;

/// The machine is shared with other tests, so how long buyers wait says nothing.
fn bench(group: &Group, arguments: &str) -> Output {
    run(bench_command(group, arguments).arg("--any-speed"))
}

fn bench_command(group: &Group, arguments: &str) -> Command {
    let mut command = Command::new(executable());
    command.arg("bench").args(arguments.split(' ')).args(["--services=4", "--clients=6", "--json"]);
    command.arg("--dir").arg(group.dir()).current_dir(group.dir());
    command
}

#[test]
fn a_benchmark_drops_and_hides_no_table_that_it_did_not_make() {
    let group = Group::start(1);
    let sell = |workload: &str| bench(&group, &format!("--workload={workload} --seconds=3"));
    let owner = group.session(1);
    owner.run("CREATE SCHEMA tollgate; CREATE TABLE tollgate.booking AS SELECT 7");
    sell("seat").fails_with("is not marked as a benchmark's");

    owner.run("CREATE ROLE tollgate");
    sell("legs").succeeds();
    sell("seat").succeeds();
    for (stranger, removal) in [
        ("CREATE TABLE tollgate_bench.own ()", "DROP TABLE tollgate_bench.own"),
        ("CREATE VIEW report AS TABLE tollgate_bench.booking", "DROP VIEW report"),
    ] {
        owner.run(stranger);
        sell("seat").fails_with("could not drop the last run's schema");
        owner.run(removal);
    }
    assert_eq!(owner.number("TABLE tollgate.booking"), 7);
}

#[test]
fn the_demo_sells_through_every_member_and_survives_its_leader() {
    let group = Group::start(3);
    let report: Value =
        serde_json::from_str(&bench(&group, "demo --seconds=6").succeeds()).unwrap();
    let by_member = report["streams"][0]["commits_by_member"].as_array().unwrap();
    assert_eq!(by_member.iter().filter(|commits| commits.as_u64() > Some(0)).count(), 3);
    assert!(report["events"].to_string().contains("the leader, is killed"));
    let chart = std::fs::read_to_string(group.dir().join("demo.svg")).unwrap();
    for panel in ["Commits", "Latency", "Lag", "memory"] {
        assert!(chart.contains(panel), "{panel}");
    }
}

#[test]
fn a_surge_passes_its_audit_and_is_summed_up() {
    let group = Group::in_mode(Mode::Default, 3);
    let mut command = Command::new(executable());
    command.args("bench surge --seconds=6 --rate=10 --clients=1 --services=4".split(' '));
    command.args(["--any-speed", "--dir"]).arg(group.dir()).current_dir(group.dir());
    let report = run(&mut command).stdout;
    for words in ["the leader, is killed", "sold within 5 s", "ok      no seat is sold twice"] {
        assert!(report.contains(words), "{report}");
    }
    assert!(!report.contains("FAILED") && !report.contains("UNEXPECTED"), "{report}");
}

#[test]
fn a_long_haul_over_tls_passes_its_audit_after_a_member_has_returned() {
    let dir = scratch_dir();
    let arguments = "bench long-haul --tls --members=3 --services=2 --seconds=8 --down-seconds=2 \
        --rate=400 --clients=6 --any-speed --set=clients.loops=1";
    let mut command = Command::new(executable());
    command.args(arguments.split(' ')).env("TMPDIR", dir.path()).current_dir(dir.path());
    let report = run(&mut command).succeeds();
    for words in ["is killed", "all online again", "ok      no deleted payment came back"] {
        assert!(report.contains(words), "{report}");
    }
}

#[test]
fn a_long_haul_on_given_servers_runs_their_commands_and_can_fail() {
    let (plain, dir) = (Plain::start(), scratch_dir());
    let haul = |more: &[&str]| {
        let mut command = Command::new(executable());
        command.args("bench long-haul --megabytes=2 --seconds=3 --rate=200 --clients=4".split(' '));
        run(command.args(["--urls", &plain.url]).args(more).current_dir(dir.path()))
    };
    haul(&[]).fails_with("--stop-command");
    let output = haul(&[
        "--stop-command=echo stop >> said",
        "--start-command=echo start >> said",
        "--p99-ms=0",
        "--damage=DELETE FROM payment WHERE id = 8000",
    ]);
    assert_eq!(std::fs::read_to_string(dir.path().join("said")).unwrap(), "stop\nstart\n");
    for words in ["FAILED  p99 kept", "FAILED  every old payment", "ok      every acknowledged"] {
        assert!(output.stdout.contains(words), "{}", output.stdout);
    }
}

#[test]
fn drivers_share_a_long_haul_and_a_later_one_resumes_it() {
    let (plain, dir) = (Plain::start(), scratch_dir());
    let (url, dir) = (&plain.url, dir.path());
    let haul = |more: &str| {
        let arguments = "bench long-haul --seconds=3 --down-seconds=0 --rate=400 --clients=4";
        let mut command = Command::new(executable());
        command.args(arguments.split(' ')).args(["--any-speed", "--urls", url]);
        run(command.args(more.split(' ')).current_dir(dir))
    };
    haul("--services=4 --resume").fails_with("--load-only");
    haul("--services=4 --load-only").succeeds();
    haul("--services=5 --resume").fails_with("another --megabytes or --services");
    std::thread::scope(|scope| {
        for driver in ["2/3", "3/3"] {
            let more = format!("--services=4 --resume --start-at=0 --driver={driver}");
            scope.spawn(move || haul(&more).succeeds());
        }
    });
    let report = haul("--services=4 --resume").succeeds();
    assert!(report.contains("ok      seats and bookings agree"), "{report}");
}

#[test]
fn an_opening_sells_free_seats_of_its_season_also_when_it_is_resumed() {
    let (plain, dir) = (Plain::start(), scratch_dir());
    let open = |more: &str| {
        let arguments = "bench opening --services=4 --seats=2000 --seconds=3 --down-seconds=0 \
            --rate=100 --clients=4 --any-speed --urls";
        let mut command = Command::new(executable());
        command.args(arguments.split(' ')).arg(&plain.url).args(more.split(' '));
        run(command.current_dir(dir.path()))
    };
    open("--load-only").succeeds();
    for more in ["--resume --start-at=0 --driver=2/2", "--resume"] {
        let report = open(more).succeeds();
        assert!(report.contains("ok      every old payment is present"), "{report}");
    }
    let session = Session::connect(&plain.url).unwrap();
    let count = |which| session.number(&format!("SELECT count(*) FROM tollgate.booking {which}"));
    assert_eq!(count("WHERE id <= 2000 AND service <= 4"), 1000);
    assert_eq!(count("WHERE service IN (3, 4) AND (id > 2000 OR refunded)"), 0);
    // A run that began again at the first seats would give back most of what was sold.
    assert!(count("WHERE service > 4 AND refunded") < 70);
    assert!(count("WHERE id > 2000") > 0);
}

#[test]
fn every_kind_of_transaction_passes_the_audit() {
    let group = Group::start(3);
    for scenario in ["hot", "hot-sale", "hot-interactive", "reprice", "enquiries"] {
        bench(&group, &format!("{scenario} --seconds=3 --rate=50")).succeeds();
    }
}

#[test]
fn every_step_of_long_work_succeeds_beside_sales() {
    let group = Group::start(3);
    // A twentieth of these rows is still a large transaction, so the smallest steps are jobs too.
    let output = bench(&group, "long-work --rows=50000 --rate=50").succeeds();
    let report: Value = serde_json::from_str(&output).unwrap();
    let mut findings = report["audit"].as_array().unwrap().iter();
    let steps = findings.find(|it| it["claim"] == "every step of the work succeeded").unwrap();
    assert_eq!(steps["violations"], 0);
    for member in 1..=3 {
        let count = "SELECT count(*) FROM tollgate.ledger";
        assert_eq!(group.session(member).run(count), ["12500"]);
    }
}

#[test]
fn a_slow_disk_and_a_slow_link_delay_commits_and_sales_beside_them_pass_the_audit() {
    let group = Group::start_rigged(3, &[Rig::Disks, Rig::Links]);
    let dev = |words: &[&str]| {
        interlock(&[&["dev", "--dir", group.dir().to_str().unwrap()], words].concat()).succeeds()
    };
    group.run("CREATE TABLE sale (id int)");
    let session = group.session(2);
    for (verb, delay) in [("disk", "--flush-delay-ms=200"), ("link", "--delay-ms=100")] {
        dev(&[verb, "2", delay]);
        // Twice in a row, so that a hiccup of the machine cannot pass for the fault.
        let is_slow = || {
            let began = Instant::now();
            session.try_run("INSERT INTO sale VALUES (1)").is_ok()
                && began.elapsed() >= Duration::from_millis(200)
        };
        wait_until(&format!("the {verb} delays commits"), || is_slow() && is_slow());
        dev(&[verb, "2"]);
    }
    for scenario in ["slow-disk", "slow-link"] {
        bench(&group, &format!("{scenario} --seconds=6 --rate=50")).succeeds();
    }
}

#[test]
fn the_audit_misses_no_lost_payment() {
    let group = Group::start(1);
    let steal = "DELETE FROM payment WHERE id = (SELECT min(id) FROM payment)";
    let mut command = bench_command(&group, "sale --seconds=5 --rate=50 --any-speed");
    let output = run(command.args(["--damage", steal]));
    let report: Value = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!(report["audit"][0]["claim"], "every acknowledged sale is present");
    assert_eq!(report["audit"][0]["violations"], 1);
    output.fails_with("did not pass");
}

#[test]
fn a_run_whose_sales_stop_does_not_pass() {
    let group = Group::start(1);
    let output = thread::scope(|scope| {
        let bench = scope.spawn(|| run(&mut bench_command(&group, "sale --seconds=20 --rate=50")));
        let session = group.session(1);
        let has_sold = || session.try_run("TABLE tollgate.payment").is_ok_and(|it| !it.is_empty());
        wait_until("sales have begun", has_sold);
        // The pause itself, which orders nothing.
        group.pause(1);
        thread::sleep(Duration::from_secs(7));
        group.resume(1);
        bench.join().unwrap()
    });
    let report: Value = serde_json::from_str(&output.stdout).unwrap();
    let mut findings = report["audit"].as_array().unwrap().iter();
    let pauses = findings.find(|it| it["claim"] == "the load never paused for over 5 s").unwrap();
    assert_ne!(pauses["violations"], 0);
    output.fails_with("did not pass");
}

const WORKLOADS: [&str; 8] =
    ["seat", "two-round-trips", "orm", "first-free", "legs", "accounts", "quota", "advisory"];

#[test]
fn every_workload_passes_its_audit_on_a_group() {
    let group = Group::start(3);
    for workload in &WORKLOADS[1..] {
        bench(&group, &format!("sale --workload={workload} --seconds=3 --rate=100")).succeeds();
    }
    for workload in WORKLOADS {
        let arguments = format!("sale --workload={workload} --seconds=3 --rate=100 --locking");
        bench(&group, &arguments).succeeds();
    }
}

#[test]
fn sales_pass_their_audit_in_the_default_mode() {
    let group = Group::in_mode(Mode::Default, 3);
    for workload in ["seat", "orm", "first-free", "advisory"] {
        let arguments = format!("sale --workload={workload} --seconds=3 --rate=100 --default-mode");
        bench(&group, &arguments).succeeds();
    }
}

/// The probe runs on a connection like a clerk's, and divides by zero at any other level.
#[test]
fn sales_are_optimistic_unless_the_default_mode_is_asked_for() {
    let group = Group::in_mode(Mode::Default, 1);
    for (option, level) in [("", "repeatable read"), (" --default-mode", "read committed")] {
        let probe =
            format!("SELECT 1 / (current_setting('transaction_isolation') = '{level}')::int");
        let arguments = format!("sale --seconds=3 --rate=50 --any-speed{option}");
        run(bench_command(&group, &arguments).args(["--damage", &probe])).succeeds();
    }
}

#[test]
fn the_demo_sells_in_the_default_mode_unless_it_is_asked_to_be_optimistic() {
    for (option, level) in [("", "read committed"), (" --optimistic", "repeatable read")] {
        let group = Group::in_mode(Mode::Default, 3);
        let probe =
            format!("SELECT 1 / (current_setting('transaction_isolation') = '{level}')::int");
        let mut demo =
            bench_command(&group, &format!("demo --seconds=6 --rate=50 --any-speed{option}"));
        run(demo.args(["--damage", &probe])).succeeds();
    }
}

/// Each audit must notice the damage that its workload could suffer.
#[test]
fn every_workload_passes_its_audit_at_read_committed_unless_its_tables_are_damaged() {
    let twin = "INSERT INTO ticket SELECT -id, service, seat, legs, 0, '' FROM ticket";
    let damages = [
        (
            "legs",
            &*format!("ALTER TABLE ticket DROP CONSTRAINT ticket_service_seat_legs_excl; {twin}"),
            "no leg",
        ),
        ("orm", "UPDATE ticket SET seat = -seat", "tickets and bookings"),
        ("advisory", "UPDATE ticket SET pence = 1", "every ticket"),
        ("accounts", "UPDATE account SET balance = balance + 1 WHERE id = 1", "every account"),
        ("quota", "UPDATE quota SET peak = places + 1 WHERE service = 1", "no quota"),
    ];
    let (plain, dir) = (Plain::start(), scratch_dir());
    let session = Session::connect(&plain.url).unwrap();
    session.run("ALTER ROLE plain SET default_transaction_isolation = 'read committed'");
    let bench = |workload: &str| {
        session.run("DROP SCHEMA IF EXISTS tollgate CASCADE");
        let mut command = Command::new(executable());
        command.args(["bench", "--urls", &plain.url, "--workload", workload, "--json"]);
        command.args(["--services=1", "--clients=6", "--seconds=3", "--rate=1000", "--any-speed"]);
        command.current_dir(dir.path());
        command
    };
    for workload in WORKLOADS {
        run(&mut bench(workload)).succeeds();
    }
    for (workload, damage, claim) in damages {
        let output = run(bench(workload).args(["--damage", damage]));
        let report: Value = serde_json::from_str(&output.stdout).unwrap();
        let mut findings = report["audit"].as_array().unwrap().iter();
        let finding = findings.find(|it| it["claim"].as_str().unwrap().starts_with(claim)).unwrap();
        assert_ne!(finding["violations"], 0, "{workload}");
    }
}

#[test]
fn a_url_can_ask_for_tls_as_with_libpq() {
    let mut machine = interlock_tests::Machine::bare();
    let printed = machine.init(&["--owner", "app"]).succeeds();
    let owner = printed.lines().find(|line| line.contains("owner app:")).unwrap();
    let password = owner.rsplit(' ').next().unwrap();
    let file = machine.path("interlock.toml");
    let mut config = interlock_member::Config::load(&file).unwrap();
    config.clients.require_tls = Some(true);
    config.save(&file).unwrap();
    machine.start();
    machine.wait_for_state(interlock_tests::State::Online);
    let sell = |query: &str| {
        let url = format!("{}?{query}", machine.url(password));
        let sizes = ["--seconds=3", "--services=4", "--clients=2", "--any-speed", "--json"];
        machine.interlock(&[&["bench", "--urls", &url], &sizes[..]].concat())
    };
    sell("sslmode=require").succeeds();
    sell(&format!("sslmode=verify-full&sslrootcert={}", machine.path("authority.crt").display()))
        .succeeds();
    sell("sslmode=verify-full").fails_with("needs sslrootcert");
}
