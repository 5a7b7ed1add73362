//! A range that `nextval` and `setval` reserve holds no value that was drawn, if clients take turns by
//! any means, as on one server.

use futures_util::StreamExt;
use interlock_dev::{Link, Rig};
use interlock_tests::requests::query;
use interlock_tests::{Group, MemberId, Mode, Raw, Session, block_on, eventually};

use super::sequences::NUMBERED;

const DRAW_MANY: &str = "SELECT max(nextval('number')) FROM generate_series(1, 40)";
const NEXT: &str = "SELECT nextval('number')";
const SALE: &str = "INSERT INTO ticket DEFAULT VALUES RETURNING n";

/// Both draw many values, the seller last. Returns the seller's last.
fn overtake(loader: &Session, seller: &Session) -> i64 {
    loader.run(&format!("DELETE FROM ticket; {DRAW_MANY}"));
    seller.number(DRAW_MANY)
}

/// Has the loader draw by `last` after the seller. That gives the next value, which is returned.
fn draw_after_seller(loader: &Session, seller: &Session, last: &str) -> i64 {
    let sold = overtake(loader, seller);
    assert_eq!(loader.number(last), sold + 1, "{last}");
    sold + 1
}

/// A group with a loader on member 1 and a seller on member 2.
fn start() -> (Group, Session, Session) {
    let group = Group::in_mode(Mode::Default, 3);
    group.run(NUMBERED);
    let (loader, seller) = (group.session(1), group.session(2));
    (group, loader, seller)
}

#[test]
fn a_range_that_is_reserved_under_a_lock_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial)");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let reserve = "INSERT INTO ticket SELECT last - n FROM generate_series(0, 9) n,
        (SELECT setval('ticket_number_seq', nextval('ticket_number_seq') + 9) AS last OFFSET 0) it";
    for lock in ["LOCK ticket", "SELECT pg_advisory_xact_lock(1)"].repeat(3) {
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
        let attempt = || {
            loader.run(&format!("ROLLBACK; BEGIN; {lock}"));
            loader.try_run(&format!("{reserve}; COMMIT"))
        };
        attempt().unwrap();
    }
    assert_eq!(loader.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "540|540");
}

#[test]
fn a_range_that_is_reserved_in_two_steps_or_under_a_rows_lock_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial); CREATE TABLE gate AS SELECT 1 AS id");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let by_row = ("ROLLBACK; BEGIN; SELECT FROM gate FOR UPDATE", "COMMIT");
    let by_session = ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock_all()");
    for (lock, unlock) in [by_session, by_row].repeat(3) {
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
        let attempt = || {
            loader.run(lock);
            let first = loader.number("SELECT nextval('ticket_number_seq')");
            loader.try_run(&format!("SELECT setval('ticket_number_seq', {first} + 9)"))?;
            loader.run(&format!("INSERT INTO ticket SELECT generate_series({first}, {first} + 9)"));
            loader.try_run(unlock)
        };
        attempt().unwrap();
    }
    assert_eq!(loader.value("SELECT count(*), count(DISTINCT number) FROM ticket"), "540|540");
}

