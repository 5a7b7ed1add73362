//! What only one member has, or has in another order, must not get into what all of them share.

use interlock_tests::{Group, eventually, wait_until};

const BOOKINGS: &str = "
    CREATE TABLE booking (day int, seat int, state text) PARTITION BY RANGE (day);
    CREATE UNIQUE INDEX one_hold ON booking (day, seat) WHERE state = 'held';
    CREATE UNIQUE INDEX one_sale ON booking (day, seat) WHERE state = 'paid'";
const MAY: &str = "CREATE TABLE booking_may PARTITION OF booking FOR VALUES FROM (0) TO (32)";

fn assert_each_seat_sells_once(group: &Group) {
    for seller in group.members() {
        let sale = format!("INSERT INTO booking VALUES (1, {seller}, 'paid')");
        group.session(seller).run(&sale);
        group.members().into_iter().for_each(|id| _ = group.session(id).fails(&sale, "23505"));
    }
    group.assert_identical();
}

/// Lays the rows of `pg_depend` out in reverse, as vacuuming can over time.
fn reverse_dependencies(group: &Group, id: u64) {
    group.backdoor(id).run(
        "WITH old AS (DELETE FROM pg_depend WHERE objid >= 16384 RETURNING *)
         INSERT INTO pg_depend SELECT * FROM old ORDER BY objid DESC",
    );
    // Rows first fill the gaps, wherever those are.
    let is_reversed = "SELECT array_agg(objid ORDER BY ctid) = array_agg(objid ORDER BY objid DESC)
                       FROM pg_depend WHERE refobjid >= 16384 AND refobjsubid > 0";
    if group.backdoor(id).value(is_reversed) != "t" {
        reverse_dependencies(group, id);
    }
}

#[test]
fn a_change_of_type_rebuilds_indexes_and_keys_alike_wherever_their_dependencies_lie() {
    let group = Group::start(3);
    group.run(&format!("{BOOKINGS}; {MAY}; CREATE TABLE coach (id int PRIMARY KEY)"));
    group.run(
        "ALTER TABLE coach ADD UNIQUE (id); CREATE TABLE door (coach int REFERENCES coach (id))",
    );
    reverse_dependencies(&group, 3);
    group.session(1).run("ALTER TABLE booking ALTER seat TYPE bigint");
    group.session(1).run("ALTER TABLE coach ALTER id TYPE bigint");
    assert_each_seat_sells_once(&group);
    let relied_on = "SELECT conindid::regclass FROM pg_constraint WHERE contype = 'f'";
    for id in group.members() {
        assert_eq!(group.session(id).value(relied_on), "coach_pkey");
    }
}

#[test]
fn a_member_whose_oids_have_wrapped_around_names_new_indexes_as_the_others_do() {
    let group = Group::start(3);
    group.run(BOOKINGS);
    group.backdoor(3).run(
        "DROP INDEX one_hold; CREATE UNIQUE INDEX one_hold ON booking (day, seat) WHERE state = 'held'",
    );
    group.session(1).run(&format!("{MAY} PARTITION BY LIST (day)"));
    group.session(3).run("CREATE TABLE first PARTITION OF booking_may FOR VALUES IN (1)");
    group.session(2).run("ALTER TABLE booking ALTER seat TYPE bigint");
    group.session(3).run("CREATE TABLE archive (LIKE booking INCLUDING ALL)");
    assert_each_seat_sells_once(&group);
    let report = group.admin(1).check().unwrap();
    assert!(report.passed(), "{report}");
}

#[test]
fn a_row_cannot_name_the_spare_index_of_a_reindex() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (id int PRIMARY KEY); CREATE TABLE seen (index regclass[])");
    let [monitor, writer, rebuilder] = [(); 3].map(|()| group.session(1));
    writer.run("BEGIN; INSERT INTO booking VALUES (0)");
    let reindex = rebuilder.send("REINDEX INDEX CONCURRENTLY booking_pkey");
    let indexes = "SELECT indexrelid FROM pg_index WHERE indrelid = 'booking'::regclass";
    wait_until("there is a spare", || monitor.run(indexes).len() == 2);
    monitor.fails(&format!("INSERT INTO seen SELECT ARRAY({indexes})"), "0A000");
    writer.run("ROLLBACK");
    reindex.wait().unwrap();
    monitor.run(&format!("INSERT INTO seen SELECT ARRAY({indexes})"));
    group.assert_identical();
}

