//! The manager's side of the [`Screen`]: keeps it up to date, switches screening on and off in the
//! log, and holds each grant back until no write set without locks can overtake it.

use std::ops::DerefMut;

use interlock_certifier::ScreeningState::{self, Off, On};
use interlock_certifier::{Certifier, Screening, ScreeningSwitch};
use interlock_link::{LockMode, WaitPolicy};
use interlock_writeset::{Claim, JobId, Key, Position};

use crate::modes::claims_of;
use crate::screen::{EntryId, Screen};
use crate::table::{Decision, Table};

/// Screening is switched off once no row has been locked for this many ticks. The next lock then
/// waits for one round of the log.
const IDLE_TICKS_MAX: u32 = 100;

/// A manager that has not led for so many ticks asks for the lead, since no write set without locks
/// commits meanwhile. A leader that serves has taken over long before.
const LEAD_WANTED_TICKS: u32 = 4;

/// After so many it asks only this often.
const LEAD_OVERDUE_TICKS: u32 = 30;

/// Changes that are made to the screen at one go. The thread that keeps time may be waiting for it.
const CHANGES_AT_ONCE: usize = 4096;

/// The log, as far as the manager's member has read it.
pub struct Log<'a> {
    pub certifier: &'a Certifier,
    pub screening: Screening,
    pub last_entry: EntryId,
    /// The open jobs that wait for a reader, who may be the very one that asks for a lock.
    pub jobs_behind_readers: &'a [JobId],
}

impl Log<'_> {
    fn is_reserved(&self, claim: Claim) -> bool {
        self.is_awaited(self.certifier.reserved_by(claim))
    }

    fn is_table_reserved(&self, table: Key) -> bool {
        self.is_awaited(self.certifier.table_reserved_by(table))
    }

    fn is_awaited(&self, job: Option<JobId>) -> bool {
        job.is_some_and(|it| !self.jobs_behind_readers.contains(&it))
    }
}

#[derive(Default)]
pub struct Screener {
    /// How many claims the table's locks stand for.
    held: usize,
    /// For how many more ticks screening stays on if no row is locked.
    lingering_ticks: u32,
    /// For how many ticks another member has led while screening was wanted.
    unled_ticks: u32,
    state: ScreeningState,
    /// The switch that has been proposed, and is not yet in the log.
    proposed: Option<ScreeningState>,
}

impl Screener {
    pub fn tick(&mut self, is_leader: bool) {
        self.lingering_ticks = self.lingering_ticks.saturating_sub(1);
        let lacks_lead = !is_leader && self.lingering_ticks > 0;
        self.unled_ticks = if lacks_lead { self.unled_ticks.saturating_add(1) } else { 0 };
    }

    pub fn wants_lead(&self) -> bool {
        let every = if self.unled_ticks > LEAD_OVERDUE_TICKS {
            LEAD_OVERDUE_TICKS
        } else {
            LEAD_WANTED_TICKS
        };
        self.unled_ticks > 0 && self.unled_ticks.is_multiple_of(every)
    }

    /// Brings the screen up to date with a table that knows all holders, and then clears the
    /// decisions that may be sent. Returns the switch to propose.
    pub fn update<S: DerefMut<Target = Screen>>(
        &mut self,
        epoch: Position,
        table: &mut Table,
        log: &Log,
        mut screen: impl FnMut() -> S,
    ) -> Option<ScreeningSwitch> {
        if log.certifier.has_open_jobs() {
            skip_reserved(table, log);
        }
        let changes = table.row_changes.drain(..).flat_map(|(party, lock, is_held)| {
            claims_of(lock).map(move |claim| (party, lock.mode, claim, is_held))
        });
        for changes in changes.collect::<Vec<_>>().chunks(CHANGES_AT_ONCE) {
            let mut screen = screen();
            for &(party, mode, claim, is_held) in changes {
                if mode == LockMode::UNIQUE_VALUE {
                    screen.set_value_held(party, claim.key(), is_held);
                }
                screen.set_held(party, claim, is_held);
                self.held = if is_held { self.held + 1 } else { self.held - 1 };
            }
        }
        for decision in &mut table.decisions {
            if decision.unscreened.is_none() {
                decision.unscreened = Some(decision.granted().flat_map(claims_of).collect());
            }
        }
        let switch = self.next_switch(log, table.decisions.iter().any(|it| !it.is_screened()));

        let mut screen = screen();
        screen.epoch = (self.state != Off || self.proposed.is_some()).then_some(epoch);
        screen.pass_on(log.last_entry);
        if self.state == On && self.proposed.is_none() {
            // A rival that comes later is marked, so a claim that is clear stays so.
            let is_clear =
                |claim: &mut _| !screen.has_pending_rival(*claim) && !log.is_reserved(*claim);
            // Nobody can tell which rows of such a table are taken, so even those who would skip them wait.
            let decisions = (table.decisions.iter_mut())
                .filter(|it| !it.request.table.is_some_and(|table| log.is_table_reserved(table)));
            for claims in decisions.filter_map(|it| it.unscreened.as_mut()) {
                while claims.pop_if(is_clear).is_some() {}
            }
        }
        switch.map(|to| ScreeningSwitch { epoch, to })
    }

    /// One switch is under way at a time, so the manager knows what the log says after it.
    fn next_switch(&mut self, log: &Log, has_waiting_grants: bool) -> Option<ScreeningState> {
        let was_off = std::mem::replace(&mut self.state, log.screening.state) == Off;
        self.proposed.take_if(|&mut to| to == self.state);
        if self.held > 0 || has_waiting_grants || was_off && self.state != Off {
            self.lingering_ticks = IDLE_TICKS_MAX;
        }
        let wanted = if self.lingering_ticks == 0 { Off } else { On };
        (self.proposed.is_none() && wanted != self.state).then(|| *self.proposed.insert(wanted))
    }
}

/// Takes the rows that a job has reserved out of the grants to those who must not wait for its end.
fn skip_reserved(table: &mut Table, log: &Log) {
    for at in 0..table.decisions.len() {
        let decision @ Decision { request, .. } = &table.decisions[at];
        let is_reserved = |lock| claims_of(lock).any(|claim| log.is_reserved(claim));
        let is_partial = match request.policy {
            WaitPolicy::Block | WaitPolicy::WhileFree { waited_for: 1.. } => continue,
            WaitPolicy::Skip { .. }
            | WaitPolicy::SkipUnseen { .. }
            | WaitPolicy::FirstFree { .. } => true,
            WaitPolicy::AllOrNone
            | WaitPolicy::IfUnchanged { .. }
            | WaitPolicy::WhileFree { waited_for: 0 } => false,
        };
        if decision.granted().any(is_reserved) {
            table.take_back(at, |lock| !is_partial || is_reserved(lock));
        }
    }
}
