//! What a checkpoint held in earlier formats, and what that becomes today.
//!
//! The types here describe bytes that are on users' disks, so their encoding never changes. Before
//! you change a type that one of them holds, copy it here as it is, and convert it below.

use interlock_certifier::{Certifier, Screening, ScreeningState};
use interlock_peer::{Index, Repeats};
use interlock_writeset::Position;
use serde::{Deserialize, Serialize};

use crate::jobs::Board;
use crate::state_machine::StateMachine;
use crate::timeline::Lineage;
use crate::voiding::Reports;

/// The state machine of format 5.
#[derive(Serialize, Deserialize)]
pub struct StateMachine5 {
    index: Index,
    stored: Position,
    digest: u64,
    certifier: Certifier,
    lineage: Lineage,
    jobs: Board,
    reports: Reports,
    repeats: Repeats,
}

impl From<StateMachine5> for StateMachine {
    fn from(old: StateMachine5) -> Self {
        let StateMachine5 { index, stored, digest, certifier, lineage, jobs, reports, repeats } =
            old;
        let screening = Screening::default();
        Self {
            index,
            stored,
            digest,
            certifier,
            lineage,
            jobs,
            reports,
            repeats,
            screening,
            raised_to: 0,
        }
    }
}

/// The state machine of format 6.
#[derive(Serialize, Deserialize)]
pub struct StateMachine6 {
    rest: StateMachine5,
    is_screening: bool,
}

impl From<StateMachine6> for StateMachine {
    fn from(StateMachine6 { rest, is_screening }: StateMachine6) -> Self {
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
        interlock_golden::stored::<crate::BatchRecord>("batch-record");
        interlock_golden::stored::<WriteSet>("write-set");
        interlock_golden::stored::<StateMachine5>("checkpoint-5");
        interlock_golden::stored::<StateMachine6>("checkpoint-6");
        interlock_golden::current::<StateMachine>("checkpoint");
    }
}
