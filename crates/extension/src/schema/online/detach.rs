//! `DETACH PARTITION CONCURRENTLY`: mark the partition, wait for readers, and then `FINALIZE`.
//!
//! Each part may be repeated. So the gateway may run the statement again, and so may the client.

use interlock_changes::footprint::Footprint;
use interlock_changes::schema::{Name, Schema};
use interlock_writeset::{Claim, WriteSet};
use pgrx::PgSqlErrorCode;
use pgrx::pg_sys::{self, AlterTableType, Oid};

use super::steps;
use crate::capture::transaction;
use crate::pg::catalog::{self, Class, resolve};
use crate::pg::error::{fail, refuse};
use crate::pg::tree::{self, Tree, c_text, word};
use crate::pg::utility::Utility;
use crate::pg::{backend, compat, sys};
use crate::schema::claims::{self, fences};
use crate::schema::record::{self, targets};
use crate::schema::replay::redefined;
use crate::schema::subcommands::{self, finalized_by};

/// A partition and its table.
struct Pair {
    parent: Class,
    partition: Class,
}

impl Pair {
    /// What a concurrent detach or a `FINALIZE` names, if that is a permanent table and its partition.
    fn named_by(tree: Tree) -> Option<Self> {
        let detaches = subcommands::of_kind(tree, AlterTableType::AT_DetachPartition);
        let command = detaches.iter().find_map(|it| Tree(it.def).get::<pg_sys::PartitionCmd>());
        let name = command.filter(|it| it.concurrent).map(|it| Tree::of(it.name));
        let partition =
            name.and_then(resolve).or_else(|| finalized_by(tree)).and_then(Class::of)?;
        let parent = resolve(Tree::of(tree.get::<pg_sys::AlterTableStmt>()?.relation))?;
        let sql = c"SELECT inhrelid FROM pg_inherits WHERE (inhparent, inhrelid) = ($1[1], $1[2])";
        let is_child = !catalog::query(sql, &[parent, partition.0.oid]).is_empty();
        let parent = Class::of(parent).filter(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE))?;
        (is_child && !parent.is_temporary()).then_some(Self { parent, partition })
    }

    /// The same, after a wait. Appliers check no rights, so the names must still lead to `parent`,
    /// and the user must still own it.
    fn still_named_by(tree: Tree, parent: Oid) -> Self {
        let is_own = || compat::owns_relation(parent);
        let pair = Self::named_by(tree).filter(|it| it.parent.0.oid == parent && is_own());
        pair.unwrap_or_else(|| claims::lose_to_schema_change())
    }

    fn names(&self) -> [Name; 2] {
        [self.parent.name(), self.partition.name()]
    }

    /// The parent's partition that is marked already, which may be another.
    fn pending(&self) -> Option<Class> {
        let sql = c"SELECT inhrelid FROM pg_inherits WHERE inhparent = $1[1] AND inhdetachpending";
        catalog::query_oids(sql, &[self.parent.0.oid]).pop().and_then(Class::of)
    }
}

/// Whether this is a statement for [`run`]. All other forms are local, or end in an error.
pub fn is_concurrent(tree: Tree) -> bool {
    Pair::named_by(tree).is_some()
}

pub fn run(utility: &Utility) {
    let tree = Tree(utility.node());
    // SAFETY: these only raise an error or return. The last checks that the user owns the table.
    let parent = unsafe {
        pg_sys::PreventCommandIfReadOnly(c"ALTER TABLE".as_ptr());
        let command = c"ALTER TABLE ... DETACH CONCURRENTLY".as_ptr();
        pg_sys::PreventInTransactionBlock(utility.is_top_level(), command);
        pg_sys::AlterTableLookupRelation(tree.0.cast(), pg_sys::AccessShareLock as _)
    };
    if finalized_by(tree).is_none() {
        mark(tree, parent);
    }
    let pair = Pair::still_named_by(tree, parent);
    let (names, snapshot) = (pair.names(), transaction::visible_position());
    let job = Some(transaction::job_spec("ALTER TABLE"));
    let set = WriteSet { snapshot, job, ..WriteSet::default() };
    if !steps::commit(Schema::AwaitReaders(names.to_vec()), set) {
        claims::lose_to_schema_change();
    }
    finalize(utility, &names);
}

