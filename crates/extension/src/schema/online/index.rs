//! `CREATE INDEX CONCURRENTLY` without stopping writes.
//!
//! The log creates the index empty, maintained by every writer but not yet valid. So from that
//! position on, a row that cannot be indexed fails in its own transaction. Each member then adds
//! the older rows in the background, and marks the index valid for itself. A unique index takes
//! further steps through the log instead (`online/unique.rs`).

use std::ffi::c_char;

use interlock_changes::Change;
use interlock_changes::schema::{Schema, Statement};
use interlock_link::Report;
use interlock_writeset::{Claim, Verdict, WriteSet};
use pgrx::pg_sys::{self, AlterTableType, Oid, SysCacheIdentifier};
use pgrx::{PgRelation, PgSqlErrorCode};

use super::worker;
use crate::capture::{build_reserve, transaction};
use crate::data::sandbox;
use crate::data::table::stage::{Stage, flags};
use crate::data::table::{self, KeyNames, Table};
use crate::data::values::is_founding;
use crate::pg::catalog::{self, Class, null, resolve};
use crate::pg::error::{fail, refuse};
use crate::pg::subtransaction::Subtransaction;
use crate::pg::tree::{Tree, each};
use crate::pg::utility::Utility;
use crate::pg::{compat, link};
use crate::schema::claims::footprint::{self, Mark, Trace};
use crate::schema::claims::{self, fences};
use crate::schema::fixed_path::missed_names;
use crate::schema::record::effects::watch;
use crate::schema::record::targets::Targets;
use crate::schema::record::text::{describe, parse_again, source_text};
use crate::schema::record::{self, contents, index_limits, refusals, temporary};
use crate::schema::replay::{at_commit, resend, unbuilt};
use crate::schema::{online, subcommands};
use crate::write_set;

/// One step above `CREATE INDEX`'s own lock, as changing the index's stage requires.
const CREATION_LOCK: u32 = pg_sys::ShareRowExclusiveLock;

pub fn is_built_in_background(tree: Tree) -> bool {
    tree.get::<pg_sys::IndexStmt>().is_some_and(|it| it.concurrent && is_on_replicated_table(it))
}

/// Whether the statement creates an index that one member can do without.
pub fn may_be_invalid(tree: Tree) -> bool {
    tree.get::<pg_sys::IndexStmt>().is_some_and(|it| !it.unique && is_on_replicated_table(it))
}

fn is_on_replicated_table(index: &pg_sys::IndexStmt) -> bool {
    resolve(Tree::of(index.relation)).and_then(Class::of).is_some_and(|it| it.is_replicated())
}

/// Makes `CONCURRENTLY` an error wherever PostgreSQL does.
pub fn check_concurrently(utility: &Utility) {
    let tree = Tree(utility.node());
    let detaches = subcommands::of_kind(tree, AlterTableType::AT_DetachPartition);
    let mut detaches = detaches.iter().filter_map(|it| Tree(it.def).get::<pg_sys::PartitionCmd>());
    let is_on = |kind| {
        let mut targets = Targets::of(tree).relations.into_iter().filter_map(Class::of);
        targets.any(|it| it.is(kind) && !it.is_temporary())
    };
    let (command, is_impossible) = match (tree.get::<pg_sys::IndexStmt>(), tree.get()) {
        (Some(create), _) if create.concurrent => {
            (c"CREATE INDEX CONCURRENTLY", is_on(pg_sys::RELKIND_PARTITIONED_TABLE))
        }
        (_, Some(&pg_sys::DropStmt { concurrent: true, objects, behavior, .. })) => {
            let is_single = each(objects).count() == 1;
            let cascades = behavior == pg_sys::DropBehavior::DROP_CASCADE;
            let is_impossible = !is_single || cascades || is_on(pg_sys::RELKIND_PARTITIONED_INDEX);
            (c"DROP INDEX CONCURRENTLY", is_impossible)
        }
        _ if detaches.any(|it| it.concurrent) => (c"ALTER TABLE ... DETACH CONCURRENTLY", false),
        _ => return,
    };
    // SAFETY: it only raises an error or returns.
    unsafe { pg_sys::PreventInTransactionBlock(utility.is_top_level(), command.as_ptr()) };
    if is_impossible {
        refuse(
            format!("cannot run this form of {}", command.to_string_lossy()),
            "It takes one index, without CASCADE, on a table that is not partitioned.",
        );
    }
}

