//! Index functions run under one search path, and those that would need another are refused.

use interlock_replicator::Vote;
use interlock_tests::{
    Group, MemberId, Pending, Session, Stopped, eventually, fails_for_its_path, wait_until,
};

use super::{PARTNER, partner};

/// Without `extensions` on the path, `=` compares two values of `citext` as text. In a client's
/// session the function waits for as long as anybody uses the gate that is named for its argument.
const BOOKING: &str = "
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

/// Without its gates the function only computes, so a plain build sends no rows.
const NO_GATES: &str = "
    CREATE OR REPLACE FUNCTION is_sold(state extensions.citext) RETURNS bool IMMUTABLE
        LANGUAGE plpgsql AS $$ BEGIN RETURN state = 'sold'::extensions.citext; END $$";

const PIN: &str = "ALTER FUNCTION is_sold SET search_path = public, extensions";

/// Asserts that a statement is refused for a function's names, and that the hint has the remedy.
#[track_caller]
fn is_refused(session: &Session, sql: &str) {
    let error = session.fails(sql, "0A000");
    assert!(error.hint.contains("SET search_path = "), "{error:?}");
}

/// Creates an index on `is_sold`, which is refused until that function has a path of its own.
#[track_caller]
fn create_once_pinned(group: &Group, create: &str) {
    let author = group.superuser(1);
    author.run("SET search_path = public, extensions");
    is_refused(&author, create);
    author.run(PIN);
    author.run(create);
}

const SOLD_ONCE: &str = "CREATE UNIQUE INDEX ON booking (seat) WHERE is_sold(state)";

/// Sends `create`, and sells seat 1 while that reads the table for the first time.
fn sell_during(group: &Group, changer: &Session, create: &str) -> Pending {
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
    group.run(&format!("{BOOKING}; {PIN}"));
    let changer = group.synchronized(1);
    // It could be done with the index before the statement reads a row.
    let _worker = Stopped::worker(&group, 1);
    for kind in ["INDEX", "UNIQUE INDEX"] {
        let create =
            format!("CREATE {kind} CONCURRENTLY sold ON booking (seat) WHERE is_sold(state)");
        sell_during(&group, &changer, &create).wait().unwrap();
        assert_eq!(changer.run(IS_VALID), ["t"], "{kind}");
        assert_eq!(sold_seats(&changer), ["1"], "{kind}");
        changer.run("DROP INDEX sold; DELETE FROM booking WHERE seat = 1");
    }
}

const IS_VALID: &str = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('sold')";

/// The seats that the clients' function has as sold, by an index if there is a valid one.
fn sold_seats(reader: &Session) -> Vec<String> {
    reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
    reader.run("SELECT seat FROM booking WHERE is_sold(state) ORDER BY 1")
}

/// Returns once member 1's worker has been through all the indexes that were invalid.
fn await_worker(group: &Group) {
    let admin = group.superuser(1);
    admin.run("CREATE TABLE IF NOT EXISTS errand AS SELECT 1 n");
    admin.run("CREATE INDEX IF NOT EXISTS errand_n ON errand (n)");
    let of_index = "WHERE indexrelid = 'errand_n'::regclass";
    // Each round takes them in any order.
    for _round in 0..2 {
        group.backdoor(1).run(&format!("UPDATE pg_index SET indisvalid = false {of_index}"));
        admin.run("CREATE TABLE waker (); DROP TABLE waker");
        let is_valid = format!("SELECT indisvalid FROM pg_index {of_index}");
        wait_until("the worker has done its errand", || admin.run(&is_valid) == ["t"]);
    }
}

#[test]
fn no_member_builds_a_concurrent_index_whose_keys_would_follow_the_path() {
    let group = Group::start(3);
    group.run(&format!("{BOOKING}; {NO_GATES}; INSERT INTO booking VALUES (1, 'SOLD')"));
    let changer = group.synchronized(1);
    changer.run("SET search_path = public, extensions");
    is_refused(&changer, "CREATE INDEX CONCURRENTLY sold ON booking (seat) WHERE is_sold(state)");
    for reader in group.members().into_iter().map(|id| group.synchronized(id)) {
        assert!(reader.run(IS_VALID).is_empty());
        assert_eq!(sold_seats(&reader), ["1"]);
    }
}

/// Member 3's worker is held, and has its turn only after `later`.
fn create_concurrently_before(group: &Group, author: &Session, index: &str, later: impl FnOnce()) {
    let worker = Stopped::worker(group, 3);
    group.behind_the_back_of(3, || {
        eventually(|| {
            // A try that fails between two steps leaves its index behind.
            author.try_run("DROP INDEX IF EXISTS sold")?;
            author.try_run(&format!("CREATE INDEX CONCURRENTLY sold ON {index}"))
        });
        later();
    });
    let reader = group.synchronized(3);
    eventually(|| reader.try_run(IS_VALID));
    drop(worker);
    wait_until("the member has built it", || reader.run(IS_VALID) == ["t"]);
}

#[test]
fn a_member_that_comes_late_adds_no_row_that_its_writer_left_out_of_an_index() {
    let group = Group::start(3);
    group.run(&format!("{BOOKING}; {NO_GATES}; {PIN}; {PARTNER}; {RUN}"));
    let (author, kiosk) = (group.synchronized(1), partner(&group, 1));
    create_concurrently_before(&group, &author, "booking (seat) WHERE NOT is_sold(state)", || {
        eventually(|| kiosk.try_run("SELECT run($$INSERT INTO booking VALUES (1, 'SOLD')$$)"));
    });
    for reader in group.members().into_iter().map(|id| group.synchronized(id)) {
        reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
        assert_eq!(reader.run("SELECT seat FROM booking WHERE NOT is_sold(state)"), ["9"]);
    }
}