#[test]
fn a_range_that_is_reserved_under_a_lock_that_no_member_sees_holds_no_value_that_was_drawn() {
    let group = Group::start(3);
    group.run("CREATE TABLE ticket (number serial)");
    let (loader, seller) = (group.synchronized(1), group.synchronized(2));
    let (sequence, sale) = ("'ticket_number_seq'", "INSERT INTO ticket DEFAULT VALUES");
    let draws = [
        format!("SELECT nextval({sequence})"),
        format!("BEGIN; SELECT nextval({sequence})"),
        format!("{sale} RETURNING number"),
        format!("{sale}; SELECT currval({sequence})"),
        format!("{sale}; SELECT lastval()"),
    ];
    let overtake = || {
        for session in [&loader, &seller] {
            session.run("INSERT INTO ticket SELECT FROM generate_series(1, 40)");
        }
    };
    for draw in draws.iter().cycle().take(15) {
        overtake();
        let attempt = || {
            let first = loader.number(draw);
            let set = format!("SELECT setval({sequence}, {first} + 9)");
            loader.try_run(&set)?;
            let fill =
                format!("INSERT INTO ticket SELECT generate_series({first} + 1, {first} + 9)");
            loader.try_run(&format!("{fill}; COMMIT"))
        };
        attempt().unwrap();
    }
    assert_eq!(loader.number("SELECT count(*) - count(DISTINCT number) FROM ticket"), 0);
    for (draw, reset) in [(&*draws[2], "(SELECT max(number) FROM ticket)"), (sale, "1000000")] {
        overtake();
        loader.run(draw);
        loader.run(&format!("SELECT setval({sequence}, {reset})"));
    }
}

