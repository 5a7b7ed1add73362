//! One group that is being sold through: where it listens, its tables, and what it has promised.

use std::num::NonZeroUsize;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use interlock_dev::{Mode, set_locking};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{AbortHandle, JoinSet};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::history::{self, History};
use crate::schema;
use crate::season::Season;
use crate::selling::Selling;
use crate::share::{IDS_PER_BATCH, Share};

pub const SEATS_PER_SERVICE: i32 = 500;

/// About 10,000 rows a transaction: large enough to be fast, small enough to pause nobody.
const SERVICES_PER_CHUNK: usize = 20;

const LOADERS: usize = 4;

/// A member may lag for a while under a load. One that stays busy for this many tries is broken.
const LOAD_TRIES_MAX: u32 = 600;

/// Whether a sale must lock what it reads. A group lets the second writer commit only with locking on.
const SECOND_WRITER_COMMITS: &str =
    "SELECT current_setting('transaction_isolation') = 'read committed'
    AND current_setting('interlock.locking', true) IS DISTINCT FROM 'off'";

/// An older build lacks the setting, refuses a client that gives it, and is optimistic anyway.
const HAS_OPTIMISTIC: &str = "SELECT current_setting('interlock.optimistic', true) IS NOT NULL";

/// How seats are sold.
#[derive(Args, Clone, Copy)]
pub struct Options {
    /// What a sale is, in any scenario that has sales
    #[arg(long, value_enum, default_value_t = Selling::Seat)]
    pub workload: Selling,
    // It measures what a program gets that sets nothing. It is off because sales that retry are
    // faster without locks. Give it to see what the default costs. See `journal/checking-every-mode.md`.
    /// Leave a group's defaults: READ COMMITTED, row locks and synchronized reads [default: interlock.optimistic]
    #[arg(long, conflicts_with = "locking")]
    default_mode: bool,
    // It repeats the runs of those scenarios that were recorded before they sold in the default mode.
    // See `journal/separate-machine-runs.md`.
    /// Sell with interlock.optimistic, also in demo, surge, long-haul and opening
    #[arg(long, conflicts_with_all = ["default_mode", "locking"])]
    optimistic: bool,
    // It measures what programs that never retry get. It is off because the setting is: the plain
    // sale ran at 0.44 to 0.6 of its rate with it. Give it to compare with PostgreSQL at READ
    // COMMITTED. See `journal/lock-manager.md`.
    /// Turn interlock.locking on for the database, and leave it so
    #[arg(long)]
    locking: bool,
    // It makes a plain PostgreSQL give the isolation that an optimistic sale has. It is off
    // because applications seldom ask for it. Give it to compare like with like, as
    // `docs/performance.md` does. It gains no speed, and has no entry in the journal.
    /// Ask for REPEATABLE READ [default: the server's own level]
    #[arg(long)]
    repeatable_read: bool,
    /// The most threads for each kind of client [default: a quarter of the cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
}

impl Options {
    /// Sells as a program that sets nothing would, unless another mode was asked for.
    pub fn prefer_default_mode(&mut self) {
        self.default_mode = !self.locking && !self.optimistic;
    }
}

pub struct Railway {
    pub options: Options,
    /// Known once the tables are loaded.
    second_writer_commits: AtomicBool,
    /// Whether clients ask for `interlock.optimistic`. Known once loading has begun.
    is_optimistic: AtomicBool,
    /// Where the tables are. It is chosen as they are loaded.
    schema: OnceLock<String>,
    pub members: Vec<Config>,
    pub services: i32,
    pub ledger: Mutex<Ledger>,
    /// The old bookings, in a scenario that has any.
    pub history: Option<History>,
    /// For each of the members.
    tls: Vec<MakeRustlsConnect>,
    last_id: AtomicI64,
}

/// What clients were told, to be held against the tables at the end.
#[derive(Default)]
pub struct Ledger {
    pub acknowledged: Entries,
    /// Commits that were sent and never answered. Each may have happened or not.
    pub unknown: Entries,
}

#[derive(Default)]
pub struct Entries {
    pub payments: Vec<i64>,
    pub hot_increments: i64,
}

/// What a transaction does that the audit can check.
#[derive(Clone, Copy, Default)]
pub struct Effect {
    pub payment: Option<i64>,
    pub increments_hot_row: bool,
}

impl Entries {
    pub fn add(&mut self, effect: Effect) {
        self.payments.extend(effect.payment);
        self.hot_increments += i64::from(effect.increments_hot_row);
    }
}

