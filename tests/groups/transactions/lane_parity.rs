//! Each story has the same outcome with and without a lane, in every mode, and however the lane is pressed.
//!
//! Ann is on member 2, where a lane may serve her. Bob and Cy are on member 1. A line `ann: SQL` waits for its
//! answer. `ann& SQL` goes on once that is answered or waits, and `ann<` takes its answer. Stories that show a
//! bug only with a member held back are in `lane_admission` and `lane_hand_overs`.

use std::cell::RefCell;
use std::collections::HashMap;

use interlock_tests::{Group, Mode, Pending, Session, SqlError, wait_until};

const SCHEMA: &str = "
    DROP SCHEMA IF EXISTS public CASCADE; CREATE SCHEMA public;
    CREATE SEQUENCE number;
    CREATE TABLE train (id int PRIMARY KEY, sold int DEFAULT 0, version int8, at timestamptz);
    CREATE TABLE booking (id serial PRIMARY KEY, train int REFERENCES train ON DELETE CASCADE, code int UNIQUE);
    CREATE TABLE seat (id int PRIMARY KEY, train int REFERENCES train INITIALLY DEFERRED, version int8, earlier int8);
    INSERT INTO train VALUES (1), (2), (3); INSERT INTO seat VALUES (1)";

const STORIES: &[&str] = &[
    "ann: BEGIN
     ann: SELECT sold FROM train WHERE id = 1 FOR UPDATE
     ann: INSERT INTO booking (train, code) VALUES (1, 7) RETURNING id
     ann: UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold
     ann: INSERT INTO booking (train) VALUES (1), (2) RETURNING id
     ann: SELECT count(*) FROM booking
     ann: COMMIT
     ann: SELECT lastval()",
    // Errors, and the values that they use up.
    "ann: INSERT INTO booking (train, code) VALUES (1, 7)
     ann: INSERT INTO booking (train, code) VALUES (1, 7)
     ann: INSERT INTO booking (train) VALUES (9)
     ann: INSERT INTO booking (train) SELECT id FROM train ORDER BY id RETURNING id
     ann: DELETE FROM train WHERE id = 1",
    // Leaving halfway.
    "ann: BEGIN
     ann: SELECT sold FROM train WHERE id = 2
     bob: UPDATE train SET sold = 5 WHERE id = 3
     ann: UPDATE train SET sold = 1 WHERE id = 1
     ann: INSERT INTO booking (train) VALUES (3)
     ann: SAVEPOINT s
     ann: SELECT id, sold FROM train ORDER BY id
     ann: COMMIT",
    // The first writer wins, however long ago the block has read.
    "ann: BEGIN
     ann: SELECT sold FROM train WHERE id = 1
     bob: UPDATE train SET sold = 5 WHERE id = 1
     bob: VACUUM train
     ann: SAVEPOINT s
     ann: UPDATE train SET sold = sold + 1 WHERE id = 1
     ann: COMMIT",
    // A draw and the clock come after the wait for a row.
    "ann: SELECT nextval('number')
     bob: BEGIN
     bob: SELECT nextval('number') FROM train WHERE id = 1 FOR UPDATE
     ann& WITH held AS (SELECT FROM train WHERE id = 1 FOR UPDATE) SELECT nextval('number') FROM held
     bob: SELECT setval('number', 100)
     bob: ROLLBACK
     ann<",
    "bob: BEGIN
     bob: SELECT FROM train WHERE id = 1 FOR UPDATE
     ann& UPDATE train SET sold = 1 WHERE id = 1 RETURNING nextval('number')
     bob: SELECT setval('number', 100)
     bob: ROLLBACK
     ann<",
    // A draw comes after its statement's snapshot, whichever of the two is served first.
    "ann& UPDATE seat SET train = 1, version = nextval('number'), earlier = version
     bob: UPDATE seat SET train = 1, version = nextval('number'), earlier = version
     ann<
     bob: SELECT earlier < version FROM seat
     bob: DELETE FROM seat",
    // An insert's number is not older than a table lock that it comes after.
    "ann& INSERT INTO seat VALUES (2, 1, nextval('number'))
     bob: BEGIN; LOCK seat IN EXCLUSIVE MODE; INSERT INTO seat VALUES (3, (SELECT count(*) FROM seat), nextval('number')); COMMIT
     ann<
     bob: SELECT (hers.version < his.version) = (his.train = 2) FROM seat hers, seat his WHERE (hers.id, his.id) = (2, 3)
     bob: DELETE FROM seat",
    // A waiter for a row keeps its tables.
    "cy: BEGIN
     cy: SELECT FROM train WHERE id = 1 FOR UPDATE
     ann: BEGIN
     ann& INSERT INTO booking SELECT 1, 1 WHERE NOT EXISTS (TABLE booking)
     bob: BEGIN
     bob& LOCK booking IN EXCLUSIVE MODE
     cy: COMMIT
     ann<
     ann: COMMIT
     bob<
     bob: INSERT INTO booking SELECT 2, 1 WHERE NOT EXISTS (TABLE booking)
     bob: COMMIT",
    // An insert draws only once it has its table.
    "ann: INSERT INTO booking (train) VALUES (1)
     bob: BEGIN
     bob: LOCK booking IN EXCLUSIVE MODE
     ann& INSERT INTO booking (train) VALUES (1)
     cy: SELECT setval('booking_id_seq', 100)
     bob: COMMIT
     ann<",
    // What a write sets off.
    "bob: ALTER TABLE seat DROP CONSTRAINT seat_train_fkey
     bob: CREATE RULE refund AS ON DELETE TO booking DO ALSO NOTIFY refunds
     bob: INSERT INTO booking (train) VALUES (1)
     bob: LISTEN refunds
     ann: DELETE FROM train WHERE id = 1
     ann: NOTIFY refunds, 'last'
     bob hears",
    "bob: CREATE TRIGGER same BEFORE UPDATE ON train FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
     ann: BEGIN
     ann: UPDATE train SET sold = 1 WHERE id = 1 RETURNING id
     ann: UPDATE train SET sold = 1 WHERE id < 3 RETURNING id
     ann: COMMIT",
    "bob: ALTER TABLE train ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
     bob: CREATE POLICY by_stamp ON train USING (NOT xmin = '0')
     ann: SELECT id FROM train WHERE id = 1
     bob: ALTER TABLE train DISABLE ROW LEVEL SECURITY",
    // A block that has left its lane is like one that was never there.
    "ann: BEGIN
     ann: SELECT sold FROM train WHERE id = 1
     bob: UPDATE train SET sold = 5 WHERE id = 2
     ann: SET LOCAL interlock.consistency = synchronized
     ann: SELECT sold FROM train WHERE id = 2
     ann: ROLLBACK",
    "ann: BEGIN
     ann: SELECT sold FROM train WHERE id = 1
     bob: ALTER TABLE seat ADD note text
     ann: INSERT INTO seat (id) VALUES (2)
     ann: COMMIT",
];

