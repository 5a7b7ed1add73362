//! Event triggers fire once, on the originating member, and the rows they write travel as rows.
//! So what they do must be told apart from what the statement does, which appliers repeat.

use pgrx::pg_sys::{self, FmgrHookEventType, Oid};

use super::effects;
use crate::capture::transaction;
use crate::data::findings;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, all, each, word};

/// The function of the trigger that is running, whether capture was on before it, and how many
/// rows had been captured.
static RUNNING: Local<Option<(Oid, bool, u64)>> = Local::new(None);

/// Triggers that have run in this backend, and the rows they wrote.
static TOTALS: Local<Activity> = Local::new(Activity { runs: 0, rows: 0 });

#[derive(Clone, Copy)]
pub struct Activity {
    runs: u64,
    pub rows: u64,
}

pub fn is_running() -> bool {
    RUNNING.get().is_some()
}

/// Whether PostgreSQL should tell [`on_call`] about calls of this function.
pub fn is_of_interest(function: Oid) -> bool {
    // SAFETY: the function is about to be called, so it exists.
    findings::is_watching()
        && unsafe { pg_sys::get_func_rettype(function) } == pg_sys::EVENT_TRIGGEROID
}

pub fn on_call(event: FmgrHookEventType::Type, function: Oid) {
    if event == FmgrHookEventType::FHET_START {
        if is_of_interest(function) {
            let was_capturing = transaction::set_capturing(true);
            RUNNING.set(Some((function, was_capturing, transaction::rows_captured())));
            effects::look_away();
        }
    } else if let Some((_, was_capturing, rows_before)) =
        RUNNING.with(|running| running.take_if(|it| it.0 == function))
    {
        transaction::set_capturing(was_capturing);
        effects::look_back();
        let rows = transaction::rows_captured() - rows_before;
        TOTALS
            .with(|totals| *totals = Activity { runs: totals.runs + 1, rows: totals.rows + rows });
    }
}

/// Runs `run`, and says what event triggers did meanwhile.
pub fn during<R>(run: impl FnOnce() -> R) -> (R, Activity) {
    let before = TOTALS.get();
    let result = run();
    let after = TOTALS.get();
    (result, Activity { runs: after.runs - before.runs, rows: after.rows - before.rows })
}

/// The triggers' rows are applied after the statement, whenever they were written. That is the
/// same thing unless the statement changed their table.
pub fn refuse_entanglement(activity: Activity, created: &[Oid]) {
    if activity.runs == 0 {
        return;
    }
    // A new table has no capture yet.
    let is_filled = |table: &Class| {
        let relation = catalog::open(table.0.oid, pg_sys::NoLock);
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        // SAFETY: the relation is open, and has storage.
        table.is(pg_sys::RELKIND_RELATION)
            && unsafe { pg_sys::RelationGetNumberOfBlocksInFork(relation.as_ptr(), fork) } > 0
    };
    if catalog::locked_against_writers().into_iter().any(transaction::has_uncut_rows)
        || catalog::replicated(created.iter().copied()).iter().any(is_filled)
    {
        refuse(
            "cannot replicate an event trigger that writes to a table whose definition is changing",
            "Disable the event trigger for this statement.",
        );
    }
}

/// Refuses a trigger that would not fire once for each of its events.
pub fn refuse_misfiring(tree: Tree) {
    if let Some(create) = tree.get::<pg_sys::CreateEventTrigStmt>() {
        if word(create.eventname) == "login" {
            refuse(
                "cannot create an event trigger for logins",
                "Clients share backends, and it would fire once for each backend.",
            );
        }
        let tags = all::<pg_sys::DefElem>(create.whenclause).flat_map(|it| each(it.arg.cast()));
        if tags.filter_map(Tree::string).any(|it| it.eq_ignore_ascii_case("REINDEX")) {
            refuse(
                "cannot create an event trigger for REINDEX",
                "Each member rebuilds its indexes by itself, and fires no trigger for that.",
            );
        }
    }
    // Appliers run as replicas, where these would fire on every member.
    let everywhere = [pg_sys::TRIGGER_FIRES_ALWAYS, pg_sys::TRIGGER_FIRES_ON_REPLICA];
    let alter = tree.get::<pg_sys::AlterEventTrigStmt>();
    if alter.is_some_and(|alter| everywhere.contains(&(alter.tgenabled as u8))) {
        refuse(
            "cannot enable an event trigger on replicas",
            "Use ENABLE alone. The trigger fires once, on the member that runs the statement.",
        );
    }
}
