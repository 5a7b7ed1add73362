//! Certificates through their life: issued, renewed, forgotten, and replaced with their authority.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use interlock_peer::{Authority, Credentials, GroupId};
use interlock_tests::{Machine, MemberId, Output, State, run, wait_until};
use nix::sys::signal::Signal;

use super::operator::set_up;

const DAY_SECONDS: u64 = 24 * 3600;

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Issues renewals on the first machine into its directory `name`, and installs them on all.
fn renew(machines: &[Machine], name: &str, options: &[&str]) {
    machines[0].interlock(&[&["certificate", "issue", name], options].concat()).succeeds();
    for (machine, id) in machines.iter().zip(1..) {
        let renewal = machines[0].path(&format!("{name}/member{id}.renewal"));
        machine.interlock(&["certificate", "renew", text(&renewal)]).succeeds();
    }
}

/// Logs in with libpq as strictly as it can.
fn verify(machine: &Machine, password: &str, authority: &Path) -> Output {
    let options = "sslmode=verify-full&channel_binding=require&sslrootcert";
    let url = format!("{}?{options}={}", machine.url(password), text(authority));
    run(Command::new("psql").args(["-XAtc", "SELECT 1", &url]))
}

fn days_left(machine: &Machine) -> [u64; 2] {
    let metrics = machine.admin().get("/metrics").unwrap();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    ["member", "clients"].map(|kind| {
        let series = format!("interlock_certificate_expiry_timestamp_seconds{{kind=\"{kind}\"}} ");
        let time = metrics.lines().find_map(|line| line.strip_prefix(&series)).unwrap();
        (time.parse::<u64>().unwrap() - now).div_ceil(DAY_SECONDS)
    })
}

fn restart(machine: &mut Machine) {
    machine.end(Signal::SIGTERM);
    machine.start();
}

#[test]
fn only_the_founder_has_the_authoritys_key() {
    let ([first, second], _) = set_up();
    let key = fs::read_to_string(first.path("authority.key")).unwrap();
    let key = key.lines().nth(2).unwrap();
    let files = fs::read_dir(second.path("")).unwrap().map(|entry| entry.unwrap().path());
    for file in files.filter(|path| path.is_file()) {
        assert!(!fs::read_to_string(&file).unwrap().contains(key), "{file:?}");
    }

    let add = ["member", "add", "3", "--address", "db3:7432", "--invitation", "three"];
    second.interlock(&add).fails_with("pass --authority-key");
    let with_own_key = [&add[..], &["--authority-key", "member.key"]].concat();
    second.interlock(&with_own_key).fails_with("not that of this group's authority");
    assert_eq!(second.admin().status().unwrap().addresses.len(), 2);
}

#[test]
fn a_renewal_drops_no_connection_and_ends_the_warning() {
    let (mut machines, password) = set_up::<3>();
    let session = machines[1].session(&password);
    session.run("CREATE TABLE seat (id int)");
    assert_eq!(days_left(&machines[1]), [730, 730]);
    let term = machines[1].admin().status().unwrap().term;

    renew(&machines, "short", &["--days", "30"]);
    assert_eq!(days_left(&machines[1]), [30, 30]);
    let warning = "its certificate expires in 30 days";
    assert_eq!(machines[0].interlock(&["status"]).succeeds().matches(warning).count(), 3);
    assert!(session.value("SELECT warning FROM interlock.this_member").starts_with(warning));
    let mixed_up = machines[0].path("short/member3.renewal");
    machines[1].interlock(&["certificate", "renew", text(&mixed_up)]).fails_with("for member 3");
    session.run("INSERT INTO seat VALUES (1)");
    assert_eq!(machines[1].admin().status().unwrap().term, term);

    restart(&mut machines[2]);
    machines[2].wait_for_state(State::Online);
    assert!(machines[2].log().contains(warning));
    renew(&machines, "long", &[]);
    assert!(!machines[0].interlock(&["status"]).succeeds().contains("certificate"));
    verify(&machines[1], &password, &machines[0].path("authority.crt")).succeeds();
    session.run("INSERT INTO seat VALUES (2)");
}