pub fn create_concurrently(utility: &Utility) {
    let tree = Tree(utility.node());
    let command = c"CREATE INDEX CONCURRENTLY".as_ptr();
    // SAFETY: both only raise an error or return.
    unsafe {
        pg_sys::PreventCommandIfReadOnly(command);
        pg_sys::PreventInTransactionBlock(utility.is_top_level(), command);
    }
    let text = source_text(utility);
    parse_again(&text, tree);
    if let Some(name) = temporary::mentioned_in(&text, tree) {
        record::refuse_temporary(tree, Some(name));
    }
    // Every wait that may be long comes before the fence, and in a mode that lets writers pass.
    footprint::wait_for_related(&text, tree, &Targets::of(tree).relations);
    let table =
        fences::while_awaiting_table(|| lock_table_of(tree, pg_sys::ShareUpdateExclusiveLock));
    if crate::schema::claims::rekeying::adds_unique_columns(tree) {
        crate::schema::claims::rekeying::before_new_unique_columns([table]);
    }
    let foothold = fences::clear_the_way_to(&[table], CREATION_LOCK);
    drop(catalog::open(table, CREATION_LOCK));
    let seen = claims::settled_position();

    // A rehearsal finds the errors and the name.
    let rehearse = || {
        let _undone = Subtransaction::begin();
        let mark = Mark::now();
        let index = write_set::excused(|| create_empty(tree.copy(), utility.source))?;
        refusals::check_operator_classes(&[index]);
        record::named_keys::check(&[index]);
        refusals::check_numbered_objects(&text);
        let trace = Trace::since(mark, seen, footprint::Covered::default(), &text, tree, &[]);
        let locales = crate::schema::locales::fingerprints_for(&text, &[index]);
        let table = Class::of(catalog::table_of(index))?.name();
        Some((Class::of(index)?.name(), table, trace, locales))
    };
    let Some((index, table, trace, locales)) = with_snapshot(rehearse) else { return };

    let mut late_claims = trace.claims();
    late_claims.push((seen, Claim::exclusive(table.key())));
    if claims::rekeying::adds_unique_columns(tree) {
        late_claims.extend(claims::rekeying::claim_of_step(&table));
    }
    let statement = Statement { outline: Some(trace.outline), locales, ..describe(text, tree) };
    let change = Change::Schema(Schema::Statement(Box::new(statement)));
    let (snapshot, fence) = (seen, transaction::fence());
    let job = Some(transaction::job_spec("CREATE INDEX"));
    let set = WriteSet { snapshot, late_claims, fence, job, ..WriteSet::default() };
    // Our locks must be gone before the workers start. An earlier replay may also wait for all
    // snapshots here, and this wait cannot be cut short.
    online::steps::leave_locks_to_job();
    // A pre-emption must not get in between the commit and the report, or the gateway would run
    // the statement again.
    // SAFETY: a plain global, which an error resets.
    unsafe { pg_sys::QueryCancelHoldoffCount += 1 };
    if claims::commit_apart(&change, set) != Verdict::Commit {
        fail(
            PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent change on another member",
        );
    }
    link::tell_gateway(&Report::IndexLogged);
    // SAFETY: raised above.
    unsafe { pg_sys::QueryCancelHoldoffCount -= 1 };
    // Nobody need wait for the build.
    drop(foothold);
    start_afresh();
    claims::settled_position();
    let Some(index) = catalog::find(&index) else { return };
    if Stage::of(index).awaits_log() {
        return online::unique::complete(index);
    }
    if write_set::excused(|| watch(|| finish(index))).left_sandbox {
        send_entries(index, || None);
    }
}

