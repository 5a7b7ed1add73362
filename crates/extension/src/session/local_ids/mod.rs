//! Numbers that mean something only in one PostgreSQL, and must not mislead a client of the group.
//!
//! Process ids are made group-wide. The others are refused where they would leave their transaction
//! and come back meaning something else. README.md has the rules.

mod activity;
pub mod addresses;
mod holders;
mod lock_views;
mod lock_waits;
pub mod pids;
pub mod snapshots;
pub mod system_columns;
pub mod transaction_ids;

use pgrx::pg_sys::{Datum, FunctionCallInfo};
use pgrx::{GucContext, GucFlags, GucRegistry, GucSetting};

pub use self::lock_views::list_group_locks;
use crate::pg::{catalog, compat};
pub use lock_waits::list_lock_waits;

/// On, a session gets this member's own numbers, as PostgreSQL gives them, and nothing here is refused.
/// It is off because such a pid names a pooled backend and not a client, and such an `xmin` or transaction
/// id means nothing on another member. Turn it on to look into one member, as with `top` or a debugger.
/// There is no gain to measure. See `journal/local-ids.md`.
static LOCAL_IDS: GucSetting<bool> = GucSetting::<bool>::new(false);

type Builtin = unsafe extern "C-unwind" fn(FunctionCallInfo) -> Datum;

/// Defines the setting and wraps PostgreSQL's functions. The postmaster calls it, and backends inherit that.
pub fn install() {
    GucRegistry::define_bool_guc(
        c"interlock.local_ids",
        c"Shows this member's own process ids, transaction ids and row addresses.",
        c"They mean nothing on another member, or to the clients that share a backend.",
        &LOCAL_IDS,
        GucContext::Userset,
        GucFlags::default(),
    );
    snapshots::choose_suffix();
    let wrappers = [
        pids::WRAPPERS,
        activity::WRAPPERS,
        addresses::WRAPPERS,
        lock_views::WRAPPERS,
        snapshots::WRAPPERS,
        transaction_ids::WRAPPERS,
    ];
    for (function, wrapper) in wrappers.concat() {
        // SAFETY: each wrapper takes and returns the same as its function.
        if let Err(error) = unsafe { compat::replace_builtin(function, wrapper) } {
            pgrx::error!("could not intercept the built-in function {function}: {error}");
        }
    }
}

/// Whether the running statement is a client's, and is to be shielded from this member's own numbers.
pub fn are_hidden() -> bool {
    crate::pg::settings::is_from_gateway() && !LOCAL_IDS.get() && !catalog::is_querying()
}

pub fn after_transaction(committed: bool) {
    addresses::after_transaction(committed);
}