#[test]
fn a_forgotten_renewal_is_named_and_is_mended_without_a_quorum() {
    let (mut machines, password) = set_up::<3>();
    let session = machines[0].session(&password);
    session.run("CREATE TABLE seat (id int)");

    let read = |name| fs::read_to_string(machines[0].path(name)).unwrap();
    let group = u128::from_str_radix(&machines[0].admin().status().unwrap().group, 16).unwrap();
    let credentials =
        Credentials { certificate: read("authority.crt"), key: read("authority.key") };
    let authority = Authority::from_credentials(GroupId(group), credentials).unwrap();
    for (machine, id) in machines.iter().zip(1..) {
        let an_hour_ago = SystemTime::now() - Duration::from_secs(3600);
        let expired = authority.member(MemberId(id), an_hour_ago).unwrap();
        fs::write(machine.path("member.crt"), expired.certificate).unwrap();
        fs::write(machine.path("member.key"), expired.key).unwrap();
        machine.hang_up();
        wait_until("it warns", || {
            machine.admin().status().unwrap().warning.is_some_and(|it| it.contains("has expired"))
        });
    }
    session.run("INSERT INTO seat VALUES (1)");

    machines.iter_mut().for_each(restart);
    wait_until("it says why there is no majority", || {
        let reason = machines[0].admin().status().ok().and_then(|status| status.reason);
        reason.is_some_and(|it| it.contains("its certificate has expired"))
    });
    machines.iter().for_each(|machine| machine.wait_for_state(State::Recovering));
    renew(&machines, "late", &[]);
    machines.iter().for_each(|machine| machine.wait_for_state(State::Online));
    assert_eq!(machines[2].session(&password).number("SELECT count(*) FROM seat"), 1);
    let complaints = machines[0].log().matches("cannot talk to member 2").count();
    assert!(complaints < 10, "each attempt is logged");
}

#[test]
fn a_lost_authority_is_replaced_while_the_group_runs() {
    let (mut machines, password) = set_up::<3>();
    let session = machines[0].session(&password);
    session.run("CREATE TABLE seat (id int)");
    let [old, both, stolen] = ["old.crt", "both.crt", "stolen"].map(|it| machines[0].path(it));
    machines[0].interlock(&["certificate", "issue", text(&stolen)]).succeeds();
    fs::copy(machines[0].path("authority.crt"), &old).unwrap();
    fs::remove_file(machines[0].path("authority.key")).unwrap();

    renew(&machines, "new", &["--new-authority"]);
    session.run("INSERT INTO seat VALUES (1)");
    let pems = [&old, &machines[0].path("new/authority.crt")].map(|it| fs::read(it).unwrap());
    fs::write(&both, pems.concat()).unwrap();
    verify(&machines[1], &password, &both).succeeds();
    verify(&machines[1], &password, &old).fails_with("certificate verify failed");
    restart(&mut machines[1]);
    machines[1].session(&password).run("INSERT INTO seat VALUES (2)");

    machines[2].end(Signal::SIGTERM);
    let stolen = stolen.join("member3.renewal");
    machines[2].interlock(&["certificate", "renew", text(&stolen)]).succeeds();
    machines[2].start();
    wait_until("the old authority admits nobody", || {
        machines[0].log().contains("member 3: its certificate is from another authority")
    });
    assert_ne!(machines[2].admin().status().unwrap().state, State::Online);
}

#[test]
fn a_certificate_that_will_not_do_leaves_the_old_one_in_use() {
    let ([only], password) = set_up();
    fs::copy(only.path("member.key"), only.path("clients.key")).unwrap();
    let refusal = only.admin().reload_certificates().unwrap_err().to_string();
    assert!(refusal.contains("certificate and key for clients"), "{refusal}");
    verify(&only, &password, &only.path("authority.crt")).succeeds();
}

#[test]
fn a_renewal_spares_a_certificate_from_elsewhere() {
    let (machines, _) = set_up::<1>();
    let bought = rcgen::generate_simple_self_signed(["db.example".to_owned()]).unwrap();
    fs::write(machines[0].path("clients.crt"), bought.cert.pem()).unwrap();
    fs::write(machines[0].path("clients.key"), bought.signing_key.serialize_pem()).unwrap();
    renew(&machines, "new", &["--days", "90"]);
    assert_eq!(days_left(&machines[0])[0], 90);
    assert_eq!(fs::read_to_string(machines[0].path("clients.crt")).unwrap(), bought.cert.pem());
}
