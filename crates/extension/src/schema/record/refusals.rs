//! Definitions that every member could repeat, but that would not mean the same on each.

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, NodeTag, ObjectType, Oid};

use super::roles;
use crate::data::values::{Type, Variance, exposes_oids, is_founding};
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::tree::{Tree, c_text, each, tokens, word};
use crate::schema::replay::settings;

/// The names of internal triggers go on with an OID, so which are taken differs between members.
const INTERNAL_TRIGGERS: [&str; 2] = ["interlock_capture_", "RI_ConstraintTrigger_"];

pub fn check_statement(tree: Tree) {
    let renamed = tree.get::<pg_sys::RenameStmt>();
    let renamed = renamed.filter(|it| it.renameType == ObjectType::OBJECT_TRIGGER);
    let created = tree.get::<pg_sys::CreateTrigStmt>().map(|it| it.trigname);
    let commented = tree.get::<pg_sys::CommentStmt>();
    let commented = commented.filter(|it| it.objtype == ObjectType::OBJECT_TRIGGER);
    let commented = commented.and_then(|it| each(it.object.cast()).last()?.string());
    if let Some(name) = created.or(renamed.map(|it| it.newname)).map(|it| word(it)).or(commented)
        && INTERNAL_TRIGGERS.iter().any(|prefix| name.starts_with(prefix))
    {
        refuse(
            format!("cannot name a trigger \"{name}\""),
            "Such names are for internal triggers.",
        );
    }
    let is_locking = |it: &&pg_sys::VariableSetStmt| {
        it.kind != pg_sys::VariableSetKind::VAR_RESET
            && word(it.name).eq_ignore_ascii_case("interlock.locking")
    };
    if tree.tag() != NodeTag::T_AlterDatabaseSetStmt
        && settings::stored_by(tree).iter().any(is_locking)
    {
        refuse(
            "cannot set interlock.locking for only some sessions",
            "Use ALTER DATABASE ... SET interlock.locking.",
        );
    }
    let preloads = |it: &&pg_sys::VariableSetStmt| {
        it.kind != pg_sys::VariableSetKind::VAR_RESET
            && word(it.name).to_lowercase().ends_with("_preload_libraries")
    };
    let is_for_all = tree.tag() == NodeTag::T_AlterDatabaseSetStmt
        || tree
            .get::<pg_sys::AlterRoleSetStmt>()
            .is_some_and(|it| it.role.is_null() || roles::is_system(it.role));
    if is_for_all && settings::stored_by(tree).iter().any(preloads) {
        refuse(
            "cannot have the database preload a library",
            "If a member lacked it, nobody could connect to undo that. Use postgres.settings.",
        );
    }
}

/// Tells whether a relation is PostgreSQL's or Interlock's own. Those that an upgrade adds have ordinary OIDs.
pub fn is_system() -> impl Fn(Oid) -> bool {
    let find =
        |table: &str| catalog::find(&Name { schema: "interlock".into(), relation: table.into() });
    let added = ["locales", "dropped", "feed", "slots"].map(find);
    // SAFETY: any OID and any name may be looked up.
    let is_of_extension = |relation| unsafe {
        let ours = pg_sys::get_extension_oid(c"interlock".as_ptr(), true);
        ours != Oid::INVALID
            && ours == pg_sys::getExtensionOfObject(pg_sys::RelationRelationId, relation)
    };
    // One that is not found may just have been renamed.
    move |it| {
        is_founding(it) || added.contains(&Some(it)) || added.contains(&None) && is_of_extension(it)
    }
}

/// Every member relies on the names and the columns of Interlock's own tables.
pub fn check_system_tables(tree: Tree) {
    let hint = "The members could no longer use it.";
    let renamed = tree.get::<pg_sys::RenameStmt>();
    let renamed = renamed.filter(|it| it.renameType == ObjectType::OBJECT_SCHEMA);
    if renamed.is_some_and(|it| word(it.subname) == "interlock") {
        refuse("cannot rename system schema \"interlock\"", hint);
    }
    let is_system = is_system();
    // SAFETY: it only compares the number.
    let is_ours = |&it: &Oid| is_system(it) && unsafe { !pg_sys::IsCatalogRelationOid(it) };
    let locked = catalog::locked_at_least(pg_sys::AccessExclusiveLock).into_iter().filter(is_ours);
    if let Some(table) = locked.filter_map(Class::of).find(|it| it.is(pg_sys::RELKIND_RELATION)) {
        refuse(format!("cannot alter system table \"{}\"", table.name().relation), hint);
    }
}

/// Rows travel to the partition that their origin chose, where other members would not look.
pub fn check_partition_keys(created: &[Oid]) {
    let is_partitioned = |it: &Class| it.is(pg_sys::RELKIND_PARTITIONED_TABLE);
    for table in created.iter().copied().filter_map(Class::of).filter(is_partitioned) {
        let relation = catalog::open(table.0.oid, pg_sys::NoLock);
        let key = crate::pg::compat::partition_key(&relation);

        let tolerated = if key.is_by_hash { Variance::Nothing } else { Variance::Hashes };
        if key.types.iter().any(|&it| Type::of(it).variance() > tolerated) {
            refuse(
                "cannot partition by the hash of an enum, or by a reg* type",
                "They are OIDs underneath, which differ between members. Use a list of labels, or text.",
            );
        }
    }
}

