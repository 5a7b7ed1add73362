//! What a member's transactions held when their locks were taken away, so that one can ask for the same again.

use interlock_link::{
    Lock, LockMode, LockRequest, LockScope, SchemaUse, Sharing, TableMode, TablePurpose, WaitPolicy,
};
use interlock_writeset::{HeldLocks, LockOwner, Position, Registration};
use rustc_hash::FxHashMap;

use crate::protocol::Holding;
use crate::releases::ANY_TABLE;

/// The transactions that are remembered, and the locks of each. Any other has lost its locks for good.
const LOSSES_MAX: usize = 1024;
const LOCKS_MAX: usize = 256;

/// Stands for the transaction's weak table locks, which were in its member's PostgreSQL alone.
const TABLES: Lock =
    Lock { key: ANY_TABLE, mode: LockMode::Table(TableMode::RowExclusive, TablePurpose::Hold) };

/// The registration under which a transaction had those, if this is its request to have them back.
pub(crate) fn lost_registration(request: &LockRequest) -> Option<Registration> {
    match request.policy {
        WaitPolicy::FirstFree { seen } if request.locks == [TABLES] => Some(Registration(seen)),
        _ => None,
    }
}

/// The locks of one transaction.
pub struct Loss {
    /// They wait for nobody.
    pub requests: Vec<LockRequest>,
    /// Whatever another has done under one of these locks since then lies after this position.
    pub stood_until: Position,
}

struct Record {
    registration: Registration,
    holdings: Vec<Holding>,
    stood_until: Option<Position>,
}

#[derive(Default)]
pub struct Losses {
    records: FxHashMap<LockOwner, Record>,
    /// The last request of each recent write set that was found to lack its locks.
    refused: FxHashMap<LockOwner, u64>,
}

impl Losses {
    /// Without `stood_until`, the record waits for [`date`](Self::date).
    pub(crate) fn record(
        &mut self,
        (owner, registration): (LockOwner, Option<Registration>),
        holdings: &[Holding],
        stood_until: Option<Position>,
    ) {
        let count: usize = holdings.iter().map(|it| it.locks.len()).sum();
        if let Some(registration) = registration
            && count <= LOCKS_MAX
            && holdings.iter().all(is_backed_by_claims)
        {
            if self.records.len() == LOSSES_MAX
                && let Some(oldest) = self.records.keys().min_by_key(|it| it.serial).copied()
            {
                self.records.remove(&oldest);
            }
            self.records
                .insert(owner, Record { registration, holdings: holdings.to_vec(), stood_until });
        }
    }

    /// The entry that has ended a registration has been read, and this is the last commit so far.
    pub fn date(&mut self, position: Position) {
        self.records.values_mut().for_each(|it| _ = it.stood_until.get_or_insert(position));
    }

    /// The owner asks for more, so its record would not be whole.
    pub(crate) fn forget(&mut self, owner: LockOwner) {
        self.records.remove(&owner);
    }

    pub(crate) fn refuse(&mut self, held: &HeldLocks) {
        if self.refused.len() == LOSSES_MAX {
            self.refused.clear();
        }
        self.refused.insert(held.owner, held.last_request);
    }

    pub(crate) fn has_refused(&self, held: &HeldLocks) -> bool {
        self.refused.get(&held.owner) == Some(&held.last_request)
    }

    pub fn take(&mut self, held: &HeldLocks) -> Option<Loss> {
        let record =
            self.records.remove(&held.owner).filter(|it| it.registration == held.registration)?;
        let request = |Holding { number, scope, locks, table, .. }| LockRequest {
            table,
            ..LockRequest::new(held.owner, number, scope, WaitPolicy::AllOrNone, locks)
        };
        let (scope, locks) = (LockScope::Transaction, vec![TABLES]);
        let policy = WaitPolicy::FirstFree { seen: held.registration.0 };
        let tables = LockRequest::new(held.owner, 0, scope, policy, locks);
        let others = record.holdings.into_iter().filter(|it| it.locks != [TABLES]);
        let requests = [tables].into_iter().chain(others.map(request)).collect();
        self.refused.remove(&held.owner);
        Some(Loss { requests, stood_until: record.stood_until? })
    }
}

/// Whether the certifier would find a rival that has had these locks meanwhile, and has committed.
fn is_backed_by_claims(holding: &Holding) -> bool {
    let is_claimed = |mode| {
        matches!(
            mode,
            LockMode::FOR_KEY_SHARE
                | LockMode::FOR_SHARE
                | LockMode::FOR_NO_KEY_UPDATE
                | LockMode::FOR_UPDATE
                | LockMode::AllRows(Sharing::Shared)
                | LockMode::Schema(SchemaUse::Read)
        )
    };
    holding.scope == LockScope::Transaction
        && holding.folds.is_empty()
        && holding.locks.iter().all(|&it| it == TABLES || is_claimed(it.mode.without_write()))
}
