//! Clients are spread over the members, and one that lists a healthy member gets in.

use std::collections::BTreeSet;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use interlock_tests::requests::query;
use interlock_tests::{Group, Raw, Session, State, eventually, wait_until};
use interlock_wire::startup::Startup;

use super::pools::has_answer;

const CLIENTS: usize = 24;

/// A URL that lists all members, in the order of their ids.
pub fn url_of_all(group: &Group, parameters: &str) -> String {
    url_of(group, &group.members(), parameters)
}

fn url_of(group: &Group, members: &[u64], parameters: &str) -> String {
    let address = |id| group.url(id).split(['@', '/']).nth(3).expect("an address").to_owned();
    let all: Vec<_> = members.iter().copied().map(address).collect();
    let url = group.url(1).replace(&address(1), &all.join(","));
    format!("{url}{}{parameters}", if url.contains('?') { '&' } else { '?' })
}

/// Where libpq logs in with this URL. On a busy machine, a member may be out of service for a moment.
fn member_given(url: &str) -> String {
    let mut psql = std::process::Command::new("psql");
    psql.args([url, "-XAtc", "SHOW interlock.member_id"]);
    let said = eventually(|| {
        let said = interlock_tests::run(&mut psql);
        assert!(!said.stderr.contains("balance"), "{said:?}");
        if said.code == Some(0) { Ok(said) } else { Err(said) }
    });
    said.stdout.trim().to_owned()
}

fn member_of(session: &Session) -> u64 {
    session.value("SHOW interlock.member_id").parse().expect("a number")
}

#[test]
fn a_client_gets_in_whichever_members_it_lists() {
    let group = Group::start(3);
    for listed in [&[1][..], &[2], &[1, 2], &[3, 2, 1]] {
        let url = url_of(&group, listed, "options=-c%20interlock.load_balance%3Don");
        (0..6).for_each(|_| drop(member_given(&url)));
    }
    assert!((1..=3).all(|id| group.status(id).gateway.logins_redirected == 0));
}

/// Waits until member 1 turns a login away, with the code after which libpq tries its next host.
fn wait_until_passed_on(group: &Group, mut press: impl FnMut()) {
    let (url, mut packet) = (group.url(1), Vec::new());
    Startup::new(&[("user", "app")]).put(&mut packet);
    wait_until("a login is passed on", || {
        press();
        let mut callers: Vec<_> = (0..40).map(|_| Raw::dial(&url)).collect();
        callers.iter_mut().for_each(|it| it.write(&packet));
        callers.iter_mut().map(Raw::reply).collect::<Vec<_>>().iter().any(|it| it == "E:57P03")
            && group.status(1).gateway.logins_redirected > 0
    });
}

#[test]
fn an_overloaded_member_leaves_logins_to_the_others() {
    let group = Group::start_with(3, &["clients.loops=1", "clients.backends_max=2"]);
    let clients = |count| (0..count).map(|_| Raw::connect(&group.url(1))).collect::<Vec<_>>();
    let (mut crowd, mut latecomers) = (clients(520), clients(40));
    let sleep = [query("SELECT pg_sleep(1000)")];
    crowd.iter_mut().for_each(|it| it.send(&sleep));
    wait_until("some are shed", || group.status(1).gateway.aborts.values().sum::<u64>() > 0);
    // Each latecomer pushes somebody out of the queue, who hangs up on hearing it.
    wait_until_passed_on(&group, || {
        crowd.retain(|it| !has_answer(it));
        crowd.extend(latecomers.pop().map(|mut latecomer| {
            latecomer.send(&sleep);
            latecomer
        }));
    });
}

#[test]
fn a_full_member_leaves_logins_to_the_others() {
    let group = Group::start_with(3, &["clients.connections_max=2"]);
    let _hogs = [group.session(1), group.session(1)];
    let refusal = || group.try_session(1).err().expect("it is full").code;
    wait_until("it knows of another", || refusal() == "57P03");
    assert_ne!(member_given(&url_of_all(&group, "connect_timeout=60")), "1");
}

