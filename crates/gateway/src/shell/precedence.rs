//! Places, fences and closed tables, which let one transaction go before its rivals.
//!
//! Those rivals wait in backends, or count as commits in flight, so enough of them fill the pool. A holder
//! that queued there would wait for its own waiters. So precedence is taken only with a backend in hand.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use interlock_replicator::{ClosedTables, Fence, Place};
use interlock_writeset::{FenceId, Key};
use tokio::time::timeout;

use super::Attachment;
use super::lease::Standby;
use crate::hot::Enclosure;

/// What a transaction is to have before it begins.
pub enum Precedence {
    Place {
        rows: Vec<Key>,
        patience: Duration,
    },
    /// A fence, or `tables` to close in its stead while anybody locks rows.
    Fence {
        enclosure: Enclosure,
        tables: Option<Enclosure>,
    },
}

/// What has come of asking for it.
pub enum Outcome {
    Place(Place, Duration),
    Fence(Fence),
    Tables(ClosedTables),
    /// The place would have closed a deadlock.
    Refused,
    /// The holder of a row has outlasted its patience.
    Missed,
    /// It may not have that, or the member is out of service, which it will be told in the usual way.
    Nothing,
    /// The pool wants the backend back.
    Evicted,
}

impl Precedence {
    /// Takes it for the transaction that is going to run on this backend.
    pub async fn take(self, attachment: &Attachment, standby: &mut Standby) -> Outcome {
        standby.rest();
        let taking = self.take_for(attachment, standby.pid());
        // The pool wakes the task when it evicts.
        let eviction =
            poll_fn(|_| if standby.is_evicted() { Poll::Ready(()) } else { Poll::Pending });
        tokio::select! {
            biased;
            () = eviction => Outcome::Evicted,
            outcome = taking => outcome,
        }
    }

    /// Likewise, for the backend with this process id, which the pool does not want back.
    pub async fn take_for(self, attachment: &Attachment, pid: Option<i32>) -> Outcome {
        let outcome = match self {
            Self::Place { rows, patience } => take_place(attachment, &rows, patience).await,
            Self::Fence { enclosure, tables } => enclose(attachment, enclosure, tables).await,
        };
        match (&outcome, pid) {
            (Outcome::Place(place, _), Some(pid)) => place.lend(pid),
            (Outcome::Tables(tables), Some(pid)) => tables.lend(pid),
            _ => {}
        }
        outcome
    }
}

async fn take_place(attachment: &Attachment, rows: &[Key], patience: Duration) -> Outcome {
    match timeout(patience, attachment.replicator.place(rows)).await {
        Ok(Some(place)) => Outcome::Place(place, patience),
        Ok(None) => Outcome::Refused,
        Err(_) => {
            attachment.hot.with(|heat| heat.missed_place(rows));
            Outcome::Missed
        }
    }
}

async fn enclose(
    Attachment { replicator, roles, .. }: &Attachment,
    enclosure: Enclosure,
    tables: Option<Enclosure>,
) -> Outcome {
    // A fence would stop those who take locks only at their commits, with the batch's rows in hand.
    let has_lockers = replicator.has_row_lockers().await;
    let keys = match if has_lockers { tables } else { Some(enclosure) } {
        Some(Enclosure::Rows(keys)) => keys,
        Some(Enclosure::Tables(tables)) => roles.lockable(tables).await,
        None => Vec::new(),
    };
    if keys.is_empty() {
        return Outcome::Nothing;
    }
    if has_lockers {
        return replicator.close_tables(&keys).await.map_or(Outcome::Nothing, Outcome::Tables);
    }
    let fence = replicator.fence(FenceId(rand::random()));
    let raised = fence.enclose(keys).await;
    raised.map_or(Outcome::Nothing, |_| Outcome::Fence(fence))
}
