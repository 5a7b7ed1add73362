//! Decides when a fence has outlived its transaction.

use std::time::Duration;

use interlock_writeset::{FenceId, MemberId};

#[derive(Debug)]
pub struct FenceWatch {
    age_max: Duration,
    /// When each standing fence was first seen; nothing once its lifting has been proposed.
    seen: Vec<(FenceId, Option<Duration>)>,
}

impl FenceWatch {
    pub fn new(age_max: Duration) -> Self {
        Self { age_max, seen: Vec::new() }
    }

    /// The fences to lift now. Each is named once.
    pub fn due(
        &mut self,
        now: Duration,
        standing: &[(FenceId, MemberId)],
        gone: impl Fn(MemberId) -> bool,
    ) -> Vec<FenceId> {
        let before = std::mem::take(&mut self.seen);
        let mut due = Vec::new();
        for &(fence, holder) in standing {
            let mut since = before.iter().find(|old| old.0 == fence).map_or(Some(now), |old| old.1);
            if since.take_if(|since| gone(holder) || now - *since > self.age_max).is_some() {
                due.push(fence);
            }
            self.seen.push((fence, since));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_falls_once_with_its_holder_or_with_age() {
        let mut watch = FenceWatch::new(Duration::from_secs(10));
        let standing = [(FenceId(1), MemberId(1)), (FenceId(2), MemberId(2))];
        let mut due =
            |second, gone| watch.due(Duration::from_secs(second), &standing, |it| it.0 == gone);
        assert_eq!(due(0, 0), []);
        assert_eq!(due(1, 2), [FenceId(2)]);
        assert_eq!(due(2, 2), []);
        assert_eq!(due(11, 2), [FenceId(1)]);
    }
}
