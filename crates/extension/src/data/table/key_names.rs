//! Tells whether the keys of an index or a partitioned table depend on a name, which a rename or a
//! search path could change. A group refuses such keys. Of those that an older build let in,
//! the ones that a user's function computes take no writes, and the others lock coarsely.

use std::rc::Rc;

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};

use super::index::calls_user_code;
use super::lookups::{Call, Lookup, Lookups, called_in};
use super::stage::Stage;
use crate::data::values::Type;
use crate::pg::backend::{pointers, walk};
use crate::pg::catalog::{self, Class};
use crate::pg::error::refuse;
use crate::pg::settings::is_applier;
use crate::pg::sys;
use crate::pg::tree::{c_text, word};

/// The parts of one relation's keys that may depend on a name.
pub struct KeyNames {
    pub relation: Oid,
    /// The users' functions that compute them.
    functions: Vec<Call>,
    /// If they enforce a constraint, the types in them that may hold names, now or with another field.
    types: Vec<Rc<Type>>,
}

/// What is wrong with a key, and what to do about it.
pub struct Fault {
    pub message: String,
    pub hint: String,
}

impl Fault {
    /// That of a function which computes `key`, or which is called by one that does.
    pub fn of_lookup(key: &str, Lookup { function, fault, path }: &Lookup) -> Self {
        // SAFETY: any OID may be formatted.
        let function = word(unsafe { sys::format_procedure_qualified(*function) });
        Self {
            message: format!("cannot use {key}, whose function {function} {fault}"),
            hint: format!(
                "Keys are computed with only pg_catalog on the path. Qualify the function's names, \
                 or run ALTER FUNCTION {function} SET search_path = {path}."
            ),
        }
    }

    pub fn refuse(self) -> ! {
        refuse(self.message, self.hint)
    }
}

impl KeyNames {
    /// `None` if there are none, or if only this member has the relation. It takes no lock.
    pub fn of(relation: Oid) -> Option<Self> {
        let table = Class::of(catalog::table_of(relation)).filter(Class::is_shared)?;
        let (of_index, of_table) = (SysCacheIdentifier::INDEXRELID, SysCacheIdentifier::PARTRELID);
        let trees @ [expressions, ..] = &[
            (of_index, sys::Anum_pg_index_indexprs),
            (of_index, sys::Anum_pg_index_indpred),
            (of_table, sys::Anum_pg_partitioned_table_partexprs),
        ]
        .map(|(cache, column)| catalog::text_column(cache, relation, column));
        let functions: Vec<_> = trees.iter().flatten().flat_map(|it| called_in(it)).collect();

        // Nobody locks the rows of a materialized view.
        let columns = constrained_columns(relation).filter(|_| !table.is(pg_sys::RELKIND_MATVIEW));
        let mut types = columns.map(|it| key_types(table, it, expressions)).unwrap_or_default();
        types.retain(|it| it.follows_catalog);
        (!functions.is_empty() || !types.is_empty()).then_some(Self { relation, functions, types })
    }

    pub fn functions(&self) -> Vec<Oid> {
        self.functions.iter().map(|it| it.function).collect()
    }

    pub fn calls_user_functions(&self) -> bool {
        !self.functions.is_empty()
    }

    pub fn fault(&self) -> Option<Fault> {
        self.fault_of_types().or_else(|| self.fault_of(&*self.lookups().next()?))
    }

    /// The fault for which its table takes no writes.
    pub fn grave_fault(&self) -> Option<Fault> {
        self.calls_user_functions().then(|| self.fault())?
    }

    fn fault_of_types(&self) -> Option<Fault> {
        let of_type = self.types.iter().find(|it| it.names_objects())?;
        // SAFETY: the type exists.
        let of_type = word(unsafe { pg_sys::format_type_be(of_type.base) });
        let key = self.describe()?;
        Some(Fault {
            message: format!("cannot rely on {key}, whose unique key has type {of_type}"),
            hint: "Such values name objects, which can be renamed. Make the column text, or drop the index or constraint.".into(),
        })
    }

    /// Why these keys may not be computed now. An applier may fill an index for an older log, as its others did.
    pub fn fault_of_functions(&self) -> Option<Fault> {
        let lookup = self.lookups().next()?;
        let follows_log = is_applier() && Stage::of(self.relation).awaits_log();
        self.fault_of(&lookup).filter(|_| !follows_log)
    }

    /// What its functions look up outside `pg_catalog`.
    pub fn lookups(&self) -> impl Iterator<Item = Rc<Lookup>> {
        self.functions.iter().filter_map(|it| Lookups::of(it).other())
    }

    /// Whether this function needs another path for the values that it gets here.
    pub fn needs_path_for(&self, function: Oid) -> bool {
        self.functions.iter().any(|it| it.function == function && Lookups::of(it).other().is_some())
    }

    pub fn fault_of(&self, lookup: &Lookup) -> Option<Fault> {
        Some(Fault::of_lookup(&self.describe()?, lookup))
    }

    fn describe(&self) -> Option<String> {
        let class = Class::of(self.relation)?;
        let is_table = class.is(pg_sys::RELKIND_PARTITIONED_TABLE);
        let kind = if is_table { "the partition key of table" } else { "index" };
        Some(format!("{kind} \"{}\"", class.name()))
    }
}

/// The table's column for each key of a unique or exclusion index, or 0 for an expression.
fn constrained_columns(index: Oid) -> Option<Vec<i16>> {
    // SAFETY: the row is pinned, and has a number for each key.
    let read = |row| unsafe {
        let row = pg_sys::GETSTRUCT(row).cast::<pg_sys::FormData_pg_index>();
        let numbers = (&raw const (*row).indkey.values).cast::<i16>();
        let numbers = std::slice::from_raw_parts(numbers, (*row).indnkeyatts as usize);
        ((*row).indisunique || (*row).indisexclusion).then(|| numbers.to_vec())
    };
    catalog::with_row(SysCacheIdentifier::INDEXRELID, index, read)?
}

/// The types of these keys, and of the columns that a user's function gets, which may spell them out.
fn key_types(table: Class, mut columns: Vec<i16>, expressions: &Option<String>) -> Vec<Rc<Type>> {
    let mut types = Vec::new();
    // SAFETY: the text is a stored list of expressions over the table, and any column may be looked up.
    unsafe {
        let lists = expressions.iter().map(|it| pg_sys::stringToNode(c_text(it)));
        for expression in lists.flat_map(|list| pointers::<pg_sys::Node>(list.cast())) {
            types.push(pg_sys::exprType(expression));
            if walk(calls_user_code, expression) {
                let read = pointers::<pg_sys::Var>(pg_sys::pull_var_clause(expression, 0));
                types.extend(read.map(|it| (*it).vartype));
            }
        }
        columns.retain(|&it| it != 0);
        types.extend(columns.into_iter().map(|it| pg_sys::get_atttype(table.0.oid, it)));
    }
    types.into_iter().filter(|&it| it != Oid::INVALID).map(Type::of).collect()
}
