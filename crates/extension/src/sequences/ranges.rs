//! Keeps a client from reserving a range, by `nextval` and then `setval`, that others have drawn from.
//!
//! On one server that is safe if clients take turns by any means, even ones that no member can see.
//! Here the first value may be *overtaken*: it comes from a lease below another member's.

use std::collections::BTreeMap;
use std::time::Duration;

use interlock_link::{Answer, Ask};
use interlock_writeset::{Claim, Position, Verdict, WriteSet, codec};
use pgrx::pg_sys::Oid;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgRelation, PgSqlErrorCode, pg_sys};
use serde::{Deserialize, Serialize};

use super::{RESERVATION_POLL, class_of, currval, definition, leases, limits, private, stored};
use crate::capture::transaction::{self, snapshot};
use crate::data::table::LockKeys;
use crate::data::{last_change, position};
use crate::pg::backend::{Local, now, pointers};
use crate::pg::error::raise;
use crate::pg::tree::{Tree, all, word};
use crate::pg::{catalog, isolation, link};
use crate::schema::claims::table_locks;
use crate::session;

/// For this long after a client was told a value, another session's `setval` may be building on it.
/// Nothing tells that from an operator's, which must succeed in the end.
const HAND_OVER_MAX: Duration = Duration::from_secs(5);

/// How long such a `setval` waits for a lease, which shows that clients are not taking turns.
/// A busy member asks for one four times a second.
const LEASE_WAIT_MAX: Duration = Duration::from_millis(500);

/// The sequences whose value was overtaken when this transaction altered them, which ended their leases.
static OVERTAKEN_AND_ALTERED: Local<Vec<Oid>> = Local::new(Vec::new());

/// By sequence, this transaction's last `setval` up to which nobody else had used it since the snapshot.
static OWN_SETVALS: Local<BTreeMap<u32, Position>> = Local::new(BTreeMap::new());

/// When a value was drawn.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Moment {
    /// Behind a barrier, with this position visible.
    Position(Position),
    /// On a member that may have been behind.
    Time(Duration),
}

impl Moment {
    pub fn now() -> Self {
        match session::has_message_passed_barrier() {
            true => Self::Position(position::visible()),
            false => Self::Time(now()),
        }
    }

    /// A position that covers all that had been acknowledged by then. It waits until that is visible.
    fn position(self) -> Position {
        match self {
            Self::Position(position) => position,
            Self::Time(time) => match link::ask(&Ask::Covering(time)) {
                Answer::Covering(position) => position,
                other => panic!("the member answered a question about a time with {other:?}"),
            },
        }
    }
}

/// Whether the client's statement can tell it a value, or its own code. A plain `INSERT` or `COPY FROM` cannot.
pub fn is_telling() -> bool {
    // SAFETY: a plain global, and an active portal is valid.
    let portal = unsafe { pg_sys::ActivePortal.as_ref() };
    portal.is_some_and(|it| {
        it.strategy != pg_sys::PortalStrategy::PORTAL_MULTI_QUERY
            || [pg_sys::CommandTag::CMDTAG_DO, pg_sys::CommandTag::CMDTAG_CALL]
                .contains(&it.commandTag)
            || copies_out(it)
    })
}

fn copies_out(portal: &pg_sys::PortalData) -> bool {
    if portal.commandTag != pg_sys::CommandTag::CMDTAG_COPY {
        return false;
    }
    // SAFETY: the list is of planned statements, which outlast a `COPY`, since that cannot commit.
    let mut statements = unsafe { pointers::<pg_sys::PlannedStmt>(portal.stmts).map(|it| &*it) };
    statements
        .any(|it| Tree(it.utilityStmt).get::<pg_sys::CopyStmt>().is_some_and(|it| !it.is_from))
}

/// Rows go to the client, which may find among them any value that the session has inserted.
pub fn before_rows_are_told() {
    currval::note_told(|_| true);
}

