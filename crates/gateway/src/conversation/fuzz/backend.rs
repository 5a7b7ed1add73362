//! A model of a backend and its socket. It follows PostgreSQL's protocol, and takes one small step
//! at a time, so that the fuzzer decides how slow it is and how full its socket gets.

use std::collections::{HashMap, VecDeque};

use interlock_link::{HAND_OFF_SQLSTATE, HandOff, REPORT_MESSAGE_TYPE, Report, Resume};
use interlock_wire::backend::*;
use interlock_wire::frontend::{NO_TYPES, Request, Target};
use interlock_wire::{Diagnostic, Severity, put_message};
use interlock_writeset::codec;

/// Steps that a statement with `slow` or `deaf` in its text takes.
const SLOW_STEPS: u32 = 40;

/// A statement that has begun and not ended.
enum Work {
    Sleeping { text: String, steps_left: u32 },
    Copying { text: String },
}

pub struct ModelBackend {
    /// What the socket holds in each direction.
    pub incoming: Vec<u8>,
    pub outgoing: VecDeque<u8>,
    socket_bytes: usize,
    /// The message that it has begun to read, and the replies that it has not flushed.
    reading: Vec<u8>,
    unflushed: Vec<u8>,
    status: Status,
    statements: HashMap<Vec<u8>, String>,
    portals: HashMap<Vec<u8>, String>,
    /// The texts of the transaction's writes, which stand for its write set.
    writes: Vec<String>,
    work: Option<Work>,
    is_in_query: bool,
    skips_until_sync: bool,
}

impl ModelBackend {
    pub fn new(socket_bytes: usize) -> Self {
        Self {
            incoming: Vec::new(),
            outgoing: VecDeque::new(),
            socket_bytes,
            reading: Vec::new(),
            unflushed: Vec::new(),
            status: Status::Idle,
            statements: HashMap::new(),
            portals: HashMap::new(),
            writes: Vec::new(),
            work: None,
            is_in_query: false,
            skips_until_sync: false,
        }
    }

    pub fn room(&self) -> usize {
        self.socket_bytes - self.incoming.len()
    }

    /// Whether it is outside any transaction, and has nothing to say or to answer.
    pub fn is_at_rest(&self) -> bool {
        let unread = [&self.reading[..], &self.incoming].concat();
        let mut rest = &unread[..];
        while let Ok(Some((request, length))) = Request::first(rest, usize::MAX) {
            use Request::*;
            if !matches!(request, CopyData(_) | CopyDone | CopyFail { .. } | Flush) {
                return false;
            }
            rest = &rest[length..];
        }
        rest.is_empty()
            && self.status == Status::Idle
            && self.work.is_none()
            && self.writes.is_empty()
            && self.outgoing.len() + self.unflushed.len() == 0
            && !self.skips_until_sync
    }

    /// SIGINT. It is forgotten between statements, and caught by those that are deaf.
    pub fn interrupt(&mut self) {
        let cancels = |work: &mut Work| match work {
            Work::Sleeping { text, .. } => !text.contains("deaf"),
            Work::Copying { .. } => true,
        };
        if self.work.take_if(cancels).is_some() {
            self.fail("57014");
            self.end_statement();
        }
    }

    /// Returns false if it can do nothing until the gateway reads or writes.
    pub fn step(&mut self) -> bool {
        if self.outgoing.len() > self.socket_bytes {
            return false;
        }
        if let Some(Work::Sleeping { text, steps_left }) = &mut self.work {
            *steps_left -= 1;
            if *steps_left == 0 {
                let text = std::mem::take(text);
                self.work = None;
                self.complete(&text);
                self.end_statement();
            }
            return true;
        }
        let mut bytes = std::mem::take(&mut self.reading);
        let found = Request::first(&bytes, usize::MAX).expect("the gateway sent a torn message");
        let has_moved = found.is_some() || !self.incoming.is_empty();
        match found {
            Some((request, length)) => {
                self.serve(request);
                bytes.drain(..length);
            }
            None => bytes.append(&mut self.incoming),
        }
        self.reading = bytes;
        has_moved
    }

    fn serve(&mut self, request: Request) {
        if let Some(Work::Copying { text }) = &self.work {
            return self.copy(&text.clone(), request);
        }
        if self.skips_until_sync && request != Request::Sync {
            return;
        }
        let text_of = |bytes| String::from_utf8_lossy(bytes).into_owned();
        match request {
            Request::Query { text } => {
                self.statements.remove(&b""[..]);
                self.is_in_query = true;
                self.execute(&text_of(text));
            }
            Request::Parse { name, text, .. } => self.parse(name, text_of(text)),
            Request::Bind { portal, statement, .. } => self.bind(portal, statement),
            Request::Describe(target) => {
                if matches!(target, Target::Statement(_)) {
                    self.put(PARAMETER_DESCRIPTION, NO_TYPES);
                }
                self.put(NO_DATA, b"");
            }
            Request::Execute { portal, .. } => match self.portals.remove(portal) {
                Some(text) => self.execute(&text),
                None => self.fail("34000"),
            },
            Request::Close(target) => {
                if let Target::Statement(name) = target {
                    self.statements.remove(name);
                }
                self.put(CLOSE_COMPLETE, b"");
            }
            Request::FunctionCall { .. } => {
                assert_eq!(self.status, Status::Idle, "a session was adopted in a transaction");
                self.put(b'V', &[0xff; 4]);
                self.ready();
            }
            Request::Sync => {
                if self.status == Status::Idle && !self.writes.is_empty() {
                    self.hand_off("");
                }
                self.ready();
            }
            Request::Flush => self.flush(),
            Request::CopyData(_) | Request::CopyDone | Request::CopyFail { .. } => {}
            Request::Terminate => panic!("a client's goodbye reached a backend"),
        }
    }

