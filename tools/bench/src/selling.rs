//! The ways to sell, each with its tables, its transaction and its audit.
//!
//! All but the first three are contended, and are written as for PostgreSQL at READ COMMITTED. Each
//! also takes tickets back, so that it can run for ever.

use clap::ValueEnum;
use tokio_postgres::Error;

use crate::orm;
use crate::railway::Effect;
use crate::workload::{ADD_BOOKING, POPULAR_SERVICES, SET_SEAT, Till, Wish};

/// The services that all buyers want, where the contention is for a service and not for a seat.
const RUSH_SERVICES: i32 = 10;
const ACCOUNTS: i64 = 10;
const STATIONS: i64 = 9;
const TICKET_PENCE: i32 = 4500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Selling {
    /// A chosen seat, in six round trips
    Seat,
    /// The same sale, in two round trips
    TwoRoundTrips,
    /// The same sale as an ORM sends it, with generated keys, foreign keys and unnamed statements
    Orm,
    /// The first free seat of one of ten services, found with SKIP LOCKED
    FirstFree,
    /// Some legs of one of a thousand seats, under an exclusion constraint
    Legs,
    /// A chosen seat, paid into one of ten accounts
    Accounts,
    /// A place in one of ten quotas, each a counter with a limit
    Quota,
    /// One of a thousand seats, which only an advisory lock protects
    Advisory,
}

/// What must hold, and a query that counts the violations.
pub type Check = (&'static str, &'static str);

const SEATS_SOLD_ONCE: Check = (
    "no seat is sold twice",
    "SELECT count(*) FROM
     (SELECT FROM booking WHERE NOT refunded GROUP BY service, seat HAVING count(*) > 1) twice",
);
const SEATS_AGREE: Check = (
    "seats and bookings agree",
    "SELECT count(*) FROM (SELECT * FROM seat WHERE booking IS NOT NULL) s
     FULL JOIN (SELECT * FROM booking WHERE NOT refunded) b
         ON (b.id, b.service, b.seat) = (s.booking, s.service, s.seat)
     WHERE b.id IS NULL OR s.booking IS NULL",
);
const BOOKINGS_PAID: Check = (
    "every booking is paid exactly once",
    "SELECT count(*) FROM booking b
     FULL JOIN (SELECT booking, sum(pence) paid FROM payment WHERE booking IS NOT NULL GROUP BY 1) p
         ON p.booking = b.id
     WHERE b.id IS NULL OR paid IS DISTINCT FROM CASE WHEN refunded THEN 0 ELSE b.pence END",
);
const TICKETS_PAID: Check = (
    "every ticket is paid exactly once",
    "SELECT count(*) FROM ticket t
     FULL JOIN (SELECT booking, sum(pence) paid FROM payment WHERE booking IS NOT NULL GROUP BY 1) p
         ON p.booking = t.id
     WHERE paid IS DISTINCT FROM coalesce(t.pence, 0)",
);
const TICKETS_AGREE: Check = (
    "tickets and bookings agree",
    "SELECT count(*) FROM ticket t FULL JOIN (SELECT * FROM booking WHERE NOT refunded) b
         ON (b.id, b.service, b.seat) = (t.booking, t.service, t.seat)
     WHERE b.id IS NULL OR t.booking IS NULL",
);
const LEGS_SOLD_ONCE: Check = (
    "no leg of a seat is sold twice",
    "SELECT count(*) FROM (
         SELECT FROM ticket, generate_series(lower(legs), upper(legs) - 1) leg
         GROUP BY service, seat, leg HAVING count(*) > 1) twice",
);
const ACCOUNTS_BALANCE: Check = (
    "every account holds the sum of its postings",
    "SELECT count(*) FROM account
     LEFT JOIN (SELECT account AS id, sum(pence) FROM posting GROUP BY 1) posted USING (id)
     WHERE balance <> coalesce(sum, 0)",
);
const PAYMENTS_POSTED: Check = (
    "every payment is posted to one account",
    "SELECT count(*) FROM (SELECT * FROM payment WHERE booking IS NOT NULL) p
     FULL JOIN posting ON posting.payment = p.id WHERE p.pence IS DISTINCT FROM posting.pence",
);
const QUOTAS_COUNT: Check = (
    "every quota counts its tickets",
    "SELECT count(*) FROM quota q WHERE sold <> (SELECT count(*) FROM ticket WHERE service = q.service)",
);
const QUOTAS_HOLD: Check = (
    "no quota was ever exceeded",
    "SELECT count(*) FROM quota WHERE greatest(sold, peak) > places",
);

