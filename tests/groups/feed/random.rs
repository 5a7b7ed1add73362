//! Random transactions go to a group and to a plain publisher, whose subscribers must end alike.

use interlock_tests::{Group, Plain, Session, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::create_slot;
use crate::transactions::lane::lane_statements;

const TRANSACTIONS: usize = 80;

/// Where lanes are tried, so many transactions must have run in them to their end.
const LANE_TRANSACTIONS_MIN: usize = 20;

const SCHEMA: &str = "
    CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE, price int, notes text,
        tax int GENERATED ALWAYS AS (price / 10) STORED);
    ALTER TABLE booking ALTER notes SET STORAGE EXTERNAL;
    CREATE TABLE meal (id int PRIMARY KEY, booking int REFERENCES booking ON UPDATE CASCADE ON DELETE CASCADE);
    CREATE TABLE outbox (id int PRIMARY KEY, event text);
    CREATE TABLE tally (a int, b int);
    ALTER TABLE tally REPLICA IDENTITY FULL;
    CREATE TABLE trip (id int, day int, PRIMARY KEY (id, day)) PARTITION BY HASH (day);
    CREATE TABLE trip0 PARTITION OF trip FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE trip1 PARTITION OF trip FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE place (id int PRIMARY KEY, seat int UNIQUE, notes text);
    ALTER TABLE place ALTER notes SET STORAGE EXTERNAL;
    CREATE TABLE ticket (id int PRIMARY KEY, place int REFERENCES place ON UPDATE CASCADE ON DELETE CASCADE);
    ALTER TABLE ticket REPLICA IDENTITY FULL;
    CREATE TABLE done (id int PRIMARY KEY);
    CREATE PUBLICATION done FOR TABLE done;
    CREATE FUNCTION any_booking(salt int) RETURNS int STABLE
        RETURN (SELECT id FROM booking ORDER BY md5(id || '/' || salt) LIMIT 1);
    CREATE FUNCTION swap(one int, other int) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE mine int = (SELECT seat FROM booking WHERE id = one); yours int = (SELECT seat FROM booking WHERE id = other);
    BEGIN
        UPDATE booking SET seat = NULL WHERE id = one;
        UPDATE booking SET seat = mine WHERE id = other;
        UPDATE booking SET seat = yours WHERE id = one;
    END $$;
    -- By its name it fires first, so its own update is reported before the insert.
    CREATE FUNCTION reprice() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN UPDATE booking SET price = price + 10 WHERE id = NEW.id; RETURN NULL; END $$;
    CREATE TRIGGER a_reprice AFTER INSERT ON booking FOR EACH ROW WHEN (NEW.price % 2 = 0) EXECUTE FUNCTION reprice()";

/// `$n` is a number that no statement has had, nor the next few. `$r` is a small one. No outcome depends on the order
/// of a table's rows.
const STATEMENTS: &[&str] = &[
    "INSERT INTO booking VALUES ($n, $n, $r, 'plain')",
    "INSERT INTO booking VALUES ($n, $n, $r, repeat('long', 900))",
    "INSERT INTO booking SELECT n, n, n FROM generate_series($n, $n + 3) n",
    "INSERT INTO booking SELECT $n, seat, $r FROM booking WHERE id = any_booking($n)
     ON CONFLICT (seat) DO UPDATE SET price = excluded.price",
    "INSERT INTO booking VALUES ($n, $n, $r) ON CONFLICT DO NOTHING",
    "INSERT INTO meal VALUES ($n, any_booking($n))",
    "UPDATE booking SET price = price + $r WHERE id % 5 = $r % 5",
    "UPDATE booking SET price = price WHERE id = any_booking($n)",
    "UPDATE booking SET id = $n WHERE id = any_booking($n)",
    "UPDATE booking SET notes = repeat('$n', 1500) WHERE id = any_booking($n)",
    "SELECT swap(any_booking($n), any_booking(-$n))",
    "SELECT swap(any_booking($n), (SELECT max(id) FROM booking))",
    "DELETE FROM booking WHERE id = any_booking($n)",
    "INSERT INTO outbox VALUES ($n, 'paid'); DELETE FROM outbox WHERE id = $n",
    "INSERT INTO tally VALUES ($r % 3, $r), ($r % 3, $r)",
    "UPDATE tally SET b = b + 7 WHERE a = $r % 3",
    "DELETE FROM tally WHERE b % 4 = $r % 4",
    "MERGE INTO tally USING (VALUES ($r % 5)) _(v) ON a = v
     WHEN MATCHED THEN UPDATE SET b = b - 1 WHEN NOT MATCHED THEN INSERT VALUES (v, $r)",
    "INSERT INTO trip VALUES ($n, $n), ($n + 1, $n + 1)",
    "UPDATE trip SET day = $n WHERE id % 2 = $r % 2",
    "DELETE FROM trip WHERE id % 7 = $r % 7",
];

