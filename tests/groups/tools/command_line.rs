//! `interlock dev` as a script sees it, and what bad input gets.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use interlock_dev::{Reservation, Rig};
use interlock_tests::{Group, Output, Session, executable, interlock, scratch_dir, wait_until};
use serde_json::Value;

fn dev(dir: &Path, verb: &str) -> Output {
    let dir = dir.to_str().unwrap();
    interlock(&[&["dev"], &verb.split(' ').collect::<Vec<_>>()[..], &["--dir", dir]].concat())
}

fn status(dir: &Path) -> Vec<Value> {
    serde_json::from_str(&dev(dir, "status --json").succeeds()).unwrap()
}

/// The state letter of each process that works under `dir`, which PostgreSQL's do.
fn postgres_states(dir: &Path) -> Vec<char> {
    let state = |process: fs::DirEntry| {
        fs::read_link(process.path().join("cwd")).ok().filter(|cwd| cwd.starts_with(dir))?;
        fs::read_to_string(process.path().join("stat")).ok()?.rsplit(") ").next()?.chars().next()
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(state).collect()
}

/// Takes down what a test started through the command line, if the test did not get that far.
struct Cleanup<'a>(&'a Path);

impl Drop for Cleanup<'_> {
    fn drop(&mut self) {
        dev(self.0, "down");
    }
}

#[test]
fn up_starts_separate_groups_and_down_leaves_nothing() {
    let scratch = scratch_dir();
    let dir = &scratch.path().join("site");
    let _cleanup = Cleanup(dir);
    let ports = Reservation::find(3 * 3 * 2).unwrap();
    // `output` reads both pipes to their ends, so it would hang if a member had kept one.
    let up = format!("dev up --small --members 3 --groups 2 --port {} --dir", ports.first);
    let up = Command::new(executable()).args(up.split(' ')).arg(dir).output().unwrap();
    assert!(up.status.success(), "{up:?}");
    dev(dir, "up --port 0").fails_with("already holds a group");

    let members = status(dir);
    assert_eq!(members.len(), 6);
    for (index, member) in members.iter().enumerate() {
        assert_eq!(
            [&member["group"], &member["id"]],
            [index / 3 + 1, index % 3 + 1].map(Value::from).each_ref()
        );
        assert_eq!(member["state"], "online");
        assert!(["url", "http", "data_dir"].iter().all(|name| member[name].is_string()));
        assert!(["pid", "applied", "lag"].iter().all(|name| member[name].is_u64()));
        assert!(member["leader"].is_boolean());
    }

    for urls in ["urls", "urls --group 2"].map(|verb| dev(dir, verb).succeeds()) {
        let urls: Vec<_> = urls.trim_end().split(',').collect();
        assert_eq!(urls.len(), 3);
        let session = Session::connect(urls[2]).unwrap();
        session.run("CREATE SCHEMA once_in_each_group");
        let rights = "SELECT rolsuper, rolcreaterole FROM pg_roles WHERE rolname = current_user";
        assert_eq!(session.value(rights), "f|t");
    }

    dev(dir, "down").succeeds();
    assert!(!dir.exists());
    assert_eq!(postgres_states(dir), []);
    dev(dir, "down").succeeds();
}

#[test]
fn faults_cover_the_whole_member() {
    let group = Group::start(3);
    let (dir, data_dir) = (group.dir(), &group.data_dir(2));
    let state = || status(dir)[1]["state"].clone();

    dev(dir, "pause 2").succeeds();
    wait_until("PostgreSQL is frozen", || postgres_states(data_dir).iter().all(|&s| s == 'T'));
    assert!(!postgres_states(data_dir).is_empty());
    assert_eq!(state(), "paused");
    dev(dir, "resume 2").succeeds();
    group.wait_online(&[2]);

    dev(dir, "kill 2").succeeds();
    assert_eq!(postgres_states(data_dir), []);
    assert_eq!(state(), "down");
    dev(dir, "start 2").succeeds();
    group.wait_online(&[2]);

    dev(dir, "partition 2").succeeds();
    wait_until("member 2 is a minority", || state() == "minority");
    dev(dir, "heal").succeeds();
    group.wait_online(&[2]);

    dev(dir, "slow 2 --apply-rate 10").succeeds();
    dev(dir, "wipe 2").succeeds();
    assert_eq!(fs::read_dir(data_dir).unwrap().count(), 0);
    dev(dir, "kill 4").fails_with("no member 4");
    dev(dir, "kill 1 --group 2").fails_with("no group 2");
}

