//! With `examples/knex_commit.cjs`, knex and Lucid report a `COMMIT` that has failed.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Stdio};

use interlock_tests::{Group, Mode, eventually, wait_until};
use serde_json::{Value, json};

use super::applications::{node, repository};

const FORMS: [&str; 5] = ["knex", "knex_callback", "knex_unawaited", "lucid", "lucid_callback"];

/// A sale in each form, which lacks only its `COMMIT`.
struct Sales {
    program: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Sales {
    fn begin(group: &Group, is_patched: bool) -> Self {
        let mut command = node("commit.js");
        if is_patched {
            let example = repository("examples/knex_commit.cjs");
            command.env("NODE_OPTIONS", format!("--require {example:?}"));
        }
        command.arg(group.url(1)).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut program = command.spawn().unwrap();
        let mut lines = BufReader::new(program.stdout.take().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "ready");
        Self { program, lines }
    }

    fn commit(mut self) -> Self {
        writeln!(self.program.stdin.take().unwrap()).unwrap();
        self
    }

    fn told(mut self) -> Value {
        assert!(self.program.wait().unwrap().success());
        serde_json::from_str(&self.lines.next().unwrap().unwrap()).unwrap()
    }
}

fn all(outcome: &str) -> Value {
    FORMS.into_iter().map(|form| (form, outcome)).collect()
}

/// What is told without the example. Once a release of knex fails this, its users need no example.
fn unpatched(failure: &str) -> Value {
    json!({
        "knex": "confirmed", "lucid": "confirmed", "lucid_callback": "confirmed",
        "knex_callback": failure, "knex_unawaited": failure,
    })
}

/// Each sale does this as it commits.
fn box_office(deferred: &str) -> Group {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(&format!(
        "CREATE TABLE sale (form text PRIMARY KEY); CREATE TABLE train AS SELECT 0 sold;
         CREATE FUNCTION at_commit() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN {deferred}; RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON sale INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION at_commit()"
    ));
    group
}

fn stored(group: &Group) -> Vec<String> {
    eventually(|| group.try_session(1)?.try_run("SELECT form FROM sale ORDER BY 1"))
}

#[test]
fn a_commit_that_succeeds_is_confirmed() {
    let group = box_office("NULL");
    assert_eq!(Sales::begin(&group, true).commit().told(), all("confirmed"));
    assert_eq!(stored(&group), FORMS);
}

#[test]
fn an_error_at_the_commit_is_thrown() {
    let group = box_office("UPDATE train SET sold = sold + 1");
    for (is_patched, expected) in [(false, unpatched("40001")), (true, all("40001"))] {
        let sales = Sales::begin(&group, is_patched);
        group.run("UPDATE train SET sold = sold + 1");
        assert_eq!(sales.commit().told(), expected);
        assert!(stored(&group).is_empty());
    }
}

#[test]
fn a_connection_that_was_closed_before_the_commit_is_thrown() {
    let group = box_office("NULL");
    let sales = [false, true].map(|is_patched| {
        let sales = Sales::begin(&group, is_patched);
        group.kill(1);
        let told = sales.commit().told();
        group.restart(1);
        group.wait_online(&[1]);
        assert!(stored(&group).is_empty());
        told
    });
    assert_eq!(sales, [unpatched("lost"), all("lost")]);
}

#[test]
fn a_connection_that_is_closed_during_the_commit_is_thrown() {
    let group = box_office("PERFORM pg_sleep(600)");
    let (sales, watcher) = (Sales::begin(&group, true).commit(), group.superuser(1));
    let committing =
        "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query = 'COMMIT;'";
    wait_until("all are committing", || watcher.run(committing).len() == FORMS.len());
    group.kill(1);
    assert_eq!(sales.told(), all("lost"));
}
