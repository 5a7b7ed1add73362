//! Records a schema change at its origin: runs it, sees what it did, and adds to the write set all
//! that a replay needs. [`define`] does so for a statement that every member runs again, and
//! `contents.rs` for those whose rows travel instead.

pub mod alter_table;
pub mod contents;
pub mod effects;
pub mod event_triggers;
pub mod extensions;
pub mod index_limits;
pub mod races;
pub mod refusals;
pub mod roles;
pub mod targets;
pub mod temporary;
pub mod text;
pub mod unlogged;

use interlock_changes::Change;
use interlock_changes::schema::{Schema, Statement};
use pgrx::pg_sys::{self, NodeTag, Oid};

use self::effects::{Effects, observe};
use self::targets::Targets;
use self::text::{describe, parse_again, source_text};
use super::claims::footprint::{self, CatalogAccess, CatalogBaseline};
use super::claims::{self, fences, in_flight, lock_statement};
use super::kinds::command;
use super::locales;
use super::online::index;
use super::replay::{digests, resend};
use crate::capture::rows;
use crate::capture::transaction::{self, snapshot};
use crate::data::position;
use crate::pg::backend::{Local, as_role};
use crate::pg::catalog::Class;
use crate::pg::error::refuse;
use crate::pg::tree::{self, Tree};
use crate::pg::utility::Utility;
use crate::sequences;

/// Set while [`define`] runs a statement. The replay repeats all of it, so nothing inside it may be
/// recorded too.
static DEFINING: Local<bool> = Local::new(false);

/// Runs a statement that every member will run again, and adds it to the write set with its claims.
/// A statement that touches only temporary objects just runs.
pub fn define(utility: &Utility) {
    let original = utility.tree();
    refuse_if_nested(original);
    index::check_concurrently(utility);
    roles::refuse_escalation(original);
    let source = source_text(utility);
    let password = parse_again(&source, original, |parsed| roles::password_span(&source, parsed));

    // These two may wait while other schema changes commit, so they go by a guess. The fence comes
    // second, or it would stand for as long as another job takes.
    let guess = Targets::of(original);
    let is_temporary = guess.persistence().temporary && !guess.persistence().permanent;
    let login_of = roles::whose_login_it_sets(original);
    let reads_by_snapshot = alter_table::rebuilds_column(original);
    let is_exempt = is_temporary || targets::creates_temporary(original) || login_of.is_some();
    let has_waited = !is_exempt && footprint::wait_for_related(&source, original);
    let advance_locks = fences::lock_in_advance(original, &guess);
    if reads_by_snapshot && (has_waited || advance_locks.has_waited) && !snapshot::advance() {
        // It would lose at its commit, after a rewrite that may take long.
        claims::lose_to_schema_change();
    }

    // The change loses to a related one after this position. So whatever decides how it is
    // replicated must be read from the catalogs after here.
    let seen = claims::settled_position();
    let targets = Targets::of(original);
    let mut persistence = targets.persistence();
    refusals::check_statement(original);
    event_triggers::refuse_misfiring(original);
    index::refuse_if_relying_on_unfinished(original);
    resend::expose_calls(original, &targets);
    let before = alter_table::AlterTableBefore::of(original, &targets);
    let installed = extensions::ExtensionsBefore::of(original);
    let mention = temporary::mentioned_in(&source, original);
    let mut statement = describe(source, original);
    sequences::private::ship_changed();

    let utility = utility.with_own_tree();
    // SAFETY: the tree is our own copy.
    unsafe {
        alter_table::adjust(utility.tree());
        unlogged::make_logged(utility.tree());
    }
    let baseline = CatalogBaseline::now();
    let mut effects = Effects::default();
    let opened_temporary = temporary::is_opened_by(|| effects = run_tentatively(&utility));
    // Checking a function's body opens the tables it reads, but appliers do not check it.
    persistence.temporary |= opened_temporary && original.tag() != NodeTag::T_CreateFunctionStmt;
    advance_locks.release();
    persistence.add(effects.persistence);

    if persistence.temporary && !persistence.permanent && !is_fully_reported(original) {
        persistence.permanent = footprint::alters_replicated(baseline);
    }

    let owned = [NodeTag::T_DropOwnedStmt, NodeTag::T_ReassignOwnedStmt];
    let is_temporary =
        persistence.temporary && !persistence.permanent && !owned.contains(&original.tag());
    if is_temporary {
        crate::pg::backend::note_temporary_access();
    }
    if is_temporary || original.tag() == NodeTag::T_DropStmt && !effects.dropped_any {
        return;
    }
    if persistence.temporary || mention.is_some() {
        refuse_temporary(original, mention);
    }
    check_outcome(original, &statement.text, &effects.created, &targets);

    let text = &statement.text;
    let since = if reads_by_snapshot { seen.min(position::of_statement()) } else { seen };
    let access = login_of.is_none().then(|| {
        CatalogAccess::since(
            baseline,
            since,
            claims::take_covered(),
            text,
            original,
            &effects.called,
        )
    });
    statement.catalog_effects = access.as_ref().map(|it| it.catalog_effects.clone());
    statement.extensions = installed.map(|it| it.changes(original)).unwrap_or_default();
    statement.locales = locales::fingerprints_for(&effects.created);
    if let Some(span) = password {
        roles::conceal_password(&mut statement, original, span);
    }
    let reloaded = record_values(&mut statement, original, &targets, before, &effects);
    push_with_rows(statement, &reloaded, &effects);

    if let Some(role) = login_of {
        claims::claim_login(seen, &role);
    }
    if let Some(mut access) = access {
        claims::claim_footprint(&mut access);
        claim_against_writers(original, &targets, &effects, &access);
        roles::claim(original, &effects);
    }
}

