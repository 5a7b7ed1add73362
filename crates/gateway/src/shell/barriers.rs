//! Lets all clients of a loop that need a read barrier at one moment share one.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use interlock_replicator::Unavailable;
use tokio::sync::Notify;

use super::Attachment;
use super::event_loop::EventLoop;

#[derive(Default)]
pub struct Barriers {
    /// The one that has yet to begin. Only that may be joined, since a barrier covers what was
    /// acknowledged before its beginning.
    next: RefCell<Option<Rc<Barrier>>>,
}

struct Barrier {
    attachment: Arc<Attachment>,
    outcome: OnceCell<Result<(), Unavailable>>,
    ended: Notify,
}

/// Like [`Replicator::synchronize`](interlock_replicator::Replicator::synchronize).
pub async fn pass(home: &Rc<EventLoop>, attachment: &Arc<Attachment>) -> Result<(), Unavailable> {
    let next = home.barriers.next.borrow().clone();
    let barrier = next.filter(|it| Arc::ptr_eq(&it.attachment, attachment));
    let barrier = barrier.unwrap_or_else(|| schedule(home, attachment));
    barrier.ended.notified().await;
    *barrier.outcome.get().expect("it has ended")
}

/// Makes a barrier that begins after the tasks that are ready now.
fn schedule(home: &Rc<EventLoop>, attachment: &Arc<Attachment>) -> Rc<Barrier> {
    let (outcome, ended) = Default::default();
    let barrier = Rc::new(Barrier { attachment: attachment.clone(), outcome, ended });
    home.barriers.next.replace(Some(barrier.clone()));
    let (home, own) = (home.clone(), barrier.clone());
    tokio::task::spawn_local(async move {
        home.barriers.next.take();
        let _ = own.outcome.set(own.attachment.replicator.synchronize().await);
        own.ended.notify_waiters();
    });
    barrier
}