impl Railway {
    pub fn new(
        urls: &[String],
        services: i32,
        options: Options,
        history: Option<History>,
        tls_root: Option<&Path>,
    ) -> Result<Self> {
        ensure!(!urls.is_empty(), "there is no URL to connect to");
        // An error names the URL by its place, because the URL holds a password.
        let parse = |(index, url): (usize, &String)| {
            crate::tls::read_url(url, tls_root)
                .with_context(|| format!("URL {} is not valid", index + 1))
        };
        let (members, tls) = urls.iter().enumerate().map(parse).collect::<Result<_>>()?;
        let last_id = history.as_ref().map_or(0, |it| it.last_id).into();
        let (ledger, second_writer_commits, is_optimistic, schema) = Default::default();
        Ok(Self {
            options,
            second_writer_commits,
            is_optimistic,
            schema,
            members,
            services,
            ledger,
            history,
            tls,
            last_id,
        })
    }

    pub fn second_writer_commits(&self) -> bool {
        self.second_writer_commits.load(Ordering::Relaxed)
    }

    /// Every try takes a new id, so that the audit notices if an aborted one left a row.
    pub fn new_id(&self) -> i64 {
        let next = |id| self.share().id_after(id);
        next(self.last_id.update(Ordering::Relaxed, Ordering::Relaxed, next))
    }

    pub fn share(&self) -> Share {
        self.history.as_ref().map(|it| it.share).unwrap_or_default()
    }

    pub fn season(&self) -> Option<&Season> {
        self.history.as_ref()?.season.as_ref()
    }

    /// Returns the ids of this driver's payments.
    pub async fn payment_ids(&self, client: &Client) -> Result<Vec<i64>> {
        let Share { index, drivers } = self.share();
        let sql = format!(
            "SELECT id FROM payment WHERE (id - 1) / {IDS_PER_BATCH} % {drivers} = {index}"
        );
        let rows = pin!(client.query_raw(&sql, [0i64; 0]).await?);
        Ok(rows.map_ok(|row| row.get::<_, i64>(0)).try_collect().await?)
    }

    pub fn newest_id(&self) -> i64 {
        self.last_id.load(Ordering::Relaxed)
    }

    pub async fn connect(
        &self,
        member: usize,
        is_synchronized: bool,
    ) -> Result<Client, tokio_postgres::Error> {
        Ok(self.connect_with_task(member, is_synchronized).await?.0)
    }

    /// With the client comes the task that has its socket. That outlives the client until all is answered.
    pub async fn connect_with_task(
        &self,
        member: usize,
        is_synchronized: bool,
    ) -> Result<(Client, AbortHandle), tokio_postgres::Error> {
        let mut config = self.members[member].clone();
        let is_optimistic = self.is_optimistic.load(Ordering::Relaxed);
        let mode = if is_optimistic { Mode::Optimistic } else { Mode::Default }.options();
        let consistency = match (is_synchronized, self.options.default_mode) {
            (true, _) => "-c interlock.consistency=synchronized",
            (false, true) => "",
            (false, false) => "-c interlock.consistency=auto",
        };
        let given = config.get_options().unwrap_or_default();
        let quiet = "-c client_min_messages=error";
        let level = if self.options.repeatable_read { Mode::RepeatableRead.options() } else { "" };
        let schema = self.schema.get().map_or("pg_catalog", String::as_str);
        config.options(format!(
            "{given} -c search_path={schema} {quiet} {mode} {consistency} {level}"
        ));
        let tls = self.tls[member].clone();
        let (client, connection) = aside(async move { config.connect(tls).await }).await?;
        Ok((client, tokio::spawn(connection).abort_handle()))
    }

    /// Chooses the clients' mode and schema, and returns the schema's name.
    async fn choose_settings(&self) -> Result<&str> {
        let client = self.connect(0, true).await.context("could not connect to member 1")?;
        let has_optimistic: bool = client.query_one(HAS_OPTIMISTIC, &[]).await?.get(0);
        self.is_optimistic.store(has_optimistic && !self.options.default_mode, Ordering::Relaxed);
        let name = schema::choose_name(&client).await?;
        Ok(self.schema.get_or_init(|| name))
    }

    async fn learn_isolation(&self, client: &Client) -> Result<()> {
        let second_writer_commits = client.query_one(SECOND_WRITER_COMMITS, &[]).await?.get(0);
        self.second_writer_commits.store(second_writer_commits, Ordering::Relaxed);
        Ok(())
    }

    /// Takes over the tables of an earlier run. Its payments count as acknowledged.
    pub async fn resume(&self) -> Result<()> {
        let history =
            self.history.as_ref().context("only a long haul or an opening can be resumed")?;
        self.choose_settings().await?;
        let client = self.connect(history.share.index as usize % self.members.len(), true).await?;
        self.learn_isolation(&client).await?;
        let found = client.query_one(history::SURVEY, &[]).await;
        let found =
            found.context("could not read an earlier run's tables; use --load-only first")?;
        ensure!(
            found.get::<_, Option<i32>>(0) == Some(self.services),
            "the tables were loaded with another --megabytes or --services, or other --seats"
        );
        self.last_id.fetch_max(found.try_get(1)?, Ordering::Relaxed);
        let mut payments = self.payment_ids(&client).await?;
        payments.sort_unstable();
        match &history.season {
            Some(season) => season.resume(&client).await?,
            None => history.resume(found.try_get(2)?, &payments),
        }
        payments.retain(|&id| id > history.last_id);
        self.ledger.lock().acknowledged.payments = payments;
        Ok(())
    }

