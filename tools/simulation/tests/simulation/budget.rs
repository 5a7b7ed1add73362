//! As many seeds, fuzz cases and model states as an ordinary test run has time for.

use std::num::NonZero;
use std::ops::Range;
use std::thread::available_parallelism;

use clap::ValueEnum;
use interlock_simulation::model::growth::{Growth, Proof};
use interlock_simulation::model::{Restarts, Rule, Witness};
use interlock_simulation::{
    Bug, DrawBug, LockBug, Tally, fuzz, run_seeds, simulate, simulate_draws, simulate_locks,
};

fn threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).min(4)
}

fn passes(mode: &str, seeds: Range<u64>, run: fn(u64) -> Tally) -> Tally {
    let (tally, failures) = run_seeds(seeds, threads(), 1, run);
    assert!(failures.is_empty(), "{}", failures[0].report(mode));
    tally
}

#[test]
fn the_promises_hold_under_random_faults() {
    let tally = passes("faults", 0..500, |seed| simulate(seed, None, false));
    for what in [
        "transactions committed",
        "disk rollbacks",
        "wipes",
        "starts with a current disk",
        "restarts among slow members",
        "state transfers",
        "transfers cut short",
        "torn copies",
        "failed databases",
        "offers from members that are not online",
        "majorities that were far behind",
        "returns among strangers",
        "membership changes",
        "torn tails repaired",
        "corrupt segments abandoned",
        "stops for a failed disk",
        "reads from disk for followers",
    ] {
        assert!(tally.get(what) > 0, "no {what} in:\n{tally}");
    }
}

#[test]
fn a_seed_always_runs_the_same() {
    (0..10).for_each(|seed| assert_eq!(simulate(seed, None, false), simulate(seed, None, false)));
}

#[test]
fn every_planted_bug_is_caught() {
    for &bug in Bug::value_variants() {
        let (_, failures) =
            run_seeds(0..500, threads(), 1, |seed| simulate(seed, Some(bug), false));
        assert!(!failures.is_empty(), "{bug:?} went unnoticed");
    }
}

#[test]
fn locks_exclude_and_make_progress_under_random_faults() {
    let tally = passes("locks", 0..100, |seed| simulate_locks(seed, None));
    for what in [
        "commits under locks",
        "commits without locks",
        "write sets that yielded",
        "write sets that were not screened",
        "starts of screening",
        "ends of screening",
        "grants after a wait",
        "canceled waits",
        "deadlocks",
        "deadlocks through local locks",
        "changes of lock manager",
        "evictions",
        "write sets that lost their locks",
        "locks of dead members that fell in time",
    ] {
        assert!(tally.get(what) > 0, "no {what} in:\n{tally}");
    }
}

#[test]
fn a_sequence_counts_in_order_under_random_faults() {
    let tally = passes("draws", 0..50, |seed| simulate_draws(seed, None));
    for what in ["draws", "raises of a ceiling", "deaths that draws outlived in time"] {
        assert!(tally.get(what) > 0, "no {what} in:\n{tally}");
    }
}

#[test]
fn every_bug_that_is_planted_around_the_counter_is_caught() {
    for &bug in DrawBug::value_variants() {
        let (_, failures) = run_seeds(0..50, threads(), 1, |seed| simulate_draws(seed, Some(bug)));
        assert!(!failures.is_empty(), "{bug:?} went unnoticed");
    }
}

#[test]
fn every_bug_that_is_planted_around_the_lock_manager_is_caught() {
    for &bug in LockBug::value_variants() {
        let (_, failures) = run_seeds(0..100, threads(), 1, |seed| simulate_locks(seed, Some(bug)));
        assert!(!failures.is_empty(), "{bug:?} went unnoticed");
    }
}

#[test]
fn garbled_messages_never_make_a_member_panic() {
    passes("fuzz-peers", 0..100, fuzz::peer_protocol);
}

#[test]
fn a_damaged_log_never_yields_a_wrong_entry() {
    passes("fuzz-log", 0..100, fuzz::log_reader);
}

/// The largest sizes that are checked in seconds. README.md has commands for larger ones.
const THREE: Restarts = Restarts {
    rule: Rule::FreshEntry,
    witness: Witness::Exact,
    members: 3,
    candidates: 2,
    terms: 2,
    entries: 2,
    restarts: 1,
};
const FIVE: Restarts = Restarts { members: 5, entries: 1, restarts: 1, ..THREE };

#[test]
fn the_restart_rule_is_safe_in_every_state_of_the_model() {
    for model in [THREE, Restarts { entries: 1, restarts: 2, ..THREE }] {
        let verdict = model.check(threads());
        assert_eq!(verdict.counterexample, None);
        assert!(verdict.heals);
    }
}

#[test]
fn the_model_refutes_both_weaker_rules() {
    assert!(Restarts { rule: Rule::None, ..THREE }.check(threads()).counterexample.is_some());
    assert!(
        Restarts { rule: Rule::ConfirmedIndex, ..FIVE }.check(threads()).counterexample.is_some()
    );
}

#[test]
fn the_model_refutes_every_weaker_witness() {
    for witness in [Witness::IgnoresLog, Witness::IgnoresVote, Witness::IgnoresSuspicion] {
        let model = Restarts { witness, entries: 1, restarts: 2, ..THREE };
        assert!(model.check(threads()).counterexample.is_some(), "{witness:?}");
    }
}

const GROWING: Growth = Growth { proof: Proof::TrustedHalf, size: 5, members: 5, replaces: false };

#[test]
fn a_group_that_grows_to_its_size_is_safe_in_every_state_of_the_model() {
    for (size, replaces) in [(3, false), (3, true), (5, false), (5, true)] {
        assert_eq!(Growth { size, members: size, replaces, ..GROWING }.check(threads()).1, None);
    }
}

#[test]
fn the_model_refutes_every_weaker_rule_for_a_short_group() {
    for proof in [Proof::IgnoresPending, Proof::AnyTrusted, Proof::None] {
        assert!(Growth { proof, ..GROWING }.check(threads()).1.is_some(), "{proof:?}");
    }
}

/// This is a stated limit.
#[test]
fn the_model_loses_a_commit_in_a_group_that_outgrows_its_size() {
    assert!(Growth { size: 3, ..GROWING }.check(threads()).1.is_some());
}
