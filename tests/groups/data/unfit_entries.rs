//! Index entries that fit where their row was written, and not where it is applied.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::thread;

use interlock_tests::{Group, Load, Session, eventually, wait_until};

const VALIDITY: &str = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass";

fn sessions(group: &Group) -> Vec<Session> {
    group.members().into_iter().map(|id| group.synchronized(id)).collect()
}

/// Makes `fussy_ops`, which is `box_ops` with a `penalty` that is not PostgreSQL's own. So its
/// overflow is an error, as that of an extension's would be.
fn create_fussy_ops(group: &Group) {
    group.superuser(1).run(
        "CREATE FUNCTION fussy_penalty(internal, internal, internal) RETURNS internal
             AS 'gist_box_penalty' LANGUAGE internal IMMUTABLE STRICT;
         CREATE OPERATOR CLASS fussy_ops FOR TYPE box USING gist AS
             OPERATOR 3 &&, OPERATOR 11 |>>,
             FUNCTION 1 gist_box_consistent(internal, box, smallint, oid, internal),
             FUNCTION 2 gist_box_union(internal, internal),
             FUNCTION 5 fussy_penalty(internal, internal, internal),
             FUNCTION 6 gist_box_picksplit(internal, internal),
             FUNCTION 7 gist_box_same(box, box, internal)",
    );
}

/// GiST computes the area around both, which overflows. Each alone is harmless. The other boxes
/// have an area, or GiST could settle for a subtree at random before it came to the distant one.
fn commit_two_distant_boxes(group: &Group, all: &[Session]) {
    all[0].run(
        "INSERT INTO t SELECT i, box(point(i, 0), point(i + 1, 1)) FROM generate_series(1, 1000) i",
    );
    all[0].run("BEGIN; INSERT INTO t VALUES (-1, box(point(1e200, 0)))");
    all[1].run("BEGIN; INSERT INTO t VALUES (-2, box(point(1e3, 1e200)))");
    group.commit_side_by_side(&all[0], &all[1]);
}

fn heal(group: &Group, all: &[Session]) {
    all[0].run("DELETE FROM t WHERE n < 0");
    all[0].run("REINDEX INDEX i");
    for session in all {
        wait_until("the index is valid again", || session.value(VALIDITY) == "t");
    }
    group.assert_identical();
    assert!(group.members().into_iter().all(|id| group.status(id).failures == 0));
}

#[test]
fn an_index_that_cannot_take_a_row_is_set_aside_until_it_can() {
    let group = Group::start(3);
    let all = sessions(&group);
    create_fussy_ops(&group);
    all[0].run("CREATE TABLE t (n int, b box); CREATE INDEX i ON t USING gist (b fussy_ops)");
    commit_two_distant_boxes(&group, &all);
    for (id, session) in (1..).zip(&all) {
        session.run("SET enable_seqscan = off");
        assert_eq!(session.value("SELECT n FROM t WHERE b |>> box(point(0, 1))"), "-2");
        assert_eq!(session.value(VALIDITY), "f");
        assert!(group.log(id).contains("index \"i\" is now invalid on this member"));
    }
    heal(&group, &all);
}

/// Writes numbered boxes until the counter is negative, and looks for the newest by the index.
fn write_and_find(session: &Session, counter: &AtomicI64) {
    session.run("SET enable_seqscan = off");
    let near = "n > 0 AND b && box(point(2000, 0), point(1e9, 1))";
    while let n @ 0.. = counter.fetch_add(1, Relaxed) {
        let sql = format!(
            "INSERT INTO t VALUES ({n}, box(point({n}, 0), point({n} + 0.5, 1)));
             SELECT (SELECT count(*) FROM t WHERE {near}) - (SELECT count(*) FROM t WHERE n >= 2000),
                 (SELECT count(*) FROM t WHERE b && box(point(1e3, 9), point(1e3, 1e200)))
                 + (SELECT count(*) FROM t WHERE b && box(point(1e99, 0), point(1e200, 0)))
                 - (SELECT count(*) FROM t WHERE n < 0)"
        );
        match session.try_run(&sql) {
            Ok(missing) => assert_eq!(missing, ["0|0"]),
            Err(error) => assert!(["40001", "25006"].contains(&&*error.code), "{error:?}"),
        }
    }
}

