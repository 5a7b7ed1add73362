//! The clock of a run, and the record of what happened when.

use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;

#[derive(Clone, Serialize)]
pub struct Event {
    pub second: f64,
    pub text: String,
    /// The report sums up each phase separately.
    pub begins_phase: bool,
}

pub struct Stage {
    pub start: Instant,
    /// How long the load lasts, unless it is ended early.
    pub seconds: u64,
    early_end: OnceLock<u64>,
    events: Mutex<Vec<Event>>,
}

impl Stage {
    pub fn new(start: Instant, seconds: u64) -> Self {
        Self { start, seconds, early_end: OnceLock::new(), events: Mutex::default() }
    }

    pub fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    pub fn sleep_until(&self, second: u64) {
        thread::sleep((self.start + Duration::from_secs(second)) - Instant::now());
    }

    pub fn begin_phase(&self, text: impl Into<String>) {
        self.record(text.into(), true);
    }

    /// Begins the phase in which the members that were started at `since` are back.
    pub fn note_return(&self, since: Instant) {
        let is_late = self.now() > self.seconds as f64;
        let when = if is_late { ", once the load had ended" } else { "" };
        let took = since.elapsed().as_secs_f64();
        self.begin_phase(format!("all online again after {took:.1} s{when}"));
    }

    /// Changes the name of the phase that began last.
    pub fn rename_phase(&self, rename: impl FnOnce(&str) -> String) {
        if let Some(phase) = self.events.lock().iter_mut().rfind(|event| event.begins_phase) {
            phase.text = rename(&phase.text);
            eprintln!("{:>7.1} s  << {}", self.now(), phase.text);
        }
    }

    /// Ends the load with the next second.
    pub fn end_early(&self) {
        let _ = self.early_end.set(self.now() as u64 + 1);
    }

    pub fn is_last(&self, second: u64) -> bool {
        second >= self.early_end.get().map_or(self.seconds, |&early| early.min(self.seconds))
    }

    pub fn note(&self, text: impl Into<String>) {
        self.record(text.into(), false);
    }

    fn record(&self, text: String, begins_phase: bool) {
        let second = self.now();
        eprintln!("{second:>7.1} s  >> {text}");
        self.events.lock().push(Event { second, text, begins_phase });
    }

    pub fn into_events(self) -> Vec<Event> {
        self.events.into_inner()
    }
}
