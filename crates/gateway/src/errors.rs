//! Every error that the gateway itself gives a client who has logged in.
//!
//! Where PostgreSQL has an error for the same situation, the code and wording are its own.

use std::time::Duration;

use interlock_link::SECOND_WRITER_HINT;
use interlock_replicator::{CommitError, Standing};
use interlock_wire::{Diagnostic, Violation};

use crate::Overload;

const RETRY: &str = "Retry the transaction.";
const ELSEWHERE: &str = "Connect to another member.";

fn serialization_failure(reason: &str, detail: String, table: Option<&str>) -> Diagnostic {
    let error = Diagnostic::new("40001", format!("could not serialize access due to {reason}"));
    Diagnostic { table: table.map(str::to_owned), ..error.detail(detail).hint(RETRY) }
}

fn describe(table: Option<&str>) -> String {
    table.map_or("an object".to_owned(), |table| format!("table \"{table}\""))
}

pub fn conflict(table: Option<&str>) -> Diagnostic {
    let what = describe(table);
    let detail = format!("Another transaction committed a conflicting change to {what} first.");
    serialization_failure("concurrent update", detail, table)
}

/// For a SERIALIZABLE transaction.
pub fn stale_read(table: Option<&str>) -> Diagnostic {
    let what = table.map_or("the schema".to_owned(), |table| describe(Some(table)));
    let detail =
        format!("This transaction has read {what}, and another committed a change to it first.");
    serialization_failure("read/write dependencies among transactions", detail, table)
}

pub fn yielded(table: Option<&str>) -> Diagnostic {
    let what = describe(table);
    let detail =
        format!("Another transaction holds a lock that is in the way of a change to {what}.");
    serialization_failure("concurrent update", detail, table)
}

pub fn preempted(table: Option<&str>) -> Diagnostic {
    let what = describe(table);
    let detail = format!("A change to {what} committed first, and needed this transaction's lock.");
    serialization_failure("concurrent update", detail, table)
}

pub fn fenced(table: Option<&str>) -> Diagnostic {
    let detail = format!("A schema change or a batch update of {} is under way.", describe(table));
    serialization_failure("concurrent schema change or batch", detail, table)
}

pub fn sequence_changed(sequence: Option<&str>) -> Diagnostic {
    let name = sequence.unwrap_or_default();
    let detail =
        format!("This transaction drew from sequence \"{name}\", which another alters or sets.");
    serialization_failure("concurrent schema change", detail, sequence)
}

pub fn snapshot_too_old() -> Diagnostic {
    let detail = "The group no longer remembers all that committed since this transaction began.";
    serialization_failure("an old snapshot", detail.to_owned(), None)
}

pub fn disowned() -> Diagnostic {
    let detail = "Someone asked for this transaction's outcome, and was told that it had aborted.";
    serialization_failure("an earlier outcome", detail.to_owned(), None)
}

pub fn locks_lost() -> Diagnostic {
    let detail = "This member was out of touch with its group, which took its locks away.";
    serialization_failure("lost locks", detail.to_owned(), None)
}

/// What a backend says at a statement, where [`locks_lost`] is for a commit.
pub fn locks_found_lost() -> Diagnostic {
    Diagnostic::new("40001", "could not serialize access because its locks were lost")
        .detail("This member lost touch with its group.")
}

pub fn second_writer(table: &str, is_read_committed: bool) -> Diagnostic {
    let detail = format!(
        "Another transaction has committed the same row of table \"{table}\" since this one began."
    );
    let hint = if is_read_committed { SECOND_WRITER_HINT } else { RETRY };
    serialization_failure("concurrent update", detail, None).hint(hint)
}

pub fn late_holder() -> Diagnostic {
    let detail = "Another session held one of its locks after this transaction began.";
    serialization_failure("concurrent update", detail.to_owned(), None)
}

pub fn deadlock(cycle: String) -> Diagnostic {
    Diagnostic::new("40P01", "deadlock detected").detail(cycle)
}

pub fn lock_timed_out() -> Diagnostic {
    Diagnostic::new("55P03", "canceling statement due to lock timeout")
}

pub fn evicted() -> Diagnostic {
    Diagnostic::new("40001", "transaction was rolled back to free its backend")
        .detail("It had held the backend for long, and no other was left for waiting clients.")
        .hint("Retry the transaction, and keep transactions short.")
}

pub fn not_taken_over() -> Diagnostic {
    Diagnostic::new("40001", "transaction was rolled back for lack of a backend")
        .detail("It had begun without one, and none became free when it needed one.")
        .hint("Retry the transaction.")
}

/// A notice, for a transaction that lost with `error` after running for long.
pub fn running_again(error: &Diagnostic, after: Duration) -> Diagnostic {
    let seconds = after.as_secs_f32();
    let message = format!("transaction was rolled back after {seconds:.1} s, and is run again");
    Diagnostic::new("00000", message)
        .detail(error.detail.as_ref().unwrap_or(&error.message))
        .hint("Set interlock.retries to 0 to get an error instead.")
}

