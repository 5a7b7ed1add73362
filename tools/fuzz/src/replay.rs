//! Sends the statements of a log again, in an order as close to the recorded one as a client can
//! make it: each begins when all that had ended before it began have ended again.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::sync::watch;

use crate::connection::{Connection, Failure};
use crate::log::{Entry, Log, Purpose};
use crate::target::Target;

/// So that no statement fails because its member has yet to apply what it had applied the first time.
const OPTIONS: &str = "-c interlock.consistency=synchronized";

/// How often a statement that had succeeded is sent, while other sessions make it fail.
const ATTEMPTS_MAX: usize = 3;

/// Runs `entries`, and records in `log` how they went this time.
pub async fn run(target: &Target, entries: &[Entry], log: &Log) -> Result<()> {
    let unfinished = watch::Sender::new(entries.iter().filter_map(|entry| entry.ended).collect());
    let sessions: BTreeSet<_> = entries.iter().map(|entry| entry.statement.session).collect();
    let sessions = sessions.into_iter().map(|session| {
        run_session(
            target,
            entries.iter().filter(move |e| e.statement.session == session),
            &unfinished,
            log,
        )
    });
    try_join_all(sessions).await.map(drop)
}

async fn run_session(
    target: &Target,
    entries: impl Iterator<Item = &Entry>,
    unfinished: &watch::Sender<BTreeSet<u64>>,
    log: &Log,
) -> Result<()> {
    let (mut current, mut progress) = (None, unfinished.subscribe());
    let finish =
        |entry: &Entry| unfinished.send_modify(|ends| ends.retain(|&end| Some(end) != entry.ended));
    for entry in entries {
        progress.wait_for(|ends| ends.first().is_none_or(|&end| end > entry.began)).await?;
        let statement = &entry.statement;
        if statement.purpose == Purpose::Absence {
            crate::absence::inflict(target, statement.session, &statement.sql, log).await?;
            finish(entry);
            continue;
        }
        let (_, connection) = match current.take() {
            Some((number, open)) if number == statement.connection => {
                current.insert((number, open))
            }
            _ => {
                let open = target
                    .member_of(statement.session)
                    .session(&statement.role, statement.mode, OPTIONS)
                    .await?;
                current.insert((statement.connection, open))
            }
        };
        drop(log.record(statement.clone(), run_entry(connection, entry)).await);
        if connection.is_closed() {
            current = None;
        }
        finish(entry);
    }
    Ok(())
}

/// Makes a statement that lost to another session lose again, or the two runs would drift apart.
async fn run_entry(connection: &mut Connection, entry: &Entry) -> Result<(), Failure> {
    let statement = &entry.statement;
    if let Some(lost) = entry.failure.as_ref().filter(|failure| failure.is_contention()) {
        let instead =
            if statement.purpose == Purpose::Commit { "ROLLBACK" } else { "SELECT 1 / 0" };
        drop(connection.run(instead, statement.protocol).await);
        return Err(lost.clone());
    }
    let mut outcome = connection.run(&statement.sql, statement.protocol).await;
    for _ in 1..ATTEMPTS_MAX {
        if statement.purpose.is_generated() && outcome.as_ref().is_err_and(Failure::is_contention) {
            outcome = connection.run(&statement.sql, statement.protocol).await;
        }
    }
    outcome
}
