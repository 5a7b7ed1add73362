//! What a lone migration was told has happened, and it loses to nothing of its own.

use std::path::Path;

use interlock_tests::{Group, Raw, pg_config, postgres_major, requests, wait_until};

const SEAT_KEY: &str =
    "CREATE OR REPLACE FUNCTION seat_key(seat text) RETURNS text IMMUTABLE LANGUAGE sql";

fn with_bookings(members: u64) -> Group {
    let group = Group::start(members);
    group.run(&format!(
        "{SEAT_KEY} RETURN seat;
         CREATE TABLE booking (seat text); CREATE TABLE migration (name text);
         CREATE UNIQUE INDEX one_each ON booking (seat_key(seat));
         INSERT INTO booking VALUES ('a-7')"
    ));
    group
}

#[track_caller]
fn assert_seat_is_taken(group: &Group) {
    for id in group.members() {
        group.session(id).fails("INSERT INTO booking VALUES ('a-7')", "23505");
    }
}

#[test]
fn a_reindex_in_a_transaction_that_writes_rebuilds_the_index_on_every_member() {
    let group = with_bookings(3);
    let owner = group.session(1);
    let correct = |turn| format!("{SEAT_KEY} RETURN seat || '{turn}'");
    let (reindex, note) = ("REINDEX INDEX one_each", "INSERT INTO migration VALUES ('x')");
    let migrations = [
        format!("{reindex}; {note}"),
        format!("{note}; REINDEX TABLE booking; INSERT INTO booking VALUES ('b-1')"),
        format!("{reindex}; NOTIFY done"),
        format!("{reindex}; CREATE TEMP TABLE kept AS SELECT 1; {note}"),
        format!("{}; {reindex}", correct(100)),
        format!("{reindex}; ALTER INDEX one_each RENAME TO other"),
    ];
    for (turn, migration) in migrations.iter().enumerate() {
        owner.run(&correct(turn));
        owner.run(&format!("BEGIN; {migration}; COMMIT"));
        assert_seat_is_taken(&group);
    }

    group.wait_until_acquainted();
    group.stop(3);
    group.wait_online(&[1, 2]);
    owner.run(&correct(200));
    let mut requests = requests::pipeline(&["REINDEX TABLE booking", note]);
    requests.push(requests::Sync);
    assert!(!Raw::connect(&group.url(1)).exchange(&requests).contains("E:"));
    group.restart(3);
    group.wait_online(&[3]);
    assert_seat_is_taken(&group);
    group.assert_identical();
}

#[test]
fn a_reindex_whose_function_reads_a_table_travels_with_the_rows() {
    let group = with_bookings(2);
    group.run(&format!(
        "BEGIN; INSERT INTO migration VALUES ('x');
         {SEAT_KEY} RETURN seat || (SELECT min(name) FROM migration); REINDEX TABLE booking; COMMIT"
    ));
    assert_seat_is_taken(&group);
    group.assert_identical();
}

#[test]
fn a_reindex_that_was_rolled_back_does_not_travel_and_that_of_a_catalog_cannot() {
    let group = with_bookings(1);
    let (admin, file) = (group.superuser(1), "SELECT pg_relation_filenode('one_each')");
    let before = admin.value(file);
    let begin = "BEGIN; INSERT INTO migration VALUES ('x'); SAVEPOINT s";
    admin.run(&format!("{begin}; REINDEX TABLE booking; ROLLBACK TO s; COMMIT"));
    assert_eq!(admin.value(file), before);
    admin.fails(&format!("{begin}; REINDEX TABLE pg_cast; COMMIT"), "0A000");
}

#[test]
fn a_migration_does_not_lose_to_maintenance() {
    let group = Group::start(2);
    group.run("CREATE TABLE fare (id serial PRIMARY KEY); CREATE TABLE booking AS SELECT 1 AS n");
    let [owner, other] = [1, 2].map(|id| group.session(id));
    for (turn, (who, maintenance)) in
        [(&owner, "ANALYZE fare"), (&owner, "REINDEX TABLE fare"), (&other, "VACUUM fare")]
            .into_iter()
            .enumerate()
    {
        owner.run("BEGIN; SELECT");
        who.run(maintenance);
        owner.run("INSERT INTO fare DEFAULT VALUES");
        owner.run(&format!("ALTER TABLE booking ADD c{turn} int"));
        owner.run("UPDATE booking SET n = n + 1; COMMIT");
    }
    group.assert_identical();
}

