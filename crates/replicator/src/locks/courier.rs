//! Sends as one note all that a thread's tasks have asked of the lock manager in one turn of its loop.
//!
//! A note costs a wakeup and a system call at each end, and a request within it next to nothing.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::Weak;
use std::task::{Poll, Waker};

use crate::locks::Locks;

struct Courier {
    task: Waker,
    /// The proxy that has messages to send.
    due: Option<Weak<Locks>>,
}

thread_local!(static COURIER: RefCell<Option<Courier>> = const { RefCell::new(None) });

/// Batches the lock requests of this thread, whose runtime must have no other. It never returns, and
/// must not be dropped while the thread goes on.
pub async fn batch_lock_requests() {
    poll_fn(|cx| {
        let last = COURIER.replace(Some(Courier { task: cx.waker().clone(), due: None }));
        last.and_then(|it| it.due?.upgrade()).inspect(|locks| locks.send_notes());
        Poll::Pending
    })
    .await
}

/// Leaves the proxy's notes to this thread's courier, which runs after the tasks that are ready now.
/// Returns false if the caller must send them.
pub fn take_notes_of(locks: &Weak<Locks>) -> bool {
    let take = |courier: &mut Courier| {
        let due = courier.due.get_or_insert_with(|| {
            courier.task.wake_by_ref();
            locks.clone()
        });
        due.ptr_eq(locks)
    };
    COURIER.try_with(|it| it.borrow_mut().as_mut().is_some_and(take)).unwrap_or(false)
}
