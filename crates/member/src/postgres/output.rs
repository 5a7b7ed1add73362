//! Reads what PostgreSQL prints: passes on what an operator needs, and remembers why it died.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

use crate::error::is_out_of_space;
use crate::lock_waits::LongWaits;

/// The kind of process, and the SQLSTATE.
pub const LINE_PREFIX: &str = "%b|%e|";

/// A longer line is passed on in pieces.
const LINE_BYTES_MAX: u64 = 8 << 10;

/// Classes of SQLSTATE that one session brings on itself, and that its client is told about:
/// connection, bad data, authorization, unknown database, syntax or access, and intervention.
const SESSION_CLASSES: [&str; 6] = ["08", "22", "28", "3D", "42", "57"];

const PROCESSES_WITHOUT_USERS_CODE: [&str; 6] = [
    "archiver",
    "autovacuum launcher",
    "background writer",
    "checkpointer",
    "walsender",
    "walwriter",
];

/// How the postmaster words a data directory that it cannot even begin with.
const DAMAGE_PHRASES: [&str; 4] =
    ["control file", "pg_control", "not a valid data directory", "could not open directory \"pg_"];

/// Any role can have its backend print, as with `RAISE LOG`. So backends may add this much to the
/// member's log at once, and this much each second. What they print past that is only counted.
const BURST_BYTES_MAX: f64 = 1024.0 * 1024.0;
const BYTES_PER_SECOND_MAX: f64 = 8.0 * 1024.0;

/// Once that is used up, this much must be free again, which bounds the warnings about it too.
const RESUME_BYTES: f64 = 32.0 * 1024.0;

/// What the log itself adds to a line.
const LINE_OVERHEAD_BYTES: usize = 64;

/// Why PostgreSQL ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cause {
    pub message: String,
    /// Its files are at fault, so a copy from another member would help.
    pub damage: bool,
    /// A signal ended one of its processes, which says nothing about its files or settings.
    pub killed: bool,
    /// The disk was full, which says nothing about them either.
    pub out_of_space: bool,
    /// It does not take a setting's name or value.
    pub bad_setting: bool,
}

#[derive(Default)]
pub struct Output {
    /// Off while PostgreSQL starts and stops, when all it says is routine or ends up as a cause.
    relay: AtomicBool,
    has_served: AtomicBool,
    cause: Mutex<Option<Cause>>,
    long_waits: Arc<LongWaits>,
}

impl Output {
    pub fn new(long_waits: Arc<LongWaits>) -> Self {
        Self { long_waits, ..Self::default() }
    }

    pub fn set_serving(&self, is_serving: bool) {
        self.relay.store(is_serving, Ordering::Relaxed);
        self.has_served.fetch_or(is_serving, Ordering::Relaxed);
    }

    pub fn cause(&self) -> Option<Cause> {
        self.cause.lock().clone()
    }

    pub async fn follow(self: Arc<Self>, pipe: impl AsyncRead + Unpin) {
        let mut pipe = BufReader::new(pipe);
        let (mut bytes, mut is_cut_short, mut is_relayed) = (Vec::new(), false, false);
        // Clients have one to themselves, so that they cannot silence the other processes.
        let (mut allowances, mut is_clients) = ([Allowance::new(), Allowance::new()], false);
        while let Ok(1..) = (&mut pipe).take(LINE_BYTES_MAX).read_until(b'\n', &mut bytes).await {
            let text = String::from_utf8_lossy(&bytes);
            // The rest of a message may quote anything that a client sent. PostgreSQL indents it.
            let text = if is_cut_short || text.starts_with('\t') {
                text.trim_end()
            } else {
                let line = Line::parse(text.trim_end());
                is_relayed = self.note(&line);
                is_clients = ["client backend", "parallel worker", ""].contains(&line.process);
                line.text
            };
            // A carriage return or an escape could make a client's text pass for a line of the member's.
            let text = text.replace(|it: char| it.is_control() && it != '\t', " ");
            match is_relayed && allowances[usize::from(is_clients)].take(text.len(), Instant::now())
            {
                true => {
                    tracing::info!("PostgreSQL: {text}");
                    self.long_waits.note_line(&text);
                }
                false => tracing::debug!("PostgreSQL: {text}"),
            }
            is_cut_short = !bytes.ends_with(b"\n");
            bytes.clear();
        }
    }

    /// Takes the first line of a message, and says whether an operator needs that message.
    fn note(&self, line: &Line) -> bool {
        let has_served = self.has_served.load(Ordering::Relaxed);
        // Long messages of several processes get mixed in the pipe, so a client can still forge a line.
        let Some(cause) = line.cause().filter(|_| !(has_served && line.process.is_empty())) else {
            return self.relay.load(Ordering::Relaxed) && !line.is_routine();
        };
        // Files that are damaged fail the next start too, when no client has a say.
        let cause = Cause { damage: cause.damage && !has_served, ..cause };
        // What follows the first cause is its consequence.
        self.cause.lock().get_or_insert(cause);
        false
    }
}

/// A token bucket for lines.
struct Allowance {
    bytes: f64,
    counted_at: Instant,
    lines_left_out: u64,
}

impl Allowance {
    fn new() -> Self {
        Self { bytes: BURST_BYTES_MAX, counted_at: Instant::now(), lines_left_out: 0 }
    }