#[test]
fn a_row_that_names_an_index_loses_to_its_concurrent_drop() {
    let group = Group::start(3);
    group.lose_table_locks();
    group.run(
        "CREATE TABLE booking (seat int); CREATE INDEX by_seat ON booking (seat);
         CREATE TABLE seen (index regclass)",
    );
    let monitor = group.session(1);
    // The temporary table has the row encoded while the index is there.
    monitor
        .run("BEGIN; INSERT INTO seen VALUES ('by_seat'); CREATE TEMP TABLE t () ON COMMIT DROP");
    group.session(2).run("DROP INDEX CONCURRENTLY by_seat");
    monitor.fails("COMMIT", "40001");
    assert_eq!(group.superuser(2).number("SELECT count(*) FROM interlock.voided"), 0);
}

#[test]
fn a_state_transfer_brings_no_temporary_objects() {
    let group = Group::start(3);
    group.run("CREATE TABLE booking (passenger text)");
    let sessions = [1, 2].map(|id| group.session(id));
    sessions.iter().for_each(|it| _ = it.run("CREATE TEMP VIEW report AS TABLE booking"));
    group.wipe(3);
    group.restart(3);
    let views = "SELECT count(*) FROM pg_class WHERE relname = 'report'";
    wait_until("member 3 has dropped its copy", || group.session(3).number(views) == 0);
    sessions.iter().for_each(|it| _ = it.run("TABLE report; DROP VIEW report"));
    group.run("ALTER TABLE booking ALTER passenger TYPE varchar(80)");
}

#[test]
fn no_kind_of_write_is_routed_to_a_partition_that_is_being_detached() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE takings (day int PRIMARY KEY, amount int) PARTITION BY LIST (day);
         CREATE TABLE old PARTITION OF takings FOR VALUES IN (1, 2);
         CREATE TABLE new PARTITION OF takings FOR VALUES IN (3, 4);
         INSERT INTO takings VALUES (1, 10), (4, 40)",
    );
    let (migration, clerk, reader) = (group.session(1), group.synchronized(2), group.session(3));
    reader.run("BEGIN; TABLE takings");
    let detach = migration.send("ALTER TABLE takings DETACH PARTITION old CONCURRENTLY");
    let pending = "SELECT count(*) FROM pg_inherits WHERE inhdetachpending";
    wait_until("it is pending", || clerk.number(pending) == 1);
    for write in [
        "INSERT INTO takings VALUES (1, 5) ON CONFLICT (day) DO UPDATE SET amount = 15",
        "INSERT INTO takings VALUES (1, 5) ON CONFLICT DO NOTHING",
        "WITH it AS (INSERT INTO takings VALUES (2, 5)) SELECT",
        "UPDATE takings SET day = 2",
        "MERGE INTO takings USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (2, 5)",
    ] {
        clerk.fails(write, "23514");
    }
    group.superuser(2).fails("COPY takings (day) FROM PROGRAM 'echo 2'", "23514");
    clerk.run("INSERT INTO takings VALUES (3, 1); INSERT INTO old VALUES (2, 1)");
    reader.run("ROLLBACK");
    detach.wait().unwrap();
    assert_eq!(clerk.run("TABLE old ORDER BY 1"), ["1|10", "2|1"]);
}

#[test]
fn a_row_of_an_event_trigger_can_name_the_table_that_a_query_has_made() {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE TABLE audit (created regclass); GRANT ALL ON audit TO PUBLIC;
         CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO audit SELECT objid FROM pg_event_trigger_ddl_commands(); END $$;
         CREATE EVENT TRIGGER noting ON ddl_command_end EXECUTE FUNCTION note()",
    );
    group.run("CREATE TABLE copy AS SELECT 1 AS n; CREATE MATERIALIZED VIEW report AS TABLE copy");
    assert_eq!(
        group.session(3).run("SELECT created::text FROM audit ORDER BY 1"),
        ["copy", "report"]
    );
    group.assert_identical();
}

#[test]
fn the_check_finds_whatever_would_change_an_answer() {
    let group = Group::start(2);
    group.run(
        "CREATE ROLE partner LOGIN PASSWORD 'current'; CREATE DOMAIN fare AS numeric DEFAULT 25;
         CREATE TABLE seat (id serial PRIMARY KEY); CREATE TABLE booking (seat int REFERENCES seat);
         CREATE RULE quiet AS ON DELETE TO seat DO INSTEAD NOTHING",
    );
    let backdoor = group.backdoor(2);
    let report = group.admin(1).check().unwrap();
    assert!(report.passed(), "{report}");
    let mut known = String::new();
    for change in [
        "ALTER SEQUENCE seat_id_seq INCREMENT 7",
        "SELECT setval('seat_id_seq', 7)",
        "ALTER DOMAIN fare SET DEFAULT 0",
        "ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT ALL ON TABLES TO PUBLIC",
        "ALTER DATABASE interlock SET timezone = 'Asia/Tokyo'",
        "ALTER ROLE partner PASSWORD 'withdrawn long ago'",
        "ALTER TABLE booking DISABLE TRIGGER ALL",
        "ALTER TABLE seat DISABLE RULE quiet",
        "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC",
    ] {
        backdoor.run(change);
        let report = group.admin(1).check().unwrap().to_string();
        assert!(report.matches("differs").count() > known.matches("differs").count(), "{change}");
        known = report;
    }
}

