//! One client: it serves buyers one at a time, retries conflicts at once, and fails over.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_postgres::Error;

use crate::railway::Railway;
use crate::selling::Selling;
use crate::stream::{Arrivals, Meter};
use crate::tally::USEFUL_LATENCY_MAX;
use crate::workload::{Till, Wish, Workload};

const TRIES_MAX: u32 = 100;

/// A member that leaves a try or a login unanswered for this long is taken for dead.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

/// A buyer whom no member would serve leaves after this long. It bounds the end of a run.
const PATIENCE: Duration = Duration::from_secs(15);

/// Keeps clients that no member wants from spinning.
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);

/// How often a client that failed over tries its own member again, and how long it waits there.
/// Without this, a member that came back would never have to show that it can serve.
const HOMING_PERIOD: Duration = Duration::from_secs(2);
const HOMING_TIME_MAX: Duration = Duration::from_millis(500);

pub struct Clerk<'a> {
    workload: Workload,
    railway: &'a Railway,
    meter: &'a Meter,
    home: usize,
    member: usize,
    till: Option<Till>,
    random: SmallRng,
    commits: u64,
}

enum Failure {
    Conflict,
    Deadlock,
    /// With the cause that the member gave.
    Shed(String),
    /// The member will not take this now, and did not commit it.
    Refused,
    /// The member is gone or silent, or cannot tell what became of the commit.
    LostContact,
    Unexpected(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let Some(answer) = error.as_db_error() else {
            let is_io = std::error::Error::source(&error).is_some_and(|e| e.is::<std::io::Error>());
            let is_lost = is_io || error.is_closed();
            return if is_lost { Self::LostContact } else { Self::Unexpected(error.to_string()) };
        };
        match answer.code().code() {
            "40001" => Self::Conflict,
            "40P01" => Self::Deadlock,
            "53000" | "53300" => {
                let message = answer.message();
                Self::Shed(message.split_once(": ").map_or(message, |it| it.1).to_owned())
            }
            "25006" | "57P01" | "57P03" => Self::Refused,
            "08000" | "08003" | "08006" | "08007" => Self::LostContact,
            code => Self::Unexpected(format!("{code} {}", answer.message())),
        }
    }
}

impl<'a> Clerk<'a> {
    pub fn new(workload: Workload, railway: &'a Railway, meter: &'a Meter, number: usize) -> Self {
        let member = number % railway.members.len();
        let random = SmallRng::from_rng(&mut rand::rng());
        Self { workload, railway, meter, home: member, member, till: None, random, commits: 0 }
    }

    /// Connects `lead` before the first arrival, and works until the last. The run began at `start`.
    pub async fn work(mut self, arrivals: &Arrivals, start: Instant, lead: Duration) {
        sleep_until((arrivals.period().start - lead).into()).await;
        if self.workload == Workload::Idle {
            return self.idle(arrivals, start).await;
        }
        // A failure here is met again, and counted, by the first buyer.
        let _ = timeout(ANSWER_TIME_MAX, self.connect()).await;
        let mut homing_at = Instant::now();
        while let Some(arrival) = arrivals.take(Instant::now()) {
            if arrivals.has_left(arrival) {
                let tally = &mut self.meter.0.lock().tally;
                tally.failed += 1;
                tally.record_latency(arrival.elapsed());
                continue;
            }
            if arrival > Instant::now() {
                sleep_until(arrival.into()).await;
            }
            self.serve(arrival, start).await;
            if self.member != self.home && homing_at < Instant::now() {
                self.go_home().await;
                homing_at =
                    Instant::now() + HOMING_PERIOD.mul_f64(self.random.random_range(0.5..1.5));
            }
        }
        self.meter.0.lock().commits_by_client.push(self.commits);
    }

    /// Logs in at its arrival, and then only checks that the connection lasts.
    async fn idle(mut self, arrivals: &Arrivals, start: Instant) {
        let Some(arrival) = arrivals.take(Instant::now()) else { return };
        sleep_until(arrival.into()).await;
        self.serve(arrival, start).await;
        sleep_until(arrivals.period().end.into()).await;
        if self.till.is_none_or(|till| till.is_closed()) {
            self.meter.0.lock().record_error("an idle connection was not kept".to_owned());
        }
    }

