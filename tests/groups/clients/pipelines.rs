//! Clients send random pipelines that fight over two rows. Each works out from its replies alone which
//! of its writes committed, and exactly those must be in the table.

use std::collections::BTreeSet;
use std::time::Duration;

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const CLIENTS: u64 = 9;
const BATCHES: usize = 300;

/// Each with its weight. `WRITE` stands for a write of a contended row and of a new receipt.
const STATEMENTS: [(&str, u32); 9] = [
    ("WRITE", 14),
    ("BEGIN", 4),
    ("COMMIT", 5),
    ("ROLLBACK", 3),
    ("SAVEPOINT s", 2),
    ("ROLLBACK TO s", 2),
    ("COMMIT AND CHAIN", 1),
    ("SELECT 1 / 0", 1),
    ("SELECT pg_sleep(0.004)", 2),
];

/// What a client has been told.
#[derive(Default)]
struct Model {
    committed: BTreeSet<String>,
    pending: Vec<String>,
    savepoints: Vec<usize>,
    /// Since the last Sync.
    has_failed: bool,
    is_in_failed_block: bool,
}

impl Model {
    /// Takes in a reply to `statement`, and says whether it was that statement's last.
    fn hear(&mut self, statement: &str, reply: &str) -> bool {
        self.is_in_failed_block = reply == "Z:E";
        match reply.split_once(':') {
            Some(("D", receipt)) if statement.starts_with("WITH") => {
                self.pending.push(receipt.to_owned());
            }
            Some(("C", "SAVEPOINT")) => self.savepoints.push(self.pending.len()),
            Some(("C", "ROLLBACK")) if statement == "ROLLBACK TO s" => {
                self.pending.truncate(*self.savepoints.last().expect("a savepoint"));
            }
            Some(("C", "COMMIT")) => self.end(true),
            Some(("C", "ROLLBACK")) => self.end(false),
            Some(("E", _)) => self.has_failed = true,
            Some(("Z", "I")) => self.end(!self.has_failed),
            _ => {}
        }
        reply.starts_with(['C', 'E'])
    }

    fn end(&mut self, commits: bool) {
        self.committed.extend(self.pending.drain(..).filter(|_| commits));
        self.savepoints.clear();
    }
}

/// Sends one batch, and reads replies at random points on the way.
fn send_batch(client: &mut Raw, statements: &[String], model: &mut Model, random: &mut StdRng) {
    let mut answered = 0;
    let mut hear = |answered: &mut usize, reply: &str| {
        let statement = statements.get(*answered).map_or("", String::as_str);
        *answered += usize::from(model.hear(statement, reply));
        model.has_failed
    };
    for (at, statement) in statements.iter().enumerate() {
        client.send(&pipeline(&[statement]));
        if random.random_bool(0.5) {
            client.send(&[Flush]);
            let mut has_failed = false;
            while answered <= at && !has_failed {
                has_failed = hear(&mut answered, &client.reply());
            }
            if has_failed {
                break;
            }
            // Leaves the backend idle, which is when a pre-emption has no message to fail.
            std::thread::sleep(Duration::from_millis(random.random_range(0..5)));
        }
    }
    client.exchange(&[Sync]).split(", ").for_each(|reply| _ = hear(&mut answered, reply));
    model.has_failed = false;
}

fn run_client(url: &str, number: u64) -> BTreeSet<String> {
    let mut client = Raw::connect(url);
    let mut random = StdRng::seed_from_u64(number);
    let mut model = Model::default();
    for batch in 0..BATCHES {
        let count = random.random_range(1..=5);
        let draw = |at| match STATEMENTS.choose_weighted(&mut random, |it| it.1).unwrap().0 {
            "WRITE" => format!(
                "WITH sold AS (UPDATE hot SET n = n + 1 WHERE id = {})
                 INSERT INTO receipt VALUES ('{number}-{batch}-{at}') RETURNING id",
                batch % 2
            ),
            other => other.to_owned(),
        };
        let mut statements: Vec<_> = (0..count).map(draw).collect();
        if model.is_in_failed_block && batch % 4 != 0 {
            statements.insert(0, "ROLLBACK".to_owned());
        }
        send_batch(&mut client, &statements, &mut model, &mut random);
    }
    model.committed
}

#[test]
fn exactly_the_writes_that_clients_were_told_of_have_committed() {
    let group = Group::start_with(3, &["postgres.settings.deadlock_timeout=20"]);
    group.run(
        "CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (0, 0), (1, 0);
         CREATE TABLE receipt (id text)",
    );
    let told: BTreeSet<String> = std::thread::scope(|scope| {
        let start = |number| {
            let url = group.url(1 + number % 3);
            scope.spawn(move || run_client(&url, number))
        };
        let clients: Vec<_> = (0..CLIENTS).map(start).collect();
        clients.into_iter().flat_map(|client| client.join().expect("a client failed")).collect()
    });
    let session = group.synchronized(1);
    let stored: BTreeSet<String> = session.run("SELECT id FROM receipt").into_iter().collect();
    assert!(told.len() > BATCHES, "only {} writes committed", told.len());
    assert_eq!((&told - &stored, &stored - &told), Default::default(), "lost, and never confirmed");
    assert_eq!(session.number("SELECT sum(n) FROM hot"), told.len() as i64);
}
