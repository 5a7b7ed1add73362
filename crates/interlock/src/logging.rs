//! The log: text or JSON on standard error, or entries in systemd's journal.
//!
//! Clients choose some of what is logged. In every format one event is one line, and a value cannot
//! pass for another field.

use std::fmt::{self, Write};
use std::io::IsTerminal;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context as _, bail};
use tracing::field::{Field, Value, Visit};
use tracing::{Event, Subscriber};
use tracing_journald::{Priority, PriorityMappings};
use tracing_subscriber::field::RecordFields;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::registry::LookupSpan;
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

const MESSAGE: &str = "message";

/// Starts the log, filtered by `INTERLOCK_LOG` and in the format that `INTERLOCK_LOG_FORMAT` names.
/// By default that is the journal's if standard error goes there, and otherwise text.
pub fn start() -> anyhow::Result<()> {
    let stderr = || {
        let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
        // A full disk under the log must not end the member.
        layer.with_target(false).log_internal_errors(false)
    };
    let layer = match std::env::var("INTERLOCK_LOG_FORMAT").unwrap_or_default().as_str() {
        "" if let Some(Ok(journal)) = goes_to_journal().then(Journal::open) => journal.boxed(),
        "" | "text" => {
            stderr().with_ansi(std::io::stderr().is_terminal()).fmt_fields(TextFields).boxed()
        }
        "json" => stderr().json().flatten_event(true).boxed(),
        "journald" => Journal::open().context("could not reach systemd's journal")?.boxed(),
        other => bail!("INTERLOCK_LOG_FORMAT is \"{other}\", but must be text, json or journald"),
    };
    let filter = EnvFilter::try_from_env("INTERLOCK_LOG").unwrap_or_else(|_| "info".into());
    tracing_subscriber::registry().with(layer).with(filter).init();
    Ok(())
}

/// The variable alone may have been inherited by a process whose output goes elsewhere.
fn goes_to_journal() -> bool {
    let stream = std::io::stderr().as_fd().try_clone_to_owned();
    let stream = stream.and_then(|stream| std::fs::File::from(stream).metadata());
    let named = std::env::var("JOURNAL_STREAM");
    stream.is_ok_and(|it| named == Ok(format!("{}:{}", it.dev(), it.ino())))
}

/// An event's fields as text, its message first. It is displayed as one line.
#[derive(Default)]
struct EventText(Vec<(&'static str, String)>);

impl EventText {
    fn of(fields: impl RecordFields) -> Self {
        let mut text = Self::default();
        fields.record(&mut text);
        // A library that uses the `log` crate adds where in its source the line comes from.
        text.0.retain(|(name, _)| !name.starts_with("log."));
        text
    }
}

impl Visit for EventText {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.push((field.name(), value.to_owned()));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.0.push((field.name(), format!("{value:?}")));
    }
}

impl fmt::Display for EventText {
    fn fmt(&self, line: &mut fmt::Formatter) -> fmt::Result {
        let is_bare = |it: char| it.is_ascii_graphic() && !"\"\\=".contains(it);
        for (name, value) in &self.0 {
            match *name {
                MESSAGE => value.chars().try_for_each(|it| match it {
                    '"' | '\'' | '\\' => line.write_char(it),
                    _ => write!(line, "{}", it.escape_debug()),
                })?,
                _ if !value.is_empty() && value.chars().all(is_bare) => {
                    write!(line, " {name}={value}")?;
                }
                _ => write!(line, " {name}={value:?}")?,
            }
        }
        Ok(())
    }
}

/// Writes fields as [`EventText`] does. The library's own format passes line breaks through.
struct TextFields;

impl FormatFields<'_> for TextFields {
    fn format_fields<R: RecordFields>(&self, mut line: Writer, fields: R) -> fmt::Result {
        write!(line, "{}", EventText::of(fields))
    }
}

/// Sends events to the journal with their fields. It repeats those in the message, since that is all
/// that `journalctl` shows unless it is asked for more.
struct Journal(tracing_journald::Layer);

impl Journal {
    fn open() -> std::io::Result<Self> {
        let (info, debug) = (Priority::Informational, Priority::Debug);
        let layer = tracing_journald::layer()?
            .with_field_prefix(Some("INTERLOCK".into()))
            .with_priority_mappings(PriorityMappings { info, debug, ..PriorityMappings::new() });
        Ok(Self(layer))
    }
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for Journal {
    fn on_event(&self, event: &Event, context: Context<S>) {
        let text = EventText::of(event);
        let (line, fields) = (text.to_string(), event.metadata().fields());
        let value_of = |field: Field| -> Option<&dyn Value> {
            let (name, value) = text.0.iter().find(|(name, _)| *name == field.name())?;
            Some(if *name == MESSAGE { &line } else { value })
        };
        let values: Vec<_> = fields.iter().map(value_of).collect();
        self.0.on_event(&Event::new(event.metadata(), &fields.value_set_all(&values)), context);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_starts_a_line_or_a_field() {
        let fields =
            [(MESSAGE, "a \"b\"\n\u{1b}\u{2028}"), ("role", "x\" port=1\r\n"), ("port", "2")];
        let text = EventText(fields.map(|(name, value)| (name, value.to_owned())).into());
        assert_eq!(text.to_string(), r#"a "b"\n\u{1b}\u{2028} role="x\" port=1\r\n" port=2"#);
    }
}
