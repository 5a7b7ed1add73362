//! Tells whether a statement involves temporary objects. They exist on one member only, so a
//! statement about them must stay there, and a replicated statement must not refer to them.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use crate::pg::catalog;
use crate::pg::sys;
use crate::pg::tree::{self, Tree, str_of, tokens};

/// Catalogs of things that belong to a table, and are wherever it is: column defaults, indexes,
/// inheritance, rules, triggers and policies.
const TABLE_PART_CATALOGS: [Oid; 6] = [
    sys::AttrDefaultRelationId,
    sys::IndexRelationId,
    sys::InheritsRelationId,
    sys::RewriteRelationId,
    sys::TriggerRelationId,
    sys::PolicyRelationId,
];

/// The prefixes of names that end in a number which means something else on each member.
const NUMBERED_NAMES: [&str; 3] = ["pg_temp_", "pg_toast_", "pg_toast_temp_"];

/// Whether any of the objects that a statement touched is temporary, and whether any is permanent.
#[derive(Clone, Copy, Default)]
pub struct Persistence {
    /// In this session's temporary schema.
    pub temporary: bool,
    pub permanent: bool,
}

impl Persistence {
    /// The persistence of one object. It is neither if the object is part of a table, or is another
    /// session's.
    pub fn of(catalog: Oid, object: Oid) -> Self {
        if TABLE_PART_CATALOGS.contains(&catalog) {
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

    /// Counts the objects of `other` too.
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
    struct RestoreFlag(i32);
    impl Drop for RestoreFlag {
        fn drop(&mut self) {
            // SAFETY: a plain global.
            unsafe { pg_sys::MyXactFlags |= self.0 };
        }
    }
    // SAFETY: a plain global.
    unsafe {
        let _restore = RestoreFlag(pg_sys::MyXactFlags & FLAG);
        pg_sys::MyXactFlags &= !FLAG;
        run();
        pg_sys::MyXactFlags & FLAG != 0 && own_schema().is_some()
    }
}

/// A temporary object that the statement might refer to. Some references leave no trace in the
/// catalogs (`%TYPE`, a cast in `USING`), but every one has to spell out the name.
pub fn mentioned_in(text: &str, tree: Tree) -> Option<String> {
    let mut decoded = tokens(text);
    let mut text = text.to_owned();
    // A function's body is only a string until it is called.
    for body in tree::function_bodies(tree) {
        decoded.iter_mut().filter(|it| *it == body).take(1).for_each(String::clear);
        for quoted in [format!("${body}$"), format!("'{}'", body.replace('\'', "''"))] {
            text = text.replacen(&quoted, "", 1);
        }
    }
    let text = text.to_lowercase();
    // SAFETY: a plain global.
    let path = unsafe { str_of(pg_sys::namespace_search_path) };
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