pub fn overloaded(cause: Overload) -> Diagnostic {
    let cause = match cause {
        Overload::Crowd => "a crowd waits for backends",
        Overload::Departures => "others have given up waiting for backends",
        Overload::HotRow => "too many wait for one row",
        Overload::RowWait => "its turn at a row did not come",
        Overload::Logins => "refused clients keep logging in again",
    };
    let message =
        format!("could not start the transaction because this member is overloaded: {cause}");
    Diagnostic::new("53000", message)
        .detail("Too many are waiting already. Nothing of it has run.")
        .hint("Retry after a pause.")
}

/// In place of [`overloaded`], for a transaction that has been run and rolled back.
pub fn too_busy_to_retry() -> Diagnostic {
    Diagnostic::new("40001", "transaction was rolled back, and this member is too busy to retry it")
        .hint("Retry the transaction after a pause.")
}

/// Nothing has committed, so a statement that may write is refused as a write.
pub fn unavailable(standing: Standing, only_reads: bool) -> Diagnostic {
    if only_reads {
        Diagnostic::new("57P03", format!("could not read on a member that is {standing}"))
            .hint("Connect to another member, or set interlock.consistency to local.")
    } else {
        no_verdict(CommitError::Refused(standing))
    }
}

pub fn no_verdict(error: CommitError) -> Diagnostic {
    let diagnostic = Diagnostic::new(error.sqlstate(), error.to_string());
    match error {
        CommitError::Refused(_) | CommitError::Replica => diagnostic.hint(ELSEWHERE),
        CommitError::TooLarge => diagnostic.hint("Split it into smaller transactions."),
        CommitError::Malformed => diagnostic,
        CommitError::Aborted(error) => Diagnostic { detail: error.detail.clone(), ..diagnostic },
        CommitError::Unknown => diagnostic
            .detail("The transaction may or may not have committed.")
            .hint("Ask any member with interlock.outcome()."),
    }
}

/// Says that a procedure got part of the way. `25006` would promise that nothing has committed.
pub fn after_procedure_committed(error: Diagnostic) -> Diagnostic {
    let earlier = "What the procedure or DO block committed before this transaction stays.";
    let detail = error.detail.as_ref().map_or(earlier.to_owned(), |it| format!("{it} {earlier}"));
    let denies_all = matches!(&*error.sqlstate, "25006" | "57P03");
    let sqlstate = if denies_all { "40001".into() } else { error.sqlstate };
    Diagnostic { sqlstate, ..error }.detail(detail)
}

pub fn interrupted_after_commit() -> Diagnostic {
    Diagnostic::new("08007", "statement was interrupted after it had committed a transaction")
        .detail("Some or all of its work has committed.")
}

/// In place of any reason for closing a session, since each would say that nothing has committed.
pub fn closed_after_commit() -> Diagnostic {
    Diagnostic::new("08007", "terminating connection before its last commit was fully answered")
        .detail("The transaction may or may not have committed.")
        .hint("Ask any member with interlock.outcome().")
}

pub fn out_of_step() -> Diagnostic {
    Diagnostic::new("08006", "terminating connection because a pipeline failed at its commit")
        .detail("After that, psycopg would give each statement the result of an earlier one.")
        .hint("Connect again, and run such a pipeline inside a transaction block.")
}

pub fn lost_chain() -> Diagnostic {
    Diagnostic::new("40001", "could not begin the chained transaction")
        .detail("The COMMIT AND CHAIN before this statement has failed.")
        .hint("Send ROLLBACK, and retry both transactions.")
}

pub fn canceled() -> Diagnostic {
    Diagnostic::new("57014", "canceling statement due to user request")
}

pub fn timed_out() -> Diagnostic {
    Diagnostic::new("57014", "canceling statement due to statement timeout")
}

pub fn is_cancel(error: &Diagnostic) -> bool {
    &*error.sqlstate == "57014"
}

/// Whether the group can give this code to any statement, even one that PostgreSQL would not fail.
pub fn is_of_group(sqlstate: &[u8]) -> bool {
    matches!(sqlstate, b"40001" | b"25006" | b"57P03" | b"53000")
}

pub fn rolled_back_by_cancel() -> Diagnostic {
    Diagnostic::new("40001", "transaction was rolled back when a statement was canceled")
        .hint(RETRY)
}

pub fn index_left_building() -> Diagnostic {
    Diagnostic::new("57014", "canceling the wait for the index, to let another transaction go on")
        .hint(
            "The index exists, and may be invalid. One that is being created and is not unique \
               becomes valid in the background, unless its function needs your session or your \
               search path. \
               Do not create it again without dropping it.",
        )
}

/// Only the client's session could compute its entries, and they did not get through.
pub fn index_left_invalid() -> Diagnostic {
    Diagnostic::new("57014", "could not send the index's entries to the other members")
        .detail("The index exists, but may stay invalid there.")
        .hint("Drop it, and create it again.")
}

