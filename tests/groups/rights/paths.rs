//! Index keys whose functions mean something else under another search path.

use interlock_tests::{Group, Pending, Session, wait_until};

use super::{PARTNER, partner};

/// Without `extensions` on the path, `=` compares two values of `citext` as text. In a client's
/// session the function waits for as long as anybody uses the gate that is named for its argument.
pub const BOOKING: &str = "
    CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
    CREATE FUNCTION is_sold(state extensions.citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN
        IF session_user::text <> 'interlock_system' THEN
            WHILE EXISTS (SELECT FROM pg_locks WHERE relation = to_regclass('gate_' || state::text))
            LOOP PERFORM pg_sleep(0.01); END LOOP;
        END IF;
        RETURN state = 'sold'::extensions.citext;
    END $$;
    CREATE TABLE gate_free (); CREATE TABLE gate_sold ();
    CREATE TABLE booking (seat int, state extensions.citext); INSERT INTO booking VALUES (9, 'free')";

/// Sends `create`, and sells seat 1 while that reads the table for the first time.
pub fn sell_during(group: &Group, changer: &Session, create: &str) -> Pending {
    let (keeper, watcher) = (group.synchronized(1), group.superuser(1));
    keeper.run("BEGIN; TABLE gate_free");
    changer.run("SET search_path = public, extensions");
    let created = changer.send(create);
    let sleepers =
        "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '^CREATE'";
    wait_until("it reads the table", || !watcher.run(sleepers).is_empty());
    group.run("INSERT INTO booking VALUES (1, 'SOLD')");
    keeper.run("ROLLBACK");
    created
}

#[test]
fn a_row_that_commits_as_a_concurrent_build_begins_is_not_left_out_of_the_index() {
    let group = Group::start(1);
    group.run(BOOKING);
    let changer = group.synchronized(1);
    for kind in ["INDEX", "UNIQUE INDEX"] {
        let create = format!("CREATE {kind} CONCURRENTLY ON booking (seat) WHERE is_sold(state)");
        assert_eq!(sell_during(&group, &changer, &create).wait().unwrap_err().code, "0A000");
        let valid = "SELECT FROM pg_index WHERE indrelid = 'booking'::regclass AND indisvalid";
        assert!(changer.run(valid).is_empty(), "{kind}");
        changer.run("DELETE FROM booking WHERE seat = 1");
    }
}

/// Members have the table's schema on their path, and this client has not.
#[test]
fn a_concurrent_build_does_not_go_by_a_function_that_only_members_find() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION base() RETURNS int IMMUTABLE RETURN 10;
         CREATE SCHEMA agency; CREATE FUNCTION agency.base() RETURNS int IMMUTABLE RETURN 1000;
         CREATE FUNCTION place(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN n + base(); END';
         CREATE TABLE agency.seat AS SELECT 1 n",
    );
    let (changer, index) = (group.synchronized(1), "INDEX CONCURRENTLY ON agency.seat (place(n))");
    changer.fails(&format!("CREATE UNIQUE {index}"), "0A000");
    changer.fails(&format!("CREATE {index}"), "0A000");
    changer.run("DROP FUNCTION agency.base");
    changer.run(&format!("CREATE UNIQUE {index}"));
    changer.fails("INSERT INTO agency.seat VALUES (1)", "23505");
}

/// The caller may create things in `extensions`, so its commit leaves that schema out.
#[test]
fn a_definer_or_a_cascade_stores_no_row_under_another_key_than_it_checked() {
    let group = Group::start(1);
    group.run(BOOKING);
    group.run(&format!(
        "{PARTNER}; GRANT ALL ON SCHEMA extensions TO partner;
         CREATE TABLE state (name extensions.citext PRIMARY KEY);
         INSERT INTO state VALUES ('free'), ('held'); GRANT ALL ON state TO partner;
         CREATE TABLE hold (seat int, state extensions.citext REFERENCES state ON UPDATE CASCADE);
         INSERT INTO hold VALUES (1, 'held'), (1, 'held');
         CREATE UNIQUE INDEX ON booking (seat) WHERE is_sold(state);
         CREATE INDEX ON hold (seat) WHERE is_sold(state);
         CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             SET search_path = public, extensions AS 'BEGIN EXECUTE sql; END'"
    ));
    let kiosk = partner(&group, 1);
    kiosk.run("SET search_path = public, extensions");
    for sql in [
        "SELECT run($$INSERT INTO booking VALUES (1, 'SOLD')$$)",
        "SELECT run($$INSERT INTO booking VALUES (1, 'SOLD') ON CONFLICT DO NOTHING$$)",
        "SELECT run($$UPDATE booking SET state = 'SOLD'$$)",
        "UPDATE state SET name = 'SOLD' WHERE name = 'held'",
    ] {
        kiosk.fails(sql, "0A000");
    }
    let sale = "SELECT run($$INSERT INTO booking VALUES (1, 'sold')$$)";
    kiosk.run(sale);
    kiosk.fails(sale, "23505");
}

#[test]
fn ordinary_uses_of_extensions_in_a_schema_of_their_own_are_not_refused() {
    let group = Group::start(1);
    group.run(&format!("{PARTNER}; CREATE SCHEMA extensions; CREATE SCHEMA app"));
    let clerk = group.synchronized(1);
    for name in ["citext", "pg_trgm", "unaccent", "cube", "hstore", "ltree"] {
        clerk.run(&format!("CREATE EXTENSION {name} SCHEMA extensions"));
    }
    clerk.run("SET search_path = app, public, extensions");
    clerk.run(
        "CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql
             AS $$ SELECT extensions.unaccent('extensions.unaccent', $1) $$;
         CREATE TABLE stop (id int, name text, mail citext, tags hstore, line ltree);
         CREATE FUNCTION add(n int) RETURNS void SECURITY DEFINER SET search_path FROM CURRENT
             LANGUAGE sql AS $$ INSERT INTO stop VALUES (n, repeat('Zürich ' || n, 99), 'A' || n, 'a=>1', 'a.b') $$;
         GRANT ALL ON SCHEMA app, extensions TO partner; SELECT add(0)",
    );
    let kiosk = partner(&group, 1);
    let keys = [
        "USING gin (plain(name) gin_trgm_ops)",
        "((plain(name)::citext)) WHERE mail <> 'none'",
        "USING gist (cube(id, id + 1), subpath(line, 0, 1))",
        "USING gin (akeys(tags), to_tsvector('simple', plain(name)))",
        "((tags -> 'a'), strpos(mail, 'a'))",
    ];
    for (key, n) in keys.into_iter().zip(1..) {
        clerk.run(&format!("CREATE INDEX CONCURRENTLY ON stop {key}"));
        clerk.run(&format!("SELECT add({n}); UPDATE stop SET id = id + 100"));
        kiosk.run(&format!("SELECT app.add(-{n})"));
    }
    clerk.run("CREATE UNIQUE INDEX CONCURRENTLY ON stop (plain(name)) WHERE mail <> 'none'");
    clerk.run("ALTER TABLE stop ADD number serial");
    kiosk.fails("SELECT app.add(1)", "23505");
}
