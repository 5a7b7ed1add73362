//! What a statement names, and which tables it is about to lock.

use std::cmp::Reverse;

use pgrx::pg_sys::{self, AlterTableType, NodeTag, ObjectAddress, ObjectType, Oid};

use super::temporary::Persistence;
use crate::pg::catalog::{self, Class, family, null, resolve};
use crate::pg::compat;
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, all, each, word};
use crate::schema::subcommands;

/// The existing objects that a statement acts on.
#[derive(Default)]
pub struct Targets {
    pub relations: Vec<Oid>,
    others: Vec<ObjectAddress>,
}

/// A lock against writers that a statement will probably take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ExpectedLock {
    pub table: Oid,
    pub mode: u32,
    /// The statement names this table or an ancestor, as opposed to reaching it by a dependency.
    pub is_named: bool,
}

impl Targets {
    pub fn of(tree: Tree) -> Self {
        let mut targets = Self::default();
        targets.relations.extend(named_relations(tree).into_iter().filter_map(resolve));
        if let Some(drop) = tree.get::<pg_sys::DropStmt>() {
            each(drop.objects).for_each(|object| targets.add(drop.removeType, object));
        } else if let Some(comment) = tree.get::<pg_sys::CommentStmt>() {
            targets.add(comment.objtype, Tree(comment.object));
        } else if let Some(domain) = tree.get::<pg_sys::AlterDomainStmt>() {
            targets.add(ObjectType::OBJECT_DOMAIN, Tree::of(domain.typeName));
        } else if let Some(grant) = tree.get::<pg_sys::GrantStmt>() {
            let inner = [NodeTag::T_ObjectWithArgs, NodeTag::T_List];
            let objects = each(grant.objects).filter(|object| inner.contains(&object.tag()));
            objects.for_each(|object| targets.add(grant.objtype, object));
        } else if let Some(rename) = tree.get::<pg_sys::RenameStmt>()
            && rename.renameType == ObjectType::OBJECT_TRIGGER
        {
            targets.protect_trigger(word(rename.subname));
        } else if let Some(depends) = tree.get::<pg_sys::AlterObjectDependsStmt>()
            && depends.objectType == ObjectType::OBJECT_TRIGGER
        {
            targets.protect_trigger(last_name(Tree(depends.object)));
        }
        targets
    }

    fn add(&mut self, kind: ObjectType::Type, mut object: Tree) {
        use ObjectType::*;
        // SAFETY: `object` has the form that the grammar gives to `kind`.
        unsafe {
            match kind {
                OBJECT_TABLE | OBJECT_INDEX | OBJECT_VIEW | OBJECT_MATVIEW | OBJECT_SEQUENCE => {
                    let name = pg_sys::makeRangeVarFromNameList(object.0.cast());
                    return self.relations.extend(resolve(Tree::of(name)));
                }
                OBJECT_COLUMN | OBJECT_TRIGGER | OBJECT_RULE | OBJECT_POLICY
                | OBJECT_TABCONSTRAINT => {
                    let names = pg_sys::list_copy(object.0.cast());
                    let table = pg_sys::list_truncate(names, (*names).length - 1);
                    if !table.is_null() {
                        self.add(OBJECT_TABLE, Tree::of(table));
                    }
                    if kind == OBJECT_TRIGGER {
                        self.protect_trigger(last_name(object));
                    }
                    return;
                }
                OBJECT_TYPE | OBJECT_DOMAIN if object.tag() == NodeTag::T_List => {
                    object = Tree::of(pg_sys::makeTypeNameFromNameList(object.0.cast()));
                }
                _ => {}
            }
            let lock = pg_sys::AccessShareLock as _;
            let address = pg_sys::get_object_address(kind, object.0, &mut null(), lock, true);
            if address.objectId != Oid::INVALID {
                self.others.push(address);
            }
        }
    }

    /// Internal triggers capture rows, or have names that differ between members.
    pub fn protect_trigger(&self, name: &str) {
        let internal = c"SELECT tgname FROM pg_trigger WHERE tgrelid = ANY ($1) AND tgisinternal";
        if catalog::query(internal, &self.relations).iter().any(|trigger| trigger == name) {
            refuse(
                format!("cannot change internal trigger \"{name}\""),
                "Replication and foreign keys depend on internal triggers.",
            );
        }
    }