/// A query that returns rows of a table may read back any value that the session has inserted.
///
/// # Safety
/// `planned` is about to be run.
pub unsafe fn before_query(planned: &pg_sys::PlannedStmt) {
    // SAFETY: the list is of such entries.
    let reads_table = || unsafe {
        pointers::<pg_sys::RangeTblEntry>(planned.rtable).any(|it| (*it).relid != Oid::INVALID)
    };
    let returns_rows = planned.commandType == pg_sys::CmdType::CMD_SELECT || planned.hasReturning;
    if returns_rows && is_telling() && reads_table() {
        before_rows_are_told();
    }
}

/// The session's value, if it is overtaken and the sequence would go on from it or from beyond it.
fn overtaken_value(sequence: &PgRelation, state: (i64, bool)) -> Option<i64> {
    let first = currval::current(sequence.oid())?;
    (goes_on_from(sequence, state, first) && is_overtaken(sequence)).then_some(first)
}

fn goes_on_from(sequence: &PgRelation, state: (i64, bool), value: i64) -> bool {
    progress(sequence, state) >= progress(sequence, (value, false))
}

fn is_overtaken(sequence: &PgRelation) -> bool {
    let oid = sequence.oid();
    let Some((first, drawn)) = currval::current(oid).zip(currval::told_draw(oid)) else {
        return false;
    };
    if private::is_private(sequence) {
        return OVERTAKEN_AND_ALTERED.with(|it| it.contains(&oid));
    }
    is_draw_overtaken(sequence, first, drawn)
}

/// If anybody has leased since the draw, clients were not taking turns, and one server would not have
/// kept a range free either. A lease that this member learned of late counts as earlier than the draw,
/// unless it is known not to be.
fn is_draw_overtaken(sequence: &PgRelation, first: i64, drawn: Moment) -> bool {
    // This comes first: until it is visible, the page may lack a lease that was taken before the draw.
    let drawn_at = drawn.position();
    let is_last = stored(sequence) == (first, true) || leases::has_newest_lease(sequence);
    !is_last && !has_moved_after(sequence, drawn_at)
}

pub fn on_transaction_end() {
    OVERTAKEN_AND_ALTERED.with(Vec::clear);
    OWN_SETVALS.with(BTreeMap::clear);
}

/// The value that follows `last_value` and `is_called`, negated if the sequence descends.
fn progress(sequence: &PgRelation, (last_value, is_called): (i64, bool)) -> i128 {
    let step = i128::from(limits(sequence).increment);
    (i128::from(last_value) + if is_called { step } else { 0 }) * step.signum()
}

/// What a repair sets. On one server the session's value would have been past all that others drew
/// and have yet to commit, so the sequence is not set back below those. Nor is it if the snapshot
/// misses rows, which may hold a higher maximum.
pub fn repaired(sequence: &PgRelation, state: (i64, bool)) -> (i64, bool) {
    let mark = stored(sequence);
    let is_unsafe = || overtaken_value(sequence, state).is_some() || misses_rows();
    if lies_beyond(sequence, mark, state) && is_unsafe() { mark } else { state }
}

pub fn lies_beyond(sequence: &PgRelation, state: (i64, bool), other: (i64, bool)) -> bool {
    progress(sequence, state) > progress(sequence, other)
}

pub fn goes_back(sequence: &PgRelation, state: (i64, bool)) -> bool {
    lies_beyond(sequence, stored(sequence), state)
}

/// The position up to which the transaction misses no sale that drew from the sequence.
pub fn known_up_to(sequence: &PgRelation) -> Position {
    let own = OWN_SETVALS.with(|all| all.get(&sequence.oid().to_u32()).copied());
    let snapshot = snapshot::position();
    own.map_or(snapshot, |it| it.max(snapshot))
}

