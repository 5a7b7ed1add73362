//! Decides whether the transaction commits as a job, which the members first try and vote on, and
//! describes that job.

use interlock_link::{Lock, LockMode, WaitPolicy};
use interlock_writeset::{JobSpec, Key};
use pgrx::pg_sys;

use super::{SpoolFile, with};
use crate::capture::lock_client;

/// A transaction of this weight is a job: 2,048 rows, or fewer if they have many index entries.
/// Applying it in turn would hold up the commits behind it for more than about ten milliseconds.
const JOB_WEIGHT_MIN: usize = 2048 * ROW_WEIGHT_MIN;

/// A row weighs one, and one more for each index entry, but no less than this.
pub const ROW_WEIGHT_MIN: usize = 4;

/// Has the members try the write set, and vote, before it commits. `label` is for status.
pub fn make_job(label: &'static str) {
    with(|transaction| transaction.job = transaction.job.or(Some(label)));
}

/// Like [`make_job`], for a change that another major version of PostgreSQL may treat differently.
/// The group refuses it while its members run several.
pub fn make_job_for_this_version(label: &'static str) {
    with(|transaction| {
        transaction.job = transaction.job.or(Some(label));
        transaction.needs_this_version = true;
    });
}

/// Whether a statement has [made](make_job) the transaction a job. A large one becomes a job only
/// at its commit.
pub fn is_job() -> bool {
    with(|transaction| transaction.job.is_some())
}

/// Describes a job of this session's, which needs this major version of PostgreSQL.
pub fn job_spec(label: &str) -> JobSpec {
    // SAFETY: plain globals.
    let timeouts = unsafe { [pg_sys::LockTimeout, pg_sys::StatementTimeout] };
    let shortest = timeouts.into_iter().filter(|&ms| ms > 0).min();
    // SAFETY: a transaction is running.
    let is_administrator =
        unsafe { pg_sys::has_createrole_privilege(pg_sys::GetAuthenticatedUserId()) };
    JobSpec {
        label: label.into(),
        lock_timeout_ms: shortest.unwrap_or(0) as u32,
        role: crate::pg::backend::login_role(),
        is_administrator,
        running: None,
        took_ms: None,
        postgres_major: Some(pg_sys::PG_VERSION_NUM / 10_000),
        spool: None,
    }
}

/// Describes the job as which the transaction commits, if it is one. Its spool then belongs to the
/// member.
pub fn take_job_spec() -> Option<JobSpec> {
    if crate::data::values::take_system_reference() {
        make_job_for_this_version("a reference to a system view");
    }
    with(|it| {
        it.spool.take_if(|spool| spool.is_empty());
        if it.spool.is_some() {
            it.spill_changes();
        }
        let is_large = it.spool.is_some() || it.weight >= JOB_WEIGHT_MIN;
        let label = it.job.or(is_large.then_some(JobSpec::LARGE_TRANSACTION))?;
        let spec = job_spec(label);
        let postgres_major = spec.postgres_major.filter(|_| it.needs_this_version);
        Some(JobSpec { spool: it.spool.take().map(SpoolFile::hand_off), postgres_major, ..spec })
    })
}

/// Lets the group's search for deadlocks see that this transaction will wait for a job's workers,
/// and they for the readers in their way. Returns the key for [`JobSpec::running`].
pub fn begin_wait_for_workers() -> Option<Key> {
    hold_as_running(Key::from_hash(crate::pg::backend::random()))
}

/// Like [`begin_wait_for_workers`], for workers that go by this key.
pub fn hold_as_running(key: Key) -> Option<Key> {
    let lock = Lock { key, mode: LockMode::Running };
    lock_client::acquire(&[lock], WaitPolicy::Block).is_ok().then_some(key)
}
