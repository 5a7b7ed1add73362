//! A member keeps its PostgreSQL running, and never leaves it running alone.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use interlock_dev::Process;
use interlock_member::admin::Freeze;
use interlock_tests::{
    Group, Load, Machine, MemberId, State, Stopped, eventually, optimistic_groups, processes_in,
    run, wait_until,
};
use nix::sys::signal::Signal;

fn postmaster(group: &Group, id: u64) -> Process {
    let running = || Process::with_id(group.status(id).postgres_pid?.cast_signed());
    eventually(|| running().ok_or("PostgreSQL is down"))
}

#[test]
fn a_crashed_postgres_is_restarted_and_what_it_forgot_is_replayed() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let id = group.leader();
    let member = group.status(id).pid;
    let a_backend = || {
        Process::with_id(group.session(id).process_id("SELECT pg_backend_pid()") as i32).unwrap()
    };
    let victims: [&dyn Fn() -> Process; 2] = [&a_backend, &|| postmaster(&group, id)];
    for victim in victims {
        load.wait_for_commits_on(&[id], 50);
        let (before, client) = (postmaster(&group, id), group.session(id));
        let seen = client.number("SELECT count(*) FROM load_receipt");
        victim().signal(Signal::SIGKILL);
        wait_until("it has a new PostgreSQL", || postmaster(&group, id) != before);
        assert!(client.try_run("SELECT 1").is_err(), "a client outlived its PostgreSQL");
        assert!(group.local(id).number("SELECT count(*) FROM load_receipt") >= seen);
    }
    assert_eq!(group.status(id).pid, member);
    assert!(group.log(id).contains("was terminated by signal 9"));
    load.finish(&group);
}

/// PostgreSQL then refuses new connections, and waits for those that it has.
#[test]
fn a_postgres_that_another_program_tells_to_shut_down_is_replaced() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let id = group.follower();
    load.wait_for_commits_on(&[id], 20);
    let stopping = postmaster(&group, id);
    stopping.signal(Signal::SIGTERM);
    wait_until("it has a new PostgreSQL", || postmaster(&group, id) != stopping);
    load.wait_for_commits_on(&[id], 20);
    load.finish(&group);
}

#[test]
fn a_hung_postgres_is_reported_and_then_replaced() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let id = group.follower();
    let hung = postmaster(&group, id);
    hung.signal(Signal::SIGSTOP);
    wait_until("it is not ready", || group.admin(id).get("/ready").is_err());
    load.wait_for_commits_on(&group.others(&[id]), 20);

    wait_until("it has a new PostgreSQL", || postmaster(&group, id) != hung);
    load.wait_for_commits_on(&[id], 20);
    assert!(!hung.is_alive());
    load.finish(&group);
}

#[test]
fn a_member_whose_gateway_freezes_is_not_ready_and_restarts_itself() {
    let group = Group::start(3);
    let load = Load::start(&group);
    let (spinning, blocked) = (group.leader(), group.follower());
    let paused = group.others(&[spinning, blocked])[0];
    for (id, how) in [(spinning, Freeze::Spin), (blocked, Freeze::Deadlock)] {
        let (before, pid) = (postmaster(&group, id), group.status(id).pid);
        group.admin(id).freeze(how).unwrap();
        wait_until("it says so", || {
            group.status(id).reason.is_some_and(|it| it.contains("frozen"))
        });
        assert!(group.admin(id).get("/ready").is_err());
        if how == Freeze::Spin {
            // This pause lasts longer than the freeze that restarts the other member.
            group.pause(paused);
            wait_until("it restarts", || group.log(id).contains("restarting"));
            wait_until("it is down", || !before.is_alive());
            group.resume(paused);
        }
        wait_until("it has a new PostgreSQL", || postmaster(&group, id) != before);
        group.wait_online(&group.members());
        load.wait_for_commits_on(&[id], 20);
        assert_eq!(group.status(id).pid, pid);
    }
    assert!(!group.log(paused).contains("frozen"));
    load.finish(&group);
}

