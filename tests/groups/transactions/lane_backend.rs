//! The lane's half inside PostgreSQL, with the test in the gateway's place.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use interlock_link::lane::{
    Buffer, Continuation, Duty, MESSAGE_TYPE, Reason, Reply, Request, Run, SnapshotId, Ticket,
};
use interlock_link::{Adoption, HandOff, LOGIN_ROLE_SETTING, REPORT_MESSAGE_TYPE, Report};
use interlock_tests::{Group, PATIENCE, wait_until};
use interlock_wire::frontend::put_function_call;
use interlock_wire::put_message;
use interlock_wire::startup::Startup;
use interlock_writeset::{Claim, WriteSet, codec, consolidate};

const TICKET: Ticket = 7;

fn start() -> Group {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, code text UNIQUE, sold int NOT NULL);
         CREATE TABLE checked (id int PRIMARY KEY CHECK (id > 0));
         INSERT INTO seat VALUES (1, 'a', 0), (2, 'b', 0);
         CREATE TABLE trail (n int, note text);
         CREATE TABLE ticket (
             id int PRIMARY KEY, seat int REFERENCES seat ON DELETE CASCADE,
             buyer text, letters int GENERATED ALWAYS AS (length(buyer)) STORED);
         CREATE UNIQUE INDEX ON ticket (lower(buyer)) WHERE seat > 0;
         INSERT INTO ticket VALUES (1, 2, 'Bob')",
    );
    group
}

/// A backend with an optimistic session, and the one transaction that the test runs if it is a lane.
pub struct Backend {
    socket: UnixStream,
    snapshot: Option<SnapshotId>,
    exported: Vec<u8>,
    buffer: Buffer,
    statements: HashMap<String, u32>,
    statement: u32,
    ticket: Ticket,
}

impl Backend {
    pub fn open(group: &Group, lane: Option<Duty>) -> Self {
        let [port, role, oid] = ["SHOW port", "SELECT user", "SELECT user::regrole::oid"]
            .map(|it| group.session(1).with_local_ids().value(it));
        let socket =
            UnixStream::connect(group.data_dir(1).join(format!("run/.s.PGSQL.{port}"))).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let (snapshot, exported, buffer, statements, statement) = Default::default();
        let mut backend =
            Self { socket, snapshot, exported, buffer, statements, statement, ticket: TICKET };
        let mut out = Vec::new();
        Startup::new(&[("user", &role), ("database", "interlock"), (LOGIN_ROLE_SETTING, &oid)])
            .put(&mut out);
        put_function_call(
            &mut out,
            16001,
            Startup::new(&[("interlock.optimistic", "on")]).encoded_pairs(),
        );
        let adoption = Adoption {
            write_locks: <_>::default(),
            is_another_client: false,
            state: None,
            begun: None,
            lane,
            queued: None,
        };
        put_function_call(&mut out, 16002, &codec::encode(&adoption));
        if lane == Some(Duty::Serve) {
            // PostgreSQL reads this along with the call, and the lane must answer it all the same.
            let run = Run {
                statement: 0,
                snapshot: None,
                began: None,
                block_begun_at: None,
                bind: b"",
                is_last: false,
                is_ahead: false,
                may_draw: true,
                locking: Default::default(),
                describes: false,
                sequences: b"",
                written: b"",
            };
            put_message(&mut out, MESSAGE_TYPE, &[&codec::encode(&(TICKET, Request::Run(run)))]);
        }
        backend.socket.write_all(&out).unwrap();
        for kind in [b'Z', b'Z', if lane == Some(Duty::Serve) { MESSAGE_TYPE } else { b'Z' }] {
            backend.receive(kind);
        }
        if lane == Some(Duty::Serve) {
            wait_until("no table is closed any longer", || backend.run("SELECT $1::int").is_ok());
            backend.end_transaction();
        }
        backend
    }

    fn send(&mut self, kind: u8, body: &[u8]) {
        let mut out = Vec::new();
        put_message(&mut out, kind, &[body]);
        self.socket.write_all(&out).unwrap();
    }

    /// The body of the next message of this type.
    fn receive(&mut self, kind: u8) -> Vec<u8> {
        loop {
            let mut header = [0; 5];
            self.socket.read_exact(&mut header).unwrap();
            let mut body = vec![0; u32::from_be_bytes(*header.last_chunk().unwrap()) as usize - 4];
            self.socket.read_exact(&mut body).unwrap();
            assert_ne!(header[0], b'E', "{}", body.escape_ascii());
            if header[0] == kind {
                return body;
            }
        }
    }

