//! Turns, convoys and fences. None of them can be asked for, so each test makes a row hot with a
//! crowd of clients, goes on until the group has answered that, and then checks what all were told.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use interlock_tests::requests::{self, EXECUTE, bind, parse, pipeline};
use interlock_tests::{Group, Raw, Session, SqlError, block_on, optimistic_groups, wait_until};
use parking_lot::Mutex;

const CLIENTS: u64 = 18;

/// The setting that [`board`] needs.
pub const CONDUCTED: &str = "postgres.settings.interlock.rehearse_convoys=on";

pub fn start(schema: &str) -> Group {
    let group = Group::start_with(3, &[CONDUCTED]);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    group.run(schema);
    group
}

fn start_optimistic(schema: &str) -> Group {
    start(&format!("{schema}; ALTER DATABASE interlock SET interlock.optimistic = on"))
}

/// Does what the gateway does before each rider, for one that has drawn from no sequence.
pub fn board(conductor: &Session) -> Result<(), SqlError> {
    let no_sequences = [0u8; 3].as_slice();
    block_on(conductor.client().execute("SELECT interlock.board($1)", &[&no_sequences]))?;
    Ok(())
}

/// Runs a client on each of many threads, spread over the members, for as long as `meanwhile`
/// takes. Each is given its number, its member, and a way to ask whether to go on.
pub fn crowd<T: Send>(
    client: impl Fn(u64, u64, &dyn Fn() -> bool) -> Vec<T> + Sync,
    meanwhile: impl FnOnce(),
) -> Vec<T> {
    crowd_of(CLIENTS, client, meanwhile)
}

fn crowd_of<T: Send>(
    clients: u64,
    client: impl Fn(u64, u64, &dyn Fn() -> bool) -> Vec<T> + Sync,
    meanwhile: impl FnOnce(),
) -> Vec<T> {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(false, Relaxed);
        }
    }
    let (goes_on, client) = (&AtomicBool::new(true), &client);
    thread::scope(|scope| {
        let stop = Stop(goes_on);
        let run =
            |number| scope.spawn(move || client(number, 1 + number % 3, &|| goes_on.load(Relaxed)));
        let threads: Vec<_> = (0..clients).map(run).collect();
        meanwhile();
        drop(stop);
        threads.into_iter().flat_map(|thread| thread.join().expect("a client failed")).collect()
    })
}

/// Waits until so many more transactions have committed behind another in a convoy.
pub fn wait_for_followers(group: &Group, count: u64) {
    let followers = || -> u64 {
        let stats = group.members().into_iter().map(|id| group.status(id).gateway);
        stats.map(|it| it.convoyed - it.convoys).sum()
    };
    let before = followers();
    wait_until("convoys have run", || followers() >= before + count);
}

fn wait_for_sales(group: &Group, member: u64, count: i64) {
    let session = group.synchronized(member);
    let before = session.number("SELECT sold FROM train");
    wait_until("seats were sold", || session.number("SELECT sold FROM train") >= before + count);
}

/// `None` if it lost.
pub fn unless_lost(result: Result<Vec<String>, SqlError>) -> Option<Vec<String>> {
    result.inspect_err(|error| assert_eq!(error.code, "40001", "{error:?}")).ok()
}

/// Each sale was told the count that it left, so together they must make up all counts.
#[track_caller]
pub fn assert_counted_once(group: &Group, mut counts: Vec<i64>) {
    counts.sort_unstable();
    let sold = group.synchronized(1).number("SELECT sold FROM train");
    assert!(counts.iter().copied().eq(1..=sold), "{} were told of {sold} sales", counts.len());
    group.assert_identical();
}

#[test]
fn riders_get_the_replies_that_they_would_have_got_alone() {
    assert_riders_get_their_replies(start_optimistic);
}

#[test]
fn riders_that_take_locks_get_the_replies_that_they_would_have_got_alone() {
    assert_riders_get_their_replies(start);
}

fn assert_riders_get_their_replies(start: fn(&str) -> Group) {
    const SELL: &str = "UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold";
    const NOTE: &str = "INSERT INTO sale SELECT sold FROM train WHERE id = 1";
    let group = start("CREATE TABLE sale (number int PRIMARY KEY)");
    let sync = |mut requests: Vec<_>| {
        requests.push(requests::Sync);
        requests
    };
    let shapes = [
        (vec![requests::query(SELL)], "T:sold, D:#, C:UPDATE 1, Z:I"),
        (sync(vec![bind("sell"), EXECUTE]), "2, D:#, C:UPDATE 1, Z:I"),
        (sync(pipeline(&[SELL, NOTE])), "1, 2, D:#, C:UPDATE 1, 1, 2, C:INSERT 0 1, Z:I"),
        (
            sync(pipeline(&["BEGIN", SELL, "COMMIT"])),
            "1, 2, C:BEGIN, 1, 2, D:#, C:UPDATE 1, 1, 2, C:COMMIT, Z:I",
        ),
    ];
    let mut counts = Vec::new();
    for (requests, expected) in &shapes {
        let client = |_, member, goes_on: &dyn Fn() -> bool| {
            let mut raw = Raw::connect(&group.url(member));
            raw.query("SET interlock.retries = 1000");
            raw.exchange(&[parse("sell", SELL), requests::Sync]);
            let (before, after) = expected.split_once('#').unwrap();
            let mut sell = || {
                let replies = raw.exchange(requests);
                let count = replies.strip_prefix(before).and_then(|it| it.strip_suffix(after));
                count.unwrap_or_else(|| panic!("{replies}")).parse::<i64>().unwrap()
            };
            std::iter::from_fn(|| goes_on().then(&mut sell)).collect()
        };
        counts.extend(crowd(client, || wait_for_followers(&group, 100)));
    }
    assert_counted_once(&group, counts);
}

#[test]
fn a_rider_whose_rule_returns_rows_must_run_alone() {
    let group = start(
        "CREATE VIEW sale AS SELECT id FROM train;
         CREATE RULE buy AS ON INSERT TO sale DO INSTEAD SELECT sold FROM train",
    );
    let conductor = group.session(1);
    for (rider, is_fit) in [("TABLE sale", true), ("INSERT INTO sale VALUES (1)", false)] {
        conductor.run("BEGIN");
        board(&conductor).unwrap();
        conductor.run(rider);
        assert_eq!(board(&conductor).is_ok(), is_fit, "{rider}");
        conductor.run("ROLLBACK");
    }
}

