//! A statement that every member runs again, on its way out of a client's transaction.

pub mod alter_table;
pub mod catalog_rebuilds;
pub mod contents;
pub mod effects;
pub mod escalation;
pub mod event_triggers;
pub mod extensions;
pub mod imported;
pub mod index_limits;
pub mod inlined_writes;
pub mod interrupted;
pub mod named_keys;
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

use self::effects::{Effects, watch};
use self::targets::Targets;
use self::text::{describe, parse_again, source_text};
use super::claims::footprint::{self, Mark, Trace};
use super::claims::{self, discards, fences, in_flight};
use super::kinds::command;
use super::online::index;
use super::replay::{digests, resend, type_oids};
use crate::capture::rows;
use crate::capture::transaction::{self, snapshot};
use crate::data::position;
use crate::pg::backend::{self, Local, as_role};
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::isolation;
use crate::pg::tree::{self, Tree};
use crate::pg::utility::Utility;
use crate::schema::subcommands;
use crate::{sequences, write_set};

/// A statement that will be run again is running, so nothing inside it may be logged too.
static DEFINING: Local<bool> = Local::new(false);

pub fn is_defining() -> bool {
    DEFINING.get()
}

pub fn define(utility: &Utility) {
    let original = Tree(utility.node());
    refuse_if_nested(original);
    index::check_concurrently(utility);
    escalation::check(original);
    let source = source_text(utility);
    let parsed = parse_again(&source, original);

    // These two may wait while other schema changes commit, so they go by a guess. The fence comes
    // second, or it would stand for as long as another job takes.
    let guess = Targets::of(original);
    let is_temporary = guess.places().temporary && !guess.places().permanent;
    let login_of = roles::whose_login_it_sets(original);
    let reads_by_snapshot = alter_table::rebuilds_column(original);
    let is_exempt = is_temporary || targets::creates_temporary(original) || login_of.is_some();
    let has_waited = !is_exempt && footprint::wait_for_related(&source, original, &guess.relations);
    sequences::before_change(guess.relations.iter().copied());
    let foothold = fences::clear_the_way(original);
    if reads_by_snapshot && (has_waited || foothold.has_waited) && !snapshot::advance() {
        // It would lose at its commit, after a rewrite that may take long.
        claims::lose_to_schema_change();
    }

    // The change loses to a related one after this position. So whatever decides how it is
    // replicated must be read from the catalogs after here.
    let changes_seen = position::announced_schema_changes();
    let seen = claims::settled_position();
    let targets = Targets::of(original);
    let mut places = targets.places();
    refusals::check_statement(original);
    super::online::detach::check_above_pending(original, &targets);
    event_triggers::refuse_misfiring(original);
    index::refuse_if_relying_on_unfinished(original);
    resend::expose_calls(original, &targets);
    let before = alter_table::Before::of(original, &targets);
    let installed = extensions::Before::of(original);
    let sound_keys = named_keys::Before::of(original);
    let mention = temporary::mentioned_in(&source, original);
    let mut statement = describe(source, original);
    sequences::private::ship_changed();

    let utility = utility.with_own_tree();
    alter_table::adjust(Tree(utility.node()));
    unlogged::make_logged(Tree(utility.node()));
    let mark = Mark::now();
    let mut effects = Effects::default();
    let opened_temporary =
        temporary::is_opened_by(|| effects = run_tentatively(&utility, statement.nonce));
    // Checking a function's body opens the tables it reads, but appliers do not check it.
    places.temporary |= opened_temporary && original.tag() != NodeTag::T_CreateFunctionStmt;
    fences::after_statement();
    places.add(effects.places);

    // The hook misses much, and PostgreSQL may have found another object than `targets` did.
    if places.temporary && !places.permanent {
        places.permanent = footprint::alters_replicated(mark);
    }

    let owned = [NodeTag::T_DropOwnedStmt, NodeTag::T_ReassignOwnedStmt];
    let is_temporary = places.temporary && !places.permanent && !owned.contains(&original.tag());
    if is_temporary {
        backend::note_temporary_access();
    }
    if is_temporary || original.tag() == NodeTag::T_DropStmt && !effects.dropped_any {
        return;
    }
    if isolation::is_serializable() && is_skipped_everywhere(original, mark, changes_seen) {
        return;
    }
    if places.temporary || mention.is_some() {
        refuse_temporary(original, mention);
    }
    check_outcome(original, &statement.text, &effects.created, &targets);
    sound_keys.check();

    let text = &statement.text;
    let since = if reads_by_snapshot { seen.min(position::of_statement()) } else { seen };
    let trace = login_of.is_none().then(|| {
        Trace::since(mark, since, claims::take_covered(), text, original, &effects.called)
    });
    statement.outline = trace.as_ref().map(|it| it.outline.clone());
    statement.extensions = installed.map(|it| it.changes(original)).unwrap_or_default();
    roles::conceal_password(&mut statement, parsed);
    statement.locales = super::locales::fingerprints_for(&statement.text, &effects.created);
    let reloaded = record_values(&mut statement, original, &targets, before, &effects);
    push_with_rows(statement, &reloaded, &effects);

    if let Some(role) = login_of {
        claims::claim_login(seen, &role);
    }
    if let Some(mut trace) = trace {
        claims::claim_footprint(&mut trace);
        claim_against_writers(original, &targets, &effects, &trace);
        roles::claim(original, &effects);
        roles::claim_lost_rights(original, &effects, mark);
    }
}

