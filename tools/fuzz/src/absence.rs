//! Takes a member away for a stage. It votes on none of that stage's schema changes, and has to
//! apply them all from the log when it is back.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::connection::{PATIENCE, Protocol};
use crate::log::{Log, Purpose, Statement};
use crate::target::{Member, Target};

pub const KILL: &str = "kill";
pub const START: &str = "start";

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Kills or starts the member that `session` uses, and records that. Plain PostgreSQL is left alone.
pub async fn inflict(target: &Target, session: usize, action: &str, log: &Log) -> Result<()> {
    let Some(group) = target.group.as_ref().filter(|_| target.can_spare_a_member()) else {
        return Ok(());
    };
    let id = interlock_dev::MemberId(target.member_of(session).number);
    let is_kill = action == KILL;
    let statement = Statement {
        session,
        connection: 0,
        role: String::new(),
        mode: interlock_dev::Mode::Default,
        purpose: Purpose::Absence,
        protocol: Protocol::Simple,
        sql: action.into(),
    };
    log.record(statement, async { Ok(()) }).await?;
    if is_kill { group.kill(id) } else { group.start(id) }?;
    // Sessions that began during a change of leader could rightly be left with unknown outcomes.
    for member in target.members.iter().filter(|member| !is_kill || member.number != id.0) {
        wait_until_writable(member).await?;
    }
    Ok(())
}

async fn wait_until_writable(member: &Member) -> Result<()> {
    let start = Instant::now();
    while let Err(error) = member.write().await {
        ensure!(start.elapsed() < PATIENCE, "{error:#}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
