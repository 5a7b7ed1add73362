//! One logged step in the life of an index: how it is submitted, and what every member does for it.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use interlock_changes::footprint::{Footprint, Subject};
use interlock_changes::schema::{IndexStep, Name, Schema};
use interlock_changes::{Change, keys};
use interlock_link::{Ask, Attempt, Report};
use interlock_writeset::{Claim, Position, Verdict, WriteSet};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PgSqlErrorCode, PgTryBuilder};

use crate::capture::transaction;
use crate::data::table::stage::{self, Stage};
use crate::data::table::{LockKeys, Table};
use crate::data::values::tombstones::Dying;
use crate::pg::catalog::{self, Class};
use crate::pg::error::fail;
use crate::pg::lock_queue::relation_tag;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::{compat, link};
use crate::schema::claims::{self, fences, rekeying};
use crate::schema::dropped;
use crate::schema::online::{index, worker};
use crate::schema::replay::resend;

/// A step loses only to other schema changes. It is submitted this often before the client is told.
const TRIES_MAX: usize = 100;

/// How long readers and writers may queue behind one try at a lock.
const QUEUE_TIME_MAX: Duration = Duration::from_millis(50);

const FORCED_TRIES_MAX: usize = 5;

/// Commits one step, as a job of its own. The running transaction is ended, and another begun.
/// `check` sees the index as the step will find it, and may raise an error.
pub fn submit(index: Oid, step: IndexStep, check: impl Fn()) {
    for _ in 0..TRIES_MAX {
        let table = catalog::table_of(index);
        if changes_unique_columns(index, step) {
            rekeying::before_new_unique_columns([table]);
        }
        if matches!(step, IndexStep::Restart | IndexStep::Enforce) {
            fences::ahead_of_lock([table]);
        }
        let seen = claims::settled_position();
        let (Some(class), Some(table)) = (Class::of(index), Class::of(table)) else { interfered() };
        check();
        let (name, late_claims) = (class.name(), claims_of(step, &class, &table, seen));
        let job = Some(transaction::job_spec(label(step)));
        let fence = transaction::fence();
        let set = WriteSet { snapshot: seen, late_claims, fence, job, ..WriteSet::default() };
        if commit(Schema::Index { index: name, step, nonce: crate::pg::backend::random() }, set) {
            // From now on the gateway must not run the client's statement again.
            return link::tell_gateway(&Report::IndexLogged);
        }
    }
    interfered()
}

/// Ends the running transaction, submits a job, and says whether that committed. The backend holds
/// no lock or snapshot meanwhile, and has begun another transaction afterwards.
pub fn commit(change: Schema, set: WriteSet) -> bool {
    leave_locks_to_job();
    let verdict = claims::commit_apart(&Change::Schema(change), set);
    index::start_afresh();
    claims::settled_position();
    verdict == Verdict::Commit
}

/// Ends the running transaction, and begins another. The group keeps its table locks for a job's workers
/// to borrow, until that one ends too.
pub fn leave_locks_to_job() {
    fences::across_commits(index::start_afresh);
    crate::pg::deputy::give_back_all();
}

/// Raises the error for an index that somebody else changed between two steps.
pub fn interfered() -> ! {
    fail(
        PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
        "could not finish, because the index or its table was changed concurrently",
    )
}

fn label(step: IndexStep) -> &'static str {
    use IndexStep::*;
    match step {
        Restart | Fill | Enforce | Validate | ValidateEmptied => "CREATE INDEX",
        Invalidate | AwaitReaders | Disable | Drop => "DROP INDEX",
    }
}

/// A step shares its table as a writer does, so it excludes only other changes to the table.
fn claims_of(
    step: IndexStep,
    index: &Class,
    table: &Class,
    seen: Position,
) -> Vec<(Position, Claim)> {
    use IndexStep::*;
    let table_key = table.name().key();
    let mut claims =
        vec![(seen, Claim::shared(table_key)), (seen, Claim::exclusive(index.name().key()))];
    let mut footprint = Footprint::default();
    let subjects = [index, table].map(|it| Subject::from(it.name()));
    match step {
        // These can take long, and change nothing that another statement could depend on.
        Fill | Enforce | AwaitReaders => footprint.read.extend(subjects),
        _ => {
            footprint.written.extend(subjects);
            footprint.surveyed.insert(index.name().into());
        }
    }
    if step == Drop {
        footprint.note_name(&index.name().schema, &index.name().relation, false);
    }
    claims.extend(footprint.claims(seen));
    let aborted = match step {
        Enforce => Some(keys::unchecked(table_key)),
        Restart => Some(table_key),
        // A write set in flight may hold its name, as a `regclass` value.
        Drop => Some(Subject::from(index.name()).key_of_name()),
        Disable if shapes_reference_keys(index.0.oid, table.0.oid) => Some(table_key),
        _ => None,
    };
    claims.extend(aborted.map(|key| (Position::FUTURE, Claim::exclusive(key))));
    // Writers leave no more marks for a SERIALIZABLE transaction that has read by this index.
    if step == Disable {
        let keys = [keys::CATALOG, LockKeys::named(&table.name()).scanners()];
        claims.extend(keys.map(|key| (Position::FUTURE, Claim::exclusive(key))));
    }
    if changes_unique_columns(index.0.oid, step) {
        claims.extend(rekeying::claim_of_step(&table.name()));
    }
    claims
}

fn changes_unique_columns(index: Oid, step: IndexStep) -> bool {
    matches!(step, IndexStep::Restart | IndexStep::Disable)
        && stage::flags(index).is_some_and(|it| it.indisunique)
}

