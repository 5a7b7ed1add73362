//! Counts a transaction's time in line for a convoy against its `lock_timeout` at that convoy's rows.

use std::time::Duration;

use interlock_link::{Lock, Queued};
use interlock_writeset::{Key, codec};

use crate::pg::lifetime::PerClient;

static QUEUED: PerClient<Option<(Vec<Key>, Duration)>> = PerClient::new(None);

/// Takes in what an adoption says of the next transaction.
pub fn adopt(queued: Option<Queued>) {
    QUEUED.set(queued.and_then(|it| Some((codec::decode(it.rows).ok()?, it.time))));
}

/// What is left of `timeout` for a wait for these locks. Only the first wait at such a row is cut short.
pub(super) fn deduct_from(timeout: Duration, locks: &[Lock]) -> Duration {
    let is_at_row = |(rows, _): &mut (Vec<Key>, _)| locks.iter().any(|it| rows.contains(&it.key));
    QUEUED.with(|it| it.take_if(is_at_row)).map_or(timeout, |it| timeout.saturating_sub(it.1))
}