const TICKETS: &str = "
    CREATE TABLE ticket (
        id bigint PRIMARY KEY, service int NOT NULL, seat int NOT NULL, legs int4range NOT NULL,
        pence int NOT NULL, passenger text NOT NULL);";

impl Selling {
    /// Creates what it needs beside the tables of `schema.sql`.
    pub fn schema(self) -> String {
        match self {
            Self::Seat | Self::TwoRoundTrips | Self::FirstFree => String::new(),
            Self::Orm => orm::SCHEMA.into(),
            Self::Legs => format!(
                "{TICKETS} CREATE EXTENSION IF NOT EXISTS btree_gist;
                 ALTER TABLE ticket ADD EXCLUDE USING gist (service WITH =, seat WITH =, legs WITH &&)"
            ),
            Self::Accounts => format!(
                "CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL);
                 INSERT INTO account SELECT id, 0 FROM generate_series(0, {ACCOUNTS} - 1) id;
                 CREATE TABLE posting (payment bigint PRIMARY KEY, account bigint NOT NULL, pence int NOT NULL)"
            ),
            Self::Quota => format!(
                "{TICKETS} CREATE INDEX ON ticket (service, id);
                 CREATE TABLE quota (service int PRIMARY KEY, places int NOT NULL, sold int NOT NULL, peak int NOT NULL);
                 INSERT INTO quota SELECT service, 10, 0, 0 FROM generate_series(1, {RUSH_SERVICES}) service"
            ),
            Self::Advisory => format!("{TICKETS} CREATE INDEX ON ticket (service, seat)"),
        }
    }

    /// The tables that [`Self::schema`] creates.
    pub fn tables(self) -> &'static [&'static str] {
        match self {
            Self::Seat | Self::TwoRoundTrips | Self::FirstFree => &[],
            Self::Orm | Self::Legs | Self::Advisory => &["ticket"],
            Self::Accounts => &["account", "posting"],
            Self::Quota => &["ticket", "quota"],
        }
    }

    pub fn checks(self) -> Vec<Check> {
        let of_seats = vec![SEATS_SOLD_ONCE, SEATS_AGREE, BOOKINGS_PAID];
        match self {
            Self::Seat | Self::TwoRoundTrips | Self::FirstFree => of_seats,
            Self::Orm => [of_seats, vec![TICKETS_AGREE]].concat(),
            Self::Accounts => [of_seats, vec![ACCOUNTS_BALANCE, PAYMENTS_POSTED]].concat(),
            Self::Legs | Self::Advisory => vec![LEGS_SOLD_ONCE, TICKETS_PAID],
            Self::Quota => vec![QUOTAS_HOLD, QUOTAS_COUNT, TICKETS_PAID],
        }
    }
}

const FIRST_FREE: &str = "
    SELECT seat, booking, pence + supplement FROM seat JOIN fare USING (service, class)
    WHERE service = $1 AND booking IS NULL ORDER BY seat LIMIT 1 FOR UPDATE OF seat SKIP LOCKED";
const FIRST_TAKEN: &str = "
    SELECT seat, booking, 0 FROM seat
    WHERE service = $1 AND booking IS NOT NULL ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED";

const ADD_TICKET: &str = "
    INSERT INTO ticket VALUES ($1, $2, $3, int4range($4, $5), $6, $7) ON CONFLICT DO NOTHING RETURNING id";
const FIND_TICKET: &str = "SELECT id FROM ticket WHERE service = $1 AND seat = $2 LIMIT 1";
const FIND_OVERLAP: &str =
    "SELECT id FROM ticket WHERE service = $1 AND seat = $2 AND legs && int4range($3, $4) LIMIT 1";
const FIND_OLDEST: &str = "SELECT id FROM ticket WHERE service = $1 ORDER BY id LIMIT 1";
const DELETE_TICKET: &str = "DELETE FROM ticket WHERE id = $1 RETURNING pence";

const CREDIT: &str = "UPDATE account SET balance = balance + $2::int WHERE id = $1";
const POST: &str = "INSERT INTO posting VALUES ($1, $2, $3)";

const TAKE_PLACE: &str = "
    UPDATE quota SET sold = sold + 1, peak = greatest(peak, sold + 1)
    WHERE service = $1 AND sold < places RETURNING sold";
const RETURN_PLACE: &str = "UPDATE quota SET sold = sold - 1 WHERE service = $1 AND sold > 0";

const LOCK_SEAT: &str = "SELECT pg_advisory_xact_lock($1, $2)";

