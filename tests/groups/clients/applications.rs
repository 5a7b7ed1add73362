//! Software that others wrote, unchanged. The programs that drive it are in `tests/applications`.

use std::path::{Path, PathBuf};
use std::process::Command;

use interlock_tests::{Group, run, wait_until};

/// Debian's, which is the one that sees Debian's packages.
const PYTHON: &str = "/usr/bin/python3";

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(path)
}

fn python(script: &str) -> Command {
    let mut python = Command::new(PYTHON);
    python.arg("-B").arg(repository(script));
    python
}

pub fn node(script: &str) -> Command {
    let mut node = Command::new("node");
    node.env("NODE_PATH", repository("target/node/node_modules"));
    node.arg(repository("tests/applications/node").join(script));
    node
}

fn java() -> Command {
    let mut java = Command::new("java");
    java.args(["-cp", "/usr/share/java/postgresql.jar"]);
    java.arg(repository("tests/applications/Jdbc.java"));
    java
}

fn psql(url: &str) -> Command {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1", url]);
    psql
}

/// Runs a program that takes the URLs of two members and ends by printing "ok".
#[track_caller]
fn passes(group: &Group, mut program: Command) {
    let printed = run(program.args([group.url(1), group.url(2)])).succeeds();
    assert!(printed.ends_with("ok\n"), "{printed}");
    group.wait_for_indexes();
    group.assert_identical();
}

/// One URL that names these members, in this order.
fn url_of_all(group: &Group, members: &[u64]) -> String {
    let host = |id| group.url(id).split(['@', '/']).nth(3).unwrap().to_owned();
    let hosts: Vec<_> = members.iter().copied().map(host).collect();
    group.url(members[0]).replace(&hosts[0], &hosts.join(","))
}

#[test]
fn psycopg() {
    passes(&Group::start(3), python("tests/applications/with_psycopg.py"));
}

#[test]
fn asyncpg() {
    passes(&Group::start(3), python("tests/applications/with_asyncpg.py"));
}

#[test]
fn jdbc() {
    let mut java = java();
    java.arg("work");
    passes(&Group::start(3), java);
}

#[test]
fn node_postgres() {
    passes(&Group::start(3), node("with_node.js"));
}

#[test]
fn django_migrates_and_runs() {
    passes(&Group::start(3), python("tests/applications/django/run.py"));
}

#[test]
fn sqlalchemy_and_alembic_migrate_and_run() {
    passes(&Group::start(3), python("tests/applications/alembic/run.py"));
}

#[test]
fn a_dump_restores_into_another_group_and_dumps_the_same() {
    let (first, second) = (Group::start(3), Group::start(3));
    let script = repository("tests/applications/railway.sql");
    run(psql(&first.url(1)).arg("--file").arg(script)).succeeds();
    let described = run(psql(&first.url(2)).args(["-c", r"\d+ rail.*", "-c", r"\df rail.*"]));
    assert!(described.succeeds().contains("booking"));

    // Rows come in the order they lie on disk, and a sequence shows one member's part of it.
    let dump_as_text = |url: &str| {
        let text = run(Command::new("pg_dump").arg(url)).succeeds();
        let varies = |line: &&str| line.contains("setval") || line.contains("restrict ");
        let mut lines: Vec<_> = text.lines().filter(|l| !varies(l)).map(str::to_owned).collect();
        lines.sort();
        lines
    };
    let original = dump_as_text(&first.url(2));
    assert!(!original.iter().any(|line| line.contains("interlock.")), "{original:#?}");

    let archive = first.dir().join("archive");
    let mut dump = Command::new("pg_dump");
    run(dump.args(["--format=directory", "--jobs=2", &first.url(3), "--file"]).arg(&archive))
        .succeeds();
    let restore = |way: &[&str]| {
        let mut restore = Command::new("pg_restore");
        run(restore.args(way).args(["--exit-on-error", "--dbname", &second.url(1)]).arg(&archive))
    };
    let assert_restored = || {
        assert_eq!(dump_as_text(&second.url(2)), original);
        second.assert_identical();
    };
    for way in ["--single-transaction", "--clean"] {
        restore(&[way]).succeeds();
        assert_restored();
    }
    restore(&["--clean", "--jobs=3"]).succeeds();
    assert_restored();
    second.run("DROP SCHEMA rail CASCADE");
    restore(&["--section=pre-data"]).succeeds();
    restore(&["--section=data", "--jobs=3"]).succeeds();
    restore(&["--section=post-data"]).succeeds();
    assert_restored();
    // The restored sequences hand out nothing that the restored rows hold.
    for id in second.members() {
        second.session(id).run("INSERT INTO rail.passenger (name) SELECT generate_series(1, 200)");
    }
}

