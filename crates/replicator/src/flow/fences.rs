//! Decides when a fence has outlived its transaction.

use std::time::Duration;

use interlock_writeset::{FenceId, MemberId};

/// A fence that still stands this long after its lifting was proposed may have been raised again.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Sighting {
    fence: FenceId,
    first_at: Duration,
    named_at: Option<Duration>,
}

#[derive(Debug)]
pub struct FenceWatch {
    age_max: Duration,
    seen: Vec<Sighting>,
}

impl FenceWatch {
    pub fn new(age_max: Duration) -> Self {
        Self { age_max, seen: Vec::new() }
    }

    /// The fences to lift now. Each is named again and again, while it stands and is abandoned or too old.
    pub fn due(
        &mut self,
        now: Duration,
        standing: &[(FenceId, MemberId)],
        is_abandoned: impl Fn(FenceId, MemberId) -> bool,
    ) -> Vec<FenceId> {
        let before = std::mem::take(&mut self.seen);
        let mut due = Vec::new();
        for &(fence, holder) in standing {
            let known = before.iter().copied().find(|old| old.fence == fence);
            let mut seen = known.unwrap_or(Sighting { fence, first_at: now, named_at: None });
            if seen.named_at.is_none_or(|at| now - at >= REPEAT_AFTER)
                && (is_abandoned(fence, holder) || now - seen.first_at > self.age_max)
            {
                seen.named_at = Some(now);
                due.push(fence);
            }
            self.seen.push(seen);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_is_named_until_it_falls_if_its_holder_is_gone_or_it_is_too_old() {
        let mut watch = FenceWatch::new(Duration::from_secs(10));
        let standing = [(FenceId(1), MemberId(1)), (FenceId(2), MemberId(2))];
        let mut due =
            |ms, gone| watch.due(Duration::from_millis(ms), &standing, |_, it| it.0 == gone);
        assert_eq!(due(0, 0), []);
        assert_eq!(due(1000, 2), [FenceId(2)]);
        assert_eq!(due(1999, 2), []);
        assert_eq!(due(2000, 2), [FenceId(2)]);
        assert_eq!(due(10_000, 0), []);
        assert_eq!(due(11_000, 0), [FenceId(1), FenceId(2)]);
    }
}