/// It would get `08007` if the convoy's verdict were lost.
#[test]
fn a_reader_does_not_ride_because_sales_begin_with_its_query() {
    const LOOK: &str = "SELECT count(*) FROM portals()";
    let group = start_optimistic("");
    // A convoy runs a simple query in a portal that is listed.
    group.superuser(1).run(
        "CREATE FUNCTION portals(OUT text, OUT text, OUT bool, OUT bool, OUT bool, OUT timestamptz)
         RETURNS SETOF record STABLE LANGUAGE internal AS 'pg_cursor'",
    );
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let (session, mut portals) = (group.session(member), Vec::new());
        let sale = ["BEGIN", LOOK, "UPDATE train SET sold = sold + 1", "COMMIT"];
        for round in (0..).take_while(|_| goes_on()) {
            if round % 6 == 0 {
                portals.push(session.number(LOOK));
            } else if !sale.iter().all(|sql| unless_lost(session.try_run(sql)).is_some()) {
                session.run("ROLLBACK");
            }
        }
        portals
    };
    let rides: i64 = crowd(client, || wait_for_sales(&group, 1, 300)).into_iter().sum();
    assert_eq!(rides, 0);
}

#[test]
fn each_rider_keeps_its_own_errors_checks_clock_settings_and_sequences() {
    let group = start_optimistic(
        "CREATE TABLE buyer (id int PRIMARY KEY); INSERT INTO buyer VALUES (0);
         CREATE TABLE sale (
             id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number int, sold_at timestamptz,
             buyer int REFERENCES buyer DEFERRABLE INITIALLY DEFERRED);
         CREATE TABLE audit (number int, sold int);
         CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO audit SELECT NEW.number, sold FROM train;
             RETURN NULL;
         END $$;
         CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON sale INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION audit();
         CREATE FUNCTION sell(mischief int) RETURNS text LANGUAGE plpgsql AS $$
         DECLARE
             number int;
             seen text := current_setting('application_name');
         BEGIN
             UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold INTO number;
             INSERT INTO sale VALUES (DEFAULT, number, now(), CASE mischief WHEN 1 THEN -1 ELSE 0 END);
             CASE mischief
                 WHEN 2 THEN RAISE 'sold out' USING ERRCODE = 'TR001';
                 WHEN 3 THEN INSERT INTO buyer VALUES (-1); DELETE FROM buyer WHERE id = -1;
                 WHEN 4 THEN PERFORM set_config('application_name', 'leaked', true);
                 WHEN 5 THEN SET LOCAL application_name = 'leaked';
                 ELSE NULL;
             END CASE;
             RETURN number || ' ' || seen;
         END $$",
    );
    for mischief in [&[1, 2, 3][..], &[4, 5]] {
        let client = |number: u64, member, goes_on: &dyn Fn() -> bool| {
            let (session, name) = (group.session(member), format!("till {}", number % 2));
            session.run(&format!("SET interlock.retries = 1000; SET application_name = '{name}'"));
            // The last two keep all calls off convoys for a while, so they are rare.
            let gap = if mischief.contains(&4) { 60 } else { 5 };
            for round in (number as usize..).take_while(|_| goes_on()) {
                let mischief =
                    if round % gap == 0 { mischief[round / gap % mischief.len()] } else { 0 };
                let sql = format!("SELECT sell({mischief})");
                match mischief {
                    1 => drop(session.fails(&sql, "23503")),
                    2 => drop(session.fails(&sql, "TR001")),
                    _ => {
                        let own = "SELECT number FROM sale WHERE id = lastval()";
                        assert_eq!(session.value(&sql), format!("{} {name}", session.value(own)));
                    }
                }
            }
            Vec::<()>::new()
        };
        crowd(client, || match mischief {
            [4, ..] => wait_for_sales(&group, 1, 1200),
            _ => wait_for_followers(&group, 200),
        });
    }
    let session = group.synchronized(1);
    let counts =
        session.run("SELECT number FROM sale").iter().map(|it| it.parse().unwrap()).collect();
    let late = session.number("SELECT count(*) FROM audit WHERE sold <> number");
    assert_eq!(late, 0, "deferred triggers saw later riders");
    // Two transactions may begin in one microsecond by chance, but not the hundreds that followed.
    let repeats = session.number("SELECT count(*) - count(DISTINCT sold_at) FROM sale");
    assert!(repeats < 20, "{repeats} riders shared a timestamp");
    assert_counted_once(&group, counts);
}

