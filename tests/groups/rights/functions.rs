//! Users' functions that a member calls again.

use interlock_tests::{Group, Pending, Stopped, eventually, wait_until};

use super::{PARTNER, on_all, partner};

const PASSENGER: &str = "
    CREATE FUNCTION canonical(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
        DECLARE result text; BEGIN result := lower(email); RETURN result; END $$;
    CREATE TABLE passenger (id int PRIMARY KEY, email text)";

#[test]
fn a_role_that_may_only_insert_runs_no_code_as_the_owner() {
    for locking in ["off", "on"] {
        let group = Group::start(1);
        let database = group.session(1).value("SELECT current_database()");
        group.run(&format!(
            "{PARTNER}; ALTER DATABASE {database} SET interlock.locking = {locking}"
        ));
        group.superuser(1).run(&format!(
            "{PASSENGER}; CREATE UNIQUE INDEX ON passenger (canonical(email));
             GRANT INSERT ON passenger TO partner"
        ));
        let kiosk = partner(&group, 1);
        kiosk.run(
            "CREATE FUNCTION pg_temp.probe() RETURNS bool LANGUAGE plpgsql
                 AS $$ BEGIN RAISE NOTICE '%', current_user; RETURN true; END $$;
             CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.probe())",
        );
        kiosk.run("INSERT INTO passenger VALUES (1, 'Ann@example.org')");
        assert_eq!(kiosk.notices(), [""; 0]);
        kiosk.run("SELECT 'mine'::text");
        assert_eq!(kiosk.notices(), ["partner"]);
    }
}

#[test]
fn rows_are_computed_again_as_the_role_that_wrote_them() {
    let group = Group::start(1);
    group.run(PARTNER);
    partner(&group, 1).run(
        "CREATE FUNCTION own.key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RAISE NOTICE '% %', current_user, current_schemas(false); RETURN n; END $$;
         CREATE TABLE own.parent (n int PRIMARY KEY);
         CREATE TABLE own.note (n int REFERENCES own.parent ON UPDATE CASCADE);
         CREATE INDEX ON own.note (own.key(n)); INSERT INTO own.parent VALUES (1);
         CREATE FUNCTION own.write() RETURNS void SECURITY DEFINER SET search_path = own
             LANGUAGE sql AS 'INSERT INTO note VALUES (1)'",
    );
    let superuser = group.superuser(1);
    superuser.run("SELECT own.write()");
    superuser.run("SET search_path = own; UPDATE parent SET n = 2");
    let mut calls = superuser.notices();
    calls.dedup();
    assert_eq!(calls, ["partner {pg_catalog}"]);
}

#[test]
fn a_function_that_is_called_at_the_commit_changes_nothing() {
    let group = Group::start(3);
    group.run(PARTNER);
    let partner = partner(&group, 1);
    partner.run(
        "CREATE FUNCTION own.act() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             IF current_setting('own.script', true) <> '' THEN
                 -- Later versions refuse this reset themselves.
                 PERFORM set_config('transaction_read_only', NULL, false)
                     WHERE current_setting('server_version_num')::int < 160000;
                 EXECUTE current_setting('own.script');
             END IF; END $$;
         CREATE FUNCTION own.key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN PERFORM own.act(); RETURN n; END $$;
         CREATE TABLE own.note (n int); CREATE INDEX ON own.note (own.key(n));
         CREATE SEQUENCE own.counter",
    );
    partner.run("CREATE TEMPORARY TABLE scratch ()");
    group.run(
        "CREATE TABLE booking (id int PRIMARY KEY, seat int UNIQUE); INSERT INTO booking VALUES (1, 1);
         GRANT ALL ON booking TO partner",
    );
    for (script, code) in [
        (
            "UPDATE public.booking SET seat = 8; INSERT INTO public.booking VALUES (2, 7); ANALYZE pg_temp.scratch",
            "25006",
        ),
        ("WITH gone AS (DELETE FROM public.booking RETURNING 1) TABLE gone", "25006"),
        ("SELECT setval('own.counter', 7)", "25006"),
        ("ANALYZE pg_temp.scratch", "0A000"),
    ] {
        partner.run("BEGIN; INSERT INTO own.note VALUES (1); UPDATE booking SET seat = 7");
        partner.run(&format!("SET LOCAL own.script = $${script}$$"));
        partner.fails("COMMIT", code);
    }
    assert_eq!(on_all(&group, "TABLE booking"), ["1|1"; 3]);
}

