//! Constraints and row locks hold across members.
//!
//! Each pair of statements is raced in both orders, and each order in two ways. Left alone, the
//! second member applies the winner and rolls back whoever is in its way, which would hide a
//! missing claim. So the race is also run with that member's applier held back.

use interlock_tests::{Group, Mode, Session, eventually, postgres_major, wait_until};

/// Two statements, and what happens when they overlap.
enum Pair {
    /// The second to commit gets 40001. Trying again gives it the SQLSTATE beside it, if any.
    Clash([(&'static str, Option<&'static str>); 2]),
    /// A clash over a deferred constraint. If the winner has been applied by the time of the check,
    /// the loser may get this SQLSTATE at once, as it would from one PostgreSQL.
    Deferred([&'static str; 2], &'static str),
    Pass([&'static str; 2]),
}

fn clash(one: &'static str, other: &'static str) -> Pair {
    Pair::Clash([(one, None), (other, None)])
}

fn violate(code: &'static str, one: &'static str, other: &'static str) -> Pair {
    Pair::Clash([(one, Some(code)), (other, Some(code))])
}

fn duplicate(one: &'static str, other: &'static str) -> Pair {
    violate("23505", one, other)
}

fn pass(one: &'static str, other: &'static str) -> Pair {
    Pair::Pass([one, other])
}

/// Where the second member stands when its transaction commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Applier {
    Ahead,
    HeldBack,
}

struct Track {
    group: Group,
    first: Session,
    second: Session,
    /// Also on the second member.
    observer: Session,
}

impl Track {
    /// No writer yields to a lock, so that the claims alone decide.
    fn new() -> Self {
        let group = Group::found_in(Mode::Optimistic, 3, &[super::yielding::NO_YIELDING], &[]);
        group.run("CREATE TABLE allowance (spent int)");
        let [first, second, observer] = [1, 2, 2].map(|id| group.synchronized(id));
        // Temporary objects use up OIDs on one member only.
        group.session(2).run("CREATE TEMP TABLE skew (a text)");
        for id in group.members() {
            group.backdoor(id).run("CREATE EXTENSION citext; CREATE EXTENSION btree_gist");
        }
        Self { group, first, second, observer }
    }

    /// `reset` puts back the rows that the pairs expect.
    fn race(&self, schema: &str, reset: &str, pairs: &[Pair]) {
        // Each member numbers the types by itself, as in a database that an older build has made.
        let is_type = |it: &&str| {
            ["CREATE TYPE", "CREATE DOMAIN"].iter().any(|kind| it.trim().starts_with(kind))
        };
        let (types, rest): (Vec<_>, Vec<_>) = schema.split_inclusive(';').partition(is_type);
        for id in self.group.members() {
            self.group.backdoor(id).run(&format!("SET ROLE app; {}", types.concat()));
        }
        self.first.run(&rest.concat());
        for pair in pairs {
            for order in [[0, 1], [1, 0]] {
                self.check(reset, pair, order, Applier::Ahead);
                self.check(reset, pair, order, Applier::HeldBack);
            }
        }
    }

    fn check(&self, reset: &str, pair: &Pair, order: [usize; 2], applier: Applier) {
        let (both, outcome) = match *pair {
            Pair::Pass(both) => (both.map(|sql| (sql, None)), None),
            Pair::Clash(both) => (both, Some("40001")),
            Pair::Deferred(both, code) => (both.map(|sql| (sql, Some(code))), Some("40001")),
        };
        let [(winner, _), (other, retry)] = order.map(|at| both[at]);
        let code = eventually(|| {
            self.first.run(reset);
            self.overlap(winner, other, applier)
        });
        if matches!(pair, Pair::Deferred(..))
            && applier == Applier::Ahead
            && code.as_deref() == retry
        {
            return;
        }
        assert_eq!(code.as_deref(), outcome, "{winner}\n{other}\n{applier:?}");
        if code.is_some() {
            let again = self.second.try_run(other).err().map(|error| error.code);
            assert_eq!(again.as_deref(), retry, "{winner}\n{other}");
        }
    }

    /// Returns the SQLSTATE that the second commit fails with, or an error if the interleaving
    /// was not the one asked for.
    fn overlap(&self, first: &str, second: &str, applier: Applier) -> Result<Option<String>, &str> {
        if applier == Applier::HeldBack {
            // A cap lets an idle applier save up. Spending that leaves it a second to wait.
            self.group.slow(2, 1000);
            self.second.run("INSERT INTO allowance VALUES (1)");
            self.group.slow(2, 1);
        }
        self.first.run(&format!("BEGIN; {first}"));
        self.second.run(&format!("BEGIN; {second}"));
        self.first.run("COMMIT");
        if applier == Applier::Ahead {
            self.observer.run("SELECT");
        }
        let before = self.group.status(1).applied;
        let is_in_log = || self.group.status(1).applied > before;
        let commit = self.second.send("COMMIT");
        wait_until("the second commit is in the log", || commit.is_answered() || is_in_log());
        self.group.slow(2, 0);
        let code = commit.wait().err().map(|error| error.code);
        self.second.run("ROLLBACK");
        self.first.run("SELECT");
        if applier == Applier::HeldBack && !is_in_log() {
            return Err("the second transaction ended before the certifier saw it");
        }
        Ok(code)
    }
}

#[test]
fn unique_indexes_of_every_kind() {
    let track = Track::new();
    track.race(
        "CREATE TABLE u (id int PRIMARY KEY, a int, b int, email text, seat int, live bool,
                         late int UNIQUE DEFERRABLE INITIALLY DEFERRED, note text, UNIQUE (a, b));
         CREATE UNIQUE INDEX ON u (lower(email));
         CREATE UNIQUE INDEX ON u (seat) INCLUDE (note) WHERE live",
        "DELETE FROM u; INSERT INTO u (id, seat, live) VALUES (8, 5, false), (9, 5, false)",
        &[
            duplicate("INSERT INTO u VALUES (1, 1, 2)", "INSERT INTO u VALUES (2, 1, 2)"),
            duplicate("INSERT INTO u VALUES (1, 1, 2)", "UPDATE u SET a = 1, b = 2 WHERE id = 8"),
            pass("INSERT INTO u VALUES (1, 1, 2)", "INSERT INTO u VALUES (2, 2, 1)"),
            pass("INSERT INTO u VALUES (1, 1, NULL)", "INSERT INTO u VALUES (2, 1, NULL)"),
            duplicate("INSERT INTO u (id, email) VALUES (1, 'A@x')", "INSERT INTO u (id, email) VALUES (2, 'a@X')"),
            duplicate("UPDATE u SET live = true, note = 'a' WHERE id = 8", "UPDATE u SET live = true WHERE id = 9"),
            pass("UPDATE u SET live = true WHERE id = 8", "INSERT INTO u (id, seat, live) VALUES (1, 5, false)"),
            Pair::Deferred(["INSERT INTO u (id, late) VALUES (1, 7)", "INSERT INTO u (id, late) VALUES (2, 7)"], "23505"),
            clash(
                "INSERT INTO u VALUES (1, 1, 2) ON CONFLICT (a, b) DO NOTHING",
                "INSERT INTO u VALUES (2, 1, 2) ON CONFLICT (a, b) DO UPDATE SET note = 'again'",
            ),
            clash(
                "INSERT INTO u VALUES (8) ON CONFLICT (id) DO UPDATE SET note = 'upsert'",
                "MERGE INTO u USING (VALUES (8)) v (id) ON u.id = v.id WHEN MATCHED THEN UPDATE SET a = 1",
            ),
        ],
    );
    track.race(
        "CREATE TABLE n (a int, b int, UNIQUE NULLS NOT DISTINCT (a, b))",
        "DELETE FROM n",
        &[
            duplicate("INSERT INTO n VALUES (1, NULL)", "INSERT INTO n VALUES (1, NULL)"),
            pass("INSERT INTO n VALUES (1, NULL)", "INSERT INTO n VALUES (NULL, 1)"),
        ],
    );
    track.race(
        "CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
         CREATE TABLE p_low PARTITION OF p FOR VALUES FROM (0) TO (10);
         CREATE TABLE p_high PARTITION OF p DEFAULT",
        "DELETE FROM p; INSERT INTO p VALUES (1, 0)",
        &[
            duplicate("UPDATE p SET id = 11 WHERE id = 1", "INSERT INTO p_high VALUES (11)"),
            clash("UPDATE p SET id = 11 WHERE id = 1", "UPDATE p_low SET v = 1"),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn values_that_are_equal_but_not_identical() {
    let track = Track::new();
    track.first.run(
        "CREATE TYPE class AS ENUM ('first', 'second');
         CREATE TYPE fare AS (class class, price numeric);
         CREATE TYPE classes AS RANGE (subtype = class);
         CREATE DOMAIN price AS numeric;
         CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
    );
    // A type, two spellings of one value, and another value unless the type has no hash.
    let types = [
        ("numeric", "1.0", "1.00", Some("2")),
        ("float8", "0", "-0", Some("1")),
        ("interval", "1 day", "24 hours", Some("1 hour")),
        ("bpchar", "a", "a  ", Some("b")),
        ("citext", "Ann", "aNN", Some("bob")),
        ("text COLLATE caseless", "Ann", "aNN", Some("bob")),
        ("jsonb", "[1.0]", "[1.00]", Some("[2]")),
        ("class", "first", "first", Some("second")),
        ("class[]", "{first}", "{first}", Some("{second}")),
        ("price[]", "{1.0}", "{1.00}", Some("[2:2]={1.0}")),
        ("fare", "(first,1.0)", "(first,1.00)", Some("(second,1.0)")),
        ("classes", "[first,second]", "[first,second]", Some("[first,second)")),
        ("nummultirange", "{[1.0,2)}", "{[1,2.0)}", Some("{[1,3)}")),
        ("tsvector", "a b", "b a", None),
    ];
    for (number, (of_type, one, same, other)) in types.into_iter().enumerate() {
        let insert = |value| &*format!("INSERT INTO e{number} VALUES ('{value}')").leak();
        let mut pairs = vec![duplicate(insert(one), insert(same))];
        pairs.extend(other.map(|other| pass(insert(one), insert(other))));
        let schema = format!("CREATE TABLE e{number} (v {of_type} PRIMARY KEY)");
        track.race(&schema, &format!("DELETE FROM e{number}"), &pairs);
    }
    track.group.assert_identical();
}

#[test]
fn foreign_keys() {
    let track = Track::new();
    let orphan = |child, parent| violate("23503", child, parent);
    track.race(
        "CREATE TABLE train (id int PRIMARY KEY, code int UNIQUE, name text);
         CREATE TABLE ticket (train bigint REFERENCES train);
         CREATE TABLE coded (code int REFERENCES train (code));
         CREATE TABLE deferred (train int REFERENCES train DEFERRABLE INITIALLY DEFERRED);
         CREATE TABLE cascaded (train int REFERENCES train ON DELETE CASCADE ON UPDATE CASCADE, v int)",
        "DELETE FROM ticket; DELETE FROM coded; DELETE FROM deferred; DELETE FROM train;
         INSERT INTO train VALUES (1, 10), (2, 20); INSERT INTO ticket VALUES (2);
         INSERT INTO cascaded VALUES (1)",
        &[
            orphan("INSERT INTO ticket VALUES (1)", "DELETE FROM train WHERE id = 1"),
            orphan("UPDATE ticket SET train = 1", "UPDATE train SET id = 3 WHERE id = 1"),
            orphan("INSERT INTO coded VALUES (10)", "UPDATE train SET code = 11 WHERE id = 1"),
            Pair::Clash([
                ("INSERT INTO cascaded VALUES (1, 1)", Some("23503")),
                ("DELETE FROM train WHERE id = 1", None),
            ]),
            clash("UPDATE cascaded SET v = 1", "UPDATE train SET id = 3 WHERE id = 1"),
            Pair::Deferred(["INSERT INTO deferred VALUES (1)", "DELETE FROM train WHERE id = 1"], "23503"),
            pass("INSERT INTO ticket VALUES (1)", "INSERT INTO ticket VALUES (1)"),
            pass("INSERT INTO ticket VALUES (1)", "UPDATE train SET name = 'Flyer' WHERE id = 1"),
            pass("INSERT INTO ticket VALUES (2)", "DELETE FROM train WHERE id = 1"),
        ],
    );
    track.race(
        "CREATE TABLE keyless (code int UNIQUE, name text);
         CREATE TABLE under (code int REFERENCES keyless (code));
         CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY HASH (id);
         CREATE TABLE parted_0 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE parted_1 PARTITION OF parted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         CREATE TABLE beneath (id int REFERENCES parted)",
        "DELETE FROM under; DELETE FROM keyless; DELETE FROM beneath; DELETE FROM parted;
         INSERT INTO keyless VALUES (1); INSERT INTO parted VALUES (1)",
        &[
            orphan("INSERT INTO under VALUES (1)", "DELETE FROM keyless"),
            pass("INSERT INTO under VALUES (1)", "UPDATE keyless SET name = 'Flyer'"),
            orphan("INSERT INTO beneath VALUES (1)", "DELETE FROM parted"),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn exclusion_constraints() {
    let track = Track::new();
    let overlap = |one, other| violate("23P01", one, other);
    track.race(
        "CREATE TABLE leg (seat int, stops int4range, void bool,
                           EXCLUDE USING gist (seat WITH =, stops WITH &&) WHERE (void IS NULL));
         CREATE TABLE closure (days int4range, EXCLUDE USING gist (days WITH &&))",
        "DELETE FROM leg; DELETE FROM closure; INSERT INTO leg VALUES (1, '[8,9)')",
        &[
            overlap("INSERT INTO leg VALUES (1, '[1,4)')", "INSERT INTO leg VALUES (1, '[3,6)')"),
            overlap(
                "INSERT INTO leg VALUES (1, '[1,4)')",
                "UPDATE leg SET stops = '[3,9)' WHERE stops @> 8",
            ),
            pass("INSERT INTO leg VALUES (1, '[1,4)')", "INSERT INTO leg VALUES (2, '[1,4)')"),
            pass(
                "INSERT INTO leg VALUES (1, '[1,4)')",
                "INSERT INTO leg VALUES (1, '[1,4)', true)",
            ),
            overlap("INSERT INTO closure VALUES ('[1,4)')", "INSERT INTO closure VALUES ('[3,6)')"),
            pass("INSERT INTO leg VALUES (1, '[1,4)')", "INSERT INTO leg VALUES (1, '[4,6)')"),
            pass("INSERT INTO closure VALUES ('[1,4)')", "INSERT INTO closure VALUES ('[4,6)')"),
            // A bulk load claims only the seat.
            overlap(
                "INSERT INTO leg SELECT generate_series(1, 300), '[1,4)'",
                "INSERT INTO leg VALUES (7, '[3,6)')",
            ),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn row_locks() {
    let track = Track::new();
    let update = "UPDATE seat SET buyer = 'ann' WHERE id = 1";
    track.race(
        "CREATE TABLE seat (id int PRIMARY KEY, buyer text); CREATE TABLE twin (v int);
         CREATE TABLE coach (id int PRIMARY KEY); INSERT INTO coach VALUES (1);
         CREATE TABLE ticket (coach int REFERENCES coach);
         CREATE VIEW held AS SELECT * FROM seat FOR UPDATE;
         CREATE FUNCTION hold(int) RETURNS void LANGUAGE plpgsql
         AS 'BEGIN PERFORM FROM seat WHERE id = $1 FOR UPDATE; END'",
        "DELETE FROM seat; DELETE FROM twin; INSERT INTO seat VALUES (1), (2); INSERT INTO twin VALUES (1), (2)",
        &[
            clash("SELECT FROM seat WHERE id = 1 FOR UPDATE", update),
            clash("SELECT FROM seat WHERE id = 1 FOR SHARE", update),
            clash("SELECT FROM seat FOR NO KEY UPDATE", update),
            clash("SELECT FROM coach FOR UPDATE", "INSERT INTO ticket VALUES (1)"),
            clash("SELECT FROM seat FOR KEY SHARE", "DELETE FROM seat WHERE id = 1"),
            clash("SELECT hold(1)", update),
            clash("SELECT FROM held WHERE id = 1", update),
            clash("SELECT (SELECT id FROM seat WHERE id = v FOR UPDATE) FROM twin", update),
            clash("WITH next AS (SELECT id FROM seat ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1) TABLE next", update),
            clash("WITH w AS (INSERT INTO twin SELECT id FROM seat FOR SHARE) SELECT", update),
            clash("DECLARE c CURSOR FOR SELECT FROM seat ORDER BY id FOR UPDATE; FETCH c", update),
            clash("UPDATE seat SET buyer = buyer", update),
            clash("SELECT FROM twin WHERE v = 1 FOR UPDATE", "DELETE FROM twin WHERE v = 1"),
            clash("UPDATE twin SET v = 3 WHERE v = 1", "UPDATE twin SET v = 4 WHERE v = 1"),
            pass("INSERT INTO twin VALUES (1)", "INSERT INTO twin VALUES (1)"),
            pass("SELECT FROM seat FOR SHARE", "SELECT FROM seat FOR SHARE"),
            pass("SELECT FROM seat FOR KEY SHARE", update),
            pass("SELECT FROM seat WHERE id = 2 FOR UPDATE", update),
            pass("SELECT FROM seat, twin FOR UPDATE OF twin", update),
            pass("SAVEPOINT s; SELECT FROM seat FOR UPDATE; ROLLBACK TO s; DELETE FROM twin", update),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn rows_that_are_locked_and_left_unchanged() {
    let track = Track::new();
    let close = "UPDATE train SET open = false WHERE id = 1";
    let upsert =
        "INSERT INTO train VALUES (1) ON CONFLICT (id) DO UPDATE SET open = true WHERE false";
    let merge = |action| {
        &*format!(
            "MERGE INTO train t USING (VALUES (1)) v (id) ON t.id = v.id WHEN MATCHED THEN {action}"
        )
        .leak()
    };
    let book = "INSERT INTO ticket VALUES (1)";
    track.race(
        "CREATE TABLE train (id int PRIMARY KEY, open bool) PARTITION BY LIST (id);
         CREATE TABLE any_train PARTITION OF train DEFAULT;
         CREATE TABLE ticket (train int REFERENCES train);
         CREATE VIEW timetable AS TABLE train;
         CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER kept BEFORE DELETE ON train FOR EACH ROW EXECUTE FUNCTION skip();
         CREATE TRIGGER same BEFORE UPDATE ON train FOR EACH ROW
         EXECUTE FUNCTION suppress_redundant_updates_trigger();
         INSERT INTO train VALUES (1, true), (2, true)",
        "UPDATE train SET open = true",
        &[
            clash(upsert, close),
            clash("UPDATE train SET open = open WHERE id = 1", close),
            clash("UPDATE timetable SET open = open WHERE id = 1", close),
            clash("DELETE FROM train WHERE id = 1", close),
            clash(merge("UPDATE SET open = t.open"), close),
            clash(merge("DELETE"), close),
            // Each lock is as strong as PostgreSQL's, and no stronger.
            clash("DELETE FROM train WHERE id = 1", book),
            pass(upsert, book),
            pass("UPDATE train SET open = open WHERE id = 2", close),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn foreign_keys_with_actions_collations_and_rows_that_change_partition() {
    let track = Track::new();
    let orphan = |child, parent| violate("23503", child, parent);
    let cleared = |child, parent| Pair::Clash([(child, Some("23503")), (parent, None)]);
    // From 18 on, PostgreSQL wants a nondeterministic collation on both sides of a foreign key.
    let [one, other] =
        if postgres_major() < 18 { ["\"C\"", "\"default\""] } else { ["caseless"; 2] };
    let restricted = if postgres_major() < 18 { "23503" } else { "23001" };
    track.race(
        &format!("CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
         CREATE TABLE line (name text COLLATE caseless PRIMARY KEY, length numeric UNIQUE);
         CREATE TABLE nulled (line varchar COLLATE {one} REFERENCES line ON DELETE SET NULL);
         CREATE TABLE reset (line text COLLATE {other} DEFAULT 'spare' REFERENCES line ON UPDATE SET DEFAULT);
         CREATE TABLE strict (length int REFERENCES line (length) ON DELETE RESTRICT);
         CREATE TABLE day (id int PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE early PARTITION OF day FOR VALUES FROM (0) TO (10);
         CREATE TABLE late PARTITION OF day DEFAULT;
         CREATE TABLE trip (day int REFERENCES day, sold bool) PARTITION BY LIST (sold);
         CREATE TABLE sold PARTITION OF trip FOR VALUES IN (true);
         CREATE TABLE unsold PARTITION OF trip DEFAULT"),
        "DELETE FROM nulled; DELETE FROM reset; DELETE FROM strict; DELETE FROM line;
         DELETE FROM trip; DELETE FROM day; INSERT INTO line VALUES ('North', 5.0), ('spare', 1);
         INSERT INTO day VALUES (1), (2); INSERT INTO trip VALUES (2, false)",
        &[
            cleared("INSERT INTO nulled VALUES ('NORTH')", "DELETE FROM line WHERE length = 5"),
            cleared("INSERT INTO reset VALUES ('north')", "UPDATE line SET name = 'South' WHERE length = 5"),
            Pair::Clash([("INSERT INTO strict VALUES (5)", Some("23503")), ("DELETE FROM line WHERE length = 5", Some(restricted))]),
            orphan("INSERT INTO trip VALUES (1)", "UPDATE day SET id = 11 WHERE id = 1"),
            orphan("UPDATE trip SET day = 1, sold = true", "DELETE FROM day WHERE id = 1"),
            pass("UPDATE trip SET sold = true", "DELETE FROM day WHERE id = 1"),
        ],
    );
    track.group.assert_identical();
}

#[test]
fn keys_without_overlaps_and_foreign_keys_over_periods() {
    if postgres_major() < 18 {
        return;
    }
    let track = Track::new();
    track.race(
        "CREATE TABLE price (id int, valid int4range, pence int, PRIMARY KEY (id, valid WITHOUT OVERLAPS));
         CREATE TABLE sale (id int, valid int4range, FOREIGN KEY (id, PERIOD valid) REFERENCES price)",
        "DELETE FROM sale; DELETE FROM price; INSERT INTO price VALUES (1, '[0,10)'), (1, '[10,20)'), (1, '[900,910)')",
        &[
            violate("23P01", "INSERT INTO price VALUES (1, '[30,40)')", "INSERT INTO price VALUES (1, '[39,50)')"),
            violate("23P01", "INSERT INTO price VALUES (1, '[30,40)')", "UPDATE price SET valid = '[10,31)' WHERE valid @> 10"),
            pass("INSERT INTO price VALUES (1, '[30,40)')", "INSERT INTO price VALUES (2, '[30,40)')"),
            pass("UPDATE price SET pence = 1 WHERE valid @> 0", "UPDATE price SET pence = 2 WHERE valid @> 900"),
            clash("UPDATE price SET pence = 1 WHERE valid @> 0", "UPDATE price SET pence = 2 WHERE valid @> 9"),
            pass("INSERT INTO sale VALUES (1, '[5,15)')", "UPDATE price SET pence = 1 WHERE valid @> 10"),
            violate("23503", "INSERT INTO sale VALUES (1, '[5,15)')", "DELETE FROM price WHERE valid @> 10"),
            violate("23503", "INSERT INTO sale VALUES (1, '[5,15)')", "UPDATE price SET valid = '[0,9)' WHERE valid @> 0"),
        ],
    );
    track.group.assert_identical();
}