/// Ends a transaction that has changed nothing, and begins one that holds no snapshot or lock.
pub fn start_afresh() {
    // SAFETY: PostgreSQL's own `CREATE INDEX CONCURRENTLY` commits like this, at the top level.
    unsafe {
        if pg_sys::ActiveSnapshotSet() {
            pg_sys::PopActiveSnapshot();
        }
        pg_sys::CommitTransactionCommand();
        pg_sys::StartTransactionCommand();
    }
}

/// Runs what may call a user's function. That needs an active snapshot, and [`start_afresh`] leaves none.
pub fn with_snapshot<R>(run: impl FnOnce() -> R) -> R {
    // SAFETY: a transaction is running, and an error pops the snapshot.
    unsafe {
        if pg_sys::ActiveSnapshotSet() {
            return run();
        }
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
        let result = run();
        pg_sys::PopActiveSnapshot();
        result
    }
}

/// No other member's worker has the session or the snapshot that an index function just read. Emptying the table
/// there makes its indexes valid, and the rows come back with their entries. `when_locked` may
/// check the rows, and return a change to go in between.
pub fn send_entries(index: Oid, when_locked: impl FnOnce() -> Option<Schema>) {
    let table = catalog::table_of(index);
    // The rows must be claimed from a snapshot that is newer than the index.
    start_afresh();
    // SAFETY: a transaction is running.
    unsafe {
        fences::ahead_of_lock([table]);
        pg_sys::LockRelationOid(table, pg_sys::ShareLock as _);
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
    }
    let tables = catalog::replicated([table]);
    refuse_invalid(unfinished(&[table]).into_iter().find(|&other| other != index));
    contents::push_reload(&tables, when_locked());
    claims::claim_locked(&[]);
    // SAFETY: pushed above.
    unsafe { pg_sys::PopActiveSnapshot() };
}

/// Locks the table of a `CREATE INDEX`, which the user must own.
fn lock_table_of(tree: Tree, mode: u32) -> Oid {
    let name = tree.get::<pg_sys::IndexStmt>().expect("it creates an index").relation;
    let owns = Some(crate::pg::sys::unguarded::RangeVarCallbackOwnsRelation as _);
    // SAFETY: it is the statement's own name for the table.
    unsafe { pg_sys::RangeVarGetRelidExtended(name, mode as _, 0, owns, null()) }
}

/// Returns the new index, unless one by that name exists and the statement allows for that.
pub fn create_empty(tree: Tree, source: *const c_char) -> Option<Oid> {
    tree.edit::<pg_sys::IndexStmt>(|it| it.concurrent = false);
    let table = lock_table_of(tree, CREATION_LOCK);
    // SAFETY: `tree` is an `IndexStmt`. These are the steps of `CREATE INDEX`, without the scan.
    unsafe {
        let index = compat::define_unbuilt_index(table, tree.0.cast(), source);
        if index == Oid::INVALID {
            return None;
        }
        pg_sys::CommandCounterIncrement();
        as_for_rows(&catalog::open(table, pg_sys::NoLock), || build_empty(table, index));
        set_valid(index, false);
        if is_unique(index) {
            Stage::Unfilled.set(index);
        }
        Some(index)
    }
}

/// Has the index's access method build it, from a stand-in for the table that shows no rows.
pub fn build_empty(table: Oid, index: Oid) {
    let table = catalog::open(table, pg_sys::NoLock);
    let index = catalog::open(index, pg_sys::AccessExclusiveLock);
    // SAFETY: both relations are open and locked.
    unsafe {
        let build = (*index.rd_indam).ambuild.expect("every index can be built");
        let info = pg_sys::BuildIndexInfo(index.as_ptr());
        unbuilt::without_rows(table.as_ptr(), |table| {
            pg_sys::ffi::pg_guard_ffi_boundary(|| build(table, index.as_ptr(), info))
        });
    }
}

/// A valid index is also withheld from snapshots older than this transaction, whose rows it may
/// lack. That spares us waiting for them.
pub fn set_valid(index: Oid, valid: bool) {
    edit(index, |it| (it.indisvalid, it.indcheckxmin) = (valid, valid));
}

