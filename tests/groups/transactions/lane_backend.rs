//! The lane's half inside PostgreSQL, with the test in the gateway's place.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use interlock_link::lane::{Buffer, Duty, MESSAGE_TYPE, Reason, Reply, Request, Run, SnapshotId};
use interlock_link::{Adoption, LOGIN_ROLE_SETTING, REPORT_MESSAGE_TYPE, Report};
use interlock_tests::{Group, PATIENCE, wait_until};
use interlock_wire::frontend::put_function_call;
use interlock_wire::put_message;
use interlock_wire::startup::Startup;
use interlock_writeset::{WriteSet, codec, consolidate};

fn start() -> Group {
    let group = Group::start(1);
    group.run(
        "CREATE TABLE seat (id int PRIMARY KEY, code text UNIQUE, sold int NOT NULL);
         CREATE TABLE checked (id int PRIMARY KEY CHECK (id > 0));
         INSERT INTO seat VALUES (1, 'a', 0), (2, 'b', 0)",
    );
    group
}

/// A backend with an optimistic session, and the one transaction that the test runs if it is a lane.
struct Backend {
    socket: UnixStream,
    snapshot: Option<SnapshotId>,
    buffer: Buffer,
}

impl Backend {
    fn open(group: &Group, lane: Option<Duty>) -> Self {
        let [port, role, oid] = ["SHOW port", "SELECT user", "SELECT user::regrole::oid"]
            .map(|it| group.session(1).with_local_ids().value(it));
        let socket =
            UnixStream::connect(group.data_dir(1).join(format!("run/.s.PGSQL.{port}"))).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut backend = Self { socket, snapshot: None, buffer: Buffer::default() };
        let mut out = Vec::new();
        Startup::new(&[("user", &role), ("database", "interlock"), (LOGIN_ROLE_SETTING, &oid)])
            .put(&mut out);
        put_function_call(
            &mut out,
            16001,
            Startup::new(&[("interlock.optimistic", "on")]).encoded_pairs(),
        );
        let adoption = Adoption { write_locks: <_>::default(), state: None, lane };
        put_function_call(&mut out, 16002, &codec::encode(&adoption));
        if lane == Some(Duty::Serve) {
            // PostgreSQL reads this along with the call, and the lane must answer it all the same.
            let run = Run {
                statement: 0,
                snapshot: None,
                began: None,
                bind: b"",
                describes: false,
                written: b"",
            };
            put_message(&mut out, MESSAGE_TYPE, &[&codec::encode(&Request::Run(run))]);
        }
        backend.socket.write_all(&out).unwrap();
        for kind in [b'Z', b'Z', if lane == Some(Duty::Serve) { MESSAGE_TYPE } else { b'Z' }] {
            backend.receive(kind);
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

    /// Runs a statement whose one parameter is 1. On a busy host any statement may be too slow at first.
    fn run(&mut self, sql: &str) -> Result<Vec<u8>, Reason> {
        let define =
            Request::Define { statement: 0, text: sql.as_bytes(), parameter_types: vec![] };
        self.send(MESSAGE_TYPE, &codec::encode(&define));
        loop {
            let (bind, written) = (b"\0\0\0\x01\0\0\0\x011\0\0", self.buffer.written());
            let run = Run {
                statement: 0,
                snapshot: self.snapshot,
                began: self.buffer.began,
                bind,
                describes: true,
                written,
            };
            self.send(MESSAGE_TYPE, &codec::encode(&Request::Run(run)));
            match codec::decode(&self.receive(MESSAGE_TYPE)).unwrap() {
                Reply::Done(done) => {
                    self.snapshot = Some(done.snapshot);
                    self.buffer.add(&done);
                    return Ok(done.messages.to_vec());
                }
                Reply::FallBack(Reason::Slow) => {}
                Reply::FallBack(reason) => return Err(reason),
                other => panic!("{other:?}"),
            }
        }
    }

    fn end_transaction(&mut self) -> Buffer {
        self.snapshot = None;
        std::mem::take(&mut self.buffer)
    }
}

const READ: &str = "SELECT sold, now() FROM seat WHERE id = $1";

#[test]
fn a_lanes_write_set_is_an_ordinary_backends() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    let contents = |bytes: &[u8]| {
        let mut set: WriteSet = codec::decode(bytes).unwrap();
        consolidate(&mut set.claims);
        (set.claims, set.changes.to_vec())
    };
    let mut ordinary = Backend::open(&group, None);
    for sql in [
        "INSERT INTO seat VALUES ($1 + 2, 'c', 0)",
        "UPDATE seat SET sold = sold + 1 WHERE id = $1",
        "DELETE FROM seat WHERE id = $1 + 1",
    ] {
        // The later runs have a generic plan, and an executor that was kept.
        let sets = [(); 10].map(|()| {
            lane.run(sql).unwrap();
            contents(lane.end_transaction().hand_off("", &mut Vec::new()).write_set)
        });
        ordinary.send(b'Q', format!("{}\0", sql.replace("$1", "1")).as_bytes());
        let expected = loop {
            if let Report::HandOff(it) =
                codec::decode(&ordinary.receive(REPORT_MESSAGE_TYPE)).unwrap()
            {
                break contents(it.write_set);
            }
        };
        sets.iter().for_each(|it| assert_eq!(*it, expected, "{sql}"));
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
        ("INSERT INTO seat VALUES ($1 + 2, 'c', NULL)", Reason::Error),
        ("SELECT random() + $1", Reason::NotAdmitted),
        ("INSERT INTO checked SELECT id FROM seat LIMIT $1", Reason::NotAdmitted),
        ("INSERT INTO checked VALUES ($1 - 1)", Reason::Error),
        ("SELECT * FROM (SELECT id FROM seat WHERE id = $1 FOR UPDATE) s", Reason::NotAdmitted),
        ("SELECT id FROM seat WHERE id = $1 FOR UPDATE", Reason::NotAdmitted),
        ("UPDATE seat SET sold = 1 WHERE id = $1", Reason::Rival),
    ] {
        assert_eq!(lane.run(sql), Err(reason), "{sql}");
        assert_eq!(lane.run(READ).unwrap(), first);
    }
    lane.run("DELETE FROM seat WHERE id = $1 + 1").unwrap();
    assert_eq!(lane.run(READ), Err(Reason::OwnWrites));

    lane.send(
        MESSAGE_TYPE,
        &codec::encode(&Request::Export(lane.snapshot.unwrap(), lane.buffer.began.unwrap())),
    );
    let reply = lane.receive(MESSAGE_TYPE);
    let Ok(Reply::Exported(snapshot)) = codec::decode(&reply) else { panic!("no snapshot") };
    let mut ordinary = Backend::open(&group, Some(Duty::Continue(snapshot)));
    ordinary.send(b'Q', b"BEGIN; SELECT sold, now() FROM seat WHERE id = 1\0");
    let mut expected = b"2\0\0\0\x04".to_vec();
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
fn a_lane_blocks_no_schema_change_and_follows_it() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    (0..10).for_each(|_| drop(lane.run(READ).unwrap()));
    group.run("ALTER TABLE seat ADD note text; REVOKE SELECT ON seat FROM CURRENT_USER");
    group.run("INSERT INTO checked VALUES (1)");
    assert_eq!(group.run("TABLE checked"), ["1"]);
    assert_eq!(lane.run(READ), Err(Reason::SchemaChange));
    lane.end_transaction();
    assert_eq!(lane.run(READ), Err(Reason::Error));
}

#[test]
fn a_first_statement_that_falls_back_leaves_no_snapshot() {
    let group = start();
    let mut lane = Backend::open(&group, Some(Duty::Serve));
    assert_eq!(lane.run("SELECT random() + $1"), Err(Reason::NotAdmitted));
    let observer = group.backdoor(1);
    let lanes = "SELECT backend_xmin IS NULL FROM pg_stat_activity WHERE state LIKE 'fastpath%'";
    wait_until("the lane holds back no vacuum", || observer.run(lanes) == ["t"]);
}
