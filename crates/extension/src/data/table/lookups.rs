//! Finds the names in a function's body that mean something else, or nothing, under [`FIXED_PATH`].
//!
//! A body that is a string is read only when it runs, and PL/pgSQL's only branch by branch. So this goes by
//! its tokens. That only warns early: a name that it misses fails when it is reached (`schema/fixed_path/overloads.rs`).
//! Only the objects of the function's owner and the database's count, or any role could stop a table's writes.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_void};
use std::rc::Rc;

use interlock_changes::schema::Name;
use pgrx::pg_sys::{self, Node, NodeTag, Oid, SysCacheIdentifier};
use pgrx::{FromDatum, pg_guard};

use super::mentions::{Kind, Mention, mentions};
use crate::data::sandbox::is_user_code;
use crate::data::values::{Type, is_founding};
use crate::pg::catalog::{self, Memo};
use crate::pg::lifetime::PerClient;
use crate::pg::sys;
use crate::pg::tree::{Tree, c_text, each, word};

/// The search path of every function that computes a key, unless it has its own.
pub const FIXED_PATH: &CStr = c"pg_catalog, pg_temp";

/// What a function, with all that it calls, looks up by its caller's search path.
#[derive(Clone, Default)]
pub enum Lookups {
    /// Its names were looked up when it was defined, or it has a path of its own.
    #[default]
    Nothing,
    /// Only what is built in, as far as its text shows.
    Builtins,
    Other(Rc<Lookup>),
}

/// Why a function needs a search path of its own.
pub struct Lookup {
    pub function: Oid,
    /// Such as `looks "fold" up by the search path`.
    pub fault: String,
    /// A path that would do.
    pub path: String,
}

/// A call of a user's function.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Call {
    pub function: Oid,
    /// What its polymorphic parameters may stand for.
    given: Vec<Oid>,
}

impl Call {
    /// A call that may pass values of these types.
    pub fn new(function: Oid, types: &[Oid]) -> Self {
        Self { function, given: if is_polymorphic(function) { types.into() } else { Vec::new() } }
    }
}

pub fn is_polymorphic(function: Oid) -> bool {
    // SAFETY: any OID may be looked up.
    let is_pseudo = |it| unsafe { pg_sys::get_typtype(it) } as u8 == pg_sys::TYPTYPE_PSEUDO;
    arguments(function).0.into_iter().any(is_pseudo)
}

static KNOWN: Memo<Lookups, Call> = Memo::new();

/// The innermost function of the last call under the fixed path, if that has failed over a name.
static FAILED: PerClient<Option<Oid>> = PerClient::new(None);

pub fn note_failure(function: Oid) {
    FAILED.set(FAILED.get().or(Some(function)));
}

pub fn take_failure() -> Option<Oid> {
    FAILED.with(Option::take)
}

/// Some function has changed.
pub fn forget() {
    KNOWN.clear();
}

impl Lookups {
    pub fn of(call: &Call) -> Self {
        KNOWN.get(call.clone(), || {
            let (mut calls, mut next, mut found) = (vec![call.clone()], 0, Self::Nothing);
            while let Some(caller) = calls.get(next).filter(|_| found.other().is_none()) {
                let (own, mut callees) = read(caller);
                found = if matches!(own, Self::Nothing) { found } else { own };
                callees.retain(|new| calls.iter().all(|it| it.function != new.function));
                calls.extend(callees);
                next += 1;
            }
            found
        })
    }

    pub fn other(&self) -> Option<Rc<Lookup>> {
        if let Self::Other(lookup) = self { Some(lookup.clone()) } else { None }
    }
}

