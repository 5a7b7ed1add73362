//! Notices the waits for the group's locks that `log_lock_waits` asks about. The member writes their lines.

use std::pin::pin;
use std::time::{Duration, Instant};

use interlock_link::LockAnswer;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// A wait that has outlasted its session's `deadlock_timeout`.
pub struct LongWait {
    /// Its backend's process id, or in a lane its client's.
    pub process: i32,
    /// How long it had lasted when it was noticed.
    pub so_far: Duration,
    /// Gets the length of the whole wait, if that ends with a grant.
    pub granted: oneshot::Receiver<Duration>,
}

/// Waits for `answer`, and reports it if that takes longer than `patience` and there is room.
pub async fn watch(
    reports: &mpsc::Sender<LongWait>,
    process: i32,
    patience: Duration,
    answer: impl Future<Output = LockAnswer>,
) -> LockAnswer {
    let (since, mut answer) = (Instant::now(), pin!(answer));
    if let Ok(answer) = timeout(patience, &mut answer).await {
        return answer;
    }
    let (tell, granted) = oneshot::channel();
    let _ = reports.try_send(LongWait { process, so_far: since.elapsed(), granted });
    let answer = answer.await;
    if matches!(answer, LockAnswer::Granted(_)) {
        let _ = tell.send(since.elapsed());
    }
    answer
}
