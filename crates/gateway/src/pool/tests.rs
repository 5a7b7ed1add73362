//! Admission, shedding and eviction, on a pool without sockets or a clock.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Purpose::{Login, Regular, Transaction};
use super::shedding::Shedding;
use super::*;

type TestPool = Pool<&'static str, u32>;

const ANN: User = User { role: RoleId(1), key: 1, is_superuser: false, enters_lane: false };
const BOB: User = User { role: RoleId(2), key: 2, is_superuser: false, enters_lane: false };

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn pool(backends_max: usize) -> TestPool {
    Pool::new(PoolLimits {
        backends_max,
        running_max: 2,
        committing_max: 2,
        queue_wait_max: ms(500),
        queue_spared: 2,
    })
}

fn start(pool: &mut TestPool, client: u32, activity: Activity, now: Duration) -> LeaseId {
    let lease = pool.request(ANN, Transaction, client, now).expect("there is room").lease;
    pool.set_activity(lease, activity, now);
    lease
}

fn admitted(pool: &mut TestPool, now: Duration) -> Option<u32> {
    pool.next_grant(now).map(|(client, _)| client)
}

#[test]
fn the_warmest_backend_of_the_role_is_taken_first() {
    let mut pool = pool(2);
    let leases = [1, 2].map(|client| start(&mut pool, client, Activity::AwaitingClient, ms(0)));
    pool.release(leases[0], Some("cold"), ms(1));
    pool.release(leases[1], Some("warm"), ms(2));
    assert_eq!(pool.request(ANN, Transaction, 3, ms(3)).unwrap().backend, Some("warm"));
    assert_eq!(pool.request(BOB, Transaction, 4, ms(3)).unwrap().backend, None);
    pool.take_retired().iter().for_each(|retired| pool.end_exit(retired.role));
    assert_eq!(pool.stats().backends, 2, "the other role's backend made way");
}

#[test]
fn only_short_statements_take_up_the_core() {
    let mut pool = pool(10);
    let first = start(&mut pool, 1, Activity::Executing, ms(0));
    start(&mut pool, 2, Activity::Executing, ms(0));
    assert!(pool.request(ANN, Transaction, 3, ms(0)).is_err());
    assert_eq!(admitted(&mut pool, ms(1)), None);
    pool.set_activity(first, Activity::AwaitingClient, ms(1));
    assert_eq!(admitted(&mut pool, ms(1)), Some(3));

    start(&mut pool, 4, Activity::Executing, ms(49));
    assert!(pool.request(ANN, Transaction, 5, ms(49)).is_err());
    assert_eq!(pool.tick(ms(50)), [(2, Order::Linger)]);
    assert_eq!(admitted(&mut pool, ms(50)), Some(5));
}

#[test]
fn slow_commits_hold_back_new_transactions_and_logins_go_first() {
    let mut pool = pool(10);
    pool.begin_commit(ANN.role);
    pool.begin_commit(ANN.role);
    assert!(pool.request(ANN, Transaction, 1, ms(0)).is_err());
    assert!(pool.request(ANN, Login, 2, ms(0)).is_err());
    pool.end_commit(ANN.role);
    assert_eq!([(); 2].map(|()| admitted(&mut pool, ms(1))), [Some(2), Some(1)]);
}

#[test]
fn a_long_queue_is_shed_by_age_and_a_short_one_never() {
    let mut pool = pool(10);
    pool.begin_commit(ANN.role);
    pool.begin_commit(ANN.role);
    (1..=4).for_each(|client| {
        assert!(pool.request(ANN, Transaction, client, ms(client.into())).is_err())
    });
    assert_eq!(pool.tick(ms(500)), []);
    assert_eq!(
        pool.tick(ms(600)),
        [(1, Order::Shed(Overload::Crowd)), (2, Order::Shed(Overload::Crowd))]
    );
    assert_eq!(pool.tick(ms(60_000)), []);
}