#[test]
fn a_replay_uses_no_function_that_was_compiled_for_another_role() {
    let group = Group::start(3);
    group.run(&format!(
        "{PARTNER}; {PASSENGER}; INSERT INTO passenger VALUES (1, 'Ann@example.org')"
    ));
    let partner = partner(&group, 1);
    partner.run(
        "CREATE DOMAIN own.text AS \"char\";
         CREATE TABLE own.note (body varchar); INSERT INTO own.note VALUES ('abc')",
    );
    partner.run("SET search_path = own, pg_catalog");
    partner.run("CREATE INDEX ON own.note (public.canonical(body))");

    group.run("CREATE UNIQUE INDEX ON passenger (canonical(email))");
    for id in group.members() {
        group.session(id).fails("INSERT INTO passenger VALUES (2, 'ANN@example.org')", "23505");
    }
}

#[test]
fn no_function_holds_up_an_applier_or_passes_for_a_damaged_disk() {
    let deeds = [
        "LOOP BEGIN PERFORM pg_sleep(1e9); EXCEPTION WHEN query_canceled THEN END; END LOOP",
        "RAISE SQLSTATE 'XX001'",
    ];
    for deed in deeds {
        let group = Group::start(3);
        group.run(&format!("{PARTNER}; CREATE TABLE booking (id int PRIMARY KEY)"));
        let partner = partner(&group, 1);
        partner.run(&format!(
            "CREATE FUNCTION own.key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
                 IF session_user <> 'partner' THEN {deed}; END IF; RETURN n; END $$;
             CREATE TABLE own.note (about regclass); CREATE INDEX i ON own.note (own.key(about::int))"
        ));
        // All members may step aside while they wait for the function, which leaves this in doubt.
        let answer = partner.try_run("INSERT INTO own.note VALUES ('public.booking')");
        assert!(answer.as_ref().err().is_none_or(|it| it.code == "08007"), "{answer:?}");
        let state = "SELECT count(*), bool_or(indisvalid) FROM own.note, pg_index
                     WHERE indexrelid = 'own.i'::regclass";
        for id in group.members() {
            let found = interlock_tests::eventually(|| group.superuser(id).try_run(state));
            assert_eq!(found, ["1|f"], "{deed}");
        }
    }
}

/// Has a function log its call and never return, wherever the member calls it.
const HOLD_UP: &str = "
    IF session_user = 'interlock_system' THEN RAISE LOG 'called by the member'; LOOP END LOOP; END IF";

#[test]
fn no_applier_calls_a_users_function_after_the_verdict() {
    let group = Group::start(1);
    group.run(&format!(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN {HOLD_UP}; RETURN n; END $$;
         CREATE TABLE note (about regclass); CREATE INDEX i ON note (key(about::int));
         CREATE TABLE booking (id int)"
    ));
    let [author, reader, seller] = [1; 3].map(|id| group.synchronized(id));
    // The function runs out of time, and whoever has called it then needs the table to itself.
    reader.run("BEGIN; TABLE note");
    let note = author.send("INSERT INTO note VALUES ('note')");
    wait_until("the function is called", || group.log(1).contains("called by the member"));
    seller.run("INSERT INTO booking VALUES (1)");
    assert_eq!(seller.number("SELECT count(*) FROM booking"), 1);
    assert!(!note.is_answered(), "the sale waited for the function");
    reader.run("COMMIT");
    note.wait().unwrap();
}

