//! The conditions of one run.

use std::time::Duration;

use interlock_logstore::Limits;

use crate::Dice;

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// A message takes up to this long, each by its own roll, so messages overtake one another.
    pub latency: Duration,
    pub loss_percent: u64,
    pub repeat_percent: u64,
    /// These take seconds, and so outlive elections and restarts.
    pub straggler_percent: u64,
    /// These arrive altered. No promise holds then, but no member may panic.
    pub garble_percent: u64,
    pub flush: Duration,
    pub limits: Limits,
}

impl Weather {
    pub fn calm() -> Self {
        Self {
            latency: Duration::from_micros(750),
            loss_percent: 0,
            repeat_percent: 0,
            straggler_percent: 0,
            garble_percent: 0,
            flush: Duration::from_micros(500),
            limits: Limits { segment_bytes_min: 512, segment_bytes_max: 4096, retention_bytes: !0 },
        }
    }

    pub fn draw(dice: &mut Dice) -> Self {
        let retention_bytes = dice.pick(&[0, 4096, 32 << 10, !0]);
        Self {
            latency: Duration::from_micros(dice.pick(&[200, 2000, 20_000, 60_000])),
            loss_percent: dice.pick(&[0, 0, 2, 15]),
            repeat_percent: dice.pick(&[0, 0, 5]),
            straggler_percent: dice.pick(&[0, 1, 10]),
            garble_percent: 0,
            flush: Duration::from_micros(dice.pick(&[200, 5000, 50_000])),
            limits: Limits { retention_bytes, ..Self::calm().limits },
        }
    }
}

/// A fault planted around the real code, to show that the simulation would catch its like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// A restarted member trusts its disk at once, as in plain Raft.
    NoSuspects,
    /// A suspect's vote counts.
    SuspectsVote,
    /// A suspect's acknowledgement counts.
    SuspectsAcknowledge,
    /// A suspect's word on its term counts towards a read.
    SuspectsConfirm,
    /// Flushes are reported but not made.
    NoFlush,
    /// A proposal counts each time it is logged.
    NoRepeatCheck,
    /// A leader answers reads from its own commit index, without asking a quorum.
    UnconfirmedReads,
    /// A restart forgets the certifier's history.
    HistoryNotSaved,
    /// The witness is kept with the disk, so that an old copy brings its own.
    WitnessOnDisk,
    /// The witness records the term and the vote, but not where the log ends.
    WitnessIgnoresLog,
    /// A suspect that restarts with its disk unchanged is trusted.
    SuspectResumes,
    /// A member uses a copy that may be torn if nobody has claimed a database for three seconds.
    SilenceIsEvidence,
    /// Only a member that is online gives its database.
    OnlyOnlineDonors,
    /// A member asks only those for a database that its own log names.
    OnlyLoggedDonors,
    /// A suspect with a copy that may be torn is cleared before it has replaced it.
    CopyCounts,
    /// A member that has given up its database counts towards commits.
    LogAloneCounts,
}
