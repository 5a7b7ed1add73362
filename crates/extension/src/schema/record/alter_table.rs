//! `ALTER TABLE` evaluates expressions over rows. Appliers must not repeat those that could come
//! out differently, so their results travel instead.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_void};

use interlock_changes::schema::Statement;
use pgrx::pg_sys::panic::CaughtError;
use pgrx::pg_sys::{self, AlterTableType, ConstrType, Oid};
use pgrx::{PgSqlErrorCode, PgTryBuilder, pg_guard};

use super::effects::Effects;
use super::targets::{self, Targets};
use crate::data::values::{Type, Variance, is_founding};
use crate::pg::backend::walk;
use crate::pg::catalog::{self, Class, null};
use crate::pg::compat;
use crate::pg::tree::{self, Tree, all, c_text, each, word};
use crate::pg::utility::Utility;
use crate::schema::replay::digests::EXACT_TEXT;
use crate::schema::replay::validation::Pending;
use crate::schema::subcommands::{commands, of_kind};

/// Lists a table's triggers of foreign keys, each after a letter for its own state, and again for the state
/// of each copy on a partition.
const KEY_TRIGGERS: &CStr = c"
    WITH RECURSIVE copy (name, oid, state) AS (
        SELECT tgname, oid, tgenabled FROM pg_trigger
        WHERE tgrelid = $1[1] AND tgisinternal AND tgconstrrelid <> 0
        UNION ALL
        SELECT name, part.oid, tgenabled FROM copy JOIN pg_trigger part ON tgparentid = copy.oid)
    SELECT DISTINCT (state::text || name)::name FROM copy";

fn has(tree: Tree, kind: AlterTableType::Type) -> bool {
    !of_kind(tree, kind).is_empty()
}

pub fn keeps_names(tree: Tree) -> bool {
    use AlterTableType::*;
    let harmless = [
        AT_AttachPartition,
        AT_ChangeOwner,
        AT_ClusterOn,
        AT_DisableTrig,
        AT_EnableRowSecurity,
        AT_ReplicaIdentity,
        AT_SetStatistics,
    ];
    let mut commands = commands(tree).into_iter().filter_map(Tree::get::<pg_sys::AlterTableCmd>);
    commands.all(|command| harmless.contains(&command.subtype))
}

/// The definitions of the columns that it adds. A second of one name is skipped, or an error.
fn column_definitions(tree: Tree) -> impl Iterator<Item = Tree> {
    let mut names = BTreeSet::new();
    let all = of_kind(tree, AlterTableType::AT_AddColumn).into_iter().map(|it| Tree(it.def));
    all.filter(move |it| {
        it.get::<pg_sys::ColumnDef>().is_some_and(|column| names.insert(word(column.colname)))
    })
}

fn added_columns<'a>(tree: Tree) -> impl Iterator<Item = &'a pg_sys::ColumnDef> {
    column_definitions(tree).filter_map(Tree::get)
}

fn declares(column: &pg_sys::ColumnDef, kind: ConstrType::Type) -> bool {
    all::<pg_sys::Constraint>(column.constraints).any(|constraint| constraint.contype == kind)
}

/// Changes a statement in the same way on every member, the originating one included.
pub fn adjust(tree: Tree) {
    // These forms commit on the way. Only those on temporary tables, or with errors, come here.
    tree.edit::<pg_sys::IndexStmt>(|it| it.concurrent = false);
    tree.edit::<pg_sys::DropStmt>(|it| it.concurrent = false);
    let written = commands(tree);
    name_foreign_key_triggers(tree);
    for command in written {
        command.edit::<pg_sys::AlterTableCmd>(|command| {
            use AlterTableType as Kind;
            Tree(command.def).edit::<pg_sys::PartitionCmd>(|it| it.concurrent = false);
            match command.subtype {
                Kind::AT_EnableTrigAll => command.subtype = Kind::AT_EnableTrigUser,
                Kind::AT_DisableTrigAll => command.subtype = Kind::AT_DisableTrigUser,
                Kind::AT_EnableTrig
                | Kind::AT_EnableAlwaysTrig
                | Kind::AT_EnableReplicaTrig
                | Kind::AT_DisableTrig => {
                    Targets::of(tree).protect_trigger(word(command.name));
                }
                _ => {}
            }
        });
    }
}

/// Whether the statement changes a column's type or its generating expression. PostgreSQL then rebuilds
/// the column's indexes and constraints from their definitions. Unlike all else in the catalogs, it reads
/// the constraints with the transaction's snapshot.
pub fn rebuilds_column(tree: Tree) -> bool {
    compat::COLUMN_REBUILDS.iter().any(|&kind| has(tree, kind))
}

