//! Looks for a sign of life from the members that a forced recovery would give up.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use interlock_peer::Stream;
use interlock_writeset::MemberId;
use tokio::time::timeout;

use super::peer_rpc::{self, Request};
use crate::Status;

/// A member that has not answered by then is taken to be gone, as the operator says.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);

pub enum Sign {
    /// This member answers, and has a log.
    Running(MemberId),
    /// Something at its address answers with no status.
    Obscure { id: MemberId, address: String, reason: String },
}

/// Finds nothing if every member but the `survivors` is silent or has no log, at every address that anybody knows
/// for it. Survivors are asked too, since they may know of later ones. Those in `spared` are not called.
pub async fn sign_of_life<Call: Future<Output = Result<Option<Stream>, String>>>(
    survivors: &[MemberId],
    spared: &[MemberId],
    mut known: BTreeSet<(MemberId, String)>,
    call: impl Fn(String) -> Call,
) -> Option<Sign> {
    let (mut asked, mut found, mut obscure) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    while known != asked {
        let mut places = Vec::from_iter(&known - &asked);
        places.retain(|(id, _)| !spared.contains(id));
        asked.clone_from(&known);
        let calls = Vec::from_iter(places.iter().map(|it| status_by(call(it.1.clone()))));
        for (place, answer) in places.into_iter().zip(join_all(calls).await) {
            match answer {
                Ok(None) => {}
                Ok(Some(Status { id, log, .. })) if log.last > 0 && !survivors.contains(&id) => {
                    return Some(Sign::Running(id));
                }
                Ok(Some(Status { id, addresses, .. })) => {
                    found.insert(id);
                    known.extend(addresses);
                }
                Err(reason) => obscure.push((place, reason)),
            }
        }
    }
    // Anything may have taken over the address that a member has left.
    let ((id, address), reason) = obscure.into_iter().find(|((id, _), _)| !found.contains(id))?;
    Some(Sign::Obscure { id, address, reason })
}

/// None for silence. Any other answer than a status fails, with its reason.
async fn status_by(
    call: impl Future<Output = Result<Option<Stream>, String>>,
) -> Result<Option<Status>, String> {
    let Some(mut stream) = timeout(ANSWER_WAIT_MAX, call).await.unwrap_or(Ok(None))? else {
        return Ok(None);
    };
    let ask = async {
        peer_rpc::send(&mut stream, &Request::Status).await?;
        peer_rpc::receive_status(stream).await
    };
    peer_rpc::within(ANSWER_WAIT_MAX, ask).await.map(Some).map_err(|it| it.to_string())
}
