//! A client that sends a batch as a driver would, and keeps every reply.

use std::collections::{HashMap, VecDeque};

use anyhow::{Result, anyhow};
use fallible_iterator::FallibleIterator;
use interlock_verify::Connection;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio_postgres::types::Type;

use super::case::{Batch, Between, Extended};
use super::reply::Reply;
use crate::parameters::{self, Parameter};

/// A statement's text, and the types that are declared for its parameters. 0 declares none.
type Key = (String, Vec<u32>);

#[derive(Clone)]
struct Prepared {
    name: String,
    /// Those of its parameters, as far as they are known.
    types: Vec<u32>,
}

pub struct Driver {
    connection: Connection,
    named: HashMap<Key, Prepared>,
    names_used: u32,
    /// For each ParseComplete that is due, the statement's name.
    parsing: VecDeque<String>,
    syncs_due: usize,
    /// What the last ParameterDescription said.
    described: Vec<u32>,
    replies: Vec<Reply>,
    is_idle: bool,
}

impl Driver {
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            named: HashMap::new(),
            names_used: 0,
            parsing: VecDeque::new(),
            syncs_due: 0,
            described: Vec::new(),
            replies: Vec::new(),
            is_idle: true,
        }
    }

    /// Whether it is outside a transaction block.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Returns the replies to `batch`. A connection that closes or falls silent is a reply too.
    pub fn run(&mut self, batch: &Batch) -> Vec<Reply> {
        let outcome = match batch.extended {
            Some(how) => self.pipeline(&batch.statements, how),
            None => self.query(&batch.statements.join("; ")),
        };
        self.replies.extend(outcome.err().map(|error| Reply::Lost(error.to_string())));
        // A statement whose result has changed its type must be prepared again.
        if self.replies.iter().any(|reply| reply.sqlstate() == Some("0A000")) {
            self.named.clear();
        }
        std::mem::take(&mut self.replies)
    }

    fn query(&mut self, sql: &str) -> Result<()> {
        self.connection.push_query(sql);
        self.syncs_due += 1;
        self.drain()
    }

    fn pipeline(&mut self, statements: &[String], how: Extended) -> Result<()> {
        for (at, sql) in statements.iter().enumerate() {
            let (text, parameters) = parameters::extract(sql, how.binary_parameters);
            let declare = |parameter: &Parameter| match parameter.declared_type() {
                Type::INT4 if !how.infers_types => Type::INT4.oid(),
                _ => 0,
            };
            let key = (text, parameters.iter().map(declare).collect());
            let Some(statement) =
                self.prepare(key, how.is_named, how.describes_first && at == 0)?
            else {
                return Ok(());
            };
            let returns_rows = sql.starts_with("SELECT") || sql.contains(" RETURNING ");
            let limits =
                if returns_rows && how.rows_max > 0 { &[how.rows_max, 0][..] } else { &[0] };
            self.bind(&statement, &parameters, how)?;
            for &rows_max in limits {
                frontend::execute("", rows_max, self.connection.output())?;
            }
            match how.between {
                _ if at + 1 == statements.len() => {}
                Between::Flush if !self.flush(limits.len())? => break,
                Between::Sync => self.sync(),
                Between::Flush | Between::Nothing => {}
            }
        }
        self.sync();
        self.drain()
    }

    /// Returns nothing if the server, asked to describe the statement, has refused it.
    fn prepare(&mut self, key: Key, is_named: bool, describes: bool) -> Result<Option<Prepared>> {
        if let Some(known) = self.named.get(&key).filter(|_| is_named) {
            return Ok(Some(known.clone()));
        }
        self.names_used += 1;
        let name = if is_named { format!("s{}", self.names_used) } else { String::new() };
        let mut statement = Prepared { name, types: key.1.clone() };
        frontend::parse(&statement.name, &key.0, key.1.clone(), self.connection.output())?;
        self.parsing.push_back(statement.name.clone());
        if describes {
            frontend::describe(b'S', &statement.name, self.connection.output())?;
            self.sync();
            self.drain()?;
            if self.replies.iter().any(|reply| reply.sqlstate().is_some()) {
                return Ok(None);
            }
            statement.types = std::mem::take(&mut self.described);
        }
        if is_named {
            self.named.insert(key, statement.clone());
        }
        Ok(Some(statement))
    }

    fn bind(
        &mut self,
        statement: &Prepared,
        parameters: &[Parameter],
        how: Extended,
    ) -> Result<()> {
        let encode = |(parameter, &oid): (&Parameter, &u32)| {
            let (format, bytes) = parameter.encode(&Type::from_oid(oid).unwrap_or(Type::UNKNOWN));
            (format as i16, bytes)
        };
        let (formats, values): (Vec<_>, Vec<_>) =
            parameters.iter().zip(&statement.types).map(encode).unzip();
        let output = self.connection.output();
        let put = |value: Vec<u8>, output: &mut bytes::BytesMut| {
            output.extend(value);
            Ok(IsNull::No)
        };
        frontend::bind(
            "",
            &statement.name,
            formats,
            values,
            put,
            [how.binary_results.into()],
            output,
        )
        .map_err(|_| anyhow!("the parameters do not fit a message"))?;
        if how.describes_portal {
            frontend::describe(b'P', "", output)?;
        }
        Ok(())
    }

    fn sync(&mut self) {
        self.connection.push_sync();
        self.syncs_due += 1;
    }

    /// Waits for the answers to that many Executes, and returns whether they succeeded.
    fn flush(&mut self, mut executes: usize) -> Result<bool> {
        frontend::flush(self.connection.output());
        self.connection.flush()?;
        while executes > 0 {
            match self.receive()? {
                Message::ErrorResponse(_) => return Ok(false),
                Message::CommandComplete(_)
                | Message::PortalSuspended
                | Message::EmptyQueryResponse => executes -= 1,
                _ => {}
            }
        }
        Ok(true)
    }

    /// Waits for every ReadyForQuery that is due.
    fn drain(&mut self) -> Result<()> {
        self.connection.flush()?;
        let (was_parsing, had_several_syncs) = (self.parsing.clone(), self.syncs_due > 1);
        while self.syncs_due > 0 {
            self.receive()?;
        }
        // With several Syncs, the Parses that failed need not be the last ones.
        let failed = std::mem::take(&mut self.parsing);
        let doubtful = if had_several_syncs && !failed.is_empty() { was_parsing } else { failed };
        self.named.retain(|_, statement| !doubtful.contains(&statement.name));
        Ok(())
    }

    fn receive(&mut self) -> Result<Message> {
        let message = self.connection.next_message()?;
        match &message {
            Message::ParseComplete => drop(self.parsing.pop_front()),
            Message::ParameterDescription(body) => self.described = body.parameters().collect()?,
            Message::ReadyForQuery(body) => {
                self.syncs_due = self.syncs_due.saturating_sub(1);
                self.is_idle = body.status() == b'I';
            }
            _ => {}
        }
        self.replies.push(Reply::of(&message)?);
        Ok(message)
    }
}
