//! Running a certified statement again, as its author and never as the applier's superuser.

pub mod at_commit;
pub mod by_force;
pub mod digests;
pub mod index_storage;
pub mod order;
pub mod origin_format;
pub mod origin_release;
pub mod redefined;
pub mod resend;
pub mod settings;
pub mod type_oids;
pub mod unbuilt;
pub mod validation;
pub mod widened_types;

use std::ffi::c_char;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use interlock_changes::schema::Statement;
use interlock_link::Attempt;
use interlock_writeset::codec;
use pgrx::pg_sys;

use super::claims::footprint;
use super::fixed_path;
use super::online::{detach, index, reindex};
use super::record::effects::watch;
use super::record::targets::Targets;
use super::record::{alter_table, extensions, lock_on_role, temporary};
use crate::capture::rows;
use crate::data::sandbox;
use crate::pg::backend::{Local, as_role};
use crate::pg::catalog::{self, null};
use crate::pg::compiled;
use crate::pg::error::refuse;
use crate::pg::subtransaction::Subtransaction;
use crate::pg::tree::{self, Tree, all, c_text, word};

/// The statement succeeded once against this very schema and data. If it fails here, something
/// that only this member has is in the way. In a trial that aborts the job. Once the job has
/// committed, the obstacle must be cleared, starting with the least disruptive step.
pub fn statement(statement: &Statement, tries: Attempt) {
    origin_release::require(statement, tries);
    // Before the remedies, which would end sessions and bring no files.
    if !statement.extensions.is_empty() {
        with_settings(statement, || {
            let raw = tree::parse(c_text(&statement.text)).expect("the origin parsed this text");
            extensions::require(tree::statement_of(raw), &statement.extensions);
        });
    }
    if tries == Attempt::Trial {
        return run(statement, Build::Whole);
    }
    if tries == Attempt::Retry {
        by_force::lock(needed_whole(statement));
    }
    let remedies: [fn(); 4] = [
        reindex::drop_all_spares,
        end_older_snapshots,
        || temporary::dependent_schemas().into_iter().for_each(temporary::evict),
        || temporary::occupied_schemas().into_iter().for_each(temporary::evict),
    ];
    for remedy in remedies {
        if attempt(statement) {
            return;
        }
        remedy();
    }
    run(statement, Build::IfPossible);
}

/// The tables that a statement will probably close to readers. It is a guess, and so may fail.
fn needed_whole(statement: &Statement) -> Vec<pg_sys::Oid> {
    let mut locks = Vec::new();
    let _ = Subtransaction::attempt(|_undone| {
        locks = with_settings(statement, || {
            let raw = tree::parse(c_text(&statement.text)).expect("the origin parsed this text");
            let tree = tree::statement_of(raw);
            as_role(author_of(statement), 0, || Targets::of(tree).expected_locks(tree))
        });
    });
    locks.iter().filter(|it| it.mode == pg_sys::AccessExclusiveLock).map(|it| it.table).collect()
}

/// Whether an index must come out of its replay complete.
#[derive(Clone, Copy, PartialEq)]
enum Build {
    Whole,
    /// Whether a build succeeds can depend on the order of the rows, which is this member's own.
    IfPossible,
}

/// An index build includes deleted rows that an old snapshot can still see, and may fail on one.
/// The member rolls back whomever an applier waits for, with a conflict.
fn end_older_snapshots() {
    // Snapshots taken during the first round are still as old as the transactions it ends.
    for _round in 0..2 {
        // SAFETY: we are in a transaction.
        crate::data::lasting_snapshots::wait_for_older_than(unsafe {
            pg_sys::GetTopTransactionId()
        });
    }
}

fn attempt(statement: &Statement) -> bool {
    let outcome = Subtransaction::attempt(|subtransaction| {
        run(statement, Build::Whole);
        subtransaction.keep();
    });
    outcome
        .inspect_err(|error| {
            pgrx::log!("could not replay a schema change, clearing local obstacles: {error}")
        })
        .is_ok()
}

fn with_settings<R>(statement: &Statement, run: impl FnOnce() -> R) -> R {
    static LAST: Local<u64> = Local::new(0);
    // This backend serves every role, and keeps functions compiled and index expressions inlined.
    let circumstances = (&statement.role, &statement.session_role, &statement.settings);
    let circumstances = codec::encode(&circumstances);
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&circumstances);
    if LAST.with(|last| std::mem::replace(last, hash)) != hash {
        // SAFETY: PostgreSQL does the same whenever its queue of invalidations overflows.
        unsafe { pg_sys::InvalidateSystemCaches() };
    }
    let run = || settings::during(&statement.settings, author_of(statement), run);
    compiled::apart(circumstances, run)
}

