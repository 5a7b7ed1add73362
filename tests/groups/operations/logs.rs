//! What the log says about clients, and in which formats.

use interlock_tests::{Group, Machine, Raw, wait_until};
use interlock_wire::startup::Startup;

/// Tries to pass for a field, and then for a line of its own.
const FORGER: &str = "x\" address=10.9.8.7\nERROR forged";

fn fail_to_log_in(url: &str, role: &str) {
    let (mut client, mut packet) = (Raw::dial(url), Vec::new());
    Startup::new(&[("user", role), ("application_name", FORGER)]).put(&mut packet);
    client.write(&packet);
    assert_eq!(client.authenticate(b"wrong").unwrap_err(), "E:28P01");
}

#[test]
fn each_refused_login_is_logged_or_counted_and_none_forges_a_line() {
    const ATTEMPTS: usize = 100;
    let group = Group::start(1);
    (0..ATTEMPTS).for_each(|_| fail_to_log_in(&group.url(1), FORGER));
    // The flood does not hide a refusal of another kind.
    assert!(Raw::try_connect(&format!("{}_other", group.url(1)), &[]).is_err());
    assert!(group.log(1).contains("event=login_refused"));

    let suppressed = "suppressed further lines event=authentication_failed count=";
    wait_until("every attempt is accounted for", || {
        let count = |line: &str| match line.split_once(suppressed) {
            Some((_, count)) => count.parse().unwrap(),
            None => usize::from(line.contains("event=authentication_failed")),
        };
        group.log(1).lines().map(count).sum::<usize>() == ATTEMPTS
    });
    let log = group.log(1);
    assert!(log.contains(&format!("role={FORGER:?} address=127.0.0.1 port=")), "{log}");
    assert!(log.lines().all(|line| line.starts_with("20")), "{log}");
}

#[test]
fn the_log_can_be_json() {
    let mut machine = Machine::bare();
    machine.init(&[]).succeeds();
    machine.start_with(&[("INTERLOCK_LOG_FORMAT", "json")]);
    machine.wait_for_state(interlock_member::State::Online);
    fail_to_log_in(&machine.url("wrong"), FORGER);

    let log = machine.log();
    let lines = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let refusals: Vec<_> = lines.filter(|it| it["event"] == "authentication_failed").collect();
    let [refusal] = &refusals[..] else { panic!("{log}") };
    assert_eq!((&refusal["role"], &refusal["address"]), (&FORGER.into(), &"127.0.0.1".into()));
    assert!(refusal["port"].is_number() && refusal["level"] == "WARN");
}
