//! `CREATEROLE`, which the database's owner has, leads to no right over the server.

use interlock_tests::{Group, Mode, Session, eventually, postgres_major};

#[test]
fn the_owner_joins_no_predefined_role_and_reads_no_password() {
    let group = Group::in_mode(Mode::Default, 1);
    let owner = group.synchronized(1);
    let roles =
        owner.run("SELECT rolname FROM pg_roles WHERE rolname ~ '^pg_' AND rolname !~ 'server'");
    assert!(roles.len() >= 9, "{roles:?}");
    for role in roles {
        for sql in [
            format!("GRANT {role} TO CURRENT_USER"),
            format!("CREATE ROLE r IN ROLE {role}"),
            format!("ALTER GROUP {role} ADD USER app"),
            format!("DO $$ BEGIN GRANT {role} TO app; END $$"),
        ] {
            owner.fails(&sql, "42501");
        }
    }
    owner.fails("SELECT rolpassword FROM pg_authid", "42501");

    group.superuser(1).run("GRANT pg_monitor TO app WITH ADMIN OPTION");
    owner.run("CREATE ROLE watcher IN ROLE pg_monitor; ALTER ROLE watcher LOGIN");
    owner.run("REVOKE pg_monitor FROM watcher; DROP ROLE watcher");
}

#[test]
fn the_owner_takes_over_no_role_that_has_more_rights_over_the_server() {
    let group = Group::in_mode(Mode::Default, 1);
    let (admin, owner) = (group.superuser(1), group.synchronized(1));
    admin.run(
        "CREATE ROLE root SUPERUSER;
         CREATE FUNCTION password_of(name) RETURNS text SECURITY DEFINER
             RETURN (SELECT rolpassword FROM pg_authid WHERE rolname = $1);
         REVOKE ALL ON FUNCTION password_of FROM PUBLIC;
         CREATE VIEW secret AS SELECT rolpassword FROM pg_authid;
         CREATE VIEW sources AS SELECT subconninfo FROM pg_subscription;
         CREATE VIEW nested AS SELECT (TABLE secret LIMIT 1);
         CREATE MATERIALIZED VIEW copied AS SELECT passwd FROM pg_shadow",
    );
    for (power, n) in [
        "GRANT pg_read_all_data TO",
        "GRANT root TO",
        "GRANT SELECT (rolpassword) ON pg_authid TO",
        "GRANT SELECT ON pg_shadow TO",
        "GRANT SELECT ON secret TO",
        "GRANT SELECT (rolpassword) ON nested TO",
        "GRANT SELECT ON copied TO",
        "GRANT SELECT ON sources TO",
        "GRANT EXECUTE ON FUNCTION pg_read_file(text) TO",
        "GRANT EXECUTE ON FUNCTION password_of TO",
        "GRANT SET ON PARAMETER log_statement TO",
        "ALTER ROLE {} BYPASSRLS",
        "ALTER ROLE {} REPLICATION",
    ]
    .into_iter()
    .zip(0..)
    {
        let (direct, member) = (format!("direct{n}"), format!("member{n}"));
        let grant = if power.contains("{}") {
            power.replace("{}", &direct)
        } else {
            format!("{power} {direct}")
        };
        admin.run(&format!(
            "CREATE ROLE {direct}; CREATE ROLE {member} NOINHERIT IN ROLE {direct}; {grant}"
        ));
        for role in [&direct, &member] {
            for sql in [
                format!("GRANT {role} TO app"),
                format!("CREATE ROLE r IN ROLE {role}"),
                format!("ALTER GROUP {role} ADD USER app"),
                format!("ALTER ROLE {role} LOGIN PASSWORD 'mine'"),
                format!("ALTER ROLE {role} SET search_path = public"),
                format!("ALTER ROLE {role} RENAME TO other"),
                format!("DROP ROLE {role}"),
            ] {
                owner.fails(&sql, "42501");
            }
        }
        owner.fails(&format!("REVOKE {direct} FROM {member}"), "42501");
    }
}

#[test]
fn the_owner_still_manages_ordinary_roles_and_they_do_not_manage_it() {
    let group = Group::in_mode(Mode::Default, 1);
    let owner = group.synchronized(1);
    group
        .superuser(1)
        .run("CREATE ROLE reader; CREATE TABLE fare (); GRANT SELECT ON fare TO reader");
    // From 16 on, PostgreSQL lets it manage only the roles that it has created or been given.
    if postgres_major() >= 16 {
        group.superuser(1).run("GRANT reader TO app WITH ADMIN OPTION");
    }
    owner.run("CREATE ROLE desk LOGIN CREATEROLE PASSWORD 'd' IN ROLE reader; GRANT desk TO app");
    owner.run("ALTER ROLE reader RENAME TO clerk; ALTER ROLE clerk SET work_mem = '8MB'");
    owner.run("ALTER ROLE CURRENT_USER SET work_mem = '8MB'; DROP ROLE IF EXISTS nobody");
    let desk = eventually(|| Session::connect(&group.url_as(1, "desk", "d")));
    desk.run("CREATE ROLE kiosk; ALTER ROLE kiosk PASSWORD 'k'; DROP ROLE kiosk");
    desk.fails("ALTER ROLE app PASSWORD 'mine'", "42501");
}

#[test]
fn only_a_superuser_rehearses_a_fault() {
    let group = Group::in_mode(Mode::Default, 1);
    let (admin, owner) = (group.superuser(1), group.session(1));
    let names = admin.run("SELECT name FROM pg_settings WHERE name LIKE 'interlock.rehearse%'");
    assert!(names.len() >= 3, "{names:?}");
    for name in names {
        for way in ["SET", "ALTER ROLE app SET", "ALTER DATABASE interlock SET"] {
            let is_of_session = name == "interlock.rehearse_lost_table_locks";
            owner.fails(
                &format!("{way} {name} = on"),
                if is_of_session { "42501" } else { "55P02" },
            );
        }
    }
    admin.run("SET interlock.rehearse_lost_table_locks = on");
}

#[test]
fn a_view_that_lends_no_right_takes_no_role_from_the_owner() {
    let group = Group::in_mode(Mode::Default, 1);
    group.superuser(1).run(
        "CREATE ROLE reader; CREATE ROLE author; CREATE VIEW names AS SELECT rolname FROM pg_roles;
         CREATE VIEW pretence AS SELECT rolpassword FROM pg_authid; ALTER VIEW pretence OWNER TO author;
         CREATE VIEW feeds AS SELECT subname FROM pg_subscription; ALTER VIEW feeds OWNER TO author;
         GRANT SELECT ON names, pretence, feeds TO reader",
    );
    if interlock_tests::postgres_major() >= 16 {
        group.superuser(1).run("GRANT reader TO app WITH ADMIN TRUE, INHERIT FALSE, SET FALSE");
    }
    group.session(1).run("ALTER ROLE reader NOLOGIN; GRANT reader TO CURRENT_USER");
}
