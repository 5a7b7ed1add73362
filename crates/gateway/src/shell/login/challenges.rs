//! Limits how many passwords one host is asked to stretch at once.
//!
//! SCRAM costs a client 5 to 20 ms of processor time. A host that gets a thousand challenges together
//! answers them all at the end, when all have timed out, and then starts again. Challenged in turn, its
//! clients get in one after another, and those that time out have spent nothing. See `journal/login-bursts.md`.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const UNANSWERED_MAX: usize = 32;

/// No login keeps its turn longer. Nor does it wait longer for one, unless its host has meanwhile proved as many
/// passwords as it has turns. So those who never answer, or answer wrongly, keep nobody out.
const WAIT_MAX: Duration = Duration::from_millis(900);

/// Hosts whose addresses hash alike share their turns.
pub struct Challenges([Turns; 251]);

struct Turns {
    free: Semaphore,
    /// How many have ended with the right password.
    proved: AtomicUsize,
}

impl Default for Challenges {
    fn default() -> Self {
        let turns = |_| Turns { free: Semaphore::new(UNANSWERED_MAX), proved: AtomicUsize::new(0) };
        Self(std::array::from_fn(turns))
    }
}

impl Challenges {
    /// Runs `exchange`, which sends a challenge and checks its answer, in this host's turn.
    pub async fn in_turn<T, E>(
        &self,
        host: IpAddr,
        exchange: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let turns = &self.0[FxBuildHasher.hash_one(host) as usize % self.0.len()];
        let mut exchange = pin!(exchange);
        if let Some(_turn) = turns.take().await
            && let Ok(outcome) = timeout(WAIT_MAX, &mut exchange).await
        {
            turns.proved.fetch_add(outcome.is_ok().into(), Relaxed);
            return outcome;
        }
        exchange.await
    }
}

impl Turns {
    /// Waits for a turn, for as long as the queue moves.
    async fn take(&self) -> Option<SemaphorePermit<'_>> {
        let mut turn = pin!(self.free.acquire());
        loop {
            let before = self.proved.load(Relaxed);
            match timeout(WAIT_MAX, &mut turn).await {
                Ok(turn) => return turn.ok(),
                Err(_) if self.proved.load(Relaxed) - before < UNANSWERED_MAX => return None,
                Err(_) => {}
            }
        }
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
        let login = |host| Box::pin(challenges.in_turn(host, async { Ok::<(), ()>(()) }));
        let silence = |_| Box::pin(challenges.in_turn(busy, pending::<Result<(), ()>>()));
        let mut silent: Vec<_> = (0..UNANSWERED_MAX).map(silence).collect();
        assert!(silent.iter_mut().all(|it| it.as_mut().poll(cx).is_pending()));
        assert!(login(other).as_mut().poll(cx).is_ready());
        let mut late = login(busy);
        assert!(late.as_mut().poll(cx).is_pending());
        late.await.unwrap();
        silent.pop();
        assert!(login(busy).as_mut().poll(cx).is_ready());
    }

    /// Whether a login is challenged out of turn when its time is up, if one round of turns has ended so meanwhile.
    async fn goes_out_of_turn(outcome: Result<(), ()>) -> bool {
        let (challenges, cx) = (Challenges::default(), &mut Context::from_waker(Waker::noop()));
        let answers = Semaphore::new(0);
        let exchange = async || answers.acquire().await.map_err(drop).and(outcome);
        let login = |_| Box::pin(challenges.in_turn(IpAddr::from([10, 0, 0, 1]), exchange()));
        // A login that is not polled keeps its turn.
        let mut logins: Vec<_> = (0..=2 * UNANSWERED_MAX).map(login).collect();
        assert!(logins.iter_mut().all(|it| it.as_mut().poll(cx).is_pending()));
        answers.add_permits(logins.len());
        assert!(logins[..UNANSWERED_MAX].iter_mut().all(|it| it.as_mut().poll(cx).is_ready()));
        tokio::time::sleep(WAIT_MAX).await;
        logins[2 * UNANSWERED_MAX].as_mut().poll(cx).is_ready()
    }

    #[tokio::test]
    async fn a_long_burst_stays_in_turn_only_if_its_passwords_are_right() {
        assert!(!tokio::task::unconstrained(goes_out_of_turn(Ok(()))).await);
        assert!(tokio::task::unconstrained(goes_out_of_turn(Err(()))).await);
    }
}
