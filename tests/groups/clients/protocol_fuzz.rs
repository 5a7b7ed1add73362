//! Random conversations with the gateway. `INTERLOCK_FUZZ=N` multiplies their number.

use std::net::Shutdown;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use interlock_tests::requests::*;
use interlock_tests::{Group, Load, PATIENCE, Plain, Raw};
use interlock_wire::frontend::{NO_VALUES, Target};
use rand::prelude::*;

const CLIENTS: u64 = 6;

fn budget(usual: u64) -> u64 {
    usual * std::env::var("INTERLOCK_FUZZ").map_or(1, |it| it.parse().expect("a whole number"))
}

/// Every client has a table `t` in a schema of its own, so equal texts mean different things.
const STATEMENTS: &[&str] = &[
    "BEGIN",
    "BEGIN",
    "START TRANSACTION READ ONLY",
    "COMMIT",
    "COMMIT",
    "COMMIT AND CHAIN",
    "ROLLBACK",
    "ROLLBACK AND CHAIN",
    "SAVEPOINT a",
    "ROLLBACK TO a",
    "RELEASE a",
    "SELECT * FROM t ORDER BY id",
    "SELECT * FROM t ORDER BY id",
    "SELECT timestamptz '2000-01-01 00:00+00'::text",
    "SELECT 1 / (count(*) % 2) FROM t",
    "INSERT INTO t SELECT coalesce(max(id), 0) + 1, 0 FROM t RETURNING id",
    "INSERT INTO t VALUES (1, 0)",
    "UPDATE t SET n = n + 1",
    "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n",
    "DELETE FROM t WHERE id > 3",
    "COPY (SELECT id FROM t ORDER BY id) TO STDOUT",
    "SET TimeZone = 'Asia/Tokyo'",
    "RESET TimeZone",
    "SHOW TimeZone",
    "DO 'BEGIN RAISE NOTICE ''hello''; END'",
    "SELECT * FROM missing",
    "not sql",
    "",
];

/// Returns the messages of one conversation. Only one client changes the schema, since any two
/// such changes conflict.
fn script(random: &mut StdRng, changes_schema: bool) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut has_executed = false;
    let mut send = |requests: &[Request]| {
        for request in requests {
            match request {
                Request::Execute { .. } => has_executed = true,
                // Plain PostgreSQL 18 stays in the pipeline's block through a Query, can then lose the
                // transaction, and so is no guide. `protocol.rs` tests what the gateway does.
                Request::Query { .. }
                    if has_executed && interlock_tests::postgres_major() >= 18 =>
                {
                    Sync.put(&mut bytes);
                    has_executed = false;
                }
                Sync => has_executed = false,
                _ => {}
            }
            request.put(&mut bytes);
        }
    };
    for _ in 0..random.random_range(1..16) {
        let sql = *STATEMENTS.choose(random).unwrap();
        let name = *["", "a", "b", "c"].choose(random).unwrap();
        let portal = ["", "p"].choose(random).unwrap().as_bytes();
        match random.random_range(0..32) {
            0..6 => send(&[query(sql)]),
            6..9 => {
                let several: Vec<_> = STATEMENTS.choose_multiple(random, 4).copied().collect();
                send(&[query(&several.join("; "))]);
            }
            9..13 => send(&pipeline(&[sql])),
            13..15 => send(&[parse("", sql), bind(""), EXECUTE, Sync]),
            15 => send(&[parse(name, sql)]),
            16 | 17 => {
                send(&[Request::Close(Target::Statement(name.as_bytes())), parse(name, sql), Sync])
            }
            18 | 19 => send(&[bind(name), EXECUTE]),
            20 | 21 => send(&[bind(name), Request::Describe(Target::Portal(b"")), EXECUTE, Sync]),
            22 if random.random() => {
                send(&[describe(name), Sync, query("ROLLBACK; BEGIN"), describe(name)]);
                send(&[Sync, query("ROLLBACK"), parse("w", "UPDATE t SET n = n + 1"), bind("w")]);
                send(&[EXECUTE, Request::Close(Target::Statement(b"w")), describe(name)]);
                send(&[Sync, query("ROLLBACK"), describe(name)]);
            }
            22 => send(&[parse(name, sql), describe(name)]),
            23 => send(&[Request::Bind {
                portal: b"p",
                statement: name.as_bytes(),
                values: NO_VALUES,
            }]),
            24 => send(&[Request::Execute { portal: b"p", rows_max: 1 }]),
            25 => send(&[Request::Close(Target::Portal(portal)), Flush]),
            26 => send(&[Flush]),
            27 => {
                let (sql, row) =
                    ("COPY t (id, n) FROM STDIN", ["7\t0\n", "bad\n"].choose(random).unwrap());
                let start = if random.random() { vec![query(sql)] } else { pipeline(&[sql]) };
                send(&start);
                send(&[CopyData(row.as_bytes()), CopyDone, Sync]);
                // Binding it again would start a COPY that gets no data.
                send(&[Request::Close(Target::Statement(b""))]);
            }
            28 if changes_schema => {
                let change =
                    ["ADD IF NOT EXISTS extra int", "DROP IF EXISTS extra"].choose(random).unwrap();
                send(&[Sync, query(&format!("ALTER TABLE t {change}"))]);
            }
            29 if random.random_ratio(1, 4) => send(&[Sync, query("DEALLOCATE ALL")]),
            _ => send(&[Sync]),
        }
    }
    send(&[Sync, query("ROLLBACK"), query("SELECT 'the end'")]);
    bytes
}

