//! Notices that the member has long been out of service and applied nothing, so that its listeners can be told.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use interlock_replicator::Standing;

use super::{Attachment, Shared};

/// After a shorter fault, listeners hear all that they have missed. Looks are counted, so a pause is none.
const LOOKS_MAX: u32 = 30;
const LOOK_PERIOD: Duration = Duration::from_millis(500);

pub async fn watch(shared: Arc<Shared>, attachment: Arc<Attachment>) {
    let (replicator, mut applied, mut looks) = (&attachment.replicator, 0, 0);
    while !attachment.ended.load(SeqCst) {
        tokio::time::sleep(LOOK_PERIOD).await;
        let hears = std::mem::replace(&mut applied, replicator.applied_index()) != applied
            || replicator.standing() == Standing::Online
            || replicator.fresh();
        looks = if hears { 0 } else { LOOKS_MAX.min(looks + 1) };
        let is_deaf = looks == LOOKS_MAX;
        attachment.is_deaf.store(is_deaf, SeqCst);
        // Again and again, since a local reader may yet begin to listen.
        if is_deaf {
            shared.rouse();
        }
    }
}
