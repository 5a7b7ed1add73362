//! Runs a case on one target, and finds where two such runs part.

use std::fmt;

use anyhow::{Context, Result};
use interlock_dev::Mode;

use super::Tally;
use super::case::{Batch, Case, ROLES};
use super::driver::Driver;
use super::reply::{Reply, without_choice_of_plan, without_row_order};
use crate::Target;
use crate::target::OWNER;

/// Returns every row of a case's tables. Their owner may see all.
const ALL_ROWS: &str = "SELECT * FROM shop.all_rows() ORDER BY 1";

/// One thread sends for all sessions, so a statement that waits for a lock would never get it.
const IMPATIENCE: &str = "-c lock_timeout=50ms";

/// All that a target answered.
#[derive(Default)]
pub struct Transcript {
    exchanges: Vec<Exchange>,
    /// The final rows of each member.
    endings: Vec<Exchange>,
}

struct Exchange {
    transaction: usize,
    statements: Vec<String>,
    replies: Vec<Reply>,
}

/// The first batch that got different replies, with those from the first that differs.
#[derive(Debug)]
pub struct Difference {
    pub(super) transaction: usize,
    statements: Vec<String>,
    expected: Vec<Reply>,
    found: Vec<Reply>,
}

/// A case under way on one target.
pub struct Recorder<'a> {
    target: &'a Target,
    sessions: Vec<Driver>,
    transactions_run: usize,
    modes: [Mode; ROLES.len()],
    may_differ: bool,
    transcript: Transcript,
}

impl<'a> Recorder<'a> {
    /// Runs a case from its start, so that more can follow.
    pub fn after(case: &Case, target: &'a Target) -> Result<Self> {
        let mut recorder = Self::begin(target, case.modes)?;
        case.transactions.iter().for_each(|transaction| recorder.run(transaction));
        Ok(recorder)
    }

    /// Removes what the last case left, and opens new sessions.
    fn begin(target: &'a Target, modes: [Mode; ROLES.len()]) -> Result<Self> {
        let reset = target.members[0].dial(OWNER, "")?.query(include_str!("reset.sql"));
        reset.context("could not begin a case")?;
        let open = |(session, mode)| {
            let is_one_snapshot = target.group.is_none() && mode == Mode::Optimistic;
            let mode = if is_one_snapshot { Mode::RepeatableRead } else { mode };
            let impatience = if target.group.is_none() { IMPATIENCE } else { "" };
            let options = format!("{} {impatience}", mode.options());
            target.member_of(session).dial(ROLES[session], &options).map(Driver::new)
        };
        let sessions = modes.into_iter().enumerate().map(open).collect::<Result<_>>()?;
        Ok(Self {
            target,
            sessions,
            transactions_run: 0,
            modes,
            may_differ: false,
            transcript: Transcript::default(),
        })
    }

    /// Runs a transaction, and returns whether a group must answer it in the same way.
    pub fn run_and_judge(&mut self, transaction: &[Batch]) -> bool {
        self.may_differ = false;
        self.run(transaction);
        !self.may_differ
    }

    fn run(&mut self, transaction: &[Batch]) {
        transaction.iter().for_each(|batch| self.send(batch));
        for session in 0..self.sessions.len() {
            if !self.sessions[session].is_idle() {
                self.send(&Batch::simple(session, "ROLLBACK"));
            }
        }
        self.transactions_run += 1;
    }

    /// Reads the final rows of every member.
    pub fn finish(mut self) -> Result<Transcript> {
        for member in &self.target.members {
            let batch = Batch::simple(0, &format!("{ALL_ROWS} -- on member {}", member.number));
            let replies = Driver::new(member.dial(OWNER, "")?).run(&batch);
            let (transaction, statements) = (self.transactions_run, batch.statements);
            self.transcript.endings.push(Exchange { transaction, statements, replies });
        }
        Ok(self.transcript)
    }

    fn send(&mut self, batch: &Batch) {
        let replies = without_choice_of_plan(self.sessions[batch.session].run(batch));
        let replies = without_row_order(replies, batch);
        self.may_differ |= may_differ(batch, &replies, self.modes[batch.session]);
        let (transaction, statements) = (self.transactions_run, batch.statements.clone());
        self.transcript.exchanges.push(Exchange { transaction, statements, replies });
    }
}

/// Whether one session has met another's writes, or a group would run the batch twice and so skip serial numbers.
fn may_differ(batch: &Batch, replies: &[Reply], mode: Mode) -> bool {
    let mentions = |words: &[&str]| {
        batch.statements.iter().any(|sql| words.iter().any(|word| sql.contains(word)))
    };
    let draws_again_after_error = (mode != Mode::Optimistic || mentions(&["READ COMMITTED"]))
        && mentions(&["UPDATE", "DELETE"])
        && mentions(&["INSERT", "DEFAULT", "nextval"]);
    replies.iter().filter_map(Reply::sqlstate).any(|it| it == "55P03" || draws_again_after_error)
}

impl Transcript {
    pub fn of(case: &Case, target: &Target) -> Result<Self> {
        Recorder::after(case, target)?.finish()
    }

    /// Compares a group's transcript with this one, which is plain PostgreSQL's.
    pub fn difference(&self, group: &Self) -> Option<Difference> {
        let endings = self.endings.iter().cycle().zip(&group.endings);
        let mut pairs = self.exchanges.iter().zip(&group.exchanges).chain(endings);
        let (expected, found) = pairs.find(|(a, b)| a.replies != b.replies)?;
        let equal = expected.replies.iter().zip(&found.replies).take_while(|(a, b)| a == b).count();
        Some(Difference {
            transaction: found.transaction,
            statements: found.statements.clone(),
            expected: expected.replies[equal..].to_vec(),
            found: found.replies[equal..].to_vec(),
        })
    }

    pub fn add_to(&self, tally: &mut Tally) {
        for reply in self.exchanges.iter().flat_map(|exchange| &exchange.replies) {
            if let Reply::Complete(tag) = reply {
                let command = tag.split(' ').next().unwrap_or_default();
                *tally.commands.entry(command.into()).or_default() += 1;
            } else if let Some(code) = reply.sqlstate() {
                *tally.errors.entry(code.into()).or_default() += 1;
            }
            tally.rows += u64::from(matches!(reply, Reply::Row(_)));
        }
    }
}

impl Difference {
    /// Whether this could be `earlier` in a smaller case, and not one that shrinking has caused.
    pub(super) fn is_like(&self, earlier: &Self) -> bool {
        let codes = |it: &Self| {
            [&it.expected, &it.found].map(|replies| replies.first()?.sqlstate().map(String::from))
        };
        self.statements.iter().all(|sql| earlier.statements.contains(sql))
            && codes(self) == codes(earlier)
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_MAX: usize = 4;
        writeln!(f, "at: {}", self.statements.join(r" \; "))?;
        for (who, replies) in [("PostgreSQL", &self.expected), ("the group", &self.found)] {
            replies.iter().take(SHOWN_MAX).try_for_each(|it| writeln!(f, "  {who:>10}: {it:?}"))?;
        }
        Ok(())
    }
}
