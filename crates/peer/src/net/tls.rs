//! Mutual TLS under an authority of the group's own. A certificate names one member.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use interlock_writeset::MemberId;
use parking_lot::RwLock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{AlertDescription, CertificateError, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::Stream;
use crate::PeerError;
use crate::credentials::{invalid, name};

/// PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The certificate of the group's authority.
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

fn server_name(member: Option<MemberId>) -> ServerName<'static> {
    name(member).try_into().expect("the names are well-formed")
}

pub(crate) fn is_issued_to(certificate: &CertificateDer, id: MemberId) -> bool {
    let check = |parsed| rustls::client::verify_server_name(&parsed, &server_name(Some(id)));
    ParsedCertificate::try_from(certificate).and_then(check).is_ok()
}

/// Words the failures that an operator will meet. The library's own words hold the time of day,
/// which would make news for the log of every attempt.
pub(crate) fn explain(error: &io::Error) -> Option<&'static str> {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    match error.get_ref()?.downcast_ref()? {
        InvalidCertificate(CertificateError::ExpiredContext { .. }) => {
            Some("its certificate has expired; see `interlock certificate`")
        }
        InvalidCertificate(CertificateError::NotValidYetContext { .. }) => {
            Some("its certificate is not valid yet by this machine's clock")
        }
        InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
            Some("its certificate is from another authority")
        }
        AlertReceived(AlertDescription::CertificateExpired) => {
            Some("by its clock, this member's certificate has expired or is not valid yet")
        }
        _ => None,
    }
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T, PeerError> {
    T::from_pem_file(path).map_err(|error| invalid(format!("\"{}\": {error}", path.display())))
}

impl Tls {
    pub(crate) fn load(&self, id: MemberId) -> Result<Context, PeerError> {
        Ok(Context { files: self.clone(), id, ends: RwLock::new(self.read(id)?) })
    }

    fn read(&self, id: MemberId) -> Result<Ends, PeerError> {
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
        Ok(Ends { acceptor: Arc::new(server).into(), connector: Arc::new(client).into() })
    }
}

pub(crate) struct Context {
    files: Tls,
    id: MemberId,
    ends: RwLock<Ends>,
}

struct Ends {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl Context {
    pub fn reload(&self) -> Result<(), PeerError> {
        let ends = self.files.read(self.id)?;
        *self.ends.write() = ends;
        Ok(())
    }

    pub async fn connect(&self, socket: Stream, to: Option<MemberId>) -> io::Result<Stream> {
        let connector = self.ends.read().connector.clone();
        Ok(Box::new(connector.connect(server_name(to), socket).await?))
    }

    /// Also returns the caller's certificate, which the authority has signed.
    pub async fn accept(&self, socket: Stream) -> io::Result<(Stream, CertificateDer<'static>)> {
        let acceptor = self.ends.read().acceptor.clone();
        let stream = acceptor.accept(socket).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
        Ok((Box::new(stream), certificate.ok_or(io::ErrorKind::PermissionDenied)?))
    }
}