/// Changes the flags of an index, whose table must be locked against other schema changes.
pub fn edit(index: Oid, change: impl FnOnce(&mut pg_sys::FormData_pg_index)) {
    let indexes = catalog::open(pg_sys::IndexRelationId, pg_sys::RowExclusiveLock);
    // SAFETY: the index exists; we change our own copy of its row.
    unsafe {
        let row = catalog::copy_of_row(SysCacheIdentifier::INDEXRELID, index);
        let form = &mut *pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_index>();
        change(form);
        compat::with_some_snapshot(|| {
            pg_sys::CatalogTupleUpdate(indexes.as_ptr(), &mut (*row).t_self, row)
        });
        pg_sys::CacheInvalidateRelcacheByRelid(form.indrelid);
        pg_sys::CommandCounterIncrement();
    }
}

/// Withdraws an index that lacks an entry for a row which this applier has written. Stopping
/// instead would stop every member on which that entry fails, and that may be all of them.
pub fn set_aside(index: Oid, why: &str) {
    let table = catalog::table_of(index);
    // SAFETY: the applier has the table locked, so it exists. This keeps out `finish`, whose
    // snapshot would not have the row.
    unsafe { pg_sys::LockRelationOid(table, pg_sys::ShareUpdateExclusiveLock as _) };
    if flags(index).is_some_and(|it| it.indisvalid) {
        at_commit::note_work_for_worker();
        // SAFETY: as above. No plan that uses the index may meet a snapshot that has the row.
        unsafe { pg_sys::LockRelationOid(table, pg_sys::AccessExclusiveLock as _) };
        set_valid(index, false);
        if Stage::of(index).awaits_log() {
            // A rewrite of the table has made it valid on every member.
            Stage::Settled.set(index);
        }
        report_invalid(index, why);
    } else if Stage::of(index) == Stage::Filled {
        at_commit::note_work_for_worker();
        // SAFETY: as above. No check of uniqueness may go on that would miss the row.
        unsafe { pg_sys::LockRelationOid(table, pg_sys::AccessExclusiveLock as _) };
        Stage::Flawed.set(index);
        report_invalid(index, why);
    }
}

pub fn report_invalid(index: Oid, why: &str) {
    let name = Class::of(index).expect("its table is locked").name().relation;
    pgrx::log!(
        "index \"{name}\" is now invalid on this member: {why}; \
         delete or change the rows that it cannot hold, then REINDEX it"
    );
}

/// Completes an index that is invalid only for lack of entries here, and marks it valid.
pub fn finish(index: Oid) {
    let is_needed =
        || Stage::of(index) == Stage::Settled && flags(index).is_some_and(|it| !it.indisvalid);
    if is_needed() {
        let lock = pg_sys::ShareUpdateExclusiveLock as _;
        // SAFETY: the index is looked up again once its table is locked.
        unsafe { pg_sys::LockRelationOid(catalog::table_of(index), lock) };
    }
    if is_needed() {
        add_older_rows(index);
        set_valid(index, true);
    }
}

/// Completes an index that the statement which is being replayed has left empty. Unlike a build, this
/// reads no deleted rows.
pub fn finish_in_replay(index: Oid) {
    let outcome = Subtransaction::attempt(|subtransaction| {
        add_older_rows(index);
        subtransaction.keep();
    });
    set_valid(index, outcome.is_ok());
    outcome.unwrap_or_else(|error| report_invalid(index, &error));
}