#[test]
fn a_column_gets_the_default_of_the_clause_that_has_added_it() {
    let group = with_bookings(2);
    let add = "ADD IF NOT EXISTS state text DEFAULT lower";
    group.run(&format!("ALTER TABLE booking {add}('unpaid'), {add}('paid')"));
    group.run("INSERT INTO booking VALUES ('b-1')");
    assert_eq!(group.run("SELECT state FROM booking"), ["unpaid", "unpaid"]);

    group.run(
        "INSERT INTO migration VALUES ('x');
         CREATE FUNCTION latest() RETURNS text STABLE RETURN (SELECT max(name) FROM migration);
         ALTER TABLE booking DROP state, ADD state text NOT NULL DEFAULT latest()",
    );
    assert_eq!(group.run("SELECT state FROM booking"), ["x", "x"]);
    group.assert_identical();
}

#[test]
fn a_change_that_may_give_rows_other_keys_fails_no_write_of_an_untouched_row() {
    let group = Group::start(2);
    let [owner, seller] = [1, 2].map(|id| group.session(id));
    for (key, change) in [
        ("PRIMARY KEY", "ALTER TABLE seat RENAME TO spot; ALTER TABLE spot RENAME TO seat"),
        ("PRIMARY KEY", "ALTER TABLE seat DROP CONSTRAINT seat_pkey, ADD PRIMARY KEY (id, coach)"),
        ("", "ALTER TABLE seat ADD price int"),
    ] {
        owner.run(&format!(
            "DROP TABLE IF EXISTS seat; CREATE TABLE seat (id int {key}, coach int, sold bool);
             INSERT INTO seat VALUES (1, 1), (2, 1), (3, 1)"
        ));
        seller.run("BEGIN; SELECT");
        owner.run("UPDATE seat SET sold = true WHERE id = 1");
        owner.run(change);
        seller.run("UPDATE seat SET sold = true WHERE id = 2; DELETE FROM seat WHERE id = 3");
        seller.run("COMMIT; BEGIN; SELECT");
        owner.run("UPDATE seat SET sold = false WHERE id = 1");
        owner.run(&change.replace("price", "tax"));
        seller.fails("UPDATE seat SET sold = true WHERE id = 1", "40001");
        seller.run("ROLLBACK");
    }
    group.assert_identical();
}

#[test]
fn a_change_that_waits_for_a_weak_lock_ends_with_its_client() {
    let group = with_bookings(2);
    let holder = group.session(2);
    holder.run("BEGIN; LOCK booking IN SHARE MODE");
    // One says goodbye, as libpq does, and one just disappears.
    for goodbye in [&b"X\0\0\0\x04"[..], b""] {
        let mut owner = Raw::connect(&group.url(1));
        owner.send(&[requests::query("ALTER TABLE booking SET (fillfactor = 50)")]);
        let waiters = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
        wait_until("it waits", || holder.number(waiters) > 0);
        owner.write(goodbye);
        drop(owner);
        wait_until("it has left the queue", || holder.number(waiters) == 0);
    }
}

#[test]
fn an_analyze_in_a_pipeline_that_writes_leaves_statistics_on_its_own_member() {
    let group = with_bookings(1);
    let (mut owner, watcher) = (Raw::connect(&group.url(1)), group.session(1));
    let note = "INSERT INTO migration VALUES ('x')";
    for (table, statements) in
        [("migration", [note, "ANALYZE migration"]), ("booking", ["ANALYZE booking", note])]
    {
        watcher.run(&format!("ALTER TABLE {table} SET (autovacuum_enabled = off)"));
        owner.exchange(&[requests::pipeline(&statements), vec![requests::Sync]].concat());
        let statistics = format!("SELECT count(*) FROM pg_stats WHERE tablename = '{table}'");
        wait_until("it has been analyzed", || watcher.number(&statistics) > 0);
    }
}

#[test]
fn a_reindex_is_replayed_on_a_member_that_has_no_toast_table() {
    let group = Group::start(2);
    group.run("CREATE TABLE seat (id int PRIMARY KEY, note text)");
    group.run("ALTER TABLE seat DROP note");
    group.session(2).run("VACUUM FULL seat");
    group.session(1).run("BEGIN; REINDEX TABLE seat; INSERT INTO seat VALUES (1); COMMIT");
    group.assert_identical();
}

