//! A claim on the schema fails no `COMMIT`, although it stands for no table's lock.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use interlock_tests::{Group, Mode, Session, eventually};

use crate::transactions::row_locks::blocked;

fn start() -> (Group, Session, Session) {
    let group = Group::start(2);
    group.run(
        "CREATE FUNCTION per_coach() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 80';
         CREATE FUNCTION coach(seat int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN seat / public.per_coach(); END';
         CREATE FUNCTION tax() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7';
         CREATE TABLE seat (id serial PRIMARY KEY); CREATE INDEX ON seat (coach(id));
         CREATE TABLE fare (id int); CREATE SCHEMA archive; CREATE TABLE archive.old ();
         CREATE TYPE class AS ENUM ('first');
         CREATE FUNCTION price(class[]) RETURNS int RETURN 1;
         CREATE TABLE audit (id serial PRIMARY KEY, of regclass, by regprocedure)",
    );
    let [seller, owner] = [1, 2].map(|id| group.session(id));
    (group, seller, owner)
}

const SALE: &str =
    "BEGIN; INSERT INTO seat DEFAULT VALUES; INSERT INTO audit (of) VALUES ('archive.old')";

#[test]
fn a_writer_commits_beside_a_change_of_another_object_whatever_its_table_refers_to() {
    let (group, seller, owner) = start();
    for change in [
        "ALTER TABLE fare RENAME TO tariff",
        "DROP TABLE tariff",
        "CREATE OR REPLACE FUNCTION tax() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 19'",
        "DROP FUNCTION tax",
    ] {
        seller.run(SALE);
        owner.run(change);
        seller.try_run("COMMIT").expect(change);
    }
    assert_eq!(owner.number("SELECT count(*) FROM seat JOIN audit USING (id)"), 4);
    group.assert_identical();
}

#[test]
fn a_value_follows_an_object_that_is_renamed_or_dropped_before_the_commit() {
    let (group, seller, owner) = start();
    seller.run(SALE);
    owner.run("ALTER SCHEMA archive RENAME TO attic");
    seller.run("COMMIT");
    seller.run("BEGIN; INSERT INTO audit (of) VALUES ('fare')");
    owner.run("DROP TABLE fare");
    seller.run("COMMIT");
    assert_eq!(owner.value("SELECT array_agg(of ORDER BY id) FROM audit"), "{attic.old,9999}");
    group.assert_identical();
}

#[test]
fn no_row_is_known_by_an_object_that_was_dropped_before_the_row_was_sent() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run("CREATE TABLE chore (subject regclass, state text)");
    let [worker, owner] = [1, 2].map(|id| group.session(id));
    let note = || {
        worker.run("CREATE TABLE one (); CREATE TABLE other ()");
        worker.run("BEGIN; INSERT INTO chore VALUES ('one'), ('other')");
        owner.run("DROP TABLE one, other");
    };
    let cut = "CREATE TEMP TABLE scratch () ON COMMIT DROP";
    note();
    worker.fails(&format!("{cut}; UPDATE chore SET state = 'done'; COMMIT"), "40001");
    worker.run("ROLLBACK");
    note();
    worker.run("UPDATE chore SET state = 'begun'; COMMIT");
    worker.run("UPDATE chore SET state = 'done'");
    assert_eq!(owner.run("SELECT state FROM chore"), ["done"; 2]);
    group.assert_identical();
}

#[test]
fn no_commit_fails_while_the_objects_that_it_names_are_renamed() {
    let (group, _, owner) = start();
    owner.run("INSERT INTO audit VALUES (0, 'archive.old', 'price(class[])')");
    let is_done = &AtomicBool::new(false);
    thread::scope(|scope| {
        for seller in [1, 2].map(|id| group.session(id)) {
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    seller.run("BEGIN");
                    seller.run("INSERT INTO audit (of, by) SELECT of, by FROM audit WHERE id = 0");
                    seller.run("COMMIT");
                }
            });
        }
        let renames = scope.spawn(move || {
            for (kind, name) in [("SCHEMA", "archive"), ("TYPE", "class"), ("FUNCTION", "price")] {
                for (from, to) in [(name, "other"), ("other", name)].repeat(4) {
                    eventually(|| owner.try_run(&format!("ALTER {kind} {from} RENAME TO {to}")));
                }
            }
        });
        let outcome = renames.join();
        is_done.store(true, Relaxed);
        outcome.unwrap();
    });
    assert_eq!(group.session(1).number("SELECT count(DISTINCT (of, by)) FROM audit"), 1);
    group.assert_identical();
}

