//! Writes the lines of `log_lock_waits` for the group's locks, of which PostgreSQL knows nothing. A line of PostgreSQL's own
//! names a pooled backend, so it gets a second one that names the clients.
//!
//! One look at `interlock.lock_waits` serves all waits that have become long meanwhile.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use interlock_link::{Answer, SessionAsk};
use interlock_replicator::LongWait;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_postgres::Error;
use tokio_postgres::types::Type;

use crate::error::failed;
use crate::member::Member;

/// A look has the lock manager list its whole table, so a crowd of waiters must not cause many.
const PAUSE: Duration = Duration::from_millis(250);

/// Waits that may be queued for a look. Further ones are not logged.
const UNSEEN_MAX: usize = 4096;

const LOOK_TIME_MAX: Duration = Duration::from_secs(30);

/// For each waiter among `$1`: what it wants, and who is in its way. JSON keeps a client's text on its line.
const DESCRIBE: &str = "
    SELECT pid, min(concat('lock \"', mode, '\"', ' on table ' || to_json(table_name))),
        concat('blocked by ', string_agg(concat(
            coalesce('process ' || blocking_pid, 'a process'), ' on member ', blocking_member_id,
            ', ' || blocking_state, ', transaction age ' || date_trunc('second', blocking_transaction_age),
            ', statement ' || to_json(nullif(blocking_query, ''))), ', and by '),
            '; its own statement is ' || to_json(nullif(min(query), '')))
    FROM interlock.lock_waits WHERE pid = ANY ($1) GROUP BY pid";

/// The waits that have yet to be looked into.
pub struct LongWaits {
    pub sender: mpsc::Sender<LongWait>,
    unseen: Mutex<mpsc::Receiver<LongWait>>,
}

impl Default for LongWaits {
    fn default() -> Self {
        let (sender, unseen) = mpsc::channel(UNSEEN_MAX);
        Self { sender, unseen: Mutex::new(unseen) }
    }
}

impl LongWaits {
    /// Takes in a line that PostgreSQL has printed. It reports the end of such a wait itself.
    pub fn note_line(&self, line: &str) {
        let read = || {
            let (process, rest) =
                line.strip_prefix("LOG:  process ")?.split_once(" still waiting for ")?;
            let (millis, _) = rest.rsplit_once(" after ")?.1.split_once('.')?;
            let so_far = Duration::from_millis(millis.parse().ok()?);
            Some(LongWait { process: process.parse().ok()?, so_far, granted: oneshot::channel().1 })
        };
        let _ = read().map(|wait| self.sender.try_send(wait));
    }
}

pub async fn keep_logging(member: &Member) -> Infallible {
    let mut unseen = member.postgres.long_waits.unseen.lock().await;
    let mut grants = FuturesUnordered::new();
    loop {
        let mut waits = Vec::new();
        tokio::select! {
            _ = unseen.recv_many(&mut waits, UNSEEN_MAX) => {}
            Some(()) = grants.next() => continue,
        }
        let waits = by_client(member, waits).await;
        let pids = Vec::from_iter(waits.iter().map(|it| it.0));
        let described = timeout(LOOK_TIME_MAX, describe(member, &pids)).await;
        let described = described.unwrap_or(Ok(HashMap::new())).unwrap_or_else(|error| {
            tracing::warn!("{}", failed("find out who holds a lock")(error));
            HashMap::new()
        });
        for (pid, LongWait { so_far, granted, .. }) in waits {
            let (lock, blockers) = described.get(&pid).cloned().unzip();
            let lock = lock.unwrap_or_else(|| "a lock".into());
            let blockers = blockers.map(|it| format!("; {it}")).unwrap_or_default();
            let waited = millis(so_far);
            tracing::info!("process {pid} still waiting for {lock} after {waited}{blockers}");
            grants.push(async move {
                if let Ok(waited) = granted.await {
                    tracing::info!("process {pid} acquired {lock} after {}", millis(waited));
                }
            });
        }
        sleep(PAUSE).await;
    }
}

/// Pairs each wait with the pid by which users know its client.
async fn by_client(member: &Member, waits: Vec<LongWait>) -> Vec<(i32, LongWait)> {
    let mut paired = Vec::new();
    for wait in waits {
        let pid = match member.gateway.clone().answer(SessionAsk::HolderOf(wait.process)).await {
            Answer::Holder(Some(client)) => client.get(),
            _ => wait.process,
        };
        paired.push((pid, wait));
    }
    paired
}

async fn describe(member: &Member, pids: &[i32]) -> Result<HashMap<i32, (String, String)>, Error> {
    let client = member.log_in("interlock lock waits", "local").await?;
    let rows = client.query_typed(DESCRIBE, &[(&pids, Type::INT4_ARRAY)]).await?;
    rows.iter().map(|row| Ok((row.try_get(0)?, (row.try_get(1)?, row.try_get(2)?)))).collect()
}

fn millis(time: Duration) -> String {
    format!("{:.3} ms", time.as_secs_f64() * 1000.0)
}
