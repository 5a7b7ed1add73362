//! A transaction that copies a table and then discards it loses no sale that its snapshot lacks.

use interlock_tests::{Group, Mode, Session, optimistic_groups, wait_until};

use crate::transactions::snapshots::{PATIENT, set_locking};

const TABLES: &str = "
    DROP SCHEMA IF EXISTS s, old, new CASCADE; CREATE SCHEMA s; CREATE SCHEMA new;
    CREATE DOMAIN s.price AS int; CREATE TABLE s.other (id int);
    CREATE TABLE s.trip (id int PRIMARY KEY);
    CREATE TABLE s.sale (id int REFERENCES s.trip, price s.price) PARTITION BY RANGE (id);
    CREATE TABLE s.early PARTITION OF s.sale FOR VALUES FROM (0) TO (10);
    CREATE TABLE s.late PARTITION OF s.sale FOR VALUES FROM (10) TO (20);
    CREATE TABLE s.parent (id int); CREATE TABLE s.child () INHERITS (s.parent);
    INSERT INTO s.trip VALUES (1), (11)";

const SALE: &str = "INSERT INTO s.sale VALUES (1); INSERT INTO s.child VALUES (1)";

const COPY: &str = "CREATE TABLE new.sale AS SELECT id FROM s.sale UNION ALL TABLE s.parent";

const DISCARDS: [&str; 13] = [
    "TRUNCATE s.sale",
    "TRUNCATE s.trip CASCADE",
    "LOCK s.sale; TRUNCATE s.early",
    "DROP TABLE s.sale",
    "DROP SCHEMA s CASCADE",
    "ALTER TABLE s.sale DROP price",
    "DROP DOMAIN s.price CASCADE",
    "ALTER TABLE s.child RENAME TO former",
    "ALTER TABLE s.sale RENAME TO former",
    "ALTER TABLE s.early SET SCHEMA new",
    "ALTER TABLE s.sale DETACH PARTITION s.early",
    "ALTER TABLE s.child NO INHERIT s.parent",
    "ALTER SCHEMA s RENAME TO old; ALTER SCHEMA new RENAME TO s",
];

/// Runs `migration` in a transaction on member 2 whose snapshot lacks `sale`. Returns its error.
fn migrate(group: &Group, admin: &Session, sale: &str, migration: &str) -> Option<String> {
    admin.run(TABLES);
    admin.run("BEGIN; SELECT 1");
    group.synchronized(1).run(sale);
    group.synchronized(2).run("SELECT");
    let error = admin.try_run(&format!("{migration}; COMMIT")).err();
    admin.run("ROLLBACK");
    error.map(|it| it.code)
}

#[test]
fn a_table_is_not_discarded_after_a_copy_that_has_missed_a_sale() {
    optimistic_groups();
    let group = Group::start(2);
    let admin = group.synchronized(2);
    let commits = |discard: &&str| {
        migrate(&group, &admin, SALE, &format!("{COPY}; {discard}")).as_deref() != Some("40001")
    };
    assert_eq!(DISCARDS.into_iter().filter(commits).collect::<Vec<_>>(), [""; 0]);
    let if_empty =
        "DO $$ BEGIN IF NOT EXISTS (TABLE s.early) THEN DROP TABLE s.early; END IF; END $$";
    assert_eq!(migrate(&group, &admin, SALE, if_empty).as_deref(), Some("40001"));
    group.assert_identical();
}

#[test]
fn it_is_discarded_if_nobody_else_has_written_it() {
    let group = Group::start(2);
    let admin = group.synchronized(2);
    let elsewhere = "INSERT INTO s.other VALUES (1); DELETE FROM s.sale; DELETE FROM s.parent";
    for discard in DISCARDS {
        let migration = format!("{COPY}; {discard}");
        assert_eq!(migrate(&group, &admin, elsewhere, &migration), None, "{discard}");
    }
    group.assert_identical();
}

#[test]
fn a_migration_that_discards_nothing_which_it_has_missed_commits_beside_a_sale() {
    let group = Group::in_mode(Mode::Default, 2);
    let admin = group.synchronized(2);
    for migration in [
        "TRUNCATE s.sale".into(),
        "TABLE s.late; DROP TABLE s.sale".into(),
        format!("LOCK s.sale, s.parent; {COPY}; TRUNCATE s.sale; DROP TABLE s.child"),
        format!("{COPY}; ALTER TABLE s.sale DETACH PARTITION s.late; DROP TABLE s.late"),
        format!("{COPY}; ALTER TABLE s.sale ADD note text; CREATE INDEX ON s.sale (id)"),
        format!("{COPY}; SAVEPOINT p; TRUNCATE s.late; ROLLBACK TO p"),
    ] {
        assert_eq!(migrate(&group, &admin, SALE, &migration), None, "{migration}");
    }
    group.assert_identical();
}