#[test]
fn a_change_of_a_function_that_an_index_calls_by_name_waits_for_the_writers() {
    let (group, seller, owner) = start();
    seller.run(SALE);
    let change =
        "CREATE OR REPLACE FUNCTION per_coach() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0'";
    let change = blocked(&group, &owner, change);
    seller.run("COMMIT");
    change.wait().unwrap();
    assert_eq!(owner.number("SELECT count(*) FROM seat"), 1);
}

#[test]
fn an_update_of_an_extension_waits_for_the_writers_only_as_it_commits() {
    let (group, seller, reader) = start();
    let admin = group.superuser(2);
    admin.run("CREATE EXTENSION citext VERSION '1.4'");
    admin.run("BEGIN; ALTER EXTENSION citext UPDATE");
    reader.run("BEGIN; TABLE fare");
    seller.run("BEGIN; INSERT INTO fare VALUES (1)");
    let announcer = group.session(1);
    announcer.run("BEGIN; TABLE fare; NOTIFY sold");
    let commit = blocked(&group, &admin, "COMMIT");
    group.session(2).run("INSERT INTO fare VALUES (2)");
    seller.run("COMMIT");
    commit.wait().unwrap();
    announcer.run("COMMIT");
    assert_eq!(reader.try_run("INSERT INTO fare VALUES (3)").unwrap_err().code, "40001");
    assert_eq!(seller.number("SELECT count(*) FROM fare"), 2);
}

#[test]
fn the_second_of_two_related_migrations_waits_and_learns_its_fate_at_its_statement() {
    let (group, ann, bob) = start();
    for (first, second) in [
        ("CREATE TABLE hall ()", "CREATE TABLE hall ()"),
        ("CREATE TABLE ticket (class class)", "ALTER TYPE class RENAME TO grade"),
        ("CREATE VIEW taxed AS SELECT tax()", "DROP FUNCTION tax"),
        ("CREATE TABLE archive.new ()", "DROP SCHEMA archive CASCADE"),
    ] {
        ann.run(&format!("BEGIN; {first}"));
        bob.run("BEGIN; SELECT");
        let second = bob.send(second);
        interlock_tests::wait_until(first, || {
            let waiters = "SELECT count(*) FROM interlock.locks WHERE NOT granted";
            second.is_answered() || group.session(1).number(waiters) > 0
        });
        ann.try_run("COMMIT").expect(first);
        let code = second.wait().expect_err(first).code;
        assert!(["40001", "42P07"].contains(&&*code), "{first}: {code}");
        bob.run("ROLLBACK");
    }
    group.assert_identical();
}

#[test]
fn a_migration_that_waits_for_an_idle_one_keeps_no_writer_out() {
    let (group, idler, owner) = start();
    idler.run("BEGIN; CREATE TABLE note (fare int)");
    owner.run("BEGIN; ALTER TABLE seat ADD price int");
    assert_eq!(owner.try_run("ALTER TABLE fare ADD cost int").unwrap_err().code, "40001");
    owner.run("ROLLBACK");
    let change = blocked(&group, &owner, "ALTER TABLE fare ADD cost int");
    group.session(1).run("INSERT INTO fare VALUES (1)");
    idler.run("COMMIT");
    change.wait().unwrap();
}

#[test]
fn a_view_or_a_domain_stays_open_while_its_change_waits_for_an_idler() {
    let (group, idler, owner) = start();
    owner.run(
        "CREATE DOMAIN pence AS int; CREATE TABLE sale (paid pence); CREATE VIEW cost AS SELECT 1 n",
    );
    for (idle, change) in [
        ("CREATE TABLE offer (cost int)", "CREATE OR REPLACE VIEW cost AS SELECT 2 n"),
        ("CREATE TABLE refund (paid pence)", "ALTER DOMAIN pence ADD CHECK (VALUE > 0)"),
    ] {
        idler.run(&format!("BEGIN; {idle}"));
        // One that had closed a table would give up sooner, with another error.
        owner.run("SET lock_timeout = '600ms'");
        owner.fails(change, "55P03");
        owner.run("RESET lock_timeout");
        let change = blocked(&group, &owner, change);
        group.session(1).run("INSERT INTO sale TABLE cost");
        idler.run("COMMIT");
        change.wait().unwrap();
    }
    group.assert_identical();
}

