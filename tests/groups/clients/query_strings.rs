//! What follows a COMMIT in a query string runs once, and means what it meant when the string arrived.

use std::net::Shutdown;

use interlock_tests::requests::{Request, parse, query};
use interlock_tests::{Group, Raw};

#[test]
fn the_rest_of_a_string_is_read_as_it_was_when_it_arrived() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (note text)");
    let stored = |encoding, text: &[u8]| {
        let mut client = Raw::try_connect(&group.url(1), &[("client_encoding", encoding)]).unwrap();
        let answer = client.exchange(&[Request::Query { text }]);
        assert!(!answer.contains("E:"), "{answer}");
        group.run("WITH gone AS (DELETE FROM payment RETURNING note) SELECT * FROM gone ORDER BY 1")
    };
    let pay = "INSERT INTO payment VALUES ('b');COMMIT;";
    let then = |note| format!("BEGIN;{pay}INSERT INTO payment VALUES ('{note}')");

    let shifted = format!("SET client_encoding = LATIN1; /* {} */", "é".repeat(pay.len()));
    assert_eq!(stored("UTF8", (shifted + &then("é")).as_bytes()), ["b", "é"]);
    let escaping = format!("SET standard_conforming_strings = off; {}", then("c:\\new"));
    assert_eq!(stored("UTF8", escaping.as_bytes()), ["b", "c:\\new"]);

    // The numero sign has two spellings in EUC_JP, of three bytes and of two.
    let rest = b"; DELETE FROM payment; --'); COMMIT;";
    let signs = b"\x8f\xa2\xf1".repeat(rest.len());
    let quoted = [b"BEGIN; INSERT INTO payment VALUES ('", &signs[..], rest, b" SELECT 1"].concat();
    assert_eq!(stored("EUC_JP", &quoted).len(), 1);
}

#[test]
fn a_lone_statement_after_a_commit_is_still_in_an_implicit_block() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (note text)");
    let mut client = Raw::connect(&group.url(1));
    let mut after_commit =
        |sql| client.query(&format!("BEGIN; INSERT INTO payment VALUES ('a'); COMMIT; {sql}"));
    let committed = "C:BEGIN, C:INSERT 0 1, C:COMMIT";
    assert_eq!(after_commit("LOCK payment"), format!("{committed}, C:LOCK TABLE, Z:I"));
    assert_eq!(after_commit("VACUUM payment"), format!("{committed}, E:25001, Z:I"));
}

#[test]
fn a_session_that_exits_on_errors_can_write() {
    let group = Group::start(1);
    let session = group.session(1);
    session.run("CREATE TABLE payment (note text)");
    session.run("SET exit_on_error = on");
    session.run("INSERT INTO payment VALUES ('a')");
    session.run("BEGIN; INSERT INTO payment VALUES ('b'); COMMIT; SELECT 1");
    assert_eq!(session.number("SELECT count(*) FROM payment"), 2);
    assert!(session.try_run("SELECT 1 / 0").is_err() && session.try_run("SELECT 1").is_err());
}

#[test]
fn a_session_that_exits_on_errors_is_told_the_error_that_the_gateway_found() {
    let group = Group::start(1);
    let mut client = Raw::connect(&group.url(1));
    client.query("SET exit_on_error = on");
    client.send(&[parse("a", "SELECT"), parse("a", "SELECT"), Request::Sync]);
    assert_eq!(client.replies_through("E"), "1, E:42P05");
}

#[test]
fn a_client_that_closes_its_half_of_the_connection_is_still_answered() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (note text)");
    let (keeper, mut client) = (group.session(1), Raw::connect(&group.url(1)));
    keeper.run("BEGIN; LOCK payment");
    client.send(&[query("INSERT INTO payment VALUES ('a')"), query("BEGIN; DELETE FROM payment")]);
    client.socket().shutdown(Shutdown::Write).unwrap();
    // The first byte to arrive is the gateway's test of whether anyone still listens.
    client.socket().peek(&mut [0]).unwrap();
    keeper.run("ROLLBACK");
    assert_eq!(
        client.replies_through("closed"),
        "C:INSERT 0 1, Z:I, C:BEGIN, C:DELETE 1, Z:T, closed"
    );
    assert_eq!(keeper.run("TABLE payment"), ["a"]);
}

#[test]
fn the_position_of_an_error_after_a_commit_counts_the_characters_that_were_sent() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (note text)");
    let pay = "BEGIN; INSERT INTO payment VALUES ('Zürich – 東京'); COMMIT; ";
    for done in [pay.to_owned(), pay.repeat(3), format!("BEGIN /* é */; {pay}")] {
        let mut client = Raw::connect(&group.url(1));
        client.send(&[query(&format!("{done}SELECT 'é', nothing"))]);
        let (_, error) = std::iter::from_fn(|| client.message()).find(|it| it.0 == b'E').unwrap();
        let expected = format!("{done}SELECT 'é', n").chars().count().to_string();
        assert_eq!(interlock_wire::diagnostic_field(&error, b'P'), Some(expected.as_bytes()));
    }
}

#[test]
fn the_current_query_is_the_whole_string_whatever_has_been_run_of_it() {
    let group = Group::start(1);
    group.run("CREATE TABLE payment (note text, query text DEFAULT current_query())");
    let session = group.session(1);
    let pay = "BEGIN; -- é\r\nINSERT INTO payment VALUES ('東京\n;DROP TABLE payment');\nCOMMIT; ";
    let activity = "SELECT query FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    for done in [pay, &pay.repeat(3), "-- interlock has run: nothing\n;"] {
        for last in ["SELECT current_query()", activity] {
            let sql = format!("{done}{last}");
            assert_eq!(session.value(&sql), sql);
        }
    }
    let sql = format!("TRUNCATE payment; {pay}CREATE TABLE fare (); {pay}{pay}");
    session.run(&sql);
    assert_eq!(session.run("SELECT query FROM payment"), [&*sql; 3]);
}