/// The snapshot cannot move, since the transaction has used another table that has changed.
#[test]
fn a_table_that_was_not_read_is_truncated_beside_a_sale() {
    let group = Group::start(2);
    let admin = group.synchronized(2);
    for migration in [
        "TABLE s.child; TRUNCATE s.sale",
        "INSERT INTO s.child VALUES (2); TRUNCATE s.sale",
        "TABLE s.child; TRUNCATE s.sale; DROP TABLE s.sale",
    ] {
        assert_eq!(migrate(&group, &admin, SALE, migration), None, "{migration}");
    }
    group.assert_identical();
}

#[test]
fn a_truncation_goes_by_every_kind_of_read() {
    optimistic_groups();
    let group = Group::start(2);
    let admin = group.superuser(2);
    admin.run(
        "SET interlock.consistency = synchronized;
         ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO PUBLIC;
         ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC",
    );
    for read in [
        "SELECT table_to_xml('s.early', true, true, '')",
        "COPY s.early TO '/dev/null'",
        "DECLARE c CURSOR FOR TABLE s.sale; FETCH ALL c; CLOSE c",
        "WITH gone AS (DELETE FROM s.sale RETURNING id) INSERT INTO s.other TABLE gone",
        "SAVEPOINT p; TABLE s.sale; ROLLBACK TO p",
    ] {
        let error = migrate(&group, &admin, SALE, &format!("{read}; TRUNCATE s.sale"));
        assert_eq!(error.as_deref(), Some("40001"), "{read}");
    }
}

/// A sale to each table comes between every copy and its discard, unless that table is fenced.
#[test]
fn a_busy_table_is_discarded_when_that_is_retried() {
    let group = Group::start(2);
    let fenced = || group.status(1).replication.map_or(0, |it| it.tally.fenced);
    let starves = |discard: &&str| {
        let admin = group.synchronized(2);
        admin.run(TABLES);
        let sellers = ["s.sale", "s.child"].map(|table| (group.synchronized(1), table));
        (0..10).all(|_| {
            admin.run(&format!("BEGIN; {COPY}"));
            let sales = sellers.each_ref().map(|(seller, table)| {
                let before = fenced();
                let sale = seller.send(&format!("INSERT INTO {table} VALUES (1)"));
                wait_until("the sale has tried", || sale.is_answered() || fenced() > before);
                sale
            });
            group.synchronized(2).run("SELECT");
            let error = admin.try_run(&format!("{discard}; COMMIT")).err();
            if error.is_some() {
                admin.run("ROLLBACK");
            }
            sales.into_iter().for_each(|sale| drop(sale.wait()));
            error.inspect(|it| assert_eq!(it.code, "40001")).is_some()
        })
    };
    assert_eq!(DISCARDS.into_iter().filter(starves).collect::<Vec<_>>(), [""; 0]);
    group.assert_identical();
}

/// Member 2 applies slowly, so it is a little behind after the sales.
#[test]
fn a_member_that_is_behind_moves_every_acknowledged_sale_or_none() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run("CREATE TABLE sale (id int); CREATE TABLE archive (id int)");
    group.slow(2, 10);
    let (seller, mut sold) = (group.synchronized(1), 0);
    for locking in ["off", "on"] {
        set_locking(&group, locking);
        for level in ["auto", "local"] {
            let admin = group.synchronized(2);
            admin.run(&format!("SET interlock.consistency = {level}; TABLE sale"));
            (0..5).for_each(|_| drop(seller.run("INSERT INTO sale VALUES (1)")));
            sold += 5;
            if let Err(error) = admin.try_run("INSERT INTO archive TABLE sale; TRUNCATE sale") {
                assert_eq!(error.code, "40001");
            }
            let kept = seller.number("SELECT count(*) FROM (TABLE sale UNION ALL TABLE archive) _");
            assert_eq!(kept, sold, "{level}, with locking {locking}");
        }
    }
}

#[test]
fn a_copy_in_a_transaction_of_its_own_has_every_acknowledged_sale() {
    let group = Group::found_in(Mode::Default, 3, &[PATIENT], &[]);
    group.run("CREATE TABLE sale (id int); CREATE TABLE archive (id int)");
    let (seller, admin) = (group.synchronized(1), group.session(2));
    admin.run("TABLE sale");
    group.slow(2, 10);
    for (copy, to) in [
        ("INSERT INTO archive TABLE sale", "archive"),
        ("CREATE TABLE old AS SELECT * FROM sale", "old"),
    ] {
        (0..5).for_each(|_| drop(seller.run("INSERT INTO sale VALUES (1)")));
        admin.run(copy);
        admin.run("TRUNCATE sale");
        assert_eq!(seller.number(&format!("SELECT count(*) FROM {to}")), 5, "{copy}");
    }
}

#[test]
fn a_transaction_does_not_lose_to_its_own_writes() {
    let group = Group::start(1);
    let admin = group.synchronized(1);
    let uses =
        "TABLE s.number; SELECT setval('s.number', 7); INSERT INTO s.sale VALUES (1); TABLE s.sale";
    for discard in DISCARDS.into_iter().chain(["DROP SEQUENCE s.number"]) {
        admin.run(&format!("{TABLES}; CREATE SEQUENCE s.number"));
        admin.run(&format!("BEGIN; {uses}"));
        admin.run(&format!("{discard}; COMMIT"));
    }
}
