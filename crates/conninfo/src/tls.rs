//! TLS as a URL's `sslmode`, `sslrootcert`, `sslcert` and `sslkey` ask for it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::url::Url;

/// Takes these keywords out of the URL, and leaves an `sslmode` that tokio-postgres knows.
pub fn connector(url: &mut Url, tls_root: Option<&Path>) -> Result<MakeRustlsConnect> {
    let mode = match url.take("sslmode").unwrap_or("prefer".into()) {
        mode if mode != "disable" && tls_root.is_some() && mode != "verify-ca" => {
            "verify-full".into()
        }
        mode if mode == "allow" => "prefer".into(),
        mode => mode,
    };
    let verifies = ["verify-ca", "verify-full"].contains(&&*mode);
    url.set("sslmode", if verifies { "require" } else { &mode });
    let root = url.take("sslrootcert").map(PathBuf::from).or(tls_root.map(Path::to_owned));
    // At `prefer`, libpq would go on without TLS if that file did not vouch for the server.
    let root = root.or_else(|| in_home("root.crt").filter(|_| verifies || mode == "require"));
    ensure!(root.is_some() || !verifies, "sslmode={mode} needs sslrootcert, or --tls-root");
    if let Some(path) = in_home("root.crl").filter(|_| root.is_some() && mode != "disable") {
        bail!("cannot check a certificate against the revocation list {path:?}");
    }
    let mut roots = None;
    if let Some(path) = root.filter(|_| mode != "disable") {
        roots.insert(RootCertStore::empty()).add_parsable_certificates(certificates(&path)?);
    }

    #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
    let provider = rustls::crypto::ring::default_provider();
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Verifier { roots, checks_name: mode == "verify-full", algorithms };
    let builder = ClientConfig::builder_with_provider(provider.into());
    let builder = builder.with_safe_default_protocol_versions()?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
    Ok(MakeRustlsConnect::new(match url.take("sslcert") {
        Some(chain) => {
            let path = url.take("sslkey").map(PathBuf::from).or_else(|| in_home("postgresql.key"));
            let path = path.context("sslcert needs sslkey")?;
            let key = PrivateKeyDer::from_pem_file(&path);
            let key = key.with_context(|| format!("could not read {path:?}"))?;
            builder.with_client_auth_cert(certificates(chain.as_ref())?, key)?
        }
        None => builder.with_no_client_auth(),
    }))
}

/// One of the files that libpq reads unasked, if it is there.
fn in_home(name: &str) -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".postgresql").join(name)).filter(|it| it.exists())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    read.with_context(|| format!("could not read {path:?}"))
}

/// As in libpq, a certificate is checked only if there are roots, and its name only for `verify-full`.
#[derive(Debug)]
struct Verifier {
    roots: Option<RootCertStore>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(roots) = &self.roots {
            let parsed = ParsedCertificate::try_from(certificate)?;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                roots,
                chain,
                now,
                self.algorithms.all,
            )?;
            if self.checks_name {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signed, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
