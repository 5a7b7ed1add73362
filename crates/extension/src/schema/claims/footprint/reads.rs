//! What a statement may have read: whatever it spells, in any schema where it could be looked for,
//! and whatever those objects are made of.

use std::collections::BTreeSet;

use interlock_changes::footprint::{Subject, names_in};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};
use rustc_hash::FxHashMap;

use super::rows::{Match, find};
use super::subjects::{
    Address, CLASS, CONSTRAINT, DEPEND, MEMBERSHIP, OPERATOR, PROC, ROLE, SHARED_DEPEND, TS_CONFIG,
    TYPE, referenced,
};
use crate::data::values::is_founding;
use crate::pg::tree::{self, Tree, all, c_text, each, word};
use crate::pg::{catalog, sys};

/// A statement that could mean more objects than this counts as reading all there are.
const CANDIDATES_MAX: usize = 1 << 14;

/// The catalogs whose objects are made of others, each with its index by name.
const BY_NAME: [(Oid, u32); 4] = [(CLASS, 2663), (TYPE, 2704), (PROC, 2691), (TS_CONFIG, 3608)];

/// The names by which a statement may look things up, including the schemas on its search path.
#[derive(Default)]
pub struct Spelling(BTreeSet<String>);

impl Spelling {
    pub fn of(text: &str, tree: Tree) -> Self {
        let mut words = tree::words(text);
        // A replay does not check a function's body.
        if let Some(function) = tree.get::<pg_sys::CreateFunctionStmt>() {
            let options = all::<pg_sys::DefElem>(function.options);
            let bodies = options.filter(|it| word(it.defname) == "as");
            for body in bodies.flat_map(|it| each(it.arg.cast())).filter_map(Tree::string) {
                words.iter_mut().filter(|it| *it == body).take(1).for_each(String::clear);
            }
        }
        // SAFETY: a plain global, and the names of roles that exist.
        let circumstances = unsafe {
            let role = |role| word(pg_sys::GetUserNameFromId(role, false));
            let path = word(pg_sys::namespace_search_path);
            [path, role(pg_sys::GetUserId()), role(pg_sys::GetSessionUserId())]
        };
        Self(words.iter().map(String::as_str).chain(circumstances).flat_map(names_in).collect())
    }

    /// Adds what a function spells in its body and in its own search path.
    pub fn add_function(&mut self, function: Oid) {
        let cache = SysCacheIdentifier::PROCOID;
        let columns = [
            (pg_sys::Anum_pg_proc_prosrc, pg_sys::F_TEXTOUT),
            (pg_sys::Anum_pg_proc_proconfig, pg_sys::F_ARRAY_OUT),
        ];
        catalog::with_row(cache, function, |row| {
            for (column, output) in columns {
                let mut is_null = false;
                // SAFETY: the row is pinned, and each column goes with its type's output function.
                unsafe {
                    let value = pg_sys::SysCacheGetAttr(cache as _, row, column as _, &mut is_null);
                    if !is_null {
                        let text = word(pg_sys::OidOutputFunctionCall(output.into(), value));
                        self.0.extend(names_in(&text.replace("\\\"", "\"")));
                    }
                }
            }
        });
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains(name)
    }

    fn schemas(&self) -> Vec<(&str, Oid)> {
        // SAFETY: the name is a C string.
        let look_up = |name| unsafe { pg_sys::get_namespace_oid(c_text(name), true) };
        let schemas = self.0.iter().map(|name| (name.as_str(), look_up(name)));
        schemas.filter(|it| it.1 != Oid::INVALID && it.0 != "pg_catalog").collect()
    }

    /// All that these names stand for, or would if it existed. None if that is too much.
    pub fn candidates(&self) -> Option<Vec<Subject>> {
        let schemas = self.schemas();
        let objects = schemas.iter().flat_map(|&(schema, _)| {
            self.0.iter().map(move |it| Subject::Object { schema: schema.into(), name: it.clone() })
        });
        let globals = self.0.iter().cloned().map(Subject::Global);
        (self.0.len() * (schemas.len() + 1) <= CANDIDATES_MAX)
            .then(|| globals.chain(objects).collect())
    }

