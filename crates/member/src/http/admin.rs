//! Administrative calls, and a blocking client for a member's HTTP address.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

pub use interlock_gateway::Freeze;
use interlock_writeset::{MemberId, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::error::{Error, Result, failed};
use crate::{CheckReport, Config, Listing, Status};

/// A frozen member still accepts connections, so only a deadline tells that it is gone.
const STATUS_WAIT_MAX: Duration = Duration::from_secs(2);

/// A member gives up on a call that needs the group after this long.
const CALL_WAIT_MAX: Duration = Duration::from_secs(30);

/// The body of `POST /admin`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Call {
    Slow {
        apply_rate: u64,
    },
    Block {
        members: Vec<MemberId>,
    },
    Freeze {
        how: Freeze,
    },
    HandOver {
        to: Option<MemberId>,
    },
    AddMember {
        id: MemberId,
        address: String,
    },
    AddReplica {
        id: MemberId,
        address: String,
    },
    Promote {
        id: MemberId,
    },
    Demote {
        id: MemberId,
    },
    TakeOver {
        members: BTreeSet<MemberId>,
        skipped_values: u64,
    },
    RemoveMember {
        id: MemberId,
    },
    Resize {
        size: usize,
    },
    /// Changes nothing, and fails if a member has or had this id.
    RequireUnused {
        id: MemberId,
    },
    Vouch,
    AcceptCopy,
    Void {
        position: Position,
    },
    StopHazard,
    Check,
    Synchronize,
    ReloadCertificates,
    FinalizeUpgrade,
}

impl Call {
    pub(crate) fn wait_max(&self) -> Duration {
        match self {
            Self::Slow { .. } | Self::Block { .. } => Duration::from_secs(1),
            Self::StopHazard => STATUS_WAIT_MAX,
            Self::RemoveMember { .. } => crate::group::removal::WAIT_MAX,
            Self::TakeOver { .. } => crate::group::take_over::WAIT_MAX,
            // It reads every row, and notices by itself when a member falls silent.
            Self::Check => Duration::from_secs(7 * 24 * 3600),
            _ => CALL_WAIT_MAX,
        }
    }
}

#[derive(Clone)]
pub struct Client {
    address: String,
    token: Option<String>,
}

impl Client {
    /// A client for the `host:port` of any member. Without a token it can only read.
    pub fn new(address: impl Into<String>, token: Option<String>) -> Self {
        Self { address: address.into(), token }
    }

    /// A client for the member on this machine that `config` describes.
    pub fn for_member(config: &Config) -> Result<Self> {
        let token = config.http.admin_token_file.as_deref().map(crate::storage::secret::read_token);
        Ok(Self { token: token.transpose()?, ..Self::reader_for(config) })
    }

    /// The same for a user who may not read the token.
    pub fn reader_for(config: &Config) -> Self {
        let mut address = config.http.listen;
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        Self::new(address.to_string(), None)
    }

    pub fn status(&self) -> Result<Status> {
        let body = self.get("/status")?;
        serde_json::from_str(&body).map_err(failed("read the member's status"))
    }

    /// Every member's status, as this one gathers them.
    pub fn group(&self) -> Result<Vec<Listing>> {
        serde_json::from_str(&self.get("/group")?).map_err(failed("read the group's status"))
    }

    /// The body of a page that answers 200, such as `/ready` or `/metrics`.
    pub fn get(&self, path: &str) -> Result<String> {
        self.finish(agent(STATUS_WAIT_MAX).get(format!("http://{}{path}", self.address)).call())
    }

    /// Caps the transactions applied each second; 0 lifts the cap.
    pub fn slow(&self, apply_rate: u64) -> Result<()> {
        self.call(&Call::Slow { apply_rate })
    }

    /// Drops all traffic with exactly these members, until the next call or a restart.
    pub fn block(&self, members: &[MemberId]) -> Result<()> {
        self.call(&Call::Block { members: members.to_vec() })
    }

    /// Freezes one of the gateway's event loops, which makes the member restart itself.
    pub fn freeze(&self, how: Freeze) -> Result<()> {
        self.call(&Call::Freeze { how })
    }

