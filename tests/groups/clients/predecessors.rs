//! A client's answers do not depend on who had its backend before.

use std::collections::BTreeSet;

use interlock_tests::requests::{EXECUTE, Sync, bind, parse};
use interlock_tests::{Group, Raw, block_on, postgres_major};

fn with_one_loop() -> Group {
    Group::start_with(1, &["clients.loops=1"])
}

#[test]
fn a_prepared_check_of_a_value_goes_by_its_own_type() {
    if postgres_major() < 16 {
        return;
    }
    let group = with_one_loop();
    let session = group.session(1);
    let check = block_on(session.client().prepare("SELECT pg_input_is_valid($1, $2)")).unwrap();
    let is_valid = |value: &str, kind: &str| -> bool {
        block_on(session.client().query_one(&check, &[&value, &kind])).unwrap().get(0)
    };
    session.run("SET plan_cache_mode = force_generic_plan");
    (0..10).for_each(|_| assert!(is_valid("12", "integer")));
    assert_eq!([is_valid("12", "date"), is_valid("2027-01-01", "date")], [false, true]);
}

#[test]
fn no_seed_reaches_another_client() {
    let group = with_one_loop();
    let mut reports = vec![
        "BEGIN; SELECT set_config('seed', '0.25', true); ROLLBACK",
        "BEGIN; SET seed = 0.25; ROLLBACK",
        "SELECT setseed(0.25)",
    ];
    // Later versions allow no such clause.
    if postgres_major() == 15 {
        group.run("CREATE FUNCTION sample() RETURNS float SET seed = 0.5 RETURN random()");
        reports.push("SELECT sample()");
    }
    for report in reports {
        let (analyst, buyer) = (group.session(1), group.session(1));
        let code = |_| {
            analyst.run(report);
            buyer.value("SELECT random()")
        };
        assert_eq!(BTreeSet::from_iter((0..4).map(code)).len(), 4, "{report}");
    }
}

#[test]
fn a_prepared_show_finds_its_clients_custom_setting() {
    let group = with_one_loop();
    let (mut client, other) = (Raw::connect(&group.url(1)), group.session(1));
    client.query("BEGIN; SET LOCAL app.tenant = 'north'; COMMIT");
    other.run("SELECT version()");
    let replies = client.exchange(&[parse("show", "SHOW app.tenant"), bind("show"), EXECUTE, Sync]);
    assert_eq!(replies, "1, 2, D:, C:SHOW, Z:I");
    other.run("SELECT version()");
    assert_eq!(client.exchange(&[bind("show"), EXECUTE, Sync]), "2, D:, C:SHOW, Z:I");
}

#[test]
fn the_system_user_is_the_role_that_gave_its_password() {
    if postgres_major() < 16 {
        return;
    }
    let group = with_one_loop();
    let session = group.session(1);
    let expected = format!("scram-sha-256:{}", session.value("SELECT SESSION_USER"));
    assert_eq!(session.value("SELECT SYSTEM_USER"), expected);
    assert_eq!(session.value("SET debug_parallel_query = on; SELECT SYSTEM_USER"), expected);
}