#[test]
fn under_load_no_reader_misses_a_row_while_indexes_are_set_aside_and_mended() {
    struct Stop<'a>(&'a AtomicI64);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(i64::MIN, Relaxed);
        }
    }
    let group = Group::start_with(3, &["replication.appliers=4"]);
    let (all, load, counter) = (sessions(&group), Load::start(&group), &AtomicI64::new(2000));
    let insist = |session: &Session, sql: &str| eventually(|| session.try_run(sql));
    create_fussy_ops(&group);
    all[0].run("CREATE TABLE t (n int, b box); CREATE INDEX i ON t USING gist (b fussy_ops)");
    all[0].run(
        "INSERT INTO t SELECT i, box(point(i, 0), point(i + 1, 1)) FROM generate_series(1, 1000) i",
    );
    thread::scope(|scope| {
        let _stop = Stop(counter);
        for session in sessions(&group).into_iter().chain(sessions(&group)) {
            scope.spawn(move || write_and_find(&session, counter));
        }
        let mut extensions = vec!["citext", "hstore"];
        wait_until("both boxes have committed twice", || {
            all[0].run("BEGIN; INSERT INTO t VALUES (-1, box(point(1e200, 0)))");
            all[1].run("BEGIN; INSERT INTO t VALUES (-2, box(point(1e3, 1e200)))");
            all[0].run("COMMIT");
            // Member 2 may set its index aside first, which pre-empts the table's writers. Busy
            // appliers cannot be stopped safely to prevent that, so such a round does not count.
            let second = all[1].try_run("COMMIT").inspect_err(|error| {
                assert!(error.code == "40001" && error.detail.contains("lock"), "{error:?}");
            });
            load.wait_for_commits_on(&[1, 2, 3], 20);
            insist(&all[2], "DELETE FROM t WHERE n < 0");
            if let Some(extension) = extensions.pop_if(|_| second.is_ok()) {
                insist(&all[2], &format!("CREATE EXTENSION {extension}"));
            }
            // Through each, so that none keeps the distant keys for the next round.
            all.iter().for_each(|it| drop(insist(it, "REINDEX INDEX i")));
            extensions.is_empty()
        });
    });
    load.finish(&group);
    for id in group.members() {
        assert!(group.log(id).contains("is now invalid") && group.status(id).failures == 0);
    }
}

pub fn with_a_constraint_set_aside() -> (Group, Vec<Session>) {
    let group = Group::start(3);
    let all = sessions(&group);
    create_fussy_ops(&group);
    all[0].run(
        "CREATE EXTENSION btree_gist;
         CREATE TABLE t (n int, b box, CONSTRAINT i EXCLUDE USING gist (b fussy_ops WITH &&, n WITH =))",
    );
    commit_two_distant_boxes(&group, &all);
    (group, all)
}

#[test]
fn a_member_takes_no_rows_while_it_cannot_check_their_exclusion_constraint() {
    let (group, all) = with_a_constraint_set_aside();
    all[2].fails("INSERT INTO t VALUES (0, box(point(1, 0)))", "0A000");
    heal(&group, &all);
    all[2].fails("INSERT INTO t VALUES (1, box(point(1, 0)))", "23P01");
}

