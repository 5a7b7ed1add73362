//! Which statement a hand-off interrupts.

use crate::hooks::Utility;

pub fn around_utility(_utility: &Utility, run: impl FnOnce()) {
    run();
}
