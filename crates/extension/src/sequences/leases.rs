//! The values that this member has leased. They are kept in shared memory only, so no crash, old
//! disk or copied directory can bring back a lease that was already used.

use std::time::Duration;

use interlock_changes::lease::SequenceLease;
use interlock_changes::schema::Sequence;
use interlock_changes::{Change, keys};
use interlock_link::BARRIER_LEASE;
use interlock_writeset::{Claim, Position, Verdict, WriteSet};
use pgrx::pg_sys::{self, Oid};
use pgrx::{PGRXSharedMemory, PgLwLock, PgRelation, PgSharedMemoryInitialization, PgSqlErrorCode};

use super::{class_of, limits, private, stored};
use crate::capture::transaction;
use crate::pg::backend::{Local, now, random};
use crate::pg::error::fail;
use crate::pg::isolation;
use crate::schema::claims::{self, table_locks};

/// The table of leases is a set-associative cache, of this many sets of [`WAYS`] sequences each.
/// When a set is full its oldest lease goes, which leaves a gap in that sequence.
const SETS: usize = 256;
const WAYS: usize = 8;

/// How long to keep asking while other members' leases come first.
pub const RETRY_TIME_MAX: Duration = Duration::from_secs(10);

/// The error for a sequence that another transaction has reserved, to alter it.
pub struct Reserved;

#[derive(Clone, Copy, Default)]
struct LeaseSlot {
    sequence: Oid,
    /// `ALTER SEQUENCE` gives the sequence a new file, and so ends its leases.
    file: Oid,
    lease: SequenceLease,
}

struct Leases {
    sets: [[LeaseSlot; WAYS]; SETS],
    /// Counts revocations, so that a lease granted just before one is not installed just after.
    revocations: u64,
}

// SAFETY: plain data.
unsafe impl PGRXSharedMemory for Leases {}

// SAFETY: the name is ours alone.
static LEASES: PgLwLock<Leases> = unsafe { PgLwLock::new(c"interlock_leases") };

/// The sequence that the transaction last drew from, and the value.
static LAST_DRAWN: Local<Option<(Oid, i64)>> = Local::new(None);

/// Reserves the shared memory for the leases.
pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { LEASES.on_shmem_request() };
}

/// Initializes that memory, with no leases.
pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe {
        LEASES
            .on_shmem_startup(Leases { sets: [[LeaseSlot::default(); WAYS]; SETS], revocations: 0 })
    };
}

impl Leases {
    /// The sequence's slot, or else the one that is to make room for it.
    fn slot(&mut self, sequence: Oid) -> &mut LeaseSlot {
        let set = self.sets[sequence.to_u32() as usize % SETS].iter_mut();
        set.min_by_key(|slot| (slot.sequence != sequence, slot.lease.granted_at()))
            .expect("WAYS > 0")
    }

    fn lease(&mut self, sequence: &PgRelation) -> Option<&mut SequenceLease> {
        let slot = self.slot(sequence.oid());
        let is_its =
            (slot.sequence, slot.file) == (sequence.oid(), class_of(sequence).0.relfilenode);
        is_its.then_some(&mut slot.lease)
    }
}

/// Draws the next value, and leases more if need be. Returns `None` if the sequence had to be made
/// private to this transaction instead.
pub fn draw(sequence: &PgRelation) -> Result<Option<i64>, Reserved> {
    // Whoever has locked the other users out expects a value past all that they drew.
    if last_drawn(sequence).is_none() && table_locks::holds_any() && !has_newest_lease(sequence) {
        revoke(sequence.oid());
    }
    let value = draw_or_lease(sequence)?;
    value.inspect(|&value| LAST_DRAWN.set(Some((sequence.oid(), value))));
    Ok(value)
}

fn last_drawn(sequence: &PgRelation) -> Option<i64> {
    LAST_DRAWN.get().filter(|&(it, _)| it == sequence.oid()).map(|(_, value)| value)
}

/// Whether no other member has leased values beyond this one's.
fn has_newest_lease(sequence: &PgRelation) -> bool {
    let baseline = stored(sequence);
    LEASES.exclusive().lease(sequence).is_some_and(|it| baseline == (it.last(), true))
}

/// Forgets what the transaction drew.
pub fn on_transaction_end() {
    LAST_DRAWN.set(None);
}

fn draw_or_lease(sequence: &PgRelation) -> Result<Option<i64>, Reserved> {
    if let Some(value) = draw_leased(sequence) {
        return Ok(Some(value));
    }
    if private::take_if_unleasable(sequence) {
        return Ok(None);
    }
    // One backend asks, and the others wait here for what it gets.
    let mode = pg_sys::ExclusiveLock as _;
    // SAFETY: the sequence is open. After an error, the abort releases the lock.
    unsafe {
        pg_sys::LockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        let value = draw_leased(sequence).map_or_else(|| lease_more(sequence), Ok);
        pg_sys::UnlockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        value.map(Some)
    }
}