#[test]
fn a_concurrent_refresh_removes_more_rows_than_a_transaction_keeps_addresses_of() {
    let group = Group::start_with(1, &["replication.threshold_halvings=16"]);
    group.run(
        "CREATE TABLE seat AS SELECT generate_series(1, 2000) id;
         CREATE MATERIALIZED VIEW free AS TABLE seat; CREATE UNIQUE INDEX ON free (id)",
    );
    group.run("TRUNCATE seat");
    group.run("REFRESH MATERIALIZED VIEW CONCURRENTLY free");
    assert_eq!(group.session(1).number("SELECT count(*) FROM free"), 0);
}

#[test]
fn a_gist_index_takes_a_long_array_of_paths_but_no_long_path() {
    let group = Group::start(2);
    let insert = "INSERT INTO route SELECT array_agg(format('r%s.s%s', id, n)::ltree)
                  FROM generate_series(1, 400) id, generate_series(1, 200) n GROUP BY id";
    group.run(&format!(
        "CREATE EXTENSION ltree; CREATE TABLE route (stops ltree[], line ltree); {insert}"
    ));
    group.run("CREATE INDEX ON route USING gist (stops); CREATE INDEX ON route USING gist (line)");
    group.run(insert);
    let session = group.session(2);
    session.run("SET enable_seqscan = off");
    assert_eq!(session.number("SELECT count(*) FROM route WHERE stops ~ 'r7.s200'"), 2);
    session
        .fails("INSERT INTO route (line) VALUES ((repeat('paris.', 300) || 'x')::ltree)", "54000");
    group.assert_identical();
}

#[test]
fn indexes_that_keep_a_bounding_box_take_a_shape_of_many_points() {
    // Only Debian's own PostgreSQL has a package of PostGIS.
    let control = Path::new(&pg_config("--sharedir")).join("extension/postgis.control");
    if postgres_major() > 15 && !control.exists() {
        return;
    }
    let group = Group::start(2);
    group.superuser(1).run("CREATE EXTENSION postgis");
    group.run("CREATE TABLE zone (flat geometry, round geography)");
    let insert = "INSERT INTO zone SELECT it, it FROM generate_series(1, 300) id,
                      ST_Buffer(ST_Point(id / 10.0, 0), 0.01, 100) it";
    group.run(insert);
    for index in [
        "spgist (flat)",
        "spgist (flat spgist_geometry_ops_3d)",
        "spgist (flat spgist_geometry_ops_nd)",
        "spgist (round)",
        "brin (flat)",
        "brin (flat brin_geometry_inclusion_ops_3d)",
        "brin (round)",
    ] {
        group.run(&format!("CREATE INDEX ON zone USING {index}"));
    }
    group.run(insert);
    let session = group.session(2);
    session.run("SET enable_seqscan = off");
    assert_eq!(session.number("SELECT count(*) FROM zone WHERE flat && ST_Point(7, 0)"), 2);
    // An included column is stored whole.
    session.fails("CREATE INDEX ON zone USING spgist (round) INCLUDE (flat)", "54000");
    group.assert_identical();
}

#[test]
fn a_gist_index_takes_a_long_calendar_of_single_days() {
    let group = Group::start(2);
    let insert = "INSERT INTO train SELECT range_agg(daterange(day, day + 1))
                  FROM generate_series(1, 300) id, generate_series(1, 2000, 2) n,
                       LATERAL (SELECT date '2027-01-01' + id + n) it (day) GROUP BY id";
    group.run(&format!("CREATE TABLE train (days datemultirange, fares nummultirange); {insert}"));
    group.run("CREATE INDEX ON train USING gist (days); CREATE INDEX ON train USING gist (fares)");
    group.run(insert);
    let session = group.session(2);
    session.run("SET enable_seqscan = off");
    assert_eq!(session.number("SELECT count(*) FROM train WHERE days @> date '2029-01-01'"), 300);
    let long_bound = "nummultirange(numrange(0, repeat('9', 9000)::numeric))";
    session.fails(&format!("INSERT INTO train (fares) VALUES ({long_bound})"), "54000");
    group.assert_identical();
}