    pub fn places(&self) -> Persistence {
        let mut places = Persistence::default();
        for &relation in &self.relations {
            places.add(Persistence::of(pg_sys::RelationRelationId, relation));
        }
        for object in &self.others {
            places.add(Persistence::of(object.classId, object.objectId));
        }
        places
    }

    /// The target tables, with all that inherit from them.
    pub fn families(&self) -> Vec<Oid> {
        self.relations.iter().flat_map(|&relation| family(catalog::table_of(relation))).collect()
    }

    /// The locks against writers that the statement will probably take. Too few may cost it a
    /// conflict, and too many stop other tables' writers while it runs. Neither bears on correctness:
    /// its claims come from the locks that it really took.
    pub fn expected_locks(&self, tree: Tree) -> Vec<ExpectedLock> {
        use pg_sys::{AccessExclusiveLock, ShareRowExclusiveLock};
        if self.places().temporary || creates_temporary(tree) {
            return Vec::new();
        }
        let mut expected = Vec::new();
        let mut expect = |tables: Vec<Oid>, mode| {
            let tables = tables.into_iter().flat_map(family);
            expected.extend(tables.map(|table| ExpectedLock { table, mode, is_named: false }));
        };
        let (mut gains_or_loses_partition, mut named) = (Vec::new(), Vec::new());
        if let Some(partition) = crate::schema::subcommands::finalized_by(tree) {
            expect(vec![partition], AccessExclusiveLock);
            expect(linked_to(&family(partition)), ShareRowExclusiveLock);
        } else if let Some(alter) = tree.get::<pg_sys::AlterTableStmt>() {
            for command in all::<pg_sys::AlterTableCmd>(alter.cmds) {
                expect(referred_to(Tree(command.def)), ShareRowExclusiveLock);
                expect(self.losing_foreign_keys(command), AccessExclusiveLock);
                if let Some(it) = Tree(command.def).get::<pg_sys::PartitionCmd>() {
                    named.extend(resolve(Tree::of(it.name)).into_iter().flat_map(family));
                    gains_or_loses_partition.extend(&self.relations);
                }
            }
        } else if let Some(create) = tree.get::<pg_sys::CreateStmt>() {
            if create.if_not_exists && resolve(Tree::of(create.relation)).is_some() {
                return Vec::new();
            }
            expect(each(create.tableElts).flat_map(referred_to).collect(), ShareRowExclusiveLock);
            if !create.partbound.is_null() {
                gains_or_loses_partition.extend(each(create.inhRelations).filter_map(resolve));
            }
        } else if let Some(truncate) = tree.get::<pg_sys::TruncateStmt>() {
            if truncate.behavior == pg_sys::DropBehavior::DROP_CASCADE {
                expect(referencing(&self.families()), AccessExclusiveLock);
            }
        } else if tree.tag() == NodeTag::T_DropStmt {
            expect(self.dependents(tree), AccessExclusiveLock);
        } else if tree.tag() == NodeTag::T_AlterDomainStmt {
            expect(self.dependents(tree), pg_sys::ShareLock);
        }
        if let parents @ [_, ..] = &*gains_or_loses_partition {
            expect(default_partitions(parents), AccessExclusiveLock);
            expect(linked_to(parents), ShareRowExclusiveLock);
            if subcommands::of_kind(tree, AlterTableType::AT_AttachPartition).is_empty() {
                named.extend(parents);
            }
            let mode = AccessExclusiveLock;
            expected.extend(named.into_iter().map(|table| ExpectedLock {
                table,
                mode,
                is_named: true,
            }));
        } else if let Some(mode) = self.lock_on_targets(tree) {
            let tables = self.locked_targets(tree).into_iter();
            expected.extend(tables.map(|table| ExpectedLock { table, mode, is_named: true }));
        }
        // A sequence is fenced only once it is locked. A writer that we wait for may need to draw.
        expected
            .retain(|it| Class::of(it.table).is_some_and(|it| !it.is(pg_sys::RELKIND_SEQUENCE)));
        expected.sort_unstable_by_key(|it| (it.table.to_u32(), !it.is_named, Reverse(it.mode)));
        expected.dedup_by_key(|it| it.table);
        expected
    }