    fn refuses(&self, text: &str) -> bool {
        self.status == Status::FailedBlock && !matches!(text, "COMMIT" | "ROLLBACK")
    }

    fn parse(&mut self, name: &[u8], text: String) {
        if self.refuses(&text) {
            return self.fail("25P02");
        }
        let replaced = self.statements.insert(name.to_vec(), text);
        assert!(name.is_empty() || replaced.is_none(), "a statement's name was used twice");
        self.put(PARSE_COMPLETE, b"");
    }

    fn bind(&mut self, portal: &[u8], statement: &[u8]) {
        match self.statements.get(statement).cloned() {
            None => self.fail("26000"),
            Some(text) if self.refuses(&text) => self.fail("25P02"),
            Some(text) => {
                self.portals.insert(portal.to_vec(), text);
                self.put(BIND_COMPLETE, b"");
            }
        }
    }

    fn execute(&mut self, text: &str) {
        if self.refuses(text) {
            self.fail("25P02");
        } else if text.starts_with("COPY") {
            self.put(COPY_IN_RESPONSE, &[0; 3]);
            self.flush();
            self.work = Some(Work::Copying { text: text.to_owned() });
        } else if text.contains("slow") || text.contains("deaf") {
            self.work = Some(Work::Sleeping { text: text.to_owned(), steps_left: SLOW_STEPS });
        } else {
            self.complete(text);
        }
        if self.work.is_none() {
            self.end_statement();
        }
    }

    fn copy(&mut self, text: &str, request: Request) {
        match request {
            Request::Flush | Request::Sync => return,
            Request::CopyData(_) if !text.contains("bad") => return,
            Request::CopyDone => self.complete(text),
            Request::CopyData(_) | Request::CopyFail { .. } => self.fail("22P02"),
            other => panic!("{other:?} was sent in the middle of a COPY"),
        }
        self.work = None;
        self.end_statement();
    }

    /// The first word of the text decides what happens, and is the command's tag.
    fn complete(&mut self, text: &str) {
        let mut tag = text.split(' ').next().unwrap_or_default();
        match tag {
            _ if text.contains("bad") => return self.fail("22012"),
            _ if text.contains("conflict") => return self.fail("40001"),
            "BEGIN" => self.status = Status::InBlock,
            "COMMIT" if self.status != Status::FailedBlock => self.status = Status::Idle,
            "COMMIT" | "ROLLBACK" => {
                tag = "ROLLBACK";
                self.status = Status::Idle;
                self.writes.clear();
            }
            "SELECT" => {
                let padding = if text.contains("big") { 150 << 10 } else { 0 };
                self.put(DATA_ROW, &[text.as_bytes(), &vec![b' '; padding]].concat());
            }
            _ => self.writes.push(text.to_owned()),
        }
        let commits = self.status == Status::Idle && (self.is_in_query || tag == "COMMIT");
        if commits && !self.writes.is_empty() {
            self.hand_off(tag);
        } else {
            put_command_complete(&mut self.unflushed, tag);
        }
    }

    fn hand_off(&mut self, tag: &str) {
        let write_set = self.writes.join("\n");
        let resume = Resume { tag, ..Resume::default() };
        let hand_off = HandOff {
            locks: None,
            xid: None,
            waiter: None,
            write_set: write_set.as_bytes(),
            tables: Vec::new(),
            draws: 0..0,
            resume,
            session: None,
            is_job: false,
            writes: interlock_link::Writes::Locked,
            trial_timeout_ms: None,
            fence: None,
        };
        self.put(REPORT_MESSAGE_TYPE, &codec::encode(&Report::HandOff(hand_off)));
        self.fail(HAND_OFF_SQLSTATE);
    }

    fn fail(&mut self, sqlstate: &str) {
        Diagnostic::new(sqlstate, "").put(&mut self.unflushed, Severity::Error);
        self.flush();
        self.writes.clear();
        self.portals.clear();
        if self.status == Status::InBlock {
            self.status = Status::FailedBlock;
        }
        self.skips_until_sync = true;
    }

    fn end_statement(&mut self) {
        if std::mem::take(&mut self.is_in_query) {
            self.ready();
        }
    }

    fn ready(&mut self) {
        self.skips_until_sync = false;
        if self.status == Status::Idle {
            self.portals.clear();
        }
        put_ready_for_query(&mut self.unflushed, self.status);
        self.flush();
    }

    fn put(&mut self, tag: u8, body: &[u8]) {
        put_message(&mut self.unflushed, tag, &[body]);
        if self.unflushed.len() > 8 << 10 {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.outgoing.extend(std::mem::take(&mut self.unflushed));
    }
}
