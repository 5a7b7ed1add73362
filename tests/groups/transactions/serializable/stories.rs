//! The anomalies of PostgreSQL's isolation specs, told of a railway, in every order of their steps.
//!
//! What commits must have the answers and leave the rows of some order in which those transactions run one at a time.
//! Each story must also break that rule at REPEATABLE READ, or it would show nothing.

use std::collections::BTreeMap;

use interlock_tests::{Group, Mode, Session};

use super::serializable;

struct Story {
    name: &'static str,
    /// It makes the rows, in a schema that has none.
    rows: &'static str,
    /// Each has a query, and then what it writes as it commits. So it holds no lock between its two steps.
    transactions: &'static [(&'static str, &'static str)],
}

const SCHEMA: &str = "
    CREATE TABLE crew (name text PRIMARY KEY, train int, on_duty bool); CREATE INDEX ON crew (train) WHERE on_duty;
    CREATE TABLE till (id int PRIMARY KEY, pence int); CREATE INDEX ON till (pence);
    CREATE TABLE slot (platform int, minutes int4range, stops int[], code text);
    CREATE INDEX ON slot (platform); CREATE INDEX ON slot USING gist (minutes);
    CREATE INDEX ON slot USING gin (stops); CREATE INDEX ON slot USING hash (code)";

const EMPTY: &str = "DELETE FROM crew; DELETE FROM till; DELETE FROM slot";

const CONTENTS: &str = "SELECT it::text FROM crew it UNION ALL SELECT it::text FROM till it
                        UNION ALL SELECT it::text FROM slot it ORDER BY 1";

const ON_DUTY: &str = "SELECT count(*) FROM crew WHERE train = 1 AND on_duty";
const CREW: &str = "INSERT INTO crew VALUES ('ann', 1, true), ('bob', 1, true), ('cy', 2, false)";
const TILLS: &str = "INSERT INTO till VALUES (1, 0), (2, 0), (3, 0)";

const OF_TWO: &[Story] = &[
    Story {
        name: "both guards go off duty, and leave a partial index",
        rows: CREW,
        transactions: &[
            (ON_DUTY, "UPDATE crew SET on_duty = false WHERE name = 'ann'"),
            (ON_DUTY, "UPDATE crew SET on_duty = false WHERE name = 'bob'"),
        ],
    },
    Story {
        name: "each crew takes over the other's train",
        rows: CREW,
        transactions: &[
            ("SELECT", "UPDATE crew SET train = 2 WHERE train = 1"),
            ("SELECT", "UPDATE crew SET train = 1 WHERE train = 2"),
        ],
    },
    Story {
        name: "two tills are overdrawn together",
        rows: TILLS,
        transactions: &[
            ("SELECT sum(pence) FROM till", "UPDATE till SET pence = pence - 5 WHERE id = 1"),
            ("SELECT sum(pence) FROM till", "UPDATE till SET pence = pence - 5 WHERE id = 2"),
        ],
    },
    Story {
        name: "each takes the lowest till from an index alone",
        rows: TILLS,
        transactions: &[
            ("SELECT min(pence) FROM till", "UPDATE till SET pence = -1 WHERE id = 1"),
            ("SELECT min(pence) FROM till", "UPDATE till SET pence = -2 WHERE id = 2"),
        ],
    },
    Story {
        name: "a platform is booked twice",
        rows: "SELECT",
        transactions: &[
            (
                "SELECT count(*) FROM slot WHERE platform = 1 AND upper(minutes) > 10",
                "INSERT INTO slot VALUES (1, '[10,20)')",
            ),
            (
                "SELECT count(*) FROM slot WHERE platform = 1 AND upper(minutes) > 15",
                "INSERT INTO slot VALUES (1, '[15,25)')",
            ),
        ],
    },
    Story {
        name: "a train is moved onto a platform that another takes",
        rows: "INSERT INTO slot VALUES (2, '[10,20)')",
        transactions: &[
            (
                "SELECT count(*) FROM slot WHERE platform = 1",
                "INSERT INTO slot VALUES (1, '[10,20)')",
            ),
            (
                "SELECT count(*) FROM slot WHERE platform = 1",
                "UPDATE slot SET platform = 1 WHERE platform = 2",
            ),
        ],
    },
    Story {
        name: "a reference that only the application checks",
        rows: TILLS,
        transactions: &[
            ("SELECT id FROM till WHERE id = 1", "INSERT INTO slot VALUES (1)"),
            ("SELECT count(*) FROM slot WHERE platform = 1", "DELETE FROM till WHERE id = 1"),
        ],
    },
    Story {
        name: "each takes the next number",
        rows: TILLS,
        transactions: &[
            ("SELECT", "INSERT INTO slot SELECT count(*) FROM slot"),
            ("SELECT", "INSERT INTO slot SELECT count(*) FROM slot"),
        ],
    },
    Story {
        name: "each fills what the other found empty, by GiST and GIN",
        rows: "SELECT",
        transactions: &[
            (
                "SELECT count(*) FROM slot WHERE minutes @> 5",
                "INSERT INTO slot (stops) VALUES ('{1}')",
            ),
            (
                "SELECT count(*) FROM slot WHERE stops @> '{1}'",
                "INSERT INTO slot (minutes) VALUES ('[1,9)')",
            ),
        ],
    },
    Story {
        name: "each fills what the other found empty, by a hash",
        rows: "SELECT",
        transactions: &[
            ("SELECT count(*) FROM slot WHERE code = 'a'", "INSERT INTO slot (code) VALUES ('b')"),
            ("SELECT count(*) FROM slot WHERE code = 'b'", "INSERT INTO slot (code) VALUES ('a')"),
        ],
    },
    Story {
        name: "an insert is skipped for a row that the other deletes",
        rows: TILLS,
        transactions: &[
            (
                "INSERT INTO till VALUES (1, 7) ON CONFLICT DO NOTHING RETURNING id",
                "INSERT INTO slot VALUES (1)",
            ),
            ("SELECT count(*) FROM slot WHERE platform = 1", "DELETE FROM till WHERE id = 1"),
        ],
    },
];

