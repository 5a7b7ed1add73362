//! Moves a sequence's shared page by a write set of its own, which no rollback undoes.

use interlock_changes::Change;
use interlock_changes::schema::{Name, Sequence};
use interlock_changes::sequence::{PageClaims, State};
use interlock_link::{Answer, Ask, SessionAsk};
use interlock_writeset::{Claim, Position, Verdict, WriteSet, codec};
use pgrx::{PgRelation, pg_sys};

use super::{Reserved, draws, give_up, names, page};
use crate::capture::{convoy, transaction};
use crate::data::table::LockKeys;
use crate::locks::{self, unlocked};
use crate::pg::link;

/// Why the page moves.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Setval,
    /// The client has not asked for it, and need not learn whether it has moved.
    Ceiling,
}

/// Whether this `setval` may go back, in a transaction that has written or locked rows. On one server
/// the locks on those rows may be what keeps sales out meanwhile.
pub fn relies_on_row_locks(sequence: &PgRelation, state: State) -> bool {
    transaction::has_changes() && !page::limits(sequence).is_beyond(state, page::read(sequence))
}

/// `setval` for the whole group. The sequence's counter ends at this place in the log.
pub fn set(sequence: &PgRelation, state: State) -> Result<(), Reserved> {
    convoy::refuse_at_once();
    let (snapshot, name) = names::committed(sequence);
    let PageClaims { definition, state: claim } = PageClaims::of(name.key());
    // It does not lose to the counter's ceilings, which would starve a member that is far away.
    let (claims, mut late_claims) = (definition.into(), vec![(Position::FUTURE, claim)]);
    // Its locks have not kept out those who take none.
    let stops_unlocked = relies_on_row_locks(sequence, state);
    if stops_unlocked {
        let unlocked = Claim::exclusive(LockKeys::named(&name).unlocked_drawers());
        late_claims.push((Position::FUTURE, unlocked));
    }
    let set = WriteSet { snapshot, claims, late_claims, ..WriteSet::default() };
    // A second run would set the sequence back below what others have drawn meanwhile.
    let on_commit = unlocked::before_outside_effect;
    if publish(&Change::Sequence(change(name, state)), set, Cause::Setval, on_commit)
        != Verdict::Commit
    {
        return Err(Reserved);
    }
    if stops_unlocked {
        draws::pass_own_setval(sequence.oid());
    }
    Ok(())
}

/// Raises the ceiling of a sequence that the transaction has locked, and whose page has stood since
/// `snapshot`. A claim on its definition would meet the transaction's own fence and claims, so that
/// is only checked.
pub fn raise_past_lock(sequence: &PgRelation, ceiling: State, snapshot: Position, cause: Cause) {
    let name = names::committed(sequence).1;
    let PageClaims { definition, state } = PageClaims::of(name.key());
    let (claims, checks) = (vec![state], definition.into());
    let set = WriteSet { snapshot, claims, checks, ..WriteSet::default() };
    if publish(&Change::LockedSequence(change(name, ceiling)), set, cause, || ()) != Verdict::Commit
    {
        give_up(sequence);
    }
}

/// Lowers the ceiling of a counter that has ended at `snapshot`, unless the page has moved since.
pub fn lower(name: Name, ceiling: State, snapshot: Position) {
    let claims = PageClaims::of(name.key()).all().into();
    let change = Change::Sequence(Sequence { voids_leases: false, ..change(name, ceiling) });
    publish(&change, WriteSet { snapshot, claims, ..WriteSet::default() }, Cause::Ceiling, || ());
}

fn change(name: Name, (last_value, is_called): State) -> Sequence {
    Sequence { name, last_value, is_called, voids_leases: true }
}

/// Returns the verdict once it is visible. A cancel waits until the log has decided, so a `setval` that
/// has ended has either taken effect or never will. If the member cannot learn which, it gets `08007`.
fn publish(change: &Change, set: WriteSet, cause: Cause, on_commit: fn()) -> Verdict {
    // The gateway does not see this commit.
    link::ask(&Ask::Sessions(SessionAsk::MayCommit(std::process::id().cast_signed())));
    let mut changes = Vec::new();
    change.write(&mut changes);
    // No rollback undoes a write to the page, so all earlier commits must be visible first.
    let set = WriteSet { changes: &changes, locks: locks::registration(), alone: true, ..set };
    let ask = if cause == Cause::Setval { link::ask_for_commit } else { link::ask };
    pgrx::check_for_interrupts!();
    // SAFETY: a plain global, which an error resets.
    unsafe { pg_sys::QueryCancelHoldoffCount += 1 };
    let answer = ask(&Ask::Propose(&codec::encode(&set)));
    if answer == Answer::Verdict(Verdict::Commit) {
        on_commit();
    }
    // SAFETY: raised above. An applier may now have this transaction rolled back.
    unsafe { pg_sys::QueryCancelHoldoffCount -= 1 };
    match link::ask(&Ask::AwaitProposal) {
        Answer::Verdict(Verdict::LocksLost) => locks::raise_lost(),
        Answer::Verdict(verdict) => verdict,
        other => panic!("the member answered a proposal with {other:?}"),
    }
}
