//! An optimistic transaction, or one with stale reads, loses no sale for what its snapshot lacks.

use interlock_tests::requests::*;
use interlock_tests::{Group, Raw};

use super::row_locks::blocked;
use super::snapshots::PATIENT;

const COUNT: &str = "UPDATE train SET sold = sold + 1";

fn box_office() -> Group {
    let group = Group::start_with(3, &[PATIENT]);
    group.run(
        "CREATE TABLE train (id int PRIMARY KEY, sold int); INSERT INTO train VALUES (1, 0);
         CREATE TABLE sale (place int); CREATE TABLE archive (place int)",
    );
    group
}

#[test]
fn an_optimistic_sale_does_not_commit_without_the_write_that_lost() {
    let group = box_office();
    let (ann, rival) = (group.optimistic(1), group.session(1));
    let handler = format!("DO 'BEGIN {COUNT}; EXCEPTION WHEN others THEN NULL; END'");
    for write in [COUNT, &handler] {
        ann.run("BEGIN; INSERT INTO sale VALUES (1); SAVEPOINT s");
        rival.run(COUNT);
        ann.fails(write, "40001");
        ann.fails("ROLLBACK TO s; COMMIT", "40001");
        ann.run("ROLLBACK");
    }
    assert_eq!(rival.number("SELECT count(*) FROM sale"), 0);
}

#[test]
fn values_are_not_discarded_by_a_change_of_type_after_a_copy_that_has_missed_one() {
    let group = Group::start(1);
    group.run(
        "CREATE TYPE payment AS (amount int, voucher text); CREATE DOMAIN payments AS payment[];
         CREATE TABLE sale (voucher text, paid payments); CREATE TABLE copy (sale text)",
    );
    let (admin, seller) = (group.optimistic(1), group.session(1));
    for discard in [
        "ALTER TABLE sale ALTER voucher TYPE boolean USING voucher IS NOT NULL",
        "ALTER TYPE payment DROP ATTRIBUTE voucher",
    ] {
        let migration = format!("INSERT INTO copy SELECT sale::text FROM sale; {discard}");
        admin.run("BEGIN; TABLE copy");
        seller.run("INSERT INTO sale DEFAULT VALUES");
        admin.fails(&migration, "40001");
        admin.run("ROLLBACK");
        admin.run(&migration);
    }
}

#[test]
fn a_copy_has_every_acknowledged_sale_although_reads_may_be_stale() {
    let group = box_office();
    let (seller, admin) = (group.session(1), group.session(2));
    admin.run(
        "CREATE FUNCTION sales() RETURNS SETOF sale STABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE sale; END';
         CREATE FUNCTION keep() RETURNS void LANGUAGE sql AS 'INSERT INTO archive SELECT count(*) FROM sale'",
    );
    group.slow(2, 10);
    let optimistic = "auto; SET interlock.optimistic = on";
    let copies = [
        ("auto", "INSERT INTO archive SELECT count(*) FROM sale WHERE place > 0", "archive"),
        ("local", "INSERT INTO archive SELECT count(*) FROM sale", "archive"),
        ("auto", "CREATE TEMP TABLE kept AS SELECT count(*) AS place FROM sale", "kept"),
        ("auto", "INSERT INTO archive SELECT count(*) FROM sales()", "archive"),
        ("auto", "INSERT INTO archive SELECT count(*) FROM (SELECT sales()) _", "archive"),
        (optimistic, "DO 'BEGIN INSERT INTO archive SELECT count(*) FROM sale; END'", "archive"),
        (optimistic, "SELECT keep()", "archive"),
    ];
    for ((consistency, copy, target), round) in copies.into_iter().zip(1..) {
        admin.run(&format!("SET interlock.consistency = {consistency}"));
        (0..5).for_each(|_| drop(seller.run("INSERT INTO sale VALUES (1)")));
        admin.run(copy);
        assert_eq!(admin.number(&format!("SELECT max(place) FROM {target}")), 5 * round, "{copy}");
    }
}

