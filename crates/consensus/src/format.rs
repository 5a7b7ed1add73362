//! Which format version the group uses, and when it may go on to a newer one.
//!
//! This is part of the [`Membership`], so a raise and the arrival of a member are ordered in the log,
//! and whoever learns who is in the group also learns its format. `docs/upgrades.md` has the whole
//! procedure, and `journal/format-versions.md` the reasons.

use interlock_writeset::{FormatVersion, MemberId};

use crate::Membership;

impl Membership {
    /// The newest format that the log knows `member` to support. A member that it knows nothing of,
    /// such as a newcomer, is taken to support only the group's.
    pub fn newest_format_of(&self, member: MemberId) -> FormatVersion {
        self.newer_formats.get(&member).copied().unwrap_or(self.format)
    }

    /// Whether every member, voter or learner, is on record as supporting `format`.
    pub fn all_support(&self, format: FormatVersion) -> bool {
        self.addresses.keys().all(|&member| self.newest_format_of(member) >= format)
    }

    /// This membership with its record brought up to date, unless it is already. `running` gives
    /// the newest format of a member's present build, or `None` if that member is not in touch.
    pub(crate) fn with_support(
        &self,
        running: impl Fn(MemberId) -> Option<FormatVersion>,
    ) -> Option<Self> {
        let newest = |member| running(member).unwrap_or(self.newest_format_of(member));
        let members = self.addresses.keys().map(|&member| (member, newest(member)));
        let newer_formats = members.filter(|&(_, newest)| newest > self.format).collect();
        (newer_formats != self.newer_formats).then(|| Self { newer_formats, ..self.clone() })
    }

    /// Whether the group may go on to `format` now. The record is not enough: a member that is out
    /// of touch may be going back to its old release, and one in touch may just have done so.
    pub(crate) fn may_raise(
        &self,
        format: FormatVersion,
        running: impl Fn(MemberId) -> Option<FormatVersion>,
    ) -> bool {
        self.all_support(format)
            && self.addresses.keys().all(|&member| running(member) >= Some(format))
    }

    /// Drops the records of those who have left, and those that the group's format has caught up with.
    pub(crate) fn prune_support(&mut self) {
        let Self { newer_formats, addresses, format, .. } = self;
        newer_formats.retain(|member, newest| addresses.contains_key(member) && newest > format);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MembershipChange::{Add, RaiseFormat, Remove};

    const OLD: FormatVersion = FormatVersion(1);
    const NEW: FormatVersion = FormatVersion(2);

    fn group() -> Membership {
        Membership::of_voters(&[1, 2, 3].map(|id| (MemberId(id), String::new())))
    }

    /// The members' newest formats in the order of their ids. 0 is a member that is out of touch.
    fn running(formats: &[u16]) -> impl Fn(MemberId) -> Option<FormatVersion> {
        |member| Some(FormatVersion(formats[member.0 as usize - 1])).filter(|it| it.0 > 0)
    }

    fn upgraded() -> Membership {
        group().with_support(running(&[2, 2, 2])).unwrap()
    }

    #[test]
    fn a_group_of_one_release_has_nothing_to_record() {
        assert_eq!(group().with_support(running(&[1, 1, 0])), None);
        assert_eq!(upgraded().with_support(running(&[2, 0, 2])), None);
    }

    #[test]
    fn a_raise_takes_every_members_record_and_its_presence() {
        assert!(!group().may_raise(NEW, running(&[2, 2, 2])));
        let most = group().with_support(running(&[2, 2, 0])).unwrap();
        assert!(!most.all_support(NEW));
        assert!(upgraded().may_raise(NEW, running(&[2, 2, 2])));
        assert!(!upgraded().may_raise(NEW, running(&[2, 2, 0])));
        assert!(!upgraded().may_raise(FormatVersion(3), running(&[3, 3, 3])));
    }

    #[test]
    fn a_member_that_has_gone_back_stops_a_raise_before_and_after_that_is_recorded() {
        assert!(!upgraded().may_raise(NEW, running(&[2, 1, 2])));
        let recorded = upgraded().with_support(running(&[2, 1, 2])).unwrap();
        assert_eq!(recorded.newest_format_of(MemberId(2)), OLD);
    }

    #[test]
    fn a_newcomer_counts_from_when_it_is_added_and_a_member_until_it_is_removed() {
        let grown = upgraded().with(&Add(MemberId(4), String::new()));
        assert!(!grown.all_support(NEW));
        assert!(grown.with(&Remove(MemberId(4))).all_support(NEW));
        assert!(!grown.with(&Remove(MemberId(1))).newer_formats.contains_key(&MemberId(1)));
    }

    #[test]
    fn the_format_never_goes_down() {
        let raised = upgraded().with(&RaiseFormat(NEW));
        assert_eq!((raised.format, raised.newer_formats.len()), (NEW, 0));
        assert_eq!(raised.with(&RaiseFormat(OLD)), raised);
        assert_eq!(raised.with_support(running(&[1, 1, 1])), None);
        assert_eq!(raised.reduced_to(&[MemberId(1)].into()).format, NEW);
    }
}
