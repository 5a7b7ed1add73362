//! Makes running replicas the whole group, when its voters are lost. It is a forced recovery that needs no restart.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use interlock_replicator::Branch;
use interlock_writeset::MemberId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::peer_rpc::{self, Request};
use super::silence::{Sign, sign_of_life};
use crate::error::{Error, Result, failed};
use crate::member::Member;

/// For the calls to the old site, an election, and applying what the longest log holds.
pub const WAIT_MAX: Duration = Duration::from_secs(300);

/// For a member to make its own calls.
const OBJECTION_WAIT_MAX: Duration = Duration::from_secs(60);

/// For this member's PostgreSQL to start.
const START_WAIT_MAX: Duration = Duration::from_secs(20);

const POLL: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize, Deserialize)]
pub struct TakenOver {
    /// They were the voters already.
    pub is_repeated: bool,
    /// Where the old site's history ends, if that is still known.
    pub branch: Option<Branch>,
}

/// Has the one of `members` give the order that has read most of the log. One that was down during a switch
/// takes others for the voters.
pub async fn take_over(
    member: &Member,
    members: BTreeSet<MemberId>,
    skipped_values: u64,
) -> Result<TakenOver> {
    let me = member.config.id;
    if !members.contains(&me) {
        return Err(Error::Refused("run this on one of the members that take over".into()));
    }
    let named = member.group().await.into_iter().filter(|it| members.contains(&it.id));
    let newest = named.filter_map(|it| it.status).max_by_key(|it| (it.log.readable, it.id == me));
    let voters = member.peer()?.status().borrow().voters.clone();
    let Some(other) = newest.filter(|it| it.voters != voters) else {
        return give_order(member, members, skipped_values).await;
    };
    let request = Request::TakeOver { members: members.into_iter().collect(), skipped_values };
    let mut stream = peer_rpc::begin(&member.peer()?, other.id, request).await?;
    peer_rpc::receive::<Result<_, String>>(&mut stream).await?.map_err(Error::Refused)
}

/// Returns once this member takes writes. It only finishes the work if these are the voters already, so that a
/// command can be repeated.
pub async fn give_order(
    member: &Member,
    members: BTreeSet<MemberId>,
    skipped_values: u64,
) -> Result<TakenOver> {
    let group = member.peer()?.status().borrow().clone();
    let is_repeated = members.iter().eq(&group.voters);
    if let Some(id) = members.iter().find(|id| !group.addresses.contains_key(id)) {
        return Err(Error::Refused(format!("there is no member {id}")));
    } else if !is_repeated {
        if group.voters.iter().all(|voter| members.contains(voter)) {
            let refusal =
                "these include every voter, so nothing is lost; run `interlock site switch`";
            return Err(Error::Refused(refusal.into()));
        }
        try_join_all(members.iter().map(|&id| require_consent(member, id, &members))).await?;
        require_a_database_for_the_longest_log(member, &members).await?;
        // One that was behind the lost leader's log is on its way back to its own database.
        let began = Instant::now();
        while member.replicator().is_err()
            && member.recipient.lock().holding().is_some()
            && began.elapsed() < START_WAIT_MAX
        {
            sleep(POLL).await;
        }
        member.replicator()?;
    }
    let size = members.len();
    if let Err(error) = member.peer()?.take_over(members, skipped_values).await {
        let cause = member.peer()?.status().borrow().waiting_for.clone();
        return Err(Error::Failed(match cause.filter(|_| is_repeated) {
            Some(cause) => format!("these are the voters already, and they wait for {cause}"),
            None => format!(
                "{error}. It may have taken effect on a member that is out of touch. Repeat this \
                 command, or wipe such members before you start the old site"
            ),
        }));
    }
    member.peer()?.resize(size).await.map_err(failed("change the size"))?;
    while !member.takes_writes() {
        sleep(POLL).await;
    }
    let skipped = member.peer()?.status().borrow().skipped_values;
    if let Some(skipped) = skipped.filter(|&it| it < skipped_values) {
        return Err(Error::Failed(format!(
            "these members are the group, and take writes, but by an earlier order: sequences have \
             skipped only {skipped} values; if that is too few, move them on with `setval`"
        )));
    }
    Ok(TakenOver { is_repeated, branch: member.replicator()?.stats().tally.last_branch })
}

/// A member that has begun to copy the database has the log from there on, and would be elected for it.
async fn require_a_database_for_the_longest_log(
    member: &Member,
    members: &BTreeSet<MemberId>,
) -> Result<()> {
    let statuses = member.group().await.into_iter().filter_map(|it| it.status);
    let (holders, copiers): (Vec<_>, Vec<_>) =
        statuses.filter(|it| members.contains(&it.id)).partition(|it| it.kept_database().is_some());
    let Some(best) = holders.iter().max_by_key(|it| it.log.last) else { return Ok(()) };
    let ahead = copiers.iter().filter(|it| it.log.base > best.log.last);
    match Vec::from_iter(ahead.map(|it| format!("member {}", it.id))).join(" and ") {
        ahead if ahead.is_empty() => Ok(()),
        ahead => Err(Error::Refused(format!(
            "the newest database is that of member {}, and it is too old for the log of {ahead}, \
             whose copy was cut short; stop {ahead}, and name only the others",
            best.id
        ))),
    }
}

async fn require_consent(
    member: &Member,
    id: MemberId,
    members: &BTreeSet<MemberId>,
) -> Result<()> {
    let members = Vec::from_iter(members.iter().copied());
    let ask = async {
        if id == member.config.id {
            return objection(member, &members).await;
        }
        let request = Request::ObjectionToTakeOver { members };
        peer_rpc::receive(&mut peer_rpc::begin(&member.peer()?, id, request).await?).await
    };
    match peer_rpc::within(OBJECTION_WAIT_MAX, ask).await {
        Ok(None) => Ok(()),
        Ok(Some(objection)) => Err(Error::Refused(format!("member {id} {objection}"))),
        Err(error) => Err(Error::Refused(format!(
            "member {id} does not answer ({error}); start it, or leave it out"
        ))),
    }
}

/// What this member knows against `members` taking over, to follow its name.
pub async fn objection(member: &Member, members: &[MemberId]) -> Result<Option<String>> {
    let peer = &member.peer()?;
    let known = peer.status().borrow().addresses.clone().into_iter().collect();
    let spared = [member.blocked(), vec![member.config.id]].concat();
    let call = |address: String| async move { peer.call_anyone_at(&address).await };
    let sign = sign_of_life(members, &spared, known, call).await;
    let leader = peer.status().borrow().leader;
    Ok(match (leader, sign) {
        (Some(leader), _) => Some(format!(
            "still follows member {leader}, so the group is not lost; to move it, run `interlock \
             site switch`"
        )),
        (None, Some(Sign::Running(id))) => Some(format!(
            "reaches member {id}, which may have commits that these lack; name that one too, or \
             stop it for good"
        )),
        (None, Some(Sign::Obscure { id, address, reason })) => Some(format!(
            "finds something at {address}, the address of member {id} ({reason}); stop that for \
             good, or if it is something else, restart with `blocked = [{id}]` under `[peers]`"
        )),
        (None, None) => None,
    })
}