    /// The mode in which the statement locks the tables that it names, if that keeps writers out.
    fn lock_on_targets(&self, tree: Tree) -> Option<u32> {
        use NodeTag::*;
        let names_index = self.relations.iter().any(|&it| catalog::table_of(it) != it);
        let mode = match tree.tag() {
            T_GrantStmt | T_CommentStmt | T_CreateStatsStmt => return None,
            T_RenameStmt if names_index => return None,
            T_IndexStmt => pg_sys::ShareLock,
            T_CreateTrigStmt => pg_sys::ShareRowExclusiveLock,
            T_LockStmt => tree.get::<pg_sys::LockStmt>()?.mode as u32,
            // SAFETY: these are the statement's own commands.
            T_AlterTableStmt => unsafe {
                pg_sys::AlterTableGetLockLevel(tree.get::<pg_sys::AlterTableStmt>()?.cmds) as u32
            },
            _ => pg_sys::AccessExclusiveLock,
        };
        (mode >= pg_sys::ShareLock).then_some(mode)
    }

    /// The target tables, with their descendants if the statement recurses to those, and the parent of a
    /// partition that it drops. Parents and views come first.
    pub fn locked_targets(&self, tree: Tree) -> Vec<Oid> {
        use NodeTag::*;
        let stays_at = |table: Oid| match tree.tag() {
            T_AlterObjectSchemaStmt | T_AlterPolicyStmt | T_CreatePolicyStmt | T_RuleStmt => true,
            T_RenameStmt => tree.get::<pg_sys::RenameStmt>().is_some_and(|it| it.subname.is_null()),
            T_IndexStmt | T_CreateTrigStmt => {
                Class::of(table).is_none_or(|it| !it.is(pg_sys::RELKIND_PARTITIONED_TABLE))
            }
            _ => false,
        };
        let is_only = |name: &Tree| name.get::<pg_sys::RangeVar>().is_some_and(|it| !it.inh);
        let only: Vec<Oid> =
            named_relations(tree).into_iter().filter(is_only).filter_map(resolve).collect();
        let tables = self.relations.iter().map(|&it| catalog::table_of(it));
        let reached = |it| if only.contains(&it) || stays_at(it) { vec![it] } else { family(it) };
        let mut tables: Vec<Oid> = tables.flat_map(reached).collect();
        if tree.tag() == T_DropStmt {
            tables = [self.beside_dropped_partitions(tree), tables].concat();
        }
        if tree.tag() == T_LockStmt {
            tables.extend(behind_views(&tables).into_iter().flat_map(family));
        }
        tables
    }

    /// To drop a partition locks its parent, and then the parent's default partition.
    fn beside_dropped_partitions(&self, tree: Tree) -> Vec<Oid> {
        let kind = tree.get::<pg_sys::DropStmt>().map(|it| it.removeType);
        let is_partition = |&it: &Oid| Class::of(it).is_some_and(|it| it.0.relispartition);
        let partitions: Vec<Oid> = self.relations.iter().copied().filter(is_partition).collect();
        if kind != Some(ObjectType::OBJECT_TABLE) || partitions.is_empty() {
            return Vec::new();
        }
        let sql = c"SELECT DISTINCT inhparent FROM pg_inherits WHERE inhrelid = ANY ($1)";
        let parents = catalog::query_oids(sql, &partitions);
        let defaults = default_partitions(&parents);
        [parents, defaults].concat()
    }

    /// The tables at either end of the foreign keys that a command of `ALTER TABLE` drops or rebuilds.
    fn losing_foreign_keys(&self, command: &pg_sys::AlterTableCmd) -> Vec<Oid> {
        use AlterTableType as Kind;
        let Some(&table) = self.relations.first() else { return Vec::new() };
        // SAFETY: these commands have a name, and neither look-up minds if there is no such thing.
        let (column, constraint) = unsafe {
            match command.subtype {
                kind if kind == Kind::AT_DropColumn || compat::COLUMN_REBUILDS.contains(&kind) => {
                    (pg_sys::get_attnum(table, command.name).max(0), Oid::INVALID)
                }
                Kind::AT_DropConstraint => {
                    (0, crate::pg::compat::constraint_named(table, command.name))
                }
                _ => return Vec::new(),
            }
        };
        let sql = c"
            SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint WHERE contype = 'f' AND (
                conrelid = $1[1] AND ($1[2]::int4 = ANY (conkey) OR oid = $1[3])
                OR confrelid = $1[1] AND ($1[2]::int4 = ANY (confkey) OR conindid =
                    (SELECT conindid FROM pg_constraint WHERE oid = $1[3] AND contype <> 'f')))";
        catalog::query_oids(sql, &[table, Oid::from(column as u32), constraint])
    }