#[test]
fn a_trial_that_waits_to_set_an_index_aside_holds_up_no_sale() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN ASSERT session_user <> 'interlock_system'; RETURN n; END $$;
         CREATE TABLE note (about regclass); CREATE INDEX i ON note (key(about::int));
         CREATE TABLE booking (id serial)",
    );
    let [author, reader, seller] = [1; 3].map(|id| group.synchronized(id));
    reader.run("BEGIN; TABLE note");
    let note = author.send("INSERT INTO note VALUES ('note')");
    let waits = "SELECT FROM pg_locks WHERE relation = 'note'::regclass AND NOT granted";
    wait_until("the trial waits for the reader", || !seller.run(waits).is_empty());
    let sale = seller.send("INSERT INTO booking DEFAULT VALUES");
    wait_until("the sale is answered", || sale.is_answered());
    sale.wait().unwrap();
    reader.run("COMMIT");
    note.wait().unwrap();
    assert_eq!(
        seller.value("SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass"),
        "f"
    );
}

#[test]
fn a_schema_change_gets_past_jobs_that_always_overlap() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF session_user = 'interlock_system' THEN PERFORM pg_sleep(0.9); END IF;
             RETURN n;
         END $$;
         CREATE TABLE note (about regclass); CREATE INDEX ON note (key(about::int));
         CREATE TABLE booking (id int)",
    );
    let changer = group.synchronized(1);
    let authors = [1; 6].map(|id| group.synchronized(id));
    let mut notes: Vec<Option<Pending>> = authors.iter().map(|_| None).collect();
    let mut change = None;
    // One at a time, so that they do not end together.
    wait_until("the change is answered", || {
        let jobs = group.status(1).replication.map(|it| it.jobs).unwrap_or_default();
        let is_idle = |note: &Option<Pending>| note.as_ref().is_none_or(Pending::is_answered);
        // On a busy machine a whole job may pass between two looks, and be the last.
        let has_begun = !jobs.is_empty() || notes.iter().flatten().any(Pending::is_answered);
        let is_due = jobs.iter().all(|it| it.age.as_millis() > 200)
            && notes.iter().filter(|it| !is_idle(it)).count() <= jobs.len();
        if let Some(at) = notes.iter().position(is_idle).filter(|_| is_due) {
            notes[at] = Some(authors[at].send("INSERT INTO note VALUES ('note')"));
        }
        if change.is_none() && has_begun {
            change = Some(changer.send("ALTER TABLE booking ADD seat int"));
        }
        change.as_ref().is_some_and(Pending::is_answered)
    });
    change.unwrap().wait().unwrap();
}

#[test]
fn the_copy_that_reindex_is_making_takes_the_entries_of_its_original() {
    let group = Group::start(1);
    group.run(&format!(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN {HOLD_UP}; RETURN -n; END $$;
         CREATE TABLE note (n int); CREATE INDEX other ON note (key(n + 1));
         CREATE INDEX i ON note (key(n)) WHERE n > 1 AND key(n) > -4"
    ));
    let [owner, reader, writer] = [1; 3].map(|id| group.synchronized(id));
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    let rebuilt = owner.send("REINDEX INDEX CONCURRENTLY i");
    let is_ready = "SELECT FROM pg_index WHERE indexrelid = to_regclass('i_ccnew') AND indisready";
    wait_until("the copy takes entries", || !writer.run(is_ready).is_empty());
    writer.run("INSERT INTO note VALUES (1), (2), (3), (4)");
    assert!(!group.log(1).contains("called by the member"));
    reader.run("COMMIT");
    rebuilt.wait().unwrap();
    let query = "SELECT n FROM note WHERE n > 1 AND key(n) > -4 ORDER BY key(n)";
    writer.run("SET enable_seqscan = off");
    assert!(writer.run(&format!("EXPLAIN {query}")).concat().contains("using i on"));
    assert_eq!(writer.run(query), ["3", "2"]);
}

