//! What an operator does to a machine before a member runs on it, or while it is stopped.

mod backup;
mod copy;
mod disposable;
mod eject;
mod existing;
mod found;
mod invitation;
mod keys;
mod recovery;
mod restore;
mod source_settings;
mod unfinished;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use backup::back_up;
pub use disposable::found_disposable;
pub use eject::{EjectOptions, Ejected, eject_backup, eject_member};
pub use existing::{Finding, Report, found_on};
pub use found::{Founding, Login, found};
use interlock_link::SYSTEM_ROLE;
pub use interlock_link::explain_locking;
pub use interlock_peer::Recovery;
pub use invitation::Invitation;
pub use keys::{CERTIFICATE_DAYS, Renewal, Signer};
pub use recovery::recover;

use self::existing::IMPORTED_RULES;
use self::unfinished::Unfinished;
use crate::archive::{Archive, RecoveryTarget};
use crate::config::is_address;
use crate::error::{Context, Error, Result, failed};
use crate::postgres::{PORT, Postgres};
use crate::storage::data_dir::DataDir;
use crate::storage::{files, secret};
use crate::{Config, Owner};

const TEMPLATE: &str = include_str!("../config/template.toml");

/// Where on this machine a new member goes.
pub struct Installation {
    /// The certificates and the token are written beside this file.
    pub config_file: PathBuf,
    pub data_dir: PathBuf,
    pub client_port: u16,
    pub http: SocketAddr,
}

/// What a new group's database is made from.
pub enum Origin {
    Empty(Founding),
    /// A backup, or the data directory of a PostgreSQL that was shut down. It is only read.
    Existing(PathBuf),
    /// All commits of another group that come before the target.
    Archive(Archive, RecoveryTarget),
}

/// Creates a group whose one member is at `place`, and is reached by later members at `address`.
/// It is meant to have `size` members. `locking` replaces the `interlock.locking` that an existing database has.
pub fn init(
    place: &Installation,
    address: &str,
    size: usize,
    database: &str,
    origin: &Origin,
    locking: Option<bool>,
) -> Result<Report> {
    interlock_peer::check_size(size).map_err(failed("found the group"))?;
    if let Origin::Existing(source) = origin {
        existing::require_outside(source, &place.data_dir)?;
    }
    settle(place, &Invitation::to_found(database, address)?, |config, draft| {
        let report = match origin {
            Origin::Empty(founding) => found(std::slice::from_ref(config), size, founding)
                .map(|()| Report { is_locking: founding.is_locking, ..Report::default() }),
            Origin::Existing(source) => found_on(config, size, source, locking),
            Origin::Archive(archive, target) => {
                restore::found_on_archive(config, size, archive, *target, locking)
            }
        }?;
        if let Some(line) = &report.setting {
            // The template ends with `[postgres.settings]`.
            let text = std::fs::read_to_string(draft).on("read", draft)?;
            files::replace(draft, format!("{text}{line}\n").as_bytes())?;
        }
        if let Some(rules) = &report.rules {
            let (file, text) =
                (draft.with_file_name(IMPORTED_RULES), std::fs::read_to_string(draft));
            files::replace(&file, rules.as_bytes())?;
            file.parent().and_then(Owner::of).map(|owner| owner.give(&file)).transpose()?;
            let line = format!("hba_file = \"{IMPORTED_RULES}\"");
            let text = text.on("read", draft)?.replacen("#hba_file = \"pg_hba.conf\"", &line, 1);
            files::replace(draft, text.as_bytes())?;
        }
        Ok(report)
    })
}

/// Prepares this machine for the member that was invited. It fetches the database when it runs.
pub fn join(place: &Installation, invitation: &Invitation) -> Result<()> {
    settle(place, invitation, |config, _| DataDir::claim(config).map(drop))
}

/// Writes a member's settings and credentials, and takes them back if `prepare` fails, or at
/// the next try if it is interrupted. The member belongs to whoever owns the directory of its settings.
fn settle<T>(
    place: &Installation,
    invitation: &Invitation,
    prepare: impl FnOnce(&Config, &Path) -> Result<T>,
) -> Result<T> {
    let file = std::path::absolute(&place.config_file).on("resolve", &place.config_file)?;
    let dir = file.parent().unwrap_or(&file);
    let settings = settings(place, invitation)?;
    std::fs::create_dir_all(dir).on("create the directory", dir)?;
    let unfinished = Unfinished::lock(&file)?;
    unfinished.take_back()?;
    let credentials: Vec<_> =
        invitation.credentials().map(|(name, text)| (dir.join(name), text)).collect();
    let paths = || credentials.iter().map(|(path, _)| path);
    if let Some(path) = paths().chain([&file]).find(|path| path.exists()) {
        let path = path.display();
        return Err(Error::Refused(format!("cannot set up a member here: \"{path}\" exists")));
    }

    let draft = unfinished.draft(invitation.is_to_found());
    let write = |(path, text): &(PathBuf, String)| match path.extension() {
        Some(kind) if kind == "key" || kind == "token" => secret::write(path, text),
        _ => files::replace(path, text.as_bytes()),
    };
    let settled = files::replace(&draft, settings.as_bytes()).and_then(|()| {
        credentials.iter().try_for_each(write)?;
        let config = Config::load(&draft)?;
        let prepared = prepare(&config, &draft)?;
        if let Some(owner) = Owner::of(dir) {
            owner.give(&config.data_dir.canonicalize().on("resolve", &config.data_dir)?)?;
            paths().chain([&draft]).try_for_each(|path| owner.give(path))?;
        }
        files::rename(&draft, &file).map(|()| prepared)
    });
    settled.inspect_err(|_| drop(unfinished.take_back()))
}