const OUTCOME: &str = "SELECT id, sold FROM train ORDER BY id; TABLE booking ORDER BY id;
                       SELECT id, train, version FROM seat ORDER BY id";

#[derive(Clone, Copy, PartialEq)]
enum Pressure {
    None,
    /// Member 2 has no free backend when a story begins, and gets some once Ann has queued for one.
    FullPool,
    TwoStatements,
}

const BACKENDS: u64 = 18;
const BACKENDS_OF_A_ROLE: u64 = 16;

struct Stage {
    group: Group,
    pressure: Pressure,
    /// Ann's settings.
    settings: &'static str,
}

impl Stage {
    fn new(has_lanes: bool, mode: Mode, pressure: Pressure, settings: &'static str) -> Self {
        let (lanes, backends) = (
            format!("clients.shared_lane={has_lanes}"),
            format!("clients.backends_max={BACKENDS}"),
        );
        let mut all = vec!["clients.loops=1", "clients.force_lanes=true", &lanes, &backends];
        all.extend(
            (pressure == Pressure::TwoStatements).then_some("replication.threshold_halvings=8"),
        );
        Self { group: Group::found_in(mode, 2, &all, &[]), pressure, settings }
    }

    /// So no story depends on how far a stale reader is behind.
    fn catch_up(&self) {
        let applied = |id| self.group.status(id).applied;
        let newest = applied(1).max(applied(2));
        wait_until("both have applied all", || applied(1).min(applied(2)) >= newest);
    }

    fn is_anyone_queued(&self) -> bool {
        self.group.status(2).gateway.pool.queued > 0
    }

