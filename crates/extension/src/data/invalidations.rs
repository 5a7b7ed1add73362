//! Counts the invalidations of the catalog caches that the running transaction has taken in.

use interlock_writeset::Position;
use pgrx::pg_sys::{self, TimestampTz};

use super::position;
use crate::pg::backend::Local;
use crate::pg::lifetime::PerTransaction;

/// How often the transaction has heard news of the catalog, and the start of the message in which it last did.
pub static NEWS: PerTransaction<(u64, Option<TimestampTz>)> = PerTransaction::new((0, None));

/// The position that had been announced when news last came.
pub static LAST_HEARD: Local<Position> = Local::new(Position(0));

pub fn note_news() {
    LAST_HEARD.set(position::announced());
    // SAFETY: these only read globals. A transaction that is still starting has no plan.
    unsafe {
        if pg_sys::IsTransactionState() {
            NEWS.set((news_count() + 1, Some(pg_sys::GetCurrentStatementStartTimestamp())));
        }
    }
}

pub fn news_count() -> u64 {
    NEWS.get().0
}
