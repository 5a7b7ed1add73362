//! Administrative calls, and a client for a member's HTTP address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use interlock_writeset::MemberId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

use crate::error::{Context, Error, Result, failed};
use crate::{Config, Status};

/// A frozen member still accepts connections, so only a deadline tells that it is gone.
const STATUS_WAIT_MAX: Duration = Duration::from_secs(2);

/// The body of `POST /admin`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Call {
    Slow { apply_rate: u64 },
    Block { members: Vec<MemberId> },
    HandOver { to: Option<MemberId> },
    AddMember { id: MemberId, address: String },
    RemoveMember { id: MemberId },
    Vouch,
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
        let mut address = config.http.listen;
        match address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let token = config.http.admin_token_file.as_deref().map(crate::secret::read_token);
        Ok(Self::new(address.to_string(), token.transpose()?))
    }

    pub async fn status(&self) -> Result<Status> {
        let body = self.get("/status").await?;
        serde_json::from_slice(&body).map_err(failed("read the member's status"))
    }

    /// The body of a page that answers 200, such as `/ready` or `/metrics`.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        let answer = self.exchange(Method::GET, path, Vec::new());
        tokio::time::timeout(STATUS_WAIT_MAX, answer)
            .await
            .map_err(|_| Error::Failed(format!("the member at {} did not answer", self.address)))?
    }

    /// Caps the transactions applied each second; 0 lifts the cap.
    pub async fn slow(&self, apply_rate: u64) -> Result<()> {
        self.call(&Call::Slow { apply_rate }).await
    }

    /// Drops all traffic with exactly these members, until the next call or a restart.
    pub async fn block(&self, members: &[MemberId]) -> Result<()> {
        self.call(&Call::Block { members: members.to_vec() }).await
    }

    pub async fn hand_over(&self, to: Option<MemberId>) -> Result<()> {
        self.call(&Call::HandOver { to }).await
    }

    pub async fn add_member(&self, id: MemberId, address: &str) -> Result<()> {
        self.call(&Call::AddMember { id, address: address.to_owned() }).await
    }

    pub async fn remove_member(&self, id: MemberId) -> Result<()> {
        self.call(&Call::RemoveMember { id }).await
    }

    /// Declares that this member's disk is not an old copy.
    pub async fn vouch(&self) -> Result<()> {
        self.call(&Call::Vouch).await
    }

    async fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        let body = serde_json::to_vec(call).expect("a call is plain data");
        let answer = self.exchange(Method::POST, "/admin", body).await?;
        serde_json::from_slice(&answer).map_err(failed("read the member's answer"))
    }

    async fn exchange(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes> {
        let action = format!("reach the member at {}", self.address);
        let socket = TcpStream::connect(&self.address).await.doing(&action)?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(socket))
            .await
            .map_err(failed(&action))?;
        tokio::spawn(connection);

        let mut request = hyper::Request::builder().uri(path).header(HOST, &self.address);
        if let (Some(token), &Method::POST) = (&self.token, &method) {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = request.method(method).body(Full::new(Bytes::from(body)));
        let response = sender.send_request(request.map_err(failed(&action))?).await;
        let (head, body) = response.map_err(failed(&action))?.into_parts();
        let body = body.collect().await.map_err(failed(&action))?.to_bytes();
        match head.status {
            StatusCode::OK => Ok(body),
            _ => Err(Error::Failed(String::from_utf8_lossy(&body).trim_end().to_owned())),
        }
    }
}
