//! The simulated shell of state transfer. The decisions are the real core's.

use std::collections::BTreeSet;
use std::time::Duration;

use interlock_consensus::LogBase;
use interlock_consensus::transfer::{ASK_AGAIN, Activity, Files, Step, View, Willingness};
use interlock_writeset::MemberId;

use super::events::Local;
use super::{Machine, World};
use crate::Bug;
use crate::ledger::Ledger;

/// When the real shell gives up on a member that is cut off or paused.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);

/// Long enough for faults to strike during a copy.
const COPY_TIME_MAX: Duration = Duration::from_millis(1500);

/// What a machine's checkpoint belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Database {
    #[default]
    Missing,
    Own,
    /// Copied file by file after a crash. The member cannot tell it from the next.
    Copied,
    Torn,
}

pub struct Offer {
    donor: u64,
    incarnation: u64,
    ledger: Ledger,
    base: LogBase,
}

/// The next thing that happens to a member in search of a database.
pub enum Progress {
    Tick,
    Answered(u64, Option<Willingness>),
    /// Its request for an offer reaches this donor.
    Requested(u64, Duration),
    Offered(Box<Offer>),
    Copied(Box<Offer>),
    Failed(u64),
}

impl Machine {
    pub(super) fn files(&self) -> Files {
        Files {
            has_database: self.database != Database::Missing,
            is_copy: matches!(self.database, Database::Copied | Database::Torn),
            is_sealed: false,
            checkpoint: Some(self.checkpoint.index),
        }
    }
}

impl World {
    pub fn has_database(&self, id: u64) -> bool {
        self.process(id).is_some_and(|process| process.is_applying)
    }

    /// Kills `id`, and replaces its database with a file-by-file copy.
    pub fn copy_database(&mut self, id: u64, is_torn: bool) {
        self.kill(id);
        let machine = self.machines.entry(id).or_default();
        if machine.database == Database::Own && is_torn {
            machine.database = Database::Torn;
            machine.checkpoint.tear();
            self.note("torn copies", id);
        } else if machine.database == Database::Own {
            machine.database = Database::Copied;
        }
    }

    /// What `interlock accept-copy` does.
    pub fn accept_copy(&mut self, id: u64) {
        self.act(id, |process| {
            if process.recipient.accept_copy() {
                process.node.accept_copy();
            }
        });
    }

    /// The database of `id` fails in a way that blames its files. It would work if tried again.
    pub fn fail_database(&mut self, id: u64) {
        if let Some(process) = self.process_mut(id).filter(|process| process.is_applying) {
            process.recipient.database_failed();
            self.machines.entry(id).or_default().forgetful = true;
            self.note("failed databases", id);
            self.begin_search(id);
        }
    }

    /// For a while `id` says that it would give its database, and makes no offer.
    pub fn stick(&mut self, id: u64, duration: Duration) {
        let until = self.now + duration;
        self.process_mut(id).into_iter().for_each(|process| process.stuck_until = until);
    }

    /// For a while the requests of `id` for a database time out.
    pub fn delay_answers(&mut self, id: u64, duration: Duration) {
        let until = self.now + duration;
        self.process_mut(id).into_iter().for_each(|process| process.unanswered_until = until);
    }

    /// Checks that an entry which is committed just now would outlive any minority of disks, counting
    /// those that have failed already: a majority must have it, and a database to apply it to.
    /// If this step has changed the membership, the last commit was under the old one or the new.
    pub(super) fn check_copies(&self, leader: u64, voters_before: &BTreeSet<MemberId>) {
        let commit = self.node(leader).commit_index();
        let is_copy = |it: &Machine| it.database != Database::Missing && it.logged >= commit;
        let has_majority = |voters: &BTreeSet<MemberId>| {
            let machines = voters.iter().filter_map(|voter| self.machines.get(&voter.0));
            2 * machines.filter(|it| is_copy(it) || it.forgetful).count() > voters.len()
        };
        assert!(
            has_majority(voters_before) || has_majority(&self.node(leader).membership().voters),
            "member {leader} commits {commit} without a majority that have a database"
        );
    }