#[test]
fn a_change_that_closed_a_table_is_not_run_again_after_waiting_for_an_idler() {
    let (_group, idler, owner) = start();
    owner.run("CREATE SEQUENCE attempt");
    idler.run("BEGIN; CREATE TABLE note (fare int)");
    let change =
        "SELECT nextval('attempt'); ALTER TABLE seat ADD price int; ALTER TABLE fare ADD cost int";
    owner.fails(change, "40001");
    assert_eq!(owner.number("SELECT nextval('attempt')"), 2);
    idler.run("COMMIT");
    owner.run(change);
}

#[test]
fn a_lock_out_is_not_left_waiting_for_an_idler_that_has_altered_its_own_role() {
    let group = Group::start(2);
    let admin = group.superuser(2);
    admin.run("CREATE ROLE sellers; CREATE ROLE other; CREATE ROLE partner LOGIN IN ROLE sellers");
    let partner = group.superuser(1);
    eventually(|| partner.try_run("SET ROLE partner"));
    admin.run("SET lock_timeout = '10s'");
    for order in [
        "ALTER ROLE partner PASSWORD 'another'",
        "ALTER ROLE partner NOLOGIN",
        "REVOKE sellers FROM partner",
        "DROP ROLE other",
    ] {
        partner.run("BEGIN; ALTER ROLE partner SET work_mem = '4MB'");
        admin.run(order);
        partner.fails("COMMIT", "40001");
    }
    group.assert_identical();
}

#[test]
fn a_writer_commits_although_its_tables_schema_has_got_another_owner() {
    let (group, seller, _) = start();
    let admin = group.superuser(2);
    admin.run("CREATE ROLE keeper; CREATE ROLE heir; GRANT USAGE ON SCHEMA archive TO PUBLIC");
    for (level, owner) in [("READ COMMITTED", "keeper"), ("REPEATABLE READ", "heir")] {
        seller
            .run(&format!("BEGIN ISOLATION LEVEL {level}; INSERT INTO archive.old DEFAULT VALUES"));
        admin.run(&format!("ALTER SCHEMA archive OWNER TO {owner}"));
        group.session(1).run("TABLE fare");
        seller.run("COMMIT");
    }
}

#[test]
fn a_lone_change_that_waits_as_it_commits_heeds_its_statement_timeout() {
    let (group, idler, _) = start();
    let admin = group.superuser(2);
    admin.run("CREATE EXTENSION citext VERSION '1.4'");
    admin.run("SET lock_timeout = '20s'; SET statement_timeout = '1s'");
    for (idle, change) in [
        ("CREATE TABLE archive.new ()", "GRANT USAGE ON SCHEMA archive TO PUBLIC"),
        ("INSERT INTO fare VALUES (1)", "ALTER EXTENSION citext UPDATE"),
    ] {
        idler.run(&format!("BEGIN; {idle}"));
        admin.fails(change, "57014");
        idler.run("COMMIT");
    }
}

#[test]
fn an_update_of_an_extension_passes_its_migration_tools_lock() {
    let (group, _, seller) = start();
    let admin = group.superuser(2);
    admin.run("CREATE EXTENSION citext VERSION '1.4'");
    for (member, version) in [(1, "1.5"), (2, "1.6")] {
        let tool = group.session(member);
        tool.run("BEGIN; LOCK fare, seat IN SHARE UPDATE EXCLUSIVE MODE; TABLE fare");
        admin.run("BEGIN; SET LOCAL lock_timeout = '20s'");
        admin.run(&format!("ALTER EXTENSION citext UPDATE TO '{version}'"));
        admin.run("INSERT INTO fare VALUES (1)");
        seller.run("BEGIN; INSERT INTO seat DEFAULT VALUES");
        let commit = blocked(&group, &admin, "COMMIT");
        seller.run("COMMIT");
        commit.wait().unwrap();
        tool.run("COMMIT");
    }
    group.assert_identical();
}

#[test]
fn a_sale_that_is_encoded_early_meets_only_a_change_that_frees_a_name_in_it() {
    let (group, seller, owner) = start();
    owner.run("BEGIN; GRANT SELECT ON archive.old TO PUBLIC");
    seller.run("SET lock_timeout = '10s'");
    seller.run(&format!("{SALE}; CREATE TEMP TABLE basket () ON COMMIT DROP"));
    owner.run("COMMIT");
    let rename = blocked(&group, &owner, "ALTER TABLE archive.old RENAME TO older");
    seller.run("COMMIT");
    rename.wait().unwrap();
    assert_eq!(owner.value("SELECT of FROM audit"), "archive.older");
    group.assert_identical();
}

