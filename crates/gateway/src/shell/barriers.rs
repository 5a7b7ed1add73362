//! Lets all clients of a loop that need a read barrier at one moment share one.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use interlock_replicator::Unavailable;
use tokio::sync::Notify;

use super::Attachment;
use super::event_loop::EventLoop;

/// What has become, at a barrier's end, of the commits that were acknowledged before its beginning.
#[derive(Clone, Copy)]
pub enum Depth {
    Certified,
    /// Those that changed the schema or rights are visible.
    Catalogs,
    Visible,
}

#[derive(Default)]
pub struct Barriers {
    /// Of each depth, the one that has yet to begin. Only that may be joined.
    next: [RefCell<Option<Rc<Barrier>>>; 3],
}

pub struct Barrier {
    attachment: Arc<Attachment>,
    outcome: OnceCell<Result<(), Unavailable>>,
    ended: Notify,
}

impl Barrier {
    pub async fn end(&self) -> Result<(), Unavailable> {
        if self.outcome.get().is_none() {
            self.ended.notified().await;
        }
        *self.outcome.get().expect("it has ended")
    }
}

/// A barrier that begins after the tasks that are ready now.
pub fn join(home: &Rc<EventLoop>, attachment: &Arc<Attachment>, depth: Depth) -> Rc<Barrier> {
    let next = home.barriers.next[depth as usize].borrow().clone();
    let barrier = next.filter(|it| Arc::ptr_eq(&it.attachment, attachment));
    barrier.unwrap_or_else(|| schedule(home, attachment, depth))
}

fn schedule(home: &Rc<EventLoop>, attachment: &Arc<Attachment>, depth: Depth) -> Rc<Barrier> {
    let (outcome, ended) = Default::default();
    let barrier = Rc::new(Barrier { attachment: attachment.clone(), outcome, ended });
    home.barriers.next[depth as usize].replace(Some(barrier.clone()));
    let (home, own) = (home.clone(), barrier.clone());
    tokio::task::spawn_local(async move {
        home.barriers.next[depth as usize].take();
        let replicator = &own.attachment.replicator;
        let _ = own.outcome.set(match depth {
            Depth::Certified => replicator.synchronize_log().await,
            Depth::Catalogs => replicator.synchronize_catalogs().await,
            Depth::Visible => replicator.synchronize().await,
        });
        own.ended.notify_waiters();
    });
    barrier
}
