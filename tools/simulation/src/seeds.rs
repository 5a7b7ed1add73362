//! Running many seeds side by side.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use parking_lot::Mutex;

use crate::Tally;

#[derive(Clone, Debug)]
pub struct Failure {
    pub seed: u64,
    pub reason: String,
}

/// Runs `seeds` until `failures_max` of them have panicked. The failures come in order of seed.
pub fn run_seeds(
    seeds: Range<u64>,
    threads: usize,
    failures_max: usize,
    run: impl Fn(u64) -> Tally + Sync,
) -> (Tally, Vec<Failure>) {
    let state = Mutex::new((seeds, Tally::default(), Vec::new()));
    let next = || {
        let (seeds, _, failures) = &mut *state.lock();
        seeds.next().filter(|_| failures.len() < failures_max)
    };
    let work = || {
        while let Some(seed) = next() {
            let outcome = catch_unwind(AssertUnwindSafe(|| run(seed)));
            let (_, tally, failures) = &mut *state.lock();
            tally.add("seeds", 1);
            match outcome {
                Ok(counted) => tally.absorb(counted),
                Err(panic) => {
                    let text = panic.downcast_ref::<String>().map(String::as_str);
                    let reason = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("panic");
                    failures.push(Failure { seed, reason: reason.into() });
                }
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let (_, tally, mut failures) = state.into_inner();
    failures.sort_by_key(|failure| failure.seed);
    (tally, failures)
}

impl Failure {
    /// What went wrong, and the command that shows it again. `mode` is the subcommand.
    pub fn report(&self, mode: &str) -> String {
        let Self { seed, reason } = self;
        format!(
            "seed {seed} failed: {reason}\n\
             replay: cargo run --release -p interlock-simulation -- {mode} --first {seed} --count 1"
        )
    }
}
