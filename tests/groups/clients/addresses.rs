//! `clients.hba_file` says which roles may log in from which addresses.

use std::net::IpAddr;

use interlock_tests::{Group, MemberId, Raw, Session, interlock, wait_until};
use interlock_wire::startup::Startup;

const ASKS_FOR_PASSWORD: &str = "R";
const REFUSED: &str = "E:28000";

/// The first reply to a login that begins with `header`.
fn first_reply(url: &str, header: &[u8], role: &str) -> String {
    let mut packet = header.to_vec();
    Startup::new(&[("user", role), ("database", "interlock")]).put(&mut packet);
    interlock_tests::eventually(|| {
        let mut client = Raw::dial(url);
        client.write(&packet);
        Some(client.reply()).filter(|it| it != "E:57P03").ok_or("the member takes no logins yet")
    })
}

fn proxy_header(source: &str) -> Vec<u8> {
    let (family, address) = match source.parse().unwrap() {
        IpAddr::V4(it) => (0x11, it.octets().to_vec()),
        IpAddr::V6(it) => (0x21, it.octets().to_vec()),
    };
    let fixed = [0x21, family, 0, 2 * address.len() as u8 + 4];
    [&b"\r\n\r\n\0\r\nQUIT\n"[..], &fixed, &address, &address, &[1, 2, 3, 4]].concat()
}

fn write_rules(group: &Group, rules: &str) {
    let file = group.dev().config_path(MemberId(1)).with_file_name("pg_hba.conf");
    std::fs::write(file, rules).unwrap();
}

/// Restarts the first member with these rules.
fn restart_with(group: &Group, rules: &str, settings: &[&str]) {
    group.stop(1);
    write_rules(group, rules);
    for setting in settings.iter().chain(&["clients.hba_file=pg_hba.conf"]) {
        group.dev().set(MemberId(1), &setting.parse().unwrap()).unwrap();
    }
    group.restart(1);
    group.wait_for_state(1, interlock_tests::State::Online);
}

#[test]
fn a_member_that_is_cut_off_asks_asyncpg_for_no_password_against_its_rules() {
    let group = Group::start(2);
    restart_with(&group, "host all ann all reject\nhost all all all scram-sha-256", &[]);
    group.partition(&[1]);
    group.wait_for_state(1, interlock_tests::State::Minority);
    let replies = ["ann", "app"].map(|role| {
        let (mut client, mut packet) = (Raw::dial(&group.url(1)), Vec::new());
        Startup::new(&[("client_encoding", "'utf-8'"), ("user", role)]).put(&mut packet);
        client.write(&packet);
        client.reply()
    });
    assert_eq!(replies, ["E:57P03", ASKS_FOR_PASSWORD]);
}

#[test]
fn rules_count_before_any_password_and_only_sound_ones_replace_them() {
    let group = Group::start(1);
    restart_with(&group, "host all +staff 127.0.0.0/8 reject\nhost all all all scram-sha-256", &[]);
    let reply = |role| first_reply(&group.url(1), &[], role);
    let admin = group.superuser(1);
    admin.run("CREATE ROLE staff; CREATE ROLE clerks IN ROLE staff; CREATE USER ann PASSWORD 'a'");
    let before = Session::connect(&group.url_as(1, "ann", "a")).unwrap();
    admin.run("GRANT clerks TO ann");
    let error = Session::connect(&group.url_as(1, "ann", "a")).err().unwrap();
    assert!(
        error.message.starts_with("pg_hba.conf rejects connection for host \"127."),
        "{error:?}"
    );
    assert_eq!(reply("nobody"), ASKS_FOR_PASSWORD);
    // A superuser is not a member of every role.
    group.superuser(1).run("SELECT 1");
    before.run("SELECT 1");

    let reload = |rules| {
        write_rules(&group, rules);
        let member = nix::unistd::Pid::from_raw(group.status(1).pid as i32);
        nix::sys::signal::kill(member, nix::sys::signal::SIGHUP).unwrap();
    };
    reload("hostssl all app all scram-sha-256\nhost all ann all scram-sha-256");
    wait_until("the new rules count", || reply("ann") == ASKS_FOR_PASSWORD);
    reload("host all all all scram-sha-256\nhost all all all trust");
    wait_until("the mistake is reported", || group.log(1).contains("line 2: method \"trust\""));
    assert_eq!(["ann", "app", "nobody"].map(reply), [ASKS_FOR_PASSWORD, REFUSED, REFUSED]);

    group.stop(1);
    let config = group.dev().config_path(MemberId(1));
    interlock(&["run", "--config", config.to_str().unwrap()]).fails_with("line 2");
}

#[test]
fn only_a_listed_proxy_can_give_a_clients_address_and_it_must() {
    let group = Group::start(1);
    let reply = |header: &[u8]| first_reply(&group.url(1), header, "app");
    assert_ne!(reply(&proxy_header("10.2.2.3")), ASKS_FOR_PASSWORD);

    let rules =
        "host all app 10.1.0.0/16 reject\nhost all app 2001:db8::/32 reject\nhost all all all md5";
    restart_with(&group, rules, &[r#"clients.proxies=["127.0.0.0/8"]"#]);
    let cases = [
        ("10.1.2.3", REFUSED),
        ("::ffff:10.1.2.3", REFUSED),
        ("10.2.2.3", ASKS_FOR_PASSWORD),
        ("2001:db8::1", REFUSED),
        ("2001:db9::1", ASKS_FOR_PASSWORD),
    ];
    for (source, expected) in cases {
        assert_eq!(reply(&proxy_header(source)), expected, "{source}");
    }
    assert_ne!(reply(&[]), ASKS_FOR_PASSWORD);
    for line in ["[2001:db8::1]:258", "expected a PROXY header"] {
        wait_until("the refusal is logged", || group.log(1).contains(line));
    }
}