/// Whether `IF NOT EXISTS` has found its object, and not just because this member is behind. Were that logged, a
/// SERIALIZABLE transaction would count as a writer, and could lose for what it has read.
fn is_skipped_everywhere(tree: Tree, mark: Mark, changes_seen: u64) -> bool {
    let may_skip = (tree.get::<pg_sys::CreateStmt>().map(|it| it.if_not_exists))
        .or(tree.get::<pg_sys::CreateSeqStmt>().map(|it| it.if_not_exists))
        .or(tree.get::<pg_sys::CreateSchemaStmt>().map(|it| it.if_not_exists));
    if may_skip != Some(true) || footprint::alters_replicated(mark) {
        return false;
    }
    crate::locks::patience::synchronize();
    position::schema_changes() == changes_seen
}

/// Adds to `statement` the values that it computed, or a digest of them. Returns the tables whose
/// rows must travel as well.
fn record_values(
    statement: &mut Statement,
    tree: Tree,
    targets: &Targets,
    before: Option<alter_table::Before>,
    effects: &Effects,
) -> Vec<Class> {
    refuse_impure(tree, effects);
    let (mut reloaded, mut computed) = (Vec::new(), effects.created.clone());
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
    // A replay spells the same names, and a member without a trial does so only at the commit.
    claims::object_names::claim_spelled_by(|| {
        statement.digests = digests::digests(&computed);
        let columns = effects.new_columns.iter().filter(|(table, _)| stays(*table));
        let of_columns = columns.filter_map(|&(table, it)| digests::digest_of_column(table, it));
        statement.digests.extend(of_columns);
    });
    reloaded
}

/// Refuses what only the tentative run could show.
fn check_outcome(tree: Tree, text: &str, created: &[Oid], targets: &Targets) {
    refuse_unlogged();
    roles::check_system_role(tree);
    refusals::check_system_tables(tree);
    let mut keyed = created.to_vec();
    // A new field of a composite type is a new part of every key that holds one.
    if tree.tag() == NodeTag::T_AlterTableStmt && targets::row_type_is_used(&targets.families()) {
        keyed.extend(targets::tables_depending_on(targets.objects()));
    }
    refusals::check_partition_keys(&keyed);
    refusals::check_exposed_oids(&keyed);
    named_keys::check(&keyed);
    refusals::check_operator_classes(created);
    refusals::check_range(tree);
    refusals::check_numbered_objects(text);
    index_limits::check(created);
}

/// Has the appliers empty `reloaded`, run the statement, and put our rows back.
fn push_with_rows(statement: Statement, reloaded: &[Class], effects: &Effects) {
    // An applier would have to put every row into it.
    index::refuse_if_unfinished(&reloaded.iter().map(|it| it.0.oid).collect::<Vec<_>>());
    contents::push_reload(reloaded, [Schema::Statement(Box::new(statement))]);
    if !reloaded.is_empty() {
        sequences::private::note_changed(&effects.created);
    }
}

/// Claims what keeps out the rows that would no longer fit.
fn claim_against_writers(tree: Tree, targets: &Targets, effects: &Effects, trace: &Trace) {
    claims::claim_locked_as(&effects.created, &effects.former);
    if trace.changes_meanings && (effects.dropped_any || !keeps_names(tree)) {
        claims::claim_catalog();
    }
    trace.new_parents.iter().for_each(|&it| claims::claim_new_child_of(it));
    if super::claims::rekeying::adds_unique_columns(tree) {
        super::claims::rekeying::before_new_unique_columns(
            effects.created.iter().map(|&it| crate::pg::catalog::table_of(it)),
        );
    }
    claims::rekeying::claim_new_unique_columns(&effects.created);
    claims::claim_former_names(effects);
    discards::check_statement(tree, targets, effects);
    let dropped = effects.discarded.iter().copied().filter(|&it| Class::of(it).is_none());
    dropped.for_each(discards::note_emptied);
    if tree.tag() == NodeTag::T_RenameStmt {
        claims::claim_index_names(&targets.relations);
    }
    in_flight::abort_invalidated(tree, targets, effects, trace);
}

/// Whether every name still means the same afterwards. These are what
/// `pg_restore --jobs` runs beside its loads.
fn keeps_names(tree: Tree) -> bool {
    use NodeTag::*;
    match tree.tag() {
        T_CommentStmt | T_CreatePolicyStmt | T_CreateStatsStmt | T_CreateTrigStmt | T_IndexStmt
        | T_RuleStmt => true,
        T_AlterTableStmt => {
            alter_table::keeps_names(tree) || subcommands::only_adds_constraints(tree)
        }
        _ => false,
    }
}

