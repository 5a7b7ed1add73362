//! No rival fails a `COMMIT` over a deferrable unique value, or over one whose comparison we do not know,
//! unless it would on PostgreSQL.

use interlock_tests::{Group, Plain, Session};

use super::row_locks::blocked;

const DEFERRED: &str = "UNIQUE DEFERRABLE INITIALLY DEFERRED";

/// Plays a story at both levels: on PostgreSQL, on one member and on two. It is given the group, if it is on one.
fn play(columns: &str, story: impl Fn(Option<&Group>, &Session, &Session)) {
    let (group, plain) = (Group::start(2), Plain::start());
    for (group, [ann, bob]) in [
        (None, [1, 2].map(|_| Session::connect(&plain.url).unwrap())),
        (Some(&group), [1, 1].map(|id| group.session(id))),
        (Some(&group), [1, 2].map(|id| group.session(id))),
    ] {
        for level in ["READ COMMITTED", "REPEATABLE READ"] {
            ann.run(&format!(
                "DROP TABLE IF EXISTS seat; CREATE TABLE seat ({columns}, n int DEFAULT 0);
                 INSERT INTO seat VALUES (1, '1'), (2, '2')"
            ));
            for session in [&ann, &bob] {
                session.run(&format!("BEGIN ISOLATION LEVEL {level}; SELECT"));
            }
            story(group, &ann, &bob);
        }
    }
}

#[test]
fn a_deferred_duplicate_commits_once_others_have_updated_and_deleted_its_rival() {
    play(&format!("id int PRIMARY KEY, code int {DEFERRED}"), |_, ann, bob| {
        ann.run("INSERT INTO seat VALUES (3, 1)");
        bob.run("UPDATE seat SET n = 1 WHERE id = 1; COMMIT");
        bob.run("DELETE FROM seat WHERE id = 1");
        ann.run("COMMIT");
        assert_eq!(bob.run("SELECT id FROM seat WHERE code = 1"), ["3"]);
    });
}

#[test]
fn a_deferred_duplicate_that_is_taken_back_neither_loses_to_a_writer_nor_fails_one() {
    play(&format!("id int PRIMARY KEY, code int {DEFERRED}"), |_, ann, bob| {
        ann.run("INSERT INTO seat VALUES (3, 1), (4, 2)");
        bob.run("UPDATE seat SET n = 1 WHERE id = 1; COMMIT");
        bob.run("BEGIN; UPDATE seat SET n = 1 WHERE id = 2");
        ann.run("UPDATE seat SET code = id WHERE id > 2");
        ann.run("COMMIT");
        bob.run("COMMIT");
        assert_eq!(bob.value("SELECT sum(code), sum(n) FROM seat"), "10|2");
    });
}

#[test]
fn a_deferred_value_commits_after_its_holder_has_given_it_up() {
    play(&format!("id int PRIMARY KEY, code int {DEFERRED}"), |_, ann, bob| {
        bob.run("INSERT INTO seat VALUES (3, 3)");
        ann.run("INSERT INTO seat VALUES (4, 3)");
        bob.run("UPDATE seat SET code = 4 WHERE id = 3; COMMIT");
        ann.run("COMMIT");
        assert_eq!(bob.run("SELECT id FROM seat WHERE code = 3"), ["4"]);
    });
}

#[test]
fn the_second_writer_of_a_row_without_a_key_fails_at_its_statement_or_not_at_all() {
    for code in ["tsvector UNIQUE", &format!("int {DEFERRED}"), &format!("tsvector {DEFERRED}")] {
        play(&format!("id int, code {code}"), |_, ann, bob| {
            bob.run("UPDATE seat SET code = '3' WHERE id = 1; COMMIT");
            let done = ann.try_run("UPDATE seat SET n = 1 WHERE id = 1");
            let done = done.inspect_err(|it| assert_eq!(it.code, "40001"));
            ann.run(if done.is_ok() { "COMMIT" } else { "ROLLBACK" });
        });
    }
}

/// Sends a statement that waits. On PostgreSQL the story is the same if it comes later.
fn send(group: Option<&Group>, session: &Session, sql: &str) -> interlock_tests::Pending {
    group.map_or_else(|| session.send(sql), |group| blocked(group, session, sql))
}

#[test]
fn a_duplicate_under_an_unknown_comparison_waits_for_an_update_and_does_not_fail_its_commit() {
    play("id int PRIMARY KEY, code tsvector UNIQUE", |group, ann, bob| {
        ann.run("UPDATE seat SET n = 1 WHERE id = 1");
        let insert = send(group, bob, "INSERT INTO seat VALUES (3, '1')");
        ann.run("COMMIT");
        assert_eq!(insert.wait().unwrap_err().code, "23505");
        bob.run("ROLLBACK");
    });
}

#[test]
fn an_update_commits_beside_the_open_insert_of_another_value_under_an_unknown_comparison() {
    play("id int PRIMARY KEY, code tsvector UNIQUE", |_, ann, bob| {
        ann.run("SET LOCAL lock_timeout = '10s'; UPDATE seat SET n = 1 WHERE id = 1");
        bob.run("INSERT INTO seat VALUES (3, '3')");
        ann.run("COMMIT");
        bob.run("COMMIT");
    });
}

#[test]
fn the_victim_of_a_deadlock_is_a_statement_and_not_the_commit_that_closes_it() {
    play(&format!("id int PRIMARY KEY, code int {DEFERRED}"), |group, ann, bob| {
        // PostgreSQL's victim depends on a timer.
        let Some(group) = group else {
            return [ann, bob].iter().for_each(|it| drop(it.run("END")));
        };
        bob.run("INSERT INTO seat VALUES (3, 3)");
        ann.run("UPDATE seat SET n = 1 WHERE id = 1; INSERT INTO seat VALUES (4, 3)");
        let query = blocked(group, bob, "SELECT FROM seat WHERE id = 1 FOR UPDATE");
        ann.run("COMMIT");
        assert_eq!(query.wait().unwrap_err().code, "40P01");
        bob.run("ROLLBACK");
        assert_eq!(bob.run("SELECT id FROM seat WHERE code = 3"), ["4"]);
    });
}
