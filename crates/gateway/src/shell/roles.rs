//! Looks up roles and the rules for their addresses for logins, their rights for fences, and their
//! names for listings.
//!
//! Nothing is cached, so a changed password or a dropped role counts at once, on every member.
//! Instead, all logins that wait share one barrier and one query, which makes a stampede cheap.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use interlock_link::hba::HbaRules;
use interlock_link::{Abandoned, SYSTEM_ROLE};
use interlock_replicator::Replicator;
use interlock_wire::scram::Verifier;
use interlock_writeset::Key;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_postgres::types::FromSqlOwned;
use tokio_postgres::{Client, Error, NoTls, Row, Statement};

use crate::GatewayConfig;

/// Logins in one query, and as many again that wait for the next.
const BATCH_MAX: usize = 4096;

/// These override whatever the database's owner may have set with `ALTER DATABASE`.
const OPTIONS: &str = "-c interlock.applier=on -c search_path=pg_catalog,pg_temp -c role=none \
    -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 \
    -c default_transaction_isolation=repeatable\\ read";

/// Settings that are long or compressed are not read, since every login would wait for that. They
/// count as changing the role. Those for all roles hold `interlock.hba`, and are a superuser's.
const LOOKUP: &str = "
    SELECT rolname::text, oid, rolcanlogin,
           CASE WHEN rolvaliduntil IS NULL OR rolvaliduntil >= now() THEN rolpassword END,
           CASE WHEN rolsuper THEN -1 ELSE rolconnlimit END,
           ARRAY(SELECT datname::text FROM pg_database
                  WHERE has_database_privilege(pg_authid.oid, pg_database.oid, 'CONNECT')),
           (SELECT coalesce(string_agg(setrole || ':' || setting.xmin, ' ' ORDER BY setdatabase, setrole), '')
              FROM pg_db_role_setting setting WHERE setrole IN (0, pg_authid.oid)) || rolsuper,
           rolsuper,
           EXISTS (SELECT FROM pg_db_role_setting WHERE setrole IN (0, pg_authid.oid)
                      AND CASE WHEN setrole = 0 AND setdatabase = 0
                               THEN setconfig::text ~* '(role|authorization)='
                               WHEN pg_column_size(setconfig) > 2000 THEN true
                               WHEN pg_column_compression(setconfig) IS NOT NULL THEN true
                               ELSE setconfig::text ~* 'role|authorization' END) AS may_change_role
      FROM pg_authid WHERE rolname = ANY ($1::text[]::name[])";

const RULES: &str = "
    SELECT coalesce(max(substr(setting, length('interlock.hba=') + 1)), '')
      FROM pg_db_role_setting, unnest(setconfig) setting
     WHERE setdatabase = 0 AND setrole = 0 AND starts_with(setting, 'interlock.hba=')";

/// Each of the roles `$1` with itself and all that it is a member of. Unlike `pg_has_role`, and like
/// `pg_hba.conf`, it does not count a superuser as a member of everything.
const MEMBERSHIPS: &str = "
    WITH RECURSIVE membership (name, role) AS (
        SELECT rolname, oid FROM pg_authid WHERE rolname = ANY ($1::text[]::name[])
        UNION
        SELECT name, roleid FROM membership JOIN (
            SELECT member, roleid FROM pg_auth_members
            UNION ALL
            SELECT datdba, 'pg_database_owner'::regrole FROM pg_database WHERE datname = current_database()
        ) granted ON member = role)
    SELECT name::text, array_agg(pg_get_userbyid(role)::text) FROM membership GROUP BY name";

const WAIT_EVENTS: &str = "
    SELECT pid, wait_event_type || ':' || wait_event FROM pg_stat_get_activity(NULL)
     WHERE wait_event IS NOT NULL";

/// Known to no outsider, and the same on every member and after a restart, as real salts are.
const DECOY_SECRET: &str = "
    SELECT system_identifier || coalesce(
           (SELECT rolpassword FROM pg_authid WHERE rolpassword IS NOT NULL ORDER BY oid LIMIT 1), '')
      FROM pg_control_system()";

/// What a login needs to know of a role.
pub struct RoleAttributes {
    pub oid: u32,
    pub is_superuser: bool,
    pub can_log_in: bool,
    /// The databases that it has the right to connect to.
    pub databases: Vec<String>,
    pub connections_max: Option<usize>,
    /// Changes with what a backend reads only when it starts, such as `ALTER ROLE ... SET`. It is a
    /// version and not the text, which may be of any length.
    pub defaults_version: String,
    /// Whether those settings may have a session start as another role.
    pub may_change_role: bool,
}

/// What a user name stands for. A name without a usable password has a decoy verifier.
pub struct Credentials {
    pub verifier: Verifier,
    pub has_password: bool,
    pub role: Option<RoleAttributes>,
    pub rules: ParsedRules,
    /// The roles that it is a member of, if the rules ask that.
    pub memberships: Vec<String>,
}