    fn request(&mut self, request: &Request) {
        self.send(MESSAGE_TYPE, &codec::encode(&(TICKET, request)));
    }

    pub fn define(&mut self, sql: &str) {
        let statement = self.statements.len() as u32;
        self.statement = *self.statements.entry(sql.into()).or_insert(statement);
        if self.statement == statement {
            self.request(&Request::Define {
                statement,
                text: sql.as_bytes(),
                parameter_types: vec![],
            });
        }
    }

    /// Runs a statement whose one parameter is 1. On a busy host any statement may be too slow at first.
    pub fn run(&mut self, sql: &str) -> Result<Vec<u8>, Reason> {
        self.define(sql);
        let mut outcome = Err(Reason::Slow);
        wait_until("the statement is quick enough", || {
            outcome = self.run_once();
            outcome != Err(Reason::Slow)
        });
        outcome
    }

    /// Runs the statement that was last defined.
    pub fn run_once(&mut self) -> Result<Vec<u8>, Reason> {
        self.run_ahead_of(&[])
    }

    /// The lane reads these requests along with the statement.
    fn run_ahead_of(&mut self, requests: &[Request]) -> Result<Vec<u8>, Reason> {
        let (buffer, mut out) = (self.buffer.clone(), Vec::new());
        let run = Request::Run(Run {
            statement: self.statement,
            snapshot: self.snapshot,
            began: buffer.began,
            block_begun_at: None,
            bind: b"\0\0\0\x01\0\0\0\x011\0\0",
            describes: true,
            is_last: false,
            is_ahead: false,
            may_draw: true,
            locking: Default::default(),
            sequences: b"",
            written: buffer.written(),
        });
        for request in [&run].into_iter().chain(requests) {
            put_message(&mut out, MESSAGE_TYPE, &[&codec::encode(&(self.ticket, request))]);
        }
        self.socket.write_all(&out).unwrap();
        match codec::decode::<(Ticket, _)>(&self.receive(MESSAGE_TYPE)).unwrap() {
            (ticket, Reply::Done(done)) if ticket == self.ticket => {
                if !done.exported.is_empty() {
                    self.exported = done.exported.to_vec();
                }
                self.snapshot = Some(done.snapshot);
                self.buffer.add(&done);
                Ok(done.messages.to_vec())
            }
            (ticket, Reply::FallBack(reason, _)) if ticket == self.ticket => Err(reason),
            other => panic!("{other:?}"),
        }
    }

    /// The one value that a statement returns.
    fn value(&mut self, sql: &str) -> String {
        let messages = self.run(sql).expect(sql);
        let mut rest = &messages[..];
        loop {
            let frame = interlock_wire::Frame::first(rest, usize::MAX).unwrap().unwrap();
            if frame.tag() == b'D' {
                return String::from_utf8_lossy(&frame.body()[6..]).into();
            }
            rest = &rest[frame.bytes().len()..];
        }
    }

    fn end_transaction(&mut self) -> Buffer {
        let ended = self.snapshot.take().into_iter().collect();
        self.request(&Request::Release(ended));
        std::mem::take(&mut self.buffer)
    }

    /// An ordinary backend that takes this lane's transaction over at its next BEGIN.
    fn successor(&self, group: &Group) -> Self {
        let (began, written) = (self.buffer.began.unwrap(), self.buffer.written());
        let transaction = Continuation {
            snapshot: &self.exported,
            began,
            drawn: b"",
            written,
            locks: None,
            spare_locks: &[],
            waiter: None,
            horizon: b"",
        };
        Self::open(group, Some(Duty::Continue(transaction)))
    }

    fn write_set_of(&mut self, sql: &str) -> (Vec<Claim>, Vec<u8>) {
        self.hand_off(sql, |it| contents(it.write_set))
    }

    /// Runs a transaction, and shows what it hands off.
    pub fn hand_off<T>(&mut self, sql: &str, look: impl FnOnce(HandOff) -> T) -> T {
        self.send(b'Q', format!("{sql}\0").as_bytes());
        loop {
            if let Report::HandOff(it) = codec::decode(&self.receive(REPORT_MESSAGE_TYPE)).unwrap()
            {
                return look(it);
            }
        }
    }
}

fn contents(write_set: &[u8]) -> (Vec<Claim>, Vec<u8>) {
    let mut set: WriteSet = codec::decode(write_set).unwrap();
    consolidate(&mut set.claims);
    (set.claims, set.changes.to_vec())
}

const READ: &str = "SELECT sold, now() FROM seat WHERE id = $1";