/// The `setval` that has just been applied found that nobody had drawn after [`known_up_to`].
pub fn note_own_setval(sequence: &PgRelation) {
    let position = last_change::of_rows(sequence.oid());
    OWN_SETVALS.with(|all| all.insert(sequence.oid().to_u32(), position));
}

/// Whether others have written, after the snapshot, to a table that the transaction has used.
fn misses_rows() -> bool {
    misses_rows_of(snapshot::used())
}

fn misses_rows_of(tables: impl IntoIterator<Item = Oid>) -> bool {
    let tables = tables.into_iter().filter_map(LockKeys::of);
    let checks: Vec<_> = tables.map(|it| Claim::exclusive(it.writers)).collect();
    !checks.is_empty() && transaction::has_rival(checks)
}

/// The same for the table that owns the sequence. Its writer may have drawn in a transaction of
/// its own, which leaves nothing in the log.
fn misses_rows_of_owner(sequence: &PgRelation) -> bool {
    use pg_sys::DependencyType::{DEPENDENCY_AUTO, DEPENDENCY_INTERNAL};
    let (mut table, mut column) = (Oid::INVALID, 0);
    // SAFETY: it only reads the catalog, and fills in those two.
    let is_owned = [DEPENDENCY_AUTO, DEPENDENCY_INTERNAL].into_iter().any(|how| unsafe {
        pg_sys::sequenceIsOwned(sequence.oid(), how as _, &raw mut table, &raw mut column)
    });
    is_owned
        && misses_rows_of(catalog::family(table).into_iter().filter(|&it| snapshot::has_used(it)))
}

/// Fails a `setval` that goes back, if its value may rest on a snapshot that misses a sale.
pub fn check_snapshot(sequence: &PgRelation, state: (i64, bool)) {
    let drawers = || Claim::exclusive(LockKeys::named(&class_of(sequence).name()).drawers());
    let is_used = || transaction::has_rival_after(known_up_to(sequence), vec![drawers()]);
    if goes_back(sequence, state) && misses_rows() && (is_used() || misses_rows_of_owner(sequence))
    {
        let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
        let message = format!("could not set sequence \"{}\" back", sequence.name());
        raise(
            ErrorReport::new(code, message, "interlock")
                .set_detail("Another transaction has used it since this one began.")
                .set_hint("Retry the transaction, or lock the table first."),
        );
    }
}

/// Checks each `RESTART` in a schema change as a `setval`. Call before that has raised a fence.
pub fn check_restarts(statement: Tree) {
    if let Some(alter) = statement.get::<pg_sys::AlterSeqStmt>() {
        catalog::resolve(Tree::of(alter.sequence)).inspect(|&it| check_restart(it, alter.options));
    } else if let Some(alter) = statement.get::<pg_sys::AlterTableStmt>() {
        let commands = all::<pg_sys::AlterTableCmd>(alter.cmds);
        for command in commands.filter(|it| it.subtype == pg_sys::AlterTableType::AT_SetIdentity) {
            let Some(table) = catalog::resolve(Tree::of(alter.relation)) else { return };
            // SAFETY: catalog look-ups, of which the second finds nothing for a missing column.
            let sequence = unsafe {
                let column = pg_sys::get_attnum(table, command.name);
                (column > 0).then(|| pg_sys::getIdentitySequence(table, column, true))
            };
            sequence.inspect(|&it| check_restart(it, command.def.cast()));
        }
    }
}

