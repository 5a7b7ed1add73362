//! The log, which goes to standard error.

use std::fmt;
use std::io::IsTerminal;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use tracing::{Event, Level};
use tracing_subscriber::fmt::format::{DefaultFields, Writer};
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::{EnvFilter, Registry};

pub fn start() {
    let filter = EnvFilter::try_from_env("INTERLOCK_LOG").unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        // A full disk under the log must not end the member.
        .log_internal_errors(false);
    if goes_to_journal() { log.event_format(JournalLine).init() } else { log.init() }
}

/// The variable alone may have been inherited by a process whose output goes elsewhere.
fn goes_to_journal() -> bool {
    let stream = std::io::stderr().as_fd().try_clone_to_owned();
    let stream = stream.and_then(|stream| std::fs::File::from(stream).metadata());
    let named = std::env::var("JOURNAL_STREAM");
    stream.is_ok_and(|it| named == Ok(format!("{}:{}", it.dev(), it.ino())))
}

/// systemd's journal adds the time by itself, and takes a line's priority from its prefix.
struct JournalLine;

impl FormatEvent<Registry, DefaultFields> for JournalLine {
    fn format_event(
        &self,
        context: &FmtContext<'_, Registry, DefaultFields>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let priority = match *event.metadata().level() {
            Level::ERROR => 3,
            Level::WARN => 4,
            Level::INFO => 6,
            _ => 7,
        };
        write!(line, "<{priority}>")?;
        context.format_fields(line.by_ref(), event)?;
        writeln!(line)
    }
}
