//! What the authority issues to a member, and how that is renewed.
//!
//! The authority's key is needed only here, to issue. No running member reads it, and nothing
//! that is carried to another member holds it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use interlock_peer::{Authority, Credentials, Facts};
use interlock_writeset::MemberId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::split_address;
use crate::Config;
use crate::error::{Context, Error, Result, failed};
use crate::group::certificates::{self, DAY};
use crate::http::admin;
use crate::lifecycle::wiring;
use crate::storage::{files, secret};

/// Two years, which is within what clients' TLS libraries accept from a private authority.
pub const CERTIFICATE_DAYS: u16 = 730;

pub(super) const AUTHORITY_KEY: &str = "authority.key";
pub(super) const AUTHORITY_CERTIFICATE: &str = "authority.crt";

/// All that one member needs to prove who it is.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Keys {
    pub group: String,
    pub id: MemberId,
    pub authority: String,
    pub member: Credentials,
    pub clients: Credentials,
}

/// An authority that is ready to issue.
pub struct Signer {
    pub(super) authority: Authority,
    pub(super) group: String,
    pub(super) days: u16,
    /// Further names by which clients reach the members, such as a load balancer's. At first they
    /// are those that the signing member has.
    pub aliases: Vec<String>,
}

impl Signer {
    /// The authority of `config`'s group. Without `key`, looks for that beside its certificate.
    pub fn present(config: &Config, key: Option<String>, days: u16) -> Result<Self> {
        let path = authority_path(config)?;
        let certificate = fs::read_to_string(path).on("read", path)?;
        let beside = path.with_file_name(AUTHORITY_KEY);
        let key = match key {
            Some(key) => key,
            None if beside.exists() => secret::read(&beside)?,
            None => {
                return Err(Error::Refused(format!(
                    "cannot sign without the authority's key, which `init` wrote to \
                     {AUTHORITY_KEY} on the first member: pass --authority-key. If it is lost, \
                     see `interlock certificate issue --new-authority`"
                )));
            }
        };
        let credentials = Credentials { certificate, key };
        let authority = Authority::from_credentials(wiring::group_id(config), credentials);
        let authority = authority.map_err(failed("use the authority's key"))?;
        Ok(Self { authority, group: config.group.clone(), days, aliases: aliases(config) })
    }

    /// A new authority for `config`'s group, which is saved in the directory `target`.
    pub fn successor(config: &Config, target: &Path, days: u16) -> Result<Self> {
        let authority = Authority::new(wiring::group_id(config));
        let authority = authority.map_err(failed("make an authority"))?;
        prepare(target)?;
        let Credentials { certificate, key } = &authority.credentials;
        secret::write(&target.join(AUTHORITY_KEY), key)?;
        files::replace(&target.join(AUTHORITY_CERTIFICATE), certificate.as_bytes())?;
        Ok(Self { authority, group: config.group.clone(), days, aliases: aliases(config) })
    }

    pub(super) fn keys(&self, id: MemberId, address: &str) -> Result<Keys> {
        let (action, (host, _)) = ("make a certificate", split_address(address)?);
        let expires = SystemTime::now() + DAY * self.days.into();
        Ok(Keys {
            group: self.group.clone(),
            id,
            authority: self.authority.credentials.certificate.clone(),
            member: self.authority.member(id, expires).map_err(failed(action))?,
            clients: self
                .authority
                .for_clients(host, &self.aliases, expires)
                .map_err(failed(action))?,
        })
    }

    /// Writes a renewal for each member that the running member of `config` knows of. That needs
    /// no quorum, so it works when all certificates have expired.
    pub fn issue(&self, config: &Config, target: &Path) -> Result<Vec<PathBuf>> {
        let members = admin::Client::reader_for(config).status()?.addresses;
        prepare(target)?;
        let write = |(id, address): (MemberId, String)| {
            let path = target.join(format!("member{id}.renewal"));
            save(&self.keys(id, &address)?, &path).map(|()| path)
        };
        members.into_iter().map(write).collect()
    }
}

/// A file that [`Signer::issue`] wrote.
pub struct Renewal(Keys);

impl Renewal {
    pub fn load(path: &Path) -> Result<Self> {
        load(path, "a renewal").map(Self)
    }

    /// Puts the certificates where `config` says. The one for clients is left alone if the operator
    /// obtained it elsewhere.
    pub fn install(self, config: &Config, may_drop_aliases: bool) -> Result<()> {
        let Self(keys) = self;
        let refuse = |why: String| Err(Error::Refused(format!("cannot use this renewal: {why}")));
        let facts = Facts::of(&keys.member.certificate).map_err(failed("read the renewal"))?;
        if keys.group != config.group {
            return refuse(format!("it is for group {}, not {}", keys.group, config.group));
        } else if keys.id != config.id {
            return refuse(format!(
                "it is for member {}, and this is member {}",
                keys.id, config.id
            ));
        } else if facts.expires <= SystemTime::now() {
            return refuse("it has expired".into());
        }
        let new = Facts::of(&keys.clients.certificate).map_err(failed("read the renewal"))?;
        let is_kept = |old: &String| new.names.iter().any(|it| it.eq_ignore_ascii_case(old));
        if let Some(lost) = aliases(config).iter().find(|it| !may_drop_aliases && !is_kept(it)) {
            return refuse(format!(
                "it lacks the name {lost}, which clients may verify. Issue it again with an \
                 --alias for each name, or pass --drop-aliases"
            ));
        }

        let Config { peers, clients, .. } = config;
        replace(authority_path(config)?, &keys.authority)?;
        let is_ours = |path: &PathBuf| certificates::facts(path).is_ok_and(|it| it.is_from_a_group);
        let clients_certificate = clients.certificate.clone().filter(is_ours);
        for (certificate, key, new) in [
            (&peers.certificate, &peers.key, &keys.member),
            (&clients_certificate, &clients.key, &keys.clients),
        ] {
            if let (Some(certificate), Some(key)) = (certificate, key) {
                replace(key, &new.key)?;
                replace(certificate, &new.certificate)?;
            }
        }
        Ok(())
    }
}

/// Those in the member's certificate for clients. One that cannot be read has none to keep.
fn aliases(config: &Config) -> Vec<String> {
    let facts = config.clients.certificate.as_deref().and_then(|it| certificates::facts(it).ok());
    facts.map(|it| it.aliases().to_vec()).unwrap_or_default()
}

/// Keeps the mode, and is private until then.
fn replace(path: &Path, text: &str) -> Result<()> {
    let (old, draft) = (fs::metadata(path).on("read", path)?, path.with_extension("new"));
    files::remove(&draft)?;
    secret::write(&draft, text)?;
    fs::set_permissions(&draft, old.permissions()).on("write", path)?;
    files::rename(&draft, path)
}

fn authority_path(config: &Config) -> Result<&Path> {
    let path = config.peers.authority.as_deref();
    path.ok_or_else(|| Error::Refused("this group has no peers.authority".into()))
}

fn prepare(dir: &Path) -> Result<()> {
    if dir.is_dir() { Ok(()) } else { files::make_dir(dir, 0o700) }
}

pub(super) fn save<T: Serialize>(contents: &T, path: &Path) -> Result<()> {
    secret::write(path, &toml::to_string(contents).expect("keys are plain data"))
}

pub(super) fn load<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    // The parser's own message would quote the file, keys and all.
    toml::from_str(&secret::read(path)?)
        .map_err(|_| Error::Refused(format!("\"{}\" is not {what}", path.display())))
}
