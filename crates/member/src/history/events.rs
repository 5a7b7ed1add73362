//! Finds what has happened between two statuses of one member. It does no I/O.

use std::time::Duration;

use interlock_writeset::MemberId;
use serde::Serialize;

use crate::{State, Status};

/// A member that has not been heard for this long counts as silent.
const SILENCE: Duration = Duration::from_secs(3);

/// Something that an operator would want to know afterwards. It holds no row data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Event {
    pub kind: EventKind,
    /// It names the member that it is about. So all members that see one thing say it alike.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Election,
    State,
    Failure,
    Transfer,
    Stall,
    Membership,
    Job,
    Comparison,
    Fault,
}

/// The first event of a process.
pub fn started(status: &Status) -> Event {
    let text = format!("Member {} has started, with Interlock {}", status.id, status.version);
    Event { kind: EventKind::State, text }
}

/// All that has changed from `old` to `new`.
pub fn between(old: &Status, new: &Status) -> Vec<Event> {
    let mut events = Events(Vec::new());
    events.of_member(old, new);
    events.of_group(old, new);
    events.of_replication(old, new);
    events.0
}

struct Events(Vec<Event>);

/// The items of `list` for which `others` has none that is the same.
fn only_in<'a, T>(
    list: &'a [T],
    others: &'a [T],
    is_same: fn(&T, &T) -> bool,
) -> impl Iterator<Item = &'a T> {
    list.iter().filter(move |it| !others.iter().any(|other| is_same(it, other)))
}

impl Events {
    fn add(&mut self, kind: EventKind, text: String) {
        self.0.push(Event { kind, text });
    }

    fn of_member(&mut self, old: &Status, new: &Status) {
        let me = format!("Member {}", new.id);
        // The member records a stop itself, since that is often too short to be seen from here.
        if old.state != new.state && new.state != State::Stopped {
            let reason = new.reason.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
            self.add(EventKind::State, format!("{me} is {}{reason}", new.state));
        }
        match (&old.stall, &new.stall) {
            (None, Some(it)) => {
                self.add(EventKind::Stall, format!("{me} has stalled: {}", it.detail))
            }
            (Some(it), None) => {
                self.add(
                    EventKind::Stall,
                    format!("{me}'s stall has ended after {:.1} s", it.seconds),
                );
            }
            _ => {}
        }
        if let Some(it) = new.transfer.as_ref().filter(|_| old.transfer.is_none()) {
            self.add(
                EventKind::Transfer,
                format!("{me} fetches the database from member {}", it.donor),
            );
        }
        match (old.donating_to, new.donating_to) {
            (before, now) if before == now => {}
            (_, Some(to)) => {
                self.add(EventKind::Transfer, format!("{me} sends its database to member {to}"))
            }
            (_, None) => {
                self.add(EventKind::Transfer, format!("{me} has stopped sending its database"))
            }
        }
        for it in only_in(&new.injected_faults, &old.injected_faults, PartialEq::eq) {
            self.add(EventKind::Fault, format!("{me} has an injected fault: {}", it.detail));
        }
        for it in only_in(&old.injected_faults, &new.injected_faults, |a, b| a.kind == b.kind) {
            self.add(EventKind::Fault, format!("{me} is rid of its injected fault {}", it.kind));
        }
    }

    fn of_group(&mut self, old: &Status, new: &Status) {
        if let Some(leader) = new.leader_id
            && (old.leader_id, old.term) != (new.leader_id, new.term)
        {
            self.add(EventKind::Election, format!("Member {leader} leads, in term {}", new.term));
        }
        // While the log is closed, no members are known.
        if !old.voters.is_empty() && !new.voters.is_empty() {
            let ids = |it: &Status| it.addresses.keys().copied().collect::<Vec<MemberId>>();
            for (now, before, what) in [
                (ids(new), ids(old), "was added"),
                (ids(old), ids(new), "was removed"),
                (new.voters.clone(), old.voters.clone(), "has become a voter"),
            ] {
                for id in only_in(&now, &before, PartialEq::eq) {
                    self.add(EventKind::Membership, format!("Member {id} {what}"));
                }
            }
            if old.format != new.format {
                self.add(EventKind::Membership, format!("The group uses format {}", new.format));
            }
        }
        let (before, now) = (&old.comparison.differences, &new.comparison.differences);
        for it in only_in(now, before, |a, b| a.is_like(b)) {
            self.add(EventKind::Comparison, format!("The data differs: {it}"));
        }
        for it in only_in(before, now, |a, b| a.is_about(b)) {
            self.add(
                EventKind::Comparison,
                format!("Members agree again on {}: {}", it.object, it.range),
            );
        }
    }

    fn of_replication(&mut self, old: &Status, new: &Status) {
        // A member that replays the log would report what is long over.
        let (Some(before), Some(now)) = (&old.replication, &new.replication) else { return };
        if old.state == State::Recovering || new.state == State::Recovering {
            return;
        }
        for job in only_in(&now.jobs, &before.jobs, |a, b| a.id == b.id) {
            let text =
                format!("Job {} ({}) has begun, from member {}", job.id, job.label, job.origin);
            self.add(EventKind::Job, text);
        }
        for job in only_in(&before.jobs, &now.jobs, |a, b| a.id == b.id) {
            self.add(EventKind::Job, format!("Job {} ({}) has ended", job.id, job.label));
        }
        if now.tally.voided > before.tally.voided {
            self.add(EventKind::Failure, "A commit that no member could apply was voided".into());
        }
        // A member that is cut off hears nobody, and says so by its state.
        for (was, is) in before.others.iter().zip(&now.others).filter(|_| new.leader_id.is_some()) {
            if was.member == is.member && was.silent_for < SILENCE && is.silent_for >= SILENCE {
                self.add(
                    EventKind::Failure,
                    format!("Member {} has stopped reporting its progress", is.member),
                );
            }
        }
    }
}