#[test]
fn a_short_queue_whose_clients_keep_leaving_is_shed_unless_it_stands_behind_a_holder() {
    for (backends, shed) in [
        (10, vec![(1, Order::Shed(Overload::Departures)), (2, Order::Shed(Overload::Departures))]),
        (1, vec![]),
    ] {
        let mut pool = Pool::new(PoolLimits { queue_spared: 200, ..pool(backends).limits });
        start(&mut pool, 0, Activity::AwaitingClient, ms(0));
        (0..2).for_each(|_| pool.begin_commit(ANN.role));
        (1..=10).for_each(|client| assert!(pool.request(ANN, Regular, client, ms(0)).is_err()));
        (2..5).for_each(|it| pool.note_departure(ANN.role, ms(6_000), ms(500 * it)));
        assert_eq!(pool.tick(ms(2_500)), []);
        pool.note_departure(ANN.role, ms(6_000), ms(2_500));
        assert_eq!(pool.tick(ms(2_999)), []);
        assert_eq!(pool.tick(ms(3_000)), shed);
    }
}

/// A pool with no room until `end_commit`, and these clients in its queue since time zero.
fn crowded(clients: std::ops::RangeInclusive<u32>) -> TestPool {
    let mut pool = pool(10);
    pool.role(ANN.role).queue.shedding = Shedding::new(ms(50), 2);
    pool.begin_commit(ANN.role);
    pool.begin_commit(ANN.role);
    clients.for_each(|client| assert!(pool.request(ANN, Transaction, client, ms(0)).is_err()));
    pool
}

#[test]
fn the_newest_goes_first_only_while_others_are_shed() {
    for (shed_at, served_at, first) in [(50, 60, 3), (50, 150, 2), (90, 100, 2)] {
        let mut pool = crowded(1..=3);
        assert_eq!(pool.tick(ms(shed_at)), [(1, Order::Shed(Overload::Crowd))]);
        pool.end_commit(ANN.role);
        assert_eq!(admitted(&mut pool, ms(served_at)), Some(first));
    }
}

/// Offers `per_ms` transactions a millisecond to a loop that serves one, from `clients` that each
/// send one at a time. Returns the waits of the served and of the shed.
fn offer(pool: &mut TestPool, clients: u32, per_ms: usize, time: Range<u64>) -> [Vec<Duration>; 2] {
    let (mut served, mut shed, mut counted) = (Vec::new(), Vec::new(), BTreeMap::new());
    let mut waiting: BTreeMap<_, _> =
        pool.role(ANN.role).queue.waiters.values().map(|it| (it.client, it.since)).collect();
    let mut free: VecDeque<_> = (0..clients).filter(|it| !waiting.contains_key(it)).collect();
    for now in time.map(ms) {
        for client in free.drain(..per_ms.min(free.len())) {
            assert!(pool.request(ANN, Transaction, client, now).is_err());
            waiting.insert(client, now);
        }
        pool.end_commit(ANN.role);
        let granted = pool.next_grant(now);
        pool.begin_commit(ANN.role);
        let mut answer = |client, waits: &mut Vec<_>| {
            waits.push(now - waiting.remove(&client).unwrap());
            free.extend((client < clients).then_some(client));
        };
        if let Some((client, grant)) = granted {
            pool.release(grant.lease, Some("backend"), now);
            answer(client, &mut served);
        }
        for (client, _) in pool.tick(now) {
            answer(client, &mut shed);
            if counted.get(&client).is_none_or(|&at| now - at >= HEAD_COUNT_PERIOD) {
                counted.insert(client, now);
                pool.role(ANN.role).queue.shedding.count_head(now);
            }
        }
    }
    [served, shed]
}

fn busy_loop() -> TestPool {
    let mut pool = Pool::new(PoolLimits { queue_spared: 200, ..pool(10).limits });
    pool.begin_commit(ANN.role);
    pool.begin_commit(ANN.role);
    pool
}