    async fn serve(&mut self, arrival: Instant, start: Instant) {
        let wish = Wish::draw(&mut self.random, self.railway);
        let taken_up = Instant::now();
        let mut tries = 1;
        let counted_from = loop {
            let time_max = ANSWER_TIME_MAX + self.workload.think_time(&wish);
            let outcome = timeout(time_max, self.attempt(&wish, start)).await;
            let committing = self.till.as_mut().and_then(|till| till.committing.take());
            match outcome.unwrap_or(Err(Failure::LostContact)) {
                Ok(counted_from) => {
                    self.railway.ledger.lock().acknowledged.add(committing.unwrap_or_default());
                    self.commits += 1;
                    let mut readings = self.meter.0.lock();
                    readings.record_commit(self.member, start);
                    readings.tally.useful += u64::from(arrival.elapsed() <= USEFUL_LATENCY_MAX);
                    break counted_from.unwrap_or(arrival);
                }
                // Inserts under an exclusion constraint can deadlock in PostgreSQL too.
                Err(Failure::Deadlock)
                    if !matches!(self.railway.options.workload, Selling::Legs) =>
                {
                    self.meter.0.lock().record_error("40P01 deadlock detected".to_owned());
                    tries += 1;
                }
                Err(Failure::Conflict | Failure::Deadlock) => {
                    self.meter.0.lock().tally.aborts += 1;
                    tries += 1;
                }
                Err(Failure::Shed(cause)) => {
                    return self.meter.0.lock().tally.record_shed(cause, taken_up.elapsed());
                }
                Err(Failure::LostContact) if let Some(effect) = committing => {
                    self.railway.ledger.lock().unknown.add(effect);
                    self.meter.0.lock().tally.unknown += 1;
                    self.fail_over().await;
                    break arrival;
                }
                Err(Failure::Refused | Failure::LostContact) => self.fail_over().await,
                Err(Failure::Unexpected(message)) => {
                    self.meter.0.lock().record_error(message);
                    self.fail_over().await;
                }
            }
            if tries > TRIES_MAX || taken_up.elapsed() > PATIENCE {
                self.meter.0.lock().tally.failed += 1;
                break arrival;
            }
        };
        let tally = &mut self.meter.0.lock().tally;
        tally.tries_max = tally.tries_max.max(tries.min(TRIES_MAX));
        tally.record_latency(counted_from.elapsed());
    }

    async fn attempt(&mut self, wish: &Wish, start: Instant) -> Result<Option<Instant>, Failure> {
        let (workload, railway) = (self.workload, self.railway);
        let till = self.connect().await?;
        let outcome = till.attempt(workload, wish, railway, start).await;
        if outcome.is_err() {
            // The first error is the news. A broken connection shows again at the next try.
            let _ = till.roll_back().await;
        }
        Ok(outcome?)
    }

    async fn connect(&mut self) -> Result<&mut Till, Error> {
        let till = match self.till.take() {
            Some(till) => till,
            None => self.open_till(self.member).await?,
        };
        Ok(self.till.insert(till))
    }

    async fn open_till(&self, member: usize) -> Result<Till, Error> {
        let is_synchronized = self.workload == Workload::SynchronizedEnquiry;
        let (client, task) = self.railway.connect_with_task(member, is_synchronized).await?;
        Ok(Till::new(client, task, self.railway.second_writer_commits()))
    }

    async fn go_home(&mut self) {
        if let Ok(Ok(till)) = timeout(HOMING_TIME_MAX, self.open_till(self.home)).await {
            (self.member, self.till) = (self.home, Some(till));
        }
    }

    /// Picks another member at random, so that one neighbour does not inherit all the clients.
    async fn fail_over(&mut self) {
        let members = self.railway.members.len();
        self.member = (self.member + self.random.random_range(1..members.max(2))) % members;
        if let Some(till) = self.till.take() {
            till.hang_up();
            self.meter.0.lock().tally.failovers += 1;
        } else {
            sleep(RECONNECT_PAUSE).await;
        }
    }
}