/// Sales and price changes both only go up. If one snapshot has more sales and another more price
/// changes, they are not both prefixes of one order. At READ COMMITTED a volatile function takes
/// snapshots of its own, as on PostgreSQL, so this needs transactions that have only one.
#[test]
fn a_follower_sees_a_prefix_of_the_log_however_it_reads() {
    optimistic_groups();
    let group = start(
        "CREATE TABLE fare (class int2, name varchar, pence int, PRIMARY KEY (class, name));
         INSERT INTO fare SELECT class, 'adult', 0 FROM generate_series(-500, 500) class;
         CREATE TABLE notice (id int PRIMARY KEY);
         CREATE FUNCTION first_gap(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             WHILE EXISTS (SELECT FROM notice WHERE notice.id = first_gap.id) LOOP id := id + 1; END LOOP;
             RETURN id;
         END $$ SET enable_seqscan = off SET enable_bitmapscan = off;
         ANALYZE fare",
    );
    let raise = "UPDATE fare SET pence = pence + 1 WHERE class = -7";
    let cases = [
        ("(SELECT pence FROM fare WHERE class = -7::int8 AND name = 'adult')", raise),
        ("(SELECT max(pence) FROM fare)", raise),
        ("first_gap(0)", "INSERT INTO notice SELECT count(*) FROM notice"),
    ];
    for (read, change) in cases {
        assert_followers_see_prefixes(&group, read, change);
    }
}

/// Has a crowd evaluate `read` with each sale, while `change` makes its result go up.
fn assert_followers_see_prefixes(group: &Group, read: &str, change: &str) {
    let client = |number, member, goes_on: &dyn Fn() -> bool| {
        let sql = match number {
            0..3 => format!("SELECT sold || ' ' || {read} FROM train"),
            _ => format!(
                "UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold - 1 || ' ' || {read}"
            ),
        };
        let (session, mut seen) = (group.session(member), Vec::new());
        while goes_on() {
            for row in unless_lost(session.try_run(&sql)).unwrap_or_default() {
                let (sold, changes) = row.split_once(' ').unwrap();
                seen.push((sold.parse::<i64>().unwrap(), changes.parse::<i64>().unwrap()));
            }
        }
        seen
    };
    let mut seen = crowd(client, || {
        let session = group.session(1);
        for _ in 0..8 {
            wait_for_followers(group, 10);
            (0..4).for_each(|_| drop(session.run(change)));
        }
    });
    seen.sort_unstable();
    let fork = seen.windows(2).find(|pair| pair[0].1 > pair[1].1);
    assert_eq!(fork, None, "a long fork while reading {read}");
}

/// A group with a table of fares that has these keys. `first_code` gives the first number for which a
/// condition finds a fare, or finds none, and looks each number up by itself.
fn start_with_fares(keys: &str) -> Group {
    optimistic_groups();
    start(&format!(
        "CREATE TABLE fare (id int, code int, name text, pence int);
         INSERT INTO fare SELECT n, n, 'Fare ' || n, 0 FROM generate_series(0, 999) n;
         {keys};
         CREATE FUNCTION first_code(condition text, is_found bool) RETURNS int LANGUAGE plpgsql AS $$
         DECLARE
             has_row bool;
         BEGIN
             FOR code IN 0..999 LOOP
                 EXECUTE format('SELECT EXISTS (SELECT FROM fare WHERE %s)', condition) INTO has_row USING code;
                 IF has_row = is_found THEN RETURN code; END IF;
             END LOOP;
         END $$;
         ALTER DATABASE interlock SET enable_bitmapscan = off;
         ANALYZE fare"
    ))
}

const FARE_KEYS: &str = "ALTER TABLE fare ADD PRIMARY KEY (id), ADD UNIQUE (code)";

/// Reads by a unique value, each with a change to the row that it finds.
const CHANGES_OF_THE_ROW: [(&str, &str); 3] = [
    (
        "(SELECT pence FROM fare WHERE code = 700)",
        "UPDATE fare SET pence = pence + 1 WHERE id = 700",
    ),
    // The scan's filter rejects the row.
    (
        "first_code('code = $1 AND pence > 0', false)",
        "UPDATE fare SET pence = 1 WHERE id = (SELECT min(id) FROM fare WHERE pence = 0)",
    ),
    // The scan reads only the index.
    ("first_code('code = $1', true)", "DELETE FROM fare WHERE id = (SELECT min(id) FROM fare)"),
];

/// Reads by a unique value, which is given up, comes where there was no row, and moves to another row.
const CHANGES_OF_THE_VALUE: [(&str, &str); 3] = [
    (
        "first_code('code = $1', true)",
        "UPDATE fare SET code = NULL WHERE code = (SELECT min(code) FROM fare)",
    ),
    (
        "first_code('code = 1000 + $1', false)",
        "INSERT INTO fare SELECT max(id) + 1, max(id) + 1 FROM fare",
    ),
    (
        "(SELECT id FROM fare WHERE code = 500)",
        "UPDATE fare SET code = NULL WHERE code = 500;
         UPDATE fare SET code = 500 WHERE code = (SELECT min(code) FROM fare WHERE code > 500)",
    ),
];

fn assert_followers_notice(keys: &str, cases: &[(&str, &str)]) {
    let group = start_with_fares(keys);
    for (read, change) in cases {
        assert_followers_see_prefixes(&group, read, change);
    }
}

#[test]
fn a_convoy_loses_if_the_row_of_a_unique_value_changes() {
    assert_followers_notice(FARE_KEYS, &CHANGES_OF_THE_ROW);
}

#[test]
fn a_convoy_loses_if_a_unique_value_goes_comes_or_moves() {
    assert_followers_notice(FARE_KEYS, &CHANGES_OF_THE_VALUE);
}

#[test]
fn a_convoy_loses_if_the_row_of_a_unique_value_changes_without_a_primary_key() {
    assert_followers_notice("ALTER TABLE fare ADD UNIQUE (code)", &CHANGES_OF_THE_ROW);
}

#[test]
fn a_convoy_loses_if_a_unique_value_goes_comes_or_moves_without_a_primary_key() {
    assert_followers_notice("ALTER TABLE fare ADD UNIQUE (code)", &CHANGES_OF_THE_VALUE);
}

#[test]
fn a_convoy_loses_if_a_row_enters_or_leaves_a_partial_index_on_an_expression() {
    let keys = "ALTER TABLE fare ADD PRIMARY KEY (id);
                CREATE UNIQUE INDEX ON fare (lower(name)) WHERE pence > 0";
    let first =
        |is_found| format!("first_code('lower(name) = ''fare '' || $1 AND pence > 0', {is_found})");
    let group = start_with_fares(keys);
    let enter = "UPDATE fare SET pence = 1 WHERE id = (SELECT min(id) FROM fare WHERE pence = 0)";
    group.run("UPDATE fare SET pence = 1 WHERE id >= 100; ANALYZE fare");
    assert_followers_see_prefixes(&group, &first(false), enter);
    let leave = "UPDATE fare SET pence = 0 WHERE id = (SELECT min(id) FROM fare WHERE pence = 1)";
    assert_followers_see_prefixes(&group, &first(true), leave);
}

/// Only the one client uses its member, so that member's count of turns is its own.
#[test]
fn a_lone_parse_after_begin_leaves_the_turn_to_its_bind() {
    const SELL: &str = "UPDATE train SET sold = sold + 1 RETURNING sold";
    optimistic_groups();
    let group = start("SELECT");
    let client = |number: u64, _, goes_on: &dyn Fn() -> bool| {
        let session = group.session(2 + number % 2);
        std::iter::from_fn(|| goes_on().then(|| sell_in_steps(&session))).flatten().collect()
    };
    let turns = || {
        let waits = group.status(1).gateway.latency.into_iter();
        waits.filter(|(stage, _)| stage.name() == "turn").map(|(_, it)| it.counts).next()
    };
    let mut own = Vec::new();
    let mut counts = crowd(client, || {
        let mut raw = Raw::connect(&group.url(1));
        let mut sell = |before_parse: &mut dyn FnMut(), before_bind: &mut dyn FnMut()| {
            raw.query("BEGIN");
            before_parse();
            assert_eq!(raw.exchange(&[parse("", SELL), requests::Sync]), "1, Z:T");
            before_bind();
            let sold = raw.exchange(&[bind(""), EXECUTE, requests::Sync]);
            if raw.exchange(&[requests::query("COMMIT")]) == "C:COMMIT, Z:I" {
                let count =
                    sold.strip_prefix("2, D:").and_then(|it| it.strip_suffix(", C:UPDATE 1, Z:T"));
                own.push(count.unwrap_or_else(|| panic!("{sold}")).parse::<i64>().unwrap());
            }
        };
        for _ in 0..3 {
            wait_until("a Bind has taken a turn", || {
                // These lose, which makes the row hot on this member.
                (0..10).for_each(|_| sell(&mut || {}, &mut || {}));
                let (mut at_parse, mut at_bind) = (None, None);
                sell(&mut || at_parse = turns(), &mut || at_bind = turns());
                assert_eq!(at_parse, at_bind, "the Parse took a turn");
                turns() != at_bind
            });
        }
    });
    counts.extend(own);
    assert_counted_once(&group, counts);
}

/// Three of these sales weigh as much as a job.
#[test]
fn riders_that_add_up_to_a_job_see_a_prefix_of_the_log() {
    const FARE: &str = "(SELECT pence FROM fare WHERE id = 1)";
    let group = start_optimistic(
        "CREATE TABLE fare (id int PRIMARY KEY, pence int); CREATE TABLE ticket (sale int, place int);
         INSERT INTO fare SELECT generate_series(1, 5000), 0; ANALYZE fare",
    );
    let client = |number, _, goes_on: &dyn Fn() -> bool| {
        let (member, sql) = match number {
            0..2 => (2, format!("SELECT sold || ' ' || {FARE} FROM train")),
            2 => (2, "UPDATE fare SET pence = pence + 1 WHERE id = 1".into()),
            _ => (
                1,
                format!(
                    "WITH sale AS (UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold),
                      tickets AS (INSERT INTO ticket SELECT sold, generate_series(1, 700) FROM sale)
                 SELECT sold - 1 || ' ' || {FARE} FROM sale"
                ),
            ),
        };
        let (session, mut seen) = (group.session(member), Vec::new());
        while goes_on() {
            for row in unless_lost(session.try_run(&sql)).unwrap_or_default() {
                let (sold, pence) = row.split_once(' ').unwrap();
                seen.push((sold.parse::<i64>().unwrap(), pence.parse::<i64>().unwrap()));
            }
            if number == 2 {
                thread::sleep(Duration::from_millis(150));
            }
        }
        seen
    };
    let mut seen = crowd(client, || (0..30).for_each(|_| wait_for_sales(&group, 3, 10)));
    seen.sort_unstable();
    assert_eq!(seen.windows(2).find(|pair| pair[0].1 > pair[1].1), None, "a long fork");
    let stats = group.status(1).gateway;
    assert!(stats.convoyed <= 2 * stats.convoys, "a convoy was a job: {stats:?}");
}

#[test]
fn the_only_row_of_a_table_is_updated_through_its_index() {
    let group = Group::start(1);
    group.run("CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0)");
    group.run("ANALYZE train");
    let plan = |sql| group.run(&format!("EXPLAIN {sql} WHERE id = 1")).concat();
    assert!(plan("SELECT * FROM train").contains("Seq Scan"));
    assert!(plan("UPDATE train SET sold = sold + 1").contains("train_pkey"));
}

fn sell_in_steps(session: &Session) -> Option<i64> {
    session.run("BEGIN");
    let sold = unless_lost(session.try_run("UPDATE train SET sold = sold + 1 RETURNING sold"));
    let ended = unless_lost(session.try_run(if sold.is_some() { "COMMIT" } else { "ROLLBACK" }));
    ended.and(sold).map(|rows| rows[0].parse().unwrap())
}

/// All use one member, so they lose to each other there, and no write set does.
#[test]
fn a_crowd_takes_turns_when_the_row_that_it_wants_changes_with_every_commit() {
    let group = start("INSERT INTO train SELECT generate_series(2, 1000), 0");
    let client = |_, _, goes_on: &dyn Fn() -> bool| {
        let (session, mut sales) = (group.session(1), Vec::new());
        while goes_on() {
            let least = session.number("BEGIN; SELECT id FROM train ORDER BY sold, id LIMIT 1");
            let sale = format!("UPDATE train SET sold = sold + 1 WHERE id = {least}; COMMIT");
            match session.try_run(&sale) {
                Ok(_) => sales.push(least),
                Err(_) => drop(session.run("ROLLBACK")),
            }
        }
        sales
    };
    let took_turns = || format!("{:?}", group.status(1).gateway.latency).contains("Turn");
    let sales = crowd(client, || wait_until("they take turns", took_turns));
    assert_eq!(group.run("SELECT sum(sold) FROM train"), [sales.len().to_string()]);
}

/// Every sale locks a till and then the train.
#[test]
fn with_locking_whole_sales_run_beside_interactive_clients_and_nobody_fails() {
    let group = start(
        "CREATE TABLE till (id int PRIMARY KEY, n int); INSERT INTO till VALUES (0, 0), (1, 0);
         CREATE FUNCTION sell(int) RETURNS int LANGUAGE sql AS
         'UPDATE till SET n = n + 1 WHERE id = $1; UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING sold';
         ALTER DATABASE interlock SET interlock.locking = on",
    );
    let counts = crowd(
        |number, member, goes_on| {
            let session = group.session(member);
            let mut in_blocks = if number < CLIENTS / 3 { 0..50 } else { 0..0 };
            let mut sell = || {
                if in_blocks.next().is_none() {
                    return session.number(&format!("SELECT sell({})", number % 2));
                }
                session.run("BEGIN");
                let sold = session.number(&format!("SELECT sell({})", number % 2));
                session.run("COMMIT");
                sold
            };
            std::iter::from_fn(|| goes_on().then(&mut sell)).collect()
        },
        || wait_for_sales(&group, 1, 300),
    );
    assert_eq!(group.session(1).number("SELECT sum(n) FROM till"), counts.len() as i64);
    assert_counted_once(&group, counts);
}

#[test]
fn interactive_clients_take_turns_and_one_that_sits_on_its_turn_stops_nobody() {
    let group = start("SELECT");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let (session, mut counts) = (group.session(member), Vec::new());
        // Nobody is starved.
        while goes_on() || counts.len() < 10 {
            counts.extend(sell_in_steps(&session));
        }
        counts
    };
    let counts = crowd(client, || {
        let took_turns = |id| format!("{:?}", group.status(id).gateway.latency).contains("Turn");
        wait_until("all members take turns", || group.members().into_iter().all(took_turns));
        let idler = group.session(1);
        // One that had locked the row would stop the others, as on PostgreSQL.
        idler.run("SET interlock.optimistic = on");
        idler.run("BEGIN");
        unless_lost(idler.try_run("UPDATE train SET sold = sold + 1 RETURNING sold"));
        wait_for_sales(&group, 2, 100);
        idler.run("ROLLBACK");
    });
    assert_counted_once(&group, counts);
}