/// Hides the partition from new queries on every member, unless that has been done.
fn mark(tree: Tree, parent: Oid) {
    let family = |it: &Pair| catalog::family(it.partition.0.oid);
    let referrers = |it: &Pair| -> Vec<Oid> {
        targets::referencing(&family(it)).into_iter().flat_map(catalog::family).collect()
    };
    fences::ahead_of_lock(referrers(&Pair::still_named_by(tree, parent)));
    let seen = claims::settled_position();
    let pair = Pair::still_named_by(tree, parent);
    match pair.pending() {
        Some(pending) if pending.0.oid == pair.partition.0.oid => return,
        Some(pending) => not_now(format!(
            "partition \"{}\" already pending detach in partitioned table \"{}\"",
            pending.name().relation,
            pair.parent.name()
        )),
        None => check(&pair),
    }
    let subjects = |tables: Vec<Oid>| {
        tables.into_iter().filter_map(Class::of).map(|it| it.name().into()).collect()
    };
    let written = subjects([family(&pair), vec![pair.parent.0.oid]].concat());
    let footprint = Footprint { read: subjects(referrers(&pair)), written, ..Footprint::default() };
    let mut late_claims = footprint.claims(seen);
    let referrers = catalog::replicated(referrers(&pair));
    late_claims.extend(referrers.iter().map(|it| (seen, Claim::exclusive(it.name().key()))));
    let (fence, job) = (transaction::fence(), Some(transaction::job_spec("ALTER TABLE")));
    let set = WriteSet { snapshot: seen, late_claims, fence, job, ..WriteSet::default() };
    let [parent, partition] = pair.names();
    if !steps::commit(Schema::BeginDetach { parent, partition }, set) {
        claims::lose_to_schema_change();
    }
}

