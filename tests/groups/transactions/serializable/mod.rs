//! SERIALIZABLE, with each transaction on a member of its own.

mod reads;
mod rivals;
mod stories;

use interlock_tests::{Group, Session, SqlError};

/// A session whose transactions are SERIALIZABLE, and which is told of every loss.
fn serializable(group: &Group, id: u64) -> Session {
    let session = group.synchronized(id);
    session.run("SET interlock.retries = 0; SET default_transaction_isolation = serializable");
    session
}

/// Ann's transaction runs `read`. Then `meanwhile` happens, and she writes a row of her own in the table `note`.
/// Returns the error of her `COMMIT`.
#[track_caller]
fn commit_after(ann: &Session, read: &str, meanwhile: impl FnOnce()) -> Option<SqlError> {
    ann.run("BEGIN");
    ann.run(read);
    meanwhile();
    ann.run("INSERT INTO note DEFAULT VALUES");
    ann.try_run("COMMIT").err()
}

#[track_caller]
fn assert_is_stale(error: Option<SqlError>, story: &str) {
    let error = error.unwrap_or_else(|| panic!("it committed: {story}"));
    let expected = "could not serialize access due to read/write dependencies among transactions";
    assert_eq!((&*error.code, &*error.message), ("40001", expected), "{story}");
}

/// A comment on a line of its own names the session, and one behind a statement is its answer.
#[test]
fn the_manuals_example_goes_as_it_says() {
    let page = include_str!("../../../../docs/serializable.md");
    let example = page.split("```sql\n").nth(1).unwrap().split("```").next().unwrap();
    let group = Group::start(2);
    let [ann, bob] = [1, 2].map(|id| group.session(id));
    let (mut session, mut answers) = (&ann, 0);
    for line in example.lines() {
        match line.split_once("-- ") {
            Some(("", name)) => session = if name == "Bob" { &bob } else { &ann },
            Some((sql, expected)) => {
                let answer = session.try_run(sql).map(|rows| rows.concat());
                assert_eq!(answer.unwrap_or_else(|it| format!("ERROR {}", it.code)), expected);
                answers += 1;
            }
            None => _ = session.run(line),
        }
    }
    assert_eq!(answers, 4);
}
