//! Wherever its connection ends, a library confirms only a sale that is stored, and stores none twice.
//! Some need a guard from `examples/` for that.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use interlock_tests::{Group, Mode, run};

use super::applications::{node, repository};
use crate::feed::moving_in::Running;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Side {
    Client,
    Member,
}

/// The first message that is lost, counted on its side from the end of the login.
struct Cut {
    side: Side,
    messages_left: AtomicUsize,
    has_come: AtomicBool,
}

/// Ends connections in order, as a load balancer does when a member dies.
#[derive(Default)]
struct Relay {
    /// For the next connection only.
    cut: Mutex<Option<Arc<Cut>>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Relay {
    /// Returns its port.
    fn start(self: &Arc<Self>, member: String) -> u16 {
        let (relay, listener) = (self.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
        let port = listener.local_addr().unwrap().port();
        std::thread::spawn(move || {
            for client in listener.incoming().map(Result::unwrap) {
                let (member, cut) =
                    (TcpStream::connect(&member).unwrap(), relay.cut.lock().unwrap().take());
                let mut threads = relay.threads.lock().unwrap();
                threads.push(std::thread::spawn(move || {
                    let (cut, is_in) = (cut.as_deref(), AtomicBool::new(false));
                    std::thread::scope(|scope| {
                        scope.spawn(|| pass_on(Side::Client, &client, &member, cut, &is_in));
                        pass_on(Side::Member, &member, &client, cut, &is_in);
                    });
                }));
            }
        });
        port
    }

    /// Waits until the member has ended every session, and so has decided all that it was sent.
    fn finish(&self) {
        self.threads.lock().unwrap().drain(..).for_each(|it| it.join().unwrap());
    }
}

fn pass_on(
    side: Side,
    mut from: &TcpStream,
    mut to: &TcpStream,
    cut: Option<&Cut>,
    is_in: &AtomicBool,
) {
    to.set_nodelay(true).unwrap();
    // The startup packet has no type.
    let mut header_bytes = if side == Side::Client { 4 } else { 5 };
    while let Some(message) = read_message(from, std::mem::replace(&mut header_bytes, 5)) {
        if let Some(cut) = cut.filter(|it| it.side == side && is_in.load(SeqCst))
            && cut.messages_left.fetch_sub(1, SeqCst) == 0
        {
            cut.has_come.store(true, SeqCst);
            break;
        }
        is_in.fetch_or(side == Side::Member && message[0] == b'Z', SeqCst);
        let _ = to.write_all(&message);
    }
    let _ = to.shutdown(Shutdown::Write);
    if side == Side::Member {
        let _ = from.shutdown(Shutdown::Write);
    }
    // To close a socket with unread bytes would reset it.
    let _ = std::io::copy(&mut from, &mut std::io::sink());
}

fn read_message(mut from: &TcpStream, header_bytes: usize) -> Option<Vec<u8>> {
    let mut message = vec![0; header_bytes];
    from.read_exact(&mut message).ok()?;
    let length = u32::from_be_bytes(*message.last_chunk()?) as usize;
    message.resize(header_bytes + length - 4, 0);
    from.read_exact(&mut message[header_bytes..]).ok().map(|()| message)
}

fn box_office() -> Group {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE TABLE booking (sale int);
         CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1)",
    );
    group
}

/// Has the program sell once for each message at which its connection can end. Returns what went wrong.
fn faults(group: &Group, program: &mut Command) -> Vec<&'static str> {
    group.run("DELETE FROM booking");
    let (url, relay) = (group.url(1), Arc::new(Relay::default()));
    let login: tokio_postgres::Config = url.parse().unwrap();
    let port = relay.start(url.split(['@', '/']).nth(3).unwrap().to_owned());
    program
        .envs([("PGHOST", "127.0.0.1"), ("PGSSLMODE", "disable"), ("PGPORT", &port.to_string())])
        .env("PGDATABASE", login.get_dbname().unwrap())
        .env("PGUSER", login.get_user().unwrap())
        .env("PGPASSWORD", String::from_utf8_lossy(login.get_password().unwrap()).as_ref());
    let mut program =
        Running(program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut answers = BufReader::new(program.0.stdout.take().unwrap()).lines();
    let mut told = Vec::new();
    let mut sell = |cut: Option<Arc<Cut>>| {
        *relay.cut.lock().unwrap() = cut;
        writeln!(program.0.stdin.as_ref().unwrap(), "{}", told.len()).unwrap();
        let answer = answers.next().unwrap().unwrap();
        told.push(answer.clone());
        answer
    };
    assert_eq!(sell(None), "confirmed");
    for side in [Side::Client, Side::Member] {
        for count in 0.. {
            let cut = Arc::new(Cut { side, messages_left: count.into(), has_come: false.into() });
            let answer = sell(Some(cut.clone()));
            println!("{side:?} {count}: {answer}");
            if !cut.has_come.load(SeqCst) {
                assert!(count > 2 && answer == "confirmed");
                break;
            }
        }
    }
    drop(program);
    relay.finish();

    let stored = group.run("SELECT sale FROM booking");
    let fault = |(sale, answer): (usize, &String)| match stored
        .iter()
        .filter(|it| **it == sale.to_string())
        .count()
    {
        0 if answer == "confirmed" => Some("lost"),
        0 | 1 => None,
        _ => Some("doubled"),
    };
    let mut faults: Vec<_> = told.iter().enumerate().filter_map(fault).collect();
    faults.dedup();
    faults
}