fn spell_out(mut script: &[u8]) -> String {
    let mut lines = String::new();
    while let Ok(Some((_, length))) = Request::first(script, usize::MAX) {
        lines += &format!("{} {}\n", char::from(script[0]), script[5..length].escape_ascii());
        script = &script[length..];
    }
    lines
}

/// The script arrives in random pieces, so the gateway sees it cut anywhere.
fn play(client: &mut Raw, script: &[u8], random: &mut StdRng) -> String {
    for piece in script.chunks(*[7, 40, script.len()].choose(random).unwrap()) {
        client.write(piece);
        thread::yield_now();
    }
    let replies = client.replies_through("D:the end") + &client.replies_through("Z");
    format!("{replies}, TimeZone={}", client.parameters["TimeZone"])
}

#[test]
fn any_conversation_gets_the_replies_that_plain_postgresql_gives() {
    let (group, plain) = (Group::start_with(1, &["clients.loops=1"]), Plain::start());
    let urls = [group.url(1), plain.url.clone()];
    let connect = |client: u64| {
        let schema = format!("s{client}");
        urls.each_ref().map(|url| {
            let pairs = [("search_path", &*schema), ("TimeZone", "UTC")];
            let mut raw = Raw::try_connect(url, &pairs).unwrap();
            let kind = ["int", "bigint"][client as usize % 2];
            let made = raw.query(&format!(
                "CREATE SCHEMA {schema}; CREATE TABLE t (id int PRIMARY KEY, n {kind})"
            ));
            assert_eq!(made, "C:CREATE SCHEMA, C:CREATE TABLE, Z:I");
            raw
        })
    };
    let clients: Vec<_> = (0..CLIENTS).map(connect).collect();
    thread::scope(|scope| {
        for (client, mut pair) in (0..).zip(clients) {
            scope.spawn(move || {
                let mut random = StdRng::seed_from_u64(client);
                for round in 0..budget(500) {
                    let script = script(&mut random, client == 0);
                    let [ours, theirs] = pair.each_mut().map(|raw| play(raw, &script, &mut random));
                    assert!(
                        ours == theirs,
                        "client {client}, round {round}:\n{}gateway: {ours}\nplain:   {theirs}",
                        spell_out(&script)
                    );
                }
            });
        }
    });
}

