//! The constraints on bookings hold in every snapshot that a client listed, and at the end.

use std::collections::{BTreeMap, BTreeSet};

use super::ledger::Ledger;
use super::{Anomaly, Findings};
use crate::history::{History, Micros, Serial, Statement, Step, Tables, Transaction};
use crate::workloads::bookings::{Action, Booking, IfTaken, Reference, alias_column, coach_of};

pub fn check(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    let mut reported = BTreeSet::new();
    for transaction in &history.transactions {
        for step in &transaction.steps {
            check_keys(
                &step.bookings,
                &format!("T{}", transaction.serial),
                &mut reported,
                findings,
            );
        }
    }
    check_keys(&tables.bookings, "the audit", &mut reported, findings);
    check_references(tables, findings);
    check_effects(history, tables, ledger, findings);
    for pair in tables.aliases.windows(2).filter(|pair| pair[0].key == pair[1].key) {
        let (one, other, column) = (pair[0].holder, pair[1].holder, alias_column(pair[0].key));
        let example = format!("T{one} and T{other} hold equal values in aliases.{column}");
        findings.add(Anomaly::UniqueViolation, example);
    }
}

/// Finds the pairs in one snapshot that break the exclusion constraint or the unique key.
fn check_keys(
    snapshot: &[Booking],
    witness: &str,
    reported: &mut BTreeSet<(Anomaly, Serial, Serial)>,
    findings: &mut Findings,
) {
    let mut report = |anomaly, one: &Booking, other: &Booking| {
        if reported.insert((anomaly, one.holder.min(other.holder), one.holder.max(other.holder))) {
            findings.add(anomaly, format!("{witness} saw both {one:?} and {other:?}"));
        }
    };
    let mut seats: BTreeMap<u32, Vec<&Booking>> = BTreeMap::new();
    let mut codes = BTreeMap::new();
    for booking in snapshot {
        let neighbours = seats.entry(booking.seat).or_default();
        for other in neighbours.iter().filter(|it| it.from < booking.to && booking.from < it.to) {
            report(Anomaly::ExclusionViolation, other, booking);
        }
        neighbours.push(booking);
        if let Some(other) = booking.code.and_then(|code| codes.insert(code, booking)) {
            report(Anomaly::UniqueViolation, other, booking);
        }
    }
}

fn check_references(tables: &Tables, findings: &mut Findings) {
    let holders: BTreeSet<_> = tables.bookings.iter().map(|it| it.holder).collect();
    let codes: BTreeSet<_> = tables.bookings.iter().filter_map(|it| it.code).collect();
    for extra in &tables.extras {
        if extra.holder.is_some_and(|holder| !holders.contains(&holder))
            || extra.code.is_some_and(|code| !codes.contains(&code))
        {
            findings.add(Anomaly::ForeignKeyViolation, format!("{extra:?} refers to no booking"));
        }
    }
}

/// Each booking that was sold is still there or was refunded once, and no other row exists.
fn check_effects(history: &History, tables: &Tables, ledger: &Ledger, findings: &mut Findings) {
    let mut rows: BTreeMap<Serial, usize> = BTreeMap::new();
    let holders = (tables.bookings.iter().map(|it| it.holder))
        .chain(tables.refunds.iter().map(|it| it.holder))
        .chain(tables.aliases.iter().map(|it| it.holder));
    holders.for_each(|holder| *rows.entry(holder).or_default() += 1);

    for transaction in history.transactions.iter().filter(|t| ledger.committed(t.serial)) {
        let found = rows.get(&transaction.serial).copied().unwrap_or(0);
        for expected in transaction.steps.iter().filter_map(rows_inserted) {
            if !expected.contains(&found) {
                let example = format!("{transaction} inserted {expected:?} rows, and left {found}");
                let anomaly = if found > 1 { Anomaly::DoubleApply } else { Anomaly::PartialCommit };
                findings.add(anomaly, example);
            }
        }
    }
    let writers = (rows.into_keys())
        .chain(tables.refunds.iter().map(|it| it.refunder))
        .chain(tables.extras.iter().map(|it| it.buyer));
    for writer in writers.filter(|&writer| !ledger.committed(writer)) {
        findings.add(Anomaly::PartialCommit, format!("T{writer} left a row, but not its stamp"));
    }
}

