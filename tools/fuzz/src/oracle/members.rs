//! No member stops.

use std::fs;

use interlock_dev::{DevGroup, MemberId};

use super::{Finding, Kind};
use crate::target::Target;

/// A member that has crashed or diverged heals itself, so its log must be read.
const SIGNS: [&str; 7] = [
    "TRAP:",
    "panicked",
    "terminated by signal",
    "cannot apply a certified change",
    "could not apply a commit",
    "cannot follow the log",
    " stopped: ",
];

/// Reports each member that has stopped serving at any time since it started.
pub fn stopped_members(target: &Target) -> Vec<Finding> {
    let Some(group) = &target.group else { return Vec::new() };
    let finding = |id| {
        let why = why_stopped(group, id)?;
        Some(Finding { kind: Kind::Stopped, detail: format!("member {id}: {why}") })
    };
    group.members().into_iter().filter_map(finding).collect()
}

fn why_stopped(group: &DevGroup, id: MemberId) -> Option<String> {
    let log = fs::read(group.log_path(id)).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    if let Some(line) = log.lines().find(|line| SIGNS.iter().any(|sign| line.contains(sign))) {
        return Some(line.into());
    }
    let has_failed = group.status_of(id).ok()?.answer?.failures > 0;
    has_failed.then(|| "its status counts a failure".into())
}
