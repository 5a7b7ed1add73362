//! `interlock recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use interlock_peer::transfer::Files;
use interlock_peer::{PeerError, Recovery, Visitor};
use interlock_writeset::MemberId;

use crate::data_dir::{DataDir, LOG};
use crate::error::{Context, Error, Result, failed};
use crate::peer_rpc::{self, Request};
use crate::{Config, Status, wiring};

/// A member that has not answered by then is taken to be gone, as the operator says.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);

/// Makes `survivors` the whole group in the log of this member, which must be stopped.
pub fn recover(config: &Config, survivors: &[MemberId]) -> Result<Recovery> {
    if !survivors.contains(&config.id) {
        return Err(Error::Refused("this member must be among the survivors".into()));
    }
    let dir = DataDir::claim(config)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let running =
        runtime.doing("start a runtime")?.block_on(ask_all_but(survivors, config, &dir))?;
    if let Some(Status { id, .. }) = running.iter().find(|it| it.log.last > 0) {
        return Err(Error::Refused(format!(
            "member {id} is running, and may have commits that the survivors lack; start this \
             member as it is, name that one as a survivor too, or stop it for good"
        )));
    }
    interlock_peer::force_recover(&dir.path(LOG), survivors).map_err(failed("recover"))
}

/// The status of each other member that answers. It fails if one turns this member away.
async fn ask_all_but(
    survivors: &[MemberId],
    config: &Config,
    dir: &DataDir,
) -> Result<Vec<Status>> {
    let visitor = Visitor::new(wiring::peer_in(dir, config, Files::default())?);
    let visitor = visitor.map_err(failed("recover"))?;
    let ask = async |id| {
        let mut stream = visitor.open_stream(id).await.map_err(|error| match error {
            PeerError::TurnedAway(_, reason) => Error::Refused(format!(
                "member {id} is running, and may have commits that the survivors lack; it says that {reason}"
            )),
            error => failed("reach it")(error),
        })?;
        peer_rpc::send(&mut stream, &Request::Status).await?;
        peer_rpc::receive_status(stream).await
    };
    let (mut asked, mut running) = (BTreeSet::from([config.id]), Vec::new());
    // Survivors are asked too, since they may know of later members.
    while let others = Vec::from_iter(visitor.members().into_iter().filter(|&id| asked.insert(id)))
        && !others.is_empty()
    {
        for answer in
            join_all(others.into_iter().map(|id| peer_rpc::within(ANSWER_WAIT_MAX, ask(id)))).await
        {
            match answer {
                Ok(status) => {
                    visitor.hear_of(status.addresses.clone());
                    running.extend(Some(status).filter(|it| !survivors.contains(&it.id)));
                }
                Err(refusal @ Error::Refused(_)) => return Err(refusal),
                Err(_) => {}
            }
        }
    }
    Ok(running)
}