impl Till {
    /// Makes one try. Each ends with a payment whose id is `id`, if only of nothing.
    pub async fn sell(&mut self, how: Selling, wish: &Wish, id: i64) -> Result<(), Error> {
        if how == Selling::TwoRoundTrips {
            return self.sell_in_two_round_trips(wish, id).await;
        }
        self.begin().await?;
        match how {
            Selling::Seat | Selling::TwoRoundTrips => drop(self.sell_seat(wish, id).await?),
            Selling::Orm => orm::sell(&self.client, wish, id).await?,
            Selling::FirstFree => self.sell_first_free(wish, id).await?,
            Selling::Legs => self.sell_legs(&wish.among(POPULAR_SERVICES), id).await?,
            Selling::Accounts => {
                let (pence, account) = (self.sell_seat(wish, id).await?, wish.customer % ACCOUNTS);
                self.execute(POST, &[&id, &account, &pence]).await?;
                self.execute(CREDIT, &[&account, &pence]).await?;
            }
            Selling::Quota => self.sell_from_quota(&wish.among(RUSH_SERVICES), id).await?,
            Selling::Advisory => self.sell_under_lock(&wish.among(POPULAR_SERVICES), id).await?,
        }
        self.commit(Effect { payment: Some(id), increments_hot_row: false }).await
    }

    /// Half of the customers come to return a seat, and buy one if there is none to return.
    async fn sell_first_free(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        let Wish { service, customer, .. } = &wish.among(RUSH_SERVICES);
        let searches =
            if customer % 2 == 0 { [FIRST_FREE, FIRST_TAKEN] } else { [FIRST_TAKEN, FIRST_FREE] };
        for search in searches {
            let Some(found) = self.optional_row(search, &[service]).await? else { continue };
            let (seat, pence): (i32, i32) = (found.get(0), found.get(2));
            if let Some(booking) = found.get(1) {
                return self.refund_seat(*service, seat, booking, id).await.map(drop);
            }
            let name = wish.passenger();
            self.execute(SET_SEAT, &[service, &seat, &id]).await?;
            self.execute(ADD_BOOKING, &[&id, service, &seat, customer, &pence, &name]).await?;
            return self.pay(id, Some(id), pence).await;
        }
        self.pay(id, None, 0).await
    }

    async fn sell_legs(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        let from = wish.customer % (STATIONS - 1);
        let to = (from + 1 + wish.customer / STATIONS % 3).min(STATIONS - 1);
        let (from, to) = (from as i32, to as i32);
        if self.issue_ticket(wish, (from, to), id).await? {
            return Ok(());
        }
        let found =
            self.optional_row(FIND_OVERLAP, &[&wish.service, &wish.seat, &from, &to]).await?;
        self.refund_ticket(found.map(|row| row.get(0)), id).await
    }

    /// A customer who finds the quota used up returns its oldest ticket, so it stays near its limit.
    async fn sell_from_quota(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        if self.optional_row(TAKE_PLACE, &[&wish.service]).await?.is_some() {
            return self.issue_ticket(wish, (0, 1), id).await.map(drop);
        }
        // The quota is always locked before a ticket, or two who return one could deadlock.
        self.execute(RETURN_PLACE, &[&wish.service]).await?;
        let oldest = self.optional_row(FIND_OLDEST, &[&wish.service]).await?;
        self.refund_ticket(oldest.map(|row| row.get(0)), id).await
    }

    async fn sell_under_lock(&mut self, wish: &Wish, id: i64) -> Result<(), Error> {
        self.execute(LOCK_SEAT, &[&wish.service, &wish.seat]).await?;
        match self.optional_row(FIND_TICKET, &[&wish.service, &wish.seat]).await? {
            Some(ticket) => self.refund_ticket(Some(ticket.get(0)), id).await,
            None => self.issue_ticket(wish, (0, 1), id).await.map(drop),
        }
    }

    /// Returns false, and takes no payment, if a constraint is in the way.
    async fn issue_ticket(
        &mut self,
        wish: &Wish,
        legs: (i32, i32),
        id: i64,
    ) -> Result<bool, Error> {
        let (Wish { service, seat, .. }, name) = (wish, wish.passenger());
        let added = self
            .optional_row(ADD_TICKET, &[&id, service, seat, &legs.0, &legs.1, &TICKET_PENCE, &name])
            .await?;
        if added.is_some() {
            self.pay(id, Some(id), TICKET_PENCE).await?;
        }
        Ok(added.is_some())
    }

    /// Pays nothing back if somebody else has just returned it.
    async fn refund_ticket(&mut self, ticket: Option<i64>, id: i64) -> Result<(), Error> {
        let paid =
            self.optional_row(DELETE_TICKET, &[&ticket]).await?.map(|row| row.get::<_, i32>(0));
        self.pay(id, paid.and(ticket), -paid.unwrap_or(0)).await
    }
}
