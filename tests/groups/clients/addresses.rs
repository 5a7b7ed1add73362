//! `interlock.hba` says which roles may log in from which addresses.

use std::net::IpAddr;

use interlock_tests::{Group, MemberId, Raw, Session, eventually};
use interlock_wire::startup::Startup;

const ASKS_FOR_PASSWORD: &str = "R";
const REFUSED: &str = "E:28000";

fn set_rules(admin: &Session, rules: &str) {
    admin.run(&format!("ALTER ROLE ALL SET interlock.hba = $${rules}$$"));
}

/// The first reply to a login that begins with `header`.
fn first_reply(url: &str, header: &[u8], role: &str) -> String {
    let (mut client, mut packet) = (Raw::dial(url), header.to_vec());
    Startup::new(&[("user", role), ("database", url.rsplit('/').next().unwrap())]).put(&mut packet);
    client.write(&packet);
    client.reply()
}

fn proxy_header(source: &str) -> Vec<u8> {
    let (family, address) = match source.parse().unwrap() {
        IpAddr::V4(it) => (0x11, it.octets().to_vec()),
        IpAddr::V6(it) => (0x21, it.octets().to_vec()),
    };
    let fixed = [0x21, family, 0, 2 * address.len() as u8 + 4];
    [&b"\r\n\r\n\0\r\nQUIT\n"[..], &fixed, &address, &address, &[1, 2, 3, 4]].concat()
}

fn restart_with(group: &Group, id: u64, setting: &str) {
    group.dev().set(MemberId(id), &setting.parse().unwrap()).unwrap();
    group.stop(id);
    group.restart(id);
    group.wait_online(&[id]);
}

#[test]
fn rules_count_at_once_on_every_member_and_before_any_password() {
    let group = Group::start(3);
    let admin = group.superuser(1);
    admin.run(
        "CREATE ROLE staff; CREATE ROLE clerks IN ROLE staff; CREATE ROLE ann LOGIN PASSWORD 'a'",
    );
    let expect = |role, reply| {
        for id in group.members() {
            assert_eq!(first_reply(&group.url(id), &[], role), reply, "{role} on {id}");
        }
    };
    let before = Session::connect(&group.url_as(2, "ann", "a")).unwrap();
    set_rules(&admin, "host all +staff 127.0.0.0/8 reject\nhost all all all scram-sha-256");
    expect("ann", ASKS_FOR_PASSWORD);
    admin.run("GRANT clerks TO ann");
    expect("ann", REFUSED);
    expect("nobody", ASKS_FOR_PASSWORD);
    // A superuser is not a member of every role.
    group.superuser(2).run("SELECT 1");
    before.run("SELECT 1");
    let error = Session::connect(&group.url_as(3, "ann", "a")).err().unwrap();
    assert!(error.message.starts_with("pg_hba.conf rejects connection for host \"127.0.0.1\""));
    assert!(group.log(3).contains("event=authentication_failed role=ann address=127.0.0.1"));

    // A member that was away, and has lost its disk, knows the rules before it lets anyone in.
    group.wipe(3);
    set_rules(&admin, "hostssl all ann all scram-sha-256\nhost all app ::1/128 scram-sha-256");
    group.restart(3);
    // It listens for clients by the time that it answers for its status.
    group.status(3);
    eventually(|| match first_reply(&group.url(3), &[], "app") {
        reply if reply == REFUSED => Ok(()),
        reply => {
            assert_eq!(reply, "E:57P03");
            Err(reply)
        }
    });
    group.wait_online(&[3]);
    ["ann", "app", "nobody"].into_iter().for_each(|role| expect(role, REFUSED));
    assert_eq!(admin.number("SELECT count(*) FROM interlock.hba"), 2);

    // The way back in for an operator who has locked everybody out.
    restart_with(&group, 3, "clients.ignore_hba=true");
    group.superuser(3).run("ALTER ROLE ALL RESET interlock.hba");
    expect("ann", ASKS_FOR_PASSWORD);
    group.assert_identical();
}

#[test]
fn rules_that_would_not_work_cannot_be_stored() {
    let group = Group::start(1);
    let (admin, owner) = (group.superuser(1), group.session(1));
    let rule = "'host all nobody all reject\nhost all all all scram-sha-256'";
    let error =
        admin.fails("ALTER ROLE ALL SET interlock.hba = '\nhost all all all trust'", "22023");
    assert!(error.message.contains("line 2"), "{error:?}");
    let database = format!("DATABASE {}", owner.value("SELECT current_database()"));
    for place in [
        "ALTER ROLE app",
        &format!("ALTER {database}"),
        &format!("ALTER ROLE ALL IN {database}"),
        "",
    ] {
        admin.fails(&format!("{place} SET interlock.hba = {rule}"), "55P02");
    }
    owner.fails(&format!("ALTER ROLE ALL SET interlock.hba = {rule}"), "42501");

    admin.run(&format!("ALTER ROLE ALL SET \"Interlock\".\"HBA\" = {rule}"));
    owner.run(&format!("ALTER {database} RESET ALL"));
    assert_eq!(first_reply(&group.url(1), &[], "nobody"), REFUSED);
    // Sessions that start under rules work as before.
    let later = group.session(1);
    later.run("SET work_mem = '8MB'; RESET ALL; CREATE TABLE t (id int)");
    later.run("DISCARD ALL");
    assert!(later.notices().is_empty());
}

#[test]
fn only_a_listed_proxy_can_give_a_clients_address_and_it_must() {
    let group = Group::start(3);
    restart_with(&group, 2, r#"clients.proxies=["127.0.0.0/8"]"#);
    set_rules(
        &group.superuser(1),
        "host all app 10.1.0.0/16 reject\nhost all app 2001:db8::/32 reject\nhost all all all md5",
    );
    let cases = [
        ("10.1.2.3", REFUSED),
        ("::ffff:10.1.2.3", REFUSED),
        ("10.2.2.3", ASKS_FOR_PASSWORD),
        ("2001:db8::1", REFUSED),
        ("2001:db9::1", ASKS_FOR_PASSWORD),
    ];
    for (source, reply) in cases {
        assert_eq!(first_reply(&group.url(2), &proxy_header(source), "app"), reply, "{source}");
    }
    assert!(group.log(2).contains("role=app address=2001:db8::1 port=258"));
    assert_ne!(first_reply(&group.url(2), &[], "app"), ASKS_FOR_PASSWORD);
    assert!(group.log(2).contains("expected a PROXY header"));
    assert_ne!(first_reply(&group.url(1), &proxy_header("10.2.2.3"), "app"), ASKS_FOR_PASSWORD);
}
