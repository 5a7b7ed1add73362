//! A query is planned before its barrier, which may bring a new partition.

use interlock_tests::{Group, wait_until};

use crate::transactions::snapshots::PATIENT;

#[test]
fn a_partition_that_arrives_during_a_deferred_check_fails_no_commit() {
    let group = Group::start_with(3, &[PATIENT]);
    group.run(
        "CREATE TABLE backlog (); CREATE TABLE train (day int PRIMARY KEY) PARTITION BY LIST (day);
         CREATE TABLE day_0 PARTITION OF train FOR VALUES IN (0); INSERT INTO train VALUES (0);
         CREATE TABLE day_1 (day int PRIMARY KEY); CREATE TABLE day_2 (day int PRIMARY KEY);
         CREATE TABLE booking (day int);
         CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE found_day int; BEGIN
             found_day := pg_relation_size('pg_publication');
             IF NEW.day = 1 THEN SELECT day INTO found_day FROM train WHERE day <= NEW.day;
             ELSE FOR found_day IN TABLE train LOOP END LOOP; END IF;
             ASSERT found_day = NEW.day; RETURN NEW; END$$;
         CREATE CONSTRAINT TRIGGER look AFTER INSERT ON booking INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION look()",
    );
    let behind = group.follower();
    let (admin, seller) = (group.session(group.leader()), group.session(behind));
    let gate = group.backdoor(behind);
    let has_lock =
        |which: &str| !gate.run(&format!("SELECT FROM pg_locks WHERE {which}")).is_empty();
    for day in [1, 2] {
        seller.run(&format!("BEGIN; INSERT INTO booking VALUES ({day})"));
        gate.run("BEGIN; LOCK pg_publication");
        let commit = seller.send("COMMIT");
        wait_until("it waits", || {
            has_lock("relation = 'pg_publication'::regclass AND NOT granted")
        });
        group.slow(behind, 1);
        (0..30).for_each(|_| drop(admin.run("INSERT INTO backlog DEFAULT VALUES")));
        admin.run(&format!(
            "ALTER TABLE train ATTACH PARTITION day_{day} FOR VALUES IN ({day}); UPDATE train SET day = {day}"
        ));
        gate.run("ROLLBACK");
        let former = format!("relation = 'day_{}'::regclass AND mode = 'AccessShareLock'", day - 1);
        wait_until("it has its plan", || has_lock(&former) || commit.is_answered());
        group.slow(behind, 0);
        commit.wait().unwrap();
    }
}
