//! A row that cannot be replicated is refused at its statement, and not at the `COMMIT`.

use interlock_tests::{Group, Mode, Session};

fn is_refused_at_once(seller: &Session, sale: &str, code: &str) {
    seller.run("BEGIN");
    seller.fails(sale, code);
    seller.run("ROLLBACK");
}

#[test]
fn a_missing_right_to_an_indexs_function_fails_the_update() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE ROLE kiosk; CREATE TABLE seat AS SELECT '1A' AS label, false sold;
         CREATE FUNCTION fold(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower($1); END';
         REVOKE EXECUTE ON FUNCTION fold FROM PUBLIC;
         CREATE INDEX ON seat (fold(label)); GRANT UPDATE (sold) ON seat TO kiosk",
    );
    let kiosk = group.superuser(1);
    kiosk.run("SET ROLE kiosk");
    is_refused_at_once(&kiosk, "UPDATE seat SET sold = true", "42501");
    group.run("GRANT EXECUTE ON FUNCTION fold TO kiosk");
    kiosk.run("BEGIN; UPDATE seat SET sold = true; COMMIT");
}

#[test]
fn a_value_that_cannot_travel_fails_its_statement() {
    let group = Group::in_mode(Mode::Default, 1);
    let seller = group.session(1);
    seller.run(
        "CREATE TABLE booking (source regclass, note text); ALTER TABLE booking ALTER note SET STORAGE PLAIN;
         CREATE TABLE draft AS SELECT repeat('x', 20000) note; INSERT INTO booking DEFAULT VALUES",
    );
    seller.run("CREATE TEMP TABLE cart ()");
    for (sale, code) in [
        ("INSERT INTO booking (note) TABLE draft", "54000"),
        ("INSERT INTO booking VALUES ('cart')", "0A000"),
        ("UPDATE booking SET source = 4000000", "0A000"),
    ] {
        is_refused_at_once(&seller, sale, code);
    }
}

#[test]
fn a_key_that_depends_on_the_role_fails_the_second_roles_statement() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE ROLE kiosk; CREATE ROLE clerk; CREATE TABLE booking (seat text);
         CREATE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN CASE current_user WHEN 'kiosk' THEN lower(v) ELSE v END; END $$;
         CREATE UNIQUE INDEX ON booking (key(seat)); GRANT ALL ON booking TO kiosk, clerk",
    );
    let seller = group.superuser(1);
    let sale = |role, seat| format!("SET LOCAL ROLE {role}; INSERT INTO booking VALUES ('{seat}')");
    let agreed = [sale("kiosk", "a"), sale("clerk", "b")].join(";");
    let undone = format!("SAVEPOINT s; {agreed}; ROLLBACK TO s");
    for before in ["", &agreed, &undone] {
        seller.run(&format!("BEGIN; {before}; {}", sale("kiosk", "C")));
        seller.fails(&sale("clerk", "d"), "0A000");
        seller.run("ROLLBACK");
    }
    // A row that is gone has no key.
    seller.run(&format!("BEGIN; {}; SET LOCAL ROLE clerk", sale("kiosk", "C")));
    seller.run(&format!("UPDATE booking SET seat = 'c'; {agreed}; COMMIT"));
    assert_eq!(seller.run("TABLE booking ORDER BY 1"), ["a", "b", "c"]);
}

#[test]
fn a_second_change_of_a_row_whose_object_another_has_dropped_fails_its_statement() {
    let group = Group::in_mode(Mode::Default, 1);
    let owner = group.session(1);
    owner.run("CREATE TABLE audit (source regclass, note text)");
    for change in ["UPDATE audit SET note = 'seen'", "DELETE FROM audit"] {
        group.run("CREATE TABLE fare ()");
        owner.run("BEGIN; INSERT INTO audit VALUES ('fare')");
        group.run("DROP TABLE fare");
        owner.run("CREATE TABLE coach ()");
        owner.fails(change, "40001");
        owner.run("ROLLBACK");
    }
}

#[test]
fn a_transaction_commits_a_reference_to_an_object_that_it_drops_later() {
    let group = Group::in_mode(Mode::Default, 2);
    let owner = group.session(1);
    let objects = [
        ("regclass", "CREATE TABLE x ()", "DROP TABLE x"),
        ("regtype", "CREATE DOMAIN x int", "DROP DOMAIN x"),
        ("regproc", "CREATE FUNCTION x() RETURNS int RETURN 1", "DROP FUNCTION x"),
        ("regnamespace", "CREATE SCHEMA x", "DROP SCHEMA x"),
        ("regrole", "CREATE ROLE x", "DROP ROLE x"),
    ];
    for (of_type, create, drop) in objects {
        for key in ["", ", PRIMARY KEY (id)"] {
            owner.run(&format!("CREATE TABLE audit (id int, source {of_type}, note text{key})"));
            for (then, left) in
                [("", 1), ("UPDATE audit SET note = ''", 1), ("DELETE FROM audit", 0)]
            {
                owner.run(&format!("DELETE FROM audit; {create}"));
                owner.run(&format!("BEGIN; INSERT INTO audit VALUES (1, 'x'); {drop}; {then}"));
                owner.run("COMMIT");
                assert_eq!(group.synchronized(2).number("SELECT count(*) FROM audit"), left);
            }
            owner.run("DROP TABLE audit");
        }
    }
    group.assert_identical();
}
