//! Mutual TLS under an authority of the group's own. A certificate names one member.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use interlock_writeset::MemberId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Stream;
use crate::{GroupId, PeerError};

/// PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The certificate of the group's authority.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// A certificate and its secret key, as PEM. Deliberately not `Debug`.
#[derive(Clone)]
pub struct Credentials {
    pub certificate: String,
    pub key: String,
}

fn invalid(error: impl Display) -> PeerError {
    PeerError::Tls(error.to_string())
}

/// Every certificate bears the name for `None` too, for callers who do not know whom they call.
fn name(member: Option<MemberId>) -> String {
    member.map_or("member.interlock".into(), |id| format!("member-{id}.interlock"))
}

fn server_name(member: Option<MemberId>) -> ServerName<'static> {
    name(member).try_into().expect("the names are well-formed")
}

fn authority_params(group: GroupId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Interlock group {group}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

impl Credentials {
    /// Makes a new authority for `group`.
    pub fn authority(group: GroupId) -> Result<Self, PeerError> {
        let key = KeyPair::generate().map_err(invalid)?;
        let certificate = authority_params(group).self_signed(&key).map_err(invalid)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// Makes a member's credentials, given the key of `group`'s authority.
    pub fn member(group: GroupId, authority_key: &str, id: MemberId) -> Result<Self, PeerError> {
        let mut params = CertificateParams::new([name(Some(id)), name(None)]).map_err(invalid)?;
        params.distinguished_name.push(DnType::CommonName, format!("Interlock member {id}"));
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Self::sign(group, authority_key, params)
    }

    /// Makes what the member on `host` shows to PostgreSQL clients. It admits nobody to the group.
    pub fn for_clients(group: GroupId, authority_key: &str, host: &str) -> Result<Self, PeerError> {
        let names = [host, "localhost", "127.0.0.1"].map(String::from);
        let mut params = CertificateParams::new(names).map_err(invalid)?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Strict verifiers, such as Python's, insist on it.
        params.use_authority_key_identifier_extension = true;
        Self::sign(group, authority_key, params)
    }

    fn sign(group: GroupId, authority: &str, params: CertificateParams) -> Result<Self, PeerError> {
        let authority_key = KeyPair::from_pem(authority).map_err(invalid)?;
        let issuer = Issuer::new(authority_params(group), authority_key);
        let key = KeyPair::generate().map_err(invalid)?;
        let certificate = params.signed_by(&key, &issuer).map_err(invalid)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }
}

pub(crate) fn is_issued_to(certificate: &CertificateDer, id: MemberId) -> bool {
    let check = |parsed| rustls::client::verify_server_name(&parsed, &server_name(Some(id)));
    ParsedCertificate::try_from(certificate).and_then(check).is_ok()
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, PeerError> {
    T::from_pem_file(path).map_err(|error| invalid(format!("\"{}\": {error}", path.display())))
}

impl Tls {
    pub(crate) fn load(&self, id: MemberId) -> Result<Context, PeerError> {
        let mut roots = RootCertStore::empty();
        roots.add(read_pem(&self.authority)?).map_err(invalid)?;
        let certificate: CertificateDer = read_pem(&self.certificate)?;
        let key: PrivateKeyDer = read_pem(&self.key)?;
        if !is_issued_to(&certificate, id) {
            let path = self.certificate.display();
            return Err(invalid(format!("\"{path}\" was not issued to member {id}")));
        }

        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring has no post-quantum exchange, but builds everywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let versions = &[&rustls::version::TLS13];
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(versions)
            .map_err(invalid)?
            .with_client_cert_verifier(verifier.build().map_err(invalid)?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())
            .map_err(invalid)?;
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(versions)
            .map_err(invalid)?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)
            .map_err(invalid)?;
        Ok(Context { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}

pub(crate) struct Context {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Context {
    pub async fn connect(&self, socket: TcpStream, to: Option<MemberId>) -> io::Result<Stream> {
        Ok(Box::new(self.connector.connect(server_name(to), socket).await?))
    }

    /// Also returns the caller's certificate, which the authority has signed.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, CertificateDer<'static>)> {
        let stream = self.acceptor.accept(socket).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
        Ok((Box::new(stream), certificate.ok_or(io::ErrorKind::PermissionDenied)?))
    }
}