#[test]
fn a_long_key_that_entered_one_members_index_stops_nobody() {
    let group = Group::start(3);
    let all = sessions(&group);
    let noise = |first, parts| {
        format!(
            "INSERT INTO t SELECT '{first}' || string_agg(md5('{first}' || i), '')
             FROM generate_series(1, {parts}) i"
        )
    };
    all[0].run(&format!("CREATE TABLE t AS SELECT 'm' v; {}", noise('a', 140)));
    all[0].fails("CREATE INDEX CONCURRENTLY i ON t USING brin (v)", "54000");
    all[1].run("REINDEX INDEX i");
    all[0].run(&noise('z', 120));
    all[1].run("SET enable_seqscan = off");
    assert_eq!(all[1].value("SELECT count(*) FROM t WHERE v > 'y'"), "1");
    assert!(group.log(2).contains("index \"i\" is now invalid on this member"));
    group.assert_identical();
}

#[test]
fn an_index_that_one_member_cannot_build_stays_invalid_there() {
    let group = Group::start(3);
    let all = sessions(&group);
    // Whether a function fails in a build can depend on the machine, such as on its memory.
    group.superuser(1).run(
        "CREATE FUNCTION setting(text) RETURNS text IMMUTABLE LANGUAGE internal
             AS 'show_config_by_name'",
    );
    all[0].run("CREATE TABLE t AS SELECT 2 n");
    let create = "CREATE INDEX i ON t ((1 / (n - setting('interlock.member_id')::int)))";
    let error = all[0].fails(create, "22012");
    assert!(error.detail.contains("It failed on member 2,"), "{error:?}");
    group.behind_the_back_of(2, || drop(eventually(|| all[0].try_run(create))));
    assert_eq!(all.iter().map(|it| it.value(VALIDITY)).collect::<Vec<_>>(), ["t", "f", "t"]);
    all[0].run("DELETE FROM t");
    heal(&group, &all);
}

#[test]
fn a_concurrent_index_whose_rows_cannot_be_sent_says_what_is_left() {
    let group = Group::start(3);
    group.lose_table_locks();
    let (all, watcher) = (sessions(&group), group.superuser(1));
    // The rows are sent by the only transaction that calls this under a share lock.
    all[0].run(
        "SET app.shift = 1; CREATE SEQUENCE gate; CREATE TABLE rival ();
         CREATE TABLE t AS SELECT n, 'rival'::regclass FROM generate_series(1, 2) n;
         CREATE FUNCTION shifted(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
         BEGIN
             n := n + current_setting('app.shift')::int;
             WHILE n = 3 AND NOT (SELECT is_called FROM public.gate) AND EXISTS (
                 SELECT FROM pg_locks WHERE relation = 'public.t'::regclass AND mode = 'ShareLock'
                     AND pid = pg_backend_pid())
             LOOP PERFORM pg_sleep(0.01); END LOOP;
             RETURN n;
         END $$",
    );
    let create = "CREATE INDEX CONCURRENTLY i ON t (shifted(n))";
    let build = all[0].send(create);
    wait_until("the rows are being sent", || {
        watcher.number("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") > 0
    });
    // The first row has spelled this name, and its lock on that is lost.
    all[1].run("ALTER TABLE rival RENAME TO renamed");
    all[1].run("SELECT setval('gate', 1)");
    let error = build.wait().unwrap_err();
    assert_eq!(error.code, "57014");
    assert_eq!(all[1].value(VALIDITY), "f");
    assert!(error.hint.contains("Drop it"), "{error:?}");
    all[0].run("DROP INDEX i");
    all[0].run(create);
    assert!(all.iter().all(|it| it.value(VALIDITY) == "t"));
    group.assert_identical();
}

/// Text that does not compress, and that sorts anywhere.
fn noise(seed: u32, bytes: u32) -> String {
    let parts = format!("generate_series(1, {}) i", bytes / 32);
    format!("(SELECT string_agg(md5('{seed} ' || i), '') FROM {parts})")
}

const PAGES: &str = "SELECT pg_relation_size('i') / 8192";

/// An entry stays when its row is rolled back, and so do the inner keys that it widened.
#[test]
fn a_value_that_is_too_long_leaves_no_trace_in_the_index() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run(
        "CREATE EXTENSION btree_gist; CREATE TYPE span AS RANGE (subtype = text);
         CREATE TABLE t (v text, r span)",
    );
    for index in ["gist (v)", "spgist (r)", "brin (v)"] {
        session.run(&format!("TRUNCATE t; CREATE INDEX i ON t USING {index}"));
        session.run("INSERT INTO t VALUES ('a', '[a,b)')");
        let before = session.number(PAGES);
        for seed in 0..10 {
            let row = format!("SELECT v, span(v, NULL) FROM {} _(v)", noise(seed, 4100));
            session.fails(&format!("BEGIN; INSERT INTO t {row}"), "54000");
            session.run("ROLLBACK");
        }
        assert_eq!(session.number(PAGES), before, "{index}");
        session.run("DROP INDEX i");
    }
}