#[test]
fn postgres_dies_with_its_member_and_leaves_nothing_in_the_way() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    for _ in 0..2 {
        machine.start();
        machine.wait_for_state(State::Online);
        machine.interlock(&["run"]).fails_with("another member is running");
        let postmaster = machine.admin().status().unwrap().postgres_pid.unwrap();

        machine.end(Signal::SIGKILL);
        wait_until("PostgreSQL is gone", || processes_in(&machine.data_dir()) == 0);
        let segments = fs::read_to_string("/proc/sysvipc/shm").unwrap_or_default();
        let creator = |line: &str| line.split_whitespace().nth(4)?.parse().ok();
        assert!(!segments.lines().any(|line| creator(line) == Some(postmaster)));
    }
    machine.start();
    machine.wait_for_state(State::Online);
    assert_eq!(machine.end(Signal::SIGTERM), Some(0));
    assert_eq!(processes_in(&machine.data_dir()), 0);
}

#[test]
fn a_mistake_in_the_settings_ends_the_member_and_costs_no_data() {
    let machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.init(&[]).fails_with("exists");
    let mistakes = [
        ("#work_mem", "work_mum", "unrecognized configuration parameter \"work_mum\""),
        ("#loops", "hoops", "unknown field `hoops`"),
        ("#bin_dir = \"", "bin_dir = \"/nowhere", "cannot find PostgreSQL"),
        ("\nid = 1", "\nid = 2", "it belongs to member 1"),
        ("\"admin.token\"", "\"/etc/passwd\"", "everyone has access"),
        ("\ndata_dir = \"", "\ndata_dir = \"/proc/nowhere", "could not create the data directory"),
    ];
    for (right, wrong, complaint) in mistakes {
        machine.edit(right, wrong);
        machine.interlock(&["run"]).fails_with(complaint);
        machine.edit(wrong, right);
    }
    assert_eq!(processes_in(&machine.data_dir()), 0);
    assert!(machine.data_dir().join("pg/PG_VERSION").exists());
}

/// What failed may free some room as it gives up, so the disk need not look full afterwards. A
/// PostgreSQL that only says so forces that.
#[test]
fn a_first_start_of_postgres_that_runs_out_of_room_is_tried_again() {
    let group = Group::start(1);
    let real = fs::read_link(format!("/proc/{}/exe", postmaster(&group, 1).pid)).unwrap();
    group.stop(1);
    let bin_dir = group.data_dir(1).with_file_name("bin");
    let (program, full) = (bin_dir.join("postgres"), bin_dir.join("full"));
    let complaint = "startup|53100|FATAL:  could not extend file: No space left on device";
    let script = format!(
        "#!/bin/sh\n[ -e {full:?} ] && echo '{complaint}' >&2 && exit 1\nexec {real:?} \"$@\"\n"
    );
    fs::create_dir(&bin_dir).unwrap();
    fs::write(&full, "").unwrap();
    fs::write(&program, script).unwrap();
    for path in [&bin_dir, &program] {
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }
    let setting = format!("postgres.bin_dir={}", bin_dir.display());
    group.dev().set(MemberId(1), &setting.parse().unwrap()).unwrap();

    group.restart(1);
    wait_until("it has tried twice", || group.status(1).failures >= 2);
    fs::remove_file(full).unwrap();
    group.wait_for_state(1, State::Online);
}

#[test]
fn a_member_ends_an_applier_that_hangs() {
    let group = Group::start_with(1, &["replication.appliers=1", "replication.hang_max_ms=2000"]);
    group.run("CREATE TABLE booking (id int)");
    let client = group.synchronized(1);
    client.run("INSERT INTO booking VALUES (0)");
    let appliers = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT interlock.apply%'";
    let pids = group.operator(1).run(appliers);
    let _hung = Stopped::new(pids.iter().map(|pid| pid.parse().unwrap()));
    let sale = client.send("INSERT INTO booking VALUES (1)");
    wait_until("the client is answered", || sale.is_answered());
    assert_eq!(eventually(|| group.try_session(1)?.try_run("TABLE booking")), ["0", "1"]);
    assert!(group.log(1).contains("hangs, and holds up the commits"));
}

