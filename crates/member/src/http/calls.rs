//! Carries out administrative calls.

use serde_json::Value;

use crate::admin::AdminCall;
use crate::config::is_address;
use crate::error::{Error, Result, failed};
use crate::member::Member;
use crate::{State, certificates, check, stop_hazard, transfer, upgrade};

/// Logs an administrative call, carries it out within its time limit, and returns its answer.
pub async fn carry_out(member: &Member, call: AdminCall) -> Result<Value> {
    tracing::info!(call = %serde_json::json!(call), "administrative call");
    let limit = call.wait_max();
    tokio::time::timeout(limit, answer(member, call)).await.map_err(|_| {
        Error::Failed(format!("the group did not act within {limit:?}, though it may yet do so"))
    })?
}

async fn answer(member: &Member, call: AdminCall) -> Result<Value> {
    match call {
        AdminCall::Slow { apply_rate } => member.slow(apply_rate),
        AdminCall::Block { members } => member.block(members),
        AdminCall::Freeze { how } => member.freeze(how).await,
        AdminCall::TransferLeadership { to } => member
            .peer()?
            .transfer_leadership(to)
            .await
            .map_err(failed("transfer the leadership"))?,
        AdminCall::AddMember { id, address } => {
            if id.0 == 0 || !is_address(&address) {
                return Err(Error::Refused("a member needs an id from 1, and a host:port".into()));
            }
            member.peer()?.add_member(id, address).await.map_err(failed("add the member"))?;
        }
        AdminCall::RemoveMember { id } => {
            if !member.peer()?.status().borrow().addresses.contains_key(&id) {
                return Err(Error::Refused(format!("there is no member {id}")));
            }
            // A member whose log is sound votes even while it fetches the data, perhaps for hours.
            let mut others = member.group().await.into_iter().filter_map(|listing| listing.status);
            if !others.any(|other| other.id != id && other.state == State::Online) {
                let refusal = format!("cannot remove member {id} while no other is online");
                return Err(Error::Refused(refusal));
            }
            member.peer()?.remove_member(id).await.map_err(failed("remove the member"))?;
        }
        AdminCall::Vouch => {
            member.peer()?.vouch().await.map_err(failed("resume by vouching for this disk"))?
        }
        AdminCall::AcceptCopy => transfer::accept_copy(member).await?,
        AdminCall::Void { position } => {
            let voided = member.replicator()?.void(position).await;
            return Ok(voided.map_err(failed("void the commit"))?.into());
        }
        AdminCall::StopHazard => {
            return Ok(stop_hazard(member.config.id, &member.group().await).into());
        }
        AdminCall::Synchronize => {
            member.replicator()?.synchronize().await.map_err(failed("catch up with the group"))?;
        }
        AdminCall::ReloadCertificates => certificates::reload(member)?,
        AdminCall::FinalizeUpgrade => {
            return Ok(serde_json::json!(upgrade::finalize(member).await?));
        }
        AdminCall::AnnouncePostgresVersion { major } => {
            let announced = member.replicator()?.announce_upgrade(major).await;
            announced.map_err(failed("announce the upgrade"))?;
        }
        AdminCall::Differences => {
            return Ok(serde_json::json!(member.comparison.detailed_differences()));
        }
        AdminCall::Check => return Ok(serde_json::json!(check::check_group(member).await?)),
    }
    Ok(Value::Null)
}