/// The keys' type is given the name of one whose keys cannot grow, so no value is refused.
#[test]
fn a_gist_index_that_splits_without_end_stops_growing_and_holds_up_no_member() {
    let group = Group::start(3);
    group.superuser(1).run("CREATE EXTENSION btree_gist; ALTER TYPE gbtreekey_var RENAME TO gidx");
    let all = sessions(&group);
    let try_run = |sql: &str| {
        eventually(|| match all[0].try_run(sql) {
            Err(error) if ["40001", "25006"].contains(&&*error.code) => Err(error),
            outcome => Ok(outcome),
        })
    };
    // GiST chooses at random, and may come to fail on every entry before it runs away.
    wait_until("an entry passes the limit", || {
        let create = "DROP TABLE IF EXISTS t; CREATE TABLE t (v text COLLATE \"C\");
                      CREATE INDEX i ON t USING gist (v)";
        try_run(create).unwrap();
        let (mut committed, mut has_passed) = (0, false);
        for row in 0..200 {
            let bytes = if row < 60 { 1800 } else { 100 + row * 1237 % 3900 };
            match try_run(&format!("INSERT INTO t VALUES ({})", noise(row, bytes))) {
                Ok(_) => committed += 1,
                Err(error) => has_passed |= error.message.contains("splits too many pages"),
            }
            // Each of a member's backends may waste a thousand, once.
            assert!(all.iter().all(|it| it.number(PAGES) < 20_000), "after {row} rows");
        }
        assert!(all.iter().all(|it| it.number("SELECT count(*) FROM t") == committed));
        has_passed
    });
    assert!(group.members().into_iter().all(|id| group.status(id).failures == 0));
}

pub fn crashed_by_a_build() -> Group {
    let group = Group::start(3);
    // It takes its argument for a pointer, as PostGIS's `spgist_geometry_ops_nd` crashes on a NaN.
    group.superuser(1).run(
        "CREATE FUNCTION crash(int8) RETURNS int AS 'textlen' LANGUAGE internal IMMUTABLE STRICT",
    );
    group.run("CREATE TABLE t (n int8); INSERT INTO t VALUES (8)");
    let built = group.session(1).try_run("CREATE INDEX CONCURRENTLY i ON t (crash(n))");
    assert!(built.is_err());
    group
}

#[test]
fn a_concurrent_build_that_crashes_postgresql_is_given_up_and_the_group_comes_back() {
    let group = crashed_by_a_build();
    let is_idle = "SELECT wait_event = 'Extension' FROM pg_stat_activity
                   WHERE backend_type = 'interlock maintenance'";
    for id in group.members() {
        let crashes = || group.log(id).matches("terminated by signal 11").count();
        wait_until("it has crashed three times", || crashes() >= 3);
        wait_until("its worker rests", || {
            let superuser = Session::connect(&group.superuser_url(id));
            superuser.and_then(|it| it.try_run(is_idle)).is_ok_and(|rows| rows == ["t"])
        });
    }
    group.wait_online(&[1, 2, 3]);
    assert!(sessions(&group).iter().all(|it| it.value(VALIDITY) == "f"));
    group.run("DROP INDEX i; INSERT INTO t VALUES (9)");
    group.assert_identical();
}

