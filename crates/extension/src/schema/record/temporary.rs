//! Temporary objects exist on one member only. So a statement about them must stay there, a
//! replicated statement must not refer to them, and they must not stand in a replay's way.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog;
use crate::pg::tree::{Tree, all, each, tokens, word};

/// Catalogs of things that belong to a table, and are wherever it is: column defaults, indexes,
/// inheritance, rules, triggers and policies.
const TABLE_PART_CATALOGS: [u32; 6] = [2604, 2610, 2611, 2618, 2620, 3256];

/// These go on with a number that means something else on each member.
const NUMBERED_NAMES: [&str; 3] = ["pg_temp_", "pg_toast_", "pg_toast_temp_"];

/// Where the objects that a statement touched live.
#[derive(Clone, Copy, Default)]
pub struct Persistence {
    /// In this session's temporary schema.
    pub temporary: bool,
    pub permanent: bool,
}

impl Persistence {
    pub fn of(catalog: Oid, object: Oid) -> Self {
        if TABLE_PART_CATALOGS.contains(&catalog.to_u32()) {
            return Self::default();
        }
        if catalog == pg_sys::NamespaceRelationId {
            return Self { temporary: false, ..Self::of_schema(object) };
        }
        // SAFETY: the cache and column numbers are asked only of catalogs that have them.
        unsafe {
            if !pg_sys::is_objectclass_supported(catalog)
                || pg_sys::get_object_attnum_namespace(catalog) == 0
            {
                return Self { temporary: false, permanent: true };
            }
            let cache = pg_sys::get_object_catcache_oid(catalog);
            let column = pg_sys::get_object_attnum_namespace(catalog);
            let schema = catalog::with_row(cache as SysCacheIdentifier::Type, object, |row| {
                pg_sys::SysCacheGetAttr(cache, row, column, &mut false).value() as u32
            });
            schema.map_or_else(Self::default, |schema| Self::of_schema(schema.into()))
        }
    }

    fn of_schema(schema: Oid) -> Self {
        // SAFETY: any OID may be looked up.
        unsafe {
            let temporary = pg_sys::isTempOrTempToastNamespace(schema);
            Self { temporary, permanent: !pg_sys::isAnyTempNamespace(schema) }
        }
    }

    pub fn add(&mut self, other: Self) {
        self.temporary |= other.temporary;
        self.permanent |= other.permanent;
    }
}

fn own_schema() -> Option<Oid> {
    let (mut schema, mut toast) = (Oid::INVALID, Oid::INVALID);
    // SAFETY: it only fills in the two OIDs.
    unsafe { pg_sys::GetTempNamespaceState(&mut schema, &mut toast) };
    (schema != Oid::INVALID).then_some(schema)
}

/// Runs `run`, and says whether it opened anything in this session's temporary schema.
pub fn is_opened_by(run: impl FnOnce()) -> bool {
    const FLAG: i32 = pg_sys::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as _;
    struct Restore(i32);
    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: a plain global.
            unsafe { pg_sys::MyXactFlags |= self.0 };
        }
    }
    // SAFETY: a plain global.
    unsafe {
        let _restore = Restore(pg_sys::MyXactFlags & FLAG);
        pg_sys::MyXactFlags &= !FLAG;
        run();
        pg_sys::MyXactFlags & FLAG != 0 && own_schema().is_some()
    }
}

/// A temporary object that the statement might refer to. Some references leave no trace in the
/// catalogs (`%TYPE`, a cast in `USING`), but every one has to spell out the name.
pub fn mentioned_in(text: &str, tree: Tree) -> Option<String> {
    let (mut text, mut decoded) = (text.to_owned(), tokens(text));
    // A function's body is only a string until it is called.
    if let Some(function) = tree.get::<pg_sys::CreateFunctionStmt>() {
        let bodies = all::<pg_sys::DefElem>(function.options).filter(|it| word(it.defname) == "as");
        for body in bodies.flat_map(|it| each(it.arg.cast())).filter_map(Tree::string) {
            decoded.iter_mut().filter(|it| *it == body).take(1).for_each(String::clear);
            for quoted in [format!("${body}$"), format!("'{}'", body.replace('\'', "''"))] {
                text = text.replacen(&quoted, "", 1);
            }
        }
    }
    let text = text.to_lowercase();
    // SAFETY: a plain global.
    let path = word(unsafe { pg_sys::namespace_search_path });
    let decoded = format!("{} {path}", decoded.join(" ")).to_lowercase();
    if let Some(prefix) = NUMBERED_NAMES.into_iter().find(|prefix| is_numbered(&decoded, prefix)) {
        return Some(format!("{prefix}N"));
    }
    let schema = own_schema()?;
    let in_path_only = matches!(
        tree.tag(),
        pg_sys::NodeTag::T_CreateFunctionStmt | pg_sys::NodeTag::T_AlterFunctionStmt
    ) && !text.replace([' ', '"'], "").contains("pg_temp.");
    if text.contains("pg_temp_") || text.contains("pg_temp") && !in_path_only {
        return Some("pg_temp".into());
    }
    let names = c"SELECT relname FROM pg_class WHERE relnamespace = $1[1]
                  UNION SELECT typname FROM pg_type WHERE typnamespace = $1[1]";
    catalog::query(names, &[schema]).into_iter().find(|name| spells(&text, &name.to_lowercase()))
}

