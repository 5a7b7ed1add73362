//! The clients of one loop that have more work than fits into one quantum.
//!
//! They are given further quanta one at a time, and in between the loop serves whoever else is ready.
//! So a client with little to do waits for one quantum, however many others are flooding the loop.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;

use super::event_loop::Mailbox;
use super::now;

/// One huge message can make a quantum this long. The other clients then get as much time again.
const LONG_QUANTUM: Duration = Duration::from_millis(5);

/// A client's standing in the backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Backlogged {
    #[default]
    No,
    Waiting,
    Granted,
}

#[derive(Default)]
pub struct Backlog {
    /// Holds each client at most once.
    clients: RefCell<VecDeque<Rc<Mailbox>>>,
    joined: Notify,
}

impl Backlog {
    pub fn join(&self, client: &Rc<Mailbox>) {
        if client.backlogged.replace(Backlogged::Waiting) != Backlogged::Waiting {
            self.clients.borrow_mut().push_back(client.clone());
            self.joined.notify_one();
        }
    }

    /// A task for each loop.
    pub async fn serve(&self) {
        loop {
            let next = self.clients.borrow_mut().pop_front();
            let Some(client) = next else {
                self.joined.notified().await;
                continue;
            };
            client.backlogged.set(Backlogged::Granted);
            client.wake();
            // This resumes only after the loop has looked at its sockets again.
            let began = now();
            tokio::task::yield_now().await;
            let took = now() - began;
            if took > LONG_QUANTUM {
                tokio::time::sleep(took).await;
            }
        }
    }
}