/// Each is one transaction.
const WRITES: &[&[&str]] = &[
    &["INSERT INTO seat VALUES ($1 + 2, 'c', 0), (4, NULL, 0)"],
    &["UPDATE seat SET sold = sold + 1 WHERE id >= $1"],
    &["DELETE FROM seat WHERE id = $1 + 1"],
    &["INSERT INTO trail VALUES ($1, repeat('x', 5000))"],
    &["INSERT INTO ticket VALUES (7, $1, 'Ann')", "UPDATE ticket SET buyer = 'Cy' WHERE seat = $1"],
    &[
        "INSERT INTO seat VALUES ($1 + 2, 'c', 0)",
        "INSERT INTO ticket VALUES (7, $1 + 2, 'Ann')",
        "DELETE FROM seat WHERE id = $1 + 2",
    ],
    &[
        "UPDATE seat SET code = 'z' WHERE id = $1",
        "UPDATE seat SET code = 'a' WHERE id = $1 + 1",
        "SELECT FROM checked WHERE id = $1",
    ],
    &[
        "UPDATE seat SET code = 'z' WHERE id = $1",
        "UPDATE seat SET code = 'a', sold = 5 WHERE id = $1",
    ],
];

#[test]
fn a_lanes_write_set_is_an_ordinary_backends() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    let mut ordinary = Backend::open(&group, None);
    for statements in WRITES {
        let expected = ordinary.write_set_of(&statements.join("; ").replace("$1", "1"));
        // The later runs have a generic plan, and an executor that was kept.
        for _ in 0..10 {
            lane.end_transaction();
            statements.iter().for_each(|sql| drop(lane.run(sql).expect(sql)));
            let found = contents(lane.buffer.hand_off("", None, &mut Vec::new()).write_set);
            assert_eq!(found, expected, "{statements:?}");
        }
        lane.end_transaction();
    }
}

#[test]
fn a_backend_that_takes_over_hands_off_the_same_write_set() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    for statements in WRITES {
        statements.iter().for_each(|sql| drop(lane.run(sql).expect(sql)));
        let found = lane.successor(&group).write_set_of("BEGIN; COMMIT");
        let expected =
            contents(lane.end_transaction().hand_off("", None, &mut Vec::new()).write_set);
        assert_eq!(found, expected, "{statements:?}");
    }
}

#[test]
fn what_a_lane_cannot_answer_falls_back_on_the_same_snapshot() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    let first = lane.run(READ).unwrap();
    group.run("UPDATE seat SET sold = 7 WHERE id = 1");
    assert_eq!(group.run("SELECT sum(sold) FROM seat"), ["7"]);
    for (sql, reason) in [
        ("SELECT $1 / sold FROM seat", Reason::Error),
        ("INSERT INTO seat VALUES ($1 + 2, 'a', 0)", Reason::Error),
        ("INSERT INTO seat VALUES ($1 + 2, 'c', 0), (4, 'c', 0)", Reason::Error),
        ("INSERT INTO seat VALUES ($1 + 2, 'c', NULL)", Reason::Error),
        ("INSERT INTO ticket VALUES (7, $1 + 2, 'Ann')", Reason::Error),
        ("INSERT INTO ticket VALUES (7, $1, 'BOB')", Reason::Error),
        ("INSERT INTO checked VALUES ($1 - 1)", Reason::Error),
        ("INSERT INTO checked VALUES ($1) ON CONFLICT DO NOTHING", Reason::NotAdmitted),
        ("DELETE FROM trail WHERE n = $1", Reason::NotAdmitted),
        ("SELECT pg_backend_pid() + $1", Reason::NotAdmitted),
        ("SELECT xmin::text FROM seat WHERE id = $1", Reason::NotAdmitted),
        ("SELECT relpages FROM pg_class LIMIT $1", Reason::NotAdmitted),
        (&format!("SELECT $1 AS {}", "too_long_".repeat(8)), Reason::NotAdmitted),
        (
            "SELECT * FROM (SELECT id FROM seat WHERE id = $1 FOR UPDATE SKIP LOCKED) s",
            Reason::NotAdmitted,
        ),
        ("SELECT id FROM seat WHERE id = $1 FOR UPDATE SKIP LOCKED", Reason::NotAdmitted),
        ("UPDATE seat SET sold = 1 WHERE id = $1", Reason::Rival),
    ] {
        assert_eq!(lane.run(sql), Err(reason), "{sql}");
        assert_eq!(lane.run(READ).unwrap(), first);
    }
    lane.run("DELETE FROM seat WHERE id = $1 + 1").unwrap();

    let mut ordinary = lane.successor(&group);
    ordinary.send(b'Q', b"BEGIN; SELECT sold, now() FROM seat\0");
    let mut expected = b"t\0\0\0\x0a\0\x01\0\0\0\x172\0\0\0\x04".to_vec();
    for kind in *b"TDC" {
        put_message(&mut expected, kind, &[&ordinary.receive(kind)]);
    }
    assert_eq!(first, expected);
}

