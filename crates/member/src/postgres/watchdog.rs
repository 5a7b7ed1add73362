//! Notices a PostgreSQL that runs but does not answer.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{sleep, timeout};

use super::Postgres;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A query on an open connection is nearly free. A knock tries the postmaster, and costs a fork.
const QUERIES_PER_KNOCK: u32 = 5;

/// A request for TLS, which is turned down before the new backend has done any work.
const KNOCK: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];

/// Silent intervals before the member reports itself not ready, and before it gives up.
const SILENCES_TO_WORRY: u32 = 3;
const SILENCES_TO_GIVE_UP: u32 = 15;

/// Returns once PostgreSQL must be taken for hung. Tells `silent` when worry starts and ends.
pub async fn watch_for_hang(postgres: &Postgres, silent: impl Fn(bool)) -> String {
    let answering = async {
        let mut client: Option<tokio_postgres::Client> = None;
        loop {
            // A refusal is an answer too; a crash is noticed elsewhere.
            let _ = patiently(knock(postgres), &silent).await?;
            if client.as_ref().is_none_or(|client| client.is_closed()) {
                client = patiently(postgres.connect(), &silent).await?.ok();
            }
            for _ in 0..QUERIES_PER_KNOCK {
                sleep(PROBE_INTERVAL).await;
                if let Some(client) = &client {
                    let _ = patiently(client.batch_execute("SELECT"), &silent).await?;
                }
            }
        }
    };
    let None::<std::convert::Infallible> = answering.await;
    format!("PostgreSQL has not answered for {:?}", PROBE_INTERVAL * SILENCES_TO_GIVE_UP)
}

async fn knock(postgres: &Postgres) -> std::io::Result<u8> {
    let mut socket = UnixStream::connect(postgres.socket()).await?;
    socket.write_all(&KNOCK).await?;
    socket.read_u8().await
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