/// Runs a statement. A constraint that is newer than the snapshot is a conflict, not a fault.
pub fn run(utility: &Utility) {
    if !rebuilds_column(Tree(utility.node())) {
        return crate::schema::online::detach::without_second_wait(Tree(utility.node()), || {
            utility.run()
        });
    }
    PgTryBuilder::new(|| utility.run())
        .catch_when(PgSqlErrorCode::ERRCODE_INTERNAL_ERROR, |error| match &error {
            CaughtError::PostgresError(it)
                if it.message().starts_with("could not find tuple for constraint") =>
            {
                crate::schema::claims::lose_to_schema_change()
            }
            _ => error.rethrow(),
        })
        .execute();
}

/// Adds a command for each trigger of a foreign key that `DISABLE` or `ENABLE TRIGGER ALL` switches.
/// `ALL` itself then becomes `USER`, so that rows are still captured and deferrable keys still checked.
fn name_foreign_key_triggers(tree: Tree) {
    use AlterTableType as Kind;
    let commands = commands(tree).into_iter().filter_map(Tree::get::<pg_sys::AlterTableCmd>);
    let (switches, others): (Vec<_>, Vec<_>) = commands
        .map(|command| command.subtype)
        .partition(|kind| [Kind::AT_DisableTrigAll, Kind::AT_EnableTrigAll].contains(kind));
    let Some(disables) = switches.last().map(|&it| it == Kind::AT_DisableTrigAll) else { return };
    let switch = if disables { Kind::AT_DisableTrig } else { Kind::AT_EnableTrig };
    for listed in catalog::query(KEY_TRIGGERS, &Targets::of(tree).relations) {
        let (state, name) = listed.split_at(1);
        if (state == "D") == disables {
            continue;
        }
        // They could drop the trigger, or make it anew under another name.
        if !others.is_empty() {
            crate::pg::error::refuse(
                "cannot switch the triggers of foreign keys along with other changes",
                "Give DISABLE or ENABLE TRIGGER ALL a statement of its own.",
            );
        }
        let command = tree::make::<pg_sys::AlterTableCmd>(|it| {
            (it.subtype, it.name) = (switch, c_text(name))
        });
        tree.edit::<pg_sys::AlterTableStmt>(|it| it.cmds = tree::append(it.cmds, command));
    }
}

/// How things stood before an `ALTER TABLE` ran.
pub struct Before {
    family: Vec<Oid>,
    tables: Vec<Class>,
    /// Columns that it will add, rather than skip because they exist.
    new_columns: Vec<String>,
    /// A column holds `reg*` values, which are other numbers on each member.
    holds_names: bool,
    /// A replay could not put a new column's default back as it was: a composite type has none,
    /// and a child that has the column already keeps its own.
    keeps_defaults: bool,
    pub pending_constraints: Pending,
}

impl Before {
    pub fn of(tree: Tree, targets: &Targets) -> Option<Self> {
        tree.get::<pg_sys::AlterTableStmt>()?;
        let &target = targets.relations.first()?;
        let mut family = targets.families();
        let typed = c"SELECT oid FROM pg_class
                      WHERE reloftype IN (SELECT reltype FROM pg_class WHERE oid = $1[1])";
        let is_type = Class::of(target)?.is(pg_sys::RELKIND_COMPOSITE_TYPE);
        if is_type {
            family
                .extend(catalog::query_oids(typed, &family).into_iter().flat_map(catalog::family));
        }
        // SAFETY: the name is a C string.
        let has_column =
            |table, it: &pg_sys::ColumnDef| unsafe { pg_sys::get_attnum(table, it.colname) != 0 };
        // PostgreSQL drops columns before it adds any.
        let dropped = of_kind(tree, AlterTableType::AT_DropColumn);
        let is_dropped = |column: &pg_sys::ColumnDef| {
            dropped.iter().any(|it| word(it.name) == word(column.colname))
        };
        let new_columns: Vec<_> =
            added_columns(tree).filter(|it| !has_column(target, it) || is_dropped(it)).collect();
        let keeps_defaults = new_columns.iter().any(|it| {
            is_type || family.iter().any(|&table| table != target && has_column(table, it))
        });
        let mut tables = catalog::replicated(family.iter().copied());
        tables.retain(|table| table.is(pg_sys::RELKIND_RELATION));
        let validates = has(tree, AlterTableType::AT_ValidateConstraint);
        let pending_constraints = if validates { Pending::on(&family) } else { Pending::default() };
        let holds_names = has(tree, AlterTableType::AT_AlterColumnType) && holds_names(&family);
        Some(Self {
            family,
            tables,
            holds_names,
            keeps_defaults,
            new_columns: new_columns.iter().map(|it| word(it.colname).into()).collect(),
            pending_constraints,
        })
    }

