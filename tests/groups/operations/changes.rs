//! A command that changes the group costs no sale, tells the truth, and can be repeated.

use std::fs;
use std::process::{Child, Command, Stdio};

use interlock_tests::{
    Group, Load, Machine, MemberId, Session, State, eventually, executable, wait_until,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::operator::set_up;

fn open_sale(group: &Group, id: u64) -> Session {
    group.run("CREATE TABLE sale (id int PRIMARY KEY)");
    let session = group.session(id);
    session.run("BEGIN; INSERT INTO sale VALUES (1)");
    session
}

/// Returns once the removal has taken the last member out of service.
fn begin_removal(group: &Group, through: u64) -> Child {
    let last = *group.members().last().unwrap();
    let mut command = Command::new(executable());
    command
        .args(["member", "remove", &last.to_string(), "--config"])
        .arg(group.dev().config_path(MemberId(through)));
    let removal = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until("it is out", || {
        matches!(group.state(last), Some(State::Draining | State::Minority))
    });
    removal
}

#[test]
fn a_member_finishes_its_transactions_before_it_is_removed() {
    for through in [1, 3] {
        let group = Group::start(3);
        let sale = open_sale(&group, 3);
        let mut removal = begin_removal(&group, through);
        assert!(group.try_session(3).is_err());
        sale.run("COMMIT");
        wait_until("it is removed", || group.status(1).voters.len() == 2);
        assert!(removal.wait().unwrap().success());
        assert_eq!(eventually(|| group.session(1).try_run("TABLE sale")), ["1"]);
        assert!(group.try_session(3).is_err());
    }
}

#[test]
fn a_leader_whose_client_never_finishes_is_removed_just_after_a_member_was_added() {
    let group = Group::start(3);
    let leader = group.leader();
    let (sale, asker) = (open_sale(&group, leader), group.others(&[leader])[0]);
    let newcomer = group.dev().add_member().unwrap().0;
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| group.admin(asker).remove_member(MemberId(leader)));
        group.wait_for_state(leader, State::Draining);
        group.wait_online(&[newcomer]);
        removal.join().unwrap().unwrap();
    });
    assert!(group.log(leader).contains("ending the sessions that have outlasted a drain"));
    assert!(sale.try_run("COMMIT").is_err());
    assert!(!group.status(asker).voters.contains(&MemberId(leader)));
    eventually(|| group.try_session(newcomer)?.try_run("INSERT INTO sale VALUES (1)"));
}

#[test]
fn a_member_serves_again_if_its_removal_is_interrupted() {
    let group = Group::start(3);
    let sale = open_sale(&group, 3);
    let mut removal = begin_removal(&group, 1);
    removal.kill().unwrap();
    removal.wait().unwrap();
    assert_eq!(group.status(1).voters.len(), 3);
    group.wait_online(&[3]);
    sale.run("COMMIT");
    group.session(3).run("INSERT INTO sale VALUES (2)");
    assert_eq!(group.status(1).voters.len(), 3);
}

/// The drain ends only once the group works, and the group works only once it has that database.
#[test]
fn a_member_that_has_drained_for_a_removal_gives_its_database_if_the_group_needs_it() {
    let group = Group::start(2);
    let sale = open_sale(&group, 2);
    let mut removal = begin_removal(&group, 1);
    group.partition(&[1]);
    wait_until("neither has a leader", || {
        [1, 2].iter().all(|&id| group.status(id).leader_id.is_none())
    });
    drop(sale);
    wait_until("it has drained", || group.log(2).contains("drained, and waiting"));
    group.kill(1);
    assert!(!removal.wait().unwrap().success());
    group.wipe(1);
    group.restart(1);
    group.heal();
    group.wait_online(&[1, 2]);
    eventually(|| group.try_session(2)?.try_run("DELETE FROM sale; INSERT INTO sale VALUES (2)"));
}

#[test]
fn a_member_is_not_removed_while_too_few_others_have_a_working_database() {
    let group = Group::start(3);
    group.stop(3);
    group.dev().set(MemberId(3), &"postgres.settings.pre_auth_delay=60".parse().unwrap()).unwrap();
    group.restart(3);
    let votes = || group.admin(3).status().is_ok_and(|it| !it.suspect && it.leader_id.is_some());
    wait_until("it votes", votes);
    group.operate(1, &["member", "remove", "2"]).fails_with("only 1 of the other 2");
    group.run("CREATE TABLE sale (id int PRIMARY KEY)");
}

#[test]
fn a_member_is_not_removed_while_the_others_reach_each_other_only_through_it() {
    let group = Group::start(3);
    group.dev().cut(&[(MemberId(2), MemberId(3))]).unwrap();
    let knows = || group.operate(1, &["can-stop"]).stderr.contains("links are down");
    wait_until("the cut is noticed", knows);
    group.operate(1, &["member", "remove", "1"]).fails_with("cannot remove member 1 while");
    assert_eq!(group.status(1).voters.len(), 3);
}

#[test]
fn a_transaction_outlasts_sigterm_by_more_than_ten_seconds() {
    let group = Group::start(3);
    let sale = open_sale(&group, 3);
    kill(Pid::from_raw(group.status(3).pid.cast_signed()), Signal::SIGTERM).unwrap();
    group.wait_for_state(3, State::Draining);
    sale.run("SELECT pg_sleep(11)");
    sale.run("COMMIT");
    wait_until("it has shut down", || {
        group.log(3).contains(" shut down\n") && group.state(3).is_none()
    });
    assert_eq!(eventually(|| group.session(1).try_run("TABLE sale")), ["1"]);
}