#[test]
fn a_member_gets_rid_of_a_backend_that_computes_for_ever_in_the_way_of_a_commit() {
    optimistic_groups();
    let group = Group::start_with(3, &["replication.hang_max_ms=2000"]);
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/groups/faults/spin.c");
    let headers = run(Command::new("pg_config").arg("--includedir-server")).succeeds();
    let library = group.dir().join("spin.so");
    let options = ["-shared", "-fPIC", "-I", headers.trim(), source, "-o"];
    run(Command::new("cc").args(options).arg(&library)).succeeds();
    group
        .superuser(1)
        .run(&format!("CREATE FUNCTION spin() RETURNS void AS '{}' LANGUAGE c", library.display()));
    group.run("CREATE TABLE seat AS SELECT 0 buyer");
    let sick = group.follower();
    let holder = group.synchronized(sick);
    let _spinning = holder.send("BEGIN; UPDATE seat SET buyer = 1; SELECT spin()");
    wait_until("it spins", || group.log(sick).contains("spinning for ever"));
    let other = group.others(&[sick])[0];
    eventually(|| group.try_session(other)?.try_run("UPDATE seat SET buyer = 2"));
    wait_until("it restarts", || group.log(sick).contains("hangs, and holds up the commits"));
    assert_eq!(eventually(|| group.try_session(sick)?.try_run("TABLE seat")), ["2"]);
    group.assert_identical();
}

#[test]
fn a_member_whose_appliers_all_hang_catches_up_by_itself() {
    let group = Group::start_with(3, &["replication.hang_max_ms=2000"]);
    group.run("CREATE TABLE booking (id int)");
    group.assert_identical();
    let sick = group.follower();
    let _hung = Stopped::appliers(&group, &[sick]);
    eventually(|| group.try_session(group.leader())?.try_run("INSERT INTO booking VALUES (1)"));
    wait_until("it restarts", || group.log(sick).contains("hangs, and holds up the commits"));
    group.wait_online(&[sick]);
    group.assert_identical();
}

#[test]
fn a_member_gets_rid_of_a_backend_that_hangs_in_the_way_of_a_commit() {
    optimistic_groups();
    let group = Group::start_with(3, &["replication.hang_max_ms=2000"]);
    group.run("CREATE TABLE seat AS SELECT 0 buyer");
    let sick = group.follower();
    let holder = group.synchronized(sick);
    let _hung = Stopped::new([
        holder.process_id("BEGIN; UPDATE seat SET buyer = 1 RETURNING pg_backend_pid()")
    ]);
    let other = group.others(&[sick])[0];
    eventually(|| group.try_session(other)?.try_run("UPDATE seat SET buyer = 2"));
    wait_until("it restarts", || group.log(sick).contains("hangs, and holds up the commits"));
    group.wait_online(&[sick]);
    group.assert_identical();
}

/// The first postmaster ends as one does that gets SIGINT during its recovery.
#[test]
fn a_postgres_that_is_shut_down_during_its_first_start_is_started_again() {
    let group = Group::start(1);
    let real =
        fs::read_link(format!("/proc/{}/exe", group.status(1).postgres_pid.unwrap())).unwrap();
    group.stop(1);
    let bin_dir = group.data_dir(1).with_file_name("bin");
    let program = bin_dir.join("postgres");
    fs::create_dir(&bin_dir).unwrap();
    // The member also runs it to learn its version and its options.
    let is_first_start = r#"[ "$1" = -D ] && mkdir "$0.ran" 2>/dev/null"#;
    let script = format!("#!/bin/sh\n{is_first_start} || exec {real:?} \"$@\"\n");
    fs::write(&program, script).unwrap();
    for path in [&bin_dir, &program] {
        fs::set_permissions(path, fs::Permissions::from_mode(0o777)).unwrap();
    }
    super::state_transfer::set(&group, 1, &format!("postgres.bin_dir={}", bin_dir.display()));
    group.restart(1);
    group.wait_online(&[1]);
    assert!(group.log(1).contains("exit status: 0"));
}

#[test]
fn a_postgres_whose_first_login_hangs_is_started_again() {
    let group = Group::start(1);
    group.stop(1);
    // The timer of the second would end the sleep of the first.
    for setting in ["post_auth_delay=600", "authentication_timeout=600"] {
        super::state_transfer::set(&group, 1, &format!("postgres.settings.{setting}"));
    }
    group.restart(1);
    wait_until("it gives up", || group.log(1).contains("PostgreSQL has not answered"));
}
