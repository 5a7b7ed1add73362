//! `interlock recover`.

use std::collections::BTreeSet;

use interlock_peer::transfer::Files;
use interlock_peer::{Recovery, Visitor};
use interlock_writeset::MemberId;

use crate::Config;
use crate::error::{Context, Error, Result, failed};
use crate::group::silence::{Sign, sign_of_life};
use crate::lifecycle::wiring;
use crate::storage::data_dir::{DataDir, LOG};

/// Makes `survivors` the whole group in the log of this member, which must be stopped. Each sequence will skip
/// so many values.
pub fn recover(config: &Config, survivors: &[MemberId], skipped_values: u64) -> Result<Recovery> {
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
    interlock_peer::force_recover(&dir.path(LOG), survivors, skipped_values)
        .map_err(failed("recover"))
}

/// Fails unless every member but the `survivors` is silent or has no log.
async fn require_silence(survivors: &[MemberId], config: &Config, dir: &DataDir) -> Result<()> {
    let visitor = Visitor::new(wiring::peer_in(dir, config, Files::default())?);
    let visitor = &visitor.map_err(failed("recover"))?;
    let mut known = BTreeSet::from_iter(visitor.members());
    known.extend(visitor.members_by_callers().await);
    let spared = [&config.peers.blocked[..], &[config.id]].concat();
    let call = |address: String| async move { visitor.call(&address).await };
    match sign_of_life(survivors, &spared, known, call).await {
        None => Ok(()),
        Some(Sign::Running(id)) => Err(Error::Refused(format!(
            "member {id} is running, and may have commits that the survivors lack; start this \
             member as it is, name that one as a survivor too, or stop it for good"
        ))),
        Some(Sign::Obscure { id, address, reason }) => Err(Error::Refused(format!(
            "it seems that member {id} is running at {address} ({reason}), and it may have commits \
             that the survivors lack; mend that, or stop it for good; if something else has that \
             address now, put `blocked = [{id}]` under `[peers]` while you give the order"
        ))),
    }
}