fn settings(place: &Installation, invitation: &Invitation) -> Result<String> {
    let (host, port) = split_address(&invitation.address)?;
    let interface: IpAddr = match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    let data_dir = std::path::absolute(&place.data_dir).on("resolve", &place.data_dir)?;
    let values: [(&str, toml::Value); 10] = [
        ("id", invitation.keys.id.0.cast_signed().into()),
        ("group", invitation.keys.group.as_str().into()),
        ("database", invitation.database.as_str().into()),
        ("data_dir", data_dir.display().to_string().into()),
        ("clients", SocketAddr::new(interface, place.client_port).to_string().into()),
        ("require_tls", (!interface.is_loopback()).into()),
        ("peers", SocketAddr::new(interface, port).to_string().into()),
        ("advertise", invitation.address.as_str().into()),
        ("seeds", invitation.seeds.clone().into()),
        ("http", place.http.to_string().into()),
    ];
    let fill = |text: String, (name, value): &(&str, toml::Value)| {
        text.replace(&format!("= {{{name}}}"), &format!("= {value}"))
    };
    Ok(values.iter().fold(TEMPLATE.to_owned(), fill))
}

fn split_address(address: &str) -> Result<(&str, u16)> {
    let parts = address.rsplit_once(':').filter(|_| is_address(address));
    let parts = parts.and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let invalid = || Error::Refused(format!("invalid address \"{address}\": write host:port"));
    parts.map(|(host, port)| (host.trim_matches(['[', ']']), port)).ok_or_else(invalid)
}

/// Becomes a `psql` on the private socket of the member that runs on this machine, so it returns only
/// with an error. That needs neither the group nor the gateway. It needs no password either, since
/// only those who can read the data directory reach the socket. Nothing that it writes can commit,
/// because no gateway takes its write sets.
pub fn inspect(config: &Config, arguments: &[String]) -> Result<Infallible> {
    let postgres = Postgres::find(config, Arc::new(DataDir::visit(config)?))?;
    let mut psql = postgres.client_program("psql");
    psql.env(
        "PGOPTIONS",
        "-c default_transaction_read_only=on -c search_path=pg_catalog -c role=none",
    );
    psql.env("PGAPPNAME", "interlock inspect");
    psql.arg("--host").arg(postgres.socket_dir()).arg(format!("--port={PORT}"));
    psql.args(["--username", SYSTEM_ROLE, "--dbname", &config.database]).args(arguments);
    Err(psql.exec()).map_err(failed("run psql"))
}

/// Makes `address` the seed in settings that name none. It is how a founder knows, whatever becomes
/// of its data directory, that it is no longer alone.
pub fn name_first_seed(config_file: &Path, address: &str) -> Result<()> {
    use std::io::Write;
    use std::os::unix::fs::{MetadataExt, fchown};

    let text = std::fs::read_to_string(config_file).on("read", config_file)?;
    let seeds = toml::Value::from(vec![address]);
    let named = text.replacen("\nseeds = []", &format!("\nseeds = {seeds}"), 1);
    if named == text {
        return Err(Error::Refused("the settings have no line \"seeds = []\"".into()));
    }
    let draft = config_file.with_extension("new");
    files::remove(&draft)?;
    let write = || {
        let (old, mut file) = (config_file.metadata()?, std::fs::File::create_new(&draft)?);
        file.set_permissions(old.permissions())?;
        fchown(&file, Some(old.uid()), Some(old.gid()))?;
        file.write_all(named.as_bytes())?;
        file.sync_all()
    };
    write().on("write", config_file)?;
    files::rename(&draft, &std::path::absolute(config_file).on("find", config_file)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written() -> String {
        let place = Installation {
            config_file: "interlock.toml".into(),
            data_dir: "/var/lib/interlock".into(),
            client_port: 5432,
            http: (Ipv4Addr::LOCALHOST, 8432).into(),
        };
        let invitation = Invitation::to_found("app", "db1.example:7432").unwrap();
        settings(&place, &invitation).unwrap()
    }

    #[test]
    fn a_member_beyond_loopback_is_set_up_to_encrypt() {
        let config: Config = toml::from_str(&written()).unwrap();
        config.validate().unwrap();
        assert!(config.clients.requires_tls() && config.peers.authority.is_some());
        assert!(config.http.listen.ip().is_loopback());
    }

    #[test]
    fn every_example_in_the_template_is_a_setting_and_the_defaults_are_true() {
        let uncomment = |line: &str| match line.strip_prefix('#') {
            Some(setting) if !setting.starts_with(' ') => format!("{setting}\n"),
            _ => format!("{line}\n"),
        };
        let text: String = written().lines().map(uncomment).collect();
        let mut config: Config = toml::from_str(&text).unwrap();
        config.validate().unwrap();
        config.replication.appliers = None;
        assert_eq!(config.replication, Default::default());
        assert_eq!(config.archive, Some(Default::default()));
    }
}
