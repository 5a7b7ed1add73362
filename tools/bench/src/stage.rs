//! The clock of a run, and the record of what happened when.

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
    /// How long the load lasts.
    pub seconds: u64,
    events: Mutex<Vec<Event>>,
}

impl Stage {
    pub fn new(start: Instant, seconds: u64) -> Self {
        Self { start, seconds, events: Mutex::default() }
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
