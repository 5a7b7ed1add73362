//! Event triggers fire once, on the originating member, and the rows they write travel as rows.
//! So what they do must be told apart from what the statement does, which appliers repeat.

use pgrx::pg_sys::{self, FmgrHookEventType, Oid};

use super::effects;
use crate::capture::transaction;
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::tree::Tree;

/// The event trigger that is running.
#[derive(Clone, Copy)]
struct RunningTrigger {
    function: Oid,
    /// Whether capture was on before it started.
    was_capturing: bool,
    /// How many rows had been captured by then.
    rows_before: u64,
}

static RUNNING: Local<Option<RunningTrigger>> = Local::new(None);

/// Triggers that have run in this backend, and the rows they wrote.
static TOTALS: Local<TriggerActivity> = Local::new(TriggerActivity { runs: 0, rows: 0 });

/// How many event triggers ran, and how many rows they wrote.
#[derive(Clone, Copy)]
pub struct TriggerActivity {
    runs: u64,
    pub rows: u64,
}

/// Whether an event trigger is running.
pub fn is_running() -> bool {
    RUNNING.get().is_some()
}

/// Whether PostgreSQL should tell [`on_call`] about calls of this function.
pub fn is_of_interest(function: Oid) -> bool {
    // SAFETY: the function is about to be called, so it exists.
    effects::is_observing()
        && unsafe { pg_sys::get_func_rettype(function) } == pg_sys::EVENT_TRIGGEROID
}

/// Notes that an event trigger's function starts or ends. In between, its rows are captured and its
/// effects do not count as the statement's.
pub fn on_call(event: FmgrHookEventType::Type, function: Oid) {
    if event == FmgrHookEventType::FHET_START {
        if is_of_interest(function) {
            let was_capturing = transaction::set_capturing(true);
            let rows_before = transaction::rows_captured();
            RUNNING.set(Some(RunningTrigger { function, was_capturing, rows_before }));
            effects::pause();
        }
    } else if let Some(RunningTrigger { was_capturing, rows_before, .. }) =
        RUNNING.with(|running| running.take_if(|it| it.function == function))
    {
        transaction::set_capturing(was_capturing);
        effects::resume();
        let rows = transaction::rows_captured() - rows_before;
        TOTALS.with(|totals| {
            *totals = TriggerActivity { runs: totals.runs + 1, rows: totals.rows + rows }
        });
    }
}

/// Runs `run`, and says what event triggers did meanwhile.
pub fn during<R>(run: impl FnOnce() -> R) -> (R, TriggerActivity) {
    let before = TOTALS.get();
    let result = run();
    let after = TOTALS.get();
    (result, TriggerActivity { runs: after.runs - before.runs, rows: after.rows - before.rows })
}

/// Refuses a statement whose event triggers wrote to a table that it changed or created. Their rows
/// are applied after the statement, whenever they were written, and that is the same thing only for
/// other tables.
pub fn refuse_writes_to_changed_tables(activity: TriggerActivity, created: &[Oid]) {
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
    if catalog::locked_against_writers().into_iter().any(transaction::has_unmaterialized_rows)
        || catalog::replicated(created.iter().copied()).iter().any(is_filled)
    {
        refuse(
            "cannot replicate an event trigger that writes to a table whose definition is changing",
            "Disable the event trigger for this statement.",
        );
    }
}

/// Refuses an event trigger that would not fire once for each event. With `ENABLE ALWAYS` or `ENABLE
/// REPLICA` it would fire on every member, since appliers run as replicas. One for logins would fire when
/// a pooled backend starts.
pub fn refuse_misfiring(tree: Tree) {
    if tree.get::<pg_sys::CreateEventTrigStmt>().is_some_and(|it| it.eventname() == "login") {
        refuse(
            "cannot create an event trigger for logins",
            "Clients share backends, and it would fire once for each backend.",
        );
    }
    let everywhere = [pg_sys::TRIGGER_FIRES_ALWAYS, pg_sys::TRIGGER_FIRES_ON_REPLICA];
    let alter = tree.get::<pg_sys::AlterEventTrigStmt>();
    if alter.is_some_and(|alter| everywhere.contains(&(alter.tgenabled as u8))) {
        refuse(
            "cannot enable an event trigger on replicas",
            "Use ENABLE alone. The trigger fires once, on the member that runs the statement.",
        );
    }
}
