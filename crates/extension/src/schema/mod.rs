//! Schema changes: each is replicated so that every member can apply it, or refused.
//! README.md has the argument.

pub mod claims;
pub mod dropped;
pub mod fixed_path;
mod kinds;
mod locales;
pub mod online;
pub mod record;
pub mod replay;
pub mod subcommands;

use interlock_changes::schema::Schema;
use interlock_link::Attempt;
use pgrx::pg_sys;

use self::claims::{fences, named_tables, outdated_plans, renames, snapshots, table_locks};
use self::kinds::Kind;
pub use self::online::index::{keep_user_code_in_process, set_aside};
use self::online::{index, maintenance, rebuilt, worker};
pub use self::record::effects::{note_call, on_object_access};
use self::record::{alter_table, catalog_rebuilds, contents, effects, event_triggers, races};
pub use self::replay::at_commit::before_commit;
pub use self::replay::before_function;
use self::replay::{at_commit, index_storage, order, redefined, type_oids, widened_types};
use crate::locks::refills;
use crate::pg::settings::{is_background, is_client, refuse_in_background};
use crate::pg::tree::Tree;
use crate::pg::utility::Utility;
use crate::sequences;

pub fn request_memory() {
    worker::request_memory();
    claims::holders::request_memory();
}

pub fn attach_memory() {
    worker::attach_memory();
    claims::holders::attach_memory();
}

/// Runs a utility statement, and adds to the write set whatever the other members need of it.
pub fn run(utility: &Utility) {
    // Asked first, because a `CALL` that ends its transaction may free its own tree.
    let alters_table = utility.tag() == pg_sys::NodeTag::T_AlterTableStmt;
    let changes_type = alter_table::rebuilds_column(Tree(utility.node()));
    if changes_type {
        order::by_creation(|| dispatch(utility))
    } else if utility.tag() == pg_sys::NodeTag::T_CreatePublicationStmt {
        // PostgreSQL would warn that its own `wal_level` is too low.
        crate::pg::catalog::with_settings(&[("client_min_messages", "error")], || dispatch(utility))
    } else {
        sequences::going_back::around_statement(Tree(utility.node()), || dispatch(utility))
    }
    if alters_table {
        index_storage::restore_plain_keys(Tree(utility.node()));
    }
}

fn dispatch(utility: &Utility) {
    let is_part = utility.context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_SUBCOMMAND;
    // SAFETY: a plain global.
    let is_scripted = unsafe { pg_sys::creating_extension } && !event_triggers::is_running();
    let tree = Tree(utility.node());
    if crate::pg::settings::is_applier() && utility.tag() == pg_sys::NodeTag::T_VacuumStmt {
        return crate::tuning::pacing::pausable(|| {
            crate::capture::transaction::bloat::vacuum(utility)
        });
    }
    if is_part || is_scripted || !(is_client() || is_background()) {
        if record::unlogged::may_be_in(tree) && !is_part {
            let utility = utility.with_own_tree();
            record::unlogged::make_logged(Tree(utility.node()));
            return utility.run();
        }
        return utility.run();
    }
    let kind = Kind::of(tree);
    if is_background() && !matches!(kind, Kind::Local | Kind::Lock | Kind::Vacuum) {
        refuse_in_background(kinds::command(tree));
    }
    if is_client() && !kind.suits_any_database(tree) {
        crate::pg::databases::refuse_in_maintenance(kinds::command(tree));
    }
    let may_create = !matches!(kind, Kind::Local | Kind::Copy | Kind::Lock);
    let as_client = || catalog_rebuilds::limit_waits(tree, || run_as(kind, utility));
    let run = || if is_client() { as_client() } else { utility.run() };
    effects::with_right_to_create(may_create, run);
}