/// The rules in `interlock.hba`, or why they cannot be read.
type ParsedRules = Arc<Result<HbaRules, String>>;

/// What a listing of clients needs from PostgreSQL.
#[derive(Default)]
pub struct BackendSurvey {
    pub role_names: HashMap<u32, String>,
    /// By process id.
    pub wait_events: HashMap<i32, String>,
}

const NAMES: &str = "SELECT oid, rolname::text FROM pg_authid WHERE oid = ANY ($1)";

/// Those of the tables `$2` that the role `$1` could lock against writers, directly or through a
/// partitioned parent.
const LOCKABLE: &str = "
    SELECT relation FROM unnest($2::oid[]) relation
     WHERE has_table_privilege($1::oid, relation, 'UPDATE, DELETE, TRUNCATE')
        OR EXISTS (SELECT FROM pg_partition_ancestors(relation)
                    WHERE has_table_privilege($1::oid, relid, 'UPDATE, DELETE, TRUNCATE'))";

enum RoleQuery {
    Account(String, oneshot::Sender<Arc<Credentials>>),
    Name(u32, oneshot::Sender<String>),
    Lockable(Abandoned, oneshot::Sender<Vec<Key>>),
    Survey(Vec<u32>, oneshot::Sender<BackendSurvey>),
}

/// A handle on the tasks that query the catalogs for all loops.
pub struct Roles {
    current: mpsc::Sender<RoleQuery>,
    /// Answered without a barrier, and so even while this member applies nothing.
    stale: mpsc::Sender<RoleQuery>,
}

impl Roles {
    /// Starts the tasks, which end when this is dropped.
    pub fn start(runtime: &Handle, config: GatewayConfig, replicator: Replicator) -> Self {
        let start = |barriers| {
            let (requests, inbox) = mpsc::channel(BATCH_MAX);
            runtime.spawn(serve(config.clone(), barriers, inbox));
            requests
        };
        Self { current: start(Some(replicator)), stale: start(None) }
    }

    /// Looks a user name up after a read barrier. Returns `None` if PostgreSQL could not be asked.
    pub async fn look_up(&self, name: &str) -> Option<Arc<Credentials>> {
        let (reply, account) = oneshot::channel();
        self.current.send(RoleQuery::Account(name.to_owned(), reply)).await.ok()?;
        account.await.ok()
    }

    /// Like [`Self::look_up`], but it may miss what this member has not applied yet.
    pub async fn look_up_stale(&self, name: &str) -> Option<Arc<Credentials>> {
        let (reply, account) = oneshot::channel();
        self.stale.send(RoleQuery::Account(name.to_owned(), reply)).await.ok()?;
        account.await.ok()
    }

    /// What the role with this OID is called now. `None` if it is gone, or PostgreSQL is.
    pub async fn name_of(&self, role: u32) -> Option<String> {
        let (reply, name) = oneshot::channel();
        self.current.send(RoleQuery::Name(role, reply)).await.ok()?;
        name.await.ok()
    }

    /// What these roles are called and what the backends wait for, without a barrier.
    pub async fn survey(&self, roles: Vec<u32>) -> Option<BackendSurvey> {
        let (reply, survey) = oneshot::channel();
        self.stale.send(RoleQuery::Survey(roles, reply)).await.ok()?;
        survey.await.ok()
    }

    /// The keys of those tables of a batch that its role has the right to lock.
    pub async fn lockable(&self, batch: Abandoned) -> Vec<Key> {
        let (reply, keys) = oneshot::channel();
        let _ = self.current.send(RoleQuery::Lockable(batch, reply)).await;
        keys.await.unwrap_or_default()
    }
}

