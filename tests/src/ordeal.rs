//! The clients and the checker of `interlock verify`, for tests that choose their own faults.

use std::time::Duration;
use std::{fs, thread};

use interlock_verify::check::check;
use interlock_verify::history::Micros;
use interlock_verify::{Fault, Summary, Trial};

use crate::{Group, evidence_dir};

/// Transactions a second; two busy cores can carry several groups at this rate.
const RATE: u32 = 200;
/// That something never happens cannot be waited for. This is time for several elections; on a
/// machine too slow for that, the test proves less but does not fail.
const TIME_TO_GO_WRONG: Duration = Duration::from_secs(3);

pub struct Ordeal<'a> {
    group: &'a Group,
    trial: Trial,
    /// When the test's own faults began, unless the group has recovered from them.
    struck: Option<Micros>,
}

impl<'a> Ordeal<'a> {
    #[track_caller]
    pub fn start(group: &'a Group) -> Self {
        Self { group, trial: Trial::on(group.dev(), 1, RATE).unwrap(), struck: None }
    }

    /// Those whom the fault spares must commit during it, and everyone after it.
    #[track_caller]
    pub fn endure(&mut self, fault: Fault) {
        self.trial.endure(self.group.dev(), &fault, Duration::ZERO).unwrap();
    }

    /// Causes a fault and leaves it to the test to lift.
    #[track_caller]
    pub fn strike(&mut self, fault: Fault) {
        self.begin_fault();
        fault.strike(self.group.dev()).unwrap();
    }

    /// For a test that inflicts a fault by itself. That explains errors from now until [`Self::await_recovery`].
    pub fn begin_fault(&mut self) {
        self.struck.get_or_insert(self.trial.now());
    }

    /// Waits until all members commit and are online, which ends the test's own faults.
    #[track_caller]
    pub fn await_recovery(&mut self) {
        let members = self.group.members();
        self.await_writes(&members);
        if let Some(began) = self.struck.take() {
            self.group.wait_online(&members);
            self.trial.record_fault("the test's own", began);
        }
    }

    #[track_caller]
    pub fn await_writes(&mut self, members: &[u64]) {
        self.trial.await_writes(members).unwrap();
    }

    /// Lets the clients try for a while, during which no member may commit.
    pub fn expect_standstill(&mut self, why: &str) {
        self.trial.forbid_writes(why, &self.group.members(), || thread::sleep(TIME_TO_GO_WRONG));
    }

    /// Waits for all members to commit, and asserts that every promise was kept throughout.
    #[track_caller]
    pub fn finish(mut self) {
        self.await_recovery();
        let history = self.trial.finish();
        let findings = check(&history);
        println!("{}", Summary(&history));
        if !findings.is_empty() {
            let dir = evidence_dir();
            // No trouble with these files may hide the findings.
            let _ = history.save(&dir.path().join("history.jsonl"));
            for id in self.group.members() {
                let _ = fs::write(dir.path().join(format!("member-{id}.log")), self.group.log(id));
            }
            panic!("{findings}");
        }
    }
}