fn is_numbered(text: &str, prefix: &str) -> bool {
    text.split(prefix).skip(1).any(|rest| rest.starts_with(|c: char| c.is_ascii_digit()))
}

fn spells(text: &str, name: &str) -> bool {
    // Such names can be written in more than one way.
    if text.contains("u&") || name.contains(['"', '\'']) {
        return true;
    }
    let may_be_truncated = name.len() > pg_sys::NAMEDATALEN as usize - 5;
    let continues = |c: Option<char>| c.is_some_and(|c| c.is_alphanumeric() || c == '_');
    text.match_indices(name).any(|(at, _)| {
        !continues(text[..at].chars().next_back())
            && (may_be_truncated || !continues(text[at + name.len()..].chars().next()))
    })
}

/// Temporary schemas with something in them that depends on a user's permanent object.
pub fn dependent_schemas() -> Vec<Oid> {
    let sql = c"
        WITH RECURSIVE held(schema, classid, objid) AS (
            SELECT n.oid, n.tableoid, n.oid FROM pg_namespace n WHERE nspname ~ '^pg_temp_'
            UNION
            SELECT schema, d.classid, d.objid FROM held
            JOIN pg_depend d ON (d.refclassid, d.refobjid) = (held.classid, held.objid))
        SELECT DISTINCT schema FROM held JOIN pg_depend d USING (classid, objid)
        WHERE d.refobjid >= 16384
          AND (d.refclassid, d.refobjid) NOT IN (SELECT classid, objid FROM held)";
    catalog::query_oids(sql, &[])
}

/// Temporary schemas with anything in them.
pub fn occupied_schemas() -> Vec<Oid> {
    let sql = c"SELECT n.oid FROM pg_namespace n WHERE nspname ~ '^pg_temp_'
                AND EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (n.tableoid, n.oid))";
    catalog::query_oids(sql, &[])
}

/// Ends the session that owns a temporary schema, and drops what it or a crash left there.
pub fn evict(schema: Oid) {
    if let Some(pid) = crate::pg::compat::owner_of_temporary_schema(schema) {
        let terminate = c"SELECT pg_terminate_backend($1[1]::int4, 1000)";
        catalog::query(terminate, &[Oid::from(pid as u32)]);
    }
    clear(schema);
}

/// Drops what a crash or a state transfer has left in a temporary schema, unless a session uses it.
pub fn clear_if_orphaned(schema: Oid) {
    let (catalog, lock) = (pg_sys::NamespaceRelationId, pg_sys::AccessExclusiveLock as _);
    // SAFETY: any OID may be locked and looked up. A session takes this lock to move in.
    let is_orphaned = unsafe {
        pg_sys::ConditionalLockDatabaseObject(catalog, schema, 0, lock)
            && pg_sys::checkTempNamespaceStatus(schema)
                == pg_sys::TempNamespaceStatus::TEMP_NAMESPACE_IDLE
    };
    if is_orphaned {
        clear(schema);
    }
}

fn clear(schema: Oid) {
    let object = pg_sys::ObjectAddress {
        classId: pg_sys::NamespaceRelationId,
        objectId: schema,
        objectSubId: 0,
    };
    let flags = pg_sys::PERFORM_DELETION_INTERNAL
        | pg_sys::PERFORM_DELETION_QUIETLY
        | pg_sys::PERFORM_DELETION_SKIP_ORIGINAL
        | pg_sys::PERFORM_DELETION_SKIP_EXTENSIONS;
    // SAFETY: this is how PostgreSQL itself clears a temporary schema.
    unsafe {
        pg_sys::performDeletion(&object, pg_sys::DropBehavior::DROP_CASCADE, flags as _);
        pg_sys::CommandCounterIncrement();
    }
}