fn not_now(message: String) -> ! {
    fail(PgSqlErrorCode::ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}

/// Checks a schema change against the partitions whose detach is pending.
///
/// Such a partition no longer follows the tables above it, and their checks leave its rows out. But
/// its bound is worked out from them when it is finalized, and is then trusted. So that must not change.
pub fn check_above_pending(tree: Tree, targets: &targets::Targets) {
    let is_partitioned =
        |it: &Oid| Class::of(*it).is_some_and(|it| it.is(pg_sys::RELKIND_PARTITIONED_TABLE));
    let (renamed, rebounded, families) = (renamed_in(tree), rebounded_by(tree), targets.families());
    if !renamed.iter().chain(&rebounded).chain(&families).any(is_partitioned) {
        return;
    }
    let sql = c"SELECT unnest(ARRAY[inhparent, inhrelid]) FROM pg_inherits WHERE inhdetachpending";
    for &[parent, partition] in catalog::query_oids(sql, &[]).as_chunks().0 {
        let above: Vec<Oid> = compat::ancestors_of(parent).chain([parent]).collect();
        let is_above = |tables: &[Oid]| tables.iter().any(|it| above.contains(it));
        // SAFETY: the name is the statement's own.
        let has_column =
            |it: &pg_sys::RenameStmt| unsafe { pg_sys::get_attnum(partition, it.subname) != 0 };
        let hint = "Run ALTER TABLE ... DETACH PARTITION ... FINALIZE first.";
        if is_above(&renamed) && tree.get().is_some_and(has_column) {
            refuse(
                "cannot rename a column of a table with a partition whose detach is pending",
                hint,
            );
        }
        if is_above(&rebounded) {
            refuse(
                "cannot narrow the bound of a table with a partition whose detach is pending",
                hint,
            );
        }
        // An older snapshot takes the statement down to the partition, where no replay would follow.
        if families.contains(&parent) && catalog::family(parent).contains(&partition) {
            claims::lose_to_schema_change();
        }
    }
}

/// The tables in which a statement renames a column, which may be through their type.
fn renamed_in(tree: Tree) -> Vec<Oid> {
    use pg_sys::ObjectType::{OBJECT_ATTRIBUTE, OBJECT_COLUMN};
    let rename = tree.get::<pg_sys::RenameStmt>();
    let rename = rename.filter(|it| matches!(it.renameType, OBJECT_ATTRIBUTE | OBJECT_COLUMN));
    let Some(named) = rename.and_then(|it| resolve(Tree::of(it.relation))).and_then(Class::of)
    else {
        return Vec::new();
    };
    if !named.is(pg_sys::RELKIND_COMPOSITE_TYPE) {
        return vec![named.0.oid];
    }
    catalog::query_oids(c"SELECT oid FROM pg_class WHERE reloftype = $1[1]", &[named.0.reltype])
}

/// The tables that a statement gives a narrower bound: one that it attaches, and the default
/// partition beside a new one.
fn rebounded_by(tree: Tree) -> Vec<Oid> {
    let default_of = |table| {
        let key = catalog::row(pg_sys::SysCacheIdentifier::PARTRELID, resolve(table)?);
        key.map(|it: sys::FormData_pg_partitioned_table| it.partdefid)
    };
    if let Some(schema) = tree.get::<pg_sys::CreateSchemaStmt>() {
        return tree::each(schema.schemaElts).flat_map(rebounded_by).collect();
    }
    if let Some(create) = tree.get::<pg_sys::CreateStmt>().filter(|it| !it.partbound.is_null()) {
        return tree::each(create.inhRelations).filter_map(default_of).collect();
    }
    let attaches = subcommands::of_kind(tree, AlterTableType::AT_AttachPartition);
    let attach = attaches.iter().find_map(|it| Tree(it.def).get::<pg_sys::PartitionCmd>());
    let Some((attach, alter)) = attach.zip(tree.get::<pg_sys::AlterTableStmt>()) else {
        return Vec::new();
    };
    resolve(Tree::of(attach.name)).into_iter().chain(default_of(Tree::of(alter.relation))).collect()
}

/// Raises PostgreSQL's errors for a default partition, and for rows that others refer to.
fn check(pair: &Pair) {
    let sql =
        c"SELECT partdefid FROM pg_partitioned_table WHERE partrelid = $1[1] AND partdefid <> 0";
    if !catalog::query(sql, &[pair.parent.0.oid]).is_empty() {
        not_now("cannot detach partitions concurrently when a default partition exists".into());
    }
    let partition = catalog::open(pair.partition.0.oid, pg_sys::AccessShareLock);
    let sql = c"SELECT unnest(ARRAY[oid, conrelid, conindid]) FROM pg_constraint
                WHERE confrelid = $1[1] AND contype = 'f' AND conparentid <> 0";
    for &[constraint, table, index] in catalog::query_oids(sql, &[partition.oid()]).as_chunks().0 {
        let table = catalog::open(table, pg_sys::ShareLock);
        // SAFETY: both tables are open, and the check reads no other field of the trigger.
        unsafe {
            let mut trigger = pg_sys::Trigger {
                tgname: pg_sys::get_constraint_name(constraint),
                tgconstrrelid: partition.oid(),
                tgconstrindid: index,
                tgconstraint: constraint,
                ..Default::default()
            };
            pg_sys::RI_PartitionRemove_Check(&mut trigger, table.as_ptr(), partition.as_ptr());
        }
    }
}

/// Runs `FINALIZE` as an ordinary schema change, which commits with the client's statement.
fn finalize(utility: &Utility, names: &[Name; 2]) {
    // SAFETY: the names are C strings.
    let [parent, partition] = names.each_ref().map(|name| unsafe {
        word(pg_sys::quote_qualified_identifier(c_text(&name.schema), c_text(&name.relation)))
    });
    let source = c_text(&format!("ALTER TABLE {parent} DETACH PARTITION {partition} FINALIZE"));
    let statement = tree::statement_of(tree::parse(source).expect("it is one statement"));
    let planned = tree::make::<pg_sys::PlannedStmt>(|it| {
        (it.commandType, it.utilityStmt) = (pg_sys::CmdType::CMD_UTILITY, statement.0);
    });
    // SAFETY: a transaction is running. After an error, the abort pops the snapshot.
    unsafe { pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot()) };
    record::define(&Utility { planned: planned.0.cast(), source, ..*utility });
    // SAFETY: pushed above.
    unsafe { pg_sys::PopActiveSnapshot() };
}

