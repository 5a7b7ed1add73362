//! What a fuzzed client sends, all of it without waiting for replies.

use interlock_wire::frontend::{NO_TYPES, NO_VALUES, Request};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

/// The model backend acts on the first word, and on the second as `backend.rs` shows.
const STATEMENTS: &[&str] = &[
    "BEGIN",
    "BEGIN",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "SELECT small",
    "SELECT big",
    "SELECT slow",
    "SELECT deaf",
    "SELECT bad",
    "UPDATE small",
    "UPDATE small",
    "UPDATE slow",
    "UPDATE deaf",
    "UPDATE conflict",
    "COPY good",
    "COPY bad",
];

#[derive(Default)]
pub struct Script {
    pub bytes: Vec<u8>,
    /// How many times the client is owed ReadyForQuery, the end of its login included.
    pub ready_count: usize,
    statement_count: usize,
}

impl Script {
    /// Every statement that reads or writes ends with the client's `name` and a number of its own.
    pub fn random(name: &str, random: &mut StdRng) -> Self {
        let mut script = Self { ready_count: 1, ..Self::default() };
        for _ in 0..random.random_range(1..12) {
            script.ready_count += 1;
            if random.random() {
                let text = script.statement(name, random);
                Request::Query { text: text.as_bytes() }.put(&mut script.bytes);
                script.copy_data(&text, random);
            } else {
                (0..random.random_range(1..4)).for_each(|_| script.extended(name, random));
                Request::Sync.put(&mut script.bytes);
            }
        }
        script
    }

    fn statement(&mut self, name: &str, random: &mut StdRng) -> String {
        self.statement_count += 1;
        match *STATEMENTS.choose(random).expect("there are some") {
            text if text.contains(' ') => format!("{text} {name} {}", self.statement_count),
            text => text.to_owned(),
        }
    }

    fn extended(&mut self, name: &str, random: &mut StdRng) {
        let text = self.statement(name, random);
        let name =
            if random.random() { format!("s{}", self.statement_count) } else { String::new() };
        let (name, out) = (name.as_bytes(), &mut self.bytes);
        Request::Parse { name, text: text.as_bytes(), types: NO_TYPES }.put(out);
        Request::Bind { portal: b"", statement: name, values: NO_VALUES }.put(out);
        Request::Execute { portal: b"", rows_max: 0 }.put(out);
        if random.random_ratio(1, 5) {
            Request::Flush.put(out);
        }
        self.copy_data(&text, random);
    }

    fn copy_data(&mut self, text: &str, random: &mut StdRng) {
        if text.starts_with("COPY") {
            for _ in 0..random.random_range(0..4) {
                let length = *[1, 5_000, 150_000].choose(random).expect("there are some");
                Request::CopyData(&vec![b'x'; length]).put(&mut self.bytes);
            }
            Request::CopyDone.put(&mut self.bytes);
        }
    }
}