async fn serve(
    config: GatewayConfig,
    barriers: Option<Replicator>,
    mut inbox: mpsc::Receiver<RoleQuery>,
) {
    let mut catalog = None::<RoleCatalog>;
    let mut batch = Vec::new();
    while inbox.recv_many(&mut batch, BATCH_MAX).await > 0 {
        // A member that is not online lets in only clients that accept stale data.
        if let Some(replicator) = &barriers {
            let _ = replicator.synchronize().await;
        }
        let answered = async {
            let open = match catalog.take().filter(|it| !it.client.is_closed()) {
                Some(open) => open,
                None => RoleCatalog::open(&config).await?,
            };
            catalog.insert(open).answer(&mut batch).await
        };
        if let Err(error) = answered.await {
            tracing::warn!(?error, "could not look up roles");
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

struct RoleCatalog {
    client: Client,
    lookup: Statement,
    read_rules: Statement,
    read_memberships: Statement,
    /// The text that was read last, and what it was parsed to.
    rules: (String, ParsedRules),
    decoy_secret: String,
}

impl RoleCatalog {
    async fn open(config: &GatewayConfig) -> Result<Self, Error> {
        let client = connect(config).await?;
        let decoy_secret = client.query_one(DECOY_SECRET, &[]).await?.try_get(0)?;
        Ok(Self {
            lookup: client.prepare(LOOKUP).await?,
            read_rules: client.prepare(RULES).await?,
            read_memberships: client.prepare(MEMBERSHIPS).await?,
            rules: (String::new(), Arc::new(Ok(HbaRules::default()))),
            client,
            decoy_secret,
        })
    }

    async fn answer(&mut self, batch: &mut Vec<RoleQuery>) -> Result<(), Error> {
        let (mut names, mut oids) = (Vec::new(), Vec::new());
        for request in batch.iter() {
            match request {
                RoleQuery::Account(name, _) => names.push(name.as_str()),
                RoleQuery::Name(oid, _) => oids.push(*oid),
                RoleQuery::Lockable(..) | RoleQuery::Survey(..) => {}
            }
        }
        names.sort_unstable();
        names.dedup();
        let accounts = if names.is_empty() { HashMap::new() } else { self.look_up(&names).await? };
        let mut names = HashMap::<u32, String>::new();
        if !oids.is_empty() {
            names = into_map(self.client.query(NAMES, &[&oids]).await?)?;
        }
        for request in batch.drain(..) {
            match request {
                RoleQuery::Account(name, reply) => _ = reply.send(accounts[&name].clone()),
                RoleQuery::Name(oid, reply) => _ = names.get(&oid).map(|it| reply.send(it.clone())),
                RoleQuery::Lockable(batch, reply) => _ = reply.send(self.lockable(batch).await?),
                RoleQuery::Survey(_, reply) if reply.is_closed() => {}
                RoleQuery::Survey(roles, reply) => _ = reply.send(self.survey(&roles).await?),
            }
        }
        Ok(())
    }

    async fn survey(&self, roles: &[u32]) -> Result<BackendSurvey, Error> {
        Ok(BackendSurvey {
            role_names: into_map(self.client.query(NAMES, &[&roles]).await?)?,
            wait_events: into_map(self.client.query(WAIT_EVENTS, &[]).await?)?,
        })
    }

    async fn lockable(&self, batch: Abandoned) -> Result<Vec<Key>, Error> {
        let tables: HashMap<u32, Key> = batch.tables.into_iter().collect();
        let oids: Vec<u32> = tables.keys().copied().collect();
        let rows = self.client.query(LOCKABLE, &[&batch.role, &oids]).await?;
        rows.iter().map(|row| Ok(tables[&row.try_get(0)?])).collect()
    }

    /// Has an entry for every name.
    async fn look_up(
        &mut self,
        names: &[&str],
    ) -> Result<HashMap<String, Arc<Credentials>>, Error> {
        let parameters = [&names as _];
        let (rows, rules) = tokio::try_join!(
            self.client.query(&self.lookup, &parameters),
            self.client.query_one(&self.read_rules, &[]),
        )?;
        let text: &str = rules.try_get(0)?;
        if text != self.rules.0 {
            self.rules = (text.to_owned(), Arc::new(HbaRules::parse(text)));
        }
        let mut memberships = HashMap::<String, Vec<String>>::new();
        if self.rules.1.as_ref().as_ref().is_ok_and(HbaRules::needs_memberships) {
            memberships = into_map(self.client.query(&self.read_memberships, &parameters).await?)?;
        }
        let mut credentials = |name: &str, verifier: Option<Verifier>, role| {
            let memberships = memberships.remove(name).unwrap_or_default();
            let has_password = verifier.is_some();
            let decoy = || Verifier::decoy(self.decoy_secret.as_bytes(), name.as_bytes());
            let verifier = verifier.unwrap_or_else(decoy);
            Arc::new(Credentials {
                verifier,
                has_password,
                role,
                rules: self.rules.1.clone(),
                memberships,
            })
        };
        let mut accounts = HashMap::new();
        for row in rows {
            let name: String = row.try_get(0)?;
            let verifier = row.try_get::<_, Option<&str>>(3)?.and_then(Verifier::parse);
            let role = RoleAttributes {
                oid: row.try_get(1)?,
                can_log_in: row.try_get(2)?,
                connections_max: row.try_get::<_, i32>(4)?.try_into().ok(),
                databases: row.try_get(5)?,
                defaults_version: row.try_get(6)?,
                may_change_role: row.try_get("may_change_role")?,
                is_superuser: row.try_get("rolsuper")?,
            };
            let account = credentials(&name, verifier.filter(|_| name != SYSTEM_ROLE), Some(role));
            accounts.insert(name, account);
        }
        for &name in names {
            accounts.entry(name.to_owned()).or_insert_with(|| credentials(name, None, None));
        }
        Ok(accounts)
    }
}

/// Maps the first column of each row to its second.
fn into_map<K: FromSqlOwned + Eq + Hash, V: FromSqlOwned>(
    rows: Vec<Row>,
) -> Result<HashMap<K, V>, Error> {
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}