    pub fn hand_over(&self, to: Option<MemberId>) -> Result<()> {
        self.call(&Call::HandOver { to })
    }

    pub fn add_member(&self, id: MemberId, address: &str) -> Result<()> {
        self.call(&Call::AddMember { id, address: address.to_owned() })
    }

    pub fn add_replica(&self, id: MemberId, address: &str) -> Result<()> {
        self.call(&Call::AddReplica { id, address: address.to_owned() })
    }

    /// Makes a replica that is online a voter.
    pub fn promote(&self, id: MemberId) -> Result<()> {
        self.call(&Call::Promote { id })
    }

    /// Makes a voter a replica.
    pub fn demote(&self, id: MemberId) -> Result<()> {
        self.call(&Call::Demote { id })
    }

    /// Declares all others gone for good, and makes these running members the whole group.
    pub fn take_over(
        &self,
        members: &BTreeSet<MemberId>,
        skipped_values: u64,
    ) -> Result<crate::TakenOver> {
        self.call(&Call::TakeOver { members: members.clone(), skipped_values })
    }

    pub fn remove_member(&self, id: MemberId) -> Result<()> {
        self.call(&Call::RemoveMember { id })
    }

    /// Has the group go on to the newest format that all its members support.
    pub fn finalize_upgrade(&self) -> Result<crate::FormatRaise> {
        self.call(&Call::FinalizeUpgrade)
    }

    /// Sets how many members the group is meant to have.
    pub fn resize(&self, size: usize) -> Result<()> {
        self.call(&Call::Resize { size })
    }

    pub fn require_unused(&self, id: MemberId) -> Result<()> {
        self.call(&Call::RequireUnused { id })
    }

    /// Declares that neither this member's disk nor that of any in touch with it is an old copy.
    /// Returns false if the group does without that word.
    pub fn vouch(&self) -> Result<bool> {
        self.call(&Call::Vouch)
    }

    /// Declares that the copied database which this member will not use is whole.
    pub fn accept_copy(&self) -> Result<()> {
        self.call(&Call::AcceptCopy)
    }

    /// Voids the commit that this member is stuck at, and returns how many commits went with it,
    /// itself included.
    pub fn void(&self, position: Position) -> Result<usize> {
        self.call(&Call::Void { position })
    }

    /// Asks the members now whether the group could go on without this one, and if not says why.
    pub fn stop_hazard(&self) -> Result<Option<String>> {
        self.call(&Call::StopHazard)
    }

    /// Compares all members' schema and rows at one position.
    pub fn check(&self) -> Result<CheckReport> {
        self.call(&Call::Check)
    }

    /// Waits until this member holds every commit that was acknowledged before now.
    pub fn synchronize(&self) -> Result<()> {
        self.call(&Call::Synchronize)
    }

    /// Has the member read its certificates and their keys again.
    pub fn reload_certificates(&self) -> Result<()> {
        self.call(&Call::ReloadCertificates)
    }

    fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        let body = serde_json::to_vec(call).expect("a call is plain data");
        let request = agent(call.wait_max() + STATUS_WAIT_MAX)
            .post(format!("http://{}/admin", self.address))
            .header("authorization", format!("Bearer {}", self.token.as_deref().unwrap_or("")));
        let answer = self.finish(request.send(&body))?;
        serde_json::from_str(&answer).map_err(failed("read the member's answer"))
    }

    fn finish(&self, response: Result<Response<Body>, ureq::Error>) -> Result<String> {
        let action = format!("reach the member at {}", self.address);
        let mut response = response.map_err(failed(&action))?;
        let body = response.body_mut().read_to_string().map_err(failed(&action))?;
        match response.status().is_success() {
            true => Ok(body),
            false => Err(Error::Failed(body.trim_end().to_owned())),
        }
    }
}

fn agent(wait_max: Duration) -> Agent {
    let config = Agent::config_builder().http_status_as_error(false).proxy(None);
    config.timeout_global(Some(wait_max)).build().into()
}