/// One transaction, in one of the ways that drivers send it.
fn transaction<'a>(
    style: usize,
    [a, b, c]: [&'a str; 3],
    whole: &'a [String; 2],
) -> Vec<Request<'a>> {
    let each = |statements: &[&'a str], then: &[Request<'a>]| -> Vec<_> {
        statements.iter().flat_map(|&sql| [&pipeline(&[sql]), then].concat()).collect()
    };
    match style {
        0 => ["BEGIN", a, b, c, "COMMIT"].map(query).to_vec(),
        1 => ["BEGIN", a, "SAVEPOINT s", b, c, "RELEASE s", "COMMIT"].map(query).to_vec(),
        2 => each(&["BEGIN", a, b, c, "COMMIT"], &[Sync]),
        3 => [each(&["BEGIN", a, b, c, "COMMIT"], &[]), vec![Sync]].concat(),
        4 => [each(&["BEGIN", a, b, c, "COMMIT"], &[Flush]), vec![Sync]].concat(),
        5 => [each(&[a, b, c], &[]), vec![Sync]].concat(),
        6 => [each(&[a, b, c], &[Flush]), vec![Sync]].concat(),
        7 => vec![query(&whole[0])],
        _ => vec![query(&whole[1])],
    }
}

/// Runs `work` while its client is cancelled again and again.
fn under_fire<T>(cancel: impl Fn() + Send, work: impl FnOnce() -> T) -> T {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        let done = &done;
        scope.spawn(move || {
            while !done.load(Relaxed) {
                cancel();
                thread::sleep(Duration::from_millis(20));
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        done.store(true, Relaxed);
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Sends transactions without waiting for any reply, and returns the ids of those that committed.
fn contend(mut raw: Raw, client: u64) -> Vec<u64> {
    let (mut random, mut committed) = (StdRng::seed_from_u64(client), Vec::new());
    for id in (client << 32..).take(budget(150) as usize) {
        let receipt = |part| format!("INSERT INTO receipt VALUES ({id}, {part})");
        let update = format!("UPDATE counter SET n = n + 1 WHERE id = {} RETURNING n", id % 2);
        let mut statements = [receipt(1), receipt(2), update];
        statements.shuffle(&mut random);
        let whole = [statements.join(";"), format!("BEGIN; {}; COMMIT", statements.join(";"))];
        let requests = transaction(
            random.random_range(0..9),
            statements.each_ref().map(String::as_str),
            &whole,
        );
        for piece in requests.chunks(random.random_range(1..=requests.len())) {
            raw.send(piece);
            // A client that dawdles is there to be pre-empted.
            thread::sleep(Duration::from_micros(random.random_range(0..2000)));
        }
        let ends = requests.iter().filter(|it| matches!(it, Sync | Request::Query { .. }));
        let replies = ends.map(|_| raw.replies_through("Z")).collect::<Vec<_>>().join(", ");
        let errors =
            replies.split(", ").filter(|reply| reply.starts_with("E:")).collect::<Vec<_>>();
        match errors[..] {
            [] => {
                let once =
                    replies.matches("D:").count() == 1 && replies.matches("INSERT").count() == 2;
                assert!(
                    once && replies.ends_with("Z:I") && !replies.contains("ROLLBACK"),
                    "{replies}"
                );
                committed.push(id);
            }
            ["E:40001" | "E:40P01" | "E:57014", ..] => {
                while !raw.query("ROLLBACK").ends_with("Z:I") {}
            }
            _ => panic!("{replies}"),
        }
    }
    committed
}

#[test]
fn under_conflicts_and_cancels_a_transaction_commits_exactly_if_it_got_no_error() {
    let group = Group::start_with(3, &["clients.loops=1", "clients.backends_max=3"]);
    group.run(
        "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (0, 0), (1, 0);
         CREATE TABLE receipt (id bigint, part int); CREATE TABLE t (id int PRIMARY KEY, n int)",
    );
    let mut committed: Vec<u64> = thread::scope(|scope| {
        let connect = |client: u64| Raw::connect(&group.url(1 + client % 3));
        // These fight over a table of their own, and leave at any point.
        for (client, url) in (0..CLIENTS).map(|client| (client, group.url(1 + client % 3))) {
            scope.spawn(move || {
                let (mut random, mut raw) = (StdRng::seed_from_u64(client), Raw::connect(&url));
                for _ in 0..budget(100) {
                    let script = script(&mut random, false);
                    if random.random_ratio(1, 5) {
                        raw.write(&script[..random.random_range(0..script.len())]);
                        raw = Raw::connect(&url);
                    } else {
                        assert!(!play(&mut raw, &script, &mut random).contains("closed"));
                    }
                }
            });
        }
        let contenders: Vec<_> = (0..2 * CLIENTS)
            .map(|client| (client, connect(client)))
            .map(|(client, raw)| {
                scope.spawn(move || {
                    under_fire(raw.canceller(client % 2 == 0), || contend(raw, client))
                })
            })
            .collect();
        contenders.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    committed.sort_unstable();
    let session = group.session(1);
    let stored = session.run("SELECT id, count(*) FROM receipt GROUP BY id ORDER BY id");
    assert_eq!(stored, committed.iter().map(|id| format!("{id}|2")).collect::<Vec<_>>());
    assert_eq!(session.number("SELECT sum(n) FROM counter"), committed.len() as i64);
    eprintln!("{} committed; member 1 had {:?}", committed.len(), group.status(1).gateway.aborts);
    group.assert_identical();
}

fn damage(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        let at = random.random_range(0..bytes.len());
        match random.random_range(0..5) {
            0 => bytes[at] = random.random(),
            1 => bytes[at] = *b"\0\xff\x7fQPBDECFHSdcfXi".choose(random).unwrap(),
            2 => bytes.insert(at, random.random()),
            3 => bytes.truncate(at + 1),
            _ => bytes.extend_from_within(at..),
        }
    }
}

/// Reads until the gateway hangs up. It may be waiting for the rest of a message, but the end of the
/// stream would cut short what it has yet to serve, so that comes only after a pause.
fn finish(mut raw: Raw) {
    let mut socket = raw.socket();
    socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    let _ = std::io::copy(&mut socket, &mut std::io::sink());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let _ = socket.shutdown(Shutdown::Write);
    while raw.bytes(1).is_some() {}
}

#[test]
fn damaged_input_harms_nobody_but_its_sender() {
    let group = Group::start(3);
    group.run("CREATE TABLE t (id int PRIMARY KEY, n int)");
    let (load, url, before) = (Load::start(&group), group.url(1), group.status(1).postgres_pid);
    let login = |raw: &mut Vec<u8>| {
        let pairs = [("user", "nobody"), ("database", "none"), ("options", "-c a=b")];
        interlock_wire::startup::Startup::new(&pairs).put(raw);
        raw.extend(b"p\0\0\0\x21SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abcp\0\0\0\x15c=biws,r=abc,p=AA");
    };
    thread::scope(|scope| {
        for client in 0..CLIENTS {
            let url = &url;
            scope.spawn(move || {
                let mut random = StdRng::seed_from_u64(client);
                for round in 0..budget(400) {
                    let (mut raw, mut bytes) = (None, Vec::new());
                    if round % 2 == 0 {
                        login(&mut bytes);
                    } else {
                        (raw, bytes) = (Some(Raw::connect(url)), script(&mut random, false));
                    }
                    damage(&mut bytes, &mut random);
                    // A goodbye has the gateway serve all that comes before it.
                    Request::Terminate.put(&mut bytes);
                    let mut raw = raw.unwrap_or_else(|| Raw::dial(url));
                    raw.write(&bytes);
                    finish(raw);
                }
            });
        }
    });
    load.finish(&group);
    assert_eq!(group.status(1).postgres_pid, before);
    group.assert_identical();
}
