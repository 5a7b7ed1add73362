//! Logging in over TLS, to members whose certificates one authority has signed.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Config;
use tokio_postgres::config::Host;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// PostgreSQL's `SSLRequest`: a length of 8, and its code.
const SSL_REQUEST: u64 = 8 << 32 | 80_877_103;

pub fn connector(authority: &Path) -> Result<TlsConnector> {
    let certificate = CertificateDer::from_pem_file(authority)
        .with_context(|| format!("could not read \"{}\"", authority.display()))?;
    let mut roots = RootCertStore::empty();
    roots.add(certificate)?;
    #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// An encrypted stream to the first host of `config`, ready for a startup message.
pub async fn open(connector: &TlsConnector, config: &Config) -> Result<TlsStream<TcpStream>> {
    let Some(Host::Tcp(host)) = config.get_hosts().first() else { bail!("the URL has no host") };
    let port = config.get_ports().first().copied().unwrap_or(5432);
    let mut socket = TcpStream::connect((host.as_str(), port)).await?;
    socket.set_nodelay(true)?;
    socket.write_u64(SSL_REQUEST).await?;
    ensure!(socket.read_u8().await? == b'S', "the server does not offer TLS");
    Ok(connector.connect(ServerName::try_from(host.clone())?, socket).await?)
}
