//! Finds what a statement may have read in the catalogs: each name that it spells, in any schema
//! where that could be looked for, and whatever those objects are made of.

use std::collections::BTreeSet;

use interlock_changes::footprint::{Subject, names_in};
use interlock_writeset::Position;
use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};
use rustc_hash::FxHashMap;

use super::rows::find;
use super::subjects::{
    Address, CLASS, CONSTRAINT, DEPEND, MEMBERSHIP, OPERATOR, PROC, ROLE, SHARED_DEPEND, TS_CONFIG,
    TYPE, referenced,
};
use crate::pg::catalog::{self, is_founding};
use crate::pg::scan::Match;
use crate::pg::sys;
use crate::pg::tree::{self, Tree, c_text, str_of};

/// A statement that could mean more objects than this counts as reading all there are.
const CANDIDATES_MAX: usize = 1 << 14;

/// The catalogs whose objects are made of others, each with its index by name, and its columns for
/// the name and the schema.
const BY_NAME: [(Oid, Oid, i16, i16); 4] = {
    use sys::*;
    [
        (CLASS, ClassNameNspIndexId, Anum_pg_class_relname, Anum_pg_class_relnamespace),
        (TYPE, TypeNameNspIndexId, Anum_pg_type_typname, Anum_pg_type_typnamespace),
        (PROC, ProcedureNameArgsNspIndexId, Anum_pg_proc_proname, Anum_pg_proc_pronamespace),
        (
            TS_CONFIG,
            TSConfigNameNspIndexId,
            Anum_pg_ts_config_cfgname,
            Anum_pg_ts_config_cfgnamespace,
        ),
    ]
};

/// The names by which a statement may look things up, including the schemas on its search path.
pub struct SpelledNames(BTreeSet<String>);

impl SpelledNames {
    /// Collects the words of a statement, and the session's search path and roles.
    pub fn of(text: &str, tree: Tree) -> Self {
        let mut words = tree::tokens_and_keywords(text);
        // A replay does not check a function's body.
        for body in tree::function_bodies(tree) {
            words.iter_mut().filter(|it| *it == body).take(1).for_each(String::clear);
        }
        // SAFETY: a plain global, and the names of roles that exist.
        let circumstances = unsafe {
            let role = |role| str_of(pg_sys::GetUserNameFromId(role, false));
            let path = str_of(pg_sys::namespace_search_path);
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
                        let text = str_of(pg_sys::OidOutputFunctionCall(output.into(), value));
                        self.0.extend(names_in(&text.replace("\\\"", "\"")));
                    }
                }
            }
        });
    }

    /// Whether the statement spells `name`.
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
        let schemas: Vec<Oid> = self.schemas().iter().map(|it| it.1).collect();
        let mut objects = Vec::new();
        for name in &self.0 {
            for (catalog, index, name_column, schema_column) in BY_NAME {
                let rows = find(catalog, index, &[Match::Name(name_column, name)]);
                let rows = rows.iter().filter(|row| schemas.contains(&row.oid(schema_column)));
                objects.extend(rows.map(|row| (catalog, row.id())));
            }
            // SAFETY: the name is a C string.
            let role = unsafe { pg_sys::get_role_oid(c_text(name), true) };
            objects.extend((role != Oid::INVALID).then_some((ROLE, role)));
        }
        // A cast to the type of any operator in those schemas can change which operator is meant.
        let first = Match::OidFrom(sys::Anum_pg_operator_oid, pg_sys::FirstNormalObjectId.into());
        let operators = find(OPERATOR, sys::OperatorOidIndexId, &[first]);
        let operators = operators
            .iter()
            .filter(|row| schemas.contains(&row.oid(sys::Anum_pg_operator_oprnamespace)));
        let operands = [sys::Anum_pg_operator_oprleft, sys::Anum_pg_operator_oprright];
        let types = operators.flat_map(|row| operands.map(|it| row.oid(it)));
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
                unvisited.extend(components(object));
            }
        }
        reached
    }
}

/// The objects that one is directly made of. A table is made of its columns' types, a view of its
/// tables, a role of the roles that it is a member of. A table's foreign keys and triggers do not
/// count, nor does a partition's parent: a statement that relies on those locks them.
fn components((catalog, object): Address) -> Vec<Address> {
    use sys::*;
    if catalog == ROLE {
        let member = [Match::Oid(Anum_pg_auth_members_member, object)];
        let memberships = find(MEMBERSHIP, AuthMemMemRoleIndexId, &member);
        return memberships
            .iter()
            .map(|row| (ROLE, row.oid(Anum_pg_auth_members_roleid)))
            .collect();
    }
    let address_in = |class, id| [Match::Oid(class, catalog), Match::Oid(id, object)];
    let dependent = address_in(Anum_pg_depend_classid, Anum_pg_depend_objid);
    let needs = find(DEPEND, DependDependerIndexId, &dependent);
    let needs = needs.iter().filter(|row| b"ni".contains(&row.letter(Anum_pg_depend_deptype)));
    let [class, id] = address_in(Anum_pg_shdepend_classid, Anum_pg_shdepend_objid);
    // SAFETY: a plain global.
    let here = Match::Oid(Anum_pg_shdepend_dbid, unsafe { pg_sys::MyDatabaseId });
    let owners = find(SHARED_DEPEND, SharedDependDependerIndexId, &[here, class, id]);
    let owners = owners.iter().filter(|row| row.letter(Anum_pg_shdepend_deptype) == b'o');
    let mut found: Vec<Address> = needs.chain(owners).filter_map(referenced).collect();
    if [CLASS, TYPE].contains(&catalog) {
        let whole = address_in(Anum_pg_depend_refclassid, Anum_pg_depend_refobjid);
        let parts = find(DEPEND, DependReferenceIndexId, &whole);
        let parts = parts.iter().filter(|row| row.letter(Anum_pg_depend_deptype) == b'i');
        found.extend(
            parts.map(|row| (row.oid(Anum_pg_depend_classid), row.oid(Anum_pg_depend_objid))),
        );
    }
    if catalog == TYPE {
        let domain = [Match::Oid(Anum_pg_constraint_contypid, object)];
        let checks = find(CONSTRAINT, ConstraintTypidIndexId, &domain);
        found.extend(checks.iter().map(|row| (CONSTRAINT, row.id())));
    }
    found
}
