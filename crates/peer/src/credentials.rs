//! A group's own certificate authority, and what it signs.

use std::fmt::Display;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use interlock_writeset::MemberId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;

use crate::{GroupId, PeerError};

/// A certificate is valid from this long before it is made, since clocks differ.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(24 * 3600);

const AUTHORITY_NAME: &str = "Interlock group";

/// In a certificate for clients, these come after the member's host and before its aliases.
const LOCAL_NAMES: [&str; 2] = ["localhost", "127.0.0.1"];

/// A certificate and its secret key, as PEM. Deliberately not `Debug`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub certificate: String,
    pub key: String,
}

/// Its own certificate does not expire, because clients keep copies that we could not renew.
pub struct Authority {
    pub credentials: Credentials,
    issuer: Issuer<'static, KeyPair>,
}

/// What a certificate says of itself. Nothing here is verified.
pub struct Facts {
    pub expires: SystemTime,
    /// As opposed to one that the operator obtained elsewhere.
    pub is_from_a_group: bool,
    /// The hosts and addresses that it is valid for.
    pub names: Vec<String>,
    public_key: Vec<u8>,
}

pub(crate) fn invalid(error: impl Display) -> PeerError {
    PeerError::Tls(error.to_string())
}

/// Every certificate bears the name for `None` too, for callers who do not know whom they call.
pub(crate) fn name(member: Option<MemberId>) -> String {
    member.map_or("member.interlock".into(), |id| format!("member-{id}.interlock"))
}

/// The name differs for each key, so that clients can trust an old and a new authority at once.
fn authority_params(group: GroupId, key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::default();
    let tag: String = key.der_bytes().iter().rev().take(4).map(|it| format!("{it:02x}")).collect();
    params.distinguished_name.push(DnType::CommonName, format!("{AUTHORITY_NAME} {group} {tag}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

impl Authority {
    pub fn new(group: GroupId) -> Result<Self, PeerError> {
        let key = KeyPair::generate().map_err(invalid)?;
        let certificate = authority_params(group, &key).self_signed(&key).map_err(invalid)?.pem();
        Self::from_credentials(group, Credentials { certificate, key: key.serialize_pem() })
    }

    pub fn from_credentials(group: GroupId, credentials: Credentials) -> Result<Self, PeerError> {
        let key = KeyPair::from_pem(&credentials.key).map_err(invalid)?;
        if Facts::of(&credentials.certificate)?.public_key != key.subject_public_key_info() {
            return Err(invalid("the key is not that of this group's authority"));
        }
        Ok(Self { credentials, issuer: Issuer::new(authority_params(group, &key), key) })
    }

    /// Makes what member `id` shows to the others.
    pub fn member(&self, id: MemberId, expires: SystemTime) -> Result<Credentials, PeerError> {
        let mut params = CertificateParams::new([name(Some(id)), name(None)]).map_err(invalid)?;
        params.distinguished_name.push(DnType::CommonName, format!("Interlock member {id}"));
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        self.sign(params, expires)
    }

    /// Makes what the member on `host` shows to PostgreSQL clients. It admits nobody to the group.
    pub fn for_clients(
        &self,
        host: &str,
        aliases: &[String],
        expires: SystemTime,
    ) -> Result<Credentials, PeerError> {
        let names = [host].into_iter().chain(LOCAL_NAMES).map(String::from);
        let names: Vec<_> = names.chain(aliases.iter().cloned()).collect();
        let mut params = CertificateParams::new(names).map_err(invalid)?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Strict verifiers, such as Python's, insist on it.
        params.use_authority_key_identifier_extension = true;
        self.sign(params, expires)
    }

    fn sign(
        &self,
        mut params: CertificateParams,
        expires: SystemTime,
    ) -> Result<Credentials, PeerError> {
        params.not_before = (SystemTime::now() - CLOCK_ERROR_MAX).into();
        params.not_after = expires.into();
        let key = KeyPair::generate().map_err(invalid)?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(invalid)?;
        Ok(Credentials { certificate: certificate.pem(), key: key.serialize_pem() })
    }
}

impl Facts {
    /// Of the first certificate in `pem`.
    pub fn of(pem: &str) -> Result<Self, PeerError> {
        let mut blocks = x509_parser::pem::Pem::iter_from_buffer(pem.as_bytes()).flatten();
        let block = blocks.find(|block| block.label == "CERTIFICATE");
        let block = block.ok_or_else(|| invalid("there is no certificate in the file"))?;
        let certificate = block.parse_x509().map_err(invalid)?;
        let mut issuers = certificate.issuer().iter_common_name().flat_map(|name| name.as_str());
        let names = certificate.subject_alternative_name().ok().flatten();
        let names = names.iter().flat_map(|it| &it.value.general_names);
        Ok(Self {
            names: names.filter_map(host_or_address).collect(),
            expires: certificate.validity().not_after.to_datetime().into(),
            is_from_a_group: issuers.any(|name| name.starts_with(AUTHORITY_NAME)),
            public_key: certificate.public_key().raw.to_vec(),
        })
    }

    /// What [`Authority::for_clients`] was given as such, if that made the certificate.
    pub fn aliases(&self) -> &[String] {
        self.names.get(1 + LOCAL_NAMES.len()..).filter(|_| self.is_from_a_group).unwrap_or_default()
    }
}

fn host_or_address(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(host) => Some(host.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let short = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            let address = short.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from));
            address.ok().map(|it| it.to_string())
        }
        _ => None,
    }
}
