//! Logins, and what a session may say about itself.

use interlock_tests::{
    Group, Mode, Session, SqlError, Stopped, block_on, eventually, script_shows_bug, wait_until,
};

use super::{PARTNER, on_all, partner};

#[test]
fn a_client_cannot_set_its_own_currval() {
    let group = Group::start_with(1, &[crate::transactions::hot_rows::CONDUCTED]);
    group.run(&format!("{PARTNER}; CREATE SEQUENCE numbers; GRANT SELECT ON numbers TO partner"));
    let kiosk = partner(&group, 1);
    let sequence = kiosk.number("SELECT 'numbers'::regclass::int");
    assert!((1 << 14..1 << 21).contains(&sequence), "it takes three bytes");
    let [low, middle, high] = [0, 7, 14].map(|shift| (sequence >> shift) as u8 & 127);
    let memory: &[u8] = &[1, low | 128, middle | 128, high, 14, 0, 0];
    for text in ["SELECT interlock.board($1)", "SELECT interlock.board($1) /* gateway */"] {
        kiosk.run("BEGIN; SET LOCAL interlock.optimistic = on");
        block_on(kiosk.client().execute(text, &[&memory])).unwrap();
        kiosk.fails("SELECT currval('numbers')", "55000");
        kiosk.run("ROLLBACK");
    }
}

/// A convoy that is rolled back gives its numbers back, since none of its riders has seen them.
#[test]
fn a_client_cannot_run_a_convoy_and_so_draws_no_number_twice() {
    let group = Group::in_mode(Mode::Default, 1);
    group.run("CREATE SEQUENCE numbers");
    let (kiosk, memory) = (group.session(1), [0u8; 3].as_slice());
    let mut drawn = Vec::new();
    for text in ["SELECT interlock.board($1)", "SELECT interlock.board($1) /* gateway */"] {
        kiosk.run("BEGIN");
        let refusal = block_on(kiosk.client().execute(text, &[&memory])).err();
        if refusal.is_some() {
            kiosk.run("ROLLBACK; BEGIN");
        }
        let number = kiosk.number("SELECT nextval('numbers')");
        kiosk.run("ROLLBACK");
        drawn.push((refusal.map(|it| SqlError::from(it).code), number));
    }
    assert_eq!(drawn, [1, 2].map(|number| (Some("42501".to_owned()), number)));
}

#[test]
fn nobody_can_lock_everybody_out() {
    let group = Group::start(1);
    let (owner, superuser) = (group.session(1), group.superuser(1));
    let database = owner.value("SELECT current_database()");
    let preload = "SET local_preload_libraries = 'missing'";
    owner.fails(&format!("ALTER ROLE ALL IN DATABASE {database} {preload}"), "0A000");
    for change in [
        &*format!("ALL {preload}"),
        &*format!("interlock_system {preload}"),
        "interlock_system NOLOGIN",
        "interlock_system RENAME TO other",
    ] {
        superuser.fails(&format!("ALTER ROLE {change}"), "0A000");
    }
}

#[test]
fn a_login_on_a_member_that_is_cut_off_is_checked_again() {
    let group = Group::start(3);
    group.run(&format!(
        "{PARTNER}; CREATE ROLE clerk LOGIN PASSWORD 'p';
         CREATE TABLE booking (buyer name); GRANT INSERT ON booking TO PUBLIC"
    ));
    partner(&group, 3);
    group.partition(&[3]);
    eventually(|| group.session(1).try_run("ALTER ROLE partner PASSWORD 'another'"));
    let [withdrawn, honest] = ["partner", "clerk"].map(|role| {
        let url = group.url_as(3, role, "p") + "?options=-c%20interlock.consistency%3Dlocal";
        eventually(|| Session::connect(&url))
    });
    group.heal();
    group.wait_online(&[3]);
    let sale = "INSERT INTO booking VALUES (session_user)";
    eventually(|| honest.try_run(sale));
    withdrawn.try_run(sale).unwrap_err();
    wait_until("its session has ended", || withdrawn.try_run("SELECT").is_err());
    assert_eq!(on_all(&group, "SELECT DISTINCT buyer FROM booking"), ["clerk"; 3]);
}

#[test]
fn a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off() {
    interlock_tests::checked_logins();
    let group = Group::start(3);
    group.run(PARTNER);
    let url = group.url_as(3, "partner", "p") + "?options=-c%20interlock.consistency%3Dlocal";
    let earlier = eventually(|| Session::connect(&url));
    group.partition(&[3]);
    group.wait_for_state(3, interlock_tests::State::Minority);
    eventually(|| group.try_session(1)?.try_run("ALTER ROLE partner PASSWORD 'another'"));
    assert_eq!(Session::connect(&url).err().map(|it| it.code).as_deref(), Some("57P03"));
    assert_eq!(earlier.value("SELECT count(*) > 0 FROM pg_class"), "t");
}

#[test]
fn a_login_in_doubt_sets_no_sequence() {
    let group = Group::start(3);
    group.run("CREATE SEQUENCE numbers; CREATE TABLE booking (seat int)");
    group.members().into_iter().for_each(|id| drop(group.session(id).run("TABLE booking")));
    let client = group.session(1);
    // All members apply nothing, so none lags, and all stay online.
    let stopped = Stopped::appliers(&group, &[1, 2, 3]);
    let sale = client.send("INSERT INTO booking VALUES (1)");
    wait_until("member 2 is stalled", || group.status(2).stall.is_some());
    let doubted = group.local(2);
    assert!(doubted.fails("SELECT setval('numbers', 7)", "25006").message.contains("login"));
    // From here on it keeps one backend.
    doubted.run("DECLARE pin CURSOR WITH HOLD FOR SELECT");
    assert!(doubted.fails("SELECT setval('numbers', 7)", "25006").message.contains("login"));
    drop(stopped);
    sale.wait().unwrap();
    eventually(|| doubted.try_run("SELECT setval('numbers', 7)"));
}

#[test]
fn strangers_leave_the_member_its_descriptors() {
    assert!(!script_shows_bug("strangers-use-all-descriptors.py"));
}