#[test]
fn a_lane_returns_the_row_that_it_would_write() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    for (sql, end) in [
        (
            "INSERT INTO seat VALUES ($1 + 2, 'c', 0) RETURNING code || '!'",
            "c!C\0\0\0\x0fINSERT 0 1\0",
        ),
        (
            "UPDATE seat s SET sold = 40 FROM seat o WHERE s.id = $1 AND o.id = 2 RETURNING s.sold + o.id",
            "42C\0\0\0\x0dUPDATE 1\0",
        ),
        ("DELETE FROM seat WHERE id = $1 RETURNING code", "aC\0\0\0\x0dDELETE 1\0"),
    ] {
        for _ in 0..10 {
            let messages = lane.run(sql).unwrap();
            assert!(messages.ends_with(end.as_bytes()), "{}", messages.escape_ascii());
            lane.end_transaction();
        }
    }
}

#[test]
fn a_transaction_finds_its_own_rows_in_the_order_of_each_index() {
    let group = start();
    group.run(
        "CREATE TABLE leg (id int PRIMARY KEY, n int); CREATE INDEX ON leg (n DESC NULLS LAST);
         INSERT INTO leg SELECT i, i FROM generate_series(10, 50000, 10) i",
    );
    group.run("VACUUM ANALYZE leg");
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    for sql in [
        "INSERT INTO leg VALUES (25, 5), (15, NULL), ($1, 35), (2, 2)",
        "UPDATE leg SET id = 33, n = 12 WHERE id = 20 * $1",
        "DELETE FROM leg WHERE id IN (2, 30 * $1)",
    ] {
        lane.run(sql).expect(sql);
    }
    for (query, expected) in [
        ("SELECT id FROM leg WHERE id <= 40 * $1 ORDER BY id", "1 10 15 25 33 40"),
        ("SELECT n FROM leg WHERE id < 40 * $1 ORDER BY id DESC LIMIT 2", "12 5"),
        ("SELECT n FROM leg WHERE n <= 40 * $1 ORDER BY n DESC NULLS LAST", "40 35 12 10 5"),
        ("SELECT id FROM leg ORDER BY n NULLS FIRST LIMIT 3 * $1", "15 25 10"),
        ("SELECT id * $1 FROM leg WHERE n IS NULL", "15"),
        ("SELECT id FROM leg WHERE id = ANY (ARRAY[$1, 20, 33, 40]) ORDER BY id", "1 33 40"),
        ("SELECT b.n FROM leg a JOIN leg b ON b.id = a.n + 21 WHERE a.id < 35 * $1", "12"),
        ("SELECT id FROM leg WHERE id + 0 < 35 * $1", "10 25 15 1 33"),
    ] {
        let sql = format!("SELECT string_agg(v::text, ' ') FROM ({query}) q (v)");
        assert_eq!(lane.value(&sql), expected, "{query}");
    }
}

#[test]
fn a_statement_whose_pages_are_on_disk_runs_in_the_lane_and_takes_effect_once() {
    let group = start();
    // That writes the table and its indexes anew, past PostgreSQL's buffers.
    group.run("VACUUM FULL seat");
    let files = "SELECT current_setting('data_directory') || '/' || pg_relation_filepath(oid)
                 FROM pg_class WHERE relname LIKE 'seat%'";
    for file in group.backdoor(1).run(files) {
        std::fs::File::open(&file).unwrap().sync_all().unwrap();
        let uncache = [&format!("if={file}"), "iflag=nocache", "count=0", "status=none"];
        assert!(std::process::Command::new("dd").args(uncache).status().unwrap().success());
    }
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    assert_eq!(lane.value("UPDATE seat SET sold = sold + 1 WHERE id = $1 RETURNING sold"), "1");
    assert_eq!(lane.value("SELECT sum(sold * $1) FROM seat"), "1");
}

#[test]
fn a_statement_that_is_put_aside_keeps_its_text_when_another_gets_its_number() {
    let group = start();
    group.run("CREATE TABLE booking (id serial PRIMARY KEY, seat int)");
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    let define = |text: &'static str| Request::Define {
        statement: u32::MAX,
        text: text.as_bytes(),
        parameter_types: vec![],
    };
    let replacement = [Request::Forget { statement: u32::MAX }, define("SELECT $1::int")];
    lane.statement = u32::MAX;
    wait_until("the lane answers the insert", || {
        lane.request(&define("INSERT INTO booking (seat) VALUES ($1)"));
        let Ok(messages) = lane.run_ahead_of(&replacement) else { return false };
        assert!(messages.ends_with(b"INSERT 0 1\0"), "{}", messages.escape_ascii());
        true
    });
}

