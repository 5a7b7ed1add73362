//! Whether the main load of a scenario was served. Right data is not enough if nobody could buy.

use std::time::Duration;

use crate::audit::Finding;
use crate::run::Recording;
use crate::scenario::Scenario;
use crate::tally::Tally;

/// A failover takes about a second, and a client gives a silent member five.
const PAUSE_MAX: Duration = Duration::from_secs(5);

pub fn audit_service(scenario: Scenario, recording: &Recording) -> Vec<Finding> {
    let tallies = &recording.streams[0].tallies;
    let total = Tally::sum(tallies);
    let pauses = tallies.iter().filter(|tally| tally.gap_max > PAUSE_MAX).count() as u64;
    [
        ("the load never paused for over 5 s", pauses, scenario.pauses_its_load()),
        ("no buyer was shed or given up", total.shed + total.failed, scenario.overloads()),
        ("every commit was answered", total.unknown, scenario.has_faults()),
    ]
    .into_iter()
    .filter(|&(_, _, is_intended)| !is_intended)
    .map(|(claim, violations, _)| Finding { claim, violations })
    .collect()
}
