//! Removing a member without failing its transactions, and without stopping the group.
//!
//! The member that was given the order asks the other to drain, on a stream. That one turns clients
//! away for as long as the stream is open, and afterwards until the group shows that it is still a
//! member. So a removal that is refused, fails or is interrupted leaves it serving.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlock_peer::Stream;
use interlock_writeset::MemberId;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};

use super::peer_rpc::{self, Request};
use crate::error::{Error, Result, failed};
use crate::lifecycle::drain;
use crate::member::Member;
use crate::status::can_stop::removal_hazard;

/// For the drain, two looks at the group, and the change itself.
pub const WAIT_MAX: Duration = Duration::from_secs(180);

/// A member that lags for a moment is no reason to refuse.
const HAZARD_WAIT_MAX: Duration = Duration::from_secs(10);

/// A member cannot put off its removal for longer, whatever it says.
const DRAIN_WAIT_MAX: Duration = drain::WAIT_MAX.saturating_add(Duration::from_secs(20));

/// A member that drains says so this often. One that falls silent is removed as a dead one is.
const REPORT_EVERY: Duration = Duration::from_millis(250);
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Succeeds too if `id` was removed earlier, so that a command can be repeated.
pub async fn remove(member: &Arc<Member>, id: MemberId) -> Result<()> {
    let is_listed = member.peer()?.status().borrow().addresses.contains_key(&id);
    if member.peer()?.has_removed(id) {
        return Ok(());
    } else if !is_listed {
        return Err(Error::Refused(format!("there is no member {id}")));
    }
    require_spare(member, id).await?;
    let drained = peer_rpc::within(DRAIN_WAIT_MAX, have_drained(member, id)).await;
    if let Err(error) = &drained {
        tracing::info!("member {id} has not drained: {error}");
    }
    // Another may have failed meanwhile, or be on its way out too.
    require_spare(member, id).await?;
    member.peer()?.remove_member(id).await.map_err(failed("remove the member"))
}

async fn require_spare(member: &Member, id: MemberId) -> Result<()> {
    let began = Instant::now();
    while let Some(hazard) = removal_hazard(id, member.config.id, &member.group().await) {
        if began.elapsed() > HAZARD_WAIT_MAX {
            return Err(Error::Refused(format!("cannot remove member {id} while {hazard}")));
        }
        sleep(REPORT_EVERY).await;
    }
    Ok(())
}

/// Returns once `id` has no clients, with the stream that keeps it so.
async fn have_drained(member: &Arc<Member>, id: MemberId) -> Result<Stream> {
    let mut stream: Stream = if id == member.config.id {
        let (near, far) = tokio::io::duplex(64);
        tokio::spawn(step_aside(member.clone(), Box::new(far)));
        Box::new(near)
    } else {
        peer_rpc::begin(&member.peer()?, id, Request::Drain).await?
    };
    while !peer_rpc::receive_patiently::<bool>(&mut stream, SILENCE_MAX).await? {}
    Ok(stream)
}

/// The part of the member that is to be removed. Each report says whether it has drained.
pub async fn step_aside(member: Arc<Member>, mut stream: Stream) -> Result<()> {
    tracing::info!("draining, to be removed from the group");
    let mut drain = std::pin::pin!(async {
        let draining = drain::let_transactions_finish(&member).await;
        draining.end_sessions().await;
        draining
    });
    let _draining = loop {
        match timeout(REPORT_EVERY, &mut drain).await {
            Ok(draining) => break draining,
            Err(_) => peer_rpc::send(&mut stream, &false).await?,
        }
    };
    peer_rpc::send(&mut stream, &true).await?;
    tracing::info!("drained, and waiting to be removed");
    let _ = timeout(WAIT_MAX, stream.read_u8()).await;
    // Nobody answers a member that was removed, though it may not have heard of that.
    while timeout(SILENCE_MAX, member.peer()?.read_index()).await.is_err() {}
    tracing::info!("this member was not removed, and takes clients again");
    Ok(())
}
