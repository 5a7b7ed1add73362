//! Counts references to what a lane keeps for a transaction, so that no ending can forget to release it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;

use interlock_link::lane::{Done, SnapshotId};

/// The lane keeps a transaction's snapshot for as long as anyone has a copy of this.
pub type Snapshot = Rc<HeldSnapshot>;

pub struct HeldSnapshot {
    pub id: SnapshotId,
    /// What an ordinary backend needs to take it over.
    pub exported: Box<[u8]>,
    ledger: Rc<Ledger>,
}

/// What one lane's snapshots share with its multiplexer.
#[derive(Default)]
pub struct Ledger {
    pub unused: RefCell<Vec<SnapshotId>>,
    pub preempted: RefCell<Vec<SnapshotId>>,
    /// Of whoever writes to the lane.
    pub waker: Cell<Option<Waker>>,
}

impl Ledger {
    pub fn hold(self: &Rc<Self>, done: &Done) -> Snapshot {
        Rc::new(HeldSnapshot {
            id: done.snapshot,
            exported: done.exported.into(),
            ledger: self.clone(),
        })
    }

    pub fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl HeldSnapshot {
    pub fn is_preempted(&self) -> bool {
        self.ledger.preempted.borrow().contains(&self.id)
    }
}

impl Drop for HeldSnapshot {
    fn drop(&mut self) {
        self.ledger.unused.borrow_mut().push(self.id);
        self.ledger.wake();
    }
}
