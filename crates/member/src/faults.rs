//! Lists the faults that were injected into a member, so that none passes for a real one.

use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use crate::Config;

/// Names a file in which a tool declares the faults that it inflicts from outside the member, as a
/// JSON array of [`InjectedFault`].
pub const FAULTS_FILE_VARIABLE: &str = "INTERLOCK_FAULTS_FILE";

/// The extension's settings that make appliers fail, each with its kind and what it does.
const SETTINGS: [(&str, &str, &str); 2] = [
    ("interlock.rehearse_error_on", "apply_error", "fail"),
    ("interlock.rehearse_crash_on", "apply_crash", "crash"),
];

/// A fault that is in force because somebody asked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InjectedFault {
    /// A word for the metric's label, such as `apply_cap`. No two faults of a member share it.
    pub kind: String,
    pub detail: String,
}

impl InjectedFault {
    pub fn new(kind: &str, detail: impl Into<String>) -> Self {
        Self { kind: kind.into(), detail: detail.into() }
    }
}

/// The faults that administrative calls inject. They outlast the part that they were given to.
#[derive(Clone, Default)]
pub struct Faults {
    pub apply_rate: u64,
    pub blocked: Vec<MemberId>,
    pub has_frozen_loop: bool,
}

/// All faults from calls, from the settings and from outside.
pub fn in_force(config: &Config, faults: &Faults) -> Vec<InjectedFault> {
    let Faults { apply_rate, blocked, has_frozen_loop } = faults;
    let mut all = Vec::new();
    if *apply_rate > 0 {
        let detail = format!("it applies at most {apply_rate} transactions a second");
        all.push(InjectedFault::new("apply_cap", detail));
    }
    if !blocked.is_empty() {
        let members: Vec<_> = blocked.iter().map(MemberId::to_string).collect();
        let detail = format!("it drops all traffic from member {}", members.join(", "));
        all.push(InjectedFault::new("partition", detail));
    }
    if *has_frozen_loop {
        all.push(InjectedFault::new("frozen_loop", "one of its event loops is frozen"));
    }
    for (setting, kind, verb) in SETTINGS {
        let mut settings = config.postgres.settings.iter().rev();
        if let Some((_, table)) = settings.find(|(name, _)| name.eq_ignore_ascii_case(setting))
            && table.as_str() != Some("")
        {
            all.push(InjectedFault::new(kind, format!("its appliers {verb} on table {table}")));
        }
    }
    all.extend(declared().unwrap_or_default());
    all
}

fn declared() -> Option<Vec<InjectedFault>> {
    serde_json::from_slice(&std::fs::read(std::env::var_os(FAULTS_FILE_VARIABLE)?).ok()?).ok()
}
