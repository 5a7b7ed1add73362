//! Asks the other members questions in the name of one that is not running.

use std::sync::Arc;
use std::time::Duration;

use interlock_consensus::Membership;
use interlock_logstore::{Directory, Log, LogError};
use interlock_writeset::MemberId;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::generations::Generations;
use crate::net::{self, Network};
use crate::{PeerConfig, PeerError, Stream};

/// A member dials an absent one again within this time, even if its last attempt got no answer.
const LISTEN_FOR: Duration = Duration::from_millis(1500);

/// It writes nothing, and takes no part in the agreement.
pub struct Visitor {
    network: Arc<Network>,
    /// None if the member's own address cannot be had.
    listener: Option<TcpListener>,
}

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
        let listener = net::listen(&config).ok().and_then(|it| TcpListener::from_std(it).ok());
        Ok(Self { network, listener })
    }

    /// The members and their addresses by its log, this one included.
    pub fn members(&self) -> Vec<(MemberId, String)> {
        self.network.roster().addresses.into_iter().collect()
    }

    /// The same by the members that are calling this one. They may have moved or joined since its log ends.
    pub async fn members_by_callers(&self) -> Vec<(MemberId, String)> {
        let (end, mut greetings) = (Instant::now() + LISTEN_FOR, JoinSet::new());
        while let Some(listener) = &self.listener
            && let Ok(Ok((socket, _))) = timeout_at(end, listener.accept()).await
        {
            greetings.spawn(self.network.clone().roster_of_caller(socket));
        }
        greetings.join_all().await.into_iter().flatten().flat_map(|it| it.addresses).collect()
    }

    /// A stream to whichever member is at `address`, or None if none is. It fails with the reason if
    /// something answers there that may be one.
    pub async fn call(&self, address: &str) -> Result<Option<Stream>, String> {
        self.network.call_anyone_at(address).await
    }
}