/// Draws from this member's lease, unless that is used up, or is old and no longer the newest.
fn draw_leased(sequence: &PgRelation) -> Option<i64> {
    let now = now();
    if let Some(fresh) = LEASES.exclusive().lease(sequence).filter(|it| !it.is_stale(now)) {
        return fresh.draw();
    }
    let baseline = stored(sequence);
    LEASES.exclusive().lease(sequence).filter(|it| baseline == (it.last(), true))?.draw()
}

/// Leases the next range through the log, and draws its first value.
fn lease_more(sequence: &PgRelation) -> Result<i64, Reserved> {
    let limits = limits(sequence);
    let wanted = LEASES.exclusive().lease(sequence).map_or(1, |lease| lease.wanted_next(now()));
    retry_until_committed(sequence, |seen| {
        let revocations = LEASES.share().revocations;
        let Some(mut lease) = SequenceLease::after(stored(sequence), limits, wanted, now()) else {
            let (end, value) = if limits.increment > 0 {
                ("maximum", limits.max)
            } else {
                ("minimum", limits.min)
            };
            fail(
                PgSqlErrorCode::ERRCODE_SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                format!(
                    "nextval: reached {end} value of sequence \"{}\" ({value})",
                    sequence.name()
                ),
            )
        };
        let name = class_of(sequence).name();
        let change =
            Sequence { name, last_value: lease.last(), is_called: true, revokes_leases: false };
        Ok(publish(change, seen)?.then(|| {
            let value = lease.draw().expect("no lease is empty");
            let file = class_of(sequence).0.relfilenode;
            let mut leases = LEASES.exclusive();
            if leases.revocations == revocations {
                *leases.slot(sequence.oid()) = LeaseSlot { sequence: sequence.oid(), file, lease };
            }
            value
        }))
    })
}

/// `setval` for the whole group. As on one server, a rollback does not undo it. False if the
/// sequence had to be made private to this transaction instead.
pub fn set(sequence: &PgRelation, last_value: i64, is_called: bool) -> Result<bool, Reserved> {
    // `setval(nextval + n)` under an advisory lock reserves a range, which other members may have used.
    // Leasing afresh under every such lock would cost each sale a commit, so only the retry does.
    if transaction::has_held_advisory_lock()
        && last_drawn(sequence).is_some_and(|drawn| drawn != last_value)
        && !has_newest_lease(sequence)
    {
        revoke(sequence.oid());
        give_up(sequence);
    }
    if private::take_if_unleasable(sequence) {
        return Ok(false);
    }
    // The value may rest on what was read under a table lock. Only the verdict shows that the lock held.
    if table_locks::holds_any() {
        private::take(sequence);
        // A member that knows of a job passes the barrier of every insert.
        if isolation::is_locking() {
            transaction::make_job("setval");
        }
        return Ok(false);
    }
    let may_be_leased = retry_until_committed(sequence, |seen| {
        let (_, was_called) = stored(sequence);
        let name = class_of(sequence).name();
        let change = Sequence { name, last_value, is_called, revokes_leases: true };
        Ok(publish(change, seen)?.then_some(was_called))
    })?;
    // An insert may go without its barrier, and would draw from a lease that is revoked. This outlasts
    // every member's right to that, with a tenth to spare for their clocks.
    if may_be_leased && isolation::is_locking() {
        std::thread::sleep(BARRIER_LEASE + BARRIER_LEASE / 10);
    }
    Ok(true)
}

/// Repeats `attempt` until it wins. It gets a position that the page is at least as new as.
fn retry_until_committed<R>(
    sequence: &PgRelation,
    mut attempt: impl FnMut(Position) -> Result<Option<R>, Reserved>,
) -> Result<R, Reserved> {
    let start = now();
    loop {
        if let Some(result) = attempt(claims::settled_position())? {
            return Ok(result);
        }
        let waited = now() - start;
        if waited > RETRY_TIME_MAX {
            give_up(sequence);
        }
        // A random pause keeps the member nearest the leader from winning every time.
        let pause_micros = random() % (waited.as_micros() as u64).clamp(1, 20_000) / 2;
        // SAFETY: it only sleeps.
        unsafe { pg_sys::pg_usleep(pause_micros as _) };
        pgrx::check_for_interrupts!();
    }
}

/// Commits a sequence's new state in a write set of its own. Returns false if it lost to another
/// change since `seen`.
fn publish(change: Sequence, seen: Position) -> Result<bool, Reserved> {
    let claims = vec![Claim::exclusive(change.name.key()), Claim::shared(keys::SCHEMA_EPOCH)];
    let set = WriteSet { snapshot: seen, claims, ..WriteSet::default() };
    match claims::commit_separately(&Change::Sequence(change), set) {
        Verdict::Reserved { .. } => Err(Reserved),
        verdict => Ok(verdict == Verdict::Commit),
    }
}

/// Raises `40001` for a sequence whose values could not be leased.
pub fn give_up(sequence: &PgRelation) -> ! {
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message)
}

/// Drops this member's lease on a sequence, and any that is being granted.
pub fn revoke(sequence: Oid) {
    let mut leases = LEASES.exclusive();
    leases.revocations += 1;
    let slot = leases.slot(sequence);
    if slot.sequence == sequence {
        *slot = LeaseSlot::default();
    }
}
