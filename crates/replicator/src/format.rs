//! The format versions that this build supports, and what each does to the database.
//! CONTRIBUTING.md says how to add one.

use interlock_changes::Change;
use interlock_writeset::{FormatRange, FormatVersion};

use crate::apply::{ApplyTask, ApplyWork};

/// Each format after the first, with the SQL that brings the extension's objects up to it. A script
/// stays here for good, since a new database and an old backup run it too.
const UPGRADES: &[(FormatVersion, &str)] = &[
    #[cfg(feature = "next-release")]
    (crate::next_release::FORMAT, crate::next_release::SQL),
];

/// The format versions that this build supports.
pub const FORMATS: FormatRange = FormatRange {
    oldest: FormatVersion::FIRST,
    newest: match UPGRADES {
        [] => FormatVersion::FIRST,
        [.., (last, _)] => *last,
    },
};

/// The SQL that takes a database from one format to a later one. The extension's version in
/// `pg_extension` is the format that a database is in.
pub fn upgrade_sql(from: FormatVersion, to: FormatVersion) -> String {
    let due = UPGRADES.iter().filter(|&&(format, _)| from < format && format <= to);
    let step = |(format, script): &(FormatVersion, &str)| {
        format!(
            "{script}\n{EPILOGUE}\n\
             UPDATE pg_extension SET extversion = '{format}' WHERE extname = 'interlock';\n\n"
        )
    };
    due.map(step).collect()
}

const EPILOGUE: &str = include_str!("../../extension/upgrades/epilogue.sql");

/// The task at the position of a raise. Every member runs it there, so their catalogs never differ.
pub fn upgrade_task(from: FormatVersion, to: FormatVersion) -> ApplyTask {
    let mut changes = Vec::new();
    Change::Upgrade { sql: &upgrade_sql(from, to) }.write(&mut changes);
    ApplyTask::Apply(ApplyWork { changes: changes.into(), alone: true, ..ApplyWork::default() })
}

#[cfg(test)]
mod format_tests {
    use interlock_writeset::WriteSet;

    use super::*;
    use crate::command::LogCommand;
    use crate::state_machine::StateMachine;

    #[test]
    fn every_supported_format_has_samples() {
        let recorded = interlock_golden::recorded_formats();
        assert_eq!(recorded.last(), Some(&FORMATS.newest.0));
        assert!((FORMATS.oldest.0..FORMATS.newest.0).all(|it| recorded.contains(&it)));
    }

    #[test]
    fn the_format_is_as_recorded() {
        interlock_golden::decoded_by(LogCommand::decode, "log-command");
        interlock_golden::binary::<crate::BatchRecord>("batch-record");
        interlock_golden::binary::<WriteSet>("write-set");
        interlock_golden::binary::<StateMachine>("checkpoint");
    }
}