/// Adds the entries that an index lacks. Its table must be locked against other schema changes.
pub fn add_older_rows(index: Oid) {
    if let Some(fault) = KeyNames::of(index).and_then(|it| it.fault_of_functions()) {
        fault.refuse();
    }
    with_snapshot(|| index_limits::check_index(index));
    let table = catalog::open(catalog::table_of(index), pg_sys::NoLock);
    let index = catalog::open(index, pg_sys::RowExclusiveLock);
    // SAFETY: the index is open. The snapshot stays registered until the entries are made, and so
    // keeps their rows in place.
    unsafe {
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
        let snapshot = pg_sys::RegisterSnapshot(pg_sys::GetActiveSnapshot());
        let scan = || {
            // This backend may have folded calls for another role, or before a function changed.
            resend::forget_folded(vec![index.oid()]);
            missed_names::listening(|| pg_sys::validate_index(table.oid(), index.oid(), snapshot));
            resend::forget_folded(vec![index.oid()]);
        };
        build_reserve::watch(|| {
            if (*index.rd_rel).relam == pg_sys::BTREE_AM_OID {
                online::sort::insert_in_order(&table, &index, scan);
            } else {
                as_for_rows(&table, scan);
            }
        });
        pg_sys::UnregisterSnapshot(snapshot);
        pg_sys::PopActiveSnapshot();
    }
}

/// Evaluates a table's index expressions with the role and search path that rows are applied with.
pub fn as_for_rows(table: &PgRelation, run: impl FnOnce()) {
    // SAFETY: the table is open.
    unsafe { Table::of(table.as_ptr()).as_owner(table.as_ptr(), run) };
}

/// Keeps the build of an index that calls a user's function away from parallel workers, where
/// the origin would not see what the function does, and no sandbox would hold it.
pub fn keep_user_code_in_process(table: Oid, planned: &mut pg_sys::RelOptInfo) {
    if crate::data::findings::is_watching() && !sandbox::is_inside() && !is_founding(table) {
        let table = catalog::open(table, pg_sys::NoLock);
        // SAFETY: the planner has the table locked.
        if unsafe { table::has_index_on_user_code(table.as_ptr()) } {
            planned.rel_parallel_workers = 0;
        }
    }
}

/// The unfinished indexes on these tables, or on any if none is given.
pub fn unfinished(tables: &[Oid]) -> Vec<Oid> {
    let sql = c"
        SELECT indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        WHERE NOT indisvalid AND indisready AND relkind = 'i' AND relpersistence = 'p'
          AND (cardinality($1) = 0 OR indrelid = ANY ($1))";
    catalog::query_oids(sql, tables)
}

/// Members finish an index at different times, and a few statements treat an invalid index
/// differently. The originating member insists on valid ones, and the appliers catch up.
/// Returns the tables whose indexes that concerns.
fn relied_on(tree: Tree) -> Vec<Oid> {
    let attached = subcommands::of_kind(tree, AlterTableType::AT_AttachPartition);
    let partitioned = |index: &pg_sys::IndexStmt| {
        let table = resolve(Tree::of(index.relation)).and_then(Class::of);
        table.is_some_and(|table| table.is(pg_sys::RELKIND_PARTITIONED_TABLE))
    };
    if attached.is_empty()
        && subcommands::of_kind(tree, AlterTableType::AT_ClusterOn).is_empty()
        && tree.tag() != pg_sys::NodeTag::T_ClusterStmt
        && !tree.get().is_some_and(partitioned)
    {
        return Vec::new();
    }
    let partitions =
        attached.into_iter().filter_map(|it| Tree(it.def).get::<pg_sys::PartitionCmd>());
    let partitions = partitions.filter_map(|it| resolve(Tree::of(it.name))).map(catalog::table_of);
    let targets = Targets::of(tree);
    let mut tables = targets.families();
    tables.extend(partitions.flat_map(catalog::family));
    tables.extend(targets.relations.into_iter().flat_map(with_invalid_kin));
    tables
}

/// The tables with an invalid part of the partitioned index that this one is a part of. Completing
/// `index` makes those above it valid too, unless there is such a part.
fn with_invalid_kin(index: Oid) -> Vec<Oid> {
    let top = flags(index).and_then(|_| compat::ancestors_of(index).last());
    let parts = top.into_iter().flat_map(catalog::family).filter_map(flags);
    parts.filter(|it| !it.indisvalid).map(|it| it.indrelid).collect()
}