/// Members would put a row in different partitions, or disagree on which rows clash.
pub fn check_exposed_oids(created: &[Oid]) {
    let sql = c"
        SELECT tree FROM (
            SELECT partrelid, partexprs::text FROM pg_partitioned_table
            UNION ALL SELECT indexrelid, unnest(ARRAY[indexprs::text, indpred::text])
            FROM pg_index WHERE indisunique OR indisexclusion) _(relation, tree)
        WHERE relation = ANY ($1) AND tree IS NOT NULL";
    // SAFETY: these columns hold serialized expressions.
    let exposes =
        |tree: &String| unsafe { exposes_oids(pg_sys::stringToNode(c_text(tree)).cast()) };
    if !created.is_empty() && catalog::query(sql, created).iter().any(exposes) {
        refuse(
            "cannot partition or constrain a table by an expression that exposes an OID",
            "OIDs differ between members. Use the reg* value or the enum as it is.",
        );
    }
}

/// No limit on a row keeps these keys within a page, since they grow with the rows they stand for.
pub fn check_operator_classes(created: &[Oid]) {
    let sql = c"
        SELECT opcname FROM pg_index
        JOIN pg_attribute ON attrelid = indexrelid
        JOIN pg_opclass c ON c.oid = indclass[attnum - 1]
        JOIN pg_am m ON m.oid = opcmethod
        WHERE indexrelid = ANY ($1) AND amname IN ('brin', 'gist')
          AND (opcname IN ('numeric_minmax_multi_ops', 'gist__int_ops')
               OR indnkeyatts > 1 AND (attoptions IS NOT NULL OR opcname ~ '_(bloom|minmax_multi)_')
               OR opcname = 'gist_ltree_ops' AND attoptions IS NOT NULL)";
    if !created.is_empty()
        && let Some(class) = catalog::query(sql, created).pop()
    {
        refuse(
            format!("cannot replicate this index with operator class {class}"),
            "Its keys could outgrow a page on one member. Index the column by itself and without \
             options, or use another operator class.",
        );
    }
}

/// GiST calls a range's `subtype_diff` on keys that differ between members, and in an applier.
pub fn check_range(tree: Tree) {
    let sql = c"SELECT proname FROM pg_range r JOIN pg_proc p ON p.oid = rngsubdiff
                JOIN pg_language l ON l.oid = prolang
                WHERE least(age(r.xmin), age(p.xmin)) <= 0 AND lanname NOT IN ('internal', 'c')";
    let replaces = tree.get::<pg_sys::CreateFunctionStmt>().is_some_and(|it| it.replace);
    if (replaces || tree.tag() == NodeTag::T_CreateRangeStmt)
        && let Some(function) = catalog::query(sql, &[]).pop()
    {
        refuse(
            format!("cannot replicate a range type whose subtype_diff is function {function}"),
            "Use a function that is built in or written in C, or leave it out.",
        );
    }
}

/// `'16400'::regclass` is another object on each member, or none. The statement has run, so such a
/// constant is now in the catalogs, where only its number tells it from one that was named.
pub fn check_numbered_objects(text: &str) {
    // From 16 on, digits that begin with a zero are read as octal.
    let readings = |it: String| {
        [10, 8].map(|radix| {
            u32::from_str_radix(&it, radix).ok().filter(|_| radix == 10 || it.starts_with('0'))
        })
    };
    let numbers = tokens(text).into_iter().flat_map(readings).flatten().map(Oid::from);
    let numbers: Vec<Oid> = numbers.filter(|&it| !is_founding(it)).collect();
    // A stored constant lists its bytes, the lowest first, as C's `char` prints them.
    let sql = c"
        SELECT number FROM (
            SELECT xmin, adbin::text FROM pg_attrdef
            UNION ALL SELECT xmin, conbin::text FROM pg_constraint
            UNION ALL SELECT xmin, concat(indexprs, indpred) FROM pg_index
            UNION ALL SELECT xmin, partexprs::text FROM pg_partitioned_table
            UNION ALL SELECT xmin, concat(polqual, polwithcheck) FROM pg_policy
            UNION ALL SELECT xmin, concat(proargdefaults, prosqlbody) FROM pg_proc
            UNION ALL SELECT xmin, concat(ev_qual, ev_action) FROM pg_rewrite
            UNION ALL SELECT xmin, stxexprs::text FROM pg_statistic_ext
            UNION ALL SELECT xmin, tgqual::text FROM pg_trigger
            UNION ALL SELECT xmin, typdefaultbin::text FROM pg_type) stored(writer, tree),
        regexp_matches(tree, 'CONST :consttype ([0-9]+) [^{}]*:constvalue 4 . ' || repeat('(-?[0-9]+) ', 4), 'g') found,
        LATERAL (SELECT sum((found[i + 2]::int8 & 255) << 8 * i)::int8::oid
                 FROM generate_series(0, 3) i) _(number)
        WHERE age(writer) <= 0 AND number = ANY ($1)
          AND found[1]::oid IN (SELECT oid FROM pg_type WHERE typname ~ '^reg' AND oid < 16384)";
    if !numbers.is_empty()
        && let Some(number) = catalog::query(sql, &numbers).pop()
    {
        refuse(
            format!("cannot replicate a definition that refers to object {number} by its number"),
            "OIDs differ between members. Write the object's name.",
        );
    }
}
