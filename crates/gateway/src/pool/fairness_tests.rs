//! What one role can and cannot do to another, on a pool without sockets or a clock.

use super::Purpose::Transaction;
use super::*;

type TestPool = Pool<(), u32>;

const SELLER: User = user(0);
const HOG: User = user(1);
const OPERATOR: User = User { is_superuser: true, ..user(1_000) };

/// The number of the seller's client.
const SALE: u32 = 1_000_000;

const fn user(number: u64) -> User {
    User { role: RoleId(number), key: number, is_superuser: false, enters_lane: false }
}

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn pool() -> TestPool {
    Pool::new(PoolLimits {
        backends_max: 48,
        running_max: 4,
        committing_max: 64,
        queue_wait_max: ms(500),
        queue_spared: 256,
    })
}

/// Starts a transaction at time zero if it is admitted, and otherwise leaves it in the queue.
fn start(pool: &mut TestPool, user: User, client: u32, activity: Activity) -> Option<LeaseId> {
    let _ = pool.request(user, Transaction, client, ms(0)).map(|grant| {
        pool.set_activity(grant.lease, activity, ms(0));
    });
    while let Some((_, grant)) = pool.next_grant(ms(0)) {
        pool.set_activity(grant.lease, activity, ms(0));
    }
    pool.leases.iter().find(|(_, lease)| lease.client == client).map(|(key, _)| LeaseId(key))
}

/// Opens transactions until one must queue.
fn fill(pool: &mut TestPool, user_of: impl Fn(u32) -> User) -> Vec<LeaseId> {
    (0..)
        .map_while(|client| start(pool, user_of(client), client, Activity::AwaitingClient))
        .collect()
}

#[test]
fn one_role_gets_nearly_all_backends_and_the_next_need_not_wait() {
    let mut pool = pool();
    // A role that changes its own settings gets other backends, and the same share.
    assert_eq!(fill(&mut pool, |client| User { key: client.into(), ..HOG }).len(), 43);
    assert!(start(&mut pool, SELLER, SALE, Activity::Executing).is_some());
}

#[test]
fn a_backend_counts_against_its_role_until_it_has_exited() {
    let mut pool = pool();
    let leases = fill(&mut pool, |_| HOG);
    pool.begin_exit(HOG.role);
    pool.release(leases[0], None, ms(1));
    assert!(pool.next_grant(ms(60_000)).is_none());
    pool.end_exit(HOG.role);
    assert!(pool.next_grant(ms(60_000)).is_some());
}

#[test]
fn an_abandoned_backend_that_does_not_roll_back_is_terminated_and_never_lent_again() {
    let mut pool = pool();
    let lease = start(&mut pool, HOG, 1, Activity::Abandoned).unwrap();
    assert_eq!(pool.tick(ms(399)), [(1, Order::Linger)]);
    assert!(pool.is_busy());
    assert_eq!(pool.tick(ms(400)), [(1, Order::Terminate)]);
    pool.release(lease, Some(()), ms(401));
    assert_eq!((pool.stats().idle, pool.take_retired().len()), (0, 1));
}

/// Runs hogs that never end a transaction, ignore cancels and come straight back, against a seller
/// that wants `sellers` backends at a time. Returns the longest wait of a sale after the first second.
fn longest_sale_wait(hog_roles: u32, sellers: u32) -> Duration {
    let mut pool = pool();
    let hog = |client: u32| user(1 + u64::from(client % hog_roles));
    let mut asking: Vec<u32> = (0..200).collect();
    let (mut leases, mut asked_at) = (FxHashMap::default(), FxHashMap::default());
    let mut longest = Duration::ZERO;
    for now in (0..10_000).step_by(5).map(ms) {
        asking.extend((SALE..SALE + sellers).filter(|_| now == ms(1_000)));
        let mut granted = Vec::new();
        for client in asking.drain(..) {
            let user = if client >= SALE { SELLER } else { hog(client) };
            asked_at.insert(client, now);
            granted.extend(pool.request(user, Transaction, client, now).map(|it| (client, it)));
        }
        granted.extend(std::iter::from_fn(|| pool.next_grant(now)));
        for (client, grant) in granted {
            asked_at.remove(&client);
            pool.set_activity(grant.lease, Activity::Executing, now);
            leases.insert(client, grant.lease);
        }
        let waits = asked_at.iter().filter(|it| *it.0 >= SALE).map(|(_, &at)| now - at);
        longest = waits.fold(longest, Duration::max);

        let terminated = pool.tick(now).into_iter().filter(|it| it.1 == Order::Terminate);
        let sold: Vec<_> = leases.keys().copied().filter(|&client| client >= SALE).collect();
        for client in terminated.map(|(client, _)| client).chain(sold) {
            pool.release(leases.remove(&client).unwrap(), (client >= SALE).then_some(()), now);
            asking.push(client);
        }
        pool.take_retired().iter().for_each(|retired| pool.end_exit(retired.role));
    }
    longest
}

