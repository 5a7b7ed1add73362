//! Stories told to a manager and the proxies of two members, with no note lost.

use interlock_certifier::{Certifier, RosterCommand};
use interlock_link::{
    Lock, LockMode, LockRefusal, LockRelease, LockReply, LockRequest, LockScope, WaitPolicy,
};
use interlock_locks::{LocalWait, Manager, Proxy};
use interlock_writeset::{HeldLocks, Key, LockOwner, MemberId};

/// Members count from 1, and owners go by their process ids.
struct Group {
    certifier: Certifier,
    manager: Manager,
    proxies: [Proxy<i32>; 2],
    requests: u64,
}

fn owner(pid: i32) -> LockOwner {
    LockOwner { pid, serial: 1 }
}

impl Group {
    fn new() -> Self {
        let mut certifier = Certifier::default();
        let mut proxies = [1, 2].map(|id| Proxy::new(MemberId(id), 1));
        for id in [1, 2] {
            certifier.change_roster(MemberId(id), RosterCommand::Register { start_id: 1 });
        }
        let registration = certifier.roster().registration_of(MemberId(1), 1).unwrap();
        certifier.change_roster(MemberId(1), RosterCommand::TakeOver { registration, from: None });
        proxies.iter_mut().for_each(|it| it.follow(certifier.roster()));
        let manager = Manager::new(certifier.position(), certifier.roster());
        Self { certifier, manager, proxies, requests: 0 }
    }

    fn proxy(&mut self, member: u64) -> &mut Proxy<i32> {
        &mut self.proxies[member as usize - 1]
    }

    fn change_roster(&mut self, member: u64, command: RosterCommand) {
        self.certifier.change_roster(MemberId(member), command);
        self.proxies.iter_mut().for_each(|it| it.follow(self.certifier.roster()));
        self.manager.follow(self.certifier.roster());
    }

    /// Delivers all notes, and returns the answers.
    fn settle(&mut self) -> Vec<(i32, LockReply)> {
        for _ in 0..3 {
            for (id, proxy) in (1..).zip(&mut self.proxies) {
                proxy.set_applied(self.certifier.position());
                while let Some((_, note)) = proxy.next_note() {
                    self.manager.hear(MemberId(id), note);
                }
            }
            if self.manager.wants_read_index() {
                self.manager.date_releases(self.certifier.position());
            }
            let proxies = &mut self.proxies;
            self.manager.flush(&self.certifier, |to, note| proxies[to.0 as usize - 1].hear(note));
        }
        self.proxies.iter_mut().flat_map(Proxy::take_answers).collect()
    }

    /// Says whether the lock is granted at once.
    fn ask(&mut self, member: u64, pid: i32, key: u64, mode: LockMode) -> bool {
        self.requests += 1;
        let request = LockRequest {
            owner: owner(pid),
            number: self.requests,
            scope: LockScope::Transaction,
            policy: WaitPolicy::Block,
            locks: vec![Lock { key: Key::from_hash(2 * key), mode }],
        };
        self.proxy(member).acquire(request, pid);
        self.grants_to(pid)
    }

    fn grants_to(&mut self, pid: i32) -> bool {
        self.settle().iter().any(|it| matches!(it, (to, LockReply::Granted(_)) if *to == pid))
    }
}

#[test]
fn a_deadlock_is_found_through_a_member_that_is_slow_to_report_its_waits() {
    for delay_ticks in [0, 9, 20, 60] {
        let mut group = Group::new();
        assert!(group.ask(1, 10, 1, LockMode::Update) && group.ask(2, 20, 2, LockMode::Update));
        assert!(!group.ask(2, 21, 1, LockMode::Update) && !group.ask(1, 10, 2, LockMode::Update));
        // As the shell does, it answers one probe at a time, and then turns to the latest.
        let mut answering = None;
        let is_found = (0..400).any(|tick| {
            group.manager.tick(|_| true);
            let answers = group.settle();
            let proxy = group.proxy(2);
            answering = answering.or_else(|| Some((proxy.take_probe()?, tick + delay_ticks)));
            if let Some((probe, _)) = answering.take_if(|it| it.1 == tick) {
                proxy.report_waits(probe, &[LocalWait::Backend { waiter: 20, blocker: 21 }]);
            }
            answers.iter().any(|it| matches!(it.1, LockReply::Refused(LockRefusal::Deadlock(_))))
        });
        assert!(is_found, "with reports that take {delay_ticks} ticks");
    }
}

#[test]
fn a_member_that_lags_gives_up_a_lock_on_all_rows_of_a_table() {
    let mut group = Group::new();
    assert!(group.ask(2, 20, 1, LockMode::TableExclusive));
    assert!(!group.ask(1, 10, 1, LockMode::TableShared));
    group.proxy(2).give_up_row_locks();
    assert!(group.grants_to(10));
}

#[test]
fn a_write_set_from_before_an_eviction_keeps_no_later_lock_of_its_backend() {
    let mut group = Group::new();
    assert!(group.ask(1, 10, 1, LockMode::Update) && group.ask(2, 20, 2, LockMode::Update));
    let held = HeldLocks {
        registration: group.proxy(2).registration().unwrap(),
        owner: owner(20),
        last_request: group.requests,
        confirms_release: false,
        includes_advisory: false,
    };
    assert!(group.proxy(2).keep(&held));
    group.proxy(2).release(LockRelease::of_write_set(&held, false));
    assert!(!group.ask(2, 20, 1, LockMode::Update));

    group.change_roster(1, RosterCommand::Evict(held.registration));
    group.change_roster(2, RosterCommand::Register { start_id: 1 });
    group.proxy(2).let_go(&held);
    group.proxy(2).exited(20);
    group.settle();
    group.proxy(1).exited(10);
    assert!(group.ask(1, 11, 1, LockMode::Update), "a backend that has exited holds the lock");
}

/// It lags, and so has not read that it was replaced. Nobody acknowledges its notes any more.
#[test]
fn a_former_manager_evicts_nobody() {
    let mut group = Group::new();
    assert!(group.ask(2, 20, 1, LockMode::AdvisoryExclusive));
    let (registration, from) =
        (group.proxy(2).registration().unwrap(), group.certifier.roster().epoch());
    group.certifier.change_roster(MemberId(2), RosterCommand::TakeOver { registration, from });
    let evictions: Vec<_> = (0..200).flat_map(|_| group.manager.tick(|_| true)).collect();
    assert!(evictions.contains(&RosterCommand::Evict(registration)));
    evictions.into_iter().for_each(|it| group.certifier.change_roster(MemberId(1), it));
    assert_eq!(group.certifier.roster().member_with(registration), Some(MemberId(2)));
}