    /// The table and those that inherit from it, if the statement has computed values for their
    /// rows that do not travel as a column's default.
    pub fn computed_tables(&self) -> Vec<Oid> {
        let file = |table: &Class| Class::of(table.0.oid).map(|now| now.0.relfilenode);
        let is_rewritten = self.tables.iter().any(|table| file(table) != Some(table.0.relfilenode));
        let tables = self.tables.iter().filter(|_| is_rewritten || self.keeps_defaults);
        tables.map(|it| it.0.oid).collect()
    }

    /// Records the defaults that must not be evaluated again. Returns the tables that appliers
    /// must empty first, so that there is nothing to evaluate, and then fill with our rows.
    pub fn values_to_ship(
        self,
        tree: Tree,
        effects: &Effects,
        statement: &mut Statement,
    ) -> Vec<Class> {
        use AlterTableType::*;
        let numbers_rows = added_columns(tree).any(|it| declares(it, ConstrType::CONSTR_IDENTITY));
        let converts_names =
            has(tree, AT_AlterColumnType) && (self.holds_names || holds_names(&self.family));
        let is_local =
            effects.impure || numbers_rows || converts_names || reads_local_numbers(tree);
        let is_computed = !self.computed_tables().is_empty();
        let Some(sample) = self.tables.first() else { return Vec::new() };
        // A rewrite leaves no value behind but in the rows.
        if !self.keeps_defaults && (is_local || !is_computed) {
            let new = added_columns(tree)
                .filter(|it| self.new_columns.contains(&word(it.colname).into()));
            statement.fills = new.filter_map(|column| fill(sample.0.oid, column)).collect();
        }

        let validates_new = has(tree, AT_ValidateConstraint) && has(tree, AT_AddConstraint);
        let evaluates_rows = is_computed || rebuilds_column(tree) || validates_new;
        if !(is_local && evaluates_rows) {
            return Vec::new();
        }
        let mut tables = self.family;
        if rebuilds_column(tree) {
            // Their foreign keys are checked again, and would not hold against an empty table.
            let locked = catalog::locked_against_writers();
            tables.extend(targets::referencing(&tables).iter().filter(|it| locked.contains(it)));
        }
        crate::schema::claims::fences::ahead_of_lock(tables.iter().copied());
        let tables = catalog::replicated(tables);
        tables.iter().for_each(|table| drop(catalog::open(table.0.oid, pg_sys::ShareLock)));
        tables
    }
}

fn holds_names(tables: &[Oid]) -> bool {
    let sql = c"SELECT atttypid FROM pg_attribute WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped";
    let types = catalog::query_oids(sql, tables);
    types.into_iter().any(|it| Type::of(it).variance() == Variance::HashesAndOrder)
}

/// What a new column's default gave the existing rows; null if the rows themselves travel.
fn fill(table: Oid, column: &pg_sys::ColumnDef) -> Option<(String, Option<String>)> {
    if declares(column, ConstrType::CONSTR_IDENTITY)
        || declares(column, ConstrType::CONSTR_GENERATED)
    {
        return None;
    }
    // SAFETY: the column was just added, and its value is of its own type.
    unsafe {
        let number = pg_sys::get_attnum(table, column.colname);
        let kind = pg_sys::get_atttype(table, number);
        if !declares(column, ConstrType::CONSTR_DEFAULT) && pg_sys::get_typdefault(kind).is_null() {
            return None;
        }
        let is_literal = |it: &pg_sys::Constraint| {
            it.contype == ConstrType::CONSTR_DEFAULT
                && Tree(it.raw_expr).get::<pg_sys::A_Const>().is_some()
        };
        // Only a superuser can define a cast between built-in types.
        if is_founding(kind) && all(column.constraints).any(is_literal) {
            return None;
        }
        let (relation, mut is_null) = (catalog::open(table, pg_sys::NoLock), false);
        let value = pg_sys::getmissingattr(relation.rd_att, number.into(), &mut is_null);
        let text = (!is_null).then(|| {
            let mut output = Oid::INVALID;
            pg_sys::getTypeOutputInfo(kind, &mut output, &mut false);
            catalog::with_settings(&EXACT_TEXT, || {
                word(pg_sys::OidOutputFunctionCall(output, value)).into()
            })
        });
        Some((word(column.colname).into(), text))
    }
}

