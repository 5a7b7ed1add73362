//! Replays a recorded statement on a member: as its author and never as the applier's superuser,
//! under its settings and its clock, and with the values that the origin computed. The replay fails
//! unless its result is the origin's.

pub mod at_commit;
pub mod digests;
pub mod index_storage;
pub mod obstacles;
pub mod origin_values;
pub mod redefined;
pub mod resend;
pub mod settings;
pub mod truncation;
pub mod validation;
pub mod widened_types;

use interlock_changes::schema::Statement;
use interlock_link::Attempt;
use pgrx::pg_sys;

use super::claims::footprint;
use super::locales;
use super::online::{detach, index, reindex};
use super::record::effects::observe;
use super::record::{alter_table, extensions, lock_on_role};
use crate::capture::rows;
use crate::data::sandbox;
use crate::pg::backend::{Local, as_role};
use crate::pg::catalog::{self, null};
use crate::pg::error::refuse;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::tree::{self, Tree, c_text};

/// Replays a statement.
///
/// It succeeded once against this very schema and data. If it fails here, something that only this
/// member has is in the way. In a trial that aborts the job. Once the job has committed, the
/// obstacle must be cleared, starting with the least disruptive step.
pub fn statement(statement: &Statement, attempt: Attempt) {
    // Before the remedies, which would end sessions and bring no files.
    if !statement.extensions.is_empty() {
        with_settings(statement, || {
            // SAFETY: the tree is used at once.
            let tree =
                unsafe { tree::parse(&statement.text) }.expect("the origin parsed this text");
            extensions::require(tree, &statement.extensions);
        });
    }
    if attempt == Attempt::Trial {
        return run(statement, IndexBuild::Whole);
    }
    let remedies: [fn(); 4] = [
        reindex::drop_all_spares,
        obstacles::end_older_snapshots,
        || obstacles::dependent_schemas().into_iter().for_each(obstacles::clear_schema),
        || obstacles::occupied_schemas().into_iter().for_each(obstacles::clear_schema),
    ];
    for remedy in remedies {
        if try_to_run(statement) {
            return;
        }
        remedy();
    }
    run(statement, IndexBuild::IfPossible);
}

/// Whether an index must come out of its replay complete.
#[derive(Clone, Copy, PartialEq)]
enum IndexBuild {
    Whole,
    /// Whether a build succeeds can depend on the order of the rows, which is this member's own.
    IfPossible,
}

/// Replays a statement in a subtransaction, and says whether it succeeded.
fn try_to_run(statement: &Statement) -> bool {
    let outcome = Subtransaction::attempt(|subtransaction| {
        run(statement, IndexBuild::Whole);
        subtransaction.keep();
    });
    outcome
        .inspect_err(|error| {
            pgrx::log!("could not replay a schema change, clearing local obstacles: {error}")
        })
        .is_ok()
}

fn with_settings<R>(statement: &Statement, run: impl FnOnce() -> R) -> R {
    settings::during(&statement.settings, author_of(statement), run)
}

fn author_of(statement: &Statement) -> pg_sys::Oid {
    // SAFETY: the name is a C string.
    unsafe { pg_sys::get_role_oid(c_text(&statement.role), false) }
}

/// Replays a statement once, and checks the result against the origin's.
fn run(statement: &Statement, build: IndexBuild) {
    validation::mark_valid(&statement.validated);
    let (effects, baseline) = with_settings(statement, || {
        let raw = tree::parse_raw(&statement.text).expect("the origin parsed this text");
        // SAFETY: we have just parsed it, and the replay stays within one transaction.
        let tree = unsafe { Tree::from_raw((*raw).stmt) };
        // SAFETY: as above.
        unsafe { settings::prepare_stored(tree, &statement.settings, author_of(statement)) };
        let _hidden = settings::HiddenSettings::unless_known(tree, &statement.settings);
        reindex::before_replay(tree);
        self::redefined::before_replay(tree);
        let baseline = statement.catalog_effects.as_ref().map(footprint::before_replay);
        // With the session's role changed too, not even RESET ROLE leads back to the superuser.
        catalog::with_settings(&[("session_authorization", &statement.session_role)], || {
            // SAFETY: as above.
            let execute =
                || without_effects(statement, || unsafe { execute(statement, build, raw) });
            let effects = observe(|| as_author(statement, tree, execute));
            digests::verify(&statement.digests);
            (effects, baseline)
        })
    });
    locales::verify(&statement.locales);
    if effects.changed_immutable {
        self::at_commit::note_changed_function();
    }
    effects.created.into_iter().for_each(rows::attach);
    baseline
        .into_iter()
        .zip(&statement.catalog_effects)
        .for_each(|(baseline, it)| footprint::verify(baseline, it));
}