fn check_restart(sequence: Oid, options: *mut pg_sys::List) {
    let option = |name| all::<pg_sys::DefElem>(options).find(|it| word(it.defname) == name);
    let may_rest_on_snapshot = option("restart")
        .is_some_and(|it| !it.arg.is_null() || option("start").is_some())
        && !isolation::is_read_committed()
        && !snapshot::used().is_empty();
    let is_told = currval::told_draw(sequence).is_some() || told_to_another(sequence).is_some();
    if !is_told && !may_rest_on_snapshot {
        return;
    }
    // SAFETY: any OID may be tried. The statement is about to lock it more strongly.
    let sequence = unsafe {
        let relation = pg_sys::try_relation_open(sequence, pg_sys::AccessShareLock as _);
        (!relation.is_null()).then(|| PgRelation::from_pg_owned(relation))
    };
    let Some(sequence) = sequence.filter(|it| it.is_sequence()) else { return };
    if !private::is_private(&sequence) && is_overtaken(&sequence) {
        OVERTAKEN_AND_ALTERED.with(|it| it.push(sequence.oid()));
    }
    let Some(restart) = option("restart") else { return };
    let given = Some(restart).filter(|it| !it.arg.is_null()).or_else(|| option("start"));
    // SAFETY: it only reads the option. One that is no number raises the statement's own error.
    let value = given.map(|it| unsafe { pg_sys::defGetInt64(std::ptr::from_ref(it).cast_mut()) });
    let state = (value.unwrap_or_else(|| definition(&sequence).seqstart), false);
    check(&sequence, state);
    check_other_sessions(&sequence, state);
    if may_rest_on_snapshot && !private::is_private(&sequence) {
        // Until then the page may lack the lease of an acknowledged sale.
        link::ask(&Ask::Covering(now()));
        check_snapshot(&sequence, state);
    }
}

/// Fails a change to `state` that goes on from an overtaken value, and does so until the session
/// draws again, since the statement may be sent again with the same number.
pub fn check(sequence: &PgRelation, state: (i64, bool)) {
    let Some(first) = overtaken_value(sequence, state) else { return };
    leases::void(sequence.oid());
    refuse(
        sequence,
        first,
        "Retry from nextval. If no range is meant, run DISCARD SEQUENCES first.",
    )
}

/// This member's last draw, if another session has lately been told its value.
fn told_to_another(sequence: Oid) -> Option<leases::Told> {
    let is_recent = |it: &leases::Told| now() < it.told_at + HAND_OVER_MAX;
    leases::last_told(sequence)
        .filter(|it| is_recent(it) && currval::current(sequence) != Some(it.value))
}

/// Like [`check`], for a value that the client may have drawn through another connection to this member.
pub fn check_other_sessions(sequence: &PgRelation, state: (i64, bool)) {
    let Some(told) = told_to_another(sequence.oid()) else { return };
    // Whoever stops sales by a table lock always follows some seller's last draw.
    let is_suspect = !table_locks::holds_any()
        && !private::is_private(sequence)
        && goes_on_from(sequence, state, told.value)
        && is_draw_overtaken(sequence, told.value, told.drawn);
    if !is_suspect {
        return;
    }
    let (mark, start) = (stored(sequence), now());
    leases::void(sequence.oid());
    while stored(sequence) == mark {
        if now() - start > LEASE_WAIT_MAX {
            // The gateway would send it again until the value is forgotten.
            session::effects::before_acting();
            let hint = "Retry from nextval. If no range is meant, call nextval first.";
            refuse(sequence, told.value, hint);
        }
        std::thread::sleep(RESERVATION_POLL);
        pgrx::check_for_interrupts!();
    }
}

fn refuse(sequence: &PgRelation, first: i64, hint: &str) -> ! {
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(format!("Another member may have drawn values that follow {first}."))
            .set_hint(hint),
    )
}

/// Whether the group is sure that the sequence's mark has moved after this position.
fn has_moved_after(sequence: &PgRelation, snapshot: Position) -> bool {
    let checks = vec![Claim::shared(class_of(sequence).name().key())];
    let set = WriteSet { snapshot, checks, ..WriteSet::default() };
    let answer = link::ask(&Ask::Commit(&codec::encode(&set)));
    // A draw from before all that the group remembers is not the start of a range.
    matches!(answer, Answer::Verdict(Verdict::Conflict { .. } | Verdict::SnapshotTooOld))
}
