//! A row with many old versions is found by a hint, which must never change an answer.

use interlock_tests::{Group, Session, optimistic_groups};

/// Each update moves a row, since it changes an indexed column.
const SEATS: &str = "
    CREATE TABLE seat (service int8, name text, code uuid UNIQUE, version int, note int,
                       PRIMARY KEY (service, name))
    WITH (autovacuum_enabled = false);
    CREATE INDEX ON seat (version);
    INSERT INTO seat SELECT 1, name, md5(name)::uuid, 0 FROM unnest('{a,b}'::text[]) name";

const A: &str = "service = 1 AND name = 'a'";

fn by_index(group: &Group, member: u64) -> Session {
    let session = group.synchronized(member);
    session.run("SET enable_seqscan = off; SET enable_bitmapscan = off");
    session
}

/// Gives both seats 100 versions, which the returned session keeps alive on member 2.
fn with_old_versions(group: &Group) -> Session {
    group.run(SEATS);
    let (writer, holder) = (group.session(1), by_index(group, 2));
    holder.run("BEGIN; SELECT");
    (0..100).for_each(|_| drop(writer.run("UPDATE seat SET version = version + 1")));
    holder
}

fn version(session: &Session, of: &str) -> Vec<String> {
    session.run(&format!("SELECT version FROM seat WHERE {of}"))
}

#[test]
fn a_busy_row_is_read_and_updated_without_visiting_its_old_versions() {
    let group = Group::start(3);
    let (_holder, client) = (with_old_versions(&group), by_index(&group, 2));
    let visited = "SELECT pg_stat_get_xact_tuples_returned('seat_pkey'::regclass)
                        + pg_stat_get_xact_tuples_returned('seat_code_key'::regclass)
                        + pg_stat_get_xact_blocks_fetched('seat'::regclass)";
    for statement in [
        format!("SELECT * FROM seat WHERE {A}"),
        "SELECT * FROM seat WHERE code = md5('a')::uuid".into(),
        format!("UPDATE seat SET version = version + 1 WHERE {A}"),
        format!(
            "SET enable_bitmapscan = on; SET enable_indexscan = off; SELECT * FROM seat WHERE {A}"
        ),
    ] {
        client.run("BEGIN");
        let before = client.number(visited);
        client.run(&statement);
        let count = client.number(visited) - before;
        assert!(count < 20, "{statement} visited {count}");
        client.run("COMMIT");
    }
    assert_eq!(version(&client, A), ["101"]);
    group.assert_identical();
}

#[test]
fn a_hint_changes_no_answer() {
    optimistic_groups();
    let group = Group::start(3);
    let holder = with_old_versions(&group);
    let [writer, client, earlier] = [1, 2, 2].map(|member| by_index(&group, member));
    earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
    writer.run("UPDATE seat SET version = version + 1");
    assert_eq!([&client, &earlier, &holder].map(|it| version(it, A).concat()), ["101", "100", "0"]);

    // A scan may turn round, also on a version that has no index entry of its own.
    writer.run("UPDATE seat SET note = 1");
    client.run(&format!("BEGIN; DECLARE c SCROLL CURSOR FOR SELECT version FROM seat WHERE {A}"));
    let fetched = ["NEXT", "NEXT", "PRIOR", "PRIOR", "ALL"]
        .map(|way| client.run(&format!("FETCH {way} c")).len());
    assert_eq!(fetched, [1, 0, 1, 0, 1]);
    // The transaction's own versions have no hint.
    client.run(&format!("UPDATE seat SET version = -1 WHERE {A}"));
    assert_eq!(version(&client, A), ["-1"]);
    client.run("ROLLBACK");

    // The executor takes a key for unchanged if only a trigger has changed it.
    client.run(
        "CREATE FUNCTION to_a() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.name = 'a'; RETURN new; END$$;
         CREATE TRIGGER to_a BEFORE UPDATE ON seat FOR EACH ROW WHEN (new.version < 0) EXECUTE FUNCTION to_a()",
    );
    client.fails("UPDATE seat SET version = -1 WHERE service = 1 AND name = 'b'", "23505");

    writer.run(&format!("UPDATE seat SET name = 'c' WHERE {A}"));
    assert_eq!(version(&client, A), [""; 0]);
    earlier.run("INSERT INTO seat VALUES (1, 'a', NULL, 7)");
    assert_eq!(version(&earlier, A).len(), 2);
    earlier.run("ROLLBACK");
    holder.run("ROLLBACK");

    // The hints now point past the table's end, and then at other rows.
    writer.run("DELETE FROM seat");
    client.run("SELECT");
    client.run("VACUUM (TRUNCATE) seat");
    assert_eq!(version(&client, A), [""; 0]);
    writer.run("INSERT INTO seat SELECT 1, n, NULL, n FROM generate_series(1, 999) n; INSERT INTO seat VALUES (1, 'a', NULL, 0)");
    writer.run(&format!("UPDATE seat SET version = 1000 WHERE {A}"));
    assert_eq!(version(&client, A), ["1000"]);
    group.assert_identical();
}

#[test]
fn a_hint_hides_no_duplicate_once_its_index_is_deferrable() {
    let group = Group::start(3);
    group.run(&format!("{SEATS}; CREATE UNIQUE INDEX by_name ON seat (name)"));
    let [writer, holder, client] = [1, 2, 2].map(|member| by_index(&group, member));
    holder.run("BEGIN; SELECT");
    (0..100).for_each(|_| drop(writer.run("UPDATE seat SET version = version + 1")));
    client.run("ALTER TABLE seat ADD UNIQUE USING INDEX by_name DEFERRABLE INITIALLY DEFERRED");
    client.run("BEGIN; INSERT INTO seat VALUES (2, 'a', NULL, 0)");
    assert_eq!(version(&client, "name = 'a' ORDER BY version"), ["0", "100"]);
}
