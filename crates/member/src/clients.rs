//! Gathers the group's clients for `interlock.clients`, and passes on requests to end them.
//!
//! It asks the members directly and not through the log, so it works without a majority.

use std::time::Duration;

use futures_util::future::join_all;
use interlock_link::{BackendReply, ClientAnswer, ClientRequest};
use interlock_peer::PeerStream;
use interlock_writeset::MemberId;

use crate::error::Result;
use crate::member::Member;
use crate::peer_rpc::{self, PeerRequest, within};

/// A member that has not acknowledged the request by then is taken to be frozen or cut off.
const ACKNOWLEDGMENT_WAIT_MAX: Duration = Duration::from_secs(1);

/// One that has may need longer for many clients, and for its own gateway's timeouts.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// Puts a request to one member or to all, and returns each one's answer.
pub async fn ask(member: &Member, only: Option<MemberId>, request: ClientRequest) -> BackendReply {
    let mut members = member.others();
    members.push(member.config.id);
    members.retain(|&id| only.is_none_or(|only| only == id));
    members.sort();
    let ask = async |id| match id == member.config.id {
        true => (id, member.gateway.clients(request.clone()).await),
        false => {
            let answer = ask_other(member, id, request.clone()).await;
            (id, answer.unwrap_or_else(|error| Err(error.to_string())))
        }
    };
    BackendReply::Clients(join_all(members.into_iter().map(ask)).await)
}

async fn ask_other(member: &Member, id: MemberId, request: ClientRequest) -> Result<ClientAnswer> {
    let open = async {
        let request = PeerRequest::Clients(request);
        let mut stream = peer_rpc::request(&member.peer()?, id, request).await?;
        peer_rpc::receive::<()>(&mut stream).await.map(|()| stream)
    };
    let mut stream = within(ACKNOWLEDGMENT_WAIT_MAX, open).await?;
    within(ANSWER_WAIT_MAX, peer_rpc::receive(&mut stream)).await
}

/// Acknowledges another member's request, and then answers it.
pub async fn answer(member: &Member, request: ClientRequest, mut stream: PeerStream) -> Result<()> {
    let answer = async {
        peer_rpc::send(&mut stream, &()).await?;
        peer_rpc::send(&mut stream, &member.gateway.clients(request).await).await
    };
    within(ANSWER_WAIT_MAX, answer).await
}