/// Lanes admit these, one statement at a time.
const SIMPLE_STATEMENTS: &[&str] = &[
    "INSERT INTO place VALUES ($n, $n, 'plain'), ($n + 1, $n + 1, NULL)",
    "INSERT INTO place VALUES ($n, $n, repeat('long', 900))",
    "INSERT INTO ticket VALUES ($n, (SELECT max(id) FROM place))",
    "UPDATE place SET seat = $n WHERE id = (SELECT max(id) FROM place)",
    "UPDATE place SET seat = seat WHERE id = (SELECT min(id) FROM place)",
    "UPDATE place SET id = $n WHERE id = (SELECT min(id) FROM place)",
    "UPDATE place SET notes = 'short' WHERE id = (SELECT max(id) FROM place)",
    "UPDATE place SET seat = -seat WHERE id = (SELECT max(id) FROM place);
     UPDATE place SET seat = (SELECT -min(seat) FROM place) WHERE id = (SELECT min(id) FROM place);
     UPDATE place SET seat = $n WHERE id = (SELECT max(id) FROM place)",
    "DELETE FROM place WHERE id = (SELECT max(id) FROM place)",
    "INSERT INTO outbox VALUES ($n, 'paid'); DELETE FROM outbox WHERE id = $n",
];

/// These make a job, which takes longer.
const RARE_STATEMENTS: &[&str] = &[
    "TRUNCATE trip",
    "TRUNCATE trip0",
    "TRUNCATE trip0, trip1",
    "TRUNCATE tally, outbox RESTART IDENTITY",
    "TRUNCATE booking CASCADE",
    "COMMENT ON TABLE outbox IS '$n'",
];

