//! What a program relies on in a group's settings still holds after `interlock eject`.

use std::path::Path;

use interlock_tests::{Group, Session, interlock};

use super::eject::{backup_of, eject, serve};

/// Each role, and what is set for it.
const ROLES: [(&str, &[&str]); 6] = [
    ("ordinary", &[]),
    ("eager", &["SET interlock.optimistic = yes"]),
    ("careful", &["SET interlock.optimistic = off"]),
    (
        "named",
        &["SET interlock.optimistic = on", "SET default_transaction_isolation = 'read committed'"],
    ),
    (
        "here",
        &["SET interlock.optimistic = off", "IN DATABASE interlock SET interlock.optimistic = on"],
    ),
    (
        "strict",
        &[
            "SET default_transaction_isolation = serializable",
            "IN DATABASE interlock SET interlock.optimistic = on",
        ],
    ),
];

fn group_with_roles(settings: &[&str]) -> Group {
    let group = Group::start_with(1, settings);
    let superuser = group.superuser(1);
    for (role, changes) in ROLES {
        superuser.run(&format!("CREATE ROLE {role} LOGIN PASSWORD 'secret'"));
        changes
            .iter()
            .for_each(|change| drop(superuser.run(&format!("ALTER ROLE {role} {change}"))));
    }
    group
}

/// The level of each role's transactions, on the server of this URL.
fn levels(url: &str) -> [String; ROLES.len()] {
    let place = url.split_once('@').unwrap().1;
    ROLES.map(|(role, _)| {
        let session = Session::connect(&format!("postgresql://{role}:secret@{place}")).unwrap();
        session.run("BEGIN");
        format!("{role}: {}", session.value("SHOW transaction_isolation"))
    })
}

fn levels_in(group: &Group, ejected: &Path) -> [String; ROLES.len()] {
    levels(&serve(group, ejected).0.url)
}

/// Makes each change to the database in turn, and ejects a backup after each.
fn assert_levels_are_kept(group: &Group, changes: &[&str]) {
    for (number, change) in changes.iter().enumerate() {
        group.superuser(1).run(&format!("ALTER DATABASE interlock {change}"));
        let backup = backup_of(group, &format!("backup-{number}"));
        interlock(&["eject", backup.to_str().unwrap()]).succeeds();
        assert_eq!(levels_in(group, &backup), levels(&group.url(1)), "{change}");
        std::fs::remove_dir_all(backup).unwrap();
    }
}

#[test]
fn each_role_keeps_its_level_whatever_the_database_has_set() {
    let changes = [
        "SET interlock.optimistic = on",
        "SET interlock.locking = on",
        "RESET ALL",
        "SET default_transaction_isolation = serializable",
    ];
    assert_levels_are_kept(&group_with_roles(&[]), &changes);
}

#[test]
fn each_role_keeps_its_level_if_the_members_are_optimistic() {
    let group = group_with_roles(&["postgres.settings.interlock.optimistic=on"]);
    assert_levels_are_kept(&group, &["SET interlock.optimistic = off", "RESET ALL"]);
    let before = levels(&group.url(1));
    assert_eq!(before[0], "ordinary: repeatable read");
    group.stop(1);
    let said = eject(&group, 1, &[]).succeeds();
    assert!(said.contains("role careful runs at READ COMMITTED"), "{said}");
    assert_eq!(levels_in(&group, &group.data_dir(1).join("pg")), before);
}
