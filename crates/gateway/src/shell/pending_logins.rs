//! One loop's connections that have not logged in yet.
//!
//! When there are too many, the oldest is closed. Turning the newest away instead would let anyone
//! without a password keep everybody out, by holding idle sockets.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tokio::sync::oneshot;

#[derive(Default)]
pub struct PendingLogins {
    /// In order of arrival. Dropping a sender gives up that login.
    logins: RefCell<BTreeMap<u64, oneshot::Sender<()>>>,
    arrivals: Cell<u64>,
}

impl PendingLogins {
    /// Runs `login`, and returns `None` if `limit` newer ones come to be under way before it ends.
    /// The future must be run to its end.
    pub async fn run<T>(&self, limit: usize, login: impl Future<Output = T>) -> Option<T> {
        let number = self.arrivals.replace(self.arrivals.get() + 1);
        let (keep, given_up) = oneshot::channel();
        self.logins.borrow_mut().insert(number, keep);
        while self.logins.borrow().len() > limit.max(1) {
            self.logins.borrow_mut().pop_first();
        }
        let outcome = tokio::select! {
            biased;
            outcome = login => Some(outcome),
            _ = given_up => None,
        };
        self.logins.borrow_mut().remove(&number);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn a_new_login_takes_the_place_of_the_oldest_idle_one() {
        let logins = PendingLogins::default();
        let (finish, finished) = oneshot::channel();
        let outcomes = tokio::join!(
            biased;
            logins.run(2, pending::<()>()),
            logins.run(2, finished),
            logins.run(2, async { finish.send("slow") }),
        );
        assert_eq!(outcomes, (None, Some(Ok("slow")), Some(Ok(()))));
    }
}