    /// The tables that lose something, or are checked, if the targets go or change.
    fn dependents(&self, tree: Tree) -> Vec<Oid> {
        use ObjectType::*;
        let drop = tree.get::<pg_sys::DropStmt>();
        let of_a_table = [OBJECT_TRIGGER, OBJECT_RULE, OBJECT_POLICY];
        if drop.is_some_and(|drop| of_a_table.contains(&drop.removeType)) {
            return Vec::new();
        }
        tables_depending_on(self.objects())
    }

    /// The targets, each by its catalog and its OID.
    pub fn objects(&self) -> Vec<(Oid, Oid)> {
        let relations = self.relations.iter().map(|&it| (pg_sys::RelationRelationId, it));
        relations.chain(self.others.iter().map(|it| (it.classId, it.objectId))).collect()
    }
}

/// The relations that depend on any of `objects`, however indirectly, or have a part that does.
/// Each object is given by its catalog and its OID.
pub fn tables_depending_on(objects: impl IntoIterator<Item = (Oid, Oid)>) -> Vec<Oid> {
    // `pg_depend` has a composite type's fields depend on the type, and an operator family's members
    // on the family. A change passes the other way too.
    let sql = c"
        WITH RECURSIVE reached(classid, objid) AS (
            SELECT $1[i], $1[i + 1] FROM generate_series(1, cardinality($1), 2) i
            UNION
            SELECT next.* FROM reached r, LATERAL (
                SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (r.classid, r.objid)
                UNION ALL SELECT 'pg_type'::regclass::oid, reltype FROM pg_class
                    WHERE (tableoid, oid) = (r.classid, r.objid) AND relkind = 'c'
                UNION ALL SELECT 'pg_opfamily'::regclass::oid, amopfamily FROM pg_amop
                    WHERE (tableoid, oid) = (r.classid, r.objid)
                UNION ALL SELECT 'pg_opfamily'::regclass::oid, amprocfamily FROM pg_amproc
                    WHERE (tableoid, oid) = (r.classid, r.objid)) next)
        SELECT DISTINCT relation FROM reached, LATERAL (
            SELECT objid WHERE classid = 'pg_class'::regclass
            UNION ALL SELECT indrelid FROM pg_index WHERE indexrelid = objid
            UNION ALL SELECT tgrelid FROM pg_trigger WHERE (tableoid, oid) = (classid, objid)
            UNION ALL SELECT conrelid FROM pg_constraint WHERE (tableoid, oid) = (classid, objid)
            UNION ALL SELECT adrelid FROM pg_attrdef WHERE (tableoid, oid) = (classid, objid)
        ) owners(relation) WHERE relation <> 0";
    let pairs: Vec<Oid> = objects.into_iter().flat_map(<[Oid; 2]>::from).collect();
    catalog::query_oids(sql, &pairs)
}

fn last_name<'a>(names: Tree) -> &'a str {
    each(names.0.cast()).last().and_then(Tree::string).unwrap_or_default()
}

/// Whether the statement says that the table it creates is temporary.
pub fn creates_temporary(tree: Tree) -> bool {
    // SAFETY: a `CreateTableAsStmt` always has a target.
    let filled = tree.get::<pg_sys::CreateTableAsStmt>().map(|it| unsafe { (*it.into).rel });
    let name = tree.get::<pg_sys::CreateStmt>().map(|it| it.relation).or(filled);
    let name = name.and_then(|name| Tree::of(name).get::<pg_sys::RangeVar>());
    name.is_some_and(|name| name.relpersistence as u8 == pg_sys::RELPERSISTENCE_TEMP)
}

