//! Records the statements that replace what a table holds: `TRUNCATE`, `CREATE ... AS` and `REFRESH
//! MATERIALIZED VIEW`. Their triggers and queries run once, at the origin. The other members empty
//! the table and insert the resulting rows.

use interlock_changes::schema::{Schema, Statement};
use pgrx::pg_sys::{self, Oid};

use super::effects::{Effects, observe};
use super::targets::{self, Targets};
use super::text::{describe, source_text};
use super::{push, refusals, temporary, unlogged};
use crate::capture::{rows, transaction};
use crate::pg::backend::Local;
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::utility::Utility;
use crate::schema::claims::footprint::{self, CatalogAccess, CatalogBaseline};
use crate::schema::claims::{self, fences};
use crate::schema::record;
use crate::sequences;

/// Set while a statement fills a relation. It joins the write set only once it has finished.
static FILLING: Local<bool> = Local::new(false);

/// Whether the query of a `CREATE ... AS` or a `REFRESH` is running.
pub fn is_filling() -> bool {
    FILLING.get()
}

fn run_observed(utility: &Utility) -> Effects {
    record::refuse_if_nested(utility.tree());
    transaction::around_ddl(|| observe(|| utility.run()))
}

/// Runs and records a `TRUNCATE`.
pub fn truncate(utility: &Utility) {
    let tree = utility.tree();
    let advance_locks = fences::lock_in_advance(tree, &Targets::of(tree));
    let tables = catalog::replicated(run_observed(utility).truncated);
    advance_locks.release();
    if tables.is_empty() {
        return;
    }
    if tables.iter().any(|table| transaction::has_unmaterialized_rows(table.0.oid)) {
        refuse(
            "cannot replicate a TRUNCATE whose trigger writes to a table being truncated",
            "Write those rows in a statement of their own.",
        );
    }
    push_truncations(&tables);
    // Rows that a trigger put back can be in the write set already, ahead of the truncation.
    tables.iter().for_each(|table| rows::capture_all(table.0.oid));
    sequences::private::note_changed(&catalog::locked_against_writers());
    claims::claim_locked(&[]);
}

/// Adds to the write set that these tables are emptied.
pub fn push_truncations(tables: &[Class]) {
    tables.iter().for_each(|table| push(Schema::Truncate(table.name())));
}

/// Runs and records `CREATE TABLE AS`, `SELECT INTO` or `CREATE MATERIALIZED VIEW`.
pub fn create_as(utility: &Utility) {
    let utility = &utility.with_own_tree();
    let tree = utility.tree();
    // SAFETY: the tree is our own copy.
    unsafe { unlogged::make_logged(tree) };
    if let Some(name) = targets::filled_by(tree).filter(|_| !targets::creates_temporary(tree)) {
        footprint::wait_for_related(&name, tree);
    }
    let seen = claims::settled_position();
    let baseline = CatalogBaseline::now();
    let created = FILLING.during(true, || run_observed(utility)).created;
    let Some(class) = catalog::replicated(created.iter().copied()).pop() else {
        return;
    };
    let table = class.0.oid;

    let is_view = class.is(pg_sys::RELKIND_MATVIEW);
    let text = if is_view { source_text(utility) } else { definition_of(table) };
    let mention = if is_view { temporary::mentioned_in(&text, tree) } else { None };
    if mention.is_some() || has_temporary_column_type(table) {
        record::refuse_temporary(tree, mention);
    }
    if is_view {
        refusals::check_numbered_objects(&text);
    }
    transaction::around_ddl(|| rows::attach(table));
    let mut access = CatalogAccess::since(baseline, seen, claims::take_covered(), &text, tree, &[]);
    let catalog_effects = Some(access.catalog_effects.clone());
    push(Schema::Statement(Box::new(Statement { catalog_effects, ..describe(text, tree) })));
    if is_view {
        push(Schema::Refresh { view: class.name(), populated: class.0.relispopulated });
    }
    rows::capture_all(table);
    claims::claim_footprint(&mut access);
    claims::claim_locked(&created);
}

fn has_temporary_column_type(table: Oid) -> bool {
    let sql = c"
        SELECT attname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        LEFT JOIN pg_collation c ON c.oid = attcollation
        WHERE attrelid = $1[1] AND pg_my_temp_schema() IN (typnamespace, collnamespace)";
    !catalog::query(sql, &[table]).is_empty()
}

/// A plain `CREATE TABLE` for a table that `CREATE TABLE AS` has made. The query may have
/// parameters or read temporary tables, so its own text cannot travel.
fn definition_of(table: Oid) -> String {
    let sql = c"
        SELECT format('CREATE TABLE %s (%s) USING %I%s', c.oid::regclass, columns, amname,
                      ' WITH (' || options || ')')
        FROM pg_class c JOIN pg_am ON pg_am.oid = relam,
        LATERAL (
            SELECT string_agg(format('%I %s%s', attname, qualified, collated), ', ' ORDER BY attnum)
            FROM pg_attribute, format_type(atttypid, atttypmod) qualified,
            LATERAL (SELECT ' COLLATE ' || nullif(attcollation, 0)::regcollation) _(collated)
            WHERE attrelid = c.oid AND attnum > 0) a(columns),
        LATERAL (
            SELECT string_agg(format('%s%I = %L', prefix, option_name, option_value), ', ')
            FROM (VALUES ('', c.oid), ('toast.', c.reltoastrelid)) parts(prefix, part)
            JOIN pg_class ON oid = part, pg_options_to_table(reloptions)) o(options)
        WHERE c.oid = $1[1]";
    catalog::query(sql, &[table]).pop().expect("the table was just created")
}

/// Runs and records a `REFRESH MATERIALIZED VIEW`.
pub fn refresh(utility: &Utility) {
    let tree = utility.tree();
    // SAFETY: a plain global. The concurrent form's scratch tables are gone when it ends.
    let flags = unsafe { pg_sys::MyXactFlags };
    fences::raise_before_lock(Targets::of(tree).relations);
    // The rows of an older snapshot could replace those of a refresh that has committed since.
    let _ = transaction::snapshot::advance();
    FILLING.during(true, || run_observed(utility));
    // SAFETY: as above.
    unsafe { pg_sys::MyXactFlags &= flags | !(pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as i32) };
    let Some(view) = catalog::replicated(Targets::of(tree).relations).pop() else {
        refuse("cannot replicate a temporary materialized view", "Use a temporary table.")
    };
    push(Schema::Refresh { view: view.name(), populated: view.0.relispopulated });
    rows::capture_all(view.0.oid);
    claims::claim_locked(&[]);
}