    /// The objects that these names do stand for.
    pub fn objects(&self) -> Vec<Address> {
        const OPERATORS_BY_OID: u32 = 2688;
        let schemas: Vec<Oid> = self.schemas().iter().map(|it| it.1).collect();
        let mut objects = Vec::new();
        for name in &self.0 {
            let rows = BY_NAME.iter().flat_map(|it| find(it.0, it.1, &[Match::Name(2, name)]));
            let rows = rows.filter(|row| schemas.contains(&row.oid(3)));
            objects.extend(rows.map(|row| (row.catalog, row.oid(1))));
            // SAFETY: the name is a C string.
            let role = unsafe { pg_sys::get_role_oid(c_text(name), true) };
            objects.extend((role != Oid::INVALID).then_some((ROLE, role)));
        }
        // A cast to the type of any operator in reach can change which operator is meant.
        let first = Match::OidFrom(1, pg_sys::FirstNormalObjectId.into());
        let operators = find(OPERATOR, OPERATORS_BY_OID, &[first]);
        let operators = operators.iter().filter(|row| schemas.contains(&row.oid(3)));
        let types = operators.flat_map(|row| [row.oid(8), row.oid(9)]);
        objects.extend(types.filter(|&it| !is_founding(it)).map(|it| (TYPE, it)));
        objects
    }
}

/// The objects that a transaction has claimed in one way, each with the position it did so from.
#[derive(Default)]
pub struct Visited(FxHashMap<Address, Position>);

impl Visited {
    /// Notes a claim from `since`. Returns false if one from there or earlier covers it.
    pub fn insert(&mut self, object: Address, since: Position) -> bool {
        let is_new = self.0.get(&object).is_none_or(|&known| since < known);
        self.0.extend(is_new.then_some((object, since)));
        is_new
    }

    /// Inserts these objects and all that they are made of, however indirectly. Returns the new ones.
    pub fn insert_closure(
        &mut self,
        objects: impl IntoIterator<Item = Address>,
        since: Position,
    ) -> Vec<Address> {
        let (mut reached, mut unvisited) = (Vec::new(), Vec::from_iter(objects));
        while let Some(object) = unvisited.pop() {
            if self.insert(object, since) {
                pgrx::check_for_interrupts!();
                reached.push(object);
                unvisited.extend(ingredients(object));
            }
        }
        reached
    }
}

/// A table is made of its columns' types, a view of its tables, a role of the roles that it is a
/// member of. A table's foreign keys and triggers do not count, nor does a partition's parent: a
/// statement that relies on those locks them.
fn ingredients((catalog, object): Address) -> Vec<Address> {
    const BY_DEPENDENT: u32 = 2673;
    const BY_REFERENCED: u32 = 2674;
    const SHARED_BY_DEPENDENT: u32 = 1232;
    const BY_MEMBER: u32 = 2695;
    const BY_DOMAIN: u32 = 2666;
    if catalog == ROLE {
        let memberships =
            find(MEMBERSHIP, BY_MEMBER, &[Match::Oid(sys::Anum_pg_auth_members_member, object)]);
        return memberships
            .iter()
            .map(|row| (ROLE, row.oid(sys::Anum_pg_auth_members_roleid as _)))
            .collect();
    }
    let address_from = |first: i16| [Match::Oid(first, catalog), Match::Oid(first + 1, object)];
    let needs = find(DEPEND, BY_DEPENDENT, &address_from(1));
    let needs = needs.iter().filter(|row| b"ni".contains(&row.letter(7)));
    let [class, id] = address_from(2);
    // SAFETY: a plain global.
    let here = Match::Oid(1, unsafe { pg_sys::MyDatabaseId });
    let owners = find(SHARED_DEPEND, SHARED_BY_DEPENDENT, &[here, class, id]);
    let owners = owners.iter().filter(|row| row.letter(7) == b'o');
    let mut found: Vec<Address> = needs.chain(owners).filter_map(referenced).collect();
    if [CLASS, TYPE].contains(&catalog) {
        let parts = find(DEPEND, BY_REFERENCED, &address_from(4));
        let parts = parts.iter().filter(|row| row.letter(7) == b'i');
        found.extend(parts.map(|row| (row.oid(1), row.oid(2))));
    }
    if catalog == TYPE {
        let checks =
            find(CONSTRAINT, BY_DOMAIN, &[Match::Oid(sys::Anum_pg_constraint_contypid, object)]);
        found.extend(checks.iter().map(|row| (CONSTRAINT, row.oid(1))));
    }
    found
}
