//! No transaction commits by a right whose revoke was acknowledged before it first used that right.

use interlock_tests::{Group, Session, State, Stopped, eventually, wait_until};

use crate::transactions::snapshots::{PATIENT, set_locking};

/// The settings of each mode, and whether its reads are synchronized. The last waits for nobody.
const MODES: [(&str, bool); 8] = [
    ("", true),
    ("SET default_transaction_isolation = 'repeatable read'", true),
    ("SET default_transaction_isolation = 'serializable'", true),
    ("SET interlock.optimistic = on", true),
    ("SET interlock.consistency = auto", false),
    ("SET interlock.consistency = local", false),
    ("SET interlock.consistency = auto; SET interlock.optimistic = on", false),
    ("SET interlock.consistency = local; SET interlock.optimistic = on", false),
];

const SCHEMA: &str = "
    CREATE TABLE sale (id serial PRIMARY KEY); CREATE TABLE train (id int PRIMARY KEY);
    GRANT SELECT ON train TO PUBLIC";

/// Each sort of right: how the role `clerk_#` gets it, loses it and uses it. A use writes the row `$`.
const RIGHTS: [[&str; 3]; 18] = [
    ["GRANT INSERT ON refund_# TO clerk_#", "REVOKE INSERT ON refund_# FROM clerk_#", INSERT],
    ["GRANT INSERT (id) ON refund_# TO clerk_#", "REVOKE INSERT (id) ON refund_# FROM clerk_#", INSERT],
    ["GRANT INSERT ON refund_# TO PUBLIC", "REVOKE INSERT ON refund_# FROM PUBLIC", INSERT],
    [MEMBERSHIP, "REVOKE cashier_# FROM clerk_#", INSERT],
    [MEMBERSHIP, "ALTER GROUP cashier_# DROP USER clerk_#", INSERT],
    [
        "CREATE FUNCTION pay_#(n int) RETURNS void SECURITY DEFINER BEGIN ATOMIC INSERT INTO refund_# VALUES (n); END;
         ALTER FUNCTION pay_# OWNER TO cashier_#; GRANT INSERT ON refund_# TO cashier_#",
        "ALTER FUNCTION pay_# SECURITY INVOKER",
        "SELECT pay_#($)",
    ],
    [MEMBERSHIP, "REVOKE INSERT ON refund_# FROM cashier_#", INSERT],
    [MEMBERSHIP, "DROP OWNED BY cashier_#; DROP ROLE cashier_#", INSERT],
    [MEMBERSHIP, "REVOKE cashier_# FROM clerk_#", "SET LOCAL ROLE cashier_#; INSERT INTO open_# VALUES ($)"],
    [
        MEMBERSHIP,
        "REVOKE cashier_# FROM clerk_#",
        "SELECT set_config('role', 'cashier_#', true); INSERT INTO open_# VALUES ($)",
    ],
    ["ALTER ROLE clerk_# SUPERUSER", "ALTER ROLE clerk_# NOSUPERUSER", INSERT],
    [
        "GRANT INSERT ON refund_# TO clerk_#; ALTER TABLE refund_# ENABLE ROW LEVEL SECURITY;
         ALTER ROLE clerk_# BYPASSRLS",
        "ALTER ROLE clerk_# NOBYPASSRLS",
        INSERT,
    ],
    [
        "CREATE SCHEMA closed_#; GRANT USAGE ON SCHEMA closed_# TO clerk_#;
         CREATE VIEW closed_#.refund AS TABLE refund_#; GRANT INSERT ON closed_#.refund TO PUBLIC",
        "REVOKE USAGE ON SCHEMA closed_# FROM clerk_#",
        "INSERT INTO closed_#.refund VALUES ($)",
    ],
    [
        "CREATE FUNCTION pay_#(n int) RETURNS void SECURITY DEFINER BEGIN ATOMIC INSERT INTO refund_# VALUES (n); END;
         REVOKE ALL ON FUNCTION pay_# FROM PUBLIC; GRANT ALL ON FUNCTION pay_# TO clerk_#",
        "REVOKE ALL ON FUNCTION pay_# FROM clerk_#",
        "SELECT pay_#($)",
    ],
    [
        "CREATE FUNCTION pay_#(n int) RETURNS void SECURITY DEFINER BEGIN ATOMIC INSERT INTO refund_# VALUES (n); END;
         ALTER FUNCTION pay_# OWNER TO cashier_#; GRANT INSERT ON refund_# TO cashier_#",
        "REVOKE INSERT ON refund_# FROM cashier_#",
        "SELECT pay_#($)",
    ],
    [
        "CREATE VIEW till_# AS TABLE refund_#; ALTER VIEW till_# OWNER TO cashier_#;
         GRANT INSERT ON till_# TO PUBLIC; GRANT INSERT ON refund_# TO cashier_#",
        "REVOKE INSERT ON refund_# FROM cashier_#",
        "INSERT INTO till_# VALUES ($)",
    ],
    [
        "GRANT SELECT ON refund_# TO clerk_#",
        "REVOKE SELECT ON refund_# FROM clerk_#",
        "INSERT INTO open_# SELECT $ + 0 * count(*) FROM refund_#",
    ],
    [
        "GRANT SET ON PARAMETER log_temp_files TO clerk_#",
        "REVOKE SET ON PARAMETER log_temp_files FROM clerk_#",
        "SET LOCAL log_temp_files = 7; INSERT INTO open_# VALUES ($)",
    ],
];

