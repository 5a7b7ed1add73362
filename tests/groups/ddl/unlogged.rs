//! `UNLOGGED` is accepted, and the relation is logged all the same.

use interlock_tests::Group;

#[test]
fn every_way_to_ask_for_an_unlogged_relation_gives_a_logged_one_and_a_notice() {
    let group = Group::start(3);
    let session = group.session(1);
    session.run(
        "CREATE TABLE plain (id serial PRIMARY KEY); INSERT INTO plain DEFAULT VALUES;
         CREATE FUNCTION make(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             DROP TABLE IF EXISTS inside; CREATE UNLOGGED TABLE inside AS SELECT n; END $$",
    );
    let statements = [
        ("keyed", "CREATE UNLOGGED TABLE keyed (id serial PRIMARY KEY, note text UNIQUE)"),
        ("counted", "CREATE UNLOGGED TABLE counted (id int GENERATED ALWAYS AS IDENTITY)"),
        ("parts", "CREATE UNLOGGED TABLE parts (n int) PARTITION BY LIST (n)"),
        ("part", "CREATE UNLOGGED TABLE part PARTITION OF parts DEFAULT"),
        ("copied", "CREATE UNLOGGED TABLE copied AS SELECT random()"),
        ("selected", "SELECT random() INTO UNLOGGED selected"),
        ("numbers", "CREATE UNLOGGED SEQUENCE numbers"),
        ("numbers", "ALTER SEQUENCE numbers SET UNLOGGED"),
        ("plain", "ALTER TABLE plain ADD note text, SET UNLOGGED"),
        ("element", "CREATE SCHEMA side CREATE UNLOGGED TABLE element (id serial)"),
        ("inside", "SELECT make(1)"),
        // Now from a cached plan.
        ("inside", "SELECT make(2)"),
        ("built", "DO $$ BEGIN EXECUTE 'CREATE UNLOGGED TABLE built ()'; END $$"),
    ];
    for (name, statement) in statements {
        let count = || {
            let expected = format!("relation \"{name}\" is logged, despite UNLOGGED");
            session.notices().iter().filter(|it| it.contains(&expected)).count()
        };
        let before = count();
        session.run(statement);
        assert_eq!(count(), before + 1, "{statement}");
    }
    session.run("ALTER TABLE keyed SET LOGGED; INSERT INTO keyed (note) VALUES ('kept')");

    group.cut_power(2);
    group.restart(2);
    group.wait_online(&[2]);
    for id in group.members() {
        let session = group.synchronized(id);
        assert_eq!(session.number("SELECT count(*) FROM pg_class WHERE relpersistence = 'u'"), 0);
        assert_eq!(session.value("SELECT note, n FROM keyed, inside"), "kept|2");
    }
    group.assert_identical();
}