    /// Whether a line of this length may be passed on.
    fn take(&mut self, length: usize, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        self.bytes = BURST_BYTES_MAX.min(self.bytes + elapsed.as_secs_f64() * BYTES_PER_SECOND_MAX);
        let cost = (length + LINE_OVERHEAD_BYTES) as f64;
        if self.bytes < if self.lines_left_out > 0 { RESUME_BYTES } else { cost } {
            if self.lines_left_out == 0 {
                tracing::warn!("PostgreSQL prints too much, so some of it is left out");
            }
            self.lines_left_out += 1;
            return false;
        }
        if let count @ 1.. = std::mem::take(&mut self.lines_left_out) {
            tracing::warn!("{count} lines of PostgreSQL's were left out");
        }
        self.bytes -= cost;
        true
    }
}

struct Line<'a> {
    process: &'a str,
    sqlstate: &'a str,
    text: &'a str,
}

impl<'a> Line<'a> {
    fn parse(line: &'a str) -> Self {
        match line.splitn(3, '|').collect::<Vec<_>>()[..] {
            [process, sqlstate, text] if sqlstate.len() == 5 => Self { process, sqlstate, text },
            _ => Self { process: "", sqlstate: "", text: line },
        }
    }

    fn cause(&self) -> Option<Cause> {
        let (severity, message) = self.text.split_once(":  ").unwrap_or(("", self.text));
        let killed = message.contains("was terminated by signal");
        // The FATAL that follows these says only that the file has errors.
        let bad_setting = ["42704", "22023"].contains(&self.sqlstate);
        let ends_server = match (self.process, severity) {
            (_, "PANIC") | ("" | "postmaster" | "startup", "FATAL") => true,
            ("postmaster", "LOG") => killed || bad_setting,
            ("", "") => message.starts_with("postgres: "),
            _ => false,
        };
        // Class 53 is a lack of disk or memory, which another copy would not cure.
        let recovery_failed = self.process == "startup" && !self.sqlstate.starts_with("53");
        let blames_files = recovery_failed
            || message == "postgres: could not find the database system"
            || DAMAGE_PHRASES.iter().any(|phrase| message.contains(phrase));
        let out_of_space = self.sqlstate == "53100" || is_out_of_space(message);
        let damage = blames_files && !out_of_space;
        let cause = |message| Cause { message, damage, killed, out_of_space, bad_setting };
        ends_server.then(|| cause(message.to_owned()))
    }

    fn is_routine(&self) -> bool {
        // Conflicts and hand-offs are errors too. Only a lack of resources (53), a failing
        // system (58) and corruption (XX) are the operator's business.
        let clients_error = self.text.starts_with("ERROR")
            && self.process == "client backend"
            && !["53", "58", "XX"].iter().any(|class| self.sqlstate.starts_with(class));
        // A user's function may warn of a row's value, also in a vacuum or a background worker. The warning
        // of a wraparound comes from any process.
        let clients_warning = self.text.starts_with("WARNING")
            && !PROCESSES_WITHOUT_USERS_CODE.contains(&self.process)
            && !self.warns_of_wraparound();
        clients_error
            || clients_warning
            || self.process == "postmaster"
            || SESSION_CLASSES.iter().any(|class| self.sqlstate.starts_with(class))
            || self.text.contains("to client")
    }

    fn warns_of_wraparound(&self) -> bool {
        let warning = self.text.trim_start_matches("WARNING:").trim();
        matches!(warning, "oldest xmin is far in the past" | "oldest multixact is far in the past")
            || warning.starts_with("database ") && warning.contains("must be vacuumed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn what_a_client_sent_is_never_the_cause() {
        let (error, forged) =
            ("client backend|22P02|ERROR:  bad input: ", "x|XX000|PANIC:  control file");
        let filler = "7".repeat(LINE_BYTES_MAX as usize - error.len());
        let crash = "server process (PID 7) was terminated by signal 9";
        let printed = format!(
            "{error}7\n\t{forged}\n{error}{filler}{forged}\nFATAL:  control file\npostmaster|00000|LOG:  {crash}\n"
        );
        let output = Arc::new(Output::default());
        output.set_serving(true);
        output.clone().follow(printed.as_bytes()).await;
        assert_eq!(output.cause().map(|it| (it.message, it.damage)), Some((crash.into(), false)));
    }

    #[test]
    fn lines_are_passed_on_again_after_a_flood() {
        let (mut allowance, now) = (Allowance::new(), Instant::now());
        assert_eq!((0..5000).filter(|_| allowance.take(960, now)).count(), 1024);
        assert!(!allowance.take(960, now + std::time::Duration::from_secs(1)));
        assert!(allowance.take(960, now + std::time::Duration::from_secs(5)));
    }

    #[test]
    fn only_bad_files_count_as_damage() {
        let cases = [
            ("startup|XX000|PANIC:  could not locate a valid checkpoint record", Some(true)),
            ("FATAL:  incorrect checksum in control file", Some(true)),
            ("postgres: could not find the database system", Some(true)),
            ("startup|53100|FATAL:  could not extend file: No space left on device", Some(false)),
            (
                "PANIC:  could not write file \"global/pg_control\": No space left on device",
                Some(false),
            ),
            ("postmaster|XX000|FATAL:  could not map anonymous shared memory", Some(false)),
            (
                "postmaster|00000|LOG:  server process (PID 7) was terminated by signal 9",
                Some(false),
            ),
            ("client backend|57P01|FATAL:  terminating connection", None),
            ("client backend|00000|LOG:  FATAL:  control file", None),
        ];
        for (line, damage) in cases {
            assert_eq!(Line::parse(line).cause().map(|cause| cause.damage), damage, "{line}");
        }
    }
}
