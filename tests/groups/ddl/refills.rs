//! A migration that copies a table, empties it and refills it overwrites no sale, whatever else it changes.

use interlock_tests::{Group, Mode, Session};

const KEYED: &str = "CREATE TABLE quota (id serial PRIMARY KEY, sold int)";
const UNKEYED: &str = "CREATE TABLE quota (id serial, sold int)";
const PARTITIONED: &str = "
    CREATE TABLE quota (id serial PRIMARY KEY, sold int) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF quota DEFAULT";

const COPY: &str = "CREATE TABLE copy AS TABLE quota";

/// Each table, with what a migration does once it has its copy. `REFILL` and `SPLIT` are filled in.
const REFILLS: [(&str, &str); 19] = [
    (KEYED, "TRUNCATE quota; REFILL"),
    (UNKEYED, "TRUNCATE quota; ALTER TABLE quota ADD PRIMARY KEY (id); REFILL"),
    (KEYED, "ALTER TABLE quota ALTER id TYPE numeric; TRUNCATE quota; REFILL"),
    (KEYED, "TRUNCATE quota; ALTER TABLE quota DROP CONSTRAINT quota_pkey; REFILL"),
    (
        KEYED,
        "TRUNCATE quota; ALTER TABLE quota DROP CONSTRAINT quota_pkey, ADD PRIMARY KEY (id, sold); REFILL",
    ),
    (KEYED, "TRUNCATE quota; INSERT INTO quota (sold) SELECT sold FROM copy"),
    (
        KEYED,
        "TRUNCATE quota; INSERT INTO quota SELECT -id, sold FROM copy;
         ALTER TABLE quota ALTER id TYPE int USING -id",
    ),
    (
        KEYED,
        "TRUNCATE quota; MERGE INTO quota USING copy ON false WHEN NOT MATCHED THEN INSERT (sold) VALUES (copy.sold)",
    ),
    (
        KEYED,
        "TRUNCATE quota; SAVEPOINT it; TRUNCATE quota; ROLLBACK TO it; INSERT INTO quota VALUES (2, 0)",
    ),
    (KEYED, "DROP TABLE quota; CREATE TABLE quota (id text PRIMARY KEY, sold int); REFILL"),
    (KEYED, "DROP TABLE quota; CREATE TABLE quota AS TABLE copy"),
    (KEYED, "DROP TABLE quota; CREATE TABLE next AS TABLE copy; ALTER TABLE next RENAME TO quota"),
    (
        KEYED,
        "ALTER TABLE quota RENAME TO old; DROP TABLE old; CREATE TABLE quota (LIKE copy); REFILL",
    ),
    (
        KEYED,
        "DROP TABLE quota; CREATE TABLE quota (LIKE copy) PARTITION BY RANGE (id); SPLIT; REFILL",
    ),
    (PARTITIONED, "TRUNCATE quota; SPLIT; REFILL"),
    (PARTITIONED, "TRUNCATE rest; SPLIT; INSERT INTO low TABLE copy"),
    (PARTITIONED, "DROP TABLE rest; SPLIT; REFILL"),
    (PARTITIONED, "ALTER TABLE quota DETACH PARTITION rest; DROP TABLE rest; SPLIT; REFILL"),
    (
        PARTITIONED,
        "TRUNCATE quota; CREATE TABLE low (LIKE quota); INSERT INTO low TABLE copy;
         ALTER TABLE quota ATTACH PARTITION low FOR VALUES FROM (0) TO (9)",
    ),
];

/// Runs `before`, lets a seat be sold, and runs `after`. Returns the error of that. The `COMMIT` may have none.
fn migrate(
    group: &Group,
    admin: &Session,
    table: &str,
    before: &str,
    after: &str,
) -> Option<String> {
    admin.run(&format!(
        "DROP TABLE IF EXISTS quota, copy, log; CREATE TABLE log (n int); {table};
         INSERT INTO quota (sold) VALUES (0)"
    ));
    admin.run(&format!("BEGIN; {before}"));
    group.run("UPDATE quota SET sold = 1; INSERT INTO log VALUES (1)");
    let after = after
        .replace("REFILL", "INSERT INTO quota TABLE copy")
        .replace("SPLIT", "CREATE TABLE low PARTITION OF quota FOR VALUES FROM (0) TO (9)");
    let error = admin.try_run(&after).err();
    admin.run("COMMIT");
    error.map(|it| it.code)
}

#[test]
fn no_refill_from_a_stale_copy_overwrites_a_sale() {
    let group = Group::in_mode(Mode::Default, 2);
    let admin = group.session(2);
    let overwrites = |(table, refill): &(&str, &str)| {
        migrate(&group, &admin, table, COPY, refill).as_deref() != Some("40001")
            || admin.run("SELECT sold FROM quota") != ["1"]
    };
    assert_eq!(Vec::from_iter(REFILLS.into_iter().filter(overwrites)), []);
    group.assert_identical();
}

#[test]
fn each_refill_commits_if_the_table_was_locked_before_it_was_copied() {
    let group = Group::in_mode(Mode::Default, 2);
    let admin = group.session(2);
    for (table, refill) in REFILLS {
        let after = format!("LOCK quota; {COPY}; {refill}");
        assert_eq!(migrate(&group, &admin, table, "SELECT", &after), None, "{refill}");
    }
    group.assert_identical();
}

#[test]
fn a_migration_that_refills_nothing_commits_beside_a_sale() {
    let group = Group::in_mode(Mode::Default, 2);
    let admin = group.session(2);
    for rest in [
        "TRUNCATE quota; INSERT INTO log VALUES (2); CREATE TABLE next AS TABLE copy; DROP TABLE next",
        "DROP TABLE quota; CREATE TABLE quota AS TABLE copy WITH NO DATA; INSERT INTO log VALUES (2)",
        "ALTER TABLE quota DROP sold; INSERT INTO quota VALUES (2)",
        "SAVEPOINT it; TRUNCATE quota; ROLLBACK TO it; INSERT INTO quota VALUES (2, 0)",
        "TRUNCATE quota; INSERT INTO log VALUES (2); TRUNCATE log",
    ] {
        assert_eq!(migrate(&group, &admin, KEYED, COPY, rest), None, "{rest}");
    }
    group.assert_identical();
}
