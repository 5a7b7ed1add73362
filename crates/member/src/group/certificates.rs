//! When a running member's certificates expire, and taking up new ones.
//!
//! A certificate is checked only when a connection is made, so an expired one would show at the
//! next restart, perhaps months later. Hence the member says so, from long before.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use interlock_peer::Facts;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::error::{Context, Result, failed};
use crate::member::Member;
use crate::storage::secret;

pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// Outlasts a holiday, and is less than is left when a 90-day public certificate is renewed.
const CLIENTS_NOTICE_DAYS: u64 = 21;

/// Longer, since renewing takes a person with the authority's key.
const MEMBER_NOTICE_DAYS: u64 = 60;

const LOOK_EVERY: Duration = Duration::from_secs(60);

/// Of the certificates in use, in seconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiries {
    /// The one that other members are shown.
    pub member: Option<u64>,
    pub clients: Option<u64>,
}

fn seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

pub fn facts(path: &Path) -> Result<Facts> {
    let pem = std::fs::read_to_string(path).on("read", path)?;
    Facts::of(&pem).map_err(failed(&format!("read \"{}\"", path.display())))
}

fn expiry(certificate: Option<&Path>) -> Result<Option<u64>> {
    certificate.map(|path| Ok(seconds(facts(path)?.expires))).transpose()
}

impl Expiries {
    pub(crate) fn read(config: &Config) -> Result<Self> {
        Ok(Self {
            member: expiry(config.peers.certificate.as_deref())?,
            clients: expiry(config.clients.certificate.as_deref())?,
        })
    }

    /// What the operator should be told at `now`, if anything.
    pub(crate) fn warning(self, now: SystemTime) -> Option<String> {
        let certificates = [
            (self.member, MEMBER_NOTICE_DAYS, "its certificate", "no member can connect with it"),
            (
                self.clients,
                CLIENTS_NOTICE_DAYS,
                "its certificate for clients",
                "those that verify it cannot connect",
            ),
        ];
        let due = certificates.into_iter().filter_map(|(expires, notice_days, name, harm)| {
            let days = expires?.checked_sub(seconds(now)).map(|left| left.div_ceil(DAY.as_secs()));
            days.is_none_or(|days| days <= notice_days).then_some((days, name, harm))
        });
        let (days, name, harm) = due.min_by_key(|&(days, ..)| days)?;
        let news = match days {
            None => format!("has expired, so {harm}"),
            Some(0 | 1) => "expires within a day".into(),
            Some(days) => format!("expires in {days} days"),
        };
        Some(format!("{name} {news}; see `interlock certificate`"))
    }
}

/// Uses the files as they are now for new connections. If one will not do, what it would have
/// replaced stays in use.
pub fn reload(member: &Member) -> Result<()> {
    let Config { clients, peers, .. } = &member.config;
    for key in [&clients.key, &peers.key].into_iter().flatten() {
        secret::read(key)?;
    }
    let new = Expiries::read(&member.config)?;
    // A peer that is yet to start reads the files by itself.
    if let Ok(peer) = member.peer() {
        peer.reload_certificates().map_err(failed("reload the member's certificate"))?;
    }
    member.expiries.lock().member = new.member;
    member.gateway.reload_certificate().map_err(failed("reload the certificates"))?;
    member.expiries.lock().clients = new.clients;
    tracing::info!("reloaded the certificates");
    Ok(())
}

/// Logs the warning whenever it changes, which is once a day.
pub async fn keep_warning(member: Arc<Member>) {
    let mut last = None;
    loop {
        let warning = member.expiries.lock().warning(SystemTime::now());
        if let Some(warning) = warning.as_ref().filter(|_| warning != last) {
            tracing::warn!("member {}: {warning}", member.config.id);
        }
        last = warning;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warning_is_about_whichever_is_due_first() {
        let warning = |member: u64, clients: u64| {
            let [member, clients] = [member, clients].map(|day| Some(day * DAY.as_secs()));
            Expiries { member, clients }.warning(SystemTime::UNIX_EPOCH + DAY * 100)
        };
        assert_eq!(warning(161, 122), None);
        assert_eq!(Expiries::default().warning(SystemTime::now()), None);
        for (member, clients, expected) in [
            (160, 160, "its certificate expires in 60 days"),
            (160, 121, "its certificate for clients expires in 21 days"),
            (101, 101, "its certificate expires within a day"),
            (110, 99, "its certificate for clients has expired"),
            (99, 99, "its certificate has expired"),
        ] {
            assert!(warning(member, clients).unwrap().starts_with(expected), "{expected}");
        }
    }
}
