//! Lets a statement run beside its barrier, and tells afterwards whether it has missed anything.
//! `gateway/src/lane/README.md` has the argument.

use interlock_writeset::{Claim, Position};

use crate::{Replicator, Standing, Unavailable};

/// Is taken before the statement runs.
#[derive(Clone, Copy)]
pub struct Lead {
    /// The spell for which this member has held all of the group's table locks.
    tenure: u64,
}

impl Replicator {
    /// Nothing, if a statement must wait for [`synchronize`](Self::synchronize).
    pub fn take_lead(&self) -> Option<Lead> {
        self.shared.locks.tenure_of_tables().map(|tenure| Lead { tenure })
    }

    /// Waits until every commit acknowledged anywhere before this call is certified here. It need not be visible.
    pub async fn synchronize_log(&self) -> Result<(), Unavailable> {
        tokio::select! {
            biased;
            standing = self.shared.out_of_service() => Err(Unavailable(standing)),
            () = self.shared.follow_log() => Ok(()),
        }
    }

    /// Waits until every change to the schema or to rights that was acknowledged anywhere before this call
    /// is visible here. Other commits need not be.
    pub async fn synchronize_catalogs(&self) -> Result<(), Unavailable> {
        if self.synchronize_log().await.is_ok() && self.catalog_version().is_some() {
            return Ok(());
        }
        self.synchronize().await
    }

    /// Stays the same only while this member's catalogs do. There is none while they may be about to change.
    pub fn catalog_version(&self) -> Option<Position> {
        let visible = self.shared.applied.borrow().position;
        Some(self.shared.recent_commits.last_job()).filter(|&it| it <= visible)
    }

    /// Whether a schema change after this position is visible here, or is about to be.
    pub fn has_schema_changed_after(&self, position: Position) -> bool {
        self.shared.recent_commits.last_schema_change() > position
    }

    /// Whether a statement that saw the commits up to `seen` would have done the same after all that are certified here.
    pub fn has_missed_nothing(&self, lead: Lead, seen: Position, checks: &[Claim]) -> bool {
        self.standing() == Standing::Online
            && self.shared.locks.tenure_of_tables() == Some(lead.tenure)
            && !self.shared.recent_commits.may_have_rival(checks, seen)
    }
}