    /// Stops applying the log, and has the core look at the files.
    pub(super) fn begin_search(&mut self, id: u64) {
        let Some(machine) = self.machines.get_mut(&id) else { return };
        let files = machine.files();
        let Some(process) = &mut machine.process else { return };
        process.recipient.examine(files, process.node.base());
        (process.is_applying, process.search) = (false, process.search + 1);
        self.later(Duration::ZERO, id, Progress::Tick);
    }

    fn later(&mut self, delay: Duration, id: u64, progress: Progress) {
        let search = self.process(id).map_or(0, |process| process.search);
        self.schedule_local(delay, id, Local::Transfer(search, progress));
    }

    pub(super) fn go_on_searching(&mut self, id: u64, progress: Progress) {
        let now = self.now;
        match progress {
            Progress::Tick => self.take_steps(id),
            Progress::Answered(from, answer) => self.act(id, |process| {
                process.recipient.answered(now, MemberId(from), answer);
                if answer.is_some_and(|answer| answer != Willingness::Unable) {
                    process.hoped_at = now;
                }
            }),
            Progress::Requested(donor, wait_max) => self.make_offer(id, donor, wait_max),
            Progress::Offered(offer) => self.begin_copy(id, offer),
            Progress::Copied(offer) => self.end_copy(id, offer),
            Progress::Failed(donor) => {
                self.act(id, |process| process.recipient.donor_failed(MemberId(donor)));
                self.begin_search(id);
            }
        }
    }

    fn take_steps(&mut self, id: u64) {
        let (now, view) = (self.now, self.view(id));
        let is_credulous = self.bug == Some(Bug::SilenceIsEvidence) && self.status(id).has_quorum;
        while let Some(process) = self.process_mut(id) {
            if is_credulous && now > process.hoped_at + Duration::from_secs(3) {
                process.recipient.accept_copy();
            }
            match process.recipient.step(now, &view) {
                Step::Wait => return self.later(ASK_AGAIN / 4, id, Progress::Tick),
                Step::Ask(MemberId(other)) => {
                    let answer = self.reaches(id, other).then(|| self.willingness(other, id));
                    let is_refused = self.process(other).is_none();
                    let delay = match answer.is_some() || is_refused {
                        true => self.delay(id, other) * 2,
                        false => ANSWER_WAIT_MAX,
                    };
                    self.later(delay, id, Progress::Answered(other, answer));
                }
                Step::Fetch { donor: MemberId(donor), offer_wait_max, .. } => {
                    process.search += 1;
                    let delay = self.delay(id, donor);
                    return self.later(delay, id, Progress::Requested(donor, offer_wait_max));
                }
                Step::Use => {
                    (process.is_applying, process.search) = (true, process.search + 1);
                    self.machines.entry(id).or_default().database = Database::Own;
                    return self.act(id, |_| {});
                }
            }
        }
    }

    fn make_offer(&mut self, id: u64, donor: u64, wait_max: Duration) {
        let (now, delay) = (self.now, self.delay(id, donor));
        let is_prompt = self.reaches(id, donor)
            && 2 * delay < wait_max
            && self.process(donor).is_some_and(|process| process.stuck_until <= now);
        if !is_prompt {
            let waited = if self.process(donor).is_some() { wait_max } else { delay };
            return self.later(waited, id, Progress::Failed(donor));
        }
        let (gives, is_online) = (self.willingness(donor, id).gives(), self.is_online(donor));
        let process = self.process_mut(donor).expect("it was reached");
        let Some(base) = process.node.base_at(process.ledger.index).filter(|_| gives) else {
            return self.begin_search(id);
        };
        process.giving_until = now + COPY_TIME_MAX / 2;
        let (incarnation, ledger) = (process.incarnation, process.ledger.clone());
        self.tally.add("offers from members that are not online", u64::from(!is_online));
        self.later(
            delay,
            id,
            Progress::Offered(Box::new(Offer { donor, incarnation, ledger, base })),
        );
    }

