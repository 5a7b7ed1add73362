//! One client session: it draws transactions, sends them, and carries on after any error.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Result, anyhow};
use interlock_dev::{Mode, Modes, set_locking};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::catalog::Catalog;
use crate::connection::{Connection, Failure, Format, Protocol};
use crate::generator::Generator;
use crate::grammar::Grammar;
use crate::log::{Log, Purpose, Statement};
use crate::target::{OWNER, Target};

/// The logins of the sessions, in turn. Its length shares no factor with the usual sizes of a
/// group, so each role meets several members.
const ROLES: [&str; 4] = [OWNER, OWNER, "clerk", "partner"];

/// How many statements a transaction has. None means one statement without `BEGIN`.
const LENGTHS: [Option<usize>; 8] = [None, None, None, None, Some(1), Some(2), Some(3), Some(6)];

const ALONE_LENGTH_MAX: usize = 8;

const SESSION_STATEMENT_SHARE: f64 = 0.08;
const SAVEPOINT_SHARE: f64 = 0.25;
const RECONNECT_SHARE: f64 = 0.01;

/// In a mixed run, how many stages have `interlock.locking` on for the sessions that begin in them,
/// and how many transaction blocks set `interlock.optimistic` for themselves.
const LOCKING_SHARE: f64 = 0.3;
const OWN_MODE_SHARE: f64 = 0.15;

/// How often a recent statement is sent again, so that cached plans meet changed tables.
const REPEAT_SHARE: f64 = 0.1;
const RECENT_MAX: usize = 16;

/// How often a single statement goes by one of [`EXTENDED`].
const EXTENDED_SHARE: f64 = 0.5;
const EXTENDED: [Protocol; 5] = [
    Protocol::Extended,
    Protocol::Named(Format::Text),
    Protocol::Named(Format::Binary),
    Protocol::Unnamed(Format::Text),
    Protocol::Unnamed(Format::Binary),
];

/// What all sessions of a round share.
pub struct Shared {
    pub target: Target,
    pub modes: Modes,
    pub grammar: Grammar,
    pub catalog: Catalog,
    pub log: Log,
}

/// A stretch of a round, after which the sessions pause for the oracle.
pub struct Stage {
    pub statements_left: AtomicI64,
    pub schema_change_share: f64,
    pub focus: u64,
}

pub struct Session<'a> {
    shared: &'a Shared,
    number: usize,
    random: StdRng,
    connection: Option<Connection>,
    /// What the connection asked for.
    mode: Mode,
    connections_opened: u64,
    recent: VecDeque<(String, Protocol)>,
    has_changed_schema: bool,
}

impl<'a> Session<'a> {
    pub fn new(shared: &'a Shared, number: usize, seed: u64) -> Self {
        Self {
            shared,
            number,
            random: StdRng::seed_from_u64(seed),
            connection: None,
            mode: Mode::Default,
            connections_opened: 0,
            recent: VecDeque::new(),
            has_changed_schema: false,
        }
    }