/// What one function looks up itself, and the users' functions that run under the same path.
fn read(&Call { function, ref given }: &Call) -> (Lookups, Vec<Call>) {
    let Some(row) = catalog::function(function) else { return Default::default() };
    let column = |number| catalog::text_column(SysCacheIdentifier::PROCOID, function, number);
    let other = |fault, path| Lookups::Other(Rc::new(Lookup { function, fault, path }));
    if let Some(path) = own_path(function) {
        if !path.contains("$user") {
            return Default::default();
        }
        let rest = Vec::from_iter(path.split(", ").filter(|it| !it.contains("$user")));
        let rest = if rest.is_empty() { "pg_catalog".into() } else { rest.join(", ") };
        return (other("has \"$user\" in its search path".into(), rest), Vec::new());
    }
    let mut callees = checks_of(row.prorettype);
    let trees = [sys::Anum_pg_proc_proargdefaults, sys::Anum_pg_proc_prosqlbody].map(column);
    callees.extend(trees.iter().flatten().flat_map(|tree| called_in(tree)));
    if let [_, Some(_body)] = trees {
        return (Lookups::Nothing, callees);
    }
    let mentions = mentions(&text_of(&row).unwrap_or_default());
    let reader = Reader::new(row, given, &mentions);
    let mut meant = Vec::new();
    for mention in &mentions {
        let objects = reader.meanings(mention);
        match (&mention.schema, mention.kind) {
            (None, _) => meant.extend(objects.iter().map(|it| (mention, it.schema))),
            (_, Kind::Call | Kind::Type) => callees.extend(objects.iter().flat_map(Object::code)),
            _ => {}
        }
    }
    let Some((first, _)) = meant.first() else { return (Lookups::Builtins, callees) };
    let fault = format!("looks \"{}\" up by the search path", first.name);
    (other(fault, path_of(meant.iter().map(|it| it.1))), Vec::new())
}

/// The search path that has each of these schemas, which must exist.
pub fn path_of(schemas: impl IntoIterator<Item = Oid>) -> String {
    let mut names = Vec::new();
    for schema in schemas {
        // SAFETY: the schema has a name.
        let name = word(unsafe { pg_sys::quote_identifier(pg_sys::get_namespace_name(schema)) });
        names.extend((!names.contains(&name)).then_some(name));
    }
    names.join(", ")
}

/// The path in a function's `SET` clause.
pub fn own_path(function: Oid) -> Option<String> {
    settings_of(function).iter().find_map(|it| Some(it.strip_prefix("search_path=")?.into()))
}

/// The functions or operators, each with its schema, that the author of `function` may have meant
/// instead of a built-in one of this name, for values of these types.
pub fn overloads(function: Oid, kind: Kind, name: &str, types: &[Oid]) -> Vec<(Oid, Oid)> {
    let Some(function) = catalog::function(function) else { return Vec::new() };
    let mut reader = Reader { function, parameters: Vec::new(), types: types.into() };
    reader.add_parts();
    let objects = reader.meanings(&Mention { kind, schema: None, name: name.into() });
    objects.into_iter().map(|it| (it.oid, it.schema)).collect()
}

/// The path under which `function` may have found a name that it has missed.
pub fn elsewhere(function: Oid, kind: Kind, name: &str) -> Option<Lookup> {
    let types = Vec::from_iter(Object::all(kind, name).into_iter().flat_map(|it| it.takes));
    let path = path_of(overloads(function, kind, name, &types).into_iter().map(|it| it.1));
    let fault = format!("looks \"{name}\" up by the search path");
    (!path.is_empty()).then_some(Lookup { function, fault, path })
}

/// The names that these functions spell with their schemas, and so on for the functions that they call so.
pub fn qualified_names(functions: &[Oid]) -> BTreeSet<Name> {
    let (mut names, mut unread) = (BTreeSet::new(), functions.to_vec());
    while let Some(function) = unread.pop() {
        let text = catalog::function(function).and_then(|row| text_of(&row)).unwrap_or_default();
        for Mention { kind, schema, name } in mentions(&text) {
            let Some(schema) = schema else { continue };
            // SAFETY: the name is a C string.
            let home = unsafe { pg_sys::get_namespace_oid(c_text(&schema), true) };
            let objects = Object::all(kind, &name).into_iter().filter(|it| it.schema == home);
            if names.insert(Name { schema, relation: name }) {
                unread.extend(objects.flat_map(|it| it.code()).map(|it| it.function));
            }
        }
    }
    names
}

/// A function's body, if that is in a language whose tokens are SQL's.
fn text_of(function: &pg_sys::FormData_pg_proc) -> Option<String> {
    // SAFETY: any OID may be looked up.
    let language = word(unsafe { pg_sys::get_language_name(function.prolang, true) });
    catalog::text_column(SysCacheIdentifier::PROCOID, function.oid, sys::Anum_pg_proc_prosrc)
        .filter(|_| ["sql", "plpgsql"].contains(&language))
}