const OF_THREE: &[Story] = &[
    Story {
        name: "a day's report lacks a receipt that still goes into that day",
        rows: TILLS,
        transactions: &[
            ("SELECT", "INSERT INTO slot SELECT pence FROM till WHERE id = 1"),
            ("SELECT", "UPDATE till SET pence = pence + 1 WHERE id = 1"),
            (
                "SELECT pence, (SELECT count(*) FROM slot WHERE platform = 0) FROM till WHERE id = 1",
                "",
            ),
        ],
    },
    Story {
        name: "each copies the next one's till",
        rows: TILLS,
        transactions: &[
            ("SELECT pence FROM till WHERE id = 2", "UPDATE till SET pence = 1 WHERE id = 1"),
            ("SELECT pence FROM till WHERE id = 3", "UPDATE till SET pence = 1 WHERE id = 2"),
            ("SELECT pence FROM till WHERE id = 1", "UPDATE till SET pence = 1 WHERE id = 3"),
        ],
    },
];

/// The answers of the transactions that committed, by their numbers, and the rows that they left.
type Outcome = (BTreeMap<usize, Vec<String>>, Vec<String>);

/// Every order in which each number comes as often as `left` says.
fn orders(left: &[usize]) -> Vec<Vec<usize>> {
    let starting_with = |first: usize| {
        let mut left = left.to_vec();
        left[first] -= 1;
        orders(&left).into_iter().map(move |rest| [vec![first], rest].concat())
    };
    let all: Vec<_> = (0..left.len()).filter(|&it| left[it] > 0).flat_map(starting_with).collect();
    if all.is_empty() { vec![Vec::new()] } else { all }
}

impl Story {
    fn play(&self, sessions: &[Session], level: &str, order: &[usize]) -> Outcome {
        sessions[0].run(&format!("{EMPTY}; {}", self.rows));
        let mut answers = BTreeMap::new();
        for &number in order {
            let (session, (query, write)) = (&sessions[number], self.transactions[number]);
            if let Some(answer) = answers.remove(&number) {
                match session.try_run(&format!("{write}; COMMIT")) {
                    Ok(_) => _ = answers.insert(number, answer),
                    Err(error) => {
                        assert!(
                            error.code == "40001" && !write.is_empty(),
                            "{}: {error:?}",
                            self.name
                        );
                        session.run("ROLLBACK");
                    }
                }
            } else {
                answers.insert(
                    number,
                    session.run(&format!("BEGIN ISOLATION LEVEL {level}; {query}")),
                );
            }
        }
        (answers, sessions[0].run(CONTENTS))
    }

    fn check(&self, sessions: &[Session]) {
        let count = self.transactions.len();
        let subsets =
            (1..1 << count).map(|set: usize| Vec::from_iter((0..count).map(|it| set >> it & 1)));
        let one_at_a_time = subsets.flat_map(|it| orders(&it)).map(|order| {
            let steps: Vec<_> = order.iter().flat_map(|&it| [it, it]).collect();
            let outcome = self.play(sessions, "SERIALIZABLE", &steps);
            assert_eq!(outcome.0.len(), order.len(), "{}: one lost without a rival", self.name);
            outcome
        });
        let (allowed, orders): (Vec<_>, _) = (one_at_a_time.collect(), orders(&vec![2; count]));
        for order in &orders {
            let outcome = self.play(sessions, "SERIALIZABLE", order);
            assert!(allowed.contains(&outcome), "{}: {order:?} gave {outcome:?}", self.name);
        }
        let is_anomaly =
            |it: &Vec<_>| !allowed.contains(&self.play(sessions, "REPEATABLE READ", it));
        assert!(orders.iter().any(is_anomaly), "{}: it needs no SERIALIZABLE", self.name);
    }
}

fn check(mode: Mode, stories: &[Story]) {
    let group = Group::in_mode(mode, 2);
    group.run(SCHEMA);
    let sessions = [1, 2, 2].map(|id| serializable(&group, id));
    sessions.iter().for_each(|it| _ = it.run("SET enable_seqscan = off"));
    stories.iter().for_each(|story| story.check(&sessions));
}

#[test]
fn two_transactions_end_as_in_some_serial_order() {
    check(Mode::Default, OF_TWO);
}

#[test]
fn two_optimistic_transactions_end_as_in_some_serial_order() {
    check(Mode::Optimistic, OF_TWO);
}

#[test]
fn three_transactions_end_as_in_some_serial_order() {
    check(Mode::Default, OF_THREE);
}
