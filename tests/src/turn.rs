//! Bounds how many tests run members at once.

use std::cell::Cell;

use parking_lot::{Condvar, Mutex};

/// However many cores there are, the members of all groups flush to one disk.
const TESTS_AT_ONCE_MAX: usize = 12;

static TESTS_RUNNING: Mutex<usize> = Mutex::new(0);
static TEST_ENDED: Condvar = Condvar::new();

thread_local! {
    /// A test's second group must not wait, or tests could all be waiting for each other.
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
}

/// The right to run members. A [`crate::Group`] and a [`crate::Machine`] each have it. A test that
/// has a program start a group takes it first.
pub struct Turn {
    is_first_of_its_test: bool,
}

impl Turn {
    #[must_use]
    pub fn wait() -> Self {
        let is_first_of_its_test = !HAS_TURN.replace(true);
        if is_first_of_its_test {
            let mut running = TESTS_RUNNING.lock();
            TEST_ENDED.wait_while(&mut running, |running| *running >= TESTS_AT_ONCE_MAX);
            *running += 1;
        }
        Self { is_first_of_its_test }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_first_of_its_test {
            HAS_TURN.set(false);
            *TESTS_RUNNING.lock() -= 1;
            TEST_ENDED.notify_one();
        }
    }
}