const INSERT: &str = "INSERT INTO refund_# VALUES ($)";
const MEMBERSHIP: &str = "GRANT INSERT ON refund_# TO cashier_#; GRANT cashier_# TO clerk_#";
const CAST: &str = "
    CREATE ROLE clerk_# LOGIN PASSWORD 'p'; CREATE ROLE cashier_#;
    CREATE TABLE refund_# (id int PRIMARY KEY);
    CREATE TABLE open_# (id int PRIMARY KEY); GRANT INSERT ON open_# TO PUBLIC";

fn log_in(group: &Group, role: &str, options: &str) -> Session {
    let url = group.url_as(3, role, "p") + options;
    eventually(|| Session::connect(&url))
}

/// Has `revoke` acknowledged while member 3 applies nothing.
fn behind_member_3(group: &Group, revoke: &str) -> Stopped {
    group.wait_online(&[3]);
    let appliers = Stopped::appliers(group, &[3]);
    group.superuser(1).run("INSERT INTO sale DEFAULT VALUES");
    group.superuser(1).run(revoke);
    appliers
}

/// A revoke that concerns every role would hide a gap in the others, so those come in a round of their own.
fn no_mode_commits_by_a_revoked_right(group: &Group, concerns_everybody: bool) {
    let operator = group.superuser(1);
    operator.run(SCHEMA);
    let (mut clerks, mut revokes, mut results) = (Vec::new(), Vec::new(), Vec::new());
    for (number, right) in RIGHTS.iter().enumerate() {
        if (right[1].contains("PUBLIC") || right[1].contains("DROP ROLE")) != concerns_everybody {
            continue;
        }
        let named = |sql: &str| sql.replace('#', &number.to_string());
        let [grant, revoke, uses] = right.map(named);
        operator.run(&format!("{}; {grant}", named(CAST)));
        for (row, (mode, _)) in MODES.iter().enumerate() {
            let clerk = log_in(group, &named("clerk_#"), "");
            clerk.run(&format!("SELECT; {mode}"));
            // While it has the right, the very same transaction commits.
            let honest = uses.replace('$', &(100 + row).to_string());
            ["BEGIN", "TABLE train", &honest, "COMMIT"].iter().for_each(|sql| _ = clerk.run(sql));
            clerks.push((clerk, uses.replace('$', &row.to_string())));
        }
        revokes.push(revoke);
        results.push(named(
            "SELECT # AS right, id AS mode FROM (TABLE refund_# UNION TABLE open_#) it",
        ));
    }
    for (clerk, _) in &clerks {
        ["BEGIN", "TABLE train"].iter().for_each(|sql| _ = clerk.run(sql));
    }
    let appliers = behind_member_3(group, &revokes.join(";"));
    let uses = Vec::from_iter(clerks.iter().map(|(clerk, uses)| clerk.send(uses)));
    let observer = group.operator(3);
    for (local, (_, sql)) in uses.iter().zip(&clerks).skip(MODES.len() - 1).step_by(MODES.len()) {
        // With locking on, it waits for its row.
        let waits = format!(
            "SELECT FROM pg_stat_activity WHERE query = $${sql}$$ AND wait_event_type = 'Extension'"
        );
        wait_until("a local use has begun", || {
            local.is_answered() || !observer.run(&waits).is_empty()
        });
    }
    drop(appliers);
    for ((clerk, _), pending) in clerks.iter().zip(uses) {
        let _ = pending.wait();
        let _ = clerk.try_run("COMMIT");
    }
    let leaks = format!("SELECT * FROM ({}) it WHERE mode < 100", results.join(" UNION "));
    assert_eq!(operator.run(&leaks), [""; 0]);
}

