//! The certificate that clients are shown.

use std::sync::Arc;

use ring::digest::{self, Digest};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use x509_parser::oid_registry as oid;
use x509_parser::signature_algorithm::SignatureAlgorithm;

use super::StartError;
use crate::Tls;

/// Replaced as a whole, so that a login is bound to the very certificate that it was shown.
#[derive(Clone)]
pub struct Identity {
    pub acceptor: TlsAcceptor,
    /// What SCRAM binds a login to.
    pub end_point: Option<Digest>,
}

impl Identity {
    pub fn load(tls: &Tls) -> Result<Self, StartError> {
        let chain: Vec<_> = CertificateDer::pem_file_iter(&tls.certificate)
            .and_then(Iterator::collect)
            .map_err(|error| StartError::Tls(format!("{}: {error}", tls.certificate.display())))?;
        let key = PrivateKeyDer::from_pem_file(&tls.key)
            .map_err(|error| StartError::Tls(format!("{}: {error}", tls.key.display())))?;
        let end_point = chain.first().and_then(end_point);
        #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| StartError::Tls(error.to_string()))?;
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        config.alpn_protocols = vec![b"postgresql".to_vec()];
        // PostgreSQL's drivers do not resume sessions.
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), end_point })
    }
}

/// RFC 5929 hashes a certificate with the function that its signature used, but with SHA-256 in
/// place of SHA-1. Some signatures, such as Ed25519, have none, and then nothing can be bound.
fn end_point(certificate: &CertificateDer) -> Option<Digest> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let name = match SignatureAlgorithm::try_from(&parsed.signature_algorithm) {
        Ok(SignatureAlgorithm::RSASSA_PSS(parameters)) => {
            parameters.hash_algorithm_oid().to_owned()
        }
        _ => parsed.signature_algorithm.algorithm.to_owned(),
    };
    let functions = [
        (oid::OID_PKCS1_SHA1WITHRSA, &digest::SHA256),
        (oid::OID_PKCS1_SHA256WITHRSA, &digest::SHA256),
        (oid::OID_PKCS1_SHA384WITHRSA, &digest::SHA384),
        (oid::OID_PKCS1_SHA512WITHRSA, &digest::SHA512),
        (oid::OID_SIG_ECDSA_WITH_SHA256, &digest::SHA256),
        (oid::OID_SIG_ECDSA_WITH_SHA384, &digest::SHA384),
        (oid::OID_SIG_ECDSA_WITH_SHA512, &digest::SHA512),
        (oid::OID_NIST_HASH_SHA256, &digest::SHA256),
        (oid::OID_NIST_HASH_SHA384, &digest::SHA384),
        (oid::OID_NIST_HASH_SHA512, &digest::SHA512),
    ];
    let (_, function) = functions.into_iter().find(|(known, _)| *known == name)?;
    Some(digest::digest(function, certificate))
}
