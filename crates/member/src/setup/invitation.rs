//! The one file that an operator carries to a new member's machine.

use std::path::Path;

use interlock_peer::{Credentials, GroupId};
use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use super::split_address;
use crate::error::{Context, Error, Result, failed};
use crate::{Config, admin, secret};

const AUTHORITY_KEY: &str = "authority.key";

/// It holds the authority's key, so that every member can invite others once the first is gone.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    pub(super) group: String,
    pub(super) database: String,
    pub(super) id: MemberId,
    pub(super) address: String,
    pub(super) seeds: Vec<String>,
    authority_certificate: String,
    authority_key: String,
}

impl Invitation {
    /// What the first member of a new group gives itself.
    pub(super) fn to_found(database: &str, address: &str) -> Result<Self> {
        let group = GroupId(rand::random());
        let authority = Credentials::authority(group).map_err(failed("make a certificate"))?;
        Ok(Self {
            group: group.to_string(),
            database: database.to_owned(),
            id: MemberId(1),
            address: address.to_owned(),
            seeds: Vec::new(),
            authority_certificate: authority.certificate,
            authority_key: authority.key,
        })
    }

    /// From the running member that `sponsor` describes, to member `id` at `address`.
    pub fn new(sponsor: &Config, id: MemberId, address: &str) -> Result<Self> {
        split_address(address)?;
        let certificate = sponsor.peers.authority.as_deref().ok_or_else(|| {
            Error::Refused("cannot invite a member to a group that has no peers.authority".into())
        })?;
        let mut members = admin::Client::reader_for(sponsor).status()?.addresses;
        // A slip of the finger would otherwise take a working member's address from it.
        if let Some(taken) = members.remove(&id).filter(|taken| taken != address) {
            return Err(Error::Refused(format!("there is a member {id} already, at {taken}")));
        }
        Ok(Self {
            group: sponsor.group.clone(),
            database: sponsor.database.clone(),
            id,
            address: address.to_owned(),
            seeds: members.into_values().filter(|seed| seed != address).collect(),
            authority_certificate: std::fs::read_to_string(certificate).on("read", certificate)?,
            authority_key: secret::read(&certificate.with_file_name(AUTHORITY_KEY))?,
        })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        secret::write(path, &toml::to_string(self).expect("an invitation is plain data"))
    }

    pub fn load(path: &Path) -> Result<Self> {
        // The parser's own message would quote the file, key and all.
        toml::from_str(&secret::read(path)?)
            .map_err(|_| Error::Refused(format!("\"{}\" is not an invitation", path.display())))
    }

    /// The new member's credentials, by the names that the template gives their files.
    pub(super) fn credentials(&self) -> Result<[(&'static str, String); 7]> {
        let action = "make a certificate";
        let group = GroupId(u128::from_str_radix(&self.group, 16).map_err(failed(action))?);
        let (key, (host, _)) = (&self.authority_key, split_address(&self.address)?);
        let member = Credentials::member(group, key, self.id).map_err(failed(action))?;
        let clients = Credentials::for_clients(group, key, host).map_err(failed(action))?;
        Ok([
            ("authority.crt", self.authority_certificate.clone()),
            (AUTHORITY_KEY, key.clone()),
            ("member.crt", member.certificate),
            ("member.key", member.key),
            ("clients.crt", clients.certificate),
            ("clients.key", clients.key),
            ("admin.token", secret::draw()),
        ])
    }
}
