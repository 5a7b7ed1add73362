//! The transactions, as an ordinary application would send them.

use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::task::AbortHandle;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Error, Row, Statement};

use crate::railway::{Effect, Railway, SEATS_PER_SERVICE};
use crate::season::Season;

/// One buyer in ten wants one of the thousand seats on the two most popular services.
const POPULAR_SHARE: f64 = 0.1;
pub const POPULAR_SERVICES: i32 = 2;
const CUSTOMERS: i64 = 10_000_000;

/// In a long haul, half of the other buyers want the first eighth of the services, and a fifth of
/// them the last half.
const UNEVENNESS: i32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Sells or refunds, in the way that was chosen for the run.
    Sale,
    /// One statement that increments the hot row.
    Hot,
    /// BEGIN, the hot row, a payment, COMMIT.
    HotInteractive,
    /// A sale and the hot row, in one function call.
    HotSale,
    /// A sale on the last service and then the hot row, step by step. It begins as any other sale does.
    HotTrain,
    /// A sale that waits for the buyer's card before its COMMIT.
    Kiosk,
    /// Changes the supplement of all the popular seats.
    Reprice,
    /// Deletes a batch of old bookings.
    Deletion,
    /// Asks whether a seat is free, and its price.
    Enquiry,
    SynchronizedEnquiry,
    /// Writes the time, for `Staleness` to read.
    Pulse,
    /// Its latency is the age of the pulse that it sees.
    Staleness,
    /// Logs in, and no more.
    Idle,
}

impl Workload {
    /// How long the client pauses within its transaction.
    pub fn think_time(self, wish: &Wish) -> Duration {
        match self {
            Self::Kiosk => Duration::from_millis(1_000 + wish.customer as u64 % 2_000),
            _ => Duration::ZERO,
        }
    }
}

const FIND_SEAT: &str = "
    SELECT booking, pence + supplement FROM seat JOIN fare USING (service, class)
    WHERE service = $1 AND seat = $2";
/// At READ COMMITTED, nothing else would keep two buyers apart.
const FIND_AND_LOCK_SEAT: &str = "
    SELECT booking, pence + supplement FROM seat JOIN fare USING (service, class)
    WHERE service = $1 AND seat = $2 FOR NO KEY UPDATE OF seat";
/// No check that the seat is still free: it is for the database to prevent a double sale.
pub const SET_SEAT: &str = "UPDATE seat SET booking = $3 WHERE service = $1 AND seat = $2";
pub const ADD_BOOKING: &str = "INSERT INTO booking VALUES ($1, $2, $3, $4, $5, false, $6, now())";
const REFUND_BOOKING: &str = "UPDATE booking SET refunded = true WHERE id = $1 RETURNING pence";
const ADD_PAYMENT: &str = "INSERT INTO payment VALUES ($1, $2, $3, $4)";
const ADD_REFUND: &str = "INSERT INTO payment SELECT $1, id, -pence, $3 FROM booking WHERE id = $2";
const COUNT_SALE: &str = "UPDATE seat_map SET sold = sold + 1 WHERE service = 1";
const SELL: &str = "SELECT sell($1, $2, $3, $4, $5)";
const REPRICE: &str = "UPDATE seat SET supplement = $1 WHERE service <= $2";
const WRITE_PULSE: &str = "UPDATE pulse SET micros = $1";
const READ_PULSE: &str = "SELECT micros FROM pulse";

/// What one buyer wants. It stays the same when the transaction is tried again.
pub struct Wish {
    pub service: i32,
    pub seat: i32,
    pub customer: i64,
}

impl Wish {
    /// Draws a wish for one of the seats that this driver sells.
    pub fn draw(random: &mut SmallRng, railway: &Railway) -> Self {
        if let Some(season) = railway.season() {
            return Self::draw_in(season, random);
        }
        loop {
            let wish = Self::draw_any(random, railway);
            if railway.history.as_ref().is_none_or(|it| it.has_seat(wish.service, wish.seat)) {
                return wish;
            }
        }
    }

    /// All drivers' buyers join one crowd, since no driver deletes what another has sold.
    fn draw_in(season: &Season, random: &mut SmallRng) -> Self {
        let (service, seat) = if random.random_bool(POPULAR_SHARE) {
            (random.random_range(1..=POPULAR_SERVICES), random.random_range(1..=SEATS_PER_SERVICE))
        } else {
            season.draw(random)
        };
        Self { service, seat, customer: random.random_range(1..=CUSTOMERS) }
    }

    fn draw_any(random: &mut SmallRng, railway: &Railway) -> Self {
        let services = railway.services;
        let among = if random.random_bool(POPULAR_SHARE) { POPULAR_SERVICES } else { services };
        let place =
            random.random::<f64>().powi(if railway.history.is_some() { UNEVENNESS } else { 1 });
        Self {
            service: 1 + (place * f64::from(among.min(services))) as i32,
            seat: random.random_range(1..=SEATS_PER_SERVICE),
            customer: random.random_range(1..=CUSTOMERS),
        }
    }

