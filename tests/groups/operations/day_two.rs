//! What an operator is told, and can still do, when something is amiss.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::Command;

use interlock_tests::{
    Group, Machine, PATIENCE, Session, State, Stopped, executable, run, wait_until,
};

#[test]
fn a_lone_survivor_shows_its_status_and_can_be_backed_up_if_that_is_asked_for() {
    let group = Group::start(3);
    group.session(3).run("CREATE TABLE booking AS SELECT 7 AS id");
    group.operate(3, &["status"]).succeeds();
    [1, 2].into_iter().for_each(|id| group.kill(id));
    assert!(group.operate(3, &["status"]).succeeds().contains("unreachable"));

    group.wait_for_state(3, State::Minority);
    let backup = group.dir().join("backup").display().to_string();
    group.operate(3, &["backup", &backup]).fails_with("--accept-stale");
    assert!(
        group.operate(3, &["backup", &backup, "--accept-stale"]).succeeds().contains("may lack")
    );
    let mut restored = Machine::bare();
    restored.init(&["--from", &backup]).succeeds();
    restored.start();
    let url = group.url(3);
    let password = url.split_once('@').unwrap().0.rsplit_once(':').unwrap().1;
    assert_eq!(restored.session(password).number("TABLE booking"), 7);
}

#[test]
fn the_log_has_refused_logins_and_the_servers_warnings_but_not_a_clients() {
    let settings =
        ["postgres.settings.archive_mode=on", "postgres.settings.archive_command=/bin/false"];
    let group = Group::start_with(1, &settings);
    group.run("DO $$BEGIN RAISE WARNING 'card 4111'; END$$");
    assert!(Session::connect(&group.url_as(1, "two%0Alines", "wrong")).is_err());
    assert!(Session::connect(&format!("{}%0Aother", group.url(1))).is_err());
    group.superuser(1).run("SELECT pg_switch_wal()");
    wait_until("the archiver warns", || group.log(1).contains("failed too many times"));
    let log = group.log(1);
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("two\\nlines")));
    assert!(matches!(lines[..], [line] if line.contains("from 127.0.0.1")), "{lines:?}");
    let line = log.lines().find(|line| line.contains("refused a login")).unwrap();
    assert!(line.contains("address=127.0.0.1:") && line.contains("\\nother"), "{line}");
    assert!(!log.contains("card 4111"));
}

#[test]
fn a_certificate_can_name_a_load_balancer() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    machine.interlock(&["certificate", "issue", "new", "--alias", "rail.example"]).succeeds();
    machine.interlock(&["certificate", "renew", "new/member1.renewal"]).succeeds();
    let mut check = Command::new("openssl");
    check.args(["x509", "-noout", "-checkhost", "rail.example", "-in"]);
    assert!(run(check.arg(machine.path("clients.crt"))).succeeds().contains("does match"));
}

#[test]
fn systemd_hears_when_the_member_has_started() {
    let machine = Machine::bare();
    machine.init(&[]).succeeds();
    let path = machine.path("notify").display().to_string();
    let sockets = [
        (path.clone(), SocketAddr::from_pathname(&path)),
        (format!("@{path}"), SocketAddr::from_abstract_name(&path)),
    ];
    for (name, address) in sockets {
        let socket = UnixDatagram::bind_addr(&address.unwrap()).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut command = Command::new(executable());
        command.args(["run", "--config"]).arg(machine.path("interlock.toml"));
        let mut member = command.env("NOTIFY_SOCKET", name).spawn().unwrap();
        let mut message = [0; 64];
        let heard = socket.recv(&mut message);
        run(Command::new("kill").arg(member.id().to_string())).succeeds();
        member.wait().unwrap();
        assert_eq!(&message[..heard.unwrap()], b"READY=1\n");
    }
}

#[test]
fn systemd_gives_up_on_invalid_settings_and_not_on_a_port_that_is_taken() {
    let unit = include_str!("../../../deploy/debian/interlock.service");
    let last =
        unit.lines().find_map(|it| it.strip_prefix("RestartPreventExitStatus=")?.parse().ok());
    let machine = Machine::bare();
    machine.init(&[]).succeeds();
    let file = machine.path("interlock.toml");
    let sound = std::fs::read_to_string(&file).unwrap();
    for line in ["= =", "port = 1", "work_mem = 'much'", "work_memory = 1"] {
        std::fs::write(&file, format!("{sound}\n{line}\n")).unwrap();
        let output = machine.interlock(&["run"]);
        assert_eq!(output.code, Some(last.unwrap()), "{output:?}");
        output.fails_with("invalid settings");
    }
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    std::fs::write(&file, sound).unwrap();
    let mut config = interlock_member::Config::load(&file).unwrap();
    config.http.listen = taken.local_addr().unwrap();
    config.save(&file).unwrap();
    let output = machine.interlock(&["run"]);
    assert_ne!(output.code, last, "{output:?}");
    output.fails_with("listen for HTTP");
}

#[test]
fn a_renewed_certificate_loses_an_alias_only_on_request() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.start();
    machine.wait_for_state(State::Online);
    let issue = |dir, options: &[&str]| {
        machine.interlock(&[&["certificate", "issue", dir], options].concat()).succeeds();
    };
    let renew = |dir: &str, options: &[&str]| {
        let file = format!("{dir}/member1.renewal");
        machine.interlock(&[&["certificate", "renew", &file], options].concat())
    };
    let names = || {
        let mut openssl = Command::new("openssl");
        openssl.args(["x509", "-noout", "-ext", "subjectAltName", "-in"]);
        run(openssl.arg(machine.path("clients.crt"))).succeeds()
    };
    issue("bare", &[]);
    issue("first", &["--alias", "rail.example", "--alias", "192.0.2.1", "--alias", "2001:db8::1"]);
    renew("first", &[]).succeeds();
    let first = names();
    assert!(first.contains("DNS:rail.example, IP Address:192.0.2.1"), "{first}");
    for (dir, options) in [("second", &[][..]), ("third", &["--new-authority"])] {
        issue(dir, options);
        renew(dir, &[]).succeeds();
        assert_eq!(names(), first);
    }
    renew("bare", &[]).fails_with("it lacks the name rail.example");
    assert_eq!(names(), first);
    renew("bare", &["--drop-aliases"]).succeeds();
    assert!(!names().contains("rail.example"));
}

/// Each member's worker builds the index, and that of member 3 is held up.
#[test]
fn check_finds_no_difference_while_one_voter_still_builds_an_index() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking AS SELECT 1 id");
    group.synchronized(3).run("TABLE booking");
    let _worker = Stopped::worker(&group, 3);
    group.session(1).run("CREATE INDEX CONCURRENTLY by_id ON booking (id)");
    let built = "SELECT FROM pg_index WHERE indrelid = 'booking'::regclass AND indisvalid";
    for observer in [1, 2].map(|id| group.session(id)) {
        wait_until("it has the index", || !observer.run(built).is_empty());
    }
    let said = group.operate(1, &["check"]).succeeds();
    assert!(said.contains("by_id is not yet valid on 3;"), "{said}");
}
