//! The manager's knowledge of which evicted members have missed no table lock.

use std::collections::BTreeMap;

use interlock_writeset::{MemberId, Registration};

/// For each member, its earliest registration that has ended with no table lock missed since.
#[derive(Default)]
pub struct Absences(BTreeMap<MemberId, Registration>);

impl Absences {
    pub fn begin(&mut self, member: MemberId, ended: Registration) {
        self.0.entry(member).or_insert(ended);
    }

    /// A table lock stands, which waits only for the members that are registered.
    pub fn note_table_lock(&mut self, is_registered: impl Fn(&MemberId) -> bool) {
        self.0.retain(|member, _| is_registered(member));
    }

    pub fn has_missed_none_since(&self, member: MemberId, lost: Registration) -> bool {
        self.0.get(&member).is_some_and(|earliest| earliest.0 <= lost.0)
    }
}