/// Whether its targets and the object access hook tell all that a statement changes. These are the
/// statements that sessions run on temporary tables all day, so the catalogs are not read for them.
fn is_fully_reported(tree: Tree) -> bool {
    use NodeTag::*;
    matches!(tree.tag(), T_AlterTableStmt | T_CreateStmt | T_DropStmt | T_IndexStmt)
}

/// Adds to `statement` the values that it computed, or a digest of them. Returns the tables whose
/// rows must travel as well.
fn record_values(
    statement: &mut Statement,
    tree: Tree,
    targets: &Targets,
    before: Option<alter_table::AlterTableBefore>,
    effects: &Effects,
) -> Vec<Class> {
    refuse_impure(tree, effects);
    let mut reloaded = Vec::new();
    let mut computed = effects.created.clone();
    if let Some(before) = before {
        statement.validated = before.pending_constraints.now_valid();
        computed.extend(before.computed_tables());
        reloaded = before.values_to_ship(tree, effects, statement);
    }
    let left_sandbox = effects.left_sandbox && !extensions::runs_script(tree);
    if reloaded.is_empty() && left_sandbox {
        reloaded = resend::tables_to_reload(tree, targets, effects);
    }
    let stays = |table: Oid| reloaded.iter().all(|it| it.0.oid != table);
    computed.retain(|&table| stays(table));
    statement.bound = digests::bound_set_by(tree, &effects.created);
    statement.skips_calls = left_sandbox || !reloaded.is_empty();
    statement.digests = digests::digests(&computed);
    let columns = effects.new_columns.iter().filter(|(table, _)| stays(*table));
    statement
        .digests
        .extend(columns.filter_map(|&(table, it)| digests::digest_of_column(table, it)));
    reloaded
}

/// Refuses what only the tentative run could show.
fn check_outcome(tree: Tree, text: &str, created: &[Oid], targets: &Targets) {
    roles::check_system_role(tree);
    let mut keyed = created.to_vec();
    // A new field of a composite type is a new part of every key that holds one.
    if tree.tag() == NodeTag::T_AlterTableStmt && targets::row_type_is_used(&targets.families()) {
        keyed.extend(targets::tables_depending_on(targets.objects()));
    }
    refusals::check_partition_keys(&keyed);
    refusals::check_exposed_oids(&keyed);
    refusals::check_operator_classes(created);
    refusals::check_range(tree);
    refusals::check_numbered_objects(text);
    index_limits::check(created);
}

/// Has the appliers empty `reloaded`, run the statement, and put our rows back.
fn push_with_rows(statement: Statement, reloaded: &[Class], effects: &Effects) {
    // An applier would have to put every row into it.
    index::refuse_if_unfinished(&reloaded.iter().map(|it| it.0.oid).collect::<Vec<_>>());
    contents::push_truncations(reloaded);
    push(Schema::Statement(Box::new(statement)));
    reloaded.iter().for_each(|table| rows::capture_all(table.0.oid));
    if !reloaded.is_empty() {
        sequences::private::note_changed(&effects.created);
    }
}

/// Claims what keeps out the rows that would no longer fit.
fn claim_against_writers(tree: Tree, targets: &Targets, effects: &Effects, access: &CatalogAccess) {
    claims::claim_locked(&effects.created);
    if access.changes_meanings && (effects.dropped_any || !keeps_names(tree)) {
        claims::claim_names();
    }
    claims::claim_former_names(effects);
    if tree.tag() == NodeTag::T_RenameStmt {
        claims::claim_index_names(&targets.relations);
    }
    in_flight::abort_invalidated(tree, targets, effects);
}

/// Whether every name that a write set may hold still means the same afterwards. These are what
/// `pg_restore --jobs` runs beside its loads.
fn keeps_names(tree: Tree) -> bool {
    use NodeTag::*;
    match tree.tag() {
        T_CommentStmt | T_CreatePolicyStmt | T_CreateStatsStmt | T_CreateTrigStmt | T_IndexStmt
        | T_RuleStmt => true,
        T_AlterTableStmt => {
            alter_table::keeps_names(tree) || alter_table::only_adds_constraints(tree)
        }
        _ => false,
    }
}