#[test]
fn a_range_is_not_reserved_through_a_member_that_was_behind() {
    let group = Group::in_mode(Mode::Optimistic, 3);
    group.run("CREATE SEQUENCE number");
    for behind in [Group::follower, Group::leader] {
        let behind = behind(&group);
        let (loader, seller) = (group.session(behind), group.session(group.others(&[behind])[0]));
        loader.run(DRAW_MANY);
        loader.run("BEGIN; SELECT");
        group.partition(&[behind]);
        eventually(|| seller.try_run(DRAW_MANY));
        assert!(loader.try_run(NEXT).is_err(), "a member that is cut off has drawn");
        group.heal();
        group.wait_online(&group.members());
    }
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_that_was_read_back() {
    let (_group, loader, seller) = start();
    let first =
        draw_after_seller(&loader, &seller, "INSERT INTO ticket DEFAULT VALUES; TABLE ticket");
    loader.run(&format!("SELECT setval('number', {first} + 9)"));
    assert_eq!(seller.number(NEXT), first + 10);
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_however_that_is_read_back() {
    let (_group, loader, seller) = start();
    let reads: [&dyn Fn(); 3] = [
        &|| drop(loader.run("DELETE FROM ticket RETURNING n")),
        &|| {
            let rows = block_on(loader.client().copy_out("COPY ticket TO STDOUT")).unwrap();
            assert_eq!(block_on(rows.count()), 1);
        },
        &|| drop(loader.run("DO 'BEGIN PERFORM n FROM ticket; END'")),
    ];
    for read in reads {
        let sold = overtake(&loader, &seller);
        loader.run("INSERT INTO ticket DEFAULT VALUES");
        assert_eq!(seller.number("TABLE ticket"), sold + 1);
        read();
        loader.run(&format!("SELECT setval('number', {sold} + 10)"));
        assert_eq!(seller.number(NEXT), sold + 11);
    }
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_that_was_copied_out() {
    let (group, _, seller) = start();
    let mut loader = Raw::connect(&group.url(1));
    loader.query(DRAW_MANY);
    let sold = seller.number(DRAW_MANY);
    loader.send(&[query("COPY (SELECT nextval('number')) TO STDOUT")]);
    let (_, row) = std::iter::from_fn(|| loader.message()).find(|it| it.0 == b'd').unwrap();
    loader.replies_through("Z");
    assert_eq!(String::from_utf8(row).unwrap().trim(), (sold + 1).to_string());
    loader.query(&format!("SELECT setval('number', {sold} + 1000)"));
    assert_eq!(seller.number(NEXT), sold + 1001);
}

#[test]
fn a_sequence_is_set_by_a_client_that_drew_before_the_last_lease() {
    let (_group, operator, seller) = start();
    operator.run(SALE);
    seller.run(DRAW_MANY);
    operator.run("SELECT setval('number', 5000)");
    assert_eq!(seller.number(NEXT), 5001);
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_by_a_maximum_or_a_restart() {
    let (_group, loader, seller) = start();
    for (reserve, length) in [
        ("SELECT setval('number', currval('number') + max(size)) FROM batch", 1001),
        ("SELECT setval('number', FIRST + (SELECT max(size) FROM batch))", 1001),
        ("SELECT setval('number', max(n) + 9) FROM ticket", 10),
        ("SELECT setval('number', greatest(max(n), LAST)) FROM ticket", 1001),
        ("ALTER SEQUENCE number RESTART WITH LAST", 1000),
        ("ALTER SEQUENCE number START LAST RESTART", 1000),
        ("ALTER TABLE ticket ALTER n RESTART WITH LAST", 1000),
        ("ALTER SEQUENCE number INCREMENT 1; SELECT setval('number', LAST)", 1001),
        ("ALTER SEQUENCE number INCREMENT 1; ALTER SEQUENCE number RESTART LAST", 1000),
        ("SELECT setval('number', m + 9) FROM (SELECT max(n) FROM ticket) _(m)", 10),
        (
            "WITH w(m, n) AS (SELECT max(n), LAST FROM ticket) SELECT setval('number', n) FROM w",
            1001,
        ),
        (
            "SELECT setval('number', m)
             FROM (SELECT max(n) FROM ticket HAVING false UNION SELECT LAST) _(m)",
            1001,
        ),
        ("SELECT setval('number', greatest(max(n), (SELECT LAST))) FROM ticket", 1001),
        ("SELECT setval('number', FIRST)", 1),
        ("SELECT setval('number', FIRST, false)", 0),
    ] {
        let first = draw_after_seller(&loader, &seller, SALE);
        let sql = reserve.replace("FIRST", &first.to_string());
        loader.run(&sql.replace("LAST", &(first + 1000).to_string()));
        assert_eq!(seller.number(NEXT), first + length, "{reserve}");
    }
    loader.run("ALTER SEQUENCE number START 1 RESTART");
    assert_eq!(seller.number(NEXT), 1);
}

#[test]
fn a_sequence_is_not_set_back_below_values_that_overtook_the_sessions_own() {
    let (_group, loader, seller) = start();
    for repair in [
        "SELECT setval('number', max(n)) FROM ticket",
        "SELECT setval('number', (SELECT coalesce(max(n), 0) + 1 FROM ticket), false)",
        "SELECT setval(pg_get_serial_sequence('ticket', 'n'), coalesce(max(n), 1), max(n) IS NOT NULL) FROM ticket",
        "DO $$BEGIN PERFORM setval('number', greatest(1, (SELECT max(n)::int8 FROM ticket))); END$$",
        "SELECT setval('number', max(n) + 1::int8, false) FROM ticket",
        "SELECT setval('number', m) FROM (SELECT max(n) FROM ticket) _(m)",
        "WITH w(m) AS (SELECT max(n) FROM ticket) SELECT setval('number', m + 1, false) FROM w",
        "SELECT setval('number', greatest(max(n), (SELECT last_value FROM number))) FROM ticket",
        "SELECT setval('number', (SELECT greatest(max(n),
             (SELECT seqmin FROM pg_sequence WHERE seqrelid = 'number'::regclass LIMIT 1), 1) FROM ONLY ticket))",
        "INSERT INTO ticket SELECT setval('number', nextval('number'))",
    ] {
        let sold = draw_after_seller(&loader, &seller, SALE);
        loader.run(repair);
        assert!(seller.number("SELECT nextval('number')") > sold, "{repair}");
    }
}

#[test]
fn a_sequence_is_reset_by_the_client_that_drew_its_first_value() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE number");
    let (operator, seller) = (group.session(1), group.synchronized(2));
    for reset in ["SELECT setval('number', 1, false)", "ALTER SEQUENCE number RESTART"] {
        assert_eq!(operator.number("SELECT nextval('number')"), 1);
        seller.run(DRAW_MANY);
        group.synchronized(1).run("TABLE number");
        operator.run(reset);
    }
}

