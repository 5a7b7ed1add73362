//! The HAProxy example in `deploy/`, with nothing changed but its addresses.

use std::collections::BTreeSet;
use std::process::{Child, Command};

use interlock_dev::Reservation;
use interlock_tests::{
    Death, Group, MemberId, Session, eventually, wait_until, with_and_without_a_reboot,
};

struct HaProxy(Child);

impl HaProxy {
    /// For a group of five. With it comes the URL that leads through it.
    fn start(group: &Group) -> (Self, String) {
        let port = Reservation::find(1).unwrap();
        let front = format!("127.0.0.1:{}", port.first);
        let mut example =
            include_str!("../../../deploy/haproxy.cfg").replace("127.0.0.1:6432", &front);
        let config = |id| group.dev().config(MemberId(id)).unwrap();
        for id in group.members() {
            let actual =
                format!("{} port {}", config(id).clients.listen, config(id).http.listen.port());
            example = example.replace(&format!("db{id}.example.com:5432 port 8432"), &actual);
        }
        let path = group.dir().join("haproxy.cfg");
        std::fs::write(&path, example).unwrap();
        let haproxy = HaProxy(
            Command::new("/usr/sbin/haproxy").args(["-q", "-f"]).arg(path).spawn().unwrap(),
        );
        (haproxy, group.url(1).replace(&config(1).clients.listen.to_string(), &front))
    }
}

impl Drop for HaProxy {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn haproxy_leads_clients_only_to_members_that_take_writes(die: Death) {
    let group = Group::start(5);
    group.run("CREATE TABLE visit (member text)");
    let (_haproxy, url) = HaProxy::start(&group);

    // The members that ten clients write through, if none of them is turned away.
    let visit = || -> Option<BTreeSet<u64>> {
        let sessions: Vec<_> =
            (0..10).map(|_| Session::connect(&url).ok()).collect::<Option<_>>()?;
        let write = "INSERT INTO visit VALUES (current_setting('interlock.member_id')) RETURNING *";
        sessions.iter().map(|session| session.try_run(write).ok()?[0].parse().ok()).collect()
    };
    eventually(|| Session::connect(&url));
    wait_until("clients reach every member", || visit() == Some([1, 2, 3, 4, 5].into()));
    die(&group, 1);
    group.partition(&[2]);
    wait_until("clients reach only the majority", || visit() == Some([3, 4, 5].into()));
    group.heal();
    group.restart(1);
    wait_until("clients reach every member again", || visit() == Some([1, 2, 3, 4, 5].into()));
}
with_and_without_a_reboot!(haproxy_leads_clients_only_to_members_that_take_writes);

/// Clients log in without a pause, and the balancer prefers the member that has just emptied.
#[test]
fn a_planned_stop_turns_away_no_login_that_comes_through_haproxy() {
    let group = Group::start(5);
    let (_haproxy, url) = HaProxy::start(&group);
    let member = group.follower();
    let reaches_it = || {
        let id = Session::connect(&url).and_then(|it| it.try_run("SHOW interlock.member_id"));
        id.is_ok_and(|it| it == [member.to_string()])
    };
    wait_until("clients reach the member", reaches_it);
    // The member takes this address for a balancer's after three checks, which HAProxy may not have made yet.
    (0..3).for_each(|_| drop(eventually(|| group.admin(member).get("/ready"))));
    let mut refusals = Vec::new();
    std::thread::scope(|scope| {
        let stop = scope.spawn(|| group.stop(member));
        while !stop.is_finished() {
            refusals.extend(Session::connect(&url).err().map(|it| it.message));
        }
    });
    // On a busy machine, any member may be out of service for a moment for other reasons.
    refusals.retain(|it| it.contains("shutting down") || it.contains("starting up"));
    assert_eq!(refusals, [""; 0]);
}
