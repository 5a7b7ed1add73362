//! Takes the writers that are sure to lose out of a row's queue, all at once. `../hot/README.md` has the argument.

use std::pin::Pin;
use std::task::{Context, Poll};

use interlock_writeset::Key;

use super::client::Client;

/// Ends with the row at which the running statement has lost.
pub type Overtaking = Pin<Box<dyn Future<Output = Key>>>;

impl Client<'_> {
    /// Watches the waits of the process with this id, which runs the client's transaction.
    pub(super) fn watch_for_overtaking(&mut self, pid: Option<i32>) {
        // With locking the second writer commits too. A convoy has a time limit of its own.
        let may_lose =
            !self.conversation.session().locking && self.seat.mailbox.pid.get().is_some();
        self.overtaking = pid.filter(|_| may_lose).map(|pid| {
            let attachment = self.attachment.clone();
            Box::pin(async move { attachment.replicator.fail_when_overtaken(pid).await }) as _
        });
        self.heed_overtaking();
    }

    pub(super) fn heed_overtaking(&mut self) {
        let cx = &mut Context::from_waker(self.seat.mailbox.bell.waker());
        if let Some(Poll::Ready(row)) = self.overtaking.as_mut().map(|it| it.as_mut().poll(cx)) {
            self.overtaking = None;
            self.conversation.note_overtaken(row);
        }
    }
}
