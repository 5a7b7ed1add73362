//! The requests of statements that have run ahead of their barriers, until the manager can tell whether
//! they are wanted. `README.md`, "Locks that may not be wanted", has the argument.

use std::collections::VecDeque;

use interlock_certifier::Certifier;
use interlock_link::{LockRelease, LockRequest, WaitPolicy};
use interlock_writeset::{MemberId, Position};

use crate::table::Table;

#[derive(Default)]
pub struct ConditionalRequests {
    /// In order of arrival, each with the last commit that any member had applied by then.
    waiting: VecDeque<(Position, MemberId, LockRequest)>,
}

pub fn is_conditional(request: &LockRequest) -> bool {
    matches!(request.policy, WaitPolicy::IfUnchanged { .. })
}

impl ConditionalRequests {
    pub fn add(&mut self, applied: Position, member: MemberId, request: LockRequest) {
        self.waiting.push_back((applied, member, request));
    }

    pub fn withdraw(&mut self, member: MemberId, release: &LockRelease) {
        self.waiting.retain(|(_, from, it)| {
            (*from, it.owner) != (member, release.owner) || !release.covers(it.scope, it.number)
        });
    }

    pub fn evict(&mut self, member: MemberId) {
        self.waiting.retain(|it| it.1 != member);
    }

    /// Decides those for which the certifier has read far enough.
    pub fn offer_due(&mut self, table: &mut Table, certifier: &Certifier) {
        while let Some((_, member, request)) =
            self.waiting.pop_front_if(|it| it.0 <= certifier.position())
        {
            let WaitPolicy::IfUnchanged { seen } = request.policy else {
                unreachable!("only such requests are added");
            };
            let holds = |&check| certifier.last_rival(check, seen).is_some_and(|it| it <= seen);
            let is_wanted = request.checks.iter().all(holds);
            table.offer(member, request, is_wanted);
        }
    }
}