/// The gateway may have given up a statement that the lane has put aside, and gone on with the next.
#[test]
fn a_run_that_starts_after_a_later_one_of_its_transaction_does_nothing() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    lane.run(READ).unwrap();
    lane.ticket = TICKET + 1;
    lane.run(READ).unwrap();
    lane.ticket = TICKET;
    assert_eq!(lane.run(READ), Err(Reason::Error));
}

#[test]
fn a_lane_joins_no_queue_for_a_table_that_it_holds() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    const SELL: &str = "UPDATE seat SET sold = 1 WHERE id = $1";
    lane.run(SELL).unwrap();
    lane.end_transaction();
    lane.run(READ).unwrap();
    let (locker, observer) = (group.session(1), group.backdoor(1));
    locker.run("BEGIN; LOCK seat IN EXCLUSIVE MODE");
    let watch = observer.send(
        "DO $$ BEGIN FOR look IN 1..2000 LOOP
             ASSERT NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'RowExclusiveLock');
         END LOOP; END $$",
    );
    while !watch.is_answered() {
        assert_eq!(lane.run(SELL), Err(Reason::SchemaChange));
        assert_eq!(lane.run("DELETE FROM seat WHERE id = $1"), Err(Reason::SchemaChange));
    }
    watch.wait().unwrap();
}

#[test]
fn a_lane_runs_no_users_function_even_while_it_plans() {
    let group = start();
    group.run(
        "CREATE FUNCTION five() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 5; END';
         CREATE INDEX ON checked (id) WHERE id > five();
         CREATE DOMAIN small AS int CHECK (VALUE < five())",
    );
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    for sql in ["SELECT five() + $1", "SELECT FROM checked WHERE id = $1", "SELECT $1::small"] {
        assert_eq!(lane.run(sql), Err(Reason::NotAdmitted), "{sql}");
    }
}

#[test]
fn a_lane_gives_up_a_statement_that_would_never_end() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    lane.define(
        "WITH RECURSIVE r (n) AS (SELECT $1::int UNION ALL TABLE r) SELECT FROM r WHERE n = 2",
    );
    assert_eq!(lane.run_once(), Err(Reason::Slow));
    lane.run(READ).unwrap();
}

#[test]
fn a_lane_blocks_no_schema_change_and_follows_it() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    (0..10).for_each(|_| drop(lane.run(READ).unwrap()));
    lane.end_transaction();
    lane.run("SELECT FROM checked WHERE id = $1").unwrap();
    group.run("ALTER TABLE seat ADD note text; REVOKE SELECT ON seat FROM CURRENT_USER");
    group.run("INSERT INTO checked VALUES (1)");
    assert_eq!(group.run("TABLE checked"), ["1"]);
    assert_eq!(lane.run(READ), Err(Reason::SchemaChange));
    lane.end_transaction();
    assert_eq!(lane.run(READ), Err(Reason::Error));
}

#[test]
fn a_snapshot_and_its_locks_outlast_the_lanes_own_transactions() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    let first = lane.run(READ).unwrap();
    let observer = group.backdoor(1);
    let holder = || {
        observer.run(
            "SELECT virtualtransaction FROM pg_locks JOIN pg_stat_activity USING (pid)
             WHERE relation = 'seat'::regclass AND state LIKE 'fastpath%'",
        )
    };
    for _ in 0..6 {
        let before = holder();
        // These versions soon fill the page, which is then pruned.
        wait_until("the lane begins anew", || {
            group.run("UPDATE seat SET sold = sold + 1, code = id || repeat(md5(code), 50)");
            assert_eq!(lane.run(READ).unwrap(), first);
            holder() != before
        });
        assert_eq!(holder().len(), 1);
    }
    lane.end_transaction();
    wait_until("the lock is released", || holder().is_empty());
}

#[test]
fn a_first_statement_that_falls_back_leaves_no_snapshot() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    assert_eq!(lane.run("SELECT pg_backend_pid() + $1"), Err(Reason::NotAdmitted));
    let observer = group.backdoor(1);
    let lanes = "SELECT backend_xmin IS NULL FROM pg_stat_activity WHERE state LIKE 'fastpath%'";
    wait_until("the lane holds back no vacuum", || observer.run(lanes) == ["t"]);
}