/// How many bookings or aliases a step of a committed transaction inserted, as far as is known.
fn rows_inserted(step: &Step) -> Option<std::ops::RangeInclusive<usize>> {
    match step.statement {
        Statement::Booking(Action::Book { if_taken: IfTaken::Skip | IfTaken::Insist, .. }) => {
            let returned = step.bookings.len();
            Some(if step.seen.is_some() { returned..=returned } else { 0..=1 })
        }
        Statement::Booking(Action::Book { .. } | Action::TakeAlias { .. }) => Some(1..=1),
        _ => None,
    }
}

/// Something that a commit did, and that can make a constraint refuse another transaction.
/// Bookings move, so only their coach is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Booking { coach: u32 },
    Code(u32),
    RestrictingExtra { coach: u32 },
    Release { coach: u32 },
    Recode { coach: u32 },
}

impl Obstacle {
    fn left_by(action: Action) -> Vec<Self> {
        match action {
            Action::Book { seat, code, .. } => code
                .map(Self::Code)
                .into_iter()
                .chain([Self::Booking { coach: coach_of(seat) }])
                .collect(),
            Action::Recode { seat, code } => {
                vec![Self::Code(code), Self::Recode { coach: coach_of(seat) }]
            }
            Action::Release { seat } => vec![Self::Release { coach: coach_of(seat) }],
            Action::AddExtra { seat, reference: Reference::Restricting } => {
                vec![Self::RestrictingExtra { coach: coach_of(seat) }]
            }
            _ => Vec::new(),
        }
    }
}

pub struct Obstacles<'a> {
    /// When the first transaction began that left each.
    first_at: BTreeMap<Obstacle, Micros>,
    tables: &'a Tables,
}

impl<'a> Obstacles<'a> {
    pub fn new(history: &History, tables: &'a Tables, ledger: &Ledger) -> Self {
        let mut first_at = BTreeMap::new();
        for transaction in history.transactions.iter().filter(|t| ledger.committed(t.serial)) {
            for statement in transaction.statements() {
                let Statement::Booking(action) = statement else { continue };
                for obstacle in Obstacle::left_by(action) {
                    let at = first_at.entry(obstacle).or_insert(transaction.began);
                    *at = transaction.began.min(*at);
                }
            }
        }
        Self { first_at, tables }
    }

    /// Whether `action`, a part of `refused`, may rightly have failed with this SQLSTATE.
    pub fn explain(&self, action: Action, code: &str, refused: &Transaction) -> bool {
        let met = |obstacle| self.first_at.get(&obstacle).is_some_and(|&at| at <= refused.ended);
        match (code, action) {
            (
                "23P01",
                Action::Book { seat, if_taken: IfTaken::Fail, .. } | Action::Move { seat, .. },
            ) => met(Obstacle::Booking { coach: coach_of(seat) }),
            (
                "23505",
                Action::Book { if_taken: IfTaken::Fail, code: Some(code), .. }
                | Action::Recode { code, .. },
            ) => met(Obstacle::Code(code)),
            ("23503", Action::Release { seat }) => {
                met(Obstacle::RestrictingExtra { coach: coach_of(seat) })
            }
            // The check has a newer snapshot than the search for the booking, which may be gone.
            ("23503", Action::AddExtra { seat, .. } | Action::MoveExtras { seat }) => {
                let coach = coach_of(seat);
                let is_by_code =
                    matches!(action, Action::AddExtra { reference: Reference::ByCode, .. });
                refused.mode.is_read_committed()
                    && met(Obstacle::Booking { coach })
                    && (met(Obstacle::Release { coach })
                        || is_by_code && met(Obstacle::Recode { coach }))
            }
            ("23505", Action::TakeAlias { key, .. }) => {
                self.tables.aliases.binary_search_by_key(&key, |alias| alias.key).is_ok()
            }
            _ => false,
        }
    }
}
