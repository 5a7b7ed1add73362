//! The clients and the checker of `interlock verify`, for tests that choose their own faults.

use std::thread;
use std::time::Duration;

use interlock_verify::check::check;
use interlock_verify::history::Episode;
use interlock_verify::{Fault, Summary, Trial};

use crate::Group;

/// Transactions a second; two busy cores can carry several groups at this rate.
const RATE: u32 = 200;
/// That something never happens cannot be waited for. This is time for several elections; on a
/// machine too slow for that, the test proves less but does not fail.
const TIME_TO_GO_WRONG: Duration = Duration::from_secs(3);

pub struct Ordeal<'a> {
    group: &'a Group,
    trial: Trial,
    /// The test has inflicted faults of its own, whose times are not in the history.
    is_steered: bool,
}

impl<'a> Ordeal<'a> {
    #[track_caller]
    pub fn start(group: &'a Group) -> Self {
        Self { group, trial: Trial::on(group.dev(), 1, RATE).unwrap(), is_steered: false }
    }

    /// Those whom the fault spares must commit during it, and everyone after it.
    #[track_caller]
    pub fn endure(&mut self, fault: Fault) {
        self.trial.endure(self.group.dev(), &fault, Duration::ZERO).unwrap();
    }

    /// Causes a fault and leaves it to the test to lift.
    #[track_caller]
    pub fn strike(&mut self, fault: Fault) {
        self.is_steered = true;
        fault.strike(self.group.dev()).unwrap();
    }

    /// For a test that inflicts or lifts a fault by itself.
    #[track_caller]
    pub fn await_writes(&mut self, members: &[u64]) {
        self.is_steered = true;
        self.trial.await_writes(members).unwrap();
    }

    /// Lets the clients try for a while, during which no member may commit.
    pub fn expect_standstill(&mut self, why: &str) {
        self.trial.forbid_writes(why, &self.group.members(), || thread::sleep(TIME_TO_GO_WRONG));
    }

    /// Waits for all members to commit, and asserts that every promise was kept throughout.
    #[track_caller]
    pub fn finish(mut self) {
        self.trial.await_writes(&self.group.members()).unwrap();
        let mut history = self.trial.finish();
        let end = history.transactions.iter().map(|it| it.ended).max().unwrap_or_default();
        history.episodes.extend(self.is_steered.then(|| Episode {
            fault: "the test's own faults".to_owned(),
            began: 0,
            in_force: 0,
            lifted: end,
            recovered: end,
            cut_off: Vec::new(),
        }));
        let findings = check(&history);
        println!("{}", Summary(&history));
        assert!(findings.is_empty(), "{findings}");
    }
}
