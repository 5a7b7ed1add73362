//! A migration that copies a table, empties it and refills it overwrites no sale, whatever else it changes.

use interlock_tests::{Group, Mode, Session};

use crate::transactions::snapshots::set_locking;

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

/// Ways in which a copy misses a sale: the table, what the copy is made of, and the sale.
const MISSES: [(&str, &str, &str); 6] = [
    (KEYED, "TABLE quota", "INSERT INTO quota VALUES (9, 1)"),
    (PARTITIONED, "TABLE quota", "INSERT INTO quota VALUES (9, 1)"),
    (
        "CREATE TABLE quota (id serial, sold int) PARTITION BY LIST (id);
         CREATE TABLE nine PARTITION OF quota FOR VALUES IN (9)",
        "SELECT * FROM quota WHERE id <> 9",
        "INSERT INTO quota VALUES (9, 1)",
    ),
    (LISTED, "TABLE quota", "ATTACH_NINE; COMMIT; INSERT INTO quota VALUES (9, 1)"),
    (LISTED, "TABLE quota", "ATTACH_FILLED"),
    (
        "CREATE TABLE quota (id serial, sold int); CREATE TABLE nine (LIKE quota)",
        "TABLE quota",
        "ALTER TABLE nine INHERIT quota; COMMIT; INSERT INTO nine VALUES (9, 1)",
    ),
];

const LISTED: &str = "
    CREATE TABLE quota (id serial, sold int) PARTITION BY LIST (id); CREATE TABLE nine (LIKE quota);
    CREATE TABLE eight (LIKE quota); INSERT INTO eight VALUES (8, 1)";

/// Every copy here is empty, so no refill inserts a row.
#[test]
fn no_refill_in_any_mode_drops_a_sale_that_its_copy_has_missed() {
    let refills = [
        "TRUNCATE quota; INSERT INTO quota TABLE copy",
        "LOCK quota; TRUNCATE quota; INSERT INTO quota TABLE copy",
        "TRUNCATE quota; WITH it AS (INSERT INTO quota TABLE copy) SELECT",
        "TRUNCATE quota; MERGE INTO quota USING copy ON false WHEN NOT MATCHED THEN INSERT VALUES (copy.id)",
        "TRUNCATE quota; COPY quota FROM '/dev/null'",
        "DROP TABLE quota CASCADE; CREATE TABLE quota AS TABLE copy",
    ];
    let modes = [
        ("off", "BEGIN"),
        ("off", "BEGIN ISOLATION LEVEL REPEATABLE READ"),
        ("off", "BEGIN; SET LOCAL interlock.consistency = auto"),
        ("on", "BEGIN"),
    ];
    let group = Group::in_mode(Mode::Default, 1);
    let mut losses = Vec::new();
    for (locking, begin) in modes {
        set_locking(&group, locking);
        let (admin, seller) = (group.superuser(1), group.superuser(1));
        for (table, query, sale) in MISSES {
            admin.run(&format!("DROP TABLE IF EXISTS quota, nine, eight CASCADE; {table}"));
            let sale = sale
                .replace("ATTACH_NINE", "ALTER TABLE quota ATTACH PARTITION nine FOR VALUES IN (9)")
                .replace(
                    "ATTACH_FILLED",
                    "ALTER TABLE quota ATTACH PARTITION eight FOR VALUES IN (8)",
                );
            admin.run(&format!("{begin}; CREATE TEMP TABLE copy AS {query}; SAVEPOINT copied"));
            seller.run(&sale);
            for refill in refills {
                let code = admin.try_run(refill).err().map(|it| it.code);
                losses.extend(
                    (code.as_deref() != Some("40001"))
                        .then(|| (locking, begin, sale.clone(), refill)),
                );
                admin.run("ROLLBACK TO copied");
            }
            admin.run("ROLLBACK");
        }
    }
    assert_eq!(losses, []);
}

#[test]
fn with_locking_on_a_refill_commits_only_if_its_copy_is_current() {
    let group = Group::in_mode(Mode::Default, 2);
    set_locking(&group, "on");
    let admin = group.session(2);
    for (table, refill) in REFILLS {
        assert_eq!(
            migrate(&group, &admin, table, COPY, refill).as_deref(),
            Some("40001"),
            "{refill}"
        );
        let after = format!("LOCK quota; {COPY}; {refill}");
        assert_eq!(migrate(&group, &admin, table, "SELECT", &after), None, "{refill}");
    }
}

#[test]
fn with_locking_on_no_refill_drops_a_sale_that_came_after_a_query_that_only_locked() {
    let group = Group::in_mode(Mode::Default, 2);
    set_locking(&group, "on");
    let admin = group.session(2);
    admin.run(&format!("{KEYED}; CREATE TABLE log (n int)"));
    for look in [
        "SELECT 1 FROM quota FOR UPDATE",
        "SELECT FROM quota FOR KEY SHARE",
        "INSERT INTO log SELECT count(*) FROM (SELECT FROM quota FOR UPDATE) it",
        "WITH logged AS (INSERT INTO log VALUES (0)) SELECT FROM quota FOR UPDATE",
    ] {
        admin.run("TRUNCATE quota");
        assert!(admin.run(&format!("BEGIN; {look}")).is_empty());
        group.run("INSERT INTO quota (sold) VALUES (1)");
        admin.fails("TRUNCATE quota; INSERT INTO quota (sold) VALUES (0)", "40001");
        admin.run("ROLLBACK");
        assert_eq!(admin.run("SELECT sold FROM quota"), ["1"]);
    }
}

#[test]
fn a_loader_that_reads_nothing_refills_a_busy_partition() {
    let group = Group::in_mode(Mode::Default, 2);
    let table =
        format!("{PARTITIONED}; CREATE TABLE high PARTITION OF quota FOR VALUES FROM (9) TO (99)");
    let before = "INSERT INTO quota VALUES (9, 0)";
    let after = "TRUNCATE rest; INSERT INTO quota VALUES (2, 0)";
    assert_eq!(migrate(&group, &group.session(2), &table, before, after), None);
}
