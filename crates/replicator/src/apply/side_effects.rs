//! The apply loop's duties to locks, fences, jobs and voids. A commit that uses none of these needs
//! nothing here.

use interlock_writeset::Position;

use super::apply_loop::ApplyLoop;
use crate::command::{CommandReply, Requester};
use crate::state_machine::Effect;
use crate::{JobError, ServiceState};

/// What some log entries held, as far as that matters once all of them are read.
#[derive(Default)]
pub(super) struct EntriesSummary {
    tasks: usize,
    has_end_of_turn: bool,
    has_void_event: bool,
}

impl EntriesSummary {
    pub fn add(&mut self, effect: &Effect) {
        self.tasks += usize::from(effect.task.is_some());
        if effect.release.as_ref().is_some_and(|(_, release)| !release.owner.is_backend()) {
            self.has_end_of_turn = true;
        }
        if effect.voiding.is_some() {
            self.has_void_event = true;
        }
    }
}

impl ApplyLoop {
    /// Tells the lock manager, the gates, the known voids and the workers what a command did.
    pub(super) fn pass_on_side_effects(
        &mut self,
        position: Position,
        requester: Requester,
        effect: Effect,
    ) {
        if effect.is_announcement {
            self.shared.postgres_versions.send_replace(self.machine.jobs.versions.clone());
        }
        if let Some(roster) = &effect.roster {
            self.locks.follow(roster);
        }
        if let Some((registration, release)) = &effect.release {
            self.locks.release(*registration, release);
        }
        if let Some((fence, event)) = effect.fence.map(|it| *it) {
            let shared = &self.shared;
            let is_own = requester.incarnation == shared.peer.incarnation();
            self.gate_waits.learn(fence, position, is_own.then_some(requester.command_id), &event);
            shared.early_workers.learn(shared, fence, position, is_own, event);
        }
        if let Some(event) = effect.voiding {
            self.voids.learn(position, *event, &mut self.schedule);
        }
        for ending in effect.endings {
            if ending.source.is_none() {
                self.workers.roll_back(ending.job);
            }
            let aborted = |error: JobError| CommandReply::Aborted(error.into());
            let reply = ending.outcome.map_or_else(aborted, CommandReply::Verdict);
            self.queue_reply(position, ending.waiter, reply);
        }
    }

    /// Shares what has changed with the entries that were just read, and archives the history that
    /// the certifier has forgotten meanwhile.
    pub(super) fn finish_entries(&mut self, summary: EntriesSummary) {
        if summary.has_void_event {
            self.shared.voiding.members.lock().clone_from(self.machine.reports.members());
        }
        if summary.has_end_of_turn {
            self.shared.turn_passed(summary.tasks);
        }
        #[cfg(feature = "next-release")]
        (self.tally.checked = self.machine.checked);
        let certifier = &mut self.machine.certifier;
        self.tally.history = certifier.history_len() as u64;
        self.tally.certified = certifier.position();
        self.tally.horizon = certifier.horizon();
        self.shared.archive.receive(certifier.horizon(), certifier.take_forgotten());
    }

    /// Ends the waits for locks and gates that are over now that `position` is applied, and shares
    /// the reservations, the open jobs and the timeline.
    pub(super) fn publish_side_effects(&mut self, position: Position) {
        self.locks.flush(&self.machine, position);
        self.shared.set_reservations(self.machine.certifier.reservations());
        self.shared.early_workers.retire(&self.shared, &self.machine.certifier, position);
        self.gate_waits.answer(&self.shared, self.machine.certifier.roster());
        self.shared.set_jobs(self.machine.jobs.open());
        *self.shared.timeline.lock() = self.machine.timelines.timeline;
    }

    /// Has a worker try each open job that all earlier commits are applied for. Says whether one
    /// must wait for the end of recovery: until then the job may be long over, and may be what
    /// crashed PostgreSQL. Large transactions do not wait unless something has failed here. A member
    /// that is far behind would otherwise replay each at its commit, with all appliers idle.
    pub(super) fn start_trials(&mut self) -> bool {
        let open = self.machine.jobs.open();
        if open.is_empty() || !self.schedule.has_caught_up_with_postgres() {
            return false;
        }
        let is_recovering = self.shared.service_state() == ServiceState::Recovering;
        let applied = self.schedule.applied();
        for job in open.iter().filter(|job| job.source.prepared_at <= applied) {
            let is_large = job.spec.is_large_transaction();
            if !is_recovering || is_large && !self.shared.config.has_failed_before {
                self.workers.start_trial(job);
            }
        }
        is_recovering
    }
}
