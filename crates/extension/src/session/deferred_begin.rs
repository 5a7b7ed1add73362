//! Dates a block from when the gateway answered its `BEGIN`, which reaches us only with the first statement.

use std::time::Duration;

use interlock_link::Begun;

use crate::pg::backend::timestamp_of;
use crate::pg::compat;
use crate::pg::lifetime::PerClient;

/// What the last adoption has said of the next block.
pub static NEXT: PerClient<Option<Begun>> = PerClient::new(None);

/// A `BEGIN` has run, or the `COMMIT AND CHAIN` that the gateway sends behind it for a chained block.
pub fn after_transaction_statement(chains: bool) {
    let Some(begun) = NEXT.with(|next| next.take_if(|it| it.is_chained == chains)) else { return };
    date_transaction(begun.at);
    crate::locks::patience::begin_block(begun.is_patient);
}

pub fn date_transaction(begun_at: Duration) {
    let at = timestamp_of(begun_at);
    // A chained transaction takes its start from the statement's.
    compat::set_start_times(at, at);
}
