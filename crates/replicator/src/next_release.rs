//! The format of a release that does not exist, for the tests of upgrades. It is compiled only into
//! the executable `interlock-next`, and is also an example of how to change a format.
//!
//! It differs in the log, where every write set has a checksum; in the checkpoint, which counts
//! those write sets; and in the extension's SQL objects.

use interlock_writeset::{FormatVersion, codec};

use crate::command::LogCommand;
use crate::state_machine::StateMachine;

/// Raise it when a real format takes this number.
pub const FORMAT: FormatVersion = FormatVersion(2);

pub const SQL: &str = "
CREATE VIEW interlock.next_release AS
SELECT (s->>'format')::int AS format, (s->'replication'->'tally'->>'checked')::int8 AS checked
FROM interlock.status() s;

GRANT SELECT ON interlock.next_release TO PUBLIC;
";

/// The command for a write set, in the format that the log is known to have reached.
pub fn write(format: FormatVersion, write_set: &[u8]) -> LogCommand<'_> {
    match format >= FORMAT {
        true => LogCommand::CheckedWrite(crc32c::crc32c(write_set), write_set),
        false => LogCommand::Write(write_set),
    }
}

/// Refuses what the older release could not have read here, so that both come to the same end.
pub fn check(
    format: FormatVersion,
    checksum: u32,
    write_set: &[u8],
) -> Result<(), codec::Malformed> {
    match format >= FORMAT && crc32c::crc32c(write_set) == checksum {
        true => Ok(()),
        false => Err(codec::Malformed::Trailing(write_set.len())),
    }
}

/// Appends the count to a checkpoint, unless that must stay readable by the older release.
pub fn save_count(format: FormatVersion, count: u64, checkpoint: &mut Vec<u8>) {
    if format >= FORMAT {
        checkpoint.extend(count.to_le_bytes());
    }
}

/// Takes off what [`save_count`] appended.
pub fn load_count(format: FormatVersion, checkpoint: &[u8]) -> (&[u8], u64) {
    match checkpoint.split_last_chunk() {
        Some((rest, count)) if format >= FORMAT => (rest, u64::from_le_bytes(*count)),
        _ => (checkpoint, 0),
    }
}

impl StateMachine {
    pub fn with_checked(mut self, count: u64) -> Self {
        self.checked = count;
        self
    }
}