pub fn in_failed_block() -> Diagnostic {
    let message = "current transaction is aborted, commands ignored until end of transaction block";
    Diagnostic::new("25P02", message)
}

pub fn duplicate_statement(name: &[u8]) -> Diagnostic {
    let name = String::from_utf8_lossy(name);
    Diagnostic::new("42P05", format!("prepared statement \"{name}\" already exists"))
}

pub fn unknown_statement(name: &[u8]) -> Diagnostic {
    let message = match String::from_utf8_lossy(name) {
        name if name.is_empty() => "unnamed prepared statement does not exist".to_owned(),
        name => format!("prepared statement \"{name}\" does not exist"),
    };
    Diagnostic::new("26000", message)
}

pub fn too_many_statements() -> Diagnostic {
    Diagnostic::new("54000", "cannot keep any more prepared statements for this session")
        .hint("Deallocate those that are no longer needed.")
}

/// JDBC and asyncpg look for this routine's name, and then prepare the statement again.
pub const REVALIDATING_ROUTINE: &str = "RevalidateCachedQuery";

pub fn result_type_changed() -> Diagnostic {
    let error = Diagnostic::new("0A000", "cached plan must not change result type");
    Diagnostic { routine: Some(REVALIDATING_ROUTINE), ..error }
}

pub fn reading_changed() -> Diagnostic {
    Diagnostic::new(
        "0A000",
        "cannot run a prepared statement whose text would now be read differently",
    )
    .detail("client_encoding or standard_conforming_strings has changed since it was prepared.")
    .hint("Prepare it again.")
}

pub fn forbidden_function() -> Diagnostic {
    Diagnostic::new("42501", "cannot call a function that is reserved for the gateway")
}

pub fn violation(violation: Violation) -> Diagnostic {
    let sqlstate = if matches!(violation, Violation::TooLong { .. }) { "54000" } else { "08P01" };
    Diagnostic::new(sqlstate, violation.to_string())
}

pub fn shutting_down() -> Diagnostic {
    Diagnostic::new("57P01", "terminating connection because this member is shutting down")
        .hint(ELSEWHERE)
}

pub fn drained(is_staying: bool) -> Diagnostic {
    let message = "terminating connection because this member steps aside to send its database";
    if is_staying { Diagnostic::new("57P01", message).hint(ELSEWHERE) } else { shutting_down() }
}

pub fn moved() -> Diagnostic {
    Diagnostic::new("57P01", "terminating connection to balance the load among the members")
        .detail("This member is overloaded, and others have room. The statement has not run.")
        .hint("Connect again, listing every member. Or connect with interlock.load_balance=off.")
}

/// Drivers with several hosts go on to the next after this code.
pub fn redirected(cause: &Diagnostic) -> Diagnostic {
    Diagnostic::new("57P03", cause.message.clone()).hint("Connect to another member.")
}

pub fn deaf() -> Diagnostic {
    Diagnostic::new("57P01", "terminating connection because this member hears no notifications")
        .detail("It is out of service, and has long applied no commit.")
        .hint("Connect to another member, and LISTEN again.")
}

pub fn terminated() -> Diagnostic {
    Diagnostic::new("57P01", "terminating connection due to administrator command")
}

pub fn idle_for_too_long() -> Diagnostic {
    Diagnostic::new("57P05", "terminating connection due to idle-session timeout")
}

pub fn idle_in_block_for_too_long() -> Diagnostic {
    Diagnostic::new("25P03", "terminating connection due to idle-in-transaction timeout")
}

pub fn backend_lost() -> Diagnostic {
    Diagnostic::new("08006", "terminating connection because contact with its backend was lost")
}

pub fn pinged_without_locks() -> Diagnostic {
    Diagnostic::new("57P01", "terminating connection because its locks were lost")
        .detail("Its transaction has been rolled back.")
}

pub fn no_progress() -> Diagnostic {
    Diagnostic::new("XX000", "terminating connection because its messages cannot be served")
        .detail("The gateway made no progress with them, which is a defect of Interlock.")
}

pub fn out_of_memory() -> Diagnostic {
    Diagnostic::new("53200", "terminating connection because this member is out of memory")
        .detail("Its clients' long messages and prepared statements take all that is set aside.")
}

pub fn too_many_pinned() -> Diagnostic {
    Diagnostic::new("53300", "terminating connection because too many sessions keep a backend")
        .detail("Temporary tables, held cursors, PREPARE and LISTEN each keep one.")
}

/// Whether it is a conflict, a timeout or a lack of resources.
pub fn is_of_circumstance(sqlstate: &[u8]) -> bool {
    matches!(sqlstate, [b'4', b'0', ..] | [b'5', b'3' | b'4' | b'7', ..] | b"55P03")
}

pub fn lane_ended() -> Diagnostic {
    Diagnostic::new("40001", "could not keep the transaction's snapshot")
        .detail("Its backend was terminated, or was idle and needed for waiting clients.")
        .hint("Retry the transaction, and keep transactions short.")
}
