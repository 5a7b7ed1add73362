//! Whatever would outdate an open transaction waits for it, so that its `COMMIT` succeeds.
//!
//! Other modules tell these stories with the group's locks lost, to test the claims behind them.

use interlock_tests::{Group, Session, wait_until};

use super::objects::{FIXTURE, RELATED};

struct Rivals {
    holder: Session,
    rival: Session,
    observer: Session,
    group: Group,
}

impl Rivals {
    /// The holder is on member 1.
    fn on(member: u64) -> Self {
        let group = Group::start(3);
        let [holder, rival, observer] = [1, member, member].map(|id| group.session(id));
        for session in [&holder, &rival] {
            session.run("SET search_path = first, s");
        }
        Self { holder, rival, observer, group }
    }

    /// The rival sends `change` while the holder has `open` open, waits, and goes on after its commit.
    /// Returns the rival's error.
    fn meet(&self, fixture: &str, open: &str, change: &str) -> Option<String> {
        self.holder.run(fixture);
        self.holder.run(&format!("BEGIN; {open}"));
        let blockers = format!(
            "SELECT unnest(pg_blocking_pids({}))",
            self.rival.value("SELECT pg_backend_pid()")
        );
        let waiting = self.rival.send(change);
        wait_until(change, || waiting.is_answered() || !self.observer.run(&blockers).is_empty());
        assert!(!waiting.is_answered(), "{open}; {change}\ndid not wait: {:?}", waiting.wait());
        self.holder.try_run("COMMIT").unwrap_or_else(|it| panic!("{open}; {change}: {it:?}"));
        waiting.wait().err().map(|it| it.code)
    }

    fn assert_as_if_in_turn(&self, fixture: &str, open: &str, change: &str) {
        self.holder.run(fixture);
        self.holder.run(&format!("BEGIN; {open}; COMMIT"));
        let in_turn = self.rival.try_run(change).err().map(|it| it.code);
        assert_eq!(self.meet(fixture, open, change), in_turn, "{open}; {change}");
    }
}

#[test]
fn a_change_waits_for_one_that_has_read_what_it_writes() {
    let rivals = Rivals::on(2);
    for (change, open) in RELATED {
        rivals.assert_as_if_in_turn(FIXTURE, open, change);
    }
    rivals.group.assert_identical();
}

#[test]
fn a_change_of_a_domain_and_a_new_table_of_it_wait_for_each_other_whatever_came_before() {
    let rivals = Rivals::on(2);
    let check = "ALTER DOMAIN pence ADD CHECK (VALUE > 0)";
    for earlier in [
        "COMMENT ON DOMAIN s.fare IS 'read'",
        "SAVEPOINT p; CREATE TABLE s.b (price fare); ROLLBACK TO p",
    ] {
        let table = format!("{earlier}; CREATE TABLE s.a (price fare)");
        assert_eq!(rivals.meet(FIXTURE, &table, check), None, "{earlier}");
        let table = format!("BEGIN; {table}; COMMIT");
        assert_eq!(rivals.meet(FIXTURE, check, &table), None, "{earlier}");
    }
    rivals.group.assert_identical();
}

const TABLES: &str = "DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s;
                      CREATE TABLE a (b_c int); CREATE TABLE a_b (c int)";

#[test]
fn the_second_to_want_a_name_waits_and_goes_by_the_result() {
    for member in [1, 2] {
        let rivals = Rivals::on(member);
        for (open, change, error) in [
            ("CREATE INDEX j ON a_b (c)", "CREATE INDEX j ON a (b_c)", Some("42P07")),
            ("CREATE INDEX ON a_b (c)", "CREATE INDEX ON a (b_c)", None),
            ("ALTER TABLE a_b ADD CHECK (c > 0)", "ALTER TABLE a ADD CHECK (b_c > 0)", None),
            ("CREATE INDEX k ON a_b (c)", "CREATE TABLE k ()", Some("42P07")),
            ("CREATE TABLE l ()", "CREATE INDEX l ON a_b (c)", Some("42P07")),
            ("CREATE TABLE t_id_seq ()", "CREATE TABLE t (id serial); INSERT INTO t SELECT", None),
        ] {
            // On the holder's member a made-up name meets the open bug `made-up-name-steps-around-an-open-one`.
            if member == 1 && error.is_none() {
                continue;
            }
            let got = rivals.meet(TABLES, open, change);
            // There it may have waited in the catalog's own index, and gets what PostgreSQL gives.
            if member != 1 || got.as_deref() != Some("23505") {
                assert_eq!(got.as_deref(), error, "{open}; {change}");
            }
            rivals.group.assert_identical();
        }
    }
}

#[test]
fn a_rename_waits_for_a_refresh_that_names_its_table() {
    let rivals = Rivals::on(2);
    let view =
        "CREATE MATERIALIZED VIEW v AS SELECT oid::regclass FROM pg_class WHERE relname = 'a'";
    let (refresh, rename) = ("REFRESH MATERIALIZED VIEW v", "ALTER TABLE a RENAME TO renamed");
    assert_eq!(rivals.meet(&format!("{TABLES}; {view}"), refresh, rename), None);
    assert_eq!(rivals.rival.value("TABLE v"), "renamed");
    rivals.group.assert_identical();
}

#[test]
fn a_concurrent_drop_waits_for_a_row_that_names_its_index() {
    let rivals = Rivals::on(2);
    let tables = format!("{TABLES}; CREATE INDEX i ON a (b_c); CREATE TABLE seen (index regclass)");
    // The temporary table has the row encoded while the index is there.
    let note = "INSERT INTO seen VALUES ('i'); CREATE TEMP TABLE t () ON COMMIT DROP";
    assert_eq!(rivals.meet(&tables, note, "DROP INDEX CONCURRENTLY i"), None);
    assert_eq!(rivals.rival.number("SELECT count(*) FROM seen"), 1);
    assert_eq!(rivals.group.superuser(2).number("SELECT count(*) FROM interlock.voided"), 0);
}
