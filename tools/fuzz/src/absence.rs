//! Takes a member away for a stage. It votes on none of that stage's schema changes, and has to
//! apply them all from the log when it is back.

use anyhow::{Context, Result};

use crate::connection::{PATIENCE, Protocol};
use crate::log::{Log, Purpose, Statement};
use crate::target::Target;

pub const KILL: &str = "kill";
pub const START: &str = "start";

/// Kills or starts the member that `session` uses, and records that. Plain PostgreSQL is left alone.
pub async fn inflict(target: &Target, session: usize, action: &str, log: &Log) -> Result<()> {
    let Some(group) = target.group.clone().filter(|_| target.can_spare_a_member()) else {
        return Ok(());
    };
    let id = interlock_dev::MemberId(target.member_of(session).number);
    let is_kill = action == KILL;
    let statement = Statement {
        session,
        connection: 0,
        role: String::new(),
        purpose: Purpose::Absence,
        protocol: Protocol::Simple,
        sql: action.into(),
    };
    log.record(statement, async { Ok(()) }).await?;
    let fault = tokio::task::spawn_blocking(move || {
        if is_kill {
            group.kill(id)?;
            // A commit in flight at a change of leader could rightly have an unknown outcome.
            let others = Vec::from_iter(group.members().into_iter().filter(|&other| other != id));
            interlock_dev::wait_until(PATIENCE, || Ok(group.leader()?.is_some()))?;
            group.wait_online(&others, PATIENCE)
        } else {
            group.start(id)?;
            group.wait_online(&[id], PATIENCE)
        }
    });
    fault.await?.with_context(|| format!("could not {action} member {id}"))
}