#[test]
fn a_seller_never_waits_a_second_while_a_few_roles_hog_the_pool() {
    for hog_roles in [1, 2, 5] {
        for sellers in [1, 30] {
            let wait = longest_sale_wait(hog_roles, sellers);
            assert!(wait < ms(900), "{wait:?} for {sellers} sellers among {hog_roles} roles");
        }
    }
}

#[test]
fn a_hog_that_wants_more_evicts_nobody_but_itself() {
    let mut pool = pool();
    start(&mut pool, SELLER, SALE, Activity::AwaitingClient).unwrap();
    fill(&mut pool, |_| HOG);
    let orders: Vec<_> = (0..20_000).step_by(5).flat_map(|now| pool.tick(ms(now))).collect();
    assert!(!orders.is_empty() && orders.iter().all(|&(client, _)| client != SALE), "{orders:?}");
}

#[test]
fn one_roles_crowd_gets_no_other_role_shed_or_throttled() {
    let mut pool = pool();
    (0..64).for_each(|_| [HOG, SELLER].iter().for_each(|it| pool.begin_commit(it.role)));
    assert!(start(&mut pool, SELLER, SALE, Activity::Executing).is_none());
    (0..1_000).for_each(|client| assert!(pool.request(HOG, Transaction, client, ms(1)).is_err()));
    let shed = pool.tick(ms(600));
    assert!(shed.len() == 744 && shed.iter().all(|&(client, _)| client != SALE));
    pool.throttle_logins(HOG.role, ms(600));
    assert_eq!(pool.login_entry(HOG.role, ms(600)), Entry::Now, "one walk-out is not many");
    shed.iter().for_each(|_| pool.throttle_logins(HOG.role, ms(600)));
    assert_ne!(pool.login_entry(HOG.role, ms(600)), Entry::Now);
    assert_eq!(pool.login_entry(SELLER.role, ms(600)), Entry::Now);
}

#[test]
fn commits_running_statements_and_pins_of_one_role_leave_room_for_another() {
    let mut pool = pool();
    let leases = fill(&mut pool, |_| HOG);
    assert_eq!(leases.iter().filter(|&&lease| pool.pin(lease)).count(), 22);
    leases.iter().for_each(|&lease| pool.set_activity(lease, Activity::Executing, ms(0)));
    (0..100).for_each(|_| pool.begin_commit(HOG.role));
    let sale = start(&mut pool, SELLER, SALE, Activity::Executing).unwrap();
    assert!(pool.pin(sale));
}

#[test]
fn a_superuser_gets_two_backends_beyond_a_full_pool() {
    let mut pool = pool();
    assert_eq!(fill(&mut pool, |client| user(client.into())).len(), 48);
    let admitted = [100, 101, 102].map(|it| start(&mut pool, OPERATOR, it, Activity::Executing));
    assert_eq!(admitted.map(|lease| lease.is_some()), [true, true, false]);

    // It keeps them, although it has more than anyone else.
    assert!(start(&mut pool, user(99), SALE, Activity::Executing).is_none());
    let evicted = pool.tick(ms(300)).into_iter().filter(|&(_, order)| order == Order::Evict);
    assert!(evicted.map(|(client, _)| client).all(|client| client < 48));
}

#[test]
fn all_but_the_oldest_lock_waiters_make_way_once_their_role_is_short() {
    let mut pool = pool();
    let leases = fill(&mut pool, |_| SELLER);
    for (order, &lease) in (0..).zip(&leases) {
        pool.set_activity(lease, Activity::Executing, ms(order));
    }
    assert!(!pool.suspects_lock_waits());
    pool.tick(ms(99));
    assert!(pool.suspects_lock_waits());
    let awaited = |&client: &u32| (client % 2 == 0).then_some("table");
    let displaced = pool.displace_lock_waiters(awaited, ms(39), ms(99));
    assert!(displaced.iter().map(|it| it.client).eq((24..40).step_by(2)), "{displaced:?}");

    // Those that come next are let in all at once, since they will probably wait too.
    (44..60).for_each(|client| assert!(pool.request(SELLER, Transaction, client, ms(99)).is_err()));
    displaced.iter().for_each(|it| pool.release(leases[it.client as usize], Some(()), ms(100)));
    assert_eq!(std::iter::from_fn(|| pool.next_grant(ms(100))).count(), 8);
}