    /// Creates the tables and fills them with random fares.
    pub async fn load(&self) -> Result<()> {
        let name = self.choose_settings().await?;
        let client = self.connect(0, true).await?;
        schema::replace(&client, name).await?;
        execute(&client, &self.options.workload.schema()).await?;
        let mut filled = "fare, seat, seat_map".to_owned();
        if self.history.is_some() {
            execute(&client, history::SCHEMA).await?;
            filled += ", booking, payment";
        }
        if self.options.locking {
            execute(&client, &set_locking(true)).await?;
        }
        let chunks: Vec<i32> = (1..=self.services).step_by(SERVICES_PER_CHUNK).collect();
        // A loader's member writes each row twice, so large data is spread over all of them.
        let members = if self.history.is_some() { self.members.len() } else { 1 };
        let loaders = LOADERS.max(members);
        let load = |loader| {
            self.load_chunks(loader % members, chunks.iter().skip(loader).step_by(loaders))
        };
        try_join_all((0..loaders.min(chunks.len())).map(load)).await?;
        // Each member plans its own queries, from statistics of its own.
        try_join_all((0..self.members.len()).map(async |member| {
            let client = self.connect(member, true).await?;
            self.learn_isolation(&client).await?;
            execute(&client, &format!("VACUUM ANALYZE {filled}")).await
        }))
        .await?;
        Ok(())
    }

    /// Changes the tables behind the ledger's back.
    pub async fn damage(&self, sql: &str) -> Result<()> {
        execute(&self.connect(0, true).await?, sql).await
    }

    async fn load_chunks(&self, member: usize, firsts: impl Iterator<Item = &i32>) -> Result<()> {
        let client = self.connect(member, true).await?;
        for first in firsts {
            let last = self.services.min(first + SERVICES_PER_CHUNK as i32 - 1);
            let (booking, bookings) = match &self.history {
                Some(history) => (history.first_booking(), history.bookings(*first..=last)),
                None => ("NULL".into(), String::new()),
            };
            let sql = format!(
                "INSERT INTO fare SELECT service, class, (9000 + random() * 6000) / class
                     FROM generate_series({first}, {last}) service, generate_series(1, 2) class;
                 INSERT INTO seat SELECT service, seat, CASE WHEN seat <= 100 THEN 1 ELSE 2 END, 0, {booking}
                     FROM generate_series({first}, {last}) service,
                          generate_series(1, {SEATS_PER_SERVICE}) seat ORDER BY 1, 2;
                 {bookings}"
            );
            add_once(&client, &sql).await?;
        }
        Ok(())
    }
}

/// Runs inserts with fixed keys, again if their member has lost track of the commit.
async fn add_once(client: &Client, sql: &str) -> Result<()> {
    let mut is_in_doubt = false;
    loop {
        let Err(error) = execute(client, sql).await else { return Ok(()) };
        match error.downcast_ref().and_then(tokio_postgres::Error::code) {
            Some(&SqlState::TRANSACTION_RESOLUTION_UNKNOWN) => is_in_doubt = true,
            Some(&SqlState::UNIQUE_VIOLATION) if is_in_doubt => return Ok(()),
            _ => return Err(error),
        }
    }
}

/// Runs a login on other threads, though its socket belongs to the caller's runtime. Hashing a
/// password takes milliseconds, and a crowd that does so would stall others' transactions.
async fn aside<T: Send + 'static>(login: impl Future<Output = T> + Send + 'static) -> T {
    static LOGINS: LazyLock<Runtime> = LazyLock::new(|| {
        let threads = std::thread::available_parallelism().map_or(1, |n| n.get().div_ceil(4));
        let built = Builder::new_multi_thread().worker_threads(threads).build();
        built.expect("could not start threads")
    });
    let (home, mut login) = (Handle::current(), Box::pin(login));
    let login = std::future::poll_fn(move |context| {
        let _home = home.enter();
        login.as_mut().poll(context)
    });
    // Unlike a bare task, a set ends its tasks when a timeout drops it.
    let mut task = JoinSet::new();
    task.spawn_on(login, LOGINS.handle());
    task.join_all().await.remove(0)
}

/// Runs `sql` as one transaction, again if it is certain not to have committed.
pub async fn execute(client: &Client, sql: &str) -> Result<()> {
    let passing = [
        SqlState::T_R_SERIALIZATION_FAILURE,
        SqlState::READ_ONLY_SQL_TRANSACTION,
        SqlState::INSUFFICIENT_RESOURCES,
    ];
    let mut tries = 0;
    while let Err(error) = client.batch_execute(sql).await {
        tries += 1;
        if tries == LOAD_TRIES_MAX || !error.code().is_some_and(|code| passing.contains(code)) {
            return Err(anyhow!(error).context("could not load the timetable"));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
