//! A procedure goes on after its `COMMIT` with what it has just created.

use interlock_tests::{Group, Mode};

#[test]
fn a_procedures_variables_name_its_new_objects_after_its_commit() {
    let group = Group::in_mode(Mode::Default, 1);
    let owner = group.session(1);
    owner.run("CREATE PROCEDURE save() LANGUAGE plpgsql AS 'BEGIN COMMIT; END'");
    let endings = [
        "COMMIT",
        "CALL save()",
        "COMMIT AND CHAIN",
        "COMMIT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
    ];
    for ending in endings {
        owner.run(&format!(
            "DO $$DECLARE named regclass; number oid; several regclass[]; entry pg_class; r record; own record;
                          code regproc; gone regclass; scratch regclass; plain text[] := '{{a,NULL}}';
             BEGIN
                 CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 7 n; CREATE FUNCTION s.f(s.t) RETURNS int RETURN $1.n;
                 CREATE TABLE s.gone (); gone := 's.gone'; DROP TABLE s.gone;
                 CREATE TEMP TABLE scratch (); scratch := 'scratch';
                 named := 's.t'; number := named; several := ARRAY[named, NULL, 'pg_class']; code := 's.f';
                 SELECT * INTO entry FROM pg_class WHERE oid = named; SELECT named one, several INTO r;
                 own := (SELECT t FROM s.t);
                 {ending};
                 ASSERT concat_ws(' ', named, number::regclass, several, entry.reltype::regtype,
                                  entry.relnamespace::regnamespace, r.one, r.several[1], code, gone, scratch, plain)
                     = 's.t s.t {{s.t,NULL,pg_class}} s.t s s.t s.t s.f 9999 scratch {{a,NULL}}';
                 DROP SCHEMA s CASCADE; DROP TABLE scratch;
             END$$"
        ));
    }
}

#[test]
fn a_procedures_loop_names_its_new_objects_after_its_commit() {
    let group = Group::in_mode(Mode::Default, 1);
    let owner = group.session(1);
    owner.run("CREATE TABLE t (i int) PARTITION BY LIST (i); CREATE TABLE done (name text)");
    owner.run(
        "DO $$DECLARE r record; BEGIN
             CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2);
             FOR r IN SELECT inhrelid::regclass p FROM pg_inherits WHERE inhparent = 't'::regclass LOOP
                 INSERT INTO done VALUES (r.p::text); COMMIT;
             END LOOP;
             CREATE TYPE e AS ENUM ('a', 'b');
             FOR r IN SELECT x, ARRAY[x] xs FROM (SELECT unnest(enum_range(NULL::e)) x) _ LOOP
                 INSERT INTO done VALUES (r.x::text); COMMIT; INSERT INTO done VALUES ('x' || r.xs[1]);
             END LOOP;
             CREATE TABLE u AS SELECT generate_series(1, 2) n;
             FOR r IN SELECT u, tableoid::regclass p, n FROM u LOOP INSERT INTO done VALUES (r.p::text || r.n); COMMIT; END LOOP;
         END$$",
    );
    assert_eq!(owner.run("TABLE done ORDER BY 1"), ["a", "b", "t1", "t2", "u1", "u2", "xa", "xb"]);
}
