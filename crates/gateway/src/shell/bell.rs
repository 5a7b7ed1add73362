//! Tells a task whether it was woken by one group of the things that it waits for.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Wake, Waker};

/// A waker that remembers having been used.
pub struct Bell {
    clapper: Arc<Clapper>,
    waker: Waker,
}

struct Clapper {
    has_rung: AtomicBool,
    task: Waker,
}

impl Wake for Clapper {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_rung.store(true, Release);
        self.task.wake_by_ref();
    }
}

impl Bell {
    pub fn new(task: Waker) -> Self {
        let clapper = Arc::new(Clapper { has_rung: AtomicBool::new(false), task });
        Self { waker: clapper.clone().into(), clapper }
    }

    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Whether it has rung since this was last asked.
    pub fn take_has_rung(&self) -> bool {
        let has_rung = &self.clapper.has_rung;
        has_rung.load(Acquire) && has_rung.swap(false, Acquire)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_wakes_its_task_and_tells_of_that_once() {
        let task = Bell::new(Waker::noop().clone());
        let bell = Bell::new(task.waker().clone());
        task.waker().wake_by_ref();
        assert!(task.take_has_rung() && !bell.take_has_rung());
        bell.waker().wake_by_ref();
        assert!(task.take_has_rung() && bell.take_has_rung());
        assert!(!bell.take_has_rung());
    }
}