/// Adds a schema change to the write set, after the rows that were written before it. That makes
/// the transaction a job, unless the change is only advice. Rows that the statement's triggers
/// wrote will follow it.
pub fn push(change: Schema) {
    if contents::is_filling() {
        refuse(
            "cannot replicate a schema change from within a query that fills a table or view",
            "Run it as a statement of its own.",
        );
    }
    match &change {
        Schema::Statement(statement) => {
            // SAFETY: the tree is used at once.
            let tree = unsafe { tree::parse(&statement.text) }.expect("it is one statement");
            match roles::is_alike_on_every_version(tree) {
                true => transaction::make_job(command(tree)),
                false => transaction::make_job_for_this_version(command(tree)),
            }
        }
        Schema::Truncate(_) => transaction::make_job("TRUNCATE TABLE"),
        Schema::Refresh { .. } => transaction::make_job("REFRESH MATERIALIZED VIEW"),
        Schema::Index { .. } | Schema::AwaitWriters(_) => {
            transaction::make_job_for_this_version("CREATE INDEX")
        }
        Schema::BeginDetach { .. } | Schema::AwaitReaders(_) => {
            transaction::make_job_for_this_version("ALTER TABLE")
        }
        Schema::Lock(_) => transaction::make_job("LOCK TABLE"),
        Schema::Redefined(_) => {}
        // Advice cannot fail.
        Schema::Maintain { .. } | Schema::Reindexed => transaction::set_alone(),
    }
    if !matches!(change, Schema::Maintain { .. } | Schema::Reindexed) {
        lock_statement::push_locks();
    }
    transaction::push(&Change::Schema(change));
}

/// Runs the statement as the appliers will, so that what would fail there fails here first.
fn run_tentatively(utility: &Utility) -> Effects {
    let tree = utility.tree();
    let run = || {
        // SAFETY: a plain global.
        let role = unsafe { pg_sys::GetUserId() };
        let effects = observe(|| as_role(role, lock_on_role(tree), || alter_table::run(utility)));
        effects.created.iter().for_each(|&table| rows::attach(table));
        effects
    };
    let is_script = extensions::runs_script(tree);

    let rows_before = transaction::rows_captured();
    let (effects, triggers) = event_triggers::during(|| {
        DEFINING.during(true, || match is_script {
            true => transaction::uncaptured(run),
            false => transaction::around_ddl(run),
        })
    });
    event_triggers::refuse_writes_to_changed_tables(
        triggers,
        if is_script { &[] } else { &effects.created },
    );
    if transaction::rows_captured() != rows_before + triggers.rows {
        refuse(
            format!("cannot replicate {} that calls a function which writes rows", command(tree)),
            "Write the rows in a statement of their own.",
        );
    }
    effects
}

/// The flag that stops code within a statement from changing role. Storing a setting for a role
/// or a database runs no code, and the flag would forbid storing `role` itself.
pub fn lock_on_role(tree: Tree) -> u32 {
    match tree.tag() {
        NodeTag::T_AlterRoleSetStmt | NodeTag::T_AlterDatabaseSetStmt => 0,
        _ => pg_sys::SECURITY_LOCAL_USERID_CHANGE,
    }
}

/// Refuses a schema change that is made by a function within another schema change.
pub fn refuse_if_nested(tree: Tree) {
    if DEFINING.get() {
        refuse(
            format!("cannot replicate {} within another schema change", command(tree)),
            "Run it as a statement of its own.",
        );
    }
}

/// Refuses a replicated statement because it involves a temporary object, which is called `name` if
/// that is known.
pub fn refuse_temporary(tree: Tree, name: Option<String>) -> ! {
    let what = name.map_or("a temporary object".into(), |it| format!("temporary object \"{it}\""));
    refuse(
        format!("cannot replicate {} that involves {what}", command(tree)),
        "Drop the temporary object first, or use a connection that has none by that name.",
    )
}

/// Refuses the statements that check rows or keys with a function which a replay can neither call
/// nor do without.
fn refuse_impure(tree: Tree, effects: &Effects) {
    if effects.impure && tree.tag() == NodeTag::T_AlterDomainStmt {
        refuse(
            "cannot validate a domain constraint that calls a function which is not immutable",
            "Add the constraint NOT VALID, or declare it in CREATE DOMAIN.",
        );
    }
    let is_partitioned = |it: Class| it.is(pg_sys::RELKIND_PARTITIONED_TABLE);
    if effects.left_sandbox
        && (digests::attachment(tree).is_some()
            || effects.created.iter().copied().filter_map(Class::of).any(is_partitioned))
    {
        refuse(
            format!(
                "cannot replicate {} that calls a function which is not immutable",
                command(tree)
            ),
            "A function that is declared IMMUTABLE reads a table or the session. Use a constant.",
        );
    }
}