/// Without a primary key, a row's reference key is made of the columns of all unique indexes.
fn shapes_reference_keys(index: Oid, table: Oid) -> bool {
    let relation = catalog::open(table, pg_sys::AccessShareLock);
    // SAFETY: the table is open and locked.
    let indexes = &unsafe { Table::of(relation.as_ptr()) }.indexes;
    indexes.iter().all(|it| !it.is_primary)
        && indexes.iter().any(|it| it.oid == index && it.is_unique)
}

/// Carries out a step on this member.
pub fn apply(name: &Name, step: IndexStep, nonce: u64, attempt: Attempt) {
    let find = || catalog::find(name).expect("the schema is as at the origin");
    let table = catalog::table_of(find());
    // SAFETY: any OID may be locked.
    unsafe { pg_sys::LockRelationOid(table, pg_sys::ShareUpdateExclusiveLock as _) };
    // A local `REINDEX CONCURRENTLY` may have moved the name while we waited.
    let index = find();
    match step {
        IndexStep::Restart => restart(table, index),
        IndexStep::Fill => fill(index, attempt),
        IndexStep::Enforce => {}
        IndexStep::Validate => validate(index, Stage::of(index) == Stage::Filled),
        IndexStep::ValidateEmptied => validate(index, true),
        IndexStep::Invalidate => invalidate(index),
        IndexStep::AwaitReaders => await_lockers(table, pg_sys::AccessExclusiveLock),
        IndexStep::Disable => {
            invalidate(index);
            index::edit(index, |it| (it.indisready, it.indislive) = (false, false));
        }
        IndexStep::Drop => {
            dropped::record(Dying::of(pg_sys::RelationRelationId, index).as_slice(), nonce);
            delete(index);
        }
    }
}

/// Locks a table that the deputy holds, for a statement that must not keep others queued. Whoever holds it
/// for longer than a moment is rolled back. Returns false if even that did not free it.
pub fn lock_by_force(table: Oid, mode: u32) -> bool {
    (0..FORCED_TRIES_MAX).any(|_| {
        let (before, seen_at) = (compat::lock_holders(table, mode), crate::pg::backend::now());
        if lock_briefly(table, mode) {
            return true;
        }
        let holders = compat::lock_holders(table, mode).into_iter();
        let pids = holders.filter(|it| before.contains(it)).map(|it| it.pid).collect();
        link::ask(&Ask::RollBack { pids, seen_at_nanos: seen_at.as_nanos() as u64 });
        false
    })
}

/// Queues for a lock for a moment only, and says whether it was granted.
pub fn lock_briefly(table: Oid, mode: u32) -> bool {
    PgTryBuilder::new(AssertUnwindSafe(|| {
        let subtransaction = Subtransaction::begin();
        let lock = || drop(catalog::open(table, mode));
        catalog::with_settings(&[("lock_timeout", &QUEUE_TIME_MAX.as_millis().to_string())], lock);
        subtransaction.keep();
        true
    }))
    .catch_when(PgSqlErrorCode::ERRCODE_LOCK_NOT_AVAILABLE, |_| false)
    // A holder waits for the deputy's lock, which PostgreSQL takes for ours. The deputy will let it pass.
    .catch_when(PgSqlErrorCode::ERRCODE_T_R_DEADLOCK_DETECTED, |_| {
        std::thread::sleep(QUEUE_TIME_MAX);
        false
    })
    .execute()
}

/// Waits for the transactions whose present locks on a table conflict with `mode`. It joins no
/// queue, so nobody waits behind it.
pub fn await_lockers(table: Oid, mode: u32) {
    // SAFETY: a transaction is running.
    unsafe { pg_sys::WaitForLockers(relation_tag(table), mode as _, false) };
}

/// Drops an index without locking its table against readers or writers. It does lock the index,
/// but nobody queues for one that is disabled.
pub fn delete(index: Oid) {
    let address = pg_sys::ObjectAddress {
        classId: pg_sys::RelationRelationId,
        objectId: index,
        objectSubId: 0,
    };
    let flags = pg_sys::PERFORM_DELETION_CONCURRENT_LOCK as _;
    // SAFETY: a transaction is running, and PostgreSQL takes the locks that it needs.
    unsafe {
        pg_sys::PushActiveSnapshot(pg_sys::GetLatestSnapshot());
        pg_sys::performDeletion(&address, pg_sys::DropBehavior::DROP_RESTRICT, flags);
        pg_sys::PopActiveSnapshot();
        pg_sys::CommandCounterIncrement();
    }
}

fn restart(table: Oid, index: Oid) {
    let relation = catalog::open(table, pg_sys::ShareLock);
    compat::set_new_file(&catalog::open(index, pg_sys::AccessExclusiveLock));
    index::edit(index, |it| (it.indisready, it.indislive) = (true, true));
    resend::without_calls(|| index::as_for_rows(&relation, || index::build_empty(table, index)));
    invalidate(index);
}

/// A failure aborts a trial. Once the step has committed, it costs this member only the index.
fn fill(index: Oid, attempt: Attempt) {
    let run = || {
        index::add_older_rows(index);
        // The new version of this row tells writers which snapshots are too old to be trusted.
        index::edit(index, |it| it.indcheckxmin = true);
        Stage::Filled.set(index);
    };
    if attempt == Attempt::Trial {
        return run();
    }
    let outcome = Subtransaction::attempt(|subtransaction| {
        run();
        subtransaction.keep();
    });
    if let Err(error) = outcome {
        Stage::Flawed.set(index);
        index::report_invalid(index, &error);
    }
}

fn validate(index: Oid, is_complete: bool) {
    index::set_valid(index, is_complete);
    Stage::Settled.set(index);
    if !is_complete {
        worker::retry_indexes();
    }
}

fn invalidate(index: Oid) {
    index::set_valid(index, false);
    index::edit(index, |it| (it.indisclustered, it.indisreplident) = (false, false));
    Stage::Unfilled.set(index);
}