/// Runs a statement. If it is a `FINALIZE`, it does not wait for older snapshots: its readers have
/// been waited for, and it would now hold up the writers of every table that it has claimed.
/// It also leaves the partition's bound behind as a constraint.
pub fn without_second_wait(tree: Tree, run: impl FnOnce()) {
    let Some(partition) = finalized_by(tree) else { return run() };
    let bound = bound_to_keep(partition);
    // SAFETY: it waits for snapshots no newer than the active one's `xmin`. Lowering that in a
    // copy hides no row, since the transactions in progress are listed as well.
    unsafe {
        pg_sys::PushCopiedSnapshot(pg_sys::GetActiveSnapshot());
        let copy = &mut *pg_sys::GetActiveSnapshot();
        let oldest = pg_sys::GetOldestNonRemovableTransactionId(catalog::null());
        (copy.xmin, copy.suboverflowed) = (oldest.into_inner().wrapping_sub(1).into(), false);
        run();
        pg_sys::PopActiveSnapshot();
    }
    bound.into_iter().for_each(|bound| add_check(partition, bound));
}

/// A partition's bound, as the `CHECK` constraint that PostgreSQL leaves on a table which it has
/// detached concurrently. There is none if another constraint implies it, or if it holds an OID.
fn bound_to_keep(partition: Oid) -> Option<Tree> {
    let parent = catalog::open(compat::pending_detach_from(partition)?, pg_sys::AccessShareLock);
    if compat::partition_key(&parent).is_by_hash {
        return None;
    }
    let partition = catalog::open(partition, pg_sys::AccessShareLock);
    // SAFETY: the partition is open, and its bound is a list of conditions.
    unsafe {
        let bound = compat::detaching_partition_bound(&parent, &partition);
        let bound = pg_sys::eval_const_expressions(catalog::null(), bound.cast()).cast();
        let is_implied = pg_sys::PartConstraintImpliedByRelConstraint(partition.as_ptr(), bound);
        (!is_implied).then(|| {
            let expression = pg_sys::nodeToString(pg_sys::make_ands_explicit(bound).cast());
            tree::make(|it| compat::proven_check(it, expression))
        })
    }
}

/// Adds a constraint that is known to hold. Whoever detaches a partition need not own it.
fn add_check(table: Oid, constraint: Tree) {
    let command = tree::make::<pg_sys::AlterTableCmd>(|it| {
        (it.subtype, it.def) = (AlterTableType::AT_AddConstraint, constraint.0);
    });
    // SAFETY: the table is locked, and of the statement only the commands and `inh` are read.
    unsafe {
        pg_sys::CommandCounterIncrement();
        let class = Class::of(table).expect("it is locked");
        let alter = tree::make::<pg_sys::AlterTableStmt>(|it| {
            it.relation = pg_sys::makeRangeVar(catalog::null(), c_text(&class.name().relation), -1);
            it.cmds = tree::append(catalog::null(), command);
        });
        let (relid, source) = (table, c"".as_ptr());
        let mut context =
            pg_sys::AlterTableUtilityContext { relid, queryString: source, ..Default::default() };
        backend::as_role(class.0.relowner, pg_sys::SECURITY_RESTRICTED_OPERATION, || {
            pg_sys::AlterTable(alter.0.cast(), pg_sys::AccessExclusiveLock as _, &mut context);
        });
    }
}

/// Marks a partition as being detached, on this member.
pub fn apply_mark(parent: &Name, partition: &Name) {
    let parent = catalog::open_named(parent, pg_sys::ShareUpdateExclusiveLock);
    let partition = catalog::open_named(partition, pg_sys::ShareUpdateExclusiveLock);
    redefined::note_detach_begun(partition.oid());
    compat::set_detach_pending(partition.oid());
    for table in catalog::family(partition.oid()).into_iter().chain([parent.oid()]) {
        // SAFETY: no part of a partition can be dropped while the job has reserved it.
        unsafe { pg_sys::CacheInvalidateRelcacheByRelid(table) };
    }
}

/// Waits for the transactions that are using these tables on this member.
pub fn await_readers(tables: &[Name]) {
    let tables = tables.iter().filter_map(catalog::find);
    tables.for_each(|table| steps::await_lockers(table, pg_sys::AccessExclusiveLock));
}