const ROOMY: &str = "clients.backends_max=384";
const IN_LANES: &str = "clients.force_lanes=true";

#[test]
fn no_transaction_commits_by_a_revoked_right() {
    no_mode_commits_by_a_revoked_right(&Group::start_with(3, &[PATIENT, ROOMY]), false);
}

#[test]
fn no_transaction_commits_by_a_right_that_everybody_has_lost() {
    no_mode_commits_by_a_revoked_right(&Group::start_with(3, &[PATIENT, ROOMY]), true);
}

#[test]
fn no_transaction_in_a_lane_commits_by_a_revoked_right() {
    no_mode_commits_by_a_revoked_right(&Group::start_with(3, &[PATIENT, ROOMY, IN_LANES]), false);
}

#[test]
fn no_transaction_commits_by_a_revoked_right_with_locking_on() {
    let group = Group::start_with(3, &[PATIENT, ROOMY]);
    set_locking(&group, "on");
    no_mode_commits_by_a_revoked_right(&group, false);
}

#[test]
fn no_synchronized_statement_reads_by_a_revoked_right() {
    for lanes in ["clients.force_lanes=false", IN_LANES] {
        let group = Group::start_with(3, &[PATIENT, ROOMY, lanes]);
        let cast = format!("{SCHEMA}; {CAST}; GRANT SELECT ON refund_# TO clerk_#");
        group.superuser(1).run(&cast.replace('#', "0"));
        let clerks = MODES.map(|(mode, _)| {
            let clerk = log_in(&group, "clerk_0", "");
            [&format!("SELECT; {mode}"), "BEGIN", "TABLE train"]
                .iter()
                .for_each(|it| _ = clerk.run(it));
            clerk
        });
        let appliers = behind_member_3(&group, "REVOKE SELECT ON refund_0 FROM clerk_0");
        let reads = clerks.each_ref().map(|it| it.send("TABLE refund_0"));
        wait_until("the local read is answered", || reads[MODES.len() - 1].is_answered());
        drop(appliers);
        for (read, (mode, _)) in reads.into_iter().zip(MODES).filter(|it| it.1.1) {
            assert!(read.wait().is_err(), "{mode} with {lanes}");
        }
    }
}

#[test]
fn a_revoke_fails_no_commit_that_it_need_not() {
    let group = Group::start_with(3, &[PATIENT, ROOMY]);
    let operator = group.superuser(1);
    operator.run(&format!("{CAST}; GRANT INSERT ON refund_# TO clerk_#").replace('#', "0"));
    for (row, (mode, _)) in MODES.iter().enumerate().filter(|it| !it.1.0.contains("serializable")) {
        let clerk = log_in(&group, "clerk_0", "");
        clerk.run(&format!("SELECT; {mode}"));
        clerk.run("BEGIN");
        clerk.run(&format!("INSERT INTO refund_0 VALUES ({row})"));
        operator.run(
            "GRANT SELECT ON open_0 TO clerk_0, cashier_0; REVOKE SELECT ON open_0 FROM cashier_0",
        );
        operator.run("DROP ROLE IF EXISTS nobody; REVOKE ALL ON refund_0 FROM PUBLIC");
        // As on PostgreSQL, if a barrier has shown that the use came first.
        if row < 2 {
            operator.run("REVOKE INSERT ON refund_0 FROM clerk_0");
        }
        clerk.run("COMMIT");
        operator.run("GRANT INSERT ON refund_0 TO clerk_0");
    }
}