#[test]
fn the_queue_moves_on_when_a_member_dies_in_it() {
    let group = start_optimistic("SELECT");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let (session, mut counts) = (group.session(member), Vec::new());
        while goes_on() {
            match session.try_run("UPDATE train SET sold = sold + 1 RETURNING sold") {
                Ok(rows) => counts.push(Some(rows[0].parse::<i64>().unwrap())),
                Err(error) if ["40001", "25006"].contains(&&*error.code) => {}
                Err(error) if error.code == "08007" => counts.push(None),
                Err(error) => {
                    assert_eq!(member, 3, "{error:?}");
                    counts.push(None);
                    break;
                }
            }
        }
        counts
    };
    let told = crowd(client, || {
        wait_for_followers(&group, 200);
        group.kill(3);
        wait_for_sales(&group, 1, 500);
    });
    let mut counts: Vec<_> = told.iter().flatten().collect();
    counts.sort_unstable();
    assert!(counts.is_sorted_by(|one, next| one < next), "two sales were told one count");
    let sold = group.synchronized(1).number("SELECT sold FROM train") as usize;
    assert!((counts.len()..=told.len()).contains(&sold), "{sold} sold, {} told so", counts.len());
    group.assert_identical_on(&[1, 2]);
}

#[test]
fn a_rider_that_is_told_of_its_cancel_has_not_committed() {
    let group = start_optimistic("SELECT");
    let canceled = AtomicU64::new(0);
    let client = |number, member, goes_on: &dyn Fn() -> bool| {
        let (mut raw, mut counts) = (Raw::connect(&group.url(member)), Vec::new());
        raw.query("SET interlock.retries = 1000");
        let cancel = raw.canceller(false);
        while goes_on() {
            raw.send(&[requests::query("UPDATE train SET sold = sold + 1 RETURNING sold")]);
            // Each finds its statement in line, on its convoy or awaiting the verdict, by chance.
            if number < CLIENTS / 2 {
                cancel();
            }
            let replies = raw.replies_through("Z:");
            let count = replies.strip_prefix("T:sold, D:");
            match count.and_then(|it| it.strip_suffix(", C:UPDATE 1, Z:I")) {
                Some(count) => counts.push(count.parse().unwrap()),
                None if number >= CLIENTS / 2 => panic!("it canceled nothing, and got {replies}"),
                None if replies.ends_with("E:57014, Z:I") => drop(canceled.fetch_add(1, Relaxed)),
                // What was canceled too late to stop it is not run again if it loses.
                None if replies.ends_with("E:40001, Z:I") => {}
                None => panic!("{replies}"),
            }
        }
        counts
    };
    let counts = crowd(client, || {
        wait_for_followers(&group, 100);
        let before = canceled.load(Relaxed);
        wait_until("cancels took effect", || canceled.load(Relaxed) > before + 200);
        wait_for_followers(&group, 300);
    });
    assert_counted_once(&group, counts);
}

