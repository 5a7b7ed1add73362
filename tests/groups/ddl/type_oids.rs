//! A type has one OID on all members, since drivers keep it through a failover.

use interlock_tests::Group;

const TYPES: &str = "
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE DOMAIN price AS numeric CHECK (VALUE > 0);
    CREATE TYPE fare AS (class class, prices price[]);
    CREATE TYPE classes AS RANGE (subtype = class);
    CREATE TABLE seat (id serial PRIMARY KEY, fare fare, classes classes DEFAULT '[first,second]');
    INSERT INTO seat (fare) VALUES (('first', '{1}'));
    ALTER TABLE seat ALTER id TYPE int8;
    CREATE MATERIALIZED VIEW sold AS TABLE seat;
    CREATE SCHEMA depot CREATE TABLE train (id int) CREATE VIEW trains AS TABLE train";

fn assert_same_oids(group: &Group) {
    let types = "SELECT typname || ' ' || oid FROM pg_type
        WHERE oid >= 16384 AND typnamespace::regnamespace::text !~ 'temp' ORDER BY 1";
    let [first, others @ ..] = [1, 2, 3].map(|id| group.synchronized(id).run(types));
    others.iter().for_each(|other| assert_eq!(*other, first));
    group.assert_identical();
}

#[test]
fn every_kind_of_type_has_one_oid() {
    let group = Group::start(3);
    group.session(2).run("CREATE TEMP TABLE skew (a text, b int PRIMARY KEY)");
    group.superuser(1).run("CREATE EXTENSION hstore; CREATE EXTENSION citext");
    group.session(3).run(TYPES);
    assert_same_oids(&group);
}

#[test]
fn so_it_has_on_a_member_that_was_away_and_beside_other_jobs() {
    let group = Group::start(3);
    group.behind_the_back_of(3, || {
        group.wait_online(&[1, 2]);
        group.session(1).run(TYPES);
    });
    std::thread::scope(|scope| {
        for id in group.members() {
            let session = group.session(id);
            let create = move |it| session.run(&format!("CREATE TYPE kind_{id}_{it} AS ENUM ()"));
            scope.spawn(move || (0..10).map(create).count());
        }
    });
    assert_same_oids(&group);
}

/// A backend that has used a type would take the next one of its number for the same.
#[test]
fn the_number_of_a_dropped_type_is_retired() {
    let group = Group::start(3);
    group.run("CREATE TYPE class AS ENUM (); CREATE TABLE seat ()");
    let oids = group.run("SELECT oid FROM pg_type WHERE typname ~ '^_?(class|seat)$' ORDER BY 1");
    group.run("DROP TYPE class; DROP TABLE seat");
    for id in group.members() {
        let retired = "SELECT object FROM interlock.dropped ORDER BY 1";
        assert_eq!(group.superuser(id).run(retired), oids);
    }
}

/// Django's migration looks the type up right after it has created the extension.
#[test]
fn an_extensions_type_keeps_its_oid_through_the_commit() {
    let group = Group::start(3);
    let (session, oid) = (group.superuser(1), "SELECT 'hstore'::regtype::oid");
    // It keeps its backend, which then meets both the tentative types and the committed ones.
    session.run("LISTEN news");
    let create = "BEGIN; CREATE EXTENSION hstore; CREATE EXTENSION citext;
        CREATE TABLE extras (name citext PRIMARY KEY, h hstore, list hstore[])";
    let book = |name| {
        session.run(&format!("INSERT INTO extras VALUES ('{name}', 'meal=>veg', '{{a=>1}}')"));
        session.run("SELECT DISTINCT h, h['meal'], list, ARRAY[name] FROM extras ORDER BY 1, 3, 4")
    };
    session.run(create);
    book("ann");
    session.run("ROLLBACK");
    session.run(create);
    book("ann");
    let tentative = session.value(oid);
    session.run("COMMIT");
    assert_eq!(book("bob").len(), 2);
    session.fails("INSERT INTO extras VALUES ('ANN')", "23505");
    assert_eq!(group.synchronized(2).value(oid), tentative);
    assert_same_oids(&group);
}