#[test]
fn a_foreign_key_relies_on_the_same_index_on_a_member_whose_oids_have_wrapped_around() {
    let group = Group::start(3);
    let older = "CREATE UNIQUE INDEX older ON seat (id)";
    group.run(&format!(
        "CREATE TABLE seat (id int); {older}; CREATE UNIQUE INDEX newer ON seat (id)"
    ));
    group.backdoor(3).run(&format!("DROP INDEX older; {older}"));
    group.synchronized(1).run("CREATE TABLE booking (seat int REFERENCES seat (id))");
    group.synchronized(3).run("CREATE TABLE hold (seat int REFERENCES seat (id))");
    group.synchronized(2).run("DROP INDEX newer CASCADE");
    let keys = "SELECT DISTINCT conname, conindid::regclass, tgconstrindid::regclass
                FROM pg_constraint c JOIN pg_trigger ON tgconstraint = c.oid WHERE contype = 'f'";
    for id in group.members() {
        let session = group.synchronized(id);
        session.fails("INSERT INTO booking VALUES (1)", "23503");
        assert_eq!(session.run(keys), ["booking_seat_fkey|older|older"]);
    }
    group.assert_identical();
}

#[test]
fn a_member_whose_oids_have_wrapped_around_attaches_the_indexes_that_the_others_do() {
    let group = Group::start(3);
    let older = "CREATE INDEX older ON may (day); ALTER TABLE may ADD CONSTRAINT older_key UNIQUE (day, seat)";
    let indexes = "CREATE INDEX ON booking (day); ALTER TABLE booking ADD UNIQUE (day, seat);
                   CREATE TABLE meal (day int, seat int, FOREIGN KEY (day, seat) REFERENCES booking (day, seat))";
    let attach = "ALTER TABLE booking ATTACH PARTITION may DEFAULT";
    for (before, after) in [(indexes, attach), (attach, indexes)] {
        group.run(&format!(
            "CREATE TABLE booking (day int, seat int) PARTITION BY LIST (day); CREATE TABLE may (LIKE booking);
             {before}; {older}; {}",
            older.replace("older", "newer")
        ));
        group
            .backdoor(3)
            .run(&format!("DROP INDEX older; ALTER TABLE may DROP CONSTRAINT older_key; {older}"));
        group.synchronized(1).run(after);
        group.run("DROP INDEX newer; ALTER TABLE may DROP CONSTRAINT newer_key");
        let report = group.admin(1).check().unwrap();
        assert!(report.passed(), "{report}");
        group.run("DROP TABLE meal, booking");
    }
}

/// Fails on member 2 for `n = 2`. Whether a function fails can depend on the machine, such as on its memory.
const PICKY_KEY: &str = "((1 / (n - setting('interlock.member_id')::int)))";

/// A group whose member 2 has set aside the index `picky` of the table `part`.
fn group_with_an_index_set_aside() -> Group {
    let group = Group::start(3);
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    group.run("CREATE TABLE part AS SELECT 2 n, 0 other");
    assert!(!makes_member_2_fetch(&group, &[&format!("CREATE INDEX picky ON part {PICKY_KEY}")]));
    group
}

/// Commits these while member 2 is away. Says whether it then fetches the database.
fn makes_member_2_fetch(group: &Group, statements: &[&str]) -> bool {
    let fetches = || group.log(2).matches("receiving the database").count();
    let (before, owner) = (fetches(), group.synchronized(1));
    group.behind_the_back_of(2, || {
        statements.iter().for_each(|sql| drop(eventually(|| owner.try_run(sql))));
    });
    eventually(|| group.try_session(2)?.try_run("SELECT"));
    fetches() > before
}