/// Where the running replay may prepare a call of a volatile function.
#[derive(Clone, Copy)]
enum Volatile {
    /// No statement is being replayed.
    Anywhere,
    Nowhere,
    /// For rows that are not there. The parser, which does make the calls that check a literal
    /// against its domain, would have an error context on top of this one.
    Under(*mut pg_sys::ErrorContextCallback),
}

static VOLATILE: Local<Volatile> = Local::new(Volatile::Anywhere);

/// Runs a statement whose own expressions can call no function that has an effect.
fn without_effects(statement: &Statement, run: impl FnOnce()) {
    if statement.skips_calls {
        // SAFETY: a plain global.
        let context = unsafe { pg_sys::error_context_stack };
        VOLATILE.during(Volatile::Under(context), || resend::without_calls(run));
    } else {
        VOLATILE.during(Volatile::Nowhere, run);
    }
}

/// Refuses a volatile compiled function that the executor is preparing to call during a replay.
/// Functions that users wrote are left to the sandbox.
pub fn before_function(function: pg_sys::Oid) {
    // SAFETY: plain globals.
    let (is_script, context) = unsafe { (pg_sys::creating_extension, pg_sys::error_context_stack) };
    let is_allowed = match VOLATILE.get() {
        Volatile::Anywhere => true,
        Volatile::Nowhere => is_script,
        Volatile::Under(base) => context == base,
    };
    if !is_allowed
        && !sandbox::is_inside()
        && !sandbox::is_user_code(function)
        && let Some(function) = catalog::function(function)
        && function.provolatile as u8 == pg_sys::PROVOLATILE_VOLATILE
    {
        let name = pg_sys::name_data_to_str(&function.proname);
        refuse(
            format!("cannot replicate a statement that calls {name}() on every member"),
            "A domain's check calls it for a constant. Declare the constant without the domain.",
        );
    }
}

/// Runs `run` with the role and the clock that the statement had at its origin.
fn as_author(statement: &Statement, tree: Tree, run: impl FnOnce()) {
    struct RestoreClock(i64, i64);
    impl Drop for RestoreClock {
        fn drop(&mut self) {
            crate::pg::compat::set_start_times(self.0, self.1);
        }
    }
    // SAFETY: a transaction is running, and the names are C strings.
    unsafe {
        let _restore = RestoreClock(
            pg_sys::GetCurrentTransactionStartTimestamp(),
            pg_sys::GetCurrentStatementStartTimestamp(),
        );
        crate::pg::compat::set_start_times(statement.transaction_start, statement.statement_start);
        let session_role = pg_sys::get_role_oid(c_text(&statement.session_role), false);
        assert_eq!(pg_sys::GetSessionUserId(), session_role, "still the applier's session");
        let restrictions = match lock_on_role(tree) {
            0 => 0,
            // Nor may it leave anything behind in this session for the superuser to trip over.
            lock => lock | pg_sys::SECURITY_RESTRICTED_OPERATION,
        };
        as_role(author_of(statement), restrictions, run);
    }
}

/// Adjusts the statement so that it uses the origin's values, and has PostgreSQL run it.
///
/// # Safety
/// `raw` was parsed from the statement's text, and is [ours to change](Tree::edit).
unsafe fn execute(statement: &Statement, build: IndexBuild, raw: *mut pg_sys::RawStmt) {
    let source = c_text(&statement.text);
    // SAFETY: as the caller promises. The statement has no parameters, and is run as SPI would.
    unsafe {
        let tree = Tree::from_raw((*raw).stmt);
        if index::is_built_in_background(tree) {
            resend::without_calls(|| index::create_empty(tree, source));
            return;
        }
        if build == IndexBuild::IfPossible && index::may_be_invalid(tree) {
            let created = resend::without_calls(|| index::create_empty(tree, source));
            return created
                .into_iter()
                .for_each(|it| index::report_invalid(it, "its build failed"));
        }
        extensions::pin_version(tree, &statement.extensions);
        index::finish_those_relied_on(tree);
        alter_table::adjust(tree);
        statement.bound.iter().for_each(|bound| origin_values::substitute_bound(tree, bound));
        let restoration = origin_values::avoid_evaluation(tree, &statement.fills);
        // The rows of a `CREATE ... AS` follow as changes.
        tree.edit::<pg_sys::CreateTableAsStmt>(|it| (*it.into).skipData = true);

        let queries = pg_sys::pg_analyze_and_rewrite_fixedparams(raw, source, null(), 0, null());
        let analyzed = Tree::from_raw(queries).all::<pg_sys::Query>().map(|it| it.utilityStmt());
        for tree in analyzed.chain(restoration.map(|it| Tree::from_raw(it))) {
            let (plan, output) = (tree::plan_for(tree), pg_sys::None_Receiver);
            let context = pg_sys::ProcessUtilityContext::PROCESS_UTILITY_QUERY;
            detach::without_second_wait(tree, || {
                pg_sys::ProcessUtility(
                    plan,
                    source,
                    false,
                    context,
                    null(),
                    null(),
                    output,
                    null(),
                );
            });
        }
    }
}