    /// Clients that keep all of member 2's backends, but for Ann's lane.
    fn fill_pool(&self, ann: &Session) -> Vec<Session> {
        if self.pressure != Pressure::FullPool {
            return Vec::new();
        }
        let pool = || self.group.status(2).gateway.pool;
        wait_until("a lane has started", || {
            ann.run("SELECT FROM train WHERE id = 0").is_empty() && pool().lanes > 0
        });
        let thinker = |_| {
            let thinker = self.group.session(2);
            thinker.run("BEGIN; SAVEPOINT thinking");
            thinker
        };
        (pool().lanes..BACKENDS_OF_A_ROLE).map(thinker).collect()
    }

    fn tell(&self, story: &str) -> Vec<String> {
        let (group, observer) = (&self.group, self.group.session(1));
        observer.run(SCHEMA);
        let clients = HashMap::from(
            [("ann", 2), ("bob", 1), ("cy", 1)].map(|(name, id)| (name, group.session(id))),
        );
        clients["ann"].run(self.settings);
        self.catch_up();
        let thinkers = RefCell::new(self.fill_pool(&clients["ann"]));
        let make_room = || drop(self.is_anyone_queued().then(|| thinkers.take()));
        let answer = |pending: Pending| {
            wait_until("it is answered", || {
                make_room();
                pending.is_answered()
            });
            self.catch_up();
            show(pending.wait())
        };
        let waiters = || observer.number("SELECT count(*) FROM interlock.locks WHERE NOT granted");
        let (mut sent, mut transcript) = (HashMap::new(), Vec::new());
        for line in story.lines().map(str::trim) {
            let (name, rest) = line.split_at(line.find([':', '&', '<', ' ']).unwrap());
            let (client, (verb, sql)) = (&clients[name], rest.split_at(1));
            let outcome = match verb {
                ":" => answer(client.send(sql)),
                "<" => answer(sent.remove(name).unwrap()),
                "&" => {
                    // A story's first line meets no lock, so the next runs while it waits for a backend.
                    let may_queue = self.pressure == Pressure::FullPool && story.starts_with(line);
                    let (before, pending) = (waiters(), client.send(sql));
                    wait_until("it is answered or waits", || {
                        if !may_queue {
                            make_room();
                        }
                        pending.is_answered()
                            || waiters() > before
                            || may_queue && self.is_anyone_queued()
                    });
                    sent.insert(name, pending);
                    continue;
                }
                _ => hear_until_last(client),
            };
            transcript.push(format!("{line} -> {outcome}"));
        }
        transcript.push(show(observer.try_run(OUTCOME)));
        transcript
    }
}

fn show(outcome: Result<Vec<String>, SqlError>) -> String {
    outcome.map_or_else(|error| error.code, |rows| format!("{rows:?}"))
}

fn hear_until_last(listener: &Session) -> String {
    let mut heard = Vec::new();
    wait_until("the last notification has come", || {
        heard = listener.notifications();
        heard.iter().any(|it| it.contains("last"))
    });
    format!("{} notifications", heard.len())
}

fn compare(mode: Mode, pressure: Pressure, settings: &'static str) {
    let (plain, laned) = (
        Stage::new(false, mode, Pressure::None, settings),
        Stage::new(true, mode, pressure, settings),
    );
    let differs = |story: &&str| {
        let (expected, found) = (plain.tell(story), laned.tell(story));
        (expected != found).then(|| format!("without a lane: {expected:#?}\nwith one: {found:#?}"))
    };
    let differences: Vec<_> = STORIES.iter().filter_map(differs).collect();
    assert!(differences.is_empty(), "{}", differences.join("\n\n"));
    assert!(laned.group.status(2).gateway.lane_statements > 0);
    laned.group.assert_identical();
}

const AUTO: &str = "SET interlock.consistency = auto";

#[test]
fn by_default() {
    compare(Mode::Default, Pressure::None, "");
}

#[test]
fn under_auto() {
    compare(Mode::Default, Pressure::None, AUTO);
}

#[test]
fn with_locking() {
    compare(Mode::Locking, Pressure::None, "");
}

#[test]
fn when_optimistic() {
    compare(
        Mode::Default,
        Pressure::None,
        "SET interlock.optimistic = on; SET interlock.consistency = auto",
    );
}

#[test]
fn with_a_full_pool() {
    compare(Mode::Default, Pressure::FullPool, "");
}

#[test]
fn with_room_for_two_statements() {
    compare(Mode::Default, Pressure::TwoStatements, "");
}
