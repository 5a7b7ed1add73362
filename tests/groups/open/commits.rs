//! Rare causes for which a `COMMIT` fails without any fault, where PostgreSQL's would succeed.

use interlock_tests::{Group, Mode, Session, expect_open};

#[track_caller]
fn expect_failed_commit(session: &Session, code: &str) {
    let answer = session.try_run("COMMIT");
    expect_open("rare-causes-fail-a-commit", answer.is_err_and(|it| it.code == code));
}

#[test]
fn a_migration_outlasts_the_revoke_of_a_membership_that_it_has_not_used() {
    let group = Group::in_mode(Mode::Default, 1);
    let (admin, partner) = (group.superuser(1), group.superuser(1));
    admin.run("CREATE ROLE sellers; CREATE ROLE partner IN ROLE sellers");
    partner.run("SET ROLE partner");
    partner.run("BEGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC");
    admin.run("REVOKE sellers FROM partner");
    expect_failed_commit(&partner, "40001");
}

#[test]
fn a_key_that_depends_on_the_role_fails_no_commit_after_a_rollback_to_a_savepoint() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE ROLE kiosk; CREATE ROLE clerk; CREATE TABLE booking (seat text);
         CREATE FUNCTION key(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS $$ BEGIN RETURN CASE current_user WHEN 'kiosk' THEN lower(v) ELSE v END; END $$;
         CREATE UNIQUE INDEX ON booking (key(seat)); GRANT ALL ON booking TO kiosk, clerk",
    );
    let seller = group.superuser(1);
    seller.run("BEGIN; SET LOCAL ROLE kiosk; INSERT INTO booking VALUES ('A')");
    seller.run("SET LOCAL ROLE clerk; SAVEPOINT s; UPDATE booking SET seat = 'b'; ROLLBACK TO s");
    expect_failed_commit(&seller, "0A000");
}

#[test]
fn a_deferred_trigger_changes_a_key_beside_a_new_reference_to_another_key() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE TABLE show (id int PRIMARY KEY, code text UNIQUE, revision int UNIQUE, title text);
         CREATE TABLE ticket (show int REFERENCES show); INSERT INTO show VALUES (1, 'a', 1), (2, 'b', 2);
         CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN UPDATE show SET revision = revision + 10 WHERE id = NEW.id; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER stamp AFTER UPDATE OF title ON show INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION stamp()",
    );
    let editor = group.session(1);
    editor.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE show SET code = 'c' WHERE id = 1");
    editor.run("UPDATE show SET title = 'new' WHERE id = 2");
    group.run("INSERT INTO ticket VALUES (2)");
    expect_failed_commit(&editor, "40001");
}

#[test]
fn a_reference_commits_beside_a_change_of_an_older_row_although_its_object_is_dropped() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE TABLE fare (); CREATE TABLE audit AS SELECT 'fare'::regclass source, 'old' note",
    );
    let clerk = group.session(1);
    clerk.run("BEGIN; DELETE FROM audit; INSERT INTO audit VALUES ('fare', 'new')");
    group.run("DROP TABLE fare");
    expect_failed_commit(&clerk, "40001");
}