/// Each line makes publications whose names begin with `$`, and says whether they send every row's whole life.
///
/// A filter on `place` goes without its notes. PostgreSQL loses a long value when an update takes its row into a filter,
/// and a lane that has just inserted that value sends it.
const PUBLICATIONS: &[(&[&str], bool)] = &[
    (&["FOR ALL TABLES"], true),
    (&["FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)"], true),
    (&["FOR ALL TABLES WITH (publish = 'insert')"], false),
    (&["FOR ALL TABLES WITH (publish = 'insert, update', publish_via_partition_root)"], false),
    (&["FOR ALL TABLES WITH (publish = 'insert, delete, truncate')"], false),
    (
        &["FOR TABLE booking WHERE (id % 3 <> 0), tally WHERE (b % 2 = 0), trip WHERE (id % 3 <> 1), outbox,
           place (id, seat) WHERE (id % 3 <> 0)
           WITH (publish_via_partition_root)"],
        true,
    ),
    (&["FOR TABLE booking (id, seat), outbox (id), trip1, place (id, seat)"], true),
    (
        &[
            "FOR TABLE booking WHERE (id % 3 = 0), trip WITH (publish_via_partition_root)",
            "FOR TABLE booking WHERE (price > 20), trip0, meal WITH (publish = 'insert')",
        ],
        false,
    ),
];

const GENERATED: (&[&str], bool) =
    (&["FOR ALL TABLES WITH (publish_generated_columns = stored)"], true);

const SUBSCRIBER_TABLES: [&str; 9] =
    ["booking", "meal", "place", "ticket", "outbox", "tally", "trip", "trip0", "trip1"];

/// The tables have a column of their own, and a trigger notes each change that they get.
fn subscriber_schema(is_whole: bool) -> String {
    let (unique, trip_key) = if is_whole { ("UNIQUE", "id") } else { ("", "id, day") };
    let watched = SUBSCRIBER_TABLES.map(|table| {
        format!(
            "CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION note();
             CREATE TRIGGER emptied AFTER TRUNCATE ON {table} EXECUTE FUNCTION note();
             ALTER TABLE {table} ENABLE ALWAYS TRIGGER note, ENABLE ALWAYS TRIGGER emptied;"
        )
    });
    format!(
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public;
         CREATE TABLE booking (id int PRIMARY KEY, seat int {unique}, price int, notes text, tax int, updates int DEFAULT 0);
         CREATE TABLE meal (id int PRIMARY KEY, booking int);
         CREATE TABLE place (id int PRIMARY KEY, seat int {unique}, notes text);
         CREATE TABLE ticket (id int PRIMARY KEY, place int);
         CREATE TABLE outbox (id int PRIMARY KEY, event text);
         CREATE TABLE tally (a int, b int);
         CREATE TABLE trip (id int, day int, PRIMARY KEY ({trip_key}));
         CREATE TABLE trip0 (LIKE trip INCLUDING ALL); CREATE TABLE trip1 (LIKE trip INCLUDING ALL);
         CREATE TABLE done (id int PRIMARY KEY);
         CREATE TABLE noted (what text);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
         BEGIN INSERT INTO public.noted VALUES (concat_ws(' ', TG_TABLE_NAME, TG_OP, OLD, NEW)); RETURN NULL; END $$;
         CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$
         BEGIN NEW.updates = OLD.updates + 1; RETURN NEW; END $$;
         CREATE TRIGGER counted BEFORE UPDATE ON booking FOR EACH ROW EXECUTE FUNCTION count_update();
         ALTER TABLE booking ENABLE ALWAYS TRIGGER counted;
         {}",
        watched.concat()
    )
}

fn random_statement(
    choice: &[&str],
    random: &mut impl Rng,
    numbers: &mut impl Iterator<Item = u32>,
) -> String {
    choice[random.random_range(..choice.len())]
        .replace("$n", &numbers.next().unwrap().to_string())
        .replace("$r", &random.random_range(0..40).to_string())
}

fn simple_transaction(
    random: &mut impl Rng,
    numbers: &mut impl Iterator<Item = u32>,
) -> Vec<String> {
    let mut statements = vec!["BEGIN".to_owned()];
    for _ in 0..random.random_range(1..5) {
        let several = random_statement(SIMPLE_STATEMENTS, random, numbers);
        statements.extend(several.split(';').map(|it| it.trim().to_owned()));
    }
    statements.push("COMMIT".into());
    statements
}

fn random_transaction(
    random: &mut impl Rng,
    numbers: &mut impl Iterator<Item = u32>,
) -> Vec<String> {
    let mut statements = vec!["BEGIN".to_owned()];
    for _ in 0..random.random_range(1..8) {
        let choice = if random.random_ratio(1, 30) { RARE_STATEMENTS } else { STATEMENTS };
        let statement = random_statement(choice, random, numbers);
        match random.random_range(0..10) {
            0 => statements.extend(["SAVEPOINT s".into(), statement, "ROLLBACK TO s".into()]),
            1 => statements.extend(["SAVEPOINT s".into(), statement]),
            _ => statements.push(statement),
        }
    }
    statements.push(if random.random_ratio(1, 15) { "ROLLBACK" } else { "COMMIT" }.into());
    statements
}

/// A database that subscribes to one publisher's slots, one after another.
struct Subscriber {
    session: Session,
    publisher: String,
}

impl Subscriber {
    fn new(server: &Plain, database: &str, publisher: String) -> Self {
        Session::connect(&server.url).unwrap().run(&format!("CREATE DATABASE {database}"));
        let (host, rest) = server.url.rsplit_once("/postgres").unwrap();
        Self { session: Session::connect(&format!("{host}/{database}{rest}")).unwrap(), publisher }
    }

    fn begin(&self, slot: &str, publications: &str, is_whole: bool, options: &str) {
        self.session.run(&subscriber_schema(is_whole));
        self.session.run(&format!(
            "CREATE SUBSCRIPTION {slot} CONNECTION '{}' PUBLICATION done, {publications}
             WITH (create_slot = false, copy_data = false, disable_on_error, {options})",
            self.publisher
        ));
    }

    /// Returns its rows and all the changes that it got, once it has got the last.
    fn end(&self, slot: &str) -> Vec<String> {
        let is_running = format!(
            "SELECT FROM pg_subscription, pg_database d
             WHERE subname = '{slot}' AND subenabled AND subdbid = d.oid AND datname = current_database()"
        );
        wait_until("the subscriber has caught up", || {
            assert_eq!(
                self.session.run(&is_running).len(),
                1,
                "{slot} of {} has stopped",
                self.publisher
            );
            !self.session.run("TABLE done").is_empty()
        });
        self.session.run(&format!("DROP SUBSCRIPTION {slot}"));
        let rows = |table| {
            format!(
                "SELECT '{table} ' || replace(t::text, 'longlong', '') FROM {table} t ORDER BY 1"
            )
        };
        SUBSCRIBER_TABLES
            .iter()
            .chain(&["noted"])
            .flat_map(|it| self.session.run(&rows(it)))
            .collect()
    }
}

/// Each test has a seed of its own. `INTERLOCK_SEED` chooses other transactions.
fn assert_subscribers_end_alike(group: &Group, seed: u64, in_lanes_min: usize) {
    let seed = std::env::var("INTERLOCK_SEED").map_or(seed, |it| it.parse().unwrap());
    println!("INTERLOCK_SEED={seed}");
    let mut cases = PUBLICATIONS.to_vec();
    cases.extend((interlock_tests::postgres_major() >= 18).then_some(GENERATED));
    let name = |case: usize, number: usize| format!("case{case}_{number}");

    let plain = Plain::publisher();
    let (members, stock) =
        ([1, 2].map(|it| group.superuser(it)), Session::connect(&plain.url).unwrap());
    for session in [&members[0], &stock] {
        session.run(SCHEMA);
        for (case, (publications, _)) in cases.iter().enumerate() {
            for (number, publication) in publications.iter().enumerate() {
                session.run(&format!("CREATE PUBLICATION {} {publication}", name(case, number)));
            }
        }
        (0..cases.len()).for_each(|case| create_slot(session, &name(case, 0), "pgoutput"));
    }
    let (mut random, mut numbers) = (StdRng::seed_from_u64(seed), (1..).step_by(7));
    let run = |member: &Session, statements: &[String]| {
        statements.iter().for_each(|it| assert_eq!(member.run(it), stock.run(it), "{it}"));
    };
    for _ in 0..TRANSACTIONS {
        let member = &members[random.random_range(..members.len())];
        run(member, &random_transaction(&mut random, &mut numbers));
        run(member, &simple_transaction(&mut random, &mut numbers));
    }
    let options = |_| {
        format!("binary = {}, streaming = {}", random.random::<bool>(), random.random::<bool>())
    };
    let options = Vec::from_iter(cases.iter().map(options));
    // A lane may turn any statement away.
    for _ in 0..in_lanes_min {
        wait_until("a whole transaction runs in a lane", || {
            let (statements, before) =
                (simple_transaction(&mut random, &mut numbers), lane_statements(group));
            run(&members[0], &statements);
            lane_statements(group) - before == statements.len() as u64 - 2
        });
    }
    [&members[0], &stock].iter().for_each(|it| _ = it.run("INSERT INTO done VALUES (1)"));

    let subscribers = [("ours", group.superuser_url(2)), ("theirs", plain.url.clone())]
        .map(|(database, url)| Subscriber::new(&plain, database, url));
    for (case, &(publications, is_whole)) in cases.iter().enumerate() {
        let (slot, names) =
            (name(case, 0), Vec::from_iter((0..publications.len()).map(|it| name(case, it))));
        subscribers
            .iter()
            .for_each(|it| it.begin(&slot, &names.join(", "), is_whole, &options[case]));
        let [ours, theirs] = subscribers.each_ref().map(|it| it.end(&slot));
        assert!(!theirs.is_empty(), "{publications:?} sends nothing");
        let difference = ours.iter().zip(&theirs).find(|(ours, theirs)| ours != theirs);
        assert_eq!((difference, ours.len()), (None, theirs.len()), "with {publications:?}");
    }
}

#[test]
fn subscribers_end_as_those_of_postgres() {
    assert_subscribers_end_alike(&Group::start(2), 1, 0);
}

#[test]
fn subscribers_end_as_those_of_postgres_if_the_group_is_optimistic() {
    let group = Group::start_with(2, &["postgres.settings.interlock.optimistic=on"]);
    assert_subscribers_end_alike(&group, 2, 0);
}

#[test]
fn subscribers_end_as_those_of_postgres_if_the_group_has_lanes() {
    let group = Group::start_with(2, &["clients.shared_lane=true", "clients.force_lanes=true"]);
    assert_subscribers_end_alike(&group, 3, LANE_TRANSACTIONS_MIN);
}