#[test]
fn sigterm_alone_stops_a_member_whose_client_never_ends_its_transaction() {
    let group = Group::start(3);
    let (sale, process) = (open_sale(&group, 3), group.dev().process(MemberId(3)).unwrap());
    process.signal(Signal::SIGTERM);
    // Half of the 90 s that it has.
    sale.run("SELECT pg_sleep(45)");
    wait_until("it has exited", || !process.is_alive());
    assert!(group.log(3).contains(" shut down\n"));
    assert!(sale.try_run("COMMIT").is_err());
    assert!(eventually(|| group.session(1).try_run("TABLE sale")).is_empty());
}

#[test]
fn sigterm_alone_stops_a_busy_follower_and_a_busy_leader() {
    let group = Group::start(3);
    let load = Load::start(&group);
    for choose in [Group::follower, Group::leader] {
        load.wait_for_commits_on(&group.members(), 20);
        let id = choose(&group);
        let process = group.dev().process(MemberId(id)).unwrap();
        process.signal(Signal::SIGTERM);
        // This gives up before the member would end its clients' transactions.
        process.wait_for_exit().unwrap();
        assert!(group.log(id).contains(" shut down\n"));
        group.restart(id);
    }
    load.finish(&group);
}

#[test]
fn a_newcomer_gets_no_vote_until_its_database_works() {
    let ([founder], password) = set_up();
    let mut newcomer = Machine::bare();
    newcomer.join(&founder, &["add", "2"]);
    let fault = "pre_auth_delay = 60\n";
    newcomer.edit("\n[postgres.settings]\n", &format!("\n[postgres.settings]\n{fault}"));
    newcomer.start();
    wait_until("it has the log and the files, and its PostgreSQL does not answer", || {
        let status = newcomer.admin().status();
        status.is_ok_and(|it| it.state == State::Stopped && !it.suspect && it.log.last > 0)
    });
    assert_eq!(founder.admin().status().unwrap().voters, [MemberId(1)]);
    newcomer.end(Signal::SIGKILL);
    founder.session(&password).run("CREATE TABLE sale (id int PRIMARY KEY)");

    newcomer.edit(fault, "");
    newcomer.start();
    newcomer.wait_for_state(State::Online);
    assert_eq!(newcomer.admin().status().unwrap().voters.len(), 2);
}

#[test]
fn a_vouch_fails_if_a_member_that_it_needs_has_died_again() {
    let group = Group::start(3);
    group.members().into_iter().for_each(|id| group.cut_power(id));
    [1, 2].into_iter().for_each(|id| group.restart(id));
    assert!(!group.is_online_before_saying(1, "no word from 3)"));
    group.cut_power(2);
    group.operate(1, &["vouch"]).fails_with("too few with sound disks are in touch");
}

#[test]
fn a_member_returns_at_a_new_address_and_the_group_logs_it() {
    let ([first, mut second], password) = set_up();
    let elsewhere = Machine::bare();
    second.end(Signal::SIGTERM);
    for setting in ["listen", "advertise"] {
        let line = |machine: &Machine| format!("{setting} = \"{}\"", machine.peer_address());
        second.edit(&line(&second), &line(&elsewhere));
    }
    second.start();
    wait_until("the move is logged", || {
        first
            .admin()
            .status()
            .is_ok_and(|it| it.addresses[&MemberId(2)] == elsewhere.peer_address())
    });
    assert_eq!(second.session(&password).number("SELECT 1"), 1);
}

#[test]
fn a_replacement_can_be_repeated_however_far_it_got() {
    let ([first], _) = set_up();
    let [old, mut new] = [(); 2].map(|()| Machine::bare());
    old.join(&first, &["add", "2"]);
    first.interlock(&["member", "remove", "2"]).succeeds();
    let (file, address) = (new.path("invitation"), new.peer_address());
    let place = ["--address", &address, "--invitation", file.to_str().unwrap()];
    let replace = |old| first.interlock(&[&["member", "replace", old, "3"], &place[..]].concat());
    replace("9").fails_with("there is no member 9");
    fs::write(&file, "another's").unwrap();
    replace("2").fails_with("exists");
    fs::write(&file, "").unwrap();
    replace("2").succeeds();
    new.join(&first, &["replace", "2", "3"]);
    new.start();
    new.wait_for_state(State::Online);
}

#[test]
fn an_init_that_was_interrupted_can_be_repeated() {
    let mut machine = Machine::bare();
    fs::create_dir_all(machine.data_dir().join("lost+found")).unwrap();
    // The kernel kills it at its first large file, which is its copy of the extension.
    let mut init = Command::new("sh");
    init.args(["-c", r#"ulimit -c 0; ulimit -f 200; exec "$@""#, "sh"]).arg(executable());
    init.args(["init", "--database", "interlock", "--address", &machine.peer_address()]);
    init.arg("--config")
        .arg(machine.path("interlock.toml"))
        .arg("--data-dir")
        .arg(machine.data_dir());
    assert_eq!(interlock_tests::run(&mut init).code, None);
    assert!(machine.data_dir().join("member.toml").exists());

    machine.init(&[]).succeeds();
    machine.init(&[]).fails_with("exists");
    assert!(machine.data_dir().join("lost+found").exists());
    machine.start();
    machine.wait_for_state(State::Online);
}