/// Interactive sales on several trains, and how they have fared.
#[derive(Default)]
struct Tally(Mutex<BTreeMap<u64, Fared>>);

#[derive(Clone, Default)]
struct Fared {
    counts: Vec<i64>,
    losses: usize,
}

impl Tally {
    /// One transaction, with a statement for each of `trains`, in which `which` finds the train.
    /// A loss is no error.
    fn sell(
        &self,
        session: &Session,
        trains: &[u64],
        which: impl Fn(u64) -> String,
    ) -> Result<(), SqlError> {
        let sell = |&train: &u64| {
            let sql = format!(
                "UPDATE train SET sold = sold + 1 WHERE {} RETURNING id, sold",
                which(train)
            );
            session.try_run(&sql).map(|rows| rows[0].clone())
        };
        let sold = session.try_run("BEGIN").and_then(|_| trains.iter().map(sell).collect());
        let ended = session.try_run(if sold.is_ok() { "COMMIT" } else { "ROLLBACK" });
        let (sold, mut all): (Result<Vec<String>, _>, _) = (ended.and(sold), self.0.lock());
        match sold {
            Ok(rows) => rows.iter().for_each(|row| {
                let (train, count) = row.split_once('|').unwrap();
                all.entry(train.parse().unwrap()).or_default().counts.push(count.parse().unwrap());
            }),
            Err(error) if ["40001", "40P01"].contains(&&*error.code) => {
                trains.iter().for_each(|&train| all.entry(train).or_default().losses += 1);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Waits for a stretch in which each of `trains` sells twice as often as it loses. Clients that
    /// take no turns lose several times for each sale, however fast the machine is.
    #[track_caller]
    fn wait_for_order(&self, trains: &[u64]) {
        const STRETCH_SALES: usize = 60;
        let look = || -> Vec<_> {
            let all = self.0.lock();
            let of = |train| all.get(train).map_or((0, 0), |it| (it.counts.len(), it.losses));
            trains.iter().map(of).collect()
        };
        let mut start = look();
        wait_until("the contenders for every train take turns", || {
            let now = look();
            let gains: Vec<_> =
                now.iter().zip(&start).map(|(a, b)| (a.0 - b.0, a.1 - b.1)).collect();
            let is_over = gains.iter().all(|&(sales, _)| sales >= STRETCH_SALES);
            if is_over {
                start = now;
            }
            is_over && gains.iter().all(|&(sales, losses)| 2 * losses <= sales)
        });
    }

    #[track_caller]
    fn assert_counted_once(self, group: &Group) {
        let (session, mut all) = (group.synchronized(1), self.0.into_inner());
        for row in session.run("SELECT id, sold FROM train") {
            let (train, sold) = row.split_once('|').unwrap();
            let mut counts = all.remove(&train.parse().unwrap()).unwrap_or_default().counts;
            counts.sort_unstable();
            assert!(
                counts.into_iter().eq(1..=sold.parse().unwrap()),
                "train {train} is miscounted"
            );
        }
        group.assert_identical();
    }
}

fn by_id(train: u64) -> String {
    format!("id = {train}")
}

#[test]
fn many_rows_are_hot_at_once() {
    let group = start("INSERT INTO train SELECT id, 0 FROM generate_series(2, 6) id");
    let tally = Tally::default();
    let client = |number: u64, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        while goes_on() {
            tally.sell(&session, &[1 + number / 9], by_id).unwrap();
        }
        Vec::<()>::new()
    };
    crowd_of(54, client, || tally.wait_for_order(&[1, 2, 3, 4, 5, 6]));
    tally.assert_counted_once(&group);
}

/// The statement stays the same to the letter, so what was learned about it must be unlearned.
#[test]
fn turns_follow_a_hot_row_that_moves_and_end_when_it_cools() {
    let group = start(
        "INSERT INTO train SELECT id, 0 FROM generate_series(2, 5) id;
         CREATE TABLE boarding AS SELECT 1 AS id; ALTER TABLE boarding ADD PRIMARY KEY (id)",
    );
    let (tally, boarding) = (Tally::default(), AtomicU64::new(1));
    let sell = |session: &Session| {
        tally.sell(session, &[boarding.load(Relaxed)], |_| "id = (TABLE boarding)".into()).unwrap();
    };
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        while goes_on() {
            sell(&session);
        }
        Vec::<()>::new()
    };
    crowd(client, || {
        for train in 1..=5 {
            group.run(&format!("UPDATE boarding SET id = {train}"));
            boarding.store(train, Relaxed);
            tally.wait_for_order(&[train]);
            // By now the queue of the train before can no longer be what keeps the order.
            tally.wait_for_order(&[train]);
        }
    });
    let session = group.session(1);
    let turns = || {
        let waits = group.status(1).gateway.latency.into_iter();
        waits.filter(|(stage, _)| stage.name() == "turn").map(|(_, it)| it.counts).next()
    };
    wait_until("a lone client takes no turn", || {
        let before = turns();
        (0..10).for_each(|_| sell(&session));
        turns() == before
    });
    tally.assert_counted_once(&group);
}

/// Each pair of trains is written in both orders, and the pairs form a circle.
#[test]
fn transactions_that_want_several_hot_rows_do_not_wait_in_a_circle() {
    let group = start("INSERT INTO train VALUES (2, 0), (3, 0)");
    let tally = Tally::default();
    let client = |number: u64, member, goes_on: &dyn Fn() -> bool| {
        let trains = [[1, 2], [2, 3], [3, 1], [2, 1], [3, 2], [1, 3]][number as usize / 3];
        let session = group.session(member);
        // Nothing but the first statement tells which rows a transaction will want.
        let which = |train| format!("id = {train} AND '{trains:?}' <> ''");
        while goes_on() {
            tally.sell(&session, &trains, which).unwrap();
        }
        Vec::<()>::new()
    };
    crowd(client, || tally.wait_for_order(&[1, 2, 3]));
    tally.assert_counted_once(&group);
}

/// The member's own timer cannot end the turn, and its connections stay open.
#[test]
fn interactive_clients_go_on_when_a_member_freezes_in_their_queue() {
    let group = start("SELECT");
    let (frozen, tally) = (group.follower(), Tally::default());
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        while goes_on() {
            if let Err(error) = tally.sell(&session, &[1], by_id) {
                assert_eq!(member, frozen, "{error:?}");
                return vec![error];
            }
        }
        Vec::new()
    };
    let unanswered = crowd(client, || {
        tally.wait_for_order(&[1]);
        group.pause(frozen);
        tally.wait_for_order(&[1]);
        group.kill(frozen);
    });
    let (mut counts, others) = (tally.0.lock()[&1].counts.clone(), group.others(&[frozen]));
    counts.sort_unstable();
    assert!(counts.is_sorted_by(|one, next| one < next), "two sales were told one count");
    let sold = group.synchronized(others[0]).number("SELECT sold FROM train") as usize;
    let (least, most) = (counts.len(), counts.len() + unanswered.len());
    assert!((least..=most).contains(&sold), "{sold} sold, {least} told so");
    group.assert_identical_on(&others);
}