fn author_of(statement: &Statement) -> pg_sys::Oid {
    // SAFETY: the name is a C string.
    unsafe { pg_sys::get_role_oid(c_text(&statement.role), false) }
}

fn run(statement: &Statement, build: Build) {
    validation::mark_valid(&statement.validated);
    let format = origin_format::of(statement);
    let (effects, mark) = with_settings(statement, || {
        let source = c_text(&statement.text);
        let raw = tree::parse(source).expect("the originating member parsed this text");
        let tree = tree::statement_of(raw);
        settings::prepare_stored(tree, &statement.settings, author_of(statement));
        let _hidden = settings::Hidden::unless_known(tree, &statement.settings);
        reindex::before_replay(tree);
        self::redefined::before_replay(tree);
        let mark = statement.outline.as_ref().map(footprint::before_replay);
        // With the session's role changed too, not even RESET ROLE leads back to the superuser.
        catalog::with_settings(&[("session_authorization", &statement.session_role)], || {
            let execute =
                || without_effects(statement, || execute(statement, format, build, raw, source));
            let execute = || type_oids::from_nonce(statement.nonce, execute);
            let execute = || fixed_path::as_in_format(format, execute);
            let execute = || watch(|| as_author(statement, tree, execute));
            let effects = origin_format::without_later_objects(format, tree, execute);
            digests::verify(&statement.digests);
            (effects, mark)
        })
    });
    super::dropped::record(&effects.dropped, statement.nonce);
    super::locales::verify(&statement.locales, &effects.created);
    effects.created.into_iter().for_each(rows::attach);
    mark.into_iter().zip(&statement.outline).for_each(|(mark, it)| footprint::verify(mark, it));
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

/// Checks a function that the executor is preparing to call. What users wrote has the sandbox.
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
        let name = word(function.proname.data.as_ptr());
        refuse(
            format!("cannot replicate a statement that calls {name}() on every member"),
            "A domain's check calls it for a constant. Declare the constant without the domain.",
        );
    }
}

fn as_author(statement: &Statement, tree: Tree, run: impl FnOnce()) {
    struct RestoreClock(i64, i64);
    impl Drop for RestoreClock {
        fn drop(&mut self) {
            crate::pg::compat::set_start_times(self.0, self.1);
        }
    }
    // SAFETY: as above; the names are C strings.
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

fn execute(
    statement: &Statement,
    format: u32,
    build: Build,
    raw: *mut pg_sys::RawStmt,
    source: *const c_char,
) {
    let tree = tree::statement_of(raw);
    if index::is_built_in_background(tree) {
        resend::without_calls(|| index::create_empty(tree, source));
        return;
    }
    if build == Build::IfPossible && index::may_be_invalid(tree) {
        let created = resend::without_calls(|| index::create_empty(tree, source));
        return created.into_iter().for_each(index::finish_in_replay);
    }
    if build == Build::IfPossible {
        return index::without_those_relied_on(tree, || process(statement, format, raw, source));
    }
    index::finish_those_relied_on(tree);
    process(statement, format, raw, source);
}

fn process(statement: &Statement, format: u32, raw: *mut pg_sys::RawStmt, source: *const c_char) {
    let tree = tree::statement_of(raw);
    extensions::pin_version(tree, &statement.extensions);
    alter_table::adjust(tree);
    statement.bound.iter().for_each(|bound| digests::substitute_bound(tree, bound));
    let restoration = alter_table::spare_evaluation(tree, &statement.fills, format);
    // SAFETY: a `CreateTableAsStmt` always has a target. Its rows follow as changes.
    tree.edit::<pg_sys::CreateTableAsStmt>(|it| unsafe { (*it.into).skipData = true });

    // SAFETY: `raw` was parsed from `source`, and has no parameters.
    let queries =
        unsafe { pg_sys::pg_analyze_and_rewrite_fixedparams(raw, source, null(), 0, null()) };
    let analyzed = all::<pg_sys::Query>(queries).map(|query| Tree(query.utilityStmt));
    for tree in analyzed.chain(restoration) {
        let planned = tree::make::<pg_sys::PlannedStmt>(|it| {
            (it.commandType, it.utilityStmt) = (pg_sys::CmdType::CMD_UTILITY, tree.0);
        });
        let context = pg_sys::ProcessUtilityContext::PROCESS_UTILITY_QUERY;
        // SAFETY: this is how SPI runs a utility statement.
        detach::without_second_wait(tree, || unsafe {
            let (planned, output) = (planned.0.cast(), pg_sys::None_Receiver);
            pg_sys::ProcessUtility(planned, source, false, context, null(), null(), output, null());
        });
    }
}
