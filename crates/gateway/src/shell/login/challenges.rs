//! Limits how many passwords one host is asked to stretch at once.
//!
//! SCRAM costs a client 5 to 20 ms of processor time. A host that gets a thousand challenges together
//! answers them all at the end, when all have timed out, and then starts again. Challenged in turn, its
//! clients get in one after another, and those that time out have spent nothing. See `journal/login-bursts.md`.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::pin::pin;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tokio::sync::Semaphore;
use tokio::time::timeout;

const UNANSWERED_MAX: usize = 32;

/// No login waits longer for its turn, or keeps it longer. So those who never answer keep nobody out.
const WAIT_MAX: Duration = Duration::from_millis(900);

/// Hosts whose addresses hash alike share their turns.
pub struct Challenges([Semaphore; 251]);

impl Default for Challenges {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Semaphore::new(UNANSWERED_MAX)))
    }
}

impl Challenges {
    /// Runs `exchange`, which sends a challenge and reads its answer, in this host's turn.
    pub async fn in_turn<T>(&self, host: IpAddr, exchange: impl Future<Output = T>) -> T {
        let turns = &self.0[FxBuildHasher.hash_one(host) as usize % self.0.len()];
        let mut exchange = pin!(exchange);
        if let Ok(_turn) = timeout(WAIT_MAX, turns.acquire()).await
            && let Ok(answer) = timeout(WAIT_MAX, &mut exchange).await
        {
            return answer;
        }
        exchange.await
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::task::{Context, Waker};

    use super::*;

    #[tokio::test]
    async fn a_host_takes_turns_and_silence_keeps_nobody_out() {
        let (challenges, cx) = (Challenges::default(), &mut Context::from_waker(Waker::noop()));
        let [busy, other] = [1, 2].map(|it| IpAddr::from([10, 0, 0, it]));
        let login = |host| Box::pin(challenges.in_turn(host, async {}));
        let silence = |_| Box::pin(challenges.in_turn(busy, pending::<()>()));
        let mut silent: Vec<_> = (0..UNANSWERED_MAX).map(silence).collect();
        assert!(silent.iter_mut().all(|it| it.as_mut().poll(cx).is_pending()));
        assert!(login(other).as_mut().poll(cx).is_ready());
        let mut late = login(busy);
        assert!(late.as_mut().poll(cx).is_pending());
        late.await;
        silent.pop();
        assert!(login(busy).as_mut().poll(cx).is_ready());
    }
}