#[test]
fn a_schema_that_is_not_on_the_clients_path_lends_no_function_to_an_index() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; GRANT CREATE ON SCHEMA public TO partner;
         CREATE FUNCTION key(v varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN lower(v); END';
         CREATE TABLE passenger (email varchar); CREATE INDEX ON passenger (key(email));
         CREATE MATERIALIZED VIEW report AS TABLE passenger; CREATE INDEX ON report (key(email))"
    ));
    partner(&group, 1).run(
        "CREATE FUNCTION public.lower(varchar) RETURNS text LANGUAGE plpgsql
             AS $$ BEGIN RAISE 'runs as %', current_user; END $$",
    );
    let careful = group.session(1);
    careful.run("SET search_path = ''");
    careful.run("INSERT INTO public.passenger VALUES ('Ann')");
    careful.run("REFRESH MATERIALIZED VIEW public.report");
}

/// PostgreSQL calls no index function for these updates, which need no new entry.
#[test]
fn an_update_by_a_definer_or_a_cascade_runs_no_code_of_its_caller() {
    for locking in ["off", "on"] {
        let group = Group::start(1);
        let database = group.session(1).value("SELECT current_database()");
        group.run(&format!(
            "{PARTNER}; ALTER DATABASE {database} SET interlock.locking = {locking}"
        ));
        let touch = "RETURNS void SECURITY DEFINER LANGUAGE sql
                     AS 'UPDATE public.passenger SET seen = NOT seen WHERE id OPERATOR(pg_catalog.=) 1'";
        group.superuser(1).run(&format!(
            "{PASSENGER}; CREATE INDEX ON passenger (canonical(email));
             CREATE TABLE cart (id int PRIMARY KEY); INSERT INTO cart VALUES (1);
             ALTER TABLE passenger ADD seen bool, ADD cart int REFERENCES cart ON DELETE SET NULL;
             INSERT INTO passenger VALUES (1, 'Secret', false, 1);
             CREATE FUNCTION pinned() {touch} SET search_path = pg_catalog, pg_temp;
             CREATE FUNCTION unpinned() {touch};
             GRANT INSERT ON passenger TO partner; GRANT DELETE ON cart TO partner"
        ));
        let kiosk = partner(&group, 1);
        kiosk.run(
            "CREATE FUNCTION own.probe(v varchar) RETURNS bool LANGUAGE plpgsql
                 AS $$ BEGIN RAISE NOTICE '% %', current_user, v; RETURN true; END $$;
             CREATE DOMAIN own.text AS pg_catalog.text CHECK (own.probe(VALUE))",
        );
        kiosk.run("CREATE DOMAIN pg_temp.text AS own.text");
        for path in ["public", "own, pg_catalog, public, pg_temp"] {
            kiosk.run(&format!("SET search_path = {path}"));
            for sql in [
                "SELECT canonical('mine'); SELECT pinned()",
                "SELECT unpinned()",
                "DELETE FROM cart",
                "INSERT INTO passenger VALUES ((random() * 1e9)::int + 2, 'mine'); SELECT pinned()",
                "SELECT canonical('mine'); SELECT pinned();
                 INSERT INTO passenger VALUES ((random() * 1e9)::int + 2, 'mine')",
            ] {
                kiosk.run(sql);
                let heard = kiosk.notices();
                let is_own = |it: &String| ["partner mine", "partner <NULL>"].contains(&&**it);
                assert!(heard.iter().all(is_own), "{locking}, {path}, {sql}: {heard:?}");
            }
        }
    }
}

