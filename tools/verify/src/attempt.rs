//! Runs one planned transaction on a connection, and notes what came back.

use crate::connection::{Completed, Connection, Reply};
use crate::history::{Ending, Micros, RoundTrip, Serial, ServerError, Shape, Step};
use crate::plan::{Finish, Plan};
use crate::sql::{self, Command};

const NAME: &str = "SELECT interlock.transaction_id()";

pub struct Attempt {
    pub steps: Vec<Step>,
    pub ending: Ending,
    /// Its transaction id, if it got one.
    pub name: Option<String>,
    /// Whether the connection is idle and can be used again.
    pub is_idle: bool,
}

/// `before_commit` is given the transaction's id, if it has one, just before COMMIT is sent.
pub fn run(
    connection: &mut Connection,
    plan: &Plan,
    serial: Serial,
    now: impl Fn() -> Micros,
    before_commit: impl Fn(&str),
) -> Attempt {
    let mut attempt = Attempt {
        steps: plan.statements.iter().copied().map(Step::unanswered).collect(),
        ending: Ending::Failed { error: None, commit_sent: true },
        name: None,
        is_idle: false,
    };
    let commands = commands(plan, serial);
    let per_round_trip = if plan.shape == Shape::Interactive { 1 } else { commands.len() };
    let mut round_trips = commands.chunks(per_round_trip).peekable();
    while let Some(commands) = round_trips.next() {
        let is_last = round_trips.peek().is_none();
        push(connection, plan.shape, commands);
        if is_last {
            attempt.name.as_deref().inspect(|name| before_commit(name));
            if plan.finish == Finish::HangUp {
                let _ = connection.flush();
                break;
            }
        }

        let (sent, reply) = (now(), connection.exchange());
        let time = RoundTrip { sent, answered: now() };
        let error = attempt.absorb(commands, &reply, is_last).err().or(reply.error);
        for step in attempt.steps.iter_mut().filter(|step| step.seen.is_some()) {
            step.time.get_or_insert(time);
        }
        // A COMMIT's tag is an acknowledgement, whatever becomes of the connection after it.
        let is_committed = reply.completed.last().is_some_and(|last| last.tag == "COMMIT");
        if !is_committed && (error.is_some() || reply.status.is_none())
            || error.as_ref().is_some_and(|error| !error.is_farewell())
        {
            let commit_sent = is_last && plan.finish == Finish::Commit;
            attempt.ending = Ending::Failed { error, commit_sent };
            attempt.is_idle =
                reply.status.is_some_and(|s| s == b'I' || connection.query("ROLLBACK").is_ok());
            break;
        }
        if is_last {
            let rolled_back = plan.finish == Finish::RollBack;
            attempt.ending = if rolled_back { Ending::RolledBack } else { Ending::Acknowledged };
            attempt.is_idle = reply.status.is_some();
        }
    }
    attempt
}

fn commands(plan: &Plan, serial: Serial) -> Vec<Command> {
    let mut commands: Vec<Command> = (plan.statements.iter().enumerate())
        .flat_map(|(step, &statement)| sql::commands(statement, serial, step))
        .collect();
    if plan.takes_name {
        commands.insert(serial as usize % (commands.len() + 1), Command::plain(NAME));
    }
    if plan.synchronizes {
        commands.insert(0, Command::plain("SET LOCAL interlock.consistency = 'synchronized'"));
    }
    if plan.shape != Shape::Implicit {
        let end = if plan.finish == Finish::RollBack { "ROLLBACK" } else { "COMMIT" };
        commands.insert(0, Command::plain("BEGIN"));
        commands.push(Command::plain(end));
    }
    commands
}

fn push(connection: &mut Connection, shape: Shape, commands: &[Command]) {
    if shape == Shape::Script {
        let texts: Vec<String> = commands.iter().map(Command::literal).collect();
        return connection.push_query(&texts.join("; "));
    }
    for command in commands {
        connection.push_execute(&command.text, &command.parameters);
    }
    connection.push_sync();
}

impl Attempt {
    /// Fails, with an error of its own making, if no PostgreSQL would have replied like this.
    fn absorb(
        &mut self,
        sent: &[Command],
        reply: &Reply,
        is_last: bool,
    ) -> Result<(), ServerError> {
        let malformed = || ServerError {
            code: "malformed reply".to_owned(),
            message: format!("{reply:?}"),
            fatal: false,
        };
        for (command, completed) in sent.iter().zip(&reply.completed) {
            self.absorb_result(command, completed).ok_or_else(malformed)?;
        }
        let is_sound = match (&reply.error, reply.status) {
            (None, Some(status)) => {
                reply.completed.len() == sent.len() && status == if is_last { b'I' } else { b'T' }
            }
            _ => reply.completed.len() <= sent.len(),
        };
        if is_sound { Ok(()) } else { Err(malformed()) }
    }

    fn absorb_result(&mut self, command: &Command, completed: &Completed) -> Option<()> {
        if let Some(step) = command.step {
            sql::record_result(&mut self.steps[step], completed).ok()?;
        } else if command.text == NAME {
            self.name = Some(completed.rows.first()?.first()?.clone());
        } else if command.text.split(' ').next() != completed.tag.split(' ').next() {
            return None;
        }
        Some(())
    }
}