#[test]
fn in_an_overload_all_are_answered_at_once_and_afterwards_busy_clients_only_queue() {
    let mut pool = busy_loop();
    offer(&mut pool, 3_000, 3, 0..2_000);
    let [served, shed] = offer(&mut pool, 3_000, 3, 2_000..5_000);
    assert_eq!(served.len(), 3_000);
    assert!(served.iter().chain(&shed).all(|&wait| wait <= ms(5)));

    offer(&mut pool, 200, 200, 5_000..7_000);
    let [served, shed] = offer(&mut pool, 200, 200, 7_000..9_000);
    assert_eq!((served.len(), shed.len()), (2_000, 0));
    assert!(served.iter().all(|&wait| wait <= ms(200)));
}

#[test]
fn clients_that_retry_at_once_cannot_keep_the_loop_refusing() {
    let mut pool = busy_loop();
    let [served, shed] = offer(&mut pool, 1_000, 1_000, 0..5_000);
    assert!(shed.len() <= 6 * served.len(), "{} refusals", shed.len());
}

/// A loop that has just shed somebody, and has `regulars` and then two others in its queue.
fn overloaded(regulars: Range<u32>) -> TestPool {
    let mut pool = crowded(1..=3);
    assert_eq!(pool.tick(ms(50)), [(1, Order::Shed(Overload::Crowd))]);
    regulars.for_each(|client| assert!(pool.request(ANN, Regular, client, ms(50)).is_err()));
    pool
}

fn serve_all(pool: &mut TestPool, now: Duration) -> Vec<u32> {
    pool.end_commit(ANN.role);
    let serve = || {
        let (client, grant) = pool.next_grant(now)?;
        pool.release(grant.lease, Some("backend"), now);
        Some(client)
    };
    std::iter::from_fn(serve).collect()
}

#[test]
fn regulars_go_first_in_an_overload_and_shut_nobody_out() {
    let served = serve_all(&mut overloaded(10..19), ms(50));
    assert_eq!(served, [10, 11, 12, 13, 14, 15, 16, 3, 17, 18, 2]);
}

#[test]
fn before_any_is_shed_a_few_regulars_go_ahead_of_a_crowd_and_of_nobody_else() {
    for (others, regulars, first) in [(3, 1, 10), (1, 1, 1), (3, 3, 1)] {
        let mut pool = crowded(1..=others);
        (10..10 + regulars).for_each(|it| assert!(pool.request(ANN, Regular, it, ms(0)).is_err()));
        assert_eq!(serve_all(&mut pool, ms(1))[0], first);
    }
}

#[test]
fn regulars_are_shed_only_when_they_are_a_crowd_themselves() {
    let shed = |pool: &mut TestPool| pool.tick(ms(60_000)).into_iter().map(|(client, _)| client);
    assert!(shed(&mut overloaded(10..12)).eq([2, 3]));
    assert!(shed(&mut overloaded(10..13)).eq([2, 3, 10]));
}

#[test]
fn in_an_overload_a_lull_on_a_full_core_is_left_to_regulars() {
    let mut pool = Pool::new(PoolLimits { queue_wait_max: ms(50), ..pool(10).limits });
    let leases = [8, 9].map(|client| start(&mut pool, client, Activity::Executing, ms(20)));
    (1..=3).for_each(|client| assert!(pool.request(ANN, Transaction, client, ms(0)).is_err()));
    leases.iter().for_each(|&lease| pool.set_activity(lease, Activity::AwaitingClient, ms(50)));
    assert_eq!(pool.tick(ms(50)), [(1, Order::Shed(Overload::Crowd))]);
    assert_eq!(admitted(&mut pool, ms(51)), None);
    assert!(pool.request(ANN, Regular, 4, ms(51)).is_err());
    assert_eq!([51, 51, 70].map(|now| admitted(&mut pool, ms(now))), [Some(4), None, Some(3)]);
}