/// A function's `SET` clauses, each as `name=value`.
pub fn settings_of(function: Oid) -> Vec<String> {
    let (cache, mut is_null) = (SysCacheIdentifier::PROCOID, false);
    // SAFETY: the row is pinned while its array of text is copied.
    let read = |row| unsafe {
        let column = sys::Anum_pg_proc_proconfig;
        let settings = pg_sys::SysCacheGetAttr(cache as _, row, column, &mut is_null);
        Vec::from_datum(settings, is_null)
    };
    catalog::with_row(cache, function, read).flatten().unwrap_or_default()
}

/// Something in the catalogs that has a name.
struct Object {
    oid: Oid,
    catalog: Oid,
    schema: Oid,
    owner: Oid,
    /// The types that a function or an operator takes.
    takes: Vec<Oid>,
}

impl Object {
    /// All that a name of this kind may stand for, in any schema.
    fn all(kind: Kind, name: &str) -> Vec<Self> {
        let object =
            |catalog, oid, schema, owner, takes| Self { oid, catalog, schema, owner, takes };
        let types = || {
            let rows = catalog::rows_named(sys::TypeRelationId, sys::TypeNameNspIndexId, name);
            rows.into_iter().map(move |it: pg_sys::FormData_pg_type| {
                object(sys::TypeRelationId, it.oid, it.typnamespace, it.typowner, Vec::new())
            })
        };
        match kind {
            // A call may also be a cast.
            Kind::Call => {
                let (catalog, index) = (sys::ProcedureRelationId, sys::ProcedureNameArgsNspIndexId);
                let functions = catalog::rows_named(catalog, index, name).into_iter();
                let functions = functions.map(|it: pg_sys::FormData_pg_proc| {
                    object(catalog, it.oid, it.pronamespace, it.proowner, arguments(it.oid).0)
                });
                functions.chain(types().filter(|it| !is_row_type(it.oid))).collect()
            }
            Kind::Operator => {
                let (catalog, index) = (sys::OperatorRelationId, sys::OperatorNameNspIndexId);
                let operator = |it: pg_sys::FormData_pg_operator| {
                    let mut takes = vec![it.oprleft, it.oprright];
                    takes.retain(|&it| it != Oid::INVALID);
                    object(catalog, it.oid, it.oprnamespace, it.oprowner, takes)
                };
                catalog::rows_named(catalog, index, name).into_iter().map(operator).collect()
            }
            Kind::Type => types().collect(),
            // Every relation that can be read has a row type of its name.
            Kind::Table => types().filter(|it| is_row_type(it.oid)).collect(),
            Kind::SearchConfiguration => {
                let (catalog, index) = (sys::TSConfigRelationId, sys::TSConfigNameNspIndexId);
                let configuration = |it: sys::FormData_pg_ts_config| {
                    object(catalog, it.oid, it.cfgnamespace, it.cfgowner, Vec::new())
                };
                catalog::rows_named(catalog, index, name).into_iter().map(configuration).collect()
            }
            Kind::Dictionary => {
                let (catalog, index) =
                    (sys::TSDictionaryRelationId, sys::TSDictionaryNameNspIndexId);
                let dictionary = |it: sys::FormData_pg_ts_dict| {
                    object(catalog, it.oid, it.dictnamespace, it.dictowner, Vec::new())
                };
                catalog::rows_named(catalog, index, name).into_iter().map(dictionary).collect()
            }
            Kind::Collation => {
                let (catalog, index) = (sys::CollationRelationId, sys::CollationNameEncNspIndexId);
                let collation = |it: pg_sys::FormData_pg_collation| {
                    object(catalog, it.oid, it.collnamespace, it.collowner, Vec::new())
                };
                catalog::rows_named(catalog, index, name).into_iter().map(collation).collect()
            }
        }
    }

    fn is_builtin(&self) -> bool {
        self.schema.to_u32() == pg_sys::PG_CATALOG_NAMESPACE
    }

