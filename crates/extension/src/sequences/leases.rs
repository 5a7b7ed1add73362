//! The values that this member has leased. They are kept in shared memory only, so no crash, old
//! disk or copied directory can bring back a lease that was already used.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use interlock_changes::lease::Lease;
use interlock_changes::schema::Sequence;
use interlock_changes::{Change, keys};
use interlock_writeset::{Claim, Position, Verdict, WriteSet};
use pgrx::pg_sys::{self, Oid};
use pgrx::{
    PGRXSharedMemory, PgLwLock, PgRelation, PgSharedMemoryInitialization, PgSqlErrorCode,
    PgTryBuilder,
};

use super::draws::{self, Draw};
use super::ranges::Moment;
use super::{class_of, limits, private, ranges, stored};
use crate::capture::convoy;
use crate::data::position;
use crate::data::table::LockKeys;
use crate::pg::backend::{now, random};
use crate::pg::error::fail;
use crate::pg::isolation;
use crate::schema::claims::{self, table_locks};
use crate::session;

/// Sequences in use at once, in sets of [`WAYS`]. Past it the oldest lease goes, leaving a gap.
const SETS: usize = 256;
const WAYS: usize = 8;

/// How long to keep asking while other members' leases come first.
pub const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
struct Slot {
    sequence: Oid,
    /// `ALTER SEQUENCE` gives the sequence a new file, and so ends its leases.
    file: Oid,
    lease: Lease,
    told: Option<Told>,
}

/// A value that a client of this member may know.
#[derive(Clone, Copy)]
pub struct Told {
    pub value: i64,
    pub drawn: Moment,
    pub told_at: Duration,
}

struct Leases {
    sets: [[Slot; WAYS]; SETS],
    /// Counts voidings, so that a lease granted just before one is not installed just after.
    voidings: u64,
}

// SAFETY: plain data.
unsafe impl PGRXSharedMemory for Leases {}

// SAFETY: the name is ours alone.
static LEASES: PgLwLock<Leases> = unsafe { PgLwLock::new(c"interlock_leases") };

pub fn request_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe { LEASES.on_shmem_request() };
}

pub fn attach_memory() {
    // SAFETY: called from the hook that is meant for it.
    unsafe {
        LEASES.on_shmem_startup(Leases { sets: [[Slot::default(); WAYS]; SETS], voidings: 0 })
    };
}

impl Leases {
    /// The sequence's slot, or else the one that is to make room for it.
    fn slot(&mut self, sequence: Oid) -> &mut Slot {
        let set = self.sets[sequence.to_u32() as usize % SETS].iter_mut();
        set.min_by_key(|slot| (slot.sequence != sequence, slot.lease.granted_at()))
            .expect("WAYS > 0")
    }

    /// The sequence's slot, if this is the last value that was drawn from it.
    fn ending_with(&mut self, sequence: Oid, value: i64) -> Option<&mut Slot> {
        let slot = self.slot(sequence);
        (slot.sequence == sequence && slot.lease.last_drawn() == Some(value)).then_some(slot)
    }

    fn lease(&mut self, sequence: &PgRelation) -> Option<&mut Lease> {
        let slot = self.slot(sequence.oid());
        let is_its =
            (slot.sequence, slot.file) == (sequence.oid(), class_of(sequence).0.relfilenode);
        is_its.then_some(&mut slot.lease)
    }
}

/// Why the mark moves.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Lease,
    /// A `setval` beyond the transaction's own draw from the newest lease. Older leases stay harmless.
    Range,
    /// With locking on, a `setval` that gives no value back. Whoever drew behind a barrier either
    /// knew of it or came before it, and need not fail.
    Advance,
    /// Any other `setval`. A member that has yet to apply it must not sell from its lease.
    /// It loses if others have used the sequence after this position.
    Reset(Position),
}

/// A schema change is in the way of a lease.
pub struct Reserved;

#[derive(Clone, Copy)]
pub struct Leased {
    pub value: i64,
    /// The lease was taken for this draw, so the value lies beyond all that anybody had drawn.
    pub is_first: bool,
}

/// The next value; none if the sequence had to be made private to this transaction instead.
pub fn draw(sequence: &PgRelation) -> Result<Option<Leased>, Reserved> {
    // Whoever has locked the other users out expects a value past all that they drew.
    // Under a session's lock, `setval` may build on it in a later transaction, too late for a retry.
    let is_under_lock = table_locks::holds_any() || session::has_advisory_locks();
    let is_first = || draws::last(sequence).is_none_or(|it| !it.is_under_lock);
    if is_under_lock && is_first() && !has_newest_lease(sequence) {
        void(sequence.oid());
    }
    // This comes first: an applier voids the lease before it shows the position of a `setval`.
    let before = position::visible();
    let leased = draw_or_lease(sequence)?;
    Ok(leased.inspect(|it| {
        let since = if it.is_first { position::visible() } else { before };
        draws::note(sequence, since, Draw { value: it.value, is_under_lock });
        if !it.is_first && !session::has_message_passed_barrier() {
            draws::note_doubt(sequence);
        }
    }))
}