#[test]
fn a_weak_lock_whose_last_holder_the_snapshot_misses_fails_its_own_statement() {
    let (_group, seller, owner) = start();
    for (access, code) in [("READ WRITE", Some("40001")), ("READ ONLY", None)] {
        seller.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ, {access}; TABLE seat"));
        owner.run("BEGIN; LOCK fare; INSERT INTO seat DEFAULT VALUES; COMMIT");
        let error = seller.try_run("LOCK fare IN ACCESS SHARE MODE").err();
        assert_eq!(error.map(|it| it.code).as_deref(), code);
        seller.run("ROLLBACK");
    }
}

#[test]
fn a_reindex_of_the_table_of_positions_does_not_wait_for_its_own_applier() {
    let (group, seller, _) = start();
    group.superuser(1).run("REINDEX TABLE interlock.applied");
    seller.run("INSERT INTO fare VALUES (1)");
}

#[test]
fn an_update_of_an_extension_and_a_tool_that_writes_under_its_lock_both_commit() {
    let (group, tool, _) = start();
    let admin = group.superuser(2);
    admin.run("CREATE EXTENSION citext VERSION '1.4'");
    let ends = [(&tool, "INSERT INTO seat DEFAULT VALUES; COMMIT"), (&admin, "COMMIT")];
    for (version, order) in [("1.5", [0, 1]), ("1.6", [1, 0])] {
        tool.run("BEGIN; LOCK fare IN SHARE UPDATE EXCLUSIVE MODE");
        admin.run(&format!("BEGIN; ALTER EXTENSION citext UPDATE TO '{version}'"));
        admin.run("INSERT INTO fare VALUES (1)");
        for (session, end) in order.map(|it| ends[it]) {
            session.run(end);
        }
    }
    group.assert_identical();
}

#[test]
fn a_table_that_was_only_prepared_fails_no_commit_at_repeatable_read() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run("CREATE TABLE seat (); CREATE TABLE fare ()");
    let seller = group.session(1);
    seller.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE seat");
    group.run("BEGIN; LOCK fare; INSERT INTO seat DEFAULT VALUES; COMMIT");
    seller.run("PREPARE unused AS TABLE fare; INSERT INTO seat DEFAULT VALUES");
    seller.run("COMMIT");
}

#[test]
fn a_made_up_name_steps_around_none_that_is_rolled_back() {
    let group = Group::in_mode(Mode::Default, 3);
    let [holder, neighbour] = [1, 1].map(|id| group.session(id));
    for (table, name) in [("t", "t_id_seq"), ("u", "u_pkey")] {
        holder.run(&format!("BEGIN; CREATE TABLE {name} ()"));
        let create = format!("BEGIN; CREATE TABLE {table} (id serial PRIMARY KEY)");
        let waiting = blocked(&group, &neighbour, &create);
        holder.run("ROLLBACK");
        waiting.wait().unwrap();
        neighbour.run("COMMIT");
        group.session(2).run(&format!("SELECT '{name}'::regclass"));
    }

    let unlocked = group.optimistic(1);
    unlocked.run("BEGIN; CREATE TABLE v_id_seq ()");
    neighbour.run("BEGIN; CREATE TABLE v_id_seq2 ()");
    neighbour.fails("CREATE TABLE v (id serial)", "40001");
}

#[test]
fn an_index_is_not_built_over_the_rows_that_a_refresh_has_discarded() {
    let group = Group::in_mode(Mode::Default, 2);
    group
        .run("CREATE TABLE coach AS SELECT 0 seats; CREATE MATERIALIZED VIEW fleet AS TABLE coach");
    group.session(1).run(
        "BEGIN; UPDATE coach SET seats = 50; REFRESH MATERIALIZED VIEW fleet;
         CREATE INDEX ON fleet USING hash ((100 / seats)); CREATE UNIQUE INDEX ON fleet ((200 / seats)); COMMIT",
    );
    let reader = group.session(2);
    reader.run("SET enable_seqscan = off");
    assert_eq!(reader.run("SELECT * FROM fleet WHERE 100 / seats = 2"), ["50"]);
    assert_eq!(reader.run("SELECT * FROM fleet WHERE 200 / seats = 4"), ["50"]);

    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE coach");
    group.run("UPDATE coach SET seats = 20; REFRESH MATERIALIZED VIEW fleet; CREATE INDEX ON fleet (seats)");
    assert_eq!(reader.run("SELECT * FROM fleet WHERE seats = 50"), ["50"]);
}

