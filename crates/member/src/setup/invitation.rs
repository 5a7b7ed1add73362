//! The one file that an operator carries to a new member's machine.

use std::path::Path;

use interlock_peer::{Authority, GroupId};
use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use super::keys::{self, AUTHORITY_CERTIFICATE, AUTHORITY_KEY, CERTIFICATE_DAYS, Keys, Signer};
use crate::Config;
use crate::error::{Error, Result, failed};
use crate::http::admin;
use crate::storage::secret;

/// It lets its holder be this one member, and no other.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    pub(super) database: String,
    pub(super) address: String,
    pub(super) seeds: Vec<String>,
    pub(super) keys: Keys,
    /// Only the founder's has it, and that is never saved.
    #[serde(skip)]
    authority_key: Option<String>,
}

impl Invitation {
    /// What the first member of a new group gives itself.
    pub(super) fn to_found(database: &str, address: &str) -> Result<Self> {
        let group = GroupId(rand::random());
        let authority = Authority::new(group).map_err(failed("make an authority"))?;
        let signer = Signer {
            authority,
            group: group.to_string(),
            days: CERTIFICATE_DAYS,
            aliases: Vec::new(),
        };
        Ok(Self {
            database: database.to_owned(),
            address: address.to_owned(),
            seeds: Vec::new(),
            keys: signer.keys(MemberId(1), address)?,
            authority_key: Some(signer.authority.credentials.key),
        })
    }

    /// From the running member that `sponsor` describes, to member `id` at `address`.
    pub fn new(sponsor: &Config, signer: &Signer, id: MemberId, address: &str) -> Result<Self> {
        let keys = signer.keys(id, address)?;
        let mut members = admin::Client::reader_for(sponsor).status()?.addresses;
        // A slip of the finger would otherwise take a working member's address from it.
        if let Some(taken) = members.remove(&id).filter(|taken| taken != address) {
            return Err(Error::Refused(format!("there is a member {id} already, at {taken}")));
        }
        Ok(Self {
            database: sponsor.database.clone(),
            address: address.to_owned(),
            seeds: members.into_values().filter(|seed| seed != address).collect(),
            keys,
            authority_key: None,
        })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        keys::save(self, path)
    }

    pub fn load(path: &Path) -> Result<Self> {
        keys::load(path, "an invitation")
    }

    /// The new member's credentials, by the names that the template gives their files.
    pub(super) fn credentials(&self) -> impl Iterator<Item = (&'static str, String)> {
        let Keys { authority, member, clients, .. } = &self.keys;
        let files = [
            (AUTHORITY_CERTIFICATE, authority.clone()),
            ("member.crt", member.certificate.clone()),
            ("member.key", member.key.clone()),
            ("clients.crt", clients.certificate.clone()),
            ("clients.key", clients.key.clone()),
            ("admin.token", secret::draw()),
        ];
        files.into_iter().chain(self.authority_key.clone().map(|key| (AUTHORITY_KEY, key)))
    }
}
