//! What a checkpoint held in earlier formats, and what that becomes today.
//!
//! The types here describe bytes that are on users' disks, so their encoding never changes. Before
//! you change a type that one of them holds, copy it here as it is, and convert it below.

use interlock_certifier::{Certifier, Screening, ScreeningState};
use interlock_peer::{Index, Repeats};
use interlock_writeset::Position;
use serde::{Deserialize, Serialize};

use crate::jobs::Board;
use crate::state_machine::Ledger;
use crate::timeline::Lineage;
use crate::voiding::Reports;

/// The ledger of format 5.
#[derive(Serialize, Deserialize)]
pub struct Ledger5 {
    index: Index,
    stored: Position,
    digest: u64,
    certifier: Certifier,
    lineage: Lineage,
    jobs: Board,
    reports: Reports,
    repeats: Repeats,
}

impl From<Ledger5> for Ledger {
    fn from(old: Ledger5) -> Self {
        let Ledger5 { index, stored, digest, certifier, lineage, jobs, reports, repeats } = old;
        let screening = Screening::default();
        Self { index, stored, digest, certifier, lineage, jobs, reports, repeats, screening }
    }
}

/// The ledger of format 6.
#[derive(Serialize, Deserialize)]
pub struct Ledger6 {
    rest: Ledger5,
    is_screening: bool,
}

impl From<Ledger6> for Ledger {
    fn from(Ledger6 { rest, is_screening }: Ledger6) -> Self {
        let state = screening_state(is_screening);
        Self { screening: Screening { state, since: Position::default() }, ..rest.into() }
    }
}

/// Format 6 knew two states of screening.
pub fn screening_state(is_on: bool) -> ScreeningState {
    if is_on { ScreeningState::On } else { ScreeningState::Off }
}

#[cfg(test)]
mod format_tests {
    use interlock_writeset::{FORMAT, FORMAT_OLDEST, WriteSet};

    use super::*;
    use crate::command::Command;

    #[test]
    fn the_format_is_as_recorded() {
        assert_eq!(interlock_golden::recorded_formats(), Vec::from_iter(FORMAT_OLDEST..=FORMAT));
        interlock_golden::stored_for(Command::decode, "log-command");
        interlock_golden::stored::<interlock_certifier::Stamp>("log-stamp");
        interlock_golden::stored::<WriteSet>("write-set");
        interlock_golden::stored::<Ledger5>("checkpoint-5");
        interlock_golden::stored::<Ledger6>("checkpoint-6");
        interlock_golden::current::<Ledger>("checkpoint");
    }
}