/// The sales are slow, and only two run at once, so that a member with all the clients queues.
/// A client that is closed begins with another host, as one that shuffles them sooner or later does.
#[test]
fn clients_that_crowded_onto_a_survivor_move_on_and_lose_no_transaction() {
    let group = Group::start_with(3, &["clients.backends_max=4"]);
    group.run("CREATE TABLE sale (id bigint PRIMARY KEY)");
    group.kill(2);
    wait_until("member 1 has missed member 2", || {
        let others = group.status(1).replication.map(|it| it.others).unwrap_or_default();
        others.iter().any(|it| it.member.0 == 2 && it.silent_for.as_secs() >= 1)
    });
    let is_done = AtomicBool::new(false);
    let (last_id, sold) = (AtomicI64::new(0), AtomicI64::new(0));
    let places: [AtomicU64; CLIENTS] = Default::default();
    let sell_until_moved = |place: &AtomicU64| {
        let hosts = if place.load(Relaxed) == 1 { [2, 3, 1] } else { [1, 2, 3] };
        let url = url_of(&group, &hosts, "connect_timeout=60");
        let session = eventually(|| Session::connect(&url));
        let mut outcome = session.try_run("SHOW interlock.member_id").map(|id| {
            place.store(id[0].parse().expect("a number"), Relaxed);
        });
        while outcome.is_ok() && !is_done.load(Relaxed) {
            let id = last_id.fetch_add(1, Relaxed);
            let sale = format!("INSERT INTO sale SELECT {id} FROM pg_sleep(0.01)");
            outcome = session.try_run(&sale).map(|_| _ = sold.fetch_add(1, Relaxed));
        }
        outcome.err().map(|error| error.code)
    };
    let pinned = group.session(1);
    pinned.run("LISTEN news");
    let errors: BTreeSet<String> = std::thread::scope(|scope| {
        let sell = &sell_until_moved;
        let start = |place| scope.spawn(move || std::iter::from_fn(|| sell(place)).collect());
        let clients: Vec<_> = places.iter().map(start).collect();
        let has_spread = interlock_dev::wait_until(interlock_tests::PATIENCE, || {
            assert_eq!(member_of(&pinned), 1);
            Ok(places.iter().filter(|it| it.load(Relaxed) == 3).count() >= CLIENTS / 4)
        });
        is_done.store(true, Relaxed);
        assert!(has_spread.is_ok(), "the clients stayed at {places:?}");
        let errors =
            |client: std::thread::ScopedJoinHandle<Vec<_>>| client.join().expect("a client");
        clients.into_iter().flat_map(errors).collect()
    });
    assert!(errors.contains("57P01"), "{errors:?}");
    assert!([1, 3].iter().all(|&id| group.status(id).gateway.logins_redirected == 0));
    assert_eq!(group.synchronized(1).number("SELECT count(*) FROM sale"), sold.load(Relaxed));
}

#[test]
fn old_asyncpg_gets_past_a_member_that_is_cut_off_when_it_tries_again() {
    const PROGRAM: &str = "
import asyncio, asyncpg, sys, time
for _ in range(600):
    try:
        asyncio.run(asyncpg.connect(sys.argv[1], timeout=120))
        break
    except (asyncpg.CannotConnectNowError, OSError):
        time.sleep(0.1)
else:
    sys.exit('it was always turned away')";
    let group = Group::start(3);
    let local = [("interlock.consistency", "local")];
    let mut reader = Raw::try_connect(&group.url(1), &local).unwrap();
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    let url = url_of_all(&group, "sslmode=prefer");
    let mut python = std::process::Command::new("/usr/bin/python3");
    interlock_tests::run(python.args(["-c", PROGRAM, &url])).succeeds();

    // Local readers stay, and new ones get in again although the member is still cut off.
    assert_eq!(reader.query("SELECT"), "T:, D:, C:SELECT 1, Z:I");
    let url = url_of(&group, &[1], "options=-c%20interlock.consistency%3Dlocal");
    assert_eq!(member_given(&url), "1");
}

/// Begins to log in as asyncpg does. Fails with the reply that refused.
fn log_in_like_asyncpg(url: &str, password: &[u8]) -> Result<(), String> {
    let (mut caller, mut packet) = (Raw::dial(url), Vec::new());
    Startup::new(&[("client_encoding", "'utf-8'"), ("user", "app")]).put(&mut packet);
    caller.write(&packet);
    caller.authenticate(password)
}

#[test]
fn a_stranger_cannot_shut_local_readers_out_of_a_member_that_is_cut_off() {
    let group = Group::start(3);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    let url = group.url(1);
    // Each of these fails unless the member listens.
    for _ in 0..20 {
        assert_eq!(log_in_like_asyncpg(&url, b"a guess").unwrap_err(), "E:57P03");
    }
    wait_until("it is logged", || group.log(1).contains("password authentication failed"));
    eventually(|| Raw::try_connect(&url, &[("interlock.consistency", "local")]));
}

#[test]
fn a_member_keeps_its_port_while_it_does_not_listen() {
    let group = Group::start(3);
    group.partition(&[1]);
    group.wait_for_state(1, State::Minority);
    let url = group.url(1);
    let address = url.split(['@', '/']).nth(3).unwrap();
    let mut python = std::process::Command::new("/usr/bin/python3");
    python.args([
        "-c",
        "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1]))",
        &url,
    ]);
    wait_until("it stays away", || {
        interlock_tests::run(&mut python);
        TcpStream::connect(address).is_err()
    });
    assert!(TcpListener::bind(address).is_err(), "another process could take the port");
    group.heal();
    assert_eq!(member_given(&url), "1");
}

#[test]
fn the_urls_in_the_guides_get_past_a_first_host_that_is_frozen() {
    let group = Group::start(3);
    group.pause(1);
    let guides = [
        include_str!("../../../docs/operations.md"),
        include_str!("../../../docs/applications.md"),
    ];
    for guide in guides {
        let url = guide.lines().find(|it| it.starts_with("    postgresql://") && it.contains(','));
        let parameters = url.and_then(|it| it.split_once('?')).expect("a URL of several hosts").1;
        assert_ne!(member_given(&url_of_all(&group, parameters)), "1");
    }
}
