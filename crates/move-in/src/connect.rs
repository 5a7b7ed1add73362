//! Connections to the old server and to the group.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// Under these, both sides write a value as the same text, and read that back exactly. No policy may hide a row.
const SETTINGS: &str = "-c datestyle=ISO -c intervalstyle=postgres -c extra_float_digits=3 -c timezone=UTC \
    -c lc_monetary=C -c bytea_output=hex -c xmloption=content -c array_nulls=on -c search_path=pg_catalog,public -c row_security=off \
    -c statement_timeout=0 -c idle_in_transaction_session_timeout=0 -c wal_sender_timeout=0";

/// The next host is tried after this long.
pub const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Server {
    /// For errors, since a URL may hold a password.
    name: &'static str,
    pub config: Config,
    /// Without our settings.
    unchanged: Config,
    pub tls: MakeRustlsConnect,
}

impl Server {
    pub fn new(name: &'static str, url: &str, tls_root: Option<&Path>) -> Result<Self> {
        let mut config: Config =
            url.parse().with_context(|| format!("the URL of {name} is not valid"))?;
        config.connect_timeout(CONNECT_TIME_MAX).keepalives_idle(CONNECT_TIME_MAX);
        if config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(tls_root.map_or(SslMode::Disable, |_| SslMode::Require));
        }
        let unchanged = config.clone();
        config.options(format!("{} {SETTINGS}", config.get_options().unwrap_or_default()));
        let mut roots = RootCertStore::empty();
        if let Some(path) = tls_root {
            let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
            let certificates: Vec<_> = read.with_context(|| format!("could not read {path:?}"))?;
            roots.add_parsable_certificates(certificates);
        }
        #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
        let builder =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let tls = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        Ok(Self { name, config, unchanged, tls: MakeRustlsConnect::new(tls.with_no_client_auth()) })
    }

    pub async fn connect(&self) -> Result<Client> {
        self.connect_with(&self.config).await
    }

    /// A session with the settings that an application would get.
    pub async fn connect_unchanged(&self) -> Result<Client> {
        self.connect_with(&self.unchanged).await
    }

    async fn connect_with(&self, config: &Config) -> Result<Client> {
        let connected = config.connect(self.tls.clone()).await;
        let (client, connection) =
            connected.with_context(|| format!("could not connect to {}", self.name))?;
        tokio::spawn(connection);
        Ok(client)
    }
}
