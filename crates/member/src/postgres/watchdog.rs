//! Notices a PostgreSQL that runs but does not answer.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Postgres;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A probe on an open connection is nearly free, but only a new one tries the postmaster.
const PROBES_PER_CONNECTION: u32 = 5;

/// Silent intervals before the member reports itself not ready, and before it gives up.
const SILENCES_TO_WORRY: u32 = 3;
const SILENCES_TO_GIVE_UP: u32 = 15;

/// Returns once PostgreSQL must be taken for hung. Tells `silent` when worry starts and ends.
pub async fn watch_for_hang(postgres: &Postgres, silent: impl Fn(bool)) -> String {
    let answering = async {
        loop {
            // A refusal is an answer too; a crash is noticed elsewhere.
            let client = patiently(postgres.connect(), &silent).await?;
            for _ in 0..PROBES_PER_CONNECTION {
                sleep(PROBE_INTERVAL).await;
                if let Ok(client) = &client {
                    let _ = patiently(client.batch_execute("SELECT"), &silent).await?;
                }
            }
        }
    };
    let None::<std::convert::Infallible> = answering.await;
    format!("PostgreSQL has not answered for {:?}", PROBE_INTERVAL * SILENCES_TO_GIVE_UP)
}

/// Counts intervals and not time, so that a pause of the whole machine counts as one.
async fn patiently<T>(probe: impl Future<Output = T>, silent: &impl Fn(bool)) -> Option<T> {
    let mut probe = std::pin::pin!(probe);
    for silences in 0..SILENCES_TO_GIVE_UP {
        if silences == SILENCES_TO_WORRY {
            silent(true);
        }
        if let Ok(answer) = timeout(PROBE_INTERVAL, &mut probe).await {
            if silences >= SILENCES_TO_WORRY {
                silent(false);
            }
            return Some(answer);
        }
    }
    None
}
