//! Runs two programs in a given order, on a group or on one PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use interlock_tests::{PATIENCE, Pending, Session, SqlError, eventually};

use super::subject::{Program, Statement, Subject};

/// How often a transaction may lose before it counts as one that can never commit.
const ATTEMPTS_MAX: usize = 50;

/// A group is asked only about a statement that has taken this long, since a lock's release may be on its way.
const ASK_PERIOD: Duration = Duration::from_millis(100);

const CONFLICTS: [&str; 2] = ["40001", "40P01"];

/// The columns and the rows of each table.
const CONTENTS: &str = "
    SELECT relname, query_to_xml(format('SELECT t::text FROM ONLY %I t ORDER BY 1', relname), false, true, ''),
        (SELECT string_agg(attname, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
    FROM pg_class c WHERE relnamespace = current_schema::regnamespace AND relkind = 'r' ORDER BY 1";

/// One statement that empties all tables, so that no foreign key minds the order.
const CLEARING: &str = "
    SELECT 'WITH ' || string_agg(format('d%s AS (DELETE FROM ONLY %I)', oid, relname), ', ') || ' SELECT'
    FROM pg_class WHERE relnamespace = current_schema::regnamespace AND relkind = 'r'";

/// All that the clients were told by the attempts that they did not repeat, and all that is left.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outcome {
    pub answers: [Vec<String>; 2],
    pub contents: Vec<String>,
}

pub struct Run {
    pub outcome: Outcome,
    /// How often a client got `40001`, and how often `40P01`.
    pub conflicts: usize,
    pub deadlocks: usize,
    /// For each client, the places in the story at which it was taken for blocked.
    pub waits: [Vec<usize>; 2],
    /// Those of them at which the server did not say that the other client blocked it.
    pub guesses: [Vec<usize>; 2],
    /// The statements and their answers, in the order in which they came.
    pub story: Vec<String>,
}

impl Run {
    /// Whether a statement was only guessed to be blocked, and `patient` did not wait for it at that place.
    pub fn was_impatient_beside(&self, patient: &Self) -> bool {
        let mut clients = self.guesses.iter().zip(&patient.waits);
        clients.any(|(guesses, real)| guesses.iter().any(|place| !real.contains(place)))
    }
}

/// How to tell a statement that is blocked from one that is slow.
#[derive(Clone, Copy)]
pub enum Blocked {
    /// One PostgreSQL knows.
    Ask,
    /// A group knows of waits for locks, but not of those for a fence or a vote. So after this long
    /// a statement is guessed to be blocked.
    After(Duration),
}

/// Two clients with a schema and an advisory lock of their own.
pub struct Lane {
    number: usize,
    clients: [Session; 2],
    pids: [i64; 2],
    /// One beside each client.
    keepers: [Session; 2],
    /// Empties the tables, as long as they are those of the subject.
    clearing: Option<String>,
}

impl Lane {
    pub fn new(number: usize, connect: impl Fn(usize) -> Session) -> Self {
        let connect = |client| {
            let session = connect(client);
            session.run(&format!("SET search_path = lane{number}"));
            session
        };
        let clients = [0, 1].map(connect);
        let pids = clients.each_ref().map(|it| it.number("SELECT pg_backend_pid()"));
        Self { number, clients, pids, keepers: [0, 1].map(connect), clearing: None }
    }

    /// Whether the server says that the other client blocks this one.
    fn is_blocked(&self, client: usize) -> Result<bool, SqlError> {
        let [own, other] = [client, 1 - client].map(|it| self.pids[it]);
        let question = format!("SELECT {other} = ANY (pg_blocking_pids({own}))");
        self.keepers[client].try_run(&question).map(|it| it == ["t"])
    }

    fn reset(&mut self, subject: &Subject) {
        let (keeper, schema) = (&self.keepers[0], format!("lane{}", self.number));
        let clearing = self.clearing.get_or_insert_with(|| {
            let anew = format!("DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}");
            eventually(|| keeper.try_run(&format!("{anew}; {}", subject.schema)));
            keeper.value(CLEARING)
        });
        eventually(|| keeper.try_run(&format!("{clearing}; {}", subject.rows)));
    }

    /// A client that is blocked misses its turns, and takes them at the end.
    pub fn play(
        &mut self,
        subject: &Subject,
        pair: [&Program; 2],
        order: &[usize],
        blocked: Blocked,
    ) -> Run {
        self.reset(subject);
        if pair.iter().any(|it| it.changes_the_schema()) {
            self.clearing = None;
        }
        let mut clients = [0, 1].map(|number| Client::new(self, number, pair[number], blocked));
        let (mut story, began) = (Vec::new(), Instant::now());
        for &number in order.iter().chain([0, 1].iter().cycle()) {
            if clients.iter().all(Client::is_done) {
                break;
            }
            assert!(began.elapsed() < PATIENCE, "they wait for ever:\n{}", story.join("\n"));
            if clients[number].take_turn(&mut story) {
                // The commit reaches the other's member, and may let the other go on.
                eventually(|| self.keepers[1 - number].try_run("SELECT"));
                clients[1 - number].finish_statement(&mut story);
            }
        }
        let conflicts = clients.iter().map(|it| it.conflicts).sum();
        let deadlocks = clients.iter().map(|it| it.retries - it.conflicts).sum();
        let waits = clients.each_ref().map(|it| it.waits.clone());
        let guesses = clients.each_ref().map(|it| it.guesses.clone());
        let answers = clients.map(Client::into_answers);
        let contents = eventually(|| self.keepers[1].try_run(CONTENTS));
        let without_markup = |table: &String| {
            let texts = table.split('<').map(|it| it.rsplit('>').next().unwrap_or(it).trim());
            texts.collect::<String>()
        };
        let contents = contents.iter().map(without_markup).collect();
        Run { outcome: Outcome { answers, contents }, conflicts, deadlocks, waits, guesses, story }
    }
}

/// Runs a program as a careful application would: it repeats a transaction that meets a conflict,
/// and gives up one that meets another error.
struct Client<'a> {
    name: &'static str,
    lane: &'a Lane,
    session: &'a Session,
    program: &'a Program,
    blocked: Blocked,
    number: usize,
    transaction: usize,
    next: usize,
    running: Option<(&'a Statement, String, Pending)>,
    variables: BTreeMap<&'a str, String>,
    /// Of each transaction so far.
    answers: Vec<String>,
    conflicts: usize,
    retries: usize,
    waits: Vec<usize>,
    guesses: Vec<usize>,
    /// The transactions that have taken the session's advisory lock, or tried to.
    lockers: BTreeSet<usize>,
}

impl<'a> Client<'a> {
    fn new(lane: &'a Lane, number: usize, program: &'a Program, blocked: Blocked) -> Self {
        let (name, session) = (["ann", "bob"][number], &lane.clients[number]);
        Self {
            name,
            lane,
            session,
            program,
            blocked,
            number,
            transaction: 0,
            next: 0,
            running: None,
            variables: [("me", format!("'{name}'")), ("lock", lane.number.to_string())].into(),
            answers: vec![String::new(); program.transactions.len()],
            conflicts: 0,
            retries: 0,
            waits: Vec::new(),
            guesses: Vec::new(),
            lockers: BTreeSet::new(),
        }
    }

    fn is_done(&self) -> bool {
        self.transaction == self.program.transactions.len()
    }

    /// Returns whether a transaction has ended.
    fn take_turn(&mut self, story: &mut Vec<String>) -> bool {
        let before = (self.transaction, self.retries);
        if self.running.as_ref().is_some_and(|(_, _, pending)| !pending.is_answered()) {
            std::thread::sleep(Duration::from_millis(1));
            return false;
        }
        self.finish_statement(story);
        while !self.is_done() {
            let statement = &self.program.transactions[self.transaction][self.next];
            self.send(statement);
            self.finish_statement(story);
            if let Some((_, sql, _)) = &self.running {
                story.push(format!("{}: {sql}  -- waits", self.name));
            }
            if statement.takes_a_turn() || self.running.is_some() {
                break;
            }
        }
        before != (self.transaction, self.retries)
    }

    fn send(&mut self, statement: &'a Statement) {
        let is_true = |name: &str| !["'f'", "NULL"].contains(&self.variables[name].as_str());
        if statement.condition.as_ref().is_some_and(|(name, truth)| is_true(name) != *truth) {
            self.next += 1;
            if self.next == self.program.transactions[self.transaction].len() {
                self.end_transaction();
            }
            return;
        }
        let paste = |sql: String, (name, value): (&&str, &String)| {
            sql.replace(&format!("{{{name}}}"), value)
        };
        let mut sql = self.variables.iter().fold(statement.sql.clone(), paste);
        if statement.is_tried {
            sql = format!("SAVEPOINT attempt; {sql}; RELEASE attempt");
        }
        if sql.contains("advisory_lock") || sql.contains("lock_and") {
            self.lockers.insert(self.transaction);
        }
        let pending = self.session.send(&sql);
        self.running = Some((statement, sql, pending));
    }

    /// Waits until the running statement, if there is one, ends or is blocked.
    fn finish_statement(&mut self, story: &mut Vec<String>) {
        let (began, mut asked) = (Instant::now(), Instant::now());
        while self.running.as_ref().is_some_and(|(_, _, pending)| !pending.is_answered()) {
            std::thread::sleep(Duration::from_micros(200));
            let is_blocked = match self.blocked {
                Blocked::Ask => self.lane.is_blocked(self.number).unwrap(),
                Blocked::After(_) if asked.elapsed() < ASK_PERIOD => false,
                // A member that cannot answer leaves it to a guess.
                Blocked::After(_) if self.lane.is_blocked(self.number) == Ok(true) => true,
                Blocked::After(patience) => {
                    asked = Instant::now();
                    let is_guessed = began.elapsed() > patience;
                    self.guesses.extend(is_guessed.then_some(story.len()));
                    is_guessed
                }
            };
            if is_blocked {
                return self.waits.push(story.len());
            }
        }
        if let Some((statement, sql, pending)) = self.running.take() {
            let answer = pending.wait();
            let shown = answer.as_ref().map_err(|it| format!("{} {}", it.code, it.message));
            story.push(format!("{}: {sql}  -- {shown:?}", self.name));
            self.conclude(statement, answer, story);
        }
    }

    fn conclude(
        &mut self,
        statement: &'a Statement,
        mut answer: Result<Vec<String>, SqlError>,
        story: &[String],
    ) {
        if statement.is_tried {
            answer = match answer {
                Ok(_) => Ok(vec!["t".into()]),
                // A deadlock may be swallowed in PostgreSQL too, but its victim is a matter of timing.
                Err(error) if error.code == "40P01" => Err(error),
                Err(error) => match self.session.try_run("ROLLBACK TO attempt; RELEASE attempt") {
                    Ok(_) => Ok(vec!["f".into()]),
                    Err(_) => Err(error),
                },
            };
        }
        let mut rows = match answer {
            Ok(rows) => rows,
            Err(error) => return self.fail(error, story),
        };
        if let Some(target) = &statement.target {
            let value = rows.last().filter(|it| *it != "NULL");
            self.variables.insert(target, value.map_or("NULL".into(), |it| format!("'{it}'")));
        }
        // Rows lie in other places on a group, and so may come in another order.
        rows.sort();
        self.answers[self.transaction] += &format!("{rows:?}");
        self.next += 1;
        if self.next == self.program.transactions[self.transaction].len() {
            self.end_transaction();
        }
    }

    fn fail(&mut self, error: SqlError, story: &[String]) {
        self.session.run("ROLLBACK");
        // An application gives a session's lock back on its way out of the code that took it.
        if self.lockers.contains(&self.transaction) {
            self.session.run("SELECT pg_advisory_unlock_all()");
        }
        if CONFLICTS.contains(&error.code.as_str()) {
            self.conflicts += usize::from(error.code == "40001");
            self.retries += 1;
            assert!(self.retries < ATTEMPTS_MAX, "it never commits:\n{}", story.join("\n"));
            self.answers[self.transaction].clear();
            self.next = 0;
        } else {
            self.answers[self.transaction] = error.code;
            self.transaction = self.program.transactions.len();
        }
    }

    fn end_transaction(&mut self) {
        (self.transaction, self.next) = (self.transaction + 1, 0);
    }

    /// The last says whether the session was left with its lock.
    fn into_answers(mut self) -> Vec<String> {
        if !self.lockers.is_empty() {
            let lock = self.lane.number;
            let unlock = format!("SELECT pg_advisory_unlock({lock}), pg_advisory_unlock_all()");
            self.answers.push(self.session.value(&unlock));
        }
        self.answers
    }
}