#[test]
fn a_new_index_is_not_rebuilt_over_the_rows_that_a_refresh_has_discarded() {
    let group = Group::in_mode(Mode::Default, 1);
    group
        .run("CREATE TABLE coach AS SELECT 0 seats; CREATE MATERIALIZED VIEW fleet AS TABLE coach");
    let reader = group.session(1);
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; TABLE coach");
    group.run(
        "BEGIN; UPDATE coach SET seats = 50; REFRESH MATERIALIZED VIEW fleet; CREATE INDEX by_seats ON fleet (seats);
         CREATE UNIQUE INDEX share ON fleet ((100 / seats)); REINDEX TABLE fleet; COMMIT",
    );
    assert_eq!(reader.run("SELECT * FROM fleet WHERE seats = 0"), ["0"]);
    reader.run("COMMIT");
    assert_eq!(reader.run("SELECT * FROM fleet WHERE 100 / seats = 2"), ["50"]);
}

#[test]
fn a_new_index_that_is_rebuilt_after_a_refresh_hides_no_row_from_an_older_snapshot() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run(
        "CREATE TABLE coach AS SELECT 1 id, 50 seats; CREATE MATERIALIZED VIEW fleet AS TABLE coach;
         CREATE UNIQUE INDEX ON fleet (id); UPDATE coach SET seats = 20",
    );
    let reader = group.session(1);
    reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET enable_seqscan = off; TABLE coach");
    group.run("CREATE INDEX by_seats ON fleet (seats); REFRESH MATERIALIZED VIEW CONCURRENTLY fleet; REINDEX INDEX by_seats");
    assert_eq!(reader.run("SELECT id FROM fleet WHERE seats = 50"), ["1"]);
}

#[test]
fn a_roles_open_migration_holds_off_a_new_membership_and_no_revoke() {
    let group = Group::in_mode(Mode::Default, 1);
    let (admin, partner) = (group.superuser(1), group.superuser(1));
    admin.run("CREATE ROLE staff; CREATE ROLE sellers; CREATE ROLE partner");
    partner.run("SET ROLE partner");
    for (idler, revoke) in [
        (
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
            "REVOKE sellers FROM partner",
        ),
        ("DROP OWNED BY partner", "BEGIN; REVOKE sellers FROM partner; COMMIT"),
        ("DROP OWNED BY partner", "REVOKE staff FROM sellers"),
    ] {
        admin.run("GRANT staff TO sellers; GRANT sellers TO partner");
        partner.run(&format!("BEGIN; {idler}"));
        admin.run(&format!("SET lock_timeout = '20s'; {revoke}"));
        partner.fails("COMMIT", "40001");
    }
    partner.run("BEGIN; DROP OWNED BY partner");
    let grant = blocked(&group, &admin, "RESET lock_timeout; GRANT staff TO partner");
    partner.run("COMMIT");
    grant.wait().unwrap();
}

#[test]
fn unrelated_drops_both_commit_in_a_database_that_can_name_their_tables() {
    let group = Group::in_mode(Mode::Default, 2);
    group.run(
        "CREATE TABLE staging (); CREATE TABLE scratch ();
         CREATE TABLE audit (source regclass); INSERT INTO audit VALUES ('staging'), ('scratch')",
    );
    let first = group.session(1);
    first.run("BEGIN; DROP TABLE staging");
    group.session(2).run("DROP TABLE scratch");
    first.run("COMMIT");
    first.run("DELETE FROM audit WHERE source = (TABLE audit LIMIT 1)");
    group.assert_identical();
}

#[test]
fn a_row_that_waited_for_its_partition_learns_its_fate_at_its_statement() {
    let (group, seller, owner) = start();
    owner.run(
        "CREATE DOMAIN pence AS int; CREATE TABLE sale (id int, paid pence) PARTITION BY LIST (id);
         CREATE TABLE early PARTITION OF sale DEFAULT",
    );
    let observer = group.session(1);
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        for change in
            ["ALTER TABLE early ADD CHECK (id > 0)", "ALTER DOMAIN pence ADD CHECK (VALUE > 0)"]
        {
            seller.run(&format!("BEGIN ISOLATION LEVEL {level}; INSERT INTO fare VALUES (1)"));
            owner.run(&format!("BEGIN; {change}"));
            let sale = seller.send("INSERT INTO sale VALUES (1, 1)");
            interlock_tests::wait_until("the sale waits", || {
                observer.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0
            });
            owner.run("COMMIT");
            let sold = sale.wait().inspect_err(|it| assert_eq!(it.code, "40001"));
            seller.try_run(if sold.is_ok() { "COMMIT" } else { "ROLLBACK" }).expect(change);
        }
    }
    group.assert_identical();
}