#[test]
fn nothing_commits_by_itself_behind_a_chain_that_has_lost() {
    let group = box_office();
    let lose_a_chain = |is_extended: bool| {
        let mut ann = Raw::connect(&group.url(1));
        ann.query("SET interlock.optimistic = on");
        ann.query(&format!("BEGIN; {COUNT}"));
        group.session(2).run(COUNT);
        let answer = match is_extended {
            true => ann.exchange(&[parse("", "COMMIT AND CHAIN"), bind(""), EXECUTE, Sync]),
            false => ann.query("COMMIT AND CHAIN"),
        };
        assert!(answer.contains("40001"), "{answer}");
        ann
    };
    for is_extended in [false, true] {
        let mut unaware = lose_a_chain(is_extended);
        assert_eq!(unaware.query("INSERT INTO sale VALUES (1)"), "E:40001, Z:E");
        assert_eq!(unaware.query("INSERT INTO sale VALUES (2)"), "E:25P02, Z:E");
        assert_eq!(unaware.query("ROLLBACK"), "C:ROLLBACK, Z:I");
        for second in ["COMMIT AND CHAIN", "ROLLBACK AND CHAIN"] {
            let mut unaware = lose_a_chain(is_extended);
            unaware.exchange(&[parse("later", "ROLLBACK"), Sync]);
            assert_eq!(unaware.query(second), "E:40001, Z:E");
            assert_eq!(unaware.query("INSERT INTO sale VALUES (3)"), "E:40001, Z:E");
        }
        for awareness in ["ROLLBACK", "BEGIN"] {
            let mut ann = lose_a_chain(is_extended);
            ann.query(awareness);
            assert!(ann.query("SELECT count(*) FROM sale").contains("D:0"));
        }
    }
}

#[test]
fn a_lost_commit_is_guarded_if_its_request_would_have_ended_in_a_block() {
    let group = box_office();
    let requests = [
        ("COMMIT AND CHAIN; SELECT; ROLLBACK AND CHAIN", true),
        ("COMMIT AND CHAIN; SELECT; COMMIT; BEGIN", true),
        ("COMMIT; BEGIN", true),
        ("COMMIT; BEGIN; SELECT; COMMIT", false),
    ];
    for (request, is_guarded) in requests {
        let extended = [pipeline(&request.split("; ").collect::<Vec<_>>()), vec![Sync]].concat();
        for messages in [vec![query(request)], extended] {
            let mut ann = Raw::connect(&group.url(1));
            ann.query("SET interlock.optimistic = on");
            ann.query(&format!("BEGIN; {COUNT}"));
            group.session(2).run(COUNT);
            assert!(ann.exchange(&messages).ends_with("E:40001, Z:I"), "{request}");
            let expected = if is_guarded { "E:40001, Z:E" } else { "C:INSERT 0 1, Z:I" };
            assert_eq!(ann.query("INSERT INTO sale VALUES (1)"), expected, "{request}");
        }
    }
}

#[test]
fn a_lost_chain_is_noticed_behind_a_literal_with_an_escaped_quote() {
    let group = box_office();
    let mut ann = Raw::connect(&group.url(1));
    ann.query("SET standard_conforming_strings = off; SET escape_string_warning = off");
    let named = ann.query(&format!("BEGIN; {COUNT} RETURNING interlock.transaction_id()"));
    let id = named.split(", ").find_map(|it| it.strip_prefix("D:")).unwrap();
    group.run(&format!("SELECT interlock.outcome('{id}')"));
    assert!(ann.query(r"SELECT 'it\'s'; COMMIT AND CHAIN").ends_with("E:40001, Z:I"));
    assert_eq!(ann.query("INSERT INTO sale VALUES (1)"), "E:40001, Z:E");
}

#[test]
fn an_optimistic_waiter_does_not_miss_what_was_sold_under_its_lock() {
    let group = box_office();
    let (lock, sell) =
        ("SELECT FROM train FOR UPDATE", "INSERT INTO sale SELECT count(*) FROM sale");
    let (keeper, ann) = (group.session(1), group.session(1));
    for bob in [1, 2].map(|member| group.optimistic(member)) {
        let wait_for_a_sale = || {
            keeper.run(&format!("BEGIN; {lock}"));
            let waiting = blocked(&group, &bob, lock);
            ann.run(sell);
            keeper.run("ROLLBACK");
            waiting.wait()
        };
        bob.run("BEGIN; TABLE archive");
        assert_eq!(wait_for_a_sale().unwrap_err().code, "40001");
        bob.run("ROLLBACK");
        // His first query is run again unseen.
        bob.run("BEGIN");
        wait_for_a_sale().unwrap();
        bob.run(&format!("{sell}; COMMIT"));
    }
    assert_eq!(ann.value("SELECT count(*), count(DISTINCT place) FROM sale"), "6|6");
}

#[test]
fn a_copy_keeps_the_snapshot_that_an_earlier_statement_of_its_query_string_has_fixed() {
    let group = box_office();
    let (admin, gate) = (group.session(2), group.backdoor(2));
    admin.run("SET interlock.consistency = auto");
    gate.run("BEGIN; LOCK pg_publication");
    let copy = admin.send(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_relation_size('pg_publication');
         INSERT INTO archive SELECT count(*) FROM sale; COMMIT",
    );
    interlock_tests::wait_until("it waits", || {
        !gate.run("SELECT FROM pg_locks WHERE NOT granted").is_empty()
    });
    group.run("INSERT INTO sale VALUES (1)");
    gate.run("ROLLBACK");
    copy.wait().unwrap();
    assert_eq!(admin.number("SELECT place FROM archive"), 0);
}