#[test]
fn a_batch_gets_through_a_thousand_busy_rows() {
    const BATCHES: i64 = 5;
    let group = start(
        "CREATE TABLE seat (id int PRIMARY KEY, pence int, sales int);
         INSERT INTO seat SELECT id, 0, 0 FROM generate_series(0, 999) id",
    );
    let client = |number: u64, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let seats = (number..1000).step_by(CLIENTS as usize).cycle().take_while(|_| goes_on());
        let sell = |seat| format!("UPDATE seat SET sales = sales + 1 WHERE id = {seat}");
        seats.filter_map(|seat| unless_lost(session.try_run(&sell(seat)))).collect()
    };
    let sales = crowd(client, || {
        let (session, watcher) = (group.session(1), group.session(2));
        let sales = || watcher.number("SELECT sum(sales) FROM seat");
        for _ in 0..BATCHES {
            let before = sales();
            wait_until("the seats are busy", || sales() > before + 100);
            wait_until("the batch has got through", || {
                session.run("BEGIN");
                let done = unless_lost(session.try_run("UPDATE seat SET pence = pence + 1"));
                // Long enough that a sale is sure to get in, unless there is a fence.
                let done = done.and_then(|_| unless_lost(session.try_run("SELECT pg_sleep(0.2)")));
                done.and(unless_lost(session.try_run("COMMIT"))).is_some()
            });
        }
    });
    let totals = "SELECT sum(sales) || ' ' || sum(pence) FROM seat";
    assert_eq!(group.synchronized(3).value(totals), format!("{} {}", sales.len(), 1000 * BATCHES));
    group.assert_identical();
}

