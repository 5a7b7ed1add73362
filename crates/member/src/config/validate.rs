//! Settings that contradict one another, or would break a promise.

use super::{Config, Size};
use crate::error::{Error, Result};
use crate::postgres::settings;

/// PostgreSQL cuts longer names short without a word.
const NAME_BYTES_MAX: usize = 63;

impl Config {
    /// Reports every problem at once, so that fixing a file takes one round.
    pub fn validate(&self) -> Result<()> {
        let Self { clients, peers, http, replication, machine, .. } = self;
        let peer_tls = [&peers.authority, &peers.certificate, &peers.key].map(Option::is_some);
        let listeners = [clients.listen, peers.listen, http.listen];
        let counts = [
            machine.cores,
            clients.loops,
            clients.connections_max,
            clients.backends_max,
            clients.running_max,
            replication.appliers,
        ];
        let rules = [
            (self.id.0 >= 1, "id counts from 1"),
            (self.group_id().is_some(), "group must be the 32 hex digits that `init` drew"),
            (is_name(&self.database), "database must be a name of 1 to 63 bytes"),
            (
                !self.runtime_dir.starts_with(&self.data_dir),
                "runtime_dir cannot be inside data_dir, or a copy of the disk would hold it too",
            ),
            (!self.database.starts_with("template"), "database cannot be a template"),
            (
                clients.certificate.is_some() == clients.key.is_some(),
                "clients.certificate and clients.key go together",
            ),
            (
                !clients.requires_tls() || clients.certificate.is_some(),
                "clients.require_tls needs clients.certificate, and is on by default if \
                 clients.listen is beyond loopback",
            ),
            (
                peer_tls == [true; 3] || peer_tls == [false; 3],
                "peers.authority, peers.certificate and peers.key go together",
            ),
            (
                peer_tls[0] || peers.listen.ip().is_loopback(),
                "peers.listen is beyond loopback, so members must authenticate: \
                 set peers.authority, peers.certificate and peers.key",
            ),
            (
                peers.advertise.is_some() || !peers.listen.ip().is_unspecified(),
                "peers.listen names no one address, so peers.advertise must",
            ),
            (
                peers.seeds.iter().chain(&peers.advertise).all(|address| is_address(address)),
                "peers.advertise and peers.seeds are written host:port",
            ),
            (
                (0..3).all(|at| listeners[at] != listeners[(at + 1) % 3]),
                "clients.listen, peers.listen and http.listen must differ",
            ),
            (!counts.contains(&Some(0)), "a count of cores, loops, backends or appliers is 0"),
            (
                clients.backends_max.zip(clients.loops).is_none_or(|(all, loops)| all >= loops),
                "clients.backends_max leaves some of clients.loops without a backend",
            ),
            (
                machine.memory.is_none_or(|memory| memory >= Size::megabytes(64)),
                "machine.memory must be at least 64MB",
            ),
            (
                (Size(1 << 10)..=Size::megabytes(2000 << 10)).contains(&replication.write_set_max),
                "replication.write_set_max must be between 1kB and 2000GB",
            ),
            (replication.staleness_max_ms >= 100, "replication.staleness_max_ms is below 100"),
            (
                (Size(32 << 10)..=Size::gigabytes(16)).contains(&replication.transfer_rate),
                "replication.transfer_rate must be between 32kB and 16GB",
            ),
            (
                self.archive
                    .iter()
                    .flat_map(|it| {
                        [it.flush_every, it.full_backup_every, it.incremental_backup_every]
                    })
                    .all(|interval| interval.as_secs() >= 1),
                "an interval in [archive] is under a second",
            ),
            (self.archive.iter().all(|it| it.retention_days >= 1), "archive.retention_days is 0"),
            (
                self.archive.iter().all(|it| it.queue_max >= Size::megabytes(64)),
                "archive.queue_max must be at least 64MB",
            ),
        ];
        let broken = rules.iter().filter(|(holds, _)| !holds).map(|(_, rule)| rule.to_string());
        let overrides = self.postgres.settings.iter();
        let problems: Vec<_> = broken
            .chain(overrides.filter_map(|(name, to)| settings::objection(name, to)))
            .collect();
        if problems.is_empty() { Ok(()) } else { Err(Error::Settings(problems.join("; "))) }
    }

    pub(crate) fn group_id(&self) -> Option<u128> {
        u128::from_str_radix(&self.group, 16).ok().filter(|_| self.group.len() == 32)
    }
}

pub(crate) fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(char::is_control)
}

pub(crate) fn is_address(address: &str) -> bool {
    let parts = address.rsplit_once(':');
    parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn complaint(settings: &str) -> String {
        let group = Config::draw_group();
        let text = format!("id = 1\ngroup = '{group}'\ndatabase = 'a'\ndata_dir = 'd'\n{settings}");
        match toml::from_str::<Config>(&text) {
            Ok(config) => config.validate().map_or_else(|error| error.to_string(), |()| "".into()),
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn the_defaults_are_valid() {
        assert_eq!(complaint(""), "");
    }

    #[test]
    fn clients_beyond_loopback_need_tls_unless_that_is_turned_off() {
        let requires =
            |text: &str| toml::from_str::<super::super::Clients>(text).unwrap().requires_tls();
        assert!(requires("listen = '0.0.0.0:5432'"));
        assert!(!requires("listen = '0.0.0.0:5432'\nrequire_tls = false"));
        assert!(!requires(""));
    }

    #[test]
    fn each_mistake_is_named() {
        let cases = [
            ("[clients]\nlisen = 'x'", "unknown field `lisen`"),
            ("[clients]\nrequire_tls = true", "needs clients.certificate"),
            ("[clients]\nlisten = '0.0.0.0:5432'", "needs clients.certificate"),
            ("[postgres.settings]\nclients.require_tls = true", "into the section [clients]"),
            ("[postgres.settings]\n'peers.seeds' = 'db1:1'", "into the section [peers]"),
            ("[peers]\nlisten = '10.0.0.1:7432'", "members must authenticate"),
            ("[peers]\nseeds = ['db1']", "host:port"),
            ("[http]\nlisten = '127.0.0.1:5432'", "must differ"),
            ("[replication]\nlog_retention = '12'", "invalid size"),
            ("[postgres.settings]\nFsync = false", "cannot be changed"),
            ("[postgres.settings]\n\"a\\nfsync\" = 1", "not the name of a setting"),
        ];
        for (settings, expected) in cases {
            assert!(complaint(settings).contains(expected), "{}", complaint(settings));
        }
    }
}