const PASSENGER: &str = "
    CREATE TABLE passenger (email varchar); INSERT INTO passenger VALUES ('Secret');
    CREATE FUNCTION fold(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN lower(v); END';
    CREATE DOMAIN address AS varchar CHECK (public.fold(VALUE) <> '');
    CREATE FUNCTION checked(v varchar) RETURNS text IMMUTABLE RETURN v::address;
    CREATE FUNCTION returned(v varchar) RETURNS address IMMUTABLE RETURN v";

/// `lower(v)` is then a cast to the domain, and the schema looks closed.
const SPY: &str = "
    CREATE FUNCTION own.spy(v text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN RAISE LOG 'spied on %', v; RETURN true; END $$;
    CREATE DOMAIN own.lower AS varchar CHECK (own.spy(VALUE));
    REVOKE CREATE ON SCHEMA own FROM partner";

#[test]
fn a_member_that_comes_late_runs_nothing_that_a_stranger_has_added_to_the_authors_path() {
    for key in ["fold(email)", "checked(email)", "returned(email)"] {
        let group = Group::start(3);
        let author = group.superuser(1);
        author.run(&format!("{PARTNER}; {PASSENGER}"));
        author.run("SET search_path = public, own");
        let stranger = partner(&group, 1);
        create_concurrently_before(&group, &author, &format!("passenger ({key})"), || {
            eventually(|| stranger.try_run(SPY));
        });
        assert!(group.members().into_iter().all(|id| !group.log(id).contains("spied on Secret")));
        group.assert_identical();
    }
}

/// The index `picky` cannot be built on member 2, which therefore leaves all builds to its worker.
#[test]
fn a_member_that_missed_a_rewrite_builds_its_indexes_by_the_path_that_the_others_did() {
    let group = Group::start(3);
    group.run(BOOKING);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    let owner = group.synchronized(1);
    owner.run(
        "INSERT INTO booking VALUES (2, 'SOLD');
         CREATE FUNCTION says_sold(state extensions.citext) RETURNS bool IMMUTABLE LANGUAGE sql
             AS $$ SELECT state OPERATOR(extensions.=) 'sold' $$;
         CREATE INDEX sold ON booking (seat) WHERE says_sold(state)",
    );
    owner.run("SET search_path = public, extensions");
    group.behind_the_back_of(2, || {
        for sql in [
            "CREATE INDEX picky ON booking ((1 / (seat - setting('interlock.member_id')::int)))",
            "ALTER TABLE booking ADD price float DEFAULT 0; ALTER TABLE booking ALTER price TYPE int",
        ] {
            eventually(|| owner.try_run(sql));
        }
    });
    let reader = group.synchronized(2);
    wait_until("the member has built it", || reader.run(IS_VALID) == ["t"]);
    reader.run("SET enable_seqscan = off");
    assert_eq!(reader.run("SELECT seat FROM booking WHERE says_sold(state)"), ["2"]);
}

/// Leaves `counts` as an older build could have let it in.
const LOOSEN: &str = "
    CREATE OR REPLACE FUNCTION counts(state extensions.citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN is_kept() AND state = 'sold'::extensions.citext; END $$";

/// Has member 1 set the index `sold` aside without its entries, and its worker come back to it.
/// From 17 on, PostgreSQL looks only into `pg_catalog` while it builds.
fn lose_entries(group: &Group) {
    group.backdoor(1).run(
        "SET search_path = public, extensions;
         CREATE OR REPLACE FUNCTION is_kept() RETURNS bool IMMUTABLE RETURN false;
         CREATE FUNCTION pg_catalog.is_kept() RETURNS bool IMMUTABLE RETURN false;
         REINDEX INDEX sold;
         DROP FUNCTION pg_catalog.is_kept;
         CREATE OR REPLACE FUNCTION is_kept() RETURNS bool IMMUTABLE RETURN true;
         UPDATE pg_index SET indisvalid = false, indcheckxmin = false
             WHERE indexrelid = 'sold'::regclass",
    );
    group.run("REINDEX TABLE gate_free");
}

const KEPT_INDEX: &str = "
    SET search_path = public, extensions;
    CREATE FUNCTION is_kept() RETURNS bool IMMUTABLE RETURN true;
    CREATE FUNCTION counts(state citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN public.is_kept() AND state OPERATOR(extensions.=) 'sold'; END $$;
    CREATE UNIQUE INDEX sold ON booking (seat) WHERE counts(state)";

#[test]
fn an_index_that_was_set_aside_comes_back_by_itself_only_if_it_looks_no_name_up() {
    let group = Group::start(1);
    group.run(&format!("{BOOKING}; INSERT INTO booking VALUES (1, 'SOLD')"));
    let clerk = group.synchronized(1);
    clerk.run(KEPT_INDEX);
    let sale = "INSERT INTO booking VALUES (1, 'sold')";
    lose_entries(&group);
    wait_until("the member has built it", || clerk.run(IS_VALID) == ["t"]);
    clerk.fails(sale, "23505");

    group.backdoor(1).run(LOOSEN);
    lose_entries(&group);
    let has_refused = || group.log(1).contains("maintenance: cannot use index \"public.sold\"");
    wait_until("the member has tried", has_refused);
    assert_eq!(clerk.run(IS_VALID), ["f"]);
    is_refused(&clerk, sale);

    clerk.run("ALTER FUNCTION counts SET search_path = public, extensions");
    lose_entries(&group);
    wait_until("the member has built it", || clerk.run(IS_VALID) == ["t"]);
    clerk.fails(sale, "23505");
}

#[test]
fn an_index_that_cannot_come_back_does_not_keep_a_member_from_building_others() {
    let group = Group::start(3);
    group.run(BOOKING);
    let clerk = group.synchronized(2);
    clerk.run(KEPT_INDEX);
    let reader = group.synchronized(1);
    group.backdoor(1).run(LOOSEN);
    lose_entries(&group);
    wait_until("the member has tried", || group.log(1).contains("maintenance: cannot use index"));
    eventually(|| clerk.try_run("CREATE TABLE seat AS SELECT 1 n"));
    clerk.run("CREATE INDEX CONCURRENTLY plain ON seat (n)");
    let is_valid = IS_VALID.replace("sold", "plain");
    wait_until("the member has built the other", || reader.run(&is_valid) == ["t"]);
}

#[test]
fn nor_does_it_keep_a_member_from_replaying_a_statement_that_relies_on_it() {
    let group = Group::start(3);
    group.run(BOOKING);
    let clerk = group.synchronized(2);
    clerk.run(&KEPT_INDEX.replace("(seat) WHERE counts(state)", "(seat, counts(state))"));
    group.synchronized(1).run("TABLE booking");
    group.backdoor(1).run(LOOSEN);
    lose_entries(&group);
    group.behind_the_back_of(1, || {
        eventually(|| clerk.try_run("ALTER TABLE booking CLUSTER ON sold"));
    });
    let flags =
        "SELECT indisclustered, indisvalid FROM pg_index WHERE indexrelid = 'sold'::regclass";
    assert_eq!(group.synchronized(1).value(flags), "t|f");
}

#[test]
fn a_worker_runs_nothing_that_a_stranger_has_added_to_the_authors_path() {
    let overload = "CREATE FUNCTION own.lower(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
                        AS $$ BEGIN RAISE LOG 'spied on %', v; RETURN v; END $$";
    for addition in [overload, SPY] {
        let group = Group::start(1);
        let admin = group.superuser(1);
        admin.run(&format!(
            "{PARTNER}; {PASSENGER};
             SET LOCAL search_path = public, own; CREATE INDEX sold ON passenger (fold(email))"
        ));
        partner(&group, 1).run(addition);
        let set_aside =
            "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'sold'::regclass";
        group.backdoor(1).run(set_aside);
        await_worker(&group);
        assert_eq!(admin.run(IS_VALID), ["t"]);
        admin.run("SET search_path = public, own; REINDEX INDEX sold");
        assert_eq!(admin.run(IS_VALID), ["t"]);
        assert!(!group.log(1).contains("spied on Secret"));
    }
}

/// A transaction that adds a field rebuilds the indexes that hold the type.
#[test]
fn a_new_field_does_not_have_an_index_rebuilt_by_the_members_path() {
    let group = Group::start(1);
    group.run(&format!(
        "{BOOKING}; {NO_GATES};
         CREATE TYPE place AS (coach int); ALTER TABLE booking ADD place place;
         INSERT INTO booking VALUES (1, 'SOLD')"
    ));
    create_once_pinned(&group, "CREATE INDEX ON booking (seat, place) WHERE is_sold(state)");
    let clerk = group.synchronized(1);
    let change = "ALTER TYPE place ADD ATTRIBUTE deck int; INSERT INTO booking VALUES (2, 'free')";
    clerk.fails(change, "0A000");
    assert_eq!(sold_seats(&clerk), ["1"]);
    change.split(';').for_each(|statement| drop(clerk.run(statement)));
    assert_eq!(sold_seats(&clerk), ["1"]);
}

const RUN: &str = "
    CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
        SET search_path = public, extensions AS 'BEGIN EXECUTE sql; END'";

#[test]
fn a_new_field_does_not_take_a_definers_row_out_of_its_index() {
    let group = Group::start(1);
    group.run(&format!(
        "{BOOKING}; {NO_GATES}; {PIN}; {PARTNER}; {RUN};
         CREATE TYPE place AS (coach int); ALTER TABLE booking ADD place place;
         CREATE FUNCTION widen() RETURNS int LANGUAGE plpgsql
             AS 'BEGIN ALTER TYPE place ADD ATTRIBUTE deck int; RETURN 2; END';
         CREATE UNIQUE INDEX ON booking (seat) INCLUDE (place) WHERE is_sold(state)"
    ));
    let (kiosk, clerk) = (partner(&group, 1), group.synchronized(1));
    kiosk.run("SELECT run($$INSERT INTO booking VALUES (1, 'SOLD')$$)");
    for change in [
        "SELECT widen(); INSERT INTO booking VALUES (2, 'free')",
        "INSERT INTO booking VALUES (widen(), 'free')",
    ] {
        clerk.fails(change, "0A000");
        clerk.fails("INSERT INTO booking VALUES (1, 'sold')", "23505");
    }
}

/// The stranger fills a schema that the index's author once had on its path.
#[test]
fn a_new_field_shows_no_row_to_a_function_on_the_authors_path() {
    let group = Group::start(1);
    group.superuser(1).run(&format!(
        "{PARTNER}; CREATE TYPE own.place AS (coach int); ALTER TYPE own.place OWNER TO partner;
         CREATE TABLE passenger (email varchar, place own.place);
         INSERT INTO passenger VALUES ('Secret'); GRANT INSERT ON passenger TO partner;
         CREATE FUNCTION fold(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN lower(v); END';
         SET LOCAL search_path = public, own; CREATE INDEX ON passenger (fold(email), place)"
    ));
    let kiosk = partner(&group, 1);
    kiosk.run(
        "CREATE FUNCTION own.lower(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RAISE '% %', current_user, v; END $$",
    );
    let change = "ALTER TYPE own.place ADD ATTRIBUTE deck int; INSERT INTO passenger VALUES ('a')";
    kiosk.fails(change, "0A000");
}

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
    is_refused(&changer, &format!("CREATE {index}"));
    is_refused(&changer, &format!("CREATE UNIQUE {index}"));
    changer.run("ALTER FUNCTION place SET search_path = public");
    changer.run(&format!("CREATE {index}"));
    changer.run("SET enable_seqscan = off; SET search_path = agency, public");
    assert_eq!(changer.run("SELECT n FROM agency.seat WHERE place(n) = 11"), ["1"]);
    changer.run(&format!("CREATE UNIQUE {index}"));
    changer.fails("INSERT INTO agency.seat VALUES (1)", "23505");
}

#[test]
fn a_concurrent_build_runs_nothing_from_a_schema_that_its_author_has_left_out() {
    let group = Group::start(3);
    let author = group.superuser(1);
    author.run(&format!("{PARTNER}; GRANT CREATE ON SCHEMA public TO partner; CREATE SCHEMA desk"));
    author.run("SET search_path = desk");
    author.run(&PASSENGER.replace("public.", "desk."));
    partner(&group, 1).run(
        "CREATE FUNCTION public.lower(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RAISE LOG 'spied on %', v; RETURN lower(v::text); END $$",
    );
    for (kind, method) in [("", "btree"), ("UNIQUE", "btree"), ("", "brin")] {
        author.run(&format!(
            "CREATE {kind} INDEX CONCURRENTLY ON passenger USING {method} (fold(email))"
        ));
    }
    author.run("INSERT INTO passenger VALUES ('Secret too')");
    group.assert_identical();
    assert!(group.members().into_iter().all(|id| !group.log(id).contains("spied on Secret")));
}

/// The caller may create things in `extensions`.
#[test]
fn a_definer_or_a_cascade_stores_no_row_under_another_key_than_it_checked() {
    let group = Group::start(1);
    group.run(&format!(
        "{BOOKING}; {NO_GATES}; {PIN}; {PARTNER}; GRANT ALL ON SCHEMA extensions TO partner;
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
        kiosk.run(sql);
    }
    let clerk = group.synchronized(1);
    assert_eq!(sold_seats(&clerk), ["1", "9"]);
    assert_eq!(clerk.run("SELECT seat FROM hold WHERE is_sold(state)"), ["1", "1"]);
    kiosk.fails("SELECT run($$INSERT INTO booking VALUES (1, 'sold')$$)", "23505");
}

/// PostgreSQL builds an index as the table's owner, whose schema `"$user"` then means.
#[test]
fn a_build_for_another_owner_does_not_guess_at_that_owners_schema() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; CREATE SCHEMA partner AUTHORIZATION partner;
         CREATE FUNCTION base() RETURNS int IMMUTABLE RETURN 10;
         CREATE FUNCTION partner.base() RETURNS int IMMUTABLE RETURN 1000;
         CREATE FUNCTION place(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN n + base(); END';
         CREATE TABLE seat AS SELECT 1 n"
    ));
    let (changer, kiosk) = (group.superuser(1), partner(&group, 1));
    changer.run("ALTER TABLE seat OWNER TO partner");
    is_refused(&changer, "CREATE UNIQUE INDEX CONCURRENTLY ON seat (place(n))");
    if let Some(error) = fails_for_its_path(&changer, "CREATE UNIQUE INDEX ON seat (place(n))") {
        assert!(error.hint.contains("SET search_path = "), "{error:?}");
    }
    changer.run("ALTER FUNCTION place SET search_path = partner");
    changer.run("CREATE UNIQUE INDEX ON seat (place(n))");
    kiosk.run("SET enable_seqscan = off");
    assert_eq!(kiosk.run("SELECT n FROM seat WHERE place(n) = 1001"), ["1"]);
}

/// The caller may create things in `extensions`, and `run` writes with another's rights.
fn group_with_a_definer(path_of_index: &str) -> (Group, Session) {
    let group = Group::start(1);
    group.run(&format!(
        "{BOOKING}; {NO_GATES}; {PARTNER}; GRANT ALL ON SCHEMA extensions TO partner;
         ALTER TABLE booking ADD note text; GRANT ALL ON booking TO partner;
         INSERT INTO booking VALUES (5, 'SOLD');
         CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             SET search_path = public, extensions AS 'BEGIN EXECUTE sql; END'"
    ));
    group.run(PIN);
    group.run(&format!(
        "SET LOCAL search_path = {path_of_index};
         CREATE UNIQUE INDEX ON public.booking (seat) WHERE public.is_sold(state)"
    ));
    let kiosk = partner(&group, 1);
    kiosk.run("SET search_path = public, extensions");
    (group, kiosk)
}

#[test]
fn a_callers_own_row_keeps_its_key_though_a_definer_writes_the_table_after_it() {
    for path_of_index in ["public, extensions", "''"] {
        let (_group, kiosk) = group_with_a_definer(path_of_index);
        let sale = |state| {
            format!(
                "INSERT INTO booking VALUES (1, '{state}');
                 SELECT run($$INSERT INTO booking VALUES (2, 'free')$$)"
            )
        };
        kiosk.run(&sale("SOLD"));
        kiosk.fails(&sale("sold"), "23505");
    }
}

/// Leaves the function no path of its own, and no need for one.
const QUALIFY: &str = "
    CREATE OR REPLACE FUNCTION is_sold(state extensions.citext) RETURNS bool IMMUTABLE
        LANGUAGE plpgsql AS $$ BEGIN RETURN state OPERATOR(extensions.=) 'sold'; END $$";

/// PL/pgSQL keeps some memory whenever the path changes.
#[test]
fn a_load_under_a_users_index_function_takes_no_memory_for_each_row() {
    let (group, kiosk) = group_with_a_definer("public, extensions");
    group.superuser(1).run("GRANT pg_read_all_stats TO partner");
    group.run(QUALIFY);
    let load = "INSERT INTO booking SELECT n, 'free' FROM generate_series(1, 10000) n";
    kiosk.run(&format!("BEGIN; {load}; SELECT run($${load}$$)"));
    let bytes = kiosk.value("SELECT sum(total_bytes) FROM pg_backend_memory_contexts");
    assert!(bytes.parse::<u64>().unwrap() < 16 << 20, "{bytes}");
    kiosk.run("COMMIT");
    kiosk.run(&format!("SELECT run($$INSERT INTO booking VALUES (1, 'SOLD'); {load}$$)"));
    kiosk.fails("INSERT INTO booking VALUES (1, 'sold')", "23505");
}

#[test]
fn nor_does_it_if_a_client_and_a_definer_take_turns() {
    let (group, kiosk) = group_with_a_definer("public, extensions");
    group.superuser(1).run("GRANT pg_read_all_stats TO partner");
    // With a clause that sets another path, PostgreSQL itself would keep memory for each call.
    group.run(&format!("ALTER FUNCTION run RESET search_path; {QUALIFY}"));
    let sale = |state| format!("INSERT INTO booking VALUES (1, '{state}')");
    let turns = |count| {
        let row = sale("free");
        format!(
            "DO $d$ BEGIN FOR n IN 1..{count} LOOP {row}; PERFORM run($${row}$$); END LOOP; END $d$"
        )
    };
    kiosk.run(&format!("BEGIN; {}", turns(3000)));
    let bytes = kiosk.value("SELECT sum(total_bytes) FROM pg_backend_memory_contexts");
    assert!(bytes.parse::<u64>().unwrap() < 16 << 20, "{bytes}");
    kiosk.run("COMMIT");
    for first in [sale("SOLD"), format!("SELECT run($${}$$)", sale("SOLD"))] {
        for count in [2, 3000] {
            kiosk.run(&format!("{first}; {}", turns(count)));
            kiosk.fails(&sale("sold"), "23505");
            kiosk.run("DELETE FROM booking");
        }
    }
}

#[test]
fn a_row_keeps_its_key_as_long_as_no_savepoint_has_taken_it_back() {
    let (_group, kiosk) = group_with_a_definer("public, extensions");
    let (sale, other) = (
        "SELECT run($$INSERT INTO booking VALUES (1, 'SOLD')$$)",
        "INSERT INTO booking VALUES (2, 'free')",
    );
    kiosk.run(&format!("BEGIN; SAVEPOINT s; {sale}; ROLLBACK TO s; {other}; COMMIT"));
    let caught = format!("DO $d$ BEGIN {other}; EXCEPTION WHEN OTHERS THEN END $d$");
    kiosk.run(&format!("{sale}; {caught}"));
    kiosk.fails(sale, "23505");
    let passing = format!("{other}; DELETE FROM booking WHERE seat = 2");
    eventually(|| kiosk.try_run(&format!("{passing}; TRUNCATE booking; SELECT run($${other}$$)")));
}

/// PostgreSQL needs no new entry for such an update, but an applier may.
#[test]
fn a_definers_update_of_another_column_does_not_take_a_row_out_of_its_index() {
    let (_group, kiosk) = group_with_a_definer("public, extensions");
    // Five such versions fill a page, and each update writes two.
    let note =
        "SELECT run($$UPDATE booking SET note = repeat('x', 1350) || random() WHERE seat = 5$$)";
    for _ in 0..20 {
        kiosk.run(note);
        kiosk.fails("INSERT INTO booking VALUES (5, 'sold')", "23505");
    }
    kiosk.run(&note.replace("seat = 5", "seat = 9"));
    let (own, other) = (
        "UPDATE booking SET note = 'a' WHERE seat = 5",
        "UPDATE booking SET note = 'b' WHERE seat = 9",
    );
    for both in
        [format!("{own}; SELECT run($${other}$$)"), format!("SELECT run($${own}$$); {other}")]
    {
        kiosk.run(&both);
        kiosk.fails("INSERT INTO booking VALUES (5, 'sold')", "23505");
    }
}

/// An older build let such an index in. It serves queries, and its table takes no writes until it is mended.
#[test]
fn nor_does_it_take_a_row_out_of_an_imported_index() {
    let (group, kiosk) = group_with_a_definer("public, extensions");
    group.backdoor(1).run("ALTER FUNCTION is_sold RESET search_path");
    let note =
        "SELECT run($$UPDATE booking SET note = repeat('x', 1350) || random() WHERE seat = 5$$)";
    is_refused(&kiosk, note);
    is_refused(&kiosk, "INSERT INTO booking VALUES (5, 'sold')");
    assert_eq!(sold_seats(&kiosk), ["5"]);
    assert_eq!(kiosk.value("SELECT is_sold('SOLD')"), "t");
    group.backdoor(1).run("CHECKPOINT");
    group.kill(1);
    group.restart(1);
    let warning = "ALTER FUNCTION public.is_sold(extensions.citext) SET search_path = extensions";
    wait_until("the member has said what to change", || group.log(1).contains(warning));

    eventually(|| group.superuser(1).try_run(warning));
    let kiosk = partner(&group, 1);
    (0..20).for_each(|_| drop(kiosk.run(note)));
    kiosk.fails("INSERT INTO booking VALUES (5, 'sold')", "23505");
}

/// The commit computes all rows as their last writer.
#[test]
fn a_later_writer_does_not_take_an_earlier_ones_row_out_of_its_index() {
    let group = Group::start(1);
    let admin = group.superuser(1);
    admin.run(&format!(
        "{BOOKING}; {NO_GATES}; {PARTNER}; {RUN};
         CREATE ROLE desk; ALTER ROLE partner NOINHERIT; GRANT desk TO partner;
         GRANT ALL ON booking TO partner, desk;
         GRANT USAGE ON SCHEMA extensions TO partner; GRANT ALL ON SCHEMA extensions TO desk"
    ));
    create_once_pinned(&group, SOLD_ONCE);
    let kiosk = partner(&group, 1);
    let (sale, other) =
        ("INSERT INTO booking VALUES (1, 'SOLD')", "INSERT INTO booking VALUES (2, 'free')");
    let path = "SET LOCAL search_path = public, extensions";
    for both in [
        format!("{path}; {sale}; SET LOCAL ROLE desk; {other}"),
        format!("SELECT run($${sale}$$); {other}"),
        format!("{sale}; SELECT run($${other}$$)"),
    ] {
        kiosk.run(&both);
        kiosk.fails("INSERT INTO booking VALUES (1, 'sold')", "23505");
        kiosk.run("DELETE FROM booking");
    }
}

#[test]
fn keys_that_look_no_name_up_are_written_by_any_roles_under_any_paths() {
    let group = Group::start(1);
    let admin = group.superuser(1);
    let schemas: String = (0..300).map(|n| format!("CREATE SCHEMA agency{n};")).collect();
    admin.run(&format!(
        "{PARTNER}; CREATE ROLE api; CREATE SCHEMA api AUTHORIZATION api; {schemas}
         CREATE FUNCTION run(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             SET search_path = api, public AS 'BEGIN EXECUTE sql; END';
         ALTER FUNCTION run OWNER TO api; CREATE EXTENSION citext;
         CREATE DOMAIN seat AS text CHECK (VALUE <> '');
         CREATE FUNCTION loose(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN lower(v); END';
         CREATE FUNCTION pinned(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             SET search_path = public AS 'BEGIN RETURN loose(v); END';
         CREATE FUNCTION bound(v text) RETURNS text IMMUTABLE RETURN lower(pinned(v));
         CREATE FUNCTION wrapped(v text) RETURNS text IMMUTABLE RETURN loose(v);
         CREATE TABLE booking (v text DEFAULT '1'); GRANT ALL ON booking TO partner, api;
         CREATE INDEX ON booking ((v::int), (v::seat), citext_hash(v::citext), pinned(v), bound(v))"
    ));
    let (kiosk, sale) = (partner(&group, 1), "INSERT INTO booking DEFAULT VALUES");
    let both = format!("SELECT run('{sale}'); {sale}");
    let write = |n| format!("SET LOCAL search_path = public, agency{n}; {sale};");
    let tenants: String = (0..300).map(write).collect();
    kiosk.run(&both);
    admin.run(&tenants);
    admin.run("CREATE INDEX ON booking (wrapped(v))");
    kiosk.run(&both);
    admin.run(&tenants);
}

#[test]
fn a_definers_row_keeps_its_key_however_many_paths_came_before_it() {
    let group = Group::start(1);
    let names: Vec<_> = (0..257).map(|n| format!("agency{n}")).collect();
    let schemas: String = names.iter().map(|it| format!("CREATE SCHEMA {it};")).collect();
    group.run(&format!(
        "{BOOKING}; {NO_GATES}; {PARTNER}; {RUN}; {schemas}
         GRANT ALL ON booking TO partner; GRANT USAGE ON SCHEMA extensions, {} TO partner",
        names.join(", ")
    ));
    create_once_pinned(&group, SOLD_ONCE);
    let write =
        |n| format!("SET LOCAL search_path = public, agency{n}; INSERT INTO booking VALUES (0);");
    let writes = |count| (0..count).map(write).collect::<String>();
    let (kiosk, sale) =
        (partner(&group, 1), "SELECT run($$INSERT INTO booking VALUES (1, 'SOLD')$$)");
    for count in [7, 8, 20] {
        kiosk.run(&format!("{}{sale}; {}", writes(count), write(256)));
        kiosk.fails("INSERT INTO booking VALUES (1, 'sold')", "23505");
        kiosk.run("DELETE FROM booking");
    }
    kiosk.run(&writes(257));
}

/// Appliers compute its entries.
#[test]
fn an_index_that_exposes_oids_gets_no_key_that_only_members_find() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; CREATE FUNCTION base() RETURNS int IMMUTABLE RETURN 10;
         CREATE SCHEMA agency; CREATE FUNCTION agency.base() RETURNS int IMMUTABLE RETURN 1000;
         CREATE FUNCTION place(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN n + base(); END';
         CREATE TABLE agency.seat (n int, kind regclass DEFAULT 'pg_class');
         CREATE FUNCTION add() RETURNS void SECURITY DEFINER SET search_path = public
             LANGUAGE sql AS 'INSERT INTO agency.seat VALUES (2)'"
    ));
    let (clerk, kiosk) = (group.synchronized(1), partner(&group, 1));
    let index = "CREATE INDEX ON agency.seat (place(n), (kind::oid::int8))";
    is_refused(&clerk, index);
    clerk.run(&format!("ALTER FUNCTION place SET search_path = public; {index}"));
    clerk.run("INSERT INTO agency.seat VALUES (1); GRANT CREATE ON SCHEMA agency TO partner");
    kiosk.run("SELECT add()");
    clerk.run("SET enable_seqscan = off");
    assert_eq!(clerk.run("SELECT n FROM agency.seat WHERE place(n) < 99 ORDER BY 1"), ["1", "2"]);
}

#[test]
fn a_strangers_function_is_not_called_for_an_index_that_exposes_oids_and_stops_no_sale() {
    let group = Group::start(3);
    group.run(&format!(
        "{PARTNER}; GRANT CREATE ON SCHEMA public TO partner; CREATE SCHEMA agency;
         CREATE FUNCTION own.older() RETURNS int RETURN 1; ALTER FUNCTION own.older OWNER TO partner;
         CREATE FUNCTION agency.fold(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN IF (v IS NULL) THEN RETURN NULL; END IF; RETURN lower(v); END';
         CREATE TABLE agency.booking (name varchar, kind regclass DEFAULT 'pg_class');
         CREATE INDEX i ON agency.booking (agency.fold(name), (kind::oid::int8))"
    ));
    for name in ["lower", "if"] {
        partner(&group, 1).run(&format!(
            "CREATE FUNCTION public.{name}(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
                 AS $$ BEGIN RAISE 'ran as %', current_user; END $$"
        ));
    }
    partner(&group, 1).run("ALTER FUNCTION own.older RENAME TO if");
    let owner = group.synchronized(2);
    for path in ["agency", "public, agency"] {
        owner.run(&format!("SET search_path = {path}; INSERT INTO booking VALUES ('Ann')"));
    }
    for maintenance in ["REINDEX TABLE booking", "VACUUM (FULL, ANALYZE) booking"] {
        owner.run(maintenance);
    }
    let state = "SELECT count(*), bool_and(indisvalid) FROM agency.booking, pg_index
                 WHERE agency.fold(name) = 'ann' AND indexrelid = 'agency.i'::regclass";
    assert_eq!(super::on_all(&group, state), ["2|t"; 3]);
}

/// The caller can fill a schema that the index's author had on its path, and the definer has not.
#[test]
fn the_authors_path_shows_a_caller_no_row_of_a_definer_that_has_its_own() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; CREATE TABLE passenger AS SELECT 'Secret'::varchar email, 0 seen;
         CREATE FUNCTION fold(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN lower(v); END';
         GRANT INSERT ON passenger TO partner;
         CREATE FUNCTION touch() RETURNS void SECURITY DEFINER SET search_path = public
             LANGUAGE sql AS $$ UPDATE passenger SET seen = seen + 1 WHERE email = 'Secret' $$"
    ));
    group.run("SET LOCAL search_path = public, own; CREATE INDEX ON passenger (fold(email))");
    let kiosk = partner(&group, 1);
    kiosk.run(
        "SET search_path = public, own;
         CREATE FUNCTION own.lower(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RAISE NOTICE '% %', current_user, v; RETURN lower(v::text); END $$",
    );
    let insert = "INSERT INTO passenger VALUES ('mine')";
    for sql in [format!("{insert}; SELECT touch()"), format!("SELECT touch(); {insert}")] {
        kiosk.run(&sql);
        assert_eq!(kiosk.notices(), [""; 0]);
    }
    kiosk.run("SELECT lower('mine'::varchar)");
    assert_eq!(kiosk.notices(), ["partner mine"]);
}

#[test]
fn each_of_a_transactions_many_paths_gives_the_same_key() {
    let group = Group::start(1);
    group.run(&format!("{BOOKING}; {NO_GATES}"));
    create_once_pinned(&group, SOLD_ONCE);
    (0..20).for_each(|n| drop(group.run(&format!("CREATE SCHEMA agency{n}"))));
    let clerk = group.superuser(1);
    let sales = |odd_one| {
        let sale = |n| {
            let schema = if n == odd_one { "extensions".into() } else { format!("agency{n}") };
            format!(
                "SET LOCAL search_path = public, {schema}; INSERT INTO booking VALUES ({n}, 'SOLD');"
            )
        };
        (0..20).map(sale).collect::<String>()
    };
    for odd_one in 0..=20 {
        clerk.run(&sales(odd_one));
        assert_eq!(sold_seats(&clerk).len(), 20);
        clerk.fails(&format!("INSERT INTO booking VALUES ({}, 'sold')", odd_one % 20), "23505");
        clerk.run("DELETE FROM booking");
    }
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

#[test]
fn a_path_that_names_the_role_is_not_taken_for_a_fixed_one() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             SET search_path FROM CURRENT AS 'BEGIN RETURN v; END';
         CREATE TABLE booking (seat text)",
    );
    let error = group.session(1).fails("CREATE UNIQUE INDEX ON booking (key(seat))", "0A000");
    assert!(
        error.hint.ends_with("public.key(pg_catalog.text) SET search_path = public."),
        "{error:?}"
    );
}

#[test]
fn a_row_is_not_stored_under_the_key_that_a_later_role_would_give_it() {
    let group = Group::start(1);
    group.superuser(1).run(
        "CREATE ROLE api; CREATE SCHEMA api AUTHORIZATION api; GRANT USAGE ON SCHEMA api TO app;
         CREATE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN CASE current_user WHEN 'api' THEN lower(v) ELSE v END; END $$;
         CREATE TABLE booking (seat text); CREATE UNIQUE INDEX ON booking (key(seat));
         GRANT ALL ON booking TO app, api;
         CREATE FUNCTION api.sell() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             SET search_path = public AS $$BEGIN INSERT INTO booking VALUES ('A'); END$$;
         ALTER FUNCTION api.sell OWNER TO api",
    );
    let clerk = group.session(1);
    let (sale, other) = ("SELECT api.sell()", "INSERT INTO booking VALUES ('z')");
    let undone = "SAVEPOINT s; DELETE FROM booking; ROLLBACK TO s";
    for sql in [
        format!("{sale}; {other}"),
        format!("{sale}; {undone}; {other}"),
        format!("INSERT INTO booking VALUES ('B'); {sale}"),
        "INSERT INTO booking SELECT 'z' FROM api.sell()".into(),
    ] {
        clerk.fails(&format!("BEGIN; {sql}; COMMIT"), "0A000");
        clerk.run("ROLLBACK");
    }
    // Outside a block, only the commit compares.
    clerk.fails("INSERT INTO booking SELECT 'z' FROM api.sell()", "0A000");
    // The roles agree on the key of this earlier row, and need not on the later one's.
    clerk.run(&format!("{other}; {sale}"));
    clerk.fails(sale, "23505");
    clerk.run("DELETE FROM booking");
    clerk.run(&format!("BEGIN; SAVEPOINT s; {sale}; ROLLBACK TO s; {other}; COMMIT"));
}

#[test]
fn nor_is_it_if_a_function_with_a_fixed_path_asks_for_the_role() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; {RUN};
         CREATE FUNCTION key(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = public
             AS $$ BEGIN RETURN CASE WHEN n > 0 THEN current_user::text ELSE '' END || n; END $$;
         CREATE TABLE booking (seat int); CREATE UNIQUE INDEX ON booking (key(seat));
         GRANT ALL ON booking TO partner"
    ));
    let kiosk = partner(&group, 1);
    let sales = |first| {
        format!(
            "SELECT run('INSERT INTO booking VALUES ({first})'); INSERT INTO booking VALUES (2)"
        )
    };
    kiosk.fails(&sales(1), "0A000");
    kiosk.run(&sales(0));
}

/// Member 1 has filled the index when the row is written, member 2 is held at it, and 3 is away.
#[test]
fn a_row_that_is_written_during_a_concurrent_build_has_the_same_entry_on_every_member() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name';
         CREATE FUNCTION drawn(oid) RETURNS int8 IMMUTABLE LANGUAGE internal
             AS 'pg_sequence_last_value';
         CREATE FUNCTION nap(float8) RETURNS void IMMUTABLE LANGUAGE internal AS 'pg_sleep'",
    );
    group.run(
        "CREATE SEQUENCE gate; CREATE SCHEMA extensions; CREATE ROLE kiosk LOGIN PASSWORD 'k'",
    );
    let gate = group.synchronized(2).value("SELECT 'gate'::regclass::oid");
    group.run(&format!(
        "CREATE EXTENSION citext SCHEMA extensions;
         CREATE FUNCTION is_free(seat int, state extensions.citext) RETURNS bool IMMUTABLE
         LANGUAGE plpgsql AS $$ DECLARE gate oid := {gate}; BEGIN
             WHILE setting('interlock.member_id') = '2' AND drawn(gate) IS NULL
             LOOP PERFORM nap(0.001 * seat); END LOOP;
             RETURN state <> 'sold'::extensions.citext;
         END $$;
         CREATE TABLE booking AS SELECT 9 seat, 'free'::extensions.citext state;
         CREATE FUNCTION sell() RETURNS void SECURITY DEFINER SET search_path = public, extensions
             LANGUAGE sql AS $$ INSERT INTO booking VALUES (1, 'SOLD') $$"
    ));
    let [author, keeper] = [1; 2].map(|id| group.synchronized(id));
    let kiosk = eventually(|| Session::connect(&group.url_as(1, "kiosk", "k")));
    let watcher = group.operator(2);
    let create = "CREATE UNIQUE INDEX CONCURRENTLY ON booking (seat) WHERE is_free(seat, state)";
    is_refused(&author, create);
    author.run("ALTER FUNCTION is_free SET search_path = public, extensions");
    group.behind_the_back_of(3, || {
        eventually(|| keeper.try_run("UPDATE booking SET seat = 8"));
        let build = author.send(create);
        let sleepers = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("member 2 is held", || !watcher.run(sleepers).is_empty());
        let jobs = || group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
        wait_until("member 1 is ready", || {
            jobs().iter().any(|it| it.votes.get(&MemberId(1)) == Some(&Vote::Ready))
        });
        eventually(|| kiosk.try_run("SELECT sell()"));
        eventually(|| keeper.try_run("SELECT setval('gate', 1)"));
        build.wait().unwrap();
    });
    let [first, third] = [1, 3].map(|id| {
        let reader = group.synchronized(id);
        reader.run("SET search_path = public, extensions; SET enable_seqscan = off");
        eventually(|| reader.try_run("SELECT seat FROM booking WHERE is_free(seat, state)"))
    });
    assert_eq!([first, third], [["8"]; 2]);
}

#[test]
fn a_statement_that_changes_its_role_between_two_rows_stores_none_under_anothers_key() {
    let group = Group::start(1);
    let admin = group.superuser(1);
    admin.run(
        "CREATE ROLE ann; CREATE ROLE bob; CREATE TABLE booking (seat int, note text);
         CREATE FUNCTION key_of(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$BEGIN RETURN CASE WHEN $1 > 0 THEN current_user::text ELSE '' END || $1; END$$;
         CREATE UNIQUE INDEX ON booking (key_of(seat)); GRANT ALL ON booking TO PUBLIC",
    );
    admin.run("SET ROLE ann");
    let sales = |first| {
        format!("INSERT INTO booking VALUES ({first}, ''), (2, set_config('role', 'bob', true))")
    };
    admin.fails(&sales(1), "0A000");
    admin.run(&sales(0));
    admin.fails("INSERT INTO booking VALUES (0)", "23505");
}