#[test]
fn a_rider_leaves_no_session_lock_behind_in_its_convoy() {
    let group = Group::start_with(3, &[CONDUCTED]);
    let conductor = group.optimistic(1);
    conductor.run("BEGIN");
    board(&conductor).unwrap();
    let rider = conductor.try_run("SELECT pg_try_advisory_lock(1)");
    conductor.run("ROLLBACK");
    assert_eq!(group.session(1).value("SELECT pg_try_advisory_lock(1)"), "t");
    assert!(rider.unwrap_err().message.contains("in a convoy"));
}

/// The same through the gateway. A lock that stayed with a convoy's backend would refuse its own
/// rider, which runs again alone.
#[test]
fn a_rider_that_asks_for_a_session_lock_gets_it_and_nobody_else_does() {
    let group = start_optimistic(
        "CREATE FUNCTION sell(lock_key bigint) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            UPDATE train SET sold = sold + 1 WHERE id = 1;
            IF lock_key % 16 > 0 THEN RETURN true; END IF;
            RETURN pg_try_advisory_lock(lock_key); END $$",
    );
    let keys = AtomicU64::new(0);
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let sell = || {
            let key = keys.fetch_add(1, Relaxed);
            let sale = unless_lost(session.try_run(&format!("SELECT sell({key})")));
            if key.is_multiple_of(16) {
                let had_it = session.value(&format!("SELECT pg_advisory_unlock({key})")) == "t";
                assert_eq!(had_it, sale.is_some(), "key {key}, which was answered with {sale:?}");
                let holders = format!(
                    "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = {key}"
                );
                assert!(session.run(&holders).is_empty(), "key {key} is still locked");
            }
            sale
        };
        std::iter::from_fn(|| goes_on().then(sell)).flatten().collect()
    };
    let answers = crowd(client, || wait_for_followers(&group, 200));
    assert!(answers.iter().all(|got| *got == ["t"]), "a key that nobody had used was taken");
    let free = "SELECT bool_and(pg_try_advisory_xact_lock(key)) FROM generate_series";
    assert_eq!(group.run(&format!("{free}(0, {}, 16) key", keys.into_inner())), ["t"]);
}

#[test]
fn a_rider_skips_a_row_that_is_locked_on_any_member() {
    let group = start_optimistic(
        "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1), (2);
         CREATE FUNCTION take(OUT mine int) LANGUAGE plpgsql AS 'BEGIN
            UPDATE train SET sold = sold + 1 WHERE id = 1;
            SELECT id INTO mine FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; END'",
    );
    let worker = group.synchronized(1);
    worker.run("BEGIN; SELECT FROM job WHERE id = 1 FOR UPDATE");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let (session, mut taken) = (group.session(member), Vec::new());
        while goes_on() {
            taken.extend(unless_lost(session.try_run("SELECT take()")).into_iter().flatten());
        }
        taken
    };
    let taken = crowd(client, || wait_for_followers(&group, 100));
    assert!(!taken.contains(&"1".to_owned()));
    worker.run("COMMIT");
}

/// It has chosen its level, and so takes locks. The gateway would pass on what it read without a barrier.
#[test]
fn a_session_that_is_optimistic_only_in_name_does_not_ride() {
    let group = start("SELECT");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        session.run("SET interlock.optimistic = on");
        session.run("SET default_transaction_isolation = 'read committed'");
        let sell =
            || unless_lost(session.try_run("UPDATE train SET sold = sold + 1 RETURNING sold"));
        let sales = std::iter::from_fn(|| goes_on().then(sell)).flatten();
        sales.map(|rows| rows[0].parse().unwrap()).collect()
    };
    assert_counted_once(&group, crowd(client, || wait_for_sales(&group, 1, 300)));
    assert_eq!([1, 2, 3].map(|id| group.status(id).gateway.convoys), [0; 3]);
}

#[test]
fn a_rider_that_could_tell_that_it_shares_a_transaction_runs_alone() {
    let group = start_optimistic("SELECT");
    let conductor = group.session(1);
    for (value, may_ride) in [
        ("now(), random()", true),
        ("age(xmin)", false),
        ("current_query()", false),
        ("statement_timestamp()", false),
        ("pg_stat_get_xact_tuples_updated(tableoid)", false),
    ] {
        conductor.run("BEGIN");
        board(&conductor).unwrap();
        conductor.run(&format!("SELECT {value} FROM train"));
        assert_eq!(board(&conductor).is_ok(), may_ride, "{value}");
        conductor.run("ROLLBACK");
    }
}

#[test]
fn a_follower_waits_for_no_writer_on_its_member() {
    let group = start_optimistic("SELECT");
    let [conductor, neighbor] = [1, 1].map(|id| group.session(id));
    conductor.run("SET lock_timeout = '1h'");
    for write in ["UPDATE train SET sold = 1", "INSERT INTO train VALUES (2, 0)"] {
        neighbor.run(&format!("BEGIN; {write}"));
        conductor.run("BEGIN");
        (0..2).for_each(|_| board(&conductor).unwrap());
        assert_eq!(conductor.value("SELECT current_setting('lock_timeout')"), "1h");
        conductor.fails(write, "55P03");
        [&conductor, &neighbor].iter().for_each(|it| drop(it.run("ROLLBACK")));
    }
}

#[test]
fn a_convoy_gives_back_the_numbers_that_its_riders_have_not_drawn() {
    let group = start_optimistic("CREATE TABLE ticket (id serial PRIMARY KEY)");
    let conductor = group.session(1);
    conductor.run("BEGIN");
    board(&conductor).unwrap();
    conductor.run("INSERT INTO ticket SELECT FROM generate_series(1, 100)");
    board(&conductor).unwrap();
    conductor.run("COMMIT");
    assert_eq!(conductor.number("SELECT nextval('ticket_id_seq')"), 101);
}