#[test]
fn a_full_core_spends_less_of_itself_on_refusals() {
    let mut pool = busy_loop();
    let statement = pool.grant(ANN, 0, ms(0)).lease;
    offer(&mut pool, 1_000, 1_000, 0..1_000);
    let (mut served, mut shed) = (0, 0);
    for now in 1_000..3_000 {
        pool.set_activity(statement, Activity::Executing, ms(now));
        let waits = offer(&mut pool, 1_000, 1_000, now..now + 1);
        (served, shed) = (served + waits[0].len(), shed + waits[1].len());
    }
    assert!(served == 2_000 && shed <= 2 * served, "{served} served and {shed} refused");
}

#[test]
fn a_stampede_does_not_become_regular_by_lasting_or_by_a_lull() {
    let mut pool = crowded(1..=3);
    pool.role(ANN.role).queue.shedding = Shedding::new(ms(60_000), 2);
    let (regular, newcomer) = (ms(1_000), ms(5_000));
    for now in [5_500, 5_550, 7_000, 8_500, 10_000].map(ms) {
        assert_eq!(pool.tick(now), []);
        assert!(
            pool.role(ANN.role).queue.shedding.is_regular(regular, now)
                && !pool.role(ANN.role).queue.shedding.is_regular(newcomer, now)
        );
    }
    assert!(pool.role(ANN.role).queue.shedding.is_regular(newcomer, ms(13_000)));
}

#[test]
fn a_login_is_neither_shed_nor_overtaken() {
    let mut pool = crowded(1..=2);
    assert!(pool.request(ANN, Login, 3, ms(0)).is_err());
    assert_eq!(pool.tick(ms(50)), [(1, Order::Shed(Overload::Crowd))]);
    pool.end_commit(ANN.role);
    assert_eq!(admitted(&mut pool, ms(50)), Some(3));
}

#[test]
fn the_door_narrows_when_a_shed_client_walks_out_and_opens_when_the_queue_is_short() {
    let mut pool = crowded(1..=3);
    pool.tick(ms(50));
    assert_eq!(
        pool.role(ANN.role).queue.login_throttle.knock(ms(50)),
        Entry::Now,
        "shedding alone keeps nobody out"
    );

    pool.throttle_logins(ANN.role, ms(60));
    (1..=10).for_each(|step| drop(pool.tick(ms(500 * step))));
    let entries = [(); 11].map(|()| pool.role(ANN.role).queue.login_throttle.knock(ms(5_000)));
    assert_eq!(entries[9..], [Entry::After(ms(900)), Entry::RefusedAfter(ms(1_000))]);

    pool.end_commit(ANN.role);
    while admitted(&mut pool, ms(5_000)).is_some() {}
    pool.tick(ms(5_500));
    assert_eq!(pool.role(ANN.role).queue.login_throttle.knock(ms(6_000)), Entry::Now);
}

#[test]
fn logins_are_slowed_only_if_many_of_those_who_are_shed_hang_up() {
    let mut throttle = login_throttle::LoginThrottle::default();
    let mut is_narrow_after = |refusals| {
        for _ in 0..100 {
            throttle.count_refusals(refusals);
            throttle.count_walk_out(ms(0));
        }
        throttle.is_narrow(ms(0))
    };
    assert_eq!([100, 4, 3].map(&mut is_narrow_after), [false, false, true]);
}

#[test]
fn an_idle_transaction_is_evicted_only_for_someone_who_waits() {
    let mut pool = pool(3);
    start(&mut pool, 1, Activity::Executing, ms(0));
    start(&mut pool, 2, Activity::AwaitingClient, ms(1));
    start(&mut pool, 3, Activity::AwaitingClient, ms(2));
    assert_eq!(pool.tick(ms(9_000)), [(1, Order::Linger)]);
    assert!(pool.request(ANN, Transaction, 4, ms(9_000)).is_err());
    assert_eq!(pool.tick(ms(9_100)), [(3, Order::Evict)]);
    assert_eq!(pool.tick(ms(9_105)), [], "one waiter needs one victim");
}

