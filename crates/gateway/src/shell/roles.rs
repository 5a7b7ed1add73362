//! Looks up roles in `pg_authid` for logins, and their rights for fences. It lends its connection to [`activity`].
//!
//! Nothing is cached, so a changed password or a dropped role counts at once, on every member.
//! Instead, all logins that wait share one barrier and one query, which makes a stampede cheap.

use std::collections::HashMap;
use std::sync::Arc;

use interlock_link::{Abandoned, BackendWait, SYSTEM_ROLE};
use interlock_replicator::Replicator;
use interlock_wire::scram::Verifier;
use interlock_writeset::Key;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_postgres::{Client, Error, NoTls, Statement};

use super::activity::{self, Statements};
use crate::GatewayConfig;

/// Logins in one query, and as many again that wait for the next.
const BATCH_MAX: usize = 4096;

/// These override whatever the database's owner may have set with `ALTER DATABASE`.
const OPTIONS: &str = "-c interlock.applier=on -c search_path=pg_catalog,pg_temp -c role=none \
    -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
    -c default_transaction_isolation=repeatable\\ read";

const LOOKUP: &str = "
    SELECT rolname::text, oid, rolcanlogin,
           CASE WHEN rolvaliduntil IS NULL OR rolvaliduntil >= now() THEN rolpassword END,
           CASE WHEN rolsuper THEN -1 ELSE rolconnlimit END,
           has_database_privilege(oid, current_database(), 'CONNECT'),
           (SELECT coalesce(string_agg(setrole || ':' || setting.xmin, ' ' ORDER BY setdatabase, setrole), '')
              FROM pg_db_role_setting setting WHERE setrole IN (0, pg_authid.oid)) || rolsuper,
           rolsuper, rolreplication
      FROM pg_authid WHERE rolname = ANY ($1::text[]::name[])";

/// Known to no outsider, and the same on every member and after a restart, as real salts are.
const DECOY_SECRET: &str = "
    SELECT system_identifier || coalesce(
           (SELECT rolpassword FROM pg_authid WHERE rolpassword IS NOT NULL ORDER BY oid LIMIT 1), '')
      FROM pg_control_system()";

pub struct Role {
    pub oid: u32,
    pub is_superuser: bool,
    pub can_log_in: bool,
    pub can_replicate: bool,
    pub can_connect: bool,
    pub connections_max: Option<usize>,
    /// Changes with what a backend reads only when it starts, such as `ALTER ROLE ... SET`. It is a
    /// version and not the text, which may be of any length.
    pub defaults_version: String,
}

/// What a name comes to. A name without a usable password has a decoy and no role.
pub struct Account {
    pub verifier: Verifier,
    pub role: Option<Role>,
    /// The role behind a decoy, if there is one. Only the member itself may log in as it.
    pub without_password: Option<Role>,
    /// It was read behind a barrier, and so misses no change that was acknowledged.
    pub is_current: bool,
}

/// The role `$1` and all that it is a member of. Unlike `pg_has_role`, and like `pg_hba.conf`, it does
/// not count a superuser as a member of everything.
const MEMBERSHIPS: &str = "
    WITH RECURSIVE membership (role) AS (
        SELECT oid FROM pg_authid WHERE rolname = $1::text::name
        UNION
        SELECT roleid FROM membership JOIN (
            SELECT member, roleid FROM pg_auth_members
            UNION ALL
            SELECT datdba, 'pg_database_owner'::regrole FROM pg_database WHERE datname = current_database()
        ) granted ON member = role)
    SELECT rolname::text FROM membership JOIN pg_authid ON oid = role";

const NAMES: &str = "SELECT oid, rolname::text FROM pg_authid WHERE oid = ANY ($1)";

/// Those of the tables `$2` that the role `$1` could lock against writers, directly or through a
/// partitioned parent.
const LOCKABLE: &str = "
    SELECT relation FROM unnest($2::oid[]) relation
     WHERE has_table_privilege($1::oid, relation, 'UPDATE, DELETE, TRUNCATE')
        OR EXISTS (SELECT FROM pg_partition_ancestors(relation)
                    WHERE has_table_privilege($1::oid, relid, 'UPDATE, DELETE, TRUNCATE'))";

enum Request {
    Account(String, oneshot::Sender<Arc<Account>>),
    Memberships(String, oneshot::Sender<Vec<String>>),
    Name(u32, oneshot::Sender<String>),
    Lockable(Abandoned, oneshot::Sender<Vec<Key>>),
    Statements(oneshot::Sender<Statements>),
    LockWaits(oneshot::Sender<Vec<BackendWait>>),
}