/// Rows that the statement's triggers wrote will follow it.
pub fn push(change: Schema) {
    if contents::is_filling() {
        refuse(
            "cannot replicate a schema change from within a query that fills a table or view",
            "Run it as a statement of its own.",
        );
    }
    match &change {
        Schema::Statement(statement) => {
            let raw = tree::parse(tree::c_text(&statement.text)).expect("it is one statement");
            transaction::make_job(command(tree::statement_of(raw)));
        }
        Schema::Truncate(_) => transaction::make_job("TRUNCATE TABLE"),
        Schema::Refresh { .. } => transaction::make_job("REFRESH MATERIALIZED VIEW"),
        Schema::Index { .. } | Schema::AwaitWriters(_) => transaction::make_job("CREATE INDEX"),
        Schema::BeginDetach { .. } | Schema::AwaitReaders(_) => {
            transaction::make_job("ALTER TABLE")
        }
        Schema::Lock(_) => transaction::make_job("LOCK TABLE"),
        Schema::Rebuild(_) => transaction::make_job("REINDEX"),
        Schema::Redefined(_) => {}
        // Advice cannot fail.
        Schema::Maintain { .. } | Schema::Reindexed => transaction::set_alone(),
    }
    if !matches!(change, Schema::Maintain { .. } | Schema::Reindexed) {
        contents::push_locks();
    }
    transaction::push(&Change::Schema(change));
}

/// Runs the statement as the appliers will, so that what would fail there fails here first.
fn run_tentatively(utility: &Utility, nonce: u64) -> Effects {
    let tree = Tree(utility.node());
    let is_script = extensions::runs_script(tree);
    let run = || {
        // SAFETY: a plain global.
        let role = unsafe { pg_sys::GetUserId() };
        let run = || match is_script {
            true => type_oids::tentatively(nonce, || alter_table::run(utility)),
            false => alter_table::run(utility),
        };
        let mut effects = watch(|| as_role(role, lock_on_role(tree), run));
        if effects.exposed_oid && needs_results_for_rows(tree) {
            (effects.impure, effects.left_sandbox) = (true, true);
        }
        effects.created.iter().for_each(|&table| rows::attach(table));
        super::dropped::record(&effects.dropped, nonce);
        effects
    };

    let rows_before = transaction::rows_captured();
    let (effects, triggers) = event_triggers::during(|| {
        DEFINING.during(true, || match is_script {
            true => write_set::uncaptured(run),
            false => write_set::excused(run),
        })
    });
    event_triggers::refuse_entanglement(triggers, if is_script { &[] } else { &effects.created });
    if transaction::rows_captured() != rows_before + triggers.rows {
        refuse(
            format!("cannot replicate {} that calls a function which writes rows", command(tree)),
            "Write the rows in a statement of their own.",
        );
    }
    effects
}

/// Whether a replay that called users' functions for rows could not do without their results. It can
/// leave an index invalid that is not unique, and a partition's bounds travel as values.
fn needs_results_for_rows(tree: Tree) -> bool {
    match tree.tag() {
        NodeTag::T_AlterTableStmt => digests::attachment(tree).is_none(),
        NodeTag::T_AlterDomainStmt | NodeTag::T_ClusterStmt => true,
        _ => tree.get::<pg_sys::IndexStmt>().is_some_and(|it| it.unique),
    }
}

/// The flag that stops code within a statement from changing role. Storing a setting for a role
/// or a database runs no code, and the flag would forbid storing `role` itself.
pub fn lock_on_role(tree: Tree) -> u32 {
    match tree.tag() {
        NodeTag::T_AlterRoleSetStmt | NodeTag::T_AlterDatabaseSetStmt => 0,
        _ => pg_sys::SECURITY_LOCAL_USERID_CHANGE,
    }
}

pub fn refuse_if_nested(tree: Tree) {
    if DEFINING.get() {
        refuse(
            format!("cannot replicate {} within another schema change", command(tree)),
            "Run it as a statement of its own.",
        );
    }
}

pub fn refuse_temporary(tree: Tree, name: Option<String>) -> ! {
    let what = name.map_or("a temporary object".into(), |it| format!("temporary object \"{it}\""));
    refuse(
        format!("cannot replicate {} that involves {what}", command(tree)),
        "Drop the temporary object first, or use a connection that has none by that name.",
    )
}

pub fn refuse_unlogged() {
    let mut locked = catalog::locked_against_writers().into_iter().filter_map(Class::of);
    if locked.any(|it| it.0.relpersistence as u8 == pg_sys::RELPERSISTENCE_UNLOGGED) {
        refuse(
            "cannot replicate unlogged relations",
            "A crash would empty them on one member only. Leave out UNLOGGED.",
        );
    }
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