#[test]
fn multi_host_strings_pass_over_members_that_cannot_write() {
    let group = Group::start(5);
    group.run("CREATE TABLE arrival (member int)");
    group.kill(1);
    group.partition(&[2]);
    wait_until("member 2 turns clients away", || group.try_session(2).is_err());
    group.session(3).run("INSERT INTO arrival VALUES (0)");

    let url = url_of_all(&group, &[1, 2, 3]);
    let arrive = "INSERT INTO arrival VALUES (current_setting('interlock.member_id')::int)";
    run(psql(&format!("{url}?target_session_attrs=read-write")).args(["-c", arrive])).succeeds();
    // A member on its own lets this one in, but must not pass for writable.
    let local = "options=-c%20interlock.consistency%3Dlocal&target_session_attrs=read-write";
    run(psql(&format!("{url}?{local}")).args(["-c", arrive])).succeeds();
    run(java().args(["run", &url, arrive])).succeeds();
    assert_eq!(group.run("TABLE arrival ORDER BY 1"), ["0", "3", "3", "3"]);
}

#[test]
fn the_example_books_each_seat_once_while_its_member_is_killed() {
    let group = Group::start(3);
    let members = [&[group.leader()][..], &group.others(&[group.leader()])].concat();
    let mut example = python("examples/book_seats.py");
    example.args([&url_of_all(&group, &members), "1000"]);
    let watcher = group.session(members[1]);
    std::thread::scope(|scope| {
        let booking = scope.spawn(|| run(&mut example).succeeds());
        let begun = || watcher.try_run("TABLE booking LIMIT 20").is_ok_and(|rows| rows.len() == 20);
        wait_until("the example is under way", || begun() || booking.is_finished());
        group.kill(members[0]);
        booking.join().unwrap();
    });
    let booked = "SELECT count(*), count(DISTINCT passenger), min(sold) FROM booking, train";
    assert_eq!(group.session(members[2]).value(booked), "1000|1000|1000");
}

#[test]
fn the_hot_row_example_sells_each_seat_once_in_all_three_ways() {
    let group = Group::start(3);
    let urls: Vec<_> = group.members().into_iter().map(|id| group.url(id)).collect();
    run(python("examples/hot_seat_map.py").args([&urls.join(","), "20"])).succeeds();
    group.assert_identical();
}

#[test]
fn the_examples_of_few_round_trips_sell_each_seat_once() {
    let group = Group::start(3);
    run(python("examples/two_round_trips.py").arg(group.url(1))).succeeds();

    let (seller, source) = (group.dir().join("sell"), repository("examples/two_round_trips.c"));
    let headers = run(Command::new("pg_config").arg("--includedir")).succeeds();
    let mut compiler = Command::new("cc");
    compiler.args(["-Wall", "-Werror", "-I", headers.trim()]).arg(source);
    run(compiler.args(["-lpq", "-o"]).arg(&seller)).succeeds();
    // They go for the same seats in the same order, so they meet conflicts.
    let rival = "import sys, psycopg, two_round_trips as it\n\
        connection = psycopg.connect(sys.argv[1], autocommit=True)\n\
        for seat in range(301, 601): it.retrying(it.in_two_round_trips, connection, seat, 'Dee')";
    std::thread::scope(|scope| {
        for member in [1, 1, 2, 3] {
            let (url, seller) = (group.url(member), &seller);
            let mut in_python = Command::new(PYTHON);
            in_python.args(["-B", "-c", rival, &url]).current_dir(repository("examples"));
            scope.spawn(move || run(&mut in_python).succeeds());
            scope.spawn(move || {
                run(Command::new(seller).args([&url, "Cyd", "301", "600"])).succeeds()
            });
        }
    });
    let sold = "SELECT count(*), count(DISTINCT seat), (SELECT count(*) FROM payment) FROM booking";
    assert_eq!(group.session(2).value(sold), "600|600|600");
}
