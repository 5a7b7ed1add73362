//! TLS between the driver and the members.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use interlock_dev::Setting;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tempfile::NamedTempFile;
use tokio_postgres_rustls::MakeRustlsConnect;

/// Returns a connector that trusts the certificates in the file `roots`, and checks the host's name.
pub fn connector(roots: &Path) -> Result<MakeRustlsConnect> {
    let mut store = RootCertStore::empty();
    let certificates = CertificateDer::pem_file_iter(roots);
    for certificate in
        certificates.with_context(|| format!("could not read \"{}\"", roots.display()))?
    {
        store.add(certificate?)?;
    }
    #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(MakeRustlsConnect::new(builder.with_root_certificates(store).with_no_client_auth()))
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