/// The name of the table or view that a `CREATE ... AS` fills, as SQL would spell it.
pub fn filled_by(tree: Tree) -> Option<String> {
    // SAFETY: a `CreateTableAsStmt` always has a target, and its names are C strings.
    tree.get::<pg_sys::CreateTableAsStmt>().map(|it| unsafe {
        let name = &*(*it.into).rel;
        word(pg_sys::quote_qualified_identifier(name.schemaname, name.relname)).to_owned()
    })
}

fn named_relations(tree: Tree) -> Vec<Tree> {
    macro_rules! fields {
        ($($node:ident.$field:ident),*; $($list_node:ident.$list:ident),*) => {
            $(if let Some(it) = tree.get::<pg_sys::$node>() { return vec![Tree::of(it.$field)]; })*
            $(if let Some(it) = tree.get::<pg_sys::$list_node>() { return each(it.$list).collect(); })*
        };
    }
    fields!(
        AlterTableStmt.relation, IndexStmt.relation, CreateTrigStmt.relation, RuleStmt.relation,
        CreatePolicyStmt.table, AlterPolicyStmt.table, ClusterStmt.relation, AlterSeqStmt.sequence,
        RenameStmt.relation, AlterObjectSchemaStmt.relation, AlterObjectDependsStmt.relation,
        ReindexStmt.relation, RefreshMatViewStmt.relation;
        CreateStatsStmt.relations, TruncateStmt.relations, LockStmt.relations, GrantStmt.objects
    );
    Vec::new()
}

/// The tables that a new column or constraint refers to.
fn referred_to(part: Tree) -> Vec<Oid> {
    if let Some(column) = part.get::<pg_sys::ColumnDef>() {
        return each(column.constraints).flat_map(referred_to).collect();
    }
    part.get::<pg_sys::Constraint>()
        .and_then(|it| resolve(Tree::of(it.pktable)))
        .into_iter()
        .collect()
}

fn default_partitions(parents: &[Oid]) -> Vec<Oid> {
    let sql = c"
        SELECT partdefid FROM pg_partitioned_table WHERE partrelid = ANY ($1) AND partdefid <> 0";
    catalog::query_oids(sql, parents)
}

/// The tables that have a foreign key to or from one of these.
fn linked_to(tables: &[Oid]) -> Vec<Oid> {
    let sql = c"SELECT confrelid FROM pg_constraint WHERE conrelid = ANY ($1) AND contype = 'f'";
    [catalog::query_oids(sql, tables), referencing(tables)].concat()
}

/// The tables with a foreign key to one of these.
pub fn referencing(tables: &[Oid]) -> Vec<Oid> {
    catalog::query_oids(c"SELECT conrelid FROM pg_constraint WHERE confrelid = ANY ($1)", tables)
}

/// Whether a column somewhere holds rows of one of these tables or composite types.
pub fn row_type_is_used(relations: &[Oid]) -> bool {
    let types: Vec<Oid> =
        relations.iter().filter_map(|&it| Class::of(it)).map(|it| it.0.reltype).collect();
    let sql = c"
        SELECT t.oid FROM pg_type t JOIN pg_depend d
        ON d.refclassid = t.tableoid AND d.refobjid IN (t.oid, t.typarray)
        WHERE t.oid = ANY ($1) AND deptype = 'n'
          AND classid IN ('pg_class'::regclass, 'pg_type'::regclass)";
    !catalog::query(sql, &types).is_empty()
}

/// The tables and views that any views among these name, at any depth.
fn behind_views(relations: &[Oid]) -> Vec<Oid> {
    if !relations.iter().any(|&it| Class::of(it).is_some_and(|it| it.is(pg_sys::RELKIND_VIEW))) {
        return Vec::new();
    }
    let sql = c"
        WITH RECURSIVE reached (relation) AS (
            SELECT unnest($1) UNION
            SELECT used.oid FROM reached, pg_class named, pg_rewrite, pg_depend, pg_class used
             WHERE named.oid = relation AND named.relkind = 'v' AND ev_class = relation AND ev_type = '1'
               AND classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
               AND refclassid = 'pg_class'::regclass AND used.oid = refobjid
               AND used.relkind IN ('r', 'p', 'v'))
        SELECT relation FROM reached WHERE relation <> ALL ($1)";
    catalog::query_oids(sql, relations)
}