#[test]
fn bad_input_is_explained_and_leaves_nothing_behind() {
    let scratch = scratch_dir();
    let dir = &scratch.path().join("site");
    let ports = Reservation::find(15).unwrap();
    let _taken = TcpListener::bind(("127.0.0.1", ports.first + 7)).unwrap();
    let port_in_use = format!("up --port {}", ports.first);
    let cases = [
        ("up --colour blue", "unexpected argument '--colour'"),
        ("up --members many", "invalid value 'many'"),
        ("up --members 0", "1 to 9 members"),
        ("up --members 10", "1 to 9 members"),
        ("up --groups 99999", "not enough ports"),
        ("up --port 65535", "ports from 65535 up"),
        (&port_in_use, &format!("port {}", ports.first + 7)),
        ("up --port 0 --set clients.hoops=2", "clients.hoops"),
        (
            "up --port 0 --small --members 1 --set postgres.settings.no_such_thing=1",
            "no_such_thing",
        ),
        ("status", "there is no group"),
    ];
    for (verb, expected) in cases {
        dev(dir, verb).fails_with(expected);
        assert!(!dir.exists(), "{verb}");
        assert_eq!(postgres_states(dir), []);
    }
    dev(Path::new("/proc/unwritable"), "up --port 0").fails_with("could not create directory");
}

#[test]
fn a_member_whose_port_is_taken_says_so_and_leaves_no_postgres_running() {
    let group = Group::start(1);
    group.kill(1);
    let id = group.dev().members()[0];
    let address = group.dev().config(id).unwrap().clients.listen;
    let _taken = TcpListener::bind(address).unwrap();
    let config = group.dev().config_path(id);
    interlock(&["run", "--config", config.to_str().unwrap()]).fails_with(&address.to_string());
    assert_eq!(postgres_states(&group.data_dir(1)), []);
}

#[test]
fn status_shows_no_member_as_online_that_was_dead_when_it_was_asked() {
    let group = Group::start(3);
    let (admin, doomed) = (group.admin(1), group.dev().process(group.dev().members()[2]).unwrap());
    let answers = || admin.group().unwrap().iter().filter(|it| it.status.is_some()).count();
    wait_until("all answer", || answers() == 3);
    doomed.signal(nix::sys::signal::SIGKILL);
    doomed.wait_for_exit().unwrap();
    assert!(answers() < 3);
}

#[test]
fn no_other_group_gets_the_ports_of_members_that_are_down() {
    let scratch = scratch_dir();
    let dir = &scratch.path().join("site");
    let _cleanup = Cleanup(dir);
    dev(dir, "up --small --members 2 --port 0").succeeds();
    dev(dir, "add").succeeds();
    for member in 1..=3 {
        dev(dir, &format!("kill {member}")).succeeds();
    }
    for member in status(dir) {
        let (_, port) = member["http"].as_str().unwrap().rsplit_once(':').unwrap();
        let block = port.parse::<u16>().unwrap() / 16 * 16;
        assert!(Reservation::take(block, 16).is_none(), "port {port} is given out again");
    }
}

#[test]
fn a_wrong_password_is_refused() {
    let group = Group::start(1);
    let error = Session::connect(&group.url(1).replacen('@', "x@", 1)).err().unwrap();
    assert_eq!(error.code, "28P01");
    assert_eq!(group.session(1).number("SELECT 1"), 1);
}

/// Runs these verbs side by side. Each must succeed.
fn at_once(group: &Group, verbs: &[&str]) {
    interlock_dev::map_in_parallel(verbs, verbs.len(), |verb| dev(group.dir(), verb).succeeds());
}

#[test]
fn commands_that_come_at_once_all_take_effect() {
    let group = Group::start_rigged(3, &[Rig::Links]);
    for _ in 0..10 {
        at_once(&group, &["partition 1", "partition 2", "link 3", "link 3"].repeat(2));
        for id in group.dev().members() {
            assert_eq!(group.dev().config(id).unwrap().peers.blocked.len(), 2);
        }
        at_once(&group, &["heal"; 4]);
    }
    group.kill(3);
    at_once(&group, &["start 3"; 4]);
    group.assert_identical();
}

#[test]
fn completions_and_manual_pages_are_generated_for_nested_commands() {
    let dir = scratch_dir();
    let script = dir.path().join("completions");
    fs::write(&script, interlock(&["generate", "completions", "bash"]).succeeds()).unwrap();
    let press_tab = r#"source "$0"; COMP_WORDS=(interlock member rep); COMP_CWORD=2
        _interlock interlock rep member; echo "${COMPREPLY[@]}""#;
    let offered = interlock_tests::run(Command::new("bash").args(["-c", press_tab]).arg(script));
    assert_eq!(offered.succeeds(), "replace\n");

    interlock(&["generate", "man", dir.path().to_str().unwrap()]).succeeds();
    let page = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    assert!(page("interlock.1").contains(r"interlock\-member(1)"));
    assert!(page("interlock-member-replace.1").contains(r"\-\-invitation"));
}