#[test]
fn a_role_that_was_taken_behind_a_barrier_fails_no_commit_and_no_reset() {
    let group = Group::start(3);
    let operator = group.superuser(1);
    operator
        .run(&format!("{CAST}; GRANT cashier_# TO clerk_#; CREATE ROLE spare").replace('#', "0"));
    let clerk = log_in(&group, "clerk_0", "");
    clerk.run("BEGIN; SET LOCAL ROLE cashier_0; SELECT set_config('app.tenant', '7', true); INSERT INTO open_0 VALUES (1)");
    operator.run("DROP ROLE spare");
    clerk.run("COMMIT");
    clerk.run("SELECT; SELECT set_config('role', 'cashier_0', false)");
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    clerk.run("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL");
}

#[test]
fn a_role_that_a_function_has_taken_fails_no_commit_once_a_barrier_has_vouched_for_it() {
    let group = Group::start(2);
    let operator = group.superuser(1);
    let cast = format!(
        "{CAST}; {MEMBERSHIP};
         CREATE FUNCTION become() RETURNS void LANGUAGE plpgsql
             AS $$BEGIN PERFORM set_config('role', 'cashier_#', true); END$$"
    );
    operator.run(&cast.replace('#', "0"));
    let clerk = Session::connect(&group.url_as(2, "clerk_0", "p")).unwrap();
    for (row, after) in ["SELECT", "SELECT set_config('role', 'none', true)"].iter().enumerate() {
        operator.run("CREATE ROLE spare");
        let sale = format!("INSERT INTO refund_0 VALUES ({row})");
        ["BEGIN", "SELECT become()", &sale, after].iter().for_each(|sql| _ = clerk.run(sql));
        operator.run("DROP ROLE spare");
        clerk.run("COMMIT");
    }
    assert_eq!(operator.number("SELECT count(*) FROM refund_0"), 2);
}

#[test]
fn a_session_keeps_a_setting_that_a_definers_function_has_lent_it() {
    let group = Group::start(3);
    let cast = format!(
        "{CAST}; CREATE FUNCTION put(name text) RETURNS text LANGUAGE plpgsql
             AS $$BEGIN RETURN set_config(name, '7', false); END$$;
         CREATE FUNCTION lend() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             AS $$BEGIN PERFORM put('log_temp_files'); END$$;
         CREATE FUNCTION lend_by_set() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'SET log_lock_waits = on'"
    );
    group.superuser(1).run(&cast.replace('#', "0"));
    for (row, (mode, _)) in MODES.iter().enumerate() {
        let clerk = log_in(&group, "clerk_0", "");
        clerk.run(&format!("SELECT; {mode}"));
        clerk.run(["SELECT lend()", "SELECT put('app.tenant'); SELECT lend()"][row % 2]);
        clerk.run("SELECT lend_by_set()");
        clerk.run(&format!("INSERT INTO open_0 VALUES ({row})"));
        assert_eq!(clerk.value("SHOW log_temp_files"), "7kB", "{mode}");
    }
}