/// `USING ctid` and `DEFAULT 't'::regclass` call no function, yet differ between members.
fn reads_local_numbers(tree: Tree) -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn visit(node: *mut pg_sys::Node, context: *mut c_void) -> bool {
        const SYSTEM_COLUMNS: [&str; 6] = ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"];
        if let Some(column) = Tree(node).get::<pg_sys::ColumnRef>() {
            return each(column.fields)
                .filter_map(Tree::string)
                .any(|it| SYSTEM_COLUMNS.contains(&it));
        }
        if let Some(name) = Tree(node).get::<pg_sys::TypeName>() {
            return each(name.names).filter_map(Tree::string).any(|it| it.starts_with("reg"));
        }
        // SAFETY: the node is part of a raw expression.
        unsafe { pg_sys::raw_expression_tree_walker(node, Some(visit), context) }
    }
    let rebuilds = compat::COLUMN_REBUILDS.iter().flat_map(|&kind| of_kind(tree, kind));
    let mut expressions = rebuilds
        .map(|it| Tree(it.def).get().map_or(it.def, |it: &pg_sys::ColumnDef| it.raw_default));
    // SAFETY: each is null, the expression of a `USING`, or that of a `SET EXPRESSION`.
    let converts = expressions.any(|it| unsafe { walk(visit, it) });
    let added = added_columns(tree).flat_map(|it| all::<pg_sys::Constraint>(it.constraints));
    let mut values = added.filter(|it| it.contype != ConstrType::CONSTR_CHECK);
    // SAFETY: `raw_expr` holds the default or the generating expression, if any.
    converts || values.any(|it| unsafe { walk(visit, it.raw_expr) })
}

/// Prepares a statement for an applier: new constraints are not validated again, and defaults
/// give way to the values they gave. Returns a statement that then puts the defaults back.
pub fn spare_evaluation(
    tree: Tree,
    fills: &[(String, Option<String>)],
    format: u32,
) -> Option<Tree> {
    // From 18 on, a `NOT NULL` that skips its validation would count as not valid.
    let trust = |constraint: Tree| {
        constraint.edit::<pg_sys::Constraint>(|it| {
            it.skip_validation |= it.contype != ConstrType::CONSTR_NOTNULL
        })
    };
    of_kind(tree, AlterTableType::AT_AddConstraint).iter().for_each(|it| trust(Tree(it.def)));
    added_columns(tree).flat_map(|column| each(column.constraints)).for_each(trust);

    let mut restorations = null();
    let definitions: Vec<_> = match format {
        // Those builds also put back the default of a clause that was skipped, and members must agree.
        ..=7 => of_kind(tree, AlterTableType::AT_AddColumn).iter().map(|it| Tree(it.def)).collect(),
        8.. => column_definitions(tree).collect(),
    };
    for definition in definitions {
        definition.edit::<pg_sys::ColumnDef>(|column| {
            let name = word(column.colname);
            let Some((_, value)) = fills.iter().find(|(filled, _)| filled == name) else { return };
            let default = swap_default(column, value.as_deref());
            if of_kind(tree, AlterTableType::AT_ColumnDefault)
                .iter()
                .all(|it| word(it.name) != name)
            {
                let restore = tree::make::<pg_sys::AlterTableCmd>(|it| {
                    (it.subtype, it.name) = (AlterTableType::AT_ColumnDefault, column.colname);
                    it.def = default.0;
                });
                restorations = tree::append(restorations, restore);
            }
        });
    }
    let alter = tree.get::<pg_sys::AlterTableStmt>().filter(|_| !restorations.is_null())?;
    Some(tree::make(|it| *it = pg_sys::AlterTableStmt { cmds: restorations, ..*alter }).copy())
}

/// Makes `value` the column's default, and returns the one it had.
fn swap_default(column: &mut pg_sys::ColumnDef, value: Option<&str>) -> Tree {
    let literal = tree::literal(value);
    if !declares(column, ConstrType::CONSTR_DEFAULT) {
        let default =
            tree::make::<pg_sys::Constraint>(|it| it.contype = ConstrType::CONSTR_DEFAULT);
        column.constraints = tree::append(column.constraints, default);
    }
    let mut former = null();
    for constraint in each(column.constraints) {
        constraint.edit::<pg_sys::Constraint>(|it| {
            if it.contype == ConstrType::CONSTR_DEFAULT {
                former = std::mem::replace(&mut it.raw_expr, literal.0);
            }
        });
    }
    Tree(former)
}