    fn begin_copy(&mut self, id: u64, offer: Box<Offer>) {
        let view = self.view(id);
        let machine = self.machines.entry(id).or_default();
        let Some(process) = &mut machine.process else { return };
        if !process.recipient.accept_offer((offer.base.index, offer.base.term), &view) {
            return self.later(ASK_AGAIN, id, Progress::Failed(offer.donor));
        }
        (machine.database, machine.checkpoint) = (Database::Missing, offer.ledger.clone());
        let mut is_installed = false;
        self.order(id, |node| is_installed = node.install(offer.base.clone()).is_ok());
        let delay = self.dice.up_to(COPY_TIME_MAX);
        let donor = offer.donor;
        self.later(
            delay,
            id,
            if is_installed { Progress::Copied(offer) } else { Progress::Failed(donor) },
        );
    }

    fn end_copy(&mut self, id: u64, offer: Box<Offer>) {
        let donor = self.process(offer.donor).filter(|it| it.incarnation == offer.incarnation);
        if !donor.is_some_and(|donor| donor.is_applying) || !self.reaches(id, offer.donor) {
            self.note("transfers cut short", id);
            let worth = self.dice.up_to(2 * COPY_TIME_MAX);
            self.act(id, |process| process.recipient.resume_from(MemberId(offer.donor), worth));
            return self.later(Duration::ZERO, id, Progress::Failed(offer.donor));
        }
        if self.node(id).readable() < offer.base.index {
            // The restarted log is not flushed yet.
            return self.later(ASK_AGAIN, id, Progress::Copied(offer));
        }
        let machine = self.machines.entry(id).or_default();
        machine.database = Database::Own;
        machine.process.as_mut().expect("it has got here").ledger = offer.ledger;
        self.note("state transfers", id);
        self.begin_search(id);
    }

    /// A member connects to all that its own log names.
    fn view(&self, id: u64) -> View {
        let calls = |&other: &u64| {
            other != id
                && self.node(other).membership().addresses.contains_key(&MemberId(id))
                && !self.cuts.contains(&(other, id))
        };
        let node = self.node(id);
        let is_deaf = self.bug == Some(Bug::OnlyLoggedDonors) && node.last_index() > 0;
        node.transfer_view(
            self.running().into_iter().filter(|it| !is_deaf && calls(it)).map(MemberId),
        )
    }

    fn is_online(&self, id: u64) -> bool {
        self.has_database(id) && self.status(id).has_quorum
    }

    fn willingness(&self, id: u64, asker: u64) -> Willingness {
        let process = self.process(id).expect("it was reached");
        let activity = match process.is_applying {
            false => Activity::Down,
            true if self.is_online(id) => Activity::Online,
            true if self.bug == Some(Bug::OnlyOnlineDonors) => Activity::Changing,
            true => Activity::Applying(process.ledger.index),
        };
        Willingness::towards(
            MemberId(asker),
            activity,
            self.now < process.giving_until,
            &process.node.transfer_view([]),
        )
    }

    /// Whether a stream between the two works.
    fn reaches(&self, id: u64, other: u64) -> bool {
        self.transfers
            && self.process(id).is_some_and(|process| process.unanswered_until <= self.now)
            && self.process(other).is_some()
            && !self.is_paused(other)
            && ![(id, other), (other, id)].iter().any(|link| self.cuts.contains(link))
    }

    fn delay(&mut self, id: u64, other: u64) -> Duration {
        let ends = [id, other].into_iter().filter_map(|id| self.machines.get(&id));
        ends.map(|machine| machine.delay).sum::<Duration>() + self.dice.up_to(self.weather.latency)
    }
}
