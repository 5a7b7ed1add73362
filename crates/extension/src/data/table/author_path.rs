//! The search path by which an index was built, and which may have given older rows their keys.
//!
//! It is kept in `pg_attribute.attfdwoptions` of the index's first column, which PostgreSQL uses only
//! for foreign tables. So it is transactional, and goes when the index does. It holds the schemas'
//! OIDs, which outlast a rename.

use pgrx::pg_sys::{self, Oid, SysCacheIdentifier};
use pgrx::{FromDatum, IntoDatum};

use super::index::{calls_user_code, written_trees};
use crate::pg::backend::walk;
use crate::pg::catalog::{self, Class};
use crate::pg::compat;
use crate::schema::as_role;

const OPTION: &str = "search_path=";
const CACHE: i32 = SysCacheIdentifier::ATTNUM as _;
const COLUMN: i32 = pg_sys::Anum_pg_attribute_attfdwoptions as _;
const FIRST_KEY: i16 = 1;

/// The schemas by which PostgreSQL would now build an index of this owner's table. `"$user"` is then
/// the owner, whoever has asked for it.
pub fn current(owner: Oid) -> Vec<Oid> {
    as_role(owner, pg_sys::SECURITY_RESTRICTED_OPERATION, compat::search_path)
}

/// Whether this is an index whose keys may depend on the path. Its table must be locked.
pub fn matters_for(relation: Oid) -> bool {
    Class::of(relation).is_some_and(|it| it.is(pg_sys::RELKIND_INDEX)) && {
        let index = catalog::open(relation, pg_sys::AccessShareLock);
        // SAFETY: it is an index, and is open.
        unsafe { written_trees(index.as_ptr()).iter().any(|&tree| walk(calls_user_code, tree)) }
    }
}

/// Keeps the current path with a relation that this transaction has built, if that is of any use.
pub fn keep(relation: Oid) {
    let Some(index) = Class::of(relation).filter(|_| matters_for(relation)) else { return };
    let schemas: Vec<_> =
        current(index.0.relowner).iter().map(|it| it.to_u32().to_string()).collect();
    let options = vec![format!("{OPTION}{}", schemas.join(","))];
    let mut options = options.into_datum().expect("an array is not null");
    let attributes = catalog::open(pg_sys::AttributeRelationId, pg_sys::RowExclusiveLock);
    // SAFETY: every index has a first column. We change our own copy of its row.
    unsafe {
        let (key, unused) = (FIRST_KEY.into(), 0.into());
        let old = pg_sys::SearchSysCacheCopy(CACHE, relation.into(), key, unused, unused);
        let (layout, column, is_null) = (attributes.rd_att, &mut { COLUMN }, &mut false);
        let new = pg_sys::heap_modify_tuple_by_cols(old, layout, 1, column, &mut options, is_null);
        pg_sys::CatalogTupleUpdate(attributes.as_ptr(), &mut (*new).t_self, new);
        pg_sys::CommandCounterIncrement();
    }
}

/// The schemas by which members fill a new index of this table: its own and `public`, as far as they
/// are among the `authors`. An author may have left one out because others can create functions there.
pub fn members_part(table: &pg_sys::FormData_pg_class, authors: Option<Vec<Oid>>) -> Vec<Oid> {
    // SAFETY: it only looks up a name.
    let public = unsafe { pg_sys::get_namespace_oid(c"public".as_ptr(), true) };
    let mut schemas = vec![table.relnamespace, public];
    schemas.dedup();
    schemas.retain(|it| authors.as_ref().is_none_or(|all| all.contains(it)));
    schemas
}

/// The same for an index that exists, if its keys may depend on that. Its table must be locked.
pub fn for_filling(index: Oid) -> Option<Vec<Oid>> {
    let table = Class::of(catalog::table_of(index)).filter(|_| matters_for(index))?;
    Some(members_part(&table.0, of(index)))
}

/// `None` if no path was kept, as for an index that was imported.
pub fn of(index: Oid) -> Option<Vec<Oid>> {
    // SAFETY: the row is pinned while its array of text is copied.
    let options = unsafe {
        let row = pg_sys::SearchSysCache2(CACHE, index.into(), FIRST_KEY.into()).as_mut()?;
        let mut is_null = false;
        let options = pg_sys::SysCacheGetAttr(CACHE, row, COLUMN as _, &mut is_null);
        let options = Vec::<String>::from_datum(options, is_null);
        pg_sys::ReleaseSysCache(row);
        options?
    };
    let schemas = options.first()?.strip_prefix(OPTION)?;
    schemas.split_terminator(',').map(|it| it.parse().ok().map(Oid::from_u32)).collect()
}
