//! Keeps a client from reserving a range, by `nextval` and then `setval`, that others have drawn from.
//!
//! On one server that is safe if clients take turns by any means, even ones that no member can see.
//! Here the first value may be *overtaken*: it comes from a lease below another member's.

use std::time::Duration;

use interlock_link::{Answer, Ask};
use interlock_writeset::{Claim, Position, Verdict, WriteSet, codec};
use pgrx::pg_sys::Oid;
use pgrx::pg_sys::panic::ErrorReport;
use pgrx::{PgRelation, PgSqlErrorCode, pg_sys};
use serde::{Deserialize, Serialize};

use super::{class_of, leases, limits, memory, stored};
use crate::backend::{now, pointers, text};
use crate::error::raise;
use crate::schema::tree::Tree;
use crate::{link, position, session};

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

    /// A position that covers all that had been acknowledged by then.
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
    memory::note_told(|_| true);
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

/// Fails a `setval` that goes on from an overtaken value, and does so until the session draws again,
/// since the statement may be sent again with the same number. If anybody has leased in between,
/// clients were not taking turns, and one server would not have kept the range free either. A
/// lease that this member learned of late counts as earlier than the draw, unless it is known not to be.
pub fn check(sequence: &PgRelation, last_value: i64) {
    let Some(first) = memory::current(sequence.oid()) else { return };
    let goes_on = last_value.cmp(&first) == limits(sequence).increment.cmp(&0);
    let Some(drawn) = memory::told_draw(sequence.oid()).filter(|_| goes_on) else { return };
    let is_last = stored(sequence) == (first, true) || leases::has_newest_lease(sequence);
    if is_last || finds_maximum() || has_moved_after(sequence, drawn.position()) {
        return;
    }
    leases::void(sequence.oid());
    let message = format!("could not reserve values of sequence \"{}\"", sequence.name());
    let code = PgSqlErrorCode::ERRCODE_T_R_SERIALIZATION_FAILURE;
    raise(
        ErrorReport::new(code, message, "interlock")
            .set_detail(format!("Another member may have drawn values that follow {first}."))
            .set_hint("Retry from nextval. If no range is meant, run DISCARD SEQUENCES first."),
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

/// Whether this is the usual `setval(max(id))`, which rests on a table and not on the last draw.
fn finds_maximum() -> bool {
    // SAFETY: a plain global, and an active portal has its text.
    let sql = unsafe { pg_sys::ActivePortal.as_ref().map(|it| text(it.sourceText)) };
    sql.is_some_and(|it| it.to_ascii_lowercase().contains("max("))
}