/// Kiosks that each think within their transactions, and come straight back, share 43 backends for two minutes.
/// Returns how many sales were finished, and how many evicted.
fn kiosks(count: u32, think: Duration) -> (u32, u32) {
    let mut pool = Pool::new(PoolLimits { queue_spared: 512, ..pool(48).limits });
    let (mut asking, mut thinking) = (Vec::from_iter(0..count), BTreeMap::new());
    let (mut finished, mut evicted) = (0, 0);
    for now in (0..120_000).step_by(10).map(ms) {
        let mut think_on = |pool: &mut TestPool, client, lease| {
            pool.set_activity(lease, Activity::AwaitingClient, now);
            thinking.insert(client, (lease, now + think));
        };
        for client in asking.drain(..) {
            if let Ok(grant) = pool.request(ANN, Transaction, client, now) {
                think_on(&mut pool, client, grant.lease);
            }
        }
        while let Some((client, grant)) = pool.next_grant(now) {
            think_on(&mut pool, client, grant.lease);
        }
        asking.extend(pool.tick(now).iter().map(|it| it.0));
        evicted += asking.len() as u32;
        for (client, (lease, done_at)) in thinking.clone() {
            let is_evicted = asking.contains(&client);
            if is_evicted || now >= done_at {
                finished += u32::from(!is_evicted);
                asking.extend((!is_evicted).then_some(client));
                thinking.remove(&client);
                pool.release(lease, Some("backend"), now);
            }
        }
    }
    (finished, evicted)
}

#[test]
fn kiosks_that_think_for_a_few_seconds_all_finish_however_many_wait() {
    for think in [1_500, 3_000, 4_900].map(ms) {
        let (alone, _) = kiosks(43, think);
        assert_eq!(kiosks(300, think), (alone, 0));
    }
}

#[test]
fn half_of_the_backends_finish_sales_however_long_kiosks_think() {
    for think in [6_000, 12_000, 29_000].map(ms) {
        let ((alone, _), (crowded, _)) = (kiosks(43, think), kiosks(300, think));
        assert!(5 * crowded >= 2 * alone, "{crowded} of {alone} at {think:?}");
    }
}

#[test]
fn an_idle_holder_is_evicted_once_only_logins_and_lanes_have_got_in_for_five_seconds() {
    let mut pool = pool(18);
    start(&mut pool, 0, Activity::AwaitingClient, ms(0));
    for client in 1..16 {
        start(&mut pool, client, Activity::Executing, ms(60 * u64::from(client)));
        pool.tick(ms(60 * u64::from(client) + 50));
    }
    assert!(pool.request(ANN, Transaction, 16, ms(1_000)).is_err());
    let in_lane = User { enters_lane: true, ..ANN };
    for (user, purpose) in [(in_lane, Transaction), (ANN, Purpose::Prepare)] {
        assert!(pool.request(user, purpose, 17, ms(5_000)).is_err());
        let (client, grant) = pool.next_grant(ms(5_000)).expect("it passes the one that queues");
        assert_eq!(client, 17);
        if !user.enters_lane {
            pool.release(grant.lease, Some("spare"), ms(5_000));
        }
    }
    assert_eq!(pool.tick(ms(5_990)), []);
    assert_eq!(pool.tick(ms(6_000)), [(0, Order::Evict)]);
}

#[test]
fn one_that_has_yet_to_begin_gives_its_backend_up_after_a_second() {
    let mut pool = pool(2);
    start(&mut pool, 1, Activity::Standby, ms(0));
    start(&mut pool, 2, Activity::AwaitingClient, ms(0));
    assert!(pool.request(ANN, Transaction, 3, ms(0)).is_err());
    assert_eq!(pool.tick(ms(990)), []);
    assert_eq!(pool.tick(ms(1_000)), [(1, Order::Evict)]);
}