#[test]
fn distant_keys_close_no_table_on_any_member() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run(
        "CREATE EXTENSION btree_gist;
         CREATE TABLE t (n int, b box, CONSTRAINT i EXCLUDE USING gist (b WITH &&, n WITH =))",
    );
    commit_two_distant_boxes(&group, &all);
    for (id, session) in (1..).zip(&all) {
        // Enough to split the pages that hold them.
        session.run(&format!(
            "INSERT INTO t SELECT -{id} * 1000 - n, box(point(n * 1e197, 1e200 / n))
             FROM generate_series(1, 300) n"
        ));
        session.fails("INSERT INTO t VALUES (-2, box(point(1e3, 1e200)))", "23P01");
    }
    all[1].run("REINDEX INDEX i");
    for session in &all {
        session.run("SET enable_seqscan = off");
        assert_eq!(session.value(VALIDITY), "t");
        assert_eq!(session.number("SELECT count(*) FROM t WHERE b |>> box(point(0, 1))"), 901);
    }
    group.assert_identical();
}

#[test]
fn a_build_over_distant_keys_succeeds_in_any_order_also_on_a_member_that_was_away() {
    let group = Group::start(3);
    group.run(
        "CREATE TABLE t AS SELECT numrange(n, n + 1) r, box(point(n, n), point(n + 0.5, n + 0.5)) b
             FROM generate_series(1, 2000) n;
         INSERT INTO t VALUES ('[1e400,2e400)', '(1e200,0),(1e200,1)'), ('[-2e400,-1e400)', '(0,1e200),(1,1e200)')",
    );
    let add =
        "ALTER TABLE t ADD EXCLUDE USING gist (b WITH &&), ADD EXCLUDE USING gist (r WITH &&)";
    group.behind_the_back_of(3, || {
        eventually(|| match group.session(1).try_run(add) {
            Err(error) if error.code != "22003" => Err(error),
            outcome => Ok(outcome),
        })
        .unwrap();
    });
    group.assert_identical();
    assert_eq!(group.status(3).failures, 0);
}

#[test]
fn a_build_leaves_out_long_values_that_only_an_old_snapshot_can_see() {
    let group = Group::start(3);
    let all = sessions(&group);
    all[0].run("CREATE EXTENSION btree_gist; CREATE TABLE other (); CREATE TABLE t (v text)");
    for seed in 0..20 {
        all[0].run(&format!("INSERT INTO t VALUES ({})", noise(seed, 3000)));
    }
    all[2].run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other");
    all[0].run("DELETE FROM t");
    all[0].run("CREATE INDEX i ON t USING gist (v)");
    assert_eq!(group.synchronized(3).number(PAGES), 1);
    all[2].run("SET enable_seqscan = off");
    assert_eq!(all[2].number("SELECT count(*) FROM t WHERE v > ''"), 20);
}

#[test]
fn an_index_that_keeps_only_a_summary_takes_values_of_any_length() {
    let group = Group::start(3);
    group.run(
        "CREATE EXTENSION ltree;
         CREATE TABLE t (days int4multirange, paths ltree[], fares nummultirange,
                         EXCLUDE USING gist (days WITH &&));
         CREATE INDEX i ON t USING gist (paths); CREATE INDEX ON t USING gist (fares)",
    );
    let all = sessions(&group);
    let insert = |first: i32| {
        format!(
            "INSERT INTO t SELECT range_agg(int4range(n, n + 1)), array_agg(('a.b' || n)::ltree)
             FROM generate_series({first}, 4000, 4) n"
        )
    };
    for (session, first) in all.iter().zip(1..) {
        session.run(&insert(first));
    }
    all[0].fails(&insert(3), "23P01");
    // The bounds of these can themselves be of any length.
    let fares = "SELECT range_agg(numrange(n, n + 1)) FROM generate_series(1, 4000, 4) n";
    all[0].fails(&format!("INSERT INTO t (fares) {fares}"), "54000");
    for session in &all {
        assert_eq!(session.value(VALIDITY), "t");
    }
    group.assert_identical();
}
