//! An error that a client may retry still needs a cause: a fault, a rival, or a machine that is too busy.
//!
//! Each cause is taken from what the clients did and how long they waited, and not from the words of the error.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Anomaly, Findings};
use crate::history::{Ending, Freshness, History, Member, Micros, Statement, Transaction};
use crate::plan::PULSES;
use crate::workloads::bookings::{Action, coach_of};
use crate::workloads::lists;

const REFUSALS: [&str; 3] = ["25006", "53000", "57P03"];

/// A member steps aside if it has often been late for a few seconds. Some transaction that waits for no
/// rival then takes this long.
const LATE_MICROS: Micros = 30_000;
const LATENESS_MEMORY_MICROS: Micros = 5_000_000;

/// If one takes this long, a member may lose its locks or the lead.
const STALL_MICROS: Micros = 250_000;

/// For this long a fence outlasts its loser, a member's locks outlast its stall, and a commit may follow its client's leaving.
const AFTERMATH_MICROS: Micros = 2_500_000;

/// What transactions compete for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prize {
    Cell(u32),
    Seat(u32),
    Train(u32),
    Coach(u32),
    Alias(u32),
    Mutex(u8),
    /// Some read all of them.
    Lists,
    Schema,
}

pub fn check(history: &History, findings: &mut Findings) {
    let causes = Causes::new(history);
    // Whoever asks for the outcome of a transaction that is under way aborts it.
    let questioned: BTreeSet<_> = history.inquiries.iter().map(|it| it.about).collect();
    for transaction in &history.transactions {
        let Some(error) = transaction.error() else { continue };
        let is_explained = if is_refused(transaction) {
            causes.explain_refusal(transaction)
        } else {
            error.code != "40001"
                || questioned.contains(&transaction.serial)
                || causes.explain_conflict(transaction)
        };
        if !is_explained {
            findings.add(Anomaly::UnexplainedError, format!("{transaction} got {error:?}"));
        }
    }
}

struct Causes {
    /// With the faults.
    lateness: Spans,
    /// Faults, stalls, and refusals, which show that a member has stepped aside.
    upsets: Spans,
    rivals: BTreeMap<Prize, Spans>,
    /// When each write began that a member acknowledged.
    writes: BTreeSet<(Member, Micros)>,
}

impl Causes {
    fn new(History { transactions, episodes, .. }: &History) -> Self {
        let faults = || episodes.iter().map(|it| it.began..it.recovered);
        let slower_than = |limit| {
            let slow = transactions.iter().filter(move |it| it.ended >= it.began + limit);
            slow.filter(|it| has_no_rivals(it)).map(|it| it.began..it.ended)
        };
        let refusals = transactions.iter().filter(|it| is_refused(it));
        let refusals = refusals.map(|it| it.began.saturating_sub(STALL_MICROS)..it.ended);
        let mut rivals = BTreeMap::<_, Vec<_>>::new();
        for transaction in transactions {
            let has_left = matches!(transaction.ending, Ending::Failed { error: None, .. });
            let end = transaction.ended + if has_left { AFTERMATH_MICROS } else { 0 };
            for prize in prizes(transaction) {
                rivals.entry(prize).or_default().push(transaction.began..end);
            }
        }
        let writes = transactions.iter().filter(|it| it.is_acknowledged_write());
        Self {
            lateness: Spans::new(faults().chain(slower_than(LATE_MICROS))),
            upsets: Spans::new(faults().chain(slower_than(STALL_MICROS)).chain(refusals)),
            rivals: rivals.into_iter().map(|(prize, spans)| (prize, Spans::new(spans))).collect(),
            writes: writes.map(|it| (it.member, it.began)).collect(),
        }
    }

    /// A member that has stepped aside stays out for a while, so the cause dates from about its last write.
    fn explain_refusal(&self, &Transaction { member, began, ended, .. }: &Transaction) -> bool {
        let served = self.writes.range((member, 0)..(member, began)).next_back();
        let since = served.map_or(0, |(_, time)| time.saturating_sub(LATENESS_MEMORY_MICROS));
        self.lateness.overlapping(since..ended) > 0
    }

    fn explain_conflict(&self, loser: &Transaction) -> bool {
        let with_past = |micros| loser.began.saturating_sub(micros)..loser.ended;
        let is_fresh = matches!(loser.freshness, Freshness::Synchronized | Freshness::ByDefault);
        // A member that is further behind has stalled.
        let exposed = with_past(if is_fresh { LATE_MICROS } else { 2 * STALL_MICROS });
        let prizes = prizes(loser);
        // It is itself among those who want its prizes.
        let has_rival = prizes.iter().any(|it| self.rivals[it].overlapping(exposed.clone()) > 1);
        let minds_fences = !loser.mode.is_read_committed() || prizes.contains(&Prize::Schema);
        let exposed = if minds_fences { with_past(AFTERMATH_MICROS) } else { exposed };
        has_rival
            || self.rivals.get(&Prize::Schema).is_some_and(|changes| {
                changes.overlapping(exposed) > usize::from(prizes.contains(&Prize::Schema))
            })
            || self.upsets.overlapping(with_past(AFTERMATH_MICROS)) > 0
    }
}

fn is_refused(transaction: &Transaction) -> bool {
    transaction.error().is_some_and(|error| REFUSALS.contains(&error.code.as_str()))
}

fn has_no_rivals(transaction: &Transaction) -> bool {
    prizes(transaction).iter().all(|it| matches!(it, Prize::Cell(cell) if PULSES.contains(cell)))
}

fn prizes(transaction: &Transaction) -> BTreeSet<Prize> {
    transaction.statements().filter_map(prize).collect()
}

fn prize(statement: Statement) -> Option<Prize> {
    use Statement::*;
    Some(match statement {
        Read { .. } | Stamp | Booking(Action::List { .. }) => return None,
        Write { cell } | WriteAndRead { cell, .. } | UndoneWrite { cell } | Lock { cell, .. } => {
            Prize::Cell(cell)
        }
        TakeSeat { seat } => Prize::Seat(seat),
        Board { train } | CancelTrain { train } => Prize::Train(train),
        Booking(Action::TakeAlias { key, .. }) => Prize::Alias(key),
        Booking(
            Action::Book { seat, .. }
            | Action::Amend { seat, .. }
            | Action::Move { seat, .. }
            | Action::Recode { seat, .. }
            | Action::Release { seat }
            | Action::AddExtra { seat, .. }
            | Action::MoveExtras { seat },
        ) => Prize::Coach(coach_of(seat)),
        Schema(_) | LockCells => Prize::Schema,
        List(lists::Action::Measure { .. }) => return None,
        List(lists::Action::Append { .. }) => Prize::Lists,
        Enter(mutex) => Prize::Mutex(mutex as u8),
    })
}

/// Stretches of time, as their sorted starts and their sorted ends.
struct Spans {
    starts: Vec<Micros>,
    ends: Vec<Micros>,
}

impl Spans {
    fn new(spans: impl IntoIterator<Item = Range<Micros>>) -> Self {
        let (mut starts, mut ends): (Vec<_>, Vec<_>) =
            spans.into_iter().map(|it| (it.start, it.end.max(it.start))).unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        Self { starts, ends }
    }

    fn overlapping(&self, time: Range<Micros>) -> usize {
        let begun = self.starts.partition_point(|&start| start <= time.end);
        begun.saturating_sub(self.ends.partition_point(|&end| end < time.start))
    }
}
