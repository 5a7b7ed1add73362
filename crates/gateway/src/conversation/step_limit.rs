//! Bounds the work of one call to `advance`, so that a mistake in the state machine costs one client
//! its connection instead of freezing the event loop.

use super::buffers::Cursor;

/// Steps that may pass without getting further in the input. Serving a message takes a handful.
/// Going back to run a unit again does not count as getting further, so there is ample slack.
const STEPS_MAX: u32 = 1 << 20;

#[derive(Default)]
pub struct StepLimit {
    furthest: Cursor,
    steps: u32,
}

impl StepLimit {
    /// Counts a step, and says whether too many have passed since the cursor last reached new input.
    pub fn is_exceeded(&mut self, cursor: Cursor) -> bool {
        if cursor > self.furthest {
            *self = Self { furthest: cursor, steps: 0 };
        }
        self.steps += 1;
        self.steps > STEPS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn going_round_in_a_circle_is_stopped_and_going_forward_is_not() {
        let is_stopped = |place: fn(u64) -> u64| {
            let mut limit = StepLimit::default();
            (0..4 * u64::from(STEPS_MAX))
                .any(|step| limit.is_exceeded(Cursor::start_of(place(step))))
        };
        assert!(is_stopped(|step| step % 3));
        assert!(!is_stopped(|step| step / 3));
    }
}