    /// The same wish, for one of the first few services.
    pub fn among(&self, services: i32) -> Self {
        Self { service: 1 + (self.service - 1) % services, ..*self }
    }

    pub fn passenger(&self) -> String {
        format!("Passenger {0:08} <{0:016x}@mail.tollgate.example>", self.customer)
    }
}

/// A connection with its prepared statements.
pub struct Till {
    pub client: Client,
    task: AbortHandle,
    prepared: Vec<(&'static str, Statement)>,
    find_seat: &'static str,
    /// Set once the current try has sent its commit.
    pub committing: Option<Effect>,
    is_in_block: bool,
}

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

impl Till {
    pub fn new(client: Client, task: AbortHandle, second_writer_commits: bool) -> Self {
        let find_seat = if second_writer_commits { FIND_AND_LOCK_SEAT } else { FIND_SEAT };
        Self { client, task, prepared: Vec::new(), find_seat, committing: None, is_in_block: false }
    }

    /// Makes one try. Returns the time that latency counts from, if that is not the arrival.
    pub async fn attempt(
        &mut self,
        workload: Workload,
        wish: &Wish,
        railway: &Railway,
        start: Instant,
    ) -> Result<Option<Instant>, Error> {
        self.committing = None;
        match workload {
            Workload::Sale => self.sell(railway.options.workload, wish, railway.new_id()).await?,
            Workload::Hot => {
                let effect = Effect { payment: None, increments_hot_row: true };
                self.autocommit(effect, COUNT_SALE, &[]).await?;
            }
            Workload::HotInteractive => {
                self.begin().await?;
                self.execute(COUNT_SALE, &[]).await?;
                let id = railway.new_id();
                self.pay(id, None, 0).await?;
                self.commit(Effect { payment: Some(id), increments_hot_row: true }).await?;
            }
            Workload::HotSale => {
                let (id, name) = (railway.new_id(), wish.passenger());
                let effect = Effect { payment: Some(id), increments_hot_row: true };
                let call: Parameters = &[&id, &wish.service, &wish.seat, &wish.customer, &name];
                self.autocommit(effect, SELL, call).await?;
            }
            Workload::HotTrain => {
                let id = railway.new_id();
                self.begin().await?;
                self.sell_seat(&Wish { service: railway.services, ..*wish }, id).await?;
                self.execute(COUNT_SALE, &[]).await?;
                self.commit(Effect { payment: Some(id), increments_hot_row: true }).await?;
            }
            Workload::Kiosk => {
                let service = 1 + (wish.customer % i64::from(railway.services)) as i32;
                let id = railway.new_id();
                self.begin().await?;
                self.sell_seat(&Wish { service, ..*wish }, id).await?;
                tokio::time::sleep(workload.think_time(wish)).await;
                self.commit(Effect { payment: Some(id), increments_hot_row: false }).await?;
            }
            Workload::Reprice => {
                self.begin().await?;
                self.execute(REPRICE, &[&wish.seat, &POPULAR_SERVICES]).await?;
                self.commit(Effect::default()).await?;
            }
            Workload::Enquiry | Workload::SynchronizedEnquiry => {
                self.row(FIND_SEAT, &[&wish.service, &wish.seat]).await?;
            }
            Workload::Pulse => {
                let micros = start.elapsed().as_micros() as i64;
                self.autocommit(Effect::default(), WRITE_PULSE, &[&micros]).await?;
            }
            Workload::Staleness => {
                let micros: i64 = self.row(READ_PULSE, &[]).await?.get(0);
                return Ok(Some(start + Duration::from_micros(micros as u64)));
            }
            Workload::Deletion => {
                let history = railway.history.as_ref().expect("its scenario loads one");
                history.delete_oldest(self, railway.newest_id()).await?;
            }
            Workload::Idle => {}
        }
        Ok(None)
    }

    /// Ends the transaction block that a failed try left open, if it did.
    pub async fn roll_back(&mut self) -> Result<(), Error> {
        if std::mem::take(&mut self.is_in_block) {
            self.client.batch_execute("ROLLBACK").await?;
        }
        Ok(())
    }

    /// Sells the seat if it is free, and otherwise refunds it. Returns the payment's amount.
    pub async fn sell_seat(&mut self, wish: &Wish, id: i64) -> Result<i32, Error> {
        let Wish { service, seat, customer } = wish;
        let found = self.row(self.find_seat, &[service, seat]).await?;
        if let Some(booking) = found.get(0) {
            return self.refund_seat(*service, *seat, booking, id).await;
        }
        let (pence, name): (i32, _) = (found.get(1), wish.passenger());
        self.execute(SET_SEAT, &[service, seat, &id]).await?;
        self.execute(ADD_BOOKING, &[&id, service, seat, customer, &pence, &name]).await?;
        self.pay(id, Some(id), pence).await.map(|()| pence)
    }

