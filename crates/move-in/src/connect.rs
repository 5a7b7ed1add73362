//! Connections to the old server and to the group.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use interlock_conninfo::{Url, tls};
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// Under these, both sides write a value as the same text, and read that back exactly. No policy may hide a row.
const SETTINGS: &str = "-c datestyle=ISO -c intervalstyle=postgres -c extra_float_digits=3 -c timezone=UTC \
    -c lc_monetary=C -c bytea_output=hex -c xmloption=content -c array_nulls=on -c search_path=pg_catalog,public -c row_security=off \
    -c statement_timeout=0 -c idle_in_transaction_session_timeout=0 -c wal_sender_timeout=0";

/// The next host is tried after this long.
pub const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);

/// Turns off the timeouts that only some versions have. The others would refuse them at the login.
pub const NO_TIMEOUTS: &str = "SELECT count(set_config(name, '0', false)) FROM pg_settings
    WHERE name IN ('transaction_timeout', 'idle_session_timeout')";

/// Keywords of libpq that make no difference here.
const IGNORED: [&str; 4] =
    ["client_encoding", "fallback_application_name", "sslcompression", "sslsni"];

/// Other keywords of libpq, with the values that ask for nothing more than this program does anyway.
const ALREADY_SO: [(&str, &[&str]); 4] = [
    ("gssencmode", &["disable", "prefer"]),
    ("requiressl", &["0"]),
    ("ssl_min_protocol_version", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("sslcertmode", &["allow", "disable"]),
];

/// Variables that stand in for what a URL does not say. One whose keyword is unknown here is refused as that is,
/// so that nothing is accepted which libpq would refuse.
const VARIABLES: [(&str, &str); 20] = [
    ("PGHOST", "host"),
    ("PGHOSTADDR", "hostaddr"),
    ("PGPORT", "port"),
    ("PGDATABASE", "dbname"),
    ("PGUSER", "user"),
    ("PGPASSWORD", "password"),
    ("PGSERVICE", "service"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGGSSENCMODE", "gssencmode"),
    ("PGREQUIREAUTH", "require_auth"),
    ("PGREQUIREPEER", "requirepeer"),
    ("PGREQUIRESSL", "requiressl"),
    ("PGSSLCERT", "sslcert"),
    ("PGSSLCERTMODE", "sslcertmode"),
    ("PGSSLCRL", "sslcrl"),
    ("PGSSLCRLDIR", "sslcrldir"),
    ("PGSSLKEY", "sslkey"),
    ("PGSSLMINPROTOCOLVERSION", "ssl_min_protocol_version"),
    ("PGSSLMODE", "sslmode"),
    ("PGSSLROOTCERT", "sslrootcert"),
];

pub struct Server {
    /// For errors, since a URL may hold a password.
    name: &'static str,
    url: Url,
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

impl Server {
    pub fn new(name: &'static str, url: &str, tls_root: Option<&Path>) -> Result<Self> {
        let read = || {
            let mut url = Url::parse(url)?;
            for (variable, keyword) in VARIABLES {
                if let Some(value) = std::env::var(variable).ok().filter(|it| !it.is_empty()) {
                    url.set_default(keyword, &value);
                }
            }
            for keyword in IGNORED {
                url.take(keyword);
            }
            for (keyword, values) in ALREADY_SO {
                let value = url.take(keyword).filter(|it| !values.contains(&&**it));
                url.set(keyword, &value.unwrap_or_default());
            }
            let count = url.take("keepalives_count");
            url.set("keepalives_retries", &count.unwrap_or_default());
            for keyword in ["connect_timeout", "keepalives_idle"] {
                url.set_default(keyword, &CONNECT_TIME_MAX.as_secs().to_string());
            }
            let tls = tls::connector(&mut url, tls_root)?;
            Self::of(name, url, tls)
        };
        read().with_context(|| format!("could not use the URL of {name}, with the PG... variables"))
    }

    fn of(name: &'static str, url: Url, tls: MakeRustlsConnect) -> Result<Self> {
        let mut config = url.config()?;
        config.options(format!("{} {SETTINGS}", config.get_options().unwrap_or_default()));
        Ok(Self { name, url, config, tls })
    }

    /// Keeps the first host that takes writes, since a snapshot serves only where it was made.
    pub async fn narrowed_to_one_host(self) -> Result<Self> {
        let (hosts, mut failure) = (self.url.each_host(), None);
        for mut url in hosts.iter().cloned() {
            if hosts.len() > 1 {
                url.set("target_session_attrs", "read-write");
            }
            match Self::of(self.name, url.clone(), self.tls.clone())?.connect().await {
                Ok(client) => {
                    let user = client.query_one("SELECT session_user::text", &[]).await?;
                    url.set_default("user", user.get(0));
                    return Self::of(self.name, url, self.tls);
                }
                Err(error) => failure = Some(error),
            }
        }
        Err(failure.expect("a URL has at least one host"))
    }

    /// Whether this is itself a group.
    pub async fn is_group(&self) -> Result<bool> {
        let sql = "SELECT FROM pg_extension WHERE extname = 'interlock'";
        Ok(self.connect().await?.execute(sql, &[]).await? > 0)
    }

    pub async fn connect(&self) -> Result<Client> {
        let client = self.connect_with(&self.config).await?;
        client.batch_execute(NO_TIMEOUTS).await?;
        Ok(client)
    }

    /// A session with the settings that an application would get.
    pub async fn connect_unchanged(&self) -> Result<Client> {
        self.connect_with(&self.url.config()?).await
    }

    async fn connect_with(&self, config: &Config) -> Result<Client> {
        let connected = config.connect(self.tls.clone()).await;
        let (client, connection) =
            connected.with_context(|| format!("could not connect to {}", self.name))?;
        tokio::spawn(connection);
        Ok(client)
    }
}
