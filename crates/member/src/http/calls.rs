//! Carries out administrative calls.

use std::sync::Arc;

use serde_json::Value;

use super::admin::Call;
use crate::config::is_address;
use crate::error::{Error, Result, failed};
use crate::group::{certificates, removal, take_over, upgrade};
use crate::member::Member;
use crate::status::promotion_obstacle;
use crate::{check, stop_hazard, transfer};

pub async fn carry_out(member: &Arc<Member>, call: Call) -> Result<Value> {
    tracing::info!("administrative call: {}", serde_json::json!(call));
    let limit = call.wait_max();
    tokio::time::timeout(limit, answer(member, call)).await.map_err(|_| {
        Error::Failed(format!("the group did not act within {limit:?}, though it may yet do so"))
    })?
}

async fn answer(member: &Arc<Member>, call: Call) -> Result<Value> {
    match call {
        Call::Slow { apply_rate } => member.slow(apply_rate),
        Call::Block { members } => member.block(members),
        Call::Freeze { how } => member.gateway.freeze(how).await,
        Call::HandOver { to } => member.peer()?.hand_over(to).await.map_err(failed("hand over"))?,
        Call::AddMember { id, address } | Call::AddReplica { id, address }
            if id.0 == 0 || !is_address(&address) =>
        {
            return Err(Error::Refused("a member needs an id from 1, and a host:port".into()));
        }
        Call::AddMember { id, address } => {
            member.peer()?.add_member(id, address).await.map_err(failed("add the member"))?;
        }
        Call::AddReplica { id, address } => {
            member.peer()?.add_replica(id, address).await.map_err(failed("add the replica"))?;
        }
        Call::Promote { id } => {
            if let Some(obstacle) = promotion_obstacle(id, &member.group().await) {
                return Err(Error::Refused(obstacle));
            }
            member.peer()?.promote(id).await.map_err(failed("promote the replica"))?;
        }
        Call::Demote { id } => {
            member.peer()?.demote(id).await.map_err(failed("demote the member"))?;
        }
        Call::TakeOver { members, skipped_values } => {
            let outcome = take_over::take_over(member, members, skipped_values).await?;
            return Ok(serde_json::json!(outcome));
        }
        Call::RequireUnused { id } => {
            let peer = member.peer()?;
            if id.0 == 0
                || peer.has_removed(id)
                || peer.status().borrow().addresses.contains_key(&id)
            {
                return Err(Error::Refused(format!(
                    "a replacement needs a new id, and {id} is not"
                )));
            }
        }
        Call::RemoveMember { id } => removal::remove(member, id).await?,
        Call::Resize { size } => {
            member.peer()?.resize(size).await.map_err(failed("change the size"))?;
        }
        Call::Vouch => {
            return Ok(member.peer()?.vouch().await.map_err(failed("vouch for this disk"))?.into());
        }
        Call::AcceptCopy => transfer::accept_copy(member).await?,
        Call::Void { position } => {
            let voided = member.replicator()?.void(position).await;
            return Ok(voided.map_err(failed("void the commit"))?.into());
        }
        Call::StopHazard => return Ok(stop_hazard(member.config.id, &member.group().await).into()),
        Call::Synchronize => {
            member.replicator()?.synchronize().await.map_err(failed("catch up with the group"))?;
        }
        Call::ReloadCertificates => certificates::reload(member)?,
        Call::FinalizeUpgrade => return Ok(serde_json::json!(upgrade::finalize(member).await?)),
        Call::Check => return Ok(serde_json::json!(check::check_group(member).await?)),
    }
    Ok(Value::Null)
}