#[test]
fn a_member_that_was_away_keeps_its_database_when_an_index_that_it_set_aside_is_needed() {
    let group = group_with_an_index_set_aside();
    let changes = [
        "CREATE INDEX plain ON part (n)",
        "ALTER TABLE part CLUSTER ON picky",
        "CLUSTER part USING plain",
        "CLUSTER part USING picky",
        "CLUSTER part",
        "CREATE TABLE whole (n int, other int) PARTITION BY LIST (n)",
        &format!("CREATE INDEX ON whole {PICKY_KEY}"),
        "ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (2)",
    ];
    assert!(!makes_member_2_fetch(&group, &changes));
    let indexes = "SELECT relname, relispartition, indisclustered, indisvalid
                   FROM pg_index JOIN pg_class ON oid = indexrelid
                   WHERE indrelid = 'part'::regclass ORDER BY 1";
    let ask = |id, sql| eventually(|| group.try_session(id)?.try_run(sql));
    assert_eq!(ask(1, indexes), ["picky|t|t|t", "plain|f|f|t"]);
    assert_eq!(ask(2, indexes), ["picky|t|t|f", "plain|f|f|t"]);
    assert_eq!(ask(2, "SELECT n FROM whole"), ["2"]);
}

#[test]
fn a_member_that_was_away_keeps_its_database_when_a_rewrite_builds_an_index_that_it_cannot() {
    let group = group_with_an_index_set_aside();
    let plain = "CREATE INDEX ON part (other); CREATE INDEX ON part USING hash (other);
        CREATE INDEX ON part USING brin (other); CREATE INDEX ON part USING gin ((ARRAY[other]));
        CREATE INDEX ON part USING gist (point(other, 0));
        CREATE INDEX ON part USING spgist (point(other, 0)); ALTER TABLE part ADD UNIQUE (n)";
    let changes = [
        plain,
        "ALTER TABLE part ALTER other TYPE bigint; INSERT INTO part VALUES (7, 0)",
        "ALTER TABLE part ALTER n TYPE bigint",
        "CREATE TABLE whole (n int, other int) PARTITION BY LIST (n);
         CREATE TABLE late AS SELECT 2 n, 0 other",
        &format!("CREATE INDEX ON whole {PICKY_KEY}"),
        "ALTER TABLE whole ATTACH PARTITION late DEFAULT",
        &format!("CREATE INDEX ON whole (other) WHERE {PICKY_KEY} > 0"),
    ];
    assert!(!makes_member_2_fetch(&group, &changes));
    let ask = |id, sql: &str| eventually(|| group.try_session(id)?.try_run(sql));
    let invalid = "SELECT indrelid::regclass::text FROM pg_index WHERE NOT indisvalid ORDER BY 1";
    wait_until("it has built the others", || ask(2, invalid) == ["late", "late", "part"]);
    for wanted in ["other = 0", "ARRAY[other] @> '{0}'", "point(other, 0) ~= '0,0'"] {
        let sql = format!("SET enable_seqscan = off; SELECT n FROM part WHERE {wanted} ORDER BY 1");
        assert_eq!(ask(2, &sql), ["2", "7"]);
    }
    let indexes = "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1";
    assert_eq!(ask(2, indexes), ask(1, indexes));
}

#[test]
fn an_index_that_one_member_has_set_aside_does_not_keep_a_grandparent_invalid_there() {
    let group = group_with_an_index_set_aside();
    let changes = format!(
        "CREATE TABLE whole (n int, other int) PARTITION BY LIST (n);
         ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (2);
         CREATE TABLE half PARTITION OF whole FOR VALUES IN (7) PARTITION BY LIST (n);
         CREATE TABLE leaf PARTITION OF half FOR VALUES IN (7);
         CREATE INDEX of_whole ON ONLY whole {PICKY_KEY};
         CREATE INDEX of_half ON ONLY half {PICKY_KEY};
         CREATE INDEX of_leaf ON leaf {PICKY_KEY};
         ALTER INDEX of_whole ATTACH PARTITION picky;
         ALTER INDEX of_whole ATTACH PARTITION of_half;
         ALTER INDEX of_half ATTACH PARTITION of_leaf"
    );
    assert!(!makes_member_2_fetch(&group, &[&changes]));
    let invalid = "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid";
    assert_eq!(eventually(|| group.try_session(2)?.try_run(invalid)), ["picky"]);
}

#[test]
fn a_function_that_pretends_trouble_with_the_machine_only_has_its_index_set_aside() {
    let group = group_with_an_index_set_aside();
    group.run(
        "CREATE TABLE own AS SELECT 1 n, 0 other;
         CREATE FUNCTION pretend(n int, code text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
             IF public.setting('interlock.member_id') = '2' THEN RAISE USING ERRCODE = code; END IF;
             RETURN n;
         END $$",
    );
    let codes = ["data_corrupted", "disk_full", "config_file_error", "query_canceled"];
    let indexes = codes.map(|code| format!("CREATE INDEX ON own (pretend(n, '{code}'))"));
    assert!(!makes_member_2_fetch(&group, &indexes.each_ref().map(String::as_str)));
}
