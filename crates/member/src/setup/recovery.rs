//! `interlock recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use interlock_peer::transfer::Files;
use interlock_peer::{Recovery, Visitor};
use interlock_writeset::MemberId;
use tokio::time::timeout;

use crate::error::{Context, Error, Result, failed};
use crate::group::peer_rpc::{self, Request};
use crate::lifecycle::wiring;
use crate::storage::data_dir::{DataDir, LOG};
use crate::{Config, Status};

/// A member that has not answered by then is taken to be gone, as the operator says.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);

/// Makes `survivors` the whole group in the log of this member, which must be stopped.
pub fn recover(config: &Config, survivors: &[MemberId]) -> Result<Recovery> {
    if !survivors.contains(&config.id) {
        return Err(Error::Refused("this member must be among the survivors".into()));
    }
    let dir = DataDir::claim(config)?;
    if survivors.iter().all(|&id| id == config.id) && !dir.has_database() {
        return Err(Error::Refused(
            "this member has no database, and alone could never get one; name a survivor that has \
             one, or restore a backup with `interlock init --from`"
                .into(),
        ));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.doing("start a runtime")?.block_on(require_silence(survivors, config, &dir))?;
    interlock_peer::force_recover(&dir.path(LOG), survivors).map_err(failed("recover"))
}

/// Fails unless every member but the `survivors` is silent or has no log, at every address that
/// anybody knows for it. Survivors are asked too, since they may know of later ones.
async fn require_silence(survivors: &[MemberId], config: &Config, dir: &DataDir) -> Result<()> {
    let visitor = Visitor::new(wiring::peer_in(dir, config, Files::default())?);
    let visitor = visitor.map_err(failed("recover"))?;
    let mut known = BTreeSet::from_iter(visitor.members());
    known.extend(visitor.members_by_callers().await);
    let is_other = |id: &MemberId| *id != config.id && !config.peers.blocked.contains(id);
    let (mut asked, mut found, mut obscure) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    while known != asked {
        let places = Vec::from_iter((&known - &asked).into_iter().filter(|it| is_other(&it.0)));
        asked.clone_from(&known);
        let answers = join_all(places.iter().map(|it| status_at(&visitor, &it.1))).await;
        for (place, answer) in places.into_iter().zip(answers) {
            match answer {
                Ok(None) => {}
                Ok(Some(Status { id, log, .. })) if log.last > 0 && !survivors.contains(&id) => {
                    return Err(Error::Refused(format!(
                        "member {id} is running, and may have commits that the survivors lack; \
                         start this member as it is, name that one as a survivor too, or stop it \
                         for good"
                    )));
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
    match obscure.into_iter().find(|((id, _), _)| !found.contains(id)) {
        None => Ok(()),
        Some(((id, address), reason)) => Err(Error::Refused(format!(
            "it seems that member {id} is running at {address} ({reason}), and it may have commits \
             that the survivors lack; mend that, or stop it for good; if something else has that \
             address now, put `blocked = [{id}]` under `[peers]` while you give the order"
        ))),
    }
}

/// None for silence. Any other answer than a status fails, with its reason.
async fn status_at(visitor: &Visitor, address: &str) -> Result<Option<Status>, String> {
    let called = timeout(ANSWER_WAIT_MAX, visitor.call(address)).await;
    let Some(mut stream) = called.unwrap_or(Ok(None))? else { return Ok(None) };
    let ask = async {
        peer_rpc::send(&mut stream, &Request::Status).await?;
        peer_rpc::receive_status(stream).await
    };
    peer_rpc::within(ANSWER_WAIT_MAX, ask).await.map(Some).map_err(|it| it.to_string())
}