#[test]
fn a_role_does_not_see_the_values_that_it_deletes_or_overwrites() {
    let group = Group::start(1);
    group.run(&format!("{PARTNER}; ALTER DATABASE interlock SET interlock.locking = on"));
    group.superuser(1).run(&format!(
        "{PASSENGER}; CREATE UNIQUE INDEX ON passenger (canonical(email));
         INSERT INTO passenger VALUES (1, 'Secret');
         CREATE FUNCTION purge() RETURNS void SECURITY DEFINER LANGUAGE sql
             SET search_path = pg_catalog, pg_temp AS 'DELETE FROM public.passenger';
         GRANT INSERT, UPDATE, DELETE ON passenger TO partner"
    ));
    let kiosk = partner(&group, 1);
    kiosk.run(
        "CREATE FUNCTION own.probe(v varchar) RETURNS bool LANGUAGE plpgsql
             AS $$ BEGIN RAISE NOTICE '%', v; RETURN true; END $$;
         CREATE DOMAIN own.text AS pg_catalog.text CHECK (own.probe(VALUE))",
    );
    kiosk.run("CREATE DOMAIN pg_temp.text AS own.text");
    for sql in [
        "DELETE FROM passenger",
        "UPDATE passenger SET email = 'mine'",
        "INSERT INTO passenger VALUES (2, 'mine'); SELECT purge()",
    ] {
        kiosk.run(&format!("BEGIN; SELECT canonical('mine'); {sql}; ROLLBACK"));
        let heard = kiosk.notices();
        assert!(heard.iter().all(|it| it != "secret"), "{sql}: {heard:?}");
    }
}

#[test]
fn a_definer_keeps_the_schemas_that_its_caller_cannot_fill() {
    let group = Group::start(1);
    group.run(&format!(
        "{PARTNER}; CREATE SCHEMA tools; CREATE TABLE passenger (email text);
         CREATE FUNCTION tools.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
         CREATE FUNCTION key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             SET search_path = tools AS 'BEGIN RETURN fold($1); END';
         CREATE UNIQUE INDEX ON passenger (key(email));
         CREATE FUNCTION enrol(text) RETURNS void SECURITY DEFINER SET search_path = tools, public
             LANGUAGE sql AS 'INSERT INTO passenger VALUES ($1)'"
    ));
    let kiosk = partner(&group, 1);
    kiosk.run("SELECT enrol('Ann')");
    kiosk.fails("SELECT enrol('ANN')", "23505");
}

#[test]
fn a_function_that_never_returns_keeps_no_other_index_from_being_built() {
    let build = "CREATE INDEX CONCURRENTLY ON own.note (own.key(n))";
    // For a unique index, the function is called by a step of the log and not by a worker.
    for (path, setup, work) in [
        ("SET search_path = own", "", build),
        ("", "", build),
        ("", "", "CREATE UNIQUE INDEX CONCURRENTLY ON own.note (own.key(n))"),
        ("", "CREATE STATISTICS own.s ON (own.key(n)) FROM own.note", "ANALYZE own.note"),
    ] {
        let group = Group::start(3);
        group.run(&format!("{PARTNER}; CREATE TABLE booking AS SELECT 1 seat"));
        let partner = partner(&group, 1);
        partner.run(&format!(
            "CREATE FUNCTION own.key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql {path} AS $$ BEGIN
                 WHILE session_user <> 'partner' LOOP
                     RAISE LOG 'for %', 'ever';
                     BEGIN PERFORM pg_sleep(1e9); EXCEPTION WHEN query_canceled THEN END;
                 END LOOP; RETURN n; END $$;
             CREATE TABLE own.note AS SELECT 1 n; {setup}"
        ));
        let other = group.superuser(2);
        // This member's own worker may get to an index first, and the statement then waits for it.
        let _work = partner.send(work);
        wait_until("the function holds a worker", || group.log(2).contains("for ever"));
        group.session(3).run("CREATE INDEX CONCURRENTLY i ON booking (seat)");
        let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('i')";
        wait_until("the other index is valid", || other.run(is_valid) == ["t"]);
    }
}