#[test]
fn nothing_commits_apart_from_its_transaction_by_a_revoked_right() {
    let group = Group::start_with(3, &[PATIENT, ROOMY]);
    let operator = group.superuser(1);
    let cast = format!(
        "{SCHEMA}; {CAST}; GRANT cashier_# TO clerk_#; ALTER ROLE clerk_# REPLICATION;
         GRANT CREATE ON SCHEMA public TO PUBLIC;
         CREATE UNIQUE INDEX once ON refund_# (id); ALTER TABLE refund_# OWNER TO cashier_#;
         CREATE TABLE day (id int) PARTITION BY LIST (id); CREATE TABLE today PARTITION OF day FOR VALUES IN (1);
         ALTER TABLE day OWNER TO cashier_#; ALTER TABLE today OWNER TO cashier_#"
    );
    operator.run(&cast.replace('#', "0"));
    operator.run("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
    let uses = [
        "DROP INDEX CONCURRENTLY once",
        "CREATE INDEX CONCURRENTLY ON refund_0 (id)",
        "ALTER TABLE day DETACH PARTITION today CONCURRENTLY",
        "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)",
        "SELECT pg_create_logical_replication_slot('other', 'test_decoding')",
        "SELECT pg_drop_replication_slot('audit')",
    ];
    let clerks = uses.map(|_| {
        let clerk = log_in(&group, "clerk_0", "");
        clerk.run("SELECT; SET interlock.consistency = local");
        clerk
    });
    let observer = group.operator(3);
    let appliers =
        behind_member_3(&group, "REVOKE cashier_0 FROM clerk_0; ALTER ROLE clerk_0 NOREPLICATION");
    let pending = Vec::from_iter(clerks.iter().zip(uses).map(|(clerk, sql)| clerk.send(sql)));
    for (answer, sql) in pending.iter().zip(uses) {
        let waits = format!(
            "SELECT FROM pg_stat_activity WHERE query = $${sql}$$ AND wait_event IS NOT NULL"
        );
        wait_until("it has begun", || answer.is_answered() || !observer.run(&waits).is_empty());
    }
    drop(appliers);
    for (answer, sql) in pending.into_iter().zip(uses) {
        assert_eq!(answer.wait().expect_err(sql).code, "42501", "{sql}");
    }
}

#[test]
fn no_session_keeps_what_it_has_set_by_a_revoked_right_on_a_member_that_is_cut_off() {
    let group = Group::start_with(3, &[PATIENT, ROOMY]);
    let sets = [
        "SET ROLE cashier_0",
        "SELECT set_config('role', 'cashier_0', false)",
        "SET SESSION AUTHORIZATION cashier_0",
        "SET log_temp_files = 7",
    ];
    let cast = format!(
        "{CAST}; CREATE SEQUENCE number; GRANT ALL ON number TO PUBLIC; ALTER ROLE cashier_# SUPERUSER;
         ALTER ROLE clerk_# SUPERUSER; CREATE ROLE honest LOGIN SUPERUSER PASSWORD 'p'"
    );
    group.superuser(1).run(&cast.replace('#', "0"));
    let sessions = |role, level| {
        let options = format!("?options=-c%20interlock.consistency%3D{level}");
        sets.map(|_| log_in(&group, role, &options))
    };
    let (waiting, local) = (sessions("clerk_0", "synchronized"), sessions("clerk_0", "local"));
    let honest = sessions("honest", "local");
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    eventually(|| group.superuser(1).try_run("ALTER ROLE clerk_0 NOSUPERUSER"));
    for (at, set) in sets.iter().enumerate() {
        waiting[at].try_run(set).expect_err(set);
        waiting[at].run("SET ROLE NONE; RESET SESSION AUTHORIZATION; RESET ALL");
        local[at].run(set);
        local[at].run("SELECT count(*), random() FROM pg_class");
        honest[at].run(set);
    }
    group.heal();
    group.wait_online(&[3]);
    for at in 0..sets.len() {
        eventually(|| honest[at].try_run(&format!("INSERT INTO open_0 VALUES ({at})")));
        for act in [
            "ALTER ROLE clerk_0 SUPERUSER",
            "SELECT setval('number', 7)",
            "SET log_statement = 'none'",
        ] {
            // A session ends if its next backend cannot give it its role.
            let code = local[at].try_run(act).expect_err(act).code;
            assert!(["42501", "closed"].contains(&&*code), "{act}: {code}");
        }
        let _ = local[at].try_run("INSERT INTO open_0 VALUES (-1)");
    }
    assert_eq!(group.superuser(1).run("SELECT id FROM open_0 ORDER BY id"), ["0", "1", "2", "3"]);
}

#[test]
fn a_login_gets_no_setting_by_a_revoked_right() {
    let group = Group::start(1);
    let operator = group.superuser(1);
    operator.run("CREATE ROLE clerk LOGIN PASSWORD 'p'");
    let url = group.url_as(1, "clerk", "p") + "?options=-c%20log_temp_files%3D7";
    for _ in 0..5 {
        operator.run("GRANT SET ON PARAMETER log_temp_files TO clerk");
        (0..4).for_each(|_| drop(Session::connect(&url).unwrap()));
        operator.run("REVOKE SET ON PARAMETER log_temp_files FROM clerk");
        assert_eq!(Session::connect(&url).err().map(|it| it.code).as_deref(), Some("42501"));
    }
}

#[test]
fn a_login_in_doubt_ends_if_it_has_lost_any_right_that_a_login_needs() {
    let rules = interlock_tests::scratch_dir();
    let file = rules.path().join("rules");
    let text = "host all +remote all scram-sha-256\nhost all clerk_0 all reject\nhost all all all scram-sha-256\n";
    std::fs::write(&file, text).unwrap();
    let hba = format!("clients.hba_file={}", file.display());
    let group = Group::start_with(3, &[PATIENT, ROOMY, &hba]);
    // What the role is given, what is taken from it, and the further options of its login.
    let logins = [
        ("GRANT remote TO clerk_#", "REVOKE remote FROM clerk_#", ""),
        ("GRANT cashier_# TO clerk_#", "REVOKE cashier_# FROM clerk_#", "%20-c%20role%3Dcashier_#"),
        (
            "ALTER ROLE clerk_# SUPERUSER",
            "ALTER ROLE clerk_# NOSUPERUSER",
            "%20-c%20log_temp_files%3D7",
        ),
        (
            "GRANT cashier_# TO clerk_#; ALTER ROLE clerk_# SET role = cashier_#",
            "REVOKE cashier_# FROM clerk_#",
            "",
        ),
        ("SELECT", "ALTER ROLE clerk_# NOLOGIN", ""),
        ("SELECT", "SELECT", ""),
    ];
    let each = |pick: fn(&(&'static str, &'static str, &'static str)) -> &'static str| {
        Vec::from_iter(
            logins.iter().enumerate().map(|(at, it)| pick(it).replace('#', &at.to_string())),
        )
    };
    let operator = group.superuser(1);
    operator.run(&format!(
        "CREATE ROLE remote; {}; {}",
        each(|_| CAST).join(";"),
        each(|it| it.0).join(";")
    ));
    group.assert_identical();
    group.partition(&[3]);
    group.wait_for_state(3, State::Minority);
    eventually(|| group.superuser(1).try_run(&each(|it| it.1).join(";")));
    let mut sessions =
        Vec::from_iter(each(|_| "clerk_#").iter().zip(each(|it| it.2)).map(|(role, more)| {
            log_in(&group, role, &format!("?options=-c%20interlock.consistency%3Dlocal{more}"))
        }));
    group.heal();
    group.wait_online(&[3]);
    let honest = sessions.pop().expect("the last has lost nothing");
    eventually(|| honest.try_run("INSERT INTO open_0 VALUES (1)"));
    for (session, login) in sessions.iter().zip(logins) {
        session.try_run("INSERT INTO open_0 VALUES (2)").expect_err(login.1);
        wait_until("its session has ended", || session.try_run("SELECT").is_err());
    }
}

#[test]
fn a_function_in_sql_lends_no_client_anothers_right_to_a_schema() {
    let group = Group::start_with(1, &["clients.loops=1"]);
    group.superuser(1).run(
        "CREATE ROLE office; CREATE ROLE guest; CREATE ROLE web LOGIN NOINHERIT PASSWORD 'p' IN ROLE office, guest;
         CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO office;
         CREATE TABLE closed.discount (code text); GRANT ALL ON closed.discount TO PUBLIC;
         CREATE FUNCTION codes() RETURNS SETOF text LANGUAGE sql AS 'TABLE closed.discount';
         CREATE PROCEDURE add_code() LANGUAGE sql AS 'INSERT INTO closed.discount VALUES (1)'",
    );
    let [office, guest] = ["office", "guest"].map(|role| {
        Session::connect(&format!("{}?options=-c%20role%3D{role}", group.url_as(1, "web", "p")))
            .unwrap()
    });
    for call in ["SELECT codes()", "CALL add_code()"].repeat(3) {
        office.run(call);
        guest.fails(call, "42501");
    }
}