fn run_as(kind: Kind, utility: &Utility) {
    // Their steps commit apart from the transaction, which would claim its rights.
    if matches!(kind, Kind::ConcurrentIndex | Kind::ConcurrentDrop | Kind::ConcurrentDetach) {
        crate::locks::patience::synchronize_catalogs();
    }
    table_locks::before_statement();
    match kind {
        Kind::Local => renames::refresh(),
        _ => renames::before_definition(),
    }
    named_tables::before_utility();
    let locks_unseen = !matches!(kind, Kind::Local | Kind::Copy)
        || utility.tag() == pg_sys::NodeTag::T_ExplainStmt;
    if locks_unseen {
        named_tables::before_locking();
    }
    match kind {
        Kind::Local => utility.run(),
        Kind::Copy => {
            snapshots::check_copy(Tree(utility.node()));
            let copy = Tree(utility.node()).get::<pg_sys::CopyStmt>();
            crate::capture::rows::routing::around_copy(copy, || sequences::identity::copy(utility));
        }
        Kind::Lock => fences::while_awaiting_table(|| contents::lock(utility)),
        Kind::Vacuum => maintenance::vacuum(utility),
        Kind::Reindex => online::reindex::run(utility),
        Kind::Truncate => refills::around_schema_change(|| contents::truncate(utility)),
        Kind::CreateAs => contents::create_as(utility),
        Kind::Refresh => contents::refresh(utility),
        Kind::ConcurrentIndex => index::create_concurrently(utility),
        Kind::ConcurrentDrop => online::drop_index(utility),
        Kind::ConcurrentDetach => online::detach::run(utility),
        // PostgreSQL does not tell when it waits. No job would outlive its client either.
        Kind::Definition => refills::around_schema_change(|| {
            fences::while_awaiting_table(|| races::as_conflicts(|| record::define(utility)))
        }),
    }
    if locks_unseen {
        named_tables::note_locked();
    }
    if locks_unseen && table_locks::holds_any() {
        claims::epoch::check();
    }
}

pub fn before_client_commit() {
    online::reindex::before_commit();
    maintenance::before_commit();
}

/// Adds to the write set the maintenance that the rollback of its transaction will undo.
pub fn before_hand_off() {
    rebuilt::ship();
    maintenance::before_hand_off();
}

pub fn on_savepoint_rollback(savepoint: pg_sys::SubTransactionId) {
    fences::on_savepoint_rollback(savepoint);
    claims::on_savepoint_rollback(savepoint);
    table_locks::on_savepoint_rollback(savepoint);
    contents::forget_locks();
    rebuilt::roll_back_to(savepoint);
    widened_types::on_savepoint_rollback();
    sequences::private::on_savepoint_rollback();
}

/// A rollback to a savepoint has released its locks.
pub fn after_locks_released() {
    table_locks::forget_released();
    outdated_plans::forget_released();
    claims::holders::after_locks_released();
}

pub fn on_transaction_end() {
    type_oids::on_transaction_end();
    fences::on_transaction_end();
    rebuilt::roll_back_to(0);
    renames::on_transaction_end();
}

/// Applies a certified change.
pub fn apply(change: &Schema, attempt: Attempt) {
    match change {
        Schema::Maintain { .. } | Schema::Reindexed => at_commit::note_work_for_worker(),
        _ => at_commit::note_change(),
    }
    // SAFETY: we are in the applier's transaction; after an error, the abort pops the snapshot.
    unsafe {
        pg_sys::CommandCounterIncrement();
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
    }
    if let (Schema::Lock(table) | Schema::Truncate(table), Attempt::Retry) = (change, attempt) {
        replay::by_force::lock(crate::pg::catalog::find(table));
    }
    match change {
        Schema::Statement(statement) => replay::statement(statement, attempt),
        Schema::Rebuild(index) => rebuilt::apply(index, attempt),
        Schema::Reindexed => worker::retry_indexes(),
        Schema::Lock(table) => contents::apply_lock(table),
        Schema::Index { index, step, nonce } => online::apply(index, *step, *nonce, attempt),
        Schema::BeginDetach { parent, partition } => online::detach::apply_mark(parent, partition),
        Schema::AwaitReaders(tables) => online::detach::await_readers(tables),
        Schema::AwaitWriters(_) => {}
        Schema::Redefined(names) => redefined::note_dependents(names),
        Schema::Truncate(table) => contents::apply_truncate(table),
        Schema::Refresh { view, populated } => contents::apply_refresh(view, *populated),
        Schema::Maintain { tables, vacuum, analyze, done_by } => {
            maintenance::apply(tables, *vacuum, *analyze, *done_by);
        }
    }
    // SAFETY: pushed above.
    unsafe {
        pg_sys::PopActiveSnapshot();
        pg_sys::CommandCounterIncrement();
    }
}