fn python(file: &str) -> Command {
    let mut python = Command::new("/usr/bin/python3");
    python.env("PYTHONPATH", repository("examples"));
    python.arg("-B").arg(repository("tests/applications/cuts").join(file));
    python
}

const NONE: [&str; 0] = [];

// Once a release of a library has no fault without its guard, its users need none.

#[test]
fn psycopg_with_its_guard() {
    let group = box_office();
    for block in ["transaction", "connection", "async_transaction", "async_connection"] {
        assert_eq!(faults(&group, python("with_psycopg.py").arg(block)), ["lost"], "{block}");
        assert_eq!(
            faults(&group, python("with_psycopg.py").args([block, "guarded"])),
            NONE,
            "{block}"
        );
    }
}

#[test]
fn django_with_its_guard() {
    let group = box_office();
    assert_eq!(faults(&group, &mut python("with_django.py")), ["lost"]);
    assert_eq!(faults(&group, python("with_django.py").arg("guarded")), NONE);
}

#[test]
fn odbc_with_its_guard() {
    let group = box_office();
    assert_eq!(faults(&group, &mut python("with_odbc.py")), ["lost"]);
    assert_eq!(faults(&group, python("with_odbc.py").arg("guarded")), NONE);
}

#[test]
fn sqlalchemy() {
    let group = box_office();
    for block in ["session", "connection"] {
        assert_eq!(faults(&group, python("with_sqlalchemy.py").arg(block)), NONE, "{block}");
    }
}

#[test]
fn postgres_js() {
    let group = box_office();
    for form in ["statement", "block"] {
        assert_eq!(faults(&group, node("cuts.js").arg(form)), NONE, "{form}");
    }
}

/// Compiles a program in Go into a directory of its own, as `sell`.
fn build_with_go(source: &str) -> tempfile::TempDir {
    let place = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut go = Command::new("go");
    go.envs([
        ("GO111MODULE", "off"),
        ("GOPATH", "/usr/share/gocode"),
        ("GOFLAGS", ""),
        ("CGO_ENABLED", "0"),
    ])
    .env("GOCACHE", concat!(env!("CARGO_TARGET_TMPDIR"), "/go"))
    .current_dir(repository("tests/applications/cuts"));
    run(go.args(["build", "-o"]).arg(place.path().join("sell")).arg(source)).succeeds();
    place
}

#[test]
fn lib_pq_with_its_guard() {
    let (group, place) = (box_office(), build_with_go("with_lib_pq.go"));
    let program = place.path().join("sell");
    assert_eq!(faults(&group, Command::new(&program).arg("postgres")), ["doubled"]);
    assert_eq!(faults(&group, Command::new(&program).arg("pqguard")), NONE);
}

#[test]
fn the_guard_of_lib_pq_replaces_an_idle_connection_after_a_planned_stop() {
    let (group, place) = (box_office(), build_with_go("idle_lib_pq.go"));
    let mut program = Command::new(place.path().join("sell"));
    program.arg(group.url(1)).env("PGSSLMODE", "disable");
    let mut program =
        Running(program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut answers = BufReader::new(program.0.stdout.take().unwrap()).lines();
    for sale in 1..=2 {
        writeln!(program.0.stdin.as_ref().unwrap(), "{sale}").unwrap();
        assert_eq!(answers.next().unwrap().unwrap(), "<nil>");
        group.stop(1);
        group.restart(1);
        group.wait_online(&[1]);
    }
    assert_eq!(group.run("SELECT sale FROM booking ORDER BY 1"), ["1", "2"]);
}