/// Whether no other member has leased values beyond this one's.
pub fn has_newest_lease(sequence: &PgRelation) -> bool {
    let mark = stored(sequence);
    LEASES.exclusive().lease(sequence).is_some_and(|it| mark == (it.last(), true))
}

fn draw_or_lease(sequence: &PgRelation) -> Result<Option<Leased>, Reserved> {
    let later = |value| Leased { value, is_first: false };
    if let Some(value) = draw_leased(sequence) {
        return Ok(Some(later(value)));
    }
    if private::take_if_out_of_reach(sequence) {
        return Ok(None);
    }
    // One backend asks, and the others wait here for what it gets.
    let mode = pg_sys::ExclusiveLock as _;
    // SAFETY: the sequence is open. After an error, the abort releases the lock.
    unsafe {
        pg_sys::LockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        let value = match draw_leased(sequence) {
            Some(value) => Ok(later(value)),
            None => lease_more(sequence).map(|value| Leased { value, is_first: true }),
        };
        pg_sys::UnlockDatabaseObject(pg_sys::RelationRelationId, sequence.oid(), 0, mode);
        value.map(Some)
    }
}

fn draw_leased(sequence: &PgRelation) -> Option<i64> {
    let now = now();
    if let Some(fresh) = LEASES.exclusive().lease(sequence).filter(|it| !it.is_stale(now)) {
        return fresh.draw();
    }
    let mark = stored(sequence);
    LEASES.exclusive().lease(sequence).filter(|it| mark == (it.last(), true))?.draw()
}