#[test]
fn a_connection_that_has_given_its_batch_up_keeps_nobody_from_the_table() {
    let group = start("INSERT INTO train SELECT generate_series(2, 100), 0");
    let [office, kiosk] = [1, 2].map(|id| group.session(id));
    let sell = "UPDATE train SET sold = sold + 1 WHERE id = 100";
    for _ in 0..2 {
        office.run("BEGIN; UPDATE train SET sold = 0 WHERE id < 100");
        kiosk.run(sell);
        office.fails(sell, "40001");
        office.run("ROLLBACK");
    }
    office.run("BEGIN; SELECT");
    kiosk.run(&format!("SET lock_timeout = 100; {sell}"));
}

#[test]
fn a_session_that_has_set_itself_optimistic_rides_in_convoys() {
    let group = start("");
    let sell = |_, member, goes_on: &dyn Fn() -> bool| {
        let (session, mut sales) = (group.session(member), Vec::new());
        session.run("SET interlock.optimistic = on");
        while goes_on() {
            sales.extend(session.try_run("UPDATE train SET sold = sold + 1 WHERE id = 1").ok());
        }
        sales
    };
    let sales = crowd(sell, || wait_for_followers(&group, 1));
    assert_eq!(group.session(1).number("SELECT sold FROM train"), sales.len() as i64);
}

#[test]
fn a_block_that_rides_dates_from_its_begin() {
    let group = start_optimistic("SELECT");
    let client = |_, member, goes_on: &dyn Fn() -> bool| {
        let (mut raw, clock) = (Raw::connect(&group.url(member)), group.local(member));
        raw.query("SET interlock.retries = 1000");
        while goes_on() {
            raw.query("BEGIN");
            let later = clock.value("SELECT now()");
            let sell = format!(
                "UPDATE train SET sold = sold + 1 WHERE id = 1 RETURNING now() < '{later}'"
            );
            let replies =
                raw.exchange(&[pipeline(&[&sell, "COMMIT"]), vec![requests::Sync]].concat());
            assert!(replies.contains("D:t"), "{replies}");
        }
        vec![()]
    };
    crowd(client, || wait_for_followers(&group, 20));
}

/// Has a crowd send `steps` in optimistic blocks, under default settings. They are given the block's session,
/// another with synchronized reads, the client's number and a name for the sale.
fn sell_beside_another_connection(
    schema: &str,
    steps: impl Fn(&Session, &Session, u64, &str) -> Option<Vec<String>> + Sync,
) -> Group {
    optimistic_groups();
    let group = start(schema);
    let client = |number, member, goes_on: &dyn Fn() -> bool| {
        let (session, other) = (group.session(member), group.synchronized(member));
        for attempt in (0..).take_while(|_| goes_on()) {
            session.run("BEGIN");
            let sold = steps(&session, &other, number, &format!("{number} {attempt}"));
            unless_lost(session.try_run(if sold.is_some() { "COMMIT" } else { "ROLLBACK" }));
        }
        vec![()]
    };
    crowd(client, || wait_for_sales(&group, 1, 300));
    group
}

#[test]
fn of_two_blocks_that_have_both_written_a_hot_row_only_one_commits() {
    let schema = "CREATE TABLE ticket (buyer text PRIMARY KEY, seat int)";
    let group = sell_beside_another_connection(schema, |session, other, _, name| {
        unless_lost(session.try_run("UPDATE train SET sold = sold + 1 WHERE id = 1"))?;
        let seat = other.number("SELECT sold FROM train");
        unless_lost(session.try_run(&format!("INSERT INTO ticket VALUES ('{name}', {seat})")))
    });
    let sold_twice = "SELECT count(*) - count(DISTINCT seat) FROM ticket";
    assert_eq!(group.synchronized(1).number(sold_twice), 0);
}

#[test]
fn a_block_at_a_hot_row_stores_nothing_that_committed_after_its_statements() {
    let schema = "CREATE TABLE archive (name text PRIMARY KEY, body text);
        CREATE TABLE draft (id int PRIMARY KEY, body text);
        INSERT INTO draft SELECT generate_series(0, 99)";
    let group = sell_beside_another_connection(schema, |session, other, number, name| {
        other.run(&format!("UPDATE draft SET body = '{name}' WHERE id = {number}"));
        unless_lost(session.try_run("UPDATE train SET sold = sold + 1 WHERE id = 1"))?;
        let copy =
            format!("INSERT INTO archive SELECT '{name}', body FROM draft WHERE id = {number}");
        unless_lost(session.try_run(&copy))?;
        Some(other.run(&format!("UPDATE draft SET body = NULL WHERE id = {number}")))
    });
    let lost = "SELECT count(*) FROM archive WHERE body IS DISTINCT FROM name";
    assert_eq!(group.synchronized(1).number(lost), 0);
}

#[test]
fn a_crowd_that_keeps_clashing_stops_losing_although_its_first_statement_names_no_row() {
    optimistic_groups();
    let group = start(
        "CREATE TABLE coach (id int PRIMARY KEY, sold int);
         INSERT INTO coach SELECT generate_series(0, 3), 0",
    );
    let streak = &AtomicU64::new(0);
    let client = |number: u64, member, goes_on: &dyn Fn() -> bool| {
        let session = group.session(member);
        let sell = |attempt: u64| {
            let (one, other) = (attempt % 4, (attempt + 1) % 4);
            session.run("BEGIN");
            session.run("TABLE train");
            let update = |id| format!("UPDATE coach SET sold = sold + 1 WHERE id = {id};");
            let sale = update(one.min(other)) + &update(one.max(other));
            let sold = unless_lost(session.try_run(&sale));
            let end =
                unless_lost(session.try_run(if sold.is_some() { "COMMIT" } else { "ROLLBACK" }));
            let committed = sold.and(end);
            streak.update(Relaxed, Relaxed, |it| if committed.is_some() { it + 1 } else { 0 });
            committed
        };
        (number..).take_while(|_| goes_on()).filter_map(sell).collect()
    };
    let sales = crowd(client, || wait_until("nobody loses", || streak.load(Relaxed) >= 50));
    let sold = group.synchronized(1).number("SELECT sum(sold) FROM coach");
    assert_eq!(sold, 2 * sales.len() as i64);
}
