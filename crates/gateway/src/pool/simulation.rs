//! One loop and its lane on one simulated core, whose clients sell in steps as fast as they are answered.

use std::collections::VecDeque;

use super::*;

const ANN: User = User { role: RoleId(1), key: 1, is_superuser: false, enters_lane: true };
const STATEMENTS: u32 = 5;
const TICK: Duration = Duration::from_millis(5);

/// What the core does next for a client.
#[derive(Clone, Copy)]
enum Step {
    Begin,
    Send(u32),
    Answer(u32),
    Refuse,
}

struct Core {
    pool: Pool<(), usize>,
    ready: VecDeque<(usize, Step)>,
    step_time: Duration,
    now: Duration,
    /// When each client began its sale. The first are regulars.
    began: Vec<Duration>,
    regulars: usize,
}

#[derive(Default)]
struct Tally {
    sales: usize,
    slowest_regular: Duration,
    refusals: usize,
    slowest_refusal: Duration,
}

impl Core {
    fn new(regulars: usize, others: usize, step_time: Duration) -> Self {
        let crate::Limits {
            backends_max,
            running_max,
            committing_max,
            queue_wait_max,
            queue_spared,
            ..
        } = crate::Limits::default();
        let limits =
            PoolLimits { backends_max, running_max, committing_max, queue_wait_max, queue_spared };
        let ready = (0..regulars + others).map(|client| (client, Step::Begin)).collect();
        let (now, began) = (Duration::ZERO, vec![Duration::ZERO; regulars + others]);
        Self { pool: Pool::new(limits), ready, step_time, now, began, regulars }
    }

    fn run(&mut self, seconds: u64) -> Tally {
        let (mut tally, end) = (Tally::default(), self.now + Duration::from_secs(seconds));
        while self.now < end {
            let shed = self.pool.tick(self.now);
            self.ready.extend(shed.into_iter().map(|(client, _)| (client, Step::Refuse)));
            let next_tick = self.now + TICK;
            while self.now < next_tick {
                while let Some((client, _)) = self.pool.next_grant(self.now) {
                    self.ready.push_back((client, Step::Send(1)));
                }
                self.now += self.step_time;
                if let Some((client, step)) = self.ready.pop_front() {
                    let next = self.take(client, step, &mut tally);
                    self.ready.extend(next.map(|step| (client, step)));
                }
            }
        }
        tally
    }

    fn take(&mut self, client: usize, step: Step, tally: &mut Tally) -> Option<Step> {
        let (now, is_regular) = (self.now, client < self.regulars);
        match step {
            Step::Begin => {
                self.began[client] = now;
                let purpose = if is_regular { Purpose::Regular } else { Purpose::Transaction };
                return self.pool.request(ANN, purpose, client, now).ok().map(|_| Step::Send(1));
            }
            Step::Send(number) => {
                self.pool.count_later_statements((number > 1).into(), now);
                return Some(Step::Answer(number));
            }
            Step::Answer(1) => self.pool.return_pass(ANN.role, now),
            Step::Answer(_) => self.pool.count_later_statements(-1, now),
            Step::Refuse => {
                tally.refusals += 1;
                tally.slowest_refusal = tally.slowest_refusal.max(now - self.began[client]);
                return Some(Step::Begin);
            }
        }
        if let Step::Answer(number @ ..STATEMENTS) = step {
            return Some(Step::Send(number + 1));
        }
        tally.sales += 1;
        if is_regular {
            tally.slowest_regular = tally.slowest_regular.max(now - self.began[client]);
        }
        Some(Step::Begin)
    }
}

#[test]
fn beside_a_crowd_the_core_sells_regulars_stay_quick_and_refusals_come_within_a_second() {
    let step_time = Duration::from_micros(40);
    let alone = Core::new(8, 0, step_time).run(1);
    let mut core = Core::new(8, 2_000, step_time);
    core.run(3);
    let crowded = core.run(1);
    // Each of the crowd is refused twice a second at most, and all other steps go into sales.
    assert!((1..=4_000).contains(&crowded.refusals), "{}", crowded.refusals);
    assert!(3 * crowded.sales >= 2 * alone.sales, "{} of {}", crowded.sales, alone.sales);
    assert!(crowded.slowest_regular <= Duration::from_millis(50), "{:?}", crowded.slowest_regular);
    assert!(crowded.slowest_refusal < Duration::from_secs(1));
}

#[test]
fn a_few_hundred_clients_on_a_slow_core_are_never_refused_and_keep_it_busy() {
    for (regulars, others) in [(500, 0), (0, 500), (250, 250)] {
        let tally = Core::new(regulars, others, Duration::from_millis(1)).run(110);
        assert_eq!(tally.refusals, 0);
        assert!(tally.sales > 9_800, "{} of 10,000", tally.sales);
    }
}
