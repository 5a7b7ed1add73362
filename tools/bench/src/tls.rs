//! TLS between the driver and the members.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use interlock_conninfo::Url;
use interlock_dev::Setting;
use tempfile::NamedTempFile;
use tokio_postgres::Config;
use tokio_postgres_rustls::MakeRustlsConnect;

/// Reads a URL. It gets TLS only if its `sslmode` asks for that, or if `roots` names the certificates to trust.
pub fn read_url(url: &str, roots: Option<&Path>) -> Result<(Config, MakeRustlsConnect)> {
    let mut url = Url::parse(url)?;
    match roots {
        Some(_) => url.set("sslmode", "verify-full"),
        None => url.set_default("sslmode", "disable"),
    }
    let connector = interlock_conninfo::tls::connector(&mut url, roots)?;
    Ok((url.config()?, connector))
}

/// A certificate for members on loopback, whose files are removed with it.
pub struct Identity {
    pub certificate: NamedTempFile,
    key: NamedTempFile,
}

impl Identity {
    pub fn new() -> Result<Self> {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        let (mut certificate, mut key) = (NamedTempFile::new()?, NamedTempFile::new()?);
        certificate.write_all(made.cert.pem().as_bytes())?;
        key.write_all(made.signing_key.serialize_pem().as_bytes())?;
        Ok(Self { certificate, key })
    }

    pub fn settings(&self) -> Result<Vec<Setting>> {
        let files = [("certificate", &self.certificate), ("key", &self.key)].into_iter();
        files
            .map(|(name, file)| format!("clients.{name}={}", file.path().display()).parse())
            .collect()
    }
}
