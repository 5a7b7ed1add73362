//! Asks the other members questions in the name of one that is not running.

use std::sync::Arc;

use interlock_consensus::Membership;
use interlock_logstore::{Directory, Log, LogError};
use interlock_writeset::MemberId;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::generations::Generations;
use crate::net::Network;
use crate::{PeerConfig, PeerError, Stream};

/// It writes nothing, and takes no part in the agreement.
pub struct Visitor(Arc<Network>);

impl Visitor {
    /// Call it within a tokio runtime.
    pub fn new(config: PeerConfig) -> Result<Self, PeerError> {
        let config = PeerConfig { advertise: None, ..config };
        let outline = Log::inspect(&Directory::lock(&config.log_dir).map_err(LogError::Io)?)?;
        let tls = config.tls.as_ref().map(|tls| tls.load(config.id)).transpose()?;
        let (generations, events) = (Generations::load(config.id, None), mpsc::channel(1).0);
        let network = Network::new(
            &config,
            rand::random(),
            generations.into(),
            tls,
            &Handle::current(),
            events,
        );
        network.set_membership(&Membership::committed_in(&outline));
        Ok(Self(network))
    }

    /// Takes note of members that have joined since the log ends.
    pub fn hear_of(&self, addresses: impl IntoIterator<Item = (MemberId, String)>) {
        let mut roster = self.0.roster();
        for (id, address) in addresses
            .into_iter()
            .filter(|it| !roster.removed.contains(&it.0) && !roster.expelled.contains(&it.0))
        {
            roster.addresses.entry(id).or_insert(address);
        }
        self.0.set_membership(&roster);
    }

    /// All that it knows of, this one included.
    pub fn members(&self) -> Vec<MemberId> {
        self.0.roster().addresses.into_keys().collect()
    }

    pub async fn open_stream(&self, to: MemberId) -> Result<Stream, PeerError> {
        self.0.open_stream(to).await
    }
}
