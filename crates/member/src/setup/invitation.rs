//! The one file that an operator carries to a new member's machine.

use std::path::Path;

use interlock_peer::{Authority, GroupId};
use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};

use super::keys::{self, AUTHORITY_CERTIFICATE, AUTHORITY_KEY, CERTIFICATE_DAYS, Keys, Signer};
use crate::Config;
use crate::error::{Error, Result, failed};
use crate::http::admin;
use crate::storage::{files, secret};

/// The files that every member has beside its settings.
pub(super) const CREDENTIALS: [&str; 6] = [
    AUTHORITY_CERTIFICATE,
    "member.crt",
    "member.key",
    "clients.crt",
    "clients.key",
    "admin.token",
];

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

    /// Overwrites only what an earlier try to invite the same member has left.
    pub fn save(&self, path: &Path) -> Result<()> {
        let is_same = |old: Self| {
            (&old.keys.group, old.keys.id, &old.address)
                == (&self.keys.group, self.keys.id, &self.address)
        };
        let is_left_over = |file: std::fs::Metadata| {
            file.is_file() && (file.len() == 0 || Self::load(path).is_ok_and(is_same))
        };
        if path.symlink_metadata().is_ok_and(is_left_over) {
            files::remove(path)?;
        }
        keys::save(self, path)
    }

    pub fn load(path: &Path) -> Result<Self> {
        keys::load(path, "an invitation")
    }

    pub(super) fn is_to_found(&self) -> bool {
        self.authority_key.is_some()
    }

    /// The new member's credentials, by the names that the template gives their files.
    pub(super) fn credentials(&self) -> impl Iterator<Item = (&'static str, String)> {
        let Keys { authority, member, clients, .. } = &self.keys;
        let texts = [
            authority,
            &member.certificate,
            &member.key,
            &clients.certificate,
            &clients.key,
            &secret::draw(),
        ];
        let files = CREDENTIALS.into_iter().zip(texts.map(String::clone));
        files.chain(self.authority_key.clone().map(|key| (AUTHORITY_KEY, key)))
    }
}