fn lease_more(sequence: &PgRelation) -> Result<i64, Reserved> {
    let limits = limits(sequence);
    let wanted = LEASES.exclusive().lease(sequence).map_or(1, |lease| lease.wanted_next(now()));
    persevere(sequence, |seen| {
        let voidings = LEASES.share().voidings;
        let Some(mut lease) = Lease::after(stored(sequence), limits, wanted, now()) else {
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
        Ok(publish(sequence, seen, (lease.last(), true), Purpose::Lease)?.then(|| {
            let value = lease.draw().expect("no lease is empty");
            let file = class_of(sequence).0.relfilenode;
            let mut leases = LEASES.exclusive();
            if leases.voidings == voidings {
                let sequence = sequence.oid();
                *leases.slot(sequence) = Slot { sequence, file, lease, told: None };
            }
            value
        }))
    })
}

/// `setval` for the whole group. As on one server, a rollback does not undo it. False if the
/// sequence had to be made private to this transaction instead.
pub fn set(sequence: &PgRelation, state: (i64, bool), is_repair: bool) -> Result<bool, Reserved> {
    // `setval(nextval + n)` reserves a range, which other members may have used. Leasing afresh for
    // every draw would cost each sale a commit, so only the retry does.
    let builds_on_draw = draws::last(sequence).is_some_and(|it| !is_repair || it.value != state.0);
    let check = || {
        if builds_on_draw && !has_newest_lease(sequence) {
            void(sequence.oid());
            give_up(sequence);
        }
    };
    check();
    let is_range = |it: Draw| !is_repair && ranges::lies_beyond(sequence, state, (it.value, true));
    // Other sessions may have drawn from the same lease since.
    let last_drawn = LEASES.exclusive().lease(sequence).and_then(|it| it.last_drawn());
    let gives_back = last_drawn.is_some_and(|it| ranges::lies_beyond(sequence, (it, true), state));
    let is_range = draws::last(sequence).is_some_and(is_range) && !gives_back;
    draws::set_last(sequence, None);
    let check_snapshot = || {
        if !is_range {
            ranges::check_snapshot(sequence, state);
        }
    };
    if private::take_if_out_of_reach(sequence) {
        check_snapshot();
        return Ok(false);
    }
    // The value may rest on what was read under a table lock. Only the verdict shows that the lock held.
    if table_locks::holds_any() {
        private::take(sequence);
        check_snapshot();
        return Ok(false);
    }
    // The first attempt also finds out whether anybody has drawn, which its own claim would hide
    // from a later `setval` of this transaction.
    let mut is_first_attempt = true;
    persevere(sequence, |seen| {
        // This member may only now have learned of a later lease.
        check();
        let state = match is_repair {
            true => ranges::repaired(sequence, state),
            false => {
                ranges::check(sequence, state);
                check_snapshot();
                state
            }
        };
        let is_checked = std::mem::take(&mut is_first_attempt);
        let purpose = if is_range {
            Purpose::Range
        } else if isolation::is_locking() && !ranges::goes_back(sequence, state) {
            Purpose::Advance
        } else {
            Purpose::Reset(if is_checked {
                ranges::known_up_to(sequence)
            } else {
                Position::FUTURE
            })
        };
        let are_draws_sound = draws::is_unchanged(sequence);
        let is_set = publish_setval(sequence, seen, state, purpose)?;
        if is_set && are_draws_sound {
            draws::pass_own_setval(sequence);
        }
        if is_set && is_checked && matches!(purpose, Purpose::Reset(_)) {
            ranges::note_own_setval(sequence);
        }
        Ok(is_set.then_some(true))
    })
}

/// Unless the verdict is that nothing was set, the transaction must not be run again. That would set
/// the sequence back below what others have drawn meanwhile.
fn publish_setval(
    sequence: &PgRelation,
    seen: Position,
    state: (i64, bool),
    purpose: Purpose,
) -> Result<bool, Reserved> {
    convoy::refuse_at_once();
    let outcome = PgTryBuilder::new(AssertUnwindSafe(|| publish(sequence, seen, state, purpose)))
        .catch_others(|error| {
            session::effects::before_acting();
            error.rethrow()
        })
        .execute();
    if matches!(outcome, Ok(true)) {
        session::effects::before_acting();
    }
    outcome
}

/// Repeats `attempt` until it wins. It gets a position that the page is at least as new as.
fn persevere<R>(
    sequence: &PgRelation,
    mut attempt: impl FnMut(Position) -> Result<Option<R>, Reserved>,
) -> Result<R, Reserved> {
    let start = now();
    loop {
        if let Some(result) = attempt(claims::settled_position())? {
            return Ok(result);
        }
        let waited = now() - start;
        if waited > PATIENCE {
            give_up(sequence);
        }
        // A random pause keeps the member nearest the leader from winning every time.
        let pause_micros = random() % (waited.as_micros() as u64).clamp(1, 20_000) / 2;
        // SAFETY: it only sleeps.
        unsafe { pg_sys::pg_usleep(pause_micros as _) };
        pgrx::check_for_interrupts!();
    }
}

fn publish(
    sequence: &PgRelation,
    seen: Position,
    state: (i64, bool),
    purpose: Purpose,
) -> Result<bool, Reserved> {
    let name = class_of(sequence).name();
    let claims = vec![Claim::exclusive(name.key()), Claim::shared(keys::SCHEMA_EPOCH)];
    let keys = LockKeys::named(&name);
    let late_claims = match purpose {
        Purpose::Lease | Purpose::Range => vec![],
        Purpose::Advance => {
            vec![(Position::FUTURE, Claim::exclusive(keys.unsynchronized_drawers()))]
        }
        Purpose::Reset(since) => vec![(since, Claim::exclusive(keys.drawers()))],
    };
    let voids_leases = purpose != Purpose::Lease;
    let change = Sequence { name, last_value: state.0, is_called: state.1, voids_leases };
    // No rollback undoes a write to the page. A lease that runs ahead of earlier commits only leaves a gap.
    let alone = voids_leases;
    let set = WriteSet { snapshot: seen, claims, late_claims, alone, ..WriteSet::default() };
    match claims::commit_apart(&Change::Sequence(change), set) {
        // The schema change may be waiting for one of our locks, which no deadlock check can see.
        Verdict::Fenced { .. } | Verdict::Reserved { .. } => Err(Reserved),
        verdict => Ok(verdict == Verdict::Commit),
    }
}

pub fn give_up(sequence: &PgRelation) -> ! {
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    fail(PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE, message)
}

/// Gives up this member's lease. What was told of it is remembered.
pub fn void(sequence: Oid) {
    void_by(sequence, |slot| slot.file = Oid::INVALID);
}

/// The sequence has been set, so nothing that was drawn before counts.
pub fn forget(sequence: Oid) {
    void_by(sequence, |slot| *slot = Slot::default());
}

fn void_by(sequence: Oid, end: impl FnOnce(&mut Slot)) {
    let mut leases = LEASES.exclusive();
    leases.voidings += 1;
    let slot = leases.slot(sequence);
    if slot.sequence == sequence {
        end(slot);
    }
}

pub fn note_told(sequence: Oid, value: i64, drawn: Moment) {
    let told = Told { value, drawn, told_at: now() };
    if let Some(slot) = LEASES.exclusive().ending_with(sequence, value) {
        slot.told = Some(told);
    }
}

/// The client that drew this value builds no range on it.
pub fn disclaim(sequence: Oid, value: i64) {
    if let Some(slot) = LEASES.exclusive().ending_with(sequence, value) {
        slot.told = None;
    }
}

/// This member's last draw, if a client may know its value.
pub fn last_told(sequence: Oid) -> Option<Told> {
    let mut leases = LEASES.exclusive();
    let told = leases.slot(sequence).told?;
    leases.ending_with(sequence, told.value).map(|_| told)
}