pub struct Roles {
    current: mpsc::Sender<Request>,
    /// Answered without a barrier, and so even while this member applies nothing.
    stale: mpsc::Sender<Request>,
}

impl Roles {
    /// The tasks end when this is dropped.
    pub fn start(runtime: &Handle, config: GatewayConfig, replicator: Replicator) -> Self {
        let start = |barriers| {
            let (requests, inbox) = mpsc::channel(BATCH_MAX);
            runtime.spawn(serve(config.clone(), barriers, inbox));
            requests
        };
        Self { current: start(Some(replicator)), stale: start(None) }
    }

    /// `None` if PostgreSQL could not be asked.
    pub async fn look_up(&self, name: &str) -> Option<Arc<Account>> {
        let (reply, account) = oneshot::channel();
        self.current.send(Request::Account(name.to_owned(), reply)).await.ok()?;
        account.await.ok()
    }

    /// Like [`Self::look_up`], but it may miss what this member has not applied yet.
    pub async fn look_up_stale(&self, name: &str) -> Option<Arc<Account>> {
        let (reply, account) = oneshot::channel();
        self.stale.send(Request::Account(name.to_owned(), reply)).await.ok()?;
        account.await.ok()
    }

    /// The role itself if it exists, and all that it is a member of, as far as this member has applied.
    pub async fn memberships(&self, name: &str) -> Option<Vec<String>> {
        let (reply, names) = oneshot::channel();
        self.stale.send(Request::Memberships(name.to_owned(), reply)).await.ok()?;
        names.await.ok()
    }

    /// What the role with this OID is called now. `None` if it is gone, or PostgreSQL is.
    pub async fn name_of(&self, role: u32) -> Option<String> {
        ask_for_name(&self.current, role).await
    }

    /// Like [`Self::name_of`], but it may miss what this member has not applied yet.
    pub async fn stale_name_of(&self, role: u32) -> Option<String> {
        ask_for_name(&self.stale, role).await
    }

    /// The keys of those tables of a batch that its role has the right to lock.
    pub async fn lockable(&self, batch: Abandoned) -> Vec<Key> {
        let (reply, keys) = oneshot::channel();
        let _ = self.current.send(Request::Lockable(batch, reply)).await;
        keys.await.unwrap_or_default()
    }

    /// What the backends are running. It is empty if PostgreSQL could not be asked.
    pub async fn statements(&self) -> Statements {
        let (reply, statements) = oneshot::channel();
        let _ = self.stale.send(Request::Statements(reply)).await;
        statements.await.unwrap_or_default()
    }

    /// Likewise, which of them wait for PostgreSQL's locks.
    pub async fn lock_waits(&self) -> Vec<BackendWait> {
        let (reply, waits) = oneshot::channel();
        let _ = self.stale.send(Request::LockWaits(reply)).await;
        waits.await.unwrap_or_default()
    }
}

async fn ask_for_name(requests: &mpsc::Sender<Request>, role: u32) -> Option<String> {
    let (reply, name) = oneshot::channel();
    requests.send(Request::Name(role, reply)).await.ok()?;
    name.await.ok()
}

async fn serve(
    config: GatewayConfig,
    barriers: Option<Replicator>,
    mut inbox: mpsc::Receiver<Request>,
) {
    let (mut catalog, mut batch) = (None::<Catalog>, Vec::new());
    while inbox.recv_many(&mut batch, BATCH_MAX).await > 0 {
        // A member that is not online lets in only clients that accept stale data.
        let is_current = match &barriers {
            Some(replicator) => replicator.synchronize().await.is_ok(),
            None => false,
        };
        let answered = async {
            let open = match catalog.take().filter(|it| !it.client.is_closed()) {
                Some(open) => open,
                None => Catalog::open(&config).await?,
            };
            catalog.insert(open).answer(&mut batch, is_current).await
        };
        if let Err(error) = answered.await {
            tracing::warn!("could not look up roles: {error:?}");
        }
        batch.clear();
    }
}

/// Opens a connection of the gateway's own, outside the pools.
pub async fn connect(config: &GatewayConfig) -> Result<Client, Error> {
    let (client, connection) = tokio_postgres::Config::new()
        .host_path(&config.socket_dir)
        .port(config.port)
        .user(SYSTEM_ROLE)
        .dbname(&config.database)
        .application_name("interlock gateway")
        .options(OPTIONS)
        .connect(NoTls)
        .await?;
    tokio::spawn(connection);
    Ok(client)
}