    /// Whether it is `@>`, `<@` or `&&` of `intarray`. Whatever they answer, the built-in ones answer too.
    fn agrees_with_builtin(&self) -> bool {
        let symbol = || {
            // SAFETY: any OID may be looked up.
            let function = unsafe { pg_sys::get_opcode(self.oid) };
            catalog::text_column(SysCacheIdentifier::PROCOID, function, sys::Anum_pg_proc_prosrc)
        };
        let agreeing = ["_int_contains", "_int_contained", "_int_overlap"];
        self.catalog == sys::OperatorRelationId
            && symbol().is_some_and(|it| agreeing.contains(&it.as_str()))
    }

    /// The users' functions that run when it is used. A text does not show what types they are given.
    fn code(&self) -> Vec<Call> {
        match self.catalog == sys::TypeRelationId {
            true => checks_of(self.oid),
            false => Vec::from_iter(is_user_code(self.oid).then(|| Call::new(self.oid, &[]))),
        }
    }
}

/// Decides what the names in one function may stand for.
struct Reader {
    function: pg_sys::FormData_pg_proc,
    parameters: Vec<String>,
    /// The types of the values that it may have.
    types: Vec<Oid>,
}

impl Reader {
    fn new(function: pg_sys::FormData_pg_proc, given: &[Oid], mentions: &[Mention]) -> Self {
        let (declared, parameters) = arguments(function.oid);
        let mut reader = Self { function, parameters, types: [&declared, given].concat() };
        let qualified = mentions.iter().filter(|it| it.schema.is_some());
        for object in qualified.flat_map(|it| reader.meanings(it)).collect::<Vec<_>>() {
            let result = catalog::function(object.oid).map(|it| it.prorettype);
            let is_type = object.catalog == sys::TypeRelationId;
            reader.types.extend(if is_type { Some(object.oid) } else { result });
        }
        reader.add_parts();
        reader
    }

    fn add_parts(&mut self) {
        let mut next = 0;
        while let Some(&outer) = self.types.get(next) {
            next += 1;
            // An anonymous record has no fields to look up.
            if [pg_sys::RECORDOID, pg_sys::RECORDARRAYOID].contains(&outer) {
                continue;
            }
            let outer = Type::of(outer);
            for part in outer.part_types().into_iter().chain([outer]) {
                self.types.extend((!self.types.contains(&part.base)).then_some(part.base));
            }
        }
    }

    /// What the function's author may have meant by a name, apart from what is built in.
    fn meanings(&self, mention: &Mention) -> Vec<Object> {
        let mut objects = Object::all(mention.kind, &mention.name);
        let has_builtin = mention.schema.is_none() && objects.iter().any(Object::is_builtin);
        let is_parameter = mention.kind != Kind::Call && self.parameters.contains(&mention.name);
        objects.retain(|it| {
            // SAFETY: these only look up a schema and roles.
            let (schema, is_temporary, is_trusted) = unsafe {
                let owners = [self.function.proowner, sys::ROLE_PG_DATABASE_OWNER];
                let is_trusted =
                    owners.into_iter().any(|role| pg_sys::has_privs_of_role(it.owner, role));
                let schema = word(pg_sys::get_namespace_name(it.schema));
                (schema, pg_sys::isAnyTempNamespace(it.schema), is_trusted)
            };
            match &mention.schema {
                _ if it.is_builtin() || is_temporary || !is_trusted => false,
                Some(named) => named == schema,
                None if has_builtin => self.may_prefer(it) && !it.agrees_with_builtin(),
                None => !is_parameter,
            }
        });
        objects
    }

    /// Whether a namesake of something built in is for values that the function has. One that takes only
    /// built-in types must be older than the function, so that a new extension stops no writes.
    fn may_prefer(&self, overload: &Object) -> bool {
        let is_older = overload.oid.to_u32() < self.function.oid.to_u32();
        let has = |it: &Oid| self.types.contains(it);
        let added = Vec::from_iter(overload.takes.iter().filter(|&&it| !is_founding(it)));
        match added.is_empty() {
            true => is_older && !overload.takes.is_empty() && overload.takes.iter().all(has),
            false => added.into_iter().all(has),
        }
    }
}

