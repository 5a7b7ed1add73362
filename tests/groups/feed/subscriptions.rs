//! A stock PostgreSQL subscribes to a group.

use interlock_tests::{Group, Load, Plain, Session, wait_until};

use super::wait_for_slot;

struct Subscriber {
    session: Session,
    _server: Plain,
}

impl Subscriber {
    /// Makes these tables, and subscribes to all of the group's through whichever member answers first.
    fn start(group: &Group, tables: &str) -> Self {
        group.superuser(1).run("CREATE PUBLICATION everything FOR ALL TABLES");
        let server = Plain::publisher();
        let session = Session::connect(&server.url).unwrap();
        session.run(tables);
        let url = group.superuser_url_of_all();
        session.run(&format!("CREATE SUBSCRIPTION copy CONNECTION '{url}' PUBLICATION everything"));
        Self { session, _server: server }
    }

    fn wait_for_first_copy(&self) {
        let sql = "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'";
        wait_until("all tables are copied", || self.session.run(sql).is_empty());
    }

    /// Nothing may be writing.
    #[track_caller]
    fn assert_follows(&self, publisher: &Session, tables: &[&str]) {
        wait_for_slot(
            publisher,
            "slot_name = 'copy' AND confirmed_flush_lsn = pg_current_wal_lsn()",
        );
        for table in tables {
            let sql =
                format!("SELECT count(*), md5(string_agg(t::text, '' ORDER BY t)) FROM {table} t");
            assert_eq!(self.session.value(&sql), publisher.value(&sql), "{table} differs");
        }
    }
}

#[test]
fn a_subscriber_copies_under_load_and_outlives_each_member() {
    let group = Group::start(3);
    let load = Load::start(&group);
    load.wait_for_commits(200);
    let subscriber = Subscriber::start(
        &group,
        "CREATE TABLE load_account (id int PRIMARY KEY, balance bigint NOT NULL);
         CREATE TABLE load_receipt (id bigint, payer int, payee int)",
    );
    subscriber.wait_for_first_copy();
    for member in group.members() {
        group.kill(member);
        load.wait_for_commits(100);
        let acknowledged = load.commits() as i64;
        wait_until("the subscriber has gone on", || {
            subscriber.session.number("SELECT count(*) FROM load_receipt") >= acknowledged
        });
        group.restart(member);
        group.wait_online(&group.members());
    }
    load.finish(&group);
    let root = group.superuser(2);
    subscriber.assert_follows(&root, &["load_account", "load_receipt"]);
    subscriber.session.run("DROP SUBSCRIPTION copy");
    assert_eq!(
        root.number("SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'copy'"),
        0
    );
}

#[test]
fn rows_that_trade_their_keys_violate_no_constraint_of_a_subscriber() {
    let tables = "
        CREATE TABLE seat (id int PRIMARY KEY, buyer text, legs int4range, notes text, n int,
            EXCLUDE USING gist (legs WITH &&), EXCLUDE USING gist (int4range(n, n + 1) WITH &&) WHERE (n IS NOT NULL));
        CREATE UNIQUE INDEX ON seat (lower(buyer));
        ALTER TABLE seat ALTER notes SET STORAGE EXTERNAL;
        CREATE TABLE queue (place int PRIMARY KEY, who text)";
    let group = Group::start(2);
    group.run(tables);
    let (subscriber, root) = (Subscriber::start(&group, tables), group.superuser(2));
    subscriber.wait_for_first_copy();
    for change in [
        "INSERT INTO seat VALUES (1, 'ann', '[1,2)', repeat('a', 5000)), (2, 'bob', '[2,3)', repeat('b', 5000))",
        "UPDATE seat SET id = -id; UPDATE seat SET id = 3 + id",
        "UPDATE seat SET buyer = NULL; UPDATE seat SET buyer = (ARRAY['ANN', 'BOB'])[id]",
        "UPDATE seat SET legs = NULL; UPDATE seat SET legs = int4range(id, id + 1)",
        "UPDATE seat SET n = id",
        "UPDATE seat SET n = -n; UPDATE seat SET n = 3 + n",
        "INSERT INTO seat VALUES (3); UPDATE seat SET id = 4 WHERE id = 1; UPDATE seat SET id = 1 WHERE id = 3;
         UPDATE seat SET id = 5 WHERE id = 4",
        // These are jobs, whose rows come in pieces.
        "INSERT INTO queue SELECT n, repeat(md5(n::text), 9) FROM generate_series(1, 5000) n",
        "UPDATE queue SET place = -place; UPDATE queue SET place = 5001 + place, who = who || '!'",
    ] {
        root.run(change);
        subscriber.assert_follows(&root, &["seat", "queue"]);
    }
}

#[test]
fn a_subscriber_follows_a_rewrite_and_a_truncation_of_tables_with_a_foreign_key() {
    let tables =
        "CREATE TABLE train (id int PRIMARY KEY); CREATE TABLE ticket (train int REFERENCES train)";
    let group = Group::start(2);
    group.run(tables);
    let (subscriber, root) = (Subscriber::start(&group, tables), group.superuser(2));
    root.run("INSERT INTO train VALUES (1); INSERT INTO ticket VALUES (1)");
    subscriber.wait_for_first_copy();
    subscriber.session.run("ALTER TABLE train ADD luck float8");
    root.run("ALTER TABLE train ADD luck float8 DEFAULT random(); UPDATE train SET luck = 7");
    subscriber.assert_follows(&root, &["train", "ticket"]);
    root.run("TRUNCATE train CASCADE; INSERT INTO train VALUES (2)");
    subscriber.assert_follows(&root, &["train", "ticket"]);
}
