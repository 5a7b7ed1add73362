//! The transactions, as an ordinary application would send them.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Error, Row, Statement};

use crate::railway::{Effect, Railway, SEATS_PER_SERVICE};

/// One buyer in ten wants one of the thousand seats on the two most popular services.
const POPULAR_SHARE: f64 = 0.1;
const POPULAR_SERVICES: i32 = 2;
const CUSTOMERS: i64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Sells a free seat or refunds a taken one: three rows in six round trips.
    Sale,
    /// One statement that increments the hot row.
    Hot,
    /// BEGIN, the hot row, a payment, COMMIT.
    HotInteractive,
    /// A sale and the hot row, in one function call.
    HotSale,
    /// Changes the supplement of all the popular seats.
    Reprice,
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

#[derive(Clone, Copy)]
enum Query {
    FindSeat,
    SetSeat,
    AddBooking,
    RefundBooking,
    AddPayment,
    CountSale,
    Sell,
    Reprice,
    WritePulse,
    ReadPulse,
}

impl Query {
    const COUNT: usize = Self::ReadPulse as usize + 1;

    fn sql(self) -> &'static str {
        match self {
            Self::FindSeat => {
                "SELECT booking, pence + supplement FROM seat JOIN fare USING (service, class)
                 WHERE service = $1 AND seat = $2"
            }
            // No check that the seat is still free: it is for the database to prevent a double sale.
            Self::SetSeat => "UPDATE seat SET booking = $3 WHERE service = $1 AND seat = $2",
            Self::AddBooking => "INSERT INTO booking VALUES ($1, $2, $3, $4, $5, false, $6, now())",
            Self::RefundBooking => {
                "UPDATE booking SET refunded = true WHERE id = $1 RETURNING pence"
            }
            Self::AddPayment => "INSERT INTO payment VALUES ($1, $2, $3, $4)",
            Self::CountSale => "UPDATE seat_map SET sold = sold + 1 WHERE service = 1",
            Self::Sell => "SELECT sell($1, $2, $3, $4, $5)",
            Self::Reprice => "UPDATE seat SET supplement = $1 WHERE service <= $2",
            Self::WritePulse => "UPDATE pulse SET micros = $1",
            Self::ReadPulse => "SELECT micros FROM pulse",
        }
    }
}

/// What one buyer wants. It stays the same when the transaction is tried again.
pub struct Wish {
    service: i32,
    seat: i32,
    customer: i64,
}

impl Wish {
    pub fn draw(random: &mut SmallRng, services: i32) -> Self {
        let among = if random.random_bool(POPULAR_SHARE) { POPULAR_SERVICES } else { services };
        Self {
            service: random.random_range(1..=among.min(services)),
            seat: random.random_range(1..=SEATS_PER_SERVICE),
            customer: random.random_range(1..=CUSTOMERS),
        }
    }

    fn passenger(&self) -> String {
        format!("Passenger {0:08} <{0:016x}@mail.tollgate.example>", self.customer)
    }
}

/// A connection with its prepared statements.
pub struct Till {
    client: Client,
    prepared: [Option<Statement>; Query::COUNT],
    /// Set once the current try has sent its commit.
    pub committing: Option<Effect>,
    is_in_block: bool,
}

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

impl Till {
    pub fn new(client: Client) -> Self {
        Self { client, prepared: Default::default(), committing: None, is_in_block: false }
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
            Workload::Sale => self.sale(wish, railway.new_id()).await?,
            Workload::Hot => {
                let effect = Effect { payment: None, increments_hot_row: true };
                self.autocommit(effect, Query::CountSale, &[]).await?;
            }
            Workload::HotInteractive => {
                self.begin().await?;
                self.execute(Query::CountSale, &[]).await?;
                let id = railway.new_id();
                self.pay(id, None, 0).await?;
                self.commit(Effect { payment: Some(id), increments_hot_row: true }).await?;
            }
            Workload::HotSale => {
                let (id, name) = (railway.new_id(), wish.passenger());
                let effect = Effect { payment: Some(id), increments_hot_row: true };
                let call: Parameters = &[&id, &wish.service, &wish.seat, &wish.customer, &name];
                self.autocommit(effect, Query::Sell, call).await?;
            }
            Workload::Reprice => {
                self.begin().await?;
                self.execute(Query::Reprice, &[&wish.seat, &POPULAR_SERVICES]).await?;
                self.commit(Effect::default()).await?;
            }
            Workload::Enquiry | Workload::SynchronizedEnquiry => {
                self.row(Query::FindSeat, &[&wish.service, &wish.seat]).await?;
            }
            Workload::Pulse => {
                let micros = start.elapsed().as_micros() as i64;
                self.autocommit(Effect::default(), Query::WritePulse, &[&micros]).await?;
            }
            Workload::Staleness => {
                let micros: i64 = self.row(Query::ReadPulse, &[]).await?.get(0);
                return Ok(Some(start + Duration::from_micros(micros as u64)));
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

    async fn sale(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        let Wish { service, seat, customer } = wish;
        self.begin().await?;
        let found = self.row(Query::FindSeat, &[service, seat]).await?;
        if let Some(booking) = found.get::<_, Option<i64>>(0) {
            self.execute(Query::SetSeat, &[service, seat, &None::<i64>]).await?;
            let paid: i32 = self.row(Query::RefundBooking, &[&booking]).await?.get(0);
            self.pay(id, Some(booking), -paid).await?;
        } else {
            let (pence, name): (i32, _) = (found.get(1), wish.passenger());
            self.execute(Query::SetSeat, &[service, seat, &id]).await?;
            self.execute(Query::AddBooking, &[&id, service, seat, customer, &pence, &name]).await?;
            self.pay(id, Some(id), pence).await?;
        }
        self.commit(Effect { payment: Some(id), increments_hot_row: false }).await
    }

    async fn pay(&mut self, id: i64, booking: Option<i64>, pence: i32) -> Result<(), Error> {
        let reference = format!("PAY-{id:016x}-{:08x}", rand::random::<u32>());
        self.execute(Query::AddPayment, &[&id, &booking, &pence, &reference]).await
    }

    async fn begin(&mut self) -> Result<(), Error> {
        self.is_in_block = true;
        self.client.batch_execute("BEGIN").await
    }

    async fn commit(&mut self, effect: Effect) -> Result<(), Error> {
        (self.committing, self.is_in_block) = (Some(effect), false);
        self.client.batch_execute("COMMIT").await
    }

    async fn autocommit(
        &mut self,
        effect: Effect,
        query: Query,
        parameters: Parameters<'_>,
    ) -> Result<(), Error> {
        self.prepare(query).await?;
        self.committing = Some(effect);
        self.execute(query, parameters).await
    }

    async fn execute(&mut self, query: Query, parameters: Parameters<'_>) -> Result<(), Error> {
        let statement = self.prepare(query).await?;
        self.client.execute(&statement, parameters).await.map(drop)
    }

    async fn row(&mut self, query: Query, parameters: Parameters<'_>) -> Result<Row, Error> {
        let statement = self.prepare(query).await?;
        self.client.query_one(&statement, parameters).await
    }

    async fn prepare(&mut self, query: Query) -> Result<Statement, Error> {
        Ok(match &mut self.prepared[query as usize] {
            Some(statement) => statement.clone(),
            empty => empty.insert(self.client.prepare(query.sql()).await?).clone(),
        })
    }

    pub fn is_closed(&self) -> bool {
        self.client.is_closed()
    }
}
