//! Schema changes. The member that a client is connected to, the *origin*, runs the statement and
//! records it (`record`), with claims that make it conflict with whatever could change its result
//! (`claims`). Every member then runs it again (`replay`). The `CONCURRENTLY` forms take several
//! such rounds (`online`). README.md follows one statement through all of this.
//!
//! This file has the entry points: [`run`] for a client's statement, and [`apply`] for an applier.

pub mod claims;
mod kinds;
mod locales;
pub mod online;
pub mod record;
pub mod replay;

use interlock_changes::schema::Schema;
use interlock_link::Attempt;
use pgrx::pg_sys;

pub use self::claims::lock_statement::claim_weak_locks;
use self::claims::{fences, footprint, lock_statement, lock_transfer, snapshots, table_locks};
use self::kinds::StatementKind;
pub use self::online::index::{invalidate_locally, keep_user_code_in_process};
pub use self::online::reindex::before_commit as before_client_commit;
use self::online::{index, maintenance, worker};
pub use self::record::effects::{is_observing, note_call, on_object_access};
use self::record::{contents, effects, event_triggers, races, unlogged};
pub use self::replay::at_commit::before_commit;
pub use self::replay::before_function;
use self::replay::{at_commit, index_storage, redefined, truncation, widened_types};
use crate::pg::databases;
use crate::pg::settings::{is_background, is_client, refuse_in_background};
use crate::pg::utility::Utility;
use crate::sequences;

/// Reserves the shared memory of the maintenance worker, as the server starts.
pub fn request_memory() {
    worker::request_memory();
}

/// Initializes the memory that [`request_memory`] reserved.
pub fn attach_memory() {
    worker::attach_memory();
}

/// Runs a utility statement, and adds to the write set whatever the other members need of it.
pub fn run(utility: &Utility) {
    // Asked first, because a `CALL` that ends its transaction may free its own tree.
    let alters_table = utility.tag() == pg_sys::NodeTag::T_AlterTableStmt;
    dispatch(utility);
    if alters_table {
        index_storage::restore_plain_keys(utility.tree());
    }
}

/// Passes a client's statement to the code for its kind. The parts of another statement, and the
/// statements of an extension's script or of an applier, simply run.
fn dispatch(utility: &Utility) {
    let is_part = utility.context == pg_sys::ProcessUtilityContext::PROCESS_UTILITY_SUBCOMMAND;
    // SAFETY: a plain global.
    let is_scripted = unsafe { pg_sys::creating_extension } && !event_triggers::is_running();
    let tree = utility.tree();
    if crate::pg::settings::is_applier() && utility.tag() == pg_sys::NodeTag::T_VacuumStmt {
        return crate::tuning::pacing::pausable(|| {
            crate::capture::transaction::bloat::vacuum(utility)
        });
    }
    if is_part || is_scripted || !(is_client() || is_background()) {
        // SAFETY: the hook has copied the tree, unless PostgreSQL allows changes to it.
        unsafe { unlogged::make_logged(tree) };
        return utility.run();
    }
    let kind = StatementKind::of(tree);
    if is_background()
        && !matches!(kind, StatementKind::Local | StatementKind::Lock | StatementKind::Vacuum)
    {
        refuse_in_background(kinds::command(tree));
    }
    if !kind.suits_any_database(tree) {
        databases::refuse_in_maintenance(kinds::command(tree));
    }
    let may_create =
        !matches!(kind, StatementKind::Local | StatementKind::Copy | StatementKind::Lock);
    let run = || if is_client() { run_as(kind, utility) } else { utility.run() };
    effects::with_right_to_create(may_create, run);
}

fn run_as(kind: StatementKind, utility: &Utility) {
    table_locks::before_statement();
    match kind {
        StatementKind::Local => utility.run(),
        StatementKind::Copy => {
            snapshots::check_copy(utility.tree());
            sequences::identity::copy(utility);
        }
        StatementKind::Lock => lock_statement::run(utility),
        StatementKind::Vacuum => maintenance::vacuum(utility),
        StatementKind::Reindex => online::reindex::run(utility),
        StatementKind::Truncate => contents::truncate(utility),
        StatementKind::CreateAs => contents::create_as(utility),
        StatementKind::Refresh => contents::refresh(utility),
        StatementKind::ConcurrentIndex => index::create_concurrently(utility),
        StatementKind::ConcurrentDrop => online::drop_index(utility),
        StatementKind::ConcurrentDetach => online::detach::run(utility),
        StatementKind::Definition => races::as_conflicts(|| record::define(utility)),
    }
}

/// Forgets the locks, fences and claims that have gone with a savepoint.
pub fn on_savepoint_rollback(savepoint: pg_sys::SubTransactionId) {
    fences::on_savepoint_rollback(savepoint);
    claims::on_savepoint_rollback();
    table_locks::on_savepoint_rollback(savepoint);
    lock_statement::forget_locks();
    widened_types::on_savepoint_rollback();
    sequences::private::on_savepoint_rollback();
}

/// Resets all that this module keeps for one transaction.
pub fn on_transaction_end() {
    at_commit::on_transaction_end();
    claims::on_transaction_end();
    fences::on_transaction_end();
    footprint::on_transaction_end();
    redefined::on_transaction_end();
    lock_statement::on_transaction_end();
    snapshots::on_transaction_end();
    widened_types::on_transaction_end();
    table_locks::on_transaction_end();
    lock_transfer::on_transaction_end();
    sequences::private::on_transaction_end();
}

/// Carries out a schema change from the log on this member, as a trial or because it has committed.
pub fn apply(change: &Schema, attempt: Attempt) {
    at_commit::note_change();
    // SAFETY: we are in the applier's transaction; after an error, the abort pops the snapshot.
    unsafe {
        pg_sys::CommandCounterIncrement();
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
    }
    match change {
        Schema::Statement(statement) => replay::statement(statement, attempt),
        Schema::Reindexed => worker::retry_indexes(),
        Schema::Lock(table) => lock_statement::apply(table),
        Schema::Index { index, step } => online::apply(index, *step, attempt),
        Schema::BeginDetach { parent, partition } => online::detach::apply_mark(parent, partition),
        Schema::AwaitReaders(tables) => online::detach::await_readers(tables),
        Schema::AwaitWriters(table) => online::steps::apply_await_writers(table, attempt),
        Schema::Redefined(names) => redefined::note_dependents(names),
        Schema::Truncate(table) => truncation::apply_truncate(table),
        Schema::Refresh { view, populated } => truncation::apply_refresh(view, *populated),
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