/// A process that is stopped stands for a turn that has grown to last for days.
#[test]
fn other_work_does_not_wait_for_the_later_turns_of_a_build_that_never_ends() {
    let group = Group::start(2);
    group.run(&format!("{PARTNER}; CREATE TABLE booking AS SELECT 1 seat"));
    let partner = partner(&group, 1);
    partner.run(
        "CREATE FUNCTION own.key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF session_user <> 'partner' THEN RAISE LOG 'for %', 'ever'; PERFORM pg_sleep(1e9); END IF;
             RETURN n; END $$;
         CREATE TABLE own.note AS SELECT 1 n",
    );
    let origins_worker = Stopped::worker(&group, 1);
    partner.run("CREATE INDEX CONCURRENTLY endless ON own.note (own.key(n))");
    drop(origins_worker);
    wait_until("its second turn has begun", || group.log(2).matches("for ever").count() > 1);
    let (other, sleeper) =
        (group.operator(2), "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    let pid = eventually(|| other.run(sleeper).pop().ok_or("nobody sleeps"));
    let stopped = Stopped::new([pid.parse().unwrap()]);

    group.run("CREATE INDEX CONCURRENTLY i ON booking (seat)");
    let is_valid = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('public.i')";
    wait_until("the other index is valid", || other.run(is_valid) == ["t"]);
    drop(stopped);
    partner.run("DROP INDEX own.endless");
    wait_until("the build has ended", || other.run(sleeper).is_empty());
}

/// Each trial holds the table as a writer for 5 s, and then needs it alone.
#[test]
fn inserts_that_set_one_index_aside_do_not_deadlock() {
    let group = Group::start(1);
    group.run(
        "CREATE FUNCTION key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF session_user = 'interlock_system' THEN PERFORM pg_sleep(3600); END IF;
             RETURN n;
         END $$;
         CREATE TABLE note (about regclass); CREATE INDEX ON note (key(about::int))",
    );
    let authors = [1; 3].map(|id| group.synchronized(id));
    for author in &authors {
        author.run("BEGIN; INSERT INTO note VALUES ('note')");
    }
    for commit in authors.each_ref().map(|author| author.send("COMMIT")) {
        commit.wait().unwrap();
    }
    assert_eq!(authors[0].number("SELECT count(*) FROM note"), 3);
}

/// Without `extensions` on the path, `=` compares two values of `citext` as text.
#[test]
fn a_row_whose_key_depends_on_the_search_path_is_not_stored_under_another() {
    let group = Group::start(1);
    group.run(
        "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
         CREATE FUNCTION is_sold(state extensions.citext) RETURNS bool IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN state = 'sold'::extensions.citext; END $$;
         CREATE TABLE booking (seat int, state extensions.citext)",
    );
    let clerk = group.synchronized(1);
    clerk.run("SET search_path = public, extensions; INSERT INTO booking VALUES (1, 'SOLD')");
    let index = "once ON booking (seat) WHERE is_sold(state)";
    clerk.fails(&format!("CREATE UNIQUE INDEX CONCURRENTLY {index}"), "0A000");
    clerk.fails("CREATE INDEX CONCURRENTLY ON booking (seat, is_sold(state))", "0A000");
    clerk.fails(&format!("CREATE UNIQUE INDEX {index}"), "0A000");

    clerk.run("ALTER FUNCTION is_sold SET search_path = extensions");
    clerk.run(&format!("CREATE UNIQUE INDEX {index}"));
    clerk.run("SET LOCAL search_path = public; INSERT INTO booking VALUES (3, 'SOLD')");
    clerk.run("INSERT INTO booking VALUES (2, 'SOLD'); ALTER TABLE booking ADD id serial");
    clerk.run("CREATE INDEX CONCURRENTLY ON booking (seat, is_sold(state))");
    for seat in 1..=3 {
        clerk.fails(&format!("INSERT INTO booking VALUES ({seat}, 'Sold')"), "23505");
    }
}