struct Catalog {
    client: Client,
    lookup: Statement,
    decoy_secret: String,
}

impl Catalog {
    async fn open(config: &GatewayConfig) -> Result<Self, Error> {
        let client = connect(config).await?;
        let decoy_secret = client.query_one(DECOY_SECRET, &[]).await?.try_get(0)?;
        Ok(Self { lookup: client.prepare(LOOKUP).await?, client, decoy_secret })
    }

    async fn answer(&self, batch: &mut Vec<Request>, is_current: bool) -> Result<(), Error> {
        let (mut names, mut oids) = (Vec::new(), Vec::new());
        for request in batch.iter() {
            match request {
                Request::Account(name, _) => names.push(name.as_str()),
                Request::Name(oid, _) => oids.push(*oid),
                Request::Lockable(..)
                | Request::Memberships(..)
                | Request::Statements(_)
                | Request::LockWaits(_) => {}
            }
        }
        names.sort_unstable();
        names.dedup();
        let accounts = if names.is_empty() {
            HashMap::new()
        } else {
            self.look_up(&names, is_current).await?
        };
        let mut names = HashMap::<u32, String>::new();
        if !oids.is_empty() {
            for row in self.client.query(NAMES, &[&oids]).await? {
                names.insert(row.try_get(0)?, row.try_get(1)?);
            }
        }
        for request in batch.drain(..) {
            match request {
                Request::Account(name, reply) => _ = reply.send(accounts[&name].clone()),
                Request::Name(oid, reply) => _ = names.get(&oid).map(|it| reply.send(it.clone())),
                Request::Memberships(name, reply) => {
                    let rows = self.client.query(MEMBERSHIPS, &[&name]).await?;
                    _ = reply.send(rows.iter().map(|row| row.get(0)).collect());
                }
                Request::Lockable(batch, reply) => _ = reply.send(self.lockable(batch).await?),
                Request::Statements(reply) if !reply.is_closed() => {
                    _ = reply.send(activity::read_statements(&self.client).await?);
                }
                Request::LockWaits(reply) if !reply.is_closed() => {
                    _ = reply.send(activity::read_lock_waits(&self.client).await?);
                }
                Request::Statements(_) | Request::LockWaits(_) => {}
            }
        }
        Ok(())
    }

    async fn lockable(&self, batch: Abandoned) -> Result<Vec<Key>, Error> {
        let tables: HashMap<u32, Key> = batch.tables.into_iter().collect();
        let oids: Vec<u32> = tables.keys().copied().collect();
        let rows = self.client.query(LOCKABLE, &[&batch.role, &oids]).await?;
        rows.iter().map(|row| Ok(tables[&row.try_get(0)?])).collect()
    }

    /// Has an entry for every name.
    async fn look_up(
        &self,
        names: &[&str],
        is_current: bool,
    ) -> Result<HashMap<String, Arc<Account>>, Error> {
        let (mut accounts, mut passwordless) = (HashMap::new(), HashMap::new());
        for row in self.client.query(&self.lookup, &[&names]).await? {
            let name: String = row.try_get(0)?;
            let verifier = row.try_get::<_, Option<&str>>(3)?.and_then(Verifier::parse);
            let role = Role {
                oid: row.try_get(1)?,
                can_replicate: row.try_get("rolreplication")?,
                can_log_in: row.try_get(2)?,
                connections_max: row.try_get::<_, i32>(4)?.try_into().ok(),
                can_connect: row.try_get::<_, Option<bool>>(5)?.unwrap_or(false),
                defaults_version: row.try_get(6)?,
                is_superuser: row.try_get("rolsuper")?,
            };
            if let Some(verifier) = verifier.filter(|_| name != SYSTEM_ROLE) {
                let account =
                    Account { verifier, role: Some(role), without_password: None, is_current };
                accounts.insert(name, Arc::new(account));
            } else {
                passwordless.insert(name, role);
            }
        }
        for &name in names {
            accounts.entry(name.to_owned()).or_insert_with(|| {
                let verifier = Verifier::decoy(self.decoy_secret.as_bytes(), name.as_bytes());
                let without_password = passwordless.remove(name);
                Arc::new(Account { verifier, role: None, without_password, is_current })
            });
        }
        Ok(accounts)
    }
}