#[test]
fn a_lane_with_transactions_in_it_makes_way_only_if_it_is_silent_and_a_role_is_stuck() {
    let mut pool = pool(2);
    start(&mut pool, 1, Activity::SilentLane, ms(0));
    let lease = start(&mut pool, 2, Activity::AwaitingClient, ms(0));
    (3..=4).for_each(|client| assert!(pool.request(ANN, Transaction, client, ms(0)).is_err()));
    pool.release(lease, Some("backend"), ms(3_000));
    assert_eq!(admitted(&mut pool, ms(3_000)), Some(3));
    assert_eq!(pool.tick(ms(7_990)), [(3, Order::Linger)]);
    assert_eq!(pool.tick(ms(8_000)), [(1, Order::Evict)]);
}

#[test]
fn a_pool_full_of_long_statements_gives_up_its_youngest() {
    let mut pool = pool(2);
    start(&mut pool, 1, Activity::Executing, ms(0));
    start(&mut pool, 2, Activity::Executing, ms(1));
    pool.tick(ms(100));
    assert!(pool.request(ANN, Transaction, 3, ms(100)).is_err());
    assert_eq!(pool.tick(ms(5_000)), []);
    assert_eq!(pool.tick(ms(5_100)), [(2, Order::Evict)]);
}

#[test]
fn sessions_may_keep_half_of_the_pool() {
    let mut pool = pool(2);
    let leases = [1, 2].map(|client| start(&mut pool, client, Activity::Pinned, ms(0)));
    assert_eq!(leases.map(|lease| pool.pin(lease)), [true, false]);
    pool.release(leases[0], None, ms(1));
    assert!(pool.pin(leases[1]));
}

#[test]
fn a_pass_needs_no_backend_but_waits_for_a_long_lane_and_for_slow_commits() {
    let (mut pool, ann) = (pool(2), User { enters_lane: true, ..ANN });
    let granted = (0..).take_while(|&it| pool.request(ann, Transaction, it, ms(0)).is_ok()).count();
    assert_eq!((granted, pool.stats().backends), (32, 0));
    assert!(pool.request(User { enters_lane: true, ..BOB }, Transaction, 99, ms(0)).is_err());
    assert_eq!(admitted(&mut pool, ms(0)), Some(99), "another role has its share");
    (0..2).for_each(|_| pool.begin_commit(ANN.role));
    (0..2).for_each(|_| pool.return_pass(ANN.role, ms(1)));
    assert_eq!(admitted(&mut pool, ms(1)), None);
    pool.end_commit(ANN.role);
    assert_eq!(admitted(&mut pool, ms(1)), Some(32));
}

#[test]
fn a_lane_leaves_the_spare_backends_to_holders() {
    let mut pool = pool(48);
    let leases: Vec<_> =
        (0..43).map(|client| start(&mut pool, client, Activity::AwaitingClient, ms(0))).collect();
    assert!(pool.request(ANN, Regular, 100, ms(0)).is_err());
    (101..105).for_each(|lane| assert!(pool.request(ANN, Purpose::Lane, lane, ms(0)).is_err()));
    assert_eq!(admitted(&mut pool, ms(0)), None);
    for holder in 200..203 {
        assert!(pool.request(ANN, Purpose::Holder, holder, ms(0)).is_err());
        let (client, grant) = pool.next_grant(ms(0)).expect("three are spare");
        assert_eq!(client, holder);
        pool.set_activity(grant.lease, Activity::AwaitingClient, ms(0));
    }
    leases[..4].iter().for_each(|&lease| pool.release(lease, Some("freed"), ms(1)));
    assert_eq!([(); 2].map(|()| admitted(&mut pool, ms(1))), [Some(101), None]);
}