    pub async fn refund_seat(
        &mut self,
        service: i32,
        seat: i32,
        booking: i64,
        id: i64,
    ) -> Result<i32, Error> {
        self.execute(SET_SEAT, &[&service, &seat, &None::<i64>]).await?;
        let paid: i32 = self.row(REFUND_BOOKING, &[&booking]).await?.get(0);
        self.pay(id, Some(booking), -paid).await.map(|()| -paid)
    }

    /// Sends BEGIN with the read, and the writes with COMMIT. The driver sends a request when its
    /// future is first polled, so those that are joined leave together, and in order.
    pub async fn sell_in_two_round_trips(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        let Wish { service, seat, customer } = wish;
        let (find, place): (_, Parameters) =
            (self.prepare(self.find_seat).await?, &[service, seat]);
        self.is_in_block = true;
        let (begun, found) =
            join(self.client.batch_execute("BEGIN"), self.client.query_one(&find, place)).await;
        let found = begun.and(found)?;
        let (booking, pence): (Option<i64>, i32) = (found.get(0), found.get(1));
        let (name, reference) = (wish.passenger(), reference(id));
        let writes: [(_, Parameters); 3] = match &booking {
            Some(booking) => [
                (SET_SEAT, &[service, seat, &None::<i64>]),
                (REFUND_BOOKING, &[booking]),
                (ADD_REFUND, &[&id, booking, &reference]),
            ],
            None => [
                (SET_SEAT, &[service, seat, &id]),
                (ADD_BOOKING, &[&id, service, seat, customer, &pence, &name]),
                (ADD_PAYMENT, &[&id, &id, &pence, &reference]),
            ],
        };
        let mut prepared = Vec::new();
        for (sql, parameters) in writes {
            prepared.push((self.prepare(sql).await?, parameters));
        }
        let effect = Effect { payment: Some(id), increments_hot_row: false };
        (self.committing, self.is_in_block) = (Some(effect), false);
        let writes = prepared.iter().map(|(it, parameters)| self.client.execute(it, parameters));
        let (written, ended) = join(join_all(writes), self.client.batch_execute("COMMIT")).await;
        // After an error, COMMIT rolls back and reports no error of its own.
        written.into_iter().try_for_each(|it| it.map(drop)).and(ended)
    }

    pub async fn pay(&mut self, id: i64, booking: Option<i64>, pence: i32) -> Result<(), Error> {
        self.execute(ADD_PAYMENT, &[&id, &booking, &pence, &reference(id)]).await
    }

    pub async fn begin(&mut self) -> Result<(), Error> {
        self.is_in_block = true;
        self.client.batch_execute("BEGIN").await
    }

    pub async fn commit(&mut self, effect: Effect) -> Result<(), Error> {
        (self.committing, self.is_in_block) = (Some(effect), false);
        self.client.batch_execute("COMMIT").await
    }

    async fn autocommit(
        &mut self,
        effect: Effect,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<(), Error> {
        self.prepare(sql).await?;
        self.committing = Some(effect);
        self.execute(sql, parameters).await
    }

    pub async fn execute(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<(), Error> {
        let statement = self.prepare(sql).await?;
        self.client.execute(&statement, parameters).await.map(drop)
    }

    async fn row(&mut self, sql: &'static str, parameters: Parameters<'_>) -> Result<Row, Error> {
        let statement = self.prepare(sql).await?;
        self.client.query_one(&statement, parameters).await
    }

    pub async fn optional_row(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<Option<Row>, Error> {
        let statement = self.prepare(sql).await?;
        self.client.query_opt(&statement, parameters).await
    }

    /// Returns the first column of each row.
    pub async fn ids(
        &mut self,
        sql: &'static str,
        parameters: Parameters<'_>,
    ) -> Result<Vec<i64>, Error> {
        let statement = self.prepare(sql).await?;
        Ok(self.client.query(&statement, parameters).await?.iter().map(|row| row.get(0)).collect())
    }

    async fn prepare(&mut self, sql: &'static str) -> Result<Statement, Error> {
        if let Some((_, statement)) = self.prepared.iter().find(|(known, _)| *known == sql) {
            return Ok(statement.clone());
        }
        let statement = self.client.prepare(sql).await?;
        self.prepared.push((sql, statement.clone()));
        Ok(statement)
    }

    /// Closes the socket, although an answer may still be due.
    pub fn hang_up(self) {
        self.task.abort();
    }

    pub fn is_closed(&self) -> bool {
        self.client.is_closed()
    }
}

pub fn reference(payment: i64) -> String {
    format!("PAY-{payment:016x}-{:08x}", rand::random::<u32>())
}