    /// Runs transactions until the stage's budget is spent. Fails if it cannot log in.
    pub async fn work(&mut self, stage: &Stage) -> Result<()> {
        while stage.statements_left.load(Ordering::Relaxed) > 0 {
            self.stay_connected().await?;
            match *LENGTHS.choose(&mut self.random).expect("it is not empty") {
                None => drop(self.step(stage, "lone_rows").await),
                Some(length) => self.transaction(stage, length, Protocol::Simple).await,
            }
            self.note_schema_changes().await;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Like [`Self::work`] while all other sessions are idle, so that each commit can be checked.
    pub async fn work_alone(&mut self, stage: &Stage) -> Result<()> {
        // A new connection's first transaction sees all that the others have committed.
        self.disconnect();
        while stage.statements_left.load(Ordering::Relaxed) > 0 {
            self.stay_connected().await?;
            let length = self.random.random_range(1..=ALONE_LENGTH_MAX);
            self.transaction(stage, length, Protocol::Compared).await;
            self.note_schema_changes().await;
        }
        Ok(())
    }

    /// Whether it uses the same member as session `other`.
    pub fn shares_member_with(&self, other: usize) -> bool {
        let target = &self.shared.target;
        target.member_of(self.number).number == target.member_of(other).number
    }

    pub fn disconnect(&mut self) {
        self.connection = None;
    }

    async fn stay_connected(&mut self) -> Result<()> {
        let is_lost = self.connection.as_ref().is_none_or(Connection::is_closed);
        if is_lost || self.random.random_bool(RECONNECT_SHARE) {
            let member = self.shared.target.member_of(self.number);
            self.mode = self.shared.modes.draw(&mut self.random);
            self.connection = Some(member.session(self.role(), self.mode, "").await?);
            self.connections_opened += 1;
        }
        Ok(())
    }

    async fn note_schema_changes(&mut self) {
        if std::mem::take(&mut self.has_changed_schema) {
            // An old picture only makes more statements fail.
            drop(self.shared.catalog.refresh().await);
        }
    }

    /// Sets `interlock.locking` for a stage, by a statement that a replay sends too. This must be a
    /// session of the database's owner.
    pub async fn choose_locking(&mut self) -> Result<()> {
        let is_on = match self.shared.modes {
            _ if self.shared.target.group.is_none() => return Ok(()),
            Modes::Mixed => self.random.random_bool(LOCKING_SHARE),
            Modes::Only(Mode::Locking) => true,
            Modes::Only(_) => return Ok(()),
        };
        // The old connection may have taken another role, and the new one keeps the old setting.
        self.disconnect();
        self.stay_connected().await?;
        let sent = self.send(Purpose::Control, Protocol::Simple, &set_locking(is_on)).await;
        self.disconnect();
        sent.map_err(|failure| anyhow!("could not set interlock.locking: {}", failure.message))
    }

    /// Builds tables and what they need, before other sessions begin.
    pub async fn furnish(&mut self, stage: &Stage) -> Result<()> {
        self.stay_connected().await?;
        for rule in ["furnish_types", "furnish_types", "furnish_tables", "furnish_tables"] {
            self.shared.catalog.refresh().await?;
            for sql in self.draw(rule, stage) {
                stage.statements_left.fetch_sub(1, Ordering::Relaxed);
                drop(self.send(Purpose::SchemaChange, Protocol::Simple, &sql).await);
            }
        }
        self.shared.catalog.refresh().await
    }

    fn role(&self) -> &'static str {
        ROLES[self.number % ROLES.len()]
    }

    async fn transaction(&mut self, stage: &Stage, length: usize, commit: Protocol) {
        if self.try_transaction(stage, length, commit).await.is_err() {
            drop(self.control("ROLLBACK").await);
        }
    }

    async fn try_transaction(
        &mut self,
        stage: &Stage,
        length: usize,
        commit: Protocol,
    ) -> Result<(), Failure> {
        let begin = self.draw("begin", stage).concat();
        self.control(&begin).await?;
        if self.shared.modes == Modes::Mixed && self.random.random_bool(OWN_MODE_SHARE) {
            let is_on = self.mode != Mode::Optimistic;
            self.control(&format!("SET LOCAL interlock.optimistic = {is_on}")).await?;
        }
        for _ in 0..length {
            // A checked commit is costly, so it should not be lost to one failing statement.
            let share =
                if commit == Protocol::Compared { 1.0 - SAVEPOINT_SHARE } else { SAVEPOINT_SHARE };
            if !self.random.random_bool(share) {
                self.step(stage, "rows").await?;
                continue;
            }
            self.control("SAVEPOINT s").await?;
            let outcome = self.step(stage, "rows").await;
            match self.random.random_range(0..5) {
                1 | 2 if outcome.is_ok() => self.control("RELEASE s").await?,
                3 | 4 if outcome.is_ok() => {}
                _ => self.control("ROLLBACK TO s").await?,
            }
        }
        if commit == Protocol::Compared {
            return self.send(Purpose::Commit, commit, "COMMIT").await;
        }
        let end = self.draw("commit", stage).concat();
        let purpose = if end == "ROLLBACK" { Purpose::Control } else { Purpose::Commit };
        let protocol = self.draw_protocol(&end);
        self.send(purpose, protocol, &end).await
    }

    /// Draws one alternative of the grammar, and sends its statements until one fails.
    async fn step(&mut self, stage: &Stage, rows_rule: &str) -> Result<(), Failure> {
        let (purpose, rule) = if self.random.random_bool(SESSION_STATEMENT_SHARE) {
            (Purpose::Session, "session")
        } else if self.random.random_bool(stage.schema_change_share) {
            (Purpose::SchemaChange, "schema_change")
        } else {
            (Purpose::Rows, rows_rule)
        };
        let is_repeat = purpose == Purpose::Rows && self.random.random_bool(REPEAT_SHARE);
        let repeated = self.recent.make_contiguous().choose(&mut self.random).filter(|_| is_repeat);
        let (statements, former_protocol) = match repeated {
            Some((sql, protocol)) => (vec![sql.clone()], Some(*protocol)),
            None => (self.draw(rule, stage), None),
        };
        for sql in &statements {
            stage.statements_left.fetch_sub(1, Ordering::Relaxed);
            let protocol = former_protocol.unwrap_or_else(|| self.draw_protocol(sql));
            self.send(purpose, protocol, sql).await?;
            self.has_changed_schema |= purpose == Purpose::SchemaChange;
            let is_prepared = matches!(protocol, Protocol::Extended | Protocol::Named(_));
            if purpose == Purpose::Rows && is_prepared && statements.len() == 1 {
                self.recent.push_front((sql.clone(), protocol));
                self.recent.truncate(RECENT_MAX);
            }
        }
        Ok(())
    }

    fn draw_protocol(&mut self, sql: &str) -> Protocol {
        let is_single = !sql.contains("; ") || sql.starts_with("DO ") && sql.ends_with("$do$");
        match is_single && self.random.random_bool(EXTENDED_SHARE) {
            true => *EXTENDED.choose(&mut self.random).expect("it is not empty"),
            false => Protocol::Simple,
        }
    }

    fn draw(&mut self, rule: &str, stage: &Stage) -> Vec<String> {
        let mut generator = Generator {
            grammar: &self.shared.grammar,
            catalog: &self.shared.catalog.objects(),
            role: self.role(),
            random: &mut self.random,
            focus: stage.focus,
        };
        generator.statements(rule)
    }

    async fn control(&mut self, sql: &str) -> Result<(), Failure> {
        let protocol = self.draw_protocol(sql);
        self.send(Purpose::Control, protocol, sql).await
    }

    async fn send(
        &mut self,
        purpose: Purpose,
        protocol: Protocol,
        sql: &str,
    ) -> Result<(), Failure> {
        let statement = Statement {
            session: self.number,
            connection: self.connections_opened,
            role: self.role().into(),
            mode: self.mode,
            purpose,
            protocol,
            sql: sql.into(),
        };
        let Some(connection) = &mut self.connection else {
            return Err(Failure { code: Failure::CLOSED.into(), message: "not sent".into() });
        };
        let outcome = self.shared.log.record(statement, connection.run(sql, protocol)).await;
        if connection.is_closed() {
            self.connection = None;
        }
        outcome
    }
}