fn is_row_type(of_type: Oid) -> bool {
    // SAFETY: any OID may be looked up.
    unsafe { pg_sys::get_typ_typrelid(of_type) != Oid::INVALID }
}

/// The types and the names of a function's parameters.
fn arguments(function: Oid) -> (Vec<Oid>, Vec<String>) {
    let (mut types, mut names, mut modes) = (catalog::null(), catalog::null(), catalog::null());
    // SAFETY: the row is pinned, and PostgreSQL returns `count` types, and as many names or none.
    let read = |row| unsafe {
        let count = pg_sys::get_func_arg_info(row, &mut types, &mut names, &mut modes) as usize;
        let named = if names.is_null() { 0 } else { count };
        let names = (0..named).map(|at| word(*names.add(at)).to_owned());
        ((0..count).map(|at| *types.add(at)).collect(), names.collect())
    };
    catalog::with_row(SysCacheIdentifier::PROCOID, function, read).unwrap_or_default()
}

/// The users' functions that the constraints of a domain call.
fn checks_of(domain: Oid) -> Vec<Call> {
    let row = catalog::row(SysCacheIdentifier::TYPEOID, domain);
    let is_domain = |it: &pg_sys::FormData_pg_type| it.typtype as u8 == pg_sys::TYPTYPE_DOMAIN;
    let Some(row) = row.filter(is_domain) else { return Vec::new() };
    let cache = SysCacheIdentifier::CONSTROID;
    let is_own = |it: sys::FormData_pg_constraint| it.contypid == domain;
    let dependents = catalog::dependents(sys::TypeRelationId, domain).into_iter();
    let trees = dependents
        .filter(|it| {
            it.0 == sys::ConstraintRelationId && catalog::row(cache, it.1).is_some_and(is_own)
        })
        .filter_map(|it| catalog::text_column(cache, it.1, sys::Anum_pg_constraint_conbin));
    trees.flat_map(|tree| called_in(&tree)).chain(checks_of(row.typbasetype)).collect()
}

/// The users' functions that a stored expression or query calls, also through operators and domains.
pub fn called_in(stored: &str) -> Vec<Call> {
    let mut found = Vec::new();
    // SAFETY: the text is from the catalogs, and the list outlasts the walk.
    unsafe {
        pg_sys::check_stack_depth();
        let (tree, context) =
            (pg_sys::stringToNode(c_text(stored)).cast(), (&raw mut found).cast());
        pg_sys::ffi::pg_guard_ffi_boundary(|| collect(tree, context));
    }
    found
}

#[pg_guard]
unsafe extern "C-unwind" fn collect(node: *mut Node, found: *mut c_void) -> bool {
    #[pg_guard]
    unsafe extern "C-unwind" fn add(function: Oid, found: *mut c_void) -> bool {
        // SAFETY: the context is the list below.
        unsafe { (*found.cast::<Vec<Oid>>()).extend(is_user_code(function).then_some(function)) };
        false
    }
    // SAFETY: `node` is part of such a tree, and is cast as its tag says.
    unsafe {
        match node.as_ref().map(|it| it.type_) {
            None => return false,
            Some(NodeTag::T_Query) => {
                return pg_sys::query_tree_walker(node.cast(), Some(collect), found, 0);
            }
            Some(NodeTag::T_CoerceToDomain) => {
                let checks = checks_of((*node.cast::<pg_sys::CoerceToDomain>()).resulttype);
                (*found.cast::<Vec<Call>>()).extend(checks);
            }
            Some(_) => {
                let mut functions = Vec::<Oid>::new();
                pg_sys::check_functions_in_node(node, Some(add), (&raw mut functions).cast());
                let arguments =
                    (Tree(node).get::<pg_sys::FuncExpr>().map(|it| it.args))
                        .or(Tree(node).get::<pg_sys::OpExpr>().map(|it| it.args));
                let arguments = arguments.into_iter().flat_map(each);
                let types = Vec::from_iter(arguments.map(|it| pg_sys::exprType(it.0)));
                let calls = functions.into_iter().map(|it| Call::new(it, &types));
                (*found.cast::<Vec<Call>>()).extend(calls);
            }
        }
        pg_sys::expression_tree_walker(node, Some(collect), found)
    }
}