#[test]
fn a_sequence_is_set_again_by_the_only_client_that_uses_it() {
    let group = Group::start(1);
    group.run(NUMBERED);
    let operator = group.session(1);
    for reset in [
        "SELECT setval('number', 1, false)",
        "ALTER SEQUENCE number RESTART",
        "TRUNCATE ticket RESTART IDENTITY",
    ] {
        for set in ["SELECT setval('number', 500000)", "ALTER SEQUENCE number RESTART 500000"] {
            operator.run(DRAW_MANY);
            operator.run(reset);
            operator.run(set);
            operator.run(reset);
        }
    }
}

#[test]
fn a_range_is_not_built_on_an_overtaken_value_through_another_connection_to_its_member() {
    let (group, loader, seller) = start();
    let other = group.session(1);
    for (draw, set) in [
        (NEXT, "SELECT setval('number', END, false)"),
        (SALE, "ALTER SEQUENCE number RESTART END"),
        (
            "INSERT INTO ticket DEFAULT VALUES; SELECT lastval()",
            "ALTER TABLE ticket ALTER n RESTART END",
        ),
    ] {
        let end = draw_after_seller(&loader, &seller, draw) + 1000;
        loader.run("DISCARD ALL");
        other.run(&set.replace("END", &end.to_string()));
        assert_eq!(seller.number(NEXT), end, "{set}");
    }
}

#[test]
fn a_range_is_reserved_through_another_member_than_drew_its_first_value() {
    let (group, loader, seller) = start();
    let first = draw_after_seller(&loader, &seller, NEXT);
    group.session(3).run(&format!("SELECT setval('number', {first} + 1000)"));
    assert_eq!(seller.number(NEXT), first + 1001);
}

#[test]
fn an_operator_sets_a_sequence_whose_last_value_was_overtaken() {
    let (group, clerk, seller) = start();
    let operator = group.session(1);
    for set in ["BEGIN; LOCK ticket; SET; COMMIT", "SELECT nextval('number'); SET", "SET"] {
        let end = draw_after_seller(&clerk, &seller, SALE) + 100_000;
        seller.run(DRAW_MANY);
        operator.run(&set.replace("SET", &format!("SELECT setval('number', {end})")));
        assert_eq!(clerk.number(NEXT), end + 1, "{set}");
    }
}

/// A group without barriers, one of its members that is far away, and a seller on another.
fn start_with_far_member() -> (Group, u64, Session) {
    let group = Group::found_in(Mode::Optimistic, 3, &[], &[Rig::Links]);
    group.run(NUMBERED);
    group.assert_identical();
    let far = group.follower();
    let seller = group.synchronized(group.others(&[far])[0]);
    group.dev().set_link(MemberId(far), Link { delay_ms: 40, ..Link::default() }).unwrap();
    (group, far, seller)
}

#[test]
fn a_range_is_not_built_through_two_connections_to_a_member_that_is_behind() {
    let (group, far, seller) = start_with_far_member();
    let [loader, other] = [far, far].map(|id| group.session(id));
    for set in
        ["SELECT setval('number', END, false)", "ALTER SEQUENCE number RESTART END"].repeat(3)
    {
        loader.run("SELECT nextval('number') FROM generate_series(1, 4)");
        let (sold, first) = (seller.number(NEXT), loader.number(NEXT));
        assert!(first > sold);
        other.run(&set.replace("END", &(first + 1000).to_string()));
        assert_eq!(seller.number(NEXT), first + 1000);
    }
}

#[test]
fn a_far_member_reserves_a_range_beyond_what_it_has_not_heard_of() {
    let (group, far, seller) = start_with_far_member();
    let loader = group.session(far);
    for _ in 0..3 {
        loader.run(DRAW_MANY);
        let sold = seller.number(DRAW_MANY);
        // The loader's member has not yet heard of the seller's ceiling.
        let end = loader.number("SELECT setval('number', nextval('number') + 99)");
        assert!(end - 99 > sold);
    }
}