pub fn refuse_if_unfinished(tables: &[Oid]) {
    if !tables.is_empty() {
        refuse_invalid(unfinished(tables).pop());
    }
}

fn refuse_invalid(index: Option<Oid>) {
    if let Some(index) = index.and_then(Class::of) {
        refuse(
            format!("cannot replicate this while index \"{}\" is invalid", index.name().relation),
            "Wait until the index is built, or drop it.",
        );
    }
}

pub fn refuse_if_relying_on_unfinished(tree: Tree) {
    refuse_if_unfinished(&relied_on(tree));
}

pub fn finish_those_relied_on(tree: Tree) {
    let tables = relied_on(tree);
    if !tables.is_empty() {
        unfinished(&tables).into_iter().for_each(finish);
        refuse_invalid(unfinished(&tables).into_iter().find(|&it| may_be_ahead_elsewhere(it)));
    }
}

/// Whether it awaits the log, but a member's `VACUUM FULL` would make it valid there.
fn may_be_ahead_elsewhere(index: Oid) -> bool {
    Stage::of(index).awaits_log() && !is_unique(index)
}

pub fn is_unique(index: Oid) -> bool {
    flags(index).is_some_and(|it| it.indisunique)
}

/// Runs a statement that has committed, although indexes that it relies on cannot be finished here.
/// They pass for valid while it runs, so the schema comes out as on the others. No query uses them
/// meanwhile, since they are withheld from this transaction.
pub fn without_those_relied_on(tree: Tree, run: impl FnOnce()) {
    let tables = relied_on(tree);
    let mut invalid = if tables.is_empty() { Vec::new() } else { unfinished(&tables) };
    for &index in &invalid {
        let lock = pg_sys::ShareUpdateExclusiveLock as _;
        // SAFETY: the index is looked up again once its table is locked.
        unsafe { pg_sys::LockRelationOid(catalog::table_of(index), lock) };
    }
    let is_invalid = |index| flags(index).is_some_and(|it| !it.indisvalid);
    let may_pass = |index| Stage::of(index) == Stage::Settled || may_be_ahead_elsewhere(index);
    invalid.retain(|&index| may_pass(index) && is_invalid(index));
    if let Some(request) = tree.get::<pg_sys::ClusterStmt>().filter(|_| !invalid.is_empty()) {
        // It would build them again, and lose the rows that are missing from the one it follows.
        return cluster_in_name_only(request);
    }
    invalid.iter().for_each(|&index| set_valid(index, true));
    let skipped = without_builds(tree, run);
    invalid.extend(&skipped);
    for index in invalid.into_iter().filter(|&index| flags(index).is_some()) {
        if skipped.contains(&index) {
            finish_in_replay(index);
        } else {
            set_valid(index, false);
        }
        worker::wake();
    }
}

/// A statement may also build indexes on its way, as a rewrite does. It leaves them empty, and they
/// are returned. Only statements that store nothing which they have looked up are run like that.
fn without_builds(tree: Tree, run: impl FnOnce()) -> Vec<Oid> {
    use pg_sys::NodeTag::{T_AlterTableStmt, T_ClusterStmt, T_IndexStmt};
    if matches!(tree.tag(), T_AlterTableStmt | T_ClusterStmt | T_IndexStmt) {
        return unbuilt::skipping_builds(run);
    }
    run();
    Vec::new()
}

/// Marks the index that a `CLUSTER` names. The order of the rows is each member's own affair.
fn cluster_in_name_only(request: &pg_sys::ClusterStmt) {
    let table = resolve(Tree::of(request.relation)).and_then(Class::of);
    let Some(table) = table.filter(|_| !request.indexname.is_null()) else { return };
    // SAFETY: the name is the statement's own.
    let chosen = unsafe { pg_sys::get_relname_relid(request.indexname, table.0.relnamespace) };
    let sql = c"SELECT indexrelid FROM pg_index WHERE indrelid = $1[1]";
    for index in catalog::query_oids(sql, &[table.0.oid]) {
        edit(index, |it| it.indisclustered = index == chosen);
    }
}
