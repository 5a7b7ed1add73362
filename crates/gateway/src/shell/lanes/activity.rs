//! Keeps what a client is doing in a lane where the directory can read it, since no backend speaks for it.

use std::time::Duration;

use interlock_link::{ClientStatement, TableMode};
use interlock_writeset::Key;

use crate::conversation::LaneStatus;

/// A longer statement is cut, as by the default of `track_activity_query_size`.
const TEXT_BYTES_MAX: usize = 1023;

/// Its buffers are kept for the client's next transaction.
#[derive(Default)]
pub struct LaneActivity {
    /// There is one while the transaction is in a lane.
    transaction_began: Option<Duration>,
    statement_began: Duration,
    text: Vec<u8>,
    tables: Vec<(Key, TableMode)>,
}

/// Changes whenever a [`LaneActivity`] must: the number of the last statement, and how many tables there are.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LaneProgress(Option<(u64, usize)>);

impl LaneProgress {
    /// Returns whether it has changed.
    pub fn follow(&mut self, status: Option<&LaneStatus>) -> bool {
        let last = self.0.unwrap_or_default().0;
        let new = Self(status.map(|it| (it.running.map_or(last, |it| it.0), it.tables.len())));
        std::mem::replace(self, new) != new
    }
}

impl LaneActivity {
    pub fn follow(&mut self, status: Option<LaneStatus>, now: Duration) {
        self.transaction_began = status.as_ref().map(|it| it.began);
        status.as_ref().map_or(&[][..], |it| it.tables).clone_into(&mut self.tables);
        if let Some((_, text)) = status.and_then(|it| it.running) {
            text[..text.len().min(TEXT_BYTES_MAX)].clone_into(&mut self.text);
            self.statement_began = now;
        }
    }

    pub fn statement_at(&self, now: Duration) -> Option<ClientStatement> {
        self.transaction_began.map(|began| ClientStatement {
            text: String::from_utf8_lossy(&self.text).into_owned(),
            age: now.saturating_sub(self.statement_began),
            transaction_age: Some(now.saturating_sub(began)),
        })
    }

    pub fn tables(&self) -> &[(Key, TableMode)] {
        &self.tables
    }
}
